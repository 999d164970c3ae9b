//! Writing snapshots to the log, which bounds both the replay and the log itself.

use std::collections::VecDeque;

use super::Host;
use crate::actor::Actor;
use crate::api::operator::Notice;
use crate::context::{Budget, Context};
use crate::ids::{ActorId, Index, Range};
use crate::log::{Chain, Log, Pieces, Record, Urgency};

/// An actor is due once its turns take twice the room of its snapshot, within these bounds.
const LEAST_BYTES: usize = 16 << 10;
const MOST_BYTES: usize = 16 << 20;
/// Or once they would take a good part of a second to replay.
const MOST_TURNS: u32 = 16_384;

#[derive(Default)]
pub(super) struct Checkpoints {
    /// Snapshots with pieces left.
    writing: VecDeque<Pieces>,
    pass: Option<Pass>,
}

/// A walk that gives every actor a checkpoint in the newest segment.
struct Pass {
    segment_start: Index,
    cursor: Option<ActorId>,
    /// The batch that ends it.
    last_batch: Option<Index>,
}

impl Checkpoints {
    pub(super) fn take_if_due(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        id: ActorId,
        actor: &mut Actor,
    ) {
        let limit = (2 * actor.image().snapshot.len()).clamp(LEAST_BYTES, MOST_BYTES);
        let due = actor.books.logged_bytes > limit || actor.books.logged_turns > MOST_TURNS;
        if !due || self.writing.iter().any(|pieces| pieces.actor == id) {
            return;
        }
        let Err(why) = actor.snapshot() else { return self.take(log, id, actor) };
        // Its turns stand in for its state, for as long as they fit in one batch and one chunk.
        (actor.books.logged_bytes, actor.books.logged_turns) = (0, 0);
        cx.notice(Notice::Warning(format!("{}: {why}", actor.ledger.address)));
        if actor.image().turns.len() > MOST_BYTES {
            actor.halt(&why);
        }
    }

    /// Begins a checkpoint. Its first piece marks its place among the actor's turns.
    fn take(&mut self, log: &mut Log, id: ActorId, actor: &mut Actor) {
        let mut pieces = Pieces::new(id, actor.image().snapshot.clone());
        actor.books.checkpoint = write_piece(log, &mut pieces);
        (actor.books.logged_bytes, actor.books.logged_turns) = (0, 0);
        // An old snapshot and its turns must replace what the log has in one step, or a crash in
        // between would leave those turns there twice.
        while !actor.image().turns.is_empty() && !pieces.is_done() {
            write_piece(log, &mut pieces);
        }
        log.append_encoded(&actor.image().turns);
        if !pieces.is_done() {
            self.writing.push_back(pieces);
        }
    }

    pub(super) fn cancel(&mut self, range: Range) {
        self.writing.retain(|pieces| !range.contains(pieces.actor));
    }
}

fn write_piece(log: &mut Log, pieces: &mut Pieces) -> Index {
    let (record, bytes) = pieces.next_piece();
    log.pace.spend(bytes);
    log.append(&record)
}

impl Host {
    /// Writes the next pieces of large snapshots.
    pub(crate) fn write_checkpoints(&mut self, cx: &mut Context, log: &mut Log, urgency: Urgency) {
        while let Some(pieces) = self.checkpoints.writing.front_mut()
            && log.has_room()
            && log.pace.allows(cx, urgency)
        {
            write_piece(log, pieces);
            if pieces.is_done() {
                self.checkpoints.writing.pop_front();
            }
        }
    }

    /// Works towards dropping the log's old segments. `arriving_since` is the first batch of the
    /// oldest shard that is on its way in.
    pub(crate) fn trim_log(
        &mut self,
        cx: &mut Context,
        (log, chain): (&mut Log, &mut Chain),
        arriving_since: Option<Index>,
        budget: Budget,
    ) {
        let Some(segment_start) = chain.trimmable_from(log) else { return };
        if arriving_since.is_some_and(|since| since < segment_start) {
            return;
        }
        let current = self.checkpoints.pass.take().filter(|it| it.segment_start == segment_start);
        let mut pass = current.unwrap_or(Pass { segment_start, cursor: None, last_batch: None });
        while pass.last_batch.is_none()
            && self.checkpoints.writing.is_empty()
            && log.has_room()
            && log.pace.allows(cx, chain.urgency())
        {
            let Some((id, shard)) = self.shards.after(pass.cursor) else {
                for record in self.shards().map(|shard| shard.record) {
                    log.append(&Record::Hold {
                        range: record.range,
                        generation: record.generation,
                    });
                }
                pass.last_batch = Some(log.next_batch());
                break;
            };
            pass.cursor = Some(id);
            if let Some(actor) =
                shard.actors.get_mut(&id).filter(|it| it.books.checkpoint < segment_start)
            {
                // If it can't be saved, its older snapshot and the turns since do as well.
                _ = actor.snapshot();
                self.checkpoints.take(log, id, actor);
            }
            if !budget() {
                cx.wake_now();
                break;
            }
        }
        match pass.last_batch {
            Some(batch) if log.committed() >= batch => chain.trim(cx, segment_start),
            _ => self.checkpoints.pass = Some(pass),
        }
    }
}
