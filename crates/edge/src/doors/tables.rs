//! The connections of all partitions, as the doors see them.

use std::{
    net::SocketAddrV4,
    ops::{Deref, DerefMut},
};

use bytes::Bytes;
use decant_core::ids::ConnectionId;

use crate::{
    Partitions,
    connection::{Dormant, Movability, Table},
};

/// What concerns no single connection is done by the first partition's table, to which this dereferences.
pub(crate) struct Tables<'a> {
    pub(crate) first: &'a mut Table,
    pub(crate) others: &'a mut dyn Partitions,
}

impl Deref for Tables<'_> {
    type Target = Table;

    fn deref(&self) -> &Table {
        self.first
    }
}

impl DerefMut for Tables<'_> {
    fn deref_mut(&mut self) -> &mut Table {
        self.first
    }
}

impl Tables<'_> {
    /// Each change to another partition may have to wait for that one's pass to end.
    fn partition(&mut self, number: usize) -> &mut Table {
        if number == 0 { self.first } else { &mut self.others.lend(number).table }
    }

    /// The connections of a door, with their clients' addresses, partition by partition.
    pub(super) fn at_door(&mut self, door: SocketAddrV4) -> Vec<(ConnectionId, SocketAddrV4)> {
        let mut all = Vec::new();
        (0..self.partitions()).for_each(|number| all.extend(self.partition(number).at_door(door)));
        all
    }

    pub(super) fn movability(&mut self, id: ConnectionId, is_overdue: bool) -> Movability {
        self.partition(id.partition()).movability(id, is_overdue)
    }

    pub(super) fn tag(&mut self, id: ConnectionId) -> Option<u32> {
        self.partition(id.partition()).tag(id)
    }

    pub(super) fn still(&mut self, id: ConnectionId) {
        self.partition(id.partition()).still(id);
    }

    pub(super) fn freeze(&mut self, id: ConnectionId) -> Option<Bytes> {
        self.partition(id.partition()).freeze(id)
    }

    pub(super) fn thaw(&mut self, id: ConnectionId, image: Option<Bytes>) {
        self.partition(id.partition()).thaw(id, image);
    }

    /// Gives each an id in the partition that its tag selects, and keeps their order.
    pub(super) fn reserve(&mut self, batch: Vec<Dormant>) -> Vec<(ConnectionId, Dormant)> {
        let mut batch = Vec::from_iter(batch.into_iter().map(|one| (ConnectionId(0), one)));
        for number in 0..self.partitions() {
            for (id, one) in &mut batch {
                if self.partition_for(one.tag) == number {
                    *id = self.partition(number).reserve();
                }
            }
        }
        batch
    }

    pub(super) fn wake(&mut self, mut batch: Vec<(ConnectionId, Dormant)>) {
        batch.sort_by_key(|(id, _)| id.partition());
        batch.into_iter().for_each(|(id, one)| self.partition(id.partition()).wake(id, one));
    }

    pub(super) fn free_reserved(&mut self, id: ConnectionId) {
        self.partition(id.partition()).free_reserved(id);
    }

    pub(super) fn abandon(&mut self, id: ConnectionId) {
        self.partition(id.partition()).abandon(id);
    }
}
