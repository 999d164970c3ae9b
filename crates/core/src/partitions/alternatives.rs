//! Finds where else this node's clients could connect. A partition names a few of those to each client.

use std::collections::BTreeSet;

use crate::cluster::door_record::is_gone;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::load::Cargo;
use crate::peer::partition::Alternatives;
use crate::placer;

pub(super) fn find(cx: &Context) -> Alternatives {
    if cx.config.balancer.is_some() {
        return Alternatives::default();
    }
    let pool = cx.config.doors.doors.iter();
    let owned = Vec::from_iter(pool.filter_map(|&door| Some((door, cx.view.door(door)?.owner))));
    let owners = BTreeSet::from_iter(owned.iter().map(|(_, owner)| *owner));
    let others = owners.into_iter().filter(|it| *it != cx.me.id && !is_gone(&cx.view, *it));
    let others = placer::healthiest(others.filter_map(|it| cx.view.member(it)));
    let others = BTreeSet::from_iter(others.into_iter().map(Member::id));
    let doors = owned.into_iter().filter(|(_, owner)| others.contains(owner));
    let doors = Vec::from_iter(doors.map(|(door, _)| door));
    let takers =
        doors.is_empty().then(|| placer::takers(cx, Cargo::Client, |it| it.id != cx.me.id));
    let nodes = takers.into_iter().flatten().map(|it| it.record.clone()).collect();
    Alternatives { doors, nodes }
}
