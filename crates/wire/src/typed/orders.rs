//! Notices a list that comes back in another order because it isn't read.
//!
//! Another order alone is no fault, since a list may be made of a hashed set. But such a list is either read, or has
//! another order from one read to the next. One that is neither has come back as its default.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::labels::{Labels, Sort};
use super::variants::Untagged;
use super::writer::{Fingerprint, Writer, hash_in_any_order};
use super::{UNREADABLE, read, write_with_labels};
use crate::item::{self, Item};

/// A value is read again until that has taken so many bytes, but at least and at most so many times. Even two hashed
/// elements keep their order in the most reads only once in trillions.
const READ_BYTES: usize = 32 << 20;
const READS: (usize, usize) = (8, 64);

/// The field of a type that a part is in, and the way from there. It compares only within one process.
type Place = u64;

/// A list, a text or bytes that isn't known to be hashed.
struct Sequence {
    place: Place,
    /// Of its elements in their order, and of the key that it lies under.
    order: u64,
    range: Range<usize>,
}

/// The orders that some bytes have, and those that a type makes of them.
pub struct Orders<'a> {
    /// Both are sorted by their ends.
    old: Vec<Sequence>,
    new: Vec<Sequence>,
    view: View,
    read_again: Box<dyn Fn() -> Option<(Vec<u8>, Labels)> + 'a>,
    /// The sums of the orders at those places which have been the same in all reads.
    fixed: HashMap<Place, u64>,
    reads_left: usize,
}

impl<'a> Orders<'a> {
    /// Those of `old`, and of what a `T` has made of that.
    pub fn of<T: Serialize + DeserializeOwned>(old: &'a [u8], new: (&[u8], &Labels)) -> Self {
        Self::with_or_without_texts::<T>(old, new, true)
    }

    fn with_or_without_texts<T: Serialize + DeserializeOwned>(
        old: &'a [u8],
        (new, labels): (&[u8], &Labels),
        has_texts: bool,
    ) -> Self {
        let mut view = View { has_texts, tuples: HashSet::new() };
        // The first look finds the tuples.
        view.sequences(new, labels);
        let new = view.sequences(new, labels);
        Self {
            old: view.sequences(old, &Labels::default()),
            fixed: sums(&new),
            new,
            view,
            read_again: Box::new(|| write_with_labels(&read::<T>(old).ok()?).ok()),
            reads_left: (READ_BYTES / old.len().max(1)).clamp(READS.0, READS.1),
        }
    }

    /// Whether two parts that differ only in their order do so by chance.
    pub fn differ_by_chance(&mut self, old: Range<usize>, new: Range<usize>) -> bool {
        let all = Vec::from_iter(within(&self.new, &new).iter().map(|it| it.place));
        let changed = self.changed(&old, &new);
        changed.into_keys().all(|it| self.varies(it)) && all.into_iter().any(|it| self.varies(it))
    }

    /// The places at which the new part has an order that the old one lacks, each with one such sequence.
    fn changed(&self, old: &Range<usize>, new: &Range<usize>) -> HashMap<Place, Range<usize>> {
        let (old, new) = (within(&self.old, old), within(&self.new, new));
        let mut gained = HashMap::<u64, isize>::new();
        new.iter().for_each(|it| *gained.entry(it.order).or_default() += 1);
        old.iter().for_each(|it| _ = gained.entry(it.order).and_modify(|count| *count -= 1));
        new.iter()
            .filter(|it| gained[&it.order] > 0)
            .map(|it| (it.place, it.range.clone()))
            .collect()
    }

    fn varies(&mut self, place: Place) -> bool {
        while self.fixed.contains_key(&place) && self.reads_left > 0 {
            self.read_once_more();
        }
        !self.fixed.contains_key(&place)
    }

    fn read_once_more(&mut self) {
        self.reads_left -= 1;
        if let Some((bytes, labels)) = (self.read_again)() {
            let again = sums(&self.view.sequences(&bytes, &labels));
            self.fixed.retain(|place, sum| again.get(place) == Some(sum));
        }
    }
}

