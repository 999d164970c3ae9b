//! Sends actors' letters again until they are acknowledged. That needs no visit.

use std::collections::BTreeMap;

use super::parts::Parts;
use crate::api::tuning::mail::TICKS_BETWEEN_CALLS;
use crate::ids::{ActorId, Range};

#[derive(Default)]
pub(super) struct Resends {
    /// The actors that have unacknowledged letters.
    writing: BTreeMap<ActorId, Writer>,
    /// The resends that fell due while a worker had the actor.
    missed: BTreeMap<ActorId, Vec<Resend>>,
}

/// Enough of an actor to tell that a resend would do nothing, without a look at its cold memory.
struct Writer {
    /// All that may lack its letters are in here.
    receivers: Range,
    /// The ticks since it began to wait, until its first look. Most letters are acknowledged before that is due.
    early_ticks: Option<u32>,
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
        let ticks = parts.cx.ticks_of_look().unwrap_or_default();
        let is_concerned = |writer: &mut Writer| match (reason, &mut writer.early_ticks) {
            (Resend::To(range), _) => range.overlaps(writer.receivers),
            (Resend::Tick, Some(early)) if *early + ticks <= TICKS_BETWEEN_CALLS => {
                *early += ticks;
                false
            }
            (Resend::Tick, _) => true,
        };
        let concerned =
            self.writing.iter_mut().filter_map(|(id, it)| is_concerned(it).then_some(*id));
        for id in Vec::from_iter(concerned) {
            self.resend(parts, id, reason);
        }
    }

    /// Makes up for the resends that an actor missed during its visit.
    pub(super) fn catch_up(&mut self, parts: &mut Parts, id: ActorId) {
        for reason in self.missed.remove(&id).unwrap_or_default() {
            self.resend(parts, id, reason);
        }
        let Some(actor) = parts.actors.get(id).and_then(|slot| slot.actor.as_ref()) else { return };
        match actor.awaited_receivers() {
            Some(receivers) => {
                let new = Writer { receivers, early_ticks: Some(0) };
                self.writing.entry(id).or_insert(new).receivers = receivers;
            }
            None => _ = self.writing.remove(&id),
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
            self.writing.remove(&id);
            return drop(self.missed.remove(&id));
        };
        if let Some(actor) = &mut slot.actor {
            let (key, mut outputs) = (cx.view.address_key(), Vec::new());
            actor.note_time(cx.clock.time(), cx.view.version());
            match reason {
                Resend::To(range) => actor.resend_letters(key, &mut outputs, range),
                Resend::Tick => {
                    let early = self.writing.get_mut(&id).and_then(|it| it.early_ticks.take());
                    actor.probe_receivers(key, &mut outputs, |to, ticks| {
                        *ticks += early.unwrap_or_default();
                        cx.should_resend(to, false, ticks)
                    })
                }
            }
            shard.send(cx, log, slot.last_batch, &mut outputs);
            if !actor.has_unacked_letters() {
                self.writing.remove(&id);
            }
        } else {
            let missed = self.missed.entry(id).or_default();
            missed.extend((!missed.contains(&reason)).then_some(reason));
        }
    }
}
