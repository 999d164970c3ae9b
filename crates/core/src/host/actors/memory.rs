//! What the awake actors count for in the node's budget. `persistence::admission` decides who may add to that.

use super::state::{Obstacle, State};
use super::{Actors, Slot};
use crate::api::tuning::usage::SLOT_BYTES;
use crate::ids::ActorId;

#[derive(Default)]
pub(in crate::host) struct Ledger {
    /// The weight of all slots.
    pub(in crate::host) bytes: u64,
    /// The part of that which is only promised: those actors have had no visit, so the process doesn't show them yet.
    pub(in crate::host) promised_bytes: u64,
    /// The part that halted actors have.
    pub(in crate::host) halted_bytes: u64,
    /// The part that sleepers have which are only here to be uploaded anew.
    pub(in crate::host) compacted_bytes: u64,
    /// The stored size of the actors that were woken for background work or an erasure, and have yet to do it.
    pub(in crate::host) incoming_bytes: u64,
    /// How many new actors wait for room.
    pub(in crate::host) unborn: usize,
}

/// One actor's part of the [`Ledger`].
#[derive(Default)]
pub(in crate::host) struct Charge {
    weight: u64,
    promised: u64,
    halted: u64,
    compacted: u64,
    /// The size of the image that is being fetched.
    reserved: u64,
    incoming: u64,
    /// Whether that image can't be read for now, so that nothing is reserved for it.
    is_waived: bool,
}

impl Slot {
    /// One that has yet to be let in counts for nothing. It can't make room, so enough of them would keep each other out.
    pub(in crate::host) fn weight(&self) -> u64 {
        if self.is_new() || matches!(self.state, State::Blocked(Obstacle::Memory(_))) {
            return 0;
        }
        let reserved = if self.image.is_loaded() { 0 } else { self.charge.reserved };
        SLOT_BYTES + self.image.bytes() as u64 + reserved
    }

    /// Whether the budget has room set aside for the image that it lacks.
    pub(in crate::host) fn has_reserved(&self) -> bool {
        self.state == State::Blocked(Obstacle::Fetching) && !self.charge.is_waived
    }

    pub(in crate::host) fn is_incoming(&self) -> bool {
        self.charge.incoming > 0
    }
}

impl Ledger {
    pub(super) fn count(&mut self, slot: &mut Slot) {
        let weight = slot.weight();
        let part = |is_in_it: bool| if is_in_it { weight } else { 0 };
        let recount =
            |sum: &mut u64, old: &mut u64, new| *sum = *sum + new - std::mem::replace(old, new);
        let (promised, halted) =
            (slot.address.is_none(), slot.state == State::Blocked(Obstacle::Halted));
        recount(&mut self.bytes, &mut slot.charge.weight, weight);
        recount(&mut self.promised_bytes, &mut slot.charge.promised, part(promised));
        recount(&mut self.halted_bytes, &mut slot.charge.halted, part(halted));
        let compacted = part(slot.is_asleep() && (slot.has_reserved() || slot.image.is_loaded()));
        recount(&mut self.compacted_bytes, &mut slot.charge.compacted, compacted);
    }

    pub(super) fn close(&mut self, slot: &mut Slot) {
        let Charge { weight, promised, halted, compacted, incoming, .. } =
            std::mem::take(&mut slot.charge);
        self.bytes -= weight;
        self.promised_bytes -= promised;
        self.halted_bytes -= halted;
        self.compacted_bytes -= compacted;
        self.incoming_bytes -= incoming;
    }
}

impl Actors {
    /// Counts an actor anew, after its image may have changed.
    pub(in crate::host) fn weigh(&mut self, id: ActorId) -> Option<&mut Slot> {
        let slot = self.by_id.get_mut(&id)?;
        self.memory.count(slot);
        Some(slot)
    }

    /// Counts an actor's stored image, before that is fetched. Returns the weight of the actor.
    pub(in crate::host) fn reserve(&mut self, id: ActorId, is_incoming: bool) -> u64 {
        let slot = self.by_id.get_mut(&id).expect("it waited in line");
        (slot.charge.reserved, slot.charge.is_waived) = (slot.image.missing_bytes(), false);
        slot.charge.incoming = if is_incoming { slot.charge.reserved } else { 0 };
        self.memory.incoming_bytes += slot.charge.incoming;
        self.memory.count(slot);
        slot.charge.weight
    }

    /// Lets the next actor in, since this one has done what it was woken for, or can't.
    pub(in crate::host) fn end_incoming(&mut self, id: ActorId) {
        let Some(slot) = self.by_id.get_mut(&id) else { return };
        self.memory.incoming_bytes -= std::mem::take(&mut slot.charge.incoming);
    }

    /// Leaves an actor's room to others, since its image can't be read.
    pub(in crate::host) fn waive(&mut self, id: ActorId) {
        self.end_incoming(id);
        let Some(slot) = self.by_id.get_mut(&id) else { return };
        (slot.charge.reserved, slot.charge.is_waived) = (0, true);
        self.memory.count(slot);
    }

    /// What [`Ledger::bytes`] should be, found without it. An image that is just changing counts as it last did.
    pub(in crate::host) fn weigh_all(&self) -> u64 {
        let count = |slot: &Slot| match slot.state {
            _ if slot.has_reserved() => {
                SLOT_BYTES + slot.image.bytes() as u64 + slot.image.missing_bytes()
            }
            State::Idle | State::Blocked(_) if slot.followed.is_empty() => slot.weight(),
            _ => slot.charge.weight,
        };
        self.within(crate::ids::Range::ALL).map(|(_, slot)| count(slot)).sum()
    }
}
