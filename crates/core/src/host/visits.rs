//! Sending actors to the workers, and taking in what they did there.

use decant_wire::Address;
use decant_wire::typed::Message as _;

use super::actors::{GroupSize, Obstacle, SnapshotJob, State};
use super::moves::Moves;
use super::results::Part;
use super::scheduler::{Class, Running};
use super::shard::Gate;
use super::{Host, Journal};
use crate::actor::{Chores, Interim, Report, Terms, Visit, only_name_holders};
use crate::api::access::Refused;
use crate::api::errors::Halt;
use crate::api::operator::Notice;
use crate::api::tags::Find;
use crate::api::tuning::credit::HELD_DELIVERIES;
use crate::api::tuning::snapshots::WAKE_EARLY;
use crate::api::tuning::turns::{LARGE_BYTES, START_WITHIN};
use crate::api::warning::Warning;
use crate::api::work::{Caller, JobId, Lane};
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::mail::Outgoing;
use crate::time::Instant;

/// Whether the node may run turns.
pub(super) fn may_run(cx: &Context, log: &Journal) -> bool {
    log.has_lease(cx) && !log.is_over_its_limit() && cx.clock.is_set()
}

impl Host {
    /// Hands out as many visits as the workers have room for.
    pub(super) fn dispatch(&mut self, cx: &mut Context, log: &Journal) {
        let may_run = may_run(cx, log);
        if may_run {
            self.actors.unblock(Obstacle::Log, Range::ALL);
        }
        let room = self.actors.shares.deliveries.of(HELD_DELIVERIES as u64);
        if self.outflow.release(|it| log.has_committed(it), room as usize) {
            self.actors.unblock(Obstacle::Outflow, Range::ALL);
        }
        self.unblock_groups();
        let is_arriving = |id| self.moves.arrival(id).is_some();
        self.scheduler.queue_ready(cx, (&mut self.actors, &self.shards), is_arriving);
        for lane in Lane::ALL {
            while log.has_room()
                && let Some((id, class)) = self.scheduler.next(cx, &self.actors, lane)
            {
                let group = self.size_of_group(id);
                // Catching up is no turn, so a move gets it even from an actor that can't run.
                let catches_up = || self.actors.get(id).is_some_and(|slot| slot.chores.catch_up);
                // Nor is reading its image, which the rest of its group may wait for.
                let is_unread = || self.actors.get(id).is_some_and(|slot| slot.is_unread);
                let waits_for_group = group.filter(|it| it.answers() == 0).map(|_| Obstacle::Group);
                match self.obstacle(cx, id, lane, may_run).or(waits_for_group) {
                    Some(Obstacle::Group) if is_unread() => {
                        self.visit(cx, log, (id, group), (lane, class), false)
                    }
                    Some(obstacle) if !catches_up() => {
                        if obstacle == Obstacle::Outflow {
                            self.outflow.note_shortage(cx);
                        }
                        self.actors.enter(id, State::Blocked(obstacle));
                    }
                    obstacle => self.visit(cx, log, (id, group), (lane, class), obstacle.is_none()),
                }
            }
        }
    }

    /// What keeps a ready actor from running turns. One that is arriving only follows its source,
    /// which nothing hinders.
    fn obstacle(&self, cx: &Context, id: ActorId, lane: Lane, may_run: bool) -> Option<Obstacle> {
        let (shard, slot) = (self.shards.get(id)?, self.actors.get(id)?);
        if Moves::stops(shard, slot, lane) {
            Some(Obstacle::Move)
        } else if !may_run {
            Some(Obstacle::Log)
        } else if slot.is_new()
            && !self.storage.has_room(cx, &self.actors, slot.need())
            && self.shards.is_at_home(id)
        {
            Some(Obstacle::Birth(slot.need()))
        } else if self.outflow.holds_up(&slot.audience) && !self.shards.is_closing(id) {
            Some(Obstacle::Outflow)
        } else {
            None
        }
    }

