//! Objects whose reads fail, and a collector that can't do its work.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, symlink},
    path::Path,
};

use anyhow::{Result, ensure};
use decant_harness::{
    check,
    cluster::{Cluster, Plan, StoreKind},
    eventually,
};

use super::{Teller, await_no_problem, await_problem, packs, plan};
use crate::erasure::files_with;

/// No compaction moves the victims out of their objects.
const NO_COLLECTOR: &str = "protocol.garbage_interval_ms=600000";

/// Not even root can open a link to itself.
fn make_unreadable(path: &Path) -> Result<()> {
    Ok(symlink(path, path)?)
}

/// Nor can it list folders so deep that their path is too long.
fn make_unlistable(path: &Path) -> Result<()> {
    fs::create_dir(path)?;
    let outer = path.with_extension("outer");
    for _ in 0..20 {
        fs::create_dir(&outer)?;
        fs::rename(path, outer.join("x".repeat(250)))?;
        fs::rename(&outer, path)?;
    }
    Ok(())
}

/// More of them come than a node has requests.
#[test]
fn players_of_unreadable_objects_hold_up_no_others_and_go_on_later() -> Result<()> {
    let cluster = Cluster::start(plan(1).with(&[NO_COLLECTOR]))?;
    let teller = Teller::at(&cluster, "n1")?;
    teller.mint(0..150, &["n1"])?;
    let spoiled = packs(&cluster);
    teller.mint(150..300, &["n1"])?;
    for path in &spoiled {
        fs::rename(path, path.with_extension("aside"))?;
        make_unreadable(path)?;
    }

    let victims = teller.trickle(0..150);
    teller.expect_coins(150..300, 1)?;
    await_problem(&cluster, "can't be read")?;
    let problems = cluster.problems()?.join("\n");
    let is_named = |path: &Path| problems.contains(&*path.file_name().unwrap().to_string_lossy());
    ensure!(spoiled.iter().any(|path| is_named(path)), "no object is named: {problems}");
    ensure!(cluster.status("n1")?.unreadable_objects > 0);
    ensure!(!victims.iter().any(|ask| ask.is_finished()), "a victim didn't wait");

    spoiled.iter().try_for_each(|path| fs::rename(path.with_extension("aside"), path))?;
    ensure!(teller.finish(victims)?.iter().all(|books| books.coins == 1));
    await_no_problem(&cluster)
}

/// The server notices the rot by its checksums, and answers with errors, late.
#[test]
fn objects_that_rot_in_a_bucket_stop_only_their_own_actors() -> Result<()> {
    let cluster = Cluster::start(Plan { store: StoreKind::S3, ..plan(1) }.with(&[NO_COLLECTOR]))?;
    let teller = Teller::at(&cluster, "n1")?;
    teller.mint(0..150, &["n1"])?;
    let volumes = files_with(&cluster.snapshots_dir(), "trader/").into_iter();
    let volumes = volumes.filter(|path| path.extension().is_some_and(|it| it == "dat"));
    let volumes: Vec<_> =
        volumes.map(|path| Ok((fs::metadata(&path)?.len(), path))).collect::<Result<_>>()?;
    teller.mint(150..300, &["n1"])?;
    for (size, path) in volumes {
        let volume = File::options().write(true).open(path)?;
        (1000..size - 100).step_by(997).try_for_each(|at| volume.write_all_at(b"rot", at))?;
    }

    let _victims = teller.trickle(0..150);
    teller.expect_coins(150..300, 1)?;
    await_problem(&cluster, "can't be read")
}

#[test]
fn a_garbage_collection_that_has_stopped_is_named() -> Result<()> {
    let cluster = Cluster::start(plan(1))?;
    Teller::at(&cluster, "n1")?.mint(0..10, &["n1"])?;
    let stray = packs(&cluster)[0].with_file_name("stray");
    make_unlistable(&stray)?;
    await_problem(&cluster, "garbage collection has stopped")?;
    await_problem(&cluster, "listing fails")?;
    eventually(|| check!(cluster.status("n1")?.garbage_overdue_ms > 0, "it is not counted"))?;
    fs::remove_dir_all(stray)?;
    await_no_problem(&cluster)
}
