//! The credit that the receiver of a link grants for mail, as QUIC's receivers do for data.
//!
//! The receiver states a *limit* on the cost of all the mail that the connection has ever carried: what it has
//! handled, and a window more. Mail beyond that waits at its sender, which holds up the actors that deliver much
//! and drops what will be sent again once it has room. All other messages need no credit, so a node that is behind can read its
//! links to the end, and no link's backlog takes the room of another's.

use super::tuning::credit::{LINK_GRANT_BYTES, LINKS_TO_FILL_POOL};

/// How many more bytes of mail a link would let wait, before it drops some.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Room {
    /// Of actors' letters.
    pub for_letters: usize,
    /// Of clients' messages, joins and attaches.
    pub for_clients: usize,
}

/// The sender's side. A new connection has no credit.
#[derive(Debug, Default)]
pub struct Credit {
    /// The cost of all the mail that it has sent.
    pub spent: u64,
    /// The last limit that the receiver has stated.
    pub limit: u64,
}

impl Credit {
    /// Mail of any size may go while some is left, or a large message would wait for ever.
    pub fn is_left(&self) -> bool {
        self.spent < self.limit
    }
}

/// The receiver's side.
#[derive(Debug, Default)]
pub struct Grant {
    handled: u64,
    limit: u64,
}

impl Grant {
    /// Notes that mail of this cost was handled. Returns a new limit, if that differs enough to be worth a frame.
    pub fn slide(&mut self, cost: usize, window: usize) -> Option<u64> {
        self.handled += cost as u64;
        let limit = self.handled + window as u64;
        (limit.abs_diff(self.limit) > (window / 4).min(LINK_GRANT_BYTES) as u64).then(|| {
            self.limit = limit;
            limit
        })
    }
}

/// The window of each of so many links. Together they fit into the pool, and few new links change it.
pub fn window(pool_bytes: usize, links: usize) -> usize {
    pool_bytes.div_ceil(links.max(LINKS_TO_FILL_POOL).next_power_of_two())
}
