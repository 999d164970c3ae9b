//! Showing the door that this client reads. The door's own ping waits behind whatever a proxy has buffered.

use std::time::{Duration, Instant};

use decant_wire::{Delivery, DoorFrame};

/// A client that reads much says this often that it is still there.
pub(super) const SIGN_OF_LIFE: Duration = Duration::from_secs(1);
/// So much holds the door's ping up only for a moment, even on a narrow line.
const LITTLE_BYTES: usize = 8 << 10;
/// What a frame counts for besides its body.
const FRAME_BYTES: usize = 32;

/// What has come on the connection, on all channels, since the last frame went out.
pub(super) struct SignOfLife {
    sent_at: Instant,
    bytes: usize,
    pub(super) is_due: bool,
}

impl SignOfLife {
    /// A frame has gone out just now.
    pub(super) fn given(now: Instant) -> Self {
        Self { sent_at: now, bytes: 0, is_due: false }
    }

    pub(super) fn hear(&mut self, now: Instant, frame: &DoorFrame) {
        let body = match frame {
            DoorFrame::Deliver { delivery, .. } => match delivery {
                Delivery::Answer { body, .. } => body.len(),
                Delivery::Failed { why, .. } => why.reason.len(),
                Delivery::Push(message) => message.body.len(),
                Delivery::Rewound { .. } => 0,
            },
            DoorFrame::View { body, .. } => body.len(),
            _ => 0,
        };
        self.bytes += FRAME_BYTES + body;
        self.is_due = self.bytes >= LITTLE_BYTES && now >= self.sent_at + SIGN_OF_LIFE;
    }
}
