//! What the two ends of a door's move say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::door::Tracer;
use crate::ids::NodeId;

/// Counts the batches of one move, from 1. A batch that is given back never has its number again.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BatchNumber(pub(crate) u32);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum DoorMessage {
    /// Every message names the last batch that the source has released, so nothing can overtake a
    /// release, and any later message makes up for a lost one.
    ToTarget {
        released: BatchNumber,
        request: Request,
    },
    ToSource(Answer),
    /// From any node to the target: the directory has this move, and its source has died.
    Orphaned {
        source: NodeId,
    },
    /// From a door's owner to any node: connect to it, as a client would.
    Knock,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks whether the target is running and has opened the door.
    Ping,
    /// With the number of players that are still to follow.
    Restore(BatchNumber, Vec<FrozenConnection>, usize),
    /// Packets for connections that were released, or that are new. There may be none.
    Inject(Vec<Bytes>),
    /// No connection is left at the source, so the target should announce the address.
    TakeAddress {
        /// Whether a failed node's announcement may yet take effect.
        is_contested: bool,
    },
    /// The target's tracer, behind the packets that had come before it. `None` if no more will come.
    Traced(Option<Tracer>),
}

/// One connection on its way.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FrozenConnection {
    /// Its TCP, TLS and WebSocket state.
    pub(crate) socket: Bytes,
    /// What the gateway knows of it, unless the client has yet to say `Hello`.
    pub(crate) session: Option<Bytes>,
}

impl std::fmt::Debug for FrozenConnection {
    /// The image holds TLS keys, which no log may show.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("FrozenConnection").finish_non_exhaustive()
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// It listens, and would take this many connections.
    Ready {
        room: usize,
    },
    Restored(BatchNumber),
    NotRestored(BatchNumber, String),
    Announced,
    Trace(Tracer),
}
