//! Moving a busy node's code and heap into huge pages, in the background.
//!
//! Most of a message's CPU time is the first touch of some code, connection, session or actor. With small pages,
//! each of those also walks the page tables, and on a virtual machine the host's too. But if the allocator
//! asked for huge pages, any thread could wait many milliseconds for a fault on one, and small nodes would
//! swell. So this thread has the kernel *collapse* those stretches that are nearly full anyway.
//! `journal/huge-pages.md` has the figures.

#![allow(unsafe_code, reason = "no crate has safe calls for this advice on pages")]

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    ptr, thread,
    time::Duration,
};

use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};

use crate::resident;
use crate::tuning::huge_pages::{
    BETWEEN_COLLAPSES, CPU_PER_LOOK, LEAST_RESIDENT, LOOK_GAP, LOOKS_PER_TRY, LOOKS_WHILE_WHOLE,
    REST_PER_WORK,
};

/// Their size wherever small pages have 4 KB.
const HUGE_BYTES: usize = 2 << 20;
const SMALL_PAGES: usize = 512;
/// The bits of a page's entry which say that it is present, and mapped only here.
const OWN_PAGE: u64 = 1 << 63 | 1 << 56;
/// Linux has it since 6.1, but not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;

// Code gets huge pages only if it is aligned to them, in its file and in memory. One such section sees to both.
#[cfg(not(debug_assertions))]
std::arch::global_asm!(r#".pushsection .text.huge,"axR""#, ".p2align 21", ".byte 0", ".popsection");

/// Starts the thread, which runs for as long as the process, unless the system is set to give no huge pages. A debug
/// build has none either, since its code is several times as large.
pub(crate) fn start(memory_bytes: u64) -> io::Result<()> {
    let mode = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if mode.is_ok_and(|it| !it.contains("[never]"))
        && rustix::param::page_size() * SMALL_PAGES == HUGE_BYTES
        && !cfg!(debug_assertions)
    {
        thread::Builder::new().name("huge-pages".into()).spawn(move || run(memory_bytes))?;
    }
    Ok(())
}

/// A stretch is left alone at its first look, since it may be a passing buffer. It is tried again now and then: the
/// kernel may have refused, and the allocator splits a huge page whenever it gives a part back. A try interrupts
/// other cores even if it has nothing to do, so a stretch that has shown no hole since its collapse gets few.
fn run(memory_bytes: u64) {
    let (mut stretches, mut look_at) = (FxHashMap::default(), CPU_PER_LOOK);
    loop {
        thread::sleep(LOOK_GAP);
        if cpu_time(ClockId::ProcessCPUTime) < look_at {
            continue;
        }
        stretches = look(&stretches);
        for (&stretch, looks) in stretches.iter_mut().filter(|(_, looks)| **looks == 0) {
            let before = cpu_time(ClockId::ThreadCPUTime);
            // The look may be minutes old by now.
            let used = stretch.used_pages(page_map().as_ref());
            let is_done = is_worth_it(used, resident::is_near(memory_bytes))
                && collapse(stretch.start).is_ok();
            *looks = if is_done { LOOKS_WHILE_WHOLE } else { LOOKS_PER_TRY };
            let took = cpu_time(ClockId::ThreadCPUTime).saturating_sub(before);
            thread::sleep(BETWEEN_COLLAPSES.max(took * REST_PER_WORK));
        }
        look_at = cpu_time(ClockId::ProcessCPUTime) + CPU_PER_LOOK;
    }
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// A collapse turns a stretch's unused pages into memory, and a node near its limit has none to spare.
fn is_worth_it(used_pages: usize, is_near_the_limit: bool) -> bool {
    let least = if is_near_the_limit { 1.0 } else { LEAST_RESIDENT };
    used_pages as f64 >= SMALL_PAGES as f64 * least
}

/// The stretches that are nearly full now. Each has the number of looks until its next try.
fn look(before: &FxHashMap<Stretch, u8>) -> FxHashMap<Stretch, u8> {
    let (maps, pages) = (fs::read_to_string("/proc/self/maps").unwrap_or_default(), page_map());
    let count_down = |stretch: Stretch| {
        let used = stretch.used_pages(pages.as_ref());
        let most = if used < SMALL_PAGES { LOOKS_PER_TRY } else { LOOKS_WHILE_WHOLE };
        let looks = before.get(&stretch).map_or(1, |looks| most.min(looks.saturating_sub(1)));
        is_worth_it(used, false).then_some((stretch, looks))
    };
    stretches_of(&maps).filter_map(count_down).collect()
}

/// A place where a huge page would fit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Stretch {
    start: usize,
    is_code: bool,
}

impl Stretch {
    /// Code counts whole, since the system can take it back. Of the heap, only pages that are the process's own
    /// count: one that was merely read is present too, as the zeros that all share. See proc_pid_pagemap(5).
    fn used_pages(self, page_map: Option<&File>) -> usize {
        if self.is_code {
            return SMALL_PAGES;
        }
        let mut entries = [[0; size_of::<u64>()]; SMALL_PAGES];
        let offset = self.start / HUGE_BYTES * size_of_val(&entries);
        let read = page_map.map(|it| it.read_exact_at(entries.as_flattened_mut(), offset as u64));
        let is_own = |entry: &&[u8; 8]| u64::from_ne_bytes(**entry) & OWN_PAGE == OWN_PAGE;
        read.and_then(Result::ok).map_or(0, |()| entries.iter().filter(is_own).count())
    }
}

fn page_map() -> Option<File> {
    File::open("/proc/self/pagemap").ok()
}

/// Those in code, and in private memory that has no name. See proc_pid_maps(5).
fn stretches_of(maps: &str) -> impl Iterator<Item = Stretch> {
    let stretches = |line: &str| {
        let (range, is_code) = match Vec::from_iter(line.split_whitespace())[..] {
            [range, "rw-p", _, _, _] => (range, false),
            [range, "r-xp", ..] => (range, true),
            _ => return None,
        };
        let (start, end) = range.split_once('-')?;
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
        let numbers = start?.div_ceil(HUGE_BYTES)..end? / HUGE_BYTES;
        Some(numbers.map(move |number| Stretch { start: number * HUGE_BYTES, is_code }))
    };
    maps.lines().filter_map(stretches).flatten()
}

/// A thread that touches the stretch waits while the kernel copies it, for under a millisecond. A virtual machine's
/// host may first have to back the huge page, which would make that wait ten times as long. So this thread touches
/// one and frees it, and the kernel hands out the page that was freed last.
fn collapse(start: usize) -> io::Result<()> {
    let (bytes, access) = (2 * HUGE_BYTES, libc::PROT_READ | libc::PROT_WRITE);
    let private = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: the mapping is new, nobody else knows of it, and the byte is within it.
    unsafe {
        let mapping = libc::mmap(ptr::null_mut(), bytes, access, private, -1, 0);
        if mapping != libc::MAP_FAILED {
            libc::madvise(mapping, bytes, libc::MADV_HUGEPAGE);
            mapping.cast::<u8>().add(HUGE_BYTES).write_volatile(0);
            libc::munmap(mapping, bytes);
        }
    }
    // SAFETY: the kernel checks the range, and this advice changes no byte that a thread can read.
    match unsafe { libc::madvise(ptr::without_provenance_mut(start), HUGE_BYTES, MADV_COLLAPSE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_stretches_of_code_and_of_nameless_private_memory_count() {
        let maps = "00100000-00700000 rw-p 00000000 00:00 0 \n\
                    00800000-00c00000 rw-p 00000000 fe:00 17 /a file\n\
                    00c00000-01000000 ---p 00000000 00:00 0\n\
                    01000000-01100000 rw-p 00000000 00:00 0\n\
                    01200000-01500000 r-xp 00200000 fe:00 18 /a game\n\
                    02000000-02400000 rw-p 00000000 00:00 0 [stack]\n";
        let found = Vec::from_iter(stretches_of(maps).map(|it| (it.start, it.is_code)));
        assert_eq!(found, [(0x20_0000, false), (0x40_0000, false), (0x120_0000, true)]);
    }

    #[test]
    fn a_full_stretch_is_due_at_its_second_look_and_keeps_its_bytes_in_a_collapse() {
        if rustix::param::page_size() * SMALL_PAGES != HUGE_BYTES {
            return;
        }
        let memory = Vec::from_iter((0..2 * HUGE_BYTES).map(|it| (it % 251) as u8));
        let start = memory.as_ptr().addr().next_multiple_of(HUGE_BYTES);
        let first = look(&FxHashMap::default());
        let stretch = Stretch { start, is_code: false };
        assert_eq!((first[&stretch], look(&first)[&stretch]), (1, 0));
        // Not every kernel can.
        let _ = collapse(start);
        assert!(memory.iter().enumerate().all(|(at, byte)| usize::from(*byte) == at % 251));
    }

    #[test]
    fn zeros_that_were_only_read_are_not_in_use() {
        if rustix::param::page_size() * SMALL_PAGES != HUGE_BYTES {
            return;
        }
        let (bytes, access) = (2 * HUGE_BYTES, libc::PROT_READ | libc::PROT_WRITE);
        let private = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // SAFETY: the mapping is new, is never unmapped, and nobody else knows of it.
        let zeros = unsafe {
            let mapping = libc::mmap(ptr::null_mut(), bytes, access, private, -1, 0);
            assert_ne!(mapping, libc::MAP_FAILED);
            std::slice::from_raw_parts(mapping.cast::<u8>(), bytes)
        };
        assert!(std::hint::black_box(zeros).iter().all(|byte| *byte == 0));
        let start = zeros.as_ptr().addr().next_multiple_of(HUGE_BYTES);
        assert!(!look(&FxHashMap::default()).contains_key(&Stretch { start, is_code: false }));
    }

    #[test]
    fn near_the_limit_only_a_collapse_that_adds_nothing_is_made() {
        assert!(is_worth_it(SMALL_PAGES - 1, false) && is_worth_it(SMALL_PAGES, true));
        assert!(!is_worth_it(SMALL_PAGES - 1, true));
    }
}
