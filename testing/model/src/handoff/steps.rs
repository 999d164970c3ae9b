//! What may happen next. A step that returns `None` is not possible in that state.

use super::state::{Entry, Held, Life, NodeId, Record, Role, State, Swap, Turn};
use super::{Flaw, Handoff};

/// One step of one node, of a coordinator, or of the directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Step {
    /// The node runs a turn.
    Turn(NodeId),
    /// The node's oldest uncommitted entry is committed.
    Commit(NodeId),
    /// The owner begins a split or a merge.
    Reshape(NodeId),
    /// The source stops the shard and sends it.
    Fence { source: NodeId, target: NodeId },
    /// The target logs its hold and sends its claim.
    Claim(NodeId),
    /// The target learns that its claim won.
    Open(NodeId),
    /// The node's deadline passes: a source aborts, and a target renounces.
    Deadline(NodeId),
    /// The node does what its role asks once its log is committed.
    Follow(NodeId),
    /// The source hears that the target renounced.
    Resume(NodeId),
    /// The node learns the record.
    Watch(NodeId),
    /// A conditional write reaches the directory, and wins.
    Land(Swap),
    /// Peers remove the node's key, whether it crashed or not.
    GiveUp(NodeId),
    /// A coordinator seals the node's log.
    Seal(NodeId),
    /// A coordinator reads the dead owner's log, with `tail` uncommitted entries, and acts on it.
    Reassign { tail: usize, new_owner: NodeId },
    /// A coordinator deletes the node's log.
    Delete(NodeId),
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Handoff {
    pub(super) fn candidates(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend(state.swaps.iter().copied().map(Land));
        let tails = state.nodes[usize::from(state.record.owner)].log.len();
        for (id, node) in (0..).zip(&state.nodes) {
            if node.life == Life::Sealed {
                steps.push(Delete(id));
                continue;
            }
            let own = [Turn, Commit, Reshape, Claim, Open, Deadline, Follow, Resume, Watch];
            steps.extend(own.map(|step| step(id)));
            steps.push(if node.life == Life::Live { GiveUp(id) } else { Seal(id) });
            let others = (0..self.nodes).filter(|&target| target != id);
            steps.extend(others.map(|target| Fence { source: id, target }));
            steps.extend((0..tails).map(|tail| Reassign { tail, new_owner: id }));
        }
    }

    pub(super) fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Turn(id) => self.turn(state, id)?,
            Step::Commit(id) => commit(state, id)?,
            Step::Reshape(id) => reshape(state, id)?,
            Step::Fence { source, target } => self.fence(state, source, target)?,
            Step::Claim(id) => {
                let (from, history) = state.node(id).transfer.take()?;
                claim(state, from, from.claimed_by(id), history)?;
            }
            Step::Open(id) => match state.node(id).role {
                Role::Won { to, .. } => state.node(id).role = Role::Owner(to),
                Role::Claiming { to, .. } if self.has(Flaw::OpenUnclaimed) => {
                    state.node(id).role = Role::Owner(to);
                }
                _ => return None,
            },
            Step::Deadline(id) => self.deadline(state, id)?,
            Step::Follow(id) => self.follow(state, id)?,
            Step::Resume(id) => {
                let node = state.node(id);
                let Role::Fenced { from, target } = node.role else { return None };
                require(node.renounced.take()? == from)?;
                node.go_on(Role::Resumed { from, target }, from.undone().generation)?;
            }
            Step::Watch(id) => watch(state, id)?,
            Step::Land(swap) => land(state, swap)?,
            Step::GiveUp(id) => {
                state.deaths_left = state.deaths_left.checked_sub(1)?;
                state.node(id).life = Life::GivenUp;
            }
            Step::Seal(id) => state.node(id).life = Life::Sealed,
            Step::Reassign { tail, new_owner } => self.reassign(state, tail, new_owner)?,
            Step::Delete(id) => {
                require(state.record.owner != id)?;
                require(state.record.source != Some(id) || self.has(Flaw::DeleteSourceLog))?;
                state.node(id).log = vec![Entry { held: None, acknowledges: false }];
            }
        }
        Some(())
    }

    fn turn(&self, state: &mut State, id: NodeId) -> Option<()> {
        let number = state.turns_left.checked_sub(1)?;
        state.turns_left = number;
        let node = state.node(id);
        let unfenced = self.has(Flaw::NoFence) && matches!(node.role, Role::Fenced { .. });
        require(node.runs_turns() || unfenced)?;
        let mut held = node.held()?.clone();
        held.history.push(Turn { number, node: id, generation: held.generation });
        node.log.push(Entry { held: Some(held), acknowledges: true });
        Some(())
    }

    fn fence(&self, state: &mut State, source: NodeId, target: NodeId) -> Option<()> {
        state.moves_left = state.moves_left.checked_sub(1)?;
        let from = match state.node(source).role {
            Role::Owner(record) if record.source.is_none() => record,
            Role::Reshaping(record) if self.has(Flaw::MoveWhileReshaping) => record,
            Role::Resumed { from, .. } if self.has(Flaw::MoveUnrepaired) => from,
            _ => return None,
        };
        state.node(source).role = Role::Fenced { from, target };
        let history = state.node(source).held()?.history.clone();
        state.node(target).transfer = Some((from, history));
        Some(())
    }

    fn deadline(&self, state: &mut State, id: NodeId) -> Option<()> {
        let node = state.node(id);
        match node.role {
            Role::Fenced { from, target } if self.has(Flaw::ResumeOnTimeout) => {
                node.go_on(Role::Resumed { from, target }, from.undone().generation)?;
            }
            Role::Fenced { from, .. } => send(state, id, from, from.undone()),
            Role::Claiming { from, to } | Role::Won { from, to } if to == from.claimed_by(id) => {
                node.append(None);
                node.role = Role::Renouncing { from, to };
            }
            _ => return None,
        }
        Some(())
    }

    fn follow(&self, state: &mut State, id: NodeId) -> Option<()> {
        let committed = state.node(id).is_committed();
        match state.node(id).role {
            Role::Owner(record) if record.source.is_some() => {
                require(committed || self.has(Flaw::SettleUncommitted))?;
                send(state, id, record, record.settled());
            }
            Role::Renouncing { from, to } => {
                require(committed || self.has(Flaw::RenounceUncommitted))?;
                state.node(from.owner).renounced = Some(from);
                send(state, id, from, from.undone());
                send(state, id, to, from.undone());
            }
            Role::Resumed { from, target } => {
                send(state, id, from, from.undone());
                send(state, id, from.claimed_by(target), from.undone());
            }
            Role::Inheriting { from, to } if committed => send(state, id, from, to),
            _ => return None,
        }
        Some(())
    }

    fn reassign(&self, state: &mut State, tail: usize, new_owner: NodeId) -> Option<()> {
        let from = state.record;
        require(state.node(from.owner).life == Life::Sealed)?;
        let held = state.node(from.owner).log[tail].held.clone();
        let holds = held
            .as_ref()
            .is_some_and(|held| held.generation == from.generation || self.has(Flaw::TrustOldHold));
        if let Some(source) = from.source.filter(|_| !holds || self.has(Flaw::HandBackBlindly)) {
            let to = Record { owner: source, generation: from.generation + 1, ..from.settled() };
            state.swaps.insert(Swap { writer: None, from, to });
            return Some(());
        }
        let generation = from.generation + if self.has(Flaw::RecoverTooLow) { 2 } else { 4 };
        let to = Record { owner: new_owner, generation, ..from.settled() };
        let history = held?.history;
        let node = state.node(new_owner);
        let fenced = matches!(node.role, Role::Fenced { .. });
        require(node.role == Role::Idle || (fenced && self.has(Flaw::SourceInherits)))?;
        if self.has(Flaw::InheritUncommitted) {
            return claim(state, from, Record { source: Some(from.owner), ..to }, history);
        }
        node.append(Some(Held { generation, history }));
        node.role = Role::Inheriting { from, to };
        Some(())
    }
}

