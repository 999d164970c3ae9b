//! Notices a call of the game's code that never returns.
//!
//! A thread can't be stopped, so it is abandoned: the protocol is told, restores the actor from its
//! image, and puts the handler in quarantine. Only an abort, or too many abandoned threads, restart
//! the process.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use decant_core::api::{
    Event,
    directory::{Outcome, QUARANTINE, Txn, TxnId},
    work::{EVERY_TASK, Hung, LOAD, REPLAY, SAVE},
};
use decant_directory::Directory;
use tokio::{sync::mpsc, time::sleep};

use super::{Roster, aborts, thread::Notes, thread_state::Thread};
use crate::inbox::{Inbox, Input};

/// The watchdog's transactions. The protocol counts its own from zero.
pub(crate) const TXN: TxnId = TxnId(u64::MAX);

const LOOKS_PER_LIMIT: u32 = 10;
const LONGEST_GAP: Duration = Duration::from_millis(200);
const MOST_ABANDONED: usize = 128;
/// An abandoned thread that spins gets only what no other wants.
const LOWEST_PRIORITY: i32 = 19;

/// What the admin API says once the node is about to restart.
#[derive(Clone, Default)]
pub(crate) struct Report(Arc<Mutex<Option<String>>>);

impl Report {
    pub(crate) fn get(&self) -> Option<String> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

pub(crate) struct Watchdog {
    pub(crate) roster: Roster,
    pub(crate) limit: Duration,
    pub(crate) report: Report,
    pub(crate) inbox: Inbox,
    pub(crate) directory: Directory,
    pub(crate) outcomes: mpsc::UnboundedReceiver<Outcome>,
}

/// A call since the watchdog first saw it.
#[derive(Default)]
struct Suspect {
    call: u64,
    /// The thread's CPU time at that moment.
    cpu: Option<Duration>,
    watched: Duration,
    asleep: Duration,
}

impl Watchdog {
    /// Returns only if the node must restart, with the reason.
    pub(crate) async fn run(mut self) -> String {
        let gap = (self.limit / LOOKS_PER_LIMIT).min(LONGEST_GAP);
        let mut suspects = HashMap::<Thread, Suspect>::new();
        loop {
            let before = Instant::now();
            sleep(gap).await;
            // A process that was stopped must not condemn whichever actor happened to be running.
            let passed = before.elapsed().min(gap * 2);
            let threads = self.roster.lock().clone();
            suspects.retain(|thread, _| threads.iter().any(|notes| notes.thread == *thread));
            for notes in &threads {
                if aborts::was_caught_on(notes.thread) {
                    return self.handle_abort(notes).await;
                }
                self.look_at(notes, suspects.entry(notes.thread).or_default(), passed);
            }
            if threads.iter().filter(|notes| notes.call().is_abandoned).count() > MOST_ABANDONED {
                return format!("over {MOST_ABANDONED} turns never ended, and each holds a thread");
            }
        }
    }

    fn look_at(&self, notes: &Notes, suspect: &mut Suspect, passed: Duration) {
        let call = notes.call().clone();
        let Some((id, actor)) = call.within.filter(|_| !call.is_abandoned) else { return };
        if suspect.call != call.number {
            *suspect = Suspect { call: call.number, ..Suspect::default() };
            return;
        }
        let Some(state) = notes.thread.state() else { return };
        suspect.watched += passed;
        suspect.asleep += if state.waiting { passed } else { Duration::ZERO };
        // On a busy machine a thread may mostly wait for a core, which is no fault of the game's.
        let own = suspect.asleep + state.cpu.saturating_sub(*suspect.cpu.get_or_insert(state.cpu));
        let limit = self.limit_for(&call.task);
        if suspect.watched < limit || own < limit / 2 {
            return;
        }
        let mut now = notes.call();
        if now.number == call.number && now.within.is_some() {
            now.is_abandoned = true;
            notes.thread.lower_priority(LOWEST_PRIORITY);
            self.inbox.post(Input::Event(Event::Hung(Hung { id, actor, task: now.culprit() })));
        }
    }

    /// A large state takes long to save, and a replay must not fail where the turn just passed.
    fn limit_for(&self, task: &str) -> Duration {
        match task {
            LOAD | SAVE => self.limit * 6,
            REPLAY => self.limit * 2,
            _ => self.limit,
        }
    }

    /// The thread may have stopped inside the allocator, so the process can't go on.
    async fn handle_abort(&mut self, notes: &Notes) -> String {
        let call = notes.call().clone();
        let (task, Some((_, actor))) = (call.culprit(), call.within) else {
            return "the game's code has aborted".into();
        };
        let text = format!(
            "a turn of {actor} for the message {task:?} has aborted; this node restarts once the \
             directory has that message in quarantine"
        );
        tracing::error!(%actor, "{text}");
        *self.report.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(text);
        self.quarantine(format!("{QUARANTINE}{actor}"), &task).await;
        aborts::cancel_alarm();
        format!(
            "{task:?} is in quarantine for {actor}; fix the handler, and then run `decant quarantine lift {actor}`"
        )
    }

    /// The write isn't conditional on this node's being alive, since it may be given up already.
    async fn quarantine(&mut self, key: String, task: &str) {
        let entry = |task: &str| (key.clone(), Some(serde_json::Value::from(task).to_string()));
        let mut txn = Txn { expect: vec![(key.clone(), None)], write: vec![entry(task)] };
        loop {
            self.directory.submit(TXN, txn.clone());
            match self.outcomes.recv().await {
                Some(Outcome::Unknown) => {}
                // Two handlers that abort must not lift each other's quarantine.
                Some(Outcome::Lost(found)) if !found.contains(&entry(task)) => {
                    txn = Txn { expect: Vec::new(), write: vec![entry(EVERY_TASK)] };
                }
                _ => return,
            }
        }
    }
}
