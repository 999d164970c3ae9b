//! The table of the protocol's numbers: every timeout, period, size, count and ratio that is a choice
//! and no setting.
//!
//! Each area has a file, and each number appears there once, with its reason. A number is either
//!
//! - *variable*: a field of [`Tuning`], which the code reads from its configuration, and which the
//!   simulator draws from the range beside it; or
//! - *fixed*: a `const`, because a promise or a client counts on it, because no simulated run is
//!   large enough to reach it, or because the code that uses it has no configuration.
//!
//! No promise about answers depends on a variable number. [`Tuning::check`] says how the numbers
//! must relate, and the compiler holds the defaults to it.

pub mod actors;
pub mod backups;
pub mod calls;
pub mod credit;
pub(crate) mod detours;
pub mod directory;
pub mod doors;
pub mod drains;
pub mod effects;
pub mod fleet;
pub mod gateway;
pub mod handoff;
pub mod health;
pub mod hosts;
pub mod limits;
pub mod liveness;
pub mod log;
pub mod mail;
pub mod memory;
pub mod objects;
pub mod operator;
pub mod pace;
pub mod placement;
pub mod recovery;
mod relations;
pub mod snapshots;
mod table;
pub mod tags;
pub mod turns;
pub mod usage;
pub(crate) mod views;

use table::{areas, variable};
pub use table::{fits, ms, secs, us};

areas! {
    backups: Backups,
    credit: Credit,
    doors: Doors,
    drains: Drains,
    gateway: Gateway,
    handoff: Handoff,
    health: Health,
    hosts: Hosts,
    log: Log,
    memory: Memory,
    objects: Objects,
    operator: Operator,
    placement: Placement,
    recovery: Recovery,
    snapshots: Snapshots,
    turns: Turns,
    directory: Directory,
    fleet: Fleet,
}

const _: () = Tuning::DEFAULT.check();
