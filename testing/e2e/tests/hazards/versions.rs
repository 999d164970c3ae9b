//! Version 2 raises a price. What players paid under version 1 must stay as it was.

use std::{process::Command, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use decant::{Actor, Ref};
use decant_e2e::hazards::board::{Board, ENTRY_BYTES, Enrol};
use decant_e2e::hazards::purse::{NEW_PRICE, OLD_PRICE, Purse, Spent, Tip, Use};
use decant_harness::{
    check,
    cluster::{Cluster, Disk, Plan, retry},
    crowd::Crowd,
    eventually,
    stage::{Line, Stage},
};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    command::{Exits, has},
    support::{NODE, actor_on, actors_on, await_no_problems, decant, plan, start, status_names},
};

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

fn shop<const R: bool>(cluster: &Cluster, purse: &Ref<Purse<R>>) -> Result<Line> {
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

fn saved_purses_outlive_their_version(
    before_the_crash: impl Fn(&Line) -> Result<()>,
) -> Result<()> {
    let stage = nearly_upgraded()?;
    let crowd = Crowd::start(&stage)?;
    let purses = actors_on::<Purse<false>>(&stage, "n4", 10)?;
    let lines = purses.iter().map(|purse| shop(&stage, purse)).collect::<Result<Vec<_>>>()?;
    lines.iter().try_for_each(before_the_crash)?;

    stage.kill("n4")?;
    lines.iter().try_for_each(check_upgraded).with_context(|| format!("{:?}", stage.problems()))?;
    await_no_problems(&stage)?;
    crowd.finish().map(drop)
}

#[test]
fn saved_actors_keep_their_state_when_the_last_node_of_a_version_crashes() -> Result<()> {
    saved_purses_outlive_their_version(|_| Ok(()))
}

#[test]
fn saved_actors_do_not_wait_though_the_new_version_would_have_answered_otherwise() -> Result<()> {
    saved_purses_outlive_their_version(|line| line.ask(Spent).map(drop))
}

#[test]
fn a_replayed_actor_goes_on_when_the_last_node_of_its_version_crashes() -> Result<()> {
    let stage = nearly_upgraded()?;
    let purse = actor_on::<Purse<true>>(&stage, "n4")?;
    let line = shop(&stage, &purse)?;
    line.ask(Use::KeepBusy)?;
    line.ask(Use::Tick)?;

    stage.kill("n4")?;
    check_upgraded(&line)?;
    await_no_problems(&stage)
}

/// Crashes the last two nodes of version 1 at once, under a busy replayed purse, and checks that this
/// purse, and no other actor, waits.
fn strand_a_replayed_purse(stage: &Stage) -> Result<Ref<Purse<true>>> {
    strand_after(stage, |line| {
        [Use::KeepBusy, Use::Tick].into_iter().try_for_each(|it| line.ask(it))
    })
}

fn strand_after(stage: &Stage, last_turns: fn(&Line) -> Result<()>) -> Result<Ref<Purse<true>>> {
    let mut purses = actors_on::<Purse<true>>(stage, "n4", 21)?;
    let purse = purses.remove(0);
    let crowd = Crowd::start(stage)?;
    let line = shop(stage, &purse)?;
    last_turns(&line)?;

    stage.kill_pair(["n1", "n4"])?;
    let read = || line.ask_within(Duration::from_secs(1), Spent).ok();
    let answer = eventually(|| match read() {
        None => status_names(stage, &purse).map(|()| read()),
        answer => Ok(answer),
    })?;
    if let Some(spent) = answer {
        bail!("version 2 replayed turns of version 1: {PAID} coins were paid, and it says {spent}");
    }
    stage.restart_with("n1", NODE, &["hazards-2"])?;
    stage.wait_settled()?;
    has(&decant(stage, "actor list").exits_with(0)?, &purse.address().to_string())?;

    // Actors that have no such turns run, though they are of the same kind and the same shards.
    for neighbour in &purses {
        assert_eq!(stage.backend(neighbour)?.ask(Spent)?, 0);
    }
    crowd.finish()?;
    Ok(purse)
}

#[test]
fn a_replayed_actor_alone_waits_for_its_version_and_goes_on_when_that_is_started() -> Result<()> {
    let stage = half_upgraded()?;
    let purse = strand_a_replayed_purse(&stage)?;

    stage.restart("n4")?;
    assert_eq!(eventually(|| stage.backend(&purse)?.ask(Spent))?, PAID);
    await_no_problems(&stage)
}

#[test]
fn an_operator_can_accept_that_the_new_version_replays_the_turns_of_the_old() -> Result<()> {
    let stage = half_upgraded()?;
    let purse = strand_a_replayed_purse(&stage)?;

    decant(&stage, "actor accept-replay --version 1").exits_with(0)?;
    let spent = eventually(|| stage.backend(&purse)?.ask(Spent))?;
    // A snapshot may hold some of the purchases. Each of the others is replayed once.
    let mut possible = (0..=PURCHASES).map(|replayed| PAID + replayed * (NEW_PRICE - OLD_PRICE));
    assert!(possible.any(|sum| sum == spent), "{PURCHASES} purchases can't cost {spent}");
    await_no_problems(&stage)
}

fn waits_on_though_a_replay_is_accepted(
    last_turns: fn(&Line) -> Result<()>,
    paid: u64,
) -> Result<()> {
    let stage = half_upgraded()?;
    let purse = strand_after(&stage, last_turns)?;

    has(&decant(&stage, "actor accept-replay --version 1").exits_with(5)?, "waits for version 1")?;
    stage.restart("n4")?;
    assert_eq!(eventually(|| stage.backend(&purse)?.ask(Spent))?, paid);
    Ok(())
}

#[test]
fn an_actor_waits_on_for_its_version_if_the_new_one_panics_in_an_accepted_replay() -> Result<()> {
    let rattle =
        |line: &Line| [Use::KeepRattling, Use::Rattle].into_iter().try_for_each(|it| line.ask(it));
    waits_on_though_a_replay_is_accepted(rattle, PAID)
}

#[test]
fn so_it_does_if_the_new_one_would_leave_out_a_message_that_is_no_longer_public() -> Result<()> {
    waits_on_though_a_replay_is_accepted(|line| line.ask(Tip), PAID + OLD_PRICE)
}

/// The release has the same types and the same version, so only its program tells it apart.
#[test]
fn a_program_that_was_built_anew_replays_no_turn_of_the_old_one() -> Result<()> {
    let stage = start(4)?;
    let rebuilt = tempfile::tempdir()?;
    let program = rebuilt.path().join("scenario-node");
    // Another process writes it, since no program can be run while a child of this one has it open.
    let copy = r#"cp "$0" "$1" && echo anew >> "$1""#;
    ensure!(Command::new("sh").args(["-c", copy, NODE]).arg(&program).status()?.success());
    let purse = actor_on::<Purse<true>>(&stage, "n4")?;
    shop(&stage, &purse)?.ask(Use::KeepBusy)?;

    let nodes = stage.running();
    nodes.iter().try_for_each(|node| stage.kill(node))?;
    nodes.iter().try_for_each(|node| stage.restart_with(node, &program, &["hazards-1"]))?;
    eventually(|| status_names(&stage, &purse))?;

    decant(&stage, "actor accept-replay --version 1").exits_with(0)?;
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
    nodes.iter().try_for_each(|node| cluster.terminate(node).map(drop))
}

#[test]
fn after_a_clean_stop_of_every_node_the_next_version_starts_with_nothing_changed_or_waiting()
-> Result<()> {
    let stage = start(4)?;
    let (nodes, saved) = (stage.running(), (0..10).map(Purse::<false>::at));
    let replayed = nodes.iter().map(|node| actor_on::<Purse<true>>(&stage, node));
    let replayed = replayed.collect::<Result<Vec<_>>>()?;
    saved.clone().try_for_each(|purse| shop(&stage, &purse).map(drop))?;
    replayed.iter().try_for_each(|purse| shop(&stage, purse)?.ask(Use::KeepBusy))?;

    stop_every_node(&stage)?;
    nodes.iter().try_for_each(|node| stage.restart_with(node, NODE, &["hazards-2"]))?;
    stage.wait_settled()?;

    saved.clone().try_for_each(|purse| check_upgraded(&stage.backend(&purse)?))?;
    replayed.iter().try_for_each(|purse| check_upgraded(&stage.backend(purse)?))?;
    await_no_problems(&stage)
}

/// Its export is far larger than any chunk, and in a debug build takes over a second.
#[test]
fn a_replayed_leaderboard_of_40_mb_drains_to_the_next_version() -> Result<()> {
    let stage = nearly_upgraded()?;
    let board = actor_on::<Board<true>>(&stage, "n4")?;
    let line = stage.player("ann", &board)?;
    let before = line.ask(Enrol(40_000_000 / ENTRY_BYTES))?;

    eventually(|| stage.drain("n4"))?;
    stage.switch_off("n4", Disk::Empty)?;
    assert_eq!(line.ask(Enrol(0))?, before);
    await_no_problems(&stage)
}
