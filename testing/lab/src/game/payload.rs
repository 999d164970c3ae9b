//! The incompressible part of an actor's state, and how a turn changes it.
//!
//! Each turn adds numbers at a place that depends on its message. Sums don't depend on order, so the
//! checker can rebuild the state from what was sent, without knowing how senders interleaved.

use std::{collections::BTreeMap, iter, mem};

use bytes::Bytes;
use decant::{Blob, Map, data};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use super::Key;

/// About what one record takes when it is saved, with its key and the names of its fields.
pub(super) const RECORD_BYTES: usize = 50;

/// What a payload is made of.
#[data(rename_all = "snake_case")]
#[derive(Debug, Copy, Default, PartialEq, Eq)]
pub(crate) enum Shape {
    /// One blob, whose save is a copy.
    #[default]
    Bytes,
    /// A map of small records, which is as slow to save and load as a real game's state.
    Structs,
}

/// Whose types hold a payload.
#[data(rename_all = "snake_case")]
#[derive(Debug, Copy)]
pub(crate) enum Collections {
    /// `Bytes` or a `BTreeMap`, which each turn compares whole.
    Std,
    /// Decant's `Blob` or `Map`.
    Shared,
}

impl Collections {
    /// What a game would choose for a state of this size.
    pub(crate) fn usual_for(bytes: usize) -> Self {
        if bytes < 64_000 { Self::Std } else { Self::Shared }
    }
}

#[data]
#[derive(Debug)]
pub(crate) enum Payload {
    Bytes(Bytes),
    SharedBytes(Blob),
    Structs(BTreeMap<u32, Record>),
    SharedStructs(Map<u32, Record>),
}

#[data]
#[derive(Debug)]
pub(crate) struct Record {
    score: u64,
    level: u32,
    name: String,
}

/// What decides a turn's change.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Mark(u64);

impl Mark {
    pub(crate) fn of_play(from: Key, number: u64, payload: &[u8]) -> Self {
        Self(xxh3_64_with_seed(payload, Self::of([0, from.0, number]).0))
    }

    pub(crate) fn of_firing(number: u64) -> Self {
        Self::of([1, 0, number])
    }

    pub(crate) fn of_report(from: Key, number: u64) -> Self {
        Self::of([2, from.0, number])
    }

    fn of(words: [u64; 3]) -> Self {
        Self(xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
    }
}

impl Default for Payload {
    fn default() -> Self {
        Self::Bytes(Bytes::new())
    }
}

impl Payload {
    /// The checker's copy. It is of standard types, so it shares no bug with Decant's collections.
    pub(crate) fn new(shape: Shape, bytes: &[u8]) -> Self {
        let mut payload = Self::default();
        payload.append(shape, Collections::Std, bytes);
        payload
    }

    /// Grows by these bytes, or by a record for every [`RECORD_BYTES`] of them.
    pub(crate) fn append(&mut self, shape: Shape, collections: Collections, more: &[u8]) {
        if matches!(self, Self::Bytes(bytes) if bytes.is_empty()) {
            *self = match (shape, collections) {
                (Shape::Bytes, Collections::Std) => Self::default(),
                (Shape::Bytes, Collections::Shared) => Self::SharedBytes(Blob::new()),
                (Shape::Structs, Collections::Std) => Self::Structs(BTreeMap::new()),
                (Shape::Structs, Collections::Shared) => Self::SharedStructs(Map::new()),
            };
        }
        let records_from =
            |key: usize| (key as u32..).zip(more.chunks(RECORD_BYTES).map(Record::drawn_from));
        match self {
            Self::Bytes(bytes) => *bytes = [bytes, more].concat().into(),
            Self::SharedBytes(blob) => blob.extend_from_slice(more),
            Self::Structs(records) => records.extend(records_from(records.len())),
            Self::SharedStructs(records) => records.extend(records_from(records.len())),
        }
    }

