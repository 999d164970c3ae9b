//! Measures how long requests wait for the disk, because a disk that hangs reports no error.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

/// How long a store's requests have waited for the disk. Any thread may look.
#[derive(Debug, Clone, Default)]
pub struct Wait(Arc<Mutex<Option<Instant>>>);

impl Wait {
    /// The time since requests came that the disk has made no progress on, or zero.
    pub fn elapsed(&self) -> Duration {
        self.since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub(crate) fn begin(&self) {
        self.since().get_or_insert_with(Instant::now);
    }

    pub(crate) fn end(&self) {
        *self.since() = None;
    }

    fn since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
