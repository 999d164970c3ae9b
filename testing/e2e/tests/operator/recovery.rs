//! The runbook's way back from an etcd that was lost.

use std::{
    fs, thread,
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use decant_core::api::operator::Phase;
use decant_harness::{
    cluster::{Cluster, Disk, Plan, retry},
    crowd::Crowd,
};

use crate::{
    command::{Exits, PATIENCE, decant, has},
    plan,
};

pub(crate) fn recover(cluster: &Cluster) -> String {
    format!("directory recover --etcd {}", cluster.directory().endpoints().join(","))
}

pub(crate) fn start_an_empty_etcd(cluster: &Cluster) -> Result<()> {
    cluster.directory().start_all()?;
    retry(PATIENCE, || {
        has(&decant(cluster, "status").exits_with(6)?, "closed, because it is empty")
    })
}

#[test]
fn etcd_is_lost_in_a_drain_and_rebuilt_from_the_nodes() -> Result<()> {
    let cluster = Cluster::start(plan(5).with(&["protocol.hold_points=true"]))?;
    let players = Crowd::start(&cluster)?;
    has(&decant(&cluster, &recover(&cluster)).exits_with(5)?, "nothing to recover")?;

    // The second loss is of the recovered directory.
    for (node, phase) in [("n2", Phase::Claiming), ("n3", Phase::Claimed)] {
        cluster.arm(phase)?;
        retry(PATIENCE, || decant(&cluster, &format!("drain {node} --no-wait")).exits_with(0))?;
        cluster.park(phase, PATIENCE)?;
        cluster.directory().destroy()?;
        cluster.unpark()?;
        start_an_empty_etcd(&cluster)?;

        // Until every node has noticed, the command refuses.
        let words = retry(PATIENCE, || decant(&cluster, &recover(&cluster)).exits_with(0))?;
        has(&words, &format!("as {} nodes knew them", cluster.running().len()))?;
        decant(&cluster, &format!("drain {node}")).exits_with(0)?;
        cluster.switch_off(node, Disk::Empty)?;
        cluster.wait_settled()?;
    }
    retry(PATIENCE, || decant(&cluster, "status").exits_with(0))?;
    players.finish_undisturbed()
}

/// The others are paused, so that it is the first to find the empty etcd.
#[test]
fn a_new_node_that_has_taken_the_empty_etcd_hinders_no_recovery_and_joins_afterwards() -> Result<()>
{
    let cluster = Cluster::start(plan(3))?;
    let old = cluster.running();
    cluster.directory().destroy()?;
    old.iter().try_for_each(|node| cluster.pause(node))?;
    cluster.directory().start_all()?;
    cluster.add(1)?;
    retry(PATIENCE, || has(&cluster.log("n4"), "belongs to another cluster"))?;
    cluster.kill("n4")?;
    old.iter().try_for_each(|node| cluster.resume(node))?;

    retry(PATIENCE, || decant(&cluster, &recover(&cluster)).exits_with(0))?;
    cluster.restart("n4")?;
    cluster.wait_settled()
}

#[test]
fn a_node_that_died_with_etcd_must_be_named() -> Result<()> {
    let cluster = Cluster::start(plan(5))?;
    let players = Crowd::start(&cluster)?;
    cluster.directory().destroy()?;
    cluster.kill("n4")?;
    start_an_empty_etcd(&cluster)?;

    retry(PATIENCE, || {
        has(&decant(&cluster, &recover(&cluster)).exits_with(5)?, "no answer from n4")
    })?;
    decant(&cluster, &recover(&cluster)).args(["--without", "n4"]).exits_with(0)?;
    cluster.wait_settled()?;
    cluster.restart("n4")?;
    cluster.wait_settled()?;
    players.finish().map(drop)
}

/// It answers under the name of a node that may have known the newest.
#[test]
fn so_must_a_node_that_has_lost_its_disk_since() -> Result<()> {
    let cluster = Cluster::start(plan(5))?;
    cluster.directory().destroy()?;
    cluster.switch_off("n4", Disk::Empty)?;
    start_an_empty_etcd(&cluster)?;
    cluster.restart("n4")?;
    retry(PATIENCE, || cluster.status("n4"))?;

    retry(PATIENCE, || {
        has(&decant(&cluster, &recover(&cluster)).exits_with(5)?, "n4 has forgotten")
    })?;
    decant(&cluster, &recover(&cluster)).args(["--without", "n4"]).exits_with(0)?;
    cluster.wait_settled()
}

/// It may have acted on a transaction in its last second, which its disk doesn't show.
#[test]
fn and_so_must_one_that_died_with_etcd_and_has_come_back() -> Result<()> {
    let cluster = Cluster::start(plan(5))?;
    // It notes how far the directory has come, and never its loss.
    thread::sleep(Duration::from_secs(2));
    cluster.pause("n4")?;
    cluster.directory().destroy()?;
    cluster.kill("n4")?;
    start_an_empty_etcd(&cluster)?;
    cluster.restart("n4")?;
    retry(PATIENCE, || cluster.status("n4"))?;

    retry(PATIENCE, || {
        has(&decant(&cluster, &recover(&cluster)).exits_with(5)?, "n4 has forgotten")
    })?;
    decant(&cluster, &recover(&cluster)).args(["--without", "n4"]).exits_with(0)?;
    cluster.wait_settled()
}

#[test]
fn nodes_that_restarted_after_the_loss_remember_enough() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let players = Crowd::start(&cluster)?;
    // A node saves its memory when an outage begins, so none may be in one already.
    for node in cluster.running() {
        retry(PATIENCE, || {
            let admin = cluster.admin(&node);
            let view = cluster.wait(async move { admin.cluster().await })?;
            ensure!(view.directory_reachable, "{node} lacks the directory");
            Ok(())
        })?;
    }
    let (nodes, lost) = (cluster.running(), SystemTime::now());
    // A file's time is that of the kernel's last tick, and a node can be quicker than the next.
    thread::sleep(Duration::from_millis(20));
    cluster.directory().destroy()?;
    for node in &nodes {
        let memory = cluster.data_dir(node).join("directory-memory.json");
        retry(PATIENCE, || {
            ensure!(fs::metadata(&memory)?.modified()? > lost, "{node} has not saved its memory");
            Ok(())
        })?;
    }
    cluster.kill_together(&nodes)?;
    cluster.directory().start_all()?;
    nodes.iter().try_for_each(|node| cluster.restart(node))?;

    retry(PATIENCE, || {
        has(&decant(&cluster, &recover(&cluster)).exits_with(5)?, "no answer from n2, n3, n4")
    })?;
    let all: Vec<_> = nodes.iter().map(|node| cluster.admin_address(node).to_string()).collect();
    let line = format!("{} --admin {}", recover(&cluster), all.join(","));
    retry(PATIENCE, || decant(&cluster, &line).exits_with(0))?;
    cluster.wait_settled()?;
    players.finish().map(drop)
}

