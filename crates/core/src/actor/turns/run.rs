//! Running new turns, and logging what they did.
//!
//! The log gets each turn's outputs, and a patch with what its [`group`](super::group) changed in the state.
//! A turn that fails is undone. An actor that runs ahead is logged later, by `real_time`.

use std::time::Duration;

use decant_wire::{Code, Failure};

use super::group::Group;
use super::interim::Outlet;
use super::turn::{Entry, Input, TurnRecord, TurnResult};
use crate::actor::clients::fan_out::{deliveries_of, payer_of};
use crate::actor::clients::introductions::admit_before_the_end;
use crate::actor::clients::late_answers::is_call_of_slowed_deduplicator;
use crate::actor::clients::roster::RosterAt;
use crate::actor::clients::sessions::Sessions;
use crate::actor::clients::views::Author;
use crate::actor::image::runtime_state::Sink;
use crate::actor::image::state::{Culprit, GameRunner, State};
use crate::actor::inputs::parking::{
    waits_behind_answers_of, waits_for_its_turn, waits_for_room_at,
};
use crate::actor::{Actor, Report, Terms, Used};
use crate::api::access::SubjectId;
use crate::api::actors::{ParkedAction, ParkedOrder};
use crate::api::calls::DEDUPLICATOR;
use crate::api::errors::Halt;
use crate::api::game::{Call, Client, Output, Turn, check_size};
use crate::api::tuning::credit::{DELIVERIES_PER_VISIT, PRICE_OF_OPENING};
use crate::api::tuning::turns::{LARGE_BYTES, SMALL_BYTES, USUAL_ENTRY_BYTES};
use crate::encoding::encode_into;
use crate::ids::{Generation, ParkedId};
use crate::mail::Outgoing;
use crate::time::{Instant, WallTime};

/// One stretch of an actor's turns on a worker.
pub(in crate::actor) struct Run<'a, 'b, 'c> {
    pub(in crate::actor) runner: &'a mut GameRunner<'b>,
    pub(in crate::actor) report: &'a mut Report,
    pub(in crate::actor) time: WallTime,
    pub(in crate::actor) now: Instant,
    pub(in crate::actor) lap_began: Instant,
    pub(in crate::actor) generation: Generation,
    pub(in crate::actor) random: fastrand::Rng,
    /// No turn starts from then on, because the node may no longer own the actor.
    pub(in crate::actor) deadline: Instant,
    pub(in crate::actor) terms: &'a Terms,
    pub(in crate::actor) outlet: Option<Outlet<'c>>,
}

/// A turn that has run, and is yet to be saved and logged.
pub(in crate::actor) struct Ran {
    pub(in crate::actor) turn: TurnRecord,
    /// Whether it has failed after it may have changed the state, or would end its actor too soon.
    pub(in crate::actor) needs_undo: bool,
}

impl Run<'_, '_, '_> {
    /// Counts the time since the last lap as one turn's, and returns the time now.
    pub(in crate::actor) fn lap(&mut self) -> Instant {
        let now = self.runner.worker.now();
        self.report.longest_turn = self.report.longest_turn.max(now.since(self.lap_began));
        self.lap_began = now;
        now
    }

    /// Why a join is refused, if its player has too many sessions on this node.
    fn refusal_of(&mut self, input: &Input, sessions: &Sessions) -> Option<Failure> {
        let Input::Join { client: Client { subject, backend: false, .. }, .. } = input else {
            return None;
        };
        let most = self.runner.setup.sessions_per_player;
        let (counts, player) = (&self.terms.players.sessions, SubjectId::of(subject));
        // An actor that has just come here isn't in the counts yet.
        if !sessions.are_crowded_by(subject, most)
            && self.report.joining.try_add(counts, player, most)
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
                sum.messages += used.messages;
                sum.bytes += used.bytes;
                sum.answer_bytes += used.answer_bytes;
            }
            _ => self.report.players.push((player, used)),
        }
    }
}

