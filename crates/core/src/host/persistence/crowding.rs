//! Has idle actors sleep before their time, when many become idle in a short while.
//!
//! Otherwise a burst of new or woken actors would all stay in memory for `sleep_after`, however
//! large it is. Only actors that were used once are sent to sleep early. One that is needed again
//! within `sleep_after` is a *regular*, and keeps its whole time, even if it had to wake for that.
//! So a large set of actors that are in use isn't loaded over and over.
//!
//! An actor leaves memory only once the object store has it. If the store falls behind, actors that
//! are new or asleep wait for it, and those in memory go on.

use std::collections::VecDeque;

use super::Storage;
use crate::actor::Report;
use crate::api::tuning::usage::SLOT_BYTES;
use crate::context::{Budget, Context};
use crate::host::actors::{Obstacle, Slot, Stay};
use crate::host::parts::Parts;
use crate::ids::{ActorId, Range};

#[derive(Default)]
pub(super) struct Crowding {
    /// The last actors that became idle, with their sizes, the oldest first. Some may have been
    /// used again since, or have left.
    idle: VecDeque<(ActorId, u64)>,
    bytes: u64,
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

impl Storage {
    /// Whether so much waits for the next checkpoint that no more actors should come into memory.
    /// A store that is away won't catch up, so then new actors are served while there is room.
    pub(in crate::host) fn is_overcrowded(&self, cx: &Context) -> bool {
        let awaited = self.checkpoints.awaited_bytes();
        awaited > cx.config.max_idle_bytes.saturating_mul(2)
            && (awaited > cx.config.max_state_bytes || cx.store.trouble(cx.now.instant).is_none())
    }

    /// Notes whether a visit has shown the actor to be in use.
    pub(in crate::host) fn note_use(&self, cx: &Context, slot: &mut Slot, report: &Report) {
        if report.rested_for.is_some_and(|time| time < cx.config.sleep_after) {
            slot.stay = Stay::Regular;
        } else if report.handlers > 0 && slot.stay == Stay::CrowdedOut {
            slot.stay = Stay::New;
        }
    }

    /// Looks at an actor after a visit.
    pub(in crate::host) fn note_if_idle(&mut self, parts: &mut Parts, id: ActorId) {
        let Some(slot) = parts.actors.get_mut(id) else { return };
        let bytes = SLOT_BYTES + slot.image.bytes() as u64;
        if slot.stay == Stay::New && slot.wake_if_asleep(parts.cx).is_some() {
            slot.stay = Stay::Listed;
            self.crowding.idle.push_back((id, bytes));
            self.crowding.bytes += bytes;
        } else if slot.stay == Stay::CrowdedOut && slot.image.is_new() {
            self.checkpoints.note_awaited(bytes);
        }
        self.sleep_if_crowded_out(parts, id);
    }

    /// Sends the oldest idle actors to sleep, until the rest fit into `max_idle_bytes`.
    pub(super) fn advance_crowding(&mut self, parts: &mut Parts, budget: Budget) {
        if !self.is_overcrowded(parts.cx) && parts.actors.unblock(Obstacle::Crowding, Range::ALL) {
            parts.cx.wake_now();
        }
        while let Some(id) = self.crowding.pop_beyond(parts.cx.config.max_idle_bytes) {
            let listed = parts.actors.get_mut(id).filter(|it| it.stay == Stay::Listed);
            let Some(slot) = listed else { continue };
            if slot.wake_if_asleep(parts.cx).is_none() {
                slot.stay = Stay::New;
                continue;
            }
            slot.stay = Stay::CrowdedOut;
            if slot.place_to_sleep(parts.cx).is_none() && parts.shards.is_at_home(id) {
                // It must wait for a checkpoint. Meanwhile one snapshot is all that it needs to hold.
                (slot.chores.snapshot, slot.chores.rest) = (true, true);
                parts.actors.make_ready(id);
            }
            self.sleep_if_crowded_out(parts, id);
            if !budget() {
                return parts.cx.wake_now();
            }
        }
    }

    pub(super) fn sleep_if_crowded_out(&mut self, parts: &mut Parts, id: ActorId) {
        let slot = parts.actors.get(id).filter(|it| it.stay == Stay::CrowdedOut);
        if slot.is_some_and(|it| it.place_to_sleep(parts.cx).is_some())
            && parts.shards.is_at_home(id)
        {
            parts.cx.counters.early_sleeps += 1;
            self.put_to_sleep(parts, id);
        }
    }
}
