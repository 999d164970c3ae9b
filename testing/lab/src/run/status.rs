//! How the cluster was doing when a run went wrong, as its operator would see it.

use std::{fmt::Write, process::Command};

use anyhow::{Context, Result};
use decant_core::api::operator::NodeStatus;
use parking_lot::Mutex;

use super::{history::History, operator::Operator};
use crate::cluster::Plan;

/// The command waits 8 s for each node that is silent, so it is given only a few.
const MOST_ADDRESSES: usize = 3;

/// Keeps the status for the report, unless an earlier failure has.
pub(crate) fn note(history: &Mutex<History>, cluster: &dyn Operator, plan: &Plan) {
    if history.lock().status.is_none() {
        let status = describe(cluster, plan);
        history.lock().status.get_or_insert(status);
    }
}

fn describe(cluster: &dyn Operator, plan: &Plan) -> String {
    let (statuses, mut nodes) = (cluster.statuses(), cluster.running());
    let status_of = |node: &String| statuses.iter().find(|status| status.name == *node);
    let mut text = String::from("Each running node in its own words:\n");
    for node in &nodes {
        let _ = writeln!(text, "{node}: {}", status_of(node).map_or("no answer".into(), in_a_line));
    }
    nodes.sort_by_key(|node| status_of(node).is_none());
    let addresses =
        nodes.iter().take(MOST_ADDRESSES).map(|node| cluster.admin(node).address().to_owned());
    let printed = decant_status(cluster, plan, &addresses.collect::<Vec<_>>());
    format!("$ decant status\n{}{text}", printed.unwrap_or_else(|error| format!("{error:#}\n")))
}

fn in_a_line(NodeStatus { ready, actors, connections, backlog, moves, .. }: &NodeStatus) -> String {
    let (standing, moves) = (if *ready { "ready" } else { "not ready" }, moves.len());
    format!(
        "{standing}, {actors} actors, {connections} connections, {backlog} messages waiting, {moves} moves"
    )
}

/// Runs the `decant` command that was built beside the nodes' program.
fn decant_status(cluster: &dyn Operator, plan: &Plan, addresses: &[String]) -> Result<String> {
    let decant = plan.program.canonicalize()?.with_file_name("decant");
    let mut command = Command::new(&decant);
    command.args(["status", "--admin", &addresses.join(","), "--credentials"]);
    command.arg(cluster.credentials_dir()).args((!plan.tls).then_some("--no-tls"));
    let output = command
        .output()
        .with_context(|| format!("running {}; `make build` builds it", decant.display()))?;
    Ok(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())
}
