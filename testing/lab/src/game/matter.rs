//! An actor's incompressible state, and how a turn changes it.
//!
//! Each turn adds bytes at a place that depends on its message. Sums don't depend on order, so the
//! checker can rebuild the state from what was sent, without knowing how senders interleaved.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Key;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Matter(ByteBuf);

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

impl Matter {
    pub(crate) fn new(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }

    pub(crate) fn append(&mut self, bytes: &[u8]) {
        self.0.reserve_exact(bytes.len());
        self.0.extend_from_slice(bytes);
    }

    pub(crate) fn rewrite(&mut self, dirty: usize, mark: Mark) {
        let mut random = fastrand::Rng::with_seed(mark.0);
        let dirty = dirty.min(self.0.len());
        let start = random.usize(..=self.0.len() - dirty);
        for word in self.0[start..start + dirty].chunks_mut(8) {
            for (byte, more) in word.iter_mut().zip(random.u64(..).to_le_bytes()) {
                *byte = byte.wrapping_add(more);
            }
        }
    }

    pub(crate) fn digest(&self) -> u64 {
        xxh3_64(&self.0)
    }
}

pub(crate) fn checksum(payload: &[u8]) -> u32 {
    xxh3_64(payload) as u32
}
