//! Where the store has each of a node's actors. This is all that a sleeping actor costs in memory:
//! about 30 bytes, and an entry in a map if it has a timer, parked inputs or tags.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use decant_data::Map;

use crate::api::tuning::memory::{PARTS_OF_FEW_TAGS, ROW_BYTES};
use crate::api::tuning::snapshots::{ROWS_PER_GROWTH, ROWS_PER_PAGE};
use crate::ids::{ActorId, Range};
use crate::object_layout::{Class, Extent, Label, ObjectId, Place, Wake};
use crate::version::{Since, Version};

/// Marks a row's `object` if the actor was awake.
const AWAKE: u32 = 1 << 31;
/// These mark it if its place says that the actor lives, or that it doesn't.
const LIVES: u32 = 1 << 30;
const HAS_ENDED: u32 = 1 << 29;

#[derive(Debug, Clone, Copy)]
#[repr(C, packed(2))]
struct Row {
    actor: ActorId,
    /// A position in [`Objects::by_number`].
    object: u32,
    offset: u32,
    len: u32,
    /// A position in [`Classes`].
    class: u16,
}

#[derive(Debug, Default)]
pub(crate) struct Catalog {
    /// Sorted rows, by their first actor. No page is empty.
    pages: BTreeMap<ActorId, Arc<Vec<Row>>>,
    len: usize,
    more: BTreeMap<ActorId, Vec<Extent>>,
    sleeps: BTreeMap<ActorId, Wake>,
    /// A clone of it shares its parts.
    tags: Tags,
    objects: Objects,
    classes: Classes,
}

/// The sleepers' labels that have tags.
#[derive(Debug, Clone, Default)]
struct Tags {
    labels: Map<u128, Label>,
    /// The size of each kind's tags.
    bytes: BTreeMap<Class, u64>,
}

impl Tags {
    fn set(&mut self, actor: ActorId, label: Option<&Label>) {
        if let Some(old) = self.labels.get(&actor.0) {
            *self.bytes.entry(old.class.without_rules()).or_default() -= old.tags.len() as u64;
        }
        match label.filter(|it| !it.tags.is_empty()) {
            Some(new) => {
                *self.bytes.entry(new.class.without_rules()).or_default() += new.tags.len() as u64;
                self.labels.insert(actor.0, new.clone());
            }
            None => _ = self.labels.remove(&actor.0),
        }
    }
}

/// The classes of the rows, each with how many rows have it.
#[derive(Debug, Clone, Default)]
struct Classes(Vec<(RowClass, usize)>);

#[derive(Debug, Clone, Copy, PartialEq)]
enum RowClass {
    Asleep(Class),
    /// It has only the kind.
    Awake(Class),
}

impl RowClass {
    fn any(self) -> Class {
        let (Self::Asleep(class) | Self::Awake(class)) = self;
        class
    }

    fn if_asleep(self) -> Option<Class> {
        if let Self::Asleep(class) = self { Some(class) } else { None }
    }
}

impl Classes {
    fn add(&mut self, class: RowClass) -> u16 {
        let known = self.0.iter().position(|it| it.0 == class);
        let place = known.or_else(|| self.0.iter().position(|it| it.1 == 0)).unwrap_or_else(|| {
            self.0.push((class, 0));
            self.0.len() - 1
        });
        self.0[place] = (class, self.0[place].1 + 1);
        place.try_into().expect("no game has so many kinds")
    }

    fn of(&self, row: &Row) -> RowClass {
        self.0[usize::from(row.class)].0
    }

    fn subtract(&mut self, row: &Row) {
        self.0[usize::from(row.class)].1 -= 1;
    }
}

/// The objects that rows point into.
#[derive(Debug, Clone, Default)]
struct Objects {
    /// Each one's number, and how many of its bytes are in use.
    in_use: BTreeMap<ObjectId, (u32, u64)>,
    by_number: Vec<ObjectId>,
    free_numbers: Vec<u32>,
    released: BTreeSet<ObjectId>,
}

impl Catalog {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// What its rows count for in the node's budget.
    pub(crate) fn weight(&self) -> u64 {
        self.len as u64 * ROW_BYTES.0 + self.sleeps.len() as u64 * ROW_BYTES.1
    }

    pub(crate) fn tag_bytes(&self) -> u64 {
        self.tags.bytes.values().sum()
    }

