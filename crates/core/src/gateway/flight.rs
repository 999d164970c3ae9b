//! How many of a channel's messages may be on their way from its gateway to its actor.
//!
//! The clients' windows together hold many seconds of a node's work. If all of that went on to an owner that
//! is behind, its commits and moves would wait behind it, and each move would have it sent again. So an owner
//! tells the gateways when it is behind, and their late channels narrow to a few messages, as TCP does after
//! a mark of congestion. The rest waits here, and then at the clients. Each prompt acknowledgement widens
//! a channel again.

use rustc_hash::FxHashMap;

use super::Gateway;
use super::channel::ChannelState;
use crate::api::tuning::pace::{OVERLOAD_SPAN, OVERLOAD_WAIT};
use crate::context::Context;
use crate::ids::NodeId;
use crate::time::Instant;

/// The owners that have lately said that they are behind, and until when that counts.
#[derive(Default)]
pub(super) struct Congested(FxHashMap<NodeId, Instant>);

#[derive(Debug, Default, Clone, Copy)]
pub(super) enum Flight {
    #[default]
    Wide,
    AtMost(usize),
}

impl Gateway {
    pub(crate) fn note_congestion(&mut self, cx: &Context, owner: NodeId) {
        self.shared.congested.0.insert(owner, cx.after(OVERLOAD_SPAN));
    }
}

impl Congested {
    pub(super) fn tick(&mut self, cx: &Context) {
        self.0.retain(|_, until| !cx.is_past(*until));
    }

    /// Narrows a channel whose oldest message is late at an owner that is behind. Returns whether it did.
    pub(super) fn narrow(&self, cx: &Context, state: &mut ChannelState) -> bool {
        let is_late = !self.0.is_empty()
            && state.in_flight() > 0
            && cx.is_past(state.unacked[0].due + 2 * OVERLOAD_WAIT)
            && cx.routes.get(state.actor).is_some_and(|it| self.0.contains_key(&it.owner));
        if is_late {
            state.flight = Flight::AtMost(cx.config.tuning.credit.least_in_flight);
        }
        is_late
    }
}

impl Flight {
    pub(super) fn is_full(self, in_flight: usize) -> bool {
        matches!(self, Self::AtMost(most) if in_flight >= most)
    }

    /// So the width doubles with each round trip.
    pub(super) fn widen(&mut self, acknowledged: usize) {
        if let Self::AtMost(most) = self {
            *most += acknowledged;
        }
    }
}
