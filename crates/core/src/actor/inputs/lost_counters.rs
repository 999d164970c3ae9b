//! What an actor knows of its letters after an operator has given its image up, and its counters with that.
//!
//! Acknowledgements aren't logged, so a writer that moves or is recovered sends letters again that ran long ago.
//! Without the counters nothing tells those from new ones. So each later copy of a letter says how old it may be, and
//! the actor parks those that may have run.
//!
//! A writer can be halted for any time, so the actor never forgets the loss.

use serde::{Deserialize, Serialize};

use crate::mail::Letter;
use crate::time::WallTime;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LostCounters {
    /// No letter that was written after this time has run in the lost image.
    at: WallTime,
    /// Whether the actor was awake, so that its last acknowledgements may never have left.
    was_awake: bool,
}

impl LostCounters {
    pub(crate) fn new(at: WallTime, was_awake: bool) -> Self {
        Self { at, was_awake }
    }

    pub(super) fn may_have_counted(&self, letter: &Letter) -> bool {
        letter
            .repetition
            .get()
            .is_some_and(|it| it.since() <= self.at && (it.came_with_the_image || self.was_awake))
    }
}
