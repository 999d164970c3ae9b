//! Decides when an actor gets a new snapshot, and replaces its image with that.
//!
//! A replayed actor that is slow to save is saved by a *twin*, which is rebuilt from its image on
//! another worker, so that the actor itself never stops.

use std::sync::Arc;
use std::time::Duration;

use super::Storage;
use crate::actor::{Report, Setup, save_twin};
use crate::api::tuning::snapshots::{
    LEAST_ENTRY_BYTES, LONGEST_OWN_SAVE, MOST_ENTRY_BYTES, RESTORE_TIME, RESTORE_TIMES_SAVE,
    TWIN_TIME_IN_SAVES,
};
use crate::api::tuning::turns::LARGE_BYTES;
use crate::api::warning::Warning;
use crate::api::work::{JobId, Lane};
use crate::context::Context;
use crate::host::actors::{Slot, Twin};
use crate::host::parts::Parts;
use crate::ids::ActorId;
use crate::jobs::{JobResult, TwinSaved};
use crate::stored::Snapshot;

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
        if !shards.is_at_home(id) {
            let saved = slot.actor.as_mut().filter(|_| report.covered_turns);
            return saved.into_iter().for_each(|actor| actor.disown_snapshot());
        }
        let covered = report.covered.unwrap_or(slot.image.entry_bytes());
        if let Some(snapshot) = report.snapshot.take() {
            slot.twin = if slot.twin == Twin::Failed { Twin::Failed } else { Twin::None };
            (slot.usage.restore_time, slot.holds_ended_state) = (Duration::ZERO, false);
            slot.actor.iter_mut().for_each(|actor| actor.forget_ended_state());
            self.rebase(cx, (id, slot), snapshot, covered);
        } else if let Some((runtime, image)) =
            report.runtime.take().and_then(|it| Some((it, slot.image.contents()?)))
        {
            let setup = setup.clone();
            slot.usage.restore_time = Duration::ZERO;
            slot.twin = Twin::Saving(cx.spawn(Lane::Bulk, move |worker| {
                JobResult::Twin(Box::new(TwinSaved {
                    actor: id,
                    runtime,
                    covered,
                    state: save_twin(&setup, worker, &image).map(|it| it.state),
                }))
            }));
        } else if let Some(actor) = slot.actor.as_ref().filter(|it| it.halt().is_none())
            && is_due_a_snapshot(slot, actor.save_time())
        {
            let is_slow =
                actor.is_ahead() && slot.unsaved.is_none() && actor.save_time() > LONGEST_OWN_SAVE;
            if is_slow && matches!(slot.twin, Twin::None | Twin::Wanted) {
                (slot.chores.runtime, slot.twin) = (true, Twin::Wanted);
            } else {
                slot.chores.snapshot = true;
            }
        }
    }

    pub(in crate::host) fn take_twin(
        &mut self,
        Parts { cx, actors, shards, .. }: &mut Parts,
        setup: &Setup,
        job: JobId,
        saved: TwinSaved,
    ) {
        let TwinSaved { actor: id, runtime, covered, state } = saved;
        let Some(slot) = actors.get_mut(id).filter(|it| it.twin == Twin::Saving(job)) else {
            return cx.discard(state);
        };
        slot.twin = if state.is_ok() { Twin::None } else { Twin::Failed };
        match state {
            Ok(state) if shards.is_at_home(id) => {
                cx.counters.twin_saves += 1;
                // Only a snapshot of its own ends the replay of an actor that has become small.
                let least = slot.address.as_ref().map(|it| setup.game.replays_from_bytes(it));
                slot.chores.snapshot |= Some(state.len()) < least;
                self.rebase(cx, (id, slot), Snapshot { runtime, state }, covered)
            }
            Ok(state) => cx.discard(state),
            Err(why) => {
                slot.chores.snapshot = true;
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

fn is_due_a_snapshot(slot: &Slot, save_time: Duration) -> bool {
    let most_bytes = (2 * slot.image.snapshot_bytes()).clamp(LEAST_ENTRY_BYTES, MOST_ENTRY_BYTES);
    let most_time = (save_time * RESTORE_TIMES_SAVE).clamp(RESTORE_TIME.0, RESTORE_TIME.1);
    if matches!(slot.twin, Twin::Saving(_)) {
        // A twin that is slower than its actor would let the replay grow without end.
        return slot.usage.restore_time > most_time + save_time * TWIN_TIME_IN_SAVES;
    }
    slot.image.entry_bytes() > most_bytes
        || (slot.usage.restore_time > most_time && slot.image.entry_bytes() > 0)
        || slot.image.has_outgrown_its_place()
}
