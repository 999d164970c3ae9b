//! Lets idle actors leave memory, and loads them again from the object store.

use std::collections::BTreeSet;

use super::delivery::refuse;
use super::slot::{Slot, Status};
use super::{Host, Stopped};
use crate::api::errors::DataError;
use crate::api::tuning::snapshots::WAKE_EARLY;
use crate::context::{Budget, Context};
use crate::ids::{self, ActorId, Range};
use crate::jobs::Fetched;
use crate::log::{Log, Record};
use crate::mail::{Envelope, Mail};
use crate::stored::{Image, ObjectId, Place, Wake};

/// A walk through the catalog, for the actors in objects that are mostly garbage.
#[derive(Default)]
pub(super) struct Compaction {
    objects: BTreeSet<ObjectId>,
    left: Option<Range>,
    /// What was taken up since the last checkpoint.
    pub(super) bytes: u64,
}

impl Slot {
    /// When the actor would have to wake if it slept now, or `None` if it must stay awake.
    pub(super) fn wake_if_asleep(&self, cx: &Context) -> Option<Wake> {
        if self.sleeps_until.is_some() {
            return self.sleeps_until;
        }
        let actor = self.idle_actor().filter(|it| it.is_at_rest() && !self.has_work())?;
        let too_soon = cx.after(cx.config.sleep_after / 4 + WAKE_EARLY);
        actor.alarm(cx.now).is_none_or(|(_, rings)| rings > too_soon).then(|| actor.wake(cx.now))
    }

    /// The actor's place in the object store, if it could go to sleep without another upload.
    pub(super) fn place_to_sleep(&self, cx: &Context) -> Option<Place> {
        let is_bare = self.actor.as_ref().is_none_or(|actor| actor.has_bare_image());
        let first = self.image.only_extent().filter(|_| is_bare)?;
        Some(Place { first, more: Vec::new(), wake: self.wake_if_asleep(cx)? })
    }
}

impl Host {
    /// Gives a sleeping actor a slot. Returns whether there is such an actor.
    pub(super) fn wake(&mut self, id: ActorId) -> bool {
        let Some(place) = self.catalog.get(id) else { return false };
        let mut slot = Slot::new(Image::at(place));
        slot.chores.resend = true;
        self.add_slot(id, slot);
        self.unfetched.insert(id);
        true
    }

    /// Asks the store for the images that are missing. A shard that a live source sends may yet get
    /// them from there.
    pub(super) fn fetch(&mut self, cx: &mut Context) {
        if !self.unfetched.is_empty() {
            let is_here = |id: &ActorId| self.shards.get(*id).is_some();
            for id in self.unfetched.extract_if(.., is_here) {
                let Some(slot) = self.slots.get(id) else { continue };
                let missing = slot.image.missing();
                if missing.is_empty() || self.fetcher.is_fetching(id) {
                    continue;
                }
                let was_awake = self.catalog.get(id).is_some_and(|it| it.wake == Wake::Now);
                self.recovering.extend(was_awake.then_some(id));
                if !slot.mail.envelopes().is_empty() || slot.remedy.is_some() || was_awake {
                    self.fetcher.fetch(id, missing);
                } else {
                    self.fetcher.fetch_ahead(id, missing);
                }
            }
        }
        self.fetcher.is_paused = self.is_overcrowded(cx) && self.recovering.is_empty();
        self.fetcher.advance(cx);
    }

    pub(crate) fn take_fetched(&mut self, cx: &mut Context, log: &mut Log, fetched: Fetched) {
        for (id, extents) in self.fetcher.gather(fetched) {
            self.recovering.remove(&id);
            let Some(slot) = self.slots.get_mut(id).filter(|it| !it.image.is_loaded()) else {
                continue;
            };
            if let Err(why) = extents.and_then(|extents| slot.image.fill(extents)) {
                self.lose(cx, log, id, why);
                continue;
            }
            slot.status = Status::Idle;
            cx.counters.fetches += 1;
            self.stopped.remove(&id);
            if slot.sleeps_until.is_some() {
                self.upload_anew(id);
            } else {
                self.make_ready(id);
            }
        }
    }

