//! Notices a turn that never ends.
//!
//! Such a turn stops the whole loop, so peers will give this node up and run the same message on
//! another. Before that can spread, the watchdog puts the message in quarantine and restarts the
//! process, which is the only way to end a turn.

#[cfg(linux)]
mod aborts;
#[cfg(not(linux))]
mod portable;
#[cfg(linux)]
mod thread_state;
mod watched;

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

pub(crate) use aborts::catch_aborts_in_turns;
use decant_core::api::directory::{Outcome, QUARANTINE, Txn, TxnId};
use decant_directory::Directory;
use decant_wire::Address;
#[cfg(not(linux))]
use portable::{aborts, thread_state};
pub(crate) use thread_state::LoopThread;
use tokio::{sync::mpsc, time::sleep};
pub(crate) use watched::{Slate, quieten_panics_in_turns};

/// The watchdog's transactions. The protocol counts its own from zero.
pub(crate) const TXN: TxnId = TxnId(u64::MAX);
const LOOKS_PER_LIMIT: u32 = 10;

/// What the admin API says while a turn is stuck.
#[derive(Clone, Default)]
pub(crate) struct Report(Arc<Mutex<Option<String>>>);

impl Report {
    pub(crate) fn get(&self) -> Option<String> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn set(&self, text: Option<String>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = text;
    }
}

pub(crate) struct Watchdog {
    pub(crate) slate: Slate,
    pub(crate) thread: LoopThread,
    pub(crate) limit: Duration,
    pub(crate) report: Report,
    pub(crate) directory: Directory,
    pub(crate) outcomes: mpsc::UnboundedReceiver<Outcome>,
}

/// A turn since the watchdog first saw it.
#[derive(Default)]
struct Suspect {
    turn: u64,
    /// The thread's CPU time at that moment.
    cpu: Duration,
    watched: Duration,
    asleep: Duration,
}

struct Stuck {
    turn: u64,
    actor: Address,
    message: String,
}

impl Watchdog {
    /// Returns once a turn is stuck and its message is in quarantine, with the reason to restart.
    pub(crate) async fn run(mut self) -> String {
        loop {
            let stuck = self.find_stuck_turn().await;
            let Stuck { actor, message, .. } = &stuck;
            let ran = format!("run for over {:?}", self.limit);
            let deed = if aborts::was_caught() { "aborted" } else { &ran };
            let text = format!(
                "a turn of {actor} for the message {message:?} has {deed}, and has stopped this \
                 node; it restarts once the directory has that message in quarantine"
            );
            tracing::error!(%actor, "{text}");
            self.report.set(Some(text));
            if self.condemn(&stuck).await {
                self.quarantine(&stuck).await;
                aborts::cancel_alarm();
                return format!(
                    "{message:?} is in quarantine for {actor}; fix the handler, and then run \
                     `decant quarantine lift {actor}`"
                );
            }
            tracing::warn!(%actor, "the turn has ended after all");
            self.report.set(None);
        }
    }

    /// By the clock alone, a stopped process would condemn whichever actor was running, so a late
    /// look counts for two at most. By CPU time alone, a busy machine would find the turn only
    /// after its message had reached other nodes, so a tenth of the limit is enough of that.
    async fn find_stuck_turn(&self) -> Stuck {
        let gap = self.limit / LOOKS_PER_LIMIT;
        let mut suspect: Option<Suspect> = None;
        loop {
            let before = Instant::now();
            sleep(gap).await;
            let passed = before.elapsed().min(gap * 2);
            let running = self.slate.lock().clone();
            let Some(actor) = running.actor else { continue };
            let Some(state) = self.thread.state() else { continue };
            let Some(seen) = suspect.as_mut().filter(|seen| seen.turn == running.number) else {
                suspect =
                    Some(Suspect { turn: running.number, cpu: state.cpu, ..Suspect::default() });
                continue;
            };
            seen.watched += passed;
            if state.waiting {
                seen.asleep += passed;
            }
            let own = seen.asleep + state.cpu.saturating_sub(seen.cpu);
            if seen.watched >= self.limit && own >= gap {
                return Stuck { turn: seen.turn, actor, message: running.message };
            }
        }
    }

    /// Without the directory a restarted node couldn't join, so until that answers the turn may
    /// still end by itself. Returns whether it did not, and now never will.
    async fn condemn(&self, stuck: &Stuck) -> bool {
        loop {
            {
                let mut running = self.slate.lock();
                if running.number != stuck.turn || running.actor.is_none() {
                    return false;
                }
                if self.directory.problem().is_none() {
                    running.condemned = true;
                    return true;
                }
            }
            sleep(self.limit / LOOKS_PER_LIMIT).await;
        }
    }

    /// The write has no condition, since the cluster may have given this node up already.
    async fn quarantine(&mut self, stuck: &Stuck) {
        let name = serde_json::Value::from(stuck.message.as_str()).to_string();
        let write = vec![(format!("{QUARANTINE}{}", stuck.actor), Some(name))];
        loop {
            self.directory.submit(TXN, Txn { expect: Vec::new(), write: write.clone() });
            if let None | Some(Outcome::Won) = self.outcomes.recv().await {
                return;
            }
        }
    }
}
