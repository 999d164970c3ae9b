//! How actors share the workers.

use std::time::Duration;

use super::{ms, us, variable};

variable! {
    Turns:
    /// Bounds what it costs to keep trying messages that are postponed.
    resumed_per_tick: usize = 256, drawn from 2 => 256;
    /// A group of turns ends once their outputs weigh this much, since no limit on deliveries sees them before.
    group_bytes: usize = 64 << 10, drawn from 1 => 64 << 10;
    /// A real-time actor is saved this long after its first unsaved turn.
    real_time_save: Duration = ms(250), drawn from ms(5) => ms(400);
    /// It is saved sooner if its unsaved turns come to this much, so that a fast sender's window doesn't fill.
    unsaved_bytes: usize = 64 << 10, drawn from 200 => 64 << 10;
    /// After a rewind it is saved after each turn for so long. A turn that caused the rewind then only fails.
    careful_for: Duration = ms(2000), drawn from ms(300) => ms(2000);
}

/// How long an actor runs turns before it lets the next one have the worker.
pub(crate) const SLICE: Duration = ms(1);
/// An actor that still has a backlog after this many visits in a row leaves the quick lane. It then
/// gets longer slices, since each trip through the event loop leaves it idle for a moment.
pub(crate) const VISITS_TO_FALL_BEHIND: u32 = 3;
/// The shortest and the longest slice outside the quick lane.
pub(crate) const LONG_SLICE: (Duration, Duration) =
    (SLICE.saturating_mul(4), SLICE.saturating_mul(8));
/// The longest while its lane has a worker to spare, so that no other actor waits for it.
pub(crate) const LONGEST_SLICE: Duration = SLICE.saturating_mul(24);
/// Or this many times its last trip through a late event loop, so that it idles for a quarter of the time at most.
pub(crate) const TRIPS_PER_SLICE: u32 = 3;
/// Waiting messages run as a group if their saves would otherwise take this long in all.
pub(crate) const WORTH_A_GROUP: Duration = us(20);
/// A group goes on for twice as long as a save takes, and at least for a time between these.
pub(crate) const GROUP_TIME: (Duration, Duration) = (us(100), us(400));
/// That time grows while patches are smaller than this, since their changes are then still found in the cache.
pub(crate) const GROUP_PATCH_BYTES: usize = 8 << 10;
/// While the log holds the actor up, that time grows until patches are this large, or a group fills its slice.
/// Twice this much still goes into one batch.
pub(crate) const SHARED_PATCH_BYTES: usize = LARGE_BYTES / 3;
/// A turn that takes longer than this counts as slow.
pub(crate) const SLOW_TURN: Duration = SLICE.saturating_mul(2);
/// One slow turn may only mean that its thread had to wait for a core, so a move stops an actor
/// early only after this many. While a shard closes, they needn't be in a row.
pub(crate) const SLOW_VISITS_TO_STOP: u32 = 2;
/// Loading or saving this much may take long, and gets a thread of its own.
pub(crate) const LARGE_BYTES: usize = 1 << 20;
/// A state of up to this size is loaded or saved within a slice.
pub(crate) const SMALL_BYTES: usize = 64 << 10;
/// Most turns log less than this, beside their patch.
pub(crate) const USUAL_ENTRY_BYTES: usize = 512;
/// A node keeps the lists of this many finished visits for later ones, unless a list has more room than this.
pub(crate) const SPARE_REPORTS: usize = 64;
pub(crate) const SPARE_LIST_BYTES: usize = 3 << 10;
/// Applying more than this many bytes of entries may be slow.
pub(crate) const FEW_ENTRY_BYTES: usize = 4 << 10;
/// A visit starts no turn later than this after it was handed out. So one that has long waited for a
/// worker doesn't keep a fenced shard waiting for its turns too.
pub(crate) const START_WITHIN: Duration = ms(500);
/// A visit that has taken longer than this may take much longer, so the fence waits for its end.
pub(crate) const LONG_VISIT: Duration = SLICE.saturating_mul(5);
/// Roughly what a turn costs outside the game's code: delivery, logging and the answer.
pub(crate) const COST_OF_A_TURN: Duration = us(100);
/// How many slices of work each worker is given in advance.
pub(crate) const SLICES_AHEAD: u32 = 2;
/// While clients wait, background work gets one part of the workers' time for this many of theirs.
pub(crate) const BACKGROUND_STRIDE: u32 = 8;
/// An actor for which so many senders wait has a queue of its own. Among small actors it would get one visit in a
/// round, as each of those does.
pub(crate) const HUB_SENDERS: u32 = 200;
/// How many background visits a lane has out at once, unless it has more workers. Their turns cost
/// the event loop about a millisecond or two, which is what they add to a pass.
pub(crate) const BACKGROUND_VISITS: usize = 16;
/// How much unused time an actor can save up. Among a hundred actors with backlogs, a virtual
/// millisecond lasts a hundred times as long. Without savings, one long visit would cost a quiet
/// actor's players half a second.
pub(crate) const SAVINGS: Duration = SLICE.saturating_mul(32);
/// With a commit interval of at least this, small visits wait for the log's next batch.
pub(crate) const LEAST_INTERVAL_TO_GATHER: Duration = ms(4);
/// They begin sooner once they would take one part in this many of the interval.
pub(crate) const GATHERED_PART: u32 = 16;
/// A visit with more messages than this isn't small.
pub(crate) const GATHERED_MAIL: usize = 4;
/// The least cost that is assumed for a visit.
pub(crate) const SHORTEST_VISIT: Duration = us(5);
/// Beyond this, a shard's queue takes only mail that nobody would send again.
pub(crate) const QUEUE_BYTES: usize = 64 << 20;
