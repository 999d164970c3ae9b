//! Giving a canary its share, and no more. A node that is dedicated to a pool is like a canary whose share is nothing.
//!
//! Drains and moves of heavy actors don't choose a canary as their target. It gets its share from
//! the regular node with the largest surplus, a piece at a time, and checks each offer against the
//! share that it is meant to have.

use std::cell::LazyCell;

use super::balance::{self, Piece};
use super::{Choice, relieves, takes_from};
use crate::api::config::Identity;
use crate::api::tuning::placement::{NOTHING, OVERSIZE, SHORTFALL};
use crate::cluster::shares::{self, Shares};
use crate::cluster::view::View;
use crate::context::Context;
use crate::hosts::Hosts;
use crate::ids::Range;
use crate::load::Cargo;
use crate::peer::handoff::Purpose;

/// Whether no node that `gives` owes a canary a shard, or is a canary with one too many.
pub(super) fn are_settled(view: &View, gives: impl Fn(&Identity) -> bool) -> bool {
    let shares = LazyCell::new(|| Shares::of(view));
    canaries(view).all(|it| {
        let is_owed = giver(view, &shares, it).is_some_and(&gives);
        !(is_owed || (gives(it) && must_give(view, &shares, it)))
    })
}

fn canaries(view: &View) -> impl Iterator<Item = &Identity> {
    view.active().filter(|it| it.is_well() && !shares::is_regular(view, it)).map(|it| it.identity())
}

/// The node that is to give the canary its next piece, if it lacks one.
fn giver<'a>(view: &'a View, shares: &Shares, canary: &Identity) -> Option<&'a Identity> {
    (-shares.surplus(canary) > shares.due(canary) * SHORTFALL + NOTHING).then_some(())?;
    // Nodes round differently, and must agree on who gives.
    let spare = |node: &Identity| (shares.surplus(node) / NOTHING.sqrt() + 0.3).floor() as i64;
    shares::regular(view)
        .filter(|it| canary.can_relieve(it) && view.holding(it.id).share > NOTHING)
        .max_by_key(|it| (spare(it), it.id))
}

/// A canary has too much if it has founded the cluster, or has stood in for a dead node.
fn must_give(view: &View, shares: &Shares, canary: &Identity) -> bool {
    shares.surplus(canary) > NOTHING && shares::regular(view).any(takes(canary))
}

/// A pool's node stops no actors of a dropped kind just to be rid of them.
fn takes(giver: &Identity) -> impl Fn(&Identity) -> bool + use<> {
    let (is_canary, takes, relieves) =
        (giver.canary_share().is_some(), takes_from(giver), relieves(giver));
    move |other| if is_canary { takes(other) } else { relieves(other) }
}

/// This node's next step towards giving each canary its share, if it has one to take.
pub(super) fn next(cx: &mut Context, hosts: &Hosts, unwanted: &mut Vec<Range>) -> Option<Choice> {
    if hosts.departing().next().is_some() || canaries(&cx.view).next().is_none() {
        return None;
    }
    let (shares, unit) =
        (Shares::of(&cx.view), shares::move_unit(&cx.view).min(shares::grain(&cx.view)));
    if shares::fixed(&cx.view, &cx.me).is_some() {
        must_give(&cx.view, &shares, &cx.me).then_some(())?;
        let target = balance::pick_regular(cx, &[], takes(&cx.me))?;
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
