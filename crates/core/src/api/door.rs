//! Doors, as the protocol sees them: an address, and sockets that can be packed up.
//!
//! The driver carries out the doors' actions in order. A door's connections may be in any partition, so it also owes this:
//!
//! 1. An action touches a connection only once its partition has had the instructions from before that action, and
//!    its answers are carried out. So every frame that was sent before `Freeze` is in the image, and a partition has
//!    imported a connection before it is [woken](super::client::ClientEvent::Woken).
//! 2. `Picked` and `Frozen` reach the control loop behind all that those partitions have reported by then.
//!
//! ```text
//! source: Divert ─▶ Pick ─▶ Freeze ─┬─▶ Release ─▶ (Pick ...) ─▶ Yield ─▶ Probe ─▶ Close
//!                                   └─▶ Thaw ─▶ (Pick ..., or Open)
//! target: Open ─▶ Restore ─▶ Wake ─▶ (Restore ...) ─▶ Announce
//! ```

use std::{collections::BTreeMap, fmt, net::SocketAddrV4, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{ConnectionId, Generation};

/// A door's address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DoorId(pub SocketAddrV4);

impl fmt::Display for DoorId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A door at one generation. An event carries the ownership of the action that caused it, so that
/// a late one can be told apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// The door.
    pub door: DoorId,
    /// Rises with every write to the door's record.
    pub generation: Generation,
}

/// Follows a moving door's packets on their way through the source, so that the target learns how
/// late they come. It has the time at which the target sent it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracer(pub u64);

/// What other nodes learn of a [`DoorPool`]. Each node's whole list would be too much for the directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoorList {
    /// How many doors it has.
    pub count: usize,
    /// Of their addresses.
    pub checksum: u32,
    /// Their port.
    pub port: u16,
    /// Whether their clients use TLS.
    pub tls: bool,
}

/// The doors that a node's settings list. Nodes have different lists only during a roll.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct DoorPool {
    /// Their addresses. None means that connections move by handover only.
    pub doors: Vec<DoorId>,
    /// Whether their URLs begin with `wss`.
    pub tls: bool,
    /// The `HOST:PORT` by which clients know a door, if that is not its address.
    pub public_names: BTreeMap<DoorId, String>,
}

impl DoorPool {
    pub(crate) fn summary(&self) -> Option<DoorList> {
        let hash = |door: &DoorId| xxhash_rust::xxh3::xxh3_64(&door.0.ip().octets()) as u32;
        let checksum = self.doors.iter().map(hash).fold(0, u32::wrapping_add);
        let port = self.doors.first()?.0.port();
        Some(DoorList { count: self.doors.len(), checksum, port, tls: self.tls })
    }

    /// What clients dial to reach this door.
    pub fn url(&self, door: DoorId) -> String {
        let host = self.public_names.get(&door).cloned().unwrap_or_else(|| door.to_string());
        format!("{}://{host}/", if self.tls { "wss" } else { "ws" })
    }
}

/// What to do with a door.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DoorAction {
    /// Listen, and serve all packets that come. It ends a diversion, and drops a restored batch
    /// without sending a packet. Reports `Opened`.
    Open,
    /// Make the network send the door's packets here. Reports `Announced`, perhaps after minutes.
    Announce,
    /// Answer ARP requests for the address, for this long. The time limit ensures that a dead
    /// process stops answering.
    AnswerArp(Duration),
    /// Count its connections. Reports `Counted`.
    Count,
    /// Report `Visited` when the next connection comes.
    AwaitVisit,
    /// Connect to another node's door through the network, and hang up. Reports nothing.
    Knock,
    /// Begin to look at every packet, so that any flow can be held. It ends an `Announce` that is still
    /// under way. Reports `Diverted`.
    Divert,
    /// Choose a batch of at most this many, stop reading it and hold its packets. Reports `Picked`.
    Pick(usize),
    /// Cut the batch down to at most this many: the later ones go on here, and are picked again. Save the state of
    /// the batch's sockets, and close them without sending a packet. Reports `Frozen`.
    Freeze(usize),
    /// Give the batch back: its connections go on here, under the ids that they had.
    Thaw,
    /// Forget the batch for good. From now on its packets, and those of new connections, are
    /// reported as `Packets`.
    Release,
    /// Stop answering for the address, and report every packet that still comes.
    Yield,
    /// Connect to the door through the network, as a client does. Reports `Probed`. If the network
    /// sends that connection here, `Packets` are reported first.
    Probe,
    /// Report `Traced` behind all packets that have come. A later one may take its place.
    Trace(Tracer),
    /// So many connections follow the next batch. That fails unless they fit too, and else their room is kept
    /// from other clients until the next batch, `Open` or `Close`.
    Expect(usize),
    /// Make silent sockets of these images, in place of any earlier batch. Reports `Restored`.
    Restore(Vec<Bytes>),
    /// Let the restored sockets send and receive. Its connections are not paused.
    Wake,
    /// Hand the kernel packets that the source passed on.
    Inject(Vec<Bytes>),
    /// The packets that came to the source have been injected, up to so long ago. `None` means that no
    /// more come that way. Until then a client isn't silent, nor slow, while its packets are late.
    Lag(Option<Duration>),
    /// Close the door and its connections, which are reported as closed.
    Close,
}

/// Why `Restore` fails at a node that has no room. Any other reason may lie in one socket.
pub const NO_ROOM: &str = "the node has all the connections that it can hold";

/// What a door reports.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum DoorEvent {
    /// It listens, and the node has `room` for that many more connections.
    Opened { room: usize },
    /// The network was told.
    Announced,
    /// A connection has come.
    Visited,
    /// This many of its connections have logged in.
    Counted(usize),
    /// No packet reaches its `connections` unseen any more. Of those, `players` have logged in.
    Diverted { connections: usize, players: usize },
    /// The batch, which may be empty. `left` more are here, ready or not. The driver counts
    /// unfinished handshakes among them, for a bounded time.
    Picked { connections: Vec<ConnectionId>, left: usize },
    /// An image for each connection of the batch, or `None` if it has ended.
    Frozen(Vec<Option<Bytes>>),
    /// An id for each image.
    Restored(Vec<ConnectionId>),
    /// IP packets for the target.
    Packets(Vec<Bytes>),
    /// All packets that had come before this `Trace` have been reported.
    Traced(Tracer),
    /// The connection was accepted, or else why not.
    Probed(Result<(), String>),
    /// Another program has deleted its route, or a rule that it needs. That is back, or else why not.
    Repaired(Result<(), String>),
    /// `Open`, `Announce`, `Divert` or `Restore` failed, for this reason.
    Failed(String),
}
