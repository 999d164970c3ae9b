//! What the rest of the node may ask about its shards and actors.

use super::shard::Gate;
use super::shard::Shard;
use super::slot::Slot;
use super::{Host, Stopped};
use crate::api::work::Quarantined;
use crate::ids::{ActorId, Range};
use crate::log::Log;

/// How many actors a node has, without those that another node counts.
#[derive(Debug, Clone, Copy)]
pub(crate) struct HeadCount {
    pub(crate) actors: u64,
    pub(crate) asleep: u64,
    pub(crate) tombstones: u64,
}

impl Host {
    pub(crate) fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.shards.iter()
    }

    pub(crate) fn shard(&self, actor: ActorId) -> Option<&Shard> {
        self.shards.get(actor)
    }

    pub(crate) fn shard_mut(&mut self, actor: ActorId) -> Option<&mut Shard> {
        self.shards.of(actor)
    }

    /// How many actors are in memory, tombstones among them. Only these count against a node's
    /// room.
    pub(crate) fn awake_count(&self) -> u64 {
        self.slots.len() as u64
    }

    pub(crate) fn awake_in(&self, range: Range) -> u64 {
        self.slots.ids(range).count() as u64
    }

    /// How many actors are here in any form.
    pub(crate) fn actor_count(&self) -> u64 {
        (self.slots.len() + self.catalog.len() - self.awake_in_catalog) as u64
    }

    pub(crate) fn count_in(&self, range: Range) -> u64 {
        let only_awake = self.slots.within(range).filter(|(_, slot)| !slot.is_in_catalog);
        (self.catalog.count(range) + only_awake.count()) as u64
    }

    pub(crate) fn head_count(&self) -> HeadCount {
        let (mut all, mut awake) = (self.actor_count(), self.awake_count());
        let mut tombstones = self.tombstones.len() as u64;
        let handed = self.shards().filter(|shard| matches!(shard.gate(), Gate::Handed));
        for range in handed.map(|shard| shard.record().range).chain(self.arriving.ranges()) {
            (all, awake) = (all - self.count_in(range), awake - self.awake_in(range));
            tombstones -= self.tombstones.range(range.ids()).count() as u64;
        }
        HeadCount { actors: all - tombstones, asleep: all - awake, tombstones }
    }

    /// The actors of this node's shards that can't run.
    pub(crate) fn stopped(&self) -> impl Iterator<Item = (ActorId, &Stopped)> {
        self.stopped.iter().map(|(id, it)| (*id, it)).filter(|(id, _)| self.shard(*id).is_some())
    }

    /// For each actor in quarantine, the task that it may not run.
    pub(crate) fn quarantined(&self) -> &Quarantined {
        &self.setup.quarantined
    }

    /// How many actors wait for the object store to give their images.
    pub(crate) fn waking(&self) -> usize {
        self.fetcher.waiting()
    }

    /// Describes each object that can't be read.
    pub(crate) fn unreadable_objects(&self) -> impl Iterator<Item = String> {
        self.fetcher.problems()
    }

    /// Whether more turns will be logged within a moment.
    pub(crate) fn expects_turns(&self) -> bool {
        self.scheduler.expects_results()
    }

    /// Whether [`save_all`](Self::save_all) has reached every actor, and the log has committed
    /// that.
    pub(crate) fn has_saved_all(&self, log: &Log) -> bool {
        let is_saved = |slot: &Slot| slot.is_logged && slot.last_batch <= log.committed();
        let mut slots = self.slots.within(Range::ALL);
        self.setup.saves_all
            && slots.all(|(id, slot)| is_saved(slot) || self.stopped.contains_key(&id))
    }

    /// How many messages wait for a turn, not counting those that a worker has.
    pub(crate) fn backlog(&self) -> u64 {
        let slots = self.scheduler.waiting().chain(self.paused.iter().copied());
        let waiting = slots.filter_map(|id| self.slots.get(id)).map(|slot| {
            slot.mail.envelopes().len() + slot.actor.as_ref().map_or(0, |actor| actor.waiting())
        });
        let fenced = self.shards().map(|shard| shard.queued().len());
        waiting.chain(fenced).sum::<usize>() as u64
    }
}
