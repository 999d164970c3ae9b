//! The game's state as bytes, and how a snapshot gets them.

use std::sync::Arc;

use bytes::Bytes;
use decant_wire::Address;

use super::state::GameRunner;
use crate::actor::turns::turn::Entry;
use crate::actor::{Actor, Setup};
use crate::api::errors::Halt;
use crate::api::game::{Frozen, Game, catching};
use crate::api::work::{SAVE, Worker};
use crate::encoding::{Rope, encode};
use crate::ids::Life;
use crate::object_layout::Snapshot;

/// A logged state: its last whole form, and the patches since. They share the image's buffers.
#[derive(Clone, Default)]
pub(crate) struct Saved {
    /// Empty if the game has no state.
    pub(in crate::actor) whole: Bytes,
    pub(in crate::actor) patches: Vec<Bytes>,
}

impl Saved {
    pub(in crate::actor) fn new(whole: Bytes) -> Self {
        Self { whole, patches: Vec::new() }
    }

    /// No fewer than the state has as a whole, since a patch adds no more than its own length.
    pub(in crate::actor) fn bytes(&self) -> usize {
        self.whole.len() + self.patches.iter().map(Bytes::len).sum::<usize>()
    }

    pub(in crate::actor) fn patches_from(&self, first: usize) -> Vec<&[u8]> {
        self.patches[first..].iter().map(|patch| &patch[..]).collect()
    }

    /// The state as a whole. None of the game's own code runs for that.
    pub(in crate::actor) fn fold(&self, game: &dyn Game) -> Result<Bytes, Halt> {
        if self.patches.is_empty() {
            return Ok(self.whole.clone());
        }
        let folded = catching(|| game.fold(&self.whole, &self.patches_from(0))).flatten();
        folded.map(trimmed).map_err(|why| Halt::Broken(format!("its patches don't fit: {why}")))
    }
}

/// The state for a snapshot, yet to be written. Any thread can do that while the actor goes on.
pub(crate) enum Draft {
    Saved(Saved),
    Frozen { address: Address, life: Option<Life>, state: Arc<dyn Frozen>, most_bytes: usize },
}

impl Draft {
    /// About how many bytes [`write`](Self::write) has to make.
    pub(in crate::actor) fn work(&self) -> usize {
        match self {
            Self::Saved(saved) if saved.patches.is_empty() => 0,
            Self::Saved(saved) => saved.bytes(),
            Self::Frozen { most_bytes, .. } => *most_bytes,
        }
    }

    pub(crate) fn write(self, setup: &Setup, worker: &mut dyn Worker) -> Result<Bytes, Halt> {
        match self {
            Self::Saved(saved) => saved.fold(&*setup.game),
            Self::Frozen { address, life, state, most_bytes } => {
                worker.expect_state(most_bytes);
                // The closure owns the clone, so that dropping it is watched too.
                let write = move || {
                    let mut whole = Vec::with_capacity(most_bytes);
                    state.write_whole(&mut whole).map(|()| trimmed(whole))
                };
                let written = GameRunner { setup, worker, life }.run(&address, SAVE, write);
                let written = written.map_err(|why| why.reason).flatten();
                written.map_err(|why| Halt::Broken(format!("its state can't be saved: {why}")))
            }
        }
    }
}

fn trimmed(mut bytes: Vec<u8>) -> Bytes {
    if bytes.capacity() - bytes.len() > bytes.len() / 8 {
        bytes = bytes.as_slice().into();
    }
    bytes.into()
}

/// The snapshot that results from applying an image. None of the game's own code runs for that.
pub(crate) fn fold_image(
    setup: &Setup,
    worker: &mut dyn Worker,
    image: &(Snapshot, Rope),
) -> Result<Snapshot, Halt> {
    fold_all_but_fallback(setup, worker, image).map(|(snapshot, _)| snapshot)
}

/// The same, with an entry for as much of a [fallback](super::fallback) as the image ends with.
pub(crate) fn fold_all_but_fallback(
    setup: &Setup,
    worker: &mut dyn Worker,
    image: &(Snapshot, Rope),
) -> Result<(Snapshot, Option<Bytes>), Halt> {
    let mut copy = Actor::restore(&mut GameRunner::new(setup, worker), image)?;
    copy.halt().cloned().map_or(Ok(()), Err)?;
    let state = copy.state.saved().expect("it was just restored").fold(&*setup.game)?;
    let part = &copy.fallback[..];
    let fallback = (!part.is_empty()).then(|| encode(&Entry::Fallback { is_first: true, part }));
    Ok((Snapshot { runtime: copy.encode_runtime_state(), state }, fallback))
}
