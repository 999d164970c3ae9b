//! A node whose `snapshots.url` leads to something else than the others', for good or for a moment.

use std::{
    fs,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use decant_core::api::operator::Standing;
use decant_e2e::trader::Mint;
use decant_harness::{check, cluster::Cluster, crowd::Crowd, eventually};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{Teller, await_no_problem, await_problem, packs, plan};
use crate::command::{Exits, decant, has};

const APART: &str = "its object store is not that of";

/// Copies the store, and returns the setting that leads to the copy.
fn copy_store(cluster: &Cluster) -> Result<String> {
    let copy = cluster.data_dir("copy");
    // It complains of the objects that a running cluster deletes meanwhile.
    Command::new("cp").arg("-r").arg(cluster.snapshots_dir()).arg(&copy).output()?;
    Ok(format!("snapshots.url=file://{}", copy.display()))
}

fn expect_outcast(cluster: &Cluster, node: &str) -> Result<()> {
    await_problem(cluster, APART)?;
    eventually(|| has(&decant(cluster, "status").exits_with(6)?, &format!("{node}: {APART}")))?;
    has(&decant(cluster, "doctor").exits_with(6)?, APART)?;
    has(&decant(cluster, &format!("uncordon {node}")).exits_with(5)?, "is not the cluster's")?;
    eventually(|| check!(cluster.status(node)?.ranges.is_empty(), "{node} has shards"))
}

#[test]
fn a_node_that_keeps_the_old_address_of_a_moved_store_holds_no_actors() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    Teller::at(&cluster, "n1")?.mint(0..200, &cluster.running())?;
    cluster.kill_together(&cluster.running())?;
    let moved = copy_store(&cluster)?;
    // It is the first to be back, and has the address that the cluster has always had.
    cluster.restart("n4")?;
    thread::sleep(Duration::from_secs(2));
    for node in ["n1", "n2", "n3"] {
        cluster.set_own_settings(node, &[&moved])?;
        cluster.restart(node)?;
    }
    cluster.wait_settled()?;
    let teller = Teller::at(&cluster, "n1")?;
    teller.mint(0..200, &cluster.running())?;
    cluster.drain("n4")?;
    teller.expect_coins(0..200, 2)?;
    expect_outcast(&cluster, "n4")?;

    cluster.terminate_keeping_disk("n4")?;
    cluster.set_own_settings("n4", &[&moved])?;
    cluster.restart("n4")?;
    cluster.wait_settled()?;
    await_no_problem(&cluster)
}

#[test]
fn a_node_on_a_copy_of_a_store_in_use_takes_no_actors_until_it_has_the_right_mount() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    cluster.terminate_keeping_disk("n4")?;
    let crowd = Crowd::start(&cluster)?;
    cluster.set_own_settings("n4", &[&copy_store(&cluster)?])?;
    cluster.restart("n4")?;
    eventually(|| cluster.status("n4"))?;
    expect_outcast(&cluster, "n4")?;

    let link = cluster.data_dir("link");
    std::os::unix::fs::symlink(cluster.snapshots_dir(), &link)?;
    renameat_with(CWD, &link, CWD, cluster.data_dir("copy"), RenameFlags::EXCHANGE)?;
    await_no_problem(&cluster)?;
    eventually(|| check!(!cluster.status("n4")?.ranges.is_empty(), "n4 has no shard"))?;
    crowd.finish_undisturbed()
}