/// Whether the `copy` that was read from `bytes` has a default's order in the place of theirs.
///
/// It must be the same value apart from its order, and differ in that of a text or bytes only if it `has_texts`.
/// Without the `value` that they were written from, it may blame a list for what a namesake has gained.
pub(super) fn has_lost_an_order<T>(
    value: Option<&T>,
    bytes: &[u8],
    copy: &T,
    has_texts: bool,
) -> bool
where
    T: Serialize + DeserializeOwned,
{
    let Some((new, labels)) = write_with_labels(copy).ok().filter(|it| it.0 != bytes) else {
        return false;
    };
    let mut orders = Orders::with_or_without_texts::<T>(bytes, (&new, &labels), has_texts);
    let changed = orders.changed(&(0..bytes.len()), &(0..new.len()));
    // That is cheaper than a trial for each.
    if changed.len() > 1 {
        orders.read_once_more();
    }
    let contents = |it: &T| Writer::loose(&Untagged::default()).part(it);
    let is_unread = |range: Range<usize>| {
        let spoilt = [&new[..range.start], UNREADABLE, &new[range.end..]].concat();
        let trial = || read::<T>(&spoilt).is_ok_and(|it| contents(&it) == contents(copy));
        catch_unwind(AssertUnwindSafe(trial)).unwrap_or(false)
    };
    let mut written = None;
    changed.into_iter().any(|(place, range)| {
        let Some(&sum) = orders.fixed.get(&place).filter(|_| is_unread(range)) else {
            return false;
        };
        let written = written.get_or_insert_with(|| {
            let (bytes, labels) = write_with_labels(value?).ok()?;
            Some(sums(&orders.view.sequences(&bytes, &labels)))
        });
        written.as_ref().is_none_or(|it| it.get(&place) != Some(&sum)) && !orders.varies(place)
    })
}

fn within<'a>(all: &'a [Sequence], part: &Range<usize>) -> &'a [Sequence] {
    let all = &all[all.partition_point(|it| it.range.end <= part.start)..];
    // Those around the part may end with it, and come after it.
    &all[..all.partition_point(|it| it.range.end <= part.end && it.range.start >= part.start)]
}

fn sums(all: &[Sequence]) -> HashMap<Place, u64> {
    let mut sums = HashMap::<_, u64>::new();
    for Sequence { place, order, .. } in all {
        let sum = sums.entry(*place).or_default();
        *sum = sum.wrapping_add(*order);
    }
    sums
}

/// What is the same for all bytes that are compared.
struct View {
    has_texts: bool,
    /// The keys that tuples lie under. The old bytes have no labels, and a list in a tuple must not stand for the one beside it.
    tuples: HashSet<u64>,
}

impl View {
    fn sequences(&mut self, bytes: &[u8], labels: &Labels) -> Vec<Sequence> {
        let mut walk = Walk { bytes, rest: bytes, labels, view: self, all: Vec::new() };
        walk.part(Fingerprint(0), Fingerprint(0));
        walk.all
    }
}

struct Walk<'a> {
    bytes: &'a [u8],
    rest: &'a [u8],
    labels: &'a Labels,
    view: &'a mut View,
    all: Vec<Sequence>,
}

impl Walk<'_> {
    /// Takes off a part that lies under `key`, and hashes what it has in any order.
    fn part(&mut self, place: Fingerprint, key: Fingerprint) -> Fingerprint {
        let (start, mut sum, mut order) = (self.position(), 0_u64, None);
        let labels = self.labels;
        let label = || labels.at(start);
        match item::take(&mut self.rest) {
            Some(Item::List(count)) => {
                let (sort, mut in_order) = (label().map(|it| it.sort), key);
                if sort == Some(Sort::Tuple) {
                    self.view.tuples.insert(key.0);
                }
                let is_tuple = self.view.tuples.contains(&key.0);
                for index in 0..u64::from(count) {
                    let place = place.and(if sort == Some(Sort::Tuple) { index } else { 0 });
                    let element = self.part(place, key.and(if is_tuple { index } else { 0 })).0;
                    (sum, in_order) = (sum.wrapping_add(element), in_order.and(element));
                }
                order = (count > 1 && sort.is_none()).then_some(in_order);
            }
            Some(Item::Map(count)) => {
                let label = label();
                for _ in 0..count {
                    let is_name =
                        self.labels.at(self.position()).is_some_and(|it| it.sort == Sort::Name);
                    let key = self.part(place.and(1), key);
                    let place = match label.filter(|it| it.sort != Sort::Map || is_name) {
                        Some(label) => key.and(label.origin),
                        None => place.and(2),
                    };
                    sum = sum.wrapping_add(key.and(self.part(place, key).0).0);
                }
            }
            Some(Item::Text(text) | Item::Bytes(text)) => {
                sum = hash_in_any_order(text);
                order = (self.view.has_texts && text.len() > 1).then(|| key.and(xxh3_64(text)));
            }
            _ => sum = xxh3_64(&self.bytes[start..self.position()]),
        }
        let range = start..self.position();
        self.all.extend(order.map(|it| Sequence { place: place.0, order: it.0, range }));
        Fingerprint(sum).and(0)
    }

    fn position(&self) -> usize {
        self.bytes.len() - self.rest.len()
    }
}
