//! Decides when an actor gets a new snapshot, and replaces its image with that.
//!
//! A large state is written from a frozen clone on another worker, so that the actor itself never stops.

use std::sync::Arc;

use super::Storage;
use crate::actor::{Report, Setup};
use crate::api::tuning::snapshots::{LEAST_ENTRY_BYTES, MOST_ENTRY_BYTES};
use crate::api::tuning::turns::LARGE_BYTES;
use crate::api::warning::Warning;
use crate::api::work::{JobId, Lane};
use crate::context::Context;
use crate::host::actors::{Slot, SnapshotJob};
use crate::host::parts::Parts;
use crate::ids::ActorId;
use crate::jobs::{JobResult, Written};
use crate::object_layout::Snapshot;

impl Storage {
    /// Takes in the snapshot that was asked for, or asks for the next one.
    pub(in crate::host) fn take_snapshot(
        &mut self,
        Parts { cx, actors, shards, .. }: &mut Parts,
        setup: &Arc<Setup>,
        id: ActorId,
        report: &mut Report,
    ) {
        let slot = actors.get_mut(id).expect("it was visited");
        if !shards.runs(id) {
            return report.draft.take().into_iter().for_each(|draft| cx.discard(draft));
        }
        let covered = slot.image.entry_bytes();
        let runtime = report.snapshot.as_ref().map(|it| &it.runtime);
        if let Some(runtime) = runtime.or(report.draft.as_ref().map(|(runtime, _)| runtime)) {
            slot.usage.passing_bytes =
                slot.actor.as_ref().and_then(|it| it.passing_bytes(runtime.len()));
        }
        if let Some(snapshot) = report.snapshot.take() {
            (slot.snapshot_job, slot.holds_ended_state) = (SnapshotJob::None, false);
            slot.actor.iter_mut().for_each(|actor| actor.forget_ended_state());
            self.rebase(cx, (id, slot), snapshot, covered);
        } else if let Some((runtime, draft)) = report.draft.take() {
            let setup = setup.clone();
            slot.snapshot_job = SnapshotJob::Running(cx.spawn(Lane::Bulk, move |worker| {
                let state = draft.write(&setup, worker);
                JobResult::Snapshot(Box::new(Written { actor: id, runtime, covered, state }))
            }));
        } else if slot.actor.as_ref().is_some_and(|it| it.halt().is_none()) {
            slot.chores.snapshot |= slot.has_too_many_entries() || slot.has_stale_snapshot();
        }
    }

    pub(in crate::host) fn take_written(
        &mut self,
        parts: &mut Parts,
        job: JobId,
        written: Written,
    ) {
        let (Parts { cx, actors, shards, .. }, id) = (&mut *parts, written.actor);
        let slot = actors.get_mut(id).filter(|it| it.snapshot_job == SnapshotJob::Running(job));
        let Some(slot) = slot else { return cx.discard(written) };
        let Written { runtime, covered, state, .. } = written;
        slot.snapshot_job = SnapshotJob::None;
        match state {
            Ok(state) if shards.runs(id) => {
                self.rebase(cx, (id, slot), Snapshot { runtime, state }, covered);
                self.note_if_idle(parts, id);
            }
            Ok(state) => cx.discard(state),
            Err(why) => {
                (slot.snapshot_job, slot.chores.snapshot) = (SnapshotJob::Failed, true);
                cx.warn(Warning::CrashWouldHalt { actor: id, why });
            }
        }
    }

    fn rebase(
        &mut self,
        cx: &mut Context,
        (id, slot): (ActorId, &mut Slot),
        snapshot: Snapshot,
        covered: usize,
    ) {
        self.checkpoints.before_change(id, slot);
        // Freeing a large buffer takes long.
        let old = (slot.image.bytes() > LARGE_BYTES).then(|| slot.image.contents());
        slot.image.rebase(snapshot, covered);
        old.into_iter().for_each(|old| cx.discard(old));
    }
}

impl Slot {
    /// Whether a snapshot would make its uploads cheaper. That can wait for a visit which it has anyway.
    pub(in crate::host) fn gains_by_a_snapshot(&self) -> bool {
        self.image.has_outgrown_its_place()
            && self.actor.as_ref().is_none_or(|it| it.halt().is_none())
    }

    /// Whether its snapshot is mostly deliveries, letters or timers that the actor no longer has.
    pub(in crate::host) fn has_stale_snapshot(&self) -> bool {
        let bytes = self.image.runtime().map_or(0, |it| it.len());
        if bytes < LEAST_ENTRY_BYTES
            || bytes < self.image.snapshot_bytes() / 2
            || matches!(self.snapshot_job, SnapshotJob::Running(_))
        {
            return false;
        }
        let Some(actor) = &self.actor else { return false };
        // The size of timers isn't known, so another node's snapshot may be full of them.
        let had = self.usage.passing_bytes.or(actor.alarm().is_none().then_some(bytes));
        had.zip(actor.passing_bytes(bytes)).is_some_and(|(had, has)| 2 * has < had.min(bytes))
    }

    fn has_too_many_entries(&self) -> bool {
        let most_bytes =
            (2 * self.image.snapshot_bytes()).clamp(LEAST_ENTRY_BYTES, MOST_ENTRY_BYTES);
        self.image.entry_bytes() > most_bytes
            && !matches!(self.snapshot_job, SnapshotJob::Running(_))
    }
}
