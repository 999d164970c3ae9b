//! Sends awake groups to the pools that they prefer, and evens out their numbers within a pool.
//!
//! A pool without room is simply not given them, so they run on where they are. Once a group's anchor sleeps or has ended,
//! `balance` sends its shard back as a stray, and merges it.

use super::{Choice, relieves};
use crate::api::tuning::placement::{CROWDED, GROUPS_AT_ONCE, MOST_SHARDS, POOL_TOLERANCE, TRIES};
use crate::api::tuning::usage::HOT;
use crate::cluster::pools::Pool;
use crate::context::Context;
use crate::host::Wish;
use crate::hosts::{Hosts, Shard};
use crate::ids::{NodeId, Range};
use crate::load::Load;
use crate::peer::handoff::Purpose;
use crate::placer;

/// Unless all `is_calm`, groups only go to their pools, and aren't evened out there.
pub(super) fn next(cx: &mut Context, hosts: &Hosts, is_calm: bool) -> Option<Choice> {
    if !cx.view.pools.are_used() || cx.me.canary_share().is_some() {
        return None;
    }
    let mut pools = Vec::from_iter(cx.view.pools.preferences.0.values().cloned());
    pools.retain(|pool| is_calm || !cx.view.pools.suits(cx.me.id, Some(pool)));
    pools.sort();
    pools.dedup();
    cx.random.shuffle(&mut pools);
    let promised = hosts.promised(cx);
    pools.iter().find_map(|pool| next_for(cx, hosts, pool, &promised))
}

fn next_for(
    cx: &mut Context,
    hosts: &Hosts,
    pool: &Pool,
    promised: &[(NodeId, Range)],
) -> Option<Choice> {
    let idle = hosts.shards().filter(|shard| shard.is_idle());
    let wishes = idle.filter_map(|it| Some((it, it.wishes.iter().find(|it| it.pool == *pool)?)));
    let (alone, mixed): (Vec<_>, Vec<_>) =
        wishes.partition(|it| it.0.record().range.is_one_group());
    let is_mine = cx.view.pools.suits(cx.me.id, Some(pool));
    // The emptiest node with room must also be emptier than this one, if both are in the pool.
    let pick = |cx: &mut Context, load, most| {
        let (target, theirs) =
            placer::pick_in_pool(cx, pool, (load, most), promised, relieves(&cx.me))?;
        let mine = (alone.len() as f64 - 1.0) / cx.me.cores.max(1) as f64;
        let one = 1.0 / f64::from(cx.view.member(target)?.cores.max(1));
        (!is_mine || theirs * POOL_TOLERANCE + one <= mine).then_some(target)
    };
    let has_taker = pick(cx, Load::default(), CROWDED).is_some();
    // Any may be too heavy for the room that is left.
    for _ in 0..if has_taker { TRIES.min(alone.len()) } else { 0 } {
        let (shard, _) = alone[cx.random.usize(..alone.len())];
        let (load, capacity) = (shard.measure.load, Load::capacity(&cx.config));
        // Otherwise `heavy` could move it back.
        let is_heavy = is_mine && (load.cpu >= HOT || load.is_large(capacity));
        let left = if is_heavy { (hosts.load() - load).fullness(capacity) } else { CROWDED };
        if let Some(target) = pick(cx, load, left.min(CROWDED)) {
            let (range, purpose) = (shard.record().range, Purpose::Unload(left.min(CROWDED)));
            return Some(Choice::Move { range, target, purpose });
        }
    }
    let needs_more = is_mine || (has_taker && alone.len() < GROUPS_AT_ONCE);
    let (shard, wish) = mixed.first().filter(|_| needs_more && may_cut(cx, hosts))?;
    Some(cut_out(shard, wish))
}

/// Each shard makes its node's drain and recovery longer, and is in every node's view.
fn may_cut(cx: &Context, hosts: &Hosts) -> bool {
    hosts.shards().count() < cx.config.tuning.placement.shards_per_node
        && cx.view.shard_count() < MOST_SHARDS
}

fn cut_out(shard: &Shard, wish: &Wish) -> Choice {
    let mut parts = vec![shard.record().range];
    for &group in &wish.groups {
        let rest = parts.pop().expect("the groups are in the shard, in order");
        parts.extend(rest.around(group));
    }
    Choice::split(shard.record(), parts)
}

/// For each pool, how many groups that prefer it have run here for a whole sweep, though this node isn't in it.
pub(crate) fn outside_pools<'a>(
    cx: &'a Context,
    hosts: &'a Hosts,
) -> impl Iterator<Item = (&'a Pool, u64)> {
    let wishes = hosts.shards().flat_map(|shard| &shard.wishes).filter(|it| it.lasting > 0);
    let is_unmet = |wish: &&Wish| {
        let pools = &cx.view.pools;
        cx.me.canary_share().is_none()
            && pools.preferences.0.values().any(|it| *it == wish.pool)
            && !pools.suits(cx.me.id, Some(&wish.pool))
    };
    wishes.filter(is_unmet).map(|wish| (&wish.pool, wish.lasting))
}

/// It has no numbers, so that a status names all nodes that say so in one line.
pub(crate) fn pool_warning(cx: &Context, hosts: &Hosts, pool: &str) -> String {
    let is_in_it = |node| cx.view.pools.of_node(node).is_some_and(|it| **it == *pool);
    let why = if !cx.view.active().any(|it| it.is_well() && is_in_it(it.id())) {
        format!("it has no node that takes actors; start one with `pool = {pool:?}`")
    } else if !cx.config.rebalance {
        "protocol.rebalance is off".into()
    } else if !may_cut(cx, hosts) {
        "the node or the cluster has all the shards that it may; add a node without a pool, or \
         put the actors into groups"
            .into()
    } else {
        "it has yet to take them; if that lasts it has no room, so add a node to it".into()
    };
    format!("some actors run outside their pool {pool:?}, since {why}")
}
