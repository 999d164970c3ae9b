//! The table of the awake actors. Each has a `slot` and one `state`, and the indexes here follow from those.

mod agenda;
mod credit;
mod groups;
mod laggards;
mod memory;
mod retention;
mod slot;
mod spare;
mod state;
mod stopped;
mod table;
mod usage;

use std::collections::BTreeSet;

use decant_wire::Address;

use self::agenda::Agenda;
use self::credit::Credit;
pub(super) use self::credit::Pools;
pub(super) use self::groups::GroupSize;
use self::groups::GroupSizes;
pub(super) use self::laggards::Laggards;
pub(super) use self::retention::Retention;
pub(super) use self::slot::{Slot, SnapshotJob, Stay};
pub(super) use self::state::{Need, Obstacle, State};
pub(crate) use self::stopped::{Stopped, StoppedActors};
pub(super) use self::table::Skip;
use self::table::Table;
pub(super) use self::usage::Usage;
use super::commons::{Commons, Shares};
use super::shard::Shards;
use crate::actor::Actor;
use crate::api::errors::{DataError, Halt};
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::time::WallTime;

#[derive(Default)]
pub(super) struct Actors {
    by_id: Table,
    /// Those that have become ready since the scheduler last looked.
    newly_ready: Vec<ActorId>,
    blocked: BTreeSet<(Obstacle, ActorId)>,
    /// Why each halted or lost actor is so. A halted one may have left memory.
    stopped: StoppedActors,
    /// Those that have runtime state but no game state: they have ended, or no handler has run.
    tombstones: BTreeSet<ActorId>,
    pub(super) group_sizes: GroupSizes,
    pub(super) agenda: Agenda,
    credit: Credit,
    pub(super) memory: memory::Ledger,
    pub(super) retention: Retention,
    pub(super) shares: Shares,
    pub(super) spare: spare::Spare,
}

impl Actors {
    pub(super) fn sharing(commons: &Commons) -> Self {
        let (retention, shares) = (commons.retention.clone(), commons.shares.clone());
        Self { credit: Credit::sharing(commons), retention, shares, ..Self::default() }
    }

    pub(super) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(super) fn get(&self, id: ActorId) -> Option<&Slot> {
        self.by_id.get(&id)
    }

    pub(super) fn get_mut(&mut self, id: ActorId) -> Option<&mut Slot> {
        self.by_id.get_mut(&id)
    }

    pub(super) fn ids(&self, range: Range) -> impl Iterator<Item = ActorId> {
        self.by_id.ids(range)
    }

    pub(super) fn within(&self, range: Range) -> impl Iterator<Item = (ActorId, &Slot)> {
        self.ids(range).map(|id| (id, self.get(id).expect("it is listed")))
    }

    pub(super) fn blocked_by(&self, obstacle: Obstacle) -> impl Iterator<Item = ActorId> {
        self.blocked_in(obstacle, Range::ALL)
    }

    pub(super) fn blocked_in(
        &self,
        obstacle: Obstacle,
        range: Range,
    ) -> impl Iterator<Item = ActorId> {
        self.blocked.range((obstacle, range.first)..=(obstacle, range.last)).map(|(_, id)| *id)
    }

    pub(super) fn stopped(&self, id: ActorId) -> Option<&Stopped> {
        self.stopped.get(&id)
    }

    pub(super) fn all_stopped(&self) -> StoppedActors {
        self.stopped.clone()
    }

    pub(super) fn stopped_in(&self, range: Range) -> impl Iterator<Item = (ActorId, &Stopped)> {
        self.stopped.range(range.ids()).map(|(id, it)| (*id, it))
    }

    pub(super) fn forget_stopped(&mut self, range: Range) {
        for id in Vec::from_iter(self.stopped_in(range).map(|(id, _)| id)) {
            self.stopped.remove_mut(&id);
        }
    }

    pub(super) fn tombstones(&self) -> &BTreeSet<ActorId> {
        &self.tombstones
    }

    /// Whether the actor is known to have ended or never to have started, awake or asleep.
    pub(super) fn is_tombstone(&self, id: ActorId) -> bool {
        self.tombstones.contains(&id) || self.agenda.sleeping_tombstones(Range::only(id)) > 0
    }

    /// Notes whether an actor with a slot lives, or that only a visit can tell.
    pub(super) fn note_life(&mut self, id: ActorId, lives: Option<bool>) {
        let Some(slot) = self.by_id.get_mut(&id).filter(|it| it.lives() != lives) else { return };
        let before = slot.existence();
        slot.is_unread = lives.is_none();
        match (slot.is_tombstone, lives) {
            (true, Some(true)) => _ = self.tombstones.remove(&id),
            (false, Some(false)) => _ = self.tombstones.insert(id),
            _ => {}
        }
        slot.is_tombstone = lives.map_or(slot.is_tombstone, |it| !it);
        self.group_sizes.note_change(id, before, slot.existence());
    }

