//! The slots by their ids, and which of them the sweep may skip.
//!
//! Most awake actors are idle, and far from the processor's cache. For those the next few sweeps would only add to
//! some counters. So the sweep leaves a [`Skip`] here, and then reads only that. Whoever gets the slot in order to change
//! it ends the skip, which adds the skipped sweeps to the counters. So nobody can tell that any was skipped.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::slot::Slot;
use crate::cache::{prefetch, prefetch_parts};
use crate::host::rates::Tally;
use crate::ids::{ActorId, Range};

#[derive(Default)]
pub(super) struct Table {
    /// Every message looks its actor up, so that goes by hash. Moves and sweeps go in order.
    slots: FxHashMap<ActorId, Box<Slot>>,
    order: BTreeMap<ActorId, Skip>,
}

/// What a sweep needs to know of an actor that nobody has changed since its last look.
#[derive(Default)]
pub(in crate::host) struct Skip {
    /// How many more sweeps may skip the actor, and how many have.
    pub(in crate::host) left: u8,
    pub(in crate::host) done: u8,
    pub(in crate::host) sweep_ms: u16,
    /// It holds only until the node changes what ages sessions.
    pub(in crate::host) rules: u32,
    pub(in crate::host) bytes: u64,
    pub(in crate::host) tally: Tally,
}

impl Table {
    pub(super) fn len(&self) -> usize {
        self.order.len()
    }

    pub(super) fn get(&self, id: &ActorId) -> Option<&Slot> {
        self.slots.get(id).map(Box::as_ref)
    }

    #[inline]
    pub(super) fn get_mut(&mut self, id: &ActorId) -> Option<&mut Slot> {
        let slot = self.slots.get_mut(id)?;
        if slot.is_skipped {
            end_skip(&mut self.order, id, slot);
        }
        Some(slot)
    }

    pub(super) fn ids(&self, range: Range) -> impl Iterator<Item = ActorId> {
        self.order.range(range.ids()).map(|(id, _)| *id)
    }

    pub(super) fn insert(&mut self, id: ActorId, slot: Box<Slot>) {
        assert!(self.order.insert(id, Skip::default()).is_none(), "{id} is awake twice");
        self.slots.insert(id, slot);
    }

    pub(super) fn remove(&mut self, id: &ActorId) -> Option<Box<Slot>> {
        self.order.remove(id);
        self.slots.remove(id)
    }

    /// Frees the capacity that removed actors have left unused.
    pub(super) fn shrink(&mut self) {
        if self.slots.capacity() > 8 * self.len() {
            self.slots.shrink_to(2 * self.len());
        }
    }
}

#[cold]
fn end_skip(order: &mut BTreeMap<ActorId, Skip>, id: &ActorId, slot: &mut Slot) {
    let Skip { done, sweep_ms, .. } = std::mem::take(order.get_mut(id).expect("it has a slot"));
    slot.is_skipped = false;
    slot.usage.note_idle_sweeps(done);
    slot.actor.iter_mut().filter(|_| done > 0).for_each(|it| it.add_calm_sweeps(done, sweep_ms));
}

impl super::Actors {
    /// [Fetches](crate::cache) these slots, and then the lists of their images.
    pub(in crate::host) fn prefetch_images(&self, ids: impl Iterator<Item = ActorId> + Clone) {
        let slots = ids.filter_map(|id| self.get(id));
        slots.clone().for_each(prefetch);
        slots.for_each(|slot| prefetch_parts(&slot.image, 2));
    }

    pub(in crate::host) fn begin_skip(&mut self, id: ActorId, skip: Skip) {
        self.by_id.get_mut(&id).expect("it was just swept").is_skipped = true;
        self.by_id.order.insert(id, skip);
    }

    /// Every actor in `range` has one, but most of the busy ones have no sweep left.
    pub(in crate::host) fn skips(&self, range: Range) -> impl Iterator<Item = (ActorId, &Skip)> {
        self.by_id.order.range(range.ids()).map(|(id, skip)| (*id, skip))
    }

    /// Counts one more sweep for an actor, if that may skip it under these `rules`.
    pub(in crate::host) fn skip(&mut self, id: ActorId, rules: u32) -> Option<&Skip> {
        let skip = self.by_id.order.get_mut(&id).filter(|it| it.left > 0 && it.rules == rules)?;
        (skip.left, skip.done) = (skip.left - 1, skip.done + 1);
        Some(skip)
    }
}
