//! Copies one segment from its writer to its other replicas, by plain quorum appends.
//!
//! A segment's replicas never change and only its writer ever leads, so a batch is never replaced
//! and nothing is elected: a replica that restarts or is sealed drops its [`Follower`], and the
//! writer opens a new segment. `journal/replication.md` says why.
//!
//! A batch is committed once most replicas have synced it. Messages may be lost, repeated and
//! reordered.

mod follower;
mod leader;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::{follower::Follower, leader::Leader};
use crate::ids::Index;

/// From the writer of a segment to another replica.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ToFollower {
    /// Keep these batches, which follow the one at `after`. With none, it asks whether `after`
    /// arrived.
    Append { after: Index, batches: Vec<Bytes> },
    /// The writer has waited a whole tick for this replica.
    Ping,
}

/// From a replica of a segment to its writer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ToLeader {
    /// The copy is synced up to here.
    Stored(Index),
    /// An append that followed `after` was dropped, because the copy ends at `last`.
    Gap { after: Index, last: Index },
    /// Answers a ping.
    Pong,
}
