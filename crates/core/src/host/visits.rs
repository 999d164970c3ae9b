//! Sending actors to the workers, and taking in what they did there.

use std::time::Duration;

use super::scheduler::{Running, expected_cost};
use super::slot::{Slot, Status, Stay, Twin};
use super::writes::Then;
use super::{Gate, Host, Stopped};
use crate::actor::{Chores, Replay, Report, Visit};
use crate::api::tuning::turns::{
    FEW_ENTRY_BYTES, LARGE_BYTES, LONG_SLICE, SLICE, SLOW_TURN, SLOW_VISITS_TO_STOP, START_WITHIN,
    VISITS_TO_FALL_BEHIND,
};
use crate::api::work::{Hung, JobId, Lane};
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::jobs::JobResult;
use crate::log::Log;

impl Host {
    /// Has the actor visited when its turn comes, unless that is arranged already.
    pub(super) fn make_ready(&mut self, id: ActorId) {
        let Some(slot) = self.slots.get_mut(id) else { return };
        slot.sleeps_until = None;
        if slot.status == Status::Idle && slot.image.is_loaded() {
            slot.status = Status::Ready;
            match self.arriving.of(id) {
                Some(_) => self.scheduler.push_arriving(lane_for(slot), id),
                None => self.scheduler.push(lane_for(slot), id, &slot.usage),
            }
        }
    }

    /// Hands out as many visits as the workers have room for.
    pub(super) fn dispatch(&mut self, cx: &mut Context, log: &Log) {
        let may_run = log.has_lease(cx) && !log.is_over_its_limit(cx);
        if may_run {
            std::mem::take(&mut self.paused).into_iter().for_each(|id| self.make_ready(id));
        }
        let is_overcrowded = self.is_overcrowded(cx);
        for lane in Lane::ALL {
            while log.has_room()
                && let Some((id, start)) = self.scheduler.pop(lane, cx.config.workers)
            {
                let Some(slot) = self.slots.get_mut(id).filter(|it| it.status == Status::Ready)
                else {
                    continue;
                };
                (slot.status, slot.usage.virtual_ends[lane as usize]) = (Status::Idle, start);
                let gate = self.shards.get(id).map(|shard| shard.gate());
                // An export is no turn, so a move gets it even while the log lets none start.
                let only_exports = slot.chores.export && !may_run;
                let is_stopped = gate.is_some_and(|gate| only_exports || stops(gate, slot, lane));
                if slot.chores.export && lane != lane_for(slot) {
                    // It was queued before it had that to do.
                    self.make_ready(id);
                } else if is_stopped && !slot.chores.export {
                    continue;
                } else if gate.is_some() && !is_stopped && !may_run {
                    self.paused.insert(id);
                } else if is_overcrowded && slot.is_new() && self.shards.is_at_home(id) {
                    self.crowding.held_back.insert(id);
                } else {
                    self.visit(cx, log, id, lane, is_stopped);
                }
            }
        }
    }

