//! The chain of segments that makes up this node's log.
//!
//! A segment's replicas never change. To replace one that is dead, slow or draining, and to trim
//! the log, the node opens a new segment, and drops the older ones after its next checkpoint. The
//! directory lists a segment before it is written to, and until it is no longer needed.
//!
//! Without the directory no segment can be opened or dropped. The replicas then free the batches of
//! the newest one that each checkpoint covers: see `replica`.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use super::backfill::Backfill;
use super::choice::{self, Score};
use super::laggards::{Laggards, Mark, time_to_answer};
use super::replication::Leader;
use super::seating::FullNodes;
use super::{Log, Source};
use crate::api::directory::{Entry, Txn};
use crate::api::operator::{Notice, Standing};
use crate::api::tuning::fleet::CONTACTS;
use crate::api::tuning::log::{RETAINED_BYTES, SLOW_REPLICA, WAIT_FOR_NEW_REPLICAS};
use crate::cluster::records::{LogStart, MemberRecord, ReplicaRecord, SegmentRecord};
use crate::cluster::view::Member;
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::detours;
use crate::ids::{Index, NodeId, SegmentId};
use crate::load::{Cargo, Urgency};
use crate::peer::Traffic;
use crate::peer::liveness::LivenessMessage;
use crate::peer::log::{Choice, Page, ProxyMessage};
use crate::time::{Instant, TrueSince};

pub(crate) struct Chain {
    record: MemberRecord,
    pending: Option<(Write, MemberRecord)>,
    /// When the round began in which the replicas are now timed.
    mark: Mark,
    laggards: Laggards,
    full: FullNodes,
    /// The nodes that a link was made to, and that have answered whenever they were asked. Only these
    /// are chosen as replicas.
    linked: BTreeSet<NodeId>,
    leaves_a_working_replica: bool,
    /// Since when the log has wanted another replica, and who has yet to answer its search for one.
    searching: TrueSince,
    asked: BTreeSet<NodeId>,
    /// Since when it has lacked a link to one of the best replicas.
    linking: TrueSince,
    /// Since when a draining node has kept one of the older segments, and not the newest.
    holds_up_a_drain: TrueSince,
    /// When a slow node was last tried again early, for a drain.
    pardoned_at: Instant,
    /// The replicas that other nodes have asked it to replace while it lacked the directory, or that are stranded.
    unwanted: BTreeSet<NodeId>,
    /// The replicas that are about to stop without a drain, or have done so.
    stopping: BTreeSet<NodeId>,
    /// Until when the last of their offers counts, so that one of them would run a write.
    offered_until: Instant,
    active_at: Instant,
    urgency: Urgency,
    /// When the newest segment was opened, and when the record last changed.
    opened_at: Instant,
    changed_at: Instant,
    backfill: Option<Backfill>,
}

impl Chain {
    pub(crate) fn new(cx: &Context) -> Self {
        Self {
            record: MemberRecord::first(cx.me.clone()),
            pending: None,
            mark: (cx.now.instant, Index(0)),
            laggards: Laggards::default(),
            full: FullNodes::default(),
            linked: BTreeSet::new(),
            leaves_a_working_replica: false,
            searching: TrueSince::default(),
            asked: BTreeSet::new(),
            linking: TrueSince::default(),
            holds_up_a_drain: TrueSince::default(),
            pardoned_at: cx.now.instant,
            unwanted: BTreeSet::new(),
            stopping: BTreeSet::new(),
            offered_until: cx.now.instant,
            active_at: cx.now.instant,
            urgency: Urgency::Routine,
            opened_at: cx.now.instant,
            changed_at: cx.now.instant,
            backfill: None,
        }
    }

    /// Where the newest segment begins, if there are older ones that could be dropped.
    pub(crate) fn trimmable_from(&self, log: &Log) -> Option<Index> {
        let wanted = self.record.segments.len() > 1 && self.pending.is_none();
        log.segment.as_ref().filter(|_| wanted).map(|segment| segment.first)
    }

    /// Where to begin, and whom to ask, in order to read all that the log has committed.
    pub(crate) fn committed_sources(&self, log: &Log) -> (LogStart, Vec<Source>) {
        let (writer, end) = (self.record.identity.id, log.committed());
        let sources = self.record.segments.iter().flat_map(|listed| {
            let segment = SegmentId { writer, number: listed.number };
            listed.replicas.iter().map(move |it| Source { replica: it.id, segment, end })
        });
        (self.record.log_start.max(LogStart::checkpoint(log.checkpoint())), sources.collect())
    }

