//! A host's end of the log. It gathers records into *chunks*, and holds outputs back until their chunk is committed.
//!
//! The host never touches the log itself. The node takes a chunk when it likes, and later says that it is committed.

use std::collections::{BTreeMap, BTreeSet};

use super::reports::HostReport;
use crate::api::tuning::log::{BULK_BATCH_BYTES, UNCOMMITTED_BYTES, VISITS_BATCH_BYTES};
use crate::context::Context;
use crate::log::{Chunk, ChunkNumber, Commit, LogStatus, Pieces, Record};
use crate::mail::{Mail, Outgoing};
use crate::peer::Traffic;
use crate::time::Instant;

#[derive(Default)]
pub(crate) struct Journal {
    open: Chunk,
    /// Whether the open chunk is needed even if it stays empty.
    is_wanted: bool,
    /// The last chunk that the node has taken, and the last that is committed.
    taken: ChunkNumber,
    committed: ChunkNumber,
    /// The outputs that are held back, with the chunk that they wait for and the time since when.
    held: BTreeMap<ChunkNumber, (Instant, Vec<Outgoing>)>,
    /// The emptied lists of the last commit. The next chunks likely have as many outputs.
    spare: Vec<Vec<Outgoing>>,
    /// The letters that [wait for no commit](super::Shard::send). They never follow a route, which could lead away.
    pub(super) early_letters: Vec<crate::mail::Envelope>,
    reports: Vec<HostReport>,
    held_reports: Vec<(ChunkNumber, HostReport)>,
    log: LogStatus,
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

    pub(crate) fn committed(&self) -> ChunkNumber {
        self.committed
    }

    pub(crate) fn has_lease(&self, cx: &Context) -> bool {
        !cx.is_past(self.log.lease_until)
    }

    pub(crate) fn lease_until(&self) -> Instant {
        self.log.lease_until
    }

    pub(crate) fn is_stuck(&self, cx: &Context) -> bool {
        self.log.stuck_at.is_some_and(|time| cx.is_past(time))
    }

    pub(crate) fn uncommitted_bytes(&self) -> usize {
        self.log.uncommitted_bytes + self.unseen_bytes()
    }

    /// The size of the batch that the open chunk would now be part of.
    fn batch_bytes(&self) -> usize {
        self.log.open_bytes + self.unseen_bytes()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.uncommitted_bytes() < UNCOMMITTED_BYTES
    }

    pub(crate) fn has_room_for_large_visits(&self) -> bool {
        self.batch_bytes() < VISITS_BATCH_BYTES && self.has_room()
    }

    /// The source of a move goes on writing meanwhile, or its players wait. This node's own visits keep some room.
    pub(crate) fn has_room_to_follow(&self) -> bool {
        self.batch_bytes() < VISITS_BATCH_BYTES / 2 && self.has_room()
    }

    pub(crate) fn has_room_for_bulk(&self) -> bool {
        self.batch_bytes() < BULK_BATCH_BYTES && self.has_room()
    }

    /// Whether no turn may add to the log, because it might fill the disks.
    pub(crate) fn is_over_its_limit(&self) -> bool {
        self.log.is_too_long || self.lacks_disk_room()
    }

    pub(crate) fn lacks_disk_room(&self) -> bool {
        self.log.disk_room.is_some_and(|room| room < self.unseen_bytes() as i64)
    }

