//! The data folder and its files.

use std::{
    fmt,
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant, SystemTime},
};

use decant_core::ids::{DiskId, NodeId, SegmentId};

use crate::{OpenError, disk, recovery::new_disk};

/// Every write covers whole blocks, and no block is written again while it is needed. So a torn
/// write can't harm an earlier one.
pub(crate) const BLOCK: usize = 4096;
/// Large reads and writes are done in steps of this size, so that other syncs can run in between.
pub(crate) const STEP_BYTES: usize = 256 << 10;

/// An operator can make an empty file of this name, to say that the folder lacks something.
const DAMAGE_NOTE: &str = "damaged";
const LOSS_NOTE: &str = "lost-frames-";
const UNDONE_NOTE: &str = "went-back-in-run-";
/// Begins the name of an empty file, which ends with the blocks and the id of the newest file of the log, as the
/// halves of one number. That file says what the others must hold. Without it or its end, a folder would look
/// like a sound one that had not got as far.
const NEWEST_NOTE: &str = "newest-file-";

/// Names a file. It says nothing about the age of what is inside, because files are reused.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileId(pub(crate) u32);

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "log-{:06}", self.0)
    }
}

impl FileId {
    fn parse(name: &str) -> Option<Self> {
        let id = Self(name.strip_prefix("log-")?.parse().ok()?);
        (id.to_string() == name).then_some(id)
    }
}

/// A data folder that this process has locked. Other files in it are left alone.
pub(crate) struct Folder {
    path: PathBuf,
    lock: File,
}

