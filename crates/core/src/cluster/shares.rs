//! The part of all actor ids that each node should own.
//!
//! Hashing spreads ordinary actors evenly over the ids, so a node's share stands for their load,
//! and every node can read all shares off the directory without asking anyone. A *canary* is given
//! a fixed share, a node that is dedicated to a pool has none, and a sick node keeps what it has. The *regular*
//! nodes divide the rest in proportion to their cores.

use super::members::Totals;
use super::view::{Member, View};
use crate::api::config::Identity;
use crate::api::tuning::hosts::GRAINS_PER_HOST;
use crate::api::tuning::placement::PARTS;
use crate::ids::Range;

/// The share of a shard that is cut for moving.
pub(crate) fn move_unit(view: &View) -> f64 {
    1.0 / (view.totals.active - view.pools.dedicated).max(1) as f64 / PARTS
}

/// What an average host should own, unless each node has only one.
pub(crate) fn of_a_host(view: &View) -> Option<f64> {
    let Totals { active, hosts, living, .. } = view.totals;
    // When all have stopped, the first node to be back stands for the others.
    let nodes = active.max(view.member_count() - living);
    (hosts > active).then(|| active as f64 / (hosts * nodes) as f64)
}

/// The largest share that moves in one piece, unless it fills an empty host. A shard stays with the host that it
/// comes to, so only small shards fill a node's hosts evenly.
pub(crate) fn grain(view: &View) -> f64 {
    of_a_host(view).map_or(1.0, |share| share / GRAINS_PER_HOST)
}

/// Cuts a range into move units, or into grains if those are smaller.
pub(crate) fn cut(view: &View, range: Range) -> Vec<Range> {
    range.parts(move_unit(view).min(grain(view)))
}

/// The active nodes that are well, and have no [`fixed`] share.
pub(crate) fn regular(view: &View) -> impl Iterator<Item = &Identity> {
    view.active().filter(|it| is_regular(view, it)).map(Member::identity)
}

pub(crate) fn is_regular(view: &View, member: &Member) -> bool {
    member.is_well() && !member.is_canary && !view.pools.is_dedicated(member.id())
}

pub(crate) fn fixed(view: &View, node: &Identity) -> Option<f64> {
    node.canary_share().or(view.pools.is_dedicated(node.id).then_some(0.0))
}

pub(crate) struct Shares<'a> {
    view: &'a View,
    per_core: f64,
}

impl<'a> Shares<'a> {
    pub(crate) fn of(view: &'a View) -> Self {
        let (mut taken, mut cores) = (0.0, 0.0);
        for member in view.active() {
            match is_regular(view, member) {
                true => cores += weight(member.cores as usize),
                false => taken += view.holding(member.id()).share,
            }
        }
        Self { view, per_core: (1.0 - taken) / cores.max(1.0) }
    }

    /// Each regular node with its [surplus](Self::surplus). This reads no member's record.
    pub(crate) fn surpluses(&self) -> impl Iterator<Item = (&'a Identity, f64)> {
        self.view.active().filter(|it| is_regular(self.view, it)).map(|it| {
            let due = self.per_core * weight(it.cores as usize);
            (it.identity(), self.view.holding(it.id()).share - due)
        })
    }

    /// What the node should own.
    pub(crate) fn due(&self, node: &Identity) -> f64 {
        fixed(self.view, node).unwrap_or(self.per_core * weight(node.cores))
    }

    /// What it owns beyond that. Below zero, it lacks that much.
    pub(crate) fn surplus(&self, node: &Identity) -> f64 {
        self.view.holding(node.id).share - self.due(node)
    }
}

fn weight(cores: usize) -> f64 {
    cores.max(1) as f64
}
