//! Fetching memory into the processor's cache before it is needed.
//!
//! Most of a turn's time beside its handler is spent waiting for memory, and many fetches that overlap take little longer than
//! one. Nothing here changes what a program does.

use std::ptr;

const LINE_BYTES: usize = 64;
/// The processor notices a longer run by itself.
const MOST_BYTES: usize = 32 * LINE_BYTES;
/// Enough cache lines for most nodes of a `BTreeMap`.
pub const NODE_LINES: usize = 5;
/// A word counts as a pointer if it differs from its own address in no more than these low bits.
const HEAP_BITS: u32 = 40;

/// Begins to fetch `value`, and doesn't wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(ptr::from_ref(value).cast::<u8>(), size_of_val(value).min(MOST_BYTES));
}

/// The same for `count` values at an address, which needn't be valid.
#[inline]
pub fn prefetch_at<T>(first: *const T, count: usize) {
    let (first, offset) = (first.cast::<u8>(), first.addr() % LINE_BYTES);
    for line in 0..(offset + count * size_of::<T>()).div_ceil(LINE_BYTES) {
        processor::prefetch(first.wrapping_add(line * LINE_BYTES));
    }
}

/// Reads a value on the heap, and begins to fetch the first `lines` cache lines of all that it points to.
///
/// It guesses which of its words are pointers, so it also reaches what a type keeps private, such as the root of a
/// `BTreeMap`. A wrong guess costs only time.
#[inline]
pub fn prefetch_parts<T: ?Sized>(value: &T, lines: usize) {
    let own_address = ptr::from_ref(value).addr();
    processor::for_each_word(value, |word| {
        if (word ^ own_address).checked_shr(HEAP_BITS) == Some(0) {
            let part = ptr::without_provenance::<u8>(word);
            (0..lines).for_each(|line| processor::prefetch(part.wrapping_add(line * LINE_BYTES)));
        }
    });
}

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
#[allow(unsafe_code, reason = "stable Rust has no safe call for either")]
mod processor {
    use std::arch::asm;

    #[inline(always)]
    pub(super) fn prefetch(address: *const u8) {
        // SAFETY: the instruction is only a hint, which changes nothing and which no address makes fault.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
            #[cfg(target_arch = "aarch64")]
            asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
    }

    #[inline(always)]
    pub(super) fn for_each_word<T: ?Sized>(value: &T, mut see: impl FnMut(usize)) {
        let first = std::ptr::from_ref(value).cast::<usize>();
        for index in 0..size_of_val(value).min(super::MOST_BYTES) / size_of::<usize>() {
            let (address, word): (_, usize);
            address = first.wrapping_add(index);
            // SAFETY: the word lies within `value`. It may be padding, which Rust must not read, and for which the
            // processor gives some number.
            unsafe {
                #[cfg(target_arch = "x86_64")]
                asm!("mov {}, [{}]", lateout(reg) word, in(reg) address, options(nostack, readonly, preserves_flags));
                #[cfg(target_arch = "aarch64")]
                asm!("ldr {}, [{}]", lateout(reg) word, in(reg) address, options(nostack, readonly, preserves_flags));
            }
            see(word);
        }
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
mod processor {
    pub(super) fn prefetch(_: *const u8) {}

    pub(super) fn for_each_word<T: ?Sized>(_: &T, _: impl FnMut(usize)) {}
}
