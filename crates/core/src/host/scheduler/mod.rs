//! The owner of the workers' time: which ready actor is visited next, in which lane, and the visits
//! under way.

mod gathering;
mod lanes;

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::gathering::{Gathering, only_commits};
pub(super) use self::lanes::Class;
use self::lanes::{LaneQueue, Next, Place};
use super::actors::{Actors, Slot, State, Usage};
use super::commons::Shares;
use super::parts::Parts;
use super::shard::{Shard, Shards};
use crate::actor::{Actor, Visit};
use crate::api::tuning::log::UNCOMMITTED_BYTES;
use crate::api::tuning::turns::{
    FEW_ENTRY_BYTES, HUB_SENDERS, LARGE_BYTES, SHORTEST_VISIT, SLICE, SLOW_TURN, START_WITHIN,
    TRIPS_PER_SLICE,
};
use crate::api::work::{JobId, Lane};
use crate::cache::prefetch;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::jobs::Job;
use crate::time::Instant;

/// All hosts use the same workers for these. Quick visits are over too soon to be worth a look at the other hosts.
const SHARED_LANES: [usize; 2] = [Lane::Slow as usize, Lane::Bulk as usize];

#[derive(Default)]
pub(super) struct Scheduler {
    lanes: [LaneQueue; Lane::ALL.len()],
    gathering: Gathering,
    running: FxHashMap<JobId, Running>,
    /// The actors that have postponed messages.
    postponed: BTreeSet<ActorId>,
}

/// A visit under way.
#[derive(Debug, Clone, Copy)]
pub(super) struct Running {
    pub(super) actor: ActorId,
    pub(super) lane: Lane,
    pub(super) since: Instant,
    /// If not, it only saves or follows its actor.
    pub(super) runs_turns: bool,
    has_fallback: bool,
    /// It gives this up when it is overdue.
    place: Option<Place>,
}

impl Scheduler {
    /// Puts the actors that have become ready into their lanes, or gathers them for the next batch of the log.
    pub(super) fn queue_ready(
        &mut self,
        cx: &mut Context,
        (actors, shards): (&mut Actors, &Shards),
        is_arriving: impl Fn(ActorId) -> bool,
    ) {
        let (Self { lanes, gathering, .. }, now) = (self, cx.now.instant);
        for lane in SHARED_LANES {
            lanes[lane].follow(&actors.shares.lanes[lane], cx.config.workers);
        }
        let mut queue = |id, slot: &mut Slot| {
            slot.is_gathered = false;
            slot.actor.as_deref().into_iter().for_each(prefetch);
            let senders = slot.usage.senders.max(slot.waiting_senders());
            let class = if is_arriving(id) {
                Class::Move
            } else if slot.is_urgent && senders >= HUB_SENDERS {
                Class::Hub
            } else if slot.is_urgent || slot.remedy.is_some() {
                Class::Client
            } else {
                Class::Background
            };
            let lane = lane_for(slot) as usize;
            let Usage { last_cpu_time, virtual_ends, .. } = slot.usage;
            lanes[lane].push((id, class), (last_cpu_time, senders, virtual_ends[lane]), now);
        };
        actors.take_ready(|id, slot| {
            let may_wait = gathering.is_on(cx)
                && !cx.is_past(slot.waited_for_cut)
                && only_commits(slot)
                && shards.get(id).is_some_and(Shard::is_idle)
                && lane_for(slot) == Lane::Quick;
            if !may_wait {
                queue(id, slot);
            } else if !std::mem::replace(&mut slot.is_gathered, true) {
                gathering.add(cx, id, slot);
            }
        });
        let Some(due) = gathering.take_due(cx) else { return };
        due.iter().filter_map(|id| actors.get(*id)).for_each(prefetch);
        for id in due {
            actors.get_mut(id).into_iter().filter(|it| it.is_gathered).for_each(|it| queue(id, it));
        }
    }

    pub(super) fn tell_of_shares(&self, shares: &mut Shares) {
        for lane in SHARED_LANES {
            shares.lanes[lane].tell(self.lanes[lane].handed_out.as_nanos() as u64);
        }
    }

    /// Notes that a visit has run turns, for which the log will cut a batch.
    pub(super) fn note_turns(&mut self, cx: &Context) {
        self.gathering.note_turns(cx);
    }

