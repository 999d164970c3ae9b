//! The doors whose packets don't come straight to this kernel.
//!
//! While a door moves, its packets *pass* through a thread of the source, and on to the target. If
//! that takes long, its clients seem to answer nothing and to take nothing. That isn't their doing.

use std::{net::SocketAddrV4, time::Instant};

use decant_core::ids::ConnectionId;

use super::{Table, index};

/// A passage is late if its packets take longer than one part in this many of a silence.
const PARTS_TO_BE_LATE: u32 = 8;

impl Table {
    /// Notes that the door's clients may have been kept from answering until now.
    pub(crate) fn excuse_silence(&mut self, door: SocketAddrV4) {
        let now = Instant::now();
        let connections = self.slots.iter_mut().filter_map(|slot| slot.connection.as_mut());
        for connection in connections.filter(|it| it.flow.is_some_and(|it| it.door == door)) {
            connection.presence.note_hindrance(|| now);
        }
    }

    pub(crate) fn set_passage(&mut self, door: SocketAddrV4, until: Option<Instant>) {
        self.common.doors().entry(door).or_default().passage = until;
    }

    /// Whether what this connection's client has sent may be waiting in a passage.
    pub(super) fn has_late_packets(&self, id: ConnectionId, now: Instant) -> bool {
        let slot = self.slots.get(index(id)).filter(|slot| slot.id == id);
        let flow = slot.and_then(|slot| slot.connection.as_ref()?.flow);
        flow.is_some_and(|flow| self.is_passage_late(flow.door, now))
    }

    pub(crate) fn is_passage_late(&self, door: SocketAddrV4, now: Instant) -> bool {
        let most = self.limits.silence / PARTS_TO_BE_LATE;
        self.common.doors().get(&door).and_then(|it| it.passage).is_some_and(|it| it + most < now)
    }
}
