//! Writes actors' entries and images to the log.
//!
//! A large payload goes in pieces, between other actors' turns. It takes effect with its last
//! piece, here just as in a recovery, so an actor's image always agrees with the log.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;

use super::actors::{Slot, State};
use super::{Host, Journal};
use crate::actor::Report;
use crate::api::actors::OrderedRemedy;
use crate::api::tuning::log::PIECE_BYTES;
use crate::api::tuning::turns::LARGE_BYTES;
use crate::api::work::JobId;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::log::{ChunkNumber, Payload, Piece, Pieces};
use crate::object_layout::Image;
use crate::time::Instant;

/// What happens once a payload is in the log.
pub(super) enum Then {
    /// The visit that made these entries is finished.
    Report(Box<Report>),
    /// These entries came from the source of a move, and the actor must follow them.
    Follow(Bytes),
    /// This image came from the source of a move.
    Arrive(Box<Image>),
    /// This image takes the place of a lost one, whose actor has this remedy.
    Replace(Box<Image>, Arc<OrderedRemedy>),
}

struct Write {
    began: Instant,
    payload: Payload,
    bytes: Bytes,
    pieces: Pieces,
    then: Then,
}

/// The large payloads under way. They take turns, so that none waits for a larger one.
#[derive(Default)]
pub(super) struct Writes {
    /// The entries of [fallbacks](super::fallbacks) that wait for room, each with the visit that it is for.
    pub(super) fallbacks: VecDeque<(JobId, Bytes)>,
    queue: VecDeque<Write>,
    /// For each size class, the chunk until whose commit the other hosts go first.
    yields_until: [ChunkNumber; SIZE_CLASSES],
}

pub(super) const SIZE_CLASSES: usize = 17;

/// Entries that are one piece have the class 0. Others share theirs only with those of a like size.
pub(super) fn size_class(bytes: usize) -> u32 {
    if bytes <= PIECE_BYTES { 0 } else { bytes.ilog(4).min(SIZE_CLASSES as u32 - 1) }
}

impl Writes {
    pub(super) fn any_in(&self, range: Range) -> bool {
        self.queue.iter().any(|write| range.contains(write.pieces.actor))
    }

    /// When the oldest began.
    pub(super) fn oldest(&self) -> Option<Instant> {
        self.queue.iter().map(|write| write.began).min()
    }

    /// A recovery may begin at the cut of a checkpoint, and so after their first pieces.
    pub(super) fn begin_again(&mut self) {
        for Write { payload, bytes, pieces, .. } in &mut self.queue {
            *pieces = Pieces::new(pieces.actor, *payload, bytes.clone().into());
        }
    }

    pub(super) fn cancel(&mut self, range: Range) -> impl Send + use<> {
        let all = std::mem::take(&mut self.queue).into_iter();
        let (cancelled, kept) = all.partition(|write| range.contains(write.pieces.actor));
        self.queue = kept;
        cancelled
    }
}

impl Host {
    /// Whether the node's visits of a like size that are under way leave room for one of `bytes`.
    pub(super) fn may_begin_write(&self, cx: &Context, log: &Journal, bytes: usize) -> bool {
        let class = size_class(bytes) as usize;
        class == 0
            || (log.awaits(!self.is_class_full(cx, class))
                && log.has_committed(self.writes.yields_until[class]))
    }

    fn is_class_full(&self, cx: &Context, class: usize) -> bool {
        self.actors.shares.writes[class].total() >= cx.config.burst_bytes() as u64 / 2
    }

    /// Must follow each change of the payloads under way.
    pub(super) fn tell_of_writes(&mut self) {
        let mut bytes = [0; SIZE_CLASSES];
        let visits = self.writes.queue.iter().filter(|it| matches!(it.then, Then::Report(_)));
        visits.for_each(|it| bytes[size_class(it.bytes.len()) as usize] += it.bytes.len() as u64);
        self.actors.shares.writes.iter_mut().zip(bytes).for_each(|(share, it)| share.tell(it));
    }

    pub(super) fn write_entries(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        entries: impl Deref<Target = [u8]> + Into<Bytes> + Into<Vec<u8>>,
        mut then: Then,
    ) {
        // A busy actor would stand idle while the entries of each visit waited for the next batch, and the
        // target of its move would fall behind.
        if entries.len() > if log.has_room_for_large_visits() { LARGE_BYTES } else { PIECE_BYTES } {
            return self.write(cx, log, id, entries.into(), then);
        }
        let spent =
            if entries.is_empty() { Some(entries) } else { self.write_at_once(log, id, entries) };
        if let (Some(spent), Then::Report(report)) = (spent, &mut then) {
            // A later visit gets their room.
            report.entries = spent.into();
        }
        self.after_write(cx, log, id, then);
    }