    /// Whether even the reserve for turns that have begun is used up.
    pub(crate) fn has_exhausted_a_disk(&self) -> bool {
        self.log.has_exhausted_a_disk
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
            let empty = || (cx.now.instant, self.spare.pop().unwrap_or_default());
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

    /// Ends the open chunk, if anything waits for it. The caller must empty it.
    pub(crate) fn take_chunk(&mut self) -> Option<(ChunkNumber, &mut Chunk)> {
        std::mem::take(&mut self.is_wanted).then(|| {
            self.taken = self.open_chunk();
            self.taken_bytes += self.open.records.len();
            (self.taken, &mut self.open)
        })
    }

    pub(crate) fn take_reports(&mut self) -> Vec<HostReport> {
        debug_assert!(!self.is_wanted, "a report must not overtake a record");
        std::mem::take(&mut self.reports)
    }

    pub(crate) fn follow(&mut self, cx: &mut Context, log: LogStatus, commit: Option<Commit>) {
        self.log = log;
        commit.into_iter().for_each(|commit| self.commit(cx, commit));
    }

    /// Lets the outputs leave that have waited for this commit.
    fn commit(&mut self, cx: &mut Context, commit: Commit) {
        assert!(commit.chunk <= self.taken, "{:?} is committed before it was taken", commit.chunk);
        self.committed = commit.chunk;
        let reports = self.held_reports.extract_if(.., |(chunk, _)| *chunk <= commit.chunk);
        self.reports.extend(reports.map(|(_, report)| report));
        let due = self.held.range(..=commit.chunk).flat_map(|(_, (_, outputs))| outputs);
        tell_witnesses(cx, &commit, due);
        self.spare.clear();
        while let Some(first) = self.held.first_entry().filter(|it| *it.key() <= commit.chunk) {
            let (since, mut outputs) = first.remove();
            let count = outputs.len();
            release(cx, since, &mut outputs);
            // One burst must not keep its memory for good.
            outputs.shrink_to(count * 4);
            self.spare.push(outputs);
        }
    }
}

/// Tells the nodes that get the `outputs` of a batch, and not the batch, that it is committed.
fn tell_witnesses<'a>(
    cx: &mut Context,
    commit: &Commit,
    outputs: impl Iterator<Item = &'a Outgoing>,
) {
    let receivers = outputs.filter_map(|output| match output {
        Outgoing::ToGateway(node, _) => Some(*node),
        Outgoing::ToActor(actor, _) => cx.routes.get(*actor).map(|route| route.owner),
        Outgoing::Effect { .. } => None,
    });
    for node in BTreeSet::from_iter(receivers.filter(|it| !commit.replicas.contains(it))) {
        cx.send(node, Traffic::Committed(cx.me.id, commit.batch));
    }
}

/// Lets outputs leave, except for letters that a stalled log has held for long. Their sender may
/// have moved and finished the stream meanwhile, and a receiver that has forgotten it would run
/// them again. A sender that is still here sends them anew.
///
/// The second link of a detour may hold a letter for three eighths of the timeout, which the log
/// then does without.
fn release(cx: &mut Context, since: Instant, outputs: &mut Vec<Outgoing>) {
    let has_waited = |part| cx.is_past(since + cx.config.session_timeout / part);
    let stale = has_waited(2) || (has_waited(8) && cx.paths.has_detours());
    for outgoing in outputs.drain(..) {
        if !(stale && matches!(outgoing, Outgoing::ToActor(_, Mail::Letter { .. }))) {
            cx.release(outgoing);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::cluster::routes::Route;
    use crate::ids::{ActorId, Generation, Index, NodeId, Range, StreamId};
    use crate::mail::{Content, Letter};
    use crate::time::{Now, WallTime};

    fn leaves_after(stall: Duration, has_a_detour: bool) -> bool {
        let (me, now) = (NodeId(1), Now { instant: Instant(1_000_000), wall: WallTime(0) });
        let cx = &mut Context::new(Config::default(), Identity::for_test(me), 0, now);
        cx.routes.learn(Route { range: Range::ALL, owner: me, generation: Generation(1) });
        if has_a_detour {
            cx.paths.doubt(NodeId(2), now.instant).detour = Some((NodeId(3), now.instant));
        }
        let mut log = Journal::default();
        let (from, to) = ("room/1".parse().unwrap(), "room/2".parse().unwrap());
        let letter = Letter {
            from,
            stream: StreamId(1),
            seq: 1,
            acked: 0,
            content: Content::Goodbye,
            originator: Default::default(),
            salvaged_from: None,
            may_not_create: false,
        };
        let batch = log.next_batch();
        log.hold(
            cx,
            batch,
            &mut vec![Outgoing::ToActor(
                ActorId(2),
                Mail::Letter { to, letter, is_probe: false, made_at: Some(cx.clock.time()) },
            )],
        );
        log.take_chunk();
        cx.facts_mut().now.instant = cx.after(stall);
        log.commit(cx, Commit { chunk: batch, batch: Index(1), replicas: vec![me] });
        cx.poll_loopback().is_some()
    }

    #[test]
    fn a_letter_that_waited_until_its_stream_could_be_forgotten_is_dropped() {
        assert!(leaves_after(Duration::from_secs(1), false));
        assert!(!leaves_after(Config::default().session_timeout, false));
    }

    #[test]
    fn a_letter_may_wait_less_if_it_may_have_two_links_before_it() {
        let quarter = Config::default().session_timeout / 4;
        assert!(leaves_after(quarter, false));
        assert!(leaves_after(Duration::from_secs(1), true));
        assert!(!leaves_after(quarter, true));
    }
}
