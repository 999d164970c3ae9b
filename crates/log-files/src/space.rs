//! Decides which file to write, and what to do with the others.
//!
//! A file is *spare*, then the *head*, then *filled*, and spare again once no replica needs it. The
//! batches of a quiet log could keep every file that a busy one has filled, so the emptiest file is
//! rewritten when too much is wasted.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, mpsc::Sender},
    time::{Duration, Instant},
};

use decant_core::api::disk::Room;

use crate::{
    catalog::Catalog,
    folder::{FileId, Folder, LogFile},
    janitor::Chore,
};

/// Filled files take at most this many times the size of their live batches, plus the slack.
const WASTE_FACTOR: usize = 4;
/// The logs leave twice the space that they take, but no more than this. A recovery writes a log
/// again before the old one goes, and the batches that are on their way need room too.
const LARGEST_RESERVE: u64 = 1 << 30;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Limits {
    pub(crate) file_bytes: usize,
    /// More spare files than this are deleted.
    pub(crate) spare_files: usize,
    /// Waste that is never worth a rewrite.
    pub(crate) slack_bytes: usize,
    /// An older file is not written again, so that what is no longer needed in it gets erased.
    pub(crate) file_life: Duration,
    /// A disk that takes longer to fill a file is idle. Zeroing a spare one would be most of its work, and come
    /// at the same moment on all nodes that have started together.
    pub(crate) busy_fill_time: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            file_bytes: 8 << 20,
            spare_files: 32,
            slack_bytes: 64 << 20,
            file_life: Duration::MAX,
            busy_fill_time: Duration::from_secs(60),
        }
    }
}

struct Slot {
    file: Arc<LogFile>,
    /// How much has been written at some time, and so is quick to write again.
    size: usize,
    /// Rewriting is tried once. What is left after that can't be read.
    rewritten: bool,
}

impl Slot {
    fn new(file: Arc<LogFile>, size: usize) -> Self {
        Self { file, size, rewritten: false }
    }
}

struct Head {
    slot: Slot,
    began: Instant,
    used: usize,
    spare_ordered: bool,
    is_too_old: bool,
}

pub(crate) struct Space {
    limits: Limits,
    head: Option<Head>,
    filled: BTreeMap<FileId, Slot>,
    spare: VecDeque<Slot>,
    last_id: FileId,
    janitor: Sender<Chore>,
    preparing: bool,
    rewriting: bool,
}

impl Space {
    pub(crate) fn new(
        limits: Limits,
        files: Vec<(Arc<LogFile>, usize)>,
        janitor: Sender<Chore>,
    ) -> Self {
        let sizes = files.into_iter().map(|(file, length)| (file.without_its_hole(length), file));
        let filled: BTreeMap<_, _> =
            sizes.map(|(size, file)| (file.id, Slot::new(file, size))).collect();
        Self {
            limits,
            head: None,
            last_id: filled.keys().next_back().copied().unwrap_or_default(),
            filled,
            spare: VecDeque::new(),
            janitor,
            preparing: false,
            rewriting: false,
        }
    }

    /// The file and offset for a frame of at most `bytes`. A file grows only if none is spare.
    pub(crate) fn place(
        &mut self,
        bytes: usize,
        folder: &Folder,
    ) -> io::Result<(Arc<LogFile>, usize)> {
        if let Some(head) = self.head.as_ref().filter(|head| !head.is_too_old) {
            let grows_to = if self.spare.is_empty() { self.limits.file_bytes } else { 0 };
            if head.used + bytes <= head.slot.size.max(grows_to) {
                return Ok((head.slot.file.clone(), head.used));
            }
        }
        let slot = match self.spare.pop_front() {
            Some(slot) => slot,
            None => Slot::new(folder.create(self.new_id())?, 0),
        };
        let file = slot.file.clone();
        if let Some(old) = self.head.replace(Head {
            slot,
            began: Instant::now(),
            used: 0,
            spare_ordered: false,
            is_too_old: false,
        }) {
            old.slot.file.close();
            self.filled.insert(old.slot.file.id, old.slot);
        }
        Ok((file, 0))
    }

    /// No file grows beyond this, but for its first frame.
    pub(crate) fn file_bytes(&self) -> usize {
        self.limits.file_bytes
    }

    /// A frame of `bytes` was written where [`Self::place`] said.
    pub(crate) fn wrote(&mut self, bytes: usize) {
        let head = self.head.as_mut().expect("a frame is placed before it is written");
        head.used += bytes;
        head.slot.size = head.slot.size.max(head.used);
        let share = head.used as f64 / self.limits.file_bytes as f64;
        let due = head.used >= (head.slot.size / 2).max(self.limits.file_bytes / 32)
            && head.began.elapsed() < self.limits.busy_fill_time.mul_f64(share);
        if due && self.spare.is_empty() && !self.preparing && !head.spare_ordered {
            (self.preparing, head.spare_ordered) = (true, true);
            let chore = Chore::Prepare(self.new_id(), self.limits.file_bytes);
            self.order(chore);
        }
    }

