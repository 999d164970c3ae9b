//! Keeps an operator's order to drain on the disk, for a node that a supervisor starts.
//!
//! Nobody watches such a start, so it must not end "safe to switch off". The drain that a signal
//! orders isn't kept, since whoever restarts a node that way wants it back. If the disk doesn't take the
//! order, the directory has to.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use decant_core::api::operator::{Command, Refusal, Reply};
use tokio::{sync::oneshot, task::spawn_blocking, time::timeout};

use crate::inbox::Inbox;
use crate::tuning::stopping::CORDON_WRITE_TIME;

const FILE: &str = "cordoned";

#[derive(Clone)]
pub(crate) struct KeptCordon(Arc<Shared>);

struct Shared {
    /// Whoever writes holds this lock, and writes the last order, so a slow write can't undo one.
    path: Mutex<PathBuf>,
    is_cordoned: AtomicBool,
}

impl KeptCordon {
    /// A node that is started by hand keeps no cordon, and forgets that of an earlier run.
    pub(crate) fn open(data_dir: &Path, is_supervised: bool) -> io::Result<Option<Self>> {
        let path = data_dir.join(FILE);
        let is_cordoned = path.try_exists()?;
        if is_cordoned && !is_supervised {
            fs::remove_file(&path)?;
        }
        let shared = Shared { path: Mutex::new(path), is_cordoned: is_cordoned.into() };
        Ok(is_supervised.then(|| Self(Arc::new(shared))))
    }

    pub(crate) fn is_cordoned(&self) -> bool {
        self.0.is_cordoned.load(SeqCst)
    }

    /// Passes an operator's command on. An order about the cordon is answered once it is kept.
    pub(crate) fn submit(
        &self,
        inbox: &Inbox,
        command: Command,
    ) -> oneshot::Receiver<Result<Reply, Refusal>> {
        let cordons = match command.bare() {
            Command::Drain | Command::DrainWithin { .. } => true,
            Command::Uncordon => false,
            _ => return inbox.ask(command),
        };
        let (answer, kept, (replier, reply)) =
            (inbox.ask(command), self.clone(), oneshot::channel());
        let inbox = inbox.clone();
        tokio::spawn(async move {
            let Ok(mut answer) = answer.await else { return };
            if answer.is_ok() {
                kept.0.is_cordoned.store(cordons, SeqCst);
                // A node whose disk hangs must still be drained.
                let written =
                    timeout(CORDON_WRITE_TIME, spawn_blocking(move || kept.write())).await;
                if !cordons || !matches!(written, Ok(Ok(true))) {
                    let Ok(by_directory) = inbox.ask(Command::KeepCordon).await else { return };
                    answer = by_directory;
                }
            }
            drop(replier.send(answer));
        });
        reply
    }

    /// Returns whether the disk has the last order.
    fn write(&self) -> bool {
        let path = self.0.path.lock().unwrap_or_else(PoisonError::into_inner);
        // An empty file can be made on a full disk.
        let changed = match self.is_cordoned() {
            true => fs::File::create(&*path).and_then(|file| file.sync_all()),
            false if !path.exists() => Ok(()),
            false => fs::remove_file(&*path),
        };
        let synced = changed.and_then(|()| fs::File::open(path.with_file_name(""))?.sync_all());
        if let Err(error) = &synced {
            tracing::warn!(%error, "the disk didn't take the order; an uncordon may need repeating after a restart");
        }
        synced.is_ok()
    }
}
