//! A node's connections are divided among *wings*, so that several threads can serve them.
//!
//! Each wing is an [`Edge`]. The first has the listeners, the doors and all strangers. A connection that has logged
//! in goes on to the wing that its tag selects. The doors reach into the other wings only to move a connection.

use decant_core::ids::ConnectionId;

use crate::Edge;

/// The low half of a connection's id has its place in a wing's table in these bits, and above them the wing.
pub(crate) const PLACE_BITS: u32 = 24;

/// The number of the wing that has this connection. The first is 0.
pub fn wing_of(connection: ConnectionId) -> usize {
    (connection.0 as u32 >> PLACE_BITS) as usize
}

/// Lends the first wing the others.
pub trait Wings {
    /// The wing with this number. Its owner must have done all that was asked of it before the door's action, and
    /// must report what it has read before anything that the door reports from now on.
    fn lend(&mut self, number: usize) -> &mut Edge;
}

/// For an edge that is the only wing.
pub(crate) struct Alone;

impl Wings for Alone {
    fn lend(&mut self, number: usize) -> &mut Edge {
        unreachable!("wing {number} exists, and wasn't lent")
    }
}