    /// The janitor has made a spare file, or failed to.
    pub(crate) fn prepared(&mut self, file: Option<Arc<LogFile>>) {
        self.preparing = false;
        self.spare.extend(file.map(|file| Slot::new(file, self.limits.file_bytes)));
    }

    /// The janitor has handed over all that it could read of a file.
    pub(crate) fn rewritten(&mut self) {
        self.rewriting = false;
    }

    /// Frees the filled files that nobody needs, except `keep`.
    pub(crate) fn reclaim(&mut self, catalog: &Catalog, keep: Option<FileId>) {
        let unneeded = |&id: &FileId, slot: &mut Slot| {
            catalog.needed_bytes(id) == 0 && Arc::strong_count(&slot.file) == 1 && Some(id) != keep
        };
        for (id, slot) in self.filled.extract_if(.., unneeded).collect::<Vec<_>>() {
            let usual = self.limits.file_bytes / 2..=self.limits.file_bytes * 2;
            if usual.contains(&slot.size)
                && self.spare.len() < self.limits.spare_files
                && slot.file.age() < self.limits.file_life
            {
                slot.file.keep_open();
                self.spare.push_back(Slot::new(slot.file, slot.size));
            } else {
                drop(slot);
                self.order(Chore::Delete(id));
            }
        }
    }

    /// How often [`Self::retire_old_files`] should be called.
    pub(crate) fn retirement_gap(&self) -> Duration {
        (self.limits.file_life / 8).min(Duration::from_secs(60))
    }

    /// Deletes the spare files that are too old. Returns whether the head is, so that the next frame
    /// begins another file.
    pub(crate) fn retire_old_files(&mut self) -> bool {
        let life = self.limits.file_life;
        let spare = std::mem::take(&mut self.spare).into_iter();
        let (old, young): (VecDeque<_>, _) = spare.partition(|slot| slot.file.age() >= life);
        self.spare = young;
        old.into_iter().map(|slot| slot.file.id).for_each(|id| self.order(Chore::Delete(id)));
        self.head.as_mut().is_some_and(|head| {
            head.is_too_old = head.slot.file.age() >= life;
            head.is_too_old
        })
    }

    /// How much room there is, if the file system has `available` bytes.
    pub(crate) fn room(&self, available: u64) -> Room {
        let (head_size, head_used) =
            self.head.as_ref().map_or((0, 0), |it| (it.slot.size, it.used));
        let used = head_used + self.filled.values().map(|slot| slot.size).sum::<usize>();
        let spare = head_size - head_used + self.spare.iter().map(|slot| slot.size).sum::<usize>();
        let reserve = LARGEST_RESERVE.min(2 * used as u64);
        Room::of(available.saturating_add(spare as u64), reserve)
    }

    /// Has the emptiest file rewritten, if the filled ones waste too much. A disk that is short of
    /// room affords no waste: the empty batches of logs that stand still would fill it.
    pub(crate) fn compact(&mut self, catalog: &Catalog, room: Room) {
        let size: usize = self.filled.values().map(|slot| slot.size).sum();
        let needed: usize = self.filled.keys().map(|&id| catalog.needed_bytes(id)).sum();
        let is_affordable = size <= needed * WASTE_FACTOR + self.limits.slack_bytes;
        if self.rewriting || (is_affordable && room == Room::Ample) {
            return;
        }
        let needed = |slot: &Slot| catalog.needed_bytes(slot.file.id);
        let sparse = |slot: &Slot| !slot.rewritten && needed(slot) * WASTE_FACTOR < slot.size;
        let candidates = self.filled.values_mut().filter(|slot| sparse(slot));
        if let Some(slot) = candidates.min_by_key(|slot| needed(slot)) {
            (self.rewriting, slot.rewritten) = (true, true);
            let chore = Chore::Rewrite(slot.file.clone(), catalog.within(slot.file.id));
            self.order(chore);
        }
    }

    /// A file that holds needed batches.
    pub(crate) fn file(&self, id: FileId) -> Arc<LogFile> {
        let head = self.head.as_ref().map(|head| &head.slot).filter(|slot| slot.file.id == id);
        head.or_else(|| self.filled.get(&id)).expect("needed files are kept").file.clone()
    }

    fn new_id(&mut self) -> FileId {
        self.last_id.0 += 1;
        self.last_id
    }

    fn order(&self, chore: Chore) {
        // The janitor is gone only when the store is closing.
        let _ = self.janitor.send(chore);
    }
}
