//! How far a disk has got, for a node to tell its next run.

use std::{
    fmt::{self, Write as _},
    fs::File,
    io::{self, Write},
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use decant_core::ids::{DiskId, NodeId};

use crate::disk;

/// The most runs that are remembered. A log outlives so many of one replica only if it is stuck.
const MOST_RUNS: usize = 16;

/// A run of the node, and how many frames the disk had at its end, if it has ended.
type Run = (NodeId, Option<u64>);

/// It follows the store's syncs, and any thread may write it down as text.
#[derive(Debug, Clone)]
pub struct Bookmark {
    pub(crate) disk: DiskId,
    /// How many frames the disk had at the start, if it was sound, and how many it has now.
    pub(crate) found: Option<u64>,
    pub(crate) frames: Arc<AtomicU64>,
    pub(crate) runs: Vec<Run>,
    /// The file that is kept up with the syncs.
    pub(crate) copy: Arc<Mutex<Option<File>>>,
}

impl Bookmark {
    /// Begins the run `me`. Returns the earlier runs whose every sync the disk has, going by the
    /// text that the last one left.
    pub fn follow(&mut self, last: &str, me: NodeId) -> Vec<NodeId> {
        let earlier = self.vouch_for(last).unwrap_or_default();
        self.runs = [(me, None)].into_iter().chain(earlier.clone()).take(MOST_RUNS).collect();
        earlier.into_iter().map(|(run, _)| run).collect()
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
        copy.as_mut().map_or(Ok(()), |file| disk::overwrite(file, self.head().as_bytes()))
    }

    /// Its length never changes.
    fn head(&self) -> String {
        let mut head = String::with_capacity(33);
        let _ = write!(head, "{:016x} {:016x}", self.disk.0, self.frames.load(Relaxed));
        head
    }

    fn vouch_for(&self, last: &str) -> Option<Vec<Run>> {
        self.parse(last).filter(|runs| runs.iter().all(|(_, end)| self.found >= *end))
    }

    /// The runs of this text in which the disk got further than it is now.
    pub(crate) fn undone_runs(&self, text: &str) -> impl Iterator<Item = NodeId> {
        let runs = self.found.and(self.parse(text)).into_iter().flatten();
        runs.filter(|(_, end)| self.found < *end).map(|(run, _)| run)
    }

    /// The runs of a text that is about this disk, the newest first.
    fn parse(&self, text: &str) -> Option<Vec<Run>> {
        let number = |word: &str| u64::from_str_radix(word, 16).ok();
        let run = |word: &str| {
            let mut numbers = word.split(':').map(number);
            Some((NodeId(numbers.next()??), numbers.next().flatten()))
        };
        let mut words = text.split(' ');
        let (disk, frames) = (DiskId(number(words.next()?)?), number(words.next()?)?);
        let mut runs: Vec<_> = words.map(run).collect::<Option<_>>()?;
        runs.first_mut()?.1 = Some(frames);
        (disk == self.disk).then_some(runs)
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.head())?;
        self.runs.iter().try_for_each(|(NodeId(run), end)| match end {
            Some(end) => write!(f, " {run:x}:{end:x}"),
            None => write!(f, " {run:x}"),
        })
    }
}
