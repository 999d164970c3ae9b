//! The game, wrapped so that another thread can see which turn is running.

use std::{
    cell::Cell,
    panic,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
};

use bytes::Bytes;
use decant_core::api::game::{Call, Game, Instance, Turn};
use decant_wire::{Address, Failure};

thread_local! {
    static IN_TURN: Cell<bool> = const { Cell::new(false) };
}

/// The turn that is running, or else the last one.
#[derive(Default, Clone)]
pub(super) struct Running {
    pub(super) number: u64,
    /// Absent between turns.
    pub(super) actor: Option<Address>,
    pub(super) message: String,
    /// The watchdog has given the turn up, and it must not end.
    pub(super) condemned: bool,
}

/// Where the loop notes its turns for the watchdog.
#[derive(Default, Clone)]
pub(crate) struct Slate(Arc<Mutex<Running>>);

impl Slate {
    pub(crate) fn watch(&self, game: Arc<dyn Game + Send + Sync>) -> Arc<dyn Game + Send + Sync> {
        Arc::new(Watched { inner: game, slate: self.clone() })
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Running> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn begin(&self, actor: &Address, message: &str) -> Noted<'_> {
        let mut running = self.lock();
        running.number += 1;
        running.actor = Some(actor.clone());
        message.clone_into(&mut running.message);
        IN_TURN.set(true);
        Noted(self)
    }
}

/// Ends the note when the turn returns or panics.
struct Noted<'a>(&'a Slate);

impl Drop for Noted<'_> {
    fn drop(&mut self) {
        IN_TURN.set(false);
        let mut running = self.0.lock();
        if running.condemned {
            drop(running);
            // Were the turn logged after all, it would stall every node that replays it.
            loop {
                thread::park();
            }
        }
        running.actor = None;
    }
}

struct Watched<T> {
    inner: T,
    slate: Slate,
}

impl Watched<Arc<dyn Game + Send + Sync>> {
    fn wrap(&self, inner: Box<dyn Instance>) -> Box<dyn Instance> {
        Box::new(Watched { inner, slate: self.slate.clone() })
    }
}

impl Game for Watched<Arc<dyn Game + Send + Sync>> {
    fn create(&self, address: &Address) -> Result<Box<dyn Instance>, Failure> {
        self.inner.create(address).map(|instance| self.wrap(instance))
    }

    fn load(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, String> {
        self.inner.load(address, state).map(|instance| self.wrap(instance))
    }
}

impl Instance for Watched<Box<dyn Instance>> {
    fn turn(&mut self, call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure> {
        let _noted = self.slate.begin(turn.address, call.name());
        self.inner.turn(call, turn)
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        self.inner.save(out)
    }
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
