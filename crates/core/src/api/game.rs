//! The game, as the protocol sees it: actors without their types.

use std::any::Any;
use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Address, Code, Failure, Message};
use serde::{Deserialize, Serialize};

use crate::api::client::Presence;
use crate::api::tags::Tagging;
use crate::api::tuning::limits::{MAX_BODY_BYTES, PANIC_CHARS};
use crate::api::views::{View, ViewKind};
use crate::api::work::Caller;
use crate::ids::{AskId, EffectId, Generation, SessionId, TimerId};
use crate::time::WallTime;
use crate::version::Version;

/// Makes and loads the game's actors.
///
/// A state has two forms as bytes: *whole*, which is never empty, and as a *patch* against an earlier
/// state. The protocol looks into neither.
pub trait Game {
    /// The actor as it is before its first message. Fails if the game has no such kind.
    fn create(&self, address: &Address) -> Result<Box<dyn Instance>, Failure>;

    /// The actor with this whole state, which any build of the game may have written.
    fn load(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError>;

    /// The same for a state that an operator gives it, which is checked against this build's shape.
    fn import(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        self.load(address, state)
    }

    /// The body of an imported timer's message, as this build saves it. Fails if the actor couldn't take it.
    fn import_timer(&self, _address: &Address, message: &Message) -> Result<Bytes, Failure> {
        Ok(message.body.clone())
    }

    /// Whether [`load`](Self::load) would run a migration. The state's patches are then folded into it
    /// first, and the next turn logs it whole. It must be cheap.
    fn migrates(&self, _address: &Address, _state: &[u8]) -> bool {
        false
    }

    /// The version of a state that only another build of the game can load, because it is newer
    /// than this one's or of a kind that this one lacks. It must be cheap.
    fn foreign_version(&self, _address: &Address, _state: &[u8]) -> Option<u32> {
        None
    }

    /// The whole state that results from applying `patches` in order. It runs none of the game's
    /// own code, so it also works on a state that can't be loaded.
    fn fold(&self, state: &[u8], patches: &[&[u8]]) -> Result<Vec<u8>, String>;

    /// Whether this call may create the actor, which doesn't exist.
    fn creates(&self, _address: &Address, _call: Call<'_>) -> bool {
        true
    }

    /// See [`Identity::created_only_by`](super::config::Identity::created_only_by).
    fn created_only_by(&self) -> std::collections::BTreeMap<String, Vec<String>> {
        Default::default()
    }

    /// See [`Identity::pools`](super::config::Identity::pools).
    fn pools(&self) -> std::collections::BTreeMap<String, String> {
        Default::default()
    }

    /// Whether the actor's kind shows its turns before they are saved.
    fn is_real_time(&self, _address: &Address) -> bool {
        false
    }

    /// How many of the actor's clients should connect to its own node.
    fn seats(&self, _address: &Address) -> u8 {
        0
    }

    /// The MessagePack within a whole state, to show to an operator. It must also work on a state
    /// that can't be loaded.
    fn fields<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        state
    }

    /// The kinds that have tags.
    fn taggings(&self) -> Vec<Tagging> {
        Vec::new()
    }

    /// The views of the actor's kind, if it has any.
    fn view_kind(&self, _address: &Address) -> Option<ViewKind> {
        None
    }

    /// Whether the actor's kind wants to know within seconds that a client has fallen silent.
    fn watches_presence(&self, _address: &Address) -> bool {
        false
    }
}

/// Why a state can't be loaded.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// It uses a field, a variant or a number that only a newer build knows. The actor waits for one.
    #[error("{0}")]
    Foreign(String),
    /// Anything else, such as a migration that fails. The actor halts.
    #[error("{0}")]
    Broken(String),
}

