//! A host's part in a [checkpoint](crate::checkpoints): it captures each changed actor's image as it was at
//! the cut, and notes where the store has that.
//!
//! Images are captured a few at a time, and always before they change again.

use super::Storage;
use crate::checkpoints::{Cut, Rows, Unstored};
use crate::context::{Budget, Context};
use crate::host::actors::{Actors, Slot, Stay};
use crate::host::parts::Parts;
use crate::host::reports::HostReport;
use crate::ids::{self, ActorId, Range};
use crate::object_layout::{Item, Label, Place};
use crate::version::Version;

#[derive(Default)]
pub(super) struct Checkpoints {
    /// How many were cut.
    number: u32,
    /// The cluster's version at the last cut.
    version: Version,
    /// The actors that have changed since the last cut.
    dirty: Vec<ActorId>,
    /// Whether any actor here has written letters.
    has_seen_letters: bool,
    /// The size of the actors that wait for the next checkpoint so that they can sleep.
    awaited_bytes: u64,
    /// The rows that the index's renewal has yet to get.
    unrenewed: Option<Range>,
    /// Whether queries are incomplete until then.
    pub(super) is_hurried: bool,
    step: Step,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Capturing {
        left: Vec<ActorId>,
        items: Vec<Item>,
    },
    Noting(Vec<(ActorId, Place)>),
}

impl Checkpoints {
    /// Must be called before an actor's image changes.
    pub(super) fn before_change(&mut self, id: ActorId, slot: &mut Slot) {
        self.capture(id, slot);
        if slot.dirty_for.replace(self.number).is_none() {
            self.dirty.push(id);
        }
    }

    /// Captures the actor's image for the checkpoint under way, unless that has been done or isn't
    /// needed.
    pub(super) fn capture(&mut self, id: ActorId, slot: &mut Slot) {
        if slot.dirty_for.take_if(|number| *number != self.number).is_none() {
            return;
        }
        let Step::Capturing { items, .. } = &mut self.step else {
            unreachable!("the capture of checkpoint {} ended without {id}", self.number - 1);
        };
        let mut item = slot.image.begin_upload(id);
        if let Stay::Asleep(wake) = slot.stay {
            // Its label is its row's, which was written under a version that has it.
            (item.wake, item.label) = (wake, slot.label_for(Version::NEWEST));
        } else {
            item.label = Label::of_awake(slot.label.as_ref());
        }
        item.lives = item
            .wake
            .note_of_life(self.version, slot.lives().filter(|_| !slot.state().is_in_a_visit()));
        items.push(item);
    }

    pub(super) fn note_awaited(&mut self, bytes: u64) {
        self.awaited_bytes += bytes;
    }

    pub(super) fn awaited_bytes(&self) -> u64 {
        self.awaited_bytes
    }
}

impl Storage {
    pub(in crate::host) fn unstored(&self, cx: &Context, actors: &Actors) -> Unstored {
        let Checkpoints { ref dirty, has_seen_letters, awaited_bytes, .. } = self.checkpoints;
        Unstored {
            has_images: !dirty.is_empty(),
            has_seen_letters,
            awaited_bytes,
            is_starved: awaited_bytes > 0
                && (self.checkpoints.is_hurried || self.is_starved(cx, actors)),
            writes_since: None,
        }
    }

    pub(in crate::host) fn store_all_anew(&mut self, actors: &mut Actors) {
        for id in Vec::from_iter(actors.ids(Range::ALL)) {
            actors.get_mut(id).into_iter().for_each(|slot| self.upload_anew(id, slot));
        }
    }

    pub(in crate::host) fn note_letters(&mut self) {
        self.checkpoints.has_seen_letters = true;
    }

    /// Begins to capture the images that have changed.
    pub(in crate::host) fn cut(&mut self, cx: &Context, rows: Rows) -> Cut {
        let it = &mut self.checkpoints;
        assert!(matches!(it.step, Step::Idle), "checkpoint {} isn't finished", it.number);
        (it.number, it.version, it.awaited_bytes) = (it.number + 1, cx.view.version(), 0);
        it.is_hurried = false;
        let has_images = !it.dirty.is_empty();
        if has_images {
            it.step = Step::Capturing { left: std::mem::take(&mut it.dirty), items: Vec::new() };
        }
        let piece_bytes = cx.config.index_piece_bytes() / cx.config.tuning.hosts.count as u64;
        let (left, bytes) = match rows {
            Rows::None => (None, 0),
            Rows::FirstPiece => (Some(Range::ALL), piece_bytes),
            Rows::NextPiece => (it.unrenewed, piece_bytes),
            Rows::All => (Some(Range::ALL), u64::MAX),
        };
        let piece = left.map(|left| self.catalog.first_piece(left, bytes));
        it.unrenewed = piece.and_then(|piece| ids::after(Range::ALL, Some(piece.last)));
        let rows = piece.map(|piece| (self.catalog.copy_for(piece), piece));
        Cut { has_images, rows, is_last: it.unrenewed.is_none() }
    }

    /// Begins to note where the captured images are.
    pub(crate) fn take_places(&mut self, places: Vec<(ActorId, Place)>) {
        self.checkpoints.step = Step::Noting(places);
    }

    pub(super) fn advance_checkpoint(&mut self, parts: &mut Parts, budget: Budget) {
        while !matches!(self.checkpoints.step, Step::Idle) {
            self.step_checkpoint(parts);
            if !budget() {
                return parts.cx.wake_now();
            }
        }
    }

    fn step_checkpoint(&mut self, parts: &mut Parts) {
        let Parts { cx, log, actors, .. } = parts;
        let at_once = cx.config.tuning.snapshots.actors_per_look;
        match &mut self.checkpoints.step {
            Step::Idle => {}
            Step::Capturing { left, .. } if !left.is_empty() => {
                let next = left.split_off(left.len().saturating_sub(at_once));
                actors.prefetch_images(next.iter().copied());
                for id in next {
                    actors.get_mut(id).into_iter().for_each(|it| self.checkpoints.capture(id, it));
                }
            }
            Step::Capturing { items, .. } => {
                log.report(HostReport::Captured(std::mem::take(items)));
                self.checkpoints.step = Step::Idle;
            }
            Step::Noting(places) if !places.is_empty() => {
                let next = places.split_off(places.len().saturating_sub(at_once));
                actors.prefetch_images(next.iter().map(|(id, _)| *id));
                for (id, place) in next {
                    self.note_place(parts.actors, id, place);
                    self.sleep_if_crowded_out(parts, id);
                }
            }
            Step::Noting(_) => {
                log.report(HostReport::Noted);
                (self.checkpoints.step, self.compaction.bytes) = (Step::Idle, 0);
            }
        }
    }

    fn note_place(&mut self, actors: &mut Actors, id: ActorId, place: Place) {
        let Some(slot) = actors.get_mut(id) else { return };
        if slot.image.finish_upload(&place) {
            self.awake_in_catalog += usize::from(!std::mem::replace(&mut slot.is_in_catalog, true));
            self.catalog.insert(id, place);
        }
    }
}
