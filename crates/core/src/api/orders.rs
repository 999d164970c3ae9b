//! What makes an operator's order take effect at most once, and never late.
//!
//! A request can arrive twice, or long after its sender has given it up. So each copy carries the same
//! [`Order`]. No node obeys one that has expired, and until then an actor remembers that it has obeyed it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::tuning::liveness::{LARGE_STEP, SLEW};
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

    /// Whether it has expired for a node whose clock lags, too.
    pub(crate) fn has_expired_for_all(self, now: WallTime) -> bool {
        now >= self.until + LARGE_STEP
    }

    /// How long it may really take until an order with this lifetime has expired for all nodes.
    pub fn time_to_expire(lifetime: Duration) -> Duration {
        (lifetime + LARGE_STEP) * SLEW / (SLEW - 1)
    }
}
