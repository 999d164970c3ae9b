//! Running new turns, and logging what they did.
//!
//! By default the state is saved after a turn, and the log gets the bytes that changed. If saving
//! takes longer than a turn, the messages that are waiting run as a *group*, which is saved once.
//! A large state of a kind that chose replay is only *checked*, which shows that it could be saved. The
//! log then gets each turn's input, and the state's digest. An actor that runs ahead is saved later, by
//! `real_time`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Code, Failure, typed::Digest};
use rustc_hash::FxHashSet;

use super::fan_out::{deliveries_of, payer_of};
use super::parking::waits_for_its_turn;
use super::runtime_state::{RuntimeState, Sink};
use super::sessions::Sessions;
use super::state::{GameRunner, State};
use super::turn::{Entry, Input, Setting, TurnRecord, TurnResult};
use super::{Actor, Report, Used, delta};
use crate::api::access::SubjectId;
use crate::api::actors::{ParkedAction, ParkedOrder};
use crate::api::errors::Halt;
use crate::api::game::{Call, Client, Output};
use crate::api::tuning::credit::{DELIVERIES_PER_VISIT, PRICE_OF_OPENING};
use crate::api::work::{Admission, Caller, SAVE};
use crate::encoding::encode_into;
use crate::ids::{Generation, ParkedId};
use crate::mail::Outgoing;
use crate::time::{Instant, WallTime};

/// One stretch of an actor's turns on a worker.
pub(super) struct Run<'a, 'b> {
    pub(super) runner: &'a mut GameRunner<'b>,
    pub(super) report: &'a mut Report,
    pub(super) time: WallTime,
    pub(super) now: Instant,
    pub(super) generation: Generation,
    pub(super) random: fastrand::Rng,
    /// No turn starts from then on, because the node may no longer own the actor.
    pub(super) deadline: Instant,
    pub(super) may_share_a_check: bool,
    pub(super) was_taken_back: bool,
    pub(super) room_for_letters: usize,
    pub(super) room_to_linger: usize,
    pub(super) is_outflow_short: bool,
    pub(super) room_to_retain: usize,
    pub(super) slowed: Arc<Vec<SubjectId>>,
    pub(super) crowding: Arc<FxHashSet<SubjectId>>,
    pub(super) overspent: Arc<FxHashSet<SubjectId>>,
}

impl Run<'_, '_> {
    /// Why a join is refused, if its player has too many sessions on this node.
    fn refusal_of(&mut self, input: &Input, sessions: &Sessions) -> Option<Failure> {
        let Input::Join { client: Client { subject, backend: false, .. }, .. } = input else {
            return None;
        };
        let most = self.runner.setup.sessions_per_player;
        if !self.crowding.contains(&SubjectId::of(subject))
            && !sessions.are_crowded_by(subject, most)
        {
            return None;
        }
        self.report.refused_joins += 1;
        let reason = format!("a subject may have {most} sessions with the actors of one node");
        Some(Failure::new(Code::Limited, reason))
    }

    fn charge(&mut self, player: SubjectId, used: Used) {
        match self.report.players.last_mut() {
            Some((last, sum)) if player == *last => {
                *sum =
                    Used { messages: sum.messages + used.messages, bytes: sum.bytes + used.bytes };
            }
            _ => self.report.players.push((player, used)),
        }
    }
}

/// What the log gets of the state that a group has left.
enum Outcome {
    Same,
    /// With the delta.
    Changed(Vec<u8>),
    /// With the digest.
    Checked(Digest),
}

/// The player whose rates an input counts against, and with what. A message has its `payer`.
fn price_of(input: &Input, payer: Option<SubjectId>) -> Option<(SubjectId, Used)> {
    match input {
        Input::Send { message, .. } => {
            Some((payer?, Used { messages: 1, bytes: message.body.len() as u64 }))
        }
        Input::Join { client, .. } if !client.backend => {
            Some((SubjectId::of(&client.subject), Used { messages: PRICE_OF_OPENING, bytes: 0 }))
        }
        _ => None,
    }
}

