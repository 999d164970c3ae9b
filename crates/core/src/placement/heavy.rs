//! Moving heavy actors off a full node, by the load that each node measures.
//!
//! Shares of ids say nothing about a few actors that take far more CPU time or memory than the
//! rest. One of them is moved only if that leaves its new node well below where the old one was,
//! and the new node checks that, with all that is on its way there. So under a steady load each
//! move evens things out, and the moves come to an end. A group counts as one actor.

use super::{Choice, relieves};
use crate::api::config::Identity;
use crate::api::tuning::placement::OVERFULL;
use crate::api::tuning::usage::{GAIN, UNEVEN_AGAIN_FOR, UNEVEN_FOR};
use crate::context::Context;
use crate::hosts::Hosts;
use crate::ids::{ActorId, NodeId};
use crate::load::{Cargo, Load};
use crate::peer::handoff::Purpose;
use crate::placer;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct HeavyActors {
    /// When to give an actor away, if until then there is always one whose move would help.
    due: Option<Instant>,
}

impl HeavyActors {
    pub(super) fn next(&mut self, cx: &Context, hosts: &Hosts) -> Option<Choice> {
        let mine = hosts.load().fullness(Load::capacity(&cx.config));
        let Some((actor, target)) = best_move(cx, hosts, mine) else {
            *self = Self::default();
            return None;
        };
        let due = self.due.get_or_insert(cx.after(UNEVEN_FOR));
        if hosts.departing().next().is_some() {
            *due = cx.after(UNEVEN_AGAIN_FOR).max(*due);
        }
        if !cx.is_past(*due) {
            return None;
        }
        let shard = hosts.shard(actor).filter(|it| it.is_idle())?.record();
        let range = shard.range;
        if !range.is_one_group() {
            return Some(Choice::isolate(shard, actor));
        }
        *due = cx.after(UNEVEN_AGAIN_FOR);
        Some(Choice::Move { range, target, purpose: Purpose::Unload(mine * GAIN) })
    }
}

/// The heavy actors that are still here, and whose leaving would make this node less full.
pub(super) fn candidates(cx: &Context, hosts: &Hosts) -> impl Iterator<Item = (ActorId, Load)> {
    let (all, capacity) = (hosts.load(), Load::capacity(&cx.config));
    hosts.heavy().filter(move |(actor, load)| {
        hosts.shard(*actor).is_some() && (all - *load).fullness(capacity) < all.fullness(capacity)
    })
}

/// The move that evens things out most. It is better not to leave the target fuller than this node.
fn best_move(cx: &Context, hosts: &Hosts, mine: f64) -> Option<(ActorId, NodeId)> {
    let (all, capacity, takes) = (hosts.load(), Load::capacity(&cx.config), relieves(&cx.me));
    let moves = candidates(cx, hosts).filter_map(|(actor, load)| {
        let (pools, wishes) = (&cx.view.pools, &hosts.shard(actor)?.wishes);
        let wish = wishes.iter().find(|it| it.groups.iter().any(|it| it.contains(actor)));
        let pool = wish.map(|it| &it.pool);
        let may_leave = mine > OVERFULL || !pools.suits(cx.me.id, pool);
        let fits = |it: &Identity| {
            takes(it) && (pools.suits(it.id, pool) || (may_leave && pools.suits(it.id, None)))
        };
        let (target, theirs) =
            placer::cheapest(cx, Cargo::HeavyActor, fits, |_, it| it.fullness_with(load))?;
        let left = (all - load).fullness(capacity);
        (theirs <= mine * GAIN).then_some(((theirs > left, theirs.max(left)), actor, target))
    });
    let best = moves.min_by(|(a, ..), (b, ..)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)))?;
    Some((best.1, best.2))
}
