//! One measure of how loaded the node is, and one budget for all its bulk work.
//!
//! `pressure` is how long the node's own work has lately had to wait. Deadlines on peers stretch
//! with it, and the `pace` of bulk work backs off when it rises, as far as a drain's `deadline` allows. Their constants are all here.
//!
//! `usage` measures the CPU time and memory that actors use. `peers` has what the others use.
//! `vitals` measures how quick the machine is.

mod deadline;
mod pace;
mod peers;
mod pressure;
mod profile;
mod usage;
mod vitals;

use std::time::Duration;

pub(crate) use deadline::Deadline;
pub(crate) use pace::{Holdings, Pace, Urgency, Work};
pub(crate) use peers::{Cargo, Peers};
pub(crate) use pressure::Pressure;
pub(crate) use profile::Profile;
pub(crate) use usage::{CORE, HOT, Load, LoadMessage, MOVES_ALONE, PATIENCE, Report};
pub(crate) use vitals::{Mean, Meter, Vitals};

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
/// Whatever the pressure, copying all of a node's awake actors takes no longer than this, unless a
/// deadline says how long it may take.
const LONGEST_COPY: Duration = Duration::from_secs(12);
/// At the top pace, a drain begins its moves over this time.
const QUICKEST_DRAIN: Duration = Duration::from_secs(1);
/// A node counts as having this share at least, since that of a single actor's shard is next to none.
const LEAST_SHARE: f64 = 1e-6;
const LEAST_BYTES_PER_SECOND: f64 = 256.0 * 1024.0;
/// How many bytes of unused budget may build up, and half of how far the budget may be overdrawn.
const BURST_BYTES: f64 = 128.0 * 1024.0;

const _: () = {
    assert!(FIRST_HALVINGS <= ROUTINE_HALVINGS && ROUTINE_HALVINGS < MOST_HALVINGS);
    assert!(TOLERANCE.as_millis() * 4 < SLOWEST_COMMIT.as_millis(), "a slow commit must count");
    // Slow commits alone must not delay the recovery of a dead node noticeably.
    assert!(SLOWEST_COMMIT.as_millis() * PEAKS_PER_DEADLINE as u128 <= 250);
};
