//! Keeps a move from repeating the effects that are under way.
//!
//! An effect goes on at the node that started it, which posts the result to the actor's new owner. The
//! source names such effects at the fence. The target starts one again only if its result hasn't come
//! within [`TIME_TO_FINISH`], or its node has died, and a drain waits as long for it. Nothing here is logged,
//! since an effect may always run twice.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::Host;
use crate::api::tuning::effects::TIME_TO_FINISH;
use crate::api::tuning::liveness::TICK;
use crate::context::Context;
use crate::ids::{ActorId, EffectId, NodeId, Range};
use crate::mail::{Envelope, Mail, Outgoing};
use crate::peer::Traffic;
use crate::peer::handoff::EffectUnderWay;
use crate::time::Instant;

pub(super) type Key = (ActorId, EffectId);

#[derive(Default)]
pub(crate) struct Effects {
    /// Those that this node has started, each with the time until which a drain waits for it. That is
    /// `NEVER` while it runs for an actor that is still here.
    started: BTreeMap<Key, Instant>,
    /// Those whose results should come without a new start.
    awaited: BTreeMap<Key, Awaited>,
}

struct Awaited {
    /// The node that runs the effect, or has its result.
    node: NodeId,
    until: Instant,
    /// The new start that its actor has asked for meanwhile.
    restart: Option<Outgoing>,
}

impl Awaited {
    fn here(cx: &Context) -> Self {
        Self { node: cx.me.id, until: cx.after(TIME_TO_FINISH), restart: None }
    }
}

pub(super) fn keys_in(range: Range) -> RangeInclusive<Key> {
    (range.first, EffectId(0))..=(range.last, EffectId(u128::MAX))
}

impl Effects {
    /// After a visit, forgets the effects that the actor no longer `waits_for`, and adds the restarts
    /// that are due to its `outputs`.
    pub(super) fn review(
        &mut self,
        (actor, now): (ActorId, Instant),
        waits_for: impl Fn(EffectId) -> bool,
        outputs: &mut Vec<Outgoing>,
    ) {
        if self.awaited.is_empty() {
            return;
        }
        let is_over = |key: &Key, it: &mut Awaited| it.until <= now || !waits_for(key.1);
        for (key, awaited) in self.awaited.extract_if(keys_in(Range::only(actor)), is_over) {
            self.started.remove(&key);
            outputs.extend(awaited.restart.filter(|_| waits_for(key.1)));
        }
    }

    /// Whether this start of an effect goes ahead. If the effect is under way, it is put off.
    pub(super) fn admits(&mut self, cx: &Context, key: Key, start: &Outgoing) -> bool {
        if !self.awaited.contains_key(&key) && !self.started.contains_key(&key) {
            self.started.insert(key, Instant::NEVER);
            return true;
        }
        self.awaited.entry(key).or_insert(Awaited::here(cx)).restart = Some(start.clone());
        false
    }

    /// The result has come here, so the death of the node that ran the effect no longer matters.
    pub(super) fn note_result(&mut self, cx: &Context, key: Key) {
        self.awaited.entry(key).and_modify(|it| it.node = cx.me.id);
    }

    /// The result is in its actor's mail, where it may wait for any time.
    pub(super) fn note_delivery(&mut self, cx: &Context, key: Key) {
        self.awaited.entry(key).or_insert(Awaited::here(cx)).until = Instant::NEVER;
    }

    /// Lets the actor's effects start again at once, since one of them hangs, or a result was dropped.
    pub(super) fn give_up_on(&mut self, actor: ActorId) {
        let keys = keys_in(Range::only(actor));
        self.awaited.range_mut(keys.clone()).for_each(|(_, it)| it.until = Instant::default());
        self.started.extract_if(keys, |_, _| true).for_each(drop);
    }

    /// The actors in `range` are no longer here.
    pub(super) fn leave(&mut self, range: Range, now: Instant) {
        self.awaited.extract_if(keys_in(range), |_, _| true).for_each(drop);
        for (_, until) in self.started.range_mut(keys_in(range)) {
            *until = (now + TIME_TO_FINISH).min(*until);
        }
    }

    /// Takes in what the source of a move has named.
    pub(crate) fn expect(&mut self, effects: &[EffectUnderWay], now: Instant) {
        for &EffectUnderWay { actor, effect, node, within } in effects {
            let until = now + within.min(TIME_TO_FINISH);
            self.awaited.insert((actor, effect), Awaited { node, until, restart: None });
        }
    }

    /// Whether switching this node off now would make an effect run again.
    pub(crate) fn hold_up_a_drain(&self) -> bool {
        !self.started.is_empty()
    }

    /// Returns the actors that need a visit, because a restart is due.
    pub(super) fn tick(&mut self, cx: &Context) -> Vec<ActorId> {
        let now = cx.now.instant;
        let lost = self.awaited.values_mut().filter(|it| cx.view.is_dead(it.node));
        lost.for_each(|it| it.until = now);
        self.started.retain(|_, until| now < *until);
        self.awaited.retain(|_, it| now < it.until || it.restart.is_some());
        self.awaited.iter().filter(|(_, it)| it.until <= now).map(|(key, _)| key.0).collect()
    }
}

impl Host {
    /// Another host of this node has the actor's shard, or posts the result.
    pub(crate) fn forget_effect(&mut self, cx: &Context, key: Key) {
        self.effects.started.entry(key).and_modify(|until| *until = cx.after(TICK));
    }

    /// Posts the `result` of an effect that has ended here.
    pub(crate) fn finish_effect(&mut self, cx: &mut Context, key: Key, result: Mail) {
        let (Effects { started, awaited }, (actor, _)) = (&mut self.effects, key);
        let Some(shard) = self.shards.get(actor) else {
            // The result has yet to cross the link.
            self.forget_effect(cx, key);
            return cx.post(actor, result);
        };
        started.remove(&key);
        awaited.entry(key).or_insert(Awaited::here(cx));
        // The route may lead to the target of a move that is yet to be undone. A fenced shard keeps a copy.
        let (via, generation) = (cx.me.id, shard.record().generation);
        cx.send(via, Traffic::ToActor(Envelope { to: actor, via, generation, mail: result }));
    }

    /// The effects of a fenced shard whose results need no new start.
    pub(crate) fn effects_under_way(&self, cx: &Context, range: Range) -> Vec<EffectUnderWay> {
        let Effects { started, awaited } = &self.effects;
        let started = started.range(keys_in(range)).map(|(key, until)| (key, cx.me.id, *until));
        let awaited = awaited.range(keys_in(range)).map(|(key, it)| (key, it.node, it.until));
        let name = |(&(actor, effect), node, until): (&Key, NodeId, Instant)| EffectUnderWay {
            actor,
            effect,
            node,
            within: until.since(cx.now.instant).min(TIME_TO_FINISH),
        };
        started.chain(awaited).map(name).collect()
    }
}
