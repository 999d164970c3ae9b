//! One worker thread, and the notes by which the watchdog sees what it runs.

use std::{
    cell::Cell,
    collections::HashMap,
    io,
    panic::{self, AssertUnwindSafe},
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};

use decant_core::api::tuning::limits::PANIC_CHARS;
use decant_core::{
    api::observed::{Observed, TurnStart},
    api::work::{Admission, Caller, JobId, Lane, Worker},
    api::{aborts::Abort, access::SubjectId},
    driver::{Done, Job},
    ids::Life,
    time::Instant,
};
use decant_wire::{Address, Code, Failure};
use tokio::sync::OwnedSemaphorePermit;

use super::{
    aborts,
    pool::Pool,
    rationing::{Handler, Rationing},
    thread_state::Thread,
};
use crate::tuning::workers::{CACHED_BLOCK_BYTES, ROUNDS_TO_SETTLE, STACK_BYTES};
use crate::{
    allocator,
    clock::Clock,
    inbox::Inbox,
    logging,
    observer::{Observer, TurnObserver},
};

thread_local! {
    pub(super) static IN_TURN: Cell<bool> = const { Cell::new(false) };
    /// Where the call under way has panicked, and why.
    static PANIC: Cell<Option<(String, String)>> = const { Cell::new(None) };
}

/// The call of the game's code that a thread is in, or else its last one.
#[derive(Default, Clone)]
pub(super) struct Call {
    pub(super) number: u64,
    /// Absent between jobs.
    pub(super) job: Option<JobId>,
    /// Absent between calls.
    pub(super) actor: Option<Address>,
    pub(super) task: String,
    pub(super) life: Life,
    /// The size of the state that was last loaded.
    pub(super) state_bytes: usize,
    /// The handler that goes into quarantine in the task's place, and the player or the actor who
    /// called it. Each is empty if there is none.
    blamed: String,
    player: String,
    sender: Option<Address>,
    is_direct: bool,
    is_overdue: bool,
    /// The watchdog has given the job up, so its result must not be handed in.
    pub(super) is_abandoned: bool,
}

impl Call {
    /// What must not run again if this call never ends.
    pub(super) fn culprit(&self) -> &str {
        if self.blamed.is_empty() { &self.task } else { &self.blamed }
    }

    pub(super) fn player(&self) -> Option<&str> {
        Some(&*self.player).filter(|it| !it.is_empty())
    }

    pub(super) fn caller(&self) -> Caller<'_> {
        let player = self.player();
        Caller::of(player.filter(|_| self.is_direct), self.sender.as_ref()).set_off_by(player)
    }

    pub(super) fn set_caller(&mut self, caller: Caller) {
        caller.player().unwrap_or_default().clone_into(&mut self.player);
        (self.sender, self.is_direct) = (caller.sender().cloned(), caller.is_direct());
    }

    /// What is recorded if it ends the process now.
    pub(super) fn abort(&self) -> Abort {
        Abort {
            task: self.culprit().into(),
            player: self.player().map(Into::into),
            at: Clock::corrected_wall(),
        }
    }

    pub(super) fn handler(&self) -> Option<Handler> {
        Some((self.actor.as_ref()?.kind().into(), self.culprit().into()))
    }

    pub(super) fn is_in(&self, (kind, name): &Handler) -> bool {
        self.actor.as_ref().is_some_and(|actor| actor.kind() == kind) && self.culprit() == name
    }
}

/// What a step of an effect has of its rations.
pub(super) struct Permits {
    pub(super) of_owner: OwnedSemaphorePermit,
    pub(super) of_name: OwnedSemaphorePermit,
}

/// Whose an effect is: the player's who has set it off, or else its actor's.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Owner {
    Player(String),
    Actor(Address),
}

impl Owner {
    pub(super) fn of(actor: &Address, player: Option<&str>) -> Self {
        player.map_or_else(|| Self::Actor(actor.clone()), |it| Self::Player(it.into()))
    }
}

/// The permit of each owner and task whose effects must wait since one hangs. A player's is held only
/// until its bar ends.
type HungEffects = HashMap<(Owner, String), (OwnedSemaphorePermit, Option<std::time::Instant>)>;

