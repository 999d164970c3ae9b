//! Torn writes, rot, and disks that refuse.

use std::process::Command;

use tempfile::{TempDir, tempdir};

use super::*;
use crate::{folder::BLOCK, frame};

const SIZE: usize = 10_000;

/// A closed store with `count` batches in one replica, each in a frame of its own.
fn written(count: u64) -> TempDir {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open(folder.path());
    assert!((FIRST..FIRST + count).all(|index| disk.write(1, index, SIZE)));
    folder
}

/// The file that holds a batch, its contents, and where the batch starts.
fn find(folder: &Path, index: u64) -> (PathBuf, Vec<u8>, usize) {
    let start = batch(segment(1), index, 32);
    let search = |file: PathBuf| {
        let contents = fs::read(&file).ok()?;
        let at = contents.windows(start.len()).position(|window| window == start)?;
        Some((file, contents, at))
    };
    files(folder).into_iter().find_map(search).unwrap()
}

fn flip(folder: &Path, index: u64) {
    let (file, mut contents, at) = find(folder, index);
    contents[at + SIZE / 2] ^= 1;
    fs::write(file, contents).unwrap();
}

fn holding(last: u64, damaged: bool) -> Inventory {
    Inventory { segments: vec![(segment(1), Index(last))], damaged, ..Inventory::default() }
}

#[test]
fn a_torn_last_write_is_dropped_and_is_not_damage() {
    // The counts put the last frame at the start of a file, and at each place after that.
    for count in 2..9 {
        for lost_blocks in 1..8 {
            let folder = written(count);
            let last = FIRST + count - 1;
            let (file, mut contents, at) = find(folder.path(), last);
            for block in (0..3).filter(|block| lost_blocks >> block & 1 == 1) {
                contents[(at / BLOCK + block) * BLOCK..][..512].fill(0);
            }
            fs::write(file, contents).unwrap();

            let mut disk = Disk::open(folder.path());
            assert_eq!(disk.inventory, holding(last - 1, false));
            assert!(disk.write(1, last, 5));
            drop(disk);
            assert_eq!(Disk::open(folder.path()).inventory, holding(last, false));
        }
    }
}

#[test]
fn a_flipped_bit_in_any_earlier_write_is_damage() {
    for index in FIRST + 1..FIRST + 13 {
        let folder = written(14);
        flip(folder.path(), index);
        let mut disk = Disk::open(folder.path());
        assert_eq!(disk.inventory, holding(index - 1, true));
        assert_eq!(disk.verify(1, FIRST), index);
    }
}

#[test]
fn damage_is_reported_at_every_start_until_the_copy_is_forgotten() {
    let folder = written(20);
    fs::remove_file(find(folder.path(), FIRST).0).unwrap();
    assert_eq!(Disk::open(folder.path()).inventory, holding(FIRST - 1, true));
    let disk = Disk::open(folder.path());
    assert_eq!(disk.inventory, holding(FIRST - 1, true));
    disk.store.submit(vec![DiskRequest::Forget(segment(1))]);
    drop(disk);
    assert_eq!(Disk::open(folder.path()).inventory, Inventory::default());
}

#[test]
fn a_bookmark_vouches_for_earlier_runs_only_while_the_disk_has_all_their_syncs() {
    let run = |folder: &Path, last: &str, number: u64| {
        let mut disk = Disk::open(folder);
        let mut bookmark = disk.store.bookmark();
        let earlier = bookmark.follow(last, NodeId(number));
        assert!(disk.write(number as u32, FIRST + number, SIZE));
        (Vec::from_iter(earlier.iter().map(|run| run.0)), bookmark.to_string())
    };
    let folder = tempdir().unwrap();
    let (none, first) = run(folder.path(), "", 1);
    let (_, second) = run(folder.path(), &first, 2);
    let (both, third) = run(folder.path(), &second, 3);
    assert_eq!((none, both), (vec![], vec![2, 1]));
    assert_eq!(run(written(20).path(), &third, 4).0, [0; 0], "it is another disk");

    // Without a bookmark, the loss of the last sync can't be told from a torn write.
    let start = batch(segment(3), FIRST + 3, 32);
    for file in files(folder.path()) {
        let mut contents = fs::read(&file).unwrap();
        if let Some(at) = contents.windows(start.len()).position(|window| window == start) {
            contents[at] ^= 1;
            fs::write(file, contents).unwrap();
        }
    }
    assert_eq!(run(folder.path(), &third, 4).0, [0; 0]);
}

