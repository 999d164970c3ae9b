//! Recovers what it can from a log that has lost too many replicas, once an operator has accepted
//! the loss.
//!
//! It reads what the surviving replicas have, and then looks in the object store for an index that
//! is newer still. An index counts only if the store has every object that it names.

use std::collections::BTreeSet;

use super::state::{Reading, RecoveredState};
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::context::{Budget, Context};
use crate::ids::NodeId;
use crate::stored::{ObjectId, PREFIX};

enum Step {
    Log(Reading),
    Listing(RequestId),
    Index(Reading),
}

pub(super) struct Salvage {
    dead: NodeId,
    step: Step,
    from_log: RecoveredState,
    stored: BTreeSet<ObjectId>,
    /// The dead node's indexes that are newer than `from_log` and yet to be tried, the newest last.
    indexes: Vec<ObjectId>,
}

impl Salvage {
    pub(super) fn new(dead: NodeId, log: Reading) -> Self {
        let (from_log, stored, indexes) = Default::default();
        Self { dead, step: Step::Log(log), from_log, stored, indexes }
    }

    pub(super) fn reading(&mut self) -> Option<&mut Reading> {
        match &mut self.step {
            Step::Log(reading) | Step::Index(reading) => Some(reading),
            Step::Listing(_) => None,
        }
    }

    pub(super) fn has_lost_a_source(&self, cx: &Context) -> bool {
        matches!(&self.step, Step::Log(reading) if reading.log.has_lost_a_source(cx))
    }

    /// Returns the newest state that can be had.
    pub(super) fn advance(&mut self, cx: &mut Context, budget: Budget) -> Option<RecoveredState> {
        match &mut self.step {
            Step::Log(reading) => {
                self.from_log = match reading.advance(cx, budget) {
                    Ok(state) => state?,
                    Err(_) => reading.give_up(cx),
                };
                let prefix = PREFIX.into();
                self.step = Step::Listing(cx.request(ObjectRequest::List { prefix }));
                return None;
            }
            Step::Listing(list) => {
                let Some(ObjectReply::Listed(objects)) = cx.store.reply(*list)? else {
                    unreachable!("a list is repeated until it is answered");
                };
                self.stored = objects.iter().filter_map(|(key, _)| ObjectId::of(key)).collect();
                let is_newer = |it: &&ObjectId| {
                    it.writer == self.dead && it.part == 0 && self.from_log.is_older_than(**it)
                };
                self.indexes = self.stored.iter().filter(is_newer).copied().collect();
                self.indexes.sort_by_key(|index| index.checkpoint);
            }
            Step::Index(reading) => match reading.advance(cx, budget) {
                Ok(None) => return None,
                Ok(Some(state)) if state.objects().all(|it| self.stored.contains(&it)) => {
                    return Some(state);
                }
                _ => reading.stop(cx),
            },
        }
        let Some(index) = self.indexes.pop() else {
            return Some(std::mem::take(&mut self.from_log));
        };
        self.step = Step::Index(Reading::of_index(cx, index));
        None
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        match &self.step {
            Step::Log(reading) | Step::Index(reading) => reading.stop(cx),
            Step::Listing(list) => cx.store.abandon(*list),
        }
    }
}
