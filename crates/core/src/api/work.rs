//! Work that the protocol hands to worker threads: all of the game's code, and everything whose
//! cost grows with a state's size or a room's members.
//!
//! The driver answers each [`Job`](crate::driver::Job) once, with [`Event::Done`](crate::driver::Event::Done) or
//! [`Event::Hung`](crate::driver::Event::Hung). Jobs may finish in any order. Before that it may report a job
//! as [overdue](crate::driver::Event::Overdue).

use decant_wire::Address;
use serde::{Deserialize, Serialize};

use crate::time::Instant;

/// Matches a result with its job.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// How long a job is expected to take. Each lane has threads of its own, so that a short job never
/// waits for a long one to end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// About a millisecond at most.
    Quick,
    /// Slow turns and replays.
    Slow,
    /// Saving, loading and packing large states.
    Bulk,
}

impl Lane {
    /// Every lane, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Quick, Self::Slow, Self::Bulk];
}

/// The thread that runs a job.
pub trait Worker {
    /// The node's monotonic clock.
    fn now(&mut self) -> Instant;

    /// A clock that stands still while the thread waits for a core, where there is such a clock.
    fn cpu_time(&mut self) -> Instant {
        self.now()
    }

    /// The game's code is about to run `task` for `actor`. The task is the name of a handler, or
    /// one of [`LOAD`], [`SAVE`] and [`REPLAY`].
    fn enter(&mut self, actor: &Address, task: &str);

    /// Whether this handler may run for this player, in view of the calls that haven't ended.
    fn admit(&mut self, _actor: &Address, _handler: &str, _player: &str) -> Admission {
        Admission::Now
    }

    /// Holds this handler to account if the next call never ends, and the player who caused it if
    /// one did. That call is the handler itself, or saves the state that it left.
    fn blame(&mut self, _handler: &str, _player: Option<&str>) {}

    /// The game's code has returned or panicked.
    fn leave(&mut self);
}

/// When a player's message may run. A thread that hangs is lost for good, so the driver rations them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    /// At once.
    Now,
    /// Too many calls of that player, or of that handler, are overdue. It waits in its mailbox.
    Later,
    /// The node can't spare another thread for a handler that has hung. The message fails.
    Never,
}

/// The task of reading a state.
pub const LOAD: &str = "(load)";
/// The task of writing a state.
pub const SAVE: &str = "(save)";
/// The task of running a logged turn again.
pub const REPLAY: &str = "(replay)";
/// How the task of running an effect begins.
const EFFECT: &str = "(effect ";
/// In a quarantine, this stands for every task of the actor.
pub const EVERY_TASK: &str = "*";

/// The task of running the effect with this name.
pub fn effect_task(name: &str) -> String {
    format!("{EFFECT}{name})")
}

/// Whether this is what [`effect_task`] gives.
pub fn is_effect_task(task: &str) -> bool {
    task.starts_with(EFFECT)
}

/// The value of a key under [`QUARANTINE`](super::directory::QUARANTINE): the task that hung.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Quarantine {
    /// The actor never runs it.
    ForAll(String),
    /// The actor runs it for all but the one player whose message made it hang.
    ForPlayer { task: String, player: String },
}

/// Each actor's quarantine. A thread that hangs keeps the version that it began with for good, so
/// versions share their memory.
pub(crate) type Quarantined = rpds::RedBlackTreeMapSync<Address, Quarantine>;

impl Quarantine {
    pub(crate) fn new(task: String, player: Option<String>) -> Self {
        match player {
            Some(player) => Self::ForPlayer { task, player },
            None => Self::ForAll(task),
        }
    }

    /// The name of a handler or of another task, or [`EVERY_TASK`].
    pub fn task(&self) -> &str {
        let (Self::ForAll(task) | Self::ForPlayer { task, .. }) = self;
        task
    }

    /// The one player that it holds for, unless it holds for all.
    pub fn player(&self) -> Option<&str> {
        match self {
            Self::ForAll(_) => None,
            Self::ForPlayer { player, .. } => Some(player),
        }
    }

    /// Names its player, for the end of a sentence.
    pub(crate) fn for_whom(&self) -> String {
        self.player().map(|player| format!(" for the player {player:?}")).unwrap_or_default()
    }

    pub(crate) fn stops(&self, task: &str, player: Option<&str>) -> bool {
        [task, EVERY_TASK].contains(&self.task())
            && self.player().is_none_or(|it| Some(it) == player)
    }

    /// The narrowest quarantine that covers both, since an actor has only one.
    pub(crate) fn and(&self, other: &Self) -> Self {
        let task = if self.task() == other.task() { self.task() } else { EVERY_TASK };
        let player = self.player().filter(|it| Some(*it) == other.player());
        Self::new(task.into(), player.map(Into::into))
    }
}

/// A job whose call of the game's code doesn't return. The driver has abandoned its thread.
#[derive(Debug, Clone)]
pub struct Hung {
    /// The job.
    pub id: JobId,
    /// The actor and the task that were last given to [`Worker::enter`], or to [`Worker::blame`].
    pub actor: Address,
    /// See `actor`.
    pub task: String,
    /// The player who caused the call, if one did.
    pub player: Option<String>,
    /// Whether that player has to be kept from this handler on all actors.
    pub bars_player: bool,
}
