//! When actors' timers are due, and which actors have parked inputs, awake or asleep.
//!
//! A sleeper's alarm is set with its row of the catalog, and stays until the actor is in memory in
//! a shard that runs. So a move, a recovery or a restore has nothing to set again.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::tuning::snapshots::WAKE_EARLY;
use crate::ids::{ActorId, Range};
use crate::object_layout::{Place, Wake};
use crate::time::WallTime;

#[derive(Default)]
pub(in crate::host) struct Agenda {
    alarms: BTreeSet<(WallTime, ActorId)>,
    /// The sleepers' alarms are apart, since they wait while the node has no room.
    wakeups: BTreeSet<(WallTime, ActorId)>,
    /// The actors whose alarms rang while their shards ran no turns.
    overdue: BTreeSet<ActorId>,
    /// When the alarm of each sleeper rings, if it has one.
    sleepers: BTreeMap<ActorId, WallTime>,
    /// How many parked inputs each actor has, if it has any.
    parked: BTreeMap<ActorId, u32>,
    /// How many of this node's sweeps have aged closed streams.
    ageing_sweeps: u32,
    /// The tombstones that have no slot. Each that only sleeps to forget has that count, as it was when it got its row.
    tombstones: BTreeMap<ActorId, Option<u32>>,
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
    pub(in crate::host) fn note_row(&mut self, id: ActorId, place: &Place) {
        self.forget_sleep(id);
        let sleep = place.wake.sleep().unwrap_or_default();
        let since = matches!(place.wake, Wake::ToForget(_)).then_some(self.ageing_sweeps);
        self.tombstones.extend((place.lives() == Some(false)).then_some((id, since)));
        self.note_parked(id, sleep.parked);
        if let Some(due) = sleep.due {
            let rings = WallTime(due.0.saturating_sub(WAKE_EARLY.as_micros() as u64));
            self.sleepers.insert(id, rings);
            self.wakeups.insert((rings, id));
        }
    }

    pub(in crate::host) fn age_tombstones(&mut self) {
        self.ageing_sweeps += 1;
    }

    /// For how many such sweeps the actor has slept here, if it only sleeps to forget.
    pub(in crate::host) fn sweeps_slept(&self, id: ActorId) -> Option<u32> {
        self.tombstones.get(&id)?.map(|since| self.sweeps_since(since))
    }

    pub(super) fn sweeps_since(&self, count: u32) -> u32 {
        self.ageing_sweeps - count
    }

    /// Notes that the actor has a slot now. Returns the count of sweeps at which it fell asleep to forget.
    pub(super) fn note_slot(&mut self, id: ActorId) -> Option<u32> {
        self.tombstones.remove(&id)?
    }

    pub(in crate::host) fn sleeping_tombstones(&self, range: Range) -> u64 {
        let count = if range == Range::ALL {
            self.tombstones.len()
        } else {
            self.tombstones.range(range.ids()).count()
        };
        count as u64
    }

    /// Sets the alarm of a sleeper again, which has rung.
    pub(in crate::host) fn snooze(&mut self, id: ActorId, until: WallTime) {
        if let Some(old) = self.sleepers.insert(id, until) {
            self.wakeups.remove(&(old, id));
        }
        self.wakeups.insert((until, id));
    }

    fn first(&self, with_sleepers: bool) -> Option<(WallTime, ActorId)> {
        let wakeup = self.wakeups.first().filter(|_| with_sleepers);
        self.alarms.first().into_iter().chain(wakeup).min().copied()
    }

    pub(in crate::host) fn next_alarm(&self, with_sleepers: bool) -> Option<WallTime> {
        self.first(with_sleepers).map(|(rings, _)| rings)
    }

    pub(super) fn pop_due(
        &mut self,
        now: WallTime,
        with_sleepers: bool,
    ) -> Option<(WallTime, ActorId)> {
        let first = self.first(with_sleepers).filter(|(rings, _)| *rings <= now)?;
        self.alarms.take(&first).or_else(|| self.wakeups.take(&first))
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
        self.tombstones.remove(&id);
        if let Some(rings) = self.sleepers.remove(&id) {
            self.wakeups.remove(&(rings, id));
        }
    }

    pub(in crate::host) fn forget(&mut self, range: Range) {
        for (id, rings) in self.sleepers.extract_if(range.ids(), |_, _| true) {
            self.wakeups.remove(&(rings, id));
        }
        self.take_overdue(range);
        self.tombstones.extract_if(range.ids(), |_, _| true).for_each(drop);
        self.parked.extract_if(range.ids(), |_, _| true).for_each(drop);
    }
}
