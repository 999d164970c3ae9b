//! Takes requests in order. All that has queued up becomes one frame, and so one sync.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, Sender},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use decant_core::{
    api::disk::{DiskEvent, DiskRequest, Room},
    ids::{DiskId, Index, SegmentId},
};

use crate::{
    Shared,
    catalog::{Catalog, Place},
    folder::{Buffer, FileId, LogFile},
    frame::{Builder, HEADER_BYTES, Header, RECORD_BYTES, Record},
    reader::Read,
    recovery::Found,
    space::Space,
};

/// A frame takes no more once it has this much, so that a backlog is acknowledged as it goes.
const FRAME_BYTES: usize = 1 << 20;
/// The disk's room is measured after this much writing, or this much time.
const MEASURE_AFTER: (usize, Duration) = (256 << 10, Duration::from_millis(100));

pub(crate) enum Input {
    Requests(Vec<DiskRequest>),
    /// From the janitor: a spare file, unless it couldn't make one.
    Prepared(Option<Arc<LogFile>>),
    /// From the janitor: old batches to write again.
    Rewrite(Vec<(SegmentId, Index, Bytes)>),
    /// From the janitor: that was all of the file.
    Rewritten,
    Close,
}

enum Task {
    Request(DiskRequest),
    Rewrite(SegmentId, Index, Bytes),
}

impl Task {
    /// What the task writes.
    fn record(&self) -> Option<(Record, &[u8])> {
        match *self {
            Self::Request(DiskRequest::Append { segment, index, ref batch }) => {
                Some((Record::Append { segment, index, length: batch.len() }, batch))
            }
            Self::Rewrite(segment, index, ref batch) => {
                Some((Record::Rewrite { segment, index, length: batch.len() }, batch))
            }
            Self::Request(DiskRequest::Forget(segment)) => Some((Record::Forget(segment), &[])),
            Self::Request(DiskRequest::Trim { segment, checkpoint }) => {
                Some((Record::Trim(segment, checkpoint), &[]))
            }
            Self::Request(DiskRequest::Witness { writer, committed }) => {
                Some((Record::Witness(writer, committed), &[]))
            }
            Self::Request(DiskRequest::Read { .. }) => None,
        }
    }

    fn bytes(&self) -> usize {
        self.record().map_or(0, |(_, batch)| RECORD_BYTES + batch.len())
    }
}

pub(crate) struct Writer {
    shared: Arc<Shared>,
    reader: Sender<Read>,
    disk: DiskId,
    next_frame: u64,
    /// The file with the newest synced list of replicas.
    newest: Option<FileId>,
    catalog: Catalog,
    space: Space,
    buffer: Buffer,
    /// Whether a file may have become free or wasteful.
    untidy: bool,
    /// After one failure the kernel may have dropped what it couldn't write, and yet report success
    /// for the next sync. So there is no next sync.
    failed: bool,
    /// Whether a file couldn't be read at the start. Then the catalog can't tell which files are
    /// needed, so nothing in the folder is changed.
    is_unread: bool,
    /// The room that was last reported, when it was measured, and what was written since.
    room: Room,
    measured_at: Instant,
    unmeasured_bytes: usize,
}

impl Writer {
    /// Begins a new file, which makes the disk's id and any damage durable. The end of the last
    /// file is left alone, because it may be torn.
    pub(crate) fn start(
        shared: Arc<Shared>,
        found: Found,
        space: Space,
        reader: Sender<Read>,
    ) -> Self {
        let Found { disk, next_frame, newest, catalog, forgotten, refusal, .. } = found;
        let mut writer = Self {
            shared,
            reader,
            disk,
            next_frame,
            newest,
            catalog,
            space,
            buffer: Buffer::default(),
            untidy: true,
            failed: false,
            is_unread: refusal.is_some(),
            room: Room::Ample,
            measured_at: Instant::now(),
            unmeasured_bytes: MEASURE_AFTER.0,
        };
        if let Some(why) = refusal {
            writer.fail(format!("{why}; keep every file, mend the disk, then restart the node"));
            return writer;
        }
        writer.space.reclaim(&writer.catalog, newest);
        writer.write(&[]);
        // The list of replicas that was just written says the same as the notes.
        if !writer.failed && writer.shared.folder.delete_notes(&forgotten).is_err() {
            let folder = writer.shared.folder.path().display();
            writer
                .fail(format!("can't delete files in {folder}; mend that, then restart the node"));
        }
        writer.tidy();
        writer
    }

