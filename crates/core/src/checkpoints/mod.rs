//! Checkpoints: uploading what has changed, so that the log before it is no longer needed.
//!
//! 1. *Cut*: a `Checkpoint` record begins a batch, and names the objects of an index.
//! 2. Each host *captures* each changed actor's image as it was at the cut.
//! 3. *Pack* the images, and write the index, on a worker.
//! 4. *Upload* them. From then on, a recovery may start at the cut.
//! 5. Each host *notes* each actor's new place in its catalog.
//!
//! An index is a list of the log's own records. Each of its objects holds what has changed since the
//! last one, in the log's order, and at times a piece of the catalog (`chain`). Each begins with a copy of its
//! `Checkpoint` record, so that it can be used even if the log is lost. It is uploaded under two
//! keys, so that a recovery can do without either. The second copy waits until the cut is committed, so
//! it also shows a recovery whether the log has gone back. So does the mark of succession that goes with it.

mod chain;
mod garbage;

pub(crate) use self::chain::Rows;
use self::chain::{Chain, Link};
use crate::api::work::Lane;
use crate::cold_storage::{Catalog, References, Upload};
use crate::context::Context;
use crate::ids::{ActorId, Index, Range};
use crate::jobs::{JobResult, Packed};
use crate::log::{INDEX_SEAL, Log, Record};
use crate::object_layout::{Item, Object, ObjectId, Packer, Place, Records, Wake};
use crate::time::Instant;

/// What a host has for the next checkpoint.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Unstored {
    pub(crate) has_images: bool,
    /// Whether any of its actors has ever written letters.
    pub(crate) has_seen_letters: bool,
    /// The size of the actors that wait for the checkpoint so that they can sleep.
    pub(crate) awaited_bytes: u64,
    /// Whether other actors wait for the memory that those will free, or queries for their labels.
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
    /// The rows that were wanted: those of this range, in a copy of the catalog that has at least them.
    pub(crate) rows: Option<(Catalog, Range)>,
    /// Whether the catalog has no further piece.
    pub(crate) is_last: bool,
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    /// The records that have changed the catalog since the last cut.
    changes: Records,
    last_cut: Instant,
    /// Since when the next has been due. It lets the payloads finish that had begun by then, so that none begins
    /// again twice.
    due_since: Option<Instant>,
    /// The store has a checkpoint with every change before this moment.
    covered_until: Instant,
    index: Chain,
    /// What the hosts were asked for with the next cut.
    wanted: Rows,
    under_way: Option<UnderWay>,
    references: References,
}

struct UnderWay {
    batch: Index,
    index: ObjectId,
    link: Link,
    objects: Vec<(ObjectId, usize)>,
    step: Step,
}

enum Step {
    /// With the first records of its index, the rows that follow, the images so far, and how many hosts have yet to give theirs.
    Capturing {
        records: Records,
        rows: Vec<(Catalog, Range)>,
        items: Vec<Item>,
        hosts: usize,
    },
    Packing,
    Uploading(Upload, Vec<(ActorId, Place)>),
    /// With how many hosts have yet to finish.
    Noting(usize),
}

impl Checkpoints {
    /// Keeps these records, which the log has just taken, for the next index.
    pub(crate) fn add_changes(&mut self, changes: Records) {
        self.changes.append(changes);
    }

    fn has_changes(&self, cx: &Context, host: Unstored) -> bool {
        host.has_images || !self.changes.is_empty() || self.index.is_owed_one(cx)
    }

    /// Whether it is time for step 1. `wanted_from` is a batch that the log wants to be trimmed up to.
    pub(crate) fn is_due(
        &mut self,
        cx: &Context,
        log: &Log,
        host: Unstored,
        wanted_from: Option<Index>,
    ) -> bool {
        let is_due = host.awaited_bytes > cx.config.idle_bytes()
            || host.is_starved
            || self.changes.len() as u64 > cx.config.index_piece_bytes()
            || log.nears_its_limit(cx)
            || wanted_from.is_some_and(|first| log.checkpoint() < first)
            || (host.has_seen_letters
                && self.has_changes(cx, host)
                && cx.is_past(self.last_cut + cx.config.session_timeout / 4))
            || (cx.is_past(self.last_cut + self.index.interval(&cx.config))
                && (self.has_changes(cx, host)
                    || self.references.any_needed_from(log.checkpoint())));
        is_due && self.under_way.is_none() && log.can_cut() && !self.waits_for_writes(cx, host)
    }

    fn waits_for_writes(&mut self, cx: &Context, host: Unstored) -> bool {
        host.writes_since.is_some_and(|it| it <= *self.due_since.get_or_insert(cx.now.instant))
    }

    /// Decides which rows the hosts are to give with their next cut.
    pub(crate) fn ask_for_rows(&mut self, cx: &Context, host: Unstored) -> Rows {
        let changes = self.has_changes(cx, host).then_some(self.changes.len());
        self.wanted = self.index.wanted_rows(cx, changes);
        self.wanted
    }

