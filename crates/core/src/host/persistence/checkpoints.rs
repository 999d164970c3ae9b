//! Checkpoints: uploading what has changed, so that the log before it is no longer needed.
//!
//! 1. *Cut*: a `Checkpoint` record begins a batch, and names the objects of an index.
//! 2. *Capture* each changed actor's image as it was at the cut. That is done a few at a time, and
//!    always before the image changes again.
//! 3. *Pack* the images, and write the index, on a worker.
//! 4. *Upload* them. From then on, a recovery may start at the cut.
//! 5. *Note* each actor's new place in the catalog.
//!
//! An index is a list of the log's own records. It usually holds only what has changed since the
//! last one, and all of the catalog once those have grown many. It begins with a copy of its
//! `Checkpoint` record, so that it can be used even if the log is lost. It is uploaded under two
//! keys, so that a recovery can do without either. The second copy waits until the cut is committed, so
//! it also shows a recovery whether the log has gone back.

use super::Storage;
use crate::api::work::Lane;
use crate::cold_storage::{Catalog, Upload};
use crate::context::{Budget, Context};
use crate::encoding::encode_into;
use crate::host::actors::{Actors, Slot, Stay};
use crate::host::parts::Parts;
use crate::ids::{ActorId, Index, Range};
use crate::jobs::{JobResult, Packed};
use crate::log::{INDEX_SEAL, Log, Record};
use crate::object_layout::{Item, Object, ObjectId, Packer, Place, Wake};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Checkpoints {
    /// The number of the next checkpoint.
    number: u32,
    /// The actors that have changed since the last cut.
    dirty: Vec<ActorId>,
    /// The records that have changed the catalog since then.
    changes: Vec<u8>,
    last_cut: Instant,
    /// The store has a checkpoint with every change before this moment.
    covered_until: Instant,
    /// Whether any actor here has written letters.
    has_seen_letters: bool,
    /// The size of the actors that wait for the next checkpoint so that they can sleep.
    awaited_bytes: u64,
    /// The objects of the last index, with their sizes.
    index: Vec<(ObjectId, usize)>,
    /// Whether the store has lost some of those, so that the next index must do without them.
    is_index_lost: bool,
    under_way: Option<UnderWay>,
}

struct UnderWay {
    batch: Index,
    /// Its `Checkpoint` record.
    record: Vec<u8>,
    index: ObjectId,
    /// Whether its index holds the whole catalog, rather than only the changes.
    is_whole: bool,
    objects: Vec<(ObjectId, usize)>,
    step: Step,
}

enum Step {
    Capturing { left: Vec<ActorId>, items: Vec<Item>, base: Base },
    Packing,
    Uploading(Upload, Vec<(ActorId, Place)>),
    Noting(Vec<(ActorId, Place)>),
}

/// What an index has besides the places of the actors that are uploaded with it.
enum Base {
    Changes(Vec<u8>),
    Whole(Box<Catalog>),
}

impl Checkpoints {
    /// Must be called before an actor's image changes.
    pub(super) fn before_change(&mut self, id: ActorId, slot: &mut Slot) {
        self.capture(id, slot);
        if slot.dirty_for.replace(self.number).is_none() {
            self.dirty.push(id);
        }
    }

    /// Captures the actor's image for the checkpoint under way, unless that has been done or isn't
    /// needed.
    pub(super) fn capture(&mut self, id: ActorId, slot: &mut Slot) {
        if slot.dirty_for.take_if(|number| *number != self.number).is_none() {
            return;
        }
        let Some(UnderWay { step: Step::Capturing { items, .. }, .. }) = &mut self.under_way else {
            unreachable!("the capture of checkpoint {} ended without {id}", self.number - 1);
        };
        let wake = if let Stay::Asleep(wake) = slot.stay { wake } else { Wake::Now };
        items.push(slot.image.begin_upload(id, wake));
    }

    /// Logs a record that changes the catalog, and keeps it for the next index.
    pub(super) fn log_change(&mut self, log: &mut Log, record: &Record) {
        log.append(record);
        encode_into(&mut self.changes, record);
    }

    pub(super) fn note_awaited(&mut self, bytes: u64) {
        self.awaited_bytes += bytes;
    }

    pub(super) fn awaited_bytes(&self) -> u64 {
        self.awaited_bytes
    }

    /// The objects of the index, and of the checkpoint under way.
    pub(super) fn objects(&self) -> impl Iterator<Item = ObjectId> {
        let uploading = self.under_way.iter().flat_map(|it| &it.objects);
        self.index.iter().chain(uploading).map(|(object, _)| *object)
    }

    fn has_changes(&self) -> bool {
        !self.dirty.is_empty() || !self.changes.is_empty() || self.is_index_lost
    }

