//! Decant's protocol, as state machines with no IO, clock or randomness of their own.

pub mod api;
pub mod ids;
pub mod log;
pub mod time;