impl Actor {
    /// Runs turns until none waits, or until `slice_end`.
    pub(super) fn run_turns(&mut self, run: &mut Run, slice_end: Instant) {
        let setup = run.runner.setup;
        let mut began = run.runner.worker.now();
        // The turns get as much time as the check that they share.
        let for_turns = if self.replays(setup) { self.state.check_time } else { Duration::ZERO };
        let slice_end = slice_end.max(began + for_turns);
        while began < run.deadline
            && self.state.halt().is_none()
            && !self.state.needs_replay()
            && !self.must_become_careful(run)
            && let Some(input) = self.next_input(run.runner.setup, run.time, run.report)
        {
            let replays = self.replays(setup)
                && !setup.saves_all
                && !setup.is_alone_in_build
                && !setup.is_wary_of(self.address());
            if self.unsaved.is_some() {
                self.run_unsaved(run, input)
            } else {
                self.run_group(run, input, replays.then_some(slice_end))
            }
            if self.runtime.sessions.is_due_a_look() {
                self.shed_slow_clients(run);
            }
            let ended = run.runner.worker.now();
            run.report.longest_turn = run.report.longest_turn.max(ended.since(began));
            if self.unsaved.is_none() {
                let has_checked = run.report.unchecked.is_none();
                let in_check = if has_checked { self.state.check_time } else { Duration::ZERO };
                let in_turns = ended.since(began).saturating_sub(in_check);
                run.report.restore_time += if replays { in_turns } else { self.state.save_time };
            }
            if ended >= slice_end || run.report.deliveries >= DELIVERIES_PER_VISIT {
                return;
            }
            began = ended;
        }
    }

    /// What a visit finds of its clients may come again only with a later sweep. So an actor that a turn has
    /// rewound leaves it to its next visit, which saves each turn.
    fn must_become_careful(&self, run: &Run) -> bool {
        run.was_taken_back && self.unsaved.is_some() && self.mailbox.has_news_or_leaves()
    }

    fn run_unsaved(&mut self, run: &mut Run, input: Input) {
        let Some(turn) = self.run_handler(run, input) else { return };
        self.book(run, turn.replayed_if(true));
    }

    /// A group that is to be replayed may go on for the whole slice, so that one check serves a visit.
    fn run_group(&mut self, run: &mut Run, first: Input, replayed_until: Option<Instant>) {
        let was_ahead = self.state.is_ahead;
        let Some(first) = self.run_handler(run, first) else { return };
        let (mut answered, mut group) = (first.answer_bytes(), vec![first]);
        let replayed_until = replayed_until.filter(|_| !self.state.is_migrated);
        let (replays, now) = (replayed_until.is_some(), run.runner.worker.now());
        let until = run.deadline.min(match replayed_until {
            Some(slice_end) => slice_end.max(now + self.state.check_time),
            None => now + self.state.save_time,
        });
        while (self.ungrouped == 0 || group.len() < self.small_group)
            && group.last().is_some_and(may_be_followed)
            && self.mailbox.len() > 0
            && run.report.deliveries < DELIVERIES_PER_VISIT
            && run.runner.worker.now() < until
            && (group.len() > 1 || self.may_share_a_save(run, &group[0]))
            && let Some(input) = self.next_in_group(&group, answered)
        {
            group.extend(self.run_handler(run, input).inspect(|it| answered += it.answer_bytes()));
        }
        // Unless the instance is ahead, the saved bytes are the state, and must stay.
        if replays && self.is_ahead() && self.puts_off_its_check(run, &group) {
            self.leave_unchecked(run.report, &group);
            self.state.saved = Bytes::new();
            return group.into_iter().for_each(|turn| self.book(run, turn.replayed_if(true)));
        }
        self.ungrouped = self.ungrouped.saturating_sub(group.len());
        let saved = self.save_group(run, &group, replays).inspect_err(|_| {
            self.drop_unsaveable(run, &group);
            self.state.is_ahead = was_ahead;
        });
        let outcome = match saved {
            Ok(outcome) => outcome,
            Err(_) if group.len() > 1 => {
                // No output of these turns has left. They run again one by one, so that only the
                // faulty one fails. A replayed actor's may be thousands, and are halved.
                self.ungrouped = group.len();
                self.small_group = if replays { group.len() / 2 } else { 1 };
                // What was postponed meanwhile came after them.
                self.mailbox.resume_postponed();
                return group.into_iter().rev().for_each(|turn| self.mailbox.put_back(turn.input));
            }
            Err(why) => {
                group[0].result = Err(why);
                run.report.has_failed_a_check |= replays;
                Outcome::Same
            }
        };
        for turn in group {
            self.book(run, turn.replayed_if(replays));
        }
        match outcome {
            Outcome::Same => {}
            Outcome::Changed(delta) => encode_into(&mut run.report.entries, &Entry::State(&delta)),
            Outcome::Checked(digest) => {
                encode_into(&mut run.report.entries, &Entry::Digest(digest))
            }
        }
    }

