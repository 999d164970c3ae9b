//! The doors whose packets don't come straight to this kernel.
//!
//! While a door moves, its packets *pass* through a thread of the source, and on to the target. If
//! that takes long, its clients seem to answer nothing and to take nothing. That isn't their doing.

use std::{net::SocketAddrV4, time::Instant};

use decant_core::ids::ConnectionId;

use super::{Table, index};

/// A passage is late if its packets take longer than one part in this many of a silence.
const PARTS_TO_BE_LATE: u32 = 8;

#[derive(Default, Clone, Copy)]
pub(super) struct Passage {
    /// While the door moves, up to when its packets have reached the kernel.
    pub(super) until: Option<Instant>,
    /// When they were last found to be late.
    was_late_at: Option<Instant>,
}

impl Table {
    /// Notes that the kernel has been handed the door's packets that came up to `until`. Without
    /// that, it gets them by itself from now on.
    pub(crate) fn note_passage(&mut self, door: SocketAddrV4, until: Option<Instant>) {
        let mut doors = self.common.doors();
        let passage = &mut doors.entry(door).or_default().passage;
        *passage = Passage { until, was_late_at: self.last_late(*passage, Instant::now()) };
    }

    /// Whether what this connection's client has sent may be waiting in a passage.
    pub(super) fn has_late_packets(&self, id: ConnectionId, now: Instant) -> bool {
        self.passage_of(id).is_some_and(|it| self.is_late(it, now))
    }

    /// Until when a passage may have kept its client from answering.
    pub(super) fn held_up_until(&self, id: ConnectionId, now: Instant) -> Option<Instant> {
        self.last_late(self.passage_of(id)?, now)
    }

    fn passage_of(&self, id: ConnectionId) -> Option<Passage> {
        let slot = self.slots.get(index(id)).filter(|slot| slot.id == id)?;
        let door = slot.connection.as_ref()?.flow?.door;
        self.common.doors().get(&door).map(|it| it.passage)
    }

    fn is_late(&self, passage: Passage, now: Instant) -> bool {
        passage.until.is_some_and(|it| it + self.limits.silence / PARTS_TO_BE_LATE < now)
    }

    fn last_late(&self, passage: Passage, now: Instant) -> Option<Instant> {
        self.is_late(passage, now).then_some(now).or(passage.was_late_at)
    }
}