/// The state and the handlers of one actor.
///
/// Beside the *live* state, which handlers change, it has two clones: the last *good* state, and the
/// last *logged* one. All three are equal at first. The two clones differ only after a
/// [`keep`](Self::keep), so one clone serves for both unless the kind is real-time.
///
/// A turn that succeeds, or several in a row, are followed by one of these:
/// - `write_patch`, `write_whole` or both, and then `commit`;
/// - `keep`;
/// - `undo`, also after a write or a `keep` that has failed or panicked.
pub trait Instance: Send {
    /// Runs a turn, and returns the answer as MessagePack if the call asks for one, unless the turn
    /// [defers](Output::Defer) it.
    ///
    /// An `Err` promises that the state is untouched. A panic is followed by [`undo`](Self::undo).
    /// Either way the turn's outputs are dropped.
    ///
    /// [`Code::Unknown`] and [`Code::Malformed`] say that this build can't read the call, so a
    /// letter is parked for another build. After any other failure it goes back to its sender.
    /// One that has come back and is [`Code::Denied`] is tried again only by an operator's order.
    fn turn(&mut self, call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure>;

    /// Appends the patch from the last logged state to the live one, or nothing if they are equal.
    /// It fails if the live state could not be loaded again, or once `out` is over
    /// [`MAX_STATE_BYTES`](crate::api::tuning::limits::MAX_STATE_BYTES).
    fn write_patch(&mut self, out: &mut Vec<u8>) -> Result<(), String>;

    /// Appends the whole live state. It fails as [`write_patch`](Self::write_patch) does.
    fn write_whole(&mut self, out: &mut Vec<u8>) -> Result<(), String>;

    /// Takes the live state, which was just written, as the last good and the last logged one. It also
    /// follows an empty patch, and should then cost nothing.
    fn commit(&mut self);

    /// Takes the live state as the last good one, without writing it. A real-time actor does so between
    /// saves. It fails if the state is too deep to clone.
    fn keep(&mut self) -> Result<(), String>;

    /// Sets the live state back to the last good one.
    fn undo(&mut self);

    /// Applies patches, which another build may have written, to the live state and to both clones.
    /// After an `Err` the instance is dropped, and the [folded](Game::fold) state is loaded.
    fn apply(&mut self, patches: &[&[u8]]) -> Result<(), String>;

    /// The last good state, which later turns leave as it is. It shares that clone, and runs none of
    /// the game's own code.
    fn freeze(&self) -> Arc<dyn Frozen>;

    /// The tags of the live state, as [`Tags`](super::tags::Tags) collects them.
    fn tags(&self) -> Result<Vec<u8>, String> {
        Ok(Vec::new())
    }

    /// Appends the bytes of the group that this client is in. Clients of one group have the same view.
    fn group(&self, _session: SessionId, _client: &Client, _out: &mut Vec<u8>) {}

    /// What that group may see of the live state, if the kind [has views](Game::view_kind).
    fn view(&self, _group: &[u8]) -> Option<Box<dyn View>> {
        None
    }
}

/// A state that another thread can write while its actor goes on.
pub trait Frozen: Any + Send + Sync {
    /// Appends the whole state, however large it is.
    fn write_whole(&self, out: &mut Vec<u8>) -> Result<(), String>;

    /// Appends the patch from `base`, an earlier state of the same life, even if both are equal. If this
    /// fails, a move sends the actor's image again.
    fn write_patch(&self, _base: &dyn Any, _out: &mut Vec<u8>) -> Result<(), String> {
        Err("this game can't compare frozen states".into())
    }
}

/// The client behind a session.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    /// The subject of its token.
    pub subject: String,
    /// Whether its token is a backend's.
    pub backend: bool,
    /// Whether it gets the actor's broadcasts.
    pub subscribed: bool,
    /// The other claims of the token that it has now, as a JSON object, or empty if there are
    /// none. [`claim`](Self::claim) reads one.
    pub claims: String,
}

impl Client {
    /// A claim of the token that it has now, such as `email`. It is `None` if the token has no
    /// such claim, or if that is not a `T`.
    pub fn claim<T: serde::de::DeserializeOwned>(&self, name: &str) -> Option<T> {
        let mut claims: serde_json::Value = serde_json::from_str(&self.claims).ok()?;
        serde_json::from_value(claims.get_mut(name)?.take()).ok()
    }
}

