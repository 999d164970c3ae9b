//! How many actors live in each group that may be near its limit.
//!
//! Only the living count against others. A group may have any number of tombstones beside them, so it is counted
//! once, and the count then follows its slots. Falling asleep and waking change nothing of it.

use std::collections::BTreeMap;

use crate::api::tuning::limits::MAX_GROUP;
use crate::ids::{ActorId, Range};

/// Whether a slot is an actor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::host) enum Existence {
    Living,
    /// Only the end of a visit can tell.
    Unsure,
    /// It has ended, or has never started.
    Absent,
}

#[derive(Debug, Clone, Copy, Default)]
pub(in crate::host) struct GroupSize {
    pub(in crate::host) living: i64,
    unsure: i64,
}

impl GroupSize {
    pub(in crate::host) fn add(&mut self, existence: Existence, count: i64) {
        match existence {
            Existence::Living => self.living += count,
            Existence::Unsure => self.unsure += count,
            Existence::Absent => {}
        }
    }

    pub(in crate::host) fn is_full(self) -> bool {
        self.living >= MAX_GROUP as i64
    }

    /// How many tombstones can be told now whether they may start.
    pub(in crate::host) fn answers(self) -> usize {
        let free = MAX_GROUP as i64 - self.living - self.unsure;
        if self.is_full() { usize::MAX } else { free.try_into().unwrap_or(0) }
    }
}

/// By each group's first id.
#[derive(Default)]
pub(in crate::host) struct GroupSizes(BTreeMap<ActorId, GroupSize>);

impl GroupSizes {
    pub(in crate::host) fn of(&self, id: ActorId) -> Option<GroupSize> {
        self.0.get(&Range::group(id).first).copied()
    }

    pub(in crate::host) fn follow(&mut self, id: ActorId, size: GroupSize) {
        self.0.insert(Range::group(id).first, size);
    }

    pub(super) fn note_change(&mut self, id: ActorId, before: Existence, after: Existence) {
        if before != after
            && let Some(size) = self.0.get_mut(&Range::group(id).first)
        {
            size.add(before, -1);
            size.add(after, 1);
        }
    }

    /// Must be called when actors come or go otherwise than by their turns.
    pub(in crate::host) fn forget(&mut self, range: Range) {
        let groups = Range::group(range.first).first..=range.last;
        self.0.extract_if(groups, |_, _| true).for_each(drop);
    }
}
