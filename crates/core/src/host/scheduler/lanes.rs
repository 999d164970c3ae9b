//! Shares a lane's workers among its ready actors.
//!
//! The actors wait in six queues, which share the time by stride scheduling, so that none starves.
//! One has the actors that are moving here, and one the *hubs*, for which very many senders wait. The others go by whether a client waits for the actor, and
//! by whether its last visit was modest, which is under half a slice of CPU time. Background work gets a
//! small part while others wait, and few of its visits are out at once, which keeps the loop's passes short.
//!
//! Modest actors run in the order in which they became ready, so under overload they all wait alike.
//! The others run by start-time fair queuing. A visit's virtual start is the end of the actor's last
//! one, or [`SAVINGS`] before the lane's virtual clock if that is later, and the earliest start runs
//! first. So an actor that has used little time overtakes those with a backlog.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use crate::api::tuning::turns::{
    BACKGROUND_STRIDE, BACKGROUND_VISITS, COST_OF_A_TURN, SAVINGS, SLICE, SLICES_AHEAD,
};
use crate::host::commons::Share;
use crate::ids::ActorId;
use crate::time::Instant;

/// Who waits for a visit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::host) enum Class {
    Move,
    Client,
    Hub,
    Background,
}

/// Each queue's class, and whether its actors are modest.
const QUEUES: [(Class, bool); 6] = [
    (Class::Client, true),
    (Class::Move, true),
    (Class::Client, false),
    (Class::Hub, false),
    (Class::Background, true),
    (Class::Background, false),
];

#[derive(Default)]
pub(super) struct LaneQueue {
    clock: Duration,
    queues: [Queue; QUEUES.len()],
    /// The pass of the queue that was served last. An empty queue saves up nothing beyond it.
    pass: Duration,
    queued: u64,
    /// What the visits under way are expected to cost, and how many are background work.
    pub(super) handed_out: Duration,
    background_visits: usize,
    /// What the node's other hosts have handed out, and how much of the lane's room this one leaves to them.
    pub(super) elsewhere: Duration,
    ceded: Duration,
}

#[derive(Default)]
struct Queue {
    /// The time that it has had, weighted by its class. The least goes next.
    pass: Duration,
    /// A queue uses the first if its actors are modest, and otherwise the second.
    by_arrival: VecDeque<Waiting>,
    by_start: BinaryHeap<Reverse<Waiting>>,
}

