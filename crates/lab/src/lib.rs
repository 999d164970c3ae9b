//! The lab: real clusters on one machine, with load, faults and a checker. It sees a cluster only
//! as clients and operators do. `docs/lab.md` is the guide.
//!
//! [`cluster`] starts and breaks clusters of any game. [`run`] plays a [`workload`] on one: the
//! clients of `load` talk to the actors of `game`, `check` judges what they saw, and [`report`]
//! sums it up.

mod check;
mod clock;
pub mod cluster;
mod game;
mod load;
pub mod report;
pub mod run;
pub mod workload;

pub use game::game;
pub use load::generate;
