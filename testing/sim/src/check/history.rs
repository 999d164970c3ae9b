//! Every turn that ever ran, and which of them the world has seen.
//!
//! An actor's turns form a tree, because a crash may undo those that were not committed. The turns
//! that were seen must lie on one branch.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use decant_core::api::game::{Output, Turn};
use decant_core::ids::{EffectId, Generation, NodeId, SessionId, TimerId};
use decant_core::time::WallTime;
use decant_wire::Address;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{Excuses, Leftovers, Promise, Verdict, Violation, ensure};
use crate::game::Stamp;

/// A hash of a turn and of all before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TurnId(pub(crate) u64);

impl TurnId {
    pub(crate) fn of(parent: Option<Self>, input: &Input, turn: &mut Turn<'_>) -> Self {
        let random = turn.random.u64(..);
        let Turn { address, time, node, generation, backlogged, .. } = *turn;
        let all = (parent, input, address, time, node, generation, backlogged, random);
        let bytes = postcard::to_extend(&all, Vec::with_capacity(256)).expect("it can be encoded");
        Self(xxhash_rust::xxh3::xxh3_64(&bytes))
    }
}

impl fmt::Debug for TurnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{:08x}", self.0 >> 32)
    }
}

/// What a turn was about.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub(crate) enum Input {
    Join { session: SessionId, subscribed: bool },
    Leave(SessionId),
    Away(SessionId),
    Back(SessionId),
    Client { session: SessionId, stamp: Stamp, ask: bool },
    Letter { from: Address, stamp: Stamp },
    Answer { from: Address, to: Stamp, answer: Option<Stamp> },
    Undelivered { to: Address, stamp: Stamp },
    Timer(TimerId),
    Effect(EffectId),
    Doubt(SessionId),
    Heard(SessionId),
}

/// One turn.
#[derive(Debug)]
pub(crate) struct Record {
    pub(crate) actor: Address,
    pub(crate) input: Input,
    pub(crate) outputs: Vec<Output>,
    pub(crate) time: WallTime,
    parent: Option<TurnId>,
    generation: Generation,
    /// Which of the actor's lives it belongs to.
    pub(super) life: usize,
    seen: bool,
    /// Of the state that it left.
    fingerprint: u64,
    /// How many turns of its life, up to itself, the newer game has run.
    new_turns: u32,
}

impl Record {
    pub(crate) fn new(
        parent: Option<TurnId>,
        input: Input,
        turn: &Turn<'_>,
        (fingerprint, is_new): (u64, bool),
    ) -> Self {
        let (actor, outputs) = (turn.address.clone(), turn.outputs.clone());
        let Turn { time, generation, .. } = *turn;
        Self {
            actor,
            input,
            outputs,
            time,
            parent,
            generation,
            life: 0,
            seen: false,
            fingerprint,
            new_turns: is_new.into(),
        }
    }

    /// Whether the actor was empty before it.
    pub(crate) fn starts(&self) -> bool {
        self.parent.is_none()
    }

    pub(crate) fn ends(&self) -> bool {
        self.outputs.contains(&Output::End)
    }
}

/// The turns that descend from one empty state.
#[derive(Default)]
struct Life {
    last_seen: Option<TurnId>,
    may_have_ended: bool,
}

#[derive(Default)]
struct Career {
    lives: Vec<Life>,
    owner: Option<(Generation, NodeId)>,
}

