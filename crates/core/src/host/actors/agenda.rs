//! When actors' timers are due, and which actors have parked inputs, awake or asleep.
//!
//! A sleeper's alarm is set with its row of the catalog, and stays until the actor is in memory in
//! a shard that runs. So a move, a recovery or a restore has nothing to set again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::actor::Clock;
use crate::api::tuning::snapshots::WAKE_EARLY;
use crate::ids::{ActorId, Range};
use crate::stored::{Sleep, Wake};
use crate::time::{Instant, Now, WallTime};
use crate::uptime::Uptime;

#[derive(Default)]
pub(in crate::host) struct Agenda {
    alarms: BTreeSet<(Instant, ActorId)>,
    /// The actors whose alarms rang while their shards ran no turns.
    overdue: BTreeSet<ActorId>,
    /// The clock of each sleeper that has an alarm, and when that rings.
    sleepers: BTreeMap<ActorId, (Clock, Instant)>,
    /// How many parked inputs each actor has, if it has any.
    parked: BTreeMap<ActorId, u32>,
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
    pub(in crate::host) fn note_row(&mut self, id: ActorId, wake: Wake, now: Now, uptime: Uptime) {
        let before = self.clock_of_sleeper(id);
        self.forget_sleep(id);
        let sleep = if let Wake::Later(sleep) = wake { sleep } else { Sleep::default() };
        self.note_parked(id, sleep.parked);
        if let Some(due) = sleep.due {
            let clock = Clock::of_sleeper(sleep, now, uptime, before);
            // It must postpone its timers before a stop of all nodes ends this uptime.
            let has_missed_it = !clock.missed_jump(sleep.anchor, now, uptime).is_zero();
            let left = if has_missed_it {
                Duration::ZERO
            } else {
                clock.when(due, now).since(now.instant)
            };
            let rings = now.instant + left.saturating_sub(WAKE_EARLY);
            self.sleepers.insert(id, (clock, rings));
            self.alarms.insert((rings, id));
        }
    }

    pub(in crate::host) fn next_alarm(&self) -> Instant {
        self.alarms.first().map_or(Instant::NEVER, |(rings, _)| *rings)
    }

    pub(super) fn pop_due(&mut self, now: Instant) -> Option<(Instant, ActorId)> {
        (self.next_alarm() <= now).then(|| self.alarms.pop_first())?
    }

    /// Keeps an alarm that rang while the actor's shard ran no turns.
    pub(in crate::host) fn put_off(&mut self, id: ActorId) {
        self.overdue.insert(id);
    }

    pub(in crate::host) fn take_overdue(&mut self, range: Range) -> Vec<ActorId> {
        self.overdue.extract_if(range.ids(), |_| true).collect()
    }

    /// Returns whether the actor had no parked input before, and has one now.
    pub(super) fn note_parked(&mut self, id: ActorId, count: u32) -> bool {
        if count == 0 {
            self.parked.remove(&id);
        }
        count > 0 && self.parked.insert(id, count).is_none()
    }

    pub(in crate::host) fn parked(&self, range: Range) -> impl Iterator<Item = (ActorId, u32)> {
        self.parked.range(range.ids()).map(|(id, count)| (*id, *count))
    }

    pub(in crate::host) fn clock_of_sleeper(&self, id: ActorId) -> Option<Clock> {
        self.sleepers.get(&id).map(|(clock, _)| *clock)
    }

    pub(super) fn forget_sleep(&mut self, id: ActorId) {
        if let Some((_, rings)) = self.sleepers.remove(&id) {
            self.alarms.remove(&(rings, id));
        }
    }

    pub(in crate::host) fn forget(&mut self, range: Range) {
        for (id, (_, rings)) in self.sleepers.extract_if(range.ids(), |_, _| true) {
            self.alarms.remove(&(rings, id));
        }
        self.take_overdue(range);
        self.parked.extract_if(range.ids(), |_, _| true).for_each(drop);
    }
}
