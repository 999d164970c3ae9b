//! Conditional writes to the directory, each repeated until its outcome is known.
//!
//! Repeating a write is safe, because a key never returns to an earlier value. A repeat that finds
//! its own values in place knows that an earlier try succeeded.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::directory::{Entry, Outcome, Txn, TxnId};
use crate::api::tuning::Tuning;
use crate::time::{Instant, RoundTrip};

/// A write that was submitted, and whose [`Verdict`] can be taken once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Write(TxnId);

#[derive(Debug)]
pub(crate) enum Verdict {
    Won,
    /// The condition failed. These are the values that the keys had.
    Lost(Vec<Entry>),
}

#[derive(Debug)]
struct OpenWrite {
    txn: Txn,
    progress: Progress,
    was_repeated: bool,
}

#[derive(Debug)]
enum Progress {
    /// With the time of its first try, until that has failed.
    Sent(Option<Instant>),
    Unknown,
    Decided(Verdict),
}

#[derive(Debug, Default)]
pub(crate) struct Writes {
    open: BTreeMap<Write, OpenWrite>,
    submitted: u64,
    round_trip: RoundTrip,
}

impl Writes {
    pub(crate) fn add(&mut self, txn: Txn, now: Instant) -> (Write, TxnId) {
        self.submitted += 1;
        let id = TxnId(self.submitted);
        let progress = Progress::Sent(Some(now));
        self.open.insert(Write(id), OpenWrite { txn, progress, was_repeated: false });
        (Write(id), id)
    }

    /// Records an outcome. Returns true if the write required this node to be alive (`guard`), and
    /// the directory says that it is not.
    pub(crate) fn handle(
        &mut self,
        id: TxnId,
        outcome: Outcome,
        guard: &Entry,
        now: Instant,
    ) -> bool {
        let Some(OpenWrite { txn, progress, .. }) = self.open.get_mut(&Write(id)) else {
            return false;
        };
        if let Progress::Sent(Some(at)) = *progress
            && !matches!(outcome, Outcome::Unknown)
        {
            self.round_trip.note(now.since(at));
        }
        *progress = match outcome {
            // A try through a proxy may have overtaken this one.
            _ if matches!(progress, Progress::Decided(_)) => return false,
            Outcome::Won => Progress::Decided(Verdict::Won),
            Outcome::Unknown => Progress::Unknown,
            Outcome::Lost(found) if txn.expect.contains(guard) && !found.contains(guard) => {
                return true;
            }
            Outcome::Lost(found) if txn.write.iter().all(|entry| found.contains(entry)) => {
                Progress::Decided(Verdict::Won)
            }
            Outcome::Lost(found) => Progress::Decided(Verdict::Lost(found)),
        };
        false
    }

    /// How long an answer takes at most, unless the directory is in trouble.
    pub(crate) fn patience(&self, tuning: &Tuning) -> Duration {
        let (least, most) = tuning.handoff.wait_for_claim;
        self.round_trip.timeout().unwrap_or(most).clamp(least, most)
    }

    /// Whether some write has had no answer in that time.
    pub(crate) fn is_one_overdue(&self, tuning: &Tuning, now: Instant) -> bool {
        self.open.values().any(|it| match it.progress {
            Progress::Sent(Some(at)) => now.since(at) > self.patience(tuning),
            Progress::Sent(None) | Progress::Unknown => true,
            Progress::Decided(_) => false,
        })
    }

    /// The transaction of a write that has no verdict yet.
    pub(crate) fn undecided(&self, write: Write) -> Option<(TxnId, Txn)> {
        let OpenWrite { txn, progress, .. } = self.open.get(&write)?;
        (!matches!(progress, Progress::Decided(_))).then(|| (write.0, txn.clone()))
    }

    /// The transactions to send again.
    pub(crate) fn repeats(&mut self) -> Vec<(TxnId, Txn)> {
        let unknown =
            self.open.iter_mut().filter(|(_, it)| matches!(it.progress, Progress::Unknown));
        let repeat = |(write, open): (&Write, &mut OpenWrite)| {
            (open.progress, open.was_repeated) = (Progress::Sent(None), true);
            (write.0, open.txn.clone())
        };
        unknown.map(repeat).collect()
    }

    /// Whether a try of this write had no answer, so that it may have won unseen.
    pub(crate) fn was_repeated(&self, write: Write) -> bool {
        self.open.get(&write).is_some_and(|it| it.was_repeated)
    }

    pub(crate) fn verdict(&mut self, write: Write) -> Option<Verdict> {
        if !matches!(self.open.get(&write)?.progress, Progress::Decided(_)) {
            return None;
        }
        match self.open.remove(&write)?.progress {
            Progress::Decided(verdict) => Some(verdict),
            Progress::Sent(_) | Progress::Unknown => None,
        }
    }

    /// Stops repeating. What was already sent may still land.
    pub(crate) fn abandon(&mut self, write: Write) {
        self.open.remove(&write);
    }
}
