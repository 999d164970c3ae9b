//! Whether clients can connect at every address that they are given.

use std::{collections::BTreeSet, time::Duration};

use decant_admin::BalancerSettings;
use decant_core::api::operator::{ClusterStatus, Standing};
use decant_credentials::{Claims, file};
use futures_util::{StreamExt, future::join_all, stream};

use super::{
    AT_ONCE, Area, Examined, Findings, certificates,
    visit::{FORGED_ADDRESS, Mishap, Step, Visit, Visitor},
};
use crate::cluster::Access;
use crate::cluster::TO_SIGN;

/// A load balancer picks the node, so it is visited several times.
const VISITS_OF_A_BALANCER: usize = 8;

/// What kind of address a URL is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Entrance {
    Door,
    Balancer,
    Node,
}

pub(super) async fn check(
    access: &Access,
    token: Option<String>,
    cluster: &ClusterStatus,
    nodes: &[Examined<'_>],
    findings: &mut Findings,
) {
    let claims = Claims::new("decant-doctor", [""; 0], Duration::from_secs(3600));
    let token = token.map_or_else(|| access.sign(&claims), Ok).map_err(|why| {
        let what = format!("no login was tried, because {why}");
        findings.warn(Area::Clients, "the cluster", what, TO_SIGN);
    });
    let token = token.ok();
    check_settings(cluster, nodes, findings);
    let header = balancers(nodes).find_map(|(_, balancer)| balancer.header.clone());
    let visitor = Visitor::new(access.read(file::CA).ok(), token, header);
    let visit_all = async |(entrance, url): (Entrance, String)| {
        let times = if entrance == Entrance::Balancer { VISITS_OF_A_BALANCER } else { 1 };
        (entrance, join_all((0..times).map(|_| visitor.visit(&url))).await, url)
    };
    let visits = stream::iter(entrances(cluster, nodes)).map(visit_all).buffered(AT_ONCE);
    for (entrance, outcomes, url) in visits.collect::<Vec<_>>().await {
        for outcome in outcomes {
            match outcome {
                Ok(visit) => judge(entrance, &url, &visit, findings),
                Err(mishap) => {
                    findings.fault(Area::Clients, &url, &mishap, advice(entrance, &mishap));
                }
            }
        }
    }
}

fn balancers<'a>(
    nodes: &'a [Examined],
) -> impl Iterator<Item = (&'a Examined<'a>, &'a BalancerSettings)> {
    nodes.iter().filter_map(|node| Some((node, node.checkup.balancer.as_ref()?)))
}

/// Every URL that a node may send a client to.
fn entrances(cluster: &ClusterStatus, nodes: &[Examined]) -> BTreeSet<(Entrance, String)> {
    let doors = cluster.doors.iter().map(|door| (Entrance::Door, door.url.clone()));
    let others = nodes.iter().filter_map(|node| match &node.checkup.balancer {
        Some(balancer) => Some((Entrance::Balancer, balancer.url.clone())),
        None if cluster.doors.is_empty() && node.member.standing == Standing::Active => {
            Some((Entrance::Node, node.member.identity.client_url.clone()))
        }
        None => None,
    });
    doors.filter(|_| balancers(nodes).next().is_none()).chain(others).collect()
}

fn check_settings(cluster: &ClusterStatus, nodes: &[Examined], findings: &mut Findings) {
    let has_balancer = balancers(nodes).next().is_some();
    for node in nodes {
        if !cluster.doors.is_empty() && !node.member.identity.takes_doors {
            let advice = "Its log says why, near its start. See \"What a node needs\" in doors.md.";
            findings.fault(Area::Clients, node.name(), "it can't serve doors", advice);
        }
        if has_balancer && node.checkup.balancer.is_none() {
            let what = "it has no [balancer] table, unlike other nodes";
            findings.fault(Area::Clients, node.name(), what, "Give every node the same one.");
        }
    }
    let is_held = cluster.front.as_ref().is_some_and(|front| !front.is_shared);
    for (node, balancer) in balancers(nodes).filter(|_| !is_held) {
        if node.checkup.unprobed_ms > balancer.notice_ms {
            findings.fault(
                Area::Clients,
                node.name(),
                "nothing has asked its /readyz within balancer.notice_ms, so a drain goes unnoticed",
                "Have the load balancer check /readyz on the admin port, several times in that span.",
            );
        }
    }
}

fn judge(entrance: Entrance, url: &str, visit: &Visit, findings: &mut Findings) {
    if let Some(der) = &visit.certificate {
        certificates::check_expiry(url, "its certificate", der, findings);
    }
    let Some(seen) = visit.seen.as_ref().filter(|_| entrance == Entrance::Balancer) else { return };
    if seen.address == FORGED_ADDRESS {
        findings.fault(
            Area::Clients,
            url,
            "a client can choose its own address, by sending the header itself",
            "The balancer must add to balancer.header, which it can't if TLS passes through. Use \
             balancer.proxy_protocol then. Also, balancer.trusted must not cover clients.",
        );
    } else if !seen.is_from_proxy && seen.address != visit.own_address {
        findings.warn(
            Area::Clients,
            url,
            format!("the nodes take {} for this client's address", seen.address),
            "If that is the load balancer's, all players share one address's limits. Set \
             balancer.trusted, and balancer.proxy_protocol or balancer.header.",
        );
    }
}

fn advice(entrance: Entrance, mishap: &Mishap) -> &'static str {
    match (mishap.step, entrance) {
        (Step::Connect, Entrance::Door) => {
            "Check that the door has a node, that its address is routed there, and that node's \
             firewall. Allowing the port is not enough: see \"The firewall\" in doors.md."
        }
        (Step::Connect, Entrance::Balancer) => {
            "Check balancer.url, its name in DNS, and that the load balancer runs."
        }
        (Step::Connect, Entrance::Node) => {
            "Clients hand over to this URL. Set clients.url to one that they reach, or open the port."
        }
        (Step::Certificate, _) => {
            "The certificate must be valid now, name the URL's host, and come from an authority \
             that clients trust. This command trusts the system's, and ca.pem."
        }
        (Step::Tls | Step::Upgrade, Entrance::Balancer) => {
            "The balancer must pass WebSockets on to clients.listen. It and the nodes must agree \
             on where TLS ends (clients.tls), and on the PROXY protocol (balancer.proxy_protocol \
             and balancer.trusted)."
        }
        (Step::Tls | Step::Upgrade, _) => {
            "Check that the URL leads to a node, and that it begins with wss:// if and only if the \
             node uses TLS. If it was silent, look for a small MTU and a firewall that drops ICMP."
        }
        (Step::Login, _) => "Every node must check tokens with the key that signed this one.",
        (Step::LargePackets, _) => {
            "A link on the way has a small MTU, and its ICMP doesn't reach the sender. Let \
             \"destination unreachable\" through every firewall."
        }
    }
}