/// One of an actor's open sessions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct OpenSession<'a> {
    /// What a push to it names.
    pub id: SessionId,
    /// Its client.
    pub client: &'a Client,
    /// Whether that client is there, by the last hook that was called for it.
    pub presence: Presence,
}

/// Lists an actor's sessions, which costs a turn nothing unless it asks.
pub trait Roster {
    /// The sessions that have joined and not left, up to and with this turn's call, in the order of their ids.
    fn list(&self) -> Vec<OpenSession<'_>>;
}

/// Who sent a message.
#[derive(Debug, Clone, Copy)]
pub enum Sender<'a> {
    /// A client or a backend.
    Session(SessionId, &'a Client),
    /// Another actor.
    Actor(&'a Address),
    /// One of this actor's timers.
    Timer(TimerId),
    /// One of this actor's effects, with its result.
    Effect(EffectId),
}

/// What a turn is about.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Call<'a> {
    /// A message to handle; `ask` says that the sender wants the answer.
    Message { from: Sender<'a>, message: &'a Message, ask: bool },
    /// A client wants a session. An `Err` refuses it.
    Join { session: SessionId, client: &'a Client },
    /// The same at an actor that doesn't exist, and that a join doesn't [create](Game::creates).
    /// The state that it leaves is dropped. If this client's message creates the actor, that call stands
    /// for its join too. Otherwise a [`Join`](Self::Join) follows the creation.
    Admit { session: SessionId, client: &'a Client },
    /// An operator deletes the actor after this turn.
    Delete,
    /// A session is over: it left, expired or was too slow. Not called for one that a turn closed.
    Leave { session: SessionId, client: &'a Client, why: &'a Failure },
    /// A session's client has dropped out. It may yet come back.
    Away { session: SessionId, client: &'a Client },
    /// A client that was away has resumed, or has been heard from again.
    Back { session: SessionId, client: &'a Client },
    /// It isn't known whether a session's client is still there. Only for a kind that [watches presence](Game::watches_presence).
    Doubt { session: SessionId, client: &'a Client },
    /// A client that was in doubt is there.
    Heard { session: SessionId, client: &'a Client },
    /// The answer to an [`Output::Ask`], with the `then` given there.
    Answer { from: &'a Address, then: &'a Message, answer: Result<&'a Bytes, &'a Failure> },
    /// An [`Output::Tell`] has come back, since it didn't run at its receiver.
    /// If it was an [`Output::TellWithNamesake`], its name alone doesn't say what it is.
    Undelivered { to: &'a Address, message: &'a Message, why: &'a Failure, had_namesake: bool },
}

/// The [names](Call::name) of the calls that have no message.
pub const HOOKS: [&str; 8] = [
    "on_join",
    "on_delete",
    "on_leave",
    "on_away",
    "on_back",
    "on_doubt",
    "on_heard",
    "on_undelivered",
];

impl<'a> Call<'a> {
    pub(crate) fn caller(self) -> Caller<'a> {
        match self {
            Self::Message { from: Sender::Actor(sender), .. } => Caller::Actor(sender),
            Self::Message { from: Sender::Session(_, client), .. }
            | Self::Join { client, .. }
            | Self::Admit { client, .. }
            | Self::Leave { client, .. }
            | Self::Away { client, .. }
            | Self::Back { client, .. }
            | Self::Doubt { client, .. }
            | Self::Heard { client, .. }
                if !client.backend =>
            {
                Caller::Player(&client.subject)
            }
            _ => Caller::Other,
        }
    }

    /// Names the handler, in reports and in a quarantine.
    pub fn name(self) -> &'a str {
        match self {
            Self::Message { message, .. } | Self::Answer { then: message, .. } => &message.name,
            Self::Join { .. } | Self::Admit { .. } => "on_join",
            Self::Delete => "on_delete",
            Self::Leave { .. } => "on_leave",
            Self::Away { .. } => "on_away",
            Self::Back { .. } => "on_back",
            Self::Doubt { .. } => "on_doubt",
            Self::Heard { .. } => "on_heard",
            Self::Undelivered { .. } => "on_undelivered",
        }
    }
}

/// Knows where clients should connect.
pub trait Seats: std::fmt::Debug {
    /// The URL that leads to the actor's node, if one does.
    fn url_of(&self, actor: &Address) -> Option<String>;
}

/// All that a handler may know of the world, and all that it may do to it.
pub struct Turn<'a> {
    /// The actor's own address.
    pub address: &'a Address,
    /// The time of the turn. It never goes back for one actor.
    pub time: WallTime,
    /// The cluster's time without the steps that operators have ordered.
    pub steady_time: WallTime,
    /// The cluster's version, which says what the turn and its patch may write.
    pub version: Version,
    /// The name of the node that runs the turn.
    pub node: &'a str,
    /// Where actors' clients should connect.
    pub seats: &'a dyn Seats,
    /// The generation at which it runs.
    pub generation: Generation,
    /// The actor's sessions.
    pub sessions: &'a dyn Roster,
    /// The receivers that have left so much unacknowledged that no more may be sent to them.
    pub backlogged: &'a [Address],
    /// The last of those that the handler has tried to write to. If it then panics, that counts as the
    /// backlog's doing, and an input whose sender can't be told is tried again once there is room.
    pub refused_by: &'a RefCell<Option<Address>>,
    /// Whether the turn can't wait, since its actor is about to end. No backlog then keeps it from writing.
    pub is_last_call: bool,
    /// How many bytes of calls' answers the node has room for at one deduplicator.
    pub room_to_keep: u64,
    /// Which asks that run once may be made again.
    pub remembered: super::once::Remembered,
    /// If the turn is a firing of a timer that [skips](Repeat::Skipping), how many it stands in for.
    pub missed_firings: u64,
    /// The turn's only source of randomness. The ids of timers and effects must come from a part of
    /// it that the game can't seed, since an equal id replaces the earlier one.
    pub random: fastrand::Rng,
    /// What the turn does, in order, once it is committed.
    pub outputs: Vec<Output>,
}

/// Something that a turn does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Output {
    /// A message to another actor, or to this one.
    Tell { to: Address, message: Message },
    /// The same, and the answer comes back as [`Call::Answer`], along with `then`.
    Ask { to: Address, message: Message, then: Message },
    /// A message to one session, if it is still open.
    Push { session: SessionId, message: Message },
    /// A message to every subscribed session.
    Broadcast(Message),
    /// A push to one session, or else a broadcast, that replaces the last one with the same name
    /// and key for the clients that have yet to get that.
    Newest { session: Option<SessionId>, key: String, message: Message },
    /// The turn's ask gets its answer from a later turn, or else fails once `patience` is over.
    Defer { ask: AskId, patience: Duration },
    /// Answers a deferred ask, if it still waits.
    Answer { ask: AskId, body: Bytes },
    /// Closes a session once it has all that was sent to it.
    Close { session: SessionId, reason: String },
    /// Sends `message` to this actor `after` a while, and then again as `repeat` says.
    SetTimer { id: TimerId, after: Duration, repeat: Repeat, message: Message },
    /// Stops a timer.
    CancelTimer(TimerId),
    /// Starts outside work.
    Effect { id: EffectId, work: Message },
    /// Drops the state and the timers, fails the deferred asks, and closes every session. What was
    /// sent is still delivered, and effects still run. A later message starts the actor anew.
    End,
    /// Marks where the answer to the turn's own ask leaves. Without it, that follows all that is sent.
    Reply,
    /// The runtime's own, in a turn that ends the actor: this client, which has yet to join it, may have its broadcasts.
    Admitted(SessionId),
    /// A tell from a build in which another type has the same name.
    TellWithNamesake { to: Address, message: Message },
}

/// Whether a timer fires again, and what becomes of the firings that it is too late for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repeat {
    /// It fires once.
    Never,
    /// It fires once for each period, however late. A firing that fails is parked.
    CatchingUp(Duration),
    /// One firing stands in for all that are overdue, and for those that have failed.
    Skipping {
        /// The time between firings.
        period: Duration,
        /// How many it has missed by failing, since the last one that ran.
        failed: u64,
    },
}

impl Repeat {
    /// The time between firings, if there are several.
    pub fn period(self) -> Option<Duration> {
        match self {
            Self::Never => None,
            Self::CatchingUp(period) | Self::Skipping { period, .. } => Some(period),
        }
    }
}

impl Output {
    /// The size of its largest body.
    pub(crate) fn body_bytes(&self) -> usize {
        match self {
            Self::Tell { message, .. }
            | Self::TellWithNamesake { message, .. }
            | Self::Push { message, .. }
            | Self::Broadcast(message)
            | Self::Newest { message, .. }
            | Self::SetTimer { message, .. }
            | Self::Effect { work: message, .. } => message.body.len(),
            Self::Ask { message, then, .. } => message.body.len().max(then.body.len()),
            Self::Close { reason, .. } => reason.len(),
            Self::Answer { body, .. } => body.len(),
            Self::Defer { .. }
            | Self::CancelTimer(_)
            | Self::End
            | Self::Reply
            | Self::Admitted(_) => 0,
        }
    }

    /// Whether a later turn or an effect may follow from it.
    pub(crate) fn starts_work(&self) -> bool {
        use Output::{Answer, Ask, Effect, End, SetTimer, Tell, TellWithNamesake};
        matches!(self, Tell { .. } | TellWithNamesake { .. } | Ask { .. } | Answer { .. })
            || matches!(self, SetTimer { .. } | Effect { .. } | End)
    }
}

/// Fails a turn that made a message over [`MAX_BODY_BYTES`]. One that no link can carry would be
/// sent again for ever, and break the link each time.
pub(crate) fn check_size(answer: Option<&Bytes>, outputs: &[Output]) -> Result<(), Failure> {
    let mut sizes = outputs.iter().map(Output::body_bytes).chain(answer.map(Bytes::len));
    let Some(bytes) = sizes.find(|bytes| *bytes > MAX_BODY_BYTES) else { return Ok(()) };
    let reason = format!(
        "the handler made a message of at least {bytes} bytes; send it in parts of {MAX_BODY_BYTES} at most"
    );
    Err(Failure::new(Code::TooLarge, reason))
}

/// No later build could run a message that has failed so. A letter therefore goes back at once.
pub fn no_such_actor() -> Failure {
    Failure::new(Code::Unknown, "there is no such actor")
}

/// Whether an actor's ask has run, though it failed like this. The code alone doesn't tell.
pub fn has_run(why: &Failure) -> bool {
    *why == ended_unanswered() || *why == never_answered() || *why == super::once::ran_before()
}

/// Why a deferred ask failed, if its actor ended.
pub(crate) fn ended_unanswered() -> Failure {
    Failure::new(Code::Ended, "the actor took the ask, and ended before it answered")
}

/// Why a deferred ask failed, if its time ran out.
pub(crate) fn never_answered() -> Failure {
    Failure::new(Code::Expired, "the actor took the ask, and did not answer it in time")
}

/// Runs the game's code, and turns a panic into its message.
pub fn catching<T>(code: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(code)).map_err(|panic| {
        let text = panic.downcast_ref::<&str>().copied();
        let text = text.or(panic.downcast_ref::<String>().map(String::as_str));
        text.unwrap_or("a panic with no message").chars().take(PANIC_CHARS).collect()
    })
}

/// For tests that run no turn.
#[cfg(test)]
pub(crate) struct NoGame;

#[cfg(test)]
impl Game for NoGame {
    fn create(&self, _: &Address) -> Result<Box<dyn Instance>, Failure> {
        unreachable!()
    }

    fn load(&self, _: &Address, _: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        unreachable!()
    }

    fn fold(&self, _: &[u8], _: &[&[u8]]) -> Result<Vec<u8>, String> {
        unreachable!()
    }
}
