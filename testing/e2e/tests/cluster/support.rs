//! The harness, set up for this package's game.

use anyhow::{Context, Result};
use decant::{Actor, Ref};
use decant_harness::cluster::{Disk, Plan};
pub(crate) use decant_harness::{
    crowd::Crowd,
    eventually,
    raw::RawClient,
    stage::{Line, Stage},
};

pub(crate) const NODE: &str = env!("CARGO_BIN_EXE_scenario-node");

/// This many nodes with etcd and TLS, and further settings written `KEY=VALUE`.
pub(crate) fn plan(nodes: usize, settings: &[&str]) -> Plan {
    Plan { nodes, ..Plan::new(NODE) }.with(settings)
}

/// The same with another game than the example's first version.
pub(crate) fn plan_of(game: &str, nodes: usize, settings: &[&str]) -> Plan {
    Plan { arguments: vec![game.into()], ..plan(nodes, settings) }
}

/// Drains a node and brings it back with another game.
pub(crate) fn replace(stage: &Stage, node: &str, game: &str) -> Result<()> {
    stage.drain(node)?;
    stage.switch_off(node, Disk::Kept)?;
    stage.restart_with(node, NODE, &[game])?;
    eventually(|| check!(stage.status(node)?.ready, "{node} is not ready"))
}

/// The part of all actor ids that the node owns.
pub(crate) fn share(stage: &Stage, node: &str) -> Result<f64> {
    Ok(stage.status(node)?.ranges.iter().map(|range| range.share()).sum())
}

/// Some actor of this kind that the node owns.
pub(crate) fn actor_on<A: Actor>(stage: &Stage, node: &str) -> Result<Ref<A>> {
    let is_there = |actor: &Ref<A>| stage.location(actor).is_ok_and(|at| at.node == node);
    (0..1000).map(A::at).find(is_there).with_context(|| format!("{node} has no share"))
}

pub(crate) fn wait_for_problem(stage: &Stage, words: &str) -> Result<()> {
    eventually(|| {
        let problems = stage.problems()?;
        check!(problems.iter().any(|text| text.contains(words)), "{problems:?}")
    })
}

/// Starts the node with this game, and returns what it says as it refuses.
pub(crate) fn refusal(stage: &Stage, node: &str, game: &str) -> Result<String> {
    stage.restart_with(node, NODE, &[game])?;
    eventually(|| check!(stage.check_processes().is_err(), "{node} runs on"))?;
    stage.kill(node)?;
    Ok(stage.log(node).lines().last().unwrap_or_default().into())
}
