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
    if !doors.is_empty() {
        return Alternatives { doors, nodes: Vec::new() };
    }
    let takers = placer::takers(cx, Cargo::Client, |it| it.id != cx.me.id);
    // Where doors need public names, clients reach no node's own address. The doors go to those nodes if this one fails.
    if !cx.config.doors.public_names.is_empty() && takers.iter().any(|it| it.takes_doors) {
        return Alternatives { doors: cx.config.doors.doors.clone(), nodes: Vec::new() };
    }
    Alternatives { doors, nodes: takers.into_iter().map(|it| it.record.clone()).collect() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::api::door::DoorId;
    use crate::cluster::records::{self, MemberRecord, SegmentRecord};
    use crate::ids::NodeId;
    use crate::time::{Instant, Now, WallTime};

    /// How many doors and nodes are named while no other node has a door.
    fn named(has_public_name: bool, takes_doors: bool) -> (usize, usize) {
        let (mut config, door) = (Config::default(), DoorId("10.0.0.1:443".parse().unwrap()));
        config.doors.doors.push(door);
        config.doors.public_names.extend(has_public_name.then(|| (door, "example.com".into())));
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let mut cx = Context::new(config, Identity::for_test(NodeId(1)), 0, now);
        let other = Identity { takes_doors, ..Identity::for_test(NodeId(2)) };
        let live = records::live(&other.name, other.id);
        let segments = vec![SegmentRecord { number: 0, replicas: Vec::new() }];
        let record = MemberRecord { segments, ..MemberRecord::first(other) };
        cx.facts_mut().view.apply([live, record.entry()]);
        let Alternatives { doors, nodes } = find(&cx);
        (doors.len(), nodes.len())
    }

    #[test]
    fn no_node_that_is_reached_by_public_names_is_named_by_its_own_address() {
        assert_eq!(named(true, true), (1, 0));
        assert_eq!([named(true, false), named(false, true)], [(0, 1); 2]);
    }
}
