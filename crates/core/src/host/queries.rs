//! What the rest of the node may ask about its shards and actors.

use std::sync::Arc;

use super::actors::{Obstacle, Slot, Stopped};
use super::shard::Gate;
use super::shard::Shard;
use super::{Host, Journal};
use crate::actor::Setup;
use crate::api::aborts::Closure;
use crate::api::operator::{MemoryAudit, MemoryStatus};
use crate::api::work::Quarantined;
use crate::context::Context;
use crate::ids::{ActorId, Generation, Range};
use crate::load::Load;
use crate::mail::{Envelope, Mail};
use crate::time::Instant;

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
        self.actors.len() as u64
    }

    pub(crate) fn awake_in(&self, range: Range) -> u64 {
        self.actors.ids(range).count() as u64
    }

    /// How many actors are here in any form.
    pub(crate) fn actor_count(&self) -> u64 {
        (self.actors.len() + self.storage.sleepers()) as u64
    }

    /// How many of those have ended.
    pub(crate) fn tombstone_count(&self) -> u64 {
        self.actors.tombstones().len() as u64 + self.actors.agenda.sleeping_tombstones(Range::ALL)
    }

    pub(crate) fn count_in(&self, range: Range) -> u64 {
        let only_awake = self.actors.within(range).filter(|(_, slot)| !slot.is_in_catalog);
        (self.storage.catalog().count(range) + only_awake.count()) as u64
    }

    pub(crate) fn head_count(&self) -> HeadCount {
        let (mut all, mut awake) = (self.actor_count(), self.awake_count());
        let mut tombstones = self.actors.tombstones().len() as u64;
        let mut sleeping = self.actors.agenda.sleeping_tombstones(Range::ALL);
        let handed = self.shards().filter(|shard| matches!(shard.gate(), Gate::Handed));
        for range in handed.map(|shard| shard.record().range).chain(self.moves.arriving()) {
            (all, awake) = (all - self.count_in(range), awake - self.awake_in(range));
            tombstones -= self.actors.tombstones().range(range.ids()).count() as u64;
            sleeping -= self.actors.agenda.sleeping_tombstones(range);
        }
        // A tombstone that is being fetched has a slot already.
        let (asleep, tombstones) =
            ((all - awake).saturating_sub(sleeping), (tombstones + sleeping).min(all));
        HeadCount { actors: all - tombstones, asleep, tombstones }
    }

    /// The actors of this node's shards that can't run.
    pub(crate) fn stopped(&self) -> impl Iterator<Item = (ActorId, &Stopped)> {
        self.actors.stopped_in(Range::ALL).filter(|(id, _)| self.shard(*id).is_some())
    }

    pub(crate) fn is_stopped(&self, actor: ActorId) -> bool {
        self.actors.stopped(actor).is_some()
    }

    pub(crate) fn closures(&self) -> &[Closure] {
        &self.setup.closures
    }

    /// For each actor in quarantine, the task that it may not run.
    pub(crate) fn quarantined(&self) -> &Quarantined {
        &self.setup.quarantined
    }

    pub(crate) fn next_alarm(&self, cx: &Context) -> Instant {
        let next = self.actors.agenda.next_alarm(self.storage.takes_timers());
        next.map_or(Instant::NEVER, |it| cx.clock.when(it))
    }

    /// Whether more turns will be logged within a moment.
    pub(crate) fn expects_turns(&self) -> bool {
        self.scheduler.expects_results()
    }

    /// Whether [`save_all`](Self::save_all) has reached every actor, and the log has committed
    /// that.
    pub(crate) fn has_saved_all(&self, log: &Journal) -> bool {
        // Later turns show nothing before their commit, and may never all be committed at once.
        let last = |slot: &Slot| slot.last_batch.min(self.caught_up_by.unwrap_or(slot.last_batch));
        let is_saved = |slot: &Slot| slot.has_caught_up() && last(slot) <= log.committed();
        let mut slots = self.actors.within(Range::ALL);
        self.saves_all
            && slots.all(|(id, slot)| is_saved(slot) || self.actors.stopped(id).is_some())
    }

    /// Whether no actor that can run has shown turns which it hasn't logged.
    pub(crate) fn have_all_caught_up(&self) -> bool {
        let mut slots = self.actors.within(Range::ALL);
        slots.all(|(id, slot)| slot.has_caught_up() || self.actors.stopped(id).is_some())
    }

    /// The actors that have long run without catching up with their mail.
    pub(crate) fn overloaded(&self) -> std::collections::BTreeSet<&decant_wire::Address> {
        let slots = self.scheduler.waiting().filter_map(|id| self.actors.get(id));
        slots.filter(|it| it.usage.is_overloaded()).filter_map(|it| it.address.as_ref()).collect()
    }

    /// How many messages wait for a turn. Of an actor that is with a worker, it knows only what the last visit has left.
    pub(crate) fn backlog(&self) -> u64 {
        let slots = self.scheduler.waiting().chain(self.actors.blocked_by(Obstacle::Log));
        let waiting = slots.filter_map(|id| self.actors.get(id)).map(|slot| {
            let is_receipt = |it: &&Envelope| {
                matches!(it.mail, Mail::LettersRan { .. } | Mail::LettersWanted { .. })
            };
            let mail = slot.mail.envelopes().iter().filter(|it| !is_receipt(it));
            let left = slot.usage.left_waiting as usize;
            mail.count() + slot.actor.as_ref().map_or(left, |actor| actor.waiting())
        });
        let fenced = self.shards().map(|shard| shard.queued().len());
        waiting.chain(fenced).sum::<usize>() as u64
    }

    pub(crate) fn load_in(&self, range: Range) -> Load {
        self.moves.load_in(range, &self.census.loads)
    }

    /// The load of the shards that are here or on their way here.
    pub(crate) fn load(&self) -> Load {
        let ranges = self.shards().map(|it| it.record().range).chain(self.moves.arriving());
        ranges.fold(Load::default(), |sum, range| sum + self.load_in(range))
    }

    pub(crate) fn memory_status(&self, cx: &Context) -> MemoryStatus {
        self.storage.memory_status(cx, &self.actors)
    }

    pub(crate) fn audit_memory(&self) -> MemoryAudit {
        let counted_bytes = self.storage.used_bytes(&self.actors);
        let fetching = self.actors.blocked_by(Obstacle::Fetching);
        let size = |id| Some((id, self.actors.get(id).filter(|it| it.has_reserved())?.weight()));
        MemoryAudit {
            counted_bytes,
            found_bytes: (counted_bytes + self.actors.weigh_all())
                .saturating_sub(self.actors.memory.bytes),
            fetching: fetching.filter_map(size).collect(),
        }
    }

    pub(crate) fn setup(&self) -> &Arc<Setup> {
        &self.setup
    }

    /// The shards that the log has committed. One that was handed to another node is among them,
    /// since that node's cut may be from before the move, unless it is known to have moved on
    /// again.
    pub(crate) fn committed_shards(
        &self,
        cx: &Context,
        log: &Journal,
    ) -> impl Iterator<Item = (Range, Generation)> {
        let counts = |shard: &&Shard| {
            let (record, hold) = (shard.record(), shard.hold());
            let listed = cx.view.shard(record.range.first).map(|it| it.generation);
            hold <= log.committed() && listed <= Some(record.generation.claimed())
        };
        self.shards().filter(counts).map(|shard| (shard.record().range, shard.record().generation))
    }

    pub(crate) fn departed(&self) -> impl Iterator<Item = (Range, Generation)> {
        self.moves.departed.iter()
    }

    /// The actors of this node's shards that have parked inputs, and how many each has.
    pub(crate) fn parked(&self) -> impl Iterator<Item = (ActorId, u32)> {
        let here = self.shards().filter(|shard| !matches!(shard.gate(), Gate::Handed));
        here.flat_map(|shard| self.actors.agenda.parked(shard.record().range))
    }
}
