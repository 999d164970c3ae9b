//! Work that the protocol hands to worker threads: all of the game's code, and everything whose
//! cost grows with a state's size or a room's members.
//!
//! The driver answers each [`Job`](crate::driver::Job) once, with [`Event::Done`](crate::driver::Event::Done) or
//! [`Event::Hung`](crate::driver::Event::Hung). Jobs may finish in any order. Before that it may report a job
//! as [overdue](crate::driver::Event::Overdue).

use decant_wire::{Address, Failure};
use serde::{Deserialize, Serialize};

use super::observed::{Observed, TurnStart};
use crate::ids::Life;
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
    /// Slow turns.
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
    /// one of [`LOAD`], [`SAVE`], [`DROP`] and [`VIEW`].
    fn enter(&mut self, actor: &Address, task: &str);

    /// The job's actor is in this life, and is restored to it if a later call of this job never ends.
    fn note_life(&mut self, _life: Life) {}

    /// Whether this handler may run for this caller, in view of the calls that haven't ended.
    fn admit(&mut self, _actor: &Address, _handler: &str, _caller: Caller) -> Admission {
        Admission::Now
    }

    /// Holds this handler to account if the next call never ends, and its caller. That call is the handler itself, or saves or drops the state that it left.
    fn blame(&mut self, _handler: &str, _caller: Caller) {}

    /// The next call reads a state of this many bytes, and may take its time for that.
    fn expect_state(&mut self, _bytes: usize) {}

    /// A turn has failed, because the state that this handler left can't be saved.
    fn note_unsaved(&mut self, _actor: &Address, _handler: &str, _why: &Failure) {}

    /// A turn is about to run its handler. [`end_turn`](Self::end_turn) follows, unless that hangs.
    fn begin_turn(&mut self, _turn: &TurnStart) {}

    /// That turn has failed, or has made bodies of so many bytes.
    fn end_turn(&mut self, _turn: &TurnStart, _result: Result<usize, &Failure>) -> Observed {
        Observed::default()
    }

    /// The game's code has returned or panicked.
    fn leave(&mut self);
}

/// Who has caused a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Caller<'a> {
    /// A player, by a message or by coming or going.
    Player(&'a str),
    /// A player, by way of this actor's letter, or else of a timer, an answer or an effect.
    Originator(&'a str, Option<&'a Address>),
    /// An actor, by a letter that no player has set off.
    Actor(&'a Address),
    /// A backend, or else a timer, an answer or an effect that no player has set off.
    Other,
}

impl<'a> Caller<'a> {
    /// The player if there is one, or else the sender.
    pub fn of(player: Option<&'a str>, sender: Option<&'a Address>) -> Self {
        player.map(Self::Player).or(sender.map(Self::Actor)).unwrap_or(Self::Other)
    }

    /// The same call, with this player behind it.
    pub fn set_off_by(self, player: Option<&'a str>) -> Self {
        match (self, player) {
            (Self::Player(_), _) | (_, None) => self,
            (_, Some(player)) => Self::Originator(player, self.sender()),
        }
    }

    /// The player who answers for the call.
    pub fn player(self) -> Option<&'a str> {
        match self {
            Self::Player(player) | Self::Originator(player, _) => Some(player),
            Self::Actor(_) | Self::Other => None,
        }
    }

    /// The actor whose letter it is.
    pub fn sender(self) -> Option<&'a Address> {
        match self {
            Self::Actor(sender) => Some(sender),
            Self::Originator(_, sender) => sender,
            Self::Player(_) | Self::Other => None,
        }
    }

    /// Whether it is a player's own message, or its coming or going.
    pub fn is_direct(self) -> bool {
        matches!(self, Self::Player(_))
    }
}

/// When a call may run. A thread that hangs is lost for good, so the driver rations them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    /// At once.
    Now,
    /// Too many calls of that caller, or of that handler, are overdue. It waits with its actor.
    Later,
    /// The node can't spare another thread for a handler that has hung. The input fails, or is parked.
    Never,
}

/// The task of reading a state.
pub const LOAD: &str = "(load)";
/// What is blamed for a load that runs a migration.
pub const MIGRATE: &str = "(migrate)";
/// The task of writing a state.
pub const SAVE: &str = "(save)";
/// The task of freeing a state. While it is in quarantine, that memory is leaked.
pub const DROP: &str = "(drop)";
/// The task of making clients' views. While it is in quarantine, their mirrors are stale.
pub const VIEW: &str = "(view)";
/// How the task of running an effect begins.
const EFFECT: &str = "(effect ";
/// In a quarantine, this stands for all of the actor's handlers and effects.
pub const EVERY_TASK: &str = "*";

