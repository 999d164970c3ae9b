//! One job of one actor. The actor goes to a worker with its mail and its chores, and comes back
//! with a [`Report`]. The worker touches nothing else, so actors need no locks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::interim::{Interim, Outlet};
use super::loud_timers::Delivered;
use super::run::Run;
use super::turn::Entry;
use crate::actor::clients::session_counts::{Attendees, Counted, SessionCounts};
use crate::actor::clients::sessions::Sessions;
use crate::actor::image::state::GameRunner;
use crate::actor::{
    Actor, Ageing, Draft, Hold, Inquiry, Labelled, LetterRoom, Retained, Setup, Shed, UnsavedTurns,
};
use crate::api::access::SubjectId;
use crate::api::actors::{OrderedRemedy, Remedy};
use crate::api::errors::{DataError, Halt};
use crate::api::tuning::log::{OUTPUTS_PER_RUNTIME_STATE, PIECE_BYTES};
use crate::api::tuning::turns::SMALL_BYTES;
use crate::api::work::Worker;
use crate::encoding::{Rope, encode_into};
use crate::ids::Generation;
use crate::mail::{Envelope, Mail, News, Outgoing};
use crate::object_layout::Snapshot;
use crate::time::{Instant, Now, WallTime};
use crate::version::Version;

pub(crate) struct Visit {
    /// Present until it runs.
    pub(crate) setup: Option<Arc<Setup>>,
    pub(crate) now: Now,
    /// The cluster's time.
    pub(crate) time: WallTime,
    pub(crate) seed: u64,
    /// By how many sweeps a tombstone that has just woken is to age.
    pub(crate) sweeps_slept: u32,
    pub(crate) actor: Option<Box<Actor>>,
    /// The snapshot and the entries since, if the actor or its state is to be rebuilt from them.
    pub(crate) image: Option<(Snapshot, Rope)>,
    /// The size of that image, whether or not the visit has it.
    pub(crate) image_bytes: usize,
    /// Entries from the source of a move.
    pub(crate) followed: Rope,
    /// What a real-time actor had yet to save when its last visit was given up.
    pub(crate) unsaved: Option<UnsavedTurns>,
    /// Whether a real-time actor may leave turns unsaved.
    pub(crate) may_run_ahead: bool,
    /// The largest state of which the host can log a fallback in time. An actor with a larger one leaves no turn
    /// unsaved, since a slow turn would put its save off.
    pub(crate) fallback_bytes: usize,
    /// Whether another thread may write a large snapshot.
    pub(crate) may_draft: bool,
    pub(crate) mail: Vec<Envelope>,
    pub(crate) terms: Terms,
    /// The generation at which turns may start, and until when.
    pub(crate) lease: Option<(Generation, Instant)>,
    /// How long it may go on starting turns.
    pub(crate) slice: Duration,
    /// How many bytes of entries its [interims](super::interim) may have in all.
    pub(crate) interim_bytes: usize,
    pub(crate) inquiry: Inquiry,
    pub(crate) chores: Chores,
    pub(crate) remedy: Option<Arc<OrderedRemedy>>,
    /// An empty report whose lists have room already.
    pub(crate) report: Option<Box<Report>>,
}

/// What the node allows a visit's turns.
#[derive(Default)]
pub(crate) struct Terms {
    /// See [`Turn::steady_time`](crate::api::game::Turn::steady_time).
    pub(crate) steady_time: WallTime,
    /// What the visit may write. The cluster may be further.
    pub(crate) version: Version,
    /// Whether a turn of its own has rewound it since it came to this node.
    pub(crate) was_taken_back: bool,
    /// Whether it may not start, if it is a member.
    pub(crate) is_group_full: bool,
    /// Whether it may not start, unless it is one of Decant's own.
    pub(crate) is_node_full: bool,
    pub(crate) room_for_letters: LetterRoom,
    /// How much it may have of players' timers and effects, and of parked inputs that can't go back.
    pub(crate) room_to_linger: usize,
    /// It starts no turn while it has this many bytes of entries that it has not handed in. The log takes
    /// all of those or none, and larger ones more slowly.
    pub(crate) room_in_the_log: usize,
    /// Whether the entries of its last visit had to wait for the log.
    pub(crate) is_log_behind: bool,
    /// Whether the node's actors have lately made more deliveries than it could send.
    pub(crate) is_outflow_short: bool,
    /// It starts no turn once the node's actors have [answered](crate::actor::Limits::answered) more than this.
    pub(crate) may_answer_upto: usize,
    pub(crate) players: Arc<Restrained>,
}

