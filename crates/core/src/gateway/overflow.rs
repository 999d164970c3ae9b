//! The frames that came after a connection was paused, while its node or its subject had no room for more input.
//!
//! A pause takes effect only after a WebSocket message, which may hold thousands of frames. Queued
//! for their actors, small ones take twenty times their size. So they wait here as they came, as if
//! they were still in the socket. So do those of a connection that is read on for its confirmations.

use bytes::{Buf, Bytes};
use decant_wire::{ClientFrame, Failure, binary};
use serde::{Deserialize, Serialize};

use crate::api::client::Grant;
use crate::encoding::{encode_into, take};

/// One thing that has waited.
pub(super) enum Waited {
    Frame(ClientFrame),
    Renewal(Renewal),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Renewal {
    Checked(Result<Grant, Failure>),
    /// Its token has gone ahead. What is left is to close the channels that it doesn't cover.
    Narrowing,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Overflow {
    older: Bytes,
    newer: Vec<u8>,
    renewals: usize,
}

impl Overflow {
    pub(super) fn len(&self) -> usize {
        self.older.len() + self.newer.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(super) fn has_renewal(&self) -> bool {
        self.renewals > 0
    }

    pub(super) fn push(&mut self, frame: &ClientFrame) {
        binary::encode_client(frame, &mut self.newer);
    }

    /// It waits behind a `Renew` without a token.
    pub(super) fn push_renewal(&mut self, renewal: &Renewal) {
        self.push(&ClientFrame::Renew { token: String::new() });
        encode_into(&mut self.newer, renewal);
        self.renewals += 1;
    }

    pub(super) fn pop(&mut self) -> Option<Waited> {
        if self.older.is_empty() {
            self.older = std::mem::take(&mut self.newer).into();
        }
        let frame = (!self.is_empty()).then(|| binary::decode_client(&mut self.older))?;
        Some(match frame.expect("it was decoded once before") {
            ClientFrame::Renew { .. } => {
                let mut rest = &self.older[..];
                let renewal = take(&mut rest).expect("it was encoded behind its frame");
                self.older.advance(self.older.len() - rest.len());
                self.renewals -= 1;
                Waited::Renewal(renewal)
            }
            frame => Waited::Frame(frame),
        })
    }
}
