//! Memory that many share by *dynamic thresholds*, as a switch shares its buffers.
//!
//! Each may hold as much of a pool as is still free. So a lone user gets much, many get a little
//! each, and some is left for the next. That needs no list of who is busy.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// Locks what partitions or hosts share beside their pools.
pub(crate) fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a thread of the protocol that panics ends its node")
}

/// The bytes that all of a pool's users have drawn. Its size is a matter of tuning, and is passed in.
///
/// A clone is the same pool, for another partition. Partitions that draw at one moment may each take what was free.
#[derive(Debug, Clone, Default)]
pub(crate) struct Pool(Arc<AtomicUsize>);

impl Pool {
    /// Changes what one user has `drawn`. Mostly that stays nothing, and then no other core is disturbed.
    pub(crate) fn draw(&self, drawn: &mut usize, bytes: usize) {
        if *drawn != bytes {
            self.0.fetch_add(bytes.wrapping_sub(std::mem::replace(drawn, bytes)), Relaxed);
        }
    }

    pub(crate) fn drawn(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub(crate) fn is_drawn_on(&self) -> bool {
        self.drawn() > 0
    }

    pub(crate) fn free(&self, size: usize) -> usize {
        size.saturating_sub(self.drawn())
    }

    /// One message may be larger than what is free, and must not wait for ever. So a user that holds
    /// nothing may overdraw the pool, until it holds twice its size.
    pub(crate) fn may_be_overdrawn(&self, size: usize) -> bool {
        self.drawn() / 2 < size
    }
}
