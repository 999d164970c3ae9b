//! Reading a dead node's log into the images of its actors. No game code runs here.
//!
//! The log is read from its last checkpoint on, whose index says where the object store has each
//! actor. Only those pointers and the entries since are handed out: each new owner fetches the rest.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};

use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::cluster::records::{LogStart, ShardRecord};
use crate::context::{Budget, Context};
use crate::encoding::take;
use crate::ids::{ActorId, Generation, Range};
use crate::log::{Assembly, INDEX_SEAL, Payload, Piece, Reader, Record, Source};
use crate::range_map::RangeMap;
use crate::snapshots::{Catalog, Image, ObjectId, Parcel, unseal};

/// How many records are read between two looks at the clock.
const RECORDS_PER_LOOK: usize = 256;

/// What a log comes to.
#[derive(Default)]
pub(super) struct RecoveredState {
    catalog: Catalog,
    /// The actors that the store lacks something of.
    images: BTreeMap<ActorId, Image>,
    holds: RangeMap<Generation>,
    assembly: Assembly,
}

impl RecoveredState {
    pub(super) fn actor_count(&self) -> usize {
        self.catalog.len() + self.images.keys().filter(|id| !self.catalog.contains(**id)).count()
    }

    /// Whether the log has the shard. If the claim never settled, a hold from an earlier stay of
    /// the same range doesn't count.
    pub(super) fn holds(&self, shard: &ShardRecord) -> bool {
        let least = if shard.source.is_some() { shard.generation } else { Generation(0) };
        let held = self.holds.within(shard.range).filter(|(_, generation)| *generation >= least);
        // Counted modulo 2^128, since all ids are one more than fits.
        let width = |range: Range| (range.last.0 - range.first.0).wrapping_add(1);
        held.map(|(range, _)| width(range)).reduce(u128::wrapping_add) == Some(width(shard.range))
    }

    pub(super) fn first_in(&mut self, range: Range) -> Option<Parcel> {
        let stored = self.catalog.within(range).next();
        let is_first = |id: &ActorId| stored.as_ref().is_none_or(|(other, _)| id <= other);
        match self.images.range_mut(range.ids()).next().filter(|(id, _)| is_first(id)) {
            Some((&id, image)) => Some(image.parcel(id)),
            None => stored.map(|(id, place)| Parcel::pointer(id, place)),
        }
    }

    fn apply(&mut self, record: Record) -> Result<(), String> {
        match record {
            Record::Piece(piece) => return self.add(&piece),
            Record::Stored(actor, place) => {
                self.images.remove(&actor);
                self.catalog.insert(actor, place);
            }
            Record::Gone(actor) => self.forget(Range::only(actor)),
            Record::Hold { range, generation } => self.holds.insert(range, generation),
            Record::Clear(range) => {
                self.forget(range);
                self.holds.remove(range);
            }
            // It may never have been uploaded, and the records before it say the same.
            Record::Checkpoint { .. } => {}
        }
        Ok(())
    }

    fn add(&mut self, piece: &Piece) -> Result<(), String> {
        let (actor, Some(bytes)) = (piece.actor, self.assembly.add(piece)) else { return Ok(()) };
        if piece.payload != Payload::Entries {
            self.images.insert(actor, Image::decode(bytes)?);
            return Ok(());
        }
        if !self.images.contains_key(&actor) {
            let place = self.catalog.get(actor).ok_or("its log has a turn of an unknown actor")?;
            self.images.insert(actor, Image::at(place));
        }
        self.images.get_mut(&actor).into_iter().for_each(|image| image.append(&bytes));
        Ok(())
    }

    fn forget(&mut self, range: Range) {
        self.images.extract_if(range.ids(), |_, _| true).for_each(drop);
        self.catalog.remove(range);
    }
}

/// Records that are yet to be applied.
enum Unapplied {
    Index(ObjectId, RequestId),
    Records(Bytes),
    Holds(Vec<(Range, Generation)>),
}

/// Applies the index of the first checkpoint, and then the log's batches.
pub(super) struct Reading {
    pub(super) log: Reader,
    expects_checkpoint: bool,
    queue: VecDeque<Unapplied>,
    state: RecoveredState,
}

impl Reading {
    pub(super) fn new(cx: &Context, start: LogStart, sources: Vec<Source>) -> Self {
        let log = Reader::new(cx, start.batch, sources);
        let (queue, state) = Default::default();
        Self { log, expects_checkpoint: start.is_checkpoint, queue, state }
    }

    pub(super) fn waits_for_store(&self) -> bool {
        matches!(self.queue.front(), Some(Unapplied::Index(..)))
    }

    /// Returns the state once the log is read.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        budget: Budget,
    ) -> Result<Option<RecoveredState>, String> {
        loop {
            match self.queue.pop_front() {
                Some(Unapplied::Index(object, get)) => {
                    let Some(reply) = cx.store.reply(get) else {
                        self.queue.push_front(Unapplied::Index(object, get));
                        return Ok(None);
                    };
                    self.queue.push_front(Unapplied::Records(check_index(object, reply)?));
                }
                Some(Unapplied::Records(records)) => self.apply_some(records)?,
                Some(Unapplied::Holds(holds)) => {
                    self.state.holds = RangeMap::default();
                    holds.into_iter().for_each(|(range, it)| self.state.holds.insert(range, it));
                }
                None if !self.log.is_done() => match self.log.poll(cx)? {
                    Some(batch) => self.take_batch(cx, batch)?,
                    None => return Ok(None),
                },
                None if self.expects_checkpoint => return Err("no copy has its checkpoint".into()),
                None => return Ok(Some(std::mem::take(&mut self.state))),
            }
            if !budget() {
                cx.wake_now();
                return Ok(None);
            }
        }
    }

    fn take_batch(&mut self, cx: &mut Context, batch: Bytes) -> Result<(), String> {
        if std::mem::take(&mut self.expects_checkpoint) {
            let Record::Checkpoint { index, holds } = take(&mut &batch[..])? else {
                return Err("its log doesn't begin with a checkpoint".into());
            };
            for object in index {
                let get = cx.request(ObjectRequest::Get { key: object.key(), range: None });
                self.queue.push_back(Unapplied::Index(object, get));
            }
            self.queue.push_back(Unapplied::Holds(holds));
        }
        self.queue.push_back(Unapplied::Records(batch));
        Ok(())
    }

    fn apply_some(&mut self, mut records: Bytes) -> Result<(), String> {
        let mut rest = &records[..];
        for _ in 0..RECORDS_PER_LOOK {
            if rest.is_empty() {
                return Ok(());
            }
            self.state.apply(take(&mut rest)?)?;
        }
        records.advance(records.len() - rest.len());
        self.queue.push_front(Unapplied::Records(records));
        Ok(())
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        for unapplied in &self.queue {
            if let Unapplied::Index(_, get) = unapplied {
                cx.store.abandon(*get);
            }
        }
    }
}

fn check_index(object: ObjectId, reply: Option<ObjectReply>) -> Result<Bytes, String> {
    let key = object.key();
    let Some(ObjectReply::Data(bytes)) = reply else {
        return Err(format!(
            "its index {key} is missing from the object store; restore that object"
        ));
    };
    let damaged = || format!("its index {key} in the object store is damaged; restore that object");
    unseal(INDEX_SEAL, bytes).ok_or_else(damaged)
}
