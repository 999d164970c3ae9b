//! The game that workloads run, on the public API alone. It has three kinds of actor, [`Player`],
//! [`Room`] and [`Match`], and each is a [`TestActor`] with the same handlers. A lobby is a room.
//!
//! A test actor only does as it is told and says what it did. The judging is in [`crate::check`].

mod actor;
mod messages;
mod payload;
mod timer;

use std::fmt;

use decant::{Actor, Address, Game, Opaque, Ref, data};
use serde::Deserialize;

pub(crate) use self::{
    actor::{Match, Player, Room, TestActor},
    messages::*,
    payload::{Collections, Mark, Payload, Shape, checksum},
};
use crate::workload::Size;

/// Well under the largest message, so that seeding doesn't hold up a connection. It is a whole
/// number of records.
const SEED_BYTES: usize = 3900 * payload::RECORD_BYTES;

/// What a token must cover for a client to play.
pub(crate) const ALL_ACTORS: [&str; 3] = ["test-player/*", "test-room/*", "test-match/*"];

/// Adds the workloads' actors to a game.
pub(crate) fn with_test_actors(game: Game) -> Game {
    game.actor::<Player>().actor::<Room>().actor::<Match>()
}

/// Which kind of actor a key names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    Player,
    #[serde(alias = "lobby")]
    Room,
    /// A workload chooses this by its mode alone.
    #[serde(skip)]
    Match,
}

/// Names an actor or a client: its kind, a slot in the population, and which life in that slot.
#[data(key)]
#[derive(Copy)]
pub(crate) struct Key(pub(crate) u64);

impl Key {
    const ROOM_BIT: u64 = 1 << 63;
    const MATCH_BIT: u64 = 1 << 62;
    const KIND_BITS: u64 = Self::ROOM_BIT | Self::MATCH_BIT;

    /// `life` has 30 bits.
    pub(crate) const fn new(kind: Kind, slot: u32, life: u32) -> Self {
        let number = ((life as u64) << 32 | slot as u64) & !Self::KIND_BITS;
        Self(match kind {
            Kind::Player => number,
            Kind::Room => number | Self::ROOM_BIT,
            Kind::Match => number | Self::MATCH_BIT,
        })
    }

    /// The first client in a slot, and the player that it brings.
    pub(crate) const fn client(slot: u32) -> Self {
        Self::new(Kind::Player, slot, 0)
    }

    pub(crate) fn kind(self) -> Kind {
        match self.0 & Self::KIND_BITS {
            0 => Kind::Player,
            Self::MATCH_BIT => Kind::Match,
            _ => Kind::Room,
        }
    }

    pub(crate) fn slot(self) -> u32 {
        self.0 as u32
    }

    pub(crate) fn life(self) -> u32 {
        ((self.0 & !Self::KIND_BITS) >> 32) as u32
    }

    /// The one that replaces this.
    pub(crate) fn next(self) -> Self {
        Self::new(self.kind(), self.slot(), self.life() + 1)
    }

    /// `A` must be the actor of its [`kind`](Self::kind).
    pub(crate) fn actor<A: Actor>(self) -> Ref<A> {
        A::at(format_args!("{}.{}", self.slot(), self.life()))
    }

    pub(crate) fn address(self) -> Address {
        match self.kind() {
            Kind::Player => self.actor::<Player>().address().clone(),
            Kind::Room => self.actor::<Room>().address().clone(),
            Kind::Match => self.actor::<Match>().address().clone(),
        }
    }
}

/// What a test actor that was never seeded calls itself.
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

/// How a test actor behaves.
#[data]
#[derive(Debug, Default)]
pub(crate) struct Traits {
    pub(crate) key: Key,
    pub(crate) shape: Shape,
    /// If the workload doesn't say, the size of the state decides.
    #[data(added)]
    pub(crate) collections: Option<Collections>,
    pub(crate) dirty: usize,
    pub(crate) turn_us: u64,
    pub(crate) timer: Option<TimerTraits>,
}

#[data]
#[derive(Debug)]
pub(crate) struct TimerTraits {
    pub(crate) period_us: u64,
    /// The wait before it is wound.
    pub(crate) first_us: u64,
    pub(crate) broadcast: Opaque<Size>,
}

/// The messages that give an actor this state and these traits.
pub(crate) fn seeds(state: &[u8], traits: Traits) -> Vec<Seed> {
    let shape = traits.shape;
    let collections = traits.collections.unwrap_or(Collections::usual_for(state.len()));
    let piece =
        |bytes: &[u8], traits| Seed { shape, collections, bytes: bytes.to_vec().into(), traits };
    let mut pieces = state.chunks(SEED_BYTES);
    let last = piece(pieces.next_back().unwrap_or_default(), Some(traits));
    pieces.map(|bytes| piece(bytes, None)).chain([last]).collect()
}