#[test]
fn the_copy_of_a_bookmark_has_each_sync_by_the_time_that_it_is_reported() {
    let (folder, memory) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut disk, path) = (Disk::open(folder.path()), memory.path().join("copy"));
    let mut bookmark = disk.store.bookmark();
    bookmark.follow("", NodeId(7));
    bookmark.copy_to(fs::File::create(&path).unwrap()).unwrap();
    for index in FIRST..FIRST + 20 {
        let before = fs::read_to_string(&path).unwrap();
        assert!(disk.write(1, index, SIZE));
        let after = fs::read_to_string(&path).unwrap();
        assert!(after > before && after == bookmark.to_string(), "{before}, and then {after}");
    }
}

#[test]
fn a_disk_that_has_run_elsewhere_since_does_not_end_at_the_copy_of_its_bookmark() {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open(folder.path());
    assert!(disk.write(1, FIRST, SIZE));
    let bookmark = disk.store.bookmark();
    drop(disk);

    let (copy, mut elsewhere) = (bookmark.to_string(), Disk::open(folder.path()));
    assert!(elsewhere.store.bookmark().ends_at(&copy));
    assert!(elsewhere.write(2, FIRST, SIZE));
    drop(elsewhere);
    assert!(!Disk::open(folder.path()).store.bookmark().ends_at(&copy));
}

#[test]
fn a_folder_of_garbage_is_another_disk() {
    let folder = written(3);
    let id = Disk::open(folder.path()).id;
    files(folder.path()).iter().for_each(|file| fs::write(file, [0xAB; 50_000]).unwrap());
    let mut disk = Disk::open(folder.path());
    assert_eq!(
        disk.inventory,
        Inventory { segments: vec![], damaged: true, ..Inventory::default() }
    );
    assert!(disk.id != id && disk.write(1, 1, 10));
}

#[test]
fn a_page_ends_before_a_batch_that_has_rotted() {
    let folder = written(12);
    let mut disk = Disk::open(folder.path());
    flip(folder.path(), FIRST + 7);
    assert_eq!(disk.verify(1, FIRST), FIRST + 7);
    assert_eq!(disk.verify(1, FIRST + 8), FIRST + 12);
}

/// The kernel refuses to sync `/dev/null`, which so stands in for each file in turn.
#[test]
#[cfg(target_os = "linux")]
fn a_file_that_the_disk_refuses_at_one_start_costs_nothing_at_the_next() {
    let contents = |folder: &Path| {
        Vec::from_iter(files(folder).into_iter().map(|file| (fs::read(&file).unwrap(), file)))
    };
    for index in [FIRST, FIRST + 10, FIRST + 19] {
        let folder = written(20);
        let id = Disk::open(folder.path()).id;
        let (file, bytes, _) = find(folder.path(), index);
        fs::remove_file(&file).unwrap();
        std::os::unix::fs::symlink("/dev/null", &file).unwrap();
        let before = contents(folder.path());

        let mut disk = Disk::open(folder.path());
        disk.store.submit(vec![DiskRequest::Forget(segment(2))]);
        assert!(!disk.write(3, 1, 10) && disk.failures[0].contains("keep every file"));
        assert!(disk.inventory.unread && disk.verify(1, FIRST) <= index);
        drop(disk);
        assert!(contents(folder.path()) == before, "the folder has changed");

        fs::remove_file(&file).unwrap();
        fs::write(&file, bytes).unwrap();
        let mut disk = Disk::open(folder.path());
        assert_eq!((disk.id, &disk.inventory), (id, &holding(FIRST + 19, false)));
        assert_eq!(disk.verify(1, FIRST), FIRST + 20);
    }
}

