//! A Rust client for Decant, for players and backends.

pub mod session;
