//! Reading a dead node's log into the images of its actors. No game code runs here.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::cluster::records::ShardRecord;
use crate::context::{Budget, Context};
use crate::ids::{self, ActorId, Generation, Index, NodeId, Range, SegmentId};
use crate::log::{Assembly, Image, Record, ToReplica};
use crate::peer::Traffic;
use crate::range_map::RangeMap;

const TICKS_TO_ASK_AGAIN: u32 = 5;
const TICKS_TO_GIVE_UP: u32 = 30;
/// Reading stays this many batches ahead of folding at most.
const BATCHES_AHEAD: usize = 20_000;

/// A copy of one segment.
#[derive(Debug, Clone, Copy)]
pub(super) struct SealedCopy {
    pub(super) replica: NodeId,
    pub(super) segment: SegmentId,
    pub(super) end: Index,
}

/// What a log comes to.
#[derive(Default)]
pub(super) struct Estate {
    images: BTreeMap<ActorId, Image>,
    holds: RangeMap<Generation>,
    assembly: Assembly,
    /// For each unfinished snapshot, the turns since its first piece.
    turns_behind: BTreeMap<ActorId, Vec<u8>>,
}

impl Estate {
    pub(super) fn actor_count(&self) -> usize {
        self.images.len()
    }

    /// Whether the log has the shard. If the claim never settled, a hold from an earlier stay of
    /// the same range doesn't count.
    pub(super) fn holds(&self, shard: &ShardRecord) -> bool {
        let least = if shard.source.is_some() { shard.generation } else { Generation(0) };
        let held = self.holds.within(shard.range).filter(|(_, generation)| *generation >= least);
        // Counted modulo 2^128, since all ids are one more than fits.
        let width = |range: Range| (range.last.0 - range.first.0).wrapping_add(1);
        held.map(|(range, _)| width(range)).reduce(u128::wrapping_add) == Some(width(shard.range))
    }

    pub(super) fn image_after(
        &mut self,
        range: Range,
        cursor: Option<ActorId>,
    ) -> Option<(ActorId, Image)> {
        let cursor = cursor.or(range.first.0.checked_sub(1).map(ActorId));
        let (id, image) = ids::after(&mut self.images, cursor)?;
        range.contains(id).then(|| (id, image.clone()))
    }

    fn fold(&mut self, mut batch: &[u8]) -> Result<(), String> {
        while !batch.is_empty() {
            let whole = batch;
            match Record::take(&mut batch)? {
                Record::Piece { actor, offset, total, bytes } => {
                    if offset == 0 {
                        self.turns_behind.insert(actor, Vec::new());
                    }
                    if let Some(snapshot) = self.assembly.add(actor, offset, total, bytes) {
                        let turns = self.turns_behind.remove(&actor).unwrap_or_default();
                        self.images.insert(actor, Image { snapshot, turns });
                    }
                }
                Record::Turn { actor, .. } => {
                    let record = &whole[..whole.len() - batch.len()];
                    let image = self.images.get_mut(&actor).map(|image| &mut image.turns);
                    let tails = image.into_iter().chain(self.turns_behind.get_mut(&actor));
                    tails.for_each(|turns| turns.extend_from_slice(record));
                }
                Record::Gone(actor) => self.forget(Range::only(actor)),
                Record::Hold { range, generation } => self.holds.insert(range, generation),
                Record::Clear(range) => {
                    self.forget(range);
                    self.holds.remove(range);
                }
            }
        }
        Ok(())
    }

    fn forget(&mut self, range: Range) {
        self.images.extract_if(range.ids(), |_, _| true).for_each(drop);
        self.turns_behind.extract_if(range.ids(), |_, _| true).for_each(drop);
    }
}

/// Reads the log to the end of its longest copy. A batch has the same bytes wherever it is found,
/// since only one node ever wrote it; so any copy will do for any batch.
pub(super) struct Reader {
    copies: Vec<SealedCopy>,
    /// The next batch to ask for, and how many copies have failed to give it.
    next: Index,
    failed: usize,
    asked: bool,
    silent_ticks: u32,
    unfolded: VecDeque<Bytes>,
    estate: Estate,
}

impl Reader {
    pub(super) fn new(cx: &Context, start: Index, mut copies: Vec<SealedCopy>) -> Self {
        copies.sort_by_key(|copy| (copy.segment, copy.replica != cx.me.id));
        let (unfolded, estate) = Default::default();
        Self { copies, next: start, failed: 0, asked: false, silent_ticks: 0, unfolded, estate }
    }

    fn copy(&self) -> Option<SealedCopy> {
        self.copies.iter().filter(|copy| copy.end >= self.next).nth(self.failed).copied()
    }

    pub(super) fn take_page(
        &mut self,
        cx: &mut Context,
        asked: (NodeId, SegmentId),
        from: Index,
        batches: Vec<Bytes>,
    ) {
        if from != self.next || self.copy().is_none_or(|it| (it.replica, it.segment) != asked) {
            return;
        }
        self.failed = if batches.is_empty() { self.failed + 1 } else { 0 };
        self.next = Index(from.0 + batches.len() as u64);
        (self.asked, self.silent_ticks) = (false, 0);
        self.unfolded.extend(batches);
        cx.wake_now();
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        self.silent_ticks += u32::from(self.asked);
        self.asked &= !self.silent_ticks.is_multiple_of(TICKS_TO_ASK_AGAIN);
        let dead = self.copy().is_some_and(|copy| cx.view.is_dead(copy.replica));
        if dead || self.silent_ticks >= TICKS_TO_GIVE_UP {
            (self.failed, self.silent_ticks, self.asked) = (self.failed + 1, 0, false);
        }
    }

    /// Asks for the next page and folds the last. Returns the estate once the log is read.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        budget: Budget,
    ) -> Result<Option<Estate>, String> {
        let read_all = self.copies.iter().all(|copy| copy.end < self.next);
        if !read_all && !self.asked && self.unfolded.len() < BATCHES_AHEAD {
            let unreadable = || format!("no copy of batch {} of its log can be read", self.next.0);
            let SealedCopy { replica, segment, .. } = self.copy().ok_or_else(unreadable)?;
            cx.send(replica, Traffic::ToReplica(ToReplica::Read { segment, from: self.next }));
            self.asked = true;
        }
        while let Some(batch) = self.unfolded.pop_front() {
            self.estate.fold(&batch)?;
            if !budget() {
                cx.wake_now();
                return Ok(None);
            }
        }
        Ok(read_all.then(|| std::mem::take(&mut self.estate)))
    }
}
