//! What the frames mean, apart from how they are encoded.
//!
//! A client opens one *channel* to each actor that it talks to. Both directions of a channel are
//! numbered from 1. `ack` is always the last of the client's messages whose turn is committed, and
//! `received` the last of the actor's deliveries that the client has.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, TraceContext};

/// The client's own number for a channel. It never uses one twice in a session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Channel(pub u32);

/// The actor's proof that it admitted a channel. It fits in 53 bits, for JavaScript's sake.
///
/// A channel that expired and was joined again gets another, so an old resend can't run twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Binding(pub u64);

/// A message of the game: the name of its type, and its fields as one MessagePack value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Picks the handler.
    pub name: String,
    /// One MessagePack value.
    pub body: Bytes,
}

impl Message {
    /// What it takes of a connection's window or credit: its bytes, and those that a node keeps beside them.
    pub fn cost(&self) -> usize {
        512 + self.name.len() + self.body.len()
    }
}

/// What a client sends.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their frames")]
pub enum ClientFrame {
    /// The first frame. A client that means to resume names its `session` with a random string, and
    /// counts its connections in `epoch`, which stays 1 until it has been welcomed. Without a name the
    /// session is *plain*: the door numbers and acknowledges for it, and it ends with the connection.
    /// `window` is how many bytes each channel may have delivered and unconfirmed, and 0 leaves that to
    /// the door. A client that gives one in binary gets its large deliveries in pieces.
    /// With `clock`, a `Clock` comes before the `Welcome`.
    Hello { token: String, session: Option<String>, epoch: u32, window: u32, clock: bool },
    /// Opens a channel; with `subscribe` it also gets the actor's broadcasts. A client that means
    /// to resume sends nothing else on the channel until it has seen `Joined`, and repeats this
    /// frame on a new connection if it hasn't. It then sets `repeat`, so that a door which can't pass the
    /// frame on doesn't say that the first was refused.
    ///
    /// No door passes a join on when the actor may have forgotten an earlier copy. It knows the join's age by
    /// `stamp`: the last `Clock` before the first copy, plus the `waited` of each `Joining`. A stamp of 0 only gets
    /// `Again`. A client without stamps gives that age in milliseconds as its `repeat`.
    Join {
        channel: Channel,
        actor: Address,
        subscribe: bool,
        repeat: Option<u64>,
        stamp: Option<u64>,
    },
    /// Continues a joined channel on a new connection. The messages after `ack` follow, resent. The
    /// first `Resume` or `Join` of a connection supersedes the session's older ones.
    Resume { channel: Channel, actor: Address, binding: Binding, ack: u64, received: u64 },
    /// A message for the actor; an `ask` gets an answer. A plain session leaves `seq` out.
    Send { channel: Channel, seq: Option<u64>, received: u64, ask: bool, message: Message },
    /// Lets the actor forget its deliveries up to `received`.
    Ack { channel: Channel, received: u64 },
    /// Closes a channel once all that was sent on it has run. `Closed` confirms it.
    Leave { channel: Channel },
    /// The same for a client with open asks, but only once it has `received` all answers that exist.
    Finish { channel: Channel, received: u64 },
    /// The channel's next `Send` belongs to this trace.
    Trace { channel: Channel, parent: TraceContext },
    /// Asks for a `Pong`. Unless `heartbeat` is 0, it also asks for a `Heartbeat` whenever the door has sent
    /// nothing for so many milliseconds.
    Ping { heartbeat: u32 },
    /// Replaces the connection's token by a newer one of the same subject. `Renewed` or
    /// `RenewFailed` answers it.
    Renew { token: String },
    /// What follows was made under this earlier token of the session, and a `Renew` is held against it. An
    /// empty one stands for the connection's own. Nothing answers it.
    Recall { token: String },
    /// Asks about the session's other connection, which `node` holds and which has fallen silent.
    /// `Gone`, `Alive` or `Pong` answers it at once, and one of the first two or `Flowing` may follow
    /// a `Pong`.
    Probe { node: String },
    /// Asks for a `Credit` for the channel's next messages up to `upto`, which the connection's window has
    /// no room for. `bytes` is their [cost](Message::cost).
    Want { channel: Channel, upto: u64, bytes: u32 },
    /// The next bytes of a large `Send`'s binary frame.
    Piece { last: bool, bytes: Bytes },
    /// The channel's messages up to `upto` were made before the `Renew` or `Recall` that follows, though some are
    /// yet to be sent. They run under the token before it.
    Queued { channel: Channel, upto: u64 },
    /// Asks for the channel's view, of which the client has this `version`, or 0 if it has none.
    Watch { channel: Channel, version: u64 },
    /// Answers a `View` that has `confirm`.
    Seen { channel: Channel, version: u64 },
}

