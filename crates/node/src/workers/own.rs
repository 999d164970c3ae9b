//! The quick jobs that a loop runs on its own thread, under a [`takeover`](crate::takeover).

use std::{collections::VecDeque, io, sync::Arc, time::Instant};

use decant_core::api::work::JobId;
use decant_core::driver::{Done, Event, Job};

use super::{Runner, pool::Pool};
use crate::inbox::Input;
use crate::tuning::workers::PREFETCHED_JOBS;

pub(crate) struct OwnJobs {
    pub(crate) jobs: VecDeque<Job>,
    /// How long this pass may begin any.
    pub(crate) until: Option<Instant>,
    pub(crate) results: Vec<Done>,
    quick: Arc<Pool>,
}

impl OwnJobs {
    pub(super) fn new(quick: Arc<Pool>) -> Self {
        Self { jobs: VecDeque::new(), until: None, results: Vec::new(), quick }
    }

    /// For another loop.
    pub(crate) fn another(&self) -> Self {
        Self::new(self.quick.clone())
    }

    /// Lets the calling thread run jobs, under the watchdog.
    pub(crate) fn runner(&self) -> io::Result<Runner> {
        Runner::new(&self.quick)
    }

    pub(crate) fn take_next(&mut self) -> Option<Job> {
        self.until.filter(|until| !self.jobs.is_empty() && Instant::now() < *until)?;
        self.jobs.as_mut_slices().0.chunks_mut(PREFETCHED_JOBS).take(1).for_each(Job::prefetch);
        self.jobs.pop_front()
    }

    /// Goes on without the thread that is running this job.
    pub(crate) fn leave_behind(&mut self, job: JobId) {
        self.quick.roster.note_overdue(job);
        self.quick.inbox.post(Input::Event(Event::Overdue(job)));
    }
}