/// The players who have used too much of the node. It is aligned as [`Setup`] is.
#[derive(Default, Clone)]
#[repr(align(128))]
pub(crate) struct Restrained {
    /// The players whose messages are postponed, because the node has run too many of them.
    pub(crate) slowed: Vec<SubjectId>,
    /// Joins are refused for those who have too many.
    pub(crate) sessions: SessionCounts,
    /// The players who may start no timer or effect, because they have too many on the node.
    pub(crate) overspent: FxHashSet<SubjectId>,
}

/// What a visit does besides turns.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Chores {
    /// Send again the letters and effects, as a new owner must.
    pub(crate) resend: bool,
    /// Tell the gateways that their mail was lost.
    pub(crate) reattach: bool,
    /// Try the parked inputs again.
    pub(crate) retry: bool,
    /// Try the postponed messages again.
    pub(crate) resume_postponed: bool,
    /// Have gateways send again what has waited for a hold.
    pub(crate) call_back: bool,
    pub(crate) shed: Option<Shed>,
    /// Age sessions and streams.
    pub(crate) sweep: bool,
    /// For the sweep: whether the node's view is current and as new as the shard's arrival, and so lists each live
    /// holder that came with the image.
    pub(crate) knows_holders: bool,
    /// Only look for clients that are away or in doubt, as a sweep would.
    pub(crate) roll_call: bool,
    /// Free the instance if it is quick to load or has its snapshot now, and close the streams if nothing else keeps the
    /// actor awake.
    pub(crate) rest: bool,
    /// Load the state now, to see whether this version of the game can.
    pub(crate) load: bool,
    pub(crate) snapshot: bool,
    /// Have a real-time actor log all of its turns, even if no turn may run.
    pub(crate) catch_up: bool,
    /// Encode the runtime state, for a [summary](crate::actor::image::summary).
    pub(crate) summarize: bool,
}

#[derive(Default)]
pub(crate) struct Report {
    /// Absent if its image is unreadable, and then `unreadable` says why.
    pub(crate) actor: Option<Box<Actor>>,
    /// For the log. The outputs wait until these are committed.
    pub(crate) entries: Vec<u8>,
    pub(crate) outputs: Vec<Outgoing>,
    /// Whether they don't, because they only show clients what a real-time actor may take back.
    pub(crate) leaves_early: bool,
    /// The acknowledgements that such an actor has withheld, which do wait.
    pub(crate) acks: Vec<Outgoing>,
    /// Set if its unsaved turns are of no use any more. Then nothing else of this visit counts.
    pub(crate) taken_back: Option<Halt>,
    pub(crate) was_rewound: bool,
    pub(crate) has_clients: bool,
    /// Whether a client may have gone to another node, so that all must be asked before it counts as away.
    pub(crate) doubts_a_holder: bool,
    pub(in crate::actor) wrote_letter: bool,
    /// Whether a client is out of credit, and so can't wait for the next save.
    pub(in crate::actor) is_ack_awaited: bool,
    /// Refusals also wait for a commit, which proves that the node still owns the actor.
    pub(crate) refusals: Vec<Outgoing>,
    /// The actor after `entries`.
    pub(crate) snapshot: Option<Snapshot>,
    /// The same if its state is large: the runtime state, and the game's state as yet to be written.
    pub(crate) draft: Option<(Bytes, Draft)>,
    /// The runtime state after `entries`, if that was wanted for a summary.
    pub(crate) runtime: Option<Bytes>,
    /// The actor's label after `entries`, if that may be new.
    pub(crate) label: Option<Labelled>,
    pub(crate) unreadable: Option<DataError>,
    /// Whether the visit had a remedy to apply.
    pub(crate) was_treated: bool,
    /// Whether the remedy is left to a later visit, since its turn wasn't admitted yet.
    pub(crate) remedy_waits: bool,
    /// Why the remedy has changed nothing.
    pub(crate) refusal: Option<Box<crate::api::operator::Refusal>>,
    pub(crate) turns: u32,
    pub(crate) handlers: u32,
    /// How many deliveries their pushes and broadcasts come to.
    pub(in crate::actor) deliveries: usize,
    /// Whose messages and joins ran, and what those in a row came to.
    pub(crate) players: Vec<(SubjectId, Used)>,
    pub(crate) by_timers: Delivered,
    /// What it retains for its clients, if it has measured that.
    pub(crate) retained: Option<Retained>,
    pub(crate) answered: usize,
    /// The holds for which it has turned messages away.
    pub(crate) held_by: Vec<Hold>,
    /// The sessions that its joins may have opened.
    pub(crate) joining: Counted,
    /// The players of all open sessions, if those may have changed.
    pub(crate) attendees: Option<Attendees>,
    /// How many joins were refused because their players have too many sessions.
    pub(crate) refused_joins: u32,
    /// If a handler ran on an actor that was idle, the time since its turn before.
    pub(crate) rested_for: Option<Duration>,
    pub(crate) handed_out_at: Instant,
    pub(crate) took: Duration,
    pub(crate) cpu_time: Duration,
    pub(crate) longest_turn: Duration,
    pub(crate) longest_wait: Duration,
    /// What all visits share goes back to the event loop, so that no other core writes to its counts.
    pub(in crate::actor) lent: Option<(Arc<Setup>, Arc<Restrained>)>,
    /// The list that the mail came in, for later mail.
    pub(crate) spent_mail: Vec<Envelope>,
}

