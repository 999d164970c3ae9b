//! What a host reports about its shards and actors, and what its handoffs may ask.

use super::actors::{Obstacle, Slot};
use super::shard::Gate;
use super::shard::Shard;
use super::{Host, HostReport, Journal, Measure, Patients, Summary, Survey};
use crate::api::operator::MemoryAudit;
use crate::api::tuning::operator::ACTORS_NAMED;
use crate::checkpoints::Unstored;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::load::Load;
use crate::mail::{Envelope, Mail};
use crate::time::WallTime;

/// How many actors a node has, without those that another node counts.
#[derive(Debug, Clone, Copy)]
pub(crate) struct HeadCount {
    pub(crate) actors: u64,
    pub(crate) asleep: u64,
    pub(crate) tombstones: u64,
}

impl Host {
    pub(crate) fn summarize(&self, cx: &Context, log: &Journal) -> Summary {
        let tombstones = self.actors.tombstones().len() as u64;
        Summary {
            awake: self.awake_count(),
            actors: self.actor_count(),
            tombstones: tombstones + self.actors.agenda.sleeping_tombstones(Range::ALL),
            lasting: self.storage.own_lasting(),
            expects_turns: self.scheduler.expects_results(),
            awaits_news: log.is_awaited() || !cx.clock.is_set(),
            runs_effects: self.effects.hold_up_a_drain(),
            has_caught_up: self.saves_all_for_good && self.caught_up_by.is_some(),
            next_alarm: self.next_alarm(),
            unstored: Unstored {
                writes_since: self.writes.oldest(),
                ..self.storage.unstored(cx, &self.actors)
            },
        }
    }

    pub(crate) fn patients(&self) -> Patients {
        Patients { stopped: self.actors.all_stopped(), treated: self.being_treated().collect() }
    }

    /// The handoffs add their part.
    pub(crate) fn survey(&self, cx: &Context, log: &Journal) -> Survey {
        let waiting = self.scheduler.waiting().filter_map(|id| self.actors.get(id));
        let overloaded = waiting.filter(|slot| slot.usage.is_overloaded());
        let add = |(actors, inputs), (_, count)| (actors + 1, inputs + u64::from(count));
        Survey {
            head_count: self.head_count(),
            has_saved_all: self.has_saved_all(log),
            memory: self.storage.memory_status(cx, &self.actors),
            cpu_us: self.census.cpu_us,
            hottest: self.census.hottest.clone(),
            ranking: self.census.ranking.clone(),
            overloaded: overloaded.filter_map(|slot| slot.address.clone()).collect(),
            backlog: self.backlog(),
            parked: self.parked().fold((0, 0), add),
            awaits_log: self.has_waiting_results(),
            waking: self.storage.waking(),
            unreadable_objects: self.storage.unreadable_objects().collect(),
            untagged: self.untagged().take(ACTORS_NAMED).collect(),
            outlived_quarantine: self.ended_lives().map(|(actor, _)| actor.clone()).collect(),
            moves: Vec::new(),
            parked_move: None,
            obstacle: None,
        }
    }

    pub(crate) fn report_idle(&self, cx: &Context, log: &mut Journal, range: Range) {
        self.report_measure(cx, log, range);
        log.report(HostReport::Idle(self.shard(range.first).expect("it is here").record()));
    }

    pub(super) fn report_measures(&mut self, cx: &Context, log: &mut Journal) {
        self.measured = (self.awake_count(), self.actor_count());
        self.shards().for_each(|shard| self.report_measure(cx, log, shard.record().range));
    }

    pub(super) fn report_measure(&self, cx: &Context, log: &mut Journal, range: Range) {
        let few = cx.config.tuning.placement.few_actors as usize;
        let awake = self.actors.ids(range).take(few + 1).count();
        let actors = awake.max(self.storage.catalog().count(range)) as u64;
        let has_parked_inputs = self.actors.agenda.parked(range).next().is_some();
        let measure = Measure {
            load: self.load_in(range),
            has_awake_actors: awake > 0,
            has_parked_inputs,
            actors,
        };
        log.report(HostReport::Measured(range, measure, self.census.wishes.within(range)));
    }

