//! What a backup needs of the host.

use std::sync::Arc;

use super::{Host, Shard};
use crate::actor::Setup;
use crate::context::Context;
use crate::ids::{Generation, Range};
use crate::log::Log;

impl Host {
    pub(crate) fn setup(&self) -> &Arc<Setup> {
        &self.setup
    }

    /// The shards that the log has committed. One that was handed to another node is among them,
    /// since that node's cut may be from before the move, unless it is known to have moved on
    /// again.
    pub(crate) fn committed_shards(
        &self,
        cx: &Context,
        log: &Log,
    ) -> impl Iterator<Item = (Range, Generation)> {
        let counts = |shard: &&Shard| {
            let (record, hold) = (shard.record(), shard.hold());
            let listed = cx.view.shard(record.range.first).map(|it| it.generation);
            hold <= log.committed() && listed <= Some(record.generation.claimed())
        };
        self.shards().filter(counts).map(|shard| (shard.record().range, shard.record().generation))
    }

    pub(crate) fn departed(&self) -> impl Iterator<Item = (Range, Generation)> {
        self.departed.iter()
    }

    /// Protects every object that the log has referred to from garbage collection, or ends that.
    pub(crate) fn keep_objects(&mut self, keeps: bool) {
        self.references.are_backed_up = keeps;
    }
}
