//! Moves the ends of shards that version 19 has cut to the ends of groups, once the game has any groups.
//!
//! That version gave a heavy actor a shard of its own id alone, so the actor's members would lie on either side.

use super::{Choice, relieves};
use crate::context::Context;
use crate::hosts::Hosts;
use crate::ids::{ActorId, Range};
use crate::peer::handoff::Purpose;
use crate::placer;

/// A shard that begins within a group is split behind that group. The piece goes to the owner of the group's
/// first id, which merges it. From another host of that node, it gets there by way of any other node.
pub(super) fn next(cx: &mut Context, hosts: &Hosts) -> Option<Choice> {
    let has_groups = cx.me.has_groups();
    hosts.shards().filter(|it| has_groups && it.is_idle()).find_map(|piece| {
        let (shard, range) = (piece.record(), piece.record().range);
        let first = Some(Range::group(range.first).first).filter(|it| *it < range.first)?;
        let owner = cx.view.member(cx.view.shard(first)?.owner)?;
        let target = if !range.is_one_group() {
            return Some(Choice::isolate(shard, range.first));
        } else if owner.id() == cx.me.id {
            let below = hosts.shard(ActorId(range.first.0 - 1)).filter(|it| it.is_idle())?;
            if below.host == piece.host {
                return Some(Choice::merge(vec![below.record(), shard]));
            }
            placer::pick_by_share(cx, &[], relieves(&cx.me))?
        } else {
            // Even a canary takes it, since no share counts for more than a whole group.
            let reads = owner.identity().can_follow(&cx.me) && owner.identity().can_relieve(&cx.me);
            (owner.takes_actors() && reads).then(|| owner.id())?
        };
        Some(Choice::Move { range, target, purpose: Purpose::Required })
    })
}
