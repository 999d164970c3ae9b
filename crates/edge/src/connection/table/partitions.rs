//! What the tables of a node's [partitions](crate::Partitions) share, and how a connection goes from the first to its own.

use std::{
    collections::BTreeMap,
    net::SocketAddrV4,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use decant_core::ids::ConnectionId;
use mio::Registry;

use super::{Table, find, index, passages::Passage, room::Room};
use crate::connection::{Connection, End, Flow, Stage};

/// The limits are the node's, so all partitions count against them together.
#[derive(Default)]
pub(super) struct Common {
    /// The partitions beside the first.
    others: AtomicUsize,
    /// The slots in use, and the connections on their way to one.
    pub(super) used: AtomicUsize,
    /// The bytes of the permits that are held, and of those given since the owner began to withhold them.
    pub(super) permitted: AtomicUsize,
    pub(super) passed_withheld: AtomicUsize,
    pub(super) shared_output: AtomicUsize,
    doors: Mutex<BTreeMap<SocketAddrV4, DoorFacts>>,
}

#[derive(Default)]
pub(super) struct DoorFacts {
    pub(super) passage: Passage,
    /// Each of its connections that has logged in, and is open, holds a clone.
    players: Arc<()>,
}

impl Common {
    pub(super) fn partitions(&self) -> usize {
        self.others.load(Relaxed) + 1
    }

    pub(super) fn doors(&self) -> MutexGuard<'_, BTreeMap<SocketAddrV4, DoorFacts>> {
        self.doors.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn count_at_its_door(&self, connection: &mut Connection) {
        let flow = connection.flow.filter(|_| connection.tag != 0);
        connection.counted_at_door =
            flow.map(|it| self.doors().entry(it.door).or_default().players.clone());
    }
}

/// A connection on its way from the first partition to another.
pub struct Passed(Connection, ConnectionId);

/// The id that a door's connection had in the first partition, and its flow.
#[derive(Clone, Copy)]
#[cfg_attr(not(linux), allow(dead_code, reason = "only doors read it"))]
pub struct Whereabouts(pub(crate) ConnectionId, pub(crate) Flow);

impl Passed {
    pub(crate) fn whereabouts(&self) -> Option<Whereabouts> {
        self.0.flow.map(|flow| Whereabouts(self.1, flow))
    }
}

impl Table {
    pub(crate) fn add_partition(&self, registry: Registry) -> Self {
        let (acceptor, proxies) = (self.reader.acceptor.clone(), self.reader.proxies.clone());
        Self {
            partition: self.common.others.fetch_add(1, Relaxed) + 1,
            common: self.common.clone(),
            buffers: Room::new(self.common.clone()),
            ..Self::new(registry, self.first_token, acceptor, proxies, self.limits.clone())
        }
    }

    pub(crate) fn partition_for(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.common.partitions() as u64) >> u32::BITS) as usize
    }

    /// How many of the door's connections have logged in, in all partitions.
    pub(crate) fn players_at(&self, door: SocketAddrV4) -> usize {
        self.common.doors().get(&door).map_or(0, |it| Arc::strong_count(&it.players) - 1)
    }

    pub(crate) fn take_out(&mut self, id: ConnectionId) -> Option<Passed> {
        let connection = find(&mut self.slots, id).filter(|it| it.stage == Stage::Live)?;
        if self.registry.deregister(&mut connection.socket).is_err() {
            self.end(id, &End::Hangup);
            return None;
        }
        self.buffers.count_output(connection, 0);
        (connection.awaits_turn, connection.awaits_write) = (false, false);
        connection.awaits_broadcast = false;
        let connection = self.slots[index(id)].connection.take()?;
        self.common.used.fetch_add(1, Relaxed);
        self.free_reserved(id);
        Some(Passed(connection, id))
    }

    pub(crate) fn put_in(&mut self, Passed(connection, _): Passed) -> Option<ConnectionId> {
        let id = self.reserve();
        self.common.used.fetch_sub(1, Relaxed);
        self.fill(id, connection, Instant::now()).inspect_err(|_| self.free_reserved(id)).ok()?;
        self.want_turn(id);
        self.want_write(id);
        Some(id)
    }
}
