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
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use super::slot::Usage;
use crate::api::tuning::turns::{SAVINGS, SHORTEST_VISIT, SLICE, SLICES_AHEAD};
use crate::api::work::{JobId, Lane};
use crate::ids::{ActorId, Range};
use crate::time::Instant;

#[derive(Default)]
struct LaneQueue {
    clock: Duration,
    /// The ready actors, ordered by virtual start and then by arrival.
    ready: BinaryHeap<Reverse<(Duration, u64, ActorId)>>,
    /// The ready actors of shards that are moving here, and whether one of them had the last visit.
    arriving: VecDeque<ActorId>,
    arrival_was_last: bool,
    /// What the visits under way are expected to cost.
    handed_out: Duration,
}

/// A visit under way.
#[derive(Debug, Clone, Copy)]
pub(super) struct Running {
    pub(super) actor: ActorId,
    pub(super) lane: Lane,
    pub(super) since: Instant,
    /// If not, it only saves or follows its actor.
    pub(super) runs_turns: bool,
    pub(super) expected: Duration,
}

#[derive(Default)]
pub(super) struct Scheduler {
    lanes: [LaneQueue; Lane::ALL.len()],
    running: BTreeMap<JobId, Running>,
    queued: u64,
    /// The actors that have postponed messages.
    pub(super) postponed: BTreeSet<ActorId>,
}

/// What an actor's next visit will cost, as far as other actors are concerned.
pub(super) fn expected_cost(lane: Lane, usage: &Usage) -> Duration {
    usage.last_visit.clamp(if lane == Lane::Quick { SHORTEST_VISIT } else { SLICE }, SLICE)
}

impl Scheduler {
    pub(super) fn push(&mut self, lane: Lane, actor: ActorId, usage: &Usage) {
        let queue = &mut self.lanes[lane as usize];
        let start = usage.virtual_ends[lane as usize].max(queue.clock.saturating_sub(SAVINGS));
        self.queued += 1;
        queue.ready.push(Reverse((start, self.queued, actor)));
    }

    pub(super) fn push_arriving(&mut self, lane: Lane, actor: ActorId) {
        self.lanes[lane as usize].arriving.push_back(actor);
    }

    /// The next actor and its virtual start, if the lane has room. The entry may be stale.
    pub(super) fn pop(&mut self, lane: Lane, workers: usize) -> Option<(ActorId, Duration)> {
        let queue = &mut self.lanes[lane as usize];
        if queue.handed_out >= SLICE * SLICES_AHEAD * workers as u32 {
            return None;
        }
        queue.arrival_was_last =
            !queue.arriving.is_empty() && (!queue.arrival_was_last || queue.ready.is_empty());
        if queue.arrival_was_last {
            return Some((queue.arriving.pop_front()?, queue.clock.saturating_sub(SAVINGS)));
        }
        let Reverse((start, _, actor)) = queue.ready.pop()?;
        queue.clock = queue.clock.max(start);
        Some((actor, start))
    }

    pub(super) fn begin(&mut self, job: JobId, running: Running) {
        self.lanes[running.lane as usize].handed_out += running.expected;
        self.running.insert(job, running);
    }

    /// Returns whose visit it was, unless that was given up before.
    pub(super) fn end(&mut self, job: JobId) -> Option<Running> {
        let running = self.running.remove(&job)?;
        self.lanes[running.lane as usize].handed_out -= running.expected;
        Some(running)
    }

    /// Gives the share of a visit to others, while it goes on.
    pub(super) fn release(&mut self, job: JobId) {
        if let Some(running) = self.running.get_mut(&job) {
            self.lanes[running.lane as usize].handed_out -= std::mem::take(&mut running.expected);
        }
    }

    pub(super) fn running_in(&self, range: Range) -> impl Iterator<Item = (JobId, Running)> {
        let inside = self.running.iter().filter(move |(_, it)| range.contains(it.actor));
        inside.map(|(job, running)| (*job, *running))
    }

    /// Whether results are due within a moment.
    pub(super) fn expects_results(&self) -> bool {
        !self.lanes[Lane::Quick as usize].handed_out.is_zero()
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = ActorId> {
        let ready = self.lanes.iter().flat_map(|queue| &queue.ready).map(|Reverse((.., id))| *id);
        let arriving = self.lanes.iter().flat_map(|queue| &queue.arriving).copied();
        ready.chain(arriving).chain(self.running.values().map(|running| running.actor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_actor_goes_first_though_its_last_visit_was_long() {
        let (mut scheduler, lane) = (Scheduler::default(), Lane::Slow);
        let mut usages: [Usage; 11] = Default::default();
        // Runs the next visit. All actors but the first have backlogs.
        let visit = |scheduler: &mut Scheduler, usages: &mut [Usage], took: Duration| {
            let (actor, start) = scheduler.pop(lane, 1).expect("an actor is ready");
            let usage = &mut usages[actor.0 as usize];
            usage.virtual_ends[lane as usize] = start + took;
            if actor.0 > 0 {
                scheduler.push(lane, actor, usage);
            }
            actor
        };
        (1..=10).for_each(|it| scheduler.push(lane, ActorId(it), &usages[it as usize]));
        (0..200).for_each(|_| _ = visit(&mut scheduler, &mut usages, 4 * SLICE));

        let mut is_next = || {
            scheduler.push(lane, ActorId(0), &usages[0]);
            visit(&mut scheduler, &mut usages, 20 * SLICE) == ActorId(0)
        };
        assert_eq!([is_next(), is_next(), is_next()], [true, true, false]);
    }
}