    /// For how many sweeps a tombstone has slept to forget. Only its first visit hears of that.
    pub(super) fn take_sweeps_slept(&mut self, id: ActorId) -> u32 {
        let since = self.by_id.get_mut(&id).and_then(|slot| slot.slept_since.take());
        since.map_or(0, |it| self.agenda.sweeps_since(it))
    }

    pub(super) fn insert(&mut self, id: ActorId, mut slot: Slot) {
        if let State::Blocked(obstacle) = slot.state {
            self.blocked.insert((obstacle, id));
        }
        self.memory.count(&mut slot);
        slot.slept_since = self.agenda.note_slot(id);
        self.tombstones.extend(slot.is_tombstone.then_some(id));
        self.by_id.insert(id, Box::new(slot));
    }

    pub(super) fn remove(&mut self, id: ActorId) -> Box<Slot> {
        self.enter(id, State::Idle);
        let mut slot = self.by_id.remove(&id).expect("it has just become idle");
        self.tombstones.remove(&id);
        self.agenda.note(id, &mut slot.alarm, None);
        self.credit.close(&mut slot.account);
        self.memory.close(&mut slot);
        self.retention.forget(id);
        slot
    }

    pub(super) fn shrink(&mut self) {
        self.by_id.shrink();
    }

    /// Every change of state goes through here.
    pub(super) fn enter(&mut self, id: ActorId, state: State) -> &mut Slot {
        let slot = self.by_id.get_mut(&id).expect("only an actor that is awake has a state");
        let before = slot.existence();
        if let State::Blocked(obstacle) = std::mem::replace(&mut slot.state, state) {
            self.blocked.remove(&(obstacle, id));
            self.memory.unborn -= usize::from(matches!(obstacle, Obstacle::Birth(_)));
        }
        self.group_sizes.note_change(id, before, slot.existence());
        slot.is_gathered = false;
        match state {
            State::Ready => self.newly_ready.push(id),
            State::Blocked(obstacle) => {
                self.blocked.insert((obstacle, id));
                self.memory.unborn += usize::from(matches!(obstacle, Obstacle::Birth(_)));
            }
            _ => {}
        }
        slot
    }

    /// Has the actor visited when its turn comes, unless that is arranged already or can't be.
    pub(super) fn make_ready(&mut self, id: ActorId) {
        let Some(slot) = self.get_mut(id) else { return };
        if slot.is_asleep() {
            slot.stay = Stay::New;
        }
        if slot.state.heeds_work() {
            self.enter(id, State::Ready);
        } else if slot.is_gathered {
            // Its new work may not wait.
            self.newly_ready.push(id);
        }
    }

    /// Has the actor go before background work, even if it is queued as such already.
    fn make_urgent(&mut self, id: ActorId) {
        let Some(slot) = self.by_id.get_mut(&id) else { return };
        if !std::mem::replace(&mut slot.is_urgent, true) && slot.state == State::Ready {
            self.newly_ready.push(id);
        }
    }

    pub(super) fn ask_to_catch_up(&mut self, id: ActorId) {
        self.get_mut(id).into_iter().for_each(|slot| slot.chores.catch_up = true);
        self.make_urgent(id);
        self.make_ready(id);
    }

    /// Has the scheduler look again at those in `range` that `obstacle` held. Returns whether it held any.
    pub(super) fn unblock(&mut self, obstacle: Obstacle, range: Range) -> bool {
        if self.blocked.is_empty() {
            return false;
        }
        let mut held: Vec<_> = self.blocked_in(obstacle, range).collect();
        if obstacle == Obstacle::Outflow {
            // It may be back after a few visits, so those that have waited longest go first.
            held.sort_by_cached_key(|id| self.by_id.get(id).map(|slot| slot.last_batch));
        }
        held.iter().for_each(|id| self.make_ready(*id));
        !held.is_empty()
    }

    /// Calls `queue` for each actor that has become ready since the last call.
    pub(super) fn take_ready(&mut self, mut queue: impl FnMut(ActorId, &mut Slot)) {
        for id in self.newly_ready.drain(..) {
            let ready = self.by_id.get_mut(&id).filter(|slot| slot.state == State::Ready);
            ready.into_iter().for_each(|slot| queue(id, slot));
        }
    }