    /// Whether this class's kind has so little of the tags that those of others should give way first.
    pub(crate) fn has_few_tags_of(&self, class: Class) -> bool {
        let bytes = self.tags.bytes.get(&class.without_rules()).copied().unwrap_or(0);
        bytes * PARTS_OF_FEW_TAGS <= self.tag_bytes()
    }

    /// The beginning of `range` whose rows and tags come to about so many bytes. It has a row if the range has any.
    pub(crate) fn first_piece(&self, range: Range, bytes: u64) -> Range {
        let row_bytes = (self.weight() + self.tag_bytes()) / self.len.max(1) as u64;
        let rows = (bytes / row_bytes.max(1)).max(1) as usize;
        // This passes whole pages at a step.
        let mut beyond = self.slices(range).flatten().skip(rows - 1);
        match beyond.next().filter(|_| beyond.next().is_some()) {
            Some(last) => Range { last: last.actor, ..range },
            None => range,
        }
    }

    /// A copy that is right within `range`. It shares the pages, so a worker can write it out while the node goes on.
    pub(crate) fn copy_for(&self, range: Range) -> Self {
        fn part<T: Clone>(map: &BTreeMap<ActorId, T>, range: Range) -> BTreeMap<ActorId, T> {
            map.range(range.ids()).map(|(id, it)| (*id, it.clone())).collect()
        }
        let first = self.page_of(range.first).unwrap_or(range.first);
        Self {
            pages: part(&self.pages, Range { first, ..range }),
            len: self.len,
            more: part(&self.more, range),
            sleeps: part(&self.sleeps, range),
            tags: self.tags.clone(),
            objects: self.objects.clone(),
            classes: self.classes.clone(),
        }
    }

    pub(crate) fn contains(&self, actor: ActorId) -> bool {
        self.first_in(Range::only(actor)).is_some()
    }

    pub(crate) fn get(&self, actor: ActorId) -> Option<Place> {
        self.within(Range::only(actor)).next().map(|(_, place)| place)
    }

    pub(crate) fn within(&self, range: Range) -> impl Iterator<Item = (ActorId, Place)> {
        self.rows(range).map(|row| (row.actor, self.place(row)))
    }

    /// Each actor in `range`, with its class unless it is awake.
    pub(crate) fn classes(&self, range: Range) -> impl Iterator<Item = (ActorId, Option<Class>)> {
        self.rows(range).map(|row| (row.actor, self.classes.of(row).if_asleep()))
    }

    pub(crate) fn sleeping_classes(&self) -> impl Iterator<Item = Class> {
        self.classes.0.iter().filter_map(|(class, rows)| class.if_asleep().filter(|_| *rows > 0))
    }

    pub(crate) fn count(&self, range: Range) -> usize {
        self.slices(range).map(<[Row]>::len).sum()
    }

    /// How many bytes of each object are in use.
    pub(crate) fn objects(&self) -> impl Iterator<Item = (ObjectId, u64)> {
        self.objects.in_use.iter().map(|(object, (_, bytes))| (*object, *bytes))
    }

    /// The objects that have lost an extent since the last call.
    pub(crate) fn take_released(&mut self) -> BTreeSet<ObjectId> {
        std::mem::take(&mut self.objects.released)
    }

    pub(crate) fn insert(&mut self, actor: ActorId, place: Place) {
        let Place { first: Extent { offset, len, .. }, wake, .. } = place;
        let old = row_mut(&mut self.pages, actor);
        let old_more = match place.more.is_empty() {
            true => self.more.remove(&actor),
            false => self.more.insert(actor, place.more.clone()),
        };
        // A checkpoint mostly adds one extent to those that the actor has.
        let old_extents = old.as_deref().map(|row| self.objects.extent(row));
        let old_extents = old_extents.into_iter().chain(old_more.iter().flatten().copied());
        let kept = old_extents.clone().zip(place.extents()).take_while(|it| it.0 == it.1).count();
        place.extents().skip(kept).for_each(|extent| self.objects.add(extent));
        old_extents.skip(kept).for_each(|extent| self.objects.subtract(extent));
        match wake.sleep() {
            Some(_) => _ = self.sleeps.insert(actor, wake),
            None => _ = self.sleeps.remove(&actor),
        }
        let (number, _) = self.objects.in_use[&place.first.object];
        let object = if wake == Wake::Now { number | AWAKE } else { number };
        let object = object | place.lives.get().map_or(0, |&it| if it { LIVES } else { HAS_ENDED });
        let label = place.label.get().filter(|_| wake != Wake::Now);
        self.tags.set(actor, label);
        let class = place.label.get().map(|it| it.class).unwrap_or_default();
        let class = match wake {
            Wake::Now => RowClass::Awake(class.without_rules()),
            _ => RowClass::Asleep(class),
        };
        let row = Row { actor, object, offset, len, class: self.classes.add(class) };
        match old {
            Some(old) => self.classes.subtract(&std::mem::replace(old, row)),
            None => self.add_row(row),
        }
    }

