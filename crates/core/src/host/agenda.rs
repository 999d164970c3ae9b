//! Actors' timers, and their letters that wait for an acknowledgement.

use std::collections::{BTreeMap, BTreeSet};

use super::Host;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::log::Log;
use crate::time::{Instant, WallTime};

/// An entry may be stale: it is checked when its time comes.
#[derive(Default)]
pub(super) struct Agenda {
    alarms: BTreeSet<(Instant, ActorId)>,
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

    pub(super) fn wake_sleeper(&mut self, id: ActorId, when: Instant) {
        self.alarms.insert((when, id));
    }

    pub(super) fn forget(&mut self, range: Range) {
        self.alarms.retain(|(_, actor)| !range.contains(*actor));
    }
}

impl Host {
    pub(super) fn ring_alarms(&mut self, cx: &mut Context) {
        while let Some(&(due, id)) = self.agenda.alarms.first() {
            if due > cx.now.instant {
                // What the turn does can't leave before the log's next batch anyway.
                let by_the_wall = cx.now.wall + due.since(cx.now.instant);
                return cx.wake_at(due + by_the_wall.until_multiple_of(cx.config.commit_interval));
            }
            self.agenda.alarms.pop_first();
            if let Some(slot) = self.slots.get_mut(id) {
                slot.alarm = None;
            }
            if self.shards.runs(id) && (self.slots.get(id).is_some() || self.wake(id)) {
                self.make_ready(id);
            }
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
