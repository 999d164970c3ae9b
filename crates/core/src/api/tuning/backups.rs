//! Writing a backup, and waking what was restored.

use std::time::Duration;

use super::{ms, secs, us, variable};

variable! {
    Backups:
    /// The actors that were awake wake this far apart, unless mail comes for them sooner. Otherwise
    /// all of a large cluster's would be loaded by the founder, before it could hand any on.
    wake_gap: Duration = us(200), drawn from us(1) => ms(20);
}

/// A backup is abandoned if no request about it has come for this long.
pub(crate) const ABANDONED_AFTER: Duration = secs(15);
/// A batch ends when it reaches either of these limits, which bounds a backup's memory use.
pub(crate) const BATCH_BYTES: usize = 16 << 20;
/// An export holds the next batch, and the last as a page, as that page's copy and as an answer. All must fit into
/// one part of the budget of memory.
pub(crate) const COPIES_OF_A_BATCH: u64 = 4;
/// The other of those limits.
pub(crate) const BATCH_ACTORS: usize = 4096;
