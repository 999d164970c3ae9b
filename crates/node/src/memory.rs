//! The allocator, and a reserve of memory that is ready to use.
//!
//! The first touch of a page is a fault, and a large snapshot takes a thousand of them while all the
//! node's players wait. So the allocator keeps what is freed for a while, and a thread of its own touches fresh
//! memory ahead of need. `journal/stalls.md` has the figures, and why the pages are not huge.

use std::{fs, hint::black_box, io, iter, mem, ops::Range, thread, time::Duration};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// One pool for all threads and sizes, from which any request may be cut. What has gone unused
/// for minutes goes back to the system.
#[allow(unsafe_code, reason = "jemalloc finds its settings by this name")]
#[unsafe(export_name = "malloc_conf")]
static SETTINGS: &u8 = &c"narenas:1,oversize_threshold:0,lg_extent_max_active_fit:63,\
    dirty_decay_ms:300000,cache_oblivious:false"
    .to_bytes()[0];

/// The reserve is a sixteenth of the process's memory, up to this.
const LARGEST_RESERVE: usize = 16 << 20;
/// A process that is too small for this much has none. Many such on one machine paid more than they gained.
const LEAST_RESERVE: usize = 10 << 20;
const FAST_GROWTH: usize = 4 << 20;
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
const LOOKS_BETWEEN_TOUCHES: u64 = 20;

/// Starts the thread, which runs for as long as the process.
pub fn keep_reserve() -> io::Result<()> {
    let keep = || {
        // Where cores are short, players need them more than a reserve.
        let _ = rustix::process::setpriority_process(None, 19);
        let mut touched = 0..0;
        let mut before = 0;
        for (look, used) in (0u64..).zip(iter::from_fn(resident_bytes)) {
            // The allocator may have given the reserve back meanwhile.
            if look.is_multiple_of(LOOKS_BETWEEN_TOUCHES) {
                touched = 0..0;
            }
            top_up((used / 16).min(LARGEST_RESERVE), &mut touched);
            let is_growing = used > mem::replace(&mut before, used) + FAST_GROWTH;
            thread::sleep(if is_growing { BETWEEN_LOOKS / 10 } else { BETWEEN_LOOKS });
        }
    };
    thread::Builder::new().name("memory".into()).spawn(keep).map(drop)
}

fn resident_bytes() -> Option<usize> {
    let text = fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = text.split(' ').skip(1).map(|field| field.parse::<usize>().ok());
    let (resident, shared) = (pages.next()??, pages.next()??);
    Some(resident.saturating_sub(shared) * rustix::param::page_size())
}

/// While the pool has a block of this size, that is what we get, and touching it costs no fault.
/// Otherwise we get fresh memory, and the others go on with what is left meanwhile.
fn top_up(bytes: usize, touched: &mut Range<usize>) {
    if bytes < LEAST_RESERVE {
        return;
    }
    let mut block = Vec::<u8>::with_capacity(bytes);
    let here = block.as_ptr().addr()..block.as_ptr().addr() + bytes;
    if here.start < touched.start || here.end > touched.end {
        *touched = here;
        let pages = block.spare_capacity_mut().iter_mut().step_by(rustix::param::page_size());
        pages.for_each(|byte| _ = black_box(byte.write(0)));
    }
}