    fn visit(
        &mut self,
        cx: &mut Context,
        log: &Journal,
        (id, group): (ActorId, Option<GroupSize>),
        (lane, class): (Lane, Class),
        runs_turns: bool,
    ) {
        let deadline = log.lease_until().min(cx.after(START_WITHIN));
        let shard = self.shards.get(id).filter(|_| runs_turns);
        let room_for_letters = self.actors.room_for_letters(cx);
        let room_to_linger = self.actors.room_to_linger(cx);
        let may_answer_upto = self.actors.retention.may_answer_upto(&cx.config);
        let is_node_full = self.actors.get(id).is_some_and(|it| it.lives() != Some(true))
            && !self.storage.lasting(&self.actors).has_room_for_rows(&cx.config);
        let sweeps_slept = self.actors.take_sweeps_slept(id);
        let report = self.actors.spare.report();
        let slot = self.actors.enter(id, State::Visited);
        slot.audience = Default::default();
        slot.usage.senders = slot.waiting_senders();
        slot.chores.snapshot |= shard.is_some() && slot.gains_by_a_snapshot();
        let mut visit = Box::new(Visit {
            setup: Some(self.setup.clone()),
            now: cx.now,
            sweeps_slept: if slot.actor.is_none() { sweeps_slept } else { 0 },
            time: cx.clock.time(),
            seed: cx.random.u64(..),
            unsaved: slot.unsaved.as_ref().filter(|_| slot.actor.is_none()).cloned(),
            may_run_ahead: shard.is_some_and(|shard| matches!(shard.gate(), Gate::Open))
                && !self.saves_all,
            fallback_bytes: cx.config.burst_bytes(),
            actor: slot.actor.take(),
            image: None,
            image_bytes: slot.image.bytes(),
            followed: std::mem::take(&mut slot.followed),
            may_draft: slot.snapshot_job != SnapshotJob::Failed,
            mail: Vec::new(),
            terms: Terms {
                steady_time: cx.clock.steady_time(),
                version: cx.view.version(),
                was_taken_back: slot.was_taken_back,
                is_group_full: group.is_some_and(GroupSize::is_full),
                is_node_full,
                room_for_letters,
                room_to_linger,
                room_in_the_log: cx.config.burst_bytes().min(LARGE_BYTES) / 2,
                is_log_behind: std::mem::take(&mut slot.usage.has_waited_for_the_log),
                may_answer_upto,
                is_outflow_short: self.outflow.is_short(cx),
                players: self.rates.restrained.clone(),
            },
            lease: shard.map(|shard| (shard.record().generation, deadline)),
            slice: self.scheduler.slice(cx, &slot.usage, lane),
            // Lists leave a tombstone out until it is back, so nobody may learn sooner that it has started.
            interim_bytes: if slot.is_tombstone { 0 } else { self.scheduler.interim_bytes(lane) },
            inquiry: Default::default(),
            chores: Chores::default(),
            remedy: None,
            report,
        });
        if visit.lease.is_some() {
            (visit.mail, visit.chores) = (slot.mail.take(), std::mem::take(&mut slot.chores));
            visit.remedy = slot.remedy.clone();
            visit.chores.snapshot &=
                !matches!(slot.snapshot_job, SnapshotJob::Running(_)) || slot.holds_ended_state;
            // The last visit was discarded with its mail.
            if visit.chores.reattach {
                slot.note_dropped_mail(cx.now.instant);
            }
            visit.inquiry = self.newcomers.inquiry(id);
            visit.inquiry.awaits_holders |= !cx.is_past(slot.awaits_holders_until);
        } else {
            visit.chores.catch_up = std::mem::take(&mut slot.chores.catch_up);
        }
        self.moves.arrival_mut(id).into_iter().for_each(|it| it.equip(id, slot, &mut visit));
        self.shards.ask_for_summary(id, &mut visit.chores);
        if visit.needs_image() {
            visit.image = slot.image.contents();
        }
        slot.image.prefetch_end();
        self.scheduler.begin(cx, (id, &slot.usage), (lane, class), visit);
    }

    /// Logs the first turns of a visit that goes on, unless that was given up.
    pub(crate) fn take_interim(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        job: JobId,
        interim: Interim,
    ) {
        if let Some(id) = self.scheduler.actor_of(job) {
            self.log_part(cx, log, id, Part::Interim(interim));
        }
    }

    pub(super) fn write_interim(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        Interim { entries, outputs }: Interim,
    ) {
        self.write_at_once(log, id, entries);
        self.hold_early(cx, log, id, outputs);
    }

    /// Lets some of a visit's outputs leave once all that the actor has logged so far is committed.
    fn hold_early(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        mut outputs: Vec<Outgoing>,
    ) {
        let slot = self.actors.get_mut(id).expect("it is in a visit");
        slot.shown_after = slot.last_batch;
        if let Some(shard) = self.shards.get(id) {
            let batch = slot.shown_after.max(shard.hold());
            slot.audience.include(self.outflow.hold(batch, &outputs));
            shard.send(cx, log, batch, &mut outputs);
        }
    }

