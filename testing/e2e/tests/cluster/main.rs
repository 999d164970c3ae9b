//! What a game and its clients see of a real cluster, with a process for each node.
//!
//! Nearly every test runs beside a [`support::Crowd`], whose every message is checked.

/// Like `ensure!`, but as a value, for the end of a closure.
macro_rules! check {
    ($condition:expr, $($complaint:tt)+) => {
        if $condition { Ok(()) } else { Err(anyhow::anyhow!($($complaint)+)) }
    };
}

mod bad_input;
mod balancing;
mod copies;
mod drains;
mod lifetimes;
mod support;
mod upgrades;
