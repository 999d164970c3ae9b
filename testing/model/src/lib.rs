//! Small models of the protocol in `ARCHITECTURE.md`, checked in every reachable state.
//!
//! They judge the design, and the simulator judges the code. Each model has a `Flaw` for every
//! rule that it rests on, and the tests show that dropping the rule breaks a promise.

mod check;
pub mod founding;
pub mod front;
pub mod garbage;
pub mod groups;
pub mod handoff;
pub mod leases;
pub mod partitions;
pub mod relays;
pub mod rewinds;
pub mod sealing;
pub mod sockets;

pub use check::{Counterexample, PROGRESS, Recovers, check};
