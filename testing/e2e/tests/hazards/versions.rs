//! Version 2 raises a price. What players paid under version 1 must stay as it was.

use std::{process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use decant::{Actor, List, Ref};
use decant_e2e::hazards::board::{Board, ENTRY_BYTES, Enrol, Entry};
use decant_e2e::hazards::purse::{NEW_PRICE, OLD_PRICE, Purse, Spent, Use};
use decant_harness::{
    check,
    cluster::{Cluster, Disk, Plan, retry},
    crowd::Crowd,
    eventually,
    stage::{Line, Stage},
};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{NODE, actor_on, actors_on, await_no_problems, plan, start};

const PURCHASES: u64 = 3;
const PAID: u64 = PURCHASES * OLD_PRICE;

/// A cluster in which only `n4` still runs version 1.
fn nearly_upgraded() -> Result<Stage> {
    upgraded(start(4)?, &["n1", "n2", "n3"])
}

/// One in which `n1` does too, and shares its zone.
fn half_upgraded() -> Result<Stage> {
    upgraded(Stage::start(Plan { zones: 3, ..plan(4) })?, &["n2", "n3"])
}

fn upgraded(stage: Stage, nodes: &[&str]) -> Result<Stage> {
    for node in nodes {
        // It is refused until the node has seen the one before it return.
        eventually(|| stage.drain(node))?;
        stage.switch_off(node, Disk::Kept)?;
        stage.restart_with(node, NODE, &["hazards-2"])?;
        eventually(|| check!(stage.status(node)?.ready, "{node} is not ready"))?;
    }
    stage.wait_settled()?;
    Ok(stage)
}

fn shop(cluster: &Cluster, purse: &Ref<Purse>) -> Result<Line> {
    let line = cluster.player(purse.key(), purse)?;
    (0..PURCHASES).try_for_each(|_| line.ask(Use::Buy))?;
    Ok(line)
}

/// Checks that the old purchases kept their price, and that version 2 runs the purse now.
fn check_upgraded(line: &Line) -> Result<()> {
    let spent = line.ask_within(Duration::from_secs(15), Spent)?;
    ensure!(spent == PAID, "a player who had paid {PAID} coins has now paid {spent}");
    line.ask(Use::Buy)?;
    assert_eq!(line.ask(Spent)?, PAID + NEW_PRICE);
    Ok(())
}

fn purses_outlive_their_version(before_the_crash: impl Fn(&Line) -> Result<()>) -> Result<()> {
    let stage = nearly_upgraded()?;
    let crowd = Crowd::start(&stage)?;
    let purses = actors_on::<Purse>(&stage, "n4", 10)?;
    let lines = purses.iter().map(|purse| shop(&stage, purse)).collect::<Result<Vec<_>>>()?;
    lines.iter().try_for_each(before_the_crash)?;

    stage.kill("n4")?;
    lines.iter().try_for_each(check_upgraded).with_context(|| format!("{:?}", stage.problems()))?;
    await_no_problems(&stage)?;
    crowd.finish().map(drop)
}

#[test]
fn actors_keep_their_state_when_the_last_node_of_a_version_crashes() -> Result<()> {
    purses_outlive_their_version(|_| Ok(()))
}

#[test]
fn actors_do_not_wait_though_the_new_version_would_have_answered_otherwise() -> Result<()> {
    purses_outlive_their_version(|line| line.ask(Spent).map(drop))
}

#[test]
fn a_busy_actor_goes_on_when_the_last_node_of_its_version_crashes() -> Result<()> {
    let stage = nearly_upgraded()?;
    let purse = actor_on::<Purse>(&stage, "n4")?;
    let line = shop(&stage, &purse)?;
    line.ask(Use::KeepBusy)?;
    line.ask(Use::Tick)?;

    stage.kill("n4")?;
    check_upgraded(&line)?;
    await_no_problems(&stage)
}

#[test]
fn a_busy_actor_goes_on_when_the_last_two_nodes_of_its_version_crash_at_once() -> Result<()> {
    let stage = half_upgraded()?;
    let crowd = Crowd::start(&stage)?;
    let line = shop(&stage, &actor_on(&stage, "n4")?)?;
    line.ask(Use::KeepBusy)?;
    line.ask(Use::Tick)?;

    stage.kill_pair(["n1", "n4"])?;
    check_upgraded(&line)?;
    stage.restart_with("n1", NODE, &["hazards-2"])?;
    stage.wait_settled()?;
    await_no_problems(&stage)?;
    crowd.finish().map(drop)
}

/// The release has the same types and the same version, so only its program tells it apart.
#[test]
fn a_program_that_was_built_anew_goes_on_after_a_crash_of_the_old_one() -> Result<()> {
    let stage = start(4)?;
    let rebuilt = tempfile::tempdir()?;
    let program = rebuilt.path().join("scenario-node");
    // Another process writes it, since no program can be run while a child of this one has it open.
    let copy = r#"cp "$0" "$1" && echo anew >> "$1""#;
    ensure!(Command::new("sh").args(["-c", copy, NODE]).arg(&program).status()?.success());
    let purse = actor_on::<Purse>(&stage, "n4")?;
    shop(&stage, &purse)?.ask(Use::KeepBusy)?;

    let nodes = stage.running();
    nodes.iter().try_for_each(|node| stage.kill(node))?;
    nodes.iter().try_for_each(|node| stage.restart_with(node, &program, &["hazards-1"]))?;
    assert_eq!(eventually(|| stage.backend(&purse)?.ask(Spent))?, PAID);
    await_no_problems(&stage)
}

/// Sends every node SIGTERM at once. The last ones can't drain, so they get a second one.
fn stop_every_node(cluster: &Cluster) -> Result<()> {
    let nodes = cluster.running();
    for node in &nodes {
        let pid = Pid::from_raw(cluster.pid(node)? as i32).context("no process id")?;
        kill_process(pid, Signal::TERM)?;
    }
    // This waits for up to three seconds, or until the first node has exited.
    let _ = retry(Duration::from_secs(3), || cluster.check_processes().err().context("all run"));
    nodes.iter().try_for_each(|node| cluster.terminate_keeping_disk(node).map(drop))
}

#[test]
fn after_a_clean_stop_of_every_node_the_next_version_starts_with_nothing_changed_or_waiting()
-> Result<()> {
    let stage = start(4)?;
    let (nodes, idle) = (stage.running(), (0..10).map(<Purse>::at));
    let busy = nodes.iter().map(|node| actor_on::<Purse>(&stage, node));
    let busy = busy.collect::<Result<Vec<_>>>()?;
    idle.clone().try_for_each(|purse| shop(&stage, &purse).map(drop))?;
    busy.iter().try_for_each(|purse| shop(&stage, purse)?.ask(Use::KeepBusy))?;

    stop_every_node(&stage)?;
    nodes.iter().try_for_each(|node| stage.restart_with(node, NODE, &["hazards-2"]))?;
    stage.wait_settled()?;

    idle.clone().try_for_each(|purse| check_upgraded(&stage.backend(&purse)?))?;
    busy.iter().try_for_each(|purse| check_upgraded(&stage.backend(purse)?))?;
    await_no_problems(&stage)
}

#[test]
fn a_leaderboard_of_40_mb_drains_to_the_next_version() -> Result<()> {
    let stage = nearly_upgraded()?;
    let board = actor_on::<Board<List<Entry>>>(&stage, "n4")?;
    let line = stage.player("ann", &board)?;
    let before = line.ask(Enrol(40_000_000 / ENTRY_BYTES))?;

    eventually(|| stage.drain("n4"))?;
    stage.switch_off("n4", Disk::Empty)?;
    assert_eq!(line.ask(Enrol(0))?, before);
    await_no_problems(&stage)
}