    fn visit(&mut self, cx: &mut Context, log: &Log, id: ActorId, lane: Lane, is_stopped: bool) {
        let slot = self.slots.get_mut(id).expect("the actor was ready");
        let deadline = log.lease_until().min(cx.after(START_WITHIN));
        let running = self.shards.get(id).filter(|_| !is_stopped);
        let lease = running.map(|shard| (shard.record().generation, deadline));
        let (actor, followed) = (slot.actor.take(), std::mem::take(&mut slot.followed));
        let mut visit = Visit {
            setup: self.setup.clone(),
            now: cx.now,
            seed: cx.random.u64(..),
            clock: self.agenda.clock_of_sleeper(id),
            image: None,
            slice: if lane == Lane::Quick { SLICE } else { LONG_SLICE },
            replay: Replay::OwnVersion,
            mail: Vec::new(),
            chores: Chores::default(),
            mirror: None,
            head_start: None,
            remedy: None,
            actor,
            followed,
            lease,
        };
        let is_asked_to_export = std::mem::take(&mut slot.chores.export);
        let mut rebuilds = is_asked_to_export;
        if let Some(arrival) = self.arriving.of(id) {
            if arrival.exported.includes(id) {
                visit.replay = Replay::Nothing;
            }
            // Loading the state now proves that this version can read it, and keeps the load from
            // delaying a large actor's first turn.
            visit.chores.load = arrival.checks_states || slot.image.bytes() > LARGE_BYTES / 16;
            arrival.note_visit(id);
        } else if lease.is_some() {
            if let Some(actor) = &visit.actor {
                slot.mail.set_aside(cx.config.tuning.credit.mailbox_bytes / 2, actor);
            }
            (visit.mail, visit.chores) = (slot.mail.take(), std::mem::take(&mut slot.chores));
            visit.remedy = slot.remedy;
            rebuilds |=
                visit.remedy.is_some() || visit.actor.as_ref().is_some_and(|it| it.needs_replay());
        }
        let is_dear = slot.is_dear_to_save();
        if let Some(export) = &mut slot.export {
            (visit.mirror, export.was_visited) = (export.mirror.clone(), true);
            visit.chores.export = is_asked_to_export || !is_dear;
            visit.head_start = export.head_start.take_if(|_| visit.chores.export);
            rebuilds |= visit.chores.export && visit.mirror.is_none();
        }
        if rebuilds || visit.actor.is_none() {
            visit.image = slot.image.contents();
        }
        slot.status = Status::Visited;
        let expected = expected_cost(lane, &slot.usage);
        let job = cx.spawn_expecting(lane, expected, move |worker| {
            JobResult::Visit(Box::new(visit.run(worker)))
        });
        let (since, runs_turns) = (cx.now.instant, lease.is_some());
        self.scheduler.begin(job, Running { actor: id, lane, since, runs_turns, expected });
    }

    pub(crate) fn take_report(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        job: JobId,
        mut report: Box<Report>,
    ) {
        let Some(running) = self.scheduler.end(job) else { return cx.discard(report) };
        let (id, slot) = (running.actor, self.slots.get_mut(running.actor).expect("it is visited"));
        cx.meter.mail += u64::from(report.turns);
        cx.meter.turn_cpu += report.cpu_time;
        let usage = &mut slot.usage;
        usage.last_visit = report.took;
        usage.virtual_ends[running.lane as usize] += report.took;
        usage.slowness = report.longest_turn.max(usage.slowness / 2);
        let is_closing = self.shards.is_closing(id);
        if report.longest_turn > SLOW_TURN || (is_closing && running.lane != Lane::Quick) {
            usage.slow_visits += 1;
        } else if report.handlers > 0 && !is_closing {
            usage.slow_visits = 0;
        }
        let is_behind = report.actor.as_ref().is_some_and(|actor| actor.waiting() > 0);
        usage.visits_behind = if is_behind { usage.visits_behind + 1 } else { 0 };
        usage.restore_time += report.restore_time;
        usage.unstored_time += report.restore_time;
        usage.time_this_sweep += report.took;
        usage.turns_this_sweep += report.handlers;
        self.checkpoints.note_unstored(usage.unstored_time);
        cx.counters.turns += u64::from(report.turns);
        if report.handlers > 0 {
            usage.idle_sweeps = 0;
        }
        if report.rested_for.is_some_and(|time| time < cx.config.sleep_after) {
            slot.stay = Stay::Regular;
        } else if report.handlers > 0 && slot.stay == Stay::CrowdedOut {
            slot.stay = Stay::New;
        }
        let entries = std::mem::take(&mut report.entries);
        self.write_entries(cx, log, id, entries, Then::Report(report));
    }

