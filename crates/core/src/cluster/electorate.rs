//! How many machines have a say in a large step of the cluster's clock.
//!
//! Those that are up may be a minority, as after a stop of all nodes, when the machines that don't wait for NTP
//! start first. So the absent count too, for a while. After that, as many clocks as a log has replicas are enough,
//! since that many nodes must be able to go on.

use std::collections::BTreeSet;

use super::view::View;
use crate::api::tuning::liveness::ABSENT_CLOCKS_COUNT_FOR;
use crate::time::Instant;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Electorate {
    /// The size that the cluster has lately had, and when.
    recent: usize,
    seen_at: Instant,
    /// The size of which a log's replicas are a majority.
    lasting: usize,
}

impl Electorate {
    /// By a node's first view, which may have dead members, and several runs of one machine.
    pub(crate) fn of(view: &View, replicas: usize, now: Instant) -> Self {
        let with_logs = view.members().filter(|it| !it.record.segments.is_empty());
        let names = BTreeSet::from_iter(with_logs.map(|it| &it.identity().name));
        Self { recent: names.len(), seen_at: now, lasting: 2 * replicas - 1 }
    }

    pub(super) fn size(self, living: usize, now: Instant) -> usize {
        let are_awaited = now < self.seen_at + ABSENT_CLOCKS_COUNT_FOR;
        living.max(if are_awaited { self.recent } else { self.recent.min(self.lasting) })
    }

    pub(super) fn note_living(&mut self, living: usize, now: Instant) {
        if living == self.size(living, now) {
            (self.recent, self.seen_at) = (living, now);
        }
    }

    /// A peer that started earlier may have seen members whose records are gone by now.
    pub(super) fn hear(&mut self, size: usize) {
        self.recent = self.recent.max(size);
    }
}