#[test]
fn a_folder_that_an_operator_has_taken_its_newest_file_from_is_damaged_for_good() {
    let folder = written(20);
    let note = folder.path().join("damaged");
    fs::write(&note, "").unwrap();
    fs::remove_file(find(folder.path(), FIRST + 19).0).unwrap();

    for _ in 0..2 {
        let mut disk = Disk::open(folder.path());
        assert!(disk.inventory.damaged && !note.exists());
        assert!((FIRST + 1..FIRST + 20).contains(&disk.verify(1, FIRST)));
    }
}

#[test]
fn a_folder_that_lacks_any_one_file_is_damaged_though_nobody_has_said_so() {
    for index in FIRST..FIRST + 20 {
        let folder = written(20);
        fs::remove_file(find(folder.path(), index).0).unwrap();
        assert!(Disk::open(folder.path()).inventory.damaged, "without the file of batch {index}");
    }
}

#[test]
fn a_newest_file_that_was_cut_short_is_damage() {
    for (count, within_a_frame) in (1..14).flat_map(|count| [(count, 0), (count, 5000)]) {
        let folder = written(count);
        let (file, contents, at) = find(folder.path(), FIRST + count - 1);
        fs::write(file, &contents[..at / BLOCK * BLOCK + within_a_frame]).unwrap();
        assert!(Disk::open(folder.path()).inventory.damaged, "without batch {count}");
    }
}

#[test]
fn a_folder_whose_note_lacks_the_length_of_the_newest_file_opens_whole() {
    let (folder, old) = (written(20), tempdir().unwrap());
    for file in files(folder.path()) {
        fs::copy(&file, old.path().join(file.file_name().unwrap())).unwrap();
    }
    let (file, contents, at) = find(old.path(), FIRST + 19);
    fs::write(&file, &contents[..(at + SIZE).next_multiple_of(BLOCK)]).unwrap();
    let id: u32 = file.to_str().unwrap().rsplit('-').next().unwrap().parse().unwrap();
    fs::write(old.path().join(format!("newest-file-{id:x}")), "").unwrap();
    for _ in 0..2 {
        assert_eq!(Disk::open(old.path()).inventory, holding(FIRST + 19, false));
    }
}

#[test]
fn a_disk_that_is_behind_a_bookmark_names_its_runs_at_every_start() {
    let (folder, copy) = (written(3), tempdir().unwrap());
    for file in files(folder.path()) {
        fs::copy(&file, copy.path().join(file.file_name().unwrap())).unwrap();
    }
    let mut disk = Disk::open(folder.path());
    let mut bookmark = disk.store.bookmark();
    bookmark.follow("", NodeId(5));
    assert!(disk.write(2, FIRST, SIZE));
    drop(disk);
    let undone = |folder: &TempDir, texts: &[String]| {
        let mut runs = Disk::open(folder.path()).store.undone_runs(texts).unwrap();
        runs.sort();
        runs
    };
    let mut next = Disk::open(folder.path()).store.bookmark();
    next.follow(&bookmark.to_string(), NodeId(6));
    let texts = [next.to_string()];
    assert_eq!([undone(&folder, &texts), undone(&written(1), &texts)], [[], []]);
    assert_eq!([undone(&copy, &texts), undone(&copy, &[])], [[NodeId(5), NodeId(6)]; 2]);
}

#[test]
fn what_a_disk_has_witnessed_outlasts_its_files_until_it_is_forgotten() {
    let folder = tempdir().unwrap();
    let witness = |(writer, committed)| DiskRequest::Witness {
        writer: NodeId(writer),
        committed: Index(committed),
    };
    let mut disk = Disk::open(folder.path());
    disk.store.submit([(1, 10), (2, 20), (1, 11), (2, 0)].map(witness).into());
    assert!(disk.write(1, FIRST, SIZE));
    drop(disk);
    for _ in 0..2 {
        assert_eq!(Disk::open(folder.path()).inventory.witnessed, [(NodeId(1), Index(11))]);
    }
}

