//! Which shard leaves a draining node next, how large it is cut, and where it goes.

use std::cmp::Reverse;
use std::time::Duration;

use super::{Choice, cells, takes_in_a_drain};
use crate::api::config::Identity;
use crate::api::operator::{Health, Standing};
use crate::api::tuning::Tuning;
use crate::api::tuning::placement::{
    CROWDED, LONGEST_IN_VAIN, LONGEST_WAIT, MOST_TIMES_FEW, SHARE_TOLERANCE,
};
use crate::api::tuning::usage::HOT;
use crate::cluster::records::ShardRecord;
use crate::cluster::shares::{self, Shares};
use crate::context::Context;
use crate::host::Measure;
use crate::hosts::Hosts;
use crate::ids::{NodeId, Range};
use crate::load::{Cargo, Load};
use crate::peer::handoff::Purpose;
use crate::placer;

/// The most CPU time goes first. That leaves the node time for the work of moving the rest, and the
/// targets still have room for it. Early in the drain, a shard waits for its door to leave, and for its new home to be free.
pub(super) fn next(cx: &mut Context, hosts: &Hosts, age: Duration) -> Option<Choice> {
    let promised = hosts.promised(cx);
    let hindrance = |range: Range| {
        let home = cells::home(cx, range)?;
        let must_wait = home == cx.me.id || cx.peers.is_busy(home, Cargo::Shard, cx.now.instant);
        (must_wait || promised.iter().any(|it| it.0 == home)).then_some(must_wait)
    };
    let idle = hosts.shards().filter(|shard| shard.is_idle() && cx.is_emptying());
    let measures = idle.map(|it| (hindrance(it.record().range), it.record(), it.measure));
    let (must_wait, shard, Measure { load, actors, .. }) =
        measures.min_by_key(|it| (it.0, Reverse(it.2.load.cpu)))?;
    let time_left = cx.drain_deadline.and_then(|it| it.time_left(cx.now.instant));
    let is_early = age < LONGEST_IN_VAIN && time_left.is_none_or(|left| age * 2 < left);
    if must_wait == Some(true) && is_early {
        return None;
    } else if let Some(cut) = cells::cut(cx, shard) {
        return Some(cut);
    }
    let (range, capacity) = (shard.range, Load::capacity(&cx.config));
    let units = shares::cut(&cx.view, range);
    if units.len() > 1 {
        let count = match load.is_large(capacity) {
            true => units.len(),
            false => light_parts((&cx.config.tuning, cx.view.totals.living), load, actors)
                .max(range.parts(shares::grain(&cx.view)).len())
                .min(units.len()),
        };
        return match count {
            1 if home(cx, range, load).is_some() => to_any(cx, shard, load, &promised),
            1 => fill(cx, shard, load, &promised),
            _ => Some(Choice::split(shard, range.parts(range.share() / count as f64))),
        };
    }
    let mut heavy = hosts.heavy().filter(|_| !range.is_one_group());
    match heavy.find(|(id, it)| range.contains(*id) && it.moves_alone(capacity)) {
        Some((actor, _)) => Some(Choice::isolate(shard, actor)),
        None => to_any(cx, shard, load, &promised),
    }
}

/// Into how many parts a shard is cut, so that each is light: it has few actors, and isn't hot. A move costs
/// every member some work, so a large cluster counts more actors as few.
fn light_parts((tuning, members): (&Tuning, usize), load: Load, actors: u64) -> usize {
    let times = members / tuning.fleet.all_link_up_to.max(1) + 1;
    let few = tuning.placement.few_actors * (times as u64).min(MOST_TIMES_FEW);
    // The parts' loads differ, so those of a hot shard are cut to be half as hot.
    let for_cpu = if load.cpu < HOT { 0 } else { 2 * load.cpu / HOT };
    actors.checked_div(few).map_or(usize::MAX, |it| it.max(for_cpu) as usize + 1)
}

fn takes(cx: &Context) -> impl Fn(&Identity) -> bool + use<> {
    let is_ordered = cx.view.member(cx.me.id).is_some_and(|it| it.health != Health::Emptying);
    takes_in_a_drain(&cx.me, is_ordered)
}

fn has_leisure(cx: &Context) -> bool {
    cx.drain_deadline.is_none_or(|it| it.has_leisure(cx.now.instant))
}

