//! What a door's move asks of the partitions that have its connections.
//!
//! The instruction goes just before the door's action, and the reports come just before the door's event, as
//! [`api::door`](crate::api::door) demands of the driver. So a move waits for no extra round trip.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Partitions;
use crate::api::door::DoorId;
use crate::context::Context;
use crate::ids::{ConnectionId, NodeId};
use crate::peer::partition::{Instruction, Passage};

/// What the partitions have reported of the connections that doors have picked.
#[derive(Default)]
pub(super) struct Picks {
    pub(super) weights: FxHashMap<ConnectionId, usize>,
    pub(super) exported: FxHashMap<ConnectionId, Option<Bytes>>,
}

impl Partitions {
    /// About how many bytes the export of a picked connection would have.
    pub(crate) fn take_weight(&mut self, id: ConnectionId) -> usize {
        self.picks.weights.remove(&id).unwrap_or(0)
    }

    /// Call it before the door freezes them.
    pub(crate) fn export(&mut self, cx: &mut Context, ids: impl Iterator<Item = ConnectionId>) {
        ids.for_each(|id| self.pass(id, Passage::Export));
        self.flush(cx);
    }

    /// What its gateway knew of a connection that is frozen, if anything.
    pub(crate) fn take_exported(&mut self, id: ConnectionId) -> Option<Bytes> {
        self.picks.exported.remove(&id).expect("its export is reported before it is frozen")
    }

    /// Call it before the door wakes them.
    pub(crate) fn import(
        &mut self,
        cx: &mut Context,
        batch: impl Iterator<Item = (ConnectionId, Bytes)>,
    ) {
        batch.for_each(|(id, exported)| self.pass(id, Passage::Import(exported)));
        self.flush(cx);
    }

    /// An exported connection goes on at the target of this door's move.
    pub(crate) fn release(&mut self, id: ConnectionId, door: DoorId) {
        self.pass(id, Passage::Release(door));
    }

    /// The door's move has ended. What was released lives at the `target`, or else has died with it.
    pub(crate) fn end_move(&mut self, door: DoorId, target: Option<NodeId>) {
        self.tell_all(Instruction::MoveEnded(door, target));
    }

    /// Drops the reports for moves that were given up.
    pub(crate) fn forget_picks(&mut self) {
        self.picks = Picks::default();
    }

    fn pass(&mut self, id: ConnectionId, step: Passage) {
        self.tell(id.partition(), Instruction::Passage(id, step));
    }
}
