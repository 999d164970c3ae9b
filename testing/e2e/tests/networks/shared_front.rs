//! One public address, whose packets a router spreads over all nodes.

use anyhow::{Result, ensure};
use decant_core::api::operator::Command;
use decant_harness::{
    check,
    cluster::{Disk, NetworkKind, Plan},
    crowd::Crowd,
    eventually,
};

use crate::{adapt, fronts::StockClients, shell, start};

fn plan(setup: &str) -> Plan {
    Plan { network: NetworkKind::SharedFront, ..crate::fronts::plan(setup) }
}

#[test]
fn stock_clients_keep_their_connections_while_every_node_is_replaced() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let changes = [("= 443", "= 7443"), ("10.0.1.0/24", "10.76.0.0/14")];
    let rules = adapt("front/nftables.conf", &changes, folder.path())?;
    let setup = format!("nft -f {rules}; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter");
    let Some(cluster) = start(plan(&setup))? else { return Ok(()) };
    let (clients, crowd) =
        (StockClients::connect(&cluster)?, Crowd::plain(&cluster, &cluster.doors(), 60)?);
    for node in cluster.running() {
        cluster.add(1)?;
        cluster.wait_settled()?;
        cluster.drain(&node)?;
        cluster.switch_off(&node, Disk::Empty)?;
    }
    assert_eq!(cluster.problems()?, [""; 0]);
    crowd.finish_undisturbed()?;
    clients.finish(1)
}

#[test]
fn libraries_lose_nothing_when_a_node_loses_power() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let crowd = Crowd::start(&cluster)?;
    cluster.switch_off("n1", Disk::Empty)?;
    cluster.wait_settled()?;
    crowd.finish().map(drop)
}

#[test]
fn a_drain_blocks_and_says_why_while_the_balancer_pins_clients_to_its_node() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let (address, node) = (cluster.door_addresses()[0].ip(), cluster.admin_address("n1").ip());
    shell(&format!("ip route add {address} via {node} table 9; ip rule add pref 9 lookup 9"))?;
    let crowd = Crowd::plain(&cluster, &cluster.doors(), 20)?;
    cluster.command("n1", Command::Drain)??;
    eventually(|| {
        let blocked = cluster.status("n1")?.drain.and_then(|it| it.blocked);
        check!(
            blocked.as_ref().is_some_and(|it| it.contains("the balancer still sends")),
            "{blocked:?}"
        )
    })?;
    shell("ip rule del pref 9")?;
    cluster.drain("n1")?;
    cluster.switch_off("n1", Disk::Empty)?;
    crowd.finish_undisturbed()
}

#[test]
fn a_node_with_other_doors_is_refused() -> Result<()> {
    let Some(mut cluster) = start(plan(""))? else { return Ok(()) };
    cluster.change_settings(&["front.doors=17"]);
    let name = cluster.add(1)?.remove(0);
    eventually(|| {
        ensure!(
            cluster.log(&name).contains("give all the same [front] table"),
            "{}",
            cluster.log(&name)
        );
        Ok(())
    })
}
