//! The runtime's part of an actor: counters, unacknowledged outputs, timers, effects, parked inputs
//! and the asks that it has yet to answer.
//!
//! Logged entries change it, and applying them again gives the same changes. Between entries it
//! only forgets what was acknowledged; no turn depends on that, so it needs no record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Address, Binding, Code, Delivery, Failure, Message};
use serde::{Deserialize, Serialize};

use crate::actor::Setup;
use crate::actor::clients::presence::Attendance;
use crate::actor::clients::refusals::Refusals;
use crate::actor::clients::rights::{Rights, withdrawn};
use crate::actor::clients::session::{Contact, Session, Wishes};
use crate::actor::clients::sessions::Sessions;
use crate::actor::clients::views::Author;
use crate::actor::inputs::letters::{Letters, Post};
use crate::actor::inputs::parking::{Parking, Unrun};
use crate::actor::inputs::quotas::{Quotas, kept_weight};
use crate::actor::inputs::receipts::Receipts;
use crate::actor::turns::last_call::LastCall;
use crate::actor::turns::timer::{Due, Timer, round_up};
use crate::actor::turns::turn::{Input, StateHash, TurnRecord, TurnResult};
use crate::api::game::{Output, Repeat, ended_unanswered, never_answered};
use crate::encoding::stored;
use crate::ids::{AddressKey, AskId, EffectId, Life, SessionId, TimerId};
use crate::mail::{Content, Letter, News, Originator, Outgoing};
use crate::time::WallTime;
use crate::version::Since;

/// MessagePack's nil, the answer of a handler that gave none.
const NIL: Bytes = Bytes::from_static(&[0xc0]);

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::actor) struct Effect {
    work: Message,
    /// False once the actor has ended. The work still runs, and its result is dropped.
    pub(in crate::actor) is_awaited: bool,
    pub(in crate::actor) originator: Originator,
}

/// Who waits for the answer to an ask.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::actor) enum Asker {
    Client {
        session: SessionId,
        binding: Binding,
        seq: u64,
    },
    Actor {
        address: Address,
        then: Message,
        life: Life,
    },
    /// An actor that may have its answer already, from a turn that a salvage has given up.
    InDoubt {
        address: Address,
        then: Message,
        life: Life,
    },
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct RuntimeState {
    /// This comes first, so that a list of sleepers can read it without the rest.
    pub(in crate::actor) address: Address,
    /// Whether the game's state exists: from the first handler that ran, until the actor ends.
    pub(in crate::actor) started: bool,
    /// Whether no message may start it again.
    pub(in crate::actor) is_deleted_for_good: bool,
    pub(in crate::actor) life: Life,
    pub(in crate::actor) time: WallTime,
    pub(in crate::actor) sessions: Sessions,
    pub(in crate::actor) refusals: Refusals,
    pub(in crate::actor) letters: Letters,
    pub(in crate::actor) timers: BTreeMap<TimerId, Box<Timer>>,
    /// The timers, in the order of firing. The deadline of a deferred ask is among them, under the
    /// ask's number, so that it wakes the actor as a timer would.
    schedule: BTreeMap<Due, TimerId>,
    /// How many places it has given out.
    scheduled: u64,
    pub(in crate::actor) effects: BTreeMap<EffectId, Effect>,
    /// The weight of the timers and effects that players have set off.
    pub(in crate::actor) quotas: Quotas,
    /// Whether it has gone back to this state, and is yet to go on from it.
    pub(in crate::actor) is_interrupted: bool,
    /// Whether its clients may have seen turns that the log lacks. See [`real_time`](crate::actor::turns::real_time).
    pub(in crate::actor) runs_ahead: bool,
    /// Names the game's state as the log has it.
    pub(in crate::actor) state_hash: StateHash,
    /// Whether the actor has ended since its image's snapshot.
    #[serde(skip)]
    pub(in crate::actor) holds_ended_state: bool,
    /// The asks that a later turn is to answer, each with its deadline.
    deferred: BTreeMap<AskId, Box<(Due, Asker)>>,
    pub(in crate::actor) parking: Parking,
    pub(in crate::actor) migrated: Since<21, Box<super::migrated::Migrated>>,
    /// These are stored apart. See [`Self::encode`].
    #[serde(skip)]
    pub(in crate::actor) receipts: Receipts,
    /// Who has caused all turns of this life, if the kind has views. It is stored apart too.
    #[serde(skip)]
    pub(in crate::actor) author: Author,
    #[serde(skip)]
    pub(in crate::actor) last_call: Option<Box<LastCall>>,
    /// How long this node lets a parked letter wait.
    #[serde(skip)]
    pub(in crate::actor) parked_letter_timeout: Duration,
    /// What the running version of the game says of this kind.
    #[serde(skip)]
    pub(in crate::actor) watches_presence: bool,
    #[serde(skip)]
    pub(in crate::actor) is_real_time: bool,
    #[serde(skip)]
    pub(in crate::actor) seats: u8,
    /// Empty while its node has no seats to give.
    #[serde(skip)]
    pub(in crate::actor) seat: Since<20, ()>,
    /// Whether it has had a visit that may run turns since it was restored.
    #[serde(skip)]
    pub(in crate::actor) is_taken_over: bool,
    /// Whether its time comes from format 8, where one machine's clock could set it, and is yet to be checked.
    #[serde(skip)]
    pub(in crate::actor) has_unchecked_time: bool,
}

