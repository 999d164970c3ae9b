mod damage;
mod fuzz;
mod service;

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver},
    time::Duration,
};

use bytes::Bytes;
use decant_core::{
    api::disk::{DiskEvent, DiskRequest, Inventory, ReadId},
    ids::{DiskId, Index, NodeId, SegmentId},
};

use crate::{OpenError, Store, space::Limits};

/// Small enough for a test to go through many files.
const SMALL: Limits = Limits {
    file_bytes: 64 << 10,
    spare_files: 4,
    slack_bytes: 256 << 10,
    file_life: Duration::MAX,
    busy_fill_time: Duration::from_secs(60),
};
/// A frame goes to a spare file as soon as the janitor has made one. Without that, sizes alone say where it is.
const WITHOUT_SPARES: Limits = Limits { busy_fill_time: Duration::ZERO, ..SMALL };
const PATIENCE: Duration = Duration::from_secs(60);
const FIRST: u64 = 100;

fn segment(number: u32) -> SegmentId {
    SegmentId { writer: NodeId(7), number }
}

/// The contents of a batch follow from its name and size, so any batch can be checked.
fn batch(segment: SegmentId, index: u64, size: usize) -> Bytes {
    let mut batch = vec![0; size];
    fastrand::Rng::with_seed(u64::from(segment.number) << 32 | index).fill(&mut batch);
    batch.into()
}

fn append(number: u32, index: u64, size: usize) -> DiskRequest {
    let segment = segment(number);
    DiskRequest::Append { segment, index: Index(index), batch: batch(segment, index, size) }
}

fn read(number: u32, from: u64, max_bytes: usize) -> DiskRequest {
    DiskRequest::Read { id: ReadId(from), segment: segment(number), from: Index(from), max_bytes }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
    files.retain(|it| !it.file_name().unwrap().to_string_lossy().starts_with("newest-file-"));
    files.sort();
    files
}

/// An open store, with what it has reported.
struct Disk {
    store: Store,
    id: DiskId,
    inventory: Inventory,
    events: Receiver<DiskEvent>,
    synced: BTreeMap<SegmentId, Index>,
    pages: VecDeque<Vec<Bytes>>,
    failed_reads: usize,
    failures: Vec<String>,
}

impl Disk {
    fn open(folder: &Path) -> Self {
        Self::open_with(folder, SMALL).unwrap()
    }

    fn open_with(folder: &Path, limits: Limits) -> Result<Self, OpenError> {
        let (sender, events) = mpsc::channel();
        let on_event = Box::new(move |event| drop(sender.send(event)));
        let (store, id, inventory) = Store::open_with(folder, limits, on_event)?;
        let (synced, pages, failed_reads, failures) = Default::default();
        Ok(Self { store, id, inventory, events, synced, pages, failed_reads, failures })
    }

    fn wait(&mut self, done: impl Fn(&Self) -> bool) {
        while !done(self) {
            match self.events.recv_timeout(PATIENCE).expect("the store answers") {
                DiskEvent::Room(_) => {}
                DiskEvent::Synced(ends) => {
                    assert!(self.failures.is_empty(), "synced after a failure");
                    self.synced.extend(ends);
                }
                DiskEvent::Page(_, page) => self.pages.push_back(page),
                DiskEvent::ReadFailed(_) => self.failed_reads += 1,
                DiskEvent::Failed(why) => self.failures.push(why),
            }
        }
    }

    /// Appends one batch in a sync of its own. Returns false if the disk has failed.
    fn write(&mut self, number: u32, index: u64, size: usize) -> bool {
        self.store.submit(vec![append(number, index, size)]);
        let synced = |disk: &Self| disk.synced.get(&segment(number)) == Some(&Index(index));
        self.wait(|disk| synced(disk) || !disk.failures.is_empty());
        synced(self)
    }

    fn page(&mut self) -> Vec<Bytes> {
        self.wait(|disk| !disk.pages.is_empty());
        self.pages.pop_front().unwrap()
    }

    /// Reads a replica as far as it goes, checks each batch, and returns the index after the last.
    fn verify(&mut self, number: u32, mut next: u64) -> u64 {
        loop {
            self.store.submit(vec![read(number, next, 100_000)]);
            let page = self.page();
            if page.is_empty() {
                return next;
            }
            for found in page {
                assert!(found == batch(segment(number), next, found.len()), "batch {next} differs");
                next += 1;
            }
        }
    }
}
