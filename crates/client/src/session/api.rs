//! What goes into a [`Session`](super::Session) and what comes out.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use decant_wire::{Channel, Delivery, Failure};

/// How to start a session.
pub struct Options {
    /// A random string that no other session of this subject has.
    pub name: String,
    /// The signed token.
    pub token: String,
    /// WebSocket URLs, at least one. The first is dialled first.
    pub doors: Arc<[Arc<str>]>,
    /// Seeds the choice of doors and the jitter.
    pub seed: u64,
    /// How quickly to notice a dead connection.
    pub timing: Timing,
}

/// How quickly to notice a dead connection. The kernel of a dead node sends no reset.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// Silence before a ping, while something is unacknowledged or unanswered.
    pub busy: Duration,
    /// The same otherwise. A client that only listens dials another door after this and `patience`.
    /// Once it has pinged, the door's heartbeats take the place of its pings.
    pub idle: Duration,
    /// Silence after a ping before another connection is dialled beside it. It can double while the door is slow.
    pub patience: Duration,
    /// How long a door has to open a new connection, and then to welcome it. It grows while dials run
    /// out of time. A handover starts with twice this, and a resume with as little as a third.
    pub dial: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            busy: Duration::from_millis(700),
            idle: Duration::from_secs(2),
            patience: Duration::from_millis(1500),
            dial: Duration::from_secs(3),
        }
    }
}

/// One connection of a session. The number is its epoch, once the session has been connected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link(pub u32);

/// Why a connection was made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The session had none yet.
    First,
    /// The door asked for it, and the old connection worked to the end.
    Handover,
    /// The last one was lost.
    Resume,
}

/// Something that the driver must do, or that the application should be told.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Event {
    /// Open a WebSocket, then call `handle_opened` or `handle_broken`.
    Dial { link: Link, url: Arc<str> },
    /// Close this WebSocket, or stop opening it.
    Hangup { link: Link },
    /// The session now runs over `link`, which `node` holds.
    Connected { link: Link, node: String, cause: Cause },
    /// The connection in use broke, or was `silent` and is being replaced. The session will resume.
    Disconnected { link: Link, silent: bool },
    /// The same connection is now held by `node`.
    Moved { node: String },
    /// The actor admitted the channel.
    Joined { channel: Channel },
    /// The turns of all messages up to `ack` are committed. The answer to an ask may follow.
    Acked { channel: Channel, ack: u64 },
    /// The channel's next delivery. A real-time actor's may come before the acknowledgement. After a
    /// [rewind](Delivery::Rewound) it answers or fails some asks `again`, which have had their answers.
    Delivered { channel: Channel, seq: u64, delivery: Delivery, again: bool },
    /// The view of a [watched](super::Session::watch) channel if it is `whole`, and otherwise a patch to the last.
    Viewed { channel: Channel, whole: bool, body: Bytes },
    /// The actor can't make this client's view just now.
    Stale { channel: Channel, why: Failure },
    /// The channel is over. Messages after `ack` never ran, unless the code is `Expired` or
    /// `Halted`.
    Closed { channel: Channel, ack: u64, why: Failure },
    /// The token expires this soon, has expired, or was denied. Call `set_token` with a new one.
    Expiring { within: Duration },
    /// The door accepted a new token.
    Renewed,
    /// A new token was refused. The session goes on with the last one that was accepted.
    RenewFailed(Failure),
    /// The session is over, and with it every channel. Unacknowledged messages may have run.
    Failed(Failure),
}

/// A message was not accepted, and will never run.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The channel was left or closed.
    #[error("the channel is closed; join the actor again")]
    Closed,
    /// The door would close the connection over it.
    #[error("a message may have {max} bytes, and this one has {0}", max = super::MAX_SEND_BYTES)]
    TooLarge(usize),
    /// So it would over this.
    #[error("a body may nest at most {} levels deep", decant_wire::MAX_DEPTH)]
    TooDeep,
}