/// The player whose rates an input counts against, and with what besides its answer. A message has its `payer`.
fn price_of(input: &Input, payer: Option<SubjectId>) -> Option<(SubjectId, Used)> {
    match input {
        Input::Send { message, .. } => {
            Some((payer?, Used { messages: 1, bytes: message.body.len() as u64, answer_bytes: 0 }))
        }
        // A call has paid for itself at its deduplicator.
        Input::Letter(it) if it.from.kind() == DEDUPLICATOR && it.originator.player().is_some() => {
            Some((payer?, Used::default()))
        }
        Input::Join { client, .. } if !client.backend => {
            let used = Used { messages: PRICE_OF_OPENING, ..Used::default() };
            Some((SubjectId::of(&client.subject), used))
        }
        _ => None,
    }
}

impl Actor {
    /// Runs turns until none waits, or for a `slice` of time.
    pub(in crate::actor) fn run_turns(&mut self, run: &mut Run, slice: Duration) {
        run.lap_began = run.runner.worker.now();
        let slice_end = run.deadline.min(run.lap_began + slice);
        while run.lap_began < run.deadline
            && self.state.halt().is_none()
            && !self.state.is_only_in_image()
            && !self.has_lost_unsaved_turns()
            && !self.must_become_careful(run)
            && !self.waits_for_holders()
            && !run.runner.has_outlived_quarantine(self.address(), self.life())
            && run.runner.setup.retention.answered() <= run.terms.may_answer_upto
            && let Some(input) = self.next_input(run, &Group::default())
        {
            if run.report.entries.is_empty() {
                let each = USUAL_ENTRY_BYTES + self.state.patch_bytes;
                run.report.entries.reserve((each * (1 + self.mailbox.len())).min(LARGE_BYTES / 2));
            }
            self.run_group(run, input, slice_end);
            if self.runtime.sessions.is_due_a_look() {
                self.shed_slow_clients(run, None);
            }
            // Its node counts arrears after each visit, and must be able to have it wait before they fill the pool.
            let has_delivered_much = run.report.deliveries >= DELIVERIES_PER_VISIT
                || run.report.retained.as_ref().is_some_and(|it| it.all.arrears > 0)
                || run.report.by_timers.bytes() >= SMALL_BYTES;
            if run.lap() >= slice_end || has_delivered_much {
                return;
            }
            self.send_interim(run);
            if run.report.entries.len() >= run.terms.room_in_the_log {
                return;
            }
        }
    }

    /// What a visit finds of its clients may come again only with a later sweep. So an actor that a turn has
    /// rewound leaves it to its next visit, which saves each turn. So does one that its next input may halt.
    fn must_become_careful(&self, run: &Run) -> bool {
        let has_findings = run.terms.was_taken_back && self.mailbox.has_news_or_leaves();
        self.unsaved.is_some() && (has_findings || self.runtime.is_parking_full(run.runner.setup))
    }

