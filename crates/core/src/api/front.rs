//! A front: one public address, with the cluster's doors in a tunnel behind it.
//!
//! A forwarder hashes each client to a door, and sends its packets through the tunnel to that door's
//! node. Nothing is kept for a connection, so any forwarder can stand in for another. A shared front
//! has no forwarders, since every node does their work.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::door::{DoorId, Ownership};
use crate::ids::{Generation, NodeId};

/// What every machine behind a front must agree on. A change of it breaks every connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Where clients' packets are addressed when they reach a forwarder.
    pub address: SocketAddrV4,
    /// The first of the addresses that exist only in the tunnel.
    pub network: Ipv4Addr,
    /// How many doors there are.
    pub doors: u16,
    /// The UDP port of the tunnel.
    pub tunnel_port: u16,
    /// How a client's door is chosen.
    pub hash: Hash,
    /// Whether the network spreads the packets over all nodes, in place of sending them to a forwarder.
    pub is_shared: bool,
}

/// A function from a client's address and port, and a secret seed, to a door.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hash {
    /// The `jhash` of nftables.
    Jhash,
}

impl Layout {
    /// The length of the prefix of [`network`](Self::network).
    pub const PREFIX: u8 = 20;
    /// As many as fit into that network.
    pub const MAX_DOORS: u16 = 4000;

    /// The door with this number, counted from 0.
    pub fn door(&self, number: u16) -> DoorId {
        assert!(number < self.doors, "there is no door {number} among {}", self.doors);
        DoorId(SocketAddrV4::new(self.inside(16 + u32::from(number)), self.address.port()))
    }

    /// All doors, in the order of their numbers.
    pub fn all_doors(&self) -> impl Iterator<Item = DoorId> {
        (0..self.doors).map(|number| self.door(number))
    }

    /// The address from which a forwarder probes doors.
    pub fn prober(&self) -> Ipv4Addr {
        self.inside(1)
    }

    /// The next hop by which a node routes the copies of its replies.
    pub fn copy_hop(&self) -> Ipv4Addr {
        self.inside(2)
    }

    /// Where the kernel of every node answers, whether or not it has a door.
    pub fn echo(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.inside(3), self.address.port())
    }

    fn inside(&self, offset: u32) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.network.to_bits() | offset)
    }

    /// What to tell an operator if `other`, which has the layout `theirs`, doesn't have this one.
    pub fn conflict(&self, other: &str, theirs: &Self) -> Option<String> {
        (self != theirs).then(|| {
            format!(
                "this machine has {self}, but {other} has {theirs}; give all the same [front] table, \
                 or see \"Changing the table\" in docs/fronts.md"
            )
        })
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { address, network, doors, tunnel_port, hash: Hash::Jhash, is_shared } = self;
        let sort = if *is_shared { "shared" } else { "held" };
        write!(
            f,
            "{address}, {sort}, with {doors} doors in {network} and tunnel port {tunnel_port}"
        )
    }
}

/// Where one machine's kernel must send the front's packets.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Steering {
    /// The machines that may send to it through the tunnel.
    pub senders: BTreeSet<Ipv4Addr>,
    /// The hash's seed. Without one, it drops the packets that come for the public address.
    pub seed: Option<u32>,
    /// The machine that gets each door's packets.
    pub owners: BTreeMap<DoorId, Ipv4Addr>,
    /// The machine that gets the packets for the [echo](Layout::echo).
    pub echo: Option<Ipv4Addr>,
    /// The machine through which its own doors' replies leave. With a shared front they leave directly.
    pub exit: Option<Ipv4Addr>,
    /// While the front moves, a second machine, which gets a copy of each reply.
    pub second_exit: Option<Ipv4Addr>,
}

/// What to do for the front. A node asks only for `Steer` and `Listen`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FrontAction {
    /// Make the kernel steer so, and keep it so. Reports `Steered`, unless a later one replaces it.
    Steer(Box<Steering>),
    /// Make the network send the public address here. Reports `Announced`, perhaps after minutes.
    Announce(Generation),
    /// Take that back, once it has ended.
    Withdraw(Generation),
    /// Answer ARP requests for the address, for this long.
    AnswerArp(Duration),
    /// Connect to a door through the tunnel. Reports `Probed`.
    Probe(Ownership),
    /// Try to connect to a door, to the echo, or to the public address. Reports `Knocked`.
    Knock(SocketAddrV4),
    /// Wait this long for a packet to the public address. Reports `Listened`.
    Listen(Duration),
}

/// What the driver reports of the front.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum FrontEvent {
    /// The kernel steers so.
    Steered(Box<Steering>),
    /// A part of the steering was missing. It is back, or else why not; the driver keeps trying.
    Repaired(Result<(), String>),
    /// The network was told, or else why not.
    Announced(Generation, Result<(), String>),
    /// The door accepted the connection, or else why not.
    Probed(Ownership, Result<(), String>),
    /// It `was_answered` if anything came back from there, be it a reset.
    Knocked { at: SocketAddrV4, was_answered: bool },
    /// The wait is over. It `was_quiet` if no packet came. That is unknown if the driver couldn't listen.
    Listened { was_quiet: Option<bool> },
}

/// The front, as an operator sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontStatus {
    /// The public address.
    pub address: SocketAddrV4,
    /// Whether all nodes share it, so that it has no forwarders.
    pub is_shared: bool,
    /// The names of the forwarders.
    pub forwarders: Vec<String>,
    /// The one that has the address, or that it is moving to.
    pub holder: Option<String>,
    /// The one that it is leaving.
    pub moving_from: Option<String>,
    /// The id and the address of each forwarder's run, in the order of their names above.
    #[serde(default)]
    pub runs: Vec<(NodeId, SocketAddrV4)>,
}

/// How a forwarder is doing.
#[derive(Debug, Clone, Copy, Default)]
pub struct ForwarderStatus {
    /// Whether it could take the address now, or could keep it.
    pub is_ready: bool,
    /// Whether it has told the network that the address is here, and has not been relieved.
    pub is_holder: bool,
    /// Whether it reaches the directory.
    pub has_directory: bool,
    /// How many nodes its kernel takes packets from.
    pub nodes: usize,
    /// How many doors its kernel has a route to.
    pub doors: usize,
}