    /// Notes that the actor has woken and got another label, so that its row's no longer counts.
    pub(crate) fn void_label(&mut self, actor: ActorId) {
        if let Some(row) = row_mut(&mut self.pages, actor) {
            self.classes.subtract(row);
            row.class =
                self.classes.add(RowClass::Awake(self.classes.of(row).any().without_rules()));
            self.tags.set(actor, None);
        }
    }

    fn add_row(&mut self, new: Row) {
        let key = self.page_of(new.actor).or(self.pages.keys().next().copied());
        let mut page = key.and_then(|key| self.pages.remove(&key)).unwrap_or_default();
        let rows = Arc::make_mut(&mut page);
        if rows.len() == rows.capacity() {
            rows.reserve_exact(ROWS_PER_GROWTH);
        }
        rows.insert(rows.partition_point(|row| { row.actor } < { new.actor }), new);
        if rows.len() > ROWS_PER_PAGE {
            let upper = rows.split_off(ROWS_PER_PAGE / 2);
            rows.shrink_to_fit();
            self.pages.insert(upper[0].actor, Arc::new(upper));
        }
        self.pages.insert(page[0].actor, page);
        self.len += 1;
    }

    pub(crate) fn remove(&mut self, range: Range) {
        while let Some(first) = self.first_in(range) {
            let key = self.page_of(first).expect("the row is in a page");
            let mut page = self.pages.remove(&key).expect("the key was just found");
            let rows = Arc::make_mut(&mut page);
            for row in rows.drain(span(rows, range)) {
                self.objects.subtract(self.objects.extent(&row));
                self.classes.subtract(&row);
                self.tags.set(row.actor, None);
                self.len -= 1;
            }
            rows.shrink_to(rows.len() + ROWS_PER_GROWTH);
            self.pages.extend(rows.first().map(|row| row.actor).map(|first| (first, page)));
        }
        self.sleeps.extract_if(range.ids(), |_, _| true).for_each(drop);
        for (_, extents) in self.more.extract_if(range.ids(), |_, _| true) {
            extents.into_iter().for_each(|extent| self.objects.subtract(extent));
        }
    }

    fn first_in(&self, range: Range) -> Option<ActorId> {
        self.rows(range).next().map(|row| row.actor)
    }

    fn page_of(&self, actor: ActorId) -> Option<ActorId> {
        self.pages.range(..=actor).next_back().map(|(first, _)| *first)
    }

    fn slices(&self, range: Range) -> impl Iterator<Item = &[Row]> {
        let from = self.page_of(range.first).unwrap_or(range.first);
        self.pages.range(from..=range.last).map(move |(_, rows)| &rows[span(rows, range)])
    }

    fn rows(&self, range: Range) -> impl Iterator<Item = &Row> {
        self.slices(range).flatten()
    }

    fn place(&self, row: &Row) -> Place {
        let actor = row.actor;
        let asleep = || self.sleeps.get(&actor).copied().unwrap_or(Wake::Never);
        let wake = if row.object & AWAKE != 0 { Wake::Now } else { asleep() };
        let more = self.more.get(&actor).cloned().unwrap_or_default();
        // The label was read or made under a version that has it.
        let label =
            Some(self.classes.of(row).any()).filter(|it| *it != Class::default()).map(|class| {
                let tags =
                    self.tags.labels.get(&actor.0).map(|it| it.tags.clone()).unwrap_or_default();
                Since::new(Version::NEWEST, Label { class, tags })
            });
        let lives = match row.object & (LIVES | HAS_ENDED) {
            0 => Since::default(),
            mark => Since::new(Version::NEWEST, mark == LIVES),
        };
        Place {
            first: self.objects.extent(row),
            more,
            wake,
            label: label.unwrap_or_default(),
            lives,
        }
    }
}

fn row_mut(pages: &mut BTreeMap<ActorId, Arc<Vec<Row>>>, actor: ActorId) -> Option<&mut Row> {
    let (_, page) = pages.range_mut(..=actor).next_back()?;
    let at = page.binary_search_by_key(&actor, |row| row.actor).ok()?;
    Some(&mut Arc::make_mut(page)[at])
}