    /// The ready actor that is next in `lane`, if the workers have room for it.
    pub(super) fn next(
        &mut self,
        cx: &mut Context,
        actors: &Actors,
        lane: Lane,
    ) -> Option<(ActorId, Class)> {
        let is_ready =
            |it: &Next| actors.get(it.actor).is_some_and(|it| it.state() == State::Ready);
        let pop = || self.lanes[lane as usize].pop(cx.config.workers);
        let Next { actor, class, is_modest, since } = std::iter::from_fn(pop).find(is_ready)?;
        if matches!(class, Class::Client | Class::Hub) {
            cx.note_wait(cx.now.instant.since(since), is_modest && lane == Lane::Quick);
        }
        Some((actor, class))
    }

    pub(super) fn begin(
        &mut self,
        cx: &mut Context,
        (actor, usage): (ActorId, &Usage),
        (lane, class): (Lane, Class),
        visit: Box<Visit>,
    ) {
        let (since, runs_turns) = (cx.now.instant, visit.lease.is_some());
        let least = if lane == Lane::Quick { SHORTEST_VISIT } else { SLICE };
        let place = Place { class, expected: usage.last_visit.clamp(least, SLICE) };
        let job = cx.spawn_job(|id| Job::of_visit(id, (lane, place.expected), visit));
        self.lanes[lane as usize].hold(place);
        self.running.insert(
            job,
            Running { actor, lane, since, runs_turns, has_fallback: false, place: Some(place) },
        );
    }

    pub(super) fn actor_of(&self, job: JobId) -> Option<ActorId> {
        self.running.get(&job).map(|running| running.actor)
    }

    /// Returns whose visit it was, unless that was given up before.
    pub(super) fn end(&mut self, job: JobId) -> Option<Running> {
        self.release(job);
        self.running.remove(&job)
    }

    /// Gives the share of a visit to others, while it goes on.
    pub(super) fn release(&mut self, job: JobId) {
        if let Some(running) = self.running.get_mut(&job)
            && let Some(place) = running.place.take()
        {
            self.lanes[running.lane as usize].free(place);
        }
    }

    /// Counts an actor's last visit against its share. That goes by CPU time, or an actor whose
    /// thread had once lost its core would wait for many rounds. It has a share for each sender that waited.
    pub(super) fn charge(&mut self, usage: &mut Usage, Running { lane, since, .. }: Running) {
        usage.left_worker_at = since + usage.last_visit;
        let virtual_end = &mut usage.virtual_ends[lane as usize];
        self.lanes[lane as usize].charge(virtual_end, usage.last_cpu_time / usage.senders.max(1));
    }

    /// How long a visit in this lane may go on starting turns.
    ///
    /// On a starved node a trip through the event loop takes far longer than any usual slice, and in that time
    /// each small actor runs all its mail. So an actor that many senders wait for may run for as long as its trip
    /// has taken, and for as long as that many modest actors would. While no other actor waits for its worker,
    /// it may run for several trips, or a late loop would cap its rate.
    pub(super) fn slice(&self, cx: &Context, usage: &Usage, lane: Lane) -> Duration {
        if lane == Lane::Quick {
            return SLICE;
        }
        let (trip, is_alone) =
            (cx.now.instant.since(usage.left_worker_at), self.leaves_a_worker(cx, lane));
        let for_backlog = match usage.left_waiting {
            0 => Duration::ZERO,
            _ if is_alone => trip * TRIPS_PER_SLICE,
            _ => trip.min(SLICE / 2 * usage.senders),
        };
        usage.long_slice(is_alone).max(for_backlog.min(START_WITHIN))
    }

    /// One visit of a wanted actor that has been out for longer than a real-time save may wait. None comes twice.
    pub(super) fn take_one_past_its_save(
        &mut self,
        cx: &Context,
        is_wanted: impl Fn(ActorId) -> bool,
    ) -> Option<(JobId, ActorId)> {
        let is_due = |it: &Running| cx.is_past(it.since + cx.config.tuning.turns.real_time_save);
        let due = self.running.iter_mut().filter(|(_, it)| !it.has_fallback && is_due(it));
        let (job, running) = due.filter(|it| is_wanted(it.1.actor)).min_by_key(|it| it.0)?;
        running.has_fallback = true;
        Some((*job, running.actor))
    }

    pub(super) fn note_postponed(&mut self, id: ActorId) {
        self.postponed.insert(id);
    }