/// Every turn of a run.
#[derive(Default)]
pub(crate) struct History {
    pub(crate) excuses: Excuses,
    pub(crate) rosters: super::rosters::Rosters,
    turns: FxHashMap<TurnId, Record>,
    actors: BTreeMap<Address, Career>,
    /// The node that has run each group at each generation.
    groups: BTreeMap<(Address, Generation), NodeId>,
    /// In a story, whether the release before has cut shards within groups.
    pub(crate) has_cut_groups: bool,
    /// The turns since the driver last looked, for the trace.
    pub(crate) fresh: Vec<TurnId>,
    /// A handler can't report this itself: the runtime would take it for the game's failure.
    pub(crate) violation: Option<Violation>,
    /// For each turn, the hash of all that it could see.
    inputs: FxHashSet<TurnId>,
    /// In a cluster that was founded from a backup, only this is noted: each actor's last turn
    /// before it.
    pub(crate) restored_from: Option<BTreeMap<Address, Option<TurnId>>>,
    /// The effects that have run to their end.
    pub(crate) effects: BTreeSet<EffectId>,
    /// Set by a handler that never returns, for its worker to see.
    pub(crate) hangs: bool,
    /// In a story, whether all but clients' own messages must wait, as for too many overdue turns.
    pub(crate) rations_are_used_up: bool,
    /// The size of state for which the worker was last told to allow time.
    pub(crate) expected_bytes: usize,
    /// Whether the handlers that panic or hang by mistake have stopped doing so.
    pub(crate) is_mended: bool,
    /// In a story, what an actor does to a client that joins.
    pub(crate) deed_of_joins: Option<crate::game::Deed>,
    /// Whether a client's absence or leave gives a state that can't be saved. Only stories set this.
    pub(crate) absences_spoil: bool,
    /// In a story, whether the newer game fails to derive any tags.
    pub(crate) release_spoils_tags: bool,
    /// In a story, the turns after which it never finishes deriving them.
    pub(crate) release_hangs_on: BTreeSet<TurnId>,
    /// Whether all that could run by itself has had the time to.
    pub(crate) is_at_rest: bool,
    /// The actors at which the operator has had parked inputs retried.
    pub(crate) retried: BTreeSet<Address>,
    /// How often each timer, result and answer was parked when the operator had it retried.
    pub(super) given: BTreeMap<(Address, Stamp), u64>,
    /// The actors that have used what only the newer game can read, under an unchanged version.
    pub(crate) outgrown: BTreeSet<Address>,
    /// Why the last ask or tell of an actor has failed, as that actor was told.
    pub(crate) last_failure: String,
    /// The player who answered for the last showing of views.
    pub(crate) behind_last_showing: Option<String>,
    /// What the operator found parked in the end.
    pub(crate) parked: Leftovers,
    /// How often the runtime has loaded a state, undone turns, saved them, and had a loaded state follow a patch.
    pub(crate) loads: u64,
    pub(crate) undos: u64,
    pub(crate) commits: u64,
    pub(crate) patches_followed: u64,
    /// How many turns were not saved before the next ran.
    pub(crate) grouped: u64,
    /// How many patches were written between two frozen states.
    pub(crate) summaries: u64,
    /// How many letters were not sent, because their receiver was backlogged.
    pub(crate) backlogged: u64,
}

impl History {
    pub(crate) fn len(&self) -> usize {
        self.turns.len()
    }

    pub(crate) fn get(&self, id: TurnId) -> &Record {
        &self.turns[&id]
    }

    /// The node that last ran a turn of the actor.
    pub(crate) fn last_owner(&self, actor: &Address) -> Option<NodeId> {
        self.actors.get(actor)?.owner.map(|(_, node)| node)
    }

    pub(crate) fn any_turn(&self, is_wanted: impl Fn(&Record) -> bool) -> bool {
        self.turns.values().any(is_wanted)
    }

    #[cfg(test)]
    pub(crate) fn count_turns(&self, is_wanted: impl Fn(&Record) -> bool) -> usize {
        self.turns.values().filter(|it| is_wanted(it)).count()
    }

    /// Gives a turn its id. `by_input` is the hash of all that it can see, which no other turn may have.
    pub(crate) fn begin(&mut self, by_input: TurnId, actor: &Address) -> TurnId {
        if !self.inputs.insert(by_input) {
            let detail = format!("{actor} ran {by_input:?} again");
            self.violation.get_or_insert(Violation { promise: Promise::NoRerun, detail });
        }
        TurnId(by_input.0 ^ self.turns.len() as u64)
    }

    /// Demands that a state which was reached in this `way` is as its `last` turn left it. Only the newer
    /// game sees how many turns it has run.
    pub(crate) fn check_state(
        &mut self,
        way: &str,
        last: Option<TurnId>,
        (fingerprint, new_turns): (u64, Option<u32>),
    ) {
        let Some(last) = last.filter(|_| self.restored_from.is_none()) else { return };
        let is_right = self.turns.get(&last).is_some_and(|turn| {
            turn.fingerprint == fingerprint && new_turns.is_none_or(|it| it == turn.new_turns)
        });
        if !is_right {
            self.note_bad_state(way, &format!("it is not as {last:?} left it"));
        }
    }

