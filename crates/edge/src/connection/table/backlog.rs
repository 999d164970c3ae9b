//! Finding the clients whose input waits to be read, and that hear nothing meanwhile.
//!
//! Their pings wait too, so they would dial another node to ask what is wrong, and add their
//! handshakes to the cluster's load. One short frame spares that. It names a time to wait, which
//! doubles while the backlog lasts, so that saying it costs less the longer a node is behind.

use std::time::{Duration, Instant};

use decant_core::ids::ConnectionId;

use super::{Table, find};
use crate::connection::{Connection, Stage, Unread};

/// A client is told after a whole round of waiting, which is well before it would dial.
const ROUND: Duration = Duration::from_millis(500);
/// The shortest and the longest wait. A death of the node can go unnoticed for that much longer.
const WAIT_SECONDS: (u8, u8) = (2, 16);

#[derive(Debug, Default)]
pub(in crate::connection) struct Backlog {
    /// Whether its last turn left input over, which may be in our buffers and not the kernel's.
    pub(super) has_more: bool,
    /// Whether it had unread input in the last round, and has been neither emptied nor written to since.
    is_waiting: bool,
    /// The last wait that it was told of, and when that ends.
    seconds: u8,
    until: Option<Instant>,
}

impl Backlog {
    pub(super) fn note_turn(&mut self, has_more: bool) {
        (self.has_more, self.is_waiting) = (has_more, self.is_waiting && has_more);
    }

    pub(super) fn note_write(&mut self) {
        self.is_waiting = false;
    }

    /// Notes a round with unread input, and returns the wait to tell of, if it is time to.
    fn note_round(&mut self, now: Instant) -> Option<u32> {
        let has_waited = std::mem::replace(&mut self.is_waiting, true);
        has_waited.then(|| self.begin_wait(now))?
    }

    /// Returns the seconds of the next wait, unless the last one still lasts.
    fn begin_wait(&mut self, now: Instant) -> Option<u32> {
        if self.until.is_some_and(|until| now < until) {
            return None;
        }
        let span = |seconds: u8| Duration::from_secs(seconds.into());
        let goes_on = self.until.is_some_and(|until| now < until + span(self.seconds));
        self.seconds = if goes_on { WAIT_SECONDS.1.min(self.seconds * 2) } else { WAIT_SECONDS.0 };
        self.until = Some(now + span(self.seconds));
        Some(self.seconds.into())
    }
}

impl Table {
    /// Plans a round, because some input is left unread.
    pub(super) fn expect_backlog(&mut self, now: Instant) {
        self.next_round.get_or_insert(now + ROUND);
    }

    pub(crate) fn begin_wait(&mut self, id: ConnectionId, now: Instant) -> Option<u32> {
        find(&mut self.slots, id)?.backlog.begin_wait(now)
    }

    /// The clients to tell, each with the seconds to wait. Call it once in each pass.
    pub(crate) fn take_kept_waiting(&mut self, now: Instant) -> Vec<(ConnectionId, u32)> {
        let (mut to_tell, mut has_backlog) = (Vec::new(), !self.players.is_empty());
        if self.next_round.take_if(|at| *at <= now).is_some() {
            let has_unread = |it: &&mut Connection| {
                it.tag != 0
                    && it.stage == Stage::Live
                    && (it.unread == Unread::Bytes || it.backlog.has_more)
            };
            for slot in &mut self.slots {
                let Some(connection) = slot.connection.as_mut().filter(has_unread) else {
                    continue;
                };
                to_tell
                    .extend(connection.backlog.note_round(now).map(|seconds| (slot.id, seconds)));
                has_backlog = true;
            }
        }
        if has_backlog {
            self.expect_backlog(now);
        }
        to_tell
    }
}