#[test]
fn a_folder_from_before_the_note_of_the_newest_file_opens_whole() {
    let (folder, old) = (written(20), tempdir().unwrap());
    for file in files(folder.path()) {
        fs::copy(&file, old.path().join(file.file_name().unwrap())).unwrap();
    }
    let disk = Disk::open(old.path());
    assert_eq!(disk.inventory, holding(FIRST + 19, false));
    assert_eq!(disk.id, Disk::open(folder.path()).id);
}

#[test]
fn a_disk_that_has_lost_frames_never_has_its_old_id_again() {
    let by_an_operator = |folder: &Path| fs::write(folder.join("damaged"), "").unwrap();
    let by_rot = |folder: &Path| flip(folder, FIRST + 1);
    for lose in [by_an_operator, by_rot] {
        let folder = tempdir().unwrap();
        let mut disk = Disk::open_with(folder.path(), WITHOUT_SPARES).unwrap();
        assert!((FIRST..FIRST + 3).all(|index| disk.write(1, index, SIZE)));
        assert_eq!(files(folder.path()).len(), 1);
        let old = disk.id;
        drop(disk);
        lose(folder.path());

        let mut disk = Disk::open(folder.path());
        disk.store.submit(vec![DiskRequest::Forget(segment(1))]);
        assert!(disk.write(2, FIRST, SIZE));
        let new = disk.id;
        drop(disk);
        let disk = Disk::open(folder.path());
        assert!(!disk.inventory.damaged && disk.id == new && new != old);
    }
}

/// The newest file begins with a list of all replicas, so none can have vanished from an older one.
#[test]
fn a_replica_that_has_rotted_in_an_older_file_is_damaged_though_nothing_of_it_is_left() {
    let folder = tempdir().unwrap();
    let mut disk = Disk::open_with(folder.path(), WITHOUT_SPARES).unwrap();
    assert!(disk.write(1, FIRST, SIZE));
    assert!((FIRST..FIRST + 8).all(|index| disk.write(2, index, SIZE)));
    assert_eq!(files(folder.path()).len(), 2);
    let id = disk.id;
    drop(disk);
    flip(folder.path(), FIRST);

    let whole = (segment(2), Index(FIRST + 7));
    for _ in 0..2 {
        let Disk { inventory, .. } = Disk::open(folder.path());
        assert!(inventory.damaged);
        assert_eq!(inventory.segments, [(segment(1), Index(FIRST - 1)), whole]);
    }
    Disk::open(folder.path()).store.submit(vec![DiskRequest::Forget(segment(1))]);
    let disk = Disk::open(folder.path());
    assert_eq!(disk.inventory, Inventory { segments: vec![whole], ..Inventory::default() });
    assert_eq!(disk.id, id);
}

#[test]
fn a_read_that_the_disk_refuses_is_no_empty_page() {
    let folder = written(3);
    let mut disk = Disk::open(folder.path());
    let (file, away) = (find(folder.path(), FIRST).0, folder.path().join("away"));
    fs::rename(&file, &away).unwrap();
    disk.store.submit(vec![read(1, FIRST, 100_000)]);
    disk.wait(|disk| disk.failed_reads + disk.pages.len() > 0);
    assert_eq!(disk.failed_reads, 1);
    fs::rename(&away, &file).unwrap();
    assert_eq!(disk.verify(1, FIRST), FIRST + 3);
}

#[test]
fn a_file_in_another_format_is_refused_and_left_alone() {
    let folder = written(1);
    let (file, mut contents, _) = find(folder.path(), FIRST);
    contents[20] = 200;
    // The first frame is empty, unless a spare file was ready in time for the batch.
    let length = u32::from_le_bytes(contents[16..20].try_into().unwrap());
    frame::seal(&mut contents[..length as usize]);
    fs::write(&file, &contents).unwrap();
    let opened = Disk::open_with(folder.path(), SMALL);
    assert!(matches!(opened, Err(OpenError::Version { found: 200, .. })), "{:?}", opened.err());
    assert!(fs::read(file).unwrap() == contents);
}

