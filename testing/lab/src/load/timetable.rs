//! A queue of things by when they are due.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use crate::clock::{NEVER, Time};

/// How many microseconds a page covers.
const PAGE_US: u64 = 250_000;

/// Only the first page is in order. One heap for all of a generator's clients would not fit into the
/// processor's cache.
pub(super) struct Timetable<T> {
    /// All that is due before the first of the `later` pages. It is empty only if those are.
    first: BinaryHeap<Reverse<(Time, T)>>,
    first_page: u64,
    later: BTreeMap<u64, Vec<Reverse<(Time, T)>>>,
}

impl<T: Ord> Default for Timetable<T> {
    fn default() -> Self {
        Self { first: BinaryHeap::new(), first_page: 0, later: BTreeMap::new() }
    }
}

impl<T: Ord> Timetable<T> {
    pub(super) fn add(&mut self, due: Time, item: T) {
        let page = due.0 / PAGE_US;
        if self.first.is_empty() {
            self.first_page = page;
        } else if page > self.first_page {
            return self.later.entry(page).or_default().push(Reverse((due, item)));
        }
        self.first.push(Reverse((due, item)));
    }

    pub(super) fn next_due(&self) -> Time {
        self.first.peek().map_or(NEVER, |Reverse((due, _))| *due)
    }

    pub(super) fn take_due(&mut self, now: Time) -> Option<(Time, T)> {
        let Reverse(next) = (self.next_due() <= now).then(|| self.first.pop())??;
        if self.first.is_empty()
            && let Some((page, items)) = self.later.pop_first()
        {
            (self.first_page, self.first) = (page, items.into());
        }
        Some(next)
    }
}

#[test]
fn things_come_in_order_and_only_once_they_are_due() {
    let (mut timetable, mut random) = (Timetable::default(), fastrand::Rng::with_seed(1));
    let mut expected = std::collections::BTreeSet::new();
    for step in 0..10_000 {
        let (now, due) = (Time(step * 1000), Time(step * 1000 + random.u64(..8 * PAGE_US)));
        timetable.add(due, step);
        expected.insert((due, step));
        let later = expected.split_off(&(Time(now.0 + 1), 0));
        let taken = std::iter::from_fn(|| timetable.take_due(now));
        assert!(taken.eq(std::mem::replace(&mut expected, later)));
    }
}
