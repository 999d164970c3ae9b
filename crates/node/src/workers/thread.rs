//! One worker thread, and the notes by which the watchdog sees what it runs.

use std::{
    cell::Cell,
    io,
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
};

use decant_core::{
    api::work::{Done, Job, JobId, Lane, SAVE, Worker},
    time::Instant,
};
use decant_wire::Address;

use super::{aborts, pool::Pool, thread_state::Thread};
use crate::{STACK_BYTES, clock::Clock, inbox::Inbox};

thread_local! {
    pub(super) static IN_TURN: Cell<bool> = const { Cell::new(false) };
}

/// The call of the game's code that a thread is in, or else its last one.
#[derive(Default, Clone)]
pub(super) struct Call {
    pub(super) number: u64,
    /// Absent between calls.
    pub(super) within: Option<(JobId, Address)>,
    pub(super) task: String,
    /// The handler that goes into quarantine in the task's place, or else empty.
    blamed: String,
    /// The watchdog has given the job up, so its result must not be handed in.
    pub(super) is_abandoned: bool,
}

impl Call {
    /// What must not run again if this call never ends.
    pub(super) fn culprit(&self) -> String {
        if self.task == SAVE && !self.blamed.is_empty() { &self.blamed } else { &self.task }.clone()
    }
}

/// What the watchdog knows of a thread.
pub(super) struct Notes {
    pub(super) thread: Thread,
    call: Mutex<Call>,
}

impl Notes {
    pub(super) fn call(&self) -> MutexGuard<'_, Call> {
        self.call.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Every worker thread that is alive.
#[derive(Default, Clone)]
pub(crate) struct Roster(Arc<Mutex<Vec<Arc<Notes>>>>);

impl Roster {
    pub(super) fn lock(&self) -> MutexGuard<'_, Vec<Arc<Notes>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A thread that runs jobs. The watchdog looks at it for as long as this lives.
pub(crate) struct Runner {
    pub(crate) inbox: Inbox,
    notes: Arc<Notes>,
    roster: Roster,
    clock: Clock,
    job: JobId,
    _stack: aborts::SignalStack,
}

impl Runner {
    pub(super) fn new(pool: &Pool) -> io::Result<Self> {
        // Only doors need them. The event loop comes through here, and starts the effects' threads.
        #[cfg(linux)]
        crate::process::drop_capabilities()?;
        let notes = Arc::new(Notes { thread: Thread::current(), call: Mutex::default() });
        let (inbox, roster, clock) = (pool.inbox.clone(), pool.roster.clone(), pool.clock);
        let _stack = aborts::catch_aborts_in_turns()?;
        roster.lock().push(notes.clone());
        Ok(Self { inbox, notes, roster, clock, job: JobId(0), _stack })
    }

    /// Returns nothing if the watchdog has given the job up meanwhile.
    pub(crate) fn run(&mut self, job: Job) -> Option<Done> {
        self.job = job.id;
        Some(job.run(self)).filter(|_| !self.notes.call().is_abandoned)
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.roster.lock().retain(|other| !Arc::ptr_eq(other, &self.notes));
    }
}

impl Worker for Runner {
    fn now(&mut self) -> Instant {
        self.clock.instant(std::time::Instant::now())
    }

    #[cfg(linux)]
    fn cpu_time(&mut self) -> Instant {
        Instant::default() + super::thread_state::own_cpu_time()
    }

    fn enter(&mut self, actor: &Address, task: &str) {
        let mut call = self.notes.call();
        call.number += 1;
        call.within = Some((self.job, actor.clone()));
        task.clone_into(&mut call.task);
        IN_TURN.set(true);
    }

    fn blame(&mut self, handler: &str) {
        handler.clone_into(&mut self.notes.call().blamed);
    }

    fn leave(&mut self) {
        IN_TURN.set(false);
        let mut call = self.notes.call();
        call.within = None;
        call.blamed.clear();
    }
}

pub(super) fn spawn(pool: Arc<Pool>, number: usize) -> io::Result<()> {
    let name = format!("{:?}-{number}", pool.lane).to_lowercase();
    let run = move || {
        let panicked = |_| Err(io::Error::other("a worker panicked outside the game's code"));
        let result = panic::catch_unwind(AssertUnwindSafe(|| work(&pool, number)));
        result.unwrap_or_else(panicked).unwrap_or_else(|why| pool.fail(why));
    };
    thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn(run).map(drop)
}

fn work(pool: &Pool, number: usize) -> io::Result<()> {
    let mut runner = Runner::new(pool)?;
    // When cores are short, the loop and the clients' sockets go before all workers, or the node
    // would seem dead. Among the workers, quick turns go first.
    runner.notes.thread.lower_priority(match pool.lane {
        Lane::Quick => 5,
        Lane::Slow => 7,
        Lane::Bulk => 10,
    });

    let mut result = None;
    while let Some(job) = pool.exchange(number, result) {
        result = runner.run(job);
        if result.is_none() {
            pool.dismiss(number);
            break;
        }
    }
    Ok(())
}

/// A handler's panic only fails its message, and a client may cause one at will. So it gets a line
/// in the log, but not a backtrace and a blocking write.
pub(crate) fn quieten_panics_in_turns() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| match panic.location() {
        Some(at) if IN_TURN.get() => tracing::warn!(%at, "a handler panicked"),
        _ => usual(panic),
    }));
}
