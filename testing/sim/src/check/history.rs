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
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Excuses, Leftovers, Verdict, Violation, ensure};
use crate::agenda::Micros;
use crate::game::{RealTime, Stamp, is_deterministic};

/// A hash of a turn and of all before it. A faithful replay gives the same one.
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
}

impl Record {
    pub(crate) fn new(parent: Option<TurnId>, input: Input, turn: &Turn<'_>) -> Self {
        let (actor, outputs) = (turn.address.clone(), turn.outputs.clone());
        let Turn { time, generation, .. } = *turn;
        Self { actor, input, outputs, time, parent, generation, life: 0, seen: false }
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
    real_time: RealTime,
    pub(crate) excuses: Excuses,
    turns: FxHashMap<TurnId, Record>,
    actors: BTreeMap<Address, Career>,
    /// The turns since the driver last looked, for the trace.
    pub(crate) fresh: Vec<TurnId>,
    /// A handler can't report this itself: the runtime would take it for the game's failure.
    pub(crate) violation: Option<Violation>,
    /// The node and the version that first ran each turn and how long it took, by the hash of all
    /// that the turn could see.
    first_runs: FxHashMap<TurnId, (NodeId, u32, Micros)>,
    /// How long the call under way takes. A replay sets it to what its turn took at first.
    pub(crate) call_time: Micros,
    /// The nodes that an operator has told to replay an older version's turns.
    pub(crate) may_replay_others: BTreeSet<NodeId>,
    /// Whether `REPLAY` has been taken off every kind.
    pub(crate) replay_is_off: bool,
    /// In a cluster that was founded from a backup, only this is noted: each actor's last turn
    /// before it.
    pub(crate) restored_from: Option<BTreeMap<Address, Option<TurnId>>>,
    /// The effects that have run to their end.
    pub(crate) effects: BTreeSet<EffectId>,
    /// Set by a handler that never returns, for its worker to see.
    pub(crate) hangs: bool,
    /// Set in the same way by a check, which is the same task as a save.
    pub(crate) is_checking: bool,
    /// In a story, whether all but clients' own messages must wait, as for too many overdue turns.
    pub(crate) rations_are_used_up: bool,
    /// The size of state for which the worker was last told to allow time.
    pub(crate) expected_bytes: usize,
    /// Whether the handlers that panic or hang by mistake have stopped doing so.
    pub(crate) is_mended: bool,
    /// In a story, whether the bugs have come back after their turns had run, so that their replays fail.
    pub(crate) has_relapsed: bool,
    /// In a story, what an actor does to a client that joins.
    pub(crate) deed_of_joins: Option<crate::game::Deed>,
    /// Whether a client's absence or leave gives a state that can't be saved. Only stories set this.
    pub(crate) absences_spoil: bool,
    /// Whether all that could run by itself has had the time to.
    pub(crate) is_at_rest: bool,
    /// The actors at which the operator has had parked inputs retried.
    pub(crate) retried: BTreeSet<Address>,
    /// What the operator found parked in the end.
    pub(crate) parked: Leftovers,
    /// How many turns were replayed, and how many of those by another version.
    pub(crate) replays: u64,
    pub(crate) accepted_replays: u64,
    /// How many letters were not sent, because their receiver was backlogged.
    pub(crate) backlogged: u64,
}

impl History {
    pub(crate) fn new(real_time: RealTime) -> Self {
        Self { real_time, ..Self::default() }
    }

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

    #[cfg(test)]
    pub(crate) fn any_turn(&self, is_wanted: impl Fn(&Record) -> bool) -> bool {
        self.turns.values().any(is_wanted)
    }

    #[cfg(test)]
    pub(crate) fn count_turns(&self, is_wanted: impl Fn(&Record) -> bool) -> usize {
        self.turns.values().filter(|it| is_wanted(it)).count()
    }

    /// Checks that the handler may run, and gives the turn its id. `by_input` is the hash of all
    /// that the turn can see, which is the id only if it may run again.
    pub(crate) fn begin(&mut self, by_input: TurnId, actor: &Address, by: (NodeId, u32)) -> TurnId {
        if let Err(violation) = self.check_rerun(by_input, actor, by) {
            self.violation.get_or_insert(violation);
        }
        let may_rerun = is_deterministic(actor) || self.real_time.has(actor);
        let noise = if may_rerun { 0 } else { self.turns.len() as u64 };
        TurnId(by_input.0 ^ noise)
    }

    fn check_rerun(&mut self, id: TurnId, actor: &Address, by: (NodeId, u32)) -> Verdict {
        let (node, version) = by;
        let Some(&(first_node, first, time)) = self.first_runs.get(&id) else {
            self.first_runs.insert(id, (node, version, self.call_time));
            return Ok(());
        };
        let may_rerun =
            if self.real_time.has(actor) { node == first_node } else { is_deterministic(actor) };
        ensure!(may_rerun, NoRerun, "{actor} is saved, yet {id:?} ran again on {node}");
        ensure!(
            first == version || self.may_replay_others.contains(&node),
            NoRerun,
            "version {version} on {node} replayed {actor}'s {id:?} of version {first} unasked"
        );
        (self.replays, self.call_time) = (self.replays + 1, time);
        self.accepted_replays += u64::from(first != version);
        Ok(())
    }

    /// Notes a turn, unless it is a replay.
    pub(crate) fn ran(&mut self, id: TurnId, node: NodeId, record: impl FnOnce() -> Record) {
        if self.has_run(id) {
            return;
        }
        let mut record = record();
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

    pub(crate) fn has_run(&self, id: TurnId) -> bool {
        self.turns.contains_key(&id)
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
            let is_newest = from.kind() != "match" && senders.insert(from);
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
