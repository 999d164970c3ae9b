//! Has idle actors sleep before their time, when many become idle in a short while.
//!
//! Otherwise a burst of new or woken actors would all stay in memory for `sleep_after`, however
//! large it is. Only actors that were used once are sent to sleep early. One that is needed again
//! within `sleep_after` is a *regular*, and keeps its whole time, even if it had to wake for that.
//! So a large set of actors that are in use isn't loaded over and over.
//!
//! An actor leaves memory only once the object store has it. If the store falls behind, actors that
//! are new or asleep wait for it, and those in memory go on.

use std::collections::{BTreeSet, VecDeque};

use super::Host;
use super::slot::Stay;
use crate::api::tuning::usage::SLOT_BYTES;
use crate::context::{Budget, Context};
use crate::ids::ActorId;
use crate::log::Log;

#[derive(Default)]
pub(super) struct Crowding {
    /// The last actors that became idle, with their sizes, the oldest first. Some may have been
    /// used again since, or have left.
    idle: VecDeque<(ActorId, u64)>,
    bytes: u64,
    /// New actors whose first turn waits for the store to catch up.
    pub(super) held_back: BTreeSet<ActorId>,
}

impl Crowding {
    /// Takes out the oldest actor, if those after it come to more than `limit`.
    fn pop_beyond(&mut self, limit: u64) -> Option<ActorId> {
        let &(id, bytes) = self.idle.front().filter(|(_, bytes)| self.bytes - bytes > limit)?;
        self.idle.pop_front();
        self.bytes -= bytes;
        Some(id)
    }
}

impl Host {
    /// Whether so much waits for the next checkpoint that no more actors should come into memory.
    /// A store that is away won't catch up, so then new actors are served while there is room.
    pub(super) fn is_overcrowded(&self, cx: &Context) -> bool {
        let awaited = self.checkpoints.awaited_bytes();
        awaited > cx.config.max_idle_bytes.saturating_mul(2)
            && (awaited > cx.config.max_state_bytes || cx.store.trouble(cx.now.instant).is_none())
    }

    /// Looks at an actor after a visit.
    pub(super) fn note_if_idle(&mut self, cx: &mut Context, log: &mut Log, id: ActorId) {
        let Some(slot) = self.slots.get_mut(id) else { return };
        let bytes = SLOT_BYTES + slot.image.bytes() as u64;
        if slot.stay == Stay::New && slot.wake_if_asleep(cx).is_some() {
            slot.stay = Stay::Listed;
            self.crowding.idle.push_back((id, bytes));
            self.crowding.bytes += bytes;
        } else if slot.stay == Stay::CrowdedOut && slot.image.is_new() {
            self.checkpoints.note_awaited(bytes);
        }
        self.sleep_if_crowded_out(cx, log, id);
    }

    /// Sends the oldest idle actors to sleep, until the rest fit into `max_idle_bytes`.
    pub(super) fn advance_crowding(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        if !self.crowding.held_back.is_empty() && !self.is_overcrowded(cx) {
            std::mem::take(&mut self.crowding.held_back)
                .into_iter()
                .for_each(|id| self.make_ready(id));
            cx.wake_now();
        }
        while let Some(id) = self.crowding.pop_beyond(cx.config.max_idle_bytes) {
            let listed = self.slots.get_mut(id).filter(|it| it.stay == Stay::Listed);
            let Some(slot) = listed else { continue };
            if slot.wake_if_asleep(cx).is_none() {
                slot.stay = Stay::New;
                continue;
            }
            slot.stay = Stay::CrowdedOut;
            if slot.place_to_sleep(cx).is_none() && self.shards.is_at_home(id) {
                // It must wait for a checkpoint. Meanwhile one snapshot is all that it needs to hold.
                (slot.chores.snapshot, slot.chores.rest) = (true, true);
                self.make_ready(id);
            }
            self.sleep_if_crowded_out(cx, log, id);
            if !budget() {
                return cx.wake_now();
            }
        }
    }

    pub(super) fn sleep_if_crowded_out(&mut self, cx: &mut Context, log: &mut Log, id: ActorId) {
        let slot = self.slots.get(id).filter(|it| it.stay == Stay::CrowdedOut);
        if slot.is_some_and(|it| it.place_to_sleep(cx).is_some()) && self.shards.is_at_home(id) {
            cx.counters.early_sleeps += 1;
            self.put_to_sleep(cx, log, id);
        }
    }
}