    pub(crate) fn take_report(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        job: JobId,
        mut report: Box<Report>,
    ) {
        let Some(running @ Running { actor: id, lane, .. }) = self.scheduler.end(job) else {
            return cx.discard_with(move |worker| {
                report.actor.iter_mut().for_each(|actor| actor.free(worker));
                drop(report);
            });
        };
        if let Some(why) = report.taken_back.take() {
            return self.take_back_unsaved(cx, id, why, report);
        }
        cx.counters.rewinds += u64::from(report.was_rewound);
        if report.doubts_a_holder {
            self.newcomers.add_actor(cx, id);
        }
        let sessions = &mut self.actors.get_mut(id).expect("it is visited").sessions;
        self.rates.charge(cx, sessions, &mut report);
        let behind = report.retained.as_mut().map(|it| std::mem::take(&mut it.holders_behind));
        let holds =
            self.actors.count_retained(&cx.config, &self.setup, &self.shards, (id, &mut report));
        let behind = behind.filter(|_| self.actors.retention.has_many_pushes(&cx.config));
        behind.into_iter().flatten().for_each(|holder| self.echoes.want(cx, holder));
        if self.add_holds(holds) {
            cx.notice(Notice::Refused(Refused::KeptBytes));
            self.actors.retention.alert_other_hosts();
        }
        cx.meter.turn_cpu += report.cpu_time;
        cx.counters.turns += u64::from(report.turns);
        let slot = self.actors.get_mut(id).expect("it is visited");
        if cx.commit_interval.lacks_a_core {
            // Any turn may then have waited for a core, and the slow lane takes only a few visits in each pass.
            report.longest_turn = report.longest_turn.min(report.cpu_time);
        }
        slot.usage.note_visit(&report, lane, self.shards.is_closing(id));
        let cut = std::mem::replace(&mut slot.waited_for_cut, Instant::NEVER);
        let is_late = report.turns > 0 && cx.is_past(cut);
        if report.turns > 0 {
            self.scheduler.note_turns(cx);
        }
        if is_late {
            log.hurry();
        }
        if slot.unsaved.is_some() {
            cx.note_real_time();
        }
        self.scheduler.charge(&mut slot.usage, running);
        self.storage.note_use(cx, slot, &report);
        if slot.is_incoming() && !awaits_its_timer(cx, &report) {
            self.actors.end_incoming(id);
        }
        if report.turns == 0 && !report.leaves_early && only_name_holders(&report.entries) {
            // What a client has missed in its move shows only earlier turns, and needn't wait for its new holder's entry.
            let missed = report.outputs.extract_if(.., |it| it.is_a_delivery()).collect();
            self.hold_early(cx, log, id, missed);
        }
        let earlier = log.early_letters.len();
        self.log_part(cx, log, id, Part::Report(report));
        log.early_letters.iter_mut().skip(earlier).for_each(|(_, it)| *it = is_late);
    }

    /// Finishes a visit, once its entries are in the log.
    pub(super) fn finish_visit(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        report: &mut Report,
    ) {
        if let Some(why) = report.unreadable.take() {
            return self.lose(cx, log, id, why);
        }
        let actor = report.actor.take().expect("only an unreadable actor stays away");
        if actor.has_postponed() || report.remedy_waits {
            self.scheduler.note_postponed(id);
        }
        if actor.has_unacked_letters() {
            self.storage.note_letters();
        }
        if actor.halt().is_some() {
            self.actors.get_mut(id).expect("it was visited").note_dropped_mail(cx.now.instant);
        }
        if actor.halt().is_some() {
            self.effects.give_up_on(id);
        }
        if self.shards.runs(id) {
            let waits_for = |effect| actor.waits_for(effect);
            self.finders.review(id, waits_for);
            self.effects.review((id, cx.now.instant), waits_for, &mut report.outputs);
        }

        self.actors.take_back(cx, id, actor, self.shards.get(id).is_some());
        let slot = self.actors.get_mut(id).expect("it was visited");
        slot.usage.note_time_behind(cx.now.instant.since(report.handed_out_at));
        slot.remedy_waits = report.remedy_waits;
        self.storage.take_label(cx, (id, slot), report.label.take());
        slot.is_urgent = report.has_clients || (slot.is_urgent && slot.has_work());
        if report.was_treated {
            let slot = self.actors.get_mut(id).expect("it was visited");
            // A snapshot erases the state that a reset has ended.
            (slot.remedy, slot.chores.snapshot) = (None, true);
            report.refusal.take().into_iter().for_each(|why| self.note_refusal(id, *why));
        }
        self.hold_outputs(cx, log, id, report);
        self.moves.arrival_mut(id).into_iter().for_each(|it| it.note_followed(id));
        self.serve_rounds(cx, id, report);
        self.storage.take_snapshot(parts!(self, cx, log), &self.setup, id, report);
        self.actors.call_back(cx, log, &self.shards, id);
        self.resends.catch_up(parts!(self, cx, log), id);
        self.actors.look_ahead(&self.shards, id);
        self.storage.note_if_idle(parts!(self, cx, log), id);
    }

