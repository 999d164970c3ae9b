//! Choosing where a shard goes.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::config::Identity;
use crate::cluster::shares::{self, Shares};
use crate::context::Context;
use crate::handoff::{Objection, Purpose};
use crate::ids::{NodeId, Range};
use crate::load::{HOT, Load};
use crate::time::Instant;

/// How many move units a target may have beyond the emptiest.
const NEAR: f64 = 1.5;
const BUSY_FOR: Duration = Duration::from_millis(50);
const FAILED_FOR: Duration = Duration::from_secs(2);
/// How long a drain waits for the best target while that says that it is busy.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A drain fills no node beyond this fraction of its capacity while another has room. The rest is
/// headroom for bursts.
const CROWDED: f64 = 0.7;
/// How much fuller than it last reported a target may turn out, and still be the right one.
const DRIFT: f64 = 0.1;

/// A node that has refused a shard.
struct Refuser {
    /// When it began to refuse, and when it may be asked again.
    since: Instant,
    until: Instant,
}

/// Remembers which nodes have recently refused a shard.
#[derive(Default)]
pub(crate) struct Targets {
    refusers: BTreeMap<NodeId, Refuser>,
}

impl Targets {
    pub(crate) fn avoid(&mut self, cx: &Context, node: NodeId, why: &Objection) {
        let until = cx.after(if *why == Objection::Busy { BUSY_FOR } else { FAILED_FOR });
        self.refusers.entry(node).or_insert(Refuser { since: cx.now.instant, until }).until = until;
    }

    pub(super) fn avoids(&self, cx: &Context, node: NodeId) -> bool {
        self.refusers.get(&node).is_some_and(|it| !cx.is_past(it.until))
    }

    /// Picks the target for a shard that has to leave. A hot shard goes to the node that would have
    /// most capacity left. Others are placed by shares, on a node that they wouldn't overfill.
    pub(crate) fn pick_for_load(
        &mut self,
        cx: &mut Context,
        load: Load,
        under_way: impl Iterator<Item = (NodeId, Range)>,
        fits: impl Fn(&Identity) -> bool,
    ) -> Option<(NodeId, Purpose)> {
        let able = cx.view.active().filter(|it| fits(it.identity()));
        let fullness: BTreeMap<_, _> = able
            .filter_map(|it| Some((it.id(), cx.reports.get(it.id())?.fullness_with(load))))
            .collect();
        let is_worth_a_wait =
            |node| self.refusers.get(node).is_none_or(|it| it.until.since(it.since) < LONGEST_WAIT);
        let best = fullness.iter().filter(|(node, _)| is_worth_a_wait(*node)).map(|(_, it)| *it);
        let best = best.fold(f64::INFINITY, f64::min);
        let most = if load.cpu >= HOT || best > CROWDED { best + DRIFT / 2.0 } else { CROWDED };
        // A node that hasn't reported declines if it would be crowded, and reports with its answer.
        let has_room = |node: &Identity| match fullness.get(&node.id) {
            Some(fullness) => *fullness <= most,
            None => most >= CROWDED,
        };
        let target = self.pick(cx, under_way, |it| fits(it) && has_room(it))?;
        let expected = fullness.get(&target).map_or(0.0, |it| it + DRIFT);
        Some((target, Purpose::Unload(expected.max(CROWDED))))
    }

    /// The active node that `fits` and has the least surplus, counting the shards `under_way`.
    pub(crate) fn pick(
        &mut self,
        cx: &mut Context,
        under_way: impl Iterator<Item = (NodeId, Range)>,
        fits: impl Fn(&Identity) -> bool,
    ) -> Option<NodeId> {
        self.refusers.retain(|_, it| !cx.is_past(it.until + LONGEST_WAIT));
        let mut promised = BTreeMap::<NodeId, f64>::new();
        under_way.for_each(|(node, range)| *promised.entry(node).or_default() += range.share());
        let (shares, unit) = (Shares::of(&cx.view), shares::move_unit(&cx.view));
        let able = cx.view.active().filter(|it| fits(it.identity()) && !self.avoids(cx, it.id()));
        let surpluses: Vec<_> = able.map(|it| (it.id(), shares.surplus(it.identity()))).collect();
        let loads = surpluses.into_iter().map(|(node, surplus)| {
            let surplus = surplus + promised.get(&node).unwrap_or(&0.0);
            (surplus + cx.random.f64() * unit / 2.0, node)
        });
        let mut loads: Vec<_> = loads.collect();
        loads.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        // Nodes that drain together would all pick the same few, so each takes any that is near.
        let near = loads.partition_point(|(load, _)| *load < loads[0].0 + unit * NEAR);
        let choices = near.min(2 * cx.drains.size().max(1) - 1);
        (choices > 0).then(|| loads[cx.random.usize(..choices)].1)
    }
}
