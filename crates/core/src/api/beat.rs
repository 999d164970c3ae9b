//! How a node batches its work at the moment.

use std::time::Duration;

/// When a node's input is needed, so that its driver can gather what isn't needed yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Beat {
    /// The log cuts its batches on the multiples of this by the wall clock.
    pub interval: Duration,
    /// How many times that is doubled beyond the configured one, for lack of CPU time.
    pub doublings: u32,
    /// Whether some input is for real-time actors, which answer without a commit. Then none should wait.
    pub has_real_time: bool,
    /// Whether the node is overloaded, and its threads wait for a core. Upkeep would then take the time of its turns.
    pub is_starved: bool,
}

impl Beat {
    /// Lengthens a time that is meant for the configured interval, as far as that has been doubled.
    pub fn stretch(&self, time: Duration) -> Duration {
        time * (1 << self.doublings)
    }
}
