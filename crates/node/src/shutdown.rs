//! SIGTERM: drain, and exit once that is safe.

use std::{io, time::Duration};

use decant_core::api::operator::{Command, Refusal};
#[cfg(unix)]
use tokio::signal::unix::{Signal, SignalKind, signal};
#[cfg(windows)]
use tokio::signal::windows::{CtrlBreak, CtrlC, ctrl_break, ctrl_c};
use tokio::time::sleep;

use crate::inbox::Inbox;

const LOOK_GAP: Duration = Duration::from_millis(50);

#[cfg(unix)]
pub(crate) struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

#[cfg(windows)]
pub(crate) struct Signals {
    terminate: CtrlBreak,
    interrupt: CtrlC,
}

impl Signals {
    #[cfg(windows)]
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self { terminate: ctrl_break()?, interrupt: ctrl_c()? })
    }

    #[cfg(unix)]
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    pub(crate) async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// Returns once the node can be switched off. A drain that is refused or cancelled is ordered
/// again.
pub(crate) async fn drain(inbox: &Inbox) {
    let mut last_obstacle = None;
    while let Some(status) = inbox.status().await {
        let obstacle = match status.drain {
            Some(drain) if drain.safe => return tracing::info!("drained; safe to switch off"),
            Some(drain) => drain.blocked,
            None => match inbox.ask(Command::Drain).await {
                Ok(Err(Refusal::NotReady)) => return tracing::info!("there is nothing to drain"),
                Ok(Err(refusal)) => Some(refusal.to_string()),
                Ok(Ok(_)) | Err(_) => None,
            },
        };
        if obstacle.is_some() && obstacle != last_obstacle {
            tracing::warn!(why = obstacle, "the drain waits; a second signal exits without it");
            last_obstacle = obstacle;
        }
        sleep(LOOK_GAP).await;
    }
}
