//! The objects of which a node no longer uses some bytes, or any, that its recovery still might.

use std::collections::BTreeMap;

use crate::api::tuning::objects::PIN_LASTS;
use crate::ids::Index;
use crate::object_layout::ObjectId;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct References {
    /// The retired objects, each with the last batch of the log that may refer to it.
    retired: BTreeMap<ObjectId, Index>,
    /// The collector's round for which nothing may be forgotten, and until when.
    pinned: Option<(u64, Instant)>,
    /// Whether a backup is being read from them, so that none may be forgotten either.
    pub(crate) are_backed_up: bool,
}

impl References {
    pub(crate) fn retire(&mut self, objects: impl IntoIterator<Item = ObjectId>, batch: Index) {
        self.retired.extend(objects.into_iter().map(|object| (object, batch)));
    }

    /// Whether a recovery that begins at `start` may need any of them.
    pub(crate) fn any_needed_from(&self, start: Index) -> bool {
        self.retired.values().any(|batch| *batch >= start)
    }

    /// Whether any would be free, if no recovery began before `start`.
    pub(crate) fn any_freed_by(&self, start: Index) -> bool {
        self.retired.values().any(|batch| *batch < start)
    }

    /// Forgets what only the log before `log_start` referred to.
    pub(crate) fn forget_before(&mut self, log_start: Index, now: Instant) {
        self.pinned.take_if(|(_, until)| now >= *until);
        if self.pinned.is_none() && !self.are_backed_up {
            self.retired.retain(|_, batch| *batch >= log_start);
        }
    }

    pub(crate) fn pin(&mut self, round: u64, now: Instant) {
        self.pinned = Some((round, now + PIN_LASTS));
    }

    /// Ends any pin but that of `round`. The round that it was for then gets no answer.
    pub(crate) fn end_other_pin(&mut self, round: u64) {
        self.pinned.take_if(|(pinned, _)| *pinned != round);
    }

    /// Ends the pin of `round`, and returns all that were retired since it began, among others.
    pub(crate) fn unpin(&mut self, round: u64) -> Option<impl Iterator<Item = ObjectId>> {
        self.pinned.take_if(|(pinned, _)| *pinned == round)?;
        Some(self.retired.keys().copied())
    }
}
