//! Loads sleeping actors from the object store.

use super::Storage;
use crate::api::errors::DataError;
use crate::api::tuning::objects::GETS_AT_ONCE;
use crate::context::Context;
use crate::host::actors::{Actors, Need, Obstacle, Slot};
use crate::host::parts::Parts;
use crate::ids::ActorId;
use crate::jobs::Fetched;
use crate::object_layout::{Image, Wake};

impl Storage {
    /// Gives a sleeping actor a slot. Returns whether there is such an actor, asleep or awake.
    pub(in crate::host) fn wake(&mut self, actors: &mut Actors, id: ActorId) -> bool {
        if actors.get(id).is_none() {
            let Some(place) = self.catalog.get(id) else { return false };
            let (label, lives) = (place.label.get().cloned(), place.lives());
            let mut slot = Slot::new(Image::at(place), lives);
            (slot.label, slot.chores.resend) = (label, true);
            self.add_slot(actors, id, slot);
        }
        true
    }

    pub(in crate::host) fn is_stored(&self, id: ActorId) -> bool {
        self.catalog.get(id).is_some()
    }

    pub(in crate::host) fn was_awake_when_stored(&self, id: ActorId) -> bool {
        self.catalog.get(id).is_some_and(|place| place.wake == Wake::Now)
    }

    /// Asks the store for the images that are missing. A shard that a live source sends may yet get
    /// them from there.
    pub(in crate::host) fn fetch(&mut self, Parts { cx, actors, shards, .. }: &mut Parts) {
        let here = actors.blocked_by(Obstacle::Unfetched).filter(|id| shards.get(*id).is_some());
        for id in here.collect::<Vec<_>>() {
            let need = actors.get(id).expect("it was just listed").need();
            self.line_up(actors, id, need);
        }
        self.admit(cx, actors);
        let gets = &mut actors.shares.gets;
        gets.tell(self.fetcher.advance_upto(cx, gets.of(GETS_AT_ONCE as u64) as usize) as u64);
    }

    /// Asks for what the actor's image lacks, unless that has been done.
    pub(in crate::host) fn ask_for(&mut self, id: ActorId, slot: &Slot, need: Need) {
        let missing = slot.image.missing();
        if missing.is_empty() || self.fetcher.is_fetching(id) {
            return;
        }
        if need.is_awaited() {
            self.fetcher.fetch(id, missing);
        } else {
            self.fetcher.fetch_ahead(id, missing);
        }
    }

    /// Returns the actors whose images turned out to be lost.
    pub(in crate::host) fn take_fetched(
        &mut self,
        cx: &mut Context,
        actors: &mut Actors,
        fetched: Fetched,
    ) -> Vec<(ActorId, DataError)> {
        let mut lost = Vec::new();
        for (id, extents) in self.fetcher.gather(fetched) {
            // Any number of images may become readable at once. Those that find no room are read again later.
            let lacks_room = |it: &&Slot| {
                !it.has_reserved() || (self.is_overbooked(cx, actors) && !it.need().erases())
            };
            let unplanned = actors.get(id).filter(|it| !it.image.is_loaded()).filter(lacks_room);
            if let Some(need) = unplanned.filter(|_| extents.is_ok()).map(Slot::need)
                && !self.has_room(cx, actors, need)
            {
                actors.end_incoming(id);
                self.join_line(actors, id, need);
                continue;
            }
            let Some(slot) = actors.get_mut(id).filter(|it| !it.image.is_loaded()) else {
                continue;
            };
            if let Err(why) = extents.and_then(|extents| slot.image.fill(extents)) {
                // No checkpoint will upload it, so the walk must not wait for one.
                if slot.is_asleep() && !slot.is_lost() {
                    let bytes = slot.image.missing_bytes();
                    self.compaction.bytes = self.compaction.bytes.saturating_sub(bytes);
                }
                lost.push((id, why));
                continue;
            }
            cx.counters.fetches += 1;
            match self.note_loaded(cx, actors, id) {
                slot if slot.is_asleep() => {
                    self.upload_anew(id, slot);
                    self.checkpoints.note_awaited(slot.weight());
                    actors.end_incoming(id);
                }
                _ => actors.make_ready(id),
            }
        }
        lost
    }

    /// Takes note of an image that has come into memory. A stale store may lack it.
    pub(in crate::host) fn note_loaded<'a>(
        &mut self,
        cx: &Context,
        actors: &'a mut Actors,
        id: ActorId,
    ) -> &'a mut Slot {
        let slot = actors.note_loaded(id);
        if cx.store.is_stale() {
            self.upload_anew(id, slot);
        }
        slot
    }

    /// Whether the actor waits for an object that stays unreadable though the store works.
    pub(in crate::host) fn fetches_in_vain(&self, id: ActorId) -> bool {
        self.fetcher.is_in_vain(id)
    }

    /// How many actors wait for the object store to give their images.
    pub(crate) fn waking(&self) -> usize {
        self.fetcher.waiting()
    }

    /// Describes each object that can't be read.
    pub(crate) fn unreadable_objects(&self) -> impl Iterator<Item = String> {
        self.fetcher.problems()
    }
}
