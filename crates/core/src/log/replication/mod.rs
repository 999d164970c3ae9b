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

pub(crate) use self::{follower::Follower, leader::Leader};
