//! What nodes and forwarders say to each other. Reports are whole and are repeated, so any may be lost.

use std::net::{Ipv4Addr, SocketAddrV4};

use serde::{Deserialize, Serialize};

use crate::api::door::Ownership;
use crate::cluster::front_record::FrontRecord;
use crate::ids::{Generation, NodeId};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum FrontMessage {
    FromNode(Box<NodeReport>),
    FromForwarder(Box<ForwarderReport>),
    /// Does the forwarder send the door's packets to the target? A node that gets this passes it on.
    Probe(Probe),
    /// With the reason why not, if it doesn't. It returns the way that the probe came.
    Probed(Probe, Option<String>),
    /// Between the nodes of a shared front. It is repeated until it is `Confirmed`.
    Heed(Fact),
    /// The sender's kernel steers by it.
    Confirmed(Fact),
}

/// What the source of a door's move asks a forwarder, once the target has announced the door.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub(crate) ownership: Ownership,
    pub(crate) source: NodeId,
    pub(crate) target: NodeId,
    pub(crate) forwarder: NodeId,
}

/// What every node of a shared front must know before one of them can go on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fact {
    /// The node that says so sends into the tunnel from this address.
    Sender(Ipv4Addr),
    /// This door's packets must go to that address.
    Route(Ownership, Ipv4Addr),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    /// The newest that the node knows, for a forwarder that lacks the directory.
    pub(crate) record: FrontRecord,
    /// Whether the node's kernel sends replies as that record says.
    pub(crate) is_steered: bool,
    /// The node's end of the tunnel.
    pub(crate) host: Ipv4Addr,
    /// The doors whose packets should come to it.
    pub(crate) doors: Vec<Ownership>,
    /// The forwarders that it hasn't heard for the failure timeout.
    pub(crate) silent: Vec<NodeId>,
    /// Until when it grants the receiver a lease, by that one's clock.
    pub(crate) lease_until: Option<u64>,
    /// How many nodes have a say in that, by its view, and whether it is one of them.
    pub(crate) voters: usize,
    pub(crate) is_voter: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ForwarderReport {
    /// The newest that the forwarder knows, for a peer that lacks the directory.
    pub(crate) record: FrontRecord,
    /// Microseconds by the sender's monotonic clock.
    pub(crate) sent_at: u64,
    /// The generation at which it has told the network, and whether a packet for the address has come to it since.
    pub(crate) announced: Option<(Generation, bool)>,
    /// While the address moves, the doors that don't answer it.
    pub(crate) unanswered: Vec<SocketAddrV4>,
    /// What an operator must know of it. A forwarder has no admin API, so a node shows these.
    pub(crate) problem: Option<String>,
    pub(crate) warning: Option<String>,
}
