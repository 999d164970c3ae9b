//! What the owners within a host work on.

use super::Journal;
use super::actors::Actors;
use super::shard::Shards;
use crate::context::Context;

/// An owner is lent these, and reaches no other owner. Only the host changes a shard.
pub(super) struct Parts<'a> {
    pub(super) cx: &'a mut Context,
    pub(super) log: &'a mut Journal,
    pub(super) actors: &'a mut Actors,
    pub(super) shards: &'a Shards,
}
