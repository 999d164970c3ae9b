//! This node's own log. It commits records in batches, and tracks the lease.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use crate::object_layout::ObjectId;
use crate::peer::log::{Needed, ToLeader, ToReplica};

use super::chunk::{Chunk, LogStatus};
use super::lease::Lease;
use super::record::Record;
use super::replica;
use super::replication::Leader;
use crate::api::disk::Room;
use crate::api::operator::Notice;
use crate::api::tuning::log::{
    BATCH_OVERHEAD_BYTES, BULK_BATCH_BYTES, COMMITS_TO_BE_STUCK, QUIET_INTERVALS,
    VISITS_BATCH_BYTES,
};
use crate::api::tuning::turns::LARGE_BYTES;
use crate::context::Context;
use crate::encoding::{encode_into, take_stored};
use crate::ids::{Generation, Index, NodeId, SegmentId};
use crate::peer::Traffic;
use crate::range_map::RangeMap;
use crate::time::Instant;

struct Proposal {
    index: Index,
    batch: Bytes,
    sent: Instant,
    /// When the lease ends that its commit grants.
    lease_until: Instant,
}

pub(super) struct Segment {
    pub(super) id: SegmentId,
    pub(super) first: Index,
    pub(super) bytes: u64,
    pub(super) leader: Leader,
    replicas: Vec<NodeId>,
    /// What the replicas are told of the last checkpoint.
    checkpoint: Index,
    pub(super) needed: Needed,
    /// When the lease ends that the commit of its last batch grants.
    lease_until: Instant,
}

#[derive(Default)]
pub(crate) struct Log {
    pub(super) segment: Option<Segment>,
    /// The records of the next batch.
    open: Vec<u8>,
    /// Whether the next batch is needed even if it stays empty.
    wanted: bool,
    /// When the next batch is sent.
    due: Option<Instant>,
    proposed: Index,
    proposed_at: Instant,
    in_flight: VecDeque<Proposal>,
    committed: Index,
    /// How long the last commit took.
    last_commit: Duration,
    lease: Lease,
    lease_until: Instant,
    /// What its records come to, for a checkpoint to repeat.
    holds: RangeMap<Generation>,
    /// The number of the next checkpoint.
    next_checkpoint: u32,
    /// The last batch at which a recovery may start, or 0.
    checkpoint: Index,
    /// The batch before which no recovery begins, since the directory has said so.
    pub(super) start: Index,
    /// How much was ever written, and how much of that before the last cut and the checkpoint.
    bytes: u64,
    bytes_before_cut: u64,
    bytes_before_checkpoint: u64,
    /// The size of the segments before the newest, until they are dropped.
    pub(super) older_bytes: u64,
    /// Whether its replicas free what each checkpoint covers, since no segment can be dropped.
    frees_in_place: bool,
    /// Whether its last batch was sent, so that nothing which is added now is ever committed.
    has_ended: bool,
    /// The nodes whose disks were short of room when they last said.
    short_of_room: BTreeMap<NodeId, Room>,
}

impl Log {
    pub(crate) fn is_open(&self) -> bool {
        self.segment.is_some()
    }

    pub(crate) fn committed(&self) -> Index {
        self.committed
    }

    /// Whether the lease holds, which proves that no other node has been given this node's shards.
    /// A sealed replica says how long the batches that it took may make it last, and a recovery waits
    /// for that.
    pub(crate) fn has_lease(&self, cx: &Context) -> bool {
        !cx.is_past(self.lease_until)
    }

    pub(crate) fn lease_until(&self) -> Instant {
        self.lease_until
    }

    /// Whether a batch has waited for a whole lease, and far longer than the last one did. A new log has no
    /// lease yet, and isn't stuck.
    pub(crate) fn is_stuck(&self, cx: &Context) -> bool {
        self.stuck_at(cx).is_some_and(|time| cx.is_past(time))
    }

    fn stuck_at(&self, cx: &Context) -> Option<Instant> {
        let patience = cx.config.lease.max(self.last_commit * COMMITS_TO_BE_STUCK);
        self.in_flight.front().map(|oldest| oldest.sent + patience)
    }

