//! Keeping TCP quick on a socket that has just moved here.
//!
//! Its kernel knows no round-trip time until the first acknowledgement, and waits for seconds before it sends anything
//! again. But one later packet that gets through shows it what was lost.

use std::time::{Duration, Instant};

use decant_core::ids::ConnectionId;

use super::{Stage, Table, find};

const PAUSE: Duration = Duration::from_millis(350);
/// TCP sends only ten packets before it waits for an acknowledgement.
const MOST_PINGS: u8 = 9;

impl Table {
    pub(super) fn follow_arrival(&mut self, id: ConnectionId, now: Instant) {
        self.arrival_looks.push_back((now + PAUSE, id, MOST_PINGS));
    }

    pub(super) fn ping_unheard_arrivals(&mut self, now: Instant) {
        while let Some(&(_, id, pings_left)) = self.arrival_looks.front().filter(|it| it.0 <= now) {
            self.arrival_looks.pop_front();
            let has_late_packets = self.has_late_packets(id, now);
            let Some(connection) = find(&mut self.slots, id) else { continue };
            if pings_left > 0 && connection.stage == Stage::Live && connection.is_unheard_arrival()
            {
                // Its acknowledgement may be waiting, and more would only lengthen that queue.
                if !has_late_packets {
                    connection.stream.websocket.ping();
                    self.want_write(id);
                }
                self.arrival_looks.push_back((now + PAUSE, id, pings_left - 1));
            }
        }
    }
}
