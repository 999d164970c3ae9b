//! What a move does to a shard at its target, in the order of the handoff's steps.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::actors::{Obstacle, Stopped};
use super::shard::{Queue, Shard};
use super::writes::Then;
use super::{Host, HostReport, Journal};
use crate::api::errors::DataError;
use crate::api::warning::Warning;
use crate::cluster::records::ShardRecord;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::load::Load;
use crate::log::{ChunkNumber, Payload, Record};
use crate::object_layout::{Image, Place, Wake};

impl Host {
    /// Makes room for a shard that a move is about to send.
    pub(crate) fn expect(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        range: Range,
        checks_states: bool,
    ) {
        let mut known = self.shards().map(|it| it.record().range).chain(self.moves.arriving());
        assert!(!known.any(|other| other.overlaps(range)), "{range:?} is here already");
        drop(known);
        self.clear(cx, log, range);
        self.moves.begin_arrival(range, checks_states);
    }

    pub(crate) fn expect_load(&mut self, range: Range, load: Load) {
        self.moves.expect_load(range, load);
    }

    /// Logs and applies one record of a move's stream.
    pub(crate) fn take_in(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        (range, chunk): (Range, u32),
        record: Record,
    ) -> Result<(), DataError> {
        let arrival = self.moves.arrival_mut(range.first).expect("the shard is expected");
        arrival.chunk = chunk;
        match record {
            Record::Stored(id, place) if range.contains(id) => {
                arrival.forget(id);
                self.remove_slots(cx, Range::only(id));
                let is_awake = place.wake == Wake::Now;
                self.log_place(cx, log, id, place);
                if is_awake {
                    self.storage.wake(&mut self.actors, id);
                }
                Ok(())
            }
            Record::Piece(piece) if range.contains(piece.actor) => {
                let Some(bytes) = arrival.assemble(&piece) else { return Ok(()) };
                self.take_payload(cx, log, piece.actor, piece.payload, bytes)
            }
            _ => Err(DataError::Inconsistent("a record belongs to another shard")),
        }
    }

    /// Takes in an actor that is only in the object store.
    pub(crate) fn log_place(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        place: Place,
    ) {
        self.storage.log_place(parts!(self, cx, log), id, place);
    }

    fn take_payload(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        payload: Payload,
        bytes: Bytes,
    ) -> Result<(), DataError> {
        match payload {
            Payload::Image => {
                let image = Image::decode(bytes.clone())?;
                self.remove_slots(cx, Range::only(id));
                self.write(cx, log, id, bytes, Then::Arrive(Box::new(image)));
            }
            Payload::StoredImage => {
                let why = "an image arrived before the record of where it is stored";
                let slot = self.actors.get_mut(id).filter(|slot| !slot.image.is_loaded());
                slot.ok_or(DataError::Inconsistent(why))?.image.fill(vec![bytes])?;
                self.storage.note_loaded(cx, &mut self.actors, id);
                self.follow(id, Bytes::new());
            }
            Payload::Entries if self.storage.wake(&mut self.actors, id) => {
                self.write_entries(cx, log, id, bytes.clone(), Then::Follow(bytes));
            }
            Payload::Entries => {
                return Err(DataError::Inconsistent("a turn arrived before its actor's image"));
            }
        }
        Ok(())
    }

    pub(super) fn follow(&mut self, id: ActorId, entries: Bytes) {
        let arrival = self.moves.arrival_mut(id).expect("a shard opens only when all is logged");
        if !entries.is_empty() {
            self.actors.note_life(id, None);
        }
        arrival.follow(&mut self.actors, id, entries);
        self.storage.index.doubt(id, self.actors.get(id).and_then(|it| it.label.as_ref()));
        self.actors.weigh(id);
    }

    /// Whether the shard's last record is in the log, so that the next may come.
    pub(crate) fn has_logged(&self, range: Range) -> bool {
        !self.writes.any_in(range)
    }

    /// The oldest chunk that some actor of the shard has yet to apply.
    pub(crate) fn oldest_unfollowed(&self, range: Range) -> Option<u32> {
        self.moves.arrival(range.first)?.oldest_unfollowed()
    }

    pub(crate) fn lacks_pieces(&self, range: Range) -> bool {
        self.moves.arrival(range.first).is_some_and(|arrival| arrival.lacks_pieces())
    }

    /// Why an actor of the shard can't run here, leaving out those that couldn't at the source, and
    /// those that `may_wait` for a build that reads them.
    pub(crate) fn unfit(
        &self,
        range: Range,
        excused: &BTreeSet<ActorId>,
        may_wait: impl Fn(&Stopped) -> bool,
    ) -> Option<Warning> {
        self.moves.arrival(range.first)?.unfit(&self.actors, excused, may_wait)
    }

    /// Starts to run a shard that has arrived, and the mail that was queued for it. Its outputs
    /// wait for the batch `hold`.
    pub(crate) fn open(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        (record, hold): (ShardRecord, ChunkNumber),
        queue: Queue,
    ) {
        assert_eq!(record.owner, cx.me.id, "only the owner runs a shard");
        self.moves.end_arrival(record.range);
        self.actors.group_sizes.forget(record.range);
        self.shards.insert(Shard::new(record, hold, cx.now.instant));
        log.report(HostReport::Opened(record, hold));
        self.report_measure(cx, log, record.range);
        // This node's build may run what the last one couldn't.
        self.retry_parked(record.range);
        self.newcomers.add(cx, super::newcomers::Subject::Shard(record.into()));
        self.start(cx, log, record, queue);
    }

    /// The shard's directory record no longer refers to the node that it came from.
    pub(crate) fn settle(&mut self, cx: &Context, log: &mut Journal, range: Range) {
        self.shards.of(range.first).into_iter().for_each(Shard::settle);
        self.report_idle(cx, log, range);
    }

    pub(super) fn start(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        record: ShardRecord,
        mut queue: Queue,
    ) {
        cx.routes.learn(record.into());
        queue.call_back(cx);
        for envelope in queue.take() {
            let is_awaited = envelope.mail.is_for_a_client();
            self.receive_own(cx, log, envelope, is_awaited);
        }
        self.actors.unblock(Obstacle::Move, record.range);
        for id in self.actors.ids(record.range).collect::<Vec<_>>() {
            let slot = self.actors.get_mut(id).expect("it was just listed");
            slot.chores.resend |= slot.actor.as_ref().is_none_or(|it| it.has_unfinished_outputs());
            if !slot.is_asleep() {
                self.actors.look_ahead(&self.shards, id);
            }
        }
        cx.wake_now();
    }

    /// Forgets a shard that won't come after all.
    pub(crate) fn turn_away(&mut self, cx: &mut Context, log: &mut Journal, range: Range) {
        self.moves.end_arrival(range);
        self.clear(cx, log, range);
    }
}
