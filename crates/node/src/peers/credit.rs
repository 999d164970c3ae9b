//! The credit that the receiver of a link grants for mail, as QUIC's receivers do for data.
//!
//! The receiver states a *limit* on the cost of all the mail that the connection has ever carried: what it has
//! handled, and a window more. Mail beyond that waits at its sender, which holds up the actors that deliver much
//! and drops what will be sent again. All other messages need no credit, so a node that is behind can read its
//! links to the end, and no link's backlog takes the room of another's.

use serde::{Deserialize, Serialize};

use crate::tuning::peers::{LINKS_TO_FILL_POOL, SHORT_QUEUE_BYTES};

/// What a link carries once it is up.
#[derive(Serialize, Deserialize)]
pub(super) enum Frame<M> {
    /// A message that needs no credit.
    Free(M),
    /// Its cost is the memory that it takes at its receiver: the frame's length, and this much more.
    Mail(u32, M),
    Limit(u64),
}

/// The sender's side. A new connection has no credit.
#[derive(Default)]
pub(super) struct Credit {
    pub(super) spent: u64,
    pub(super) limit: u64,
}

impl Credit {
    /// Mail of any size may go while some is left, or a large message would wait for ever.
    pub(super) fn is_left(&self) -> bool {
        self.spent < self.limit
    }
}

/// The receiver's side.
#[derive(Default)]
pub(super) struct Grant {
    handled: u64,
    limit: u64,
}

impl Grant {
    /// Notes that mail of this cost was handled. Returns a new limit, if that differs enough to be worth a frame.
    pub(super) fn slide(&mut self, cost: usize, window: usize) -> Option<u64> {
        self.handled += cost as u64;
        let limit = self.handled + window as u64;
        (limit.abs_diff(self.limit) > (window / 4).min(SHORT_QUEUE_BYTES) as u64).then(|| {
            self.limit = limit;
            limit
        })
    }
}

/// The window of each of so many links. Together they fit into the pool, and few new links change it.
pub(super) fn window(pool_bytes: usize, links: usize) -> usize {
    pool_bytes.div_ceil(links.max(LINKS_TO_FILL_POOL).next_power_of_two())
}
