//! What the nodes say of their directory, their object store and their limits.

use decant_core::api::operator::{ClusterStatus, Standing};

use super::{Area, Examined, Findings};

pub(super) fn check(cluster: &ClusterStatus, nodes: &[Examined], findings: &mut Findings) {
    for node in nodes {
        check_etcd(node, findings);
        check_store(node, findings);
        check_open_files(node, findings);
    }
    let active = cluster.members.iter().filter(|it| it.standing == Standing::Active).count();
    if active <= cluster.replicas {
        let what = format!("with {active} active nodes, none can be drained");
        let advice = format!("Run at least {} nodes.", cluster.replicas + 1);
        findings.warn(Area::Limits, "the cluster", what, advice);
    } else if active == nodes.iter().filter(|it| it.member.standing == Standing::Active).count() {
        let connections = |it: &Examined| (it.status.connections, it.checkup.max_connections);
        check_room(nodes, "connections", "limits.connections", connections, findings);
        let actors = |it: &Examined| (it.status.actors, it.member.identity.max_actors);
        check_room(nodes, "actors", "max_actors", actors, findings);
        let room = |it: &Examined| it.member.identity.room_for_sleepers.unwrap_or(u64::MAX);
        let sleepers = |it: &Examined| (it.status.memory.sleeper_bytes, room(it));
        check_room(nodes, "sleepers", "memory_bytes", sleepers, findings);
    }
}

fn check_etcd(node: &Examined, findings: &mut Findings) {
    let (name, members) = (node.name(), &node.checkup.etcd);
    let mut warn = |what, advice| findings.warn(Area::Etcd, name, what, advice);
    if members.is_empty() {
        let advice = "That is for one machine. Use an etcd of three members in production.";
        return warn("it uses the embedded directory", advice);
    }
    if members.len() < 3 {
        let advice = "List three members in directory.etcd, so that one may fail.";
        warn("it knows fewer than three members of etcd", advice);
    }
    if members.iter().any(|(url, _)| url.starts_with("http://")) {
        let advice = "Whoever reaches etcd controls the cluster. Set directory.ca, \
                      directory.certificate and directory.key.";
        warn("it talks to etcd without TLS", advice);
    }
    for (url, why) in members.iter().filter_map(|(url, why)| Some((url, why.as_ref()?))) {
        let advice = "Start that member, or mend the way to it. Without a majority of them, \
                      nothing moves and no crash is recovered.";
        findings.fault(Area::Etcd, name, format!("{url} doesn't serve it: {why}"), advice);
    }
}

fn check_store(node: &Examined, findings: &mut Findings) {
    if let Some(why) = &node.checkup.store_failure {
        let advice = "Every node must read, write and delete at the same snapshots.url. \
                      Check the server or the mount, and the access key.";
        findings.fault(Area::Store, node.name(), why, advice);
    }
}

fn check_open_files(node: &Examined, findings: &mut Findings) {
    let (most, wanted) = (node.checkup.max_connections, node.checkup.wanted_connections);
    if most < wanted {
        let what = format!("its limit on open files allows {most} connections, not {wanted}");
        let advice = "Raise that limit (LimitNOFILE= in systemd), or lower limits.connections.";
        findings.warn(Area::Limits, node.name(), what, advice);
    }
}

/// Whether the other nodes could take over what each one has. `load` gives its use and its limit.
fn check_room(
    nodes: &[Examined],
    things: &str,
    key: &str,
    load: impl Fn(&Examined) -> (u64, u64),
    findings: &mut Findings,
) {
    let active = || nodes.iter().filter(|node| node.member.standing == Standing::Active);
    let room = |node: &Examined| u128::from(load(node).1.saturating_sub(load(node).0));
    let all_room: u128 = active().map(room).sum();
    for node in active().filter(|node| u128::from(load(node).0) > all_room - room(node)) {
        let what = format!("if it is drained or dies, the others have no room for its {things}");
        findings.fault(Area::Limits, node.name(), what, format!("Add a node, or raise {key}."));
    }
}
