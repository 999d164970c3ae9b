//! Gives each transaction exactly one outcome.

use std::{sync::Arc, time::Duration};

use decant_core::api::directory::{DirectoryEvent, DirectoryUpdate, Outcome, Txn};
use tokio::time::{Instant, sleep_until};

use super::{Asker, Shared, lock};
use crate::{
    Error,
    store::{LINEAGE_KEY, Store, Write, within},
};

const DEADLINE: Duration = Duration::from_millis(700);
/// A failure is reported no sooner than this, so that whoever tries again at once doesn't spin.
const LEAST_FAILURE: Duration = Duration::from_millis(50);

/// Transactions that fail for this long, with none that works, are a problem for an operator.
const FAILING: Duration = Duration::from_secs(3);

/// The transactions that have failed since one last worked, while the store answered reads.
#[derive(Default)]
pub(super) struct Failures(Option<Streak>);

struct Streak {
    first: Instant,
    last: Instant,
    error: String,
}

impl Failures {
    fn note(&mut self, error: &Error) {
        let last = Instant::now();
        let first = self.recent().map_or(last, |streak| streak.first);
        self.0 = Some(Streak { first, last, error: error.to_string() });
    }

    /// The current run of failures, if it is recent. The protocol retries any write that it still
    /// wants, so an old failure is no sign of a problem.
    fn recent(&self) -> Option<&Streak> {
        self.0.as_ref().filter(|streak| streak.last.elapsed() < FAILING)
    }

    pub(super) fn are_recent(&self) -> bool {
        self.recent().is_some()
    }

    pub(super) fn problem(&self) -> Option<String> {
        let streak = self.recent().filter(|streak| streak.last - streak.first >= FAILING)?;
        Some(format!("the directory answers reads, but its writes fail ({})", streak.error))
    }
}

pub(super) async fn run<S: Store>(store: Arc<S>, shared: Arc<Shared>, txn: Txn, asker: Asker) {
    let started = Instant::now();
    let outcome = match within(DEADLINE + store.slowness(), commit(&*store, &shared, txn)).await {
        Ok(outcome) => {
            *lock(&shared.failures) = Failures::default();
            outcome
        }
        Err(error) => {
            if shared.memory().reachable {
                lock(&shared.failures).note(&error);
                tracing::warn!(%error, "a directory transaction has no known outcome");
                shared.probe_now.notify_one();
            }
            sleep_until(started + LEAST_FAILURE).await;
            Outcome::Unknown
        }
    };
    match asker {
        Asker::Protocol(id) => shared.emit(DirectoryEvent::Outcome(id, outcome)),
        Asker::Other(asker) => drop(asker.send(outcome)),
    }
}

/// The store itself checks that it is the one we knew, and has not gone back. A check by the probe
/// alone would leave a moment in which a restored backup could let a stale claim win.
async fn commit<S: Store>(store: &S, shared: &Shared, txn: Txn) -> Result<Outcome, Error> {
    let unsound = || Error::Unreachable("it is not known to be the one that this node used".into());
    let mark = shared.trusted.borrow().clone().ok_or_else(unsound)?;
    let lineage = (LINEAGE_KEY.to_owned(), Some(mark.lineage.encode()));
    let mut write = Write { at_least: mark.count, expect: txn.expect, write: txn.write };
    write.expect.push(lineage.clone());

    let committed = store.commit(&write).await?;
    if committed.store != mark.lineage.store || committed.count < mark.count {
        return Err(unsound());
    }
    let (whole, is_a_look) = (committed.lost.is_none(), write.write.is_empty());
    let (outcome, entries) = match committed.lost {
        None => {
            write.expect.pop();
            (Outcome::Won, [write.expect, write.write].concat())
        }
        Some(mut values) => {
            values.remove(values.iter().position(|entry| *entry == lineage).ok_or_else(unsound)?);
            (Outcome::Lost(values.clone()), values)
        }
    };
    let directory_update =
        DirectoryUpdate { era: mark.lineage.id(), count: committed.count, whole, entries };
    if !shared.learn(&mark.lineage, |memory| memory.note_directory_update(directory_update.clone()))
    {
        return Err(unsound());
    }
    if whole || !is_a_look {
        shared.emit(DirectoryEvent::Updated(directory_update));
    }
    Ok(outcome)
}
