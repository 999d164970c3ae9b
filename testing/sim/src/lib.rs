//! Runs the production protocol and the production client in a simulated world.
//!
//! A seed picks a [`Plan`]: the cluster, its settings, and the faults. The run has a storm, with
//! players playing throughout; then everything heals, the cluster must come to rest, and all that
//! was seen is checked against the promises. A seed and a commit replay a run exactly.
//!
//! `world` plays the driver, `players` the clients, and `check` the judge, which knows only what
//! the `game`'s handlers and the clients saw.

mod agenda;
mod backups;
mod check;
mod faults;
mod forwarders;
mod game;
mod lasting;
mod operator;
mod parked;
mod plan;
mod players;
mod pools;
mod queries;
mod release;
mod report;
mod scale;
#[cfg(test)]
mod scenes;
mod sight;
mod state;
mod story;
mod upgrade;
mod world;

pub use check::{Promise, Violation};
pub use faults::Fault;
pub use game::RealTime;
pub use plan::Plan;
pub use pools::Pools;
pub use report::{Failure, Totals, run, sweep};
pub use scale::scale;
pub use world::Trace;