    fn is_time_for_whole_index(&self, cx: &Context) -> bool {
        let Some(((_, whole), later)) = self.index.split_first() else { return true };
        let changes = self.changes.len() + later.iter().map(|(_, bytes)| bytes).sum::<usize>();
        self.index.len() >= cx.config.tuning.snapshots.longest_index || changes > 2 * whole
    }
}

impl Storage {
    /// Whether it is time for step 1. `wanted_from` is a batch that the log wants to be trimmed up to.
    pub(in crate::host) fn is_checkpoint_due(
        &self,
        cx: &Context,
        (log, actors): (&Log, &Actors),
        wanted_from: Option<Index>,
    ) -> bool {
        let it = &self.checkpoints;
        let is_due = it.awaited_bytes > cx.config.idle_bytes()
            || (it.awaited_bytes > 0 && self.is_starved(cx, actors))
            || log.nears_its_limit(cx)
            || wanted_from.is_some_and(|first| log.checkpoint() < first)
            || (it.has_seen_letters
                && it.has_changes()
                && cx.is_past(it.last_cut + cx.config.session_timeout / 4))
            || (cx.is_past(it.last_cut + cx.config.checkpoint_interval)
                && (it.has_changes() || self.references.any_needed_from(log.checkpoint())));
        is_due && it.under_way.is_none() && log.can_cut()
    }

    /// The newest object of the last index. The node names it to the collector until it has a newer one.
    pub(crate) fn last_index(&self) -> Option<ObjectId> {
        self.checkpoints.index.last().map(|(object, _)| *object)
    }

    pub(in crate::host) fn store_all_anew(&mut self, actors: &mut Actors) {
        self.checkpoints.is_index_lost = true;
        for id in Vec::from_iter(actors.ids(Range::ALL)) {
            actors.get_mut(id).into_iter().for_each(|slot| self.upload_anew(id, slot));
        }
    }

    pub(in crate::host) fn note_letters(&mut self) {
        self.checkpoints.has_seen_letters = true;
    }

    /// Whether a salvage would now bring back letters that their receivers may soon forget. They
    /// remember a stream for a session timeout after its goodbye, which half of is left for this
    /// news to reach them.
    pub(crate) fn has_old_checkpoint(&mut self, cx: &Context, log: &Log) -> bool {
        let it = &mut self.checkpoints;
        if !log.is_open() || (!it.has_changes() && it.under_way.is_none()) {
            it.covered_until = cx.now.instant;
        }
        it.has_seen_letters && cx.is_past(it.covered_until + cx.config.session_timeout / 2)
    }

    /// Step 1.
    pub(in crate::host) fn cut_checkpoint(&mut self, cx: &mut Context, log: &mut Log) {
        let it = &mut self.checkpoints;
        let has_changes = it.has_changes();
        (it.last_cut, it.awaited_bytes) = (cx.now.instant, 0);
        let written = (cx.now.wall.0 / 1_000_000) as u32;
        let checkpoint = log.next_checkpoint();
        let index = ObjectId { written, writer: cx.me.id, checkpoint, part: 0 };
        let is_whole = std::mem::take(&mut it.is_index_lost)
            || (has_changes && it.is_time_for_whole_index(cx));
        let kept = it.index.iter().filter(|_| !is_whole).map(|(object, _)| *object);
        let (batch, record) = log.cut(kept.chain(has_changes.then_some(index)).collect());
        let (left, changes) = (std::mem::take(&mut it.dirty), std::mem::take(&mut it.changes));
        let step = match (has_changes, is_whole) {
            (false, _) => Step::Uploading(Upload::new(Vec::new()), Vec::new()),
            (true, false) => {
                Step::Capturing { left, items: Vec::new(), base: Base::Changes(changes) }
            }
            (true, true) => Step::Capturing {
                left,
                items: Vec::new(),
                base: Base::Whole(Box::new(self.catalog.clone())),
            },
        };
        it.number = log.next_checkpoint();
        it.under_way = Some(UnderWay { batch, record, index, is_whole, objects: Vec::new(), step });
        cx.wake_now();
    }

    pub(crate) fn take_packed(&mut self, Packed { objects, places }: Packed) {
        if let Some(under_way) = &mut self.checkpoints.under_way {
            under_way.objects = objects.iter().map(|object| (object.id, object.len)).collect();
            under_way.step = Step::Uploading(Upload::new(objects), places);
        }
    }

    /// Steps 2 to 5.
    pub(super) fn advance_checkpoint(&mut self, parts: &mut Parts, budget: Budget) {
        while self.step_checkpoint(parts) {
            if !budget() {
                return parts.cx.wake_now();
            }
        }
    }