    /// Whether a group leaves its check to [the end of the visit](super::shared_check). That spares one if
    /// another input waits, and spares running the group again if its last turn has panicked.
    fn puts_off_its_check(&self, run: &mut Run, group: &[TurnRecord]) -> bool {
        if run.report.unchecked.is_some() {
            return true;
        }
        let is_due = || self.runtime.next_due().is_some_and(|(due, _)| due <= run.time);
        run.may_share_a_check
            && self.has_dear_checks()
            && self.ungrouped == 0
            && group[0].ran_handler()
            && (self.waiting() > 0 || !self.is_loaded() || is_due())
            && self.may_share_a_save(run, &group[0])
            && self.may_risk_a_shared_check(run)
    }

    /// A save that several callers share is nobody's, so players' rations don't bound how many hang, nor
    /// their bars how many abort.
    fn may_share_a_save(&self, run: &mut Run, first: &TurnRecord) -> bool {
        let handler = self.runtime.call_for(&first.input).map(Call::name);
        let (worker, actor) = (&mut run.runner.worker, &self.runtime.address);
        let mut culprits = handler.into_iter().chain([SAVE]);
        !run.runner.setup.closures.iter().any(|it| it.is_at(actor))
            && culprits.all(|task| worker.admit(actor, task, Caller::Other) == Admission::Now)
    }

    /// Saves the state, or only checks it if the actor `replays`.
    fn save_group(
        &mut self,
        run: &mut Run,
        group: &[TurnRecord],
        replays: bool,
    ) -> Result<Outcome, Failure> {
        if !group.iter().any(TurnRecord::ran_handler) || group.iter().any(TurnRecord::ends_actor) {
            return Ok(Outcome::Same);
        }
        // With the save itself in quarantine, no message of the actor could run any more.
        if let Some((name, caller)) = self.runtime.culprit_of(group) {
            run.runner.worker.blame(name, caller);
        }
        if replays {
            let digest = self.state.check(run.runner, &self.runtime.address)?;
            self.state.saved = Bytes::new();
            return Ok(Outcome::Checked(digest));
        }
        let saved = self.state.bytes(run.runner, &self.runtime.address)?;
        if saved == self.state.saved && !self.runtime.has_turns_to_replay {
            self.state.set_saved(self.state.saved.clone());
            return Ok(Outcome::Same);
        }
        Ok(Outcome::Changed(self.change_to(saved)))
    }

    fn drop_unsaveable(&mut self, run: &mut Run, group: &[TurnRecord]) {
        let Self { runtime, state, .. } = self;
        state.unload();
        match runtime.culprit_of(group) {
            Some((name, caller)) => {
                state.drop_unloaded_for(run.runner.worker, (&runtime.address, name), caller);
            }
            None => state.drop_unloaded(run.runner, &runtime.address),
        }
    }

    /// Takes `state` as the saved one, and returns the delta that the log must get for that.
    pub(super) fn change_to(&mut self, state: Bytes) -> Vec<u8> {
        let is_base_unsure = std::mem::take(&mut self.runtime.has_turns_to_replay);
        let change = delta::between(if is_base_unsure { &[] } else { &self.state.saved }, &state);
        self.state.set_saved(state);
        change
    }

