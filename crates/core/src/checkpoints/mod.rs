//! Checkpoints: uploading what has changed, so that the log before it is no longer needed.
//!
//! 1. *Cut*: a `Checkpoint` record begins a batch, and names the objects of an index.
//! 2. Each host *captures* each changed actor's image as it was at the cut.
//! 3. *Pack* the images, and write the index, on a worker.
//! 4. *Upload* them. From then on, a recovery may start at the cut.
//! 5. Each host *notes* each actor's new place in its catalog.
//!
//! An index is a list of the log's own records. It usually holds only what has changed since the
//! last one, in the log's order, and all of the catalog once those have grown many. It begins with a copy of its
//! `Checkpoint` record, so that it can be used even if the log is lost. It is uploaded under two
//! keys, so that a recovery can do without either. The second copy waits until the cut is committed, so
//! it also shows a recovery whether the log has gone back.

mod garbage;

use crate::api::work::Lane;
use crate::cold_storage::{Catalog, References, Upload};
use crate::context::Context;
use crate::encoding::encode_into;
use crate::ids::{ActorId, Index, Range};
use crate::jobs::{JobResult, Packed};
use crate::log::{INDEX_SEAL, Log, Record};
use crate::object_layout::{Item, Object, ObjectId, Packer, Place, Wake};
use crate::time::Instant;

/// What a host has for the next checkpoint.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Unstored {
    pub(crate) has_images: bool,
    /// Whether any of its actors has ever written letters.
    pub(crate) has_seen_letters: bool,
    /// The size of the actors that wait for the checkpoint so that they can sleep.
    pub(crate) awaited_bytes: u64,
    /// Whether other actors wait for the memory that those will free.
    pub(crate) is_starved: bool,
    /// When it began the oldest of the payloads that it is logging in pieces.
    pub(crate) writes_since: Option<Instant>,
}

impl Unstored {
    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            has_images: self.has_images || other.has_images,
            has_seen_letters: self.has_seen_letters || other.has_seen_letters,
            awaited_bytes: self.awaited_bytes + other.awaited_bytes,
            is_starved: self.is_starved || other.is_starved,
            writes_since: self.writes_since.into_iter().chain(other.writes_since).min(),
        }
    }
}

/// What a host had at a cut.
pub(crate) struct Cut {
    /// Whether it will capture any.
    pub(crate) has_images: bool,
    /// Present if the index is to be whole.
    pub(crate) catalog: Option<Catalog>,
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    /// The records that have changed the catalog since the last cut.
    changes: Vec<u8>,
    last_cut: Instant,
    /// Since when the next has been due. It lets the payloads finish that had begun by then, so that none begins
    /// again twice.
    due_since: Option<Instant>,
    /// The store has a checkpoint with every change before this moment.
    covered_until: Instant,
    /// The objects of the last index, with their sizes.
    index: Vec<(ObjectId, usize)>,
    /// When the first of those was cut.
    whole_at: Instant,
    /// Whether the next index must do without them, since the store has lost some or they are due to be erased.
    is_index_lost: bool,
    under_way: Option<UnderWay>,
    references: References,
}

struct UnderWay {
    batch: Index,
    index: ObjectId,
    /// Whether its index holds the whole catalog, rather than only the changes.
    is_whole: bool,
    objects: Vec<(ObjectId, usize)>,
    step: Step,
}

enum Step {
    /// With its `Checkpoint` record, the images so far, and how many hosts have yet to give theirs.
    Capturing {
        record: Vec<u8>,
        base: Base,
        items: Vec<Item>,
        hosts: usize,
    },
    Packing,
    Uploading(Upload, Vec<(ActorId, Place)>),
    /// With how many hosts have yet to finish.
    Noting(usize),
}

/// What an index has besides the places of the actors that are uploaded with it.
enum Base {
    Changes(Vec<u8>),
    Whole(Vec<Catalog>),
}

impl Checkpoints {
    /// Keeps these records, which the log has just taken, for the next index.
    pub(crate) fn add_changes(&mut self, changes: Vec<u8>) {
        self.changes.extend(changes);
    }

    fn has_changes(&self, host: Unstored) -> bool {
        host.has_images || !self.changes.is_empty() || self.is_index_lost
    }

