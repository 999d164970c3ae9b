//! What keeps a node's work from growing with the size of its cluster.

use std::time::Duration;

use super::{secs, variable};

/// How many contacts a node of a large cluster has. A log that lacks a replica asks as many at once whether they can be reached.
pub(crate) const CONTACTS: usize = 16;
/// Each is replaced after about this long.
pub(crate) const CONTACTS_LAST: Duration = secs(120);
/// The most nodes whose clocks decide on a large step of the cluster's.
pub(crate) const CLOCK_PANEL: usize = 32;

variable! { Fleet:
    /// Up to this many nodes all link to each other, so that no message waits for a handshake. In a
    /// larger cluster a link opens with its first message.
    all_link_up_to: usize = 64;
    /// To how many nodes each passes a question of the garbage collector.
    delegates: usize = 16;
}
