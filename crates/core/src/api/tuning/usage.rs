//! Telling which actors are heavy, and placing them by what they use.

use std::time::Duration;

use super::secs;

/// Microseconds of CPU time in a second, on one core.
pub(crate) const CORE: u64 = 1_000_000;
/// An actor or a shard that takes this much CPU time is *hot*, and is placed by it.
pub(crate) const HOT: u64 = CORE / 20;
/// An actor that takes this much CPU time leaves a drained or dead node in a shard of its own, so
/// that no other actor waits while a target catches up with it.
pub(crate) const MOVES_ALONE: u64 = CORE / 4;
/// A move that evens out loads must have looked worthwhile for this long, so that a short burst
/// moves nothing.
pub(crate) const UNEVEN_FOR: Duration = secs(30);
/// After a move, the next must look worth it for this long.
pub(crate) const UNEVEN_AGAIN_FOR: Duration = secs(15);
/// After the move, the target's fullness must be at most this fraction of what the source's was.
pub(crate) const GAIN: f64 = 0.75;
/// What an awake actor counts for besides its image.
pub(crate) const SLOT_BYTES: u64 = 1 << 10;
/// Tombstones sleep while they take over one in so many of a node's places for awake actors, or for idle ones.
pub(crate) const SHARE_OF_TOMBSTONES: u64 = 8;
/// How many hot actors are remembered. Of the large ones, it is as many as fit.
pub(crate) const HEAVIEST: usize = 8;
/// An actor is *large* if this many of its size would fill the node.
pub(crate) const LARGE_PART: u64 = 100;
/// This many sweeps after a shard was opened, at least one sweep has measured all of it.
pub(crate) const SWEEPS_TO_MEASURE: u32 = 3;
/// How many of the busiest actors a status names.
pub(crate) const HOTTEST: usize = 8;
/// How many actors a node ranks by each of CPU time, wait and size.
pub const RANKED_ACTORS: usize = 10;
/// The upper bounds of the buckets that turns, waits and answers are counted in. One is a frame at 60 Hz.
pub const TIME_BOUNDS_US: [u64; 16] = [
    10, 50, 250, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000, 64_000, 125_000, 250_000, 500_000,
    1_000_000, 2_500_000, 10_000_000,
];
/// To find the players with too many sessions, a sweep first adds those of about this many players together.
pub(crate) const PLAYERS_PER_SUM: usize = 32;
