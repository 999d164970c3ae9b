//! The incompressible part of an actor's state, and how a turn changes it.
//!
//! Each turn adds numbers at a place that depends on its message. Sums don't depend on order, so the
//! checker can rebuild the state from what was sent, without knowing how senders interleaved.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use super::Key;

/// About what one record takes when it is saved, with its key and the names of its fields.
pub(super) const RECORD_BYTES: usize = 50;

/// What a payload is made of.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Shape {
    /// One blob, whose save is a copy.
    #[default]
    Bytes,
    /// A map of small records, which is as slow to save and load as a real game's state.
    Structs,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Payload {
    Bytes(ByteBuf),
    Structs(BTreeMap<u32, Record>),
}

#[derive(Debug, Serialize, Deserialize)]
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
        Self::Bytes(ByteBuf::new())
    }
}

impl Payload {
    pub(crate) fn new(shape: Shape, bytes: &[u8]) -> Self {
        let mut payload = Self::default();
        payload.append(shape, bytes);
        payload
    }

    /// Grows by these bytes, or by a record for every [`RECORD_BYTES`] of them.
    pub(crate) fn append(&mut self, shape: Shape, bytes: &[u8]) {
        if shape == Shape::Structs && matches!(self, Self::Bytes(blob) if blob.is_empty()) {
            *self = Self::Structs(BTreeMap::new());
        }
        match self {
            Self::Bytes(blob) => {
                blob.reserve_exact(bytes.len());
                blob.extend_from_slice(bytes);
            }
            Self::Structs(records) => {
                let keys = records.len() as u32..;
                records.extend(keys.zip(bytes.chunks(RECORD_BYTES).map(Record::drawn_from)));
            }
        }
    }

    pub(crate) fn rewrite(&mut self, dirty: usize, mark: Mark) {
        let mut random = fastrand::Rng::with_seed(mark.0);
        match self {
            Self::Bytes(blob) => {
                let dirty = dirty.min(blob.len());
                let start = random.usize(..=blob.len() - dirty);
                for word in blob[start..start + dirty].chunks_mut(8) {
                    for (byte, more) in word.iter_mut().zip(random.u64(..).to_le_bytes()) {
                        *byte = byte.wrapping_add(more);
                    }
                }
            }
            Self::Structs(records) => {
                let dirty = dirty.div_ceil(RECORD_BYTES).min(records.len());
                let start = random.usize(..=records.len() - dirty) as u32;
                for (_, record) in records.range_mut(start..).take(dirty) {
                    record.score = record.score.wrapping_add(random.u64(..));
                    record.level = record.level.wrapping_add(random.u32(..));
                }
            }
        }
    }

    pub(crate) fn digest(&self) -> u64 {
        let records = match self {
            Self::Bytes(blob) => return xxh3_64(blob),
            Self::Structs(records) => records,
        };
        let mut digest = Xxh3::new();
        for (key, Record { score, level, name }) in records {
            digest.update(&key.to_le_bytes());
            digest.update(&score.to_le_bytes());
            digest.update(&level.to_le_bytes());
            digest.update(name.as_bytes());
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
}

pub(crate) fn checksum(payload: &[u8]) -> u32 {
    xxh3_64(payload) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_of_structs_is_saved_in_about_the_bytes_that_were_asked_for() {
        let mut bytes = vec![0; 1_000_000];
        fastrand::Rng::with_seed(1).fill(&mut bytes);
        let saved = decant_wire::typed::encode(&Payload::new(Shape::Structs, &bytes)).unwrap();
        assert!((950_000..1_050_000).contains(&saved.len()), "{}", saved.len());
    }
}
