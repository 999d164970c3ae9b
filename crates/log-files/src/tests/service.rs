//! A sound disk.

use std::{thread, time::Instant};

use tempfile::tempdir;

use super::*;

#[test]
fn synced_batches_and_the_disks_id_survive_restarts() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("not/yet/made");
    let id = Disk::open(&path).id;
    let sizes = [0, 1, 4000, 4096, 70_000, 3 << 20];
    for (index, size) in (FIRST..).zip(sizes) {
        let mut disk = Disk::open(&path);
        assert_eq!((disk.id, disk.inventory.damaged), (id, false));
        assert!(disk.write(1, index, size));
    }
    let mut disk = Disk::open(&path);
    assert_eq!(disk.inventory.segments, [(segment(1), Index(FIRST + 5))]);
    assert_eq!(disk.verify(1, FIRST), FIRST + 6);
    disk.store.submit(vec![read(1, FIRST, usize::MAX)]);
    assert_eq!(disk.page().iter().map(Bytes::len).collect::<Vec<_>>(), sizes);
    assert_ne!(Disk::open(tempdir().unwrap().path()).id, id);
}

#[test]
fn one_sync_serves_all_replicas() {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open_with(folder.path(), Limits::default()).unwrap();
    disk.store.submit((0..30).map(|n| append(n % 3, u64::from(1 + n / 3), 3000)).collect());
    // Each sync is reported by itself, so this waits for just one.
    disk.wait(|disk| !disk.synced.is_empty());
    assert_eq!(disk.synced, (0..3).map(|number| (segment(number), Index(10))).collect());
}

#[test]
fn a_read_sees_just_what_was_submitted_before_it() {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open(folder.path());
    disk.store.submit(vec![
        read(1, 5, 999),
        append(1, 5, 100),
        append(1, 6, 100),
        read(1, 5, 999),
        append(1, 7, 100),
        read(1, 5, 250),
        read(1, 6, 0),
        read(1, 4, 999),
        read(1, 8, 999),
        DiskRequest::Forget(segment(1)),
        read(1, 5, 999),
    ]);
    assert_eq!([(); 7].map(|()| disk.page().len()), [0, 2, 2, 1, 0, 0, 0]);
}

#[test]
fn a_page_of_a_quiet_log_takes_little_reading_among_a_busy_one() {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open_with(folder.path(), Limits::default()).unwrap();
    let round = |index| [append(1, index, 10), append(2, index, 100_000)];
    disk.store.submit((FIRST..FIRST + 200).flat_map(round).collect());
    disk.store.submit(vec![read(1, FIRST, 1 << 20)]);
    assert!((50..100).contains(&disk.page().len()));
    assert_eq!(disk.verify(1, FIRST), FIRST + 200);
}

#[test]
fn closing_finishes_the_queue_and_forgotten_replicas_stay_gone() {
    let folder = tempdir().unwrap();
    let disk = Disk::open(folder.path());
    disk.store.submit((0..400).map(|n| append(n % 2, u64::from(1 + n / 2), 9000)).collect());
    disk.store.submit(vec![DiskRequest::Forget(segment(0))]);
    drop(disk);
    let expected = Inventory { segments: vec![(segment(1), Index(200))], ..Inventory::default() };
    assert_eq!(Disk::open(folder.path()).inventory, expected);
}

#[test]
fn a_folder_serves_one_store_at_a_time() {
    let folder = tempdir().unwrap();
    let first = Disk::open(folder.path());
    assert!(matches!(Disk::open_with(folder.path(), SMALL), Err(OpenError::Locked(_))));
    drop(first);
    Disk::open(folder.path());
}

#[test]
fn an_append_out_of_order_is_never_acknowledged() {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open(folder.path());
    assert!(disk.write(1, 1, 10));
    assert!(!disk.write(1, 3, 10));
    drop(disk);
    assert_eq!(Disk::open(folder.path()).inventory.segments, [(segment(1), Index(1))]);
}