    /// Whether it is time for step 1. `wanted_from` is a batch that the log wants to be trimmed up to.
    pub(crate) fn is_due(
        &mut self,
        cx: &Context,
        log: &Log,
        host: Unstored,
        wanted_from: Option<Index>,
    ) -> bool {
        // They may have the tags of an actor that was deleted since.
        self.is_index_lost |= self.index.len() > 1
            && self.under_way.is_none()
            && cx.is_past(self.whole_at + cx.config.erase_within / 4);
        let is_due = host.awaited_bytes > cx.config.idle_bytes()
            || host.is_starved
            || log.nears_its_limit(cx)
            || wanted_from.is_some_and(|first| log.checkpoint() < first)
            || (host.has_seen_letters
                && self.has_changes(host)
                && cx.is_past(self.last_cut + cx.config.session_timeout / 4))
            || (cx.is_past(self.last_cut + cx.config.checkpoint_interval)
                && (self.has_changes(host) || self.references.any_needed_from(log.checkpoint())));
        is_due && self.under_way.is_none() && log.can_cut() && !self.waits_for_writes(cx, host)
    }

    fn waits_for_writes(&mut self, cx: &Context, host: Unstored) -> bool {
        host.writes_since.is_some_and(|it| it <= *self.due_since.get_or_insert(cx.now.instant))
    }

    /// Whether the next index is to have the whole catalog.
    pub(crate) fn wants_catalog(&self, cx: &Context, host: Unstored) -> bool {
        let is_time = self.index.split_first().is_none_or(|((_, whole), later)| {
            let changes = self.changes.len() + later.iter().map(|(_, bytes)| bytes).sum::<usize>();
            self.index.len() >= cx.config.tuning.snapshots.longest_index || changes > 2 * whole
        });
        self.is_index_lost || (self.has_changes(host) && is_time)
    }

    /// The newest object of the last index. The node names it to the collector until it has a newer one.
    pub(crate) fn last_index(&self) -> Option<ObjectId> {
        self.index.last().map(|(object, _)| *object)
    }

    /// Has the next index rely on no earlier one.
    pub(crate) fn forget_index(&mut self) {
        self.is_index_lost = true;
    }

    /// Whether a salvage would now bring back letters that their receivers may soon forget. They
    /// remember a stream for a session timeout after its goodbye, which half of is left for this
    /// news to reach them.
    pub(crate) fn is_old(&mut self, cx: &Context, log: &Log, host: Unstored) -> bool {
        if !log.is_open() || (!self.has_changes(host) && self.under_way.is_none()) {
            self.covered_until = cx.now.instant;
        }
        host.has_seen_letters && cx.is_past(self.covered_until + cx.config.session_timeout / 2)
    }

    /// Step 1. The log must have all that each host wrote before its cut, and nothing else.
    pub(crate) fn cut(&mut self, cx: &mut Context, log: &mut Log, cuts: Vec<Cut>) {
        let hosts = cuts.iter().filter(|it| it.has_images).count();
        let catalogs: Option<Vec<_>> = cuts.into_iter().map(|it| it.catalog).collect();
        let is_whole = catalogs.is_some();
        let has_changes = hosts > 0 || is_whole || !self.changes.is_empty();
        (self.last_cut, self.due_since) = (cx.now.instant, None);
        if is_whole {
            (self.is_index_lost, self.whole_at) = (false, cx.now.instant);
        }
        let written = (cx.now.wall.0 / 1_000_000) as u32;
        let checkpoint = log.next_checkpoint();
        let index = ObjectId { written, writer: cx.me.id, checkpoint, part: 0 };
        let kept = self.index.iter().filter(|_| !is_whole).map(|(object, _)| *object);
        let (batch, record) = log.cut(cx, kept.chain(has_changes.then_some(index)).collect());
        let changes = Base::Changes(std::mem::take(&mut self.changes));
        let step = match has_changes {
            true => Step::Capturing {
                record,
                base: catalogs.map_or(changes, Base::Whole),
                items: Vec::new(),
                hosts,
            },
            false => Step::Uploading(Upload::new(Vec::new()), Vec::new()),
        };
        self.under_way = Some(UnderWay { batch, index, is_whole, objects: Vec::new(), step });
        if has_changes && hosts == 0 {
            self.take_images(cx, Vec::new());
        }
        cx.wake_now();
    }