    /// Drops the segments that are no longer needed. `frees_objects` says whether starting at a
    /// checkpoint would let the collector delete anything. A start at `awaited` or later is worth a write at once.
    pub(crate) fn trim(
        &mut self,
        cx: &mut Context,
        log: &Log,
        awaited: Option<Index>,
        frees_objects: impl FnOnce(Index) -> bool,
    ) {
        let Some(first) = log.segment.as_ref().map(|segment| segment.first) else { return };
        let Some((newest, old)) =
            self.record.segments.split_last().filter(|_| self.pending.is_none())
        else {
            return;
        };
        let log_start = self.record.log_start.max(LogStart::checkpoint(log.checkpoint()));
        let mut segments = Vec::new();
        if old.is_empty() {
            let gap = (cx.config.tuning.log.trim_gap_per_node * cx.view.member_count() as u32)
                .max(cx.config.garbage_interval / 2);
            let can_write = cx.view.reachable || !cx.is_past(self.offered_until);
            let is_awaited = awaited.is_some_and(|it| log_start.batch >= it);
            let is_due = (is_awaited || cx.is_past(self.changed_at + gap)) && can_write;
            if !is_due
                || log_start == self.record.log_start
                || !(is_awaited || frees_objects(log_start.batch))
            {
                return;
            }
        } else if self.awaits_new_replicas(cx) && !log.has_reached_all_replicas() {
            return;
        } else if log_start.batch < first {
            let is_backfilled = old[0].number + 1 == newest.number;
            let is_overdue = cx.is_past(self.opened_at + cx.config.tuning.log.wait_for_checkpoint);
            if is_backfilled || !is_overdue || self.urgency == Urgency::Routine {
                return;
            }
            // The copy takes as much room again.
            if log.lacks_disk_room(cx) {
                return;
            }
            let begin = || Backfill::new(cx, old, log_start.batch, (newest, first));
            let backfill = self.backfill.get_or_insert_with(begin);
            if backfill.advance(cx, self.urgency) != Ok(true) {
                return;
            }
            segments.push(backfill.record.clone());
            cx.counters.backfills += 1;
        }
        segments.push(newest.clone());
        self.backfill = None;
        self.submit(cx, MemberRecord { log_start, segments, ..self.record.clone() }, Vec::new());
    }

    /// Whether the old segments must stay until each new replica has stored something. Otherwise a
    /// drain could end while the log has a replica too few.
    fn awaits_new_replicas(&self, cx: &Context) -> bool {
        // Without the directory this node's view doesn't show who drains.
        if !cx.view.reachable {
            return true;
        }
        // If no substitute is found, the log returns to the draining node, which ends this wait. Only a
        // node that has just failed to store it, or can't even be tried, is let go. Otherwise the log
        // might never be trimmed.
        let is_overdue = self.holds_up_a_drain.has_lasted(WAIT_FOR_NEW_REPLICAS, cx.now.instant);
        self.draining_replica_nodes(cx).any(|it| !(is_overdue && self.is_unfit(cx, it)))
    }

    fn is_unfit(&self, cx: &Context, replica: NodeId) -> bool {
        !self.reaches(cx, replica) || choice::was_slow(cx, replica)
    }

    /// Each try adds a segment, so a detour is tried only once the log has been trimmed to one.
    fn reaches(&self, cx: &Context, node: NodeId) -> bool {
        let may_go_far = self.is_replica(node) || self.record.segments.len() == 1;
        match detours::would_carry_a_log(cx, node) {
            Some(would) => would && (may_go_far || self.linked.contains(&node)),
            None => self.linked.contains(&node),
        }
    }

    /// The draining nodes that dropping the older segments would let go. One that has restarted counts
    /// too: it may have been draining, and is then about to be told again.
    fn draining_replica_nodes(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let all = self.record.segments.iter().flat_map(|it| &it.replicas);
        let drains = |it| cx.view.member(it).is_some_and(|it| it.standing == Standing::Draining);
        all.filter(|it| !self.is_replica(it.id)).filter_map(move |listed| {
            let run = cx.view.live_id(&listed.name).filter(|it| !self.is_replica(*it))?;
            (run != listed.id || drains(run)).then_some(run)
        })
    }

