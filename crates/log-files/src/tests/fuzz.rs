//! Recovery from folders that were changed at random. `DECANT_FUZZ_SECONDS` makes it run longer.

use std::time::Instant;

use fastrand::Rng;
use tempfile::{TempDir, tempdir, tempdir_in};

use super::*;
use crate::{folder::BLOCK, frame};

const HISTORIES: u64 = 20;
const CASES_FOR_EACH: u64 = 100;

/// In memory if possible, because no case depends on a real sync.
fn scratch() -> TempDir {
    tempdir_in("/dev/shm").or_else(|_| tempdir()).unwrap()
}

/// The files that a random run of appends, forgets and restarts left, and what they hold.
fn history(rng: &mut Rng) -> (Vec<Vec<u8>>, Inventory) {
    let folder = scratch();
    let mut disk = Disk::open(folder.path());
    let mut replicas = [(0, FIRST), (1, FIRST), (2, FIRST)];
    for _ in 0..rng.usize(1..200) {
        let (number, next) = &mut replicas[rng.usize(..3).min(rng.usize(..3))];
        match rng.u8(..50) {
            0 => {
                drop(disk);
                disk = Disk::open(folder.path());
            }
            1..=3 => {
                disk.store.submit(vec![DiskRequest::Forget(segment(*number))]);
                (*number, *next) = (*number + 3, FIRST);
            }
            _ => {
                assert!(disk.write(*number, *next, rng.usize(..9000)));
                *next += 1;
            }
        }
    }
    drop(disk);
    // This start writes one more frame, so that no batch is in the last.
    let inventory = Disk::open(folder.path()).inventory;
    replicas.sort_unstable();
    let begun = replicas.iter().filter(|(_, next)| *next > FIRST);
    let replicas = begun.map(|&(number, next)| (segment(number), Index(next - 1))).collect();
    assert_eq!(inventory, Inventory { segments: replicas, ..Inventory::default() });
    (files(folder.path()).iter().map(|file| fs::read(file).unwrap()).collect(), inventory)
}

/// Changes the files as a disk or an operator might.
fn mutate(files: &mut Vec<Vec<u8>>, rng: &mut Rng) {
    let other = files[rng.usize(..files.len())].clone();
    let at = rng.usize(..files.len());
    let file = &mut files[at];
    if file.len() < BLOCK || other.len() < BLOCK {
        return;
    }
    let block = rng.usize(..file.len() / BLOCK) * BLOCK;
    match rng.u8(..8) {
        0 => file[block + rng.usize(..BLOCK)] ^= 1 << rng.u8(..8),
        1 => file[block + rng.usize(..80)] ^= 1 << rng.u8(..8),
        2 => file[block..][..BLOCK].fill(0),
        3 => rng.fill(&mut file[block..]),
        4 => file.truncate(block + rng.usize(..BLOCK)),
        5 => file.clear(),
        6 => {
            let from = rng.usize(..other.len() / BLOCK) * BLOCK;
            file[block..][..BLOCK].copy_from_slice(&other[from..][..BLOCK]);
        }
        _ => files.push(other),
    }
}

/// Changes a frame's header or first records and mends its checksum, to get at the code behind it.
fn forge(files: &mut [Vec<u8>], rng: &mut Rng) {
    let file = &mut files[rng.usize(..files.len())];
    let starts = (0..file.len()).step_by(BLOCK).filter(|&at| frame::parse(file, at).is_ok());
    let Some(start) = rng.choice(starts.collect::<Vec<_>>()) else { return };
    let length = u32::from_le_bytes(file[start + 16..][..4].try_into().unwrap()) as usize;
    let frame = &mut file[start..][..length];
    let from = rng.usize(24..length.min(120));
    let byte = if rng.bool() { 0xFF } else { rng.u8(..) };
    frame[from..length.min(from + rng.usize(1..10))].fill(byte);
    frame::seal(frame);
}

fn open(files: &[Vec<u8>]) -> (Disk, TempDir) {
    let folder = scratch();
    for (number, contents) in files.iter().enumerate() {
        fs::write(folder.path().join(format!("log-{number:06}")), contents).unwrap();
    }
    (Disk::open(folder.path()), folder)
}

/// The highest number of a frame that is whole.
fn newest_frame(files: &[Vec<u8>]) -> Option<u64> {
    let frames = files.iter().flat_map(|file| {
        (0..file.len() / BLOCK).filter_map(|block| frame::parse(file, block * BLOCK).ok())
    });
    frames.map(|frame| frame.header.number).max()
}

/// Returns whether damage was reported.
fn check(original: &[Vec<u8>], truth: &Inventory, rng: &mut Rng) -> bool {
    let mut files = original.to_vec();
    if rng.u8(..4) == 0 {
        forge(&mut files, rng);
        let (mut disk, _folder) = open(&files);
        assert!(disk.write(u32::MAX, 1, 10));
        return disk.inventory.damaged;
    }
    (0..rng.usize(1..4)).for_each(|_| mutate(&mut files, rng));
    let (mut disk, _folder) = open(&files);
    let found = disk.inventory.clone();
    // A disk that lost its newest frames can't be told from an old one.
    if newest_frame(&files) == newest_frame(original) {
        assert!(found.damaged || found == *truth, "silent loss: {found:?}, not {truth:?}");
    }
    for &(replica, last) in &found.segments {
        let end = disk.verify(replica.number, FIRST);
        assert!(end == last.0 + 1 || (found.damaged && end == FIRST), "{replica:?} ends at {end}");
    }
    assert!(disk.write(u32::MAX, 1, 10));
    found.damaged
}

#[test]
fn recovery_never_panics_invents_a_batch_or_hides_a_loss() {
    let seconds = std::env::var("DECANT_FUZZ_SECONDS").map_or(0, |text| text.parse().unwrap());
    let began = Instant::now();
    let (mut cases, mut damaged) = (0, 0);
    for seed in (0..).take_while(|&seed| seed < HISTORIES || began.elapsed().as_secs() < seconds) {
        let mut rng = Rng::with_seed(seed);
        let (files, truth) = history(&mut rng);
        for case in 0..CASES_FOR_EACH {
            let check = std::panic::AssertUnwindSafe(|| check(&files, &truth, &mut rng));
            let reported = std::panic::catch_unwind(check);
            damaged += u64::from(reported.unwrap_or_else(|_| panic!("seed {seed}, case {case}")));
            cases += 1;
        }
    }
    println!("recovered {cases} changed folders; {damaged} reported damage");
    assert!(damaged > 0 && damaged < cases);
}
