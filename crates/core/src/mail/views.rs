//! What gateways and actors say to each other about views, and what a moving actor takes along of them.

use bytes::Bytes;
use decant_wire::{Binding, Failure};
use serde::{Deserialize, Serialize};

use super::Epoch;
use crate::api::tuning::mail::OVERHEAD_BYTES;
use crate::ids::SessionId;

/// A random name for one value of a view. The default names none.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version(pub(crate) u64);

/// How far a client's mirror has come, as its gateway sees it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Watching {
    /// It rises with each of these, since one that an earlier owner has forwarded may come late.
    pub(crate) serial: u64,
    /// The last version that was written to the connection, and the last that the client is known to have.
    pub(crate) written: Version,
    pub(crate) confirmed: Version,
    pub(crate) demand: Demand,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Demand {
    /// The gateway has missed nothing that it knows of.
    GoOn,
    /// It has no room, and will ask to catch up.
    Pause,
    /// It wants one patch from the written version to the present.
    CatchUp,
}

/// An actor's news of a view.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ViewNews {
    /// For a client that has `base`, and for no other.
    Change { base: Version, version: Version, is_whole: bool, body: Bytes },
    /// This is the last version that was sent.
    StillAt(Version),
    /// The view can't be made.
    Stale(Failure),
}

/// The versions that an actor's clients may have, for its next owner.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Carried {
    /// The [shape](crate::api::views::ViewKind::shape) that they were made with.
    pub(crate) shape: u64,
    /// Each is a whole view, and then patches.
    pub(crate) chains: Vec<Vec<(Version, Bytes)>>,
    pub(crate) watchers: Vec<CarriedWatcher>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct CarriedWatcher {
    pub(crate) session: SessionId,
    pub(crate) binding: Binding,
    pub(crate) epoch: Epoch,
    /// The last version that it was sent, unless its gateway has paused.
    pub(crate) sent: Option<Version>,
    /// Each is the index of a chain, and the first and the last place in it of what this client was sent.
    pub(crate) trail: Vec<(u32, u32, u32)>,
}

impl Carried {
    pub(crate) fn weight(&self) -> usize {
        let bodies: usize = self.chains.iter().flatten().map(|(_, body)| body.len()).sum();
        bodies + OVERHEAD_BYTES * self.watchers.len()
    }
}