/// Whether this is [`LOAD`], [`SAVE`] or [`DROP`].
pub fn is_state_task(task: &str) -> bool {
    [LOAD, SAVE, DROP].contains(&task)
}

/// The task itself if no input brings it, or else [`EVERY_TASK`]. Only quarantines of one family are merged.
fn family_of(task: &str) -> &str {
    if is_state_task(task) || [VIEW, MIGRATE].contains(&task) { task } else { EVERY_TASK }
}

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
    /// The actor runs it for all but the one player who made it hang. [`VIEW`] it runs for none.
    ForPlayer { task: String, player: String },
    /// The actor runs it for all but the one actor whose letter made it hang.
    ForSender { task: String, sender: Address },
    /// Besides what the other one stops, the actor doesn't run [`DROP`].
    Leaking { besides: Box<Quarantine> },
    /// Each of these holds. At most one is of handlers and effects, and that comes first.
    Several { each: Vec<Quarantine> },
    /// It holds only in this life of the actor, so no late write of it can touch the next. Any other goes by the
    /// address: one of an effect, of an abort, of a job that began with no living actor, or of an earlier version.
    OfLife { life: Life, holds: Box<Quarantine> },
}

/// Each actor's quarantine. A thread that hangs keeps the version that it began with for good, so
/// versions share their memory.
pub(crate) type Quarantined = rpds::RedBlackTreeMapSync<Address, Quarantine>;

impl Quarantine {
    pub(crate) fn new(task: String, caller: Caller) -> Self {
        match caller {
            Caller::Player(player) | Caller::Originator(player, _) => {
                Self::ForPlayer { task, player: player.into() }
            }
            Caller::Actor(sender) => Self::ForSender { task, sender: sender.clone() },
            Caller::Other => Self::ForAll(task),
        }
    }

    /// The same for this life only, unless that is none.
    pub(crate) fn of_life(self, life: Life) -> Self {
        if life == Life::default() { self } else { Self::OfLife { life, holds: Box::new(self) } }
    }

    /// The one life that it holds in, unless it goes by the address.
    pub fn life(&self) -> Option<Life> {
        if let Self::OfLife { life, .. } = self { Some(*life) } else { None }
    }

    fn in_any_life(&self) -> &Self {
        if let Self::OfLife { holds, .. } = self { holds } else { self }
    }

    /// The quarantines that it consists of, but for a leak. Each has one task.
    pub fn parts(&self) -> &[Self] {
        match self {
            Self::Several { each } => each,
            Self::Leaking { besides: it } | Self::OfLife { holds: it, .. } => it.parts(),
            one => std::slice::from_ref(one),
        }
    }

    /// The name of a handler or of another task, or [`EVERY_TASK`]. Of several it is the first.
    pub fn task(&self) -> &str {
        match self {
            Self::ForAll(task) | Self::ForPlayer { task, .. } | Self::ForSender { task, .. } => {
                task
            }
            Self::Leaking { besides: it } | Self::OfLife { holds: it, .. } => it.task(),
            Self::Several { each } => each.first().map_or("", Self::task),
        }
    }

