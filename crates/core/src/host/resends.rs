//! Sends actors' letters again until they are acknowledged. That needs no visit.
//!
//! A tick looks at only so many streams, however many wait. Writers take turns, and so do the streams of one
//! writer. Each look counts for all the ticks since the last.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::parts::Parts;
use crate::actor::Walk;
use crate::api::tuning::mail::{LOOKS_PER_TICK, TICKS_BETWEEN_CALLS};
use crate::ids::{ActorId, Range, StreamId};

#[derive(Default)]
pub(super) struct Resends {
    /// The actors that have unacknowledged letters.
    writing: BTreeMap<ActorId, Writer>,
    /// The resends that fell due while a worker had the actor.
    missed: BTreeMap<ActorId, Vec<Resend>>,
    ticks: u64,
    /// The writer that had the last turn, if the tick had too few looks for all.
    last_turn: Option<ActorId>,
}

/// Enough of an actor to tell that a resend would do nothing, without a look at its cold memory.
struct Writer {
    /// All that may lack its letters are in here.
    receivers: Range,
    /// The tick at which the walk over its streams last began, or else at which it began to wait.
    since: u64,
    /// For how many ticks that walk counts, if there has been one.
    span: Option<u32>,
    /// Where it goes on, unless it has ended.
    next: Option<(ActorId, StreamId)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Resend {
    /// The receivers that have long been silent must be asked what they lack.
    Tick,
    /// Letters must be sent again to the receivers that have a new route.
    To(Range),
}

impl Writer {
    /// Returns whether it is due a look. Most letters are acknowledged before the first is.
    fn begin_turn(&mut self, now: u64) -> bool {
        let span = (now - self.since) as u32;
        let is_due = self.span.is_some() || span > TICKS_BETWEEN_CALLS;
        if is_due && self.next.is_none() {
            (self.since, self.span) = (now, Some(span));
        }
        is_due
    }
}

impl Resends {
    pub(super) fn tick(&mut self, parts: &mut Parts) {
        let Some(ticks) = parts.cx.ticks_of_look() else { return };
        self.ticks += u64::from(ticks);
        let later = (self.last_turn.take().map_or(Unbounded, Excluded), Unbounded);
        let ids = self.writing.range(later).chain(&self.writing).map(|(id, _)| *id);
        let mut looks = LOOKS_PER_TICK;
        for id in Vec::from_iter(ids.take(looks.min(self.writing.len()))) {
            let is_due = self.writing.get_mut(&id).is_some_and(|it| it.begin_turn(self.ticks));
            let used = if is_due { self.resend(parts, id, Resend::Tick) } else { 0 };
            looks = looks.saturating_sub(used.max(1));
            if looks == 0 {
                self.last_turn = Some(id);
                return;
            }
        }
    }

    /// Sends again the letters to the receivers in `range`.
    pub(super) fn reroute(&mut self, parts: &mut Parts, range: Range) {
        let concerned = self.writing.iter().filter(|(_, it)| range.overlaps(it.receivers));
        for id in Vec::from_iter(concerned.map(|(id, _)| *id)) {
            self.resend(parts, id, Resend::To(range));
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
                let new = Writer { receivers, since: self.ticks, span: None, next: None };
                self.writing.entry(id).or_insert(new).receivers = receivers;
            }
            None => _ = self.writing.remove(&id),
        }
    }

    /// Returns at how many streams a tick has looked.
    fn resend(
        &mut self,
        Parts { cx, log, actors, shards }: &mut Parts,
        id: ActorId,
        reason: Resend,
    ) -> usize {
        let shard = shards.get(id).filter(|shard| shard.takes_turns());
        let Some((shard, slot)) = shard.zip(actors.get_mut(id)) else {
            self.writing.remove(&id);
            self.missed.remove(&id);
            return 0;
        };
        let mut walk = Walk { next: None, steps: LOOKS_PER_TICK };
        if let Some(actor) = &mut slot.actor {
            let (key, mut outputs) = (cx.view.address_key(), Vec::new());
            actor.note_time(cx.clock.time(), cx.view.version());
            match reason {
                Resend::To(range) => actor.resend_letters(key, &mut outputs, range),
                Resend::Tick => {
                    if let Some(Writer { span: Some(span), next, .. }) = self.writing.get_mut(&id) {
                        walk.next = *next;
                        actor.probe_receivers(key, &mut outputs, &mut walk, |to, silent_ticks| {
                            cx.should_resend_after(to, false, (silent_ticks, *span))
                        });
                        *next = walk.next;
                    }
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
        LOOKS_PER_TICK - walk.steps
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::api::game::NoGame;
    use crate::context::Context;
    use crate::host::{Host, Journal, first_setup};
    use crate::ids::NodeId;
    use crate::time::{Instant, Now, WallTime};

    /// None of these writers is here any more, so a look forgets it.
    #[test]
    fn a_tick_looks_at_only_so_many_writers_and_each_gets_its_turn() {
        let now = Now { instant: Instant(1), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let mut host = Host::new(first_setup(cx, Arc::new(NoGame)).into(), Default::default());
        let log = &mut Journal::default();
        let writer = || Writer { receivers: Range::ALL, since: 0, span: Some(1), next: None };
        host.resends
            .writing
            .extend((0..3 * LOOKS_PER_TICK as u128).map(|it| (ActorId(it), writer())));
        let left = [(); 3].map(|()| {
            host.resends.tick(parts!(host, cx, log));
            host.resends.writing.len()
        });
        assert_eq!(left, [2 * LOOKS_PER_TICK, LOOKS_PER_TICK, 0]);
    }
}
