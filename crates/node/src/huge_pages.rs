//! Moving a busy node's code and heap into huge pages, in the background.
//!
//! Most of a message's CPU time is the first touch of some code, connection, session or actor. With small pages,
//! each of those also walks the page tables, and on a virtual machine the host's too. But if the allocator
//! asked for huge pages, any thread could wait many milliseconds for a fault on one, and small nodes would
//! swell. So this thread has the kernel *collapse* those stretches that are nearly full anyway.
//! `journal/huge-pages.md` has the figures.

#![allow(unsafe_code, reason = "no crate has safe calls for this advice on pages")]

use std::{fs, io, ptr, thread, time::Duration};

use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};

use crate::tuning::huge_pages::{
    BETWEEN_COLLAPSES, CPU_PER_LOOK, LEAST_RESIDENT, LOOK_GAP, LOOKS_PER_TRY, LOOKS_WHILE_WHOLE,
    REST_PER_WORK,
};

/// Their size wherever small pages have 4 KB.
const HUGE_BYTES: usize = 2 << 20;
const SMALL_PAGES: usize = 512;
/// Linux has it since 6.1, but not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;

// Code gets huge pages only if it is aligned to them, in its file and in memory. One such section sees to both.
#[cfg(not(debug_assertions))]
std::arch::global_asm!(r#".pushsection .text.huge,"axR""#, ".p2align 21", ".byte 0", ".popsection");

/// Starts the thread, which runs for as long as the process, unless the system is set to give no huge pages. A debug
/// build has none either, since its code is several times as large.
pub(crate) fn start() -> io::Result<()> {
    let mode = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if mode.is_ok_and(|it| !it.contains("[never]"))
        && rustix::param::page_size() * SMALL_PAGES == HUGE_BYTES
        && !cfg!(debug_assertions)
    {
        thread::Builder::new().name("huge-pages".into()).spawn(run)?;
    }
    Ok(())
}

/// A stretch is left alone at its first look, since it may be a passing buffer. It is tried again now and then: the
/// kernel may have refused, and the allocator splits a huge page whenever it gives a part back. A try interrupts
/// other cores even if it has nothing to do, so a stretch that has shown no hole since its collapse gets few.
fn run() {
    let (mut stretches, mut look_at) = (FxHashMap::default(), CPU_PER_LOOK);
    loop {
        thread::sleep(LOOK_GAP);
        if cpu_time(ClockId::ProcessCPUTime) < look_at {
            continue;
        }
        stretches = look(&stretches);
        for (&start, looks) in stretches.iter_mut().filter(|(_, looks)| **looks == 0) {
            let before = cpu_time(ClockId::ThreadCPUTime);
            *looks = if collapse(start).is_ok() { LOOKS_WHILE_WHOLE } else { LOOKS_PER_TRY };
            let took = cpu_time(ClockId::ThreadCPUTime).saturating_sub(before);
            thread::sleep(BETWEEN_COLLAPSES.max(took * REST_PER_WORK));
        }
        look_at = cpu_time(ClockId::ProcessCPUTime) + CPU_PER_LOOK;
    }
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// The stretches that are nearly full now, by their addresses. Each has the number of looks until its next try.
fn look(before: &FxHashMap<usize, u8>) -> FxHashMap<usize, u8> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let count_down = |start| {
        let resident = resident_pages(start);
        let most = if resident < SMALL_PAGES { LOOKS_PER_TRY } else { LOOKS_WHILE_WHOLE };
        let looks = before.get(&start).map_or(1, |looks| most.min(looks.saturating_sub(1)));
        (resident as f64 >= SMALL_PAGES as f64 * LEAST_RESIDENT).then_some((start, looks))
    };
    stretches_of(&maps).filter_map(count_down).collect()
}

/// Where a huge page would fit in code, or in private memory that has no name. See proc_pid_maps(5).
fn stretches_of(maps: &str) -> impl Iterator<Item = usize> {
    let stretches = |line: &str| {
        let ([range, "rw-p", _, _, _] | [range, "r-xp", ..]) =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
        Some(start?.div_ceil(HUGE_BYTES)..end? / HUGE_BYTES)
    };
    maps.lines().filter_map(stretches).flatten().map(|number| number * HUGE_BYTES)
}

fn resident_pages(start: usize) -> usize {
    let (start, mut pages) = (ptr::without_provenance_mut(start), [0_u8; SMALL_PAGES]);
    // SAFETY: the kernel checks the range, and writes only a byte for each of its small pages.
    let is_mapped = unsafe { libc::mincore(start, HUGE_BYTES, pages.as_mut_ptr()) } == 0;
    pages.iter().filter(|flags| is_mapped && *flags & 1 == 1).count()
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
        assert_eq!(Vec::from_iter(stretches_of(maps)), [0x20_0000, 0x40_0000, 0x120_0000]);
    }

    #[test]
    fn a_full_stretch_is_due_at_its_second_look_and_keeps_its_bytes_in_a_collapse() {
        if rustix::param::page_size() * SMALL_PAGES != HUGE_BYTES {
            return;
        }
        let memory = Vec::from_iter((0..2 * HUGE_BYTES).map(|it| (it % 251) as u8));
        let start = memory.as_ptr().addr().next_multiple_of(HUGE_BYTES);
        let first = look(&FxHashMap::default());
        assert_eq!((first[&start], look(&first)[&start]), (1, 0));
        // Not every kernel can.
        let _ = collapse(start);
        assert!(memory.iter().enumerate().all(|(at, byte)| usize::from(*byte) == at % 251));
        assert_eq!(resident_pages(0), 0);
    }
}
