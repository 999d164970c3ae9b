//! How an [`Order`] travels, and how its giver knows that it has expired.

use std::time::Duration;

use decant_core::{
    api::{
        operator::{NodeStatus, Refusal},
        orders::{Order, OrderId},
    },
    time::WallTime,
};
use tokio::time::{Instant, sleep_until};

use crate::ClientError;

/// Its value is the id and the expiry, as two numbers with a space between them.
pub(crate) const HEADER: &str = "decant-order";

pub(crate) fn to_header(Order { id, until }: Order) -> String {
    format!("{} {}", id.0, until.0)
}

pub(crate) fn from_header(text: &str) -> Option<Order> {
    let (id, until) = text.split_once(' ')?;
    Some(Order { id: OrderId(id.parse().ok()?), until: WallTime(until.parse().ok()?) })
}

/// An order, as its giver keeps it. This machine's wall clock plays no part.
#[derive(Debug, Clone, Copy)]
pub struct GivenOrder {
    pub(crate) order: Order,
    made: Instant,
    lifetime: Duration,
}

impl GivenOrder {
    /// A new order, whose lifetime counts from a status that has just come.
    pub fn new(status: &NodeStatus, lifetime: Duration) -> Result<Self, ClientError> {
        let until = status.time.ok_or(Refusal::NotReady)? + lifetime;
        let order = Order { id: OrderId(fastrand::u64(..)), until };
        Ok(Self { order, made: Instant::now(), lifetime })
    }

    /// Whether it is still worth sending.
    pub fn is_valid(&self) -> bool {
        self.made.elapsed() < self.lifetime
    }

    /// Returns once no copy of it can take effect any more.
    pub async fn expire(&self) {
        sleep_until(self.made + Order::time_to_expire(self.lifetime)).await;
    }
}
