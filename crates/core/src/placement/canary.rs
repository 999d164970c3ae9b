//! Giving a canary its share, and no more.
//!
//! Drains and moves of heavy actors don't choose a canary as their target. It gets its share from
//! the regular node with the largest surplus, a piece at a time, and checks each offer against the
//! share that it is meant to have.

use super::balance::{self, Piece};
use super::{Choice, takes_from};
use crate::api::config::Identity;
use crate::api::tuning::placement::{NOTHING, OVERSIZE, SHORTFALL};
use crate::cluster::shares::{self, Shares};
use crate::cluster::view::View;
use crate::context::Context;
use crate::hosts::Hosts;
use crate::ids::Range;
use crate::load::Cargo;
use crate::peer::handoff::Purpose;
use crate::placer;

/// Whether no node that `gives` owes a canary a shard, or is a canary with one too many.
pub(super) fn are_settled(view: &View, gives: impl Fn(&Identity) -> bool) -> bool {
    canaries(view).all(|it| {
        let shares = Shares::of(view);
        let is_owed = giver(view, &shares, it).is_some_and(&gives);
        !(is_owed || (gives(it) && must_give(view, &shares, it)))
    })
}

fn canaries(view: &View) -> impl Iterator<Item = &Identity> {
    view.active().filter(|it| it.is_well() && it.is_canary).map(|it| it.identity())
}

/// The node that is to give the canary its next piece, if it lacks one.
fn giver<'a>(view: &'a View, shares: &Shares, canary: &Identity) -> Option<&'a Identity> {
    let lacks = -shares.surplus(canary) > shares.due(canary) * SHORTFALL + NOTHING;
    // Nodes round differently, and must agree on who gives.
    let spare = |node: &Identity| (shares.surplus(node) / NOTHING.sqrt() + 0.3).floor() as i64;
    shares::regular(view)
        .filter(|it| lacks && canary.can_relieve(it) && view.holding(it.id).share > NOTHING)
        .max_by_key(|it| (spare(it), it.id))
}

/// A canary has too much if it has founded the cluster, or has stood in for a dead node.
fn must_give(view: &View, shares: &Shares, canary: &Identity) -> bool {
    shares.surplus(canary) > NOTHING && shares::regular(view).any(takes_from(canary))
}

/// This node's next step towards giving each canary its share, if it has one to take.
pub(super) fn next(cx: &mut Context, hosts: &Hosts, unwanted: &mut Vec<Range>) -> Option<Choice> {
    if hosts.departing().next().is_some() || canaries(&cx.view).next().is_none() {
        return None;
    }
    let (shares, unit) =
        (Shares::of(&cx.view), shares::move_unit(&cx.view).min(shares::grain(&cx.view)));
    if cx.me.canary_share().is_some() {
        must_give(&cx.view, &shares, &cx.me).then_some(())?;
        let target = placer::pick_by_share(cx, std::iter::empty(), takes_from(&cx.me))?;
        return balance::give(hosts, unwanted, Piece::about(unit), target, Purpose::Required);
    }
    let is_mine = |it: &&Identity| giver(&cx.view, &shares, it).is_some_and(|it| it.id == cx.me.id);
    let is_willing = |it: &&Identity| !cx.peers.refuses(it.id, Cargo::Shard, cx.now.instant);
    let canary = canaries(&cx.view).filter(is_mine).find(is_willing)?;
    let wanted = (-shares.surplus(canary) * 0.99 / OVERSIZE).min(unit);
    balance::give(
        hosts,
        unwanted,
        Piece::about(wanted),
        canary.id,
        Purpose::Balance(shares.due(canary)),
    )
}
