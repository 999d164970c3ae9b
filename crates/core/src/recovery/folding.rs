//! Keeps the memory that a log's reading takes from growing with the log.
//!
//! In an outage of the object store a log gets no checkpoint, and can outgrow any node's memory. Its writer kept
//! replacing entries by snapshots, which aren't logged. So its reader does the same: now and then it pauses,
//! and *folds* each actor whose entries outweigh its snapshot. None of the game's own code runs for that.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::state::RecoveredState;
use crate::actor::{Setup, fold_all_but_fallback};
use crate::api::tuning::backups::{BATCH_ACTORS, BATCH_BYTES};
use crate::api::work::{JobId, Lane};
use crate::cold_storage::Fetcher;
use crate::context::Context;
use crate::ids::ActorId;
use crate::jobs::{Errand, Fetched, Folded, JobResult};
use crate::object_layout::Image;

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    /// Some of these actors have their snapshots in the store.
    Fetching(Vec<ActorId>, Box<Fetcher>),
    Folding(JobId),
}

#[derive(Default)]
pub(super) struct Folding {
    /// What was read since the last pause.
    read_bytes: usize,
    /// The actors that are yet to be folded in this pause.
    left: Vec<ActorId>,
    step: Step,
    /// Those that are halted or unreadable. They stay as they are, and stop no other actor.
    failed: BTreeSet<ActorId>,
}

impl Folding {
    pub(super) fn note_read(&mut self, bytes: usize) {
        self.read_bytes += bytes;
    }

    /// Returns whether the reading may go on.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        setup: &Arc<Setup>,
        state: &mut RecoveredState,
    ) -> bool {
        if self.read_bytes > cx.config.unfolded_bytes() {
            let heavy = state.images.iter().filter(|(_, it)| it.entry_bytes() > base_bytes(it));
            self.left = heavy.map(|(id, _)| *id).filter(|id| !self.failed.contains(id)).collect();
            self.read_bytes = 0;
        }
        if matches!(self.step, Step::Idle) && !self.left.is_empty() {
            self.step = self.begin_portion(state);
        }
        if let Step::Fetching(actors, fetcher) = &mut self.step {
            fetcher.advance(cx);
            if fetcher.waiting() == 0 {
                fetcher.stop(cx);
                let contents = |id| (id, state.images.get_mut(&id).and_then(Image::contents));
                let (images, setup) =
                    (Vec::from_iter(actors.drain(..).map(contents)), setup.clone());
                self.step = Step::Folding(cx.spawn(Lane::Bulk, move |worker| {
                    let mut fold = |image| fold_all_but_fallback(&setup, worker, &image).ok();
                    let folded =
                        images.into_iter().map(|(id, image)| (id, image.and_then(&mut fold)));
                    JobResult::Folded(folded.collect())
                }));
            }
        }
        matches!(self.step, Step::Idle)
    }

    fn begin_portion(&mut self, state: &RecoveredState) -> Step {
        let (mut actors, mut fetcher, mut bytes) = (Vec::new(), Fetcher::new(Errand::Folding), 0);
        while actors.len() < BATCH_ACTORS
            && bytes < BATCH_BYTES
            && let Some(id) = self.left.pop()
        {
            let image = &state.images[&id];
            if !image.is_loaded() {
                fetcher.fetch(id, image.missing());
            }
            bytes += base_bytes(image) + image.entry_bytes();
            actors.push(id);
        }
        Step::Fetching(actors, Box::new(fetcher))
    }

    pub(super) fn take_fetched(&mut self, state: &mut RecoveredState, fetched: &Fetched) {
        let Step::Fetching(_, fetcher) = &mut self.step else { return };
        for (id, extents) in fetcher.gather(fetched.clone()) {
            let image = state.images.get_mut(&id).expect("the reading has paused");
            // One that stays unloaded fails to be folded.
            _ = extents.and_then(|extents| image.fill(extents));
        }
    }

    pub(super) fn take_folded(
        &mut self,
        cx: &mut Context,
        state: &mut RecoveredState,
        (job, folded): (JobId, &Folded),
    ) {
        if !matches!(self.step, Step::Folding(it) if it == job) {
            return;
        }
        let mut replaced = Vec::new();
        for (id, snapshot) in folded.iter().cloned() {
            match snapshot {
                Some((snapshot, last_entry)) => {
                    let mut image = Image::new(snapshot);
                    last_entry.into_iter().for_each(|entry| image.append_whole(entry));
                    replaced.push(state.images.insert(id, image));
                }
                None => _ = self.failed.insert(id),
            }
        }
        cx.discard(replaced);
        self.step = Step::Idle;
    }

    pub(super) fn is_fetching(&self) -> bool {
        matches!(self.step, Step::Fetching(..))
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        if let Step::Fetching(_, fetcher) = &self.step {
            fetcher.stop(cx);
        }
    }
}

/// The size of what its entries apply to.
fn base_bytes(image: &Image) -> usize {
    image.snapshot_bytes() + image.missing().iter().map(|it| it.len as usize).sum::<usize>()
}
