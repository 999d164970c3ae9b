//! Lets the [queries](crate::searches) of this host's actors start.
//!
//! A query counts against its actor, and against the player who has set it off, until a turn has taken its result.
//! Each may have only so many. The others wait here, where they cost nothing but their player's quota. Nothing of
//! this is logged, since a new owner asks for all unfinished effects again.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash};

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::effects::{Key, keys_in};
use super::{Host, Journal};
use crate::api::access::SubjectId;
use crate::api::tags::{AdmittedFind, Origin};
use crate::api::tuning::tags::{FIND_PATIENCE, FINDS_OF_A_PLAYER, FINDS_OF_AN_ACTOR};
use crate::context::Context;
use crate::fair_lines::FairLines;
use crate::ids::{ActorId, EffectId, Range};
use crate::log::ChunkNumber;
use crate::mail::Outgoing;
use crate::time::Instant;

type Payer = (ActorId, Option<SubjectId>);

/// A query, with the chunk that has its turn.
type Waiting = (EffectId, ChunkNumber, Outgoing);

#[derive(Default)]
pub(super) struct Finders {
    lines: FairLines<Payer, Waiting>,
    in_line: BTreeSet<Key>,
    under_way: UnderWay,
    /// Whether a waiting one may now have room.
    may_start: bool,
}

#[derive(Default)]
struct UnderWay {
    all: BTreeMap<Key, Option<SubjectId>>,
    of_actors: FxHashMap<ActorId, usize>,
    of_players: FxHashMap<SubjectId, usize>,
}

impl UnderWay {
    fn has_room(&self, (actor, player): Payer) -> bool {
        self.of_actors.get(&actor).is_none_or(|it| *it < FINDS_OF_AN_ACTOR)
            && player
                .and_then(|it| self.of_players.get(&it))
                .is_none_or(|it| *it < FINDS_OF_A_PLAYER)
    }

    fn add(&mut self, (actor, player): Payer, effect: EffectId) {
        self.all.insert((actor, effect), player);
        *self.of_actors.entry(actor).or_default() += 1;
        player.into_iter().for_each(|it| *self.of_players.entry(it).or_default() += 1);
    }

    /// Returns whether any in `range` `is_over`.
    fn end(&mut self, range: Range, is_over: impl Fn(Key) -> bool) -> bool {
        let before = self.all.len();
        for ((actor, _), player) in self.all.extract_if(keys_in(range), |key, _| is_over(*key)) {
            count_down(&mut self.of_actors, actor);
            player.into_iter().for_each(|it| count_down(&mut self.of_players, it));
        }
        self.all.len() < before
    }
}

fn count_down<K: Eq + Hash>(counts: &mut FxHashMap<K, usize>, key: K) {
    let count = counts.remove(&key).expect("it was counted") - 1;
    counts.extend((count > 0).then_some((key, count)));
}

impl Finders {
    /// Takes a query that may start once `chunk` is committed.
    pub(super) fn line_up(&mut self, now: Instant, chunk: ChunkNumber, find: &Outgoing) {
        let &Outgoing::Effect { actor, effect, ref originator, .. } = find else {
            unreachable!("a query is an effect");
        };
        self.under_way.end(Range::only(actor), |key| key == (actor, effect));
        if self.in_line.insert((actor, effect)) {
            let payer = (actor, originator.player().map(SubjectId::of));
            self.lines.push(payer, now, (effect, chunk, find.clone()));
            self.may_start = true;
        }
    }

    /// After a visit, ends the queries that the actor no longer `waits_for`.
    pub(super) fn review(&mut self, actor: ActorId, waits_for: impl Fn(EffectId) -> bool) {
        if !self.under_way.all.is_empty() {
            self.may_start |= self.under_way.end(Range::only(actor), |(_, it)| !waits_for(it));
        }
    }
}

impl Host {
    pub(super) fn start_finds(&mut self, cx: &mut Context, log: &mut Journal) {
        let Finders { lines, under_way, may_start, .. } = &mut self.finders;
        if std::mem::take(may_start) {
            let served = lines.serve(cx.now.instant, |payer, (effect, ..)| {
                under_way.has_room(payer).then(|| under_way.add(payer, *effect)).is_some()
            });
            served.into_iter().for_each(|it| self.start_find(cx, log, it));
        }
    }

    /// Ends the queries of actors that have left or stopped. One whose time is over needs no room, since it
    /// finds nothing.
    pub(super) fn tick_finders(&mut self, cx: &mut Context, log: &mut Journal) {
        let (actors, finders) = (&self.actors, &mut self.finders);
        finders.may_start |= finders.under_way.end(Range::ALL, |(id, effect)| {
            let slot = actors.get(id).filter(|_| actors.stopped(id).is_none());
            slot.is_none_or(|it| it.actor.as_ref().is_some_and(|it| !it.waits_for(effect)))
        });
        for late in finders.lines.take_late(|since, _| cx.is_past(since + FIND_PATIENCE)) {
            self.start_find(cx, log, late);
        }
    }

    fn start_find(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        ((actor, player), since, (effect, chunk, mut find)): (Payer, Instant, Waiting),
    ) {
        self.finders.in_line.remove(&(actor, effect));
        let Some(shard) = self.shards.get(actor) else { return };
        if self.effects.admits(cx, (actor, effect), &find)
            && let Outgoing::Effect { work, .. } = &mut find
        {
            let payer = FxBuildHasher.hash_one(player.ok_or(actor));
            let waited_ms = cx.now.instant.since(since).as_millis() as u64;
            AdmittedFind::wrap(work, Origin { payer, waited_ms });
            shard.send(cx, log, chunk, &mut vec![find]);
        }
    }
}