/// What turns cost their player.
#[derive(Clone, Copy, Default)]
pub(crate) struct Used {
    pub(crate) messages: u64,
    pub(crate) bytes: u64,
    pub(crate) answer_bytes: u64,
}

impl Visit {
    /// Whether the actor or its state is to be rebuilt from the image.
    pub(crate) fn needs_image(&self) -> bool {
        let Some(actor) = &self.actor else { return true };
        self.resumes()
            || (actor.needs_image() && (self.lease.is_some() || self.chores.load))
            || (actor.state.is_only_in_image() && self.chores.snapshot)
    }

    pub(crate) fn run(
        mut self: Box<Self>,
        worker: &mut dyn Worker,
        send: Option<&mut dyn FnMut(Interim)>,
    ) -> Box<Report> {
        let setup = self.setup.take().expect("a visit runs once");
        let (began, cpu_time) = (worker.now(), worker.cpu_time());
        // A visit that is given up leaves its remedy and the host's copy of unsaved turns to the next, which
        // would apply them twice.
        let runs_ahead =
            self.unsaved.is_some() || self.actor.as_ref().is_some_and(|it| it.unsaved.is_some());
        let send = send.filter(|_| self.remedy.is_none() && !runs_ahead);
        let outlet = send.map(|send| Outlet { send, room: self.interim_bytes, last_sent: began });
        let runner = &mut GameRunner::new(&setup, worker);
        let mut report = self.report.take().unwrap_or_default();
        let was_loaded = self.actor.as_ref().is_some_and(|actor| actor.is_loaded());
        match self.prepare(runner) {
            Ok(mut actor) => {
                match self.serve_in_time(&mut actor, runner, &mut report, outlet) {
                    Ok(()) => self.finish(&mut actor, runner, &mut report),
                    Err(why) => report.taken_back = Some(why),
                }
                // A restore or a load could use up all of that time, and the faulty turn would never run alone.
                if !was_loaded && self.now.instant < actor.careful_until {
                    actor.careful_until =
                        actor.careful_until + runner.worker.now().since(self.now.instant);
                }
                if report.taken_back.is_some() {
                    actor.state.unload();
                }
                actor.state.drop_unloaded(runner, &actor.runtime.address);
                report.has_clients = actor.runtime.sessions.any_open();
                report.actor = Some(actor);
            }
            Err(why) => report.unreadable = Some(why),
        }
        // The actor's image keeps large entries as they are, with any room that they have to spare.
        if report.entries.len() > PIECE_BYTES {
            report.entries.shrink_to_fit();
        }
        report.handed_out_at = self.now.instant;
        report.took = runner.worker.now().since(began);
        report.cpu_time = runner.worker.cpu_time().since(cpu_time);
        report.lent = Some((setup, self.terms.players));
        report.spent_mail = self.mail;
        report
    }

