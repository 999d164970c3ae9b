//! Sends actors that wait for another build of the game to a node that runs it.

use super::{Choice, takes_from};
use crate::api::config::Identity;
use crate::api::errors::Halt;
use crate::cluster::shares;
use crate::context::Context;
use crate::host::{Host, Stopped};
use crate::ids::Range;
use crate::load::Cargo;
use crate::peer::Traffic;
use crate::peer::handoff::Purpose;
use crate::placer;

pub(super) fn next(cx: &mut Context, host: &Host) -> Option<Choice> {
    host.stopped().next()?;
    for_an_active_node(cx, host).or_else(|| for_an_heir(cx, host))
}

/// Keeps the last node of a build from ending its drain, while an actor here may yet be offered to it.
pub(crate) fn hold_heirs(cx: &mut Context, host: &Host) {
    // It holds itself too, since it hands on an actor that it can't load, and the next owner is slow to say so.
    let heirs = heirs(cx).filter(|it| it.build != cx.me.build || it.id == cx.me.id);
    let heirs = Vec::from_iter(heirs.map(|it| (it.id, it.build)));
    if heirs.is_empty() {
        return;
    }
    let unloaded = host.first_unloaded(cx);
    for (heir, build) in heirs {
        let waits = |it: &Stopped| matches!(it.why, Halt::WaitsForBuild(_, of) if of == build);
        let waiting = host.stopped().filter(|(_, it)| heir != cx.me.id && waits(it));
        let next = || waiting.min_by_key(|(_, it)| it.since).map(|(actor, _)| actor);
        if let Some(actor) = unloaded.or_else(next) {
            cx.send(heir, Traffic::MayWait(actor));
        }
    }
}

/// Those that could hand an actor on.
fn heirs(cx: &Context) -> impl Iterator<Item = &Identity> {
    cx.view.heirs().filter(|heir| {
        let takes = takes_from(heir);
        cx.view.active().any(|it| takes(it.identity()))
    })
}

/// A recovery passes over a draining node that is in trouble, which may be well again in a moment.
fn for_an_heir(cx: &Context, host: &Host) -> Option<Choice> {
    let is_willing = |it: &&Identity| !cx.peers.refuses(it.id, Cargo::Shard, cx.now.instant);
    let heirs = Vec::from_iter(heirs(cx).filter(|it| it.id != cx.me.id).filter(is_willing));
    heirs.first()?;
    let waiting = host.stopped().filter_map(|(actor, stopped)| {
        let Halt::WaitsForBuild(_, build) = stopped.why else { return None };
        let target = heirs.iter().find(|it| it.build == build)?.id;
        let shard = host.shard(actor).filter(|it| it.is_idle() && !host.is_being_treated(actor))?;
        Some((stopped.since, actor, shard, target))
    });
    // One whose replay fails comes back, and must not go again before the others have been.
    let (_, actor, shard, target) = waiting.min_by_key(|(since, ..)| *since)?;
    let (shard, range) = (shard.record(), Range::only(actor));
    Some(match shard.range == range {
        true => Choice::Move { range, target, purpose: Purpose::Replay },
        false => Choice::isolate(shard, actor),
    })
}

fn for_an_active_node(cx: &mut Context, host: &Host) -> Option<Choice> {
    let others = other_builds(cx);
    others.first()?;
    let (actor, stopped, shard) = host.stopped().find_map(|(actor, stopped)| {
        others.iter().find(|it| can_run(it, stopped))?;
        let shard = host.shard(actor).filter(|it| it.is_idle())?;
        (!host.is_being_treated(actor)).then(|| (actor, stopped, shard.record()))
    })?;
    // A dead node leaves thousands of them side by side. They go together, with the actors between
    // them, if there is a node that may be given any actor.
    let takes_any = takes_from(&cx.me);
    let takes_all = |node: &Identity| can_run(node, stopped) && takes_any(node);
    let go_together = cx.view.active().any(|it| takes_all(it.identity()));
    let unit = shares::move_unit(&cx.view);
    let alike = host.stopped().filter(|(id, it)| *id > actor && it.why == stopped.why);
    let range = alike
        .map(|(last, _)| Range { first: actor, last })
        .take_while(|it| go_together && shard.range.contains(it.last) && it.share() <= unit)
        .last()
        .unwrap_or(Range::only(actor));
    if shard.range != range {
        return Some(Choice::split(shard, shard.range.around(range)));
    }
    let fits = |node: &Identity| if go_together { takes_all(node) } else { can_run(node, stopped) };
    let target = placer::pick_by_share(cx, std::iter::empty(), fits)?;
    Some(Choice::Move { range, target, purpose: Purpose::Required })
}

/// One active node of each build but this node's.
fn other_builds(cx: &Context) -> Vec<&Identity> {
    let mut others: Vec<&Identity> = Vec::new();
    for node in cx.view.active().map(|it| it.identity()) {
        if !node.is_alike(&cx.me) && !others.iter().any(|it| it.is_alike(node)) {
            others.push(node);
        }
    }
    others
}

fn can_run(node: &Identity, stopped: &Stopped) -> bool {
    match (&stopped.why, &stopped.address) {
        (Halt::WaitsForBuild(_, build), _) => node.build == *build,
        (Halt::WaitsForReader(version), Some(address)) => {
            node.kinds.get(address.kind()) >= Some(version)
        }
        _ => false,
    }
}
