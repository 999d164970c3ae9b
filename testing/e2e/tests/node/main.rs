//! A node's process, seen from the outside by raw clients of the troublemaker's counters.

mod access;
mod bad_input;
mod chart;
mod configuration;
mod costs;
mod development;
mod doors;
mod extremes;
mod full_nodes;
mod links;
mod membership;
mod snapshots;
mod stopping;
mod stuck_turns;

use std::{fs, path::PathBuf};

use anyhow::Context;
use decant_harness::cluster::{Cluster, DirectoryKind, NetworkKind, Plan, Process, set, tethered};

const GAME: &str = env!("CARGO_BIN_EXE_scenario-node");

fn start(nodes: usize, settings: &[&str]) -> Cluster {
    start_on(NetworkKind::Loopback, nodes, settings)
}

fn start_on(network: NetworkKind, nodes: usize, settings: &[&str]) -> Cluster {
    let directory = DirectoryKind::Embedded;
    Cluster::start(Plan { nodes, directory, network, ..Plan::new(GAME) }.with(settings)).unwrap()
}

/// Runs a machine of its own with the configuration of `node`, changed by `settings`.
fn start_changed(cluster: &Cluster, node: &str, settings: &[&str]) -> Changed {
    let folder = cluster.data_dir(node).with_file_name("");
    let text = fs::read_to_string(folder.join(format!("{node}.toml"))).unwrap();
    let mut table = text.parse().unwrap();
    let file = folder.join(format!("changed-{:x}", fastrand::u64(..)));
    let own = ["peers", "clients", "admin"].map(|port| format!("{port}.listen=127.0.0.1:0"));
    let own = own.into_iter().chain([format!("data_dir={}", file.display())]);
    for setting in own.chain(settings.iter().map(ToString::to_string)) {
        set(&mut table, &setting).unwrap();
    }
    let (configuration, log) = (file.with_extension("toml"), file.with_extension("log"));
    fs::write(&configuration, table.to_string()).unwrap();
    let mut command = tethered(GAME);
    command.arg("--config").arg(configuration).stderr(fs::File::create(&log).unwrap());
    Changed { process: cluster.spawn(command).unwrap(), log }
}

struct Changed {
    process: Process,
    log: PathBuf,
}

impl Changed {
    /// Waits for it to exit with this code, and returns its last words.
    #[track_caller]
    fn refusal(mut self, code: i32) -> String {
        let status = eventually("it refuses to start", || self.process.0.try_wait().unwrap());
        let log = fs::read_to_string(&self.log).unwrap();
        assert_eq!(status.code(), Some(code), "{log}");
        log.lines().last().unwrap_or_default().into()
    }
}

#[track_caller]
fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    decant_harness::eventually(|| look().with_context(|| format!("waited in vain until {what}")))
        .unwrap()
}

/// The address of some actor that this node owns.
fn actor_on(cluster: &Cluster, node: &str) -> String {
    actor_named_on(cluster, "", node)
}

/// The same, with a key that begins with `prefix`.
fn actor_named_on(cluster: &Cluster, prefix: &str, node: &str) -> String {
    let actors: Vec<_> =
        (0..200).map(|key| format!("counter/{prefix}{key}").parse().unwrap()).collect();
    let found = cluster.locate(&actors).unwrap().into_iter().find(|place| place.node == node);
    found.expect("the node has a share").actor.to_string()
}
