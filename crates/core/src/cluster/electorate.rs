//! How many machines have a say in a large step of the cluster's clock.
//!
//! Those that are up may be a minority, as after a stop of all nodes, when the machines that don't wait for NTP
//! start first. So the absent count too, until as many nodes as a log has replicas have waited a while for them.
//! That many must be able to go on.

use std::collections::BTreeSet;

use super::view::View;
use crate::api::tuning::liveness::ABSENT_CLOCKS_COUNT_FOR;
use crate::time::Instant;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Electorate {
    /// The size that the cluster has lately had, and when the wait for the absent began.
    recent: usize,
    seen_at: Instant,
    replicas: usize,
}

impl Electorate {
    /// By a node's first view, which may have dead members, and several runs of one machine.
    pub(crate) fn of(view: &View, replicas: usize, now: Instant) -> Self {
        let with_logs = view.members().filter(|it| !it.record.segments.is_empty());
        let names = BTreeSet::from_iter(with_logs.map(|it| &it.identity().name));
        Self { recent: names.len(), seen_at: now, replicas }
    }

    pub(super) fn size(self, living: usize, now: Instant) -> usize {
        let are_awaited = now < self.seen_at + ABSENT_CLOCKS_COUNT_FOR;
        if are_awaited { living.max(self.recent) } else { living }
    }

    /// Until a node `knows_the_time`, the living may include all nodes of an earlier run, beside those that replace them.
    pub(super) fn note_living(&mut self, living: usize, knows_the_time: bool, now: Instant) {
        if living < self.replicas {
            self.seen_at = now;
        }
        if knows_the_time && living == self.size(living, now) {
            (self.recent, self.seen_at) = (living, now);
        }
    }

    /// A peer that started earlier may have seen members whose records are gone by now.
    pub(super) fn hear(&mut self, size: usize) {
        self.recent = self.recent.max(size);
    }
}