    pub(crate) fn status(&self, cx: &Context) -> LogStatus {
        let sent_bytes = self.in_flight.iter().map(|it| it.batch.len()).sum::<usize>();
        let is_exhausted = |replica| self.short_of_room[&replica] == Room::Exhausted;
        LogStatus {
            taken_bytes: 0,
            is_open: self.is_open(),
            lease_until: self.lease_until,
            stuck_at: self.stuck_at(cx),
            open_bytes: self.open.len(),
            uncommitted_bytes: sent_bytes + self.open.len(),
            is_too_long: self.is_too_long(cx),
            disk_room: self.disk_room(cx),
            has_exhausted_a_disk: self.short_replicas().any(is_exhausted),
        }
    }

    pub(crate) fn replicas(&self) -> &[NodeId] {
        self.segment.as_ref().map_or(&[], |segment| &segment.replicas)
    }

    /// Asks for a lease apart from any batch, if those commit but are too slow to keep it up.
    fn renew_lease(&mut self, cx: &mut Context) {
        let is_slow = self.last_commit * COMMITS_TO_BE_STUCK > cx.config.lease;
        if !is_slow || self.in_flight.is_empty() || self.is_stuck(cx) || self.has_ended {
            return;
        }
        let Some(newest) = &self.segment else { return };
        let (segment, Some(until)) = (newest.id, self.lease.ask_apart(cx)) else { return };
        let renew =
            ToReplica::Renew { segment, lease: until.since(cx.now.instant), until: until.0 };
        newest.followers().for_each(|it| cx.send(it, Traffic::ToReplica(renew.clone())));
        if newest.replicas.len() == 1 {
            self.take_renewal(segment, until);
        }
    }

    /// With the writer itself, any one replica is a majority.
    pub(crate) fn take_renewal(&mut self, segment: SegmentId, until: Instant) {
        if self.segment.as_ref().is_some_and(|it| it.id == segment) && !self.has_ended {
            self.lease_until = self.lease_until.max(until);
        }
    }

    /// Whether each other replica of the newest segment has stored something of it.
    pub(super) fn has_reached_all_replicas(&self) -> bool {
        self.segment.as_ref().is_some_and(|Segment { id, first, leader, replicas, .. }| {
            replicas.iter().all(|&it| it == id.writer || leader.stored_by(it) >= *first)
        })
    }

    /// What it has written since its last checkpoint.
    pub(super) fn untrimmable_bytes(&self) -> u64 {
        self.bytes - self.bytes_before_checkpoint
    }

    /// Whether no turn may add to it, because it might fill the disks.
    pub(crate) fn is_over_its_limit(&self, cx: &Context) -> bool {
        self.is_too_long(cx) || self.lacks_disk_room(cx)
    }

    fn is_too_long(&self, cx: &Context) -> bool {
        self.untrimmable_bytes() > cx.config.log_limit_bytes
    }

    pub(crate) fn note_room(&mut self, replica: NodeId, room: Room) {
        match room {
            Room::Ample => self.short_of_room.remove(&replica),
            _ => self.short_of_room.insert(replica, room),
        };
    }

    fn short_replicas(&self) -> impl Iterator<Item = NodeId> {
        self.replicas().iter().filter(|replica| self.short_of_room.contains_key(replica)).copied()
    }

    /// Whether a replica's disk is short of room, so that the log may soon take no more.
    pub(crate) fn has_a_short_disk(&self) -> bool {
        self.short_replicas().next().is_some()
    }

    /// Whether it must be trimmed before it grows, because a replica's disk is short of room. A log
    /// that is small goes on, so a disk that other logs have filled stops nobody for good.
    pub(crate) fn lacks_disk_room(&self, cx: &Context) -> bool {
        self.disk_room(cx).is_some_and(|room| room < 0)
    }

    fn disk_room(&self, cx: &Context) -> Option<i64> {
        let sent = self.older_bytes + self.segment.as_ref().map_or(0, |segment| segment.bytes);
        let kept = if self.is_freed_in_place() { self.untrimmable_bytes() } else { sent };
        let size = kept + self.open.len() as u64;
        self.has_a_short_disk().then(|| cx.config.small_log_bytes() as i64 - size as i64)
    }

    /// Says whether the replicas may free what the last checkpoint covers, and tells them so.
    pub(crate) fn free_in_place(&mut self, may: bool) {
        self.frees_in_place = may;
        if self.is_freed_in_place() {
            self.segment.iter_mut().for_each(|segment| segment.needed.checkpoint = self.checkpoint);
        }
    }

