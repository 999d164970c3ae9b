//! `decant roll`.

use std::{fs, path::Path, process::Child, thread::sleep, time::Duration};

use anyhow::{Context, Result, ensure};
use decant::Actor;
use decant_core::api::operator::{Command as Order, Phase};
use decant_e2e::troublemaker::{Counter, Hang};
use decant_harness::{
    cluster::{Cluster, Disk, Plan, retry},
    crowd::Crowd,
};

use crate::{
    command::{Exits, PATIENCE, decant, has},
    plan,
};

/// The roll's command for a node makes a file of that name in `folder`, for the test to act on.
pub(crate) fn start(cluster: &Cluster, line: &str, folder: &Path) -> Result<Child> {
    Ok(decant(cluster, line).args(["--exec", "touch $NODE_NAME"]).current_dir(folder).spawn()?)
}

pub(crate) fn wait_for_command(folder: &Path, node: &str) -> Result<()> {
    retry(PATIENCE, || fs::remove_file(folder.join(node)).context(format!("no command for {node}")))
}

#[test]
fn every_node_is_restarted_and_no_player_notices() -> Result<()> {
    roll_five(plan(5))
}

#[test]
fn a_roll_brings_back_supervised_nodes_though_they_keep_its_cordon() -> Result<()> {
    roll_five(plan(5).with(&["supervised=true"]))
}

fn roll_five(plan: Plan) -> Result<()> {
    let (cluster, folder) = (Cluster::start(plan)?, tempfile::tempdir()?);
    let players = Crowd::start(&cluster)?;
    let roll = start(&cluster, "roll --all --batch 2 --json", folder.path())?;
    for batch in cluster.running().chunks(2) {
        for node in batch {
            wait_for_command(folder.path(), node)?;
        }
        for status in cluster.statuses() {
            let safe = status.drain.map(|drain| drain.safe);
            ensure!(
                safe == batch.contains(&status.name).then_some(true),
                "{}: {safe:?}",
                status.name
            );
        }
        batch.iter().try_for_each(|node| cluster.switch_off(node, Disk::Kept))?;
        batch.iter().try_for_each(|node| cluster.restart(node))?;
    }
    ensure!(roll.json(0)?["rolled"] == serde_json::json!(["n1", "n2", "n3", "n4", "n5"]));
    players.finish_undisturbed()
}

#[test]
fn a_roll_follows_nodes_that_come_back_at_new_addresses() -> Result<()> {
    let (cluster, folder) = (Cluster::start(plan(4))?, tempfile::tempdir()?);
    let roll = start(&cluster, "roll --all --json", folder.path())?;
    for node in cluster.running() {
        wait_for_command(folder.path(), &node)?;
        let mut address = cluster.admin_address(&node);
        address.set_port(address.port() + 100);
        cluster.kill(&node)?;
        cluster.set_own_settings(&node, &[&format!("admin.listen=\"{address}\"")])?;
        cluster.restart(&node)?;
    }
    ensure!(roll.json(0)?["rolled"] == serde_json::json!(["n1", "n2", "n3", "n4"]));
    Ok(())
}

/// The command's exit code lets the operator remove all its nodes, and not only the last to finish.
#[test]
fn a_drain_of_two_fails_if_the_first_has_come_back_by_the_time_the_second_is_safe() -> Result<()> {
    let cluster = Cluster::start(plan(5).with(&["protocol.hold_points=true"]))?;
    cluster.command("n3", Order::Park(Phase::Prepared))??;
    let drain = decant(&cluster, "drain n2 n3").spawn()?;
    retry(PATIENCE, || {
        cluster.status("n2")?.drain.filter(|it| it.safe).context("n2 is not yet safe")
    })?;
    sleep(Duration::from_secs(1));
    cluster.kill("n2")?;
    cluster.restart("n2")?;
    retry(PATIENCE, || cluster.status("n2")?.ready.then_some(()).context("n2 is not back"))?;
    cluster.command("n3", Order::Unpark)??;
    has(&drain.exits_with(1)?, "n2 was safe to switch off, but has come back")
}

