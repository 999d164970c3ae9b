//! The allocator.
//!
//! The first touch of a page is a fault, and a large snapshot takes a thousand of them while all
//! the node's players wait. So what is freed is kept for a while. `journal/stalls.md` has the
//! figures.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// One pool for all threads and sizes, from which any request may be cut. What has gone unused
/// for half a minute goes back to the system.
#[allow(unsafe_code, reason = "jemalloc finds its settings by this name")]
#[unsafe(export_name = "malloc_conf")]
static SETTINGS: &u8 = &c"narenas:1,oversize_threshold:0,lg_extent_max_active_fit:63,\
    dirty_decay_ms:30000,cache_oblivious:false"
    .to_bytes()[0];
