//! Whether an actor may send a session its next delivery.
//!
//! The holder of a session grants a window: the weight that may be delivered and unconfirmed. Each
//! confirmation slides it. Deliveries beyond it stay with the actor, which retains them anyway.

use crate::api::tuning::credit::{PARTS_FOR_ANSWERS, PLAYER_WINDOW_BYTES};

/// The direction from the actor to the client. A move loses it, and the holder's next attach restates it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::actor) enum Sending {
    /// A delivery of any size leaves at once, as long as some `credit` is left.
    Open { window: usize, credit: usize },
    /// A delivery has found no credit, and the holder has been told. It attaches once it has room.
    Blocked { window: usize },
}

impl Default for Sending {
    fn default() -> Self {
        Self::granted(PLAYER_WINDOW_BYTES, 0)
    }
}

impl Sending {
    pub(in crate::actor) fn granted(window: usize, unconfirmed: usize) -> Self {
        Self::Open { window, credit: window.saturating_sub(unconfirmed) }
    }

    pub(in crate::actor) fn slide(&mut self, unconfirmed: usize) {
        if let Self::Open { window, .. } = *self {
            *self = Self::granted(window, unconfirmed);
        }
    }

    /// Takes credit for a delivery, and returns whether there was any.
    pub(in crate::actor) fn spend(&mut self, weight: usize) -> bool {
        let Self::Open { credit: credit @ 1.., .. } = self else { return false };
        *credit = credit.saturating_sub(weight);
        true
    }

    /// Returns whether it was open until now.
    pub(in crate::actor) fn block(&mut self) -> bool {
        let Self::Open { window, .. } = *self else { return false };
        *self = Self::Blocked { window };
        true
    }

    /// The weight of unconfirmed answers beyond which the session's next ask waits.
    pub(in crate::actor) fn room_for_answers(self) -> usize {
        let (Self::Open { window, .. } | Self::Blocked { window }) = self;
        window / PARTS_FOR_ANSWERS
    }
}
