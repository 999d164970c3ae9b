//! The frames that came after a connection was paused, while its node or its subject had no room for more input.
//!
//! A pause takes effect only after a WebSocket message, which may hold thousands of frames. Queued
//! for their actors, small ones take twenty times their size. So they wait here as they came, as if
//! they were still in the socket. So do those of a connection that is read on for its confirmations.

use bytes::Bytes;
use decant_wire::{ClientFrame, binary};
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Overflow {
    older: Bytes,
    newer: Vec<u8>,
}

impl Overflow {
    pub(super) fn len(&self) -> usize {
        self.older.len() + self.newer.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(super) fn push(&mut self, frame: &ClientFrame) {
        binary::encode_client(frame, &mut self.newer);
    }

    pub(super) fn pop(&mut self) -> Option<ClientFrame> {
        if self.older.is_empty() {
            self.older = std::mem::take(&mut self.newer).into();
        }
        let frame = (!self.is_empty()).then(|| binary::decode_client(&mut self.older));
        frame.map(|it| it.expect("it was decoded once before"))
    }
}
