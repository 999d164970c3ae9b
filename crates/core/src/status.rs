//! What a node tells operators about the cluster.

use decant_wire::Address;

use crate::api::operator::{ClusterStatus, Location, MemberStatus, Reply, Standing};
use crate::cluster::records::SegmentRecord;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::ids::ActorId;
use crate::{doors, placement};

pub(crate) fn locate(cx: &Context, actors: Vec<Address>) -> Reply {
    let locate = |actor: Address| {
        let route = cx.routes.get(ActorId::of(&actor))?;
        Some(Location { actor, node: cx.view.name(route.owner), generation: route.generation })
    };
    Reply::Locations(actors.into_iter().filter_map(locate).collect())
}

pub(crate) fn cluster(cx: &Context) -> ClusterStatus {
    let members: Vec<_> = cx.view.members().map(|it| member(cx, it)).collect();
    let at_rest = |member: &Member| match member.standing {
        Standing::Active => member.record.segments.len() == 1,
        Standing::Drained => true,
        Standing::Draining | Standing::Dead => false,
    };
    let settled = cx.view.is_founded()
        && cx.view.members().all(at_rest)
        && members.iter().all(|member| member.copies_short == 0)
        && cx.view.shards().all(|shard| shard.source.is_none())
        && doors::are_settled(cx)
        && (!cx.config.rebalance || placement::is_balanced(&cx.view));
    ClusterStatus {
        directory_reachable: cx.view.reachable,
        copies: cx.config.copies,
        settled,
        members,
        doors: doors::status(cx),
    }
}

fn member(cx: &Context, member: &Member) -> MemberStatus {
    let (holding, segments) = (cx.view.holding(member.id()), &member.record.segments);
    let lacking = |segment: &SegmentRecord| {
        let alive = segment.keepers.iter().filter(|keeper| !cx.view.is_dead(keeper.id));
        cx.config.copies.saturating_sub(alive.count())
    };
    let keepers = segments.last().into_iter().flat_map(|segment| &segment.keepers);
    MemberStatus {
        identity: member.identity().clone(),
        standing: member.standing,
        shards: holding.owned,
        share: holding.share,
        keepers: keepers.map(|keeper| keeper.name.clone()).collect(),
        copies_short: segments.iter().map(lacking).max().unwrap_or(0),
    }
}
