//! A host's end of the log. It gathers records into *chunks*, and outputs by the chunk whose commit they wait for.
//!
//! The host never touches the log itself. The node takes a chunk when it likes, and later says that it is committed.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::mem::{replace, take};

use super::reports::HostReport;
use crate::api::tuning::log::{BULK_BATCH_BYTES, UNCOMMITTED_BYTES, VISITS_BATCH_BYTES};
use crate::api::tuning::mail::ITEMS_PER_CHUNK;
use crate::context::Context;
use crate::log::{Chunk, ChunkNumber, LogStatus, Pieces, Record};
use crate::mail::Outgoing;
use crate::time::Instant;

/// Outputs by the chunk that they wait for, with the time since when.
pub(crate) type Held = BTreeMap<ChunkNumber, (Instant, Vec<Outgoing>)>;

/// All that the node has yet to take.
pub(crate) struct Pages {
    pub(crate) chunk: Option<(ChunkNumber, Chunk)>,
    pub(crate) held: Held,
    pub(crate) reports: Vec<HostReport>,
}

#[derive(Default)]
pub(crate) struct Journal {
    open: Chunk,
    /// Whether the open chunk is needed even if it stays empty.
    is_wanted: bool,
    /// The last chunk that the node has taken, and the last that is committed.
    taken: ChunkNumber,
    committed: ChunkNumber,
    /// The letters that [wait for no commit](super::Shard::send). They never follow a route, which could lead away.
    /// With each, whether its writer has hurried the log.
    pub(super) early_letters: Vec<(crate::mail::Envelope, bool)>,
    held: Held,
    /// How many outputs the last chunk had. The next likely has about as many.
    usual_outputs: usize,
    reports: Vec<HostReport>,
    held_reports: Vec<(ChunkNumber, HostReport)>,
    log: LogStatus,
    /// Whether some question of this pass has had an answer that somebody may wait to see changed.
    is_awaited: Cell<bool>,
    /// The size of all chunks that were taken, and how many hosts besides this one share the log.
    taken_bytes: usize,
    other_hosts: usize,
}

impl Journal {
    pub(crate) fn one_of(hosts: usize) -> Self {
        Self { other_hosts: hosts - 1, ..Self::default() }
    }

    /// What the log may have got since its status. Each other host may have written as much as this one.
    fn unseen_bytes(&self) -> usize {
        (self.taken_bytes - self.log.taken_bytes + self.open.records.len()) * (self.other_hosts + 1)
    }

    pub(crate) fn is_open(&self) -> bool {
        self.log.is_open
    }

    pub(crate) fn begin_pass(&mut self) {
        self.is_awaited.set(false);
    }

    /// Whether the host must be woken for news of the log. Whoever waits for that asks again in each pass.
    pub(super) fn is_awaited(&self) -> bool {
        self.is_awaited.get() || !self.held_reports.is_empty()
    }

    pub(super) fn awaits(&self, is_so: bool) -> bool {
        self.is_awaited.update(|it| it || !is_so);
        is_so
    }

    pub(crate) fn has_committed(&self, chunk: ChunkNumber) -> bool {
        self.awaits(chunk <= self.committed)
    }

    pub(crate) fn has_lease(&self, cx: &Context) -> bool {
        self.awaits(!cx.is_past(self.log.lease_until))
    }

    pub(crate) fn lease_until(&self) -> Instant {
        self.log.lease_until
    }

    pub(crate) fn is_stuck(&self, cx: &Context) -> bool {
        self.log.stuck_at.is_some_and(|time| cx.is_past(time))
    }

    /// Whether fewer bytes than these wait for their commit.
    pub(crate) fn is_within(&self, bytes: usize) -> bool {
        self.awaits(self.log.uncommitted_bytes + self.unseen_bytes() < bytes)
    }

    /// The same for the batch that the open chunk would now be part of.
    fn has_room_in_batch(&self, bytes: usize) -> bool {
        self.awaits(self.log.open_bytes + self.unseen_bytes() < bytes) && self.has_room()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.is_within(UNCOMMITTED_BYTES)
    }

    pub(crate) fn has_room_for_large_visits(&self) -> bool {
        self.has_room_in_batch(VISITS_BATCH_BYTES)
    }

