//! Simulated time, and what is to happen in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Microseconds: since the run began, or between two moments.
pub(crate) type Micros = u64;

pub(crate) const MILLISECOND: Micros = 1_000;
pub(crate) const SECOND: Micros = 1_000_000;

/// Things that are due at the same moment happen in the order in which they were added.
pub(crate) struct Agenda<T> {
    now: Micros,
    added: u64,
    due: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    slots: Vec<Option<T>>,
    free: Vec<usize>,
}

impl<T> Agenda<T> {
    pub(crate) fn new() -> Self {
        Self { now: 0, added: 0, due: BinaryHeap::new(), slots: Vec::new(), free: Vec::new() }
    }

    pub(crate) fn now(&self) -> Micros {
        self.now
    }

    pub(crate) fn after(&mut self, delay: Micros, item: T) {
        self.at(self.now + delay, item);
    }

    pub(crate) fn at(&mut self, time: Micros, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(item);
        self.added += 1;
        self.due.push(Reverse((time.max(self.now), self.added, slot)));
    }

    /// Jumps to the next item, or to `limit` if that comes first.
    pub(crate) fn next_until(&mut self, limit: Micros) -> Option<T> {
        let Some(&Reverse((time, _, slot))) = self.due.peek().filter(|next| next.0.0 <= limit)
        else {
            self.now = limit;
            return None;
        };
        self.due.pop();
        self.now = time;
        self.free.push(slot);
        self.slots[slot].take()
    }
}
