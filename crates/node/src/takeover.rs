//! Running cheap turns on the thread of the event loop or of a host, without ever letting one hold that loop up.
//!
//! Handing a turn to a worker costs more than most turns do. But any turn may turn out to be slow,
//! or never end. So the thread puts the loop down for as long as it runs a job. If the loop is still
//! lying there when the *sentinel* next looks, another thread picks it up. Once its job has ended, the
//! old thread is the spare for the next time, unless there is one already.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

use decant_core::{
    api::work::JobId,
    driver::{Event, Job},
};

use crate::tuning::event_loop::SHORTEST_GAP;
use crate::tuning::workers::STACK_BYTES;
use crate::{
    allocator,
    inbox::Input,
    sleeper::Countdown,
    stalls::Stopwatch,
    workers::{OwnJobs, Runner},
};

/// A loop that runs some jobs in the middle of each pass.
pub(crate) trait Loop: Send + 'static {
    type Ending: Send;
    /// As the record of stalls calls it.
    const NAME: &str;

    fn thread_name(&self) -> String;
    fn own_jobs(&mut self) -> &mut OwnJobs;
    /// Takes in what has happened, and lets the protocol work. `deadline` is when it was due.
    fn begin_pass(&mut self, stopwatch: &mut Stopwatch, deadline: Instant) -> io::Result<()>;
    /// Acts on the results of its own jobs.
    fn end_pass(&mut self, stopwatch: &mut Stopwatch) -> io::Result<Option<Self::Ending>>;
    /// Returns the deadline that the wait had.
    fn wait(&mut self) -> io::Result<Instant>;
}

type Ended<L> = (<L as Loop>::Ending, Box<L>);

struct Takeover<L: Loop> {
    state: Mutex<State<L>>,
    /// It runs only while the loop's thread runs jobs, so the sentinel sleeps unless those take long.
    countdown: Countdown,
    gap: Duration,
}

struct State<L: Loop> {
    /// The loop, while its thread runs this job.
    put_down: Option<(Box<L>, JobId)>,
    /// Counts those jobs.
    jobs: u64,
    /// That count when the countdown began, and when that was.
    watched: Option<(u64, Instant)>,
    spare: Spare<Box<L>>,
    outcome: Option<io::Result<Ended<L>>>,
}

/// The thread that picks the loop up next.
enum Spare<L> {
    Wanted,
    Waiting(mpsc::Sender<L>),
    /// The loop has ended. A thread that was left behind may end its job much later.
    Unwanted,
}

impl<L> Spare<L> {
    /// Makes the calling thread the spare, if one is wanted.
    fn enlist(&mut self) -> Option<mpsc::Receiver<L>> {
        let (spare, handed_over) = matches!(self, Self::Wanted).then(mpsc::channel)?;
        *self = Self::Waiting(spare);
        Some(handed_over)
    }

    fn dismiss(&mut self) {
        *self = Self::Unwanted;
    }
}

/// Runs the loop until it ends. The calling thread is the sentinel.
pub(crate) fn run<L: Loop>(event_loop: L, commit_interval: Duration) -> io::Result<Ended<L>> {
    let (countdown, gap) = (Countdown::new()?, commit_interval.max(SHORTEST_GAP));
    let state =
        State { put_down: None, jobs: 0, watched: None, spare: Spare::Wanted, outcome: None };
    let takeover = Arc::new(Takeover { state: state.into(), countdown, gap });
    takeover.spawn(Box::new(event_loop))?;
    loop {
        takeover.countdown.wait()?;
        let mut state = takeover.lock();
        if let Some(outcome) = state.outcome.take() {
            state.spare.dismiss();
            return outcome;
        }
        let Some((jobs_before, _)) = state.watched.take_if(|(_, since)| since.elapsed() >= gap)
        else {
            continue;
        };
        let is_same_job = state.jobs == jobs_before;
        let Some((mut event_loop, job)) = state.put_down.take_if(|_| is_same_job) else {
            takeover.watch(&mut state);
            continue;
        };
        event_loop.own_jobs().leave_behind(job);
        match std::mem::replace(&mut state.spare, Spare::Wanted) {
            Spare::Waiting(spare) => {
                spare.send(event_loop).expect("the spare waits until it is taken")
            }
            Spare::Wanted | Spare::Unwanted => takeover.spawn(event_loop)?,
        }
    }
}