    /// Runs the handler of an input, if it has one. Returns nothing if the actor halts, or if the
    /// input has to wait.
    fn run_handler(&mut self, run: &mut Run, input: Input) -> Option<TurnRecord> {
        let (Self { runtime, state, mailbox, fan_out, room, .. }, setup) = (self, run.runner.setup);
        let (time, seed) = (run.time.max(runtime.time), run.random.u64(..));
        if runtime.has_no_room_for(setup, &input) {
            // The input comes again when the actor goes on, and the parked ones are tried before it.
            runtime.parking.try_all_again();
            let why = "it has too many parked inputs; mend or discard them, and then resume it";
            state.stop(Halt::Broken(why.into()));
            return None;
        }
        if runtime.sessions.holds_back(&input) {
            mailbox.postpone(input);
            return None;
        }
        let obstacle = runtime
            .obstacle(setup, &input, time)
            .or_else(|| run.refusal_of(&input, &runtime.sessions));
        let Some(call) = runtime.call_for(&input).filter(|_| obstacle.is_none()) else {
            let result = obstacle.map_or(Ok(TurnResult::default()), Err);
            return Some(TurnRecord { time, seed, input, result, replay: None });
        };
        let payer = payer_of(&input, &runtime.sessions, run.is_outflow_short);
        let price = price_of(&input, payer);
        if payer.is_some_and(|it| fan_out.is_in_debt(&setup.tuning, it, run.now))
            || price.is_some_and(|(player, _)| run.slowed.contains(&player))
        {
            mailbox.postpone(input);
            return None;
        }
        let caller = runtime.caller_of(&input, call);
        match run.runner.admits(&runtime.address, call.name(), caller) {
            Ok(true) => {}
            Ok(false) if input.comes_from_the_actor() => {
                if let Input::Retry(id) = input {
                    runtime.parking.postpone(id);
                    return None;
                }
                let result = Err(waits_for_its_turn());
                return Some(TurnRecord { time, seed, input, result, replay: None });
            }
            Ok(false) => {
                mailbox.postpone(input);
                return None;
            }
            Err(why) => {
                return Some(TurnRecord { time, seed, input, result: Err(why), replay: None });
            }
        }
        state.load(run.runner, &runtime.address);
        if state.halt().is_some() {
            return None;
        }
        let setting = Setting {
            game_version: setup.game_version,
            build: setup.build,
            node: setup.node.clone(),
            generation: run.generation,
            backlogged: runtime
                .backlogged(caller.player(), (run.room_for_letters, run.room_to_linger)),
        };
        let task = (&runtime.address, call.name());
        run.runner.worker.blame(call.name(), caller);
        let result = state.run_handler(run.runner, task, call, (time, seed, &setting));
        let result = result.and_then(|turn| {
            let limits = (run.room_to_linger, &*run.overspent);
            let fits = runtime.check_tabs(limits, (&input, call), &turn.outputs);
            let fits =
                fits.and_then(|()| runtime.check_clocks(setup, (&input, call), &turn.outputs));
            let fits = fits.and_then(|()| room.take(runtime, &input, &turn));
            fits.inspect_err(|_| state.unload()).map(|()| turn)
        });
        if result.as_ref().is_ok_and(|turn| turn.outputs.contains(&Output::End)) {
            state.unload();
        }
        state.drop_unloaded_for(run.runner.worker, task, caller);
        state.is_ahead |= result.is_ok();
        if let Ok(turn) = &result {
            let deliveries = deliveries_of(&turn.outputs, &runtime.sessions);
            run.report.deliveries += deliveries;
            payer.into_iter().for_each(|it| fan_out.charge(&setup.tuning, it, deliveries, run.now));
        }
        run.report.handlers += 1;
        price.into_iter().for_each(|(player, used)| run.charge(player, used));
        Some(TurnRecord { time, seed, input, result, replay: Some(setting) })
    }

