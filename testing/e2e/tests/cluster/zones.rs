//! A cluster that is large enough to need zones doesn't run without them.

use anyhow::Result;
use decant_harness::cluster::{Cluster, NetworkKind, Plan};

use crate::support::{eventually, plan};

const REFUSAL: &str = "zone: a cluster of 20 nodes needs zones";

fn without_zones(nodes: usize) -> Plan {
    Plan { zones: 0, network: NetworkKind::Loopback, ..plan(nodes, &["cores=1"]) }
}

#[test]
fn the_twentieth_node_must_name_its_zone() -> Result<()> {
    let cluster = Cluster::start(without_zones(19))?;
    cluster.add(1)?;
    eventually(|| check!(cluster.log("n20").contains(REFUSAL), "n20 wasn't refused"))?;

    cluster.kill("n20")?;
    cluster.set_own_settings("n20", &["zone='only'"])?;
    cluster.restart("n20")?;
    cluster.wait_settled()
}

#[test]
fn twenty_nodes_without_zones_are_refused_though_they_start_together() -> Result<()> {
    let cluster = Cluster::launch(without_zones(20))?;
    let is_refused = |node| cluster.log(&format!("n{node}")).contains(REFUSAL);
    eventually(|| check!((1..=20).any(is_refused), "all of them run"))
}
