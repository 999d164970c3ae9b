//! Chooses whom to ask where an actor is, when its owner doesn't answer and the directory is unreachable.
//!
//! A view that is merely behind needs no lookup, since the watchers hear [what waits](crate::mail::waits).

use std::collections::BTreeMap;

use crate::api::tuning::liveness::PING_COUNTS_FOR;
use crate::api::tuning::mail::LOOKUPS_PER_TICK;
use crate::ids::NodeId;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct Lookups {
    /// An old view can't tell which peers still run, but those that ping this node do.
    pinged_by: BTreeMap<NodeId, Instant>,
    left_this_tick: u32,
}

impl Lookups {
    pub(crate) fn note_ping(&mut self, from: NodeId, now: Instant) {
        self.pinged_by.insert(from, now);
    }

    pub(crate) fn tick(&mut self, now: Instant, reaches_directory: bool) {
        self.pinged_by.retain(|_, pinged| now.since(*pinged) < PING_COUNTS_FOR);
        self.left_this_tick = if reaches_directory { 0 } else { LOOKUPS_PER_TICK };
    }

    pub(crate) fn pinging(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.pinged_by.keys().copied()
    }

    /// Begins a lookup, unless this tick's are used up. Returns one of the peers that ping this node,
    /// if any does.
    pub(crate) fn begin(&mut self, random: &mut fastrand::Rng) -> Option<Vec<NodeId>> {
        self.left_this_tick = self.left_this_tick.checked_sub(1)?;
        Some(Vec::from_iter(random.choice(self.pinged_by.keys()).copied()))
    }
}