    /// The newest object of the last index. The node names it to the collector until it has a newer one.
    pub(crate) fn last_index(&self) -> Option<ObjectId> {
        self.index.objects().next_back()
    }

    /// Has the next index rely on no earlier one.
    pub(crate) fn forget_index(&mut self) {
        self.index.is_lost = true;
    }

    /// Whether a salvage would now bring back letters that their receivers may soon forget. They
    /// remember a stream for a session timeout after its goodbye, which half of is left for this
    /// news to reach them.
    pub(crate) fn is_old(&mut self, cx: &Context, log: &Log, host: Unstored) -> bool {
        if !log.is_open() || (!self.has_changes(cx, host) && self.under_way.is_none()) {
            self.covered_until = cx.now.instant;
        }
        host.has_seen_letters && cx.is_past(self.covered_until + cx.config.session_timeout / 2)
    }

    /// Step 1. The log must have all that each host wrote before its cut, and nothing else.
    pub(crate) fn cut(&mut self, cx: &mut Context, log: &mut Log, cuts: Vec<Cut>) {
        let hosts = cuts.iter().filter(|it| it.has_images).count();
        let are_last = cuts.iter().all(|it| it.is_last);
        let has_changes = hosts > 0 || !self.changes.is_empty();
        let link = self.index.cut(cx.now.instant, (self.wanted, are_last), has_changes);
        let has_object = has_changes || self.wanted != Rows::None;
        (self.last_cut, self.due_since) = (cx.now.instant, None);
        let written = (cx.now.wall.0 / 1_000_000) as u32;
        let checkpoint = log.next_checkpoint();
        let index = ObjectId { written, writer: cx.me.id, checkpoint, part: 0 };
        let objects = self.index.kept_by(link).chain(has_object.then_some(index));
        let (batch, record) = log.cut(cx, objects.collect());
        let (mut records, changes) = (Records::from(record), std::mem::take(&mut self.changes));
        if !link.is_whole {
            records.append(changes);
        }
        let rows = cuts.into_iter().filter_map(|it| it.rows).collect();
        let step = match has_object {
            true => Step::Capturing { records, rows, items: Vec::new(), hosts },
            false => Step::Uploading(Upload::new(Vec::new()), Vec::new()),
        };
        self.under_way = Some(UnderWay { batch, index, link, objects: Vec::new(), step });
        if has_object && hosts == 0 {
            self.take_images(cx, Vec::new());
        }
        cx.wake_now();
    }

    /// Takes one host's images. With the last ones, step 3 begins.
    pub(crate) fn take_images(&mut self, cx: &mut Context, more: Vec<Item>) {
        let under_way = self.under_way.as_mut().expect("images come after a cut");
        let step = std::mem::replace(&mut under_way.step, Step::Packing);
        let Step::Capturing { records, rows, mut items, hosts } = step else {
            unreachable!("each host's images come once");
        };
        items.extend(more);
        if hosts > 1 {
            return under_way.step = Step::Capturing { records, rows, items, hosts: hosts - 1 };
        }
        let index = under_way.index;
        cx.spawn(Lane::Bulk, move |_| JobResult::Checkpoint(pack(index, records, items, rows)));
    }

    pub(crate) fn take_packed(&mut self, Packed { mut objects, places }: Packed) {
        objects.extend(self.last_index().map(Object::succession_of));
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
        let Some(UnderWay { index, link, objects, .. }) = self.under_way.take() else { return };
        self.covered_until = self.covered_until.max(self.last_cut);
        let (new_index, packs): (Vec<_>, Vec<_>) =
            objects.into_iter().partition(|it| it.0 == index);
        let old_index = self.index.add(link, new_index.first().copied());
        // The index names the packs, even if the catalog no longer does.
        self.retire(log, packs.into_iter().chain(old_index).map(|(object, _)| object));
    }
}

fn pack(
    index: ObjectId,
    mut records: Records,
    mut items: Vec<Item>,
    rows: Vec<(Catalog, Range)>,
) -> Packed {
    items.sort_unstable_by_key(|item| item.actor);
    rows.iter()
        .flat_map(|(catalog, range)| catalog.within(*range))
        // A row that is replaced below may have the tags of a deleted actor.
        .filter(|(id, _)| items.binary_search_by_key(id, |item| item.actor).is_err())
        .for_each(|(id, place)| Record::Stored(id, place).add_to(&mut records));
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
        Record::Stored(*id, place.clone()).add_to(&mut records);
    }
    packer.objects.push(records.into_object(index, INDEX_SEAL));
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
        let packed = pack(index, Records::default(), items.into(), Vec::new());
        let parts: Vec<_> = packed.places.iter().map(|(_, it)| it.first.object.part).collect();
        assert_eq!(parts, [2, 1, 2, 1]);
    }
}