    pub(crate) fn rewrite(&mut self, dirty: usize, mark: Mark) {
        let random = &mut fastrand::Rng::with_seed(mark.0);
        let (len, dirty) = match self {
            Self::Bytes(bytes) => (bytes.len(), dirty),
            Self::SharedBytes(blob) => (blob.len(), dirty),
            Self::Structs(records) => (records.len(), dirty.div_ceil(RECORD_BYTES)),
            Self::SharedStructs(records) => (records.len(), dirty.div_ceil(RECORD_BYTES)),
        };
        let start = random.usize(..=len.saturating_sub(dirty));
        let end = len.min(start + dirty);
        let keys = start as u32..end as u32;
        let mut noise = iter::repeat_with(|| random.u64(..)).flat_map(u64::to_le_bytes);
        let mut add_noise = |bytes: &mut [u8]| {
            bytes
                .iter_mut()
                .zip(&mut noise)
                .for_each(|(byte, more)| *byte = byte.wrapping_add(more));
        };
        match self {
            Self::Bytes(bytes) => {
                let mut own = Vec::from(mem::take(bytes));
                add_noise(&mut own[start..end]);
                *bytes = own.into();
            }
            Self::SharedBytes(blob) => blob.update(start..end, add_noise),
            Self::Structs(records) => {
                records.range_mut(keys).for_each(|(_, it)| it.add_noise(random))
            }
            Self::SharedStructs(records) => {
                records.range_mut(keys).for_each(|(_, it)| it.add_noise(random))
            }
        }
    }

    pub(crate) fn digest(&self) -> u64 {
        let mut digest = Xxh3::new();
        let add_record = |(key, Record { score, level, name }): (&u32, &Record)| {
            digest.update(&key.to_le_bytes());
            digest.update(&score.to_le_bytes());
            digest.update(&level.to_le_bytes());
            digest.update(name.as_bytes());
        };
        match self {
            Self::Bytes(bytes) => digest.update(bytes),
            Self::SharedBytes(blob) => blob.slices(..).for_each(|bytes| digest.update(bytes)),
            Self::Structs(records) => records.iter().for_each(add_record),
            Self::SharedStructs(records) => records.iter().for_each(add_record),
        }
        digest.digest()
    }
}

impl Record {
    fn drawn_from(bytes: &[u8]) -> Self {
        const NAME_LETTERS: usize = 14;
        let mut random = fastrand::Rng::with_seed(xxh3_64(bytes));
        let name = (0..NAME_LETTERS).map(|_| random.alphanumeric()).collect();
        Self { score: random.u64(..), level: random.u32(..), name }
    }

    fn add_noise(&mut self, random: &mut fastrand::Rng) {
        self.score = self.score.wrapping_add(random.u64(..));
        self.level = self.level.wrapping_add(random.u32(..));
    }
}

pub(crate) fn checksum(payload: &[u8]) -> u32 {
    xxh3_64(payload) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_does_the_same_to_a_payload_in_either_collections() {
        let bytes = Vec::from_iter((0..20_000).map(|it| it as u8));
        for shape in [Shape::Bytes, Shape::Structs] {
            let (mut std, mut shared) = (Payload::new(shape, &bytes), Payload::default());
            bytes.chunks(5000).for_each(|piece| shared.append(shape, Collections::Shared, piece));
            for dirty in [1, 64, 3001, 50_000] {
                let before = std.digest();
                [&mut std, &mut shared]
                    .into_iter()
                    .for_each(|it| it.rewrite(dirty, Mark::of_firing(1)));
                assert!(std.digest() != before && shared.digest() == std.digest());
            }
        }
    }

    #[test]
    fn a_payload_of_structs_is_saved_in_about_the_bytes_that_were_asked_for() {
        let mut bytes = vec![0; 1_000_000];
        fastrand::Rng::with_seed(1).fill(&mut bytes);
        let saved = decant_wire::typed::encode(&Payload::new(Shape::Structs, &bytes)).unwrap();
        assert!((950_000..1_050_000).contains(&saved.len()), "{}", saved.len());
    }
}
