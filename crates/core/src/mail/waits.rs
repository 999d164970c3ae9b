//! The shards whose actors keep this node's mail waiting.
//!
//! Their owners are told now and then, ahead of all mail, so that they take no client for away whose attach
//! is among it. So are this node's watchers, in case its view is behind. Whoever knows a newer route says so.

use std::collections::BTreeMap;

use crate::api::tuning::mail::{SHARDS_PER_CALL, TICKS_BETWEEN_CALLS};
use crate::ids::{ActorId, Generation, NodeId};

/// An actor of each shard, and the generation of the route that was used.
pub(crate) type Awaited = Vec<(ActorId, Generation)>;

#[derive(Debug, Default)]
pub(crate) struct Waits {
    ticks: u32,
    by_owner: BTreeMap<NodeId, BTreeMap<ActorId, Generation>>,
}

impl Waits {
    /// The ticks since the last call, if senders are noted for another in this one.
    pub(crate) fn ticks_of_call(&self) -> Option<u32> {
        self.ticks.is_multiple_of(TICKS_BETWEEN_CALLS).then_some(TICKS_BETWEEN_CALLS)
    }

    /// Whether a sender that has waited for so long is to be noted in this tick.
    pub(crate) fn wants(&self, silent_ticks: u32) -> bool {
        silent_ticks >= TICKS_BETWEEN_CALLS && self.ticks_of_call().is_some()
    }

    pub(crate) fn note(&mut self, owner: NodeId, shard: ActorId, generation: Generation) {
        self.by_owner.entry(owner).or_default().insert(shard, generation);
    }

    /// Returns what the last tick has noted: for each owner, and a sample of all of it.
    pub(crate) fn tick(&mut self, random: &mut fastrand::Rng) -> (Vec<(NodeId, Awaited)>, Awaited) {
        self.ticks += 1;
        let by_owner = std::mem::take(&mut self.by_owner).into_iter();
        let by_owner = Vec::from_iter(by_owner.map(|(node, it)| (node, Awaited::from_iter(it))));
        let all = Vec::from_iter(by_owner.iter().flat_map(|(_, shards)| shards).copied());
        let count = all.len().min(SHARDS_PER_CALL);
        (by_owner, random.choose_multiple(all, count))
    }
}