    /// Has some actors try their postponed messages again. Starting anywhere gives each the same chance.
    pub(super) fn resume_postponed(&mut self, Parts { cx, actors, shards, .. }: &mut Parts) {
        if self.postponed.is_empty() {
            return;
        }
        let (start, most) = (ActorId(cx.random.u128(..)), cx.config.tuning.turns.resumed_per_tick);
        let in_turn = self.postponed.range(start..).chain(self.postponed.range(..start));
        for id in in_turn.take(most).copied().collect::<Vec<_>>() {
            self.postponed.remove(&id);
            actors.get_mut(id).into_iter().for_each(|slot| slot.chores.resume_postponed = true);
            actors.look_ahead(shards, id);
        }
    }

    pub(super) fn running_in(&self, range: Range) -> impl Iterator<Item = (JobId, Running)> {
        let inside = self.running.iter().filter(move |(_, it)| range.contains(it.actor));
        inside.map(|(job, running)| (*job, *running))
    }

    /// The work that the lane's workers have from all hosts.
    fn handed_out(&self, lane: Lane) -> Duration {
        self.lanes[lane as usize].handed_out + self.lanes[lane as usize].elsewhere
    }

    /// Whether the lane would still have a free worker with one more visit.
    fn leaves_a_worker(&self, cx: &Context, lane: Lane) -> bool {
        self.handed_out(lane) + SLICE < SLICE * cx.config.workers as u32
    }

    /// How much one more visit in this lane may log before its end. The log takes that even if it is full,
    /// so each further visit gets less. A quick visit is over before it needs any.
    pub(super) fn interim_bytes(&self, lane: Lane) -> usize {
        let others = self.handed_out(lane).div_duration_f32(SLICE) as usize;
        if lane == Lane::Quick { 0 } else { UNCOMMITTED_BYTES / (others + 1) }
    }

    /// Whether results are due within a moment.
    pub(super) fn expects_results(&self) -> bool {
        self.lanes[Lane::Quick as usize].is_held()
    }

    /// The actors that are in a lane or on a worker.
    pub(super) fn waiting(&self) -> impl Iterator<Item = ActorId> {
        let ready = self.lanes.iter().flat_map(LaneQueue::waiting).chain(self.gathering.waiting());
        ready.chain(self.running.values().map(|running| running.actor))
    }
}

fn lane_for(slot: &Slot) -> Lane {
    let needs_image = |actor: &Actor| !slot.is_loaded && actor.needs_image();
    let restores = slot.remedy.is_some() || slot.actor.as_deref().is_none_or(needs_image);
    let loads = restores || !slot.is_loaded;

    if loads && slot.image.bytes() > LARGE_BYTES {
        Lane::Bulk
    } else if slot.usage.slowness > SLOW_TURN
        || slot.usage.is_behind()
        || (restores && slot.image.entry_bytes() > FEW_ENTRY_BYTES)
        || (!slot.followed.is_empty() && slot.usage.last_visit > SLICE)
    {
        Lane::Slow
    } else {
        Lane::Quick
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::ids::NodeId;
    use crate::time::{Now, WallTime};

    /// An actor that is behind, after a visit of 8 ms that began at the start of time.
    fn after_a_visit(scheduler: &mut Scheduler, senders: u32) -> Usage {
        let mut usage = Usage::default();
        (usage.last_visit, usage.last_cpu_time) = (8 * SLICE, 8 * SLICE);
        (usage.senders, usage.left_waiting) = (senders, senders);
        let (actor, lane, since) = (ActorId(1), Lane::Slow, Instant(0));
        let visit =
            Running { actor, lane, since, runs_turns: true, has_fallback: false, place: None };
        scheduler.charge(&mut usage, visit);
        usage
    }

    #[test]
    fn a_hub_has_a_share_for_each_waiting_sender_and_runs_as_long_as_a_slow_trip_took() {
        let scheduler = &mut Scheduler::default();
        let [room, hub] = [2, 2000].map(|senders| after_a_visit(scheduler, senders));
        let slow = Lane::Slow as usize;
        assert_eq!(room.virtual_ends[slow], 1000 * hub.virtual_ends[slow]);
        let slices_at = |slices: u32, workers| {
            let now = Now { instant: Instant(0) + slices * SLICE, wall: WallTime(0) };
            let config = Config { workers, ..Config::default() };
            let cx = Context::new(config, Identity::for_test(NodeId(1)), 0, now);
            [&room, &hub].map(|usage| scheduler.slice(&cx, usage, Lane::Slow))
        };
        assert_eq!(slices_at(9, 1), [4 * SLICE; 2]);
        assert_eq!(slices_at(208, 1), [4 * SLICE, 200 * SLICE]);
        assert_eq!(slices_at(60_000, 1), [4 * SLICE, START_WITHIN]);
        assert_eq!(slices_at(108, 2), [300 * SLICE; 2]);
    }
}