    /// Brings the actor up to date with its image.
    fn prepare(&mut self, runner: &mut GameRunner) -> Result<Box<Actor>, DataError> {
        let restored =
            self.image.as_ref().map(|image| Actor::restore(runner, image)).transpose()?;
        let mut actor = match self.actor.take() {
            None => Box::new(restored.ok_or(DataError::Inconsistent("its image is missing"))?),
            Some(mut actor) => {
                actor.follow(runner, &self.followed)?;
                let order = self.remedy.as_ref().and_then(|it| it.order);
                let resumes = self.resumes() && actor.outcome_if_spent(order, self.time).is_none();
                match restored {
                    Some(restored) if resumes => actor.state.replace(restored.state),
                    Some(restored) => actor.state.take_saved(restored.state),
                    None => {}
                }
                actor
            }
        };
        actor.heed_migrated(runner.setup);
        runner.life = Some(actor.life());
        runner.worker.note_life(actor.life());
        actor.state.most_bytes = actor.state.most_bytes.min(self.image_bytes);
        // An operator should hear of it now, and not at its next turn.
        actor.state.stop_if_foreign(runner.setup, &actor.runtime.address);
        if self.chores.load || self.resumes() {
            actor.state.load(runner, &actor.runtime.address);
        }
        // The next turn's caller mustn't answer for these.
        actor.state.drop_unloaded(runner, &actor.runtime.address);
        Ok(actor)
    }

    fn resumes(&self) -> bool {
        self.remedy.as_ref().is_some_and(|it| it.remedy == Remedy::Resume)
    }

    /// Serves the actor, with the steps of [`real_time`](super::real_time) around that. An `Err` means
    /// that it must go back to its last save.
    fn serve_in_time(
        &mut self,
        actor: &mut Actor,
        runner: &mut GameRunner,
        report: &mut Report,
        outlet: Option<Outlet>,
    ) -> Result<(), Halt> {
        let (setup, chores) = (runner.setup, self.chores);
        if let Some(turns) = self.unsaved.take() {
            actor.take_up_unsaved(runner, turns)?;
        }
        if self.lease.is_some() && !actor.fallback.is_empty() {
            let fallback = std::mem::take(&mut actor.fallback);
            // If it can't be saved, the actor is taken back, and then goes on without it.
            if actor.unsaved.is_none() && actor.halt().is_none() && !self.terms.was_taken_back {
                actor.save_fallback(runner, report, &fallback)?;
            }
        }
        let is_idle = chores.rest || (chores.sweep && actor.has_been_idle_for_a_sweep());
        let needs_all_logged = chores.catch_up || self.remedy.is_some();
        let is_careful = self.terms.was_taken_back && self.has_inputs_that_come_again_late(actor);
        let may_run_ahead = self.may_run_ahead
            && !needs_all_logged
            && !is_idle
            && !is_careful
            && actor.state.most_bytes <= self.fallback_bytes
            && !actor.runtime.is_parking_full(setup)
            && !setup.is_wary_of(actor.address());
        if actor.unsaved.is_some() && !may_run_ahead {
            actor.catch_up(runner, report)?;
        }
        self.serve(actor, runner, report, outlet);
        if actor.unsaved.is_some() {
            let began = self.time.max(actor.time());
            let now = began + runner.worker.now().since(self.now.instant);
            actor.keep_or_save(runner, report, (began, now), chores.snapshot)?;
        } else if may_run_ahead
            && report.handlers > 0
            && actor.halt().is_none()
            && actor.careful_until <= self.now.instant
            && actor.runtime.is_real_time
        {
            actor.run_ahead(report);
        }
        Ok(())
    }

    /// A client sends again at once what a rewind has lost, while the actor is still careful. These can take
    /// any time to come again, and one whose turn fails would rewind it for ever.
    fn has_inputs_that_come_again_late(&self, actor: &Actor) -> bool {
        let is_one =
            |it: &Envelope| matches!(it.mail, Mail::Letter { .. } | Mail::EffectDone { .. });
        self.mail.iter().any(is_one)
            || actor.mailbox.has_letters_or_results()
            || actor.mailbox.has_news_or_leaves()
    }

