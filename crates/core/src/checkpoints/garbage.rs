//! Keeps the collector from deleting the objects that a recovery of this node may need.

use super::{Checkpoints, Step, UnderWay};
use crate::context::Context;
use crate::ids::Index;
use crate::log::Log;
use crate::object_layout::ObjectId;

impl Checkpoints {
    /// The log written so far may still refer to bytes that the catalog no longer uses.
    pub(crate) fn retire(&mut self, log: &Log, objects: impl IntoIterator<Item = ObjectId>) {
        self.references.retire(objects, log.open_batch());
    }

    /// Forgets the retired objects that no recovery of this node could need any more. The pointers that a
    /// move has sent are safe only once its target has them, so that waits until all shards `are_idle`.
    pub(crate) fn forget_retired(&mut self, cx: &mut Context, log: &Log, are_idle: bool) {
        let Some(me) = cx.view.member(cx.me.id) else { return };
        if are_idle {
            // A drained node has no log to be recovered from, and no checkpoint would free them.
            let is_closed = !log.is_open() && me.record.segments.is_empty();
            if is_closed {
                self.drop_index(cx, log);
            }
            let start = if is_closed { log.open_batch().next() } else { log.start() };
            self.references.forget_before(start, cx.now.instant);
        }
    }

    /// A closed log's index has the tags of actors that may be deleted elsewhere. So has a checkpoint whose cut
    /// that log has not committed. If the log opens again, its index begins anew.
    fn drop_index(&mut self, cx: &mut Context, log: &Log) {
        let stuck = self.under_way.take_if(|it| matches!(it.step, Step::Uploading(..)));
        if let Some(UnderWay { step: Step::Uploading(upload, _), objects, .. }) = stuck {
            upload.stop(cx);
            self.retire(log, objects.into_iter().map(|(object, _)| object));
        }
        if self.under_way.is_none() {
            let index = std::mem::take(&mut self.index);
            self.retire(log, index.objects());
        }
    }

    /// Forgets no more objects until the collector's round has asked for them.
    pub(crate) fn pin(&mut self, cx: &mut Context, log: &Log, are_idle: bool, round: u64) {
        // The pin of a round that was dropped would otherwise keep garbage from this one.
        self.references.end_other_pin(round);
        self.forget_retired(cx, log, are_idle);
        self.references.pin(round, cx.now.instant);
    }

    /// The objects that are needed, or were since the pin, besides those in the catalog.
    pub(crate) fn unpin(&mut self, round: u64) -> Option<impl Iterator<Item = ObjectId>> {
        let uploading = self.under_way.iter().flat_map(|it| &it.objects);
        let own = self.index.objects().chain(uploading.map(|(object, _)| *object));
        Some(self.references.unpin(round)?.chain(own))
    }

    /// Has the next index rely on none of these objects. The last may only have been slow to upload, and
    /// its loss makes the store stale anyway.
    pub(crate) fn do_without(&mut self, objects: &[ObjectId]) {
        if self.index.objects().rev().skip(1).any(|object| objects.contains(&object)) {
            self.forget_index();
        }
    }

    /// Whether trimming the log up to `start` would let the collector delete anything.
    pub(crate) fn frees_objects_at(&self, start: Index) -> bool {
        self.references.any_freed_by(start)
    }

    /// Protects every object that the log has referred to from garbage collection, or ends that.
    pub(crate) fn keep_objects(&mut self, keeps: bool) {
        self.references.are_backed_up = keeps;
    }
}
