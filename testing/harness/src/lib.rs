//! The harness on which the end-to-end tests and the lab run real clusters.
//!
//! - [`cluster`] starts the nodes of any game as processes, and kills, pauses, cuts off and drains
//!   them. [`clock`] gives all of these processes the same time.
//! - [`stage`] adds clients of the Rust library whose calls block, so that a test reads from top to
//!   bottom.
//! - [`raw`] is a client that sends exactly the frames that a test says.
//! - [`ledger`] is a game that counts numbered messages. A [`crowd`] plays it during a test, and
//!   checks afterwards that every message ran once and in order.

pub mod clock;
pub mod cluster;
pub mod crowd;
pub mod ledger;
pub mod raw;
pub mod stage;

use std::{
    io::{Write, stderr},
    thread,
    time::Duration,
};

/// How long a test waits for what should take a few seconds at most.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// Like `ensure!`, but as a value, for the end of a closure.
#[macro_export]
macro_rules! check {
    ($condition:expr, $($complaint:tt)+) => {
        if $condition { Ok(()) } else { Err(anyhow::anyhow!($($complaint)+)) }
    };
}

/// Checks again and again until the check passes, or fails with its last error after [`PATIENCE`].
pub fn eventually<T>(check: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    cluster::retry(PATIENCE, check)
}

/// Says that the calling test leaves something untested, and why.
///
/// The test runner hides what a passing test prints with `eprintln!`, so this writes past it.
pub fn say_skipped(why: &str) {
    let test = thread::current();
    let _ = writeln!(stderr(), "SKIPPED {}: {why}", test.name().unwrap_or("a test"));
}