    /// The one caller that it holds for, unless it holds for all.
    pub fn caller(&self) -> Option<Caller<'_>> {
        match self {
            Self::ForAll(_) => None,
            Self::ForPlayer { player, .. } => Some(Caller::Player(player)),
            Self::ForSender { sender, .. } => Some(Caller::Actor(sender)),
            Self::Leaking { besides: it } | Self::OfLife { holds: it, .. } => it.caller(),
            Self::Several { each } => each.first()?.caller(),
        }
    }

    /// That caller, if it is a player.
    pub fn player(&self) -> Option<&str> {
        self.caller()?.player()
    }

    /// Names that caller, for the end of a sentence.
    pub(crate) fn for_whom(&self) -> String {
        match self.caller().filter(|_| self.task() != VIEW) {
            Some(Caller::Player(player)) => format!(" for the player {player:?}"),
            Some(Caller::Actor(sender)) => format!(" for letters from {sender}"),
            _ => String::new(),
        }
    }

    pub(crate) fn stops(&self, task: &str, caller: Caller) -> bool {
        let is_its_task = [task, family_of(task)].contains(&self.task());
        match self {
            Self::ForAll(_) => is_its_task,
            // The state that the player has left stays, and every showing would meet it.
            Self::ForPlayer { .. } if task == VIEW => is_its_task,
            Self::ForPlayer { player, .. } => is_its_task && caller.player() == Some(player),
            Self::ForSender { sender, .. } => is_its_task && caller.sender() == Some(sender),
            Self::Leaking { besides } => task == DROP || besides.stops(task, caller),
            Self::Several { each } => each.iter().any(|it| it.stops(task, caller)),
            Self::OfLife { holds, .. } => holds.stops(task, caller),
        }
    }

    /// The narrowest quarantine that covers both, since an actor has only one. That of an earlier life gives way.
    pub(crate) fn and(&self, later: &Self) -> Self {
        match (self.life(), later.life()) {
            (Some(old), Some(new)) if old != new => later.clone(),
            (old, new) => {
                let both = self.in_any_life().merged_with(later.in_any_life());
                both.of_life(old.and(new).unwrap_or_default())
            }
        }
    }

    /// That of [`DROP`] stops no turn, so it gives way to one that names the turn behind it. Nor does a
    /// later one stop any.
    fn merged_with(&self, other: &Self) -> Self {
        let leaking = |besides| Self::Leaking { besides: Box::new(besides) };
        match (self, other.task()) {
            (Self::Leaking { .. }, DROP) => return self.clone(),
            (Self::Leaking { besides }, _) => return leaking(besides.merged_with(other)),
            _ if self.task() == DROP => return other.clone(),
            (_, DROP) => return leaking(self.clone()),
            _ => {}
        }
        let mut each = self.parts().to_vec();
        match each.iter_mut().find(|it| family_of(it.task()) == family_of(other.task())) {
            Some(kin) => *kin = kin.widened_to(other),
            None => each.push(other.clone()),
        }
        each.sort_by_key(|it| family_of(it.task()) != EVERY_TASK);
        if each.len() == 1 { each.remove(0) } else { Self::Several { each } }
    }

    fn widened_to(&self, other: &Self) -> Self {
        let task = if self.task() == other.task() { self.task() } else { EVERY_TASK };
        let caller = self.caller().filter(|it| Some(*it) == other.caller());
        Self::new(task.into(), caller.unwrap_or(Caller::Other))
    }
}

/// A call of the game's code that doesn't return. The driver has abandoned its thread.
#[derive(Debug, Clone)]
pub struct Hung {
    /// Its job. An effect has none.
    pub id: Option<JobId>,
    /// The actor and the task that were last given to [`Worker::enter`], or to [`Worker::blame`].
    pub actor: Address,
    /// See `actor`.
    pub task: String,
    /// What its job has given to [`Worker::note_life`], or else the default.
    pub life: Life,
    /// The player who caused the call, if one did.
    pub player: Option<String>,
    /// The actor whose letter did.
    pub sender: Option<Address>,
    /// Whether that player has to be kept from this handler on all actors.
    pub bars_player: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tasks that stop after hangs in these, with the quarantine read back as the directory has it.
    fn stopped_after(hangs: &[&str]) -> Vec<&'static str> {
        let each = hangs.iter().map(|&task| Quarantine::new(task.into(), Caller::Other));
        let text = serde_json::to_string(&each.reduce(|old, new| old.and(&new))).unwrap();
        let quarantine: Quarantine = serde_json::from_str(&text).unwrap();
        let tasks = ["say", "look", "(effect pay)", LOAD, SAVE, DROP, VIEW];
        tasks.into_iter().filter(|task| quarantine.stops(task, Caller::Other)).collect()
    }

    #[test]
    fn hangs_in_two_handlers_stop_all_handlers_and_effects_and_nothing_else() {
        assert_eq!(stopped_after(&["say", "kick"]), ["say", "look", "(effect pay)"]);
        assert_eq!(stopped_after(&["(effect mail)", "say"]), ["say", "look", "(effect pay)"]);
    }

    #[test]
    fn a_quarantine_keeps_its_life_only_while_all_its_hangs_are_of_that_life() {
        let of = |task: &str, life| Quarantine::new(task.into(), Caller::Other).of_life(life);
        let (none, first, next) = (Life::default(), Life::begun_by(1), Life::begun_by(2));
        let read_back = |it| serde_json::from_str(&serde_json::to_string(&it).unwrap()).unwrap();
        let after = |old, new| -> Quarantine { read_back(of("say", old).and(&of("kick", new))) };
        assert_eq!(after(first, first), of(EVERY_TASK, first));
        assert_eq!(after(first, next), of("kick", next));
        assert_eq!(
            [after(first, none), after(none, first)],
            [none; 2].map(|it| of(EVERY_TASK, it))
        );
    }

    #[test]
    fn any_other_task_stays_in_quarantine_beside_them_and_widens_none() {
        assert_eq!(stopped_after(&[SAVE, "say"]), ["say", SAVE]);
        assert_eq!(stopped_after(&["say", DROP, VIEW, LOAD]), ["say", LOAD, DROP, VIEW]);
        assert_eq!(stopped_after(&["say", SAVE, "kick"]), ["say", "look", "(effect pay)", SAVE]);
    }
}
