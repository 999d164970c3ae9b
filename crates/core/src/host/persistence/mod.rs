//! The owner of sleep and storage: the catalog, and every image on its way to or from the object store.
//!
//! `checkpoints` captures what has changed, and `snapshotting` keeps images short. An idle actor goes
//! to `sleep`, early if there is `crowding`, and `waking` fetches it again once `admission` has room
//! for it. `compaction` and `garbage` keep the store small. The `index` has the actors' tags, and
//! `labelling` derives those of sleepers anew. `lasting` limits what the catalog and the index take.

mod admission;
mod checkpoints;
mod compaction;
mod crowding;
mod garbage;
pub(super) mod index;
mod labelling;
mod lasting;
mod sleep;
mod snapshotting;
mod waking;

use self::admission::Admission;
use self::checkpoints::Checkpoints;
use self::compaction::Compaction;
use self::crowding::Crowding;
use self::index::Index;
use self::labelling::Labelling;
use super::actors::{Actors, Slot};
use super::parts::Parts;
use crate::actor::{Labelled, only_ages};
use crate::cold_storage::{Catalog, Fetcher};
use crate::context::{Budget, Context};
use crate::ids::{ActorId, Range};
use crate::jobs::Errand;
use crate::log::Record;
use crate::object_layout::{Class, Label, Place, Taggings, Wake};

pub(crate) struct Storage {
    catalog: Catalog,
    /// How many actors have both a slot and a row of the catalog.
    awake_in_catalog: usize,
    checkpoints: Checkpoints,
    fetcher: Fetcher,
    compaction: Compaction,
    crowding: Crowding,
    admission: Admission,
    pub(super) index: Index,
    pub(crate) labelling: Labelling,
    /// Where the search for tags that can give way goes on.
    unshed: Option<Range>,
}

impl Storage {
    pub(super) fn new(taggings: Taggings) -> Self {
        Self {
            catalog: Catalog::default(),
            awake_in_catalog: 0,
            checkpoints: Checkpoints::default(),
            fetcher: Fetcher::new(Errand::Waking),
            compaction: Compaction::default(),
            crowding: Crowding::default(),
            admission: Admission::default(),
            index: Index::new(taggings),
            labelling: Labelling::default(),
            unshed: None,
        }
    }

    pub(super) fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// How many actors have no slot.
    pub(super) fn sleepers(&self) -> usize {
        self.catalog.len() - self.awake_in_catalog
    }

    /// Does its work for as long as the budget lasts.
    pub(super) fn advance(&mut self, parts: &mut Parts, budget: Budget) {
        self.advance_checkpoint(parts, budget);
        self.advance_compaction(parts, budget);
        self.advance_crowding(parts, budget);
        self.index.tidy(parts.cx, budget);
    }

    /// Every slot begins here, so that no checkpoint misses it.
    pub(super) fn add_slot(&mut self, actors: &mut Actors, id: ActorId, mut slot: Slot) {
        slot.is_in_catalog = self.catalog.contains(id);
        self.awake_in_catalog += usize::from(slot.is_in_catalog);
        if slot.image.is_dirty() {
            self.checkpoints.before_change(id, &mut slot);
        }
        actors.insert(id, slot);
    }

    /// And every slot ends here.
    pub(super) fn remove_slot(&mut self, actors: &mut Actors, id: ActorId) -> Box<Slot> {
        let mut slot = actors.remove(id);
        self.checkpoints.capture(id, &mut slot);
        self.awake_in_catalog -= usize::from(slot.is_in_catalog);
        self.fetcher.cancel(id);
        slot
    }

    /// Must be called before `entries` are added to the actor's image.
    pub(super) fn before_entries(&mut self, id: ActorId, slot: &mut Slot, entries: &[u8]) {
        // A sweep that only ages absent sessions is rarely worth an upload. Moves carry every such
        // entry, and a recovery that lacks some only lets those sessions expire a little later.
        slot.usage.ageings = if only_ages(entries) { slot.usage.ageings + 1 } else { 0 };
        match slot.usage.ageings {
            ageings if ageings == 0 || (ageings > 1 && ageings.is_power_of_two()) => {
                self.checkpoints.before_change(id, slot)
            }
            _ => self.checkpoints.capture(id, slot),
        }
    }

    /// Takes what a visit has found, once the log has its entries.
    pub(super) fn take_label(
        &mut self,
        cx: &mut Context,
        (id, slot): (ActorId, &mut Slot),
        labelled: Option<Labelled>,
    ) {
        if let Some((label, warning)) = labelled {
            if slot.is_in_catalog && slot.label.as_ref().is_none_or(|it| it.class != label.class) {
                self.catalog.void_label(id);
            }
            self.index.set(id, Some(&label));
            warning
                .filter(|_| slot.label.as_ref() != Some(&label))
                .into_iter()
                .for_each(|it| cx.warn(*it));
            slot.label = Some(label);
        }
        if let Some(actor) = slot.actor.as_ref().filter(|it| it.owes_label()) {
            // It must hold up no query for another kind, even if it falls asleep like this.
            let class = Class::of(actor.address().kind());
            slot.label.get_or_insert(Label { class, tags: Default::default() });
            self.index.doubt(id, slot.label.as_ref());
        } else if slot.followed.is_empty() {
            self.index.end_doubt(id);
        }
    }

    /// Gives the actor a new row of the catalog, with its tags if there is room for those.
    pub(super) fn log_place(
        &mut self,
        Parts { cx, log, actors, .. }: &mut Parts,
        id: ActorId,
        mut place: Place,
    ) {
        if self.lacks_room_for(cx, actors, &place) {
            place.drop_tags();
        }
        if let Some(sleep) = place.wake.sleep() {
            cx.clock.witness(sleep.time);
        }
        actors.agenda.note_row(id, &place);
        log.append(&Record::Stored(id, place.clone()));
        self.index.set(id, place.label.get());
        if place.wake == Wake::Now {
            self.index.doubt(id, place.label.get())
        } else {
            self.index.end_doubt(id)
        }
        self.catalog.insert(id, place);
        self.tell_of_shares(actors);
    }

    /// Removes the rows in `range`, and logs the `record` that says so.
    pub(super) fn remove_rows(&mut self, parts: &mut Parts, range: Range, record: &Record) {
        self.catalog.remove(range);
        parts.actors.agenda.forget(range);
        self.index.remove(range);
        parts.log.append(record);
    }
}
