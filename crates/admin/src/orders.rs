//! How an [`Order`] travels, and what its giver can learn of its outcome.

use std::time::Duration;

use decant_core::{
    api::{
        operator::{NodeStatus, Refusal},
        orders::{Order, OrderId},
    },
    time::WallTime,
};
use serde::{Deserialize, Serialize};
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

/// What has become of an order at one actor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "outcome", content = "why")]
pub enum Settlement {
    /// It has taken effect.
    Done,
    /// It has had no effect, and never will.
    Void,
    /// It can take no more effect, but is too old for the actor to tell if it has.
    Forgotten,
    /// The actor couldn't be asked, for this reason.
    Unknown(String),
}

impl Settlement {
    pub(crate) fn of<T>(answer: Result<T, ClientError>) -> Self {
        match answer {
            Ok(_) => Self::Done,
            Err(ClientError::Refused(Refusal::Void)) => Self::Void,
            Err(ClientError::Refused(Refusal::Forgotten)) => Self::Forgotten,
            Err(why) => Self::Unknown(why.to_string()),
        }
    }
}

/// An order, as its giver keeps it. This machine's wall clock plays no part.
#[derive(Debug, Clone, Copy)]
pub struct GivenOrder {
    /// What each of its copies carries.
    pub order: Order,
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

    /// Returns once it has expired, unless all machines are paused meanwhile.
    pub(crate) async fn expire(&self) {
        sleep_until(self.made + Order::time_to_expire(self.lifetime)).await;
    }
}
