//! `status`, `nodes` and `shapes`.

use std::collections::{BTreeMap, HashSet};

use decant_admin::{Fleet, Problem, Report};
use decant_core::api::front::FrontStatus;
use decant_core::api::operator::{
    DrainStatus, Health, MemberStatus, NodeStatus, PoolStatus, Standing, UpgradeStatus,
};
use decant_core::{ids::BuildId, version::Version};
use indicatif::HumanBytes;
use serde::Serialize;

use super::drain::progress;
use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    output::{Output, count},
};

#[derive(Serialize)]
struct Summary {
    nodes: Standings,
    actors: u64,
    connections: u64,
    parked_inputs: u64,
    doors: usize,
    doors_without_owner: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    front: Option<FrontStatus>,
    moves: usize,
    /// By the node's name.
    drains: BTreeMap<String, DrainStatus>,
    replicas: usize,
    directory_reachable: bool,
    settled: bool,
    upgrade: UpgradeStatus,
    builds: Vec<Build>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pools: BTreeMap<String, Pool>,
    problems: Vec<Problem>,
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct Pool {
    #[serde(flatten)]
    status: PoolStatus,
    groups_outside: u64,
}

#[derive(Serialize)]
struct Build {
    build: BuildId,
    game_version: u32,
    decant_version: Version,
    nodes: usize,
}

#[derive(Serialize)]
struct Standings {
    active: usize,
    draining: usize,
    drained: usize,
    dead: usize,
}

pub(crate) async fn summary(cluster: &Cluster, output: Output) -> Result<(), Failure> {
    let fleet = survey(cluster).await?;
    let total = |figure: fn(&NodeStatus) -> u64| statuses(&fleet).map(figure).sum();
    let standing = |is| fleet.cluster.members.iter().filter(|node| node.standing == is).count();
    // A move may be listed at both of its ends.
    let moves: HashSet<_> = statuses(&fleet).flat_map(|node| &node.moves).map(|it| it.id).collect();
    let drain = |node: &NodeStatus| Some((node.name.clone(), node.drain.clone()?));
    let pool = |(name, status): (String, PoolStatus)| {
        let groups_outside = statuses(&fleet).filter_map(|it| it.outside_pools.get(&name)).sum();
        (name, Pool { status, groups_outside })
    };
    let summary = Summary {
        nodes: Standings {
            active: standing(Standing::Active),
            draining: standing(Standing::Draining),
            drained: standing(Standing::Drained),
            dead: standing(Standing::Dead),
        },
        actors: total(|node| node.actors),
        connections: total(|node| node.connections),
        parked_inputs: total(|node| node.parked_inputs),
        doors: fleet.cluster.doors.len(),
        doors_without_owner: fleet.cluster.doors.iter().filter(|door| door.owner.is_none()).count(),
        front: fleet.cluster.front.clone(),
        moves: moves.len(),
        drains: statuses(&fleet).filter_map(drain).collect(),
        replicas: fleet.cluster.replicas,
        directory_reachable: fleet.cluster.directory_reachable,
        settled: fleet.cluster.settled,
        upgrade: fleet.cluster.upgrade.clone(),
        builds: builds(&fleet),
        pools: fleet.cluster.pools.clone().into_iter().map(pool).collect(),
        problems: fleet.problems.clone(),
        warnings: fleet.warnings.clone(),
    };
    output.result(&summary, || describe(&summary));
    if summary.problems.is_empty() {
        Ok(())
    } else {
        Err(Failure { kind: Kind::Unhealthy, error: None })
    }
}

/// The directory calls a node drained once it is empty. But that one may yet come back by itself, so its own
/// word counts.
async fn survey(cluster: &Cluster) -> Result<Fleet, Failure> {
    let mut fleet = cluster.entry.fleet().await?;
    for (member, report) in fleet.cluster.members.iter_mut().zip(&fleet.nodes) {
        let drain = report.status.as_ref().and_then(|it| it.drain.as_ref());
        if member.standing == Standing::Drained && drain.is_some_and(|it| !it.safe) {
            member.standing = Standing::Draining;
        }
    }
    Ok(fleet)
}

fn builds(fleet: &Fleet) -> Vec<Build> {
    let mut counts = BTreeMap::new();
    for MemberStatus { identity: it, .. } in
        fleet.cluster.members.iter().filter(|it| it.standing != Standing::Dead)
    {
        *counts.entry((it.versions.newest, it.game_version, it.build)).or_default() += 1;
    }
    let build = |((decant_version, game_version, build), nodes)| Build {
        build,
        game_version,
        decant_version,
        nodes,
    };
    counts.into_iter().map(build).collect()
}

fn statuses(fleet: &Fleet) -> impl Iterator<Item = &NodeStatus> {
    fleet.nodes.iter().filter_map(|report| report.status.as_ref())
}

fn describe_front(
    FrontStatus { address, is_shared, forwarders, holder, moving_from, .. }: &FrontStatus,
) -> String {
    if *is_shared {
        return format!("front\t{address} is shared by all nodes");
    }
    let place = match (holder, moving_from) {
        (None, _) => "has no holder".into(),
        (Some(holder), None) => format!("is at {holder}"),
        (Some(holder), Some(source)) => format!("moves from {source} to {holder}"),
    };
    let forwarders = if forwarders.is_empty() { "none".into() } else { forwarders.join(", ") };
    format!("front\t{address} {place}; forwarders: {forwarders}")
}

fn describe(summary: &Summary) -> String {
    let Standings { active, draining, drained, dead } = summary.nodes;
    let mut nodes = vec![format!("{active} active")];
    let others = [(draining, "draining"), (drained, "drained"), (dead, "dead")];
    nodes.extend(others.iter().filter(|(n, _)| *n > 0).map(|(n, word)| format!("{n} {word}")));
    let replicas = match summary.replicas {
        1 => "one replica only: a lost disk loses its actors".into(),
        replicas => format!("{replicas} replicas"),
    };
    let doors = match (summary.doors, summary.doors_without_owner) {
        (0, _) => "none, so clients hand over in a drain".into(),
        (all, 0) => all.to_string(),
        (all, closed) => format!("{all}, of which {closed} have no node"),
    };
    let directory = if summary.directory_reachable { "reachable" } else { "UNREACHABLE" };
    let placement = if summary.settled { "settled" } else { "not settled" };
    let mut lines = vec![
        format!("nodes\t{}", nodes.join(", ")),
        format!("actors\t{}", count(summary.actors)),
        format!("connections\t{}", count(summary.connections)),
        format!("doors\t{doors}"),
        format!("placement\t{placement}, {} moves under way", summary.moves),
        format!("logs\t{replicas}"),
        format!("directory\t{directory}"),
        format!("version\t{}", super::upgrade::describe(&summary.upgrade)),
    ];
    lines
        .extend(summary.builds.iter().map(|Build { build, game_version, decant_version, nodes }| {
        format!(
            "build\t{build} on {nodes} of the nodes: game {game_version}, Decant {decant_version}"
        )
    }));
    lines.extend(summary.pools.iter().map(|(name, Pool { status, groups_outside })| {
        let (kinds, nodes, groups) =
            (status.kinds.join(", "), status.nodes, count(status.groups as u64));
        format!(
            "pool\t{name} for {kinds}: {nodes} nodes with {groups} groups, and {} outside",
            count(*groups_outside)
        )
    }));
    lines.extend(summary.front.as_ref().map(describe_front));
    let parked = summary.parked_inputs;
    lines.extend((parked > 0).then(|| format!("parked inputs\t{}", count(parked))));
    lines
        .extend(summary.drains.iter().map(|(node, it)| format!("drain\t{node}: {}", progress(it))));
    lines.extend(summary.warnings.iter().map(|warning| format!("warning\t{warning}")));
    if summary.problems.is_empty() {
        lines.push("problems\tnone".into());
    }
    lines.extend(summary.problems.iter().map(|problem| format!("PROBLEM\t{problem}")));
    lines.join("\n")
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    member: &'a MemberStatus,
    #[serde(flatten)]
    report: &'a Report,
    doors: Vec<&'a str>,
}

pub(crate) async fn nodes(cluster: &Cluster, output: Output) -> Result<(), Failure> {
    let fleet = survey(cluster).await?;
    let rows = fleet.cluster.members.iter().zip(&fleet.nodes);
    let doors = |name: &String| {
        let owned = fleet.cluster.doors.iter().filter(|door| door.owner.as_ref() == Some(name));
        owned.map(|door| &*door.url).collect()
    };
    let mut rows: Vec<_> =
        rows.map(|(member, report)| Row { member, report, doors: doors(&report.name) }).collect();
    // By length first, so that node-9 comes before node-10.
    rows.sort_by_key(|row| (row.report.name.len(), &row.report.name));
    output.result(&rows, || {
        let head =
            "NAME\tSTANDING\tZONE\tPOOL\tVERSION\tSHARE\tACTORS\tSTATE\tCONNECTIONS\tBACKLOG\tDOORS\tADMIN";
        [head.into()].into_iter().chain(rows.iter().map(line)).collect::<Vec<_>>().join("\n")
    });
    Ok(())
}

fn line(Row { member, report, doors }: &Row<'_>) -> String {
    let load = report.status.as_ref().map_or("?\t?\t?\t?".into(), |node| {
        let (actors, state) = (count(node.actors), HumanBytes(node.state_bytes));
        format!("{actors}\t{state}\t{}\t{}", count(node.connections), count(node.backlog))
    });
    let standing = match member.health {
        Health::Well => format!("{:?}", member.standing),
        Health::Sick | Health::Emptying => format!("{:?}, sick", member.standing),
    };
    format!(
        "{}\t{}\t{}\t{}\t{}\t{:.1}%\t{load}\t{}\t{}",
        report.name,
        standing.to_lowercase(),
        member.identity.zone.as_deref().unwrap_or("-"),
        member.identity.pool.as_deref().unwrap_or("-"),
        member.identity.game_version,
        member.share * 100.0,
        doors.len(),
        member.identity.admin_address,
    )
}

pub(crate) async fn shapes(cluster: &Cluster, output: Output) -> Result<(), Failure> {
    let node = cluster.best_informed_node().await?;
    let (mut shapes, members) = (node.shapes().await?, node.cluster().await?.members);
    let owners = members.into_iter().filter(|it| it.shards > 0).map(|it| it.identity);
    let releases =
        std::collections::BTreeSet::from_iter(owners.map(|it| (it.game_version, it.kinds)));
    // A record without shapes stands for each release that has actors.
    if let Some(records) = shapes.as_array_mut() {
        records.extend(releases.into_iter().map(|(version, kinds)| serde_json::json!({ "game_version": version, "parts": [], "runs": kinds })));
    }
    output.result(&shapes, || shapes.to_string());
    Ok(())
}
