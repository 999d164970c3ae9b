//! How a node's actors are divided among hosts.

use std::time::Duration;

use super::variable;

variable! {
    Hosts:
    /// More than one would let a node's turns use more than one core. But all hosts still run on the event loop, where
    /// they gain nothing, so only the simulator has more. Raise it once they have threads: `journal/partitioned-hosts.md`.
    count: usize = 1;
    /// The simulator has each host stall for up to so long, now and then, as a thread would.
    longest_stall: Duration = Duration::ZERO;
}

/// An arriving shard goes to the host of an adjacent one, with which it can be merged, unless that host has this many
/// units of a move more than another.
pub(crate) const UNITS_FOR_A_NEIGHBOUR: f64 = 2.0;
