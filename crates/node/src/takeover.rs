//! Running cheap turns on the event loop's own thread, without ever letting one hold the loop up.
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
    event_loop::{Ending, EventLoop},
    inbox::Input,
    sleeper::Countdown,
    stalls::Stopwatch,
    workers::Runner,
};

type Outcome = io::Result<(Ending, Box<EventLoop>)>;

struct Takeover {
    state: Mutex<State>,
    /// It runs only while the loop's thread runs jobs, so the sentinel sleeps unless those take long.
    countdown: Countdown,
    gap: Duration,
}

#[derive(Default)]
struct State {
    /// The loop, while its thread runs this job.
    put_down: Option<(Box<EventLoop>, JobId)>,
    /// Counts those jobs.
    jobs: u64,
    /// That count when the countdown began, and when that was.
    watched: Option<(u64, Instant)>,
    /// A thread that waits for the loop.
    spare: Option<mpsc::Sender<Box<EventLoop>>>,
    outcome: Option<Outcome>,
}

/// Runs the loop until it ends. The calling thread is the sentinel.
pub(crate) fn run(event_loop: EventLoop, commit_interval: Duration) -> Outcome {
    let (countdown, gap) = (Countdown::new()?, commit_interval.max(SHORTEST_GAP));
    let takeover = Arc::new(Takeover { state: Mutex::default(), countdown, gap });
    takeover.spawn(Box::new(event_loop))?;
    loop {
        takeover.countdown.wait()?;
        let mut state = takeover.lock();
        if let Some(outcome) = state.outcome.take() {
            state.spare = None;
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
        event_loop.leave_behind(job);
        match state.spare.take() {
            Some(spare) => spare.send(event_loop).expect("the spare waits until it is taken"),
            None => takeover.spawn(event_loop)?,
        }
    }
}

impl Takeover {
    /// Has the sentinel look after one gap.
    fn watch(&self, state: &mut State) {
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

    fn spawn(self: &Arc<Self>, event_loop: Box<EventLoop>) -> io::Result<()> {
        let takeover = self.clone();
        let run = move || {
            let panicked = |_| Err(io::Error::other("the event loop panicked"));
            let carried = catch_unwind(AssertUnwindSafe(|| takeover.carry(event_loop)));
            if let Some(outcome) = carried.unwrap_or_else(panicked).transpose() {
                takeover.lock().outcome = Some(outcome);
                takeover.countdown.set(Some(Duration::ZERO));
            }
        };
        thread::Builder::new().name("loop".into()).stack_size(STACK_BYTES).spawn(run).map(drop)
    }

    /// Runs passes until the loop ends, or until this thread is needed no more.
    fn carry(
        &self,
        mut event_loop: Box<EventLoop>,
    ) -> io::Result<Option<(Ending, Box<EventLoop>)>> {
        let mut runner = event_loop.workers.runner()?;
        allocator::purge_in_the_background();
        let (mut stopwatch, mut deadline) = (Stopwatch::new("the loop"), Instant::now());
        loop {
            event_loop.begin_pass(&mut stopwatch, deadline)?;
            while let Some(job) = event_loop.next_own_job() {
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
        event_loop: Box<EventLoop>,
        runner: &mut Runner,
        job: Job,
        stopwatch: &mut Stopwatch,
    ) -> Option<Box<EventLoop>> {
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
            let (spare, handed_over) = state.spare.is_none().then(mpsc::channel)?;
            state.spare = Some(spare);
            drop(state);
            let mut event_loop = handed_over.recv().ok()?;
            event_loop.workers.give_up_cheap_jobs();
            *stopwatch = Stopwatch::new("the loop");
            return Some(event_loop);
        };
        drop(state);
        done.into_iter().for_each(|done| event_loop.take_result(done));
        Some(event_loop)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