    fn is_freed_in_place(&self) -> bool {
        self.frees_in_place && self.segment.as_ref().is_some_and(|it| it.first <= self.checkpoint)
    }

    /// The newest segment, and what its replicas are told that the log needs.
    pub(crate) fn needed(&self) -> Option<(SegmentId, Needed)> {
        self.segment.as_ref().map(|segment| (segment.id, segment.needed))
    }

    /// Why no turn may add to it, for an operator.
    pub(crate) fn hindrance(&self, cx: &Context) -> Option<String> {
        if self.lacks_disk_room(cx) {
            let nodes = Vec::from_iter(self.short_replicas().map(|it| cx.view.name(it))).join(", ");
            return Some(format!(
                "the disk of {nodes} is nearly full of logs, so no turn runs until this node's log \
                 is trimmed, which takes the object store; delete nothing there"
            ));
        }
        self.is_over_its_limit(cx).then(|| {
            "its log has reached `log_limit_bytes`, so no turn runs until the object store takes a checkpoint".into()
        })
    }

    /// Whether it should have a checkpoint now, so that it never reaches that limit, or so that
    /// its replicas get room back.
    pub(crate) fn nears_its_limit(&self, cx: &Context) -> bool {
        self.untrimmable_bytes() > cx.config.log_limit_bytes / 2
            || (self.frees_in_place && self.lacks_disk_room(cx))
    }

    /// Adds a record that belongs to no host, and says which batch it is in.
    pub(crate) fn append(&mut self, record: &Record) -> Index {
        encode_into(&mut self.open, record);
        self.wanted = true;
        self.open_batch()
    }

    /// Takes the records out of a host's chunk, and says which batch they are in.
    pub(super) fn join(&mut self, cx: &mut Context, chunk: &mut Chunk) -> Index {
        // Several hosts may each have taken the batch to have room for one more large result.
        let is_full = self.open.len() + chunk.records.len() > VISITS_BATCH_BYTES + LARGE_BYTES;
        if is_full && !self.open.is_empty() && self.is_open() && !self.has_ended {
            self.propose(cx);
        }
        for (range, generation) in chunk.holds.drain(..) {
            match generation {
                Some(generation) => self.holds.insert(range, generation),
                None => self.holds.remove(range),
            }
        }
        match self.open.is_empty() && self.open.capacity() < chunk.records.len() {
            true => std::mem::swap(&mut self.open, &mut chunk.records),
            false => self.open.append(&mut chunk.records),
        }
        self.wanted = true;
        self.open_batch()
    }

    /// The batch that the next record would be in.
    pub(crate) fn open_batch(&self) -> Index {
        self.proposed.next()
    }

    /// Whether a checkpoint could begin the next batch.
    pub(crate) fn can_cut(&self) -> bool {
        self.is_open() && self.open.is_empty() && !self.has_ended
    }

