//! Recovers what it can from a log that has lost too many replicas, once an operator has accepted
//! the loss.
//!
//! It reads what the surviving replicas have, and then looks in the object store for an index that
//! is newer still. An index may have been uploaded before the packs of its own checkpoint, so one
//! that lacks any of those is the last resort. Any other object that is gone stops only its own actors.
//!
//! If an object of an index is lost, it reads past that `gap`, and takes what it doesn't know from the older indexes.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::state::{Reading, RecoveredState};
use crate::actor::Setup;
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::context::{Budget, Context};
use crate::ids::NodeId;
use crate::object_layout::{ObjectId, PREFIX};

enum Step {
    Log(Reading),
    Listing(RequestId),
    Index(ObjectId, Reading),
}

pub(super) struct Salvage {
    dead: NodeId,
    step: Step,
    /// The newest state so far.
    best: RecoveredState,
    stored: BTreeSet<ObjectId>,
    /// The dead node's indexes that may be of use and are yet to be tried, the newest last.
    indexes: Vec<ObjectId>,
    /// What the newest of them gave that lacks a pack of its own.
    last_resort: Option<RecoveredState>,
}

impl Salvage {
    pub(super) fn new(dead: NodeId, log: Reading) -> Self {
        let (best, stored, indexes) = Default::default();
        Self {
            dead,
            step: Step::Log(log.skipping_gaps()),
            best,
            stored,
            indexes,
            last_resort: None,
        }
    }

    pub(super) fn reading(&mut self) -> Option<&mut Reading> {
        match &mut self.step {
            Step::Log(reading) | Step::Index(_, reading) => Some(reading),
            Step::Listing(_) => None,
        }
    }

    pub(super) fn has_lost_a_source(&self, cx: &Context) -> bool {
        matches!(&self.step, Step::Log(reading) if reading.log.has_lost_a_source(cx))
    }

    /// Returns the newest state that can be had.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        setup: &Arc<Setup>,
        budget: Budget,
    ) -> Option<RecoveredState> {
        match &mut self.step {
            Step::Log(reading) => {
                self.best = match reading.advance(cx, setup, budget) {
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
                let is_its = |it: &&ObjectId| {
                    it.writer == self.dead && it.part == 0 && self.best.may_go_on_from(**it)
                };
                self.indexes = self.stored.iter().filter(is_its).copied().collect();
                self.indexes.sort_by_key(|index| index.checkpoint);
            }
            Step::Index(index, reading) => match reading.advance(cx, setup, budget) {
                Ok(None) => return None,
                Ok(Some(mut state)) => {
                    let is_own = |it: &ObjectId| ObjectId { part: 0, ..*it } == *index;
                    if !state.objects().filter(is_own).all(|it| self.stored.contains(&it)) {
                        self.last_resort.get_or_insert(state);
                    } else {
                        if self.best.is_older_than(*index) {
                            std::mem::swap(&mut self.best, &mut state);
                        }
                        self.best.fill_gap_from(state);
                        if !self.best.may_lack_actors() {
                            return Some(std::mem::take(&mut self.best));
                        }
                    }
                }
                Err(_) => reading.stop(cx),
            },
        }
        let is_of_use = |it: &ObjectId| self.best.has_a_gap() || self.best.is_older_than(*it);
        let Some(index) = self.indexes.pop().filter(is_of_use) else {
            let last_resort = self.last_resort.take().filter(|_| self.best.holds_nothing());
            return Some(last_resort.unwrap_or_else(|| std::mem::take(&mut self.best)));
        };
        self.step = Step::Index(index, Reading::of_index(cx, index).skipping_gaps());
        None
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        match &self.step {
            Step::Log(reading) | Step::Index(_, reading) => reading.stop(cx),
            Step::Listing(list) => cx.store.abandon(*list),
        }
    }
}
