//! What the directory, the nodes and their logs hold.

use std::collections::BTreeSet;

use super::Handoff;

pub(super) type NodeId = u8;

/// The directory's record of the shard that holds the actor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub(super) owner: NodeId,
    pub(super) generation: u8,
    pub(super) source: Option<NodeId>,
    /// Stands for the range, which a split or a merge changes.
    pub(super) split: bool,
}

impl Record {
    /// What `target` swaps this record to.
    pub(super) fn claimed_by(self, target: NodeId) -> Self {
        Self { owner: target, generation: self.generation + 2, source: Some(self.owner), ..self }
    }

    /// What undoes a move that began at this record.
    pub(super) fn undone(self) -> Self {
        Self { generation: self.generation + 3, ..self }
    }

    pub(super) fn settled(self) -> Self {
        Self { source: None, ..self }
    }

    /// The record after a split, or after a merge with a neighbour that is no newer.
    pub(super) fn reshaped(self) -> Self {
        let generation = self.generation + if self.split { 2 } else { 0 };
        Self { generation, split: !self.split, ..self }
    }
}

/// A conditional write on its way.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Swap {
    /// The node whose liveness it depends on. A coordinator stands for all, and always lives.
    pub(super) writer: Option<NodeId>,
    pub(super) from: Record,
    pub(super) to: Record,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Turn {
    pub(super) number: u8,
    pub(super) node: NodeId,
    pub(super) generation: u8,
}

/// The actor, in a node's memory or in its log.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Held {
    pub(super) generation: u8,
    pub(super) history: Vec<Turn>,
}

/// A log record, as the state that replaying up to it gives.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub(super) held: Option<Held>,
    /// Whether committing it acknowledges the history.
    pub(super) acknowledges: bool,
}

/// What a node is to the shard. Each role carries the record that it starts from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Role {
    Idle,
    Owner(Record),
    /// It runs turns, and doesn't know whether its split or merge landed.
    Reshaping(Record),
    Fenced {
        from: Record,
        target: NodeId,
    },
    /// The source runs turns again on the target's word, and the record is not repaired yet.
    Resumed {
        from: Record,
        target: NodeId,
    },
    Claiming {
        from: Record,
        to: Record,
    },
    /// The claim won, and the answer is on its way.
    Won {
        from: Record,
        to: Record,
    },
    Renouncing {
        from: Record,
        to: Record,
    },
    /// It takes the shard from a dead node's log, and claims once its hold is committed.
    Inheriting {
        from: Record,
        to: Record,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Life {
    Live,
    /// Its key is gone, so its swaps lose. It may still run and commit.
    GivenUp,
    Sealed,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Node {
    pub(super) life: Life,
    pub(super) role: Role,
    /// The last committed entry, and then the rest. The last one is also the node's memory.
    pub(super) log: Vec<Entry>,
    /// The state that a source has sent, with the record to claim from.
    pub(super) transfer: Option<(Record, Vec<Turn>)>,
    /// The record of a move that the target says it has renounced.
    pub(super) renounced: Option<Record>,
}

impl Node {
    fn new(life: Life) -> Self {
        let log = vec![Entry { held: None, acknowledges: false }];
        Self { life, role: Role::Idle, log, transfer: None, renounced: None }
    }

    pub(super) fn held(&self) -> Option<&Held> {
        self.log.last()?.held.as_ref()
    }

    pub(super) fn is_committed(&self) -> bool {
        self.log.len() == 1
    }

    pub(super) fn append(&mut self, held: Option<Held>) {
        self.log.push(Entry { held, acknowledges: false });
    }

    /// Goes on with the state that it has, at another generation.
    pub(super) fn go_on(&mut self, role: Role, generation: u8) -> Option<()> {
        let held = self.held()?;
        if held.generation != generation {
            self.append(Some(Held { generation, history: held.history.clone() }));
        }
        self.role = role;
        Some(())
    }

    pub(super) fn runs_turns(&self) -> bool {
        matches!(self.role, Role::Owner(_) | Role::Reshaping(_) | Role::Resumed { .. })
    }
}

/// The whole cluster.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) record: Record,
    pub(super) swaps: BTreeSet<Swap>,
    pub(super) nodes: Vec<Node>,
    /// The longest history that was acknowledged.
    pub(super) visible: Vec<Turn>,
    /// Whether two histories were acknowledged of which neither extends the other.
    pub(super) forked: bool,
    pub(super) moves_left: u8,
    pub(super) deaths_left: u8,
    pub(super) turns_left: u8,
    pub(super) reshapes_left: u8,
}

impl State {
    pub(super) fn new(size: &Handoff) -> Self {
        let record = Record { owner: 0, generation: 0, source: None, split: false };
        let mut nodes = vec![Node::new(Life::Live); size.nodes.into()];
        nodes[0].role = Role::Owner(record);
        nodes[0].log[0].held = Some(Held { generation: 0, history: Vec::new() });
        Self {
            record,
            swaps: BTreeSet::new(),
            nodes,
            visible: Vec::new(),
            forked: false,
            moves_left: size.moves,
            deaths_left: size.deaths,
            turns_left: size.turns,
            reshapes_left: size.reshapes,
        }
    }

    pub(super) fn node(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[usize::from(id)]
    }

    /// The nodes that may start a turn.
    pub(super) fn running(&self) -> impl Iterator<Item = (NodeId, &Held)> {
        let running = (0..).zip(&self.nodes).filter(|(_, node)| node.runs_turns());
        running.filter_map(|(id, node)| Some((id, node.held()?)))
    }

    /// Whether a dead owner with no source behind it left the shard in the committed part of its
    /// log.
    pub(super) fn every_reading_finds_the_shard(&self) -> bool {
        let owner = &self.nodes[usize::from(self.record.owner)];
        owner.life != Life::Sealed || self.record.source.is_some() || owner.log[0].held.is_some()
    }

    /// Whether the dead owner's log holds the shard, and only its source is left, which may not
    /// inherit it. A cluster that small commits nothing until a node joins.
    pub(super) fn waits_for_a_new_owner(&self) -> bool {
        let committed = &self.nodes[usize::from(self.record.owner)].log[0].held;
        let mut live = (0..).zip(&self.nodes).filter(|(_, node)| node.life == Life::Live);
        committed.as_ref().is_some_and(|held| held.generation == self.record.generation)
            && live.all(|(id, _)| self.record.source == Some(id))
    }

    /// Makes states equal that differ only in what no later step can notice.
    pub(super) fn forget_what_cannot_matter(&mut self) {
        let Self { swaps, nodes, record, .. } = self;
        swaps.retain(|swap| {
            swap.from.generation >= record.generation
                && swap.writer.is_none_or(|id| nodes[usize::from(id)].life == Life::Live)
        });
        for node in nodes.iter_mut().filter(|node| node.life == Life::Sealed) {
            *node = Node { log: std::mem::take(&mut node.log), ..Node::new(Life::Sealed) };
        }
    }
}
