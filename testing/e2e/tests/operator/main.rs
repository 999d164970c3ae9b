//! The `decant` command, against real node processes and a real etcd, with players at play.

mod actors;
mod arena;
mod backups;
#[path = "../../../../crates/admin/tests/admin/browser.rs"]
#[allow(dead_code, reason = "the dashboard's own tests use the rest")]
mod browser;
mod calls;
mod command;
mod daily;
mod data;
mod deletion;
mod doctor;
mod erasure;
mod groups;
mod heroes;
mod market;
mod old_data;
mod old_directories;
mod orders;
mod own_upgrades;
mod parked;
mod recovery;
mod roll;
mod salvage;
mod shapes;
mod status;
mod storage;
mod tags;
mod timers;
mod traces;
mod turns;

use decant_harness::cluster::Plan;

/// Actors sleep, and the object store is tidied, within a second or so.
const HASTE: [&str; 3] = [
    "protocol.sleep_after_ms=300",
    "protocol.checkpoint_interval_ms=200",
    "protocol.garbage_interval_ms=300",
];

fn plan(nodes: usize) -> Plan {
    Plan { nodes, ..Plan::new(env!("CARGO_BIN_EXE_scenario-node")) }
}
