//! Which doors the cluster has, while its nodes' lists change in a roll.
//!
//! The doors are those that the directory has, and any node holds and moves any of them. The list that most
//! nodes have adds to those. A door that no node lists is retired once it has no clients, or has lost its node.

use std::collections::BTreeMap;

use crate::api::config::Identity;
use crate::api::door::DoorId;
use crate::api::operator::Standing;
use crate::cluster::view::Member;
use crate::context::Context;

fn holders(cx: &Context) -> impl Iterator<Item = &Member> {
    cx.view.members().filter(|it| it.takes_doors && it.standing != Standing::Dead)
}

/// Whether no list is on more nodes than this node's. A door's claimant must list it, so a rare list would wait long for one.
pub(super) fn leads(cx: &Context) -> bool {
    let checksum = |it: &Identity| it.terms.doors.map(|it| it.checksum);
    let mut counts = BTreeMap::new();
    holders(cx).for_each(|it| *counts.entry(checksum(it.identity())).or_insert(0) += 1);
    counts.get(&checksum(&cx.me)) == counts.values().max()
}

/// The doors that need a node, in the order of their addresses.
pub(super) fn in_use(cx: &Context) -> Vec<DoorId> {
    let can_be_held = holders(cx).next().is_some();
    let recorded = cx.view.doors().filter(|it| can_be_held && !it.is_retired());
    let mut doors = Vec::from_iter(recorded.map(|it| it.door));
    if leads(cx) {
        doors.extend(&cx.config.doors.doors);
        // This sort merges two sorted runs in one pass.
        doors.sort();
        doors.dedup();
    }
    doors
}

/// Whether no node lists it.
pub(super) fn has_left(cx: &Context, door: DoorId) -> bool {
    !cx.config.doors.doors.contains(&door)
        && holders(cx).all(|it| it.identity().terms.doors == cx.me.terms.doors)
}
