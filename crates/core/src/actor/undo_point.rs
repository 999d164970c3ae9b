//! A panic is undone by replaying the actor's image, and a move lets that image grow, since it puts
//! snapshots off. So after a long replay the actor keeps a snapshot of its own, for the next panic.

use super::state::GameRunner;
use super::{Actor, Replay};
use crate::api::errors::DataError;
use crate::api::tuning::snapshots::RESTORE_TIME;
use crate::encoding::Rope;
use crate::stored::Snapshot;

/// An image that is only in memory.
pub(super) struct UndoPoint {
    snapshot: Snapshot,
    /// All that the actor has logged since.
    pub(super) entries: Vec<u8>,
}

impl Actor {
    /// Rebuilds the state as it was before the turn that panicked.
    pub(super) fn undo_panic(
        &mut self,
        runner: &mut GameRunner,
        (snapshot, entries): &(Snapshot, Rope),
    ) -> Result<(), DataError> {
        let began = runner.worker.now();
        let copy = match &self.undo_point {
            Some(point) => {
                Self::restore(runner, &point.snapshot, &point.entries, Replay::OwnVersion)
            }
            None => Self::restore(runner, snapshot, &entries.joined(), Replay::OwnVersion),
        };
        self.state = copy?.state;
        if self.undo_point.is_some() {
            self.state.load(runner, &self.runtime.address);
            self.disown_snapshot();
        }
        // Loading the state takes about as long as saving it, and no snapshot spares that.
        let is_long = runner.worker.now().since(began) > RESTORE_TIME.0 + self.state.save_time * 2;
        if is_long
            && self.can_be_saved()
            && let Ok(state) = self.state.bytes(runner, &self.runtime.address)
            && !state.is_empty()
        {
            let snapshot = Snapshot { runtime: self.encode_runtime_state(), state };
            self.undo_point = Some(Box::new(UndoPoint { snapshot, entries: Vec::new() }));
        }
        Ok(())
    }
}
