//! Noticing that a handler has read the system's clock.
//!
//! Running a handler twice reveals this only if the two runs keep different values, which they
//! rarely do if they round to seconds or days. So on Linux the call itself is detected.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

thread_local! {
    static WAS_READ: Cell<bool> = const { Cell::new(false) };
}

static IS_WATCHED: LazyLock<bool> = LazyLock::new(|| {
    #[cfg(all(target_os = "linux", feature = "linux"))]
    redirection::install();
    noticing(SystemTime::now).1
});

/// Runs `code`, and says whether it was seen to read the clock. Where that can't be seen, it first
/// lets the clock go on to another millisecond, so that the reading at least differs from the last.
pub(crate) fn watching<T>(code: impl FnOnce() -> T) -> (T, bool) {
    if !*IS_WATCHED {
        std::thread::sleep(Duration::from_millis(1));
    }
    // A handler may log, and the subscriber would read the clock for the line's timestamp.
    tracing::dispatcher::with_default(&tracing::Dispatch::none(), || noticing(code))
}

fn noticing<T>(code: impl FnOnce() -> T) -> (T, bool) {
    WAS_READ.set(false);
    (code(), WAS_READ.get())
}

/// Redirects this program's calls of `clock_gettime` through a function that records them.
///
/// A program calls the C library through a table of addresses, which the loader fills in and then
/// makes read-only. Changing that table once a test needs it leaves other tests alone, whereas a
/// symbol of our own would replace the function in every program that links this crate.
#[cfg(all(target_os = "linux", feature = "linux"))]
#[allow(unsafe_code, reason = "it changes the table through which the program calls libc")]
mod redirection {
    use std::ffi::{c_int, c_void};
    use std::sync::OnceLock;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::{ops::Range, ptr, slice};

    type ReadClock = unsafe extern "C" fn(libc::clockid_t, *mut libc::timespec) -> c_int;

    static ORIGINAL: OnceLock<ReadClock> = OnceLock::new();

    unsafe extern "C" fn read_clock(clock: libc::clockid_t, time: *mut libc::timespec) -> c_int {
        // These two are `SystemTime` and `Instant`. The allocator reads another.
        if matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_MONOTONIC) {
            super::WAS_READ.set(true);
        }
        // SAFETY: the caller meant these arguments for the original.
        unsafe { ORIGINAL.wait()(clock, time) }
    }

    /// Does nothing if the program has no such table, as when it is linked statically.
    pub(super) fn install() {
        let original = *ORIGINAL.get_or_init(|| libc::clock_gettime) as usize;
        let mut table = 0..0;
        // SAFETY: `find_table` takes its last argument for just such a range.
        unsafe { libc::dl_iterate_phdr(Some(find_table), (&raw mut table).cast()) };
        // SAFETY: this only asks for a number.
        let page = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        // The loader protects whole pages only, and leaves a last part of one writable.
        let (first, end) = (table.start / page * page, table.end / page * page);
        // SAFETY: these pages hold only the program's relocated constants, and stay readable.
        let protect = |how| unsafe { libc::mprotect(first as *mut c_void, end - first, how) };
        if table.is_empty() || protect(libc::PROT_READ | libc::PROT_WRITE) != 0 {
            return;
        }
        let word = size_of::<usize>();
        for address in (table.start.next_multiple_of(word)..=table.end - word).step_by(word) {
            // SAFETY: the word is aligned and writable. Other threads see one address or the
            // other, and both are functions of the same type.
            let entry = unsafe { AtomicUsize::from_ptr(ptr::with_exposed_provenance_mut(address)) };
            if entry.load(Relaxed) == original {
                entry.store(read_clock as ReadClock as usize, Relaxed);
            }
        }
        protect(libc::PROT_READ);
    }

    /// Notes where the table is, and stops at the first object, which is the program itself.
    unsafe extern "C" fn find_table(
        object: *mut libc::dl_phdr_info,
        _: usize,
        table: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader describes one of its objects, and `table` comes from `install`.
        let (object, table) = unsafe { (&*object, &mut *table.cast::<Range<usize>>()) };
        // SAFETY: the loader says that there are so many headers.
        let headers = unsafe { slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        if let Some(header) = headers.iter().find(|it| it.p_type == libc::PT_GNU_RELRO) {
            let start = (object.dlpi_addr + header.p_vaddr) as usize;
            *table = start..start + header.p_memsz as usize;
        }
        1
    }
}