// Format 8 begins with the length of the address, which is never 0.
stored!(RuntimeState, mark: [0, b'9'], format_8: super::format8::RuntimeState);

/// Where a turn's outputs go.
pub(in crate::actor) struct Sink<'a> {
    pub(in crate::actor) key: AddressKey,
    pub(in crate::actor) out: &'a mut Vec<Outgoing>,
    /// False while an actor is restored, when nobody will see the outputs.
    pub(in crate::actor) is_live: bool,
    /// For new bindings and streams. It isn't the handler's, so that the game can't leak a binding.
    random: fastrand::Rng,
    /// What the turn's letters, timers and effects inherit.
    originator: Originator,
}

impl<'a> Sink<'a> {
    pub(in crate::actor) fn new(
        key: AddressKey,
        out: &'a mut Vec<Outgoing>,
        is_live: bool,
    ) -> Self {
        Self {
            key,
            out,
            is_live,
            random: fastrand::Rng::with_seed(0),
            originator: Originator::default(),
        }
    }
}

/// The outputs of a turn that close sessions, and so must wait for all its answers.
#[derive(Default)]
struct Closes {
    outputs: Vec<Output>,
    sessions: BTreeSet<SessionId>,
}

impl RuntimeState {
    pub(in crate::actor) fn new(address: Address) -> Self {
        Self {
            address,
            started: false,
            is_deleted_for_good: false,
            life: Life::default(),
            time: WallTime::default(),
            sessions: Sessions::default(),
            refusals: Refusals::default(),
            letters: Letters::default(),
            timers: BTreeMap::new(),
            schedule: BTreeMap::new(),
            scheduled: 0,
            effects: BTreeMap::new(),
            quotas: Quotas::default(),
            is_interrupted: false,
            runs_ahead: false,
            state_hash: StateHash::NONE,
            holds_ended_state: false,
            deferred: BTreeMap::new(),
            parking: Parking::default(),
            migrated: Since::default(),
            receipts: Receipts::default(),
            author: Author::Unknown,
            last_call: None,
            parked_letter_timeout: Duration::ZERO,
            watches_presence: false,
            is_real_time: false,
            seats: 0,
            seat: Since::default(),
            is_taken_over: false,
            has_unchecked_time: false,
        }
    }

    /// Before the first turn after a restore, notes which deliveries and letters came with the image.
    /// The log lacks their confirmations, so they count against nobody.
    pub(in crate::actor) fn take_over(&mut self, setup: &Setup) {
        self.seat = setup.seating.offer;
        if !std::mem::replace(&mut self.is_taken_over, true) {
            self.watches_presence = setup.game.watches_presence(&self.address);
            self.is_real_time = setup.game.is_real_time(&self.address);
            self.seats = setup.game.seats(&self.address);
            let Sessions { all, feed, .. } = &mut self.sessions;
            all.current_mut().for_each(|(_, session)| session.await_holder(feed));
            self.sessions.line_up_introductions();
            self.letters.doubt_all();
        }
    }

    /// The next input that time alone brings, and when: a timer, or the end of a letter's wait.
    pub(in crate::actor) fn next_due(&self) -> Option<(WallTime, Input)> {
        let timer = self.schedule.first_key_value();
        match self.parking.next_end(self.parked_letter_timeout) {
            Some(end) if timer.is_none_or(|(due, _)| end.0 < due.time) => Some(end),
            _ => timer.map(|(due, id)| (due.time, Input::Timer(*id))),
        }
    }

