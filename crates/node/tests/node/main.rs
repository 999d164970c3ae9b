//! Real processes of a small game, seen from the outside.

mod access;
mod bad_input;
mod configuration;
mod development;
mod doors;
mod extremes;
mod links;
mod player;
mod stopping;
mod stuck_turns;

use std::{
    thread,
    time::{Duration, Instant},
};

use decant_harness::cluster::{self, Cluster, DirectoryKind, NetworkKind, Plan};

const GAME: &str = env!("CARGO_BIN_EXE_decant-troublemaker");
/// For what must happen. How soon it does is for the benchmarks.
const PATIENCE: Duration = Duration::from_secs(30);

fn start(nodes: usize, settings: &[&str]) -> Cluster {
    start_on(NetworkKind::Loopback, nodes, settings)
}

fn start_on(network: NetworkKind, nodes: usize, settings: &[&str]) -> Cluster {
    let directory = DirectoryKind::Embedded;
    let mut plan = Plan { nodes, directory, network, ..Plan::new(GAME) };
    for setting in settings {
        cluster::set(&mut plan.settings, setting).unwrap();
    }
    Cluster::start(plan).unwrap()
}

#[track_caller]
fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// The address of some actor that this node owns.
fn actor_on(cluster: &Cluster, node: &str) -> String {
    let actors: Vec<_> = (0..200).map(|key| format!("counter/{key}").parse().unwrap()).collect();
    let found = cluster.locate(&actors).unwrap().into_iter().find(|place| place.node == node);
    found.expect("the node has a share").actor.to_string()
}
