//! The Rust, TypeScript and C# clients and a real browser, against real clusters of the arcade.

mod breaks;
mod calls;
mod csharp;
mod faults;
mod program;
mod rust_talker;
mod talk;

use decant_client::Config;
use decant_harness::cluster::{Cluster, DirectoryKind, NetworkKind, Plan};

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
