//! The threads of one lane.
//!
//! Waking a thread costs more than most turns do. So a pass of the loop wakes only as many as its
//! jobs are expected to keep busy, and a thread wakes the loop once for all that it has finished.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use decant_core::api::work::{JobId, Lane};
use decant_core::driver::{Done, Job};

use super::thread::{self, Roster};
use crate::tuning::workers::WORTH_A_WAKE;
use crate::{
    clock::Clock,
    inbox::{Inbox, Input},
    observer::Observer,
    stalls,
};

pub(super) struct Pool {
    pub(super) lane: Lane,
    pub(super) cores: usize,
    pub(super) clock: Clock,
    pub(super) roster: Roster,
    pub(super) inbox: Inbox,
    pub(super) observer: Observer,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<(Instant, Job)>,
    /// What those are expected to cost.
    queued: Duration,
    results: Vec<Done>,
    /// Since when the oldest result that the loop wasn't told of has waited.
    untold_since: Option<Instant>,
    /// Each thread's job and when it began, or `None` if it is about to take one. Threads that are
    /// asleep or overdue are not among them.
    busy: BTreeMap<usize, Option<(JobId, Instant)>>,
    collected_at: Option<Instant>,
    /// The last to fall asleep is woken first, since its core still has the state of a busy actor.
    asleep: Vec<std::thread::Thread>,
    /// How many more have been told to wake.
    called: usize,
    /// Those of them that the next worker is to wake. The loop wakes only one, since each takes it a system call.
    to_wake: Vec<std::thread::Thread>,
    spawned: usize,
}

impl Pool {
    pub(super) fn new(
        lane: Lane,
        cores: usize,
        clock: Clock,
        roster: Roster,
        inbox: Inbox,
        observer: Observer,
    ) -> Self {
        Self { lane, cores, clock, roster, inbox, observer, state: Mutex::default() }
    }

    /// A job that takes longer than this is *overdue*. Its thread no longer counts,
    /// so that the jobs behind it get another.
    fn patience(&self) -> Duration {
        Duration::from_millis(match self.lane {
            Lane::Quick => 10,
            Lane::Slow => 250,
            Lane::Bulk => 1000,
        })
    }

    /// Queues jobs, and sees to threads for them. Returns whether any job is still waiting.
    pub(super) fn feed(self: &Arc<Self>, jobs: &mut Vec<Job>, now: Instant) -> io::Result<bool> {
        let mut state = self.lock();
        state.queued += jobs.iter().map(|job| job.expected).sum::<Duration>();
        state.jobs.extend(jobs.drain(..).map(|job| (now, job)));
        let Some(&(oldest, _)) = state.jobs.front() else {
            // A job may have begun since the last look, and could become overdue unseen.
            let has_new_job = state
                .busy
                .values()
                .flatten()
                .any(|(_, since)| *since >= state.collected_at.unwrap_or(*since));
            return Ok(state.untold_since.is_some() || has_new_job);
        };
        let began = || {
            state
                .busy
                .values()
                .map(|job| job.map_or(Duration::ZERO, |(_, since)| now - since.min(now)))
        };
        let working = state.busy.len() + state.called;
        // A thread that has only just begun its job will probably be free in a moment.
        let nearly_free = began().filter(|age| *age < WORTH_A_WAKE).count() + state.called;
        let needed = 1 + state.queued.div_duration_f32(WORTH_A_WAKE) as usize;
        let needed = needed.min(state.jobs.len()).saturating_sub(nearly_free);
        let needed = needed.max(usize::from(now - oldest.min(now) > 2 * WORTH_A_WAKE));
        let needed = needed.min(self.cores.saturating_sub(working));
        let still_asleep = state.asleep.len().saturating_sub(needed);
        let mut woken = state.asleep.split_off(still_asleep);
        state.called += woken.len();
        let new = state.spawned..state.spawned + needed - woken.len();
        state.busy.extend(new.clone().map(|number| (number, None)));
        state.spawned = new.end;
        let first = woken.pop();
        state.to_wake.append(&mut woken);
        drop(state);
        first.iter().for_each(std::thread::Thread::unpark);
        new.into_iter().try_for_each(|number| thread::spawn(self.clone(), number))?;
        Ok(true)
    }

    /// Takes the results, and the jobs that have become overdue. Returns when the next will.
    pub(super) fn collect(
        &self,
        now: Instant,
        results: &mut Vec<Done>,
        overdue: &mut Vec<JobId>,
    ) -> Option<Instant> {
        let mut state = self.lock();
        results.append(&mut state.results);
        (state.untold_since, state.collected_at) = (None, Some(now));
        let late = state
            .busy
            .extract_if(.., |_, job| job.is_some_and(|(_, since)| since + self.patience() <= now));
        overdue.extend(late.filter_map(|(_, job)| Some(job?.0)));
        state.busy.values().flatten().map(|(_, since)| *since + self.patience()).min()
    }

    /// Hands in a part of a result. The loop finds it in its next pass: to wake it would hold the job up.
    pub(super) fn hand_in(&self, interim: Done) {
        self.lock().results.push(interim);
    }

    /// Hands in the result of a thread's last job, and waits for its next. `None` means that the
    /// lane has threads enough without it.
    pub(super) fn exchange(&self, number: usize, result: Option<Done>) -> Option<Job> {
        let now = Instant::now();
        let mut state = self.lock();
        if let Some(result) = result {
            state.results.push(result);
            let since = *state.untold_since.get_or_insert(now);
            let next = state.jobs.front().map_or(WORTH_A_WAKE, |(_, job)| job.expected);
            if now - since.min(now) + next >= WORTH_A_WAKE {
                state.untold_since = None;
                drop(state);
                self.inbox.post(Input::Results);
                state = self.lock();
            }
        }
        loop {
            while let Some(other) = state.to_wake.pop() {
                drop(state);
                other.unpark();
                state = self.lock();
            }
            if let Some((queued_at, job)) = state.jobs.pop_front() {
                let now = Instant::now();
                state.queued -= job.expected;
                state.busy.insert(number, Some((job.id, now)));
                drop(state);
                if self.lane == Lane::Quick {
                    stalls::note(now - queued_at, || "a turn waited for a worker".into());
                }
                return Some(job);
            }
            state.busy.remove(&number);
            // Twice as many as can be busy, or each stall of the machine would replace them all.
            if state.asleep.len() >= 2 * self.cores {
                return None;
            }
            let me = std::thread::current();
            state.asleep.push(me.clone());
            while state.asleep.iter().any(|it| it.id() == me.id()) {
                drop(state);
                std::thread::park();
                state = self.lock();
            }
            state.called -= 1;
        }
    }

    /// Forgets a thread that the watchdog has abandoned.
    pub(super) fn dismiss(&self, number: usize) {
        self.lock().busy.remove(&number);
    }

    pub(super) fn fail(&self, why: io::Error) {
        self.inbox.post(Input::Failed(why));
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
