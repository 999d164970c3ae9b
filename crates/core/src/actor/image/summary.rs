//! A *summary* is one entry that stands for all of an actor's entries between two points of its log.
//!
//! It has the runtime state at the second point, and one patch between the game's states at both. So it is
//! no larger than the actor's image, however many turns it stands for. A move sends one in place of a long history.

use std::sync::Arc;

use bytes::Bytes;
use decant_wire::Address;

use super::state::GameRunner;
use crate::actor::turns::turn::{Entry, StateHash};
use crate::actor::{Actor, Setup};
use crate::api::game::Frozen;
use crate::api::work::{SAVE, Worker};
use crate::encoding::encode;
use crate::ids::Life;

/// The game's state at one point of an actor's log. Only a worker may drop it.
#[derive(Clone)]
pub(crate) struct Mark {
    state: Arc<dyn Frozen>,
    hash: StateHash,
    life: Life,
}

/// A summary that is yet to be written. Any thread can do that while the actor goes on.
pub(crate) struct Summary {
    address: Address,
    base: Mark,
    end: Mark,
    runtime: Bytes,
    most_bytes: usize,
}

impl Actor {
    /// Its state at the end of its log, unless that isn't the state which it has loaded.
    pub(crate) fn mark(&self) -> Option<Mark> {
        let (hash, life) = (self.runtime.state_hash, self.runtime.life);
        let is_logged = self.runtime.started
            && hash != StateHash::NONE
            && !self.state.is_unlogged()
            && !self.has_unsaved_changes();
        is_logged.then(|| self.state.freeze()).flatten().map(|state| Mark { state, hash, life })
    }

    /// What it has logged since `base`, with the mark at its end. `runtime` is its encoded runtime state.
    ///
    /// An actor that has ended since has none, because only that turn tells a reader to erase the old state.
    pub(crate) fn summarize(&self, base: &Mark, runtime: Bytes) -> Option<(Summary, Mark)> {
        let is_possible =
            self.life() == base.life && self.unsaved.is_none() && self.fallback.is_empty();
        let end = is_possible.then(|| self.mark()).flatten()?;
        let (address, most_bytes) = (self.address().clone(), self.state.most_bytes);
        Some((Summary { address, base: base.clone(), end: end.clone(), runtime, most_bytes }, end))
    }
}

impl Summary {
    /// The entry, unless its patch can't be written or outweighs the state. A list that has grown at two
    /// places makes such a patch.
    pub(crate) fn write(self, setup: &Setup, worker: &mut dyn Worker) -> Option<Bytes> {
        let Self { address, base, end, runtime, most_bytes } = self;
        let (hash, life) = (base.hash, Some(base.life));
        worker.expect_state(most_bytes);
        // The closure owns the clones, so that dropping them is watched too.
        let write = move || {
            let mut patch = Vec::new();
            end.state.write_patch(&*base.state, &mut patch).map(|()| patch)
        };
        let patch = &GameRunner { setup, worker, life }.run(&address, SAVE, write).ok()?.ok()?;
        let entry = Entry::Summary { base: hash, patch, runtime: &runtime };
        (patch.len() <= most_bytes).then(|| encode(&entry))
    }
}