/// What a door sends.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their frames")]
pub enum DoorFrame {
    /// Answers `Hello`. `doors` are some other URLs to resume at. The client may have messages
    /// unacknowledged that [cost](Message::cost) up to `window`, and half of that on one channel.
    Welcome { node: String, doors: Vec<String>, window: u32 },
    /// The actor admitted the channel. Comes before any delivery, and is not repeated for `Resume`.
    Joined { channel: Channel, binding: Binding },
    /// Messages were committed and caused no delivery to carry that news.
    Ack { channel: Channel, ack: u64 },
    /// The next delivery of the channel: never a gap, never a repeat.
    Deliver { channel: Channel, seq: u64, ack: u64, delivery: Delivery },
    /// The channel is over. Messages after `ack` never ran, unless the code is `Expired` or
    /// `Halted`, when that is no longer known.
    Closed { channel: Channel, ack: u64, why: Failure },
    /// This connection is now held by `node`. Only for display.
    Moved { node: String },
    /// This node is leaving and can't take the socket along: resume at one of `doors`, then close.
    /// A `pass` takes the token's place in that `Hello`, since the token may no longer be accepted.
    Handover { doors: Vec<String>, pass: Option<String> },
    /// Answers `Ping` or `Probe`, on whichever connection that came.
    Pong,
    /// The way to the client works, which says nothing of the way back.
    Heartbeat,
    /// The connection is about to be closed.
    Error { why: Failure },
    /// The token of the last `Renew` now applies.
    Renewed,
    /// The token of the last `Renew` was refused. The connection goes on with the one before.
    RenewFailed { why: Failure },
    /// The token expires in this many seconds, or has expired if that is 0. The connection and its
    /// channels outlive it, but it then opens no new channel.
    Expiring { seconds: u32 },
    /// Newer messages have replaced the deliveries up to `seq`, which count as received.
    Skip { channel: Channel, seq: u64 },
    /// The node that a `Probe` named is dead or has left.
    Gone,
    /// The node that a `Probe` named isn't known to be dead, and had its chance to write to the
    /// silent connection. If the connection stays silent, its path is broken.
    Alive,
    /// The node that a `Probe` named is in the middle of writing much to the silent connection, and
    /// its path carries that.
    Flowing,
    /// The next bytes of a large delivery's binary frame. A WebSocket shows nothing of a message until
    /// its end, so without pieces a slow download would look like silence.
    Piece { last: bool, bytes: Bytes },
    /// The node may not get to read this connection for so many seconds. Silence is no bad sign
    /// meanwhile.
    Behind { seconds: u32 },
    /// Answers `Resume`, once the actor delivers to this connection.
    Resumed { channel: Channel },
    /// The door has dropped this channel's `Join`, since it can't tell how long that was on its way.
    /// The client sends it again on the same connection.
    Again { channel: Channel },
    /// This channel's `Join` has `waited` so many more milliseconds for an actor that didn't run. They are no
    /// part of its age.
    Joining { channel: Channel, waited: u64 },
    /// Answers `Want`: this connection takes the channel's messages up to `upto` outside its window.
    Credit { channel: Channel, upto: u64 },
    /// The node is too far behind to take a new login, and may be tried again after this time. `Error` follows.
    Busy { millis: u32 },
    /// The cluster's time, with which a client stamps its joins.
    Clock { millis: u64 },
    /// The channel's view if it is `whole`, and otherwise a patch to the last one. It is no delivery.
    View { channel: Channel, version: u64, whole: bool, confirm: bool, body: Bytes },
    /// The actor can't make this client's view, so the mirror stays as it is until the next `View`.
    Stale { channel: Channel, why: Failure },
}

/// What an actor sends to a client.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Delivery {
    /// The answer, as one MessagePack value, to the ask numbered `to`.
    Answer { to: u64, body: Bytes },
    /// The tell or ask numbered `to` failed, and changed nothing.
    Failed { to: u64, why: Failure },
    /// A push or a broadcast.
    Push(Message),
    /// A real-time actor has gone back to its last save, which has the client's messages up to `ran`.
    /// Later ones run again, and what the actor has shown since that save may not be so any more.
    Rewound { ran: u64 },
}

/// Why a message, a channel or a connection failed or ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code:?}: {reason}")]
pub struct Failure {
    /// For programs.
    pub code: Code,
    /// For people.
    pub reason: String,
}

impl Failure {
    /// A failure with this code and reason.
    pub fn new(code: Code, reason: impl Into<String>) -> Self {
        Self { code, reason: reason.into() }
    }
}

/// The kinds of [`Failure`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// A frame or a message's body can't be read, or breaks the protocol.
    Malformed,
    /// A frame or a count is over its limit.
    TooLarge,
    /// The game has no such kind of actor, or the actor no such message.
    Unknown,
    /// The token is bad, doesn't cover the actor, or the actor refused the session.
    Denied,
    /// The handler panicked.
    Panicked,
    /// The actor, or this handler of it, is stopped until an operator looks at it.
    Halted,
    /// The client left the channel.
    Left,
    /// The actor ended itself, or closed the channel.
    Ended,
    /// The client left too much unread.
    TooSlow,
    /// The client stayed away for too long.
    Expired,
    /// The session went on over a newer connection.
    Superseded,
    /// This node can't take the connection now; try another door.
    Unavailable,
    /// The subject is over one of its limits. The same request may work later.
    Limited,
}
