//! The checkpoints that the hosts share, and their one answer to the collector of garbage.
//!
//! What a host does after its cut waits until all have cut. So the log has before the checkpoint's record all that was written
//! before any cut, and nothing else. `testing/model` shows why each step is needed.

use super::{HostOrder, Hosts, Shard};
use crate::cold_storage::delegates;
use crate::context::Context;
use crate::ids::{Index, NodeId};
use crate::log::Log;
use crate::peer::store::{GarbageAnswer, GarbageQuestion};

impl Hosts {
    /// Has the hosts cut for a checkpoint, if it is time. Returns whether its record has just begun the next batch.
    /// `wanted_from` is a batch that the log wants to be trimmed up to.
    pub(crate) fn cut_checkpoint(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        wanted_from: Option<Index>,
    ) -> bool {
        let unstored = self.summary().unstored;
        if !self.is_cutting && self.checkpoints.is_due(cx, log, unstored, wanted_from) {
            self.is_cutting = true;
            let rows = self.checkpoints.ask_for_rows(cx, unstored);
            self.order(cx, HostOrder::Cut(rows));
            self.hear(cx, log);
        }
        let Some(cuts) = self.gather(|it| &mut it.cuts) else { return false };
        self.checkpoints.cut(cx, log, cuts);
        self.is_cutting = false;
        // Their batches follow in the next pass, so a log that ends with this record has no turn after it.
        self.members.iter_mut().for_each(|it| it.is_at_its_cut = false);
        true
    }

    pub(super) fn advance_checkpoint(&mut self, cx: &mut Context, log: &mut Log) {
        let Some(places) = self.checkpoints.advance(cx, log) else { return };
        // A host notes only what it has captured, so an actor that has gone or come back does no harm.
        for (host, places) in self.numbers().zip(self.divide(places.into_iter(), |it| it.0)) {
            self.order_one(cx, host, HostOrder::Note(places));
        }
    }

    pub(crate) fn has_old_checkpoint(&mut self, cx: &Context, log: &Log) -> bool {
        self.checkpoints.is_old(cx, log, self.summary().unstored)
    }

    /// The question has come by this `way`.
    pub(crate) fn answer_collector(
        &mut self,
        cx: &mut Context,
        log: &Log,
        way: Vec<NodeId>,
        question: GarbageQuestion,
    ) {
        match question {
            GarbageQuestion::Pin(round) => {
                self.checkpoints.pin(cx, log, self.shards.values().all(Shard::is_idle), round);
                delegates::answer(cx, way, cx.me.id, GarbageAnswer::Pinned(round));
            }
            GarbageQuestion::Collect(round) => self.order(cx, HostOrder::Collect(round, way)),
            GarbageQuestion::Compact(objects) => {
                self.checkpoints.do_without(&objects);
                self.order(cx, HostOrder::Compact(objects));
            }
        }
    }

    /// The pin has kept whatever a host released before it answered, or a later host will release.
    pub(super) fn name_objects_in_use(&mut self, cx: &mut Context, round: u64, way: Vec<NodeId>) {
        let Some(answers) = self.gather(|it| &mut it.in_use) else { return };
        let Some(unused) = self.checkpoints.unpin(round) else { return };
        let (mut objects, mut unloadable) = (Vec::from_iter(unused.map(|it| (it, 0))), Vec::new());
        for answer in answers {
            objects.extend(answer.objects);
            unloadable.extend(answer.unloadable);
        }
        delegates::answer(cx, way, cx.me.id, GarbageAnswer::InUse(round, objects, unloadable));
    }
}
