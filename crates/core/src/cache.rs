//! Fetching memory into the processor's cache before it is needed.
//!
//! A node has far more channels and actors than its cache holds, so each message misses it dozens of times, and
//! each miss has to end before the address of the next is known. Those of *different* messages can overlap.
//! So the node goes through a few messages once for each link of their chains of pointers, and only then handles
//! them. Nothing here changes what a node does.

use std::hint::black_box;

const LINE_BYTES: usize = 64;

/// Begins to fetch all of `value`, and doesn't wait for it.
#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
}

/// The same for `count` values at an address, which needn't be valid.
#[inline]
pub(crate) fn prefetch_at<T>(first: *const T, count: usize) {
    let (first, offset) = (first.cast::<i8>(), first.addr() % LINE_BYTES);
    for line in 0..(offset + count * size_of::<T>()).div_ceil(LINE_BYTES) {
        prefetch_line(first.wrapping_add(line * LINE_BYTES));
    }
}

/// Has a value worked out that nobody needs, for the memory that this reads.
#[inline]
pub(crate) fn touch<T>(value: T) {
    black_box(value);
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "stable Rust has no safe call for this")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every such processor has the instruction, and it is only a hint that no address makes fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

/// Elsewhere only the look-ups overlap.
#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
