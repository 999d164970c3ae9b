//! The harness on which the end-to-end tests and the lab run real clusters.
//!
//! [`cluster`] starts the nodes of any game as processes, and kills, pauses, cuts off and drains
//! them. [`clock`] gives all of these processes the same time.

pub mod clock;
pub mod cluster;
