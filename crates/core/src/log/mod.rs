//! The turn log.

pub mod replication;
