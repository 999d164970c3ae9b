//! A node's actors as they were at a cut, gathered and fetched one batch after another.

use std::collections::BTreeMap;

use crate::api::errors::DataError;
use crate::api::tuning::backups::{BATCH_ACTORS, BATCH_BYTES, COPIES_OF_A_BATCH};
use crate::cold_storage::Fetcher;
use crate::context::{Budget, Context};
use crate::encoding::Rope;
use crate::ids::{self, ActorId, Range};
use crate::jobs::{Errand, Fetched};
use crate::object_layout::Parcel;
use crate::recovery::RecoveredState;

pub(super) type Batch = BTreeMap<ActorId, Parcel>;

pub(super) struct Batches {
    state: RecoveredState,
    /// The ids that are yet to be gathered.
    left: Vec<Range>,
    batch: Batch,
    batch_bytes: usize,
    is_gathered: bool,
    fetcher: Fetcher,
}

impl Batches {
    pub(super) fn new(state: RecoveredState, left: Vec<Range>) -> Self {
        let fetcher = Fetcher::new(Errand::Backup);
        Self { state, left, batch: Batch::new(), batch_bytes: 0, is_gathered: false, fetcher }
    }

    /// Works on the next batch.
    pub(super) fn advance(&mut self, cx: &mut Context, budget: Budget) {
        let most_bytes = BATCH_BYTES.min((cx.config.budget_part() / COPIES_OF_A_BATCH) as usize);
        self.is_gathered = self.gather(most_bytes.max(1), budget);
        if self.is_gathered { self.fetcher.advance(cx) } else { cx.wake_now() }
    }

    /// The next batch if it is all in memory, and the ids that are left after it.
    pub(super) fn take(&mut self) -> Option<(Batch, &[Range])> {
        if !self.is_gathered || self.is_fetching() {
            return None;
        }
        (self.batch_bytes, self.is_gathered) = (0, false);
        Some((std::mem::take(&mut self.batch), &self.left))
    }

    /// Returns whether the batch is complete.
    fn gather(&mut self, most_bytes: usize, budget: Budget) -> bool {
        while self.batch.len() < BATCH_ACTORS
            && self.batch_bytes < most_bytes
            && let Some(range) = self.left.pop()
        {
            let Some(parcel) = self.state.first_in(range) else { continue };
            self.left.extend(ids::after(range, Some(parcel.actor)));
            self.batch_bytes += parcel.entries.len() + parcel.image.as_ref().map_or(0, Rope::len);
            if let Some(place) = &parcel.place {
                self.batch_bytes += place.extents().map(|it| it.len as usize).sum::<usize>();
                self.fetcher.fetch(parcel.actor, place.extents().collect());
            }
            self.batch.insert(parcel.actor, parcel);
            if self.batch.len().is_multiple_of(64) && !budget() {
                return false;
            }
        }
        true
    }

    /// Returns the actors that can't be read, which have left the batch.
    pub(super) fn take_fetched(&mut self, fetched: Fetched) -> Vec<(ActorId, DataError)> {
        let mut lost = Vec::new();
        for (actor, extents) in self.fetcher.gather(fetched) {
            let mut parcel = self.batch.remove(&actor).expect("it was fetched for the batch");
            match extents {
                Ok(extents) => {
                    let image = parcel.image.insert(Rope::default());
                    extents.into_iter().for_each(|extent| image.push(extent));
                    self.batch.insert(actor, parcel);
                }
                Err(why) => lost.push((actor, why)),
            }
        }
        lost
    }

    pub(super) fn is_fetching(&self) -> bool {
        self.fetcher.waiting() > 0
    }

    pub(super) fn stop(self, cx: &mut Context) {
        self.fetcher.stop(cx);
        cx.discard(self);
    }
}
