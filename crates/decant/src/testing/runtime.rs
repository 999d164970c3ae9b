//! What a cluster does for its actors, in memory and without types.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};
use std::time::Duration;

use bytes::Bytes;
use decant_core::api::config::Config;
use decant_core::api::game::{Call, Game as _, Output, Turn, ended_unanswered, never_answered};
use decant_core::ids::{AskId, Generation};
use decant_core::time::WallTime;
use decant_wire::Message;

use super::checked::{Checked, describe};
use super::session::{Key, Session};
use crate::{Address, Client, Code, Failure, Game, Job, Rng, Sender, SessionId, TimerId};

const START_OF_2030: WallTime = WallTime(1_893_456_000_000_000);

/// Past this, actors are taken to be messaging each other for ever.
const MAX_LETTERS_PER_CALL: usize = 1_000_000;

type Answer = Result<Bytes, Failure>;

pub(super) struct Runtime {
    game: Game,
    random: Rng,
    now: WallTime,
    generation: Generation,
    actors: BTreeMap<Address, Checked>,
    /// A session's id is its index.
    sessions: Vec<Session>,
    letters: VecDeque<Letter>,
    /// In the order that they were set, which breaks ties.
    alarms: Vec<Alarm>,
    /// The pending effects, each with whether its actor still waits for the result.
    effects: Vec<(Job, Message, bool)>,
    deferred: BTreeMap<(Address, AskId), Asker>,
    /// The answers to the test's own asks, by their numbers.
    pub(super) answers: Vec<Option<Answer>>,
    pub(super) backlogged: Vec<Address>,
}

struct Letter {
    from: Address,
    to: Address,
    content: Content,
}

enum Content {
    Message { message: Message, then: Option<Message> },
    Answer { then: Message, answer: Answer },
    Undelivered { message: Message, why: Failure },
}

enum Asker {
    Test { number: usize, session: Option<SessionId> },
    Actor { address: Address, then: Message },
}

struct Alarm {
    actor: Address,
    due: WallTime,
    cause: Cause,
}

#[derive(Clone)]
enum Cause {
    Timer { id: TimerId, every: Option<Duration>, message: Message },
    Unanswered(AskId),
    Expiry(SessionId),
}

impl Runtime {
    pub(super) fn new(game: Game, seed: u64) -> Self {
        Self {
            game,
            random: Rng::with_seed(seed),
            now: START_OF_2030,
            generation: Generation(1),
            actors: BTreeMap::new(),
            sessions: Vec::new(),
            letters: VecDeque::new(),
            alarms: Vec::new(),
            effects: Vec::new(),
            deferred: BTreeMap::new(),
            answers: Vec::new(),
            backlogged: Vec::new(),
        }
    }

    pub(super) fn session(&mut self, id: SessionId) -> &mut Session {
        &mut self.sessions[id.0 as usize]
    }

    pub(super) fn saved(&self, actor: &Address) -> Option<&[u8]> {
        self.actors.get(actor).map(Checked::saved)
    }

    #[track_caller]
    pub(super) fn join(&mut self, actor: &Address, client: Client) -> Result<SessionId, Failure> {
        let session = SessionId(self.sessions.len() as u128);
        self.sessions.push(Session::new(actor.clone(), client.clone()));
        if let Err(why) = self.turn(actor, Call::Join { session, client: &client }, None) {
            self.sessions.pop();
            return Err(why);
        }
        self.settle();
        Ok(session)
    }

    #[track_caller]
    pub(super) fn leave(&mut self, session: SessionId, why: &Failure) {
        let Some((actor, client)) = self.open(session) else { return };
        self.close(session, why.clone());
        self.unwatched_turn(&actor, Call::Leave { session, client: &client, why });
        self.settle();
    }

    #[track_caller]
    pub(super) fn drop_out(&mut self, session: SessionId) {
        let Some((actor, client)) = self.open(session) else { return };
        assert!(self.session(session).kept.is_none(), "{} is away already", client.subject);
        self.session(session).kept = Some(Vec::new());
        self.set_alarm(&actor, Config::default().session_timeout, Cause::Expiry(session));
        self.unwatched_turn(&actor, Call::Away { session, client: &client });
        self.settle();
    }

    #[track_caller]
    pub(super) fn come_back(&mut self, session: SessionId) {
        let was_away = self.session(session).come_back();
        let Some((actor, client)) = self.open(session) else { return };
        assert!(was_away, "{} is not away; call `drop_out` first", client.subject);
        self.alarms.retain(|it| !matches!(it.cause, Cause::Expiry(other) if other == session));
        self.unwatched_turn(&actor, Call::Back { session, client: &client });
        self.settle();
    }

    fn open(&mut self, session: SessionId) -> Option<(Address, Client)> {
        let Session { actor, client, closed, .. } = self.session(session);
        closed.is_none().then(|| (actor.clone(), client.clone()))
    }