    pub(crate) fn run(mut self, inputs: &Receiver<Input>) {
        let mut queue = VecDeque::new();
        let mut group = Vec::new();
        let (mut open, mut last_retirement) = (true, Instant::now());
        while open || !queue.is_empty() {
            let gap = self.space.retirement_gap();
            if last_retirement.elapsed() >= gap {
                last_retirement = Instant::now();
                self.retire_old_files();
            }
            let awaited = match queue.is_empty().then(|| inputs.recv_timeout(gap)) {
                Some(Err(RecvTimeoutError::Timeout)) => continue,
                awaited => awaited.map(|input| input.unwrap_or(Input::Close)),
            };
            for input in awaited.into_iter().chain(inputs.try_iter()) {
                open &= self.accept(input, &mut queue);
            }
            let mut bytes = 0;
            while bytes < FRAME_BYTES
                && let Some(task) = queue.pop_front()
            {
                bytes += task.bytes();
                group.push(task);
            }
            let places = if bytes > 0 && !self.failed { self.write(&group) } else { Vec::new() };
            self.finish(group.drain(..), places);
            self.tidy();
            self.shared.wait.end();
        }
    }

    /// An idle disk must begin a new file too, or its last one would never be free.
    fn retire_old_files(&mut self) {
        if self.space.retire_old_files() && !self.failed {
            self.write(&[]);
        }
        self.untidy = true;
        self.tidy();
    }

    /// Returns false if the store is closing.
    fn accept(&mut self, input: Input, queue: &mut VecDeque<Task>) -> bool {
        match input {
            Input::Requests(requests) => queue.extend(requests.into_iter().map(Task::Request)),
            Input::Prepared(file) => {
                self.space.prepared(file);
                self.untidy = true;
            }
            Input::Rewrite(batches) => {
                let task = |(segment, index, batch)| Task::Rewrite(segment, index, batch);
                queue.extend(batches.into_iter().map(task));
            }
            Input::Rewritten => {
                self.space.rewritten();
                self.untidy = true;
            }
            Input::Close => return false,
        }
        true
    }

