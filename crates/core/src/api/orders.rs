//! What makes an operator's order take effect at most once, and never after it was reported void.
//!
//! A request can arrive twice, or long after its sender has given it up. So each copy carries the same
//! [`Order`]. No node obeys one that has expired, and an actor remembers those that it has obeyed.
//!
//! Whoever gets no answer can't know the outcome, and no wait changes that, since all machines may be paused.
//! Only the actor can [settle](super::actors::Remedy::Settle) the order: it has obeyed it, or else it never will.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::tuning::liveness::{LARGE_STEP, SLEW};
use super::tuning::operator::ORDER_REMEMBERED;
use crate::time::WallTime;

/// Is drawn by whoever gives an order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderId(pub u64);

/// The identity and the expiry of an order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    /// The same in each of its copies.
    pub id: OrderId,
    /// It takes effect only before this time of the cluster's clock.
    pub until: WallTime,
}

impl Order {
    pub(crate) fn has_expired(self, now: WallTime) -> bool {
        now >= self.until
    }

    /// What an actor remembers in its place once it is void.
    pub(crate) fn as_void(self) -> Self {
        Self { id: OrderId(!self.id.0), ..self }
    }

    /// Whether its actor may have forgotten it, on a node whose clock is ahead.
    pub(crate) fn may_be_forgotten(self, now: WallTime) -> bool {
        now >= self.until + ORDER_REMEMBERED
    }

    /// Whether no node would take the lack of its id for a proof that it wasn't obeyed.
    pub(crate) fn is_to_be_forgotten(self, now: WallTime) -> bool {
        now >= self.forgotten_at()
    }

    pub(crate) fn forgotten_at(self) -> WallTime {
        self.until + ORDER_REMEMBERED + LARGE_STEP
    }

    /// How long it may really take until an order with this lifetime has expired for all nodes.
    pub fn time_to_expire(lifetime: Duration) -> Duration {
        (lifetime + LARGE_STEP) * SLEW / (SLEW - 1)
    }
}