    /// Returns whether there is more to do at once.
    fn step_checkpoint(&mut self, parts: &mut Parts) -> bool {
        let Parts { cx, log, actors, .. } = parts;
        let at_once = cx.config.tuning.snapshots.actors_per_look;
        let Some(under_way) = &mut self.checkpoints.under_way else { return false };
        match &mut under_way.step {
            Step::Capturing { left, .. } if !left.is_empty() => {
                for id in left.split_off(left.len().saturating_sub(at_once)) {
                    actors.get_mut(id).into_iter().for_each(|it| self.checkpoints.capture(id, it));
                }
            }
            Step::Capturing { items, base, .. } => {
                let (items, base) =
                    (std::mem::take(items), std::mem::replace(base, Base::Changes(Vec::new())));
                let (index, record) = (under_way.index, std::mem::take(&mut under_way.record));
                cx.spawn(Lane::Bulk, move |_| {
                    JobResult::Checkpoint(pack(index, record, items, base))
                });
                under_way.step = Step::Packing;
            }
            Step::Packing => return false,
            Step::Uploading(upload, places) => {
                if log.committed() >= under_way.batch {
                    upload.put_copies();
                }
                if !upload.advance(cx) || log.committed() < under_way.batch {
                    return false;
                }
                log.set_checkpoint(under_way.batch);
                under_way.step = Step::Noting(std::mem::take(places));
            }
            Step::Noting(places) if !places.is_empty() => {
                for (id, place) in places.split_off(places.len().saturating_sub(at_once)) {
                    self.note_place(parts.actors, id, place);
                    self.sleep_if_crowded_out(parts, id);
                }
            }
            Step::Noting(_) => self.finish_checkpoint(log),
        }
        true
    }

    fn note_place(&mut self, actors: &mut Actors, id: ActorId, place: Place) {
        let Some(slot) = actors.get_mut(id) else { return };
        if slot.image.finish_upload(&place) {
            self.awake_in_catalog += usize::from(!std::mem::replace(&mut slot.is_in_catalog, true));
            self.catalog.insert(id, place);
        }
    }

    fn finish_checkpoint(&mut self, log: &Log) {
        let it = &mut self.checkpoints;
        let Some(UnderWay { index, is_whole, objects, .. }) = it.under_way.take() else { return };
        it.covered_until = it.covered_until.max(it.last_cut);
        let (new_index, packs): (Vec<_>, Vec<_>) =
            objects.into_iter().partition(|it| it.0 == index);
        let old_index = if is_whole { std::mem::take(&mut it.index) } else { Vec::new() };
        it.index.extend(new_index);
        // The index names the packs, even if the catalog no longer does.
        let named = packs.into_iter().chain(old_index).map(|(object, _)| object);
        self.references.retire(named, log.open_batch());
        self.compaction.bytes = 0;
    }
}

fn pack(index: ObjectId, mut records: Vec<u8>, mut items: Vec<Item>, base: Base) -> Packed {
    match base {
        Base::Changes(changes) => records.extend(changes),
        Base::Whole(catalog) => {
            let stored = catalog.within(Range::ALL).map(|(id, place)| Record::Stored(id, place));
            stored.for_each(|record| encode_into(&mut records, &record));
        }
    }
    items.sort_unstable_by_key(|item| item.actor);
    // Sleepers get objects of their own. Among actors that soon change again, they would be left in
    // a mostly dead object, be compacted into the next such object, and so on for ever.
    let (awake, asleep): (Vec<_>, _) = items.into_iter().partition(|it| it.wake == Wake::Now);
    let (mut packer, mut places) = (Packer::after(index), Vec::new());
    for group in [awake, asleep] {
        packer.close_object();
        places.extend(group.into_iter().map(|item| (item.actor, packer.add(item))));
    }
    places.sort_by_key(|(actor, _)| *actor);
    for (id, place) in &places {
        encode_into(&mut records, &Record::Stored(*id, place.clone()));
    }
    let mut object = Object::new(index);
    object.seal(INDEX_SEAL, &bytes::Bytes::from(records).into());
    packer.objects.push(object);
    Packed { objects: packer.objects, places }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;

    #[test]
    fn sleepers_share_no_object_with_awake_actors() {
        let index = ObjectId { written: 0, writer: NodeId(1), checkpoint: 1, part: 0 };
        let item = |(id, wake)| {
            let bytes = bytes::Bytes::from_static(b"state").into();
            Item { actor: ActorId(id), kept: None, bytes, wake }
        };
        let items = [(1, Wake::Never), (2, Wake::Now), (3, Wake::Never), (4, Wake::Now)].map(item);
        let packed = pack(index, Vec::new(), items.into(), Base::Changes(Vec::new()));
        let parts: Vec<_> = packed.places.iter().map(|(_, it)| it.first.object.part).collect();
        assert_eq!(parts, [2, 1, 2, 1]);
    }
}