    /// Syncs one frame. Returns a place for each task, or none at all if the disk failed.
    fn write(&mut self, group: &[Task]) -> Vec<Place> {
        self.try_write(group).unwrap_or_else(|error| {
            let advice = match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => "free some space",
                _ => "repair or replace the disk",
            };
            let folder = self.shared.folder.path().display();
            self.fail(format!("can't write to {folder}: {error}; {advice}, then restart the node"));
            Vec::new()
        })
    }

    fn try_write(&mut self, group: &[Task]) -> io::Result<Vec<Place>> {
        let bytes = HEADER_BYTES + group.iter().map(Task::bytes).sum::<usize>();
        let (file, offset) = self.space.place(bytes, &self.shared.folder)?;
        let holdings = self.catalog.holdings().map(|(segment, it)| Record::Holding(segment, it));
        let witnessed = self.catalog.witnessed().map(|(writer, it)| Record::Witness(writer, it));
        let opening = Vec::from_iter(holdings.chain(witnessed).take_while(|_| offset == 0));
        let header = Header { disk: self.disk, number: self.next_frame, offset };
        let blocks = self.buffer.blocks(bytes + opening.len() * RECORD_BYTES);
        let mut frame = Builder::new(header, blocks);
        for record in opening {
            frame.push(record, &[]);
        }
        let places = group.iter().map(|task| match task.record() {
            Some((record, batch)) => Place::new(file.id, frame.push(record, batch), batch),
            None => Place::new(file.id, offset, &[]),
        });
        let places = places.collect();
        let blocks = frame.finish();
        if offset == 0 {
            self.shared.folder.note_newest(&file, blocks.len().max(self.space.file_bytes()))?;
        }
        file.write(offset, blocks)?;

        self.space.wrote(blocks.len());
        self.unmeasured_bytes += blocks.len();
        self.measure_room();
        self.next_frame = self.next_frame.saturating_add(1);
        self.shared.bookmark.advance(self.next_frame)?;
        self.newest = Some(file.id);
        self.untidy |= offset == 0;
        Ok(places)
    }

    /// Does the rest of each task, in order, so that a read sees just what came before it.
    fn finish(&mut self, group: impl Iterator<Item = Task>, places: Vec<Place>) {
        let mut synced = BTreeMap::new();
        let mut places = places.into_iter();
        for task in group {
            match (task, places.next().filter(|_| !self.failed)) {
                (Task::Request(DiskRequest::Append { segment, index, .. }), place) => {
                    match place.map(|place| self.catalog.append(segment, index, place)) {
                        Some(true) => drop(synced.insert(segment, index)),
                        Some(false) => self.fail(format!(
                            "{index:?} is out of order in {segment:?}, which is a bug in Decant; \
                             restart the node"
                        )),
                        None => {}
                    }
                }
                (Task::Request(DiskRequest::Read { id, segment, from, max_bytes }), _) => {
                    let page = self.catalog.page(segment, from, max_bytes);
                    let runs = page.chunk_by(|a, b| a.file == b.file);
                    let runs = runs.map(|run| (self.space.file(run[0].file), run.to_vec()));
                    let read = Read { id, runs: runs.collect() };
                    self.reader.send(read).expect("the store's reader has panicked");
                }
                (Task::Request(DiskRequest::Forget(_)), _) if self.is_unread => {}
                // Also after a failure: a disk that the store has filled must get some room back.
                // But files that go without any record would count as damage at the next start.
                (Task::Request(DiskRequest::Forget(segment)), place) => {
                    if place.is_some() || self.shared.folder.note_forgotten(segment).is_ok() {
                        self.catalog.forget(segment);
                        self.untidy = true;
                    }
                }
                (Task::Request(DiskRequest::Witness { writer, committed }), _) => {
                    self.catalog.witness(writer, committed);
                }
                (Task::Rewrite(segment, index, _), Some(place)) => {
                    self.catalog.rewrite(segment, index, place);
                    self.untidy = true;
                }
                (Task::Request(DiskRequest::Trim { segment, checkpoint }), Some(_)) => {
                    self.catalog.trim(segment, checkpoint);
                    self.untidy = true;
                }
                (Task::Rewrite(..) | Task::Request(DiskRequest::Trim { .. }), None) => {}
            }
        }
        if !synced.is_empty() && !self.failed {
            (self.shared.on_event)(DiskEvent::Synced(synced.into_iter().collect()));
        }
    }

    fn measure_room(&mut self) {
        if self.unmeasured_bytes < MEASURE_AFTER.0 && self.measured_at.elapsed() < MEASURE_AFTER.1 {
            return;
        }
        (self.unmeasured_bytes, self.measured_at) = (0, Instant::now());
        // On a file system that doesn't say, only `log_limit_bytes` holds the logs back.
        let available = fs4::available_space(self.shared.folder.path()).unwrap_or(u64::MAX);
        let room = self.space.room(available);
        if std::mem::replace(&mut self.room, room) != room {
            self.untidy = true;
            (self.shared.on_event)(DiskEvent::Room(room));
        }
    }

    fn tidy(&mut self) {
        if std::mem::take(&mut self.untidy) && !self.is_unread {
            self.space.reclaim(&self.catalog, self.newest);
            if !self.failed {
                self.space.compact(&self.catalog, self.room);
            }
        }
    }

    fn fail(&mut self, why: String) {
        self.failed = true;
        (self.shared.on_event)(DiskEvent::Failed(why));
    }
}