    pub(crate) fn note_bad_state(&mut self, way: &str, why: &str) {
        let detail = format!("{way} gave a wrong state: {why}");
        self.violation.get_or_insert(Violation { promise: Promise::SameState, detail });
    }

    pub(crate) fn ran(&mut self, id: TurnId, node: NodeId, mut record: Record) {
        if let Some(states) = &mut self.restored_from {
            states.entry(record.actor).or_insert(record.parent);
            return;
        }
        if let Err(violation) = self.admit(id, node, &mut record) {
            self.violation.get_or_insert(violation);
        }
        self.turns.insert(id, record);
        self.fresh.push(id);
    }

    fn admit(&mut self, id: TurnId, node: NodeId, turn: &mut Record) -> Verdict {
        let (actor, generation) = (&turn.actor, &turn.generation);
        let is_late = self.is_at_rest
            && matches!(turn.input, Input::Timer(_) | Input::Effect(_) | Input::Letter { .. });
        ensure!(!is_late, Timers, "{actor} ran {:?} only when it was woken", turn.input);
        // A split or a merge changes no owner, so one generation of a group has one.
        let owner = *self.groups.entry((actor.anchor(), *generation)).or_insert(node);
        ensure!(
            owner == node || self.has_cut_groups,
            Groups,
            "{actor} ran on {node}, and its group on {owner}"
        );
        let career = self.actors.entry(actor.clone()).or_default();
        let last = career.owner.replace((*generation, node));
        ensure!(
            last.is_none_or(|last| last.0 < *generation || last == (*generation, node)),
            OneOwner,
            "{actor} ran {id:?} on {node} at generation {generation}, after {last:?}"
        );
        if let Some(parent) = turn.parent {
            let parent = self.turns.get(&parent);
            ensure!(parent.is_some(), NothingLost, "{actor} kept what a panicking turn did");
            let parent = parent.expect("just checked");
            ensure!(parent.time <= turn.time, Timers, "{actor}'s time went back in {id:?}");
            ensure!(!parent.ends(), OnceInOrder, "{actor} kept its state after its end");
            turn.life = parent.life;
            turn.new_turns += parent.new_turns;
        } else {
            let last = career.lives.iter().rfind(|life| life.last_seen.is_some());
            let ended = last.is_none_or(|life| life.may_have_ended);
            ensure!(ended, NothingLost, "{actor} started empty in {id:?}, and had not ended");
            turn.life = career.lives.len();
            career.lives.push(Life::default());
        }
        let life = &mut career.lives[turn.life];
        life.may_have_ended |= turn.ends();
        let mut ancestors = std::iter::successors(turn.parent, |id| self.turns[id].parent);
        let base = ancestors.find(|id| self.turns[id].seen);
        let seen = life.last_seen;
        ensure!(base == seen, NothingLost, "{actor} ran {id:?} on a state without {seen:?}");
        Ok(())
    }

    /// Notes that an operator has deleted the actor, so that it may start empty.
    #[cfg(test)]
    pub(crate) fn note_deletion(&mut self, actor: &Address) {
        let life =
            self.actors.get_mut(actor).and_then(|it| it.lives.last_mut()).expect("it has lived");
        life.may_have_ended = true;
        let last = life.last_seen.and_then(|id| self.turns.get_mut(&id));
        last.expect("a client has seen a turn").outputs.push(Output::End);
    }

    /// Notes that a turn's output reached the world, and so did all that led to it.
    pub(crate) fn see(&mut self, stamp: Stamp) -> Verdict {
        let mut causes = if self.restored_from.is_some() { Vec::new() } else { vec![stamp] };
        while let Some(stamp) = causes.pop() {
            let Stamp::Turn(id, _) = stamp else { continue };
            let Record { actor, life, seen: false, .. } = &self.turns[&id] else { continue };
            let (actor, life) = (actor.clone(), *life);
            let mut base = Some(id);
            while let Some(turn) = base.and_then(|id| self.turns.get_mut(&id)) {
                if std::mem::replace(&mut turn.seen, true) {
                    break;
                }
                match turn.input {
                    Input::Letter { stamp, .. } => causes.push(stamp),
                    Input::Answer { answer, .. } => causes.extend(answer),
                    _ => {}
                }
                base = turn.parent;
            }
            let career = self.actors.get_mut(&actor).expect("the actor has run");
            let seen = career.lives[life].last_seen.replace(id);
            ensure!(base == seen, NothingLost, "{actor} forked: {id:?} and {seen:?} were seen");
        }
        Ok(())
    }