    /// Has the log send a visit's outputs once it has committed what they depend on.
    fn hold_outputs(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        report: &mut Report,
    ) {
        let slot = self.actors.get_mut(id).expect("it was visited");
        report.outputs.retain(|output| {
            let Outgoing::Effect { address, effect, work, originator, .. } = output else {
                return true;
            };
            let caller = Caller::Other.set_off_by(originator.player());
            let is_held_back = self.setup.holds_back(address, &work.name, caller);
            slot.holds_back_effects |= is_held_back;
            // A visit asks for its unfinished effects before it runs the results in its mail.
            let is_done = slot.actor.as_ref().is_some_and(|actor| !actor.waits_for(*effect));
            let is_find = work.name == Find::NAME;
            if !is_held_back && !is_done && is_find {
                self.finders.line_up(cx.now.instant, slot.last_batch, output);
            }
            !is_held_back && !is_done && !is_find && self.effects.admits(cx, (id, *effect), output)
        });
        if !report.refusals.is_empty() {
            // A node that has lost the shard doesn't know of newer sessions. So the refusal waits
            // for a commit, which proves that this node still owns it.
            slot.last_batch = log.next_batch();
            report.outputs.append(&mut report.refusals);
        }
        if !report.leaves_early {
            slot.shown_after = slot.last_batch;
        }
        if let Some(shard) = self.shards.get(id) {
            let batch = slot.shown_after.max(shard.hold());
            slot.audience.include(self.outflow.hold(batch, &report.outputs));
            shard.send(cx, log, batch, &mut report.outputs);
            shard.send(cx, log, slot.last_batch, &mut report.acks);
        }
    }

    pub(crate) fn handle_overdue(&mut self, job: JobId) {
        self.scheduler.release(job);
    }

    /// Gives up a job whose thread hangs. The actor is restored from its image.
    pub(crate) fn handle_hung(&mut self, cx: &mut Context, job: JobId, actor: &Address) {
        let id = self.setup.key.id_of(actor);
        if let Some(slot) =
            self.actors.get_mut(id).filter(|it| it.snapshot_job == SnapshotJob::Running(job))
        {
            slot.snapshot_job = SnapshotJob::Failed;
        }
        self.take_summary(cx, (id, job), None);
        self.storage.labelling.give_up(job);
        self.give_up(job);
    }

    /// Has the actor's effects started anew once their quarantine is lifted.
    pub(crate) fn handle_hung_effect(&mut self, actor: &Address) {
        self.effects.give_up_on(self.setup.key.id_of(actor));
        if let Some(slot) = self.actors.get_mut(self.setup.key.id_of(actor)) {
            slot.holds_back_effects = true;
        }
    }

    /// Discards the result of a visit, if it ever has one.
    fn give_up(&mut self, job: JobId) {
        let Some(Running { actor: id, .. }) = self.scheduler.end(job) else { return };
        self.actors.get_mut(id).expect("it is visited").usage.note_given_up();
        self.restore(id);
    }

    /// Drops a real-time actor's unsaved turns, so that its next visit rewinds it.
    fn take_back_unsaved(&mut self, cx: &mut Context, id: ActorId, why: Halt, report: Box<Report>) {
        let slot = self.actors.get_mut(id).expect("it is visited");
        slot.was_taken_back = true;
        slot.address.iter().for_each(|actor| {
            cx.warn(Warning::TakenBack { actor: actor.clone(), why: why.clone() })
        });
        cx.discard((slot.unsaved.take(), report));
        self.restore(id);
    }

    /// Has an actor that didn't come back from its visit rebuilt, and its mail sent again.
    fn restore(&mut self, id: ActorId) {
        drop(self.results.cancel(Range::only(id)));
        self.effects.give_up_on(id);
        // Its interims are in its image.
        self.actors.weigh(id);
        self.actors.note_life(id, None);
        let slot = self.actors.enter(id, State::Ready);
        (slot.chores.resend, slot.chores.reattach) = (true, true);
        // The lost visit may have had that to do.
        slot.chores.catch_up |= slot.unsaved.is_some();
    }

    /// Gives up all visits in `range`.
    pub(super) fn give_up_in(&mut self, range: Range) {
        let jobs: Vec<_> = self.scheduler.running_in(range).map(|(job, _)| job).collect();
        jobs.into_iter().for_each(|job| self.give_up(job));
    }
}

/// Whether the actor was woken ahead of a timer that has yet to fire.
fn awaits_its_timer(cx: &Context, report: &Report) -> bool {
    let alarm = report.actor.as_ref().and_then(|actor| actor.alarm());
    report.handlers == 0 && alarm.is_some_and(|due| due <= cx.clock.time() + WAKE_EARLY)
}
