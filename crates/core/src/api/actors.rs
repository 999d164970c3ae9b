//! What operators can see of single actors, and do to them.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use decant_wire::{Address, AddressError};
use serde::{Deserialize, Serialize};

use super::orders::Order;
use crate::ids::{ActorId, ParkedId};
use crate::time::WallTime;

/// Ends the problem of a node that has parked inputs.
pub const SEE_PARKED: &str = "see `decant parked`";
/// Ends the problem of an actor that is overloaded.
pub const SEE_TOP: &str = "split it, or see in `decant top` which turns take its time";

/// Names an actor. Only its image says what its address is, so one whose image is lost goes by its
/// id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "an actor's address, such as room/7, or its id")]
#[allow(missing_docs, reason = "each variant is named after what it holds")]
pub enum ActorName {
    Address(Address),
    Id(ActorId),
}

impl ActorName {
    pub(crate) fn id(&self, key: crate::ids::AddressKey) -> ActorId {
        match self {
            Self::Address(address) => key.id_of(address),
            Self::Id(id) => *id,
        }
    }

    pub(crate) fn in_a_sentence(&self) -> String {
        match self {
            Self::Address(address) => address.to_string(),
            Self::Id(id) => format!("the actor with the id {id}"),
        }
    }
}

impl FromStr for ActorName {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let id = text.parse().ok().filter(|id: &ActorId| id.to_string() == text);
        id.map_or_else(|| text.parse().map(Self::Address), |id| Ok(Self::Id(id)))
    }
}

impl fmt::Display for ActorName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(f),
            Self::Id(id) => id.fmt(f),
        }
    }
}

/// What an operator can do to an actor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Remedy {
    /// Rebuilds a halted actor as its turns left it.
    Resume,
    /// Ends the actor as `cx.end()` would, so that its next message starts it anew.
    Reset,
    /// The same, and also drops what its clients haven't read, and who they were.
    Delete,
    /// The same, and no message starts it again, unless it is reset.
    DeleteForGood,
    /// Does something with the actor's parked inputs.
    Parked(ParkedOrder),
    /// Gives it a state, and creates it if need be.
    Import(std::sync::Arc<super::dumps::Import>),
    /// Succeeds if the actor has obeyed this order. Otherwise it never will, and refuses with
    /// [`Void`](super::operator::Refusal::Void).
    Settle(Order),
}

/// A remedy, and the order that it came with.
pub(crate) struct OrderedRemedy {
    pub(crate) remedy: Remedy,
    pub(crate) order: Option<Order>,
}

/// What an operator wants done with an actor's parked inputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ParkedOrder {
    /// What to do.
    pub action: ParkedAction,
    /// Whether a retry of all also gives the actor the letters that have come back to an earlier one at its address.
    pub earlier_lives: bool,
    /// The one input to retry, return or discard. Without it all are meant, but for those that were
    /// only held up, which run.
    pub only: Option<ParkedId>,
}

/// What can be done with a parked input.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ParkedAction {
    /// Gives it to its handler again.
    Retry,
    /// Sends a letter back to its sender now, as the end of its time would. Other inputs stay, and so
    /// does a letter that may have run already, unless the order names it.
    Return,
    /// Drops it for good. An actor that has asked gets a failure.
    Discard,
}

/// An input whose turn couldn't run, and that waits with its actor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParkedInput {
    /// Its number.
    pub id: ParkedId,
    /// What it is.
    pub sort: ParkedSort,
    /// The name of its message.
    pub name: String,
    /// The actor that it came from, or the subject that left.
    pub other: Option<String>,
    /// Its body, or the `then` of an answer. It is null if too much is parked to show all.
    pub body: serde_json::Value,
    /// How often it is to run. Only a repeating timer has more than one.
    pub times: u64,
    /// When it was parked.
    pub since: WallTime,
    /// Why it didn't run the last time.
    pub why: String,
}

/// The sorts of input that can be parked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ParkedSort {
    /// One of the actor's timers.
    Timer,
    /// The result of one of its effects.
    Result,
    /// A letter that wants no answer.
    Tell,
    /// A letter that wants one.
    Ask,
    /// The answer to one of its own asks.
    Answer,
    /// One of its own tells, which has come back.
    Undelivered,
    /// The end of a client's session.
    Leave,
}

