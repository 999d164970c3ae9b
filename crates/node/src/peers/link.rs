//! What a node knows of its link to one other, whether or not a connection carries it just now.

use std::{net::SocketAddr, time::Instant};

use mio::Token;

use super::{Patience, frames::Frames};
use crate::tuning::peers::{FIRST_BACKOFF, MAX_BACKOFF};

#[derive(Default)]
pub(super) struct Link {
    /// Absent while we only know the node because it dialled us.
    pub(super) address: Option<SocketAddr>,
    /// Our dial, or the connection that is up.
    pub(super) connection: Option<Token>,
    /// Frames sent while no connection was up, and when the first was. They go first on the next one,
    /// without credit, or all are dropped.
    pub(super) waiting: Option<(Frames, Instant)>,
    /// The serial of the hello that it was last made with.
    pub(super) serial: u64,
    /// Absent until the link is needed.
    pub(super) dial_at: Option<Instant>,
    pub(super) failures: u32,
    /// Whether it stays open however long it is idle.
    pub(super) is_kept: bool,
}

impl Link {
    /// When to dial, if that is what it needs.
    pub(super) fn due(&self) -> Option<Instant> {
        self.dial_at.filter(|_| self.address.is_some() && self.connection.is_none())
    }

    /// What goes first on a connection that has come up. A handshake may take longer than mail may wait.
    pub(super) fn take_waiting(&mut self, patience: Patience, now: Instant) -> Frames {
        let fresh = self.waiting.take().filter(|(_, since)| now <= *since + patience.unsent());
        fresh.map(|(frames, _)| frames).unwrap_or_default()
    }

    pub(super) fn back_off(&mut self, now: Instant) {
        let pause = (FIRST_BACKOFF * (1 << self.failures.min(8))).min(MAX_BACKOFF);
        self.failures = self.failures.saturating_add(1);
        self.dial_at = Some(now + pause.mul_f32(0.5 + fastrand::f32()));
    }
}
