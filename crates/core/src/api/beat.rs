//! How a node batches its work at the moment.

use std::time::Duration;

/// When a node's input is needed, so that its driver can gather what isn't needed yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Beat {
    /// The log cuts its batches on the multiples of this by the wall clock.
    pub interval: Duration,
    /// Whether some input is for real-time actors, which answer without a commit. Then none should wait.
    pub has_real_time: bool,
    /// Whether the node is overloaded, and its threads wait for a core. Upkeep would then take the time of its turns.
    pub is_starved: bool,
}
