//! Whether the nodes that stay have room for the actors of those that leave.
//!
//! Ids are hashes, so every share of them is about as full as this node's. Thus it needs no word from the others.

use crate::api::config::Identity;
use crate::api::operator::{MORE_MEMORY, Standing};
use crate::api::tuning::memory::{LASTING_PARTS, PLANNED_PARTS};
use crate::cluster::shares;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::load::Lasting;

/// How much must move, and how much room there is, if that is too little. This node has `own`, and leaves.
fn shortfall(
    cx: &Context,
    own: u64,
    leaves: impl Fn(&Member) -> bool,
    takes: impl Fn(&Identity) -> bool,
    limit: impl Fn(&Identity) -> u64,
) -> Option<(f64, f64)> {
    let my_share = cx.view.holding(cx.me.id).share;
    // A pool's actors are in no share.
    if own == 0 || my_share <= 0.0 || cx.view.pools.of_node(cx.me.id).is_some() {
        return None;
    }
    let density = own as f64 / my_share.max(shares::move_unit(&cx.view));
    let held = |it: &Member| cx.view.holding(it.id()).share * density;
    let others = || cx.view.members().filter(|it| it.id() != cx.me.id);
    let leaves = |it: &&Member| it.standing != Standing::Active || leaves(it);
    let to_move = own as f64 + others().filter(leaves).map(held).sum::<f64>();
    let targets = cx.view.active().filter(|it| it.id() != cx.me.id && !leaves(it));
    let room = |it: &Member| (limit(it.identity()) as f64 - held(it)).max(0.0);
    let room: f64 = targets.filter(|it| takes(it.identity())).map(room).sum();
    (room < to_move).then_some((to_move, room))
}

fn room_for_sleepers(cx: &Context, node: &Identity) -> u64 {
    node.room_for_sleepers.unwrap_or(cx.config.room_for_sleepers())
}

/// What the nodes that `takes` picks lack for this node's awake actors, or for the bytes of its sleepers.
/// A drain that `is_ordered` can wait for more room, so it leaves some slack. Any other may fill them to their limits.
pub(super) fn lack(
    cx: &Context,
    (awake, sleeper_bytes): (u64, u64),
    is_ordered: bool,
    takes: &dyn Fn(&Identity) -> bool,
) -> Option<String> {
    if let Some((to_move, room)) = shortfall(cx, awake, |_| false, takes, |it| it.max_actors) {
        return Some(format!(
            "about {to_move:.0} actors must move, and there is room for {room:.0}; add a node or raise max_actors"
        ));
    }
    let parts = if is_ordered { PLANNED_PARTS } else { LASTING_PARTS };
    let limit = |it: &Identity| (room_for_sleepers(cx, it) / PLANNED_PARTS).saturating_mul(parts);
    let (to_move, room) = shortfall(cx, sleeper_bytes, |_| false, takes, limit)?;
    let [to_move, room] = [to_move, room].map(|it| it / f64::from(1 << 20));
    Some(format!(
        "sleepers that take about {to_move:.1} MiB of memory must move, and there is room for {room:.1}; {MORE_MEMORY}"
    ))
}

/// Says if this node's sleepers wouldn't fit on the other nodes, or those of its zone on the other zones.
pub(crate) fn warning(cx: &Context, lasting: Lasting) -> Option<String> {
    let lacks = |leaves: &dyn Fn(&Member) -> bool| {
        let limit = |it: &Identity| room_for_sleepers(cx, it);
        cx.view.active().any(|it| !leaves(it))
            && shortfall(cx, lasting.bytes(), leaves, |_| true, limit).is_some()
    };
    let lost = match &cx.me.zone {
        _ if lacks(&|it| it.id() == cx.me.id) => "it is".into(),
        Some(zone) if lacks(&|it| it.identity().zone == cx.me.zone) => format!("zone {zone} is"),
        _ => return None,
    };
    Some(format!(
        "if {lost} drained or lost, its sleepers wouldn't fit into the other nodes' memory; {MORE_MEMORY}"
    ))
}