    /// Puts all the pieces into the open batch, so nothing that is written later can overtake them.
    /// Returns the entries, unless the actor's image keeps them.
    pub(super) fn write_at_once<E: Deref<Target = [u8]> + Into<Bytes>>(
        &mut self,
        log: &mut Journal,
        id: ActorId,
        entries: E,
    ) -> Option<E> {
        assert!(entries.len() <= LARGE_BYTES, "{} bytes would delay a commit", entries.len());
        if entries.len() <= PIECE_BYTES {
            log.append(&Piece::whole(id, Payload::Entries, &entries));
            self.add_entries(log, id, &entries).append(&entries);
            return Some(entries);
        }
        let entries: Bytes = entries.into();
        let mut pieces = Pieces::new(id, Payload::Entries, entries.clone().into());
        while !pieces.is_done() {
            log.append_piece(&mut pieces);
        }
        self.add_entries(log, id, &entries).append_whole(entries);
        None
    }

    pub(super) fn write(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        bytes: Bytes,
        then: Then,
    ) {
        let is_image = matches!(then, Then::Arrive(_) | Then::Replace(..));
        let payload = if is_image { Payload::Image } else { Payload::Entries };
        if matches!(then, Then::Report(_)) {
            self.actors.enter(id, State::Writing);
        }
        let pieces = Pieces::new(id, payload, bytes.clone().into());
        let write = Write { began: cx.now.instant, payload, bytes, pieces, then };
        if write.bytes.len() <= PIECE_BYTES {
            return self.write_piece(cx, log, write);
        }
        self.writes.queue.push_back(write);
        self.tell_of_writes();
    }

    pub(super) fn advance_writes(&mut self, cx: &mut Context, log: &mut Journal) {
        self.advance_fallbacks(cx, log);
        let has_room = |log: &Journal, write: &Write| match write.then {
            Then::Follow(_) => log.has_room_to_follow(),
            _ => log.has_room_for_bulk(),
        };
        while self.writes.queue.front().is_some_and(|first| has_room(log, first))
            && let Some(write) = self.writes.queue.pop_front()
        {
            self.write_piece(cx, log, write);
        }
    }

    fn write_piece(&mut self, cx: &mut Context, log: &mut Journal, mut write: Write) {
        if let Then::Replace(_, ordered) = &write.then {
            let id = write.pieces.actor;
            if !self.awaits_replacement(id, ordered) {
                return cx.discard(write);
            } else if write.pieces.is_at_the_last() {
                self.give_up_image(cx, log, id);
            }
        }
        log.append_piece(&mut write.pieces);
        if !write.pieces.is_done() {
            return self.writes.queue.push_back(write);
        }
        let Write { payload, bytes, pieces: Pieces { actor: id, .. }, then, .. } = write;
        if let class @ 1.. = size_class(bytes.len()) as usize {
            // This host is the first to see the room that it leaves, and would keep it from the others for good.
            if cx.config.tuning.hosts.count > 1 && self.is_class_full(cx, class) {
                self.writes.yields_until[class] = log.next_batch();
            }
            self.tell_of_writes();
        }
        if payload == Payload::Entries {
            self.add_entries(log, id, &bytes).append_whole(bytes.clone());
        }
        self.after_write(cx, log, id, then);
    }

    /// Notes that entries were logged, and returns the image that they must be added to.
    pub(super) fn add_entries(
        &mut self,
        log: &mut Journal,
        id: ActorId,
        entries: &[u8],
    ) -> &mut Image {
        let slot = self.actors.get_mut(id).expect("only an actor that is awake has new entries");
        self.storage.before_entries(id, slot, entries);
        slot.last_batch = log.next_batch();
        if let Some(copier) = self.shards.copier_of(id) {
            copier.follow(id, entries, &self.setup.tuning.handoff);
        }
        &mut slot.image
    }

    fn after_write(&mut self, cx: &mut Context, log: &mut Journal, id: ActorId, then: Then) {
        match then {
            Then::Report(mut report) => {
                self.finish_visit(cx, log, id, &mut report);
                self.actors.spare.keep(report);
            }
            Then::Follow(entries) => self.follow(id, entries),
            Then::Arrive(image) => {
                self.storage.add_slot(&mut self.actors, id, Slot::new(*image, None));
                self.follow(id, Bytes::new());
            }
            Then::Replace(image, _) => {
                let mut slot = Slot::new(*image, Some(true));
                slot.last_batch = log.next_batch();
                self.storage.add_slot(&mut self.actors, id, slot);
                self.storage.index.doubt(id, None);
                self.actors.make_ready(id);
            }
        }
    }
}
