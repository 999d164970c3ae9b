//! A node's answers to the collector of garbage in the object store.

use super::Host;
use crate::context::Context;
use crate::ids::{Index, NodeId};
use crate::log::Log;
use crate::peer::Traffic;
use crate::peer::store::GarbageMessage;

impl Host {
    pub(crate) fn answer_collector(
        &mut self,
        cx: &mut Context,
        log: &Log,
        from: NodeId,
        message: GarbageMessage,
    ) {
        self.retire_released(log);
        let answer = match message {
            GarbageMessage::Pin(round) => {
                // The pin of a round that was dropped would otherwise keep garbage from this one.
                self.references.end_other_pin(round);
                self.forget_retired(cx, log);
                self.references.pin(round, cx.now.instant);
                GarbageMessage::Pinned(round)
            }
            GarbageMessage::Collect(round) => {
                let Some(retired) = self.references.unpin(round) else { return };
                let unused = retired.chain(self.checkpoints.objects()).map(|object| (object, 0));
                GarbageMessage::InUse(round, unused.chain(self.catalog.objects()).collect())
            }
            GarbageMessage::Compact(objects) => return self.compact(objects),
            GarbageMessage::Pinned(_) | GarbageMessage::InUse(..) => return,
        };
        cx.send(from, Traffic::Garbage(answer));
    }

    /// The log written so far may still refer to an object that the catalog no longer uses.
    pub(super) fn retire_released(&mut self, log: &Log) {
        self.references.retire(self.catalog.take_released(), log.open_batch());
    }

    /// Forgets the retired objects that no recovery of this node could need any more.
    pub(super) fn forget_retired(&mut self, cx: &Context, log: &Log) {
        let Some(me) = cx.view.member(cx.me.id) else { return };
        // The pointers that a move has sent are safe only once its target has them.
        if self.shards().all(|shard| shard.is_idle()) {
            // A drained node has no log to be recovered from, and no checkpoint would free them.
            let is_closed = !log.is_open() && me.record.segments.is_empty();
            let start = if is_closed { log.open_batch().next() } else { me.record.log_start.batch };
            self.references.forget_before(start, cx.now.instant);
        }
    }

    /// Whether trimming the log up to `start` would let the collector delete anything.
    pub(crate) fn frees_objects_at(&self, start: Index) -> bool {
        self.references.any_freed_by(start)
    }
}