impl fmt::Display for ParkedInput {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, why, times, .. } = self;
        let other = self.other.as_deref().unwrap_or_default();
        match self.sort {
            ParkedSort::Timer if *times > 1 => write!(f, "{times} firings of the timer {name:?}"),
            ParkedSort::Timer => write!(f, "the timer {name:?}"),
            ParkedSort::Result => write!(f, "the effect's result {name:?}"),
            ParkedSort::Tell | ParkedSort::Ask => write!(f, "the letter {name:?} from {other}"),
            ParkedSort::Answer => write!(f, "the answer to {name:?} from {other}"),
            ParkedSort::Undelivered => write!(f, "the letter {name:?}, returned by {other}"),
            ParkedSort::Leave => write!(f, "the leaving of {other}"),
        }?;
        write!(f, ", because {why}")
    }
}

impl Remedy {
    /// The actor that it imports, if it is an import.
    pub(crate) fn imported(&self) -> Option<&Address> {
        if let Self::Import(import) = self { Some(&import.dump.actor) } else { None }
    }

    /// Whether it drops the actor's state.
    pub fn ends_actor(&self) -> bool {
        match self {
            Self::Reset | Self::Delete | Self::DeleteForGood => true,
            Self::Import(import) => import.replace,
            Self::Resume | Self::Parked(_) | Self::Settle(_) => false,
        }
    }
}

/// Whether an actor runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It is in memory.
    Awake,
    /// It is only in the object store.
    Asleep,
    /// It is a tombstone: it has no state, and keeps its counters until no resend can come.
    Ended,
    /// Only another build of the game can read its state.
    Waiting,
    /// It runs no turn until an operator steps in.
    Halted,
}

/// One actor in a list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorSummary {
    /// Its address, unless its image can't be read.
    pub actor: Option<Address>,
    /// Its id.
    pub id: ActorId,
    /// The name of its owner.
    pub node: String,
    /// Whether it runs.
    pub condition: Condition,
    /// Why it doesn't run, or why its image can't be read.
    pub why: Option<String>,
    /// The size of its image.
    pub bytes: u64,
    /// How many of its inputs are parked.
    pub parked_inputs: u32,
}

impl ActorSummary {
    /// What commands can call it.
    pub fn name(&self) -> ActorName {
        self.actor.clone().map_or(ActorName::Id(self.id), ActorName::Address)
    }
}

/// Asks for some actors, in the order of their ids. So a list has each actor once, however they
/// move meanwhile.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListRequest {
    /// The first id that may be listed.
    pub from: ActorId,
    /// Whether only those that are halted or waiting are wanted.
    pub stopped: bool,
    /// Whether only those with parked inputs are wanted.
    pub parked: bool,
    /// Leaves out the actors that are known to be of other kinds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<String>,
}

/// A part of the list of all actors, which leaves tombstones out.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorPage {
    /// There may be none, though more follow.
    pub actors: Vec<ActorSummary>,
    /// Where the next page begins, if there is one.
    pub next: Option<ActorId>,
    /// The names of the nodes whose actors belong on this page, but are missing from it.
    pub missing: Vec<String>,
}

/// One actor, as of a committed turn.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorDetails {
    /// What a list says of it.
    #[serde(flatten)]
    pub summary: ActorSummary,
    /// The task that it may not run.
    pub quarantined: Option<String>,
    /// Absent if its image can't be read.
    pub contents: Option<ActorContents>,
}

/// What an actor's image holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorContents {
    /// The game's state, or null if there is none to show.
    pub state: serde_json::Value,
    /// Why `state` is missing, or may differ from what the last turn left.
    pub caveat: Option<String>,
    /// The size of the state, as saved.
    pub state_bytes: usize,
    /// The state as it is saved. It doesn't leave the node's process.
    #[serde(skip)]
    pub saved: Bytes,
    /// How many sessions are open.
    pub sessions: usize,
    /// How many timers are set.
    pub timers: usize,
    /// How many effects haven't returned.
    pub effects: usize,
    /// Its oldest parked inputs, `MAX_SHOWN_INPUTS` at most.
    pub parked: Vec<ParkedInput>,
}

impl OrderedRemedy {
    /// The actor that it treats, if it is ordered for this one. An import goes by its dump.
    pub(crate) fn subject(&self, named: &ActorName) -> ActorName {
        self.remedy.imported().cloned().map_or_else(|| named.clone(), ActorName::Address)
    }
}