    /// Stops an actor whose image is missing or unreadable. It is never started empty.
    pub(super) fn lose(&mut self, cx: &mut Context, log: &mut Log, id: ActorId, why: DataError) {
        let Some(slot) = self.slots.get_mut(id) else { return };
        slot.status = Status::Lost;
        let stopped = Stopped { address: slot.address.clone(), why: why.into() };
        let mail = slot.mail.take();
        self.arriving.of(id).into_iter().for_each(|arrival| arrival.forget(id));
        if !self.stopped.contains_key(&id) {
            cx.warn(stopped.warning(id));
        }
        self.stopped.insert(id, stopped);
        mail.iter().for_each(|envelope| self.refuse_for_lost(cx, log, envelope));
    }

    /// Drops mail for an actor whose image is lost, but learns the actor's address from it.
    pub(super) fn refuse_for_lost(&mut self, cx: &mut Context, log: &mut Log, envelope: &Envelope) {
        let id = envelope.to;
        let Some((slot, stopped)) = self.slots.get_mut(id).zip(self.stopped.get_mut(&id)) else {
            return;
        };
        if let Mail::Join { actor: address, .. } | Mail::Letter { to: address, .. } = &envelope.mail
        {
            (slot.address, stopped.address) = (Some(address.clone()), Some(address.clone()));
        }
        refuse(cx, log, stopped.refusal(envelope).into_iter().collect());
    }

    /// Takes an idle actor one step towards sleep: a bare snapshot, its upload, and out of memory.
    pub(super) fn put_to_sleep(&mut self, cx: &mut Context, log: &mut Log, id: ActorId) {
        let Some(slot) = self.slots.get_mut(id) else { return };
        if let Some(place) = slot.place_to_sleep(cx) {
            self.remove_slots(cx, Range::only(id));
            self.log_place(cx, log, id, place);
            cx.counters.sleeps += 1;
        } else if slot.wake_if_asleep(cx).is_some()
            && let Some(actor) = &slot.actor
            && !(actor.has_bare_image() && slot.image.is_new())
        {
            slot.chores.snapshot = true;
        }
    }

    pub(crate) fn log_place(&mut self, cx: &Context, log: &mut Log, id: ActorId, place: Place) {
        self.agenda.note_row(id, place.wake, cx.now);
        self.checkpoints.log_change(log, &Record::Stored(id, place.clone()));
        self.catalog.insert(id, place);
    }

    pub(super) fn compact(&mut self, objects: Vec<ObjectId>) {
        let compaction = &mut self.compaction;
        compaction.objects = objects.into_iter().collect();
        if self.catalog.objects().any(|(object, _)| compaction.objects.contains(&object)) {
            compaction.left.get_or_insert(Range::ALL);
        }
    }

    /// Has the next checkpoint upload again some of the actors that are in sparse objects.
    pub(super) fn advance_compaction(&mut self, cx: &mut Context, budget: Budget) {
        while let Some(left) = self
            .compaction
            .left
            .filter(|_| self.compaction.bytes < cx.config.tuning.objects.compacted_bytes)
        {
            let rows: Vec<_> =
                self.catalog.within(left).take(cx.config.tuning.snapshots.rows_per_look).collect();
            self.compaction.left = rows.last().and_then(|(id, _)| ids::after(left, Some(*id)));
            for (id, place) in rows {
                let is_sparse =
                    place.extents().any(|it| self.compaction.objects.contains(&it.object));
                if !is_sparse || !self.shards.is_at_home(id) {
                    continue;
                }
                self.compaction.bytes += u64::from(place.first.len);
                cx.counters.compactions += 1;
                if self.slots.get(id).is_some() {
                    self.upload_anew(id);
                } else if self.wake(id) {
                    let slot = self.slots.get_mut(id).expect("it was just woken");
                    slot.sleeps_until = Some(place.wake);
                }
            }
            if !budget() {
                return cx.wake_now();
            }
        }
    }

    fn upload_anew(&mut self, id: ActorId) {
        if let Some(slot) = self.slots.get_mut(id).filter(|slot| slot.image.is_loaded()) {
            self.checkpoints.before_change(id, slot);
            slot.image.leave_place();
        }
    }
}
