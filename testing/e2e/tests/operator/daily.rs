//! What an operator does every day.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use decant_core::api::operator::Phase;
use decant_credentials::Credentials;
use decant_harness::{
    cluster::{Cluster, DirectoryKind, Disk, Plan, retry},
    crowd::Crowd,
};

use crate::{
    command::{Exits, PATIENCE, decant, has},
    plan,
};

#[test]
fn an_actor_is_found_and_moved_and_its_node_drained() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let players = Crowd::start(&cluster)?;
    let status = retry(PATIENCE, || {
        let status = decant(&cluster, "status --json").json(0)?;
        ensure!(status["actors"] == 60 && status["connections"] == 40, "{status}");
        Ok(status)
    })?;
    ensure!(status["nodes"]["active"] == 4 && status["replicas"] == 3, "{status}");

    let before = decant(&cluster, "where ledger/7 --json").json(0)?[0].take();
    let to = if before["node"] == "n2" { "n3" } else { "n2" };
    let after = decant(&cluster, &format!("move ledger/7 {to} --json")).json(0)?;
    ensure!(after["node"] == to && after["generation"].as_u64() > before["generation"].as_u64());
    retry(PATIENCE, || logs_share_a_move(&cluster, before["node"].as_str().unwrap_or(""), to))?;
    has(&decant(&cluster, "move ledger/7 nobody").exits_with(5)?, "not a live node")?;
    has(&decant(&cluster, "where counter").exits_with(2)?, "KIND/KEY")?;
    has(&decant(&cluster, "drain nobody").exits_with(2)?, "no live node named nobody")?;

    let drained = decant(&cluster, &format!("drain {to} --json")).json(0)?;
    ensure!(drained[0]["node"] == to && drained[0]["safe"] == true, "{drained}");
    retry(PATIENCE, || has(&decant(&cluster, "nodes").exits_with(0)?, "drained"))?;
    has(&decant(&cluster, "drain n4").exits_with(5)?, "lacks room")?;
    cluster.switch_off(to, Disk::Empty)?;
    decant(&cluster, "status").exits_with(0)?;
    players.finish_undisturbed()
}

/// The move that `source` handed on last is found by its id in the log of `target`.
fn logs_share_a_move(cluster: &Cluster, source: &str, target: &str) -> Result<()> {
    let log = cluster.log(source);
    let handed = log.lines().rfind(|line| line.contains(r#"step="handed""#));
    let id = handed.and_then(|line| line.split(' ').find(|field| field.starts_with("move=")));
    has(&cluster.log(target), &format!(r#"{} step="opened""#, id.context("no move is logged")?))
}

#[test]
fn an_interrupted_drain_goes_on_and_can_be_cancelled() -> Result<()> {
    let cluster = Cluster::start(plan(4).with(&["protocol.hold_points=true"]))?;
    let players = Crowd::start(&cluster)?;
    cluster.arm(Phase::Prepared)?;
    has(&decant(&cluster, "drain n2 --timeout 200ms").exits_with(7)?, "not yet safe")?;

    let mut drain = decant(&cluster, "drain n2 --json").spawn()?;
    let mut progress = BufReader::new(drain.stderr.take().context("no pipe")?).lines();
    has(&progress.next().context("no progress")??, "to go")?;
    Command::new("sh").args(["-c", &format!("kill -INT {}", drain.id())]).status()?;
    has(&drain.json(130)?.to_string(), "decant uncordon n2")?;
    has(&decant(&cluster, "status").exits_with(0)?, "1 draining")?;

    decant(&cluster, "uncordon n2").exits_with(0)?;
    cluster.unpark()?;
    retry(PATIENCE, || has(&decant(&cluster, "status").exits_with(0)?, "4 active"))?;
    players.finish_undisturbed()
}

#[test]
fn status_tells_of_an_outage_and_moves_are_refused() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let players = Crowd::start(&cluster)?;
    cluster.directory().pause_all()?;
    retry(PATIENCE, || {
        has(
            &decant(&cluster, "status").exits_with(6)?,
            "n1, n2, n3, n4: the directory is unreachable",
        )
    })?;
    let refused = decant(&cluster, "drain n2 --json").json(5)?;
    has(&refused.to_string(), "messaging goes on")?;
    decant(&cluster, "roll n2 --exec false").exits_with(6)?;
    players.finish_undisturbed()?;

    cluster.directory().resume_all()?;
    retry(PATIENCE, || decant(&cluster, "status").exits_with(0))?;
    cluster.kill("n1")?;
    decant(&cluster, "status").exits_with(3)?;
    let both = format!("{},{}", cluster.admin_address("n1"), cluster.admin_address("n2"));
    decant(&cluster, &format!("where counter/1 --admin {both}")).exits_with(0).map(drop)
}

#[test]
fn a_stranger_can_neither_look_nor_drain() -> Result<()> {
    let (cluster, folder) = (Cluster::start(plan(4))?, tempfile::tempdir()?);
    let ours = cluster.credentials();
    fs::write(folder.path().join("ca.pem"), &ours.ca)?;
    let guesses = [Credentials::generate(&[])?.admin_token, cluster.token("thief", &["*"], true)];
    for guess in &guesses {
        fs::write(folder.path().join("admin.token"), guess)?;
        for line in [
            "status",
            "drain n2",
            "uncordon n2",
            "move counter/1 n2",
            "directory recover --etcd x:1",
        ] {
            decant(&cluster, line).env("DECANT_CREDENTIALS", folder.path()).exits_with(4)?;
        }
    }
    has(&decant(&cluster, "drain n2 --no-tls").exits_with(3)?, "--no-tls")?;

    has(&decant(&cluster, "status").exits_with(0)?, "4 active")?;
    let logs: String = cluster.running().iter().map(|node| cluster.log(node)).collect();
    ensure!(guesses.iter().chain([&ours.admin_token]).all(|secret| !logs.contains(secret)));
    Ok(())
}

#[test]
fn a_development_cluster_says_that_it_keeps_one_copy() -> Result<()> {
    let cluster =
        Cluster::start(Plan { directory: DirectoryKind::Embedded, tls: false, ..plan(1) })?;
    has(&decant(&cluster, "status").exits_with(0)?, "one replica only")?;
    has(&decant(&cluster, "quarantine").exits_with(0)?, "No actor")?;
    decant(&cluster, "quarantine lift counter/1").exits_with(2).map(drop)
}
