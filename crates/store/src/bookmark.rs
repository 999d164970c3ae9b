//! How far a disk has got, for a node to tell its next run.

use std::{
    fmt,
    fs::File,
    io::{self, Seek, Write},
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use decant_core::ids::{DiskId, NodeId};

/// The most runs that are remembered. A log outlives so many of one replica only if it is stuck.
const MOST_RUNS: usize = 16;

/// It follows the store's syncs, and any thread may write it down as text.
#[derive(Debug, Clone)]
pub struct Bookmark {
    pub(crate) disk: DiskId,
    /// How many frames the disk had at the start, if it was sound, and how many it has now.
    pub(crate) found: Option<u64>,
    pub(crate) frames: Arc<AtomicU64>,
    pub(crate) runs: Vec<NodeId>,
    /// The file that is kept up with the syncs.
    pub(crate) copy: Arc<Mutex<Option<File>>>,
}

impl Bookmark {
    /// Begins the run `me`. Returns the earlier runs whose every sync the disk has, going by the
    /// text that the last one left.
    pub fn follow(&mut self, last: &str, me: NodeId) -> Vec<NodeId> {
        let earlier = self.vouch_for(last).unwrap_or_default();
        self.runs = [me].into_iter().chain(earlier.clone()).take(MOST_RUNS).collect();
        earlier
    }

    /// Whether the disk is just where a [copy](Self::copy_to) left off, or at the sync that was then under
    /// way. One that is further on has had a run that the copy knows nothing of, and may have gone
    /// back before that.
    pub fn ends_at(&self, copy: &str) -> bool {
        let frames = copy.split(' ').nth(1).and_then(|it| u64::from_str_radix(it, 16).ok());
        self.found.zip(frames).is_some_and(|(found, frames)| found.wrapping_sub(frames) <= 1)
    }

    /// Writes the text into an empty file, and again before each sync is reported. So the file vouches
    /// for the disk even if the process is killed. It must end with the machine's memory, since it is
    /// never synced.
    pub fn copy_to(&self, mut file: File) -> io::Result<()> {
        let mut copy = self.copy.lock().unwrap_or_else(PoisonError::into_inner);
        file.write_all(self.to_string().as_bytes())?;
        *copy = Some(file);
        Ok(())
    }

    /// If this fails, the sync must not be reported.
    pub(crate) fn advance(&self, frames: u64) -> io::Result<()> {
        let mut copy = self.copy.lock().unwrap_or_else(PoisonError::into_inner);
        self.frames.store(frames, Relaxed);
        let Some(file) = copy.as_mut() else { return Ok(()) };
        file.rewind()?;
        file.write_all(self.head().as_bytes())
    }

    /// Its length never changes.
    fn head(&self) -> String {
        format!("{:016x} {:016x}", self.disk.0, self.frames.load(Relaxed))
    }

    fn vouch_for(&self, last: &str) -> Option<Vec<NodeId>> {
        let (frames, runs) = self.parse(last)?;
        (self.found? >= frames).then_some(runs)
    }

    /// The run that left this text, if the disk had then got further than it is now.
    pub(crate) fn undone_run(&self, text: &str) -> Option<NodeId> {
        let (frames, runs) = self.parse(text)?;
        (self.found? < frames).then_some(*runs.first()?)
    }

    /// The frames and runs of a text that is about this disk.
    fn parse(&self, text: &str) -> Option<(u64, Vec<NodeId>)> {
        let mut numbers = text.split(' ').map(|number| u64::from_str_radix(number, 16).ok());
        let (disk, frames) = (DiskId(numbers.next()??), numbers.next()??);
        let runs: Option<_> = numbers.map(|number| number.map(NodeId)).collect();
        (disk == self.disk).then_some((frames, runs?))
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.head())?;
        self.runs.iter().try_for_each(|run| write!(f, " {:x}", run.0))
    }
}
