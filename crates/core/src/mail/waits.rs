//! The shards whose actors keep this node's mail waiting.
//!
//! This node's watchers are told a sample of them now and then, in case its view is behind. Whoever knows a newer route says so.
//!
//! An owner is told, ahead of all mail, only if an attach waits that names this node as a client's new holder. Otherwise it
//! might take that client for away. Other mail causes no such *call*, or a late fleet would send one between each pair of nodes.

use std::collections::BTreeMap;

use crate::api::tuning::mail::{SHARDS_PER_CALL, TICKS_BETWEEN_CALLS, TICKS_TO_CALL_AGAIN};
use crate::ids::{ActorId, Generation, NodeId, Range};

/// An actor of each shard, and the generation of the route that was used.
pub(crate) type Awaited = Vec<(ActorId, Generation)>;

#[derive(Debug, Default)]
pub(crate) struct Waits {
    ticks: u32,
    /// What this tick has noted: all shards, and those to call their owners about.
    all: BTreeMap<ActorId, Generation>,
    calls: BTreeMap<NodeId, Awaited>,
    /// The shards whose owners have lately been called, each with the tick of that.
    called: BTreeMap<ActorId, u32>,
}

impl Waits {
    /// The ticks since the last call, if senders are noted for another in this one.
    pub(crate) fn ticks_of_call(&self) -> Option<u32> {
        self.ticks.is_multiple_of(TICKS_BETWEEN_CALLS).then_some(TICKS_BETWEEN_CALLS)
    }

    pub(crate) fn note(
        &mut self,
        owner: NodeId,
        (shard, generation): (ActorId, Generation),
        names_a_holder: bool,
    ) {
        self.all.insert(shard, generation);
        if names_a_holder && !self.called.contains_key(&shard) {
            self.called.insert(shard, self.ticks);
            self.calls.entry(owner).or_default().push((shard, generation));
        }
    }

    /// These actors have moved, or the link to their owner may have lost a call.
    pub(crate) fn forget(&mut self, range: Range) {
        self.called.retain(|shard, _| !range.contains(*shard));
    }

    /// Returns what the last tick has noted: the calls for each owner, and a sample of all of it.
    pub(crate) fn tick(
        &mut self,
        random: &mut fastrand::Rng,
    ) -> (BTreeMap<NodeId, Awaited>, Awaited) {
        self.ticks += 1;
        self.called.retain(|_, tick| self.ticks - *tick < TICKS_TO_CALL_AGAIN);
        let all = std::mem::take(&mut self.all);
        let count = all.len().min(SHARDS_PER_CALL);
        (std::mem::take(&mut self.calls), random.choose_multiple(all, count))
    }
}
