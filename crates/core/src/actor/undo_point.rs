//! A panic is undone by replaying the actor's image, and a move lets that image grow, since it puts
//! snapshots off. So after a long replay the actor keeps a snapshot of its own, for the next panic.

use super::state::GameRunner;
use super::{Actor, Replay, Report};
use crate::api::errors::DataError;
use crate::api::tuning::snapshots::RESTORE_TIME;
use crate::encoding::Rope;
use crate::stored::Snapshot;

/// An image that is only in memory.
pub(super) struct UndoPoint {
    snapshot: Snapshot,
    /// All that the actor has logged since.
    entries: Vec<u8>,
}

impl Actor {
    /// Rebuilds the state as it was before the turn that panicked. The image lacks the `latest` entries,
    /// and those behind them, whose turns have no digest yet.
    pub(super) fn rebuild_state(
        &mut self,
        runner: &mut GameRunner,
        (snapshot, entries): &(Snapshot, Rope),
        (latest, unchecked): (&[u8], &[u8]),
    ) -> Result<(), DataError> {
        let (snapshot, entries) = match &self.undo_point {
            Some(point) => (&point.snapshot, [&point.entries[..], latest].concat()),
            None => (snapshot, [&entries.joined()[..], latest].concat()),
        };
        let mut copy = Self::restore(runner, snapshot, &entries, Replay::OwnBuild)?;
        copy.follow(runner, unchecked, Replay::OwnBuild)?;
        self.state.replace(copy.state);
        if self.undo_point.is_some() {
            self.state.load(runner, &self.runtime.address);
            self.disown_snapshot();
        }
        Ok(())
    }

    /// The same at the start of a visit. If that takes long, it sets an undo point.
    pub(super) fn undo_panic(
        &mut self,
        runner: &mut GameRunner,
        image: &(Snapshot, Rope),
    ) -> Result<(), DataError> {
        let began = runner.worker.now();
        self.rebuild_state(runner, image, (&[], &[]))?;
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

    /// Keeps the undo point in step with a visit that has ended.
    pub(super) fn advance_undo_point(&mut self, report: &Report) {
        let Some(point) = &mut self.undo_point else { return };
        match &report.snapshot {
            // A move may keep this one out of the image.
            Some(snapshot) if report.covered_turns && !snapshot.state.is_empty() => {
                **point = UndoPoint { snapshot: snapshot.clone(), entries: Vec::new() };
            }
            // A saved state needs no replay, and a twin's snapshot would leave the entries to grow.
            _ if !self.state.is_ahead || report.runtime.is_some() => self.undo_point = None,
            _ => point.entries.extend(&report.entries),
        }
    }
}
