//! A door's record in the directory.

use serde::{Deserialize, Serialize};

use super::records;
use super::view::View;
use crate::api::directory::{Entry, Txn};
use crate::api::door::{DoorId, Ownership};
use crate::api::operator::Standing;
use crate::ids::{Generation, NodeId};

/// The owner of a retired door.
const NOBODY: NodeId = NodeId(0);

/// Says which node has a door. During a move only the source writes this record, and at other times
/// only the owner does. Another node may write it only once that node is dead or drained.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DoorRecord {
    pub(crate) door: DoorId,
    pub(crate) owner: NodeId,
    pub(crate) generation: Generation,
    /// During a move, this is the node that the sockets and the address come from.
    pub(crate) source: Option<NodeId>,
}

impl DoorRecord {
    /// The record that follows `last`.
    pub(crate) fn after(
        door: DoorId,
        last: Option<Self>,
        owner: NodeId,
        source: Option<NodeId>,
    ) -> Self {
        let generation = Generation(last.map_or(0, |last| last.generation.0).saturating_add(1));
        Self { door, owner, generation, source }
    }

    /// Closes the door, which no node lists any more. The record stays for its generation.
    pub(crate) fn retired(&self) -> Self {
        Self::after(self.door, Some(*self), NOBODY, None)
    }

    pub(crate) fn is_retired(&self) -> bool {
        self.owner == NOBODY
    }

    pub(crate) fn ownership(&self) -> Ownership {
        Ownership { door: self.door, generation: self.generation }
    }

    pub(crate) fn names(&self, node: NodeId) -> bool {
        self.owner == node || self.source == Some(node)
    }

    /// Whether every node that it names is dead.
    pub(crate) fn has_no_live_node(&self, view: &View) -> bool {
        is_gone(view, self.owner) && self.source.is_none_or(|source| is_gone(view, source))
    }

    pub(crate) fn has_a_dead_node(&self, view: &View) -> bool {
        self.source.into_iter().chain([self.owner]).any(|node| is_gone(view, node))
    }

    /// Whether its owner has ended a drain with it, because no node could take it then.
    pub(crate) fn is_given_up(&self, view: &View) -> bool {
        self.source.is_none()
            && view.member(self.owner).is_some_and(|it| it.standing == Standing::Drained)
    }

    /// The transaction that puts this record in the place of `last`.
    pub(crate) fn replacing(&self, last: Option<Self>) -> Txn {
        let expected = last.map_or((self.key(), None), |last| last.entry());
        Txn { expect: vec![expected], write: vec![self.entry()] }
    }

    fn entry(&self) -> Entry {
        records::entry(self.key(), self)
    }

    fn key(&self) -> String {
        format!("{}{}", records::DOOR, self.door)
    }
}

/// A record names only nodes that had joined before it was written, so one that the view doesn't
/// list is long dead.
pub(crate) fn is_gone(view: &View, node: NodeId) -> bool {
    match view.member(node) {
        Some(member) => member.standing == Standing::Dead,
        None => !view.has_unreadable_record(node),
    }
}