    /// Finishes a visit, once its entries are in the log.
    pub(super) fn finish_visit(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        id: ActorId,
        mut report: Box<Report>,
    ) {
        let slot = self.slots.get_mut(id).expect("it is visited");
        if let Some(why) = report.unreadable.take() {
            return self.lose(cx, log, id, why);
        }
        let actor = report.actor.take().expect("only an unreadable actor stays away");
        slot.address.get_or_insert_with(|| actor.address().clone());
        (slot.usage.save_time, slot.is_logged) = (actor.save_time(), actor.is_logged());
        slot.has_past_life = actor.has_past_life() && actor.halt().is_none();
        slot.usage.quickest_save =
            Some(slot.usage.quickest_save.unwrap_or(Duration::MAX).min(actor.save_time()));
        self.scheduler.postponed.extend(actor.has_postponed().then_some(id));
        (slot.actor, slot.status) = (Some(actor), Status::Idle);
        if report.was_treated {
            // The turns that halted it must not be replayed again by whoever restores it next.
            (slot.remedy, slot.chores.snapshot) = (None, true);
        }
        if !report.refusals.is_empty() {
            // A node that has lost the shard doesn't know of newer sessions. So the refusal waits
            // for a commit, which proves that this node still owns it.
            slot.last_batch = log.next_batch();
            report.outputs.append(&mut report.refusals);
        }
        if let Some(shard) = self.shards.of(id) {
            log.hold(cx, slot.last_batch.max(shard.hold()), &mut report.outputs);
            if let Some(export) = slot.export.as_mut().filter(|it| it.was_visited) {
                export.mirror = report.mirror.take();
                if let Some(copier) = shard.copier_mut().filter(|_| !report.exported.is_empty()) {
                    copier.follow(id, &report.exported);
                    cx.counters.exports += 1;
                }
            }
        }

        if self.shards.is_at_home(id) {
            self.take_snapshot(cx, id, report.snapshot.take(), report.runtime.take());
        } else if let Some(actor) = self.slots.get_mut(id).and_then(|slot| slot.actor.as_mut())
            && report.covered_turns
        {
            actor.disown_snapshot();
        }
        self.arriving.of(id).into_iter().for_each(|arrival| arrival.note_followed(id));
        self.note_condition(cx, id);
        self.hoards.review(cx, &mut self.slots, id);
        self.catch_up_on_letters(cx, log, id);
        self.look_ahead(cx, id);
        self.note_if_idle(cx, log, id);
    }

    /// Puts the actor's next timer on the agenda, and has it visited if it has more to do.
    pub(super) fn look_ahead(&mut self, cx: &Context, id: ActorId) {
        let Some(slot) = self.slots.get_mut(id) else { return };
        let runs = self.shards.runs(id);
        if let Some(actor) = slot.actor.as_ref().filter(|_| runs) {
            self.agenda.forget_sleep(id);
            self.agenda.note(id, &mut slot.alarm, actor.alarm(cx.now));
        }
        let follows = !slot.followed.is_empty() || slot.actor.is_none();
        if slot.has_work() && (runs || follows || slot.chores.export) {
            self.make_ready(id);
        }
    }

    /// Keeps the lists of stopped actors, ended ones and parked inputs in step with this one.
    fn note_condition(&mut self, cx: &mut Context, id: ActorId) {
        let Some(actor) = self.slots.get(id).and_then(|slot| slot.actor.as_ref()) else { return };
        if actor.is_tombstone() {
            self.tombstones.insert(id);
        } else {
            self.tombstones.remove(&id);
        }
        if self.agenda.note_parked(id, actor.parked()) && self.shards.get(id).is_some() {
            actor.warning_of_parked().into_iter().for_each(|it| cx.warn(it));
        }
        let Some(halt) = actor.halt() else { return drop(self.stopped.remove(&id)) };
        if self.stopped.get(&id).is_none_or(|known| known.why != *halt) {
            let stopped = Stopped { address: Some(actor.address().clone()), why: halt.clone() };
            if self.shards.get(id).is_some() {
                cx.warn(stopped.warning(id));
            }
            self.stopped.insert(id, stopped);
        }
    }