fn has_room(cx: &Context, node: NodeId, load: Load) -> bool {
    cx.peers.is_worth_a_wait(node, Cargo::Shard, cx.now.instant)
        && cx.peers.report(node).is_none_or(|it| it.fullness_with(load) <= CROWDED)
}

/// The node to which the shard's door goes, unless that can't take the shard.
fn home(cx: &Context, range: Range, load: Load) -> Option<NodeId> {
    let home = cells::home(cx, range).filter(|home| has_room(cx, *home, load))?;
    placer::takers(cx, Cargo::Shard, takes(cx)).iter().any(|it| it.id() == home).then_some(home)
}

/// Sends the shard home, or else wherever there is room.
fn to_any(
    cx: &mut Context,
    shard: ShardRecord,
    load: Load,
    promised: &[(NodeId, Range)],
) -> Option<Choice> {
    let (takes, home) = (takes(cx), home(cx, shard.range, load));
    let fits = |node: &Identity| takes(node) && home.is_none_or(|home| home == node.id);
    let (target, fullest) =
        placer::pick_for_load(cx, (shard, load), has_leisure(cx), promised, fits)?;
    Some(Choice::Move { range: shard.range, target, purpose: Purpose::Unload(fullest) })
}

/// A light shard costs little but its writes to the directory. So it is cut only until some node lacks that
/// much, and goes to such a node. If all of those refuse for long, any other will do.
fn fill(
    cx: &mut Context,
    shard: ShardRecord,
    load: Load,
    promised: &[(NodeId, Range)],
) -> Option<Choice> {
    let (range, takes) = (shard.range, takes(cx));
    let (shares, unit) = (Shares::of(&cx.view), shares::move_unit(&cx.view));
    let room = |node: &Identity| unit - placer::surplus_with(&shares, node, promised).min(0.0);
    let largest = shares::regular(&cx.view).filter(|it| takes(it)).map(room).fold(unit, f64::max);
    if range.share() > largest {
        let count = (range.share() / largest).ceil();
        return Some(Choice::split(shard, range.parts(range.share() / count)));
    }
    let is_fit =
        |node: &Identity| takes(node) && room(node) >= range.share() && has_room(cx, node.id, load);
    let fit_among = |nodes: &mut dyn Iterator<Item = &Identity>| {
        Vec::from_iter(nodes.filter(|it| is_fit(it)).map(|it| it.id))
    };
    let mut fit = fit_among(&mut own_targets(cx).filter(|it| !is_refusing(cx, it.id)));
    if fit.is_empty() {
        fit = fit_among(&mut shares::regular(&cx.view));
    }
    if fit.is_empty() || cx.peers.in_vain_for(Cargo::Shard) >= LONGEST_WAIT {
        return to_any(cx, shard, load, promised);
    }
    let is_listed = |node: &Identity| fit.binary_search(&node.id).is_ok();
    let (target, fullest) =
        placer::pick_for_load(cx, (shard, load), has_leisure(cx), promised, is_listed)?;
    let due = Shares::of(&cx.view).due(cx.view.member(target)?.identity());
    let purpose = Purpose::Fill { fullest, most_share: due + SHARE_TOLERANCE * unit };
    Some(Choice::Move { range, target, purpose })
}

/// Nodes that drain together deal the targets among them. No view shows a shard on its way, so they would otherwise
/// offer theirs to nodes that another is just filling.
fn own_targets(cx: &Context) -> impl Iterator<Item = &Identity> {
    let drains = cx.view.members().filter(|it| it.standing == Standing::Draining);
    let rank = drains.take_while(|it| it.id() < cx.me.id).count();
    shares::regular(&cx.view).skip(rank).step_by(cx.drains.size().max(1))
}

fn is_refusing(cx: &Context, node: NodeId) -> bool {
    cx.peers.refuses(node, Cargo::Shard, cx.now.instant)
}

#[test]
fn a_large_cluster_cuts_a_cool_shard_into_fewer_parts() {
    let parts =
        |(members, cpu)| light_parts((&Tuning::DEFAULT, members), Load { cpu, bytes: 0 }, 5000);
    assert_eq!([(8, 0), (200, 0), (1000, 0), (200, 10 * HOT)].map(parts), [10, 3, 3, 21]);
}