#[test]
fn a_quiet_log_does_not_keep_the_files_that_a_busy_one_filled() {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open(folder.path());
    for round in 0..300 {
        disk.store
            .submit(vec![append(round + 1, 1, 50_000), DiskRequest::Forget(segment(round + 1))]);
        assert!(disk.write(0, FIRST + u64::from(round), 20));
    }
    let size = |file: &PathBuf| fs::metadata(file).map_or(0, |metadata| metadata.len());
    let began = Instant::now();
    while files(folder.path()).iter().map(size).sum::<u64>() > 1 << 20 {
        assert!(began.elapsed() < PATIENCE, "15 MB were written, and 6 KB are needed");
        thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(disk.verify(0, FIRST), FIRST + 300);
    drop(disk);
    let mut disk = Disk::open(folder.path());
    assert!(!disk.inventory.damaged);
    assert_eq!(disk.verify(0, FIRST), FIRST + 300);
}

#[test]
fn a_replica_that_is_trimmed_stays_small_and_knows_its_checkpoint_after_a_restart() {
    let folder = tempdir().unwrap();
    let size = |file: &PathBuf| fs::metadata(file).map_or(0, |metadata| metadata.len());
    // The counts put the last trim at each place in a file.
    let mut next = FIRST;
    for count in 60..66 {
        let mut disk = Disk::open(folder.path());
        assert!((next..next + count).all(|index| disk.write(1, index, 10_000)));
        next += count;
        let checkpoint = Index(next - 3);
        disk.store.submit(vec![DiskRequest::Trim { segment: segment(1), checkpoint }]);
        assert_eq!(disk.verify(1, checkpoint.0 - 1), checkpoint.0 - 1);
        let began = Instant::now();
        while files(folder.path()).iter().map(size).sum::<u64>() > 650_000 {
            assert!(began.elapsed() < PATIENCE, "three batches are needed");
            thread::sleep(Duration::from_millis(10));
        }
        drop(disk);
        for _ in 0..2 {
            let mut disk = Disk::open(folder.path());
            assert_eq!(disk.inventory.checkpoints, [(segment(1), checkpoint)]);
            assert!(!disk.inventory.damaged && disk.verify(1, checkpoint.0) == next);
        }
    }
}

#[test]
fn a_folder_that_was_copied_while_in_use_opens() {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open(folder.path());
    assert!(disk.write(0, FIRST, 10));
    let id = disk.id;
    let busy = thread::spawn(move || {
        for step in 1..1500 {
            let number = 1 + step as u32 / 50;
            disk.store.submit(vec![append(number, FIRST + step % 50, 5000)]);
            if step % 50 == 0 {
                disk.store.submit(vec![DiskRequest::Forget(segment(number - 1))]);
            }
            assert!(disk.write(0, FIRST + step, 10));
        }
    });
    loop {
        let is_at_rest = busy.is_finished();
        let copy = tempdir().unwrap();
        for file in files(folder.path()) {
            // The file may have been deleted since it was listed.
            let _ = fs::copy(&file, copy.path().join(file.file_name().unwrap()));
        }
        let mut old = Disk::open(copy.path());
        // A copy can have a frame and lack the one before. It is then another disk, by a note and by nothing else.
        let note = files(copy.path()).into_iter().find_map(|file| {
            u64::from_str_radix(file.file_name()?.to_str()?.strip_prefix("lost-frames-")?, 16).ok()
        });
        assert!(note.is_none() || old.inventory.damaged);
        assert!(!is_at_rest || (old.id == id && note.is_none() && !old.inventory.damaged));
        assert!(old.id.0 == id.0 ^ note.unwrap_or(0) || old.inventory.segments.is_empty());
        if let Some(&(_, last)) = old.inventory.segments.first().filter(|it| it.0 == segment(0)) {
            assert!(old.verify(0, FIRST) == last.0 + 1 || old.inventory.damaged);
        }
        assert!(old.write(999, 1, 10));
        if is_at_rest {
            break busy.join().unwrap();
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_long_log_keeps_only_a_few_files_open() {
    let folder = tempdir().unwrap();
    let open_files = || {
        let targets = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let targets = targets.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
        targets.filter(|target| target.starts_with(folder.path())).count()
    };
    let mut disk = Disk::open(folder.path());
    (FIRST..FIRST + 100).for_each(|index| assert!(disk.write(1, index, 40_000)));
    assert!(files(folder.path()).len() > 50 && open_files() < 10, "{} are open", open_files());
    drop(disk);
    let mut disk = Disk::open(folder.path());
    assert_eq!(disk.verify(1, FIRST), FIRST + 100);
    assert!(open_files() < 10, "{} are open after a restart", open_files());
}

#[test]
fn an_idle_disk_zeroes_no_spare_file() {
    let folder = tempfile::tempdir().unwrap();
    // The first frame follows no pause, so it must be too little of its file to say how busy the disk is.
    let busy_fill_time = Duration::from_millis(100);
    let limits = Limits { file_bytes: 256 << 10, busy_fill_time, ..SMALL };
    let mut disk = Disk::open_with(folder.path(), limits).unwrap();
    for index in FIRST..FIRST + 62 {
        std::thread::sleep(Duration::from_millis(5));
        assert!(disk.write(1, index, 0));
    }
    assert_eq!(files(folder.path()).len(), 1);
}
