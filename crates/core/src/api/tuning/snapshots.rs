//! When actors are saved, put to sleep and woken.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Snapshots:
    /// How many actors are captured or noted between two checks of the time budget.
    actors_per_look: usize = 32, drawn from 1 => 32;
    /// How many rows of the catalog are looked at between two checks of the time budget.
    rows_per_look: usize = 256, drawn from 1 => 256;
    /// A recovery reads this many objects of an index at most.
    longest_index: usize = 32, drawn from 2 => 32;
}

/// An actor is due a snapshot once its log entries are twice the size of its last one, and at least
/// this large.
pub(crate) const LEAST_ENTRY_BYTES: usize = 16 << 10;
/// With this many bytes of entries it is due one in any case.
pub(crate) const MOST_ENTRY_BYTES: usize = 32 << 20;
/// It is also due one once restoring it would take this many times as long as saving it.
pub(crate) const RESTORE_TIMES_SAVE: u32 = 50;
/// That threshold is kept within these bounds.
pub(crate) const RESTORE_TIME: (Duration, Duration) = (ms(20), ms(500));
/// A replayed actor that takes longer than this to save is saved by a twin.
pub(crate) const LONGEST_OWN_SAVE: Duration = ms(2);
/// A twin gets this many saves' time to load and save, besides that for its replay. If the actor's
/// new turns come to more, it is saved itself after all.
pub(crate) const TWIN_TIME_IN_SAVES: u32 = 8;
/// An actor whose recovery would replay for longer than this brings the next checkpoint forward.
pub(crate) const LONGEST_REPLAY: Duration = secs(1);
/// A replayed state that differs only in its order halts its actor, unless one of this many loads changes
/// that order too. Each does so for a hashed collection of two about every other time.
pub(crate) const LOADS_TO_SEE_AN_ORDER: usize = 20;
/// A sleeper is loaded this long before its timer is due, so that the timer isn't late.
pub(crate) const WAKE_EARLY: Duration = secs(1);
/// A page of the catalog is split beyond this, so that inserting a row stays cheap.
pub(crate) const ROWS_PER_PAGE: usize = 256;
/// A page grows by this many rows, since doubling would waste memory for each sleeper.
pub(crate) const ROWS_PER_GROWTH: usize = 16;