    /// The record that the next batch begins with.
    pub(crate) fn first_open_record(&self) -> Option<Record<'_>> {
        take_stored(&mut &self.open[..]).ok()
    }

    /// Sends the next batch now, and none after it. Returns its index.
    pub(crate) fn end(&mut self, cx: &mut Context) -> Index {
        self.propose(cx);
        self.has_ended = true;
        self.proposed
    }

    /// Begins the next batch with a checkpoint, whose `index` is yet to be uploaded. Returns that
    /// batch, and the record.
    pub(crate) fn cut(&mut self, cx: &mut Context, index: Vec<ObjectId>) -> (Index, Vec<u8>) {
        // The hosts wait for the record, so it can't wait for a commit.
        if !self.open.is_empty() {
            self.propose(cx);
        }
        self.bytes_before_cut = self.bytes;
        self.next_checkpoint += 1;
        let batch = self.append(&Record::Checkpoint { index, holds: self.holds.iter().collect() });
        (batch, self.open.clone())
    }

    pub(crate) fn next_checkpoint(&self) -> u32 {
        self.next_checkpoint
    }

    /// The store may still have the checkpoints from before the log was closed.
    pub(super) fn disown_checkpoints(&mut self) {
        if self.next_checkpoint > 0 {
            self.append(&Record::Reopened { next_checkpoint: self.next_checkpoint });
        }
    }

    /// Notes that the last cut is committed, and that the object store has all that it names.
    pub(crate) fn set_checkpoint(&mut self, batch: Index) {
        assert!(batch <= self.committed, "checkpoint {batch:?} is not committed");
        (self.checkpoint, self.bytes_before_checkpoint) = (batch, self.bytes_before_cut);
        self.segment.iter_mut().for_each(|segment| segment.checkpoint = batch);
    }

    pub(crate) fn start(&self) -> Index {
        self.start
    }

    pub(crate) fn checkpoint(&self) -> Index {
        self.checkpoint
    }

    /// Sends the next batch without waiting for the commit interval, because players are waiting
    /// for a move.
    pub(crate) fn hurry(&mut self, cx: &Context) {
        (self.wanted, self.due) = (true, Some(cx.now.instant));
    }

    /// Whether it is time for a batch. Nodes cut theirs on the same multiples of the wall clock, so
    /// that one sync serves all three logs on a disk. A log that has cut none for several intervals has
    /// nothing to gain by waiting.
    fn is_due(&mut self, cx: &mut Context, more_coming: bool) -> bool {
        let (interval, renewal) = (cx.beat().interval, self.lease.renew_at());
        if !self.wanted && self.in_flight.is_empty() {
            self.wanted = cx.is_past(renewal);
            cx.wake_at(renewal);
        }
        if !self.wanted || self.in_flight.len() >= cx.config.tuning.log.batches_in_flight {
            return false;
        }
        let to_commit = cx.now.wall.until_multiple_of(interval);
        let grace = cx.config.tuning.log.longest_grace.min(interval / 3);
        let since_commit = interval.saturating_sub(to_commit);
        let since_cut = cx.now.instant.since(self.proposed_at);
        let is_quiet = since_cut > interval * QUIET_INTERVALS;
        let is_time = is_quiet || (since_commit < grace && since_cut > since_commit);
        let due =
            self.due.get_or_insert(if is_time { cx.now.instant } else { cx.after(to_commit) });
        // A batch takes only so much of a move, so a doubled interval would halve that move's rate.
        if self.open.len() >= BULK_BATCH_BYTES {
            *due = cx.after(cx.now.wall.until_multiple_of(cx.config.commit_interval)).min(*due);
        }
        // Turns that are ready now would otherwise wait for a whole interval.
        let due = if more_coming { *due + grace } else { *due };
        if !cx.is_past(due) {
            cx.wake_at(due);
        }
        cx.is_past(due)
    }

    /// Sends the next batch if it is time. `more_coming` says that turns are waiting to run.
    pub(crate) fn flush(&mut self, cx: &mut Context, more_coming: bool) {
        if self.is_open() && !self.has_ended && self.is_due(cx, more_coming) {
            self.propose(cx);
        }
    }

    fn propose(&mut self, cx: &mut Context) {
        (self.proposed, self.proposed_at) = (self.proposed.next(), cx.now.instant);
        (self.wanted, self.due) = (false, None);
        // The next batch is likely about as large, unless this one is a burst.
        let next = Vec::with_capacity((self.open.len() * 2).min(BULK_BATCH_BYTES));
        let batch = Bytes::from(std::mem::replace(&mut self.open, next).into_boxed_slice());
        self.bytes += batch.len() as u64;
        cx.counters.logged_bytes += batch.len() as u64;
        let lease_until = self.lease.ask(cx, batch.is_empty());
        let proposal = Proposal { index: self.proposed, batch, sent: cx.now.instant, lease_until };
        if let Some(segment) = &mut self.segment {
            segment.lease_until = lease_until;
            segment.propose(cx, proposal.batch.clone());
        }
        cx.meter.begin_sync(proposal.index, proposal.sent);
        self.in_flight.push_back(proposal);
    }

    /// Continues the log in a new segment, which the directory must list. It starts with the
    /// batches that are not committed yet.
    pub(super) fn open_segment(&mut self, cx: &mut Context, id: SegmentId, replicas: Vec<NodeId>) {
        self.older_bytes += self.segment.as_ref().map_or(0, |old| old.bytes);
        let segment = Segment::new(id, self.committed.next(), replicas, self.lease.asked_until());
        let segment = self.segment.insert(Segment { checkpoint: self.checkpoint, ..segment });
        self.in_flight.iter().for_each(|it| segment.propose(cx, it.batch.clone()));
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, from: NodeId, id: SegmentId, ack: ToLeader) {
        self.drive(cx, Some(id), |leader| leader.handle(from, ack));
    }

    pub(crate) fn synced(&mut self, cx: &mut Context, id: SegmentId, upto: Index) {
        if id.writer == cx.me.id {
            let now = cx.now.instant;
            cx.meter.end_sync(upto, now);
        }
        self.drive(cx, Some(id), |leader| leader.synced(upto));
    }

    pub(crate) fn link_reset(&mut self, cx: &mut Context, node: NodeId) {
        if self.segment.as_ref().is_some_and(|segment| segment.replicas.contains(&node)) {
            self.drive(cx, None, |leader| leader.link_reset(node));
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.drive(cx, None, Leader::tick);
        self.renew_lease(cx);
    }

    /// Steps the current segment's leader, unless `about` names another, and acts on what commits.
    fn drive(
        &mut self,
        cx: &mut Context,
        about: Option<SegmentId>,
        step: impl FnOnce(&mut Leader),
    ) {
        let concerned = |segment: &&mut Segment| about.is_none_or(|id| id == segment.id);
        let Some(segment) = self.segment.as_mut().filter(concerned) else { return };
        step(&mut segment.leader);
        segment.send(cx);
        self.committed = self.committed.max(segment.leader.committed());
        while let Some(proposal) = self.in_flight.front().filter(|it| it.index <= self.committed) {
            self.lease_until = self.lease_until.max(proposal.lease_until);
            let took = cx.now.instant.since(proposal.sent);
            self.last_commit = took;
            cx.note_commit(took);
            cx.notice(Notice::Commit(took));
            self.in_flight.pop_front();
        }
    }
}

