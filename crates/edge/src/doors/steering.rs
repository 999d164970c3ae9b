//! Where each packet of a leaving door goes: to this kernel, into a queue, or to the target.
//!
//! Anyone can send a packet in a player's name. So no packet decides the fate of a connection that
//! the kernel has, and none makes this module remember more than one bit.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    mem,
    net::SocketAddrV4,
    time::Instant,
};

use bytes::Bytes;
use decant_core::ids::ConnectionId;
use rustc_hash::FxHashMap;

use super::packet::Packet;
use crate::kernel::{sockets::SocketFinder, tap::Injector};

/// Bounds the memory of one held connection. A client's window is far smaller.
const MAX_HELD_BYTES: usize = 1 << 20;
const CLIENT_SET_BITS: usize = 1 << 23;

/// The two ways in which steering needs this host's kernel.
pub(super) struct Kernel {
    pub(super) injector: Injector,
    pub(super) finder: SocketFinder,
}

/// Where the packets of a connection go that was accepted here.
enum Destination {
    /// To this kernel, as the last one did at this time.
    Here {
        last_packet: Instant,
    },
    /// Into a queue, until it is known where the connection goes on.
    Held {
        last_packet: Instant,
        packets: Vec<Bytes>,
        bytes: usize,
    },
    Target,
}

/// Which packets go to the target, besides those of connections that have moved. It only advances
/// to later variants, unless the move is undone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Forwarding {
    Nothing,
    /// Connections that begin from now on.
    NewConnections,
    /// Also those that began here, and have not finished their TCP handshake.
    Unaccepted,
    Everything,
}

/// A set of clients that has a fixed size, and may therefore contain some that were never added.
#[derive(Default)]
struct ClientSet {
    hasher: RandomState,
    words: Vec<u64>,
}

impl ClientSet {
    fn place(&self, client: SocketAddrV4) -> (usize, u64) {
        let bit = self.hasher.hash_one(client) as usize % CLIENT_SET_BITS;
        (bit / 64, 1 << (bit % 64))
    }

    fn insert(&mut self, client: SocketAddrV4) {
        if self.words.is_empty() {
            self.words = vec![0; CLIENT_SET_BITS / 64];
        }
        let (word, bit) = self.place(client);
        self.words[word] |= bit;
    }

    fn may_contain(&self, client: SocketAddrV4) -> bool {
        let (word, bit) = self.place(client);
        self.words.get(word).is_some_and(|word| word & bit != 0)
    }
}

/// A connection that was accepted here. A client's address alone may outlive it, and name another.
#[derive(Clone, Copy)]
pub(super) struct Accepted {
    pub(super) id: ConnectionId,
    pub(super) client: SocketAddrV4,
}

pub(super) struct Steering {
    door: SocketAddrV4,
    forwarding: Forwarding,
    accepted: FxHashMap<SocketAddrV4, (ConnectionId, Destination)>,
    /// Since when connections have been held, oldest first. Some may no longer be.
    holds: VecDeque<(Accepted, Instant)>,
    /// The clients whose SYN went to the target.
    opened_at_target: ClientSet,
    pub(super) for_target: Vec<Bytes>,
}

impl Steering {
    pub(super) fn new(door: SocketAddrV4) -> Self {
        Self {
            door,
            forwarding: Forwarding::Nothing,
            accepted: FxHashMap::default(),
            holds: VecDeque::new(),
            opened_at_target: ClientSet::default(),
            for_target: Vec::new(),
        }
    }

    pub(super) fn add(&mut self, Accepted { id, client }: Accepted, now: Instant) {
        self.accepted.insert(client, (id, Destination::Here { last_packet: now }));
    }

    pub(super) fn forward(&mut self, what: Forwarding) {
        self.forwarding = self.forwarding.max(what);
    }

