//! The pings between a connection's output, and the output that waits for their pongs.
//!
//! A proxy takes a whole download at once, so only pongs show that its client reads on. But too many pings
//! at once pass for a flood. So the output goes on only as fast as its pings are answered.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use super::frame::{self, Opcode};

/// Node's `ws` hangs up at 60.
const MOST_UNANSWERED: u8 = 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pings {
    /// The output that is older than the WebSocket's own, in whole frames. A ping follows each stretch.
    stretches: VecDeque<Bytes>,
    bytes: usize,
    /// The last ping's number. A client may answer only the last of several.
    last: u8,
    unanswered: u8,
    /// Whether the output has waited in vain since the last pong.
    are_ignored: bool,
}

impl Pings {
    pub(super) fn add_stretch(&mut self, frames: &[u8]) {
        self.bytes += frames.len();
        self.stretches.push_back(Bytes::copy_from_slice(frames));
    }

    /// The pong of a ping that stood alone has no number. Nor has that of a careless client.
    pub(super) fn note_pong(&mut self, payload: &[u8]) {
        self.are_ignored = false;
        self.unanswered = match payload {
            [number] => self.unanswered.min(self.last.wrapping_sub(*number)),
            _ => self.unanswered.saturating_sub(1),
        };
    }

    /// Takes the stretches that may go, with their pings. Those that may not wait go without.
    pub(super) fn release(&mut self, may_wait: bool) -> BytesMut {
        let mut ready = BytesMut::new();
        while !(may_wait && self.hold_output())
            && let Some(stretch) = self.stretches.pop_front()
        {
            self.bytes -= stretch.len();
            ready.extend_from_slice(&stretch);
            if self.unanswered < MOST_UNANSWERED {
                (self.last, self.unanswered) = (self.last.wrapping_add(1), self.unanswered + 1);
                frame::put(&mut ready, Opcode::Ping, &[self.last]);
            }
        }
        self.stretches.shrink_to(2 * self.stretches.len());
        ready
    }

    /// Whether output waits for a pong.
    pub(crate) fn hold_output(&self) -> bool {
        !self.stretches.is_empty() && self.unanswered == MOST_UNANSWERED && !self.are_ignored
    }

    /// If output waits, none does any more until a pong comes.
    pub(crate) fn give_up(&mut self) {
        self.are_ignored |= self.hold_output();
    }

    pub(crate) fn unanswered(&self) -> u8 {
        self.unanswered
    }

    pub(crate) fn waiting_bytes(&self) -> usize {
        self.bytes
    }
}
