//! When actors' timers are due, and which actors have parked inputs, awake or asleep.
//!
//! A sleeper's alarm is set with its row of the catalog, and stays until the actor is in memory in
//! a shard that runs. So a move, a recovery or a restore has nothing to set again.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::tuning::snapshots::WAKE_EARLY;
use crate::ids::{ActorId, Range};
use crate::stored::{Sleep, Wake};
use crate::time::WallTime;

#[derive(Default)]
pub(in crate::host) struct Agenda {
    alarms: BTreeSet<(WallTime, ActorId)>,
    /// The actors whose alarms rang while their shards ran no turns.
    overdue: BTreeSet<ActorId>,
    /// When the alarm of each sleeper rings, if it has one.
    sleepers: BTreeMap<ActorId, WallTime>,
    /// How many parked inputs each actor has, if it has any.
    parked: BTreeMap<ActorId, u32>,
}

impl Agenda {
    /// Replaces an actor's alarm, if the time of its next timer has changed.
    pub(super) fn note(
        &mut self,
        id: ActorId,
        alarm: &mut Option<WallTime>,
        next: Option<WallTime>,
    ) {
        if *alarm != next {
            if let Some(old) = std::mem::replace(alarm, next) {
                self.alarms.remove(&(old, id));
            }
            self.alarms.extend(next.map(|rings| (rings, id)));
        }
    }

    /// Replaces the alarm of an actor that has a new row in the catalog.
    pub(in crate::host) fn note_row(&mut self, id: ActorId, wake: Wake) {
        self.forget_sleep(id);
        let sleep = if let Wake::Later(sleep) = wake { sleep } else { Sleep::default() };
        self.note_parked(id, sleep.parked);
        if let Some(due) = sleep.due {
            let rings = WallTime(due.0.saturating_sub(WAKE_EARLY.as_micros() as u64));
            self.sleepers.insert(id, rings);
            self.alarms.insert((rings, id));
        }
    }

    pub(in crate::host) fn next_alarm(&self) -> Option<WallTime> {
        self.alarms.first().map(|(rings, _)| *rings)
    }

    pub(super) fn pop_due(&mut self, now: WallTime) -> Option<(WallTime, ActorId)> {
        (self.next_alarm()? <= now).then(|| self.alarms.pop_first())?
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

    pub(super) fn forget_sleep(&mut self, id: ActorId) {
        if let Some(rings) = self.sleepers.remove(&id) {
            self.alarms.remove(&(rings, id));
        }
    }

    pub(in crate::host) fn forget(&mut self, range: Range) {
        for (id, rings) in self.sleepers.extract_if(range.ids(), |_, _| true) {
            self.alarms.remove(&(rings, id));
        }
        self.take_overdue(range);
        self.parked.extract_if(range.ids(), |_, _| true).for_each(drop);
    }
}
