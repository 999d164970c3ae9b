//! What a connection is sent when it has had no output for a while.
//!
//! Proxies close an idle connection, so any client gets WebSocket's own ping. A library must also notice within
//! seconds that its node has died, and asks for *heartbeats*. One costs a write and TCP's acknowledgement, where the
//! client's own ping would add a packet, a wake-up and a read.
//!
//! A heartbeat shows neither side that the way to the node works. So a client that has long been quiet is pinged
//! with one, and heartbeats end if a ping is unanswered. The client then finds out why by its own ping.

use std::{
    cmp::Reverse,
    mem,
    time::{Duration, Instant},
};

use decant_core::ids::ConnectionId;

use super::{Stage, Table, find};

/// No connection is without output for longer.
const LONGEST_IDLE: Duration = Duration::from_secs(24);
/// A client can't ask for more heartbeats than this allows.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);
/// After this long without input, a heartbeat has a ping with it.
const LONGEST_UNHEARD: Duration = Duration::from_secs(20);
/// A look is due this much before its time. It goes in the next pass, and only a thread that sleeps on is woken.
pub(super) const SLACK: Duration = Duration::from_millis(100);
/// All listeners of a broadcast are due together, so a pass sends only so many heartbeats, unless they are late.
const HEARTBEATS_PER_PASS: usize = 32;

#[derive(Debug)]
pub(in crate::connection) struct Keepalive {
    pub(super) wrote_at: Instant,
    pub(super) read_at: Instant,
    /// Any other look that the table has planned is void.
    look_at: Instant,
    /// The time between heartbeats, if the client gets them.
    pub(super) interval: Option<Duration>,
}

impl Keepalive {
    pub(in crate::connection) fn new(now: Instant) -> Self {
        Self { wrote_at: now, read_at: now, look_at: now, interval: None }
    }

    fn quiet_time(&self) -> Duration {
        self.interval.unwrap_or(LONGEST_IDLE) - SLACK
    }

    /// Returns the time of a new look, if the planned one is too late. The old one stays in the table until it is due.
    /// So the new one is early enough for any interval, and a client can cause only about one a second.
    fn set_interval(&mut self, interval: Duration, now: Instant) -> Option<Instant> {
        self.interval = Some(interval.min(LONGEST_IDLE));
        (now + self.quiet_time() < self.look_at).then(|| {
            self.look_at = now + SHORTEST_INTERVAL - SLACK;
            self.look_at
        })
    }
}

impl Table {
    pub(crate) fn start_heartbeats(&mut self, id: ConnectionId, interval: Duration) -> bool {
        let connection = find(&mut self.slots, id).filter(|_| interval >= SHORTEST_INTERVAL);
        let Some(connection) = connection else { return false };
        let look_at = connection.keepalive.set_interval(interval, self.last_flush);
        self.keepalive_looks.extend(look_at.map(|at| Reverse((at, id))));
        true
    }

    pub(crate) fn stop_heartbeats(&mut self, id: ConnectionId) {
        find(&mut self.slots, id).into_iter().for_each(|it| it.keepalive.interval = None);
    }

    pub(crate) fn take_heartbeats(&mut self, now: Instant) -> Vec<ConnectionId> {
        self.look_at_the_quiet(now);
        mem::take(&mut self.heartbeats)
    }

    pub(super) fn plan_keepalive(&mut self, id: ConnectionId, quiet_since: Instant) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        connection.keepalive.look_at = quiet_since + connection.keepalive.quiet_time();
        self.keepalive_looks.push(Reverse((connection.keepalive.look_at, id)));
    }

    pub(super) fn keep_alive(&mut self, now: Instant) {
        while let Some(&Reverse((at, id))) = self.keepalive_looks.peek()
            && at <= now
            && (self.heartbeats.len() < HEARTBEATS_PER_PASS || at + SLACK * 2 <= now)
        {
            self.keepalive_looks.pop();
            let connection = find(&mut self.slots, id).filter(|it| it.keepalive.look_at == at);
            let Some(connection) = connection else { continue };
            let (keepalive, stream) = (&mut connection.keepalive, &mut connection.stream);
            let wrote_at = keepalive.wrote_at;
            if now < wrote_at + keepalive.quiet_time() {
                self.plan_keepalive(id, wrote_at);
                continue;
            }
            if connection.stage == Stage::Live && stream.unsent_bytes() == 0 {
                keepalive.interval.take_if(|_| stream.websocket.unanswered_pings > 0);
                self.heartbeats.extend(keepalive.interval.map(|_| id));
                if keepalive.interval.is_none() || keepalive.read_at + LONGEST_UNHEARD <= now {
                    stream.websocket.ping();
                    self.want_write(id);
                }
            }
            self.plan_keepalive(id, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_keeps_changing_its_interval_causes_one_look() {
        let now = Instant::now();
        let mut keepalive = Keepalive { look_at: now + LONGEST_IDLE, ..Keepalive::new(now) };
        let intervals = (1000..24_000).rev().flat_map(|ms| [24_000, ms]).map(Duration::from_millis);
        assert_eq!(intervals.filter_map(|it| keepalive.set_interval(it, now)).count(), 1);
    }
}
