//! Lets idle actors leave memory.

use super::Storage;
use crate::actor::Actor;
use crate::api::tuning::snapshots::WAKE_EARLY;
use crate::context::Context;
use crate::host::actors::discard_slots;
use crate::host::actors::{Obstacle, Slot, SnapshotJob, State, Stay};
use crate::host::parts::Parts;
use crate::ids::ActorId;
use crate::object_layout::{Label, Place, Sleep, Wake};
use crate::version::{Since, Version};

impl Slot {
    /// When the actor would have to wake if it slept now, or `None` if it must stay awake.
    pub(super) fn wake_if_asleep(&self, cx: &Context) -> Option<Wake> {
        if let Stay::Asleep(wake) = self.stay {
            return Some(wake);
        }
        let actor = self.idle_actor().filter(|_| !self.expects_work())?;
        if !actor.is_at_rest() {
            let time = cx.clock.time().max(actor.time());
            // A session whose client may come for its last news is kept half as long again.
            let span = cx.config.session_timeout * (2 + u32::from(actor.has_sessions())) / 2;
            let due = actor.remembers_orders_until().max(Some(time + span));
            let due = due.map(|it| it + WAKE_EARLY);
            let may_sleep = self.is_crowded_out() && actor.only_remembers() && !actor.is_blank();
            return may_sleep.then_some(Wake::ToForget(Sleep { due, parked: 0, time }));
        }
        has_time_to_sleep(cx, actor).then(|| actor.wake(cx.clock.time()))
    }

    /// Whether it could sleep, if it closed its streams of letters.
    pub(super) fn could_sleep(&self, cx: &Context) -> bool {
        let actor = self.idle_actor().filter(|_| !self.expects_work());
        actor.is_some_and(|actor| actor.is_idle() && has_time_to_sleep(cx, actor))
    }

    /// The actor's place in the object store, if it could go to sleep without another upload.
    pub(in crate::host) fn place_to_sleep(&self, cx: &Context) -> Option<Place> {
        let is_bare = self.actor.as_ref().is_none_or(|actor| actor.has_bare_image())
            && self.snapshot_job == SnapshotJob::None;
        let first = self.image.only_extent().filter(|_| is_bare)?;
        let wake = self.wake_if_asleep(cx)?;
        let version = cx.view.version();
        let (label, lives) = (self.label_for(version), wake.note_of_life(version, self.lives()));
        Some(Place { first, more: Vec::new(), wake, label, lives })
    }

    fn only_waits_for_help(&self) -> bool {
        self.state() == State::Blocked(Obstacle::Halted)
            && self.actor.as_ref().is_some_and(|it| it.only_waits_for_help())
            && !self.has_work()
            && self.remedy.is_none()
            && self.snapshot_job == SnapshotJob::None
    }

    pub(super) fn label_for(&self, version: Version) -> Since<20, Label> {
        self.label.clone().map(|it| Since::new(version, it)).unwrap_or_default()
    }
}

fn has_time_to_sleep(cx: &Context, actor: &Actor) -> bool {
    let too_soon = cx.clock.time() + cx.config.sleep_after / 4 + WAKE_EARLY;
    actor.alarm().is_none_or(|due| due > too_soon)
}

impl Storage {
    /// Takes a halted actor out of memory, if those have more than the idle ones may. It stays listed as stopped, and
    /// keeps its row. So mail or an order fetches it again, and its next owner finds its timers.
    pub(super) fn shelve_if_halted(&mut self, parts: &mut Parts, id: ActorId) {
        let room = parts.cx.config.idle_bytes() / parts.cx.config.tuning.hosts.count as u64;
        if parts.actors.memory.halted_bytes <= room || !parts.shards.is_at_home(id) {
            return;
        }
        let Some(slot) = parts.actors.get(id).filter(|it| it.only_waits_for_help()) else { return };
        if slot.image.is_dirty() || slot.dirty_for.is_some() {
            self.checkpoints.note_awaited(slot.weight());
        } else {
            discard_slots(parts.cx, vec![self.remove_slot(parts.actors, id)]);
        }
    }

    /// Takes an idle actor one step towards sleep: a bare snapshot, its upload, and out of memory.
    pub(in crate::host) fn put_to_sleep(&mut self, parts: &mut Parts, id: ActorId) {
        let Some(slot) = parts.actors.get_mut(id) else { return };
        if let Some(place) = slot.place_to_sleep(parts.cx) {
            discard_slots(parts.cx, vec![self.remove_slot(parts.actors, id)]);
            // A stopped actor that was uploaded anew has its row from that checkpoint.
            if place.wake != Wake::Now {
                self.log_place(parts, id, place);
            }
            parts.cx.counters.sleeps += 1;
        } else if slot.wake_if_asleep(parts.cx).is_some()
            && let Some(actor) = &slot.actor
            && !(actor.has_bare_image() && slot.image.is_new())
        {
            slot.chores.snapshot = true;
        }
    }
}
