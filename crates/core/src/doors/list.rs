//! Which doors the cluster has, while its nodes' lists change in a roll.
//!
//! A new list takes effect once all nodes that can hold doors have it. Until then the doors are those that
//! the directory has, and any node holds and moves any of them. A door that has left the list is retired
//! once it has no clients, or has lost its node.

use crate::api::door::DoorId;
use crate::api::operator::Standing;
use crate::cluster::view::Member;
use crate::context::Context;

fn holders(cx: &Context) -> impl Iterator<Item = &Member> {
    cx.view.members().filter(|it| it.takes_doors && it.standing != Standing::Dead)
}

fn is_agreed(cx: &Context) -> bool {
    holders(cx).all(|it| it.identity().terms.doors == cx.me.terms.doors)
}

/// The doors that need a node, in the order of their addresses.
pub(super) fn in_use(cx: &Context) -> Vec<DoorId> {
    let can_be_held = holders(cx).next().is_some();
    let recorded = cx.view.doors().filter(|it| can_be_held && !it.is_retired());
    let mut doors = Vec::from_iter(recorded.map(|it| it.door));
    if doors.is_empty() || is_agreed(cx) {
        doors.extend(&cx.config.doors.doors);
        // This sort merges two sorted runs in one pass.
        doors.sort();
        doors.dedup();
    }
    doors
}

/// Whether no node lists it.
pub(super) fn has_left(cx: &Context, door: DoorId) -> bool {
    !cx.config.doors.doors.contains(&door) && is_agreed(cx)
}
