//! What operators' commands may cost, and how much a status tells.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Operator:
    /// How often a requested move is tried while its target is busy.
    move_request_retry: Duration = ms(10), drawn from ms(1) => ms(100);
}

/// A node gives a command about actors up after this long.
pub const ACTOR_COMMAND_TIMEOUT: Duration = secs(15);
/// An order about an actor may be valid for this long at most, since the actor remembers it meanwhile.
pub const LONGEST_ORDER: Duration = secs(86_400);
/// An order can be settled for this long after its expiry. A deleted actor's tombstone lasts as long.
pub const ORDER_REMEMBERED: Duration = secs(600);
/// A status names a drain, a recovery or mail that has made no progress for this long.
pub(crate) const STANDSTILL: Duration = secs(10);
/// A larger state is not turned into JSON, which can take a hundred times its memory.
pub const MAX_SHOWN_BYTES: usize = 4 << 20;
/// How many of an actor's parked inputs are shown.
pub const MAX_SHOWN_INPUTS: usize = 1000;
/// The most actors on a page. A page is built in one pass of the event loop, which delays turns.
pub(crate) const PAGE_ACTORS: usize = 500;
/// How many halted actors a status or a backup names, how many in quarantine, and how many objects.
pub(crate) const ACTORS_NAMED: usize = 10;
/// How many of the clients that a drain has closed its status names.
pub(crate) const SUBJECTS_NAMED: usize = 100;
/// A list of connections is made in one pass of the event loop, and sent in one answer.
pub(crate) const MOST_LISTED: usize = 10_000;
/// A player is barred after this many hangs. An honest one may meet a bug, and try once more.
pub const HANGS_TO_BAR: u32 = 3;
/// How many writes of quarantines and bars a node has under way, so that they can't swamp the directory.
pub(crate) const QUARANTINES_WRITTEN_AT_ONCE: usize = 16;
/// How often a node looks for the quarantines of lives that have ended.
pub(crate) const QUARANTINES_TIDIED_EVERY: Duration = secs(1);
/// Code is closed for its kind once it has ended so many processes within so long, each for another
/// player or actor. Without a time, a rare bug would in the end take a handler from everybody. The
/// second pair is for a player who is patient.
pub(crate) const ABORTS_TO_CLOSE: [(usize, Duration); 2] = [(3, secs(600)), (8, secs(86_400))];
/// A player's bar from a handler ends by itself, since the bug may be no fault of the player's.
pub const BAR_LASTS: Duration = secs(3600);
/// How long an ordered move may wait for its shard, or its target, to be free.
pub(crate) const MOVE_REQUEST_TIMEOUT: Duration = secs(20);
/// What bars have held up is tried again when they end, but no more often than this.
pub(crate) const RETRY_AFTER_BARS: Duration = secs(5);
/// A sender that is with a worker misses some ticks, and must not drop out of the status for that.
pub(crate) const TICKS_A_STANDSTILL_LASTS: u32 = 10;
/// A salvage waits this long for `decant salvage` to ask what it loses, which that does five times a second.
pub(crate) const TIME_TO_REPORT: Duration = secs(1);