    /// Steps the leader of the backfill, if that is the segment `id` or no segment is named.
    pub(crate) fn drive_backfill(
        &mut self,
        cx: &mut Context,
        id: Option<SegmentId>,
        step: impl FnOnce(&mut Leader),
    ) {
        let segment = self.backfill.as_mut().map(|backfill| &mut backfill.segment);
        if let Some(segment) = segment.filter(|it| id.is_none_or(|id| id == it.id)) {
            step(&mut segment.leader);
            segment.send(cx);
        }
    }

    /// About how much a backfill under way has to copy in all. Another node's drain waits for it.
    pub(crate) fn backfill_bytes(&self, log: &Log) -> u64 {
        self.backfill.as_ref().map_or(0, |_| log.untrimmable_bytes())
    }

    pub(crate) fn take_page(&mut self, replica: NodeId, page: Page) {
        if let Some(backfill) = &mut self.backfill {
            backfill.reader.take_page(replica, page);
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.drive_backfill(cx, None, Leader::tick);
        if let Some(Backfill { reader, .. }) = &mut self.backfill {
            reader.tick(cx);
            reader.retry_if_all_failed(cx);
        }
    }

    pub(crate) fn note_stopping(&mut self, replica: NodeId) {
        self.stopping.insert(replica);
        let replicas = self.replicas().iter().map(|it| it.id);
        self.stopping = replicas.filter(|it| self.stopping.contains(it)).collect();
    }

    /// Whether the log will commit nothing more once the nodes that are about to stop have done so.
    pub(crate) fn rests_on_stopping_nodes(&self, cx: &Context) -> bool {
        let replicas = || self.replicas().iter().map(|it| it.id);
        let lasting = replicas().filter(|it| !self.stopping.contains(it) && !cx.view.is_dead(*it));
        replicas().any(|it| self.stopping.contains(&it))
            && lasting.count() <= cx.config.replicas / 2
    }

    /// A writer that has the directory will hear of that replica's death, and replace it then.
    pub(crate) fn note_stranded(&mut self, cx: &mut Context, replica: NodeId) {
        if !cx.view.reachable && replica != cx.me.id {
            self.unwanted.insert(replica);
            cx.peers.note_failure(replica, Cargo::Replica, cx.now.instant);
        }
    }

    /// Whether each segment has two replicas elsewhere that nobody has called dead or about to go.
    pub(crate) fn can_be_recovered_elsewhere(&self, cx: &Context) -> bool {
        let is_help = |it: &&ReplicaRecord| {
            it.id != cx.me.id
                && !self.unwanted.contains(&it.id)
                && cx.view.member(it.id).is_some_and(Member::is_working)
        };
        self.segments().all(|segment| segment.replicas.iter().filter(is_help).count() >= 2)
    }

    /// The replicas of all segments that the directory lists, or is about to.
    pub(crate) fn replica_nodes(&self) -> impl Iterator<Item = &ReplicaRecord> {
        self.segments().flat_map(|segment| &segment.replicas)
    }

    fn segments(&self) -> impl Iterator<Item = &SegmentRecord> {
        let records = self.pending.iter().map(|(_, record)| record).chain([&self.record]);
        records.flat_map(|record| &record.segments)
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.record.segments.is_empty() && self.pending.is_none()
    }

    pub(crate) fn stays_open(&self) -> bool {
        self.pending.as_ref().is_none_or(|(_, record)| !record.segments.is_empty())
    }

    /// Acts on the verdict of a change to the chain.
    pub(crate) fn advance(&mut self, cx: &mut Context, log: &mut Log) {
        let Some(verdict) = self.pending.as_ref().and_then(|it| cx.writes.verdict(it.0)) else {
            return;
        };
        let (Verdict::Won, Some((_, record))) = (verdict, self.pending.take()) else { return };
        match record.segments.last() {
            Some(newest) if record.next_segment > self.record.next_segment => {
                let names: Vec<_> = newest.replicas.iter().map(|it| it.name.as_str()).collect();
                cx.notice(Notice::Info(format!(
                    "the log continues on the replicas {}",
                    names.join(", ")
                )));
                self.laggards.end_segment(cx, log.segment.as_ref(), self.opened_at);
                let id = SegmentId { writer: cx.me.id, number: newest.number };
                log.open_segment(
                    cx,
                    id,
                    newest.replicas.iter().map(|replica| replica.id).collect(),
                );
                if self.record.segments.is_empty() {
                    log.disown_checkpoints();
                }
                self.mark = (cx.now.instant, log.committed());
                (self.opened_at, self.backfill) = (cx.now.instant, None);
            }
            Some(_) => {}
            None => (log.segment, self.backfill) = (None, None),
        }
        if let (Some(segment), Some(oldest)) = (&mut log.segment, record.segments.first()) {
            segment.needed.segment = oldest.number;
        }
        if record.segments.len() <= 1 {
            log.older_bytes = 0;
        }
        log.start = record.log_start.batch;
        self.laggards.older_segments = record.segments.len().saturating_sub(1);
        (self.record, self.changed_at) = (record, cx.now.instant);
    }

    /// Takes up another node's offer to stand in for the directory, if that is unreachable.
    pub(crate) fn take_offer(
        &mut self,
        cx: &mut Context,
        log: &Log,
        proxy: NodeId,
        choice: Option<Choice>,
        unwanted: &[NodeId],
    ) {
        if cx.view.reachable {
            return;
        }
        self.offered_until = cx.after(cx.config.tuning.log.between_offers);
        self.unwanted.extend(unwanted);
        // The proxy names itself if it drains, and others only if they are dead.
        let replicas = || self.replicas().iter().map(|it| it.id);
        let alive = replicas().filter(|it| *it == proxy || !unwanted.contains(it)).count();
        // One that has emptied itself is unwanted, and yet in the choice if there is no other.
        let is_chosen = |id| choice.iter().flat_map(|it| &it.replicas).any(|it| it.id == id);
        let wants_another = replicas()
            .any(|it| (unwanted.contains(&it) && !is_chosen(it)) || choice::was_slow(cx, it));
        if let Some(choice) = choice
            && let [writer, others @ ..] = &choice.replicas[..]
            && writer.id == cx.me.id
            && !self.is_closed()
            && (choice.replicas.len() > alive
                || (wants_another && choice.replicas.len() == cx.config.replicas))
            && self.pending.is_none()
        {
            let is_unfit = |it: &NodeId| self.is_unfit(cx, *it);
            let unfit: Vec<_> = others.iter().map(|it| it.id).filter(is_unfit).collect();
            match unfit.is_empty() {
                true => self.extend(cx, log, choice),
                false => cx.send(proxy, Traffic::Proxy(ProxyMessage::Avoid(unfit))),
            }
        }
        if let Some((id, txn)) = self.pending.as_ref().and_then(|it| cx.writes.undecided(it.0)) {
            cx.send(proxy, Traffic::Proxy(ProxyMessage::Run(id, txn)));
        }
    }

    /// Notes that a link to `node` works, and returns whether that is news.
    pub(crate) fn link_up(&mut self, node: NodeId) -> bool {
        self.asked.remove(&node);
        self.linked.insert(node)
    }

    pub(crate) fn forget_link(&mut self, node: NodeId) {
        self.linked.remove(&node);
    }

    /// Opens a new segment if there is a reason to, or closes the log if it is not `needed`.
    pub(crate) fn review(&mut self, cx: &mut Context, log: &mut Log, needed: bool) {
        let Some(standing) = cx.view.member(cx.me.id).map(|me| me.standing) else { return };
        // A node that empties itself keeps its log open, so it must replace draining replicas as others do.
        if cx.view.member(cx.me.id).is_some_and(choice::stays) {
            self.active_at = cx.now.instant;
        }
        self.find_slow_replicas(cx, log);
        let replicas = self.record.segments.iter().flat_map(|segment| &segment.replicas);
        self.unwanted.retain(|id| !cx.view.reachable && replicas.clone().any(|it| it.id == *id));
        let least = if self.unwanted.is_empty() { Urgency::Routine } else { Urgency::Awaited };
        self.urgency = replicas.map(|it| self.urgency_of(cx, it.id)).fold(least, Urgency::min);

        let is_kept = self.draining_replica_nodes(cx).next().is_some();
        self.holds_up_a_drain.note(cx.now.instant, is_kept);
        if self.pending.is_some() || !cx.view.reachable {
            return;
        }
        if !needed {
            self.linking = TrueSince::default();
            if !self.is_closed() {
                self.submit(cx, MemberRecord { segments: vec![], ..self.record.clone() }, vec![]);
            }
            return;
        }
        let Some(choice) = self.choose_among_the_linked(cx) else { return };
        let best = &choice.replicas;
        self.pardon_for_a_drain(cx, best);
        let oversized = log.segment.as_ref().is_some_and(|segment| {
            let is_old = cx.is_past(self.opened_at + cx.config.segment_life());
            let is_large = segment.bytes > cx.config.log_trim_bytes || log.lacks_disk_room(cx);
            ((is_large || is_old) && self.record.segments.len() == 1)
                || segment.leader.retained_bytes() > RETAINED_BYTES
        });
        let current = self.replicas();
        // A log's first replicas are whichever nodes were up first. Changing them is cheap while
        // the log is short.
        let young = self.record.next_segment < cx.config.tuning.log.young_segments
            && log.segment.as_ref().is_some_and(|it| it.bytes < cx.config.tuning.log.young_bytes);
        let score = self.score(cx, current);
        let better = match self.score(cx, best).cmp(&score) {
            Ordering::Equal => {
                young
                    && best != current
                    && standing == Standing::Active
                    && self.record.segments.len() == 1
            }
            unequal => unequal.is_gt(),
        };
        // A dead or slow replica is replaced at once. Other changes wait until it is known which
        // nodes will drain.
        let waits = cx.drains.is_gathering(cx.now.instant) && score.prompt == cx.config.replicas;
        if best.len() > cx.config.replicas / 2 && (oversized || better) && !waits {
            self.extend(cx, log, choice);
        }
    }

    /// Gives the node that was slow longest ago another try, if even the `best` replicas include one that drains.
    /// Each is judged before the next is tried, so the log goes on committing if they are still slow.
    fn pardon_for_a_drain(&mut self, cx: &mut Context, best: &[ReplicaRecord]) {
        let leaves = |it: &ReplicaRecord| !cx.view.member(it.id).is_some_and(choice::stays);
        let (trial, now) = (self.laggards.time_to_store(cx) * 2, cx.now.instant);
        let is_at_rest = self.record.segments.len() == 1 && cx.is_past(self.pardoned_at + trial);
        if leaves(&best[0]) || !best.iter().any(leaves) || !is_at_rest {
            return;
        }
        let failed_at =
            |it: &Member| Some((cx.peers.failed_at(it.id(), Cargo::Replica, now)?, it.id()));
        let oldest = cx.view.active().filter_map(failed_at).min();
        if let Some((_, node)) = oldest.filter(|(at, _)| cx.is_past(*at + trial)) {
            cx.peers.pardon(node, Cargo::Replica);
            self.pardoned_at = now;
        }
    }

    /// Opens the links to the best replicas, and chooses among those that work. Only a repair doesn't wait for that.
    /// The links that happen to exist often lead to draining nodes or into one zone, and such a segment is replaced at once.
    fn choose_among_the_linked(&mut self, cx: &mut Context) -> Option<Choice> {
        // Links may be cut unnoticed, so a replica that works is left only for a node that has answered since.
        let is_to_be_left = |it: &ReplicaRecord| {
            self.urgency_of(cx, it.id) == Urgency::Awaited
                || cx.paths.has_detour(it.id, cx.now.instant)
        };
        let leaves_one = self.replicas().iter().any(is_to_be_left);
        if !std::mem::replace(&mut self.leaves_a_working_replica, leaves_one) && leaves_one {
            self.linked = self
                .linked
                .iter()
                .copied()
                .filter(|it| self.replica_nodes().any(|kept| kept.id == *it))
                .collect();
        }
        self.full.update(&cx.view, cx.me.id, cx.config.replicas);
        let best = choice::best(cx, (&cx.me, &self.full.nodes), |_| true);
        let others = best.replicas[1..].iter().map(|it| it.id);
        let is_linked = |it: &NodeId| self.linked.contains(it) && self.reaches(cx, *it);
        let unlinked = Vec::from_iter(others.filter(|it| !is_linked(it)));
        self.linking.note(cx.now.instant, !unlinked.is_empty());
        if unlinked.is_empty() {
            return Some(best);
        }
        unlinked.into_iter().for_each(|node| cx.send(node, LivenessMessage::ping(cx)));
        let waits = self.urgency != Urgency::Repair
            && !self.linking.has_lasted(cx.config.tuning.log.wait_for_links, cx.now.instant);
        (!waits)
            .then(|| choice::best(cx, (&cx.me, &self.full.nodes), |it| self.reaches(cx, it.id())))
    }

    /// The replicas of the newest segment.
    fn replicas(&self) -> &[ReplicaRecord] {
        self.record.segments.last().map_or(&[], |segment| &segment.replicas)
    }

    fn is_replica(&self, node: NodeId) -> bool {
        self.replicas().iter().any(|it| it.id == node)
    }

    /// How soon this replica should be replaced.
    fn urgency_of(&self, cx: &Context, replica: NodeId) -> Urgency {
        match cx.view.member(replica).filter(|it| it.standing != Standing::Dead) {
            None => Urgency::Repair,
            Some(_) if choice::was_slow(cx, replica) => Urgency::Repair,
            Some(member) if member.standing == Standing::Active => Urgency::Routine,
            Some(_) => Urgency::Awaited,
        }
    }

    fn extend(&mut self, cx: &mut Context, log: &Log, Choice { replicas, expect }: Choice) {
        let mut record = self.record.clone();
        if record.segments.is_empty() {
            record.log_start = LogStart::empty(log.committed().next());
        }
        // The number before it is left free for its backfill.
        record.segments.push(SegmentRecord { number: record.next_segment + 1, replicas });
        record.next_segment += 2;
        self.submit(cx, record, expect);
    }

    fn submit(&mut self, cx: &mut Context, record: MemberRecord, mut expect: Vec<Entry>) {
        expect.push(self.record.entry());
        let write = cx.submit(Txn { expect, write: vec![record.entry()] });
        self.pending = Some((write, record));
    }

    fn find_slow_replicas(&mut self, cx: &mut Context, log: &mut Log) {
        let Some(segment) = &mut log.segment else { return };
        if !cx.is_past(self.mark.0 + time_to_answer(cx)) {
            return;
        }
        // Without the directory the replica can't be replaced, so its batches must not pile up in
        // memory.
        if segment.leader.retained_bytes() > 2 * RETAINED_BYTES {
            segment.leader.write_off(self.mark.1);
        }
        self.laggards.end_round(cx, segment, self.mark);
        self.mark = (cx.now.instant, log.committed());
        self.search_for_replicas(cx);
    }

    pub(crate) fn hear_replica(&mut self, cx: &Context, replica: NodeId) {
        self.laggards.hear(cx, replica);
    }

    /// Asks many other nodes at once whether they can be reached, if the log has wanted another replica
    /// for a whole round. Trying them one by one would take a round for each.
    fn search_for_replicas(&mut self, cx: &mut Context) {
        let mut silent = std::mem::take(&mut self.asked);
        silent.retain(|it| !self.is_replica(*it));
        self.linked.retain(|it| !silent.contains(it));
        // A third node may reach them, which is better than to hold a drain up.
        let drains = |it: &Member| it.standing == Standing::Draining;
        if cx.view.reachable
            && self.replica_nodes().filter_map(|it| cx.view.member(it.id)).any(drains)
        {
            for node in cx.random.choose_multiple(silent, cx.config.replicas) {
                cx.check_path(node);
            }
        }
        let others = self.replicas().iter().filter(|it| it.id != cx.me.id);
        let sound = others.filter(|it| self.urgency_of(cx, it.id) == Urgency::Routine).count();
        self.searching.note(cx.now.instant, sound + 1 < cx.config.replicas);
        if self.searching.has_lasted(SLOW_REPLICA, cx.now.instant) {
            let others = cx.contacts();
            self.asked.extend(cx.random.choose_multiple(others, CONTACTS));
            self.asked.iter().for_each(|it| cx.send(*it, LivenessMessage::ping(cx)));
        }
    }

    fn score(&self, cx: &Context, replicas: &[ReplicaRecord]) -> Score {
        let mut score = choice::score(cx, &self.full.nodes, replicas);
        // A detour works, so it isn't worth a third segment.
        if self.record.segments.len() > 1 {
            score.direct = 0;
        }
        let is_leaving = cx.now.instant > self.active_at
            && !cx.is_past(self.active_at + cx.config.tuning.log.keep_draining_replica_for);
        if is_leaving {
            Score { staying: 0, active: 0, with_room: 0, zones: 0, ..score }
        } else {
            score
        }
    }
}