impl Folder {
    pub(crate) fn lock(path: &Path) -> Result<Self, OpenError> {
        let refused = |source| OpenError::Io { path: path.into(), source };
        make_durably(path).map_err(refused)?;
        let lock = disk::open_lock(path).map_err(refused)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), lock }),
            Err(TryLockError::WouldBlock) => Err(OpenError::Locked(path.into())),
            Err(TryLockError::Error(error)) => Err(refused(error)),
        }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Every file of the store, with its size.
    pub(crate) fn open_all(&self) -> Result<Vec<(Arc<LogFile>, usize)>, OpenError> {
        let refused = |source| OpenError::Io { path: self.path.clone(), source };
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(refused)? {
            let entry = entry.map_err(refused)?;
            let Some(id) = entry.file_name().to_str().and_then(FileId::parse) else { continue };
            let refused = |source| OpenError::Io { path: entry.path(), source };
            let file = self.open(id, false).map_err(refused)?;
            let size = entry.metadata().map_err(refused)?.len() as usize;
            file.close();
            files.push((file, size / BLOCK * BLOCK));
        }
        Ok(files)
    }

    /// Makes an empty file whose name survives a loss of power.
    pub(crate) fn create(&self, id: FileId) -> io::Result<Arc<LogFile>> {
        let file = self.open(id, true)?;
        file.handle()?.sync_all()?;
        disk::sync_folder(&self.path)?;
        Ok(file)
    }

    pub(crate) fn delete(&self, id: FileId) -> io::Result<()> {
        // Its first frame was never written, and the disk has taken none since.
        if let Some(newest) = self.newest()?.filter(|(newest, _)| *newest == id) {
            fs::remove_file(self.note_of(newest))?;
            disk::sync_folder(&self.path)?;
        }
        fs::remove_file(self.path.join(id.to_string()))
    }

    /// Records that a replica is gone. The record is the name of an empty file, so that it can be
    /// written even on a full disk.
    pub(crate) fn note_forgotten(&self, segment: SegmentId) -> io::Result<()> {
        File::create(self.path.join(note_name(segment)))?.sync_all()?;
        disk::sync_folder(&self.path)
    }

    /// The replicas that have such a note.
    pub(crate) fn forgotten(&self) -> Result<Vec<SegmentId>, OpenError> {
        let refused = |source| OpenError::Io { path: self.path.clone(), source };
        let mut segments = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(refused)? {
            segments.extend(entry.map_err(refused)?.file_name().to_str().and_then(parse_note));
        }
        Ok(segments)
    }

    pub(crate) fn has_note_of_damage(&self) -> Result<bool, OpenError> {
        let path = self.path.join(DAMAGE_NOTE);
        path.try_exists().map_err(|source| OpenError::Io { path, source })
    }

    /// Changes the disk's id for good. A replica that began in a lost frame has left no trace that could
    /// be marked as damaged, so only the id can tell that it was here.
    pub(crate) fn note_loss(&self) -> io::Result<()> {
        File::create(self.path.join(format!("{LOSS_NOTE}{:016x}", new_disk().0)))?.sync_all()?;
        disk::sync_folder(&self.path)
    }

    /// The id that the cluster knows the disk by, given the one in its frames.
    pub(crate) fn id(&self, DiskId(id): DiskId) -> io::Result<DiskId> {
        Ok(DiskId(self.numbers_of(LOSS_NOTE)?.into_iter().fold(id, |id, loss| id ^ loss)))
    }

    pub(crate) fn note_undone(&self, run: NodeId) -> io::Result<()> {
        File::create(self.path.join(format!("{UNDONE_NOTE}{:016x}", run.0)))?.sync_all()?;
        disk::sync_folder(&self.path)
    }

    pub(crate) fn undone_runs(&self) -> io::Result<Vec<NodeId>> {
        Ok(self.numbers_of(UNDONE_NOTE)?.into_iter().map(NodeId).collect())
    }

    /// Records that this file is about to get the newest frames, up to so many `bytes`. It gets that length at
    /// once, as a hole, so that no torn write can leave it shorter.
    pub(crate) fn note_newest(&self, file: &LogFile, bytes: usize) -> io::Result<()> {
        let (handle, least) = (file.handle()?, bytes.next_multiple_of(BLOCK) as u64);
        let length = handle.metadata()?.len();
        if length < least {
            handle.set_len(least)?;
            handle.sync_all()?;
        }
        let note = self.note_of((file.id, length.max(least)));
        match self.newest()? {
            Some(last) => fs::rename(self.note_of(last), note)?,
            None => File::create(note)?.sync_all()?,
        }
        disk::sync_folder(&self.path)
    }

    pub(crate) fn lacks_any_of_its_newest_file(&self) -> io::Result<bool> {
        let Some((id, length)) = self.newest()? else { return Ok(false) };
        let path = self.path.join(id.to_string());
        Ok(!path.try_exists()? || fs::metadata(path)?.len() < length)
    }

    /// With its length.
    fn newest(&self) -> io::Result<Option<(FileId, u64)>> {
        let number = self.numbers_of(NEWEST_NOTE)?.into_iter().max_by_key(|it| *it as u32);
        Ok(number.map(|it| (FileId(it as u32), (it >> 32) * BLOCK as u64)))
    }

    fn note_of(&self, (newest, length): (FileId, u64)) -> PathBuf {
        let number = (length / BLOCK as u64) << 32 | u64::from(newest.0);
        self.path.join(format!("{NEWEST_NOTE}{number:x}"))
    }

    fn numbers_of(&self, note: &str) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            let digits = name.to_str().and_then(|it| it.strip_prefix(note));
            numbers.extend(digits.and_then(|it| u64::from_str_radix(it, 16).ok()));
        }
        Ok(numbers)
    }

    pub(crate) fn delete_notes(&self, forgotten: &[SegmentId]) -> io::Result<()> {
        let mut notes = Vec::from_iter(forgotten.iter().map(|&it| self.path.join(note_name(it))));
        notes.extend(Some(self.path.join(DAMAGE_NOTE)).filter(|it| it.exists()));
        if notes.is_empty() {
            return Ok(());
        }
        notes.iter().try_for_each(fs::remove_file)?;
        disk::sync_folder(&self.path)
    }

    fn open(&self, id: FileId, create: bool) -> io::Result<Arc<LogFile>> {
        let path = self.path.join(id.to_string());
        let handle = Mutex::new(Some(Arc::new(disk::open(&path, create)?)));
        // Where the file system doesn't keep that time, a file that was there counts as old.
        let known = fs::metadata(&path)?.created().unwrap_or(SystemTime::UNIX_EPOCH);
        let made = if create { SystemTime::now() } else { known };
        Ok(Arc::new(LogFile { id, path, made, opened: Instant::now(), handle }))
    }
}