fn send(state: &mut State, writer: NodeId, from: Record, to: Record) {
    state.swaps.insert(Swap { writer: Some(writer), from, to });
}

fn commit(state: &mut State, id: NodeId) -> Option<()> {
    let node = state.node(id);
    require(!node.is_committed())?;
    node.log.remove(0);
    if std::mem::take(&mut node.log[0].acknowledges) {
        let history = node.log[0].held.clone()?.history;
        if history.starts_with(&state.visible) {
            state.visible = history;
        } else if !state.visible.starts_with(&history) {
            state.forked = true;
        }
    }
    Some(())
}

fn reshape(state: &mut State, id: NodeId) -> Option<()> {
    state.reshapes_left = state.reshapes_left.checked_sub(1)?;
    let Role::Owner(from @ Record { source: None, .. }) = state.node(id).role else { return None };
    state.node(id).role = Role::Reshaping(from);
    send(state, id, from, from.reshaped());
    Some(())
}

fn claim(state: &mut State, from: Record, to: Record, history: Vec<Turn>) -> Option<()> {
    let node = state.node(to.owner);
    require(node.role == Role::Idle)?;
    node.append(Some(Held { generation: to.generation, history }));
    node.role = Role::Claiming { from, to };
    send(state, to.owner, from, to);
    Some(())
}

fn land(state: &mut State, swap: Swap) -> Option<()> {
    require(state.record == swap.from)?;
    state.record = swap.to;
    let Swap { from, to, .. } = swap;
    let node = state.node(to.owner);
    if node.role == (Role::Claiming { from, to }) {
        node.role = Role::Won { from, to };
    }
    Some(())
}

fn watch(state: &mut State, id: NodeId) -> Option<()> {
    let record = state.record;
    let node = state.node(id);
    let adopt = match node.role {
        Role::Owner(known) => record == known.settled(),
        Role::Reshaping(from) => record == from.reshaped(),
        Role::Fenced { from, target } | Role::Resumed { from, target } => {
            require(record != from && record != from.claimed_by(target))?;
            record.owner == id
        }
        Role::Claiming { from, to } | Role::Renouncing { from, to } => {
            require(record != from && record != to)?;
            false
        }
        Role::Inheriting { from, to } => {
            require(record != from)?;
            record == to
        }
        Role::Idle | Role::Won { .. } => return None,
    };
    if adopt {
        return node.go_on(Role::Owner(record), record.generation);
    }
    require(!matches!(node.role, Role::Owner(_) | Role::Reshaping(_)))?;
    if node.held().is_some() {
        node.append(None);
    }
    node.role = Role::Idle;
    Some(())
}
