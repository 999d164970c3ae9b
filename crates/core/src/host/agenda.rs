//! Actors' timers, their parked inputs, and their letters that wait for an acknowledgement.
//!
//! A sleeper's alarm is set with its row of the catalog, and stays until the actor is in memory in
//! a shard that runs. So a move, a recovery or a restore has nothing to set again.

use std::collections::{BTreeMap, BTreeSet};

use super::Host;
use crate::actor::Clock;
use crate::api::tuning::snapshots::WAKE_EARLY;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::log::Log;
use crate::stored::{Sleep, Wake};
use crate::time::{Instant, Now, WallTime};

#[derive(Default)]
pub(super) struct Agenda {
    alarms: BTreeSet<(Instant, ActorId)>,
    /// The actors whose alarms rang while their shards ran no turns.
    overdue: BTreeSet<ActorId>,
    /// The clock of each sleeper that has an alarm, and when that rings.
    sleepers: BTreeMap<ActorId, (Clock, Instant)>,
    /// How many parked inputs each actor has, if it has any.
    parked: BTreeMap<ActorId, u32>,
    /// The actors that have unacknowledged letters.
    writing: BTreeSet<ActorId>,
    /// The resends that fell due while a worker had the actor.
    missed: BTreeMap<ActorId, Vec<Resend>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Resend {
    /// Letters must be sent again to the receivers that have long been silent.
    Tick,
    /// Letters must be sent again to the receivers that have a new route.
    To(Range),
}

impl Agenda {
    /// Replaces an actor's alarm, if the time of its next timer has changed.
    pub(super) fn note(
        &mut self,
        id: ActorId,
        alarm: &mut Option<(WallTime, Instant)>,
        next: Option<(WallTime, Instant)>,
    ) {
        if alarm.map(|(due, _)| due) != next.map(|(due, _)| due) {
            if let Some((_, old)) = std::mem::replace(alarm, next) {
                self.alarms.remove(&(old, id));
            }
            self.alarms.extend(next.map(|(_, rings)| (rings, id)));
        }
    }

    /// Replaces the alarm of an actor that has a new row in the catalog.
    pub(super) fn note_row(&mut self, id: ActorId, wake: Wake, now: Now) {
        self.forget_sleep(id);
        let sleep = if let Wake::Later(sleep) = wake { sleep } else { Sleep::default() };
        self.note_parked(id, sleep.parked);
        if let Some(due) = sleep.due {
            let clock = Clock::of_sleeper(sleep, now);
            let left = clock.when(due, now).since(now.instant);
            let rings = now.instant + left.saturating_sub(WAKE_EARLY);
            self.sleepers.insert(id, (clock, rings));
            self.alarms.insert((rings, id));
        }
    }

    /// Returns whether the actor had no parked input before, and has one now.
    pub(super) fn note_parked(&mut self, id: ActorId, count: u32) -> bool {
        if count == 0 {
            self.parked.remove(&id);
        }
        count > 0 && self.parked.insert(id, count).is_none()
    }

    pub(super) fn parked(&self, range: Range) -> impl Iterator<Item = (ActorId, u32)> {
        self.parked.range(range.ids()).map(|(id, count)| (*id, *count))
    }

    pub(super) fn clock_of_sleeper(&self, id: ActorId) -> Option<Clock> {
        self.sleepers.get(&id).map(|(clock, _)| *clock)
    }

    pub(super) fn forget_sleep(&mut self, id: ActorId) {
        if let Some((_, rings)) = self.sleepers.remove(&id) {
            self.alarms.remove(&(rings, id));
        }
    }

    pub(super) fn forget(&mut self, range: Range) {
        for (id, (_, rings)) in self.sleepers.extract_if(range.ids(), |_, _| true) {
            self.alarms.remove(&(rings, id));
        }
        self.overdue.extract_if(range.ids(), |_| true).for_each(drop);
        self.parked.extract_if(range.ids(), |_, _| true).for_each(drop);
    }
}

impl Host {
    pub(crate) fn next_alarm(&self) -> Instant {
        self.agenda.alarms.first().map_or(Instant::NEVER, |(rings, _)| *rings)
    }

    pub(super) fn ring_alarms(&mut self, cx: &mut Context) {
        while let Some(&(due, id)) = self.agenda.alarms.first() {
            if due > cx.now.instant {
                // What the turn does can't leave before the log's next batch anyway.
                let by_the_wall = cx.now.wall + due.since(cx.now.instant);
                return cx.wake_at(due + by_the_wall.until_multiple_of(cx.config.commit_interval));
            }
            self.agenda.alarms.pop_first();
            if let Some(slot) = self.slots.get_mut(id) {
                slot.alarm.take_if(|(_, rings)| *rings == due);
            }
            self.ring(id);
        }
    }

    pub(super) fn ring_overdue_alarms(&mut self) {
        let running = self.shards.iter().filter(|shard| shard.takes_turns());
        let due = running.flat_map(|it| self.agenda.overdue.range(it.record().range.ids()));
        for id in due.copied().collect::<Vec<_>>() {
            self.agenda.overdue.remove(&id);
            self.ring(id);
        }
    }

    /// Has the actor visited, as soon as its shard runs.
    pub(super) fn ring(&mut self, id: ActorId) {
        if !self.shards.runs(id) {
            self.agenda.overdue.insert(id);
        } else if self.slots.get(id).is_some() || self.wake(id) {
            self.make_ready(id);
        }
    }

    /// Sends again the unacknowledged letters to actors in `range`.
    pub(crate) fn reroute(&mut self, cx: &mut Context, log: &mut Log, range: Range) {
        self.resend_letters(cx, log, Resend::To(range));
    }

    pub(super) fn resend_letters(&mut self, cx: &mut Context, log: &mut Log, reason: Resend) {
        for id in std::mem::take(&mut self.agenda.writing) {
            self.resend(cx, log, id, reason);
        }
    }

    /// Makes up for the resends that an actor missed during its visit.
    pub(super) fn catch_up_on_letters(&mut self, cx: &mut Context, log: &mut Log, id: ActorId) {
        for reason in self.agenda.missed.remove(&id).unwrap_or_default() {
            self.resend(cx, log, id, reason);
        }
        let actor = self.slots.get(id).and_then(|slot| slot.actor.as_ref());
        if actor.is_some_and(|it| it.has_unacked_letters()) {
            self.agenda.writing.insert(id);
        } else if actor.is_some() {
            // Left for the next tick, it would be fetched into the processor's cache for nothing.
            self.agenda.writing.remove(&id);
        }
    }

    fn resend(&mut self, cx: &mut Context, log: &mut Log, id: ActorId, reason: Resend) {
        let shard = self.shards.get(id).filter(|shard| shard.takes_turns());
        let Some((shard, slot)) = shard.zip(self.slots.get_mut(id)) else {
            return drop(self.agenda.missed.remove(&id));
        };
        if let Some(actor) = &mut slot.actor {
            let mut outputs = Vec::new();
            actor.resend_letters(
                self.setup.key,
                &mut outputs,
                |receiver, silent_ticks| match reason {
                    Resend::To(range) => range.contains(receiver),
                    Resend::Tick => {
                        *silent_ticks += 1;
                        cx.should_resend(receiver, *silent_ticks)
                    }
                },
            );
            log.hold(cx, slot.last_batch.max(shard.hold()), &mut outputs);
            self.agenda.writing.extend(actor.has_unacked_letters().then_some(id));
        } else {
            let missed = self.agenda.missed.entry(id).or_default();
            missed.extend((!missed.contains(&reason)).then_some(reason));
            self.agenda.writing.insert(id);
        }
    }
}
