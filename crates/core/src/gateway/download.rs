//! The direction of a channel from its actor to its client, as the gateway sees it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::api::tuning::credit::RUN_BYTES;

/// `price` is the room that the next delivery takes, or 0 if that isn't known.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Download {
    /// The gateway has all deliveries that it knows of.
    #[default]
    Live,
    /// The actor has more. The channel attaches once its client's window and its connection have room.
    Behind { price: usize },
    /// An attach is unanswered, and so much room is `reserved` for what it brings.
    Attaching { price: usize, reserved: usize, is_behind: bool, is_owed_one: bool },
}

impl Download {
    pub(super) fn is_attaching(self) -> bool {
        matches!(self, Self::Attaching { .. })
    }

    /// An attach that reserves `more` room is owed a delivery of any size.
    pub(super) fn attach(&mut self, more: usize) {
        let (price, reserved) = match *self {
            Self::Live => (0, more),
            Self::Behind { price } => (price, more),
            Self::Attaching { price, reserved, .. } => (price, reserved + more),
        };
        *self = Self::Attaching { price, reserved, is_behind: false, is_owed_one: more > 0 };
    }

    /// Takes the actor's answer. An attach that has brought nothing of what it was owed stays unanswered, and
    /// so is repeated only after a while.
    pub(super) fn note_attached(&mut self, has_more: bool) {
        if let Self::Attaching { price, is_behind, is_owed_one, .. } = *self
            && !(has_more && is_owed_one)
        {
            *self = if is_behind || has_more { Self::Behind { price } } else { Self::Live };
        }
    }

    /// The actor has named a delivery that hasn't got through.
    pub(super) fn note_gap(&mut self) {
        match self {
            Self::Live => *self = Self::Behind { price: 0 },
            Self::Behind { .. } => {}
            Self::Attaching { is_behind, .. } => *is_behind = true,
        }
    }

    /// The next delivery has come. If it was `dropped` for lack of room, this is its price.
    pub(super) fn note_next(&mut self, dropped: usize) {
        if dropped > 0 {
            self.note_gap();
        }
        match self {
            Self::Live => {}
            Self::Behind { price } => *price = dropped,
            Self::Attaching { price, is_owed_one, .. } => (*price, *is_owed_one) = (dropped, false),
        }
    }

    /// Takes up to `most` of the reserved room, and returns how much that is.
    pub(super) fn take_reserved(&mut self, most: usize) -> usize {
        let Self::Attaching { reserved, .. } = self else { return 0 };
        let taken = most.min(*reserved);
        *reserved -= taken;
        taken
    }
}

/// The weight of the deliveries that a client has been sent, and has yet to confirm. Small ones are
/// counted in runs, so this is too high by less than one run.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Unconfirmed {
    pub(super) bytes: usize,
    /// The last number and the weight of each run. Most channels have only the newest.
    full: VecDeque<(u64, usize)>,
    newest: (u64, usize),
}

impl Unconfirmed {
    pub(super) fn add(&mut self, seq: u64, weight: usize) {
        self.bytes += weight;
        self.newest = (seq, self.newest.1 + weight);
        if self.newest.1 >= RUN_BYTES {
            self.full.push_back(std::mem::take(&mut self.newest));
        }
    }

    pub(super) fn confirm(&mut self, received: u64) {
        let count = self.full.partition_point(|(last, _)| *last <= received);
        self.bytes -= self.full.drain(..count).map(|(_, weight)| weight).sum::<usize>();
        if self.newest.0 <= received {
            self.bytes -= std::mem::take(&mut self.newest).1;
        }
    }
}
