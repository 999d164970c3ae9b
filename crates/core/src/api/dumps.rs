//! Actors as lines of JSON, which `decant export` writes and `decant import` reads.

use decant_wire::Address;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::ids::{Range, TimerId};
use crate::time::WallTime;

/// One actor's state and timers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dump {
    /// Its address.
    pub actor: Address,
    /// The version of its kind's state.
    pub version: u32,
    /// That state.
    pub state: Json,
    /// In the order in which they fire.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub timers: Vec<DumpedTimer>,
}

/// One timer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DumpedTimer {
    /// What the state may know it by.
    pub id: TimerId,
    /// When it fires next.
    pub due_us: WallTime,
    /// Its period, if it repeats.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period_ns: Option<u64>,
    /// Whether it then skips the firings that it is late for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skips: bool,
    /// Its message's name.
    pub message: String,
    /// Its message's body.
    pub body: Json,
}

/// A value as [exact](decant_wire::json::exact) JSON, which is kept as text.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Json(pub Box<RawValue>);

impl PartialEq for Json {
    fn eq(&self, other: &Self) -> bool {
        self.0.get() == other.0.get()
    }
}

impl Eq for Json {}

/// An operator's order to give an actor a state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    /// The state, and its timers.
    pub dump: Dump,
    /// Whether an actor that exists is reset first. Otherwise it is left alone.
    pub replace: bool,
    /// Whether it is from a backup. A timer that this build can't run is then kept, to be parked when it is due.
    #[serde(default)]
    pub from_backup: bool,
}

/// Which actors are exported.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wanted {
    /// Those of all the game's kinds.
    All,
    /// Those of one.
    Kind(String),
    /// Only this one.
    Actor(Address),
}

impl Wanted {
    pub(crate) fn includes(&self, actor: &Address) -> bool {
        match self {
            Self::All => !actor.kind().starts_with(Address::RESERVED),
            Self::Kind(kind) => actor.kind() == kind,
            Self::Actor(only) => actor == only,
        }
    }
}

/// Some actors of an export.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lines {
    /// A [`Dump`] on each line.
    pub text: String,
    /// How many there are.
    pub actors: u64,
    /// The actors that belong here but can't be read, each with the reason.
    pub unreadable: Vec<String>,
}

/// One node's next lines of an export from a cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Counts its pages from 1.
    pub number: u64,
    /// The actors.
    pub lines: Lines,
    /// The ids that later pages are about. The last page has none.
    pub left: Vec<Range>,
}
