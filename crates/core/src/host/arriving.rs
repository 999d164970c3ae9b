//! Shards on their way in. Their actors are rebuilt here as the records come, but run no turn until
//! the shard is opened.

use std::collections::{BTreeMap, BTreeSet};

use super::Host;
use super::slot::{Slot, Status};
use super::writes::Then;
use crate::actor::Exported;
use crate::api::errors::{DataError, Halt};
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::log::{Assembly, Log, Payload, Record};
use crate::stored::{Image, Wake};

pub(super) struct Arrival {
    range: Range,
    pub(super) exported: Exported,
    /// Whether every state is loaded, because another version of the game saved it.
    pub(super) checks_states: bool,
    assembly: Assembly,
    /// The chunk of the stream that records now come from.
    chunk: u32,
    /// For each actor that has not caught up, two chunk numbers: the oldest that its current visit
    /// is applying, and the oldest that waits for its next visit.
    behind: BTreeMap<ActorId, [Option<u32>; 2]>,
}

#[derive(Default)]
pub(super) struct Arriving(Vec<Arrival>);

impl Arriving {
    pub(super) fn of(&mut self, actor: ActorId) -> Option<&mut Arrival> {
        self.0.iter_mut().find(|arrival| arrival.range.contains(actor))
    }

    pub(super) fn ranges(&self) -> impl Iterator<Item = Range> {
        self.0.iter().map(|arrival| arrival.range)
    }

    pub(super) fn end(&mut self, range: Range) {
        self.0.retain(|arrival| arrival.range != range);
    }
}

impl Arrival {
    pub(super) fn note_visit(&mut self, actor: ActorId) {
        if let Some([visited, next]) = self.behind.get_mut(&actor) {
            *visited = visited.or(next.take());
        }
    }

    pub(super) fn forget(&mut self, actor: ActorId) {
        self.behind.remove(&actor);
    }

    pub(super) fn note_followed(&mut self, actor: ActorId) {
        match self.behind.get_mut(&actor) {
            Some([visited, Some(_)]) => *visited = None,
            _ => _ = self.behind.remove(&actor),
        }
    }
}

impl Host {
    /// Makes room for a shard that a move is about to send.
    pub(crate) fn expect(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        range: Range,
        (exported, checks_states): (Exported, bool),
    ) {
        let mut known = self.shards().map(|it| it.record().range).chain(self.arriving.ranges());
        assert!(!known.any(|other| other.overlaps(range)), "{range:?} is here already");
        drop(known);
        self.clear(cx, log, range);
        let (assembly, behind) = Default::default();
        self.arriving.0.push(Arrival {
            range,
            exported,
            checks_states,
            assembly,
            chunk: 0,
            behind,
        });
    }

    /// Forgets a shard that won't come after all.
    pub(crate) fn turn_away(&mut self, cx: &mut Context, log: &mut Log, range: Range) {
        self.arriving.end(range);
        self.clear(cx, log, range);
    }

    /// Whether the shard's last record is in the log, so that the next may come.
    pub(crate) fn has_logged(&self, range: Range) -> bool {
        !self.writes.any_in(range)
    }

    /// The oldest chunk that some actor of the shard has yet to apply.
    pub(crate) fn oldest_unfollowed(&mut self, range: Range) -> Option<u32> {
        self.arriving.of(range.first)?.behind.values().flatten().flatten().min().copied()
    }

    pub(crate) fn lacks_pieces(&mut self, range: Range) -> bool {
        self.arriving.of(range.first).is_some_and(|arrival| !arrival.assembly.is_empty())
    }

    /// Why an actor of the shard can't run here, leaving out those that couldn't at the source.
    pub(crate) fn unfit(&self, range: Range, excused: &BTreeSet<ActorId>) -> Option<String> {
        let checks_states = self.arriving.0.iter().any(|it| it.range == range && it.checks_states);
        let mut stopped = self.stopped.range(range.ids()).filter(|(id, it)| {
            let is_readable = self.slots.get(**id).is_some_and(is_followable);
            let is_unfit = match it.why {
                Halt::WaitsForVersion(_) => false,
                // A source of this version can't run it either, though it may not have noticed yet.
                Halt::WaitsForReader(_) => checks_states,
                Halt::Unreadable(_) | Halt::Broken(_) => true,
            };
            is_readable && is_unfit && !excused.contains(id)
        });
        stopped.next().map(|(id, it)| it.warning(*id).to_string())
    }

    /// Logs and applies one record of a move's stream.
    pub(crate) fn take_in(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        (range, chunk): (Range, u32),
        record: Record,
    ) -> Result<(), DataError> {
        let arrival = self.arriving.of(range.first).expect("the shard is expected");
        arrival.chunk = chunk;
        match record {
            Record::Stored(id, place) if range.contains(id) => {
                arrival.behind.remove(&id);
                self.remove_slots(cx, Range::only(id));
                let is_awake = place.wake == Wake::Now;
                self.log_place(cx, log, id, place);
                if is_awake {
                    self.wake(id);
                }
                Ok(())
            }
            Record::Piece(piece) if range.contains(piece.actor) => {
                let Some(bytes) = arrival.assembly.add(&piece) else { return Ok(()) };
                self.take_payload(cx, log, piece.actor, piece.payload, bytes)
            }
            _ => Err(DataError::Inconsistent("a record belongs to another shard")),
        }
    }

    fn take_payload(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        id: ActorId,
        payload: Payload,
        bytes: bytes::Bytes,
    ) -> Result<(), DataError> {
        match payload {
            Payload::Image => {
                let image = Image::decode(bytes.clone())?;
                self.remove_slots(cx, Range::only(id));
                self.write(cx, log, id, bytes, Then::Arrive(Box::new(image)));
            }
            Payload::StoredImage => {
                let slot = self.slots.get_mut(id).filter(|slot| !slot.image.is_loaded());
                slot.ok_or(DataError::Inconsistent(
                    "an image arrived before the record of where it is stored",
                ))?
                .image
                .fill(vec![bytes])?;
                self.unfetched.remove(&id);
                self.follow(id, &[]);
            }
            Payload::Entries if self.slots.get(id).is_some() || self.wake(id) => {
                self.write_entries(cx, log, id, bytes.into(), Then::Follow);
            }
            Payload::Entries => {
                return Err(DataError::Inconsistent("a turn arrived before its actor's image"));
            }
        }
        Ok(())
    }

    /// Has an arriving actor catch up with its image, which `entries` were just added to.
    pub(super) fn follow(&mut self, id: ActorId, entries: &[u8]) {
        let Some(slot) = self.slots.get_mut(id).filter(|it| is_followable(it)) else { return };
        if slot.actor.is_some() || slot.status == Status::Visited {
            slot.followed.extend_from_slice(entries);
        }
        if let Some(arrival) = self.arriving.of(id) {
            arrival.behind.entry(id).or_default()[1].get_or_insert(arrival.chunk);
        }
        self.make_ready(id);
    }
}

fn is_followable(slot: &Slot) -> bool {
    slot.image.is_loaded() && slot.status != Status::Lost
}