    /// The source of a move goes on writing meanwhile, or its players wait. This node's own visits keep some room.
    pub(crate) fn has_room_to_follow(&self) -> bool {
        self.has_room_in_batch(VISITS_BATCH_BYTES / 2)
    }

    pub(crate) fn has_room_for_bulk(&self) -> bool {
        self.has_room_in_batch(BULK_BATCH_BYTES)
    }

    /// Whether no turn may add to the log, because it might fill the disks.
    pub(crate) fn is_over_its_limit(&self) -> bool {
        !self.awaits(!self.log.is_too_long) || self.lacks_disk_room()
    }

    pub(crate) fn lacks_disk_room(&self) -> bool {
        !self.awaits(self.log.disk_room.is_none_or(|room| room >= self.unseen_bytes() as i64))
    }

    /// Whether even the reserve for turns that have begun is used up.
    pub(crate) fn has_exhausted_a_disk(&self) -> bool {
        !self.awaits(!self.log.has_exhausted_a_disk)
    }

    /// Adds a record, and says which chunk it is in.
    pub(crate) fn append(&mut self, record: &Record) -> ChunkNumber {
        self.open.append(record);
        self.next_batch()
    }

    pub(crate) fn append_piece(&mut self, pieces: &mut Pieces) {
        pieces.write_next(&mut self.open.records);
        self.is_wanted = true;
    }

    /// The chunk that the next record would be in.
    pub(crate) fn open_chunk(&self) -> ChunkNumber {
        ChunkNumber(self.taken.0 + 1)
    }

    /// Returns a chunk of a batch that has not been sent yet. Once it is committed, that proves that this node
    /// still owned its shards at the time of this call.
    pub(crate) fn next_batch(&mut self) -> ChunkNumber {
        self.is_wanted = true;
        self.open_chunk()
    }

    /// Has the next batch sent without waiting for the commit interval, because players are waiting
    /// for a move.
    pub(crate) fn hurry(&mut self) {
        (self.is_wanted, self.open.is_urgent) = (true, true);
    }

    /// Lets `outputs` leave, in order, once this chunk is committed.
    pub(crate) fn hold(
        &mut self,
        cx: &mut Context,
        chunk: ChunkNumber,
        outputs: &mut Vec<Outgoing>,
    ) {
        if chunk <= self.committed {
            outputs.drain(..).for_each(|outgoing| cx.release(outgoing));
        } else if !outputs.is_empty() {
            let empty = || (cx.now.instant, Vec::with_capacity(take(&mut self.usual_outputs)));
            self.held.entry(chunk).or_insert_with(empty).1.append(outputs);
        }
    }

    /// Tells the node something, once its log has all that was appended before.
    pub(crate) fn report(&mut self, report: HostReport) {
        self.reports.push(report);
    }

    /// The same, once the log has committed all that.
    pub(crate) fn report_at_commit(&mut self, report: HostReport) {
        let chunk = self.next_batch();
        self.held_reports.push((chunk, report));
    }

    pub(crate) fn has_pages(&self) -> bool {
        self.is_wanted || !self.held.is_empty() || !self.reports.is_empty()
    }

    pub(crate) fn holds_outputs_upto(&self, chunk: ChunkNumber) -> bool {
        self.held.range(..=chunk).next().is_some()
    }

    /// Ends the open chunk, if anything waits for it.
    pub(crate) fn take_pages(&mut self) -> Pages {
        let chunk = take(&mut self.is_wanted).then(|| {
            let bytes = self.open.records.len();
            (self.taken, self.taken_bytes) = (self.open_chunk(), self.taken_bytes + bytes);
            let outputs = self.held.get(&self.taken).map_or(0, |(_, it)| it.len());
            self.usual_outputs = outputs.min(ITEMS_PER_CHUNK);
            (self.taken, replace(&mut self.open, Chunk::with_room(bytes.min(BULK_BATCH_BYTES))))
        });
        Pages { chunk, held: take(&mut self.held), reports: take(&mut self.reports) }
    }

    pub(crate) fn follow(&mut self, log: LogStatus, committed: ChunkNumber) {
        assert!(committed <= self.taken, "{committed:?} is committed before it was taken");
        (self.log, self.committed) = (log, committed);
        let reports = self.held_reports.extract_if(.., |(chunk, _)| *chunk <= committed);
        self.reports.extend(reports.map(|(_, report)| report));
    }
}
