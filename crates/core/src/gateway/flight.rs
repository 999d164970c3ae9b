//! The direction of a channel from its gateway to its actor: whether its messages go on, and how many at once.
//!
//! The clients' windows together hold many seconds of a node's work. If all of that went on to an owner that
//! is behind, its commits and moves would wait behind it, and each move would have it sent again. So an owner
//! tells the gateways when mail piles up in its memory, and their late channels narrow to a few messages, as TCP does after
//! a mark of congestion. The rest waits here, and then at the clients. Each prompt acknowledgement widens
//! a channel again. An owner that is late and holds little says nothing: fewer messages in flight would not make it
//! any quicker, and would give each fast sender a backlog of its own.
//!
//! A channel narrows in proportion to its wait. If it went to the least width at once, a mild overload would
//! give each player who sends a few messages in a row a backlog of many round trips.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Gateway;
use super::channel::ChannelState;
use crate::api::tuning::pace::{OVERLOAD_SPAN, OVERLOAD_WAIT};
use crate::context::partition::Context;
use crate::ids::NodeId;
use crate::time::{Instant, WallTime};

/// The owners that have lately said that they are behind, and until when that counts.
#[derive(Default)]
pub(super) struct Congested(FxHashMap<NodeId, Instant>);

/// `most` bounds the messages in flight, once the channel has narrowed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Flight {
    /// Its join was [asked for again](super::late_joins), and keeps its place among the tokens meanwhile. Its own is
    /// good until then.
    PutOff(WallTime),
    /// Its join came with an expired token, and goes on only if that is renewed.
    AwaitsToken,
    /// Its join or resume waits for its subject's rate, so the actor has heard nothing of it.
    Unpaid,
    Open {
        most: Option<usize>,
    },
    /// An attach was sent in place of a resend. Its answer says which messages must go again.
    Probing {
        most: Option<usize>,
    },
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
        if is_late && let Flight::Open { most } | Flight::Probing { most } = &mut state.flight {
            let wait = cx.now.instant.since(state.unacked[0].due).min(OVERLOAD_SPAN);
            let least = cx.config.tuning.credit.least_in_flight as f32;
            *most = Some((least * OVERLOAD_SPAN.div_duration_f32(wait)) as usize);
        }
        is_late
    }
}

impl Flight {
    pub(super) const WIDE: Self = Self::Open { most: None };

    pub(super) fn awaits_token(self) -> bool {
        self == Self::AwaitsToken
    }

    pub(super) fn is_put_off(self) -> bool {
        matches!(self, Self::PutOff(_))
    }

    pub(super) fn is_opened(self) -> bool {
        matches!(self, Self::Open { .. } | Self::Probing { .. })
    }

    pub(super) fn is_probing(self) -> bool {
        matches!(self, Self::Probing { .. })
    }

    pub(super) fn begin_probe(&mut self) {
        if let Self::Open { most } = *self {
            *self = Self::Probing { most };
        }
    }

    /// Returns whether it was probing.
    pub(super) fn end_probe(&mut self) -> bool {
        let Self::Probing { most } = *self else { return false };
        *self = Self::Open { most };
        true
    }

    pub(super) fn is_full(self, in_flight: usize) -> bool {
        let (Self::Open { most } | Self::Probing { most }) = self else { return false };
        most.is_some_and(|most| in_flight >= most)
    }

    /// So the width doubles with each round trip.
    pub(super) fn widen(&mut self, acknowledged: usize) {
        if let Self::Open { most: Some(most) } | Self::Probing { most: Some(most) } = self {
            *most += acknowledged;
        }
    }
}