    /// Runs the handler of an input, if it has one. Returns nothing if the actor halts, or if the input has
    /// to wait.
    pub(in crate::actor) fn run_turn(
        &mut self,
        run: &mut Run,
        input: Input,
        group: &[TurnRecord],
    ) -> Option<Ran> {
        let Self { runtime, state, mailbox, fan_out, room, views, .. } = self;
        let setup = run.runner.setup;
        let (time, seed) = (run.time.max(runtime.time), run.random.u64(..));
        let without_handler = |input, result| {
            Some(Ran { turn: TurnRecord { time, seed, input, result }, needs_undo: false })
        };
        if runtime.has_no_room_for(setup, &input) {
            // The input comes again when the actor goes on, and the parked ones are tried before it.
            runtime.parking.try_all_again();
            state.stop(Halt::TooManyParked);
            return None;
        }
        if let Some(session) = runtime.sessions.holds_back(&input, run) {
            // They wait at their gateway, since here they could hold the node's pool of mail for ever.
            mailbox.drop_messages_of(session);
            return None;
        }
        let obstacle = runtime
            .obstacle(setup, &input, (time, run.terms.steady_time))
            .or_else(|| run.refusal_of(&input, &runtime.sessions));
        let call = match (obstacle, runtime.call_for(&input)) {
            (Some(why), _) => Err(why),
            (None, call) => call.map_or(Ok(None), |call| runtime.screen((setup, run.terms), call)),
        };
        let Ok(Some(call)) = call else {
            let result = call.map(|_| TurnResult::default());
            return without_handler(input, result);
        };
        let payer = payer_of(&input, &runtime.sessions, run.terms.is_outflow_short);
        let price = price_of(&input, payer);
        if payer.is_some_and(|it| fan_out.is_in_debt(&setup.tuning, it, run.now))
            || price.is_some_and(|(player, _)| run.terms.players.slowed.contains(&player))
            || is_call_of_slowed_deduplicator(&input, &run.terms.players.slowed)
        {
            mailbox.postpone(input);
            return None;
        }
        let caller = runtime.caller_of(&input, call);
        match run.runner.admits(&runtime.address, call.name(), caller) {
            Ok(true) => {}
            Ok(false) if matches!(input, Input::LastTurn) => {
                run.report.remedy_waits = true;
                return None;
            }
            Ok(false) if input.comes_from_the_actor() => {
                if let Input::Retry(id) = input {
                    runtime.parking.postpone(id);
                    return None;
                }
                return without_handler(input, Err(waits_for_its_turn()));
            }
            Ok(false) => {
                mailbox.postpone(input);
                return None;
            }
            Err(why) => return without_handler(input, Err(why)),
        }
        state.load(run.runner, &runtime.address);
        if state.halt().is_some() {
            return None;
        }
        let address = &runtime.address;
        let culprit = Culprit { address, handler: call.name(), caller };
        let refused_by = &Default::default();
        let is_last_call = runtime.last_call.is_some() || matches!(input, Input::LastTurn);
        let mut backlogged = runtime.backlogged(caller.player(), run.terms);
        let behind = backlogged.len();
        backlogged.extend(runtime.overanswered(call, run.terms).cloned());
        let turn = Turn {
            address,
            time,
            steady_time: run.terms.steady_time,
            version: run.terms.version,
            node: &setup.node,
            seats: &*setup.seating,
            generation: run.generation,
            sessions: &RosterAt { runtime, group, call },
            backlogged: &backlogged,
            is_last_call,
            room_to_keep: setup.room_to_keep,
            remembered: setup.remembered(),
            refused_by,
            missed_firings: runtime.missed_firings(&input, time),
            random: fastrand::Rng::with_seed(seed),
            outputs: Vec::new(),
        };
        let start = run.begin_turn(runtime, &input, (call, caller));
        let ran = state.run_handler(run.runner, culprit, call, turn);
        let ran = ran.map_err(|why| match refused_by.take() {
            Some(receiver) if !runtime.tells_its_sender(&input) => {
                match backlogged.iter().position(|it| *it == receiver) {
                    Some(place) if place >= behind => waits_behind_answers_of(&receiver),
                    _ => waits_for_room_at(&receiver),
                }
            }
            _ => runtime.hide_panic(setup, &input, why, "the handler panicked"),
        });
        let is_untouched = matches!(ran, Ok(Err(_)));
        let result = ran.flatten().and_then(|mut turn| {
            check_size(turn.answer.as_ref(), &turn.outputs)?;
            let limits = (run.terms.room_to_linger, &run.terms.players.overspent);
            runtime.check_quotas(limits, (&input, call), &turn.outputs)?;
            runtime.check_clocks(setup, (&input, call), &turn.outputs)?;
            room.take(runtime, &input, &turn)?;
            if let Call::Admit { .. } = call {
                turn.handled = false;
                state.unload();
                state.drop_unloaded_for(run.runner.worker, culprit);
            }
            Ok(turn)
        });
        let mut result = run.end_turn(&start, result);
        match &mut result {
            Ok(turn) if runtime.ends_too_soon(&input, &turn.outputs) => {
                let turn = TurnRecord { time, seed, input, result };
                return Some(Ran { turn, needs_undo: true });
            }
            Ok(turn) if turn.outputs.contains(&Output::End) => {
                turn.outputs.splice(..0, admit_before_the_end(run, (runtime, state), &input));
            }
            _ => {}
        }
        if let Ok(turn) = &mut result {
            views.iter_mut().for_each(|it| it.note_turn(caller));
            let is_first = !runtime.started && setup.game.view_kind(address).is_some();
            let before = if is_first { &Author::Nobody } else { &runtime.author };
            if let Some(author) = before.changed_by(caller).filter(|_| turn.handled) {
                encode_into(&mut run.report.entries, &Entry::Author(author.clone()));
                runtime.author = author;
            }
            runtime.price_firing(&input, &mut turn.outputs, &mut run.report.by_timers);
            let deliveries = deliveries_of(&turn.outputs, &runtime.sessions);
            run.report.deliveries += deliveries;
            payer.into_iter().for_each(|it| fan_out.charge(&setup.tuning, it, deliveries, run.now));
        }
        run.report.handlers += 1;
        if let Some((player, used)) = price {
            let answer = result.as_ref().ok().and_then(|it| it.answer.as_ref());
            run.charge(
                player,
                Used { answer_bytes: answer.map_or(0, |it| it.len() as u64), ..used },
            );
        }
        let needs_undo = result.is_err() && !is_untouched;
        Some(Ran { turn: TurnRecord { time, seed, input, result }, needs_undo })
    }

