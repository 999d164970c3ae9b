//! Checks a large state again and again, and reads back only what has changed.
//!
//! Reading takes ten times as long as writing, and most of a large state is elements that no turn has
//! touched. So the elements of each outermost list or map are taken in *batches*, and a batch that came back
//! before is left out. What remains is an *excerpt*, which is still a value of the state's type. Only a
//! whole read-back refuses a state. It is made if an excerpt doesn't come back, or can't stand for the whole.

use std::collections::HashSet;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::bulk::LARGE_BYTES;
use super::orders::has_lost_an_order;
use super::reader::Reader;
use super::variants::Untagged;
use super::writer::{Fingerprint, Writer};
use super::{BodyError, keep};

/// A batch has at least the first number of bytes, and ends at the latest once it has the second.
const BATCH_BYTES: (usize, usize) = (512, 4 << 10);

/// In between it ends after one in so many elements. Their contents choose those, so that an insertion
/// shifts no later batch.
const BATCH_ELEMENTS: u64 = 8;

/// The longest head of a list or a map is this much longer than the shortest.
const HEAD_GROWTH: usize = 4;

/// Checks one state after each of its changes.
#[derive(Default)]
pub struct Checker {
    /// The batches that the state had at its last check.
    known: HashSet<u64>,
    /// The untagged enums that it has had. A batch is known only with their variants.
    untagged: Untagged,
    /// Whether the type is of a sort that an excerpt says nothing about.
    reads_whole: bool,
}

/// What a [`Checker`] has found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Summary {
    /// What the value is known by.
    pub digest: Digest,
    /// What [`keep`] would write, or a few bytes more.
    pub bytes: usize,
}

/// Hashes of a value, which compare only within one build.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Of all that it holds, in whatever order its lists and maps are.
    pub contents: u64,
    /// Of that order, except in the collections that are known to be hashed. One that is written by way of a
    /// list is not.
    pub order: u64,
}

impl Checker {
    /// Fails if [`keep`] would, and as that, doesn't read back a value of over `most_bytes`.
    pub fn check<T>(&mut self, value: &T, most_bytes: usize) -> Result<Summary, BodyError>
    where
        T: Serialize + DeserializeOwned,
    {
        let mut bytes = Vec::new();
        let excerpt = Excerpt::without(&self.known, &self.untagged);
        let (frame, excerpt) = Writer::excerpt(Some(&mut bytes), excerpt, value)?;
        let (digest, written) =
            (excerpt.digest(frame), (excerpt.of_what_is_kept(frame), excerpt.kept_order));
        let Excerpt { batches, left_out, has_twin_keys, .. } = excerpt;
        let summary = Summary { digest, bytes: bytes.len() + left_out };
        if summary.bytes > most_bytes {
            return Ok(summary);
        }
        // A type may well index into a list that it takes to be complete.
        let read = AssertUnwindSafe(|| comes_back::<T>(&bytes, written, &self.untagged));
        let may_read = !self.reads_whole && !has_twin_keys;
        match may_read.then(|| catch_unwind(read).ok()).flatten().flatten() {
            Some(untagged) => {
                // The variants of an enum that was unknown weren't compared.
                if self.untagged.learn(untagged) {
                    drop(bytes);
                    return self.check(value, most_bytes);
                }
            }
            None => {
                bytes.clear();
                keep(&mut bytes, value, most_bytes)?;
                (self.reads_whole, self.untagged) = (true, Untagged::default());
            }
        }
        self.known = batches;
        Ok(summary)
    }
}

/// The digest that a [`Checker`] would give, without its check.
pub fn digest<T: Serialize>(value: &T) -> Result<Digest, BodyError> {
    let (nothing, no_enums) = Default::default();
    let (frame, excerpt) = Writer::excerpt(None, Excerpt::without(&nothing, &no_enums), value)?;
    Ok(excerpt.digest(frame))
}

/// The untagged enums in an excerpt, if it is read as what was `written`. That can't be said if the game's
/// code sees a large collection.
fn comes_back<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    (written, order): (Fingerprint, u64),
    untagged: &Untagged,
) -> Option<Untagged> {
    let mut reader = Reader::sparing(bytes);
    let copy = reader.part(PhantomData::<T>).ok()?;
    let nothing = HashSet::new();
    let is_in_order = |again: &Excerpt| {
        again.kept_order == order
            || !reader.may_have_skipped()
            || !has_lost_an_order(None, bytes, &copy, false)
    };
    let is_same = !reader.bulk.is_handled()
        && Writer::excerpt(None, Excerpt::without(&nothing, untagged), &copy).is_ok_and(
            |(frame, again)| again.of_what_is_kept(frame) == written && is_in_order(&again),
        );
    is_same.then(|| reader.into_untagged())
}

/// Takes the elements of the outermost collections from a writer, whose own fingerprint then has only the
/// *frame* around them.
pub(super) struct Excerpt<'a> {
    known: &'a HashSet<u64>,
    pub(super) untagged: &'a Untagged,
    batches: HashSet<u64>,
    /// The sum of the fingerprints of all elements, and of those that are not left out.
    all: u64,
    kept: u64,
    /// The sum of the orders of all collections, at any depth.
    order: u64,
    /// The same without the elements that are left out.
    kept_order: u64,
    /// The sum of the untagged enums that are not left out, each with its variant. Their places don't matter,
    /// since one comes back as the same variant anywhere. The digest lacks them, as only a read-back finds them.
    variants: u64,
    /// How many bytes are left out.
    left_out: usize,
    /// Whether a key that is kept is written as one that is left out. A load would merge the two.
    has_twin_keys: bool,
    collections: u64,
    open: Option<Collection>,
}

