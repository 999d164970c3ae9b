//! How connections end, behind their last output.
//!
//! A call is open like any other connection until its client has acknowledged the response. So its output stays in
//! its owner's pools, it moves with its door, and a drain waits for it.

use std::{
    mem,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use decant_core::{api::access::Refused, ids::ConnectionId};

use super::{Table, find};
use crate::{
    EdgeEvent,
    connection::{Connection, End, Stage},
    websocket::NORMAL_CLOSURE,
};

/// How long a client has to read our last output and close its side.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(2);
/// One that has taken this much in that time has as long again.
const CLOSING_PROGRESS_BYTES: u64 = 32 << 10;
/// So has one that has sent a little, once for each ping that was between its output. A pong for a closed socket
/// would reset it.
const PONG_BYTES: RangeInclusive<usize> = 1..=32 << 10;
/// A kernel doesn't report an acknowledgement, so it is asked. The pauses double from the first of these to the second.
const RESPONSE_LOOKS: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(250));

impl Connection {
    /// Whether it is closed, and its client has all its output. A caller may still be sending, and a reset would
    /// take its unread response from it.
    #[cfg(linux)]
    pub(super) fn has_said_all(&self) -> bool {
        self.stage == Stage::Closing && self.undelivered_bytes() == 0 && !self.was_a_call
    }
}

impl Table {
    /// Ends a connection that the owner has not closed.
    pub(super) fn end(&mut self, id: ConnectionId, end: &End) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        if connection.stage != Stage::Closing {
            tracing::debug!(connection = id.0, "a connection ended: {end}");
            self.events.push_back(EdgeEvent::Closed(id));
        }
        if matches!(end, End::TooMuchBeforeHello) {
            self.refusals.push(Refused::HelloTooLarge);
        }
        match end {
            End::Goodbye | End::TooMuchBeforeHello => self.close(id, NORMAL_CLOSURE),
            _ => self.remove(id),
        }
    }

    pub(crate) fn close(&mut self, id: ConnectionId, code: u16) {
        let Some(connection) = find(&mut self.slots, id) else { return };
        if mem::replace(&mut connection.stage, Stage::Closing) != Stage::Closing {
            connection.counted_at_door = None;
            connection.take_progress();
            connection.was_a_call = connection.stream.websocket.is_call();
            connection.stream.end(code);
            self.closing_deadlines.push_back((Instant::now() + CLOSING_TIMEOUT, id));
            self.want_write(id);
            self.want_turn(id);
        }
    }

    /// Gives a closed connection up, unless its client is still busy reading.
    pub(super) fn stop_closing(&mut self, id: ConnectionId, now: Instant) {
        let reads_on = |it: &mut Connection| {
            let sends_pongs =
                PONG_BYTES.contains(&mem::take(&mut it.ignored_bytes)) && it.pings_between > 0;
            it.pings_between = it.pings_between.saturating_sub(1);
            (it.take_progress() >= CLOSING_PROGRESS_BYTES && it.undelivered_bytes() > 0)
                || sends_pongs
        };
        if find(&mut self.slots, id).is_some_and(reads_on) {
            // Its owner has freed the room that it had set aside.
            self.set_aside(id, 0);
            self.closing_deadlines.push_back((now + CLOSING_TIMEOUT, id));
        } else {
            self.remove(id);
        }
    }

    /// Begins to look for the acknowledgement, if this is a call that has its response.
    pub(super) fn follow_response(&mut self, id: ConnectionId) {
        if find(&mut self.slots, id).is_some_and(|it| it.stream.websocket.has_responded()) {
            self.response_looks.insert((self.last_flush, id, Duration::ZERO));
        }
    }

    pub(super) fn end_answered_calls(&mut self, now: Instant) {
        while let Some(&(_, id, pause)) = self.response_looks.first().filter(|it| it.0 <= now) {
            self.response_looks.pop_first();
            let Some(call) = find(&mut self.slots, id) else { continue };
            if call.stage == Stage::Live && call.undelivered_bytes() == 0 {
                self.end(id, &End::Goodbye);
            } else if call.stage != Stage::Closing {
                let pause = (pause * 2).clamp(RESPONSE_LOOKS.0, RESPONSE_LOOKS.1);
                self.response_looks.insert((now + pause, id, pause));
            }
        }
    }
}