/// It comes back by itself once its mount is right, so nobody may take it for safe to switch off.
#[test]
fn a_node_on_a_copy_is_listed_as_drained_only_once_that_was_ordered() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    cluster.terminate_keeping_disk("n4")?;
    cluster.set_own_settings("n4", &[&copy_store(&cluster)?])?;
    cluster.restart("n4")?;
    eventually(|| {
        let (id, members) = (cluster.status("n4")?.id, cluster.overview()?.members);
        let is_empty =
            members.iter().any(|it| it.identity.id == id && it.standing == Standing::Drained);
        check!(is_empty, "n4 isn't empty")
    })?;

    let nodes = eventually(|| {
        let nodes = decant(&cluster, "nodes").exits_with(0)?;
        check!(nodes.contains("drain"), "n1 hasn't heard of it").map(|()| nodes)
    })?;
    ensure!(!nodes.contains("drained"), "{nodes}");
    assert_eq!(decant(&cluster, "status --json").json(6)?["nodes"]["drained"], 0);
    decant(&cluster, "drain n4").exits_with(0)?;
    eventually(|| has(&decant(&cluster, "nodes").exits_with(0)?, "drained"))
}

#[test]
fn a_node_that_is_killed_just_after_accept_store_loses_no_awake_actor() -> Result<()> {
    let cluster = Cluster::start(plan(3).with(&["protocol.sleep_after_ms=600000"]))?;
    copy_store(&cluster)?;
    let teller = Teller::at(&cluster, "n1")?;
    let mint = || teller.finish((0..50).map(|trader| teller.start(trader, Mint(1))));
    mint()?;
    // A second pack of one writer shows that its first checkpoint counts.
    eventually(|| {
        teller.finish((50..100).map(|trader| teller.start(trader, Mint(1))))?;
        check!(packs(&cluster).len() > 3, "too little is stored")
    })?;
    let (store, copy) = (cluster.snapshots_dir(), cluster.data_dir("copy"));
    renameat_with(CWD, &store, CWD, &copy, RenameFlags::EXCHANGE)?;
    mint()?;
    await_problem(&cluster, "lacks its last checkpoint")?;

    decant(&cluster, "accept-store n1 n2 n3").exits_with(0)?;
    cluster.kill("n3")?;
    teller.expect_coins(0..50, 2)
}

/// The copy has the marker, but none of the sleepers.
#[test]
fn a_node_whose_folder_is_swapped_for_a_stale_copy_gives_its_actors_up_unharmed() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let (mount, copy) = (cluster.data_dir("mount"), cluster.data_dir("copy"));
    std::os::unix::fs::symlink(cluster.snapshots_dir(), &mount)?;
    cluster.terminate_keeping_disk("n4")?;
    cluster.set_own_settings("n4", &[&format!("snapshots.url=file://{}", mount.display())])?;
    cluster.restart("n4")?;
    cluster.wait_settled()?;
    copy_store(&cluster)?;
    let teller = Teller::at(&cluster, "n1")?;
    teller.mint(0..200, &cluster.running())?;

    renameat_with(CWD, &mount, CWD, &copy, RenameFlags::EXCHANGE)?;
    teller.mint(0..200, &cluster.running())?;
    expect_outcast(&cluster, "n4")?;
    teller.expect_coins(0..200, 2)
}

/// The folder changes places with an empty one, as it does with its mount point.
#[test]
fn a_folder_that_is_mounted_again_and_again_makes_no_actor_missing() -> Result<()> {
    let cluster = Cluster::start(plan(3))?;
    let teller = Teller::at(&cluster, "n1")?;
    teller.mint(0..300, &cluster.running())?;
    let (folder, bare) = (cluster.snapshots_dir(), cluster.data_dir("mount-point"));
    fs::create_dir(&bare)?;
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for swaps in (0..).take_while(|swaps| swaps % 2 == 1 || !is_over.load(Relaxed)) {
                renameat_with(CWD, &folder, CWD, &bare, RenameFlags::EXCHANGE).unwrap();
                thread::sleep(Duration::from_micros([200, 2000][swaps % 2]));
            }
        });
        let asks = teller.trickle(0..300);
        thread::sleep(Duration::from_secs(3));
        is_over.store(true, Relaxed);
        teller.finish(asks)
    })?;
    teller.mint(0..300, &cluster.running())?;
    teller.expect_coins(0..300, 2)?;
    let logs: String = cluster.running().iter().map(|node| cluster.log(node)).collect();
    ensure!(!logs.contains("is missing from the store"), "an actor was called missing");
    Ok(())
}