    /// Asks on the test's behalf, and returns the number of the answer.
    #[track_caller]
    pub(super) fn ask(&mut self, to: &Address, from: Sender, message: &Message) -> usize {
        let number = self.answers.len();
        self.answers.push(None);
        let session = if let Sender::Session(id, _) = from { Some(id) } else { None };
        match session.and_then(|id| self.session(id).closed.clone()) {
            Some(why) => self.answers[number] = Some(Err(why)),
            None => self.run_ask(to, from, message, Asker::Test { number, session }),
        }
        self.settle();
        number
    }

    #[track_caller]
    pub(super) fn advance(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(next) = self.first_alarm_due(end) {
            let Alarm { actor, due, cause } = self.alarms.remove(next);
            self.now = due;
            match &cause {
                Cause::Timer { id, every, message } => {
                    every.iter().for_each(|every| self.set_alarm(&actor, *every, cause.clone()));
                    let from = Sender::Timer(*id);
                    self.unwatched_turn(&actor, Call::Message { from, message, ask: false });
                }
                Cause::Unanswered(ask) => self.answer_deferred(&actor, *ask, Err(never_answered())),
                Cause::Expiry(session) => {
                    self.session(*session).kept = None;
                    self.leave(*session, &Failure::new(Code::Expired, "the session expired"));
                }
            }
            self.settle();
        }
        self.now = end;
    }

    fn set_alarm(&mut self, actor: &Address, after: Duration, cause: Cause) {
        self.alarms.push(Alarm { actor: actor.clone(), due: self.now + after, cause });
    }

    fn first_alarm_due(&self, by: WallTime) -> Option<usize> {
        let due = self.alarms.iter().enumerate().filter(|(_, alarm)| alarm.due <= by);
        due.min_by_key(|(_, alarm)| alarm.due).map(|(index, _)| index)
    }

    #[track_caller]
    pub(super) fn run_effects(&mut self) {
        // The results may start more effects, which wait for the next call.
        for _ in 0..self.effects.len() {
            let (job, work, is_awaited) = self.effects.remove(0);
            let attempt = || self.game.effects.attempt(job.clone(), work.clone());
            let (first, second) = (attempt(), attempt());
            let result = block_on(async {
                first.await;
                second.await
            });
            if is_awaited {
                let (from, message) = (Sender::Effect(job.id), &result);
                self.unwatched_turn(&job.actor, Call::Message { from, message, ask: false });
                self.settle();
            }
        }
    }

    pub(super) fn move_to(&mut self, game: Game) -> Result<(), String> {
        let moved = self.actors.iter().map(|(address, actor)| {
            Ok((address.clone(), Checked::new(game.kinds.load(address, actor.saved())?)))
        });
        self.actors = moved.collect::<Result<_, String>>()?;
        self.game = game;
        self.generation.0 += 1;
        Ok(())
    }

    /// Delivers letters until there are none.
    #[track_caller]
    fn settle(&mut self) {
        for _ in 0..MAX_LETTERS_PER_CALL {
            let Some(letter) = self.letters.pop_front() else { return };
            self.deliver(letter);
        }
        panic!("the actors are still messaging each other after {MAX_LETTERS_PER_CALL} turns");
    }

    #[track_caller]
    fn deliver(&mut self, Letter { from, to, content }: Letter) {
        let sender = Sender::Actor(&from);
        match content {
            Content::Message { message, then: Some(then) } => {
                self.run_ask(&to, sender, &message, Asker::Actor { address: from.clone(), then });
            }
            Content::Message { message, then: None } => {
                let call = Call::Message { from: sender, message: &message, ask: false };
                if let Err(why) = self.turn(&to, call, None) {
                    self.write(&to, from, Content::Undelivered { message, why });
                }
            }
            Content::Answer { then, answer } => {
                let call = Call::Answer { from: &from, then: &then, answer: answer.as_ref() };
                self.unwatched_turn(&to, call);
            }
            Content::Undelivered { message, why } => {
                self.unwatched_turn(
                    &to,
                    Call::Undelivered { to: &from, message: &message, why: &why },
                );
            }
        }
    }

    #[track_caller]
    fn run_ask(&mut self, to: &Address, from: Sender, message: &Message, asker: Asker) {
        let mut asker = Some(asker);
        let call = Call::Message { from, message, ask: true };
        if let (Err(why), Some(asker)) = (self.turn(to, call, Some(&mut asker)), asker) {
            self.answer(to, asker, Err(why));
        }
    }

    /// Runs a turn whose input a node would park if it failed. A test fails instead.
    #[track_caller]
    fn unwatched_turn(&mut self, actor: &Address, call: Call) {
        if let Err(why) = self.turn(actor, call, None) {
            panic!("{} failed at {actor}: {why}", describe(call));
        }
    }

