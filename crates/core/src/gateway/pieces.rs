//! Gathers a large message that comes in pieces, so that other frames can come between those.

use bytes::Bytes;
use decant_wire::{ClientFrame, Code, Failure, MAX_MESSAGE_BYTES, binary};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Pieces {
    Gathering(Vec<u8>),
    /// The message's credit has lapsed, because it has run already or its channel has closed.
    Skipping,
}

impl Default for Pieces {
    fn default() -> Self {
        Self::Gathering(Vec::new())
    }
}

impl Pieces {
    pub(super) fn len(&self) -> usize {
        if let Self::Gathering(all) = self { all.len() } else { 0 }
    }

    /// Gives the message up if it takes more than `room`, and returns whether it did.
    pub(super) fn skip_if_over(&mut self, room: usize) -> bool {
        let is_over = self.len() > room;
        if is_over {
            *self = Self::Skipping;
        }
        is_over
    }

    pub(super) fn add(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        let Self::Gathering(all) = self else { return Ok(()) };
        if all.len() + bytes.len() > MAX_MESSAGE_BYTES {
            let reason = format!("a message may have at most {MAX_MESSAGE_BYTES} bytes");
            return Err(Failure::new(Code::TooLarge, reason));
        }
        all.extend_from_slice(bytes);
        Ok(())
    }

    /// The whole frame, unless it was skipped.
    pub(super) fn finish(&mut self) -> Result<Option<ClientFrame>, Failure> {
        let Self::Gathering(all) = std::mem::take(self) else { return Ok(None) };
        let mut bytes = Bytes::from(all.into_boxed_slice());
        match binary::decode_client(&mut bytes)? {
            frame @ ClientFrame::Send { .. } if bytes.is_empty() => Ok(Some(frame)),
            _ => Err(Failure::new(Code::Malformed, "pieces must make up one `tell` or `ask`")),
        }
    }
}
