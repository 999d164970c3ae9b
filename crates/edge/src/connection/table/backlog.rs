//! Finding the clients that would take an overloaded node for a dead one.
//!
//! A node answers a ping when it reads it. If it is too far behind to read in time, its clients
//! would reconnect and add their handshakes to its load. So it writes to them unasked.

use std::time::{Duration, Instant};

use decant_core::ids::ConnectionId;

use super::{Table, find};

/// While clients wait to be read, none goes without a write for over two such rounds.
const ROUND: Duration = Duration::from_millis(400);

impl Table {
    /// The clients that wait to be read and have heard nothing lately. Call it once in each pass.
    pub(crate) fn take_neglected(&mut self, now: Instant) -> Vec<ConnectionId> {
        if self.players.is_empty() {
            self.next_round = None;
            return Vec::new();
        } else if now < *self.next_round.get_or_insert(now + ROUND) {
            return Vec::new();
        }
        self.next_round = Some(now + ROUND);
        let is_neglected = |id: &ConnectionId| {
            let connection = find(&mut self.slots, *id);
            connection.is_some_and(|it| it.written_at.is_none_or(|at| at + ROUND <= now))
        };
        self.players.iter().copied().filter(is_neglected).collect()
    }
}
