//! Moves the ends of shards that version 19 has cut to the ends of groups, once the game has any groups.
//!
//! That version gave a heavy actor a shard of its own id alone, so the actor's members would lie on either side.

use super::{Choice, relieves};
use crate::context::Context;
use crate::hosts::Hosts;
use crate::ids::{ActorId, Range};
use crate::peer::handoff::Purpose;

/// A shard that begins within a group is split behind that group. The piece goes to the owner of the group's
/// first id, which merges it. If it is on another host of that node already, it stays there until the next drain.
pub(super) fn next(cx: &Context, hosts: &Hosts) -> Option<Choice> {
    let idle = hosts.shards().filter(|it| cx.me.has_groups() && it.is_idle());
    idle.map(|it| (it.record(), it.host)).find_map(|(shard, host)| {
        let range = shard.range;
        let first = Some(Range::group(range.first).first).filter(|it| *it < range.first)?;
        let owner = cx.view.member(cx.view.shard(first)?.owner)?;
        if !range.is_one_group() {
            Some(Choice::isolate(shard, range.first))
        } else if owner.id() == cx.me.id {
            let below = hosts.shard(ActorId(range.first.0 - 1)).filter(|it| it.is_idle())?;
            (below.host == host).then(|| Choice::merge(vec![below.record(), shard]))
        } else {
            let purpose = Purpose::Required;
            (owner.takes_actors() && relieves(&cx.me)(owner.identity())).then_some(Choice::Move {
                range,
                target: owner.id(),
                purpose,
            })
        }
    })
}
