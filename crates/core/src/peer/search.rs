//! How the node that makes a query asks the owners of shards.

use serde::{Deserialize, Serialize};

use crate::api::tags::Hit;
use crate::ids::{ActorId, Range};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum SearchMessage {
    Ask(Box<Ask>),
    Answer(Box<Answer>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Ask {
    /// Counts its sender's queries.
    pub(crate) number: u64,
    pub(crate) kind: String,
    /// Names and values.
    pub(crate) tags: Vec<(String, String)>,
    pub(crate) limit: u32,
    /// In the order of their ids.
    pub(crate) ranges: Vec<Range>,
}

/// What a host has committed. Each host answers each question once. It says nothing of the ranges that it doesn't run, or isn't sure of yet.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub(crate) number: u64,
    pub(crate) searched: Vec<Range>,
    pub(crate) hits: Vec<(ActorId, Hit)>,
    /// Whether it lacks the tags of some actors that may be among those, and will for a while.
    pub(crate) may_lack_some: bool,
    /// The ranges that it has left for another question. Only an asker of version 20 reads this.
    pub(crate) rest: Vec<Range>,
}
