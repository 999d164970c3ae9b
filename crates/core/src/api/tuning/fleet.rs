//! What keeps a node's work from growing with the size of its cluster.

use super::variable;

/// How many nodes a log asks at once whether they can be reached, when it lacks a replica.
pub(crate) const REPLICAS_SOUGHT_AT_ONCE: usize = 16;
/// The most nodes whose clocks decide on a large step of the cluster's.
pub(crate) const CLOCK_PANEL: usize = 32;

variable! { Fleet:
    /// Up to this many nodes all link to each other, so that no message waits for a handshake. In a
    /// larger cluster a link opens with its first message.
    all_link_up_to: usize = 64;
    /// To how many nodes each passes a question of the garbage collector.
    delegates: usize = 16;
}
