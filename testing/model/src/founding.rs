//! Three nodes of which any may take itself for the founder, at any time and beside the others. One
//! may die, and one may lose the directory for good, with its write still on the way.
//!
//! Every later plan only chooses among moves, and the model of the handoff allows every such choice.

use stateright::{Model, Property};

use crate::Recovers;

const NODES: usize = 3;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Founding {
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// Nobody stands in for the living node with the lowest id.
    NoStandIn,
    /// The write doesn't require that the cluster is still unfounded.
    WriteBlindly,
    /// A founder writes before its log has committed the first shard.
    WriteUncommitted,
    /// No other node repeats the write for a founder that has lost the directory.
    NoProxy,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Waiting,
    Logging,
    Writing,
    Running,
    Beaten,
    Dead,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    role: Role,
    /// Whether its log has committed the first shard.
    holds: bool,
    is_cut_off: bool,
}

/// The nodes, and whom the directory names as the first shard's owner.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; NODES],
    owner: Option<usize>,
}

/// One step, of the node with this number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// It has waited long enough, and logs the first shard.
    Begin(usize),
    /// Its log commits that.
    Commit(usize),
    /// It sends its write.
    Write(usize),
    /// The write arrives, and the node hears nothing of it.
    Land(usize),
    /// The write, or a repeat of it, arrives and is answered.
    Decide(usize),
    /// It takes the shard from a dead owner's log.
    Inherit(usize),
    /// It dies.
    Die(usize),
    /// It loses the directory.
    Cut(usize),
}

impl Founding {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn land(&self, state: &mut State, writer: usize) {
        if state.owner.is_none() || self.has(Flaw::WriteBlindly) {
            state.owner = Some(writer);
        }
    }

    fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        let is_alive = |node: &Node| node.role != Role::Dead;
        let nodes = state.nodes;
        let role = |it: usize, role| (nodes[it].role == role).then_some(());
        match step {
            Step::Begin(it) => {
                role(it, Role::Waiting).filter(|()| !nodes[it].is_cut_off)?;
                let is_lowest = nodes.iter().position(is_alive) == Some(it);
                (is_lowest || !self.has(Flaw::NoStandIn)).then_some(())?;
                state.nodes[it].role = Role::Logging;
            }
            Step::Commit(it) => {
                matches!(nodes[it].role, Role::Logging | Role::Writing | Role::Running)
                    .then_some(())?;
                state.nodes[it].holds = true;
            }
            Step::Write(it) => {
                role(it, Role::Logging)?;
                (nodes[it].holds || self.has(Flaw::WriteUncommitted)).then_some(())?;
                state.nodes[it].role = Role::Writing;
            }
            Step::Land(it) => role(it, Role::Writing).map(|()| self.land(state, it))?,
            Step::Decide(it) => {
                role(it, Role::Writing)?;
                (!nodes[it].is_cut_off || !self.has(Flaw::NoProxy)).then_some(())?;
                self.land(state, it);
                let has_won = state.owner == Some(it);
                state.nodes[it].role = if has_won { Role::Running } else { Role::Beaten };
            }
            Step::Inherit(it) => {
                let dead = nodes[state.owner?];
                (!is_alive(&dead) && dead.holds && is_alive(&nodes[it]) && !nodes[it].is_cut_off)
                    .then_some(())?;
                state.nodes[it] = Node { role: Role::Running, holds: true, ..nodes[it] };
                state.owner = Some(it);
            }
            Step::Die(it) => {
                nodes.iter().all(is_alive).then(|| state.nodes[it].role = Role::Dead)?
            }
            Step::Cut(it) => {
                nodes.iter().all(|it| !it.is_cut_off).then(|| state.nodes[it].is_cut_off = true)?;
            }
        }
        Some(())
    }
}

fn running(state: &State) -> usize {
    state.nodes.iter().filter(|node| node.role == Role::Running).count()
}

impl Model for Founding {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for step in [Begin, Commit, Write, Land, Decide, Inherit, Die, Cut] {
            steps.extend((0..NODES).map(step));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("one owner", |_, state: &State| running(state) <= 1)]
    }
}

impl Recovers for Founding {
    fn is_repair(step: &Step) -> bool {
        !matches!(step, Step::Die(_) | Step::Cut(_))
    }

    fn is_healthy(&self, state: &State) -> bool {
        running(state) == 1
    }
}
