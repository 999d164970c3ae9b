//! The time slices that a node's threads ask of Linux's scheduler.
//!
//! Those for sockets, quick turns and the disk run for a moment, and players wait for that.
//! With the usual slice, one that wakes on a busy core waits there for milliseconds.
//! From Linux 6.12 on, a thread with a shorter slice goes first, and its share of
//! the core stays the same. `journal/worst-waits.md` has the figures.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use crate::tuning::event_loop::SHORT_SLICE;

static ARE_SHORT: AtomicBool = AtomicBool::new(true);

/// A node whose loop goes in steps waits for milliseconds anyway, and probably shares its cores. Short slices would
/// only have its threads interrupted more often. This is called before they start.
pub(crate) fn choose(step: Option<Duration>) {
    ARE_SHORT.store(step.is_none(), Relaxed);
}

/// For the calling thread, and those that it starts.
pub(crate) fn shorten() {
    if ARE_SHORT.load(Relaxed) {
        ask_for(SHORT_SLICE);
    }
}

/// Gives the calling thread the usual slice again.
pub(crate) fn restore() {
    ask_for(Duration::ZERO);
}

/// See sched_setattr(2). If it is refused, the thread runs as it did.
#[allow(unsafe_code, reason = "neither rustix nor nix has this call")]
fn ask_for(slice: Duration) {
    let Ok(sched_nice) = rustix::process::getpriority_process(None) else { return };
    let wish = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the structure, which has the size that it says.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wish, 0) };
}