/// What the watchdog knows of a thread.
pub(super) struct Notes {
    pub(super) thread: Thread,
    call: Mutex<Call>,
    permits: Mutex<Option<Permits>>,
    /// What counts its turns, if it runs any.
    pub(super) observer: OnceLock<Observer>,
}

impl Notes {
    #[cfg(test)]
    pub(super) fn in_a_call(actor: &str, task: &str, player: &str) -> Arc<Self> {
        let (actor, task, player) = (actor.parse().ok(), task.into(), player.into());
        let call = Mutex::new(Call { actor, task, player, is_direct: true, ..Call::default() });
        Arc::new(Self {
            thread: Thread::current(),
            call,
            permits: Mutex::default(),
            observer: OnceLock::new(),
        })
    }

    pub(super) fn swap_permits(&self, new: Option<Permits>) -> Option<Permits> {
        std::mem::replace(&mut self.permits.lock().unwrap_or_else(PoisonError::into_inner), new)
    }

    pub(super) fn call(&self) -> MutexGuard<'_, Call> {
        self.call.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Every worker thread that is alive, and how threads are rationed.
#[derive(Default, Clone)]
pub(crate) struct Roster(Arc<Lists>);

/// Whoever locks one of these and a [`Call`] too, locks the call last, or else just before `hung_effects`.
#[derive(Default)]
struct Lists {
    threads: Mutex<Vec<Arc<Notes>>>,
    rationing: Mutex<Rationing>,
    /// Spares turns the lock while nothing is overdue.
    rations: AtomicBool,
    /// The same for turns that no player has caused, while little is.
    rations_others: AtomicBool,
    /// Whether any thread is abandoned. Only then are regulars noted.
    has_abandoned: AtomicBool,
    /// The effect that ran last.
    last_effect: Mutex<Call>,
    hung_effects: Mutex<HungEffects>,
}

impl Roster {
    pub(super) fn lock(&self) -> MutexGuard<'_, Vec<Arc<Notes>>> {
        self.0.threads.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn rationing<T>(&self, with: impl FnOnce(&mut Rationing) -> T) -> T {
        let mut rationing = self.0.rationing.lock().unwrap_or_else(PoisonError::into_inner);
        let result = with(&mut rationing);
        self.0.rations.store(!rationing.is_calm(), Relaxed);
        self.0.has_abandoned.store(rationing.abandoned > 0, Relaxed);
        self.0.rations_others.store(!rationing.is_calm_for_others(), Relaxed);
        result
    }

    pub(super) fn last_effect(&self) -> MutexGuard<'_, Call> {
        self.0.last_effect.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn hung_effects(&self) -> MutexGuard<'_, HungEffects> {
        self.0.hung_effects.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Counts this job against its player and its handler, until it ends.
    pub(super) fn note_overdue(&self, job: JobId) {
        let notes = self.lock().iter().rfind(|notes| notes.call().job == Some(job)).cloned();
        let Some(notes) = notes else { return };
        self.rationing(|rationing| {
            let mut call = notes.call();
            if call.job == Some(job) && !call.is_abandoned {
                call.is_overdue = true;
                rationing.overdue.push(notes.clone());
            }
        });
    }
}

/// The watchdog looks at the calling thread for as long as this lives.
pub(super) struct Watched {
    pub(super) notes: Arc<Notes>,
    roster: Roster,
    _stack: aborts::SignalStack,
}

impl Watched {
    pub(super) fn new(roster: &Roster, is_the_games: bool) -> io::Result<Self> {
        let notes = Arc::new(Notes {
            thread: Thread::current(),
            call: Mutex::default(),
            permits: Mutex::default(),
            observer: OnceLock::new(),
        });
        let _stack = aborts::catch_aborts(is_the_games)?;
        roster.lock().push(notes.clone());
        Ok(Self { notes, roster: roster.clone(), _stack })
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.roster.lock().retain(|other| !Arc::ptr_eq(other, &self.notes));
    }
}

/// A thread that runs jobs.
pub(crate) struct Runner {
    pub(crate) inbox: Inbox,
    notes: Arc<Notes>,
    roster: Roster,
    clock: Clock,
    cores: usize,
    /// When the latest call began.
    entered: Instant,
    /// As the job under way has noted it.
    life: Life,
    rounds: u64,
    /// When the thread's CPU clock was last read, and what it said.
    #[cfg(linux)]
    cpu_reading: (Instant, Instant),
    observer: TurnObserver,
    _watched: Watched,
}

impl Runner {
    pub(super) fn new(pool: &Pool) -> io::Result<Self> {
        // Only doors need them. The event loop comes through here, and starts the effects' threads.
        #[cfg(linux)]
        crate::process::drop_capabilities()?;
        // One bulk job can allocate millions of times.
        allocator::set_thread_cache(pool.lane == Lane::Bulk);
        let (inbox, roster, clock) = (pool.inbox.clone(), pool.roster.clone(), pool.clock);
        let _watched = Watched::new(&roster, false)?;
        _watched.notes.observer.get_or_init(|| pool.observer.clone());
        Ok(Self {
            inbox,
            notes: _watched.notes.clone(),
            roster,
            clock,
            cores: pool.cores,
            entered: Instant::default(),
            life: Life::default(),
            rounds: 0,
            #[cfg(linux)]
            cpu_reading: Default::default(),
            observer: TurnObserver::new(&pool.observer, clock),
            _watched,
        })
    }