    pub(super) fn shards(&self) -> impl Iterator<Item = &Shard> {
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
    pub(super) fn actor_count(&self) -> u64 {
        (self.actors.len() + self.storage.sleepers()) as u64
    }

    pub(super) fn count_in(&self, range: Range) -> u64 {
        let only_awake = self.actors.within(range).filter(|(_, slot)| !slot.is_in_catalog);
        (self.storage.catalog().count(range) + only_awake.count()) as u64
    }

    fn head_count(&self) -> HeadCount {
        let (mut all, mut awake) = (self.actor_count(), self.awake_count());
        let mut tombstones = self.actors.tombstones().len() as u64;
        let mut sleeping = self.actors.agenda.sleeping_tombstones(Range::ALL);
        let handed = self.shards().filter(|shard| matches!(shard.gate(), Gate::Handed));
        for range in handed.map(|shard| shard.record().range).chain(self.moves.arriving()) {
            (all, awake) = (all - self.count_in(range), awake - self.awake_in(range));
            tombstones -= self.actors.tombstones().range(range.ids()).count() as u64;
            sleeping -= self.actors.agenda.sleeping_tombstones(range);
        }
        let (asleep, tombstones) = (all - awake - sleeping, tombstones + sleeping);
        HeadCount { actors: all - tombstones, asleep, tombstones }
    }

    pub(super) fn next_alarm(&self) -> Option<WallTime> {
        self.actors.agenda.next_alarm(self.storage.takes_timers())
    }

    /// Whether [`save_all`](Self::save_all) has reached every actor, and the log has committed
    /// that.
    fn has_saved_all(&self, log: &Journal) -> bool {
        // Later turns show nothing before their commit, and may never all be committed at once.
        let last = |slot: &Slot| slot.last_batch.min(self.caught_up_by.unwrap_or(slot.last_batch));
        let is_saved = |slot: &Slot| slot.has_caught_up() && log.has_committed(last(slot));
        let mut slots = self.actors.within(Range::ALL);
        self.saves_all
            && slots.all(|(id, slot)| is_saved(slot) || self.actors.stopped(id).is_some())
    }

    /// Whether no actor that can run has shown turns which it hasn't logged.
    pub(super) fn have_all_caught_up(&self) -> bool {
        let mut slots = self.actors.within(Range::ALL);
        slots.all(|(id, slot)| slot.has_caught_up() || self.actors.stopped(id).is_some())
    }

    /// How many messages wait for a turn. Of an actor that is with a worker, it knows only what the last visit has left.
    fn backlog(&self) -> u64 {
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

    pub(crate) fn audit_memory(&self) -> MemoryAudit {
        let counted_bytes = self.storage.own_bytes(&self.actors);
        let fetching = |erases: bool| {
            let is_planned = |it: &&Slot| it.has_reserved() && it.need().erases() == erases;
            let size = |id| Some((id, self.actors.get(id).filter(is_planned)?.weight()));
            self.actors.blocked_by(Obstacle::Fetching).filter_map(size).collect()
        };
        MemoryAudit {
            counted_bytes,
            found_bytes: (counted_bytes + self.actors.weigh_all())
                .saturating_sub(self.actors.memory.bytes),
            sleeper_bytes: self.storage.own_lasting().bytes(),
            fetching: fetching(false),
            erasing: fetching(true),
        }
    }

    /// The actors of this node's shards that have parked inputs, and how many each has.
    fn parked(&self) -> impl Iterator<Item = (ActorId, u32)> {
        let here = self.shards().filter(|shard| !matches!(shard.gate(), Gate::Handed));
        here.flat_map(|shard| self.actors.agenda.parked(shard.record().range))
    }
}
