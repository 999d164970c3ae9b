//! The target's end of the stream of chunks: it logs them, and rebuilds the actors from them.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};

use super::{Objection, Offer, Parts, Purpose};
use crate::actor::Actor;
use crate::api::operator::Notice;
use crate::context::Context;
use crate::ids::{ActorId, Index};
use crate::log::{Assembly, Log, Record};

#[derive(Default)]
pub(super) struct Intake {
    /// The chunks that came and aren't applied yet, and the number of the last.
    chunks: VecDeque<Bytes>,
    received: u32,
    fenced: bool,
    /// Applied chunks, with the batches that they wait for.
    uncommitted: VecDeque<(u32, Index)>,
    assembly: Assembly,
    actors: BTreeMap<ActorId, Box<Actor>>,
}

impl Intake {
    /// Queues a chunk, and returns whether it is the one that is due.
    pub(super) fn receive(&mut self, number: u32, records: Bytes) -> bool {
        let is_due = number == self.received + 1 && !self.fenced;
        if is_due {
            self.received = number;
            self.chunks.push_back(records);
        }
        is_due
    }

    /// Ends the stream, and returns whether all chunks up to `last` came.
    pub(super) fn fence(&mut self, last: u32) -> bool {
        self.fenced |= last == self.received;
        last == self.received
    }

    pub(super) fn has_records(&self) -> bool {
        !self.chunks.is_empty()
    }

    /// Whether all that will ever come is applied.
    pub(super) fn is_complete(&self) -> bool {
        self.fenced && !self.has_records()
    }

    pub(super) fn lacks_pieces(&self) -> bool {
        !self.assembly.is_empty()
    }

    /// Logs the next record as it is, and applies it.
    pub(super) fn apply_next(&mut self, parts: &mut Parts, offer: &Offer) -> Result<(), Objection> {
        let Some(mut chunk) = self.chunks.pop_front() else { return Ok(()) };
        let result = self.apply_first(parts, offer, &mut chunk);
        if chunk.is_empty() {
            let number = self.received - self.chunks.len() as u32;
            self.uncommitted.push_back((number, parts.log.next_batch()));
        } else {
            self.chunks.push_front(chunk);
        }
        result
    }

    fn apply_first(
        &mut self,
        Parts { cx, log, host }: &mut Parts,
        offer: &Offer,
        chunk: &mut Bytes,
    ) -> Result<(), Objection> {
        let mut rest = &chunk[..];
        let record = Record::take(&mut rest).map_err(Objection::Failed)?;
        let size = chunk.len() - rest.len();
        let id = record.actor().filter(|id| offer.record.range.contains(*id));
        let id = id.ok_or_else(|| Objection::Failed("a record is not of this shard".into()))?;
        log.append_encoded(&chunk[..size]);
        let was_halted = self.actors.get(&id).is_some_and(|actor| actor.halted.is_some());
        match (record, self.actors.get_mut(&id)) {
            (Record::Piece { offset, total, bytes, .. }, _) => {
                if let Some(snapshot) = self.assembly.add(id, offset, total, bytes) {
                    let mut actor = Actor::restore(snapshot).map_err(Objection::Unfit)?;
                    actor.wake(&*host.game);
                    self.actors.insert(id, Box::new(actor));
                }
            }
            (Record::Turn { turn, .. }, Some(actor)) => {
                actor.replay(&*host.game, id, turn);
                actor.books.count_turn(size);
            }
            (Record::Gone(_), _) => _ = self.actors.remove(&id),
            _ => return Err(Objection::Failed("a turn came before its actor".into())),
        }
        chunk.advance(size);
        let Some(reason) = self.actors.get(&id).and_then(|actor| actor.halted.as_deref()) else {
            return Ok(());
        };
        if !may_arrive_halted(cx, offer, id) {
            return Err(Objection::Unfit(reason.into()));
        }
        if offer.purpose == Purpose::Recovery && !was_halted {
            cx.notice(Notice::Warning(format!("halted {reason}")));
        }
        Ok(())
    }

    /// The last of the chunks that were committed since the last call.
    pub(super) fn poll_committed(&mut self, log: &Log) -> Option<u32> {
        let committed = self.uncommitted.partition_point(|(_, batch)| *batch <= log.committed());
        self.uncommitted.drain(..committed).next_back().map(|(chunk, _)| chunk)
    }

    pub(super) fn take_actors(&mut self) -> BTreeMap<ActorId, Box<Actor>> {
        std::mem::take(&mut self.actors)
    }

    pub(super) fn discard(&mut self) {
        (self.actors, self.chunks, self.assembly) = Default::default();
    }
}

/// Whether an actor that can't run here is no reason to refuse its shard.
fn may_arrive_halted(cx: &Context, offer: &Offer, actor: ActorId) -> bool {
    if offer.purpose != Purpose::Recovery {
        return offer.halted.contains(&actor);
    }
    // Halting it on a newer version would be for good, since nothing moves back to an older one.
    let owner = cx.view.member(offer.record.owner);
    owner.is_some_and(|owner| owner.identity().game_version == cx.me.game_version)
}
