//! The threads that run the protocol's jobs, and so all of the game's code.
//!
//! Each lane has a `pool` of up to one thread for each core. A `thread` notes what it runs, and the
//! `watchdog` abandons one whose call never returns. `rationing` keeps players from causing many such.

#[cfg(linux)]
mod aborts;
mod effects;
mod gluttons;
mod own;
mod pool;
#[cfg(not(linux))]
mod portable;
mod rationing;
mod thread;
#[cfg(linux)]
mod thread_state;
pub(crate) mod watchdog;

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use decant_core::api::work::{JobId, Lane};
use decant_core::driver::Job;
#[cfg(not(linux))]
use portable::{aborts, thread_state};
pub(crate) use thread::{Roster, Runner, lower_priority, niceness, quieten_panics_in_turns};

use self::pool::Pool;
pub(crate) use self::{
    aborts::{cancel_alarm, claim_thread},
    effects::EffectWatch,
    gluttons::Gluttons,
    own::OwnJobs,
};
use crate::tuning::workers::LOOK_GAP;
use crate::{clock::Clock, inbox::Inbox, observer::Observer};

/// The event loop's handle on the workers.
pub(crate) struct Workers {
    lanes: [LaneHandle; Lane::ALL.len()],
    /// Jobs that cost less than handing them to a worker would.
    pub(crate) own: OwnJobs,
    roster: Roster,
    /// When the first of the jobs under way would be overdue.
    next_overdue: Option<Instant>,
}

struct LaneHandle {
    pool: Arc<Pool>,
    unsent: Vec<Job>,
    needs_a_look: bool,
}

impl Workers {
    pub(crate) fn new(
        cores: usize,
        clock: Clock,
        roster: &Roster,
        inbox: &Inbox,
        observer: &Observer,
    ) -> Self {
        let handle = |lane| LaneHandle {
            pool: Arc::new(Pool::new(
                lane,
                cores,
                clock,
                roster.clone(),
                inbox.clone(),
                observer.clone(),
            )),
            unsent: Vec::new(),
            needs_a_look: false,
        };
        let lanes = Lane::ALL.map(handle);
        let own = OwnJobs::new(lanes[Lane::Quick as usize].pool.clone());
        Self { lanes, own, roster: roster.clone(), next_overdue: None }
    }

    /// The loop may itself run a job that is expected to take less than `cheap`.
    pub(crate) fn submit(&mut self, job: Job, cheap: Duration) {
        if job.lane == Lane::Quick && job.expected < cheap {
            self.own.jobs.push_back(job);
        } else {
            self.lanes[job.lane as usize].unsent.push(job);
        }
    }

    /// Makes all quick jobs of this pass cheap ones, if together they are expected to take less than `time`.
    /// To wake a worker for a few, and then the loop for their results, would cost about as much again.
    pub(crate) fn keep_quick_jobs_within(&mut self, time: Duration) {
        let unsent = &mut self.lanes[Lane::Quick as usize].unsent;
        let all = self.own.jobs.iter().chain(&*unsent);
        if !unsent.is_empty() && all.map(|job| job.expected).sum::<Duration>() < time {
            self.own.jobs.extend(unsent.drain(..));
        }
    }

    /// Leaves to the workers the cheap jobs that the loop had no time for.
    pub(crate) fn give_up_cheap_jobs(&mut self) {
        self.lanes[Lane::Quick as usize].unsent.extend(self.own.jobs.drain(..));
    }

    /// Hands the jobs of this pass over.
    pub(crate) fn flush(&mut self, now: Instant) -> io::Result<()> {
        for lane in self.lanes.iter_mut().filter(|it| it.needs_a_look || !it.unsent.is_empty()) {
            lane.needs_a_look = lane.pool.feed(&mut lane.unsent, now)?;
        }
        Ok(())
    }

    /// Adds the results to those of its own jobs, and returns the jobs that have become overdue.
    pub(crate) fn collect(&mut self, now: Instant) -> Vec<JobId> {
        let (results, mut overdue) = (&mut self.own.results, Vec::new());
        let next =
            self.lanes.iter().filter_map(|lane| lane.pool.collect(now, results, &mut overdue));
        self.next_overdue = next.min();
        overdue.iter().for_each(|job| self.roster.note_overdue(*job));
        overdue
    }

    pub(crate) fn deadline(&self, now: Instant) -> Option<Instant> {
        let look = self.lanes.iter().any(|lane| lane.needs_a_look).then_some(now + LOOK_GAP);
        (!self.own.jobs.is_empty()).then_some(now).or(look).or(self.next_overdue)
    }
}
