//! Finding an actor, and sending again what it has not acknowledged.

use std::time::Duration;

use super::liveness::TICK;

/// What keeping a message costs beyond its own bytes, roughly.
pub(crate) const OVERHEAD_BYTES: usize = 96;
/// The silence after which a sender first sends again, unless its node is late. It then doubles.
pub const TICKS_TO_RESEND: u32 = 5;
/// The longest that it gets.
pub(crate) const MOST_TICKS_TO_RESEND: u32 = 40;
/// The same as a time. By then an actor has heard from a client's new node, and from any sender that
/// it has called back.
pub(crate) const LONGEST_RESEND: Duration = TICK.saturating_mul(MOST_TICKS_TO_RESEND);
/// How many of a node's senders may resend in a tick, on average. A late node lets fewer.
pub(crate) const RESENDS_PER_TICK: u32 = 16;
/// At how many of its actors' streams of letters a host looks in a tick. If more wait, they take turns.
pub(crate) const LOOKS_PER_TICK: usize = 1024;
/// What a node may use to remember the senders that it has turned away for one reason, where memory is ample.
pub(crate) const TURNED_AWAY_BYTES: usize = 64 << 20;
/// A sleeper's place in line is kept for this long after its writer was called back.
pub(crate) const PLACE_KEPT_FOR: Duration = TICK.saturating_mul(TICKS_TO_RESEND);
/// A node whose mail has waited for this long says so, and tells its watchers again as often.
pub(crate) const TICKS_BETWEEN_CALLS: u32 = 3;
/// It tells an owner of the same shard again after this long, which is well within the time that a call counts for.
pub(crate) const TICKS_TO_CALL_AGAIN: u32 = MOST_TICKS_TO_RESEND / 2;
/// The mail between two nodes is late once it takes longer than this both ways.
pub(crate) const LATE_ECHO: Duration = super::ms(150);
/// A node that has had no tick for this long has stood still, and its actors then run a backlog at once.
pub(crate) const STANDSTILL: Duration = super::secs(1);
/// How many of the shards that it waits for it names to its watchers each time.
pub(crate) const SHARDS_PER_CALL: usize = 256;
/// Without the directory, lookups find the actors that have moved.
pub(crate) const LOOKUPS_PER_TICK: u32 = 32;
/// Each of those also asks this many members at random.
pub(crate) const OTHERS_ASKED_IF_CUT_OFF: usize = 3;
/// Redirects are counted for this many messages, which is enough for a drain. Then the count starts
/// again.
pub(crate) const REDIRECTS_REMEMBERED: usize = 1 << 14;
/// For how many events the memory is fetched together. More would push each other out of the nearest cache.
pub const PREFETCHED_EVENTS: usize = 32;
/// A burst of actions waits in chunks of so many.
pub(crate) const ITEMS_PER_CHUNK: usize = 1024;