    /// Logs a turn, and lets the runtime state act on it.
    pub(super) fn book(&mut self, run: &mut Run, mut turn: TurnRecord) {
        let Report { entries, outputs: out, turns, wrote_letter, .. } = &mut *run.report;
        if let (Err(why), Input::Join { session, holder, attempt, .. }) =
            (&turn.result, &turn.input)
        {
            encode_into(entries, &Entry::Refused(*session, *attempt, why.clone()));
            self.runtime.refusals.add(*session, *attempt, why.clone());
            out.push(Outgoing::refusal(holder.node, *session, *attempt, why.clone()));
        } else {
            if let Err(why) = &mut turn.result {
                self.runtime.check_room(run.runner.setup, &turn.input, why);
            }
            turn.strip();
            let (ends, entry) = (turn.ends_actor(), Entry::Turn(turn));
            encode_into(entries, &entry);
            let Entry::Turn(turn) = entry else { unreachable!("it was just made") };
            let letters_before = self.runtime.letters.unacked_bytes;
            self.runtime.apply(turn, &mut Sink::new(run.runner.setup.key, out, true));
            *wrote_letter |= self.runtime.letters.unacked_bytes > letters_before;
            *turns += 1;
            if ends {
                self.state.replace(State::default());
            }
        }
        if !self.runtime.started {
            self.state.replace(State::default());
        }
    }

    /// Ends the actor as `cx.end()` would, whatever has become of its state.
    pub(super) fn end(&mut self, run: &mut Run, input: Input) {
        self.book_without_handler(run, input, vec![Output::End]);
    }

    /// Does what an operator has ordered for the parked inputs.
    pub(super) fn treat_parked(
        &mut self,
        run: &mut Run,
        ParkedOrder { action, only }: ParkedOrder,
    ) {
        let parking = &mut self.runtime.parking;
        let input: fn(ParkedId) -> Input = match action {
            ParkedAction::Retry => {
                encode_into(&mut run.report.entries, &Entry::RetryOrdered(only));
                return parking.order_retry(only, self.runtime.life);
            }
            ParkedAction::Return => Input::GiveUp,
            ParkedAction::Discard => Input::Discard,
        };
        if only.is_none() {
            encode_into(&mut run.report.entries, &Entry::LinesCleared(action));
        }
        let ids = only.map_or_else(|| parking.clear_lines(action), |id| vec![id]);
        ids.into_iter().for_each(|id| self.book_without_handler(run, input(id), Vec::new()));
    }

    fn book_without_handler(&mut self, run: &mut Run, input: Input, outputs: Vec<Output>) {
        let result = Ok(TurnResult { outputs, ..TurnResult::default() });
        let (time, seed) = (run.time.max(self.runtime.time), run.random.u64(..));
        self.book(run, TurnRecord { time, seed, input, result, replay: None });
    }
}

impl RuntimeState {
    /// The handler and the caller that answer for the state which a group has left, if there are such.
    fn culprit_of<'a>(&'a self, group: &'a [TurnRecord]) -> Option<(&'a str, Caller<'a>)> {
        let ran = group.iter().filter(|it| it.ran_handler());
        let calls = ran.filter_map(|it| Some((&it.input, self.call_for(&it.input)?)));
        let callers = calls.clone().map(|(input, call)| self.caller_of(input, call));
        let caller = the_same(callers).unwrap_or(Caller::Other);
        let mut names = calls.map(|(_, call)| call.name());
        let name = if caller == Caller::Other { the_same(names) } else { names.next_back() };
        Some((name?, caller))
    }
}

/// The item, if all are equal.
fn the_same<T: PartialEq>(mut items: impl Iterator<Item = T>) -> Option<T> {
    items.next().filter(|first| items.all(|item| item == *first))
}

/// Whether the next turn can run before this one is applied to the runtime state.
fn may_be_followed(turn: &TurnRecord) -> bool {
    let closes = |it: &Output| matches!(it, Output::Close { .. } | Output::End);
    matches!(turn.input, Input::Send { .. } | Input::Letter(_))
        && turn.ran_handler()
        && !turn.outputs().iter().any(closes)
}