/// Writes until the disk fails, and checks what follows. Returns the first index that was refused.
fn write_until_failure(disk: &mut Disk, advice: &str, repair: impl FnOnce()) -> u64 {
    let refused = (FIRST..FIRST + 1000).find(|&index| !disk.write(1, index, SIZE)).unwrap();
    assert!(disk.failures[0].contains(advice), "{}", disk.failures[0]);
    repair();
    disk.store.submit(vec![append(1, refused + 1, 1), append(2, 1, 1)]);
    assert_eq!(disk.verify(1, FIRST), refused);
    assert_eq!(disk.failures.len(), 1);
    refused
}

#[test]
fn a_failure_is_reported_once_and_only_reads_go_on() {
    let folder = tempdir().unwrap();
    let (path, away) = (folder.path().join("data"), folder.path().join("away"));
    let mut disk = Disk::open(&path);
    fs::rename(&path, &away).unwrap();
    write_until_failure(&mut disk, "replace the disk", || fs::rename(&away, &path).unwrap());
}

#[test]
fn a_copy_that_is_forgotten_after_a_failure_frees_its_files_and_is_no_damage() {
    let folder = tempdir().unwrap();
    let (path, away) = (folder.path().join("data"), folder.path().join("away"));
    let mut disk = Disk::open(&path);
    // Batches of this size get files of their own, which are deleted rather than kept as spares.
    assert!((FIRST..FIRST + 4).all(|index| disk.write(9, index, 200_000)));
    assert!(disk.write(1, FIRST - 1, SIZE));
    fs::rename(&path, &away).unwrap();
    let refused = write_until_failure(&mut disk, "replace the disk", || {
        fs::rename(&away, &path).unwrap();
    });
    disk.store.submit(vec![DiskRequest::Forget(segment(9))]);
    let is_large = |file: &PathBuf| fs::metadata(file).is_ok_and(|it| it.len() >= 200_000);
    let began = std::time::Instant::now();
    while files(&path).iter().any(is_large) {
        assert!(began.elapsed() < PATIENCE, "the forgotten replica's files stay");
        std::thread::sleep(Duration::from_millis(10));
    }
    drop(disk);
    for _ in 0..2 {
        assert_eq!(Disk::open(&path).inventory, holding(refused - 1, false));
    }
    assert!(files(&path).iter().all(|file| !file.to_string_lossy().contains("forgotten")));
}

/// A file system of 1 MB.
struct Tiny(TempDir);

impl Tiny {
    fn mount() -> Option<Self> {
        let folder = tempdir().unwrap();
        let arguments = ["-t", "tmpfs", "-o", "size=1m", "tmpfs"];
        let output = Command::new("mount").args(arguments).arg(folder.path()).output().ok()?;
        output.status.success().then(|| Self(folder))
    }
}

impl Drop for Tiny {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.0.path()).status();
    }
}

#[test]
fn a_full_disk_keeps_what_it_synced_and_works_again_with_room() {
    let Some(tiny) = Tiny::mount() else {
        // The test runner would hide an `eprintln!`.
        let line = b"SKIPPED: mounting a small file system needs root\n";
        return std::io::Write::write_all(&mut std::io::stderr(), line).unwrap();
    };
    let (path, ballast) = (tiny.0.path().join("data"), tiny.0.path().join("ballast"));
    fs::write(&ballast, vec![1; 300_000]).unwrap();
    let mut disk = Disk::open(&path);
    let refused = write_until_failure(&mut disk, "free some space", || {
        fs::remove_file(&ballast).unwrap();
    });
    drop(disk);

    fs::write(&ballast, vec![1; 1 << 20]).unwrap_err();
    let mut still_full = Disk::open(&path);
    assert_eq!(still_full.inventory, holding(refused - 1, false));
    assert_eq!(still_full.verify(1, FIRST), refused);
    drop(still_full);

    fs::remove_file(&ballast).unwrap();
    let mut disk = Disk::open(&path);
    assert_eq!(disk.inventory, holding(refused - 1, false));
    assert!(disk.write(1, refused, SIZE));
}
