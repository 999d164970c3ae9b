//! The game, wrapped so that another thread can see which turn is running.

use std::{
    cell::Cell,
    collections::BTreeMap,
    panic,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
};

use bytes::Bytes;
use decant_core::api::{
    directory::{DirectoryEvent, QUARANTINE},
    game::{Call, Game, Instance, Turn},
};
use decant_wire::{Address, Code, Failure};

thread_local! {
    pub(super) static IN_TURN: Cell<bool> = const { Cell::new(false) };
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
pub(crate) struct Slate(Arc<Shared>);

#[derive(Default)]
struct Shared {
    running: Mutex<Running>,
    /// The directory's quarantines, by actor.
    quarantined: Mutex<BTreeMap<Address, String>>,
}

impl Slate {
    pub(crate) fn watch(&self, game: Arc<dyn Game + Send + Sync>) -> Arc<dyn Game + Send + Sync> {
        Arc::new(WatchedGame { inner: game, slate: self.clone() })
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Running> {
        self.0.running.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Keeps the quarantines in step with the directory.
    pub(crate) fn follow(&self, event: &DirectoryEvent) {
        let mut quarantined = self.quarantined();
        let entries: Vec<(&String, Option<&String>)> = match event {
            DirectoryEvent::Snapshot(entries) => {
                quarantined.clear();
                entries.iter().map(|(key, value)| (key, Some(value))).collect()
            }
            DirectoryEvent::Changed(entries) => {
                entries.iter().map(|(key, value)| (key, value.as_ref())).collect()
            }
            DirectoryEvent::Reachable(_) | DirectoryEvent::Outcome(..) => return,
        };
        for (key, value) in entries {
            let Some(Ok(actor)) = key.strip_prefix(QUARANTINE).map(str::parse) else { continue };
            match value.and_then(|value| serde_json::from_str(value).ok()) {
                Some(name) => quarantined.insert(actor, name),
                None => quarantined.remove(&actor),
            };
        }
    }

    fn quarantined(&self) -> MutexGuard<'_, BTreeMap<Address, String>> {
        self.0.quarantined.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Game code outside a turn is watched like one. The protocol vetoes only turns, since it must
    /// log that; a chore that is in quarantine simply fails here.
    fn begin_chore(&self, actor: &Address, chore: &str) -> Result<Noted<'_>, String> {
        if self.quarantined().get(actor).is_some_and(|name| name == chore) {
            return Err(format!("{chore} is quarantined here, since it once never ended"));
        }
        Ok(self.begin(actor, chore))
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

struct WatchedGame {
    inner: Arc<dyn Game + Send + Sync>,
    slate: Slate,
}

struct WatchedInstance {
    inner: Box<dyn Instance>,
    address: Address,
    slate: Slate,
}

impl WatchedGame {
    fn wrap(&self, address: &Address, inner: Box<dyn Instance>) -> Box<dyn Instance> {
        Box::new(WatchedInstance { inner, address: address.clone(), slate: self.slate.clone() })
    }
}

impl Game for WatchedGame {
    fn create(&self, address: &Address) -> Result<Box<dyn Instance>, Failure> {
        let noted = self.slate.begin_chore(address, "(create)");
        let _noted = noted.map_err(|why| Failure::new(Code::Halted, why))?;
        self.inner.create(address).map(|instance| self.wrap(address, instance))
    }

    fn load(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, String> {
        let _noted = self.slate.begin_chore(address, "(load)")?;
        self.inner.load(address, state).map(|instance| self.wrap(address, instance))
    }
}

impl Instance for WatchedInstance {
    fn turn(&mut self, call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure> {
        let _noted = self.slate.begin(turn.address, call.name());
        self.inner.turn(call, turn)
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        let _noted = self.slate.begin_chore(&self.address, "(save)")?;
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
