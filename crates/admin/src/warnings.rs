//! Risks in how a cluster is set up.

use std::collections::BTreeSet;

use decant_core::api::{
    config::{Identity, Terms},
    operator::{ClusterStatus, Standing},
    tuning::log::LOGS_PER_NODE,
};

/// From about a rack's worth of nodes on, some are likely to share a fault and a log.
pub const LARGE_CLUSTER: usize = 20;

pub(crate) fn warnings(cluster: &ClusterStatus) -> Vec<String> {
    let active = cluster.members.iter().filter(|member| member.standing == Standing::Active);
    let active: Vec<_> = active.map(|member| &member.identity).collect();
    let found = [
        too_few_zones(&active),
        small_zone(&active),
        different_doors(&active),
        disagreement(&active, "replicas", |terms| terms.replicas as u64),
        disagreement(&active, "lease_ms", |terms| terms.lease_ms),
        disagreement(&active, "session_timeout_ms", |terms| terms.session_timeout_ms),
    ];
    found.into_iter().flatten().collect()
}

fn too_few_zones(nodes: &[&Identity]) -> Option<String> {
    let zones: BTreeSet<_> = nodes.iter().filter_map(|node| node.zone.as_ref()).collect();
    (nodes.len() >= LARGE_CLUSTER && zones.len() < 3).then(|| {
        format!(
            "{} nodes name fewer than three zones, so one rack or site can hold two replicas of a \
             log, and losing it stops actors; set `zone` to three or more",
            nodes.len()
        )
    })
}

/// Every log wants a replica outside the two largest zones.
fn small_zone(nodes: &[&Identity]) -> Option<String> {
    let zones: BTreeSet<_> = nodes.iter().filter_map(|node| node.zone.as_deref()).collect();
    let size = |zone| nodes.iter().filter(|it| it.zone.as_deref() == Some(zone)).count();
    let mut sizes = Vec::from_iter(zones.into_iter().map(|zone| (size(zone), zone)));
    sizes.sort_unstable();
    let [small @ .., _, _] = &sizes[..] else { return None };
    let ((_, zone), room) =
        (small.first()?, small.iter().map(|it| it.0).sum::<usize>() * LOGS_PER_NODE);
    (room < nodes.len()).then(|| {
        format!(
            "the zone {zone} has too few nodes for a replica of every log, so losing another zone \
             stops actors; add nodes to it"
        )
    })
}

fn different_doors(nodes: &[&Identity]) -> Option<String> {
    let holders = nodes.iter().filter(|it| it.takes_doors);
    let mut lists = holders.filter_map(|it| Some((&it.name, it.terms.doors?)));
    let (one, first) = lists.next()?;
    let (other, second) = lists.find(|(_, list)| *list != first)?;
    Some(format!(
        "the lists of doors differ: {one} has {} and {other} has {}; give all nodes the same list",
        first.count, second.count
    ))
}

fn disagreement(nodes: &[&Identity], key: &str, value: fn(&Terms) -> u64) -> Option<String> {
    let setting = |node: &&&Identity| value(&node.terms);
    let (least, most) = (nodes.iter().min_by_key(setting)?, nodes.iter().max_by_key(setting)?);
    let (low, high) = (value(&least.terms), value(&most.terms));
    (low != high).then(|| {
        let (one, other) = (&least.name, &most.name);
        format!(
            "protocol.{key} is {low} on {one} and {high} on {other}; use one value on all nodes"
        )
    })
}