#[test]
fn a_failing_command_stops_the_roll() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let mut roll = decant(&cluster, "roll n1 n2 n3 --no-restart --exec");
    let said = roll.arg("test $NODE_NAME = n1").exits_with(1)?;
    for words in ["the command for n2 ended with exit status: 1", "Done: n1.", "Not begun: n3."] {
        has(&said, words)?;
    }
    let cordoned: Vec<_> = cluster.statuses().into_iter().filter(|it| it.drain.is_some()).collect();
    ensure!(cordoned.len() == 1 && cordoned[0].name == "n2", "{cordoned:?}");
    Ok(())
}

#[test]
fn a_roll_says_why_a_node_refuses_to_start_and_forgets_that_once_it_has_joined() -> Result<()> {
    let (cluster, folder) = (Cluster::start(plan(4))?, tempfile::tempdir()?);
    let roll = start(&cluster, "roll n2 n3 --timeout 1m", folder.path())?;
    wait_for_command(folder.path(), "n2")?;
    cluster.kill("n2")?;
    cluster.set_own_settings("n2", &["protocol.replicas=1"])?;
    cluster.restart("n2")?;
    let said = roll.exits_with(1)?;
    has(&said, "n2 refuses to start: bad configuration: protocol.replicas")?;
    has(&said, "Not begun: n3.")?;

    cluster.kill("n2")?;
    cluster.set_own_settings("n2", &[])?;
    cluster.restart("n2")?;
    cluster.wait_settled()?;
    let roll = start(&cluster, "roll n2 --timeout 1m", folder.path())?;
    wait_for_command(folder.path(), "n2")?;
    cluster.kill("n2")?;
    cluster.set_own_settings("n2", &["protocol.replicas=1"])?;
    cluster.restart("n2")?;
    has(&roll.exits_with(1)?, "n2 refuses to start")
}

#[test]
fn the_death_of_a_bystander_stops_the_roll() -> Result<()> {
    let (cluster, folder) = (Cluster::start(plan(5))?, tempfile::tempdir()?);
    let roll = start(&cluster, "roll n2 n3", folder.path())?;
    wait_for_command(folder.path(), "n2")?;
    cluster.kill("n5")?;
    cluster.switch_off("n2", Disk::Kept)?;
    cluster.restart("n2")?;
    let said = roll.exits_with(6)?;
    has(&said, "decant: n5")?;
    has(&said, "Not begun: n3.")?;
    ensure!(cluster.status("n3")?.drain.is_none());
    Ok(())
}

#[test]
fn a_quarantine_is_a_problem_that_a_roll_can_be_told_to_overlook() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    // The message hangs its node, and fails once it has been quarantined.
    cluster.player("troublemaker", &Counter::at(1))?.refusal(Hang(()))?;
    cluster.wait_settled()?;
    retry(PATIENCE, || {
        let problems = decant(&cluster, "status --json").json(6)?["problems"].take();
        ensure!(problems.as_array().is_some_and(|all| all.len() == 1), "{problems}");
        has(&problems[0].to_string(), "quarantined counter/1")
    })?;

    let roll = "roll --all --no-restart --exec true";
    has(&decant(&cluster, roll).exits_with(6)?, "--despite")?;
    decant(&cluster, roll).args(["--despite", "quarantined"]).exits_with(0)?;
    decant(&cluster, "quarantine lift counter/1").exits_with(0)?;
    retry(PATIENCE, || decant(&cluster, "status").exits_with(0)).map(drop)
}

#[test]
fn a_problem_that_passes_holds_the_roll_without_stopping_it() -> Result<()> {
    let (cluster, folder) = (Cluster::start(plan(4))?, tempfile::tempdir()?);
    cluster.player("troublemaker", &Counter::at(1))?.refusal(Hang(()))?;
    retry(PATIENCE, || has(&decant(&cluster, "status").exits_with(6)?, "quarantined"))?;

    let roll = start(&cluster, "roll n1 --no-restart", folder.path())?;
    sleep(Duration::from_secs(2));
    ensure!(cluster.status("n1")?.drain.is_none() && !folder.path().join("n1").exists());
    decant(&cluster, "quarantine lift counter/1").exits_with(0)?;
    roll.exits_with(0)?;
    wait_for_command(folder.path(), "n1")
}
