//! Hold points let a test stop a move at a chosen phase, and inject a fault exactly there.
//!
//! The steps of a move know nothing of them. The code that calls the steps asks here first, and
//! skips the next step of a parked move. Only `protocol.hold_points` lets anyone set one.

use crate::api::operator::{Parked, Phase};
use crate::context::Context;
use crate::ids::{MoveId, NodeId};

#[derive(Debug, Default)]
pub(crate) struct HoldPoints {
    /// The phase at which the next move is to be parked.
    phase: Option<Phase>,
    parked: Option<(MoveId, Parked)>,
}

impl HoldPoints {
    /// Parks the next move at `phase`. With `None`, lets the parked move go on.
    pub(crate) fn set(&mut self, phase: Option<Phase>) {
        self.phase = phase;
        self.parked.take_if(|_| phase.is_none());
    }

    /// Whether a move that has reached `phase` must wait there. Only the first such move does.
    pub(crate) fn parks(
        &mut self,
        cx: &Context,
        id: MoveId,
        phase: Phase,
        (source, target): (NodeId, NodeId),
    ) -> bool {
        if self.phase != Some(phase) {
            return false;
        }
        let (source, target) = (cx.view.name(source), cx.view.name(target));
        self.parked.get_or_insert((id, Parked { phase, source, target })).0 == id
    }

    /// Whether the test parks moves at their targets. Their sources must then not give up on them.
    pub(crate) fn parks_at_target(&self) -> bool {
        matches!(self.phase, Some(Phase::Transferred | Phase::Claiming | Phase::Claimed))
    }

    /// Where this move is parked, if it is.
    pub(crate) fn parked(&self, id: MoveId) -> Option<&Parked> {
        self.parked.as_ref().filter(|(parked, _)| *parked == id).map(|(_, place)| place)
    }

    /// Forgets a move that has ended, so that the next one can be parked.
    pub(crate) fn forget(&mut self, id: MoveId) {
        self.parked.take_if(|(parked, _)| *parked == id);
    }
}
