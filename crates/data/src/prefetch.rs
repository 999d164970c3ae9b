//! Asking for memory before it is needed.

const LINE_BYTES: usize = 64;
/// The processor notices a longer run by itself.
const MOST_BYTES: usize = 32 * LINE_BYTES;

/// Has the processor begin to load a value into its cache, without waiting for it.
///
/// Most of a turn's time beside its handler is spent waiting for memory, and many such loads take as long as one.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) =
        (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value).min(MOST_BYTES));
    for line in 0..bytes.div_ceil(LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * LINE_BYTES));
    }
    if bytes > align_of_val(value) {
        prefetch_line(start.wrapping_add(bytes - 1));
    }
}

#[inline(always)]
#[allow(
    unsafe_code,
    unused_variables,
    reason = "stable Rust has no safe or portable call for this"
)]
fn prefetch_line(address: *const u8) {
    // SAFETY: the instruction is only a hint, which changes nothing and can't fault at any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}
