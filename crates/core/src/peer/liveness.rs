//! How nodes ask whether one of them is alive, for themselves or for a client.

use serde::{Deserialize, Serialize};

use crate::api::directory::Position;
use crate::cluster::clock::Times;
use crate::ids::{ConnectionId, NodeId, SessionId};
use crate::load::Vitals;
use crate::object_layout::ObjectId;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum LivenessMessage {
    Ping(Echo),
    Pong(Echo, Box<Gossip>),
    Suspect(NodeId),
    /// Answers a suspicion: the sender still hears that node.
    Vouch(NodeId),
    /// The nodes that the sender takes for alive, since the receiver's last pong has counted others.
    Living(Vec<NodeId>),
    /// The directory has declared these nodes dead.
    Dead(Vec<NodeId>),
    /// This node's machine refuses the sender's dials. One whose dials it refuses too answers `Suspect`.
    Refuses(NodeId),
}

/// When a ping was sent, by its sender's clock. The pong brings it back.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Echo(pub(crate) u64);

/// What a node reports about itself in each pong.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Gossip {
    pub(crate) vitals: Option<Vitals>,
    /// A node that can't reach the directory doesn't learn of other nodes' deaths.
    pub(crate) reaches_directory: bool,
    /// A checksum of the nodes that it takes for alive.
    pub(crate) living: u64,
    /// How far its view of the directory has come. A node that stays behind that has a bad relay.
    pub(crate) position: Position,
    pub(crate) times: Times,
    /// What it has last stored. A copy of the store that lacks it is stale.
    pub(crate) last_object: Option<ObjectId>,
    /// Whether a recovery that it coordinates is held up by something that others may not lack.
    pub(crate) is_hindered: bool,
    /// What its standing should say of that.
    pub(crate) knows_old_checkpoint: bool,
}

/// Between the node that a client asked, over the connection `spare`, and the one that it asked about.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ProbeMessage {
    pub(crate) session: SessionId,
    pub(crate) spare: ConnectionId,
    pub(crate) step: ProbeStep,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum ProbeStep {
    Write,
    Written,
    Flowing,
    /// A node without the directory asks one that has it. Only `Gone` is answered.
    IsGone(NodeId),
    Gone,
}
