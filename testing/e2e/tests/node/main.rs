//! A node's process, seen from the outside by raw clients of the troublemaker's counters.

mod access;
mod bad_input;
mod configuration;
mod development;
mod doors;
mod extremes;
mod links;
mod stopping;
mod stuck_turns;

use anyhow::Context;
use decant_harness::cluster::{Cluster, DirectoryKind, NetworkKind, Plan};

const GAME: &str = env!("CARGO_BIN_EXE_scenario-node");

fn start(nodes: usize, settings: &[&str]) -> Cluster {
    start_on(NetworkKind::Loopback, nodes, settings)
}

fn start_on(network: NetworkKind, nodes: usize, settings: &[&str]) -> Cluster {
    let directory = DirectoryKind::Embedded;
    Cluster::start(Plan { nodes, directory, network, ..Plan::new(GAME) }.with(settings)).unwrap()
}

#[track_caller]
fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    decant_harness::eventually(|| look().with_context(|| format!("waited in vain until {what}")))
        .unwrap()
}

/// The address of some actor that this node owns.
fn actor_on(cluster: &Cluster, node: &str) -> String {
    let actors: Vec<_> = (0..200).map(|key| format!("counter/{key}").parse().unwrap()).collect();
    let found = cluster.locate(&actors).unwrap().into_iter().find(|place| place.node == node);
    found.expect("the node has a share").actor.to_string()
}
