//! A directory that is restored or rebuilt must not be an old one.

use std::process::Command;

use anyhow::Result;
use decant_harness::cluster::{Cluster, Cut, Disk, retry};
use decant_harness::{check, eventually};

use crate::{
    command::{Exits, PATIENCE, decant, has},
    plan,
    recovery::{recover, start_an_empty_etcd},
};

fn in_scratch(cluster: &Cluster, script: &str) -> Result<()> {
    let folder = cluster.credentials_dir().with_file_name("");
    Command::new("sh").args(["-ec", script]).current_dir(folder).exits_with(0).map(drop)
}

#[test]
fn nodes_with_empty_disks_refuse_an_etcd_that_was_restored_under_its_old_token() -> Result<()> {
    let cluster = Cluster::start(plan(3))?;
    let nodes = cluster.running();
    cluster.kill_together(&nodes)?;
    cluster.directory().kill_all()?;
    in_scratch(&cluster, "mkdir kept; cp -a etcd[0-9] kept")?;
    cluster.directory().start_all()?;
    nodes.iter().try_for_each(|node| cluster.restart(node))?;
    cluster.wait_settled()?;

    nodes.iter().try_for_each(|node| cluster.switch_off(node, Disk::Empty))?;
    cluster.directory().destroy()?;
    in_scratch(&cluster, "mv kept/* .")?;
    cluster.directory().start_all()?;
    nodes.iter().try_for_each(|node| cluster.restart(node))?;
    for node in &nodes {
        retry(PATIENCE, || has(&cluster.log(node), "it is older than the mark"))?;
    }
    let line = recover(&cluster) + " --without n1,n2,n3 --accept-incomplete";
    retry(PATIENCE, || {
        has(&decant(&cluster, &line).exits_with(5)?, "the object store has the mark")
    })
}

#[test]
fn nodes_with_old_disks_recover_no_actor_before_they_have_read_the_stores_mark() -> Result<()> {
    let cluster = Cluster::start(plan(3))?;
    let nodes = cluster.running();
    cluster.kill_together(&nodes)?;
    // As if a long run had followed, which etcd and the disks have lost.
    let mark = "for it in snapshots/_directory/*-0-*; do cp $it ${it}000; done";
    in_scratch(&cluster, &format!("{mark}; mv snapshots away"))?;
    nodes.iter().try_for_each(|node| cluster.restart(node))?;
    let dead = || Ok::<_, anyhow::Error>(cluster.overview()?.members.len().saturating_sub(3));
    eventually(|| check!(dead()? == 3, "they have yet to join"))?;
    in_scratch(&cluster, "mv away snapshots")?;
    retry(PATIENCE, || has(&cluster.log("n1"), "it is older than the mark"))?;
    eventually(|| has(&cluster.status("n1")?.problems.concat(), "is yet to be checked"))?;
    check!(dead()? == 3, "a node was recovered")
}

/// The others get no change from etcd, so only the node itself can have told them.
#[test]
fn a_write_outlasts_etcd_and_the_only_node_that_had_it() -> Result<()> {
    let cluster = Cluster::start(plan(3))?;
    if cluster.skips_without_root() {
        return Ok(());
    }
    ["n1", "n2"].into_iter().try_for_each(|node| cluster.cut(node, Cut::Directory, false))?;
    let ban = format!("ban cheat --admin {}", cluster.admin_address("n3"));
    has(&decant(&cluster, &ban).exits_with(7)?, "the order is stored")?;
    cluster.directory().destroy()?;
    cluster.switch_off("n3", Disk::Empty)?;
    ["n1", "n2"].into_iter().try_for_each(|node| cluster.heal(node))?;
    start_an_empty_etcd(&cluster)?;
    retry(PATIENCE, || decant(&cluster, &(recover(&cluster) + " --without n3")).exits_with(0))?;
    let bans = eventually(|| decant(&cluster, "bans").exits_with(0))?;
    check!(bans.contains("cheat"), "the ban is lost: {bans}")
}
