//! When actors are saved, put to sleep and woken.

use std::time::Duration;

use super::{secs, variable};

variable! {
    Snapshots:
    /// How many actors are captured or noted between two checks of the time budget.
    actors_per_look: usize = 32, drawn from 1 => 32;
    /// How many rows of the catalog are looked at between two checks of the time budget.
    rows_per_look: usize = 256, drawn from 1 => 256;
    /// An index has this many objects at most, or twice as many as its catalog has pieces.
    longest_index: usize = 32, drawn from 2 => 32;
}

/// An actor is due a snapshot once its log entries are twice the size of its last one, and at least
/// this large.
pub(crate) const LEAST_ENTRY_BYTES: usize = 16 << 10;
/// With this many bytes of entries it is due one in any case.
pub(crate) const MOST_ENTRY_BYTES: usize = 32 << 20;
/// A snapshot is searched for what has left its actor only if it has so many bytes for each sender.
pub(crate) const BYTES_WORTH_A_LOOK: usize = 4 << 10;
/// A sleeper is loaded this long before its timer is due, so that the timer isn't late.
pub(crate) const WAKE_EARLY: Duration = secs(1);
/// A page of the catalog is split beyond this, so that inserting a row stays cheap.
pub(crate) const ROWS_PER_PAGE: usize = 256;
/// A page grows by this many rows, since doubling would waste memory for each sleeper.
pub(crate) const ROWS_PER_GROWTH: usize = 16;
