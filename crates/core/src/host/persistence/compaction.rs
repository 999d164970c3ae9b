//! Uploads again the actors in objects that are mostly garbage, so that those can be deleted.
//!
//! The same walk finds the sleepers whose objects are missing, since their fetches fail.

use std::collections::BTreeSet;

use super::Storage;
use crate::context::Budget;
use crate::host::actors::{Need, Slot, Stay};
use crate::host::parts::Parts;
use crate::ids::{self, ActorId, Range};
use crate::object_layout::ObjectId;

/// A walk through the catalog, for the actors in objects that are mostly garbage.
#[derive(Default)]
pub(super) struct Compaction {
    objects: BTreeSet<ObjectId>,
    left: Option<Range>,
    /// What was taken up since the last checkpoint.
    pub(super) bytes: u64,
}

impl Storage {
    pub(crate) fn compact(&mut self, objects: Vec<ObjectId>) {
        let compaction = &mut self.compaction;
        compaction.objects = objects.into_iter().collect();
        if self.catalog.objects().any(|(object, _)| compaction.objects.contains(&object)) {
            compaction.left.get_or_insert(Range::ALL);
        }
    }

    /// Has the next checkpoint upload again some of the actors that are in sparse objects.
    pub(super) fn advance_compaction(
        &mut self,
        Parts { cx, actors, shards, .. }: &mut Parts,
        budget: Budget,
    ) {
        while let Some(left) = self
            .compaction
            .left
            .filter(|_| self.compaction.bytes < cx.config.tuning.objects.compacted_bytes)
            .filter(|_| !self.is_anyone_in_line(Need::Compaction))
        {
            let rows: Vec<_> =
                self.catalog.within(left).take(cx.config.tuning.snapshots.rows_per_look).collect();
            self.compaction.left = rows.last().and_then(|(id, _)| ids::after(left, Some(*id)));
            for (id, place) in rows {
                let is_sparse =
                    place.extents().any(|it| self.compaction.objects.contains(&it.object));
                if !is_sparse || !shards.is_at_home(id) || actors.get(id).is_some_and(Slot::is_lost)
                {
                    continue;
                }
                self.compaction.bytes += u64::from(place.first.len);
                cx.counters.compactions += 1;
                if let Some(slot) = actors.get_mut(id) {
                    // Its upload may be under way, and would never count if it outlasts a round of the collector.
                    if !slot.image.is_new() {
                        self.upload_anew(id, slot);
                    }
                } else if self.wake(actors, id) {
                    actors.get_mut(id).expect("it was just woken").stay = Stay::Asleep(place.wake);
                }
            }
            if !budget() {
                return cx.wake_now();
            }
        }
    }

    pub(in crate::host) fn upload_anew(&mut self, id: ActorId, slot: &mut Slot) {
        if slot.image.is_loaded() {
            self.checkpoints.before_change(id, slot);
            slot.image.leave_place();
        }
    }
}