    fn serve(
        &mut self,
        actor: &mut Actor,
        runner: &mut GameRunner,
        report: &mut Report,
        outlet: Option<Outlet>,
    ) {
        let (setup, chores, now) = (runner.setup, self.chores, self.now.instant);
        actor.runtime.parked_letter_timeout = setup.parked_letter_timeout;
        let Some((generation, deadline)) = self.lease else { return };
        let imported = self.remedy.iter().filter_map(|it| it.remedy.imported());
        let addresses = imported.chain(self.mail.iter().filter_map(|it| it.mail.receiver()));
        actor.learn_its_address(addresses, &mut report.entries);
        actor.runtime.take_over(setup);
        actor.runtime.check_time(self.time, &mut report.entries);
        // This node's clock has yet to witness the time of an actor that has only just been loaded.
        let time = self.time.max(actor.time());
        actor.note_time(time, self.terms.version);
        let (random, terms) = (fastrand::Rng::with_seed(self.seed), &self.terms);
        let run = &mut Run {
            runner,
            report,
            time,
            now,
            lap_began: now,
            generation,
            random,
            deadline,
            terms,
            outlet,
        };
        actor.resume(run);
        actor.rewind_if_need_be(run);
        actor.inherit_wait(run);
        self.remedy.take_if(|it| {
            matches!(it.remedy, Remedy::Delete | Remedy::DeleteForGood)
                && actor.outcome_if_spent(it.order, time).is_none()
                && !actor.make_last_call_for_deletion(run)
        });
        // A deletion runs a turn, so past the deadline it is left to the next visit.
        self.remedy.take_if(|it| it.remedy.ends_actor() && run.runner.worker.now() >= deadline);
        let was_stopped = actor.halt().is_some();
        actor.state.go_on_if_reopened(setup, &actor.runtime.address);
        if let Some(ordered) = &self.remedy {
            run.report.refusal = actor.obey(run, ordered).err().map(Box::new);
            run.report.was_treated = !run.report.remedy_waits;
        }
        if chores.retry {
            actor.runtime.parking.try_all_again();
        }
        // A halted actor drops its effects' results, also those that a reset leaves it to wait for.
        if chores.resend || self.resumes() || (was_stopped && actor.halt().is_none()) {
            actor.runtime.resend(setup.key, &mut run.report.outputs);
        }
        if chores.reattach || self.resumes() {
            actor.ask_gateways_to_reattach(run.report);
        }
        let was_halted = actor.halt().is_some();
        let rested_for = actor.is_idle().then(|| time.since(actor.runtime.time));
        let has_mail = !self.mail.is_empty();
        for envelope in self.mail.drain(..) {
            actor.receive(setup, envelope, run.report);
        }
        // One that was woken to forget has served its time, and would else begin that anew.
        let has_slept_enough = self.sweeps_slept > setup.sweeps_to_expire;
        if has_slept_enough || (self.sweeps_slept > 0 && !setup.keeps_closed_streams) {
            actor.runtime.letters.age_closed(setup, self.sweeps_slept, time);
            actor.runtime.receipts.sweep(setup, time, terms.steady_time);
            // A join that has waited for this visit must find its session.
            if !has_mail && actor.has_sessions() {
                actor.runtime.sessions.age_closed(setup, self.sweeps_slept);
                // Without their new ages in its image, it would sleep on them for ever.
                self.chores.snapshot |= actor.has_sessions();
            }
            if !has_mail && !actor.runtime.refusals.is_empty() {
                actor.runtime.refusals.age(setup, self.sweeps_slept, &actor.mailbox.joining());
                self.chores.snapshot |= !actor.runtime.refusals.is_empty();
            }
        }
        let has_waited = actor.end_wait(time);
        if chores.sweep && actor.halt().is_none() {
            actor.sweep(run, chores);
        } else if (has_waited || actor.runtime.sessions.is_due_a_look() || chores.shed.is_some())
            && actor.halt().is_none()
        {
            actor.shed_slow_clients(run, chores.shed);
        }
        if (chores.roll_call || chores.sweep) && actor.halt().is_none() {
            actor.call_the_roll(run, chores.knows_holders, self.inquiry);
        }
        if chores.rest && !actor.runtime.sessions.any_open() && actor.halt().is_none() {
            actor.close_streams_idle_for(0);
        }
        if chores.call_back {
            actor.runtime.sessions.call_back(None, setup, run.report);
        }
        if chores.resume_postponed {
            actor.mailbox.resume_postponed();
            actor.runtime.parking.resume_postponed();
        }
        actor.runtime.end_waits_for_room(terms, chores.sweep);
        let ticks =
            actor.views.is_some() && actor.runtime.next_due().is_some_and(|it| it.0 <= time);
        actor.run_turns(run, self.slice);
        if !std::mem::replace(&mut actor.runtime.sessions.are_counted, true) {
            run.report.attendees = Some(actor.attendees());
        }
        actor.show_views(run, ticks);
        actor.call_back_the_turned_away(setup, now, run.report);
        run.report.rested_for = rested_for.filter(|_| run.report.handlers > 0);
        if actor.halt().is_some() {
            actor.empty_mailbox();
        }
        if actor.halt().is_some() && !was_halted {
            actor.ask_gateways_to_reattach(run.report);
        }
    }