    /// Logs a turn, and lets the runtime state act on it.
    pub(in crate::actor) fn book(&mut self, run: &mut Run, mut turn: TurnRecord) {
        if let Ok(TurnResult { outputs, .. }) = &mut turn.result {
            self.runtime.price_late_answers(outputs, |player, answer_bytes| {
                run.charge(player, Used { answer_bytes, ..Used::default() });
            });
        }
        let Report { entries, outputs: out, turns, wrote_letter, .. } = &mut *run.report;
        if let (Err(why), Input::Join { session, holder, attempt, .. }) =
            (&turn.result, &turn.input)
        {
            encode_into(entries, &Entry::Refused(*session, *attempt, why.clone()));
            self.runtime.refusals.add(*session, *attempt, why.clone());
            out.push(Outgoing::refusal(holder.node, *session, *attempt, why.clone()));
        } else {
            if let Err(why) = &mut turn.result {
                self.runtime.refine_failure(run.runner.setup, &turn.input, why);
            }
            self.unsaved.iter_mut().for_each(|unsaved| unsaved.note(&turn));
            if !self.runtime.started && turn.ran_handler() && self.runtime.sessions.any_open() {
                let creator =
                    if let Input::Send { session, .. } = turn.input { Some(session) } else { None };
                encode_into(entries, &Entry::Creating(creator));
                self.runtime.sessions.note_creation(creator);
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
    pub(in crate::actor) fn end(&mut self, run: &mut Run, input: Input) {
        self.book_without_handler(run, input, vec![Output::End]);
    }

    /// Does what an operator has ordered for the parked inputs.
    pub(in crate::actor) fn treat_parked(
        &mut self,
        run: &mut Run,
        ParkedOrder { action, only, earlier_lives }: ParkedOrder,
    ) {
        let parking = &mut self.runtime.parking;
        let input: fn(ParkedId) -> Input = match action {
            ParkedAction::Retry if only.is_none() && !earlier_lives => {
                encode_into(&mut run.report.entries, &Entry::RetryOfThisLifeOrdered);
                return parking.order_retry_of(self.runtime.life);
            }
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
        self.book(run, TurnRecord { time, seed, input, result });
    }
}
