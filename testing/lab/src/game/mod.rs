//! The game that workloads run, on the public API alone. Each of its [kinds](Kind) of actor is a [`TestActor`]
//! with the same handlers. A lobby is a room.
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
    actor::{Companion, Match, Player, Room, SeatedMatch, SeatedRoom, TestActor},
    messages::*,
    payload::{Collections, Mark, Payload, Shape, checksum},
};
use crate::workload::{Size, Workload};

/// Well under the largest message, so that seeding doesn't hold up a connection. It is a whole
/// number of records.
const SEED_BYTES: usize = 3900 * payload::RECORD_BYTES;

/// What a token must cover for a client to play.
pub(crate) const ALL_ACTORS: [&str; 3] = ["test-player/*", "test-room/*", "test-match/*"];
/// What it must cover besides, if the workload has seats or groups.
const PLACED_ACTORS: [&str; 3] = ["test-seated-room/*", "test-seated-match/*", "/test-player/*"];

/// The variables that give a node the kinds with seats, and that of groups. Such kinds change how a cluster places
/// all its actors, and which releases it can have, so they are there only for a workload that uses them.
const SEATS: &str = "DECANT_LAB_SEATS";
const GROUPS: &str = "DECANT_LAB_GROUPS";

pub(crate) fn environment(
    workload: &Workload,
) -> impl Iterator<Item = (&'static str, &'static str)> + use<> {
    let has_groups = workload.clients.iter().any(|block| block.player_beside_joined);
    [(SEATS, workload.has_seats()), (GROUPS, has_groups)]
        .into_iter()
        .filter(|it| it.1)
        .map(|it| (it.0, "1"))
}

/// The patterns of a token for this workload.
pub(crate) fn actors_of(workload: &Workload) -> impl Iterator<Item = &'static str> + use<> {
    ALL_ACTORS.into_iter().chain(environment(workload).take(1).flat_map(|_| PLACED_ACTORS))
}

/// Adds the workloads' actors to a game.
pub(crate) fn with_test_actors(game: Game) -> Game {
    let has = |variable| std::env::var_os(variable).is_some();
    let game = game.actor::<Player>().actor::<Room>().actor::<Match>();
    let game = if has(SEATS) { game.actor::<SeatedRoom>().actor::<SeatedMatch>() } else { game };
    if has(GROUPS) { game.actor::<Companion>() } else { game }
}

/// Which kind of actor a key names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    Player,
    #[serde(alias = "lobby")]
    Room,
    /// A workload chooses this and the next two by its `mode` and its `seats`.
    #[serde(skip)]
    Match,
    #[serde(skip)]
    SeatedRoom,
    #[serde(skip)]
    SeatedMatch,
    /// A client's own player that lives beside the actor it has joined. Its key says [`Player`](Self::Player).
    #[serde(skip)]
    Companion,
}

/// Evaluates an expression with a `Ref` to the actor of a key, whatever its kind.
macro_rules! with_actor {
    ($key:expr, |$actor:ident| $body:expr) => {{
        use $crate::game::{Kind, Match, Player, Room, SeatedMatch, SeatedRoom};
        match $key.kind() {
            Kind::Player | Kind::Companion => {
                let $actor = $key.actor::<Player>();
                $body
            }
            Kind::Room => {
                let $actor = $key.actor::<Room>();
                $body
            }
            Kind::Match => {
                let $actor = $key.actor::<Match>();
                $body
            }
            Kind::SeatedRoom => {
                let $actor = $key.actor::<SeatedRoom>();
                $body
            }
            Kind::SeatedMatch => {
                let $actor = $key.actor::<SeatedMatch>();
                $body
            }
        }
    }};
}
use with_actor;

/// Names an actor or a client: its kind, a slot in the population, and which life in that slot.
#[data(key)]
#[derive(Copy)]
pub(crate) struct Key(pub(crate) u64);

impl Key {
    const ROOM_BIT: u64 = 1 << 63;
    const MATCH_BIT: u64 = 1 << 62;
    const SEATS_BIT: u64 = 1 << 61;
    const KIND_BITS: u64 = Self::ROOM_BIT | Self::MATCH_BIT | Self::SEATS_BIT;

    /// `life` has 29 bits.
    pub(crate) const fn new(kind: Kind, slot: u32, life: u32) -> Self {
        let number = ((life as u64) << 32 | slot as u64) & !Self::KIND_BITS;
        Self(match kind {
            Kind::Player | Kind::Companion => number,
            Kind::Room => number | Self::ROOM_BIT,
            Kind::Match => number | Self::MATCH_BIT,
            Kind::SeatedRoom => number | Self::ROOM_BIT | Self::SEATS_BIT,
            Kind::SeatedMatch => number | Self::MATCH_BIT | Self::SEATS_BIT,
        })
    }

    /// The first client in a slot, and the player that it brings.
    pub(crate) const fn client(slot: u32) -> Self {
        Self::new(Kind::Player, slot, 0)
    }

    pub(crate) fn kind(self) -> Kind {
        match (self.0 & (Self::ROOM_BIT | Self::MATCH_BIT), self.0 & Self::SEATS_BIT > 0) {
            (0, _) => Kind::Player,
            (Self::MATCH_BIT, false) => Kind::Match,
            (Self::MATCH_BIT, true) => Kind::SeatedMatch,
            (Self::ROOM_BIT, true) => Kind::SeatedRoom,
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
        with_actor!(self, |actor| actor.address().clone())
    }

    /// The address of this player in the group of `anchor`.
    pub(crate) fn address_beside(self, anchor: Self) -> Address {
        with_actor!(anchor, |anchor| Companion::beside(&anchor, self.address().key())
            .address()
            .clone())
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
