//! Which connections get a place in the table, and which lose theirs.
//!
//! A stranger is a connection that has no tag yet. Strangers never keep anybody out: when slots or
//! files run short, the oldest stranger from the address that has most of them is dropped.

use std::{sync::atomic::Ordering::Relaxed, time::Instant};

use decant_core::{api::access::Refused, ids::ConnectionId};

use super::{Table, find};
use crate::connection::{End, Stage};

/// With more newcomers than this waiting for a turn, a slow handshake may be the edge's own fault.
const BEHIND_NEWCOMERS: usize = 64;

impl Table {
    /// How many more connections fit, if strangers make way.
    pub(crate) fn room(&self) -> usize {
        self.limits.max_connections.saturating_sub(self.used() - self.strangers.count())
    }

    /// Drops strangers until `count` more connections fit, and says whether they do.
    pub(crate) fn make_room(&mut self, count: usize) -> bool {
        while self.used() + count > self.limits.max_connections || self.is_short_of_files() {
            if !self.evict() {
                self.refusals.push(Refused::NodeFull);
                return false;
            }
        }
        true
    }

    /// With the room that is promised to doors.
    fn used(&self) -> usize {
        self.common.used.load(Relaxed) + self.promised
    }

    /// The kernel hands out the lowest free descriptor, so a new one shows how many are in use.
    #[cfg(unix)]
    fn is_short_of_files(&self) -> bool {
        use std::os::fd::AsRawFd;
        let probe = self.registry.try_clone();
        !probe.is_ok_and(|probe| (probe.as_raw_fd() as usize) < self.limits.max_files)
    }

    #[cfg(not(unix))]
    fn is_short_of_files(&self) -> bool {
        false
    }

    /// Counts a stranger against its address, which is the proxy's until that reports the client's.
    pub(super) fn count_stranger(&mut self, id: ConnectionId) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        self.strangers.insert(id, connection.origin.address());
        if self.strangers.count() > self.limits.max_strangers
            || self.strangers.most_from_one_address() > self.limits.max_strangers_per_address
        {
            self.evict();
        }
    }

    fn evict(&mut self) -> bool {
        let Some(id) = self.strangers.pop() else { return false };
        self.dismiss(id, Refused::Evicted, "too many connections have yet to say hello");
        true
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.newcomers.len() > BEHIND_NEWCOMERS
    }

    pub(super) fn note_newcomers(&mut self, now: Instant) {
        if self.is_behind() {
            self.behind_at = Some(now);
        }
    }

    /// Ends a connection whose time for a hello is up, unless it is owed more.
    pub(super) fn enforce_deadline(&mut self, id: ConnectionId, now: Instant) {
        let timeout = self.limits.handshake_timeout;
        let Some(connection) = find(&mut self.slots, id).filter(|it| it.tag == 0) else { return };
        let was_behind = self.behind_at.is_some_and(|at| now < at + timeout);
        if was_behind && !std::mem::replace(&mut connection.had_more_time, true) {
            self.handshake_deadlines.push_back((now + timeout, id));
        } else if connection.stage != Stage::Closing {
            self.dismiss(id, Refused::HelloLate, "no hello came in time");
        }
    }

    /// Frees a stranger's place at once. It is told why, if it has got as far as a WebSocket.
    pub(super) fn dismiss(&mut self, id: ConnectionId, what: Refused, reason: &str) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        if connection.stage == Stage::Live {
            self.refusals.push(what);
            connection.stream.websocket.turn_away(reason);
            let _ = connection.write();
        }
        self.end(id, &End::Hangup);
    }
}
