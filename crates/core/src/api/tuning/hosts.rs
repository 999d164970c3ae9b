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

/// A shard that moves has at most one part in this many of a host's fair share. So no host ends with much more than
/// that part beyond the others.
pub(crate) const GRAINS_PER_HOST: f64 = 4.0;
/// Among how many locks the players' debts are divided, at most.
pub(crate) const MOST_LOTS: usize = 32;
