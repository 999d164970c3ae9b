//! Whether the event loop still runs, as the clients' thread sees it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

#[derive(Clone)]
pub(super) struct Pulse {
    origin: Instant,
    /// When the loop last ended a pass, in milliseconds since then.
    last_beat: Arc<AtomicU64>,
    /// After such a pause its peers may have given the node up.
    timeout: Duration,
}

impl Pulse {
    pub(super) fn new(timeout: Duration) -> Self {
        Self { origin: Instant::now(), last_beat: Arc::default(), timeout }
    }

    pub(super) fn beat(&self, now: Instant) {
        self.last_beat.store((now - self.origin).as_millis() as u64, Relaxed);
    }

    pub(super) fn has_stopped(&self, now: Instant) -> bool {
        now > self.origin + Duration::from_millis(self.last_beat.load(Relaxed)) + self.timeout
    }
}