impl Drop for Folder {
    /// Closing would not be enough: a child that is just being started shares the descriptor.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

fn note_name(SegmentId { writer, number }: SegmentId) -> String {
    format!("forgotten-{:016x}-{number}", writer.0)
}

fn parse_note(name: &str) -> Option<SegmentId> {
    let (writer, number) = name.strip_prefix("forgotten-")?.split_once('-')?;
    let writer = NodeId(u64::from_str_radix(writer, 16).ok()?);
    Some(SegmentId { writer, number: number.parse().ok()? }).filter(|&it| note_name(it) == name)
}

fn make_durably(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(disk::sync_folder)
}

/// One file. It is not reused while anyone but its [`Space`](crate::space::Space) holds it.
///
/// Only files that are being written stay open, so a long log takes no more descriptors than a
/// short one.
#[derive(Debug)]
pub(crate) struct LogFile {
    pub(crate) id: FileId,
    pub(crate) path: PathBuf,
    made: SystemTime,
    opened: Instant,
    handle: Mutex<Option<Arc<File>>>,
}

impl LogFile {
    /// The machine's clock may have been set back since the file was made. One from the future may be of any age.
    pub(crate) fn age(&self) -> Duration {
        self.made.elapsed().unwrap_or(Duration::MAX).max(self.opened.elapsed())
    }

    /// How much of its `length` takes room on the disk.
    pub(crate) fn without_its_hole(&self, length: usize) -> usize {
        let taken = self.handle().and_then(|it| fs4::fs_std::FileExt::allocated_size(&*it));
        taken.map_or(length, |bytes| length.min(bytes as usize / BLOCK * BLOCK))
    }

    /// Keeps the file open from now on. If that fails, each use tries by itself.
    pub(crate) fn keep_open(&self) {
        let handle = self.handle().ok();
        *self.kept_handle() = handle;
    }

    /// From now on each use opens the file for itself.
    pub(crate) fn close(&self) {
        *self.kept_handle() = None;
    }

    fn kept_handle(&self) -> MutexGuard<'_, Option<Arc<File>>> {
        self.handle.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn handle(&self) -> io::Result<Arc<File>> {
        let kept = self.kept_handle().clone();
        kept.map_or_else(|| disk::open(&self.path, false).map(Arc::new), Ok)
    }

    /// Returns once the blocks are durable. They must come from a [`Buffer`].
    pub(crate) fn write(&self, offset: usize, blocks: &[u8]) -> io::Result<()> {
        disk::write_at(&*self.handle()?, blocks, offset as u64)
    }

    /// Fills `blocks`, which must come from a [`Buffer`].
    pub(crate) fn read(&self, offset: usize, blocks: &mut [u8]) -> io::Result<()> {
        let handle = self.handle()?;
        let mut steps = blocks.chunks_mut(STEP_BYTES).zip((offset..).step_by(STEP_BYTES));
        steps.try_for_each(|(step, at)| disk::read_at(&handle, step, at as u64))
    }

    /// Makes durable what a process wrote just before it was killed.
    pub(crate) fn sync(&self) -> io::Result<()> {
        self.handle()?.sync_data()
    }
}

/// Memory that starts on a block boundary, as direct IO needs.
#[derive(Default)]
pub(crate) struct Buffer(Vec<u8>);

impl Buffer {
    /// Enough whole blocks for `bytes`, with whatever they held before.
    pub(crate) fn blocks(&mut self, bytes: usize) -> &mut [u8] {
        let length = bytes.next_multiple_of(BLOCK);
        if self.0.len() < length + BLOCK {
            self.0 = vec![0; length.next_power_of_two() + BLOCK];
        }
        let address = self.0.as_ptr().addr();
        &mut self.0[address.next_multiple_of(BLOCK) - address..][..length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_set_back_makes_no_file_younger() {
        let (second, day) = (Duration::from_secs(1), Duration::from_secs(86_400));
        let age = |made, opened| {
            let (id, path, handle) = Default::default();
            LogFile { id, path, made, opened, handle }.age()
        };
        assert!(age(SystemTime::now() + day, Instant::now()) >= day);
        assert!(age(SystemTime::now() - second, Instant::now() - second * 2) >= second * 2);
        assert!((second..day).contains(&age(SystemTime::now() - second * 2, Instant::now())));
    }
}
