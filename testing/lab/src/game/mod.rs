//! The game that workloads run, on the public API alone. One kind of actor, the [`Figure`], plays
//! every part: room, lobby and player.
//!
//! A figure only does as it is told and says what it did. The judging is in [`crate::check`].

mod figure;
mod matter;
mod messages;
mod timer;

use std::fmt;

use decant::{Actor, Address, Ref};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    figure::Figure,
    matter::{Mark, Matter, checksum},
    messages::*,
};
use crate::workload::Size;

/// Well under the largest message, so that seeding doesn't hold up a connection.
const SEED_BYTES: usize = 192 << 10;

/// Names an actor, or a client and its player: a slot in the population, and which life in it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Key(pub(crate) u64);

impl Key {
    pub(crate) fn new(slot: u32, life: u32) -> Self {
        Self(u64::from(life) << 32 | u64::from(slot))
    }

    pub(crate) fn slot(self) -> u32 {
        self.0 as u32
    }

    pub(crate) fn life(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// The one that replaces this.
    pub(crate) fn next(self) -> Self {
        Self::new(self.slot(), self.life() + 1)
    }

    pub(crate) fn figure(self) -> Ref<Figure> {
        Figure::at(format_args!("{}.{}", self.slot(), self.life()))
    }

    pub(crate) fn address(self) -> Address {
        self.figure().address().clone()
    }
}

/// What a figure that was never seeded calls itself.
impl Default for Key {
    fn default() -> Self {
        Self(u64::MAX)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address().fmt(f)
    }
}

/// How a figure behaves.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Traits {
    pub(crate) key: Key,
    pub(crate) dirty: usize,
    pub(crate) turn_us: u64,
    pub(crate) timer: Option<TimerTraits>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TimerTraits {
    pub(crate) period_us: u64,
    /// The wait before it is wound.
    pub(crate) first_us: u64,
    pub(crate) broadcast: Size,
}

/// The messages that give an actor this state and these traits.
pub(crate) fn seeds(state: &[u8], traits: Traits) -> Vec<Seed> {
    let piece = |bytes: &[u8], traits| Seed { bytes: bytes.to_vec().into(), traits };
    let mut pieces = state.chunks(SEED_BYTES);
    let last = piece(pieces.next_back().unwrap_or_default(), Some(traits));
    pieces.map(|bytes| piece(bytes, None)).chain([last]).collect()
}
