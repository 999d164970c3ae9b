//! A node's answers to the collector of garbage in the object store.

use super::Storage;
use crate::host::actors::{Actors, Obstacle};
use crate::host::parts::Parts;
use crate::ids::{ActorId, Index};
use crate::log::Log;
use crate::object_layout::Extent;
use crate::peer::store::{GarbageAnswer, GarbageQuestion};

impl Storage {
    pub(in crate::host) fn answer_collector(
        &mut self,
        parts: &mut Parts,
        question: GarbageQuestion,
    ) -> Option<GarbageAnswer> {
        self.retire_released(parts.log);
        match question {
            GarbageQuestion::Pin(round) => {
                // The pin of a round that was dropped would otherwise keep garbage from this one.
                self.references.end_other_pin(round);
                self.forget_retired(parts);
                self.references.pin(round, parts.cx.now.instant);
                Some(GarbageAnswer::Pinned(round))
            }
            GarbageQuestion::Collect(round) => {
                let retired = self.references.unpin(round)?;
                let unused = retired.chain(self.checkpoints.objects()).map(|object| (object, 0));
                let objects = unused.chain(self.catalog.objects()).collect();
                Some(GarbageAnswer::InUse(round, objects, self.unloadable_extents(parts.actors)))
            }
            GarbageQuestion::Compact(objects) => {
                self.compact(objects);
                None
            }
        }
    }

    pub(in crate::host) fn tick(&mut self, parts: &mut Parts) {
        self.retire_released(parts.log);
        self.forget_retired(parts);
        self.follow_pressure(parts.cx, parts.actors);
    }

    /// The extents that no compaction can upload anew, since some object of their actor is lost or unreadable.
    fn unloadable_extents(&self, actors: &Actors) -> Vec<(ActorId, Extent)> {
        let stuck = actors
            .blocked_by(Obstacle::Fetching)
            .filter(|id| self.fetches_in_vain(*id))
            .chain(actors.blocked_by(Obstacle::Lost));
        stuck
            .filter_map(|id| Some((id, self.catalog.get(id)?)))
            .flat_map(|(id, place)| Vec::from_iter(place.extents().map(|extent| (id, extent))))
            .collect()
    }

    /// The log written so far may still refer to bytes that the catalog no longer uses.
    fn retire_released(&mut self, log: &Log) {
        self.references.retire(self.catalog.take_released(), log.open_batch());
    }

    /// Forgets the retired objects that no recovery of this node could need any more.
    fn forget_retired(&mut self, Parts { cx, log, shards, .. }: &Parts) {
        let Some(me) = cx.view.member(cx.me.id) else { return };
        // The pointers that a move has sent are safe only once its target has them.
        if shards.iter().all(|shard| shard.is_idle()) {
            // A drained node has no log to be recovered from, and no checkpoint would free them.
            let is_closed = !log.is_open() && me.record.segments.is_empty();
            let start = if is_closed { log.open_batch().next() } else { log.start() };
            self.references.forget_before(start, cx.now.instant);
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