impl<L: Loop> Takeover<L> {
    /// Has the sentinel look after one gap.
    fn watch(&self, state: &mut State<L>) {
        state.watched = Some((state.jobs, Instant::now()));
        self.countdown.set(Some(self.gap));
    }

    /// The loop's thread has run the last job of its pass.
    fn end_watch(&self) {
        let mut state = self.lock();
        if state.watched.take().is_some() && state.outcome.is_none() {
            self.countdown.set(None);
        }
    }

    fn spawn(self: &Arc<Self>, event_loop: Box<L>) -> io::Result<()> {
        let (takeover, name) = (self.clone(), event_loop.thread_name());
        let run = move || {
            let panicked = |_| Err(io::Error::other(format!("{} panicked", L::NAME)));
            let carried = catch_unwind(AssertUnwindSafe(|| takeover.carry(event_loop)));
            if let Some(outcome) = carried.unwrap_or_else(panicked).transpose() {
                takeover.lock().outcome = Some(outcome);
                takeover.countdown.set(Some(Duration::ZERO));
            }
        };
        thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn(run).map(drop)
    }

    /// Runs passes until the loop ends, or until this thread is needed no more.
    fn carry(&self, mut event_loop: Box<L>) -> io::Result<Option<Ended<L>>> {
        let mut runner = event_loop.own_jobs().runner()?;
        allocator::purge_in_the_background();
        let (mut stopwatch, mut deadline) = (Stopwatch::new(L::NAME), Instant::now());
        loop {
            event_loop.begin_pass(&mut stopwatch, deadline)?;
            while let Some(job) = event_loop.own_jobs().take_next() {
                let Some(picked_up) = self.run_job(event_loop, &mut runner, job, &mut stopwatch)
                else {
                    return Ok(None);
                };
                event_loop = picked_up;
            }
            self.end_watch();
            runner.count_round();
            match event_loop.end_pass(&mut stopwatch)? {
                Some(ending) => return Ok(Some((ending, event_loop))),
                None => deadline = event_loop.wait()?,
            }
        }
    }

    /// Returns the loop. If another thread has picked it up meanwhile, that is later or never.
    fn run_job(
        &self,
        event_loop: Box<L>,
        runner: &mut Runner,
        job: Job,
        stopwatch: &mut Stopwatch,
    ) -> Option<Box<L>> {
        let mut state = self.lock();
        (state.put_down, state.jobs) = (Some((event_loop, job.id)), state.jobs + 1);
        let number = state.jobs;
        if state.watched.is_none() {
            self.watch(&mut state);
        }
        drop(state);
        let done = runner.run(job);
        let mut state = self.lock();
        let is_mine = state.jobs == number;
        let Some((mut event_loop, _)) = state.put_down.take_if(|_| is_mine) else {
            // A thread that the watchdog has given up must end.
            runner.inbox.post(Input::Event(Event::Done(done?)));
            let handed_over = state.spare.enlist()?;
            drop(state);
            let mut event_loop = handed_over.recv().ok()?;
            event_loop.own_jobs().until = None;
            *stopwatch = Stopwatch::new(L::NAME);
            return Some(event_loop);
        };
        drop(state);
        event_loop.own_jobs().results.extend(done);
        Some(event_loop)
    }

    fn lock(&self) -> MutexGuard<'_, State<L>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_thread_waits_for_a_loop_that_has_ended() {
        let mut spare = Spare::<()>::Wanted;
        let early = spare.enlist().unwrap();
        assert!(spare.enlist().is_none());
        spare.dismiss();
        assert_eq!(early.try_recv(), Err(mpsc::TryRecvError::Disconnected));
        assert!(spare.enlist().is_none());
    }
}
