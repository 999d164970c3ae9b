//! Whom a node asks, and what follows from their answers.
//!
//! The cluster's store is the one that its proven nodes use, however many newcomers have another.
//! After a stop of all nodes none is proven, and then it is the one that most verifiers have. So it
//! is if all that are proven abstain.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::operator::Standing;
use crate::api::tuning::objects::VERIFIERS;
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::store::Testimony;

pub(super) enum Verdict {
    Shares,
    ApartFrom(Vec<NodeId>),
}

fn owns_actors(cx: &Context, node: NodeId) -> bool {
    cx.view.holding(node).owned > 0
}

/// All nodes choose the same verifiers, so two stores can't both have most of them. Those that own
/// actors come first. This node may be among them.
pub(super) fn verifiers(cx: &Context) -> Vec<NodeId> {
    let those = |(owns, is_active)| {
        let alive = cx.view.members().filter(|it| it.standing != Standing::Dead);
        let alike = alive.filter(move |it| (it.standing == Standing::Active) == is_active);
        alike.map(|it| it.id()).filter(move |it| owns_actors(cx, *it) == owns)
    };
    let classes = [(true, true), (true, false), (false, true), (false, false)];
    classes.into_iter().flat_map(those).take(VERIFIERS).collect()
}

/// Those that a node without the directory asks besides, since all the verifiers in its view may be gone.
/// No other node chooses them, so they count only if they are proven.
pub(super) fn stand_ins(cx: &Context) -> Vec<NodeId> {
    if cx.view.reachable || cx.store.is_proven {
        return Vec::new();
    }
    let verifiers = verifiers(cx);
    cx.pinging().filter(|it| !verifiers.contains(it)).collect()
}

/// All other nodes, if the verifiers own actors and are all known to be unproven. Newcomers get shards in an outage, so
/// they may have displaced every proven node. Only verifiers ask these, and the rest wait for a verifier to be proven.
pub(super) fn displaced(
    cx: &Context,
    heard: &BTreeMap<NodeId, Testimony>,
    abstaining: &BTreeSet<NodeId>,
) -> Vec<NodeId> {
    let verifiers = verifiers(cx);
    let is_unproven = |node: &NodeId| match *node == cx.me.id {
        true => !cx.store.is_proven,
        false => abstaining.contains(node) || heard.get(node).is_some_and(|it| !it.is_proven),
    };
    if !verifiers.iter().all(is_unproven) || !verifiers.iter().any(|it| owns_actors(cx, *it)) {
        return Vec::new();
    }
    cx.view.living().filter(|it| !verifiers.contains(it)).collect()
}

pub(super) fn reach(
    cx: &Context,
    heard: &BTreeMap<NodeId, Testimony>,
    abstaining: &BTreeSet<NodeId>,
) -> Option<Verdict> {
    let own = Testimony { is_proven: cx.store.is_proven, shares: Some(true) };
    let said = |node: &NodeId| if *node == cx.me.id { Some(own) } else { heard.get(node).copied() };
    let is_proven =
        |node: &NodeId| said(node).is_some_and(|it| it.is_proven && !abstaining.contains(node));
    let displaced = displaced(cx, heard, abstaining);
    let mut verifiers = verifiers(cx);
    let besides = BTreeSet::from_iter(stand_ins(cx).into_iter().chain(displaced.iter().copied()));
    verifiers.extend(besides.into_iter().filter(is_proven));
    let any_is_proven = own.is_proven || verifiers.iter().any(is_proven);
    let those_with = |shares| -> Vec<_> {
        let counts = |it: Testimony| it.shares == Some(shares) && (it.is_proven || !any_is_proven);
        verifiers.iter().filter(|it| said(it).is_some_and(counts)).copied().collect()
    };
    let (with, apart, all) = (those_with(true).len(), those_with(false), verifiers.len());

    let (shares, is_apart) = if own.is_proven {
        (2 * with > all, 2 * apart.len() >= all.max(1))
    } else if any_is_proven {
        (with > apart.len(), apart.len() > with)
    } else {
        // A silent owner may be proven.
        let all_spoke = verifiers.iter().all(|it| said(it).is_some() || !owns_actors(cx, *it))
            && displaced.iter().all(|it| said(it).is_some());
        let most = |count: usize| all_spoke && 2 * count > all.max(cx.config.replicas);
        (most(with), most(apart.len()))
    };
    shares.then_some(Verdict::Shares).or(is_apart.then_some(Verdict::ApartFrom(apart)))
}
