//! Sends shards after the doors of their [cells](crate::cluster::seating). The doors' plan then evens out the actors too.

use super::{Choice, relieves};
use crate::api::config::Identity;
use crate::cluster::records::ShardRecord;
use crate::cluster::shares;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::hosts::{Hosts, Shard};
use crate::ids::{NodeId, Range};
use crate::load::Cargo;
use crate::peer::handoff::Purpose;

/// Whether each shard of a node that `gives` is at home, or can't go there.
pub(super) fn are_settled(cx: &Context, gives: impl Fn(&Identity) -> bool) -> bool {
    let gives = |it: &&ShardRecord| cx.view.member(it.owner).is_some_and(|it| gives(it.identity()));
    cx.seating.is_complete() && !cx.view.shards().filter(gives).any(|it| is_astray(cx, *it))
}

pub(super) fn any_is_astray(cx: &Context, hosts: &Hosts) -> bool {
    hosts.shards().any(|it| is_astray(cx, it.record()))
}

/// Canaries and sick nodes keep the shares that they have.
fn is_astray(cx: &Context, shard: ShardRecord) -> bool {
    let regular = |node| {
        let member =
            cx.view.member(node).filter(|it| it.takes_actors() && shares::is_regular(&cx.view, it));
        member.map(Member::identity)
    };
    let homes = cx.seating.homes(shard.range).into_iter().filter_map(|(_, home)| home);
    let mut others = homes.filter(|home| *home != shard.owner).filter_map(regular);
    others.any(|home| regular(shard.owner).is_some_and(|owner| relieves(owner)(home)))
}

/// Picks at random, so that a shard which its home can't run holds up no other.
pub(super) fn send_home(cx: &mut Context, hosts: &Hosts) -> Option<Choice> {
    let promised = hosts.promised(cx);
    let is_busy = |node: NodeId| {
        cx.peers.refuses(node, Cargo::Shard, cx.now.instant)
            || promised.iter().any(|it| it.0 == node)
    };
    let may_go = |it: &&Shard| {
        it.is_idle()
            && is_astray(cx, it.record())
            && !home(cx, it.record().range).is_some_and(is_busy)
    };
    let astray = Vec::from_iter(hosts.shards().filter(may_go));
    let shard = cx.random.choice(astray)?;
    let (record, range) = (shard.record(), shard.record().range);
    let parts = match shard.measure.has_awake_actors {
        true => shares::cut(&cx.view, range),
        false => range.parts(shares::grain(&cx.view)),
    };
    cut(cx, record).or_else(|| match parts.len() > 1 {
        true => Some(Choice::split(record, parts)),
        false => Some(Choice::Move {
            range,
            target: home(cx, range)?,
            purpose: Purpose::Balance(f64::MAX),
        }),
    })
}

/// Splits a shard that has several homes.
pub(super) fn cut(cx: &Context, shard: ShardRecord) -> Option<Choice> {
    let mut parts = Vec::from_iter(cx.seating.homes(shard.range).into_iter().map(|it| it.0));
    parts.truncate(Range::MOST_PARTS);
    parts.last_mut()?.last = shard.range.last;
    (parts.len() > 1).then(|| Choice::split(shard, parts))
}

/// The home of all of these ids, if they have the same.
pub(super) fn home(cx: &Context, range: Range) -> Option<NodeId> {
    let [(_, home)] = cx.seating.homes(range)[..] else { return None };
    home
}
