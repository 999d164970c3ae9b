//! The `decant` command, against real node processes and a real etcd, with players at play.

mod backups;
mod command;
mod daily;
mod doctor;
mod market;
mod recovery;
mod roll;
mod salvage;
mod status;

use decant_harness::cluster::Plan;

fn plan(nodes: usize) -> Plan {
    Plan { nodes, ..Plan::new(env!("CARGO_BIN_EXE_scenario-node")) }
}
