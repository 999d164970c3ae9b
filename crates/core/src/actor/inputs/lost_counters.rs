//! What an actor knows of its letters after an operator has given its image up, and its counters with that.
//!
//! Acknowledgements aren't logged, so a writer that moves or is recovered sends letters again that ran long ago.
//! Without the counters nothing tells those from new ones. So each later copy of a letter says how old it may be, and
//! the actor parks those that may have run.

use serde::{Deserialize, Serialize};

use crate::api::tuning::calls::RECEIPTS_KEPT;
use crate::mail::Letter;
use crate::time::WallTime;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LostCounters {
    /// No letter that was written after this time has run in the lost image.
    at: WallTime,
    /// Whether the actor was awake, so that its last acknowledgements may never have left.
    was_awake: bool,
    /// A writer that runs closes its idle streams within minutes. This allows for one that is stopped.
    pub(in crate::actor) kept_until: WallTime,
}

impl LostCounters {
    pub(crate) fn new(at: WallTime, was_awake: bool) -> Self {
        Self { at, was_awake, kept_until: at + RECEIPTS_KEPT }
    }

    /// The same after a restore, which brings the writers back as they were, however long ago that was.
    pub(super) fn renewed(self, now: WallTime) -> Self {
        Self { kept_until: now + RECEIPTS_KEPT, ..self }
    }

    pub(super) fn may_have_counted(&self, letter: &Letter) -> bool {
        letter
            .repetition
            .get()
            .is_some_and(|it| it.since() <= self.at && (it.came_with_the_image || self.was_awake))
    }
}
