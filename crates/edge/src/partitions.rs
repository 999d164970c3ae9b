//! A node's connections are divided among *partitions*, so that several threads can serve them.
//!
//! Each partition is an [`Edge`]. The first has the listeners, the doors and all strangers. A connection that has logged
//! in goes on to the partition that its tag selects. The doors reach into the other partitions only to move a connection.

use crate::Edge;

/// Lends the first partition the others.
pub trait Partitions {
    /// The partition with this number. Its owner must have done all that was asked of it before the door's action, and
    /// must handle its events before anything that the door reports from now on.
    fn lend(&mut self, number: usize) -> &mut Edge;
}

/// For an edge that is the only partition.
pub(crate) struct Alone;

impl Partitions for Alone {
    fn lend(&mut self, number: usize) -> &mut Edge {
        unreachable!("partition {number} exists, and wasn't lent")
    }
}