    /// Whether a turn is the `later` one, or comes before it on its branch.
    pub(crate) fn leads_to(&self, turn: TurnId, later: TurnId) -> bool {
        std::iter::successors(Some(later), |id| self.turns[id].parent).any(|id| id == turn)
    }

    /// The same, or whether it is of an earlier life.
    pub(crate) fn may_follow(&self, turn: TurnId, later: TurnId) -> bool {
        self.get(turn).life < self.get(later).life || self.leads_to(turn, later)
    }

    /// This turn, and all of its actor that may have followed it.
    pub(crate) fn all_from(&self, turn: TurnId) -> impl Iterator<Item = TurnId> {
        let first = self.get(turn);
        let own = self
            .turns
            .iter()
            .filter(move |(_, it)| it.actor == first.actor && it.time >= first.time);
        own.map(|(id, _)| *id).filter(move |id| self.may_follow(turn, *id))
    }

    pub(crate) fn has_seen(&self, stamp: Stamp) -> bool {
        matches!(stamp, Stamp::Turn(id, _) if self.turns[&id].seen)
    }

    pub(crate) fn last_seen(&self) -> BTreeMap<Address, TurnId> {
        let last = |career: &Career| career.lives.iter().rev().find_map(|life| life.last_seen);
        self.actors.iter().filter_map(|(actor, it)| Some((actor.clone(), last(it)?))).collect()
    }

    /// Demands that a backup has the turn of `actor` that was `seen` before it began, only turns
    /// that lasted, and the cause of each. `states` are the actors' last turns in it.
    pub(crate) fn check_backup(
        &self,
        actor: &Address,
        seen: Option<&TurnId>,
        states: &BTreeMap<Address, Option<TurnId>>,
    ) -> Verdict {
        let turns_of = |actor| std::iter::successors(states[actor], |id| self.turns[id].parent);
        let has_seen = seen.is_none_or(|seen| turns_of(actor).any(|id| id == *seen));
        ensure!(has_seen, NothingLost, "the backup of {actor} lacks {seen:?}");
        let mut senders = BTreeSet::new();
        for id in turns_of(actor) {
            let turn = &self.turns[&id];
            ensure!(turn.seen, NothingLost, "the backup of {actor} has {id:?}, which was undone");
            let (Input::Letter { from, stamp: Stamp::Turn(cause, _) }
            | Input::Answer { from, answer: Some(Stamp::Turn(cause, _)), .. }) = &turn.input
            else {
                continue;
            };
            // The newest letter from each sender is enough, since its turns include all before.
            let is_newest = !crate::game::may_end(from) && senders.insert(from);
            let has_cause = !is_newest || turns_of(from).any(|id| id == *cause);
            ensure!(has_cause, OnceInOrder, "a backup has {actor}'s {id:?} without {cause:?}");
        }
        Ok(())
    }

    /// Whether the life that this turn belongs to is over, and its actor has been seen in another.
    pub(super) fn is_of_an_earlier_life(&self, id: TurnId) -> bool {
        let turn = self.get(id);
        self.actors[&turn.actor].lives[turn.life + 1..].iter().any(|it| it.last_seen.is_some())
    }

    /// Whether the life that this turn belongs to may be over, seen or not.
    pub(super) fn may_have_ended(&self, id: TurnId) -> bool {
        let Record { actor, life, .. } = self.get(id);
        self.actors[actor].lives.len() > life + 1
            || self.turns.values().any(|it| it.actor == *actor && it.life == *life && it.ends())
    }

    /// The turns of each actor that were seen, in order, over all its lives.
    pub(crate) fn seen(&self) -> BTreeMap<&Address, Vec<(TurnId, &Record)>> {
        let turns_of = |career: &Career| {
            let lives = career.lives.iter().rev();
            let ids = lives
                .flat_map(|life| std::iter::successors(life.last_seen, |id| self.turns[id].parent));
            let mut turns: Vec<_> = ids.map(|id| (id, &self.turns[&id])).collect();
            turns.reverse();
            turns
        };
        self.actors.iter().map(|(actor, career)| (actor, turns_of(career))).collect()
    }
}
