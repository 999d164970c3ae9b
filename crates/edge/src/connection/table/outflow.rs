//! Whether a connection's output moves, and whom it waits for.
//!
//! A kernel takes megabytes at once and sends them for many seconds, so only it can tell.

use std::time::{Duration, Instant};

use decant_core::{
    api::client::{Check, Outflow},
    ids::ConnectionId,
};

use super::{Table, find};
use crate::{
    EdgeEvent,
    connection::{Connection, Stage},
};

/// Even a poor link carries this much before its client gives up.
const LITTLE_BYTES: usize = 16 << 10;
/// A path takes nothing once TCP has sent a segment again this often, which is after 0.6 s or more.
pub(super) const STUCK_RETRANSMITS: u8 = 2;
/// The same for probes of a closed window, which is after 3 s or more. A proxy in front of a slow
/// client opens its window only now and then.
const STUCK_BACKOFFS: u8 = 4;

/// What a socket has yet to get across.
#[derive(Default)]
struct Sending {
    unacknowledged_bytes: usize,
    retransmits: u8,
    backoffs: u8,
}

impl Connection {
    #[cfg(linux)]
    fn sending(&self) -> Sending {
        let (unacknowledged_bytes, retransmits, backoffs) =
            crate::kernel::sending(&self.socket).unwrap_or_default();
        Sending { unacknowledged_bytes, retransmits, backoffs }
    }

    /// Other systems only show when the socket last took some.
    #[cfg(not(linux))]
    fn sending(&self) -> Sending {
        let Some(since) = self.full_since.filter(|_| self.full) else { return Sending::default() };
        let backoffs = since.elapsed().as_secs().min(STUCK_BACKOFFS.into()) as u8;
        Sending { unacknowledged_bytes: 1, retransmits: 0, backoffs }
    }

    fn outflow(&self, sending: &Sending) -> Outflow {
        let Sending { unacknowledged_bytes: bytes, retransmits, backoffs } = *sending;
        if bytes > 0 && (retransmits >= STUCK_RETRANSMITS || backoffs >= STUCK_BACKOFFS) {
            Outflow::Stuck
        } else if bytes > LITTLE_BYTES || (bytes > 0 && self.full) {
            Outflow::Flowing
        } else if self.stream.unsent_bytes() > LITTLE_BYTES {
            Outflow::Queued
        } else {
            Outflow::Clear
        }
    }

    /// The output that its client's end has yet to acknowledge.
    pub(super) fn undelivered_bytes(&self) -> usize {
        self.stream.unsent_bytes() + self.sending().unacknowledged_bytes
    }

    /// A closed window doesn't count, since a slow reader opens its own only now and then.
    pub(super) fn is_path_dead(&self) -> bool {
        self.sending().retransmits >= STUCK_RETRANSMITS
    }

    /// What its client's end has taken since this was last asked.
    pub(super) fn take_progress(&mut self) -> u64 {
        let left = self.sending().unacknowledged_bytes as u64;
        std::mem::replace(&mut self.untaken_bytes, left).saturating_sub(left)
    }

    /// Whether its client is taking much output at this very moment, or waits for this thread to write it.
    pub(super) fn is_downloading(&self) -> bool {
        let sending = self.sending();
        sending.backoffs == 0
            && matches!(self.outflow(&sending), Outflow::Flowing | Outflow::Queued)
    }
}

impl Table {
    pub(crate) fn check_outflow(&mut self, id: ConnectionId) {
        let has_late_packets = self.has_late_packets(id, Instant::now());
        let Some(connection) = find(&mut self.slots, id) else { return };
        if connection.stage == Stage::Live {
            let sending = connection.sending();
            // TCP's acknowledgements wait in a late passage, and so does all that the client sends.
            let outflow =
                if has_late_packets { Outflow::Queued } else { connection.outflow(&sending) };
            let taken_bytes = connection.take_progress();
            let held_bytes = connection.stream.output_memory();
            let quiet_for = if has_late_packets { Duration::ZERO } else { connection.quiet_for() };
            let check = Check { outflow, held_bytes, taken_bytes, quiet_for };
            self.events.push_back(EdgeEvent::Checked(id, check));
        }
    }
}
