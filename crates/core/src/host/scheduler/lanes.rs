//! Shares the workers fairly among actors, by start-time fair queuing.
//!
//! Each lane has a virtual clock. A visit's virtual start is the end of the actor's last visit, or
//! a little before the clock's present time if that is later, and the earliest start runs first. So
//! an actor that has used little time overtakes those with a backlog. Workers are given only a
//! little work in advance, so that this order holds.
//!
//! Actors that are moving here get every second visit instead. Their move waits for each of them,
//! and among thousands of actors with backlogs a fair share would take seconds to come.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use crate::api::tuning::turns::{SAVINGS, SLICE, SLICES_AHEAD};
use crate::ids::ActorId;

#[derive(Default)]
pub(super) struct LaneQueue {
    clock: Duration,
    /// The ready actors, ordered by virtual start and then by arrival.
    ready: BinaryHeap<Reverse<(Duration, u64, ActorId)>>,
    /// The ready actors of shards that are moving here, and whether one of them had the last visit.
    arriving: VecDeque<ActorId>,
    arrival_was_last: bool,
    queued: u64,
    /// What the visits under way are expected to cost.
    pub(super) handed_out: Duration,
}

impl LaneQueue {
    /// Queues an actor whose last visit in this lane ended at `virtual_end`.
    pub(super) fn push(&mut self, actor: ActorId, virtual_end: Duration) {
        self.queued += 1;
        let start = virtual_end.max(self.clock.saturating_sub(SAVINGS));
        self.ready.push(Reverse((start, self.queued, actor)));
    }

    pub(super) fn push_arriving(&mut self, actor: ActorId) {
        self.arriving.push_back(actor);
    }

    /// The next actor and its virtual start, if the lane has room. The entry may be stale.
    pub(super) fn pop(&mut self, workers: usize) -> Option<(ActorId, Duration)> {
        if self.handed_out >= SLICE * SLICES_AHEAD * workers as u32 {
            return None;
        }
        self.arrival_was_last =
            !self.arriving.is_empty() && (!self.arrival_was_last || self.ready.is_empty());
        if self.arrival_was_last {
            return Some((self.arriving.pop_front()?, self.clock.saturating_sub(SAVINGS)));
        }
        let Reverse((start, _, actor)) = self.ready.pop()?;
        self.clock = self.clock.max(start);
        Some((actor, start))
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = ActorId> {
        self.ready.iter().map(|Reverse((.., id))| *id).chain(self.arriving.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_actor_goes_first_though_its_last_visit_was_long() {
        let (mut queue, mut quiet_end) = (LaneQueue::default(), Duration::ZERO);
        // Runs the next visit. All actors but the first have backlogs.
        let visit = |queue: &mut LaneQueue, quiet_end: &mut Duration, took: Duration| {
            let (actor, start) = queue.pop(1).expect("an actor is ready");
            match actor {
                ActorId(0) => *quiet_end = start + took,
                _ => queue.push(actor, start + took),
            }
            actor
        };
        (1..=10).for_each(|it| queue.push(ActorId(it), Duration::ZERO));
        (0..200).for_each(|_| _ = visit(&mut queue, &mut quiet_end, 4 * SLICE));

        let mut is_next = || {
            queue.push(ActorId(0), quiet_end);
            visit(&mut queue, &mut quiet_end, 20 * SLICE) == ActorId(0)
        };
        assert_eq!([is_next(), is_next(), is_next()], [true, true, false]);
    }
}