    /// Does the chores that follow all turns.
    fn finish(&self, actor: &mut Actor, runner: &mut GameRunner, report: &mut Report) {
        let gate = self.lease.and(self.terms.version.gate());
        report.label = actor.take_label(runner, gate.map(|it| (it, &mut report.entries)));
        report.runtime = self.chores.summarize.then(|| actor.encode_runtime_state());
        if self.chores.snapshot
            && actor.has_all_its_turns()
            && let Err(why) = self.take_snapshot(actor, runner, report)
        {
            actor.state.stop(why);
            actor.empty_mailbox();
            actor.ask_gateways_to_reattach(report);
        }
        if self.chores.rest && (self.chores.snapshot || actor.state.most_bytes <= SMALL_BYTES) {
            actor.state.unload();
        }
    }

    fn take_snapshot(
        &self,
        actor: &mut Actor,
        runner: &mut GameRunner,
        report: &mut Report,
    ) -> Result<(), Halt> {
        let Some(draft) = actor.state.draft(&actor.runtime.address, actor.runtime.life) else {
            return Ok(());
        };
        actor.runtime.letters.ended_a_stream = false;
        let runtime = actor.encode_runtime_state();
        // No confirmation is logged, so a reader of the log would else keep every delivery and letter.
        actor.output_bytes +=
            self.image_bytes.saturating_sub(actor.state.most_bytes + runtime.len());
        if actor.output_bytes > runtime.len() * OUTPUTS_PER_RUNTIME_STATE {
            actor.output_bytes = 0;
            encode_into(&mut report.entries, &Entry::Runtime(&runtime));
        }
        // A snapshot that came later could not tell whether the actor has ended once more since.
        if draft.work() > SMALL_BYTES && self.may_draft && !actor.holds_ended_state() {
            report.draft = Some((runtime, draft));
        } else {
            let state = draft.write(runner.setup, runner.worker)?;
            actor.state.set_saved(state.clone());
            report.snapshot = Some(Snapshot { runtime, state });
        }
        Ok(())
    }
}

impl Actor {
    fn ask_gateways_to_reattach(&self, report: &mut Report) {
        let Sessions { all, feed, .. } = &self.runtime.sessions;
        all.values().for_each(|session| session.tell(feed, News::Reattach, &mut report.outputs));
    }

    pub(in crate::actor) fn encode_runtime_state(&mut self) -> Bytes {
        self.runtime.sessions.trim_feed();
        self.runtime.drop_old_migrated();
        self.runtime.encode()
    }

    fn call_the_roll(&mut self, run: &mut Run, knows_holders: bool, mut inquiry: Inquiry) {
        let (setup, sessions) = (run.runner.setup, &mut self.runtime.sessions);
        if !inquiry.awaits_holders {
            run.report.doubts_a_holder |= sessions.note_desertions(setup, knows_holders);
        }
        inquiry.awaits_members |= run.report.doubts_a_holder;
        let watches_presence = self.runtime.watches_presence;
        let findings = sessions.call_the_roll(setup, (knows_holders, inquiry), watches_presence);
        self.mailbox.take_findings(findings);
    }

    fn sweep(&mut self, run: &mut Run, chores: Chores) {
        let (setup, report) = (run.runner.setup, &mut *run.report);
        if self.runtime.sessions.age_absent(setup.sweep_ms) {
            encode_into(&mut report.entries, &Entry::Aged(setup.sweep_ms));
        }
        let ageing =
            Ageing { time: run.time, steady_time: run.terms.steady_time, is_idle: chores.rest };
        self.age(setup, ageing, &mut report.outputs);
        self.runtime.sessions.line_up_introductions();
        self.runtime.sessions.are_counted = false;
        self.shed_slow_clients(run, chores.shed);
    }
}
