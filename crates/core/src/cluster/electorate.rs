//! How many machines have a say in the choice of the cluster's time.
//!
//! Those that are up may be a minority, as after a stop of all nodes, when the machines that don't wait for NTP
//! start first. So the absent count too, until as many nodes as a log has replicas have waited a while for them.
//! That many must be able to go on.
//!
//! The directory forgets the nodes that have drained or been recovered. So fewer nodes than that don't count as most
//! for a while after their start, whatever it says, nor ever in a cluster that they couldn't found.

use std::collections::BTreeSet;

use super::view::View;
use crate::api::tuning::liveness::{ABSENT_CLOCKS_COUNT_FOR, CLOCKS_COMPARED};
use crate::time::Instant;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Electorate {
    /// The size that the cluster has lately had, and when the wait for the absent began.
    recent: usize,
    seen_at: Instant,
    /// Until when the node has just started. That lasts while its cluster can't be founded.
    new_until: Instant,
    /// The most clocks that it has heard at once, and until when more may follow the last of those.
    most_heard: usize,
    grows_until: Instant,
    was_founded: bool,
    replicas: usize,
}

impl Electorate {
    /// By a node's first view, which may have dead members, and several runs of one machine.
    pub(crate) fn of(view: &View, replicas: usize, now: Instant) -> Self {
        let with_logs = view.members().filter(|it| !it.record.segments.is_empty());
        let names = BTreeSet::from_iter(with_logs.map(|it| &it.identity().name));
        let (new_until, was_founded) = (now + ABSENT_CLOCKS_COUNT_FOR, view.is_founded());
        Self {
            recent: names.len(),
            seen_at: now,
            new_until,
            was_founded,
            replicas,
            ..Self::default()
        }
    }

    pub(super) fn size(self, living: usize, now: Instant) -> usize {
        let are_awaited = now < self.seen_at + ABSENT_CLOCKS_COUNT_FOR;
        if are_awaited { living.max(self.recent) } else { living }
    }

    /// How many count at this node.
    pub(super) fn voters(self, living: usize, now: Instant) -> usize {
        let least = if self.has_just_started(now) { least_size(self.replicas) } else { 0 };
        self.size(living, now).max(least)
    }

    fn has_just_started(self, now: Instant) -> bool {
        now < self.new_until
    }

    /// Whether more clocks may soon be heard, or the absent soon cease to count.
    pub(super) fn may_yet_change(self, now: Instant) -> bool {
        self.has_just_started(now) || now < self.grows_until
    }

    /// Until a node `knows_the_time`, the living may include all nodes of an earlier run, beside those that replace them.
    /// They may also include machines that are off, so it goes by those that it has `heard`, itself among them.
    pub(super) fn note_living(
        &mut self,
        (living, heard): (usize, usize),
        knows_the_time: bool,
        now: Instant,
    ) {
        if living < self.replicas || heard < self.replicas.min(CLOCKS_COMPARED + 1) {
            self.seen_at = now;
            if !self.was_founded && !knows_the_time {
                self.new_until = now + ABSENT_CLOCKS_COUNT_FOR;
            }
        }
        if self.was_founded && heard > self.most_heard {
            (self.most_heard, self.grows_until) = (heard, now + ABSENT_CLOCKS_COUNT_FOR);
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

/// The smallest number of which fewer than `replicas` are not most.
fn least_size(replicas: usize) -> usize {
    (2 * replicas).saturating_sub(1)
}