    /// Has some actors try their postponed messages again. Starting anywhere gives each the same chance.
    pub(super) fn resume_postponed(&mut self, cx: &mut Context) {
        let postponed = &self.scheduler.postponed;
        if postponed.is_empty() {
            return;
        }
        let start = ActorId(cx.random.u128(..));
        let in_turn = postponed.range(start..).chain(postponed.range(..start));
        for id in in_turn.take(cx.config.tuning.turns.resumed_per_tick).copied().collect::<Vec<_>>()
        {
            self.scheduler.postponed.remove(&id);
            self.slots.get_mut(id).into_iter().for_each(|slot| slot.chores.resume_postponed = true);
            self.look_ahead(cx, id);
        }
    }

    pub(crate) fn handle_overdue(&mut self, job: JobId) {
        self.scheduler.release(job);
    }

    /// Gives up a job whose thread hangs. The actor is restored from its image.
    pub(crate) fn handle_hung(&mut self, cx: &mut Context, hung: &Hung) {
        let id = self.setup.key.id_of(&hung.actor);
        if let Some(slot) = self.slots.get_mut(id).filter(|it| it.twin == Twin::Saving(hung.id)) {
            slot.twin = Twin::Failed;
        }
        self.give_up(cx, hung.id);
    }

    /// Discards the result of a visit, if it ever has one.
    pub(super) fn give_up(&mut self, cx: &Context, job: JobId) {
        let Some(running) = self.scheduler.end(job) else { return };
        let Some(slot) = self.slots.get_mut(running.actor) else { return };
        (slot.status, slot.chores.resend, slot.chores.reattach) = (Status::Idle, true, true);
        // If a move let it begin another turn, it would have to give that one up too, for ever.
        slot.usage.slow_visits = SLOW_VISITS_TO_STOP;
        slot.chores.export |= slot.owes_export();
        self.look_ahead(cx, running.actor);
    }

    /// Gives up these visits in `range`.
    pub(super) fn give_up_in(
        &mut self,
        cx: &Context,
        range: Range,
        which: impl Fn(&Running) -> bool,
    ) {
        let old = self.scheduler.running_in(range).filter(|(_, it)| which(it));
        for job in old.map(|(job, _)| job).collect::<Vec<_>>() {
            self.give_up(cx, job);
        }
    }
}

/// Whether a move keeps the actor from running turns.
fn stops(gate: &Gate, slot: &Slot, lane: Lane) -> bool {
    match gate {
        Gate::Open => false,
        Gate::Closing => {
            lane == Lane::Bulk
                || slot.is_slow_to_export()
                || slot.usage.visits_behind >= VISITS_TO_FALL_BEHIND
                || slot.usage.slow_visits >= SLOW_VISITS_TO_STOP
        }
        Gate::Fenced { .. } | Gate::Handed => true,
    }
}

fn lane_for(slot: &Slot) -> Lane {
    let actor = slot.actor.as_deref();
    let Chores { snapshot, export, .. } = slot.chores;
    let restores = slot.remedy.is_some() || actor.is_none_or(|it| it.needs_replay());
    let saves = export || (snapshot && actor.is_some_and(|it| it.is_ahead()));
    let loads = restores || actor.is_some_and(|it| !it.is_loaded());

    if (loads && slot.image.bytes() > LARGE_BYTES) || (saves && slot.is_dear_to_save()) {
        Lane::Bulk
    } else if slot.usage.slowness > SLOW_TURN
        || slot.usage.visits_behind >= VISITS_TO_FALL_BEHIND
        || (restores && slot.image.entry_bytes() > FEW_ENTRY_BYTES)
        || (!slot.followed.is_empty() && slot.usage.last_visit > SLICE)
    {
        Lane::Slow
    } else {
        Lane::Quick
    }
}
