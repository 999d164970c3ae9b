//! A node's answers to the collector of garbage in the object store.

use super::Host;
use crate::context::Context;
use crate::ids::{Index, NodeId};
use crate::log::Log;
use crate::peer::Traffic;
use crate::snapshots::GarbageMessage;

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

    /// Whether trimming the log up to `start` would let the collector delete anything.
    pub(crate) fn frees_objects_at(&self, start: Index) -> bool {
        self.references.any_freed_by(start)
    }
}
