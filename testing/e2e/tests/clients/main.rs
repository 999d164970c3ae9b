//! The Rust, TypeScript, C# and C++ clients and a real browser, against real clusters of the arcade.

mod balancer;
mod breaks;
mod calls;
mod cpp;
mod csharp;
mod faults;
mod lives;
mod pieces;
mod program;
mod rewinds;
mod rust_talker;
mod silence;
mod slow_links;
mod starved;
mod talk;
mod views;
mod watchers;

use std::process::Command;

use decant_client::Config;
use decant_harness::cluster::{Cluster, DirectoryKind, NetworkKind, Plan};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Builds the TypeScript and C# clients if they are out of date. The lock keeps tests in other
/// processes from doing so at the same time.
fn build_clients() {
    let mut make = Command::new("flock");
    let built = make.args(["clients", "make", "--silent", "clients"]).current_dir(ROOT).status();
    assert!(
        built.is_ok_and(|status| status.success()),
        "`make clients` failed; run `make test-tools`"
    );
}

fn plan() -> Plan {
    Plan::new(env!("CARGO_BIN_EXE_scenario-node"))
}

fn one_node() -> anyhow::Result<Cluster> {
    let (directory, network) = (DirectoryKind::Embedded, NetworkKind::Loopback);
    Cluster::start(Plan { nodes: 1, directory, network, ..plan() })
}

fn config(cluster: &Cluster, token: String) -> Config {
    Config::new(cluster.doors(), token).trust(&cluster.credentials().ca).unwrap()
}
