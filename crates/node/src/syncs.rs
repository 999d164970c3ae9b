//! Gathering the batches of a node's logs, so that they share a sync.
//!
//! Nodes cut their batches on the same beat, so those of a disk's three logs come within a moment of each
//! other. If the first were written at once, the others would wait for its whole sync, and then need one of
//! their own. So it waits a little for the logs that had a batch in the beat before.

use std::{
    mem,
    time::{Duration, Instant},
};

use decant_core::{api::disk::DiskRequest, ids::NodeId};

use crate::tuning::event_loop::{OWN_SYNC_WAIT_PARTS, SYNC_WAIT_PARTS};

pub(crate) struct Syncs {
    me: NodeId,
    requests: Vec<DiskRequest>,
    /// When they go to the disk, whoever is missing.
    due: Option<Instant>,
    /// The writers that have lately sent a batch, and when.
    writers: Vec<(NodeId, Instant)>,
}

impl Syncs {
    pub(crate) fn new(me: NodeId) -> Self {
        Self { me, requests: Vec::new(), due: None, writers: Vec::new() }
    }

    pub(crate) fn push(&mut self, request: DiskRequest, now: Instant, interval: Duration) {
        if matches!(request, DiskRequest::Witness { .. }) {
            return self.requests.push(request);
        }
        let mut due = now;
        if let DiskRequest::Append { segment, .. } = request {
            self.writers.retain(|(writer, _)| *writer != segment.writer);
            self.writers.push((segment.writer, now));
            let is_own = segment.writer == self.me;
            due += interval / if is_own { OWN_SYNC_WAIT_PARTS } else { SYNC_WAIT_PARTS };
        }
        self.due = Some(self.due.map_or(due, |it| it.min(due)));
        self.requests.push(request);
    }

    /// The requests, in their order, unless they should wait.
    pub(crate) fn take(&mut self, now: Instant, interval: Duration) -> Option<Vec<DiskRequest>> {
        let due = self.due?;
        self.writers.retain(|(_, came)| now < *came + interval * 3 / 2);
        let is_one_missing = self.writers.iter().any(|(_, came)| now > *came + interval / 2);
        if is_one_missing && now < due {
            return None;
        }
        self.due = None;
        Some(mem::take(&mut self.requests))
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.due
    }
}

#[cfg(test)]
mod tests {
    use decant_core::ids::{Index, SegmentId};

    use super::*;

    /// Makes passes of node 1, each with the writers whose batches came. Gives those that go to the disk.
    fn passes() -> impl FnMut(u64, &[u64]) -> Vec<u64> {
        let (start, interval) = (Instant::now(), Duration::from_millis(2));
        let mut syncs = Syncs::new(NodeId(1));
        move |at_us, writers| {
            let now = start + Duration::from_micros(at_us);
            for &writer in writers {
                let segment = SegmentId { writer: NodeId(writer), number: 0 };
                let append = DiskRequest::Append { segment, index: Index(1), batch: "".into() };
                syncs.push(append, now, interval);
            }
            let taken = syncs.take(now, interval).unwrap_or_default();
            assert_eq!(syncs.deadline().is_some_and(|it| it > now), !syncs.requests.is_empty());
            Vec::from_iter(taken.iter().map(|request| match request {
                DiskRequest::Append { segment, .. } => segment.writer.0,
                _ => unreachable!(),
            }))
        }
    }

    #[test]
    fn a_beats_batches_go_together_as_soon_as_the_last_has_come() {
        let mut pass = passes();
        assert_eq!([pass(0, &[1]), pass(100, &[2]), pass(150, &[3])], [[1], [2], [3]]);
        let beat = [pass(2000, &[1]), pass(2100, &[3]), pass(2150, &[2])];
        assert_eq!(beat, [vec![], vec![], vec![1, 3, 2]]);
    }

    #[test]
    fn a_log_that_falls_silent_is_awaited_only_briefly_and_only_once() {
        for (writer, patience_us) in [(1, 1000), (2, 400)] {
            let mut pass = passes();
            pass(0, &[writer, 3]);
            assert!(pass(1900, &[writer]).is_empty() && pass(1899 + patience_us, &[]).is_empty());
            assert_eq!(pass(1900 + patience_us, &[]), [writer]);
            assert_eq!(pass(4000, &[writer]), [writer]);
        }
    }
}
