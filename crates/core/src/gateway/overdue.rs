//! Whether a confirmation can still lie unread behind its client's own messages.
//!
//! A client confirms as it reads, and learns of acknowledgements in the same order as of deliveries. So at
//! most one window of messages comes between a delivery and its confirmation, however slow the path
//! or the node is. A client that has been read for longer than that is keeping its confirmation back.

use crate::api::tuning::actors::SESSION_ALLOWANCE_BYTES;
use crate::api::tuning::credit::{READ_AHEAD_BYTES, WINDOW};

/// The messages that were read from a connection, and their weight. Both wrap around.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Odometer {
    messages: u32,
    bytes: u32,
}

impl Odometer {
    pub(super) fn count(&mut self, weight: usize) {
        self.messages = self.messages.wrapping_add(1);
        self.bytes = self.bytes.wrapping_add(weight as u32);
    }

    fn is_a_window_past(self, earlier: Self) -> bool {
        self.messages.wrapping_sub(earlier.messages) as usize > WINDOW
            || self.bytes.wrapping_sub(earlier.bytes) as usize > READ_AHEAD_BYTES
    }
}

/// One delivery of a channel, whose confirmation is looked out for. The next after that takes its place.
#[derive(Debug, Default)]
pub(super) struct Sample {
    seq: u64,
    /// The weight of it and of those after it, until that makes its confirmation due.
    bytes: usize,
    /// How far the connection had been read by then.
    due_at: Odometer,
}

impl Sample {
    pub(super) fn note_delivery(
        &mut self,
        (seq, weight): (u64, usize),
        received: u64,
        read: Odometer,
    ) {
        if received >= self.seq {
            (self.seq, self.bytes) = (seq, 0);
        }
        if !self.is_due() {
            (self.bytes, self.due_at) = (self.bytes + weight, read);
        }
    }

    fn is_due(&self) -> bool {
        self.bytes > SESSION_ALLOWANCE_BYTES
    }

    pub(super) fn is_overdue(&self, received: u64, read: Odometer) -> bool {
        received < self.seq && self.is_due() && read.is_a_window_past(self.due_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A library keeps the confirmation of a few small deliveries for many seconds.
    #[test]
    fn a_window_counts_only_from_the_delivery_that_makes_a_confirmation_due() {
        let (mut sample, mut read) = (Sample::default(), Odometer::default());
        sample.note_delivery((1, 100), 0, read);
        (0..3 * WINDOW).for_each(|_| read.count(10));
        assert!(!sample.is_overdue(0, read));

        sample.note_delivery((2, 100_000), 0, read);
        (0..WINDOW).for_each(|_| read.count(10));
        sample.note_delivery((3, 100_000), 0, read);
        assert!(!sample.is_overdue(0, read));
        read.count(10);
        assert_eq!([0, 1].map(|received| sample.is_overdue(received, read)), [true, false]);
    }
}
