//! Choosing where a shard goes.
//!
//! Hashing spreads actors evenly over the ids, so a node's share of the ids stands for its load,
//! and every node can read all shares off the directory without asking anyone.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::config::Identity;
use crate::cluster::view::View;
use crate::context::Context;
use crate::handoff::Objection;
use crate::ids::{NodeId, Range};
use crate::time::Instant;

/// A node's load is given away in about this many parts.
const PARTS: f64 = 16.0;
/// How many grains a target may have beyond the emptiest.
const NEAR: f64 = 1.5;
const BUSY_FOR: Duration = Duration::from_millis(50);
const FAILED_FOR: Duration = Duration::from_secs(2);

/// The share that each active node should have.
pub(crate) fn fair_share(view: &View) -> f64 {
    1.0 / view.active().count().max(1) as f64
}

/// The share of a shard that is cut for moving.
pub(crate) fn grain(view: &View) -> f64 {
    fair_share(view) / PARTS
}

/// Remembers which nodes have just said no.
#[derive(Default)]
pub(crate) struct Targets {
    avoided: BTreeMap<NodeId, Instant>,
}

impl Targets {
    pub(crate) fn avoid(&mut self, cx: &Context, node: NodeId, why: &Objection) {
        let span = if *why == Objection::Busy { BUSY_FOR } else { FAILED_FOR };
        self.avoided.insert(node, cx.after(span));
    }

    /// The least loaded of the active nodes that `fit`, counting the shards `under_way` to them.
    pub(crate) fn pick(
        &mut self,
        cx: &mut Context,
        under_way: impl Iterator<Item = (NodeId, Range)>,
        fits: impl Fn(&Identity) -> bool,
    ) -> Option<NodeId> {
        self.avoided.retain(|_, until| !cx.is_past(*until));
        let mut promised = BTreeMap::<NodeId, f64>::new();
        under_way.for_each(|(node, range)| *promised.entry(node).or_default() += range.share());
        let grain = grain(&cx.view);
        let able = cx
            .view
            .active()
            .filter(|it| fits(it.identity()) && !self.avoided.contains_key(&it.id()));
        let loads = able.map(|member| {
            let share =
                cx.view.holding(member.id()).share + promised.get(&member.id()).unwrap_or(&0.0);
            (share + cx.random.f64() * grain / 2.0, member.id())
        });
        let mut loads: Vec<_> = loads.collect();
        loads.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        // Nodes that drain together would all pick the same few, so each takes any that is near.
        let near = loads.partition_point(|(load, _)| *load < loads[0].0 + grain * NEAR);
        let choices = near.min(2 * cx.drains.size().max(1) - 1);
        (choices > 0).then(|| loads[cx.random.usize(..choices)].1)
    }
}
