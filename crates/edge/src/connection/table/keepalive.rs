//! Keeping a quiet connection open, since proxies close one that has been idle for long.
//!
//! The libraries ping by themselves, so this concerns plain clients that only listen.

use std::time::{Duration, Instant};

use decant_core::ids::ConnectionId;

use super::{Stage, Table, find};

/// A connection that has had no output for one such period gets WebSocket's own ping. So it is idle for less than two.
const PERIOD: Duration = Duration::from_secs(12);

impl Table {
    pub(super) fn plan_keepalive(&mut self, id: ConnectionId, now: Instant) {
        self.keepalive_deadlines.push_back((now + PERIOD, id));
    }

    pub(super) fn keep_alive(&mut self, id: ConnectionId, now: Instant) {
        #[cfg(linux)]
        self.time_out_if_silent(id);
        let Some(connection) = find(&mut self.slots, id) else { return };
        if !std::mem::take(&mut connection.has_had_output) && connection.stage == Stage::Live {
            connection.stream.websocket.ping();
            self.want_write(id);
        }
        self.plan_keepalive(id, now);
    }
}
