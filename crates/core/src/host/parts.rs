//! What the owners within a host work on.

use super::actors::Actors;
use super::shard::Shards;
use crate::context::Context;
use crate::log::Log;

/// An owner is lent these, and reaches no other owner. Only the host changes a shard.
pub(super) struct Parts<'a> {
    pub(super) cx: &'a mut Context,
    pub(super) log: &'a mut Log,
    pub(super) actors: &'a mut Actors,
    pub(super) shards: &'a Shards,
}