#[test]
fn a_rebuilt_directory_still_knows_the_shapes_of_the_states() -> Result<()> {
    let cluster = Cluster::start(Plan { arguments: vec!["lots-1".into()], ..plan(4) })?;
    cluster.directory().destroy()?;
    start_an_empty_etcd(&cluster)?;
    retry(PATIENCE, || decant(&cluster, &recover(&cluster)).exits_with(0))?;
    cluster.wait_settled()?;

    cluster.switch_off("n4", Disk::Empty)?;
    cluster.restart_with("n4", &cluster.plan().program, &["lots-2-gems-unversioned"])?;
    retry(PATIENCE, || has(&cluster.log("n4"), "`purse.gems` is new"))
}

#[test]
fn a_directory_is_recovered_under_the_name_that_its_nodes_have() -> Result<()> {
    let cluster = Cluster::start(plan(3).with(&["cluster=\"staging\""]))?;
    cluster.directory().destroy()?;
    start_an_empty_etcd(&cluster)?;
    has(&decant(&cluster, &(recover(&cluster) + " --cluster decant")).exits_with(2)?, "staging")?;
    retry(PATIENCE, || decant(&cluster, &recover(&cluster)).exits_with(0))?;
    retry(PATIENCE, || decant(&cluster, "status").exits_with(0)).map(drop)
}