impl Segment {
    pub(super) fn new(
        id: SegmentId,
        first: Index,
        replicas: Vec<NodeId>,
        lease_until: Instant,
    ) -> Self {
        let leader = Leader::new(id.writer, &replicas, first);
        Self {
            id,
            first,
            bytes: 0,
            leader,
            replicas,
            checkpoint: Index(0),
            needed: Needed::default(),
            lease_until,
        }
    }

    pub(super) fn propose(&mut self, cx: &mut Context, batch: Bytes) {
        self.bytes += batch.len() as u64 + BATCH_OVERHEAD_BYTES;
        self.leader.propose(batch);
        self.send(cx);
    }

    pub(super) fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().copied().filter(|it| *it != self.id.writer)
    }

    pub(super) fn send(&mut self, cx: &mut Context) {
        while let Some((replica, message)) = self.leader.poll_message() {
            let (segment, first, replicas) = (self.id, self.first, self.replicas.clone());
            let (checkpoint, needed) = (self.checkpoint, self.needed);
            let lease = self.lease_until.since(cx.now.instant);
            let append =
                ToReplica::Append { segment, first, replicas, checkpoint, needed, lease, message };
            cx.send(replica, Traffic::ToReplica(append));
        }
        while !cx.disk.is_full(&cx.config)
            && let Some((index, batch)) = self.leader.poll_append()
        {
            replica::write(cx, self.id, index, batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::time::{Now, WallTime};

    #[test]
    fn a_full_batch_does_not_wait_for_a_doubled_interval() {
        let (config, me) = (Config::default(), Identity::for_test(NodeId(1)));
        let now = Now { instant: Instant(1_000_000), wall: WallTime(1500) };
        let cx = &mut Context::new(config.clone(), me, 0, now);
        cx.commit_interval.clients = 2000;
        for ticks in 1..=10 {
            cx.commit_interval.core_awaited = Duration::from_secs(1);
            cx.commit_interval.tick(&config, Duration::ZERO, Instant(ticks * 100_000));
        }
        let mut log = Log { wanted: true, proposed_at: now.instant, ..Log::default() };
        let waits_us = [1, BULK_BATCH_BYTES].map(|bytes| {
            log.open.resize(bytes, 0);
            assert!(!log.is_due(cx, false));
            log.due.map(|due| due.since(now.instant).as_micros())
        });
        assert_eq!(waits_us, [Some(6500), Some(500)]);
    }
}