    /// Runs a turn. Unless it fails, it takes the asker, if there is one.
    #[track_caller]
    fn turn(
        &mut self,
        address: &Address,
        call: Call,
        asker: Option<&mut Option<Asker>>,
    ) -> Result<(), Failure> {
        let actor = match self.actors.entry(address.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Checked::new(self.game.kinds.create(address)?)),
        };
        let (seed, time, generation) = (self.random.u64(..), self.now, self.generation);
        let (node, backlogged) = (&format!("node-{generation}"), &self.backlogged[..]);
        let (answer, mut outputs) = actor.run(&self.game.kinds, call, || {
            let (random, outputs) = (Rng::with_seed(seed), Vec::new());
            Turn { address, time, node, generation, backlogged, random, outputs }
        })?;
        // As on a node, all that the turn sends goes out before it closes anything.
        let closes = |output: &mut Output| matches!(output, Output::Close { .. } | Output::End);
        let last: Vec<_> = outputs.extract_if(.., closes).collect();
        let mut asker = asker.and_then(Option::take);
        outputs.into_iter().for_each(|output| self.apply(address, output, &mut asker));
        if let Some(asker) = asker {
            self.answer(address, asker, Ok(answer.unwrap_or_default()));
        }
        last.into_iter().for_each(|output| self.apply(address, output, &mut None));
        Ok(())
    }

    fn apply(&mut self, actor: &Address, output: Output, asker: &mut Option<Asker>) {
        match output {
            Output::Tell { to, message } => {
                self.write(actor, to, Content::Message { message, then: None });
            }
            Output::Ask { to, message, then } => {
                self.write(actor, to, Content::Message { message, then: Some(then) });
            }
            Output::Push { session, message } => self.send(actor, Some(session), None, &message),
            Output::Broadcast(message) => self.send(actor, None, None, &message),
            Output::Newest { session, key, message } => {
                let key = Key { is_broadcast: session.is_none(), key };
                self.send(actor, session, Some(key), &message);
            }
            Output::Defer { ask, patience } => {
                self.deferred.extend(asker.take().map(|asker| ((actor.clone(), ask), asker)));
                self.set_alarm(actor, patience, Cause::Unanswered(ask));
            }
            Output::Answer { ask, body } => self.answer_deferred(actor, ask, Ok(body)),
            Output::Close { session, reason } => {
                if self.sessions_of(actor).any(|(id, _)| id == session) {
                    self.close(session, Failure::new(Code::Ended, reason));
                }
            }
            Output::SetTimer { id, after, every, message } => {
                self.set_alarm(actor, after, Cause::Timer { id, every, message });
            }
            Output::CancelTimer(timer) => self.alarms.retain(|it| {
                it.actor != *actor || !matches!(it.cause, Cause::Timer { id, .. } if id == timer)
            }),
            Output::Effect { id, work } => {
                self.effects.push((Job { actor: actor.clone(), id }, work, true));
            }
            Output::End => self.end(actor),
        }
    }

    fn write(&mut self, from: &Address, to: Address, content: Content) {
        self.letters.push_back(Letter { from: from.clone(), to, content });
    }

    /// Sends to one session, or else to all that subscribed.
    fn send(&mut self, actor: &Address, to: Option<SessionId>, key: Option<Key>, sent: &Message) {
        for (id, open) in self.sessions_of(actor) {
            if to.map_or(open.client.subscribed, |to| to == id) {
                open.deliver(key.clone(), sent.clone());
            }
        }
    }

    fn answer(&mut self, from: &Address, asker: Asker, answer: Answer) {
        match asker {
            Asker::Test { number, .. } => self.answers[number] = Some(answer),
            Asker::Actor { address, then } => {
                self.write(from, address, Content::Answer { then, answer });
            }
        }
    }

    fn answer_deferred(&mut self, actor: &Address, ask: AskId, answer: Answer) {
        if let Some(asker) = self.deferred.remove(&(actor.clone(), ask)) {
            self.answer(actor, asker, answer);
        }
    }

    /// Fails the deferred asks that `is_over` picks.
    fn fail_deferred(&mut self, why: &Failure, is_over: impl Fn(&Address, &Asker) -> bool) {
        let over = self.deferred.extract_if(.., |(actor, _), asker| is_over(actor, asker));
        for ((actor, _), asker) in over.collect::<Vec<_>>() {
            self.answer(&actor, asker, Err(why.clone()));
        }
    }

    fn close(&mut self, id: SessionId, why: Failure) {
        self.fail_deferred(
            &why,
            |_, asker| matches!(asker, Asker::Test { session, .. } if *session == Some(id)),
        );
        self.session(id).closed = Some(why);
    }

    fn end(&mut self, actor: &Address) {
        self.actors.remove(actor);
        self.alarms.retain(|alarm| alarm.actor != *actor);
        for (job, _, is_awaited) in &mut self.effects {
            *is_awaited &= job.actor != *actor;
        }
        self.fail_deferred(&ended_unanswered(), |asked, _| asked == actor);
        for (_, open) in self.sessions_of(actor) {
            open.closed = Some(Failure::new(Code::Ended, "the actor ended"));
        }
    }

    fn sessions_of(&mut self, actor: &Address) -> impl Iterator<Item = (SessionId, &mut Session)> {
        let all = (0..).map(SessionId).zip(&mut self.sessions);
        all.filter(move |(_, session)| session.actor == *actor && session.closed.is_none())
    }
}

/// Runs `work` on a thread of its own, because a test may be inside a Tokio runtime already.
fn block_on<T: Send>(work: impl Future<Output = T> + Send) -> T {
    let run = || {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build();
        tokio.expect("a runtime for effects").block_on(work)
    };
    let ended = std::thread::scope(|scope| scope.spawn(run).join());
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
