//! The harness, set up for this package's game.

use decant_harness::cluster::Plan;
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