impl Queue {
    fn len(&self) -> usize {
        self.by_arrival.len() + self.by_start.len()
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Waiting {
    /// Zero for a modest actor.
    virtual_start: Duration,
    number: u64,
    actor: ActorId,
    since: Instant,
    cost: Duration,
    senders: u32,
}

/// An actor whose turn has come. It may no longer be ready.
pub(super) struct Next {
    pub(super) actor: ActorId,
    pub(super) class: Class,
    pub(super) is_modest: bool,
    pub(super) since: Instant,
}

/// What a visit under way holds of its lane.
#[derive(Debug, Clone, Copy)]
pub(super) struct Place {
    pub(super) class: Class,
    pub(super) expected: Duration,
}

fn room_of(workers: usize) -> Duration {
    SLICE * SLICES_AHEAD * workers as u32
}

impl LaneQueue {
    pub(super) fn follow(&mut self, share: &Share, workers: usize) {
        let room = room_of(workers).as_nanos() as u64;
        [self.elsewhere, self.ceded] =
            [share.elsewhere(), room - share.of(room)].map(Duration::from_nanos);
    }

    /// Queues an actor whose last visit in this lane had this `cost` for so many `senders`, and ended at `virtual_end`.
    pub(super) fn push(
        &mut self,
        (actor, class): (ActorId, Class),
        (cost, senders, virtual_end): (Duration, u32, Duration),
        since: Instant,
    ) {
        let is_modest = class == Class::Move || (class != Class::Hub && cost < SLICE / 2);
        let index = QUEUES.iter().position(|it| *it == (class, is_modest));
        self.queued += 1;
        let virtual_start =
            if is_modest { Duration::ZERO } else { self.virtual_start(virtual_end) };
        let queue = &mut self.queues[index.expect("every class has its queues")];
        queue.pass = queue.pass.max(self.pass);
        let waiting = Waiting { virtual_start, number: self.queued, actor, since, cost, senders };
        match is_modest {
            true => queue.by_arrival.push_back(waiting),
            false => queue.by_start.push(Reverse(waiting)),
        }
    }

    /// The next actor, if the lane has room. Workers are given little in advance, so that the order holds.
    pub(super) fn pop(&mut self, workers: usize) -> Option<Next> {
        if self.handed_out + self.ceded >= room_of(workers) {
            return None;
        }
        let takes_background = self.background_visits < BACKGROUND_VISITS.max(workers);
        let waiting = self.queues.iter().map(Queue::len).sum::<usize>() as u32;
        let (queue, (class, is_modest)) = (self.queues.iter_mut().zip(QUEUES))
            .filter(|(queue, _)| queue.len() > 0)
            .filter(|(_, (class, _))| takes_background || *class != Class::Background)
            .min_by_key(|(queue, _)| queue.pass)?;
        let Waiting { virtual_start, actor, since, cost, senders, .. } =
            if is_modest { queue.by_arrival.pop_front()? } else { queue.by_start.pop()?.0 };
        // The clock runs on by equal shares, or a stream of newcomers would hold it, and overtake for ever.
        let share =
            if is_modest { Duration::ZERO } else { cost / (queue.by_start.len() as u32 + 1) };
        self.clock = virtual_start.max(self.clock + share);
        let stride = if class == Class::Background { BACKGROUND_STRIDE } else { 1 };
        self.pass = self.pass.max(queue.pass);
        // Each of a hub's senders counts as much as an actor that waits.
        let weight = if class == Class::Hub { (senders / waiting).max(1) } else { 1 };
        queue.pass = self.pass + (cost / weight + COST_OF_A_TURN) * stride;
        Some(Next { actor, class, is_modest, since })
    }

    /// Charges a visit's CPU time to its actor, whose last visit ended at `virtual_end`.
    pub(super) fn charge(&self, virtual_end: &mut Duration, cost: Duration) {
        *virtual_end = self.virtual_start(*virtual_end) + cost;
    }

    fn virtual_start(&self, last_end: Duration) -> Duration {
        last_end.max(self.clock.saturating_sub(SAVINGS))
    }

    pub(super) fn hold(&mut self, place: Place) {
        self.handed_out += place.expected;
        self.background_visits += usize::from(place.class == Class::Background);
    }

    pub(super) fn free(&mut self, place: Place) {
        self.handed_out -= place.expected;
        self.background_visits -= usize::from(place.class == Class::Background);
    }

    pub(super) fn is_held(&self) -> bool {
        !self.handed_out.is_zero()
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = ActorId> {
        let by_start = self.queues.iter().flat_map(|queue| &queue.by_start).map(|it| &it.0);
        self.queues.iter().flat_map(|queue| &queue.by_arrival).chain(by_start).map(|it| it.actor)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::{Class::*, *};

    const CHEAP: Duration = Duration::from_micros(20);

    /// A lane with one worker.
    #[derive(Default)]
    struct Lane(LaneQueue, BTreeMap<u128, (Duration, Duration)>);

    impl Lane {
        fn push(&mut self, actor: u128, class: Class) {
            let (cost, virtual_end) = *self.1.entry(actor).or_default();
            self.0.push((ActorId(actor), class), (cost, 1, virtual_end), Instant::default());
        }

        fn visit(&mut self, cost_of: impl Fn(u128) -> Duration) -> u128 {
            let ActorId(actor) = self.0.pop(1).expect("an actor is ready").actor;
            let (cost, virtual_end) = self.1.get_mut(&actor).unwrap();
            *cost = cost_of(actor);
            self.0.charge(virtual_end, *cost);
            actor
        }

        /// Queues actor 0, and counts the visits before its own. Each other actor is ready again at once.
        fn wait_of_first(&mut self, (own, others): (Duration, Duration), class: Class) -> usize {
            self.push(0, Client);
            let mut visit_another = || {
                let actor = self.visit(|actor| if actor == 0 { own } else { others });
                (actor != 0).then(|| self.push(actor, class))
            };
            std::iter::from_fn(&mut visit_another).take(1_000_000).count()
        }
    }

    #[test]
    fn a_quiet_actor_overtakes_those_with_backlogs_though_its_last_visit_was_long() {
        let mut lane = Lane::default();
        (1..=100).for_each(|actor| lane.push(actor, Client));
        for _ in 0..5000 {
            let actor = lane.visit(|_| 4 * SLICE);
            lane.push(actor, Client);
        }
        let waits = [(); 2].map(|()| lane.wait_of_first((20 * SLICE, 4 * SLICE), Client));
        assert_eq!(waits, [0, 0]);
    }

    #[test]
    fn an_actor_waits_for_one_round_at_most_among_its_equals_even_after_a_dear_visit() {
        let mut lane = Lane::default();
        (1..=200).for_each(|actor| lane.push(actor, Client));
        for own in [CHEAP, 80 * SLICE, CHEAP, 5 * SLICE, CHEAP, CHEAP] {
            assert!(lane.wait_of_first((own, CHEAP), Client) <= 4 * 200);
        }
    }

    #[test]
    fn a_busy_room_goes_before_any_amount_of_background_work_which_still_gets_a_part() {
        let mut lane = Lane::default();
        (1..=10_000).for_each(|actor| lane.push(actor, Background));
        let waits =
            Vec::from_iter((0..900).map(|_| lane.wait_of_first((SLICE, CHEAP), Background)));
        assert!(waits.iter().all(|wait| *wait <= 2), "{waits:?}");
        assert!(waits.iter().sum::<usize>() >= 900);
    }

    #[test]
    fn a_hub_waits_for_few_others_though_it_has_used_more_time_than_each() {
        for cost in [CHEAP, SLICE] {
            let mut lane = Lane::default();
            for actor in 1..=100 {
                lane.1.insert(actor, (cost, Duration::ZERO));
                lane.push(actor, Client);
            }
            let waits = [(); 10].map(|()| {
                lane.0.push((ActorId(0), Hub), (8 * SLICE, 1000, SAVINGS), Instant::default());
                let next = || {
                    let actor = lane.0.pop(1).expect("an actor is ready").actor.0;
                    (actor != 0).then(|| lane.push(actor, Client))
                };
                std::iter::from_fn(next).take(1000).count()
            });
            assert!(
                waits.iter().all(|it| *it <= 10) && waits.iter().sum::<usize>() >= 5,
                "{waits:?}"
            );
        }
    }

    #[test]
    fn few_background_visits_are_out_at_once() {
        let mut lane = Lane::default();
        (0..BACKGROUND_VISITS)
            .for_each(|_| lane.0.hold(Place { class: Background, expected: CHEAP }));
        lane.push(1, Background);
        assert!(lane.0.pop(1).is_none());
        lane.push(2, Client);
        assert_eq!(lane.visit(|_| CHEAP), 2);
    }
}
