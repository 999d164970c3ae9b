//! The allocator.
//!
//! The first touch of a page is a fault, and a large snapshot takes a thousand of them while all
//! the node's players wait. So what is freed is kept for a while. `journal/stalls.md` has the
//! figures.

use std::{ffi::CStr, ptr::null_mut};

/// A debug build reaches it through [`allocations`](crate::allocations).
#[cfg(not(debug_assertions))]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// One pool for all threads and sizes, from which any request may be cut. What has gone unused
/// for half a minute goes back to the system. Threads cache only small blocks, or those that write
/// to sockets would each keep megabytes of buffers. They cache many of the smallest, since a turn may copy and
/// free hundreds of texts. A cache is trimmed after each 4 MB of its thread's allocations. By default that happens
/// every 10 ms, and a light node then gives back the blocks that its next commit needs.
#[allow(unsafe_code, reason = "jemalloc finds its settings by this name")]
#[unsafe(export_name = "malloc_conf")]
static SETTINGS: &u8 = &c"narenas:1,oversize_threshold:0,lg_extent_max_active_fit:63,\
    dirty_decay_ms:30000,cache_oblivious:false,tcache_max:4096,tcache_gc_incr_bytes:4194304,\
    tcache_ncached_max:1-64:1024|4097-32768:3"
    .to_bytes()[0];

/// Gives this thread a cache of its own, or frees it. A cache takes about 50 KB at the least.
pub(crate) fn set_thread_cache(is_on: bool) {
    switch(c"thread.tcache.enabled", is_on);
}

/// Starts the thread that gives unused pages back, unless it runs already. Otherwise that falls to whichever
/// thread frees memory, for milliseconds at a time. It has the capabilities of the calling thread.
pub(crate) fn purge_in_the_background() {
    switch(c"background_thread", true);
}

/// Gives all unused pages back at once.
#[allow(unsafe_code, reason = "jemalloc's crates have no safe call for this")]
pub(crate) fn purge_now() {
    let name = c"arena.0.purge".as_ptr();
    // SAFETY: the name ends with a zero, and that call takes and returns no value.
    unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
}

#[allow(unsafe_code, reason = "jemalloc's crates have no safe call for this")]
fn switch(name: &CStr, mut is_on: bool) {
    let (name, new) = (name.as_ptr(), (&raw mut is_on).cast());
    // SAFETY: the name ends with a zero, jemalloc checks the value's size, and the old value isn't asked for.
    unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), new, size_of::<bool>()) };
}

/// Has this thread's cache keep a few larger blocks too. A turn that changes a `Bytes` copies it and frees the old
/// one. The next turn then needs no lock for its copy, and gets memory that the processor has just read.
#[allow(unsafe_code, reason = "jemalloc's crates have no safe call for this")]
pub(crate) fn cache_blocks_upto(mut bytes: usize) {
    let (name, new) = (c"thread.tcache.max".as_ptr(), (&raw mut bytes).cast());
    // SAFETY: the name ends with a zero, that setting is a `usize`, and the old value isn't asked for.
    unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), new, size_of::<usize>()) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[allow(unsafe_code, reason = "jemalloc's crates have no safe call for this")]
    fn most_cached_blocks(mut bytes: usize) -> usize {
        let (mut count, mut size) = (0_usize, size_of::<usize>());
        let name = c"thread.tcache.ncached_max.read_sizeclass".as_ptr();
        let (old, new) = ((&raw mut count).cast(), (&raw mut bytes).cast());
        // SAFETY: the name ends with a zero, and both values have the size that is given.
        let error = unsafe { tikv_jemalloc_sys::mallctl(name, old, &raw mut size, new, size) };
        assert_eq!(error, 0);
        count
    }

    #[test]
    fn a_thread_caches_a_few_large_blocks_once_it_asks_to() {
        let cached = || [64, 8 << 10, 32 << 10].map(most_cached_blocks);
        set_thread_cache(false);
        set_thread_cache(true);
        assert_eq!(cached(), [1024, 0, 0]);
        cache_blocks_upto(32 << 10);
        assert_eq!(cached(), [1024, 3, 3]);
    }
}
