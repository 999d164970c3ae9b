//! Sends actors' letters again until they are acknowledged. That needs no visit.

use std::collections::{BTreeMap, BTreeSet};

use super::parts::Parts;
use crate::ids::{ActorId, Range};

#[derive(Default)]
pub(super) struct Resends {
    /// The actors that have unacknowledged letters.
    writing: BTreeSet<ActorId>,
    /// The resends that fell due while a worker had the actor.
    missed: BTreeMap<ActorId, Vec<Resend>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Resend {
    /// The receivers that have long been silent must be asked what they lack.
    Tick,
    /// Letters must be sent again to the receivers that have a new route.
    To(Range),
}

impl Resends {
    pub(super) fn resend_all(&mut self, parts: &mut Parts, reason: Resend) {
        for id in std::mem::take(&mut self.writing) {
            self.resend(parts, id, reason);
        }
    }

    /// Makes up for the resends that an actor missed during its visit.
    pub(super) fn catch_up(&mut self, parts: &mut Parts, id: ActorId) {
        for reason in self.missed.remove(&id).unwrap_or_default() {
            self.resend(parts, id, reason);
        }
        let actor = parts.actors.get(id).and_then(|slot| slot.actor.as_ref());
        if actor.is_some_and(|it| it.has_unacked_letters()) {
            self.writing.insert(id);
        } else if actor.is_some() {
            // Left for the next tick, it would be fetched into the processor's cache for nothing.
            self.writing.remove(&id);
        }
    }

    fn resend(
        &mut self,
        Parts { cx, log, actors, shards }: &mut Parts,
        id: ActorId,
        reason: Resend,
    ) {
        let shard = shards.get(id).filter(|shard| shard.takes_turns());
        let Some((shard, slot)) = shard.zip(actors.get_mut(id)) else {
            return drop(self.missed.remove(&id));
        };
        if let Some(actor) = &mut slot.actor {
            let (key, mut outputs) = (cx.view.address_key(), Vec::new());
            actor.note_time(cx.clock.time());
            match reason {
                Resend::To(range) => actor.resend_letters(key, &mut outputs, range),
                Resend::Tick => actor.probe_receivers(key, &mut outputs, |to, ticks| {
                    cx.should_resend(to, false, ticks)
                }),
            }
            log.hold(cx, slot.last_batch.max(shard.hold()), &mut outputs);
            self.writing.extend(actor.has_unacked_letters().then_some(id));
        } else {
            let missed = self.missed.entry(id).or_default();
            missed.extend((!missed.contains(&reason)).then_some(reason));
            self.writing.insert(id);
        }
    }
}
