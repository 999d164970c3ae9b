//! Fetching memory into the processor's cache before it is needed.
//!
//! A node has far more channels and actors than its cache holds, so each message misses it dozens of times, and
//! each miss has to end before the address of the next is known. Those of *different* messages can overlap.
//! So the node goes through a few messages once for each link of their chains of pointers, and only then handles
//! them. Nothing here changes what a node does.

use std::hint::black_box;

pub(crate) use decant_data::cache::{NODE_LINES, prefetch, prefetch_at, prefetch_parts};

/// Has a value worked out that nobody needs, for the memory that this reads.
#[inline]
pub(crate) fn touch<T>(value: T) {
    black_box(value);
}