/// The positions of the rows that are in `range`.
fn span(rows: &[Row], range: Range) -> std::ops::Range<usize> {
    let start = rows.partition_point(|row| { row.actor } < range.first);
    start..rows.partition_point(|row| { row.actor } <= range.last)
}

impl Objects {
    fn extent(&self, row: &Row) -> Extent {
        let object = self.by_number[(row.object & !(AWAKE | LIVES | HAS_ENDED)) as usize];
        Extent { object, offset: row.offset, len: row.len }
    }

    fn add(&mut self, Extent { object, len, .. }: Extent) {
        let (_, bytes) = self.in_use.entry(object).or_insert_with(|| {
            let number = self.free_numbers.pop().unwrap_or_else(|| {
                self.by_number.push(object);
                self.by_number.len() as u32 - 1
            });
            self.by_number[number as usize] = object;
            (number, 0)
        });
        // A peer may name an empty extent, which must keep the number in use all the same.
        *bytes += u64::from(len.max(1));
    }

    fn subtract(&mut self, Extent { object, len, .. }: Extent) {
        let (number, bytes) = self.in_use.get_mut(&object).expect("the extent was added");
        *bytes -= u64::from(len.max(1));
        if *bytes == 0 {
            self.free_numbers.push(*number);
            self.in_use.remove(&object);
        }
        self.released.insert(object);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;

    fn place(random: &mut fastrand::Rng) -> Place {
        let mut extent = || {
            let part = random.u32(..50);
            let object = ObjectId { written: 0, writer: NodeId(1), checkpoint: 0, part };
            Extent { object, offset: random.u32(..), len: random.u32(1..100) }
        };
        let (first, more) = (extent(), vec![extent()]);
        let class = Class::of(&random.u8(..5).to_string());
        let label = Label { class, tags: vec![random.u8(..); random.usize(..2)].into() };
        let label = Since::new(Version(random.u32(19..=20)), label);
        let lives = Since::new(Version(random.u32(20..=21)), random.bool());
        match random.u8(..3) {
            0 => Place { first, more, wake: Wake::Now, label: Label::of_awake(label.get()), lives },
            1 => Place {
                first,
                more: Vec::new(),
                wake: Wake::Later(Default::default()),
                label,
                lives,
            },
            _ => Place { first, more: Vec::new(), wake: Wake::Never, label, lives },
        }
    }

    #[test]
    fn it_agrees_with_a_plain_map() {
        let random = &mut fastrand::Rng::with_seed(1);
        let (mut catalog, mut map) = (Catalog::default(), BTreeMap::new());
        for step in 0..20_000 {
            let first = random.u128(..5000);
            if step % 500 == 0 {
                let range =
                    Range { first: ActorId(first), last: ActorId(first + random.u128(..900)) };
                assert_eq!(catalog.count(range), map.range(range.ids()).count());
                catalog.remove(range);
                map.retain(|actor, _| !range.contains(*actor));
            } else {
                let mut place = place(random);
                if let Some(old) = catalog.get(ActorId(first)).filter(|_| random.bool()) {
                    let kept = old.more.into_iter().take(random.usize(..3));
                    (place.first, place.more) = (old.first, kept.chain(place.more).collect());
                }
                catalog.insert(ActorId(first), place.clone());
                map.insert(ActorId(first), place);
            }
        }
        let used: u64 = map.values().flat_map(Place::extents).map(|it| u64::from(it.len)).sum();
        assert_eq!(catalog.objects().map(|(_, bytes)| bytes).sum::<u64>(), used);
        assert_eq!(catalog.len(), map.len());
        let tags = map.values().flat_map(|it| it.label.get()).map(|it| it.tags.len() as u64);
        assert_eq!(catalog.tag_bytes(), tags.sum::<u64>());
        assert!(catalog.within(Range::ALL).eq(map));
    }

    #[test]
    fn a_sleeper_takes_well_under_fifty_bytes() {
        let (random, mut catalog) = (&mut fastrand::Rng::with_seed(1), Catalog::default());
        for _ in 0..100_000 {
            let place = Place { more: Vec::new(), wake: Wake::Never, ..place(random) };
            catalog.insert(ActorId(random.u128(..)), place);
        }
        let page_bytes = |rows: &Arc<Vec<Row>>| rows.capacity() * size_of::<Row>() + 100;
        assert!(catalog.pages.values().map(page_bytes).sum::<usize>() < 36 * catalog.len());
    }
}
