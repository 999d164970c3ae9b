//! How many replicas a log has, where they are, and what happens when too many are lost.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant::Actor;
use decant_client::{Client, Config};
use decant_e2e::puppet::{Order, Puppet};
use decant_harness::cluster::{Cut, Disk, NetworkKind, Plan, Process, tethered};

use crate::support::{Crowd, Line, NODE, Stage, eventually, plan};

#[test]
fn a_development_node_runs_alone_and_says_that_it_keeps_one_copy() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut command = tethered(NODE);
    command.args(["--dev", "--port", "0"]).env("TMPDIR", folder.path());
    let mut node = Process(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?);
    let mut greeting = BufReader::new(node.0.stdout.take().context("no output")?).lines();
    let mut after = |label: &str| {
        let line =
            greeting.find_map(|line| Some(line.ok()?.split_once(label)?.1.trim().to_owned()));
        line.with_context(|| format!("the greeting lacks {label:?}"))
    };
    after("one replica")?;
    let config = Config::new([after("url:")?], after("token:")?);

    let tasks = tokio::runtime::Runtime::new()?;
    let client = tasks.block_on(Client::connect(config))?;
    let line = Line::join(tasks.handle(), &client, &Puppet::at(1))?;
    line.ask(Order::After(10, Order::Ask(Puppet::at(2), Order::Count.into()).into()))?;
    eventually(|| check!(line.ask(Order::Show)?.answers == 1, "no answer"))
}

#[test]
fn a_cluster_of_one_keeps_its_actors_through_a_restart() -> Result<()> {
    let stage = Stage::start(plan(1, &[]))?;
    let crowd = Crowd::start(&stage)?;
    assert_eq!(stage.overview()?.replicas, 1);
    stage.kill("n1")?;
    stage.restart("n1")?;
    stage.wait_settled()?;
    crowd.finish().map(drop)
}

#[test]
fn replicas_spread_over_zones_before_and_after_a_drain() -> Result<()> {
    let stage = Stage::start(Plan { zones: 3, ..plan(6, &[]) })?;
    let crowd = Crowd::start(&stage)?;
    let spread = || {
        let members = stage.overview()?.members;
        for writer in members.iter().filter(|member| member.shards > 0) {
            let replicas =
                members.iter().filter(|node| writer.replicas.contains(&node.identity.name));
            let zones: BTreeSet<_> = replicas.map(|replica| &replica.identity.zone).collect();
            ensure!(zones.len() == 3, "{:?} are in {zones:?}", writer.replicas);
        }
        Ok(())
    };
    eventually(spread)?;
    stage.drain("n2")?;
    stage.switch_off("n2", Disk::Empty)?;
    spread()?;
    crowd.finish_undisturbed()
}

#[test]
fn with_too_many_replicas_lost_actors_stop_and_never_restart_empty() -> Result<()> {
    let stage = Stage::start(plan(6, &[]))?;
    let puppet = Puppet::at("doomed");
    let line = stage.player("ann", &puppet)?;
    line.ask(Order::Count)?;
    let owner = stage.location(&puppet)?.node;
    let members = stage.overview()?.members;
    let member = members.iter().find(|member| member.identity.name == owner).context("no owner")?;

    // The one replica left may lack a batch that the other two committed.
    let second = member.replicas.iter().find(|replica| **replica != owner).context("no replica")?;
    let lost = [owner.clone(), second.clone()];
    stage.kill_together(&lost)?;
    for node in &lost {
        stage.set_disk(node, Disk::Empty)?;
        stage.restart(node)?;
    }

    eventually(|| {
        let problems = stage.problems()?;
        let explains = |text: &String| text.contains(&owner) && text.contains("too many replicas");
        check!(problems.iter().any(explains), "{problems:?}")
    })?;
    let answer = line.ask_within(Duration::from_secs(3), Order::Show);
    assert!(answer.is_err(), "it answered {answer:?}");
    assert!(!stage.overview()?.settled);
    Ok(())
}

#[test]
fn a_node_that_only_its_clients_can_reach_hands_them_over() -> Result<()> {
    let stage = Stage::start(Plan { network: NetworkKind::NoDoors, ..plan(4, &[]) })?;
    if stage.skips_without_root() {
        return Ok(());
    }
    let crowd = Crowd::start(&stage)?;
    let fullest = stage.statuses().into_iter().max_by_key(|status| status.connections);
    let node = fullest.context("no node answers")?.name;
    stage.cut(&node, Cut::Directory, false)?;
    stage.cut(&node, Cut::Peers, false)?;

    eventually(|| check!(stage.status(&node)?.connections == 0, "clients stay at {node}"))?;
    crowd.finish().map(drop)
}

/// The stalled node restarts itself, and its log has only its own disk and one more.
#[test]
fn one_lost_machine_and_one_stall_need_no_operator() -> Result<()> {
    let stage = Stage::start(plan(6, &[]))?;
    let puppet = Puppet::at("stalled");
    let line = stage.player("ann", &puppet)?;
    line.ask(Order::Count)?;
    let owner = stage.location(&puppet)?.node;
    let members = stage.overview()?.members;
    let member = members.iter().find(|member| member.identity.name == owner).context("no owner")?;

    stage.pause(&owner)?;
    stage.switch_off(&member.replicas[1], Disk::Empty)?;
    eventually(|| {
        let words = format!("declaring {owner} dead");
        let has_said = |node: &String| stage.log(node).contains(&words);
        check!(stage.running().iter().any(has_said), "{owner} isn't given up")
    })?;
    std::thread::sleep(Duration::from_secs(1));
    stage.resume(&owner)?;
    line.ask_within(decant_harness::PATIENCE, Order::Show).map(drop)
}

#[test]
fn one_lost_machine_and_one_kill_need_no_operator() -> Result<()> {
    let stage = Stage::start(plan(6, &[]))?;
    let puppet = Puppet::at("killed");
    let line = stage.player("ann", &puppet)?;
    line.ask(Order::Count)?;
    let owner = stage.location(&puppet)?.node;
    let members = stage.overview()?.members;
    let member = members.iter().find(|member| member.identity.name == owner).context("no owner")?;

    stage.kill(&owner)?;
    stage.switch_off(&member.replicas[1], Disk::Empty)?;
    stage.restart(&owner)?;
    line.ask_within(decant_harness::PATIENCE, Order::Show).map(drop)
}