    /// Notes that the thread has finished a job, a call of the game, or a pass of the loop.
    pub(crate) fn count_round(&mut self) {
        self.rounds += 1;
        if self.rounds == ROUNDS_TO_SETTLE {
            allocator::set_thread_cache(true);
            allocator::cache_blocks_upto(CACHED_BLOCK_BYTES);
        }
    }

    /// Returns nothing if the watchdog has given the job up meanwhile.
    pub(crate) fn run(&mut self, job: Job) -> Option<Done> {
        self.watch(job.id, |runner| job.run(runner))
    }

    fn watch(&mut self, job: JobId, run: impl FnOnce(&mut Self) -> Done) -> Option<Done> {
        self.notes.call().job = Some(job);
        self.life = Life::default();
        let done = run(self);
        self.count_round();
        let mut call = self.notes.call();
        call.job = None;
        let (was_overdue, is_abandoned) = (std::mem::take(&mut call.is_overdue), call.is_abandoned);
        drop(call);
        if was_overdue {
            self.roster.rationing(|it| it.overdue.retain(|other| !Arc::ptr_eq(other, &self.notes)));
        }
        (!is_abandoned).then_some(done)
    }
}

impl Worker for Runner {
    fn now(&mut self) -> Instant {
        self.clock.instant(std::time::Instant::now())
    }

    #[cfg(linux)]
    fn cpu_time(&mut self) -> Instant {
        let now = self.now();
        if now.since(self.cpu_reading.0) >= crate::tuning::workers::CPU_READING_LASTS {
            self.cpu_reading = (now, Instant::default() + super::thread_state::own_cpu_time());
        }
        self.cpu_reading.1 + now.since(self.cpu_reading.0)
    }

    fn enter(&mut self, actor: &Address, task: &str) {
        self.entered = self.now();
        self.observer.enter(actor, task);
        let mut call = self.notes.call();
        call.number += 1;
        (call.actor, call.life) = (Some(actor.clone()), self.life);
        task.clone_into(&mut call.task);
        IN_TURN.set(true);
    }

    fn note_life(&mut self, life: Life) {
        self.life = life;
    }

    fn admit(&mut self, actor: &Address, handler: &str, caller: Caller) -> Admission {
        let Lists { rations, rations_others, .. } = &*self.roster.0;
        let rations = if caller.player().is_some() { rations } else { rations_others };
        if !rations.load(Relaxed) {
            return Admission::Now;
        }
        let (handler, now) = ((actor.kind().into(), handler.into()), std::time::Instant::now());
        self.roster.rationing(|it| it.admit(&handler, caller, self.cores, now))
    }

    fn expect_state(&mut self, bytes: usize) {
        self.notes.call().state_bytes = bytes;
    }

    fn blame(&mut self, handler: &str, caller: Caller) {
        let mut call = self.notes.call();
        handler.clone_into(&mut call.blamed);
        call.set_caller(caller);
    }

