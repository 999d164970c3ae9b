//! One measure of how loaded the node is, and one budget for all its bulk work.
//!
//! `pressure` is how long the node's own work has lately had to wait. Deadlines on peers stretch
//! with it, and the `pace` of bulk work backs off when it rises. Their constants are all here.
//!
//! `usage` measures the CPU time and memory that actors use. `peers` has what the others use.

mod pace;
mod peers;
mod pressure;
mod profile;
mod usage;

use std::time::Duration;

pub(crate) use pace::{Pace, Urgency};
pub(crate) use peers::{Cargo, Peers};
pub(crate) use pressure::Pressure;
pub(crate) use profile::Profile;
pub(crate) use usage::{CORE, HOT, Load, LoadMessage, MOVES_ALONE, PATIENCE, Report};

/// Work may wait this much longer than usual before bulk work backs off.
const TOLERANCE: Duration = Duration::from_millis(3);
/// A slow commit says that this node is loaded only up to here. Beyond it, a replica is in trouble.
const SLOWEST_COMMIT: Duration = Duration::from_millis(50);
/// At each tick, the recorded peak wait shrinks by itself divided by this number.
const PEAK_DECAY: u32 = 32;
/// The peak rises by at most this much in a tick. One very late pass is a freeze, not an overload,
/// and must not delay the recovery of a node that dies soon after.
const PEAK_RISE: Duration = Duration::from_millis(300);
/// A deadline is longer by this many times the longest recent wait, but never over four times as
/// long.
const PEAKS_PER_DEADLINE: u32 = 5;
const MOST_STRETCH: u32 = 4;

/// Bulk work begins at the top pace halved this many times.
const FIRST_HALVINGS: u32 = 2;
/// Routine work, which nobody waits for, is limited to the top pace halved this many times.
const ROUTINE_HALVINGS: u32 = 3;
const MOST_HALVINGS: u32 = 6;
/// Whatever the pressure, copying all of a node's awake actors takes no longer than this, unless
/// many drains have spread their work over more.
const LONGEST_COPY: Duration = Duration::from_secs(12);
const LEAST_BYTES_PER_SECOND: u64 = 256 << 10;
/// How many bytes of unused budget may build up, and how far the budget may be overdrawn.
const BURST_BYTES: i64 = 128 << 10;

const _: () = {
    assert!(FIRST_HALVINGS <= ROUTINE_HALVINGS && ROUTINE_HALVINGS < MOST_HALVINGS);
    assert!(TOLERANCE.as_millis() * 4 < SLOWEST_COMMIT.as_millis(), "a slow commit must count");
    // Slow commits alone must not delay the recovery of a dead node noticeably.
    assert!(SLOWEST_COMMIT.as_millis() * PEAKS_PER_DEADLINE as u128 <= 250);
    assert!(LONGEST_COPY.as_secs() * 4 < 90, "a drain must end in time at the least pace");
};
