//! Has idle actors sleep before their time, when many become idle in a short while or memory is short.
//!
//! Otherwise a burst of new or woken actors would all stay in memory for `sleep_after`, however
//! large it is. Only actors that were used once are sent to sleep early. One that is needed again
//! within `sleep_after` is a *regular*, and keeps its whole time unless memory is short. While half of the budget is
//! free, that holds even if it had to wake for that. So a large set of actors that are in use isn't loaded over and over.
//!
//! An actor leaves memory only once it has closed its streams of letters, and the object store has its snapshot.

use std::collections::VecDeque;

use super::Storage;
use crate::actor::Report;
use crate::context::{Budget, Context};
use crate::host::actors::{Need, Obstacle, Slot, SnapshotJob, State, Stay, discard_slots};
use crate::host::parts::Parts;
use crate::ids::ActorId;

#[derive(Default)]
pub(super) struct Crowding {
    /// The last actors that became idle, with their sizes, the oldest first. Some may have been
    /// used again since, or have left.
    idle: VecDeque<(ActorId, u64)>,
    pub(super) bytes: u64,
}

impl Crowding {
    /// Takes out the oldest actor, if those after it come to more than `limit`, or if there is no room at all.
    fn pop_beyond(&mut self, limit: Option<u64>) -> Option<ActorId> {
        let is_beyond = |bytes| limit.is_none_or(|limit| self.bytes - bytes > limit);
        let &(id, bytes) = self.idle.front().filter(|(_, bytes)| is_beyond(bytes))?;
        self.idle.pop_front();
        self.bytes -= bytes;
        Some(id)
    }
}

impl Storage {
    /// Notes whether a visit has shown the actor to be in use.
    pub(in crate::host) fn note_use(&self, cx: &Context, slot: &mut Slot, report: &Report) {
        // Regulars leave slowly, so those that had to wake must not fill the budget.
        if report.rested_for.is_some_and(|time| time < cx.config.sleep_after)
            && (slot.stay != Stay::New || self.has_room_for_regulars())
        {
            slot.stay = Stay::Regular;
        } else if report.turns > 0 && slot.is_crowded_out() {
            slot.stay = if report.handlers > 0 { Stay::New } else { Stay::CrowdedOut };
        }
    }

    /// Looks at an actor after a visit.
    pub(in crate::host) fn note_if_idle(&mut self, parts: &mut Parts, id: ActorId) {
        let Some(slot) = parts.actors.weigh(id) else { return };
        if slot.state() == State::Blocked(Obstacle::Halted) {
            self.shelve_if_halted(parts, id);
        } else if slot.stay == Stay::New && slot.could_sleep(parts.cx) {
            slot.stay = Stay::Listed;
            self.crowding.idle.push_back((id, slot.weight()));
            self.crowding.bytes += slot.weight();
        } else if slot.is_crowded_out() {
            self.lead_to_sleep(parts, id);
        }
    }

    /// Sends the oldest idle actors to sleep, until the rest fit into their room.
    pub(super) fn advance_crowding(&mut self, parts: &mut Parts, budget: Budget) {
        let room = parts.actors.shares.idle.of(parts.cx.config.idle_bytes());
        let room = (!self.is_short(parts.cx, parts.actors)).then_some(room);
        while let Some(id) = self.crowding.pop_beyond(room) {
            let listed = parts.actors.get_mut(id).filter(|it| it.stay == Stay::Listed);
            let Some(slot) = listed else { continue };
            slot.stay = Stay::New;
            self.crowd_out(parts, id);
            if !budget() {
                return parts.cx.wake_now();
            }
        }
    }

    /// Has an actor sleep as soon as it can, if it is idle.
    pub(in crate::host) fn crowd_out(&mut self, parts: &mut Parts, id: ActorId) {
        let slot = parts.actors.get_mut(id).filter(|it| !it.is_asleep() && !it.is_crowded_out());
        if let Some(slot) = slot.filter(|it| it.could_sleep(parts.cx)) {
            slot.stay = Stay::CrowdedOut;
            self.lead_to_sleep(parts, id);
        }
    }

    /// Takes the next step with an actor that is crowded out. If one fails, the sweep tries it again.
    fn lead_to_sleep(&mut self, parts: &mut Parts, id: ActorId) {
        let slot = parts.actors.get_mut(id).expect("it is crowded out");
        if slot.place_to_sleep(parts.cx).is_some() || !parts.shards.is_at_home(id) {
            return self.sleep_if_crowded_out(parts, id);
        }
        let is_at_rest = slot.wake_if_asleep(parts.cx).is_some();
        match slot.stay {
            Stay::CrowdedOut if is_at_rest || slot.could_sleep(parts.cx) => {
                // Until its checkpoint, one snapshot is all that it needs to hold.
                (slot.chores.snapshot, slot.chores.rest) = (is_at_rest, true);
                slot.stay = Stay::Shrinking;
                parts.actors.make_ready(id);
                parts.cx.wake_now();
            }
            _ if is_at_rest && slot.image.is_new() => self.checkpoints.note_awaited(slot.weight()),
            _ => {}
        }
    }

    pub(super) fn sleep_if_crowded_out(&mut self, parts: &mut Parts, id: ActorId) {
        let slot = parts.actors.get(id).filter(|it| it.is_crowded_out() || it.is_asleep());
        if let Some(slot) = slot.filter(|it| it.place_to_sleep(parts.cx).is_some())
            && parts.shards.is_at_home(id)
        {
            parts.cx.counters.early_sleeps += u64::from(slot.is_crowded_out());
            self.put_to_sleep(parts, id);
        }
    }

    /// Takes an actor out of memory that only waits for its letters or its last deliveries to be confirmed, or prepares
    /// for that. Others may need the room that it holds. It stays awake, and is fetched again as after a recovery.
    pub(in crate::host) fn page_out(&mut self, parts: &mut Parts, id: ActorId) {
        let slot = parts.actors.get_mut(id).filter(|it| !it.expects_work());
        let Some(slot) = slot.filter(|it| it.snapshot_job == SnapshotJob::None) else { return };
        if !slot.idle_actor().is_some_and(|actor| actor.only_waits_for_receivers()) {
            return;
        }
        if slot.image.only_extent().is_some() && self.was_awake_when_stored(id) {
            let lives = slot.lives();
            discard_slots(parts.cx, vec![self.remove_slot(parts.actors, id)]);
            self.wake(parts.actors, id);
            parts.actors.note_life(id, lives);
            self.join_line(parts.actors, id, Need::Job);
        } else if !slot.image.is_new() {
            slot.chores.snapshot = true;
        }
    }
}
