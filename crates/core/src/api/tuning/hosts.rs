//! How a node's actors are divided among hosts.

use super::variable;

variable! {
    Hosts:
    /// On how many threads a busy node can run its hosts' work. A real one has more, by its cores.
    count: usize = 1;
}

/// A shard that moves has at most one part in this many of a host's fair share. So no host ends with much more than
/// that part beyond the others.
pub(crate) const GRAINS_PER_HOST: f64 = 4.0;
/// Among how many locks the players' debts are divided, at most.
pub(crate) const MOST_LOTS: usize = 32;

/// While this much mail waits for a lent host's thread, further messages and letters wait at their senders.
pub(crate) const UNTAKEN_MAIL_BYTES: usize = 8 << 20;
