//! Notices when a handler reads the system's clock.
//!
//! Running a turn twice can't show that: both runs see the same second, let alone the same day. So
//! the first turn of a test points the program's link to `clock_gettime` at a function that
//! counts the calls. A node never runs this.

#![allow(unsafe_code, reason = "it changes the program's table of linked functions")]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

type Read = unsafe extern "C" fn(libc::clockid_t, *mut libc::timespec) -> c_int;

/// The address of the C library's function.
static REAL: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static READS: Cell<u64> = const { Cell::new(0) };
}

/// Runs `code`, and says whether it read the time of day.
pub(super) fn is_read_by<T>(code: impl FnOnce() -> T) -> (T, bool) {
    static DIVERTED: Once = Once::new();
    // SAFETY: the name ends in a zero, and `divert` takes no data.
    DIVERTED.call_once(|| unsafe {
        REAL.store(libc::dlsym(libc::RTLD_DEFAULT, c"clock_gettime".as_ptr()) as usize, SeqCst);
        libc::dl_iterate_phdr(Some(divert), std::ptr::null_mut());
    });
    let before = READS.get();
    // A line of the log has a time, and that is no fault of the handler.
    let result = tracing::dispatcher::with_default(&tracing::Dispatch::none(), code);
    (result, READS.get() != before)
}

unsafe extern "C" fn read_and_count(clock: libc::clockid_t, time: *mut libc::timespec) -> c_int {
    // Allocators read the other clocks.
    READS.set(READS.get() + u64::from(clock == libc::CLOCK_REALTIME));
    // SAFETY: this is only linked in once `REAL` is set, and has the same contract.
    unsafe { std::mem::transmute::<usize, Read>(REAL.load(SeqCst))(clock, time) }
}

/// Rust links all functions at the start, and keeps their addresses in a read-only segment. The
/// program itself is the first object that the loader lists, so this asks for no other.
unsafe extern "C" fn divert(program: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
    let real = REAL.load(SeqCst);
    // SAFETY: the loader's headers describe mapped memory. A word is only written while its page is
    // writable, and atomically, since other threads may be calling through it.
    unsafe {
        let (program, page) = (&*program, libc::sysconf(libc::_SC_PAGESIZE) as usize);
        let headers = std::slice::from_raw_parts(program.dlpi_phdr, program.dlpi_phnum.into());
        for header in headers.iter().filter(|it| it.p_type == libc::PT_GNU_RELRO && real != 0) {
            let start = (program.dlpi_addr + header.p_vaddr) as usize;
            let words = start.div_ceil(size_of::<usize>())
                ..(start + header.p_memsz as usize) / size_of::<usize>();
            for address in words.map(|word| word * size_of::<usize>()) {
                let its_page = (address / page * page) as *mut c_void;
                if *(address as *const usize) == real
                    && libc::mprotect(its_page, page, libc::PROT_READ | libc::PROT_WRITE) == 0
                {
                    AtomicUsize::from_ptr(address as *mut usize)
                        .store(read_and_count as Read as usize, SeqCst);
                }
            }
        }
    }
    1
}
