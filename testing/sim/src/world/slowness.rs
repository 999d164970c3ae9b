//! Machines that are slow, and lose nothing.

use super::{Host, World};
use crate::agenda::Micros;

/// What is slow about a machine.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Slowness {
    pub(crate) until: Micros,
    /// Added to each message to or from a peer.
    pub(crate) link: Micros,
    /// One in eight of those is lost, and holds up its link for up to this long until it is resent.
    pub(crate) resend: Micros,
    /// The least time between two passes of the event loop.
    pub(crate) pass: Micros,
    /// Whether that time goes to taking events in, so that they are old when the node does its own work.
    pub(crate) reads_slowly: bool,
    /// Whether a pass has time for only one step of each sort of bulk work.
    pub(crate) has_no_time: bool,
    /// Added to each sync.
    pub(crate) sync: Micros,
    /// What the disk takes for each kilobyte that it writes.
    pub(crate) kilobyte: Micros,
}

impl World {
    pub(super) fn slowness_of(&self, host: Host) -> Slowness {
        Some(self.machines[host].slowness).filter(|it| it.until > self.now()).unwrap_or_default()
    }

    /// What this machine's network adds to a message.
    pub(super) fn link_lag(&mut self, host: Host) -> Micros {
        let Slowness { link, resend, .. } = self.slowness_of(host);
        link + if resend > 0 && self.rng.u8(..8) == 0 { self.rng.u64(..resend) } else { 0 }
    }
}