    /// The letters, with what they need to send.
    pub(in crate::actor) fn post<'a>(
        &'a mut self,
        key: AddressKey,
        out: &'a mut Vec<Outgoing>,
    ) -> (&'a mut Letters, Post<'a>) {
        let (time, version) = (self.letters.time(), self.letters.version);
        let is_taken_over = self.is_taken_over;
        (&mut self.letters, Post { me: &self.address, key, time, version, is_taken_over, out })
    }

    /// The outputs that a new owner must send again. Sessions aren't among them: their gateways
    /// ask.
    pub(in crate::actor) fn resend(&mut self, key: AddressKey, out: &mut Vec<Outgoing>) {
        let (letters, mut post) = self.post(key, out);
        letters.resend(&mut post, |_| true);
        for (&effect, Effect { work, originator, .. }) in &self.effects {
            let (address, work) = (self.address.clone(), work.clone());
            let (actor, originator) = (key.id_of(&address), originator.clone());
            out.push(Outgoing::Effect { actor, address, effect, work, originator });
        }
    }

    /// Applies a turn: first it consumes the input, then it applies the outputs, among which
    /// it answers the sender.
    pub(in crate::actor) fn apply(&mut self, turn: TurnRecord, sink: &mut Sink) {
        let TurnRecord { time, seed, input, result } = turn;
        self.time = self.time.max(time);
        self.letters.note_turn(self.time);
        sink.random.seed(!seed);
        // Most of clients' turns start nothing, and needn't copy a name.
        let is_idle = result.as_ref().is_ok_and(|it| !it.outputs.iter().any(Output::starts_work));
        sink.originator = match input {
            Input::Send { .. } if is_idle => Originator::default(),
            _ => self.originator_of(&input).next(),
        };
        let TurnResult { handled, answer, outputs, trace } = match result {
            Ok(result) => result,
            Err(why) => return self.fail(input, why, sink),
        };
        sink.originator.set_trace(trace);
        self.consume(&input, sink);
        // A firing that fails is no step, or a timer that ends nodes would outlast its player's bar.
        if let Input::Timer(id) = input
            && let Some(timer) = self.timers.get_mut(&id)
        {
            timer.originator = sink.originator.clone();
        }
        if handled && !std::mem::replace(&mut self.started, true) {
            self.life = Life::begun_by(seed);
            // A letter may have waited only for a release that lets it create the actor.
            self.parking.try_all_again();
        }
        let deferral = outputs.iter().find_map(|output| match *output {
            Output::Defer { ask, patience } => Some((ask, patience)),
            _ => None,
        });
        let (mut outputs, mut closes) = (outputs.into_iter(), Closes::default());
        let before_answer = outputs.by_ref().take_while(|it| !matches!(it, Output::Reply));
        before_answer.for_each(|output| self.perform_or_put_off(output, &mut closes, sink));
        match (self.finish(input, sink), deferral) {
            (Some(asker), Some((ask, patience))) => {
                if let Asker::Client { session, .. } = asker {
                    self.sessions.defer(session, sink.out);
                }
                let deadline = self.due_after(patience);
                self.schedule.insert(deadline, TimerId(ask.0));
                self.deferred.insert(ask, Box::new((deadline, asker)));
            }
            (Some(asker), None) => self.answer(asker, Ok(answer.unwrap_or(NIL)), sink),
            (None, _) => {}
        }
        outputs.for_each(|output| self.perform_or_put_off(output, &mut closes, sink));
        closes.outputs.into_iter().for_each(|output| self.perform(output, sink));
    }

    /// A session that is to be closed gets no later push or broadcast while its close waits.
    fn perform_or_put_off(&mut self, output: Output, closes: &mut Closes, sink: &mut Sink) {
        match output {
            Output::Close { session, .. } => {
                self.sessions.with(session, |it, feed| it.unread.unsubscribe(feed));
                closes.sessions.insert(session);
                closes.outputs.push(output);
            }
            Output::End => closes.outputs.push(output),
            Output::Push { session, .. } | Output::Newest { session: Some(session), .. }
                if closes.sessions.contains(&session) => {}
            _ => self.perform(output, sink),
        }
    }

    /// For the session with this id, which it may lack so far.
    pub(in crate::actor) fn wishes(&self, id: SessionId) -> Wishes {
        let mut others =
            self.sessions.all.current().iter().filter(|(other, it)| **other != id && it.is_open());
        let is_free = self.seats > 0 && others.nth(usize::from(self.seats) - 1).is_none();
        let seat = if is_free { self.seat } else { Since::default() };
        Wishes { watches_presence: self.watches_presence, seat }
    }

    pub(in crate::actor) fn consume(&mut self, input: &Input, sink: &mut Sink) {
        let time = self.time;
        let (Self { sessions, .. }, out) = (&mut *self, &mut *sink.out);
        match *input {
            Input::Join { session: id, ref client, ref key, holder, .. } => {
                let (wishes, sessions) = (self.wishes(id), &mut self.sessions);
                let binding = Binding(sink.random.u64(1..1 << 53));
                let rights = Rights::new(sink.key.mark_of(&client.claims), key.clone());
                let mut session =
                    Session::new(id, (client.clone(), rights), binding, holder, &sessions.feed);
                session.ran_at = time;
                if sink.is_live {
                    session.contact = Contact::Attached;
                }
                session.tell(&sessions.feed, session.attached(&sessions.feed, wishes), out);
                sessions.all.insert(id, Box::new(session));
                sessions.are_counted = false;
                // The game must not hear that a session has left while that is open again.
                self.parking.remove_all(
                    |it| matches!(it.input, Unrun::Leave { session, .. } if session == id),
                );
            }
            Input::Send { session, seq, .. } => {
                sessions.with(session, |it, _| (it.ran, it.ran_at) = (seq, time))
            }
            Input::Leave { session, ref why } if *why == withdrawn() => {
                self.withdraw(session, sink);
            }
            Input::Leave { session, ref why } => {
                sessions.abandon(session, why.clone(), out);
                self.forget_asks_of(session);
                self.sessions.all.settle(session);
            }
            Input::Away(session) => sessions.with(session, |it, feed| {
                it.set_attendance(Attendance::Away(0));
                it.tell(feed, News::DisconnectNotice(it.holder.epoch), out);
            }),
            Input::Back(session) => sessions.with(session, |it, feed| {
                it.set_attendance(Attendance::Present);
                // This shows the gateway whether it missed a broadcast since it attached.
                it.tell(feed, News::Ack, out);
            }),
            Input::Doubt(session) => {
                sessions.with(session, |it, _| it.set_attendance(Attendance::InDoubt));
            }
            Input::Introduce(session) => sessions.introduce(session, out),
            Input::Letter(ref letter) => {
                let (letters, mut post) = self.post(sink.key, out);
                letters.ran(&mut post, letter);
            }
            Input::Timer(id) => {
                self.answer_deferred(AskId(id.0), || Err(never_answered()), sink);
                if let Some(mut timer) = self.take_timer(id)
                    && timer.repeat != Repeat::Never
                {
                    timer.wind(time);
                    self.set_timer(id, timer);
                }
            }
            Input::EffectDone { effect, .. } => self.forget_effect(effect),
            Input::CloseStream(to) => {
                let (letters, mut post) = self.post(sink.key, out);
                letters.close(&mut post, to);
            }
            Input::Retry(_) | Input::LastTurn | Input::Import => {}
            Input::Reset => {
                self.is_deleted_for_good = false;
                self.parking.remove_all(|it| {
                    it.has_outlived_its_actor()
                        || (it.is_for_this_life_only() && !it.may_have_run())
                });
            }
            Input::GiveUp(id) => self.give_up_on(id, sink),
            Input::Discard(id) => self.discard(id, sink),
            Input::Delete | Input::DeleteForGood => {
                sessions.erase_all(out);
                self.is_deleted_for_good |= matches!(input, Input::DeleteForGood);
                self.parking.remove_all(|it| !it.input.can_go_back() || it.may_have_run());
            }
        }
    }

    fn perform(&mut self, output: Output, sink: &mut Sink) {
        match output {
            Output::Tell { to, message } => self.write(to, Content::Tell(message, self.life), sink),
            Output::TellWithNamesake { to, message } => {
                self.write(to, Content::Tell(message, self.life.with_namesake()), sink);
            }
            Output::Ask { to, message, then } => {
                self.write(to, Content::Ask { message, then, life: self.life }, sink);
            }
            Output::Push { session, message } => {
                self.sessions.deliver(session, Delivery::Push(message), sink.out);
            }
            Output::Broadcast(message) => self.sessions.broadcast(None, message, sink),
            Output::Newest { session: None, key, message } => {
                self.sessions.broadcast(Some(key), message, sink);
            }
            Output::Newest { session: Some(session), key, message } => {
                self.sessions.push_newest(session, (key, message), sink);
            }
            // `apply` handles these, because it knows who asked.
            Output::Defer { .. } | Output::Reply => {}
            Output::Admitted(session) => self.sessions.introduce(session, sink.out),
            Output::Answer { ask, body } => self.answer_deferred(ask, || Ok(body), sink),
            Output::Close { session, reason } => {
                self.sessions.close(session, Failure::new(Code::Ended, reason), sink.out);
            }
            Output::SetTimer { id, after, repeat, message } => {
                let (after, rounding) = round_up(after);
                let (due, originator) = (self.due_after(after), sink.originator.clone());
                self.set_timer(id, Box::new(Timer { due, rounding, repeat, message, originator }));
            }
            Output::CancelTimer(id) => {
                self.take_timer(id);
                self.parking.cancel_timer(id);
            }
            Output::Effect { id: effect, work } => {
                let originator = sink.originator.clone();
                self.forget_effect(effect);
                self.quotas.add(&originator, kept_weight(&work));
                self.effects.insert(
                    effect,
                    Effect { work: work.clone(), is_awaited: true, originator: originator.clone() },
                );
                let (actor, address) = (sink.key.id_of(&self.address), self.address.clone());
                sink.out.push(Outgoing::Effect { actor, address, effect, work, originator });
            }
            Output::End => {
                (self.started, self.holds_ended_state) = (false, true);
                (self.life, self.author) = (Life::default(), Author::Unknown);
                while let Some((&ask, _)) = self.deferred.first_key_value() {
                    self.answer_deferred(ask, || Err(ended_unanswered()), sink);
                }
                self.last_call = None;
                self.end_parking(sink);
                while let Some((&id, _)) = self.timers.first_key_value() {
                    self.take_timer(id);
                }
                (self.timers, self.schedule) = Default::default();
                self.effects.values_mut().for_each(|effect| effect.is_awaited = false);
                self.sessions.close_all(&Failure::new(Code::Ended, "the actor ended"), sink.out);
            }
        }
    }

    /// Ends an input that has run, and returns who waits for its answer.
    fn finish(&mut self, input: Input, sink: &mut Sink) -> Option<Asker> {
        let (address, content) = match input {
            Input::Send { session, seq, ask: true, .. } => {
                let binding = self.sessions.get(session).map_or(Binding(0), |it| it.binding);
                return Some(Asker::Client { session, binding, seq });
            }
            Input::Send { session, .. } => {
                self.sessions.with(session, |it, feed| it.tell(feed, News::Ack, sink.out));
                return None;
            }
            Input::Letter(Letter { from, content, .. }) => (from, content),
            Input::Retry(id) => match self.parking.finish(id)? {
                Unrun::Letter { from, content } => (from, content),
                _ => return None,
            },
            _ => return None,
        };
        self.receipts.note_letter(&address, &content, self.time);
        let Content::Ask { then, life, .. } = content else { return None };
        Some(Asker::Actor { address, then, life })
    }

    pub(in crate::actor) fn answer(
        &mut self,
        asker: Asker,
        answer: Result<Bytes, Failure>,
        sink: &mut Sink,
    ) {
        match asker {
            Asker::Client { session, seq: to, .. } => {
                let delivery = match answer {
                    Ok(body) => Delivery::Answer { to, body },
                    Err(why) => Delivery::Failed { to, why },
                };
                self.sessions.deliver(session, delivery, sink.out);
            }
            Asker::Actor { address, then, life } => {
                self.write(address, Content::Answer { then, answer, life }, sink);
            }
            Asker::InDoubt { address, then, life } => {
                self.write(address, Content::DoubtfulAnswer { then, answer, life }, sink);
            }
        }
    }

    /// Who still waits for the answer to this deferred ask.
    pub(in crate::actor) fn asker_of(&self, ask: AskId) -> Option<&Asker> {
        self.deferred.get(&ask).map(|it| &it.1)
    }

    /// An actor that has asked itself has gone back with its answer.
    pub(in crate::actor) fn doubt_deferred_asks(&mut self) {
        for (_, asker) in self.deferred.values_mut().map(Box::as_mut) {
            if let Asker::Actor { address, then, life } = asker
                && *address != self.address
            {
                *asker =
                    Asker::InDoubt { address: address.clone(), then: then.clone(), life: *life };
            }
        }
    }

    fn answer_deferred(
        &mut self,
        ask: AskId,
        answer: impl FnOnce() -> Result<Bytes, Failure>,
        sink: &mut Sink,
    ) {
        let Some((deadline, asker)) = self.deferred.remove(&ask).map(|it| *it) else { return };
        self.schedule.remove(&deadline);
        if let Asker::Client { session, binding, .. } = asker {
            // The session may have expired, and another may have taken its id.
            match self.sessions.all.get_mut(&session) {
                Some(session) if session.binding == binding => session.deferred -= 1,
                _ => return,
            }
        }
        self.answer(asker, answer(), sink);
    }

    /// The client would take an ask that its channel's close leaves open for one that was refused.
    fn withdraw(&mut self, id: SessionId, sink: &mut Sink) {
        let is_its = |it: &Asker| matches!(*it, Asker::Client { session, .. } if session == id);
        let open = self.deferred.iter().filter(|(_, it)| is_its(&it.1)).map(|(ask, _)| *ask);
        for ask in Vec::from_iter(open) {
            let reason = "it has run, but the client's token was replaced before its answer";
            self.answer_deferred(ask, || Err(Failure::new(never_answered().code, reason)), sink);
        }
        let why = Failure { code: Code::Denied, ..withdrawn() };
        self.sessions.close(id, why, sink.out);
    }

    /// Drops the deferred asks of a session that can get no answer any more.
    fn forget_asks_of(&mut self, id: SessionId) {
        let session = self.sessions.all.get_mut(&id);
        if session.is_none_or(|session| std::mem::take(&mut session.deferred) == 0) {
            return;
        }
        self.deferred.retain(|_, it| {
            let is_its = matches!(it.1, Asker::Client { session, .. } if session == id);
            !(is_its && self.schedule.remove(&it.0).is_some())
        });
    }

    pub(in crate::actor) fn write(&mut self, to: Address, content: Content, sink: &mut Sink) {
        let (letters, mut post) = self.post(sink.key, sink.out);
        letters.write(&mut post, to, (content, sink.originator.for_letter()), &mut sink.random);
    }

    /// How many firings of a timer that skips this input stands in for.
    pub(in crate::actor) fn missed_firings(&self, input: &Input, now: WallTime) -> u64 {
        let Input::Timer(id) = input else { return 0 };
        self.timers.get(id).map_or(0, |timer| timer.missed(now))
    }

    /// Has each timer that catches up, and is overdue, fire once and not for every period since.
    pub(in crate::actor) fn skip_missed_firings(&mut self, now: WallTime) {
        for timer in
            self.timers.values_mut().filter(|it| matches!(it.repeat, Repeat::CatchingUp(_)))
        {
            timer.due.time = timer.due.time.max(now);
        }
        self.reschedule();
    }

    /// Has every timer, and the deadline of every deferred ask, come this much later.
    pub(in crate::actor) fn postpone(&mut self, now: WallTime, by: Duration) {
        self.time = self.time.max(now);
        self.timers.values_mut().for_each(|timer| timer.due.time = timer.due.time + by);
        self.deferred.values_mut().for_each(|ask| ask.0.time = ask.0.time + by);
        self.reschedule();
    }

    /// Sets its time back, and its timers and deadlines with it.
    pub(in crate::actor) fn set_back(&mut self, by: Duration) {
        let back = |time: &mut WallTime| time.0 = time.0.saturating_sub(by.as_micros() as u64);
        back(&mut self.time);
        self.timers.values_mut().for_each(|timer| back(&mut timer.due.time));
        self.deferred.values_mut().for_each(|ask| back(&mut ask.0.time));
        self.reschedule();
        self.has_unchecked_time = false;
    }

    pub(in crate::actor) fn backdate(&mut self, id: TimerId, due: WallTime) {
        if let Some(mut timer) = self.take_timer(id) {
            timer.due.time = due;
            self.set_timer(id, timer);
        }
    }

    fn due_after(&mut self, delay: Duration) -> Due {
        self.scheduled += 1;
        Due { time: self.time + delay, number: self.scheduled }
    }

    fn reschedule(&mut self) {
        self.schedule = self.timers.iter().map(|(id, timer)| (timer.due, *id)).collect();
        self.schedule.extend(self.deferred.iter().map(|(ask, it)| (it.0, TimerId(ask.0))));
    }

    fn set_timer(&mut self, id: TimerId, timer: Box<Timer>) {
        self.take_timer(id);
        self.schedule.insert(timer.due, id);
        self.quotas.add(&timer.originator, kept_weight(&timer.message));
        self.timers.insert(id, timer);
    }

    fn take_timer(&mut self, id: TimerId) -> Option<Box<Timer>> {
        let timer = self.timers.remove(&id)?;
        self.schedule.remove(&timer.due);
        self.quotas.remove(&timer.originator, kept_weight(&timer.message));
        Some(timer)
    }

    fn forget_effect(&mut self, id: EffectId) {
        if let Some(Effect { work, originator, .. }) = self.effects.remove(&id) {
            self.quotas.remove(&originator, kept_weight(&work));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::game::Client;
    use crate::api::tuning::actors::INSTIGATED_STEPS;
    use crate::ids::StreamId;

    fn message() -> Message {
        Message { name: "tick".into(), body: Bytes::new() }
    }

    fn run(runtime: &mut RuntimeState, input: Input, result: Result<Vec<Output>, Failure>) {
        let result =
            result.map(|outputs| TurnResult { handled: true, outputs, ..Default::default() });
        let turn = TurnRecord { time: WallTime(0), seed: 0, input, result };
        runtime.apply(turn, &mut Sink::new(AddressKey(1), &mut Vec::new(), true));
    }

    #[test]
    fn a_timer_whose_period_is_no_whole_microseconds_is_never_early_and_does_not_drift() {
        let (runtime, id) = (&mut RuntimeState::new("room/1".parse().unwrap()), TimerId(1));
        let after = Duration::from_secs(1) / 60;
        let timer =
            Output::SetTimer { id, after, repeat: Repeat::CatchingUp(after), message: message() };
        run(runtime, Input::Timer(TimerId(0)), Ok(vec![timer]));
        for firing in 1..=3600 {
            let due = runtime.next_due().unwrap().0.since(WallTime(0));
            let late = due.checked_sub(after * firing);
            assert!(late.is_some_and(|it| it.as_micros() == 0), "firing {firing} is at {due:?}");
            run(runtime, Input::Timer(id), Ok(Vec::new()));
        }
    }

    fn letter_of_eve() -> Input {
        Input::Letter(Letter {
            from: "room/1".parse().unwrap(),
            stream: StreamId(1),
            seq: 1,
            acked: 0,
            content: Content::Tell(message(), Life::default()),
            originator: Originator::of(&Client { subject: "eve".into(), ..Client::default() }),
            salvaged_from: None,
            repetition: Default::default(),
            may_not_create: false,
        })
    }

    #[test]
    #[should_panic(expected = "at decant.jobs/all")]
    fn known_issue_a_players_bar_stops_no_job() {
        for (actor, player) in [("room/2", Some("eve")), ("decant.jobs/all", None)] {
            let (runtime, id) = (&mut RuntimeState::new(actor.parse().unwrap()), TimerId(1));
            let (after, message) = (Duration::ZERO, message());
            let timer = Output::SetTimer { id, after, repeat: Repeat::CatchingUp(after), message };
            run(runtime, letter_of_eve(), Ok(vec![timer]));
            assert_eq!(runtime.originator_of(&Input::Timer(id)).payer(), player, "at {actor}");
        }
    }

    #[test]
    fn a_repeating_timer_is_its_players_for_a_few_firings_and_for_as_long_as_it_fails() {
        let (runtime, id) = (&mut RuntimeState::new("room/1".parse().unwrap()), TimerId(1));
        let (after, message) = (Duration::ZERO, message());
        let timer = Output::SetTimer { id, after, repeat: Repeat::CatchingUp(after), message };
        run(runtime, letter_of_eve(), Ok(vec![timer]));
        for _ in 0..2 * INSTIGATED_STEPS {
            run(runtime, Input::Timer(id), Err(Failure::new(Code::Halted, "")));
        }
        for _ in 0..INSTIGATED_STEPS {
            assert_eq!(runtime.originator_of(&Input::Timer(id)).player(), Some("eve"));
            run(runtime, Input::Timer(id), Ok(Vec::new()));
        }
        assert_eq!(runtime.originator_of(&Input::Timer(id)).player(), None);
        let (parked, _) = runtime.parking.iter().next().unwrap();
        assert_eq!(runtime.originator_of(&Input::Retry(parked)).player(), Some("eve"));
    }
}
