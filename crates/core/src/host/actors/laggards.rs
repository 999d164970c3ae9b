//! The receivers that have left more than their share of this node's letters unacknowledged.
//!
//! One slow actor can use up the whole pool for letters, if many write to it or it asks for much. So whoever
//! writes to another receiver has room as if each had kept to its share. The node's letters then come to twice
//! the pool at most, beside what each writer may overdraw.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::ids::ActorId;

/// What one writer has waiting for each of some receivers.
pub(super) type Backlogs = Box<[(ActorId, usize)]>;

#[derive(Default)]
pub(super) struct Laggards {
    /// A receiver's share of the pool.
    pub(super) share: usize,
    totals: FxHashMap<ActorId, usize>,
    /// By how much each laggard is over its share.
    excess: BTreeMap<ActorId, usize>,
}

impl Laggards {
    /// Replaces what was counted of one writer.
    pub(super) fn count(&mut self, counted: &mut Backlogs, new: Backlogs) {
        new.iter().for_each(|&(to, bytes)| self.change(to, |total| total + bytes));
        counted.iter().for_each(|&(to, bytes)| self.change(to, |total| total - bytes));
        *counted = new;
    }

    fn change(&mut self, to: ActorId, change: impl FnOnce(usize) -> usize) {
        let total = change(self.totals.remove(&to).unwrap_or(0));
        self.totals.extend((total > 0).then_some((to, total)));
        self.excess.remove(&to);
        self.excess.extend((total > self.share).then(|| (to, total - self.share)));
    }

    pub(super) fn all(&self) -> Vec<ActorId> {
        self.excess.keys().copied().collect()
    }

    pub(super) fn excess_bytes(&self) -> usize {
        self.excess.values().sum()
    }
}
