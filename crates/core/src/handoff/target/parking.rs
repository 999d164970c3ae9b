//! Where a test can park a move at its target.

use super::{Arrival, Step};
use crate::api::operator::Phase;
use crate::cluster::records;
use crate::handoff::Parts;
use crate::hold_points::HoldPoints;

impl Arrival {
    /// Takes `step`, unless a test holds the move at the phase that it has reached.
    pub(super) fn unless_parked(
        &mut self,
        parts: &mut Parts,
        holds: &mut HoldPoints,
        step: fn(&mut Self, &mut Parts),
    ) {
        let cx = &mut *parts.cx;
        let phase = match self.step {
            Step::Complete(_) => Phase::Transferred,
            Step::Claiming { .. } => Phase::Claiming,
            Step::Claimed(_) => Phase::Claimed,
            _ => return step(self, parts),
        };
        if !self.is_recovery() && holds.parks(cx, self.id, phase, (self.source, cx.me.id)) {
            self.missed_verdict |= phase == Phase::Claiming;
            return;
        }
        // Parking a claim stands for losing the directory's answer, so the target must ask again.
        if let Step::Claiming { write, .. } = &mut self.step
            && std::mem::take(&mut self.missed_verdict)
        {
            cx.abandon(*write);
            *write = cx.submit(records::swap(&[self.offer.record], &[self.claim]));
        }
        step(self, parts);
    }
}
