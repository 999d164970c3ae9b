//! Copies the untrimmed part of the log to new replicas while the object store is unavailable.
//!
//! Usually a checkpoint makes the old segments needless within a moment. If none comes, their
//! batches are copied, in the background, into a segment of their own on the new replicas. The
//! directory lists that one only when it is complete, and drops the old ones in the same write.

use super::reader::{Reader, Source};
use super::writer::Segment;
use crate::api::errors::DataError;
use crate::api::tuning::log::SLOW_REPLICA;
use crate::cluster::records::SegmentRecord;
use crate::context::Context;
use crate::ids::{Index, SegmentId};
use crate::load::{Urgency, Work};
use crate::time::TrueSince;

pub(super) struct Backfill {
    pub(super) record: SegmentRecord,
    pub(super) reader: Reader,
    pub(super) segment: Segment,
    proposed: Index,
    /// Since when only this node's own disk has lacked a batch.
    awaits_own_disk: TrueSince,
}

impl Backfill {
    /// Begins to copy the batches from `start` up to the first of the segment `newest`. They are
    /// read from `old`.
    pub(super) fn new(
        cx: &Context,
        old: &[SegmentRecord],
        start: Index,
        (newest, first): (&SegmentRecord, Index),
    ) -> Self {
        let id = |number| SegmentId { writer: cx.me.id, number };
        let sources = old.iter().flat_map(|segment| {
            let (segment, replicas) = (id(segment.number), segment.replicas.iter());
            replicas.map(move |it| Source { replica: it.id, segment, end: first.previous() })
        });
        let sources = sources.filter(|it| !cx.view.is_dead(it.replica)).collect();
        // The segment number just below each segment's own is reserved for its backfill.
        let record = SegmentRecord { number: newest.number - 1, ..newest.clone() };
        let replicas = record.replicas.iter().map(|replica| replica.id).collect();
        // Its replicas stand in for those of the old segments, which may have just granted a whole lease.
        let segment = Segment::new(id(record.number), start, replicas, cx.after(cx.config.lease));
        Self {
            record,
            reader: Reader::new(cx, start, sources),
            segment,
            proposed: start.previous(),
            awaits_own_disk: TrueSince::default(),
        }
    }

    /// Returns whether every live replica has it all, and those are a majority.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        urgency: Urgency,
    ) -> Result<bool, DataError> {
        while self.segment.leader.retained_bytes() < cx.config.tuning.log.backfill_window_bytes
            && !self.reader.is_done()
            && cx.may_do(Work::Bytes, urgency)
            && let Some(batch) = self.reader.poll(cx)?
        {
            cx.pace.spend(Work::Bytes, batch.len() as f64);
            self.proposed = self.proposed.next();
            self.segment.propose(cx, batch);
        }
        let leader = &mut self.segment.leader;
        let others = self.record.replicas.iter().filter(|it| it.id != cx.me.id);
        let mut alive = others.filter(|it| !cx.view.is_dead(it.id));
        let is_stored = leader.committed() >= self.proposed
            && alive.all(|it| leader.stored_by(it.id) >= self.proposed);
        // Any other replica that hangs is replaced. This one would keep the window full for ever.
        self.awaits_own_disk.note(cx.now.instant, is_stored && leader.retained_bytes() > 0);
        if self.awaits_own_disk.has_lasted(SLOW_REPLICA, cx.now.instant) {
            leader.write_off(self.proposed);
        }
        Ok(is_stored && self.reader.is_done())
    }
}