    pub(super) fn steer(&mut self, bytes: &mut [u8], kernel: &Kernel, now: Instant) {
        let Some(packet) = Packet::parse(bytes, self.door.port()) else { return };
        let stays = match self.accepted.get_mut(&packet.client).map(|(_, it)| it) {
            _ if self.forwarding == Forwarding::Everything => false,
            Some(Destination::Target) => false,
            Some(Destination::Held { packets, bytes, .. }) => {
                // The connection is open, so a SYN is forged, or else its sender will repeat it.
                if !packet.is_syn && *bytes < MAX_HELD_BYTES {
                    *bytes += packet.bytes.len();
                    packets.push(Bytes::copy_from_slice(packet.bytes));
                }
                return;
            }
            Some(Destination::Here { last_packet }) if !packet.is_syn => {
                *last_packet = now;
                true
            }
            _ if self.forwarding == Forwarding::Nothing => true,
            _ if packet.is_syn => self.syn_stays(packet.client, kernel),
            _ => self.belongs_to_a_handshake_here(packet.client, kernel),
        };
        if stays {
            kernel.injector.inject(self.door, packet.bytes);
        } else {
            self.for_target.push(Bytes::copy_from_slice(packet.bytes));
        }
    }

    /// A SYN for a socket that exists is a repeat or a forgery, and the kernel knows what to answer.
    fn syn_stays(&mut self, client: SocketAddrV4, kernel: &Kernel) -> bool {
        let was_accepted = self.accepted.contains_key(&client);
        let stays = (was_accepted || self.forwarding < Forwarding::Unaccepted)
            && kernel.finder.finds(self.door, client).unwrap_or(was_accepted);
        if !stays {
            self.accepted.remove(&client);
            self.opened_at_target.insert(client);
        }
        stays
    }

    /// A client that was sent a SYN cookie has no socket yet, so what is unknown stays too.
    fn belongs_to_a_handshake_here(&self, client: SocketAddrV4, kernel: &Kernel) -> bool {
        self.forwarding < Forwarding::Unaccepted
            && (!self.opened_at_target.may_contain(client)
                || kernel.finder.finds(self.door, client).unwrap_or(false))
    }

    fn destination(&mut self, connection: Accepted) -> Option<&mut Destination> {
        let entry = self.accepted.get_mut(&connection.client);
        entry.filter(|(id, _)| *id == connection.id).map(|(_, destination)| destination)
    }

    /// When the kernel was last handed a packet of this connection.
    pub(super) fn last_packet(&mut self, connection: Accepted) -> Option<Instant> {
        match self.destination(connection)? {
            Destination::Here { last_packet } | Destination::Held { last_packet, .. } => {
                Some(*last_packet)
            }
            Destination::Target => None,
        }
    }

    pub(super) fn hold(&mut self, connection: Accepted) {
        if let Some(destination) = self.destination(connection)
            && let Destination::Here { last_packet } = *destination
        {
            *destination = Destination::Held { last_packet, packets: Vec::new(), bytes: 0 };
            self.holds.retain(|(other, _)| other.id != connection.id);
            self.holds.push_back((connection, Instant::now()));
        }
    }

    /// When the oldest hold began.
    pub(super) fn holds_since(&mut self) -> Option<Instant> {
        loop {
            let (connection, since) = *self.holds.front()?;
            if matches!(self.destination(connection), Some(Destination::Held { .. })) {
                return Some(since);
            }
            self.holds.pop_front();
        }
    }

    pub(super) fn stop_holding(&mut self, connection: Accepted, kernel: &Kernel) {
        let door = self.door;
        if let Some(destination) = self.destination(connection) {
            destination.stop_holding(door, kernel);
        }
    }

    pub(super) fn stop_holding_all(&mut self, kernel: &Kernel) {
        self.accepted.values_mut().for_each(|(_, it)| it.stop_holding(self.door, kernel));
    }

    /// Sends the target what was held for this connection, and all that follows.
    pub(super) fn moved(&mut self, connection: Accepted) {
        let before = self.destination(connection).map(|it| mem::replace(it, Destination::Target));
        if let Some(Destination::Held { packets, .. }) = before {
            self.for_target.extend(packets);
        }
    }
}

impl Destination {
    fn stop_holding(&mut self, door: SocketAddrV4, kernel: &Kernel) {
        if let Self::Held { packets, .. } = self {
            packets.iter().for_each(|packet| kernel.injector.inject(door, packet));
            *self = Self::Here { last_packet: Instant::now() };
        }
    }
}