    /// Takes one host's images. With the last ones, step 3 begins.
    pub(crate) fn take_images(&mut self, cx: &mut Context, more: Vec<Item>) {
        let under_way = self.under_way.as_mut().expect("images come after a cut");
        let step = std::mem::replace(&mut under_way.step, Step::Packing);
        let Step::Capturing { record, base, mut items, hosts } = step else {
            unreachable!("each host's images come once");
        };
        items.extend(more);
        if hosts > 1 {
            return under_way.step = Step::Capturing { record, base, items, hosts: hosts - 1 };
        }
        let index = under_way.index;
        cx.spawn(Lane::Bulk, move |_| JobResult::Checkpoint(pack(index, record, items, base)));
    }

    pub(crate) fn take_packed(&mut self, Packed { objects, places }: Packed) {
        if let Some(under_way) = &mut self.under_way {
            under_way.objects = objects.iter().map(|object| (object.id, object.len)).collect();
            under_way.step = Step::Uploading(Upload::new(objects), places);
        }
    }

    /// Step 4. When that ends, it returns the places for the hosts to note.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
    ) -> Option<Vec<(ActorId, Place)>> {
        let under_way = self.under_way.as_mut()?;
        let Step::Uploading(upload, places) = &mut under_way.step else { return None };
        if log.committed() >= under_way.batch {
            upload.put_copies();
        }
        if !upload.advance(cx) || log.committed() < under_way.batch {
            return None;
        }
        log.set_checkpoint(under_way.batch);
        let places = std::mem::take(places);
        under_way.step = Step::Noting(cx.config.tuning.hosts.count);
        Some(places)
    }

    /// A host has finished step 5.
    pub(crate) fn finish(&mut self, log: &Log) {
        if let Some(UnderWay { step: Step::Noting(hosts @ 2..), .. }) = &mut self.under_way {
            return *hosts -= 1;
        }
        let Some(UnderWay { index, is_whole, objects, .. }) = self.under_way.take() else { return };
        self.covered_until = self.covered_until.max(self.last_cut);
        let (new_index, packs): (Vec<_>, Vec<_>) =
            objects.into_iter().partition(|it| it.0 == index);
        let old_index = if is_whole { std::mem::take(&mut self.index) } else { Vec::new() };
        self.index.extend(new_index);
        // The index names the packs, even if the catalog no longer does.
        self.retire(log, packs.into_iter().chain(old_index).map(|(object, _)| object));
    }
}

fn pack(index: ObjectId, mut records: Vec<u8>, mut items: Vec<Item>, base: Base) -> Packed {
    items.sort_unstable_by_key(|item| item.actor);
    match base {
        Base::Changes(changes) => records.extend(changes),
        Base::Whole(catalogs) => {
            let stored = catalogs
                .iter()
                .flat_map(|it| it.within(Range::ALL))
                // A row that is replaced below may have the tags of a deleted actor.
                .filter(|(id, _)| items.binary_search_by_key(id, |item| item.actor).is_err())
                .map(|(id, place)| Record::Stored(id, place));
            stored.for_each(|record| encode_into(&mut records, &record));
        }
    }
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
    use crate::api::config::{Config, Identity};
    use crate::ids::NodeId;
    use crate::time::{Now, WallTime};

    #[test]
    fn a_checkpoint_waits_for_all_writes_that_were_under_way_and_for_no_later_one() {
        let mut checkpoints = Checkpoints::default();
        let may_cut = [1, 2, 3, 4].map(|oldest| {
            let now = Now { instant: Instant(oldest + 2), wall: WallTime(0) };
            let cx = Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
            let host = Unstored { writes_since: Some(Instant(oldest)), ..Unstored::default() };
            !checkpoints.waits_for_writes(&cx, host)
        });
        assert_eq!(may_cut, [false, false, false, true]);
    }

    #[test]
    fn sleepers_share_no_object_with_awake_actors() {
        let index = ObjectId { written: 0, writer: NodeId(1), checkpoint: 1, part: 0 };
        let item = |(id, wake)| {
            let bytes = bytes::Bytes::from_static(b"state").into();
            Item { wake, ..Item::new(ActorId(id), None, bytes) }
        };
        let items = [(1, Wake::Never), (2, Wake::Now), (3, Wake::Never), (4, Wake::Now)].map(item);
        let packed = pack(index, Vec::new(), items.into(), Base::Changes(Vec::new()));
        let parts: Vec<_> = packed.places.iter().map(|(_, it)| it.first.object.part).collect();
        assert_eq!(parts, [2, 1, 2, 1]);
    }
}