#[derive(Default)]
struct Collection {
    /// Where in the bytes it begins, and where its current batch does.
    start: usize,
    batch_start: usize,
    /// The batch's elements, and the sum of their fingerprints.
    count: usize,
    sum: u64,
    /// The excerpt's `order` and `variants` when the batch began.
    order_before: u64,
    variants_before: u64,
    /// The order of the elements that aren't left out, and what that was when the batch began.
    sequence: u64,
    sequence_before: u64,
    /// A hash of the elements' types. A converted type may refuse what came back as another.
    types: u64,
    /// How many elements are left out.
    left_out: usize,
    /// The fingerprints of a map's or a set's keys, with those of the current batch among the kept.
    kept_keys: Vec<u64>,
    keys_left_out: Vec<u64>,
}

impl<'a> Excerpt<'a> {
    fn without(known: &'a HashSet<u64>, untagged: &'a Untagged) -> Self {
        let batches = HashSet::with_capacity(known.len());
        Self {
            known,
            untagged,
            batches,
            all: 0,
            kept: 0,
            order: 0,
            kept_order: 0,
            variants: 0,
            left_out: 0,
            has_twin_keys: false,
            collections: 0,
            open: None,
        }
    }

    fn digest(&self, frame: Fingerprint) -> Digest {
        Digest { contents: frame.and(self.all).0, order: self.order }
    }

    fn of_what_is_kept(&self, frame: Fingerprint) -> Fingerprint {
        frame.and(self.kept).and(self.variants)
    }

    /// Returns whether the collection whose elements begin at `start` is an outermost one.
    pub(super) fn begin(&mut self, start: usize) -> bool {
        let is_outermost = self.open.is_none();
        if is_outermost {
            self.open = Some(Collection {
                start,
                batch_start: start,
                order_before: self.order,
                variants_before: self.variants,
                ..Collection::default()
            });
            self.collections += 1;
        }
        is_outermost
    }

    /// Takes the element that `out` ends with, and may cut its batch off again.
    #[inline]
    pub(super) fn add(&mut self, element: Fingerprint, out: Option<&mut Vec<u8>>) {
        let open = self.open.as_mut().expect("its collection has begun");
        let element = element.and(self.collections);
        self.all = self.all.wrapping_add(element.0);
        (open.count, open.sum) = (open.count + 1, open.sum.wrapping_add(element.0));
        open.sequence = element.and(open.sequence).0;
        let Some(out) = out else { return };
        let bytes = out.len() - open.batch_start;
        let may_end = bytes >= BATCH_BYTES.0 && (element.0 >> 32).is_multiple_of(BATCH_ELEMENTS);
        if !may_end && bytes < BATCH_BYTES.1 {
            return;
        }
        // An element may come back only while a list in it is sorted.
        let order = self.order.wrapping_sub(std::mem::replace(&mut open.order_before, self.order));
        let variants = self.variants.wrapping_sub(open.variants_before);
        let batch = Fingerprint(open.sum).and(order).and(variants).and(open.types).0;
        let is_repeated_key = !self.batches.insert(batch) && !open.kept_keys.is_empty();
        // What is kept must be large, for the reader to watch who gets it.
        if open.batch_start - open.start >= LARGE_BYTES
            && self.known.contains(&batch)
            && !is_repeated_key
        {
            let first_key = open.kept_keys.len().saturating_sub(open.count);
            open.keys_left_out.extend(open.kept_keys.drain(first_key..));
            out.truncate(open.batch_start);
            self.left_out += bytes;
            open.left_out += open.count;
            self.variants = open.variants_before;
            (self.kept_order, open.sequence) =
                (self.kept_order.wrapping_sub(order), open.sequence_before);
        } else {
            self.kept = self.kept.wrapping_add(open.sum);
        }
        (open.batch_start, open.count, open.sum) = (out.len(), 0, 0);
        (open.variants_before, open.sequence_before) = (self.variants, open.sequence);
    }

    #[inline]
    pub(super) fn add_key(&mut self, key: Fingerprint) {
        self.open.as_mut().expect("its collection has begun").kept_keys.push(key.0);
    }

    pub(super) fn add_type(&mut self, name: &str) {
        let open = self.open.as_mut().expect("its collection has begun");
        open.types = Fingerprint::of_name(name).and(open.types).0;
    }

    pub(super) fn add_variant(&mut self, with_its_contents: Fingerprint) {
        self.variants = self.variants.wrapping_add(with_its_contents.0);
    }

    pub(super) fn add_order(&mut self, of_a_collection: Fingerprint, is_outermost: bool) {
        let open = self.open.as_ref().filter(|_| is_outermost);
        self.kept_order =
            self.kept_order.wrapping_add(open.map_or(of_a_collection.0, |it| it.sequence));
        self.order = self.order.wrapping_add(of_a_collection.0);
    }

    /// Ends an outermost collection, and returns how many of its elements are left out.
    pub(super) fn end(&mut self) -> usize {
        let open = self.open.take().expect("its collection has begun");
        self.kept = self.kept.wrapping_add(open.sum);
        self.has_twin_keys |= have_any_in_common(open.kept_keys, &open.keys_left_out);
        self.left_out += if open.left_out > 0 { HEAD_GROWTH } else { 0 };
        open.left_out
    }
}

fn have_any_in_common(mut few: Vec<u64>, many: &[u64]) -> bool {
    if many.is_empty() {
        return false;
    }
    // A look at its first bits spares most of the many a search.
    let (mut begins_so, beginning) = (vec![false; 1 << 16], |it: u64| (it >> 48) as usize);
    few.iter().for_each(|it| begins_so[beginning(*it)] = true);
    few.sort_unstable();
    many.iter().any(|it| begins_so[beginning(*it)] && few.binary_search(it).is_ok())
}