    fn note_unsaved(&mut self, actor: &Address, handler: &str, Failure { code, reason }: &Failure) {
        self.observer.note_unsaved(actor, handler, *code);
        if *code == Code::Panicked {
            tracing::warn!(
                actor = actor.as_str(),
                handler,
                reason,
                "a turn's state can't be saved"
            );
        }
    }

    fn begin_turn(&mut self, turn: &TurnStart) {
        self.observer.begin(turn);
    }

    fn end_turn(&mut self, turn: &TurnStart, result: Result<usize, &Failure>) -> Observed {
        self.observer.end(turn, result)
    }

    fn leave(&mut self) {
        self.count_round();
        IN_TURN.set(false);
        if self.notes.call().is_abandoned {
            self.observer.stop_counting();
        }
        self.observer.leave(self.entered);
        let mut call = self.notes.call();
        if let Some(((at, reason), actor)) = PANIC.take().zip(call.actor.as_ref()) {
            let (handler, player) = (call.task.as_str(), call.player.as_str());
            tracing::warn!(
                actor = actor.as_str(),
                handler,
                player,
                reason,
                at,
                "a handler panicked"
            );
        }
        let late = call.is_overdue.then(|| call.handler()).flatten();
        // Every attacker has joined.
        let counts = self.roster.0.has_abandoned.load(Relaxed)
            && call.is_direct
            && !call.culprit().starts_with("on_");
        let regular = counts.then(|| SubjectId::of(&call.player));
        call.actor = None;
        call.blamed.clear();
        call.set_caller(Caller::Other);
        drop(call);
        if let Some(player) = regular {
            self.roster.rationing(|it| it.note_good_turn(player));
        }
        if let Some(handler) = late {
            let took = self.now().since(self.entered);
            self.roster.rationing(|it| it.note_late_end(handler, took));
        }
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

/// When cores are short, the loop and the clients' sockets go before all workers, or the node
/// would seem dead. Among the workers, quick turns go first.
pub(crate) fn niceness(lane: Lane) -> i32 {
    match lane {
        Lane::Quick => 5,
        Lane::Slow => 7,
        Lane::Bulk => 10,
    }
}

/// Puts the calling thread so many steps behind the event loop, for good.
pub(crate) fn lower_priority(by: i32) {
    Thread::current().lower_priority(by);
}

fn work(pool: &Pool, number: usize) -> io::Result<()> {
    let mut runner = Runner::new(pool)?;
    lower_priority(niceness(pool.lane));
    #[cfg(linux)]
    if pool.lane == Lane::Quick {
        crate::slices::shorten();
    } else {
        crate::slices::restore();
    }

    let mut result = None;
    while let Some(job) = pool.exchange(number, result) {
        result =
            runner.watch(job.id, |runner| job.run_with_interims(runner, |it| pool.hand_in(it)));
        if result.is_none() {
            pool.dismiss(number);
            break;
        }
    }
    Ok(())
}

/// A handler's panic only fails its message, and a client may cause one at will. So it gets a line
/// in the log, but not a blocking write, and only the first at each place gets a backtrace.
pub(crate) fn quieten_panics_in_turns() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| match panic.location() {
        Some(at) if IN_TURN.get() => {
            let reason = panic.payload_as_str().unwrap_or_default();
            logging::log_first_backtrace(&at.to_string());
            PANIC.set(Some((at.to_string(), reason.chars().take(PANIC_CHARS).collect())));
        }
        // An effect's panic is logged when it is caught.
        Some(at) if logging::is_in_scope() => logging::log_first_backtrace(&at.to_string()),
        _ => usual(panic),
    }));
}

/// The share depends on the kernel, so it is only reported.
#[cfg(linux)]
#[test]
fn known_issue_a_worker_gets_as_much_of_a_core_as_another_program() {
    let spin = |niceness| {
        Thread::current().confine();
        Thread::current().lower_priority(niceness);
        let began = std::time::Instant::now();
        while began.elapsed().as_millis() < 500 {}
        super::thread_state::own_cpu_time()
    };
    let threads = [niceness(Lane::Slow), 0].map(|it| thread::spawn(move || spin(it)));
    let [worker, other] = threads.map(|it| it.join().unwrap());
    let verdict = if worker * 2 < other { "showed" } else { "did not show" };
    println!("KNOWN ISSUE {verdict}: a worker ran for {worker:?}, and its rival for {other:?}");
}
