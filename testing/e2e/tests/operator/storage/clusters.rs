//! Two clusters that meet under one prefix.

use std::{fs, thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use decant_core::api::operator::Standing;
use decant_harness::{
    check,
    cluster::{Cluster, Disk, Plan, StoreKind},
    eventually,
};

use super::{Teller, packs, plan};
use crate::command::{Exits, decant, has};

/// Many rounds of the collector.
const ROUNDS: Duration = Duration::from_secs(3);

#[test]
fn machines_of_the_old_cluster_delete_nothing_of_the_one_that_was_restored_in_its_place()
-> Result<()> {
    let cluster = Cluster::start(Plan { store: StoreKind::S3, ..plan(5) })?;
    let (old, new) = (["n1", "n2"], ["n3", "n4", "n5"]);
    Teller::at(&cluster, "n1")?.mint(0..100, &cluster.running())?;
    let backup = format!("file://{}", cluster.data_dir("backup").display());
    decant(&cluster, &format!("backup {backup}")).exits_with(0)?;
    cluster.kill_together(&cluster.running())?;
    cluster.store().kill()?;
    fs::remove_dir_all(cluster.snapshots_dir())?;
    fs::create_dir(cluster.snapshots_dir())?;
    cluster.store().restart()?;
    for node in new {
        cluster.set_disk(node, Disk::Empty)?;
        cluster.set_own_settings(node, &["cluster=new", &format!("restore_from={backup}")])?;
        cluster.restart(node)?;
    }
    cluster.wait_settled()?;

    old.iter().try_for_each(|node| cluster.restart(node))?;
    eventually(|| {
        let admin = cluster.admin("n1");
        let members = cluster.wait(async move { admin.cluster().await })?.members;
        let alive = members.iter().filter(|it| it.standing != Standing::Dead).count();
        check!(alive == old.len(), "{alive} nodes of the old cluster count as alive")
    })?;
    sleep(ROUNDS);
    let teller = Teller::at(&cluster, "n3")?;
    teller.mint(0..100, &new)?;
    sleep(ROUNDS);
    teller.expect_coins(0..100, 2)
}

#[test]
fn a_new_cluster_leaves_a_store_alone_that_has_lost_its_marker() -> Result<()> {
    let cluster = Cluster::start(plan(1))?;
    Teller::at(&cluster, "n1")?.mint(0..100, &["n1"])?;
    cluster.kill("n1")?;
    let before = packs(&cluster);
    fs::remove_dir_all(cluster.snapshots_dir().join("_cluster"))?;
    cluster.set_disk("n1", Disk::Empty)?;
    cluster.set_own_settings("n1", &["cluster=new"])?;
    cluster.restart("n1")?;

    sleep(ROUNDS);
    ensure!(!before.is_empty() && packs(&cluster) == before, "the actors are gone");
    eventually(|| has(&cluster.log("n1"), "it belongs to another cluster"))
}

/// To drop a backup is to delete its prefix.
#[test]
fn a_backup_is_refused_a_place_that_has_anything_else() -> Result<()> {
    let cluster = Cluster::start(plan(1))?;
    Teller::at(&cluster, "n1")?.mint(0..10, &["n1"])?;
    let backups = format!("backup file://{}", cluster.data_dir("backups").display());
    decant(&cluster, &format!("{backups}/monday")).exits_with(0)?;
    has(&decant(&cluster, &backups).exits_with(5)?, "name an empty place")
}