    /// Puts the actor's next timer on the agenda, and has it visited if it has more to do.
    pub(super) fn look_ahead(&mut self, shards: &Shards, id: ActorId) {
        let Some(slot) = self.by_id.get_mut(&id) else { return };
        let runs = shards.runs(id);
        if let Some(actor) = slot.actor.as_ref().filter(|_| runs) {
            self.agenda.forget_sleep(id);
            self.agenda.note(id, &mut slot.alarm, actor.alarm());
        }
        let follows = !slot.followed.is_empty() || slot.actor.is_none();
        if slot.has_work() && (runs || follows || slot.chores.catch_up) {
            self.make_ready(id);
        }
    }

    /// The next actor whose alarm has rung.
    pub(super) fn pop_alarm(&mut self, now: WallTime, with_sleepers: bool) -> Option<ActorId> {
        let (due, id) = self.agenda.pop_due(now, with_sleepers)?;
        if let Some(slot) = self.get_mut(id) {
            slot.alarm.take_if(|rings| *rings == due);
        }
        Some(id)
    }

    /// Takes the actor back from a visit. Only its owner warns of what has happened to it.
    pub(super) fn take_back(
        &mut self,
        cx: &mut Context,
        id: ActorId,
        mut actor: Box<Actor>,
        is_owner: bool,
    ) {
        cx.clock.witness(actor.time());
        let slot = self.by_id.get_mut(&id).expect("it is awake");
        // One that has taken the place of a lost actor may have learnt its address.
        slot.address.take_if(|it| slot.is_tombstone && it != actor.address());
        slot.is_loaded = actor.is_loaded();
        let lives = slot.followed.is_empty().then_some(!actor.is_tombstone());
        if slot.lives() != lives {
            self.note_life(id, lives);
        }
        if self.agenda.note_parked(id, actor.parked()) && is_owner {
            actor.warning_of_parked().into_iter().for_each(|it| cx.warn(it));
        }
        match actor.halt() {
            None => _ = self.stopped.remove_mut(&id),
            Some(why) if self.stopped(id).is_some_and(|known| known.why == *why) => {}
            Some(why) => {
                let address = Some(actor.address().clone());
                let stopped = Stopped { address, why: why.clone() };
                if is_owner {
                    cx.warn(stopped.warning(id));
                }
                self.stopped.insert_mut(id, stopped);
            }
        }
        if actor.halt().is_some() {
            // It takes no confirmations, so its players would wait for ever.
            self.retention.forget(id);
        }
        let state = actor.halt().map_or(State::Idle, |_| State::Blocked(Obstacle::Halted));
        let slot = self.enter(id, state);
        slot.address.get_or_insert_with(|| actor.address().clone());
        actor.copy_unsaved(&mut slot.unsaved);
        slot.holds_ended_state = actor.holds_ended_state() && actor.has_all_its_turns();
        slot.actor = Some(actor);
        self.credit.count(cx, self.by_id.get_mut(&id).expect("it is awake"));
    }

    /// Stops an actor whose image is missing or unreadable. It is never started empty.
    pub(super) fn lose(&mut self, cx: &mut Context, id: ActorId, why: DataError) {
        let address = self.enter(id, State::Blocked(Obstacle::Lost)).address.clone();
        self.waive(id);
        self.credit.suspend(&mut self.by_id.get_mut(&id).expect("it is awake").account);
        self.retention.forget(id);
        let stopped = Stopped { address, why: why.into() };
        if self.stopped(id).is_none() {
            cx.warn(stopped.warning(id));
        }
        self.stopped.insert_mut(id, stopped);
    }

    /// A lost actor's address may be known only from its mail.
    pub(super) fn name_lost(&mut self, id: ActorId, address: &Address) {
        if let Some((slot, stopped)) = self.by_id.get_mut(&id).zip(self.stopped.get_mut(&id)) {
            (slot.address, stopped.address) = (Some(address.clone()), Some(address.clone()));
        }
    }

    /// Notes that the actor's image is in memory now.
    pub(super) fn note_loaded(&mut self, id: ActorId) -> &mut Slot {
        if self.stopped(id).is_some_and(|it| matches!(it.why, Halt::Unreadable(_))) {
            self.stopped.remove_mut(&id);
        }
        self.enter(id, State::Idle);
        self.weigh(id).expect("it is awake")
    }
}

/// Frees actors that have left this node's memory.
#[allow(clippy::vec_box, reason = "that is how they are kept")]
pub(super) fn discard_slots(cx: &mut Context, slots: Vec<Box<Slot>>) {
    cx.discard_with(move |worker| {
        slots.into_iter().filter_map(|slot| slot.actor).for_each(|mut actor| actor.free(worker));
    });
}
