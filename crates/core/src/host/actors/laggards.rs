//! The receivers that have left more than their share of this node's letters unacknowledged.
//!
//! One slow actor can use up the whole pool for letters, if many write to it or it asks for much. So whoever
//! writes to another receiver has room as if each had kept to its share. The node's letters then come to twice
//! the pool at most, beside what each writer may overdraw.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;

use crate::ids::ActorId;
use crate::pool::lock;

/// What one writer has waiting for each of some receivers.
pub(super) type Backlogs = Box<[(ActorId, usize)]>;

/// A clone is the same, for another host. Only large backlogs are counted, so few visits take the lock.
#[derive(Clone, Default)]
pub(in crate::host) struct Laggards {
    /// A receiver's share of the pool.
    pub(super) share: usize,
    receivers: Arc<Mutex<Receivers>>,
    are_any: Arc<AtomicBool>,
}

#[derive(Default)]
struct Receivers {
    totals: FxHashMap<ActorId, usize>,
    /// By how much each laggard is over its share.
    excess: BTreeMap<ActorId, usize>,
}

impl Laggards {
    /// Replaces what was counted of one writer.
    pub(super) fn count(&self, counted: &mut Backlogs, new: Backlogs) {
        if new == *counted {
            return;
        }
        let Receivers { totals, excess } = &mut *lock(&self.receivers);
        let added = new.iter().map(|&(to, bytes)| (to, bytes, 0));
        for (to, more, less) in added.chain(counted.iter().map(|&(to, bytes)| (to, 0, bytes))) {
            let total = totals.remove(&to).unwrap_or(0) + more - less;
            totals.extend((total > 0).then_some((to, total)));
            excess.remove(&to);
            excess.extend((total > self.share).then(|| (to, total - self.share)));
        }
        self.are_any.store(!excess.is_empty(), Relaxed);
        *counted = new;
    }

    /// The laggards, and by how much they are over their shares together.
    pub(super) fn all(&self) -> (Vec<ActorId>, usize) {
        if !self.are_any.load(Relaxed) {
            return Default::default();
        }
        let excess = &lock(&self.receivers).excess;
        (excess.keys().copied().collect(), excess.values().sum())
    }
}
