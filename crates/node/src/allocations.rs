//! Counts the allocations of a debug build, so that a test can bound what a message costs.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static COUNT: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);

/// What the process has allocated. Only a debug build with jemalloc counts that.
#[derive(Debug, Clone, Copy)]
pub struct Allocations {
    /// A block that grows or shrinks counts again.
    pub count: u64,
    /// The sum of their sizes.
    pub bytes: u64,
}

impl Allocations {
    /// Since the process began.
    pub fn so_far() -> Self {
        Self { count: COUNT.load(Relaxed), bytes: BYTES.load(Relaxed) }
    }
}

#[cfg(all(feature = "jemalloc", target_os = "linux", debug_assertions))]
#[allow(unsafe_code, reason = "an allocator's trait is unsafe")]
mod counting {
    use std::alloc::{GlobalAlloc, Layout};

    use tikv_jemallocator::Jemalloc;

    use super::{BYTES, COUNT, Relaxed};

    #[global_allocator]
    static ALLOCATOR: Counting = Counting;

    struct Counting;

    fn count(bytes: usize) {
        COUNT.fetch_add(1, Relaxed);
        BYTES.fetch_add(bytes as u64, Relaxed);
    }

    // SAFETY: each call goes to jemalloc as it came.
    unsafe impl GlobalAlloc for Counting {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            count(layout.size());
            unsafe { Jemalloc.alloc(layout) }
        }

        unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
            count(layout.size());
            unsafe { Jemalloc.alloc_zeroed(layout) }
        }

        unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
            count(bytes);
            unsafe { Jemalloc.realloc(block, layout, bytes) }
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            unsafe { Jemalloc.dealloc(block, layout) }
        }
    }
}
