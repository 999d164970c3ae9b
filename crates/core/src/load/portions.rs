//! Dealing out the upkeep that a tick finds over the time until the next.
//!
//! A busy node has hundreds of channels and actors to look at in each tick, and most of them then get a
//! visit. All at once, they would hold up the players' messages for milliseconds.

use std::time::Duration;

use crate::api::tuning::liveness::UPKEEP_WITHIN;
use crate::time::Instant;

/// The schedule of one tick's items.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Portions {
    size: usize,
    /// How many portions follow the first, which is due at once.
    later: usize,
    /// When the last is due. The others go with whatever passes the node makes.
    pub(crate) end: Instant,
}

impl Portions {
    pub(crate) fn new(items: usize, size: usize, now: Instant) -> Self {
        Self { size, later: items.saturating_sub(1) / size, end: now + UPKEEP_WITHIN }
    }

    /// How many items are not due yet.
    pub(crate) fn not_due(&self, now: Instant) -> usize {
        let micros = |span: Duration| span.as_micros() as usize;
        (self.later * micros(self.end.since(now))).div_ceil(micros(UPKEEP_WITHIN)) * self.size
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_items_are_due_at_once_and_many_evenly_until_the_end() {
        let not_due = |items| {
            let portions = Portions::new(items, 10, Instant(0));
            [0, 1, 2, 3, 4, 9]
                .map(|quarter| portions.not_due(Instant(0) + UPKEEP_WITHIN * quarter / 4))
        };
        assert_eq!([not_due(0), not_due(10)], [[0; 6]; 2]);
        assert_eq!(not_due(85), [80, 60, 40, 20, 0, 0]);
    }
}
