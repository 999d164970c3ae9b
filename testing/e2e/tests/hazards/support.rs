//! What these tests share.

use std::{fs, path::PathBuf, process::Command};

use anyhow::{Context, Result, bail, ensure};
use decant::{Actor, Code, Ref};
use decant_client::Error;
use decant_core::api::operator;
use decant_e2e::hazards::guild::{Member, Prompt};
use decant_harness::{
    check,
    cluster::{Cluster, Plan},
    eventually,
    stage::Stage,
};

use crate::command::{self, Exits};

pub(crate) const NODE: &str = env!("CARGO_BIN_EXE_scenario-node");

/// This many nodes of version 1 of the game.
pub(crate) fn plan(nodes: usize) -> Plan {
    Plan { nodes, arguments: vec!["hazards-1".into()], ..Plan::new(NODE) }
}

pub(crate) fn start(nodes: usize) -> Result<Stage> {
    Stage::start(plan(nodes))
}

/// Actors of this kind that the node owns, whether or not they have started.
pub(crate) fn actors_on<A: Actor>(
    cluster: &Cluster,
    node: &str,
    count: usize,
) -> Result<Vec<Ref<A>>> {
    let actors: Vec<_> = (1000..2000).map(A::at).collect();
    let addresses: Vec<_> = actors.iter().map(|actor| actor.address().clone()).collect();
    let placed = actors.into_iter().zip(cluster.locate(&addresses)?);
    let found = placed.filter(|(_, place)| place.node == node).map(|(actor, _)| actor);
    let found: Vec<_> = found.take(count).collect();
    ensure!(found.len() == count, "{node} has too small a share");
    Ok(found)
}

pub(crate) fn actor_on<A: Actor>(cluster: &Cluster, node: &str) -> Result<Ref<A>> {
    Ok(actors_on(cluster, node, 1)?.remove(0))
}

/// The other nodes that keep a replica of this node's log.
pub(crate) fn replicas_of(cluster: &Cluster, node: &str) -> Result<Vec<String>> {
    let member = cluster.overview()?.members.into_iter().find(|it| it.identity.name == node);
    Ok(member.context("it is not a member")?.replicas.into_iter().filter(|it| it != node).collect())
}

/// Fails if the running nodes have restarted more often than this, and quotes their reasons.
pub(crate) fn check_restarts(cluster: &Cluster, allowed: usize) -> Result<()> {
    cluster.check_processes()?;
    let logs: Vec<_> = cluster.running().iter().map(|node| cluster.log(node)).collect();
    let lines = || logs.iter().flat_map(|log| log.lines());
    let starts = lines().filter(|line| line.contains(" started ") && line.contains("game_version"));
    let restarts = starts.count() - logs.len();
    let reasons: Vec<_> = lines().filter(|line| line.contains("restarting, because")).collect();
    check!(restarts <= allowed, "nodes restarted {restarts} times, not {allowed}: {reasons:#?}")
}

/// Runs one step of a test. If nodes restarted meanwhile, that is the error, whatever else failed.
pub(crate) fn without_restarts<T>(
    cluster: &Cluster,
    step: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let outcome = step();
    check_restarts(cluster, 0)?;
    outcome
}

/// Like [`Cluster::drain`], with the patience of a test. It gives up as soon as a node restarts.
pub(crate) fn drain(cluster: &Cluster, node: &str) -> Result<()> {
    cluster.command(node, operator::Command::Drain)??;
    eventually(|| {
        if let restarted @ Err(_) = check_restarts(cluster, 0) {
            return Ok(restarted);
        }
        match cluster.status(node)?.drain {
            Some(drain) if drain.safe => Ok(Ok(())),
            drain => bail!("the drain of {node} doesn't end: {drain:?}"),
        }
    })?
}

/// The `decant` command, which may ask any node that is well.
pub(crate) fn decant(cluster: &Cluster, line: &str) -> Command {
    let nodes = cluster.unharmed();
    let admins: Vec<_> = nodes.iter().map(|node| cluster.admin_address(node).to_string()).collect();
    let mut command = command::decant(cluster, line);
    command.env("DECANT_ADMIN", admins.join(","));
    command
}

/// Passes if `decant status` fails, and one of its problems names this actor.
pub(crate) fn status_names<A>(cluster: &Cluster, actor: &Ref<A>) -> Result<()> {
    let problems = decant(cluster, "status --json").json(6)?["problems"].to_string();
    command::has(&problems, &actor.address().to_string())
}

pub(crate) fn await_no_problems(cluster: &Cluster) -> Result<()> {
    eventually(|| decant(cluster, "status").exits_with(0)).map(drop)
}

/// While this file exists, a member that [`halt`] has halted can't be loaded.
pub(crate) fn curse_of(cluster: &Cluster, member: &Ref<Member>) -> PathBuf {
    cluster.credentials_dir().with_file_name(format!("curse-{}", member.key()))
}

/// Halts the member by a load that fails.
pub(crate) fn halt(cluster: &Cluster, member: &Ref<Member>) -> Result<()> {
    let line = cluster.backend(member)?;
    line.ask(Prompt::CurseWhile(curse_of(cluster, member)))?;
    fs::write(curse_of(cluster, member), "")?;
    line.refusal(Prompt::Unload)?;
    match line.ask(Prompt::Show).err().context("it hasn't halted")?.downcast()? {
        Error::Failed { why, .. } | Error::Closed(why) if why.code == Code::Halted => Ok(()),
        other => Err(other.into()),
    }
}
