//! What a cluster does for its actors, in memory and without types.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};
use std::time::Duration;

use bytes::Bytes;
use decant_core::api::game::{Call, Game as _, Output, Turn};
use decant_core::{ids::Generation, time::WallTime};
use decant_wire::Message;

use super::twin::{Twin, describe};
use crate::{Address, Client, Code, EffectId, Failure, Game, Job, Rng, Sender, SessionId, TimerId};

const START_OF_2030: WallTime = WallTime(1_893_456_000_000_000);

/// Past this, actors are taken to be messaging each other for ever.
const MAX_LETTERS_PER_CALL: usize = 1_000_000;

pub(super) struct Runtime {
    game: Game,
    random: Rng,
    now: WallTime,
    generation: Generation,
    actors: BTreeMap<Address, Twin>,
    /// A session's id is its index.
    sessions: Vec<Session>,
    letters: VecDeque<Letter>,
    /// In the order that they were set, which breaks ties.
    timers: Vec<Timer>,
    effects: Vec<Effect>,
}

struct Effect {
    job: Job,
    work: Message,
    /// False once its actor has ended. It still runs, and its result is dropped.
    is_awaited: bool,
}

pub(super) struct Session {
    actor: Address,
    pub(super) client: Client,
    pub(super) unread: Vec<Message>,
    pub(super) closed: Option<Failure>,
}

struct Letter {
    from: Address,
    to: Address,
    content: Content,
}

enum Content {
    Message { message: Message, then: Option<Message> },
    Answer { then: Message, answer: Result<Bytes, Failure> },
    Undelivered { name: String, why: Failure },
}

struct Timer {
    actor: Address,
    id: TimerId,
    due: WallTime,
    every: Option<Duration>,
    message: Message,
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
            timers: Vec::new(),
            effects: Vec::new(),
        }
    }

    pub(super) fn session(&mut self, id: SessionId) -> &mut Session {
        &mut self.sessions[id.0 as usize]
    }

    pub(super) fn saved(&self, actor: &Address) -> Option<&[u8]> {
        self.actors.get(actor).map(Twin::saved)
    }

    #[track_caller]
    pub(super) fn join(&mut self, actor: &Address, client: Client) -> Result<SessionId, Failure> {
        let session = SessionId(self.sessions.len() as u128);
        let (unread, closed) = (Vec::new(), None);
        self.sessions.push(Session {
            actor: actor.clone(),
            client: client.clone(),
            unread,
            closed,
        });
        if let Err(why) = self.turn(actor, Call::Join { session, client: &client }) {
            self.sessions.pop();
            return Err(why);
        }
        self.settle();
        Ok(session)
    }

    #[track_caller]
    pub(super) fn leave(&mut self, session: SessionId, why: &Failure) {
        let Session { actor, client, closed: closed @ None, .. } = self.session(session) else {
            return;
        };
        *closed = Some(why.clone());
        let (actor, client) = (actor.clone(), client.clone());
        self.unwatched_turn(&actor, Call::Leave { session, client: &client, why });
        self.settle();
    }

    #[track_caller]
    pub(super) fn advance(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(next) = self.first_timer_due(end) {
            let timer = self.timers.remove(next);
            self.now = timer.due;
            let (actor, message) = (timer.actor.clone(), timer.message.clone());
            let from = Sender::Timer(timer.id);
            self.timers.extend(timer.every.map(|every| Timer { due: timer.due + every, ..timer }));
            self.unwatched_turn(&actor, Call::Message { from, message: &message, ask: false });
            self.settle();
        }
        self.now = end;
    }

    fn first_timer_due(&self, by: WallTime) -> Option<usize> {
        let due = self.timers.iter().enumerate().filter(|(_, timer)| timer.due <= by);
        due.min_by_key(|(_, timer)| timer.due).map(|(index, _)| index)
    }

    #[track_caller]
    pub(super) fn run_effects(&mut self) {
        let waiting: Vec<EffectId> = self.effects.iter().map(|it| it.job.id).collect();
        for id in waiting {
            let Some(at) = self.effects.iter().position(|it| it.job.id == id) else { continue };
            let Effect { job, work, is_awaited } = self.effects.remove(at);
            let attempt = || self.game.effects.attempt(job.clone(), work.clone());
            let (first, second) = (attempt(), attempt());
            let result = block_on(async {
                first.await;
                second.await
            });
            if !is_awaited {
                continue;
            }
            let from = Sender::Effect(id);
            self.unwatched_turn(&job.actor, Call::Message { from, message: &result, ask: false });
            self.settle();
        }
    }

    pub(super) fn move_to(&mut self, game: Game) -> Result<(), String> {
        let moved = self.actors.iter().map(|(address, twin)| {
            Ok((address.clone(), Twin::new(game.kinds.load(address, twin.saved())?)))
        });
        self.actors = moved.collect::<Result<_, String>>()?;
        self.game = game;
        self.generation.0 += 1;
        Ok(())
    }

    /// Delivers letters until there are none.
    #[track_caller]
    pub(super) fn settle(&mut self) {
        for _ in 0..MAX_LETTERS_PER_CALL {
            let Some(letter) = self.letters.pop_front() else { return };
            self.deliver(letter);
        }
        panic!("the actors are still messaging each other after {MAX_LETTERS_PER_CALL} turns");
    }

    #[track_caller]
    fn deliver(&mut self, Letter { from, to, content }: Letter) {
        match content {
            Content::Message { message, then } => {
                let (sender, ask) = (Sender::Actor(&from), then.is_some());
                let result = self.turn(&to, Call::Message { from: sender, message: &message, ask });
                let content = match (then, result) {
                    (None, Ok(_)) => return,
                    (None, Err(why)) => Content::Undelivered { name: message.name, why },
                    (Some(then), answer) => {
                        Content::Answer { then, answer: answer.map(Option::unwrap_or_default) }
                    }
                };
                self.letters.push_back(Letter { from: to, to: from, content });
            }
            Content::Answer { then, answer } => {
                let call = Call::Answer { from: &from, then: &then, answer: answer.as_ref() };
                self.unwatched_turn(&to, call);
            }
            Content::Undelivered { name, why } => {
                self.unwatched_turn(&to, Call::Undelivered { to: &from, name: &name, why: &why });
            }
        }
    }

    /// Runs a turn whose failure nobody would be told of.
    #[track_caller]
    fn unwatched_turn(&mut self, actor: &Address, call: Call) {
        if let Err(why) = self.turn(actor, call) {
            panic!("{} failed at {actor}: {why}", describe(call));
        }
    }

    #[track_caller]
    pub(super) fn turn(&mut self, address: &Address, call: Call) -> Result<Option<Bytes>, Failure> {
        let twin = match self.actors.entry(address.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Twin::new(self.game.kinds.create(address)?)),
        };
        let (seed, time, generation) = (self.random.u64(..), self.now, self.generation);
        let node = &format!("node-{generation}");
        let (answer, mut outputs) = twin.run(&self.game.kinds, call, || {
            let (random, outputs) = (Rng::with_seed(seed), Vec::new());
            Turn { address, time, node, generation, backlogged: &[], random, outputs }
        })?;
        // As on a node, all that the turn sends goes out before it closes anything.
        outputs.sort_by_key(|output| matches!(output, Output::Close { .. } | Output::End));
        outputs.into_iter().for_each(|output| self.apply(address, output));
        Ok(answer)
    }

    fn apply(&mut self, actor: &Address, output: Output) {
        let letter = |to, message, then| Letter {
            from: actor.clone(),
            to,
            content: Content::Message { message, then },
        };
        match output {
            Output::Tell { to, message } => self.letters.push_back(letter(to, message, None)),
            Output::Ask { to, message, then } => {
                self.letters.push_back(letter(to, message, Some(then)));
            }
            Output::Push { session, message } => {
                for (_, open) in self.sessions_of(actor).filter(|(id, _)| *id == session) {
                    open.unread.push(message.clone());
                }
            }
            Output::Broadcast(message) => {
                for (_, open) in self.sessions_of(actor).filter(|(_, open)| open.client.subscribed)
                {
                    open.unread.push(message.clone());
                }
            }
            Output::Close { session, reason } => {
                for (_, open) in self.sessions_of(actor).filter(|(id, _)| *id == session) {
                    open.closed = Some(Failure::new(Code::Ended, &reason));
                }
            }
            Output::SetTimer { id, after, every, message } => {
                let (actor, due) = (actor.clone(), self.now + after);
                self.timers.push(Timer { actor, id, due, every, message });
            }
            Output::CancelTimer(id) => {
                self.timers.retain(|timer| (&timer.actor, timer.id) != (actor, id));
            }
            Output::Effect { id, work } => {
                let job = Job { actor: actor.clone(), id };
                self.effects.push(Effect { job, work, is_awaited: true });
            }
            Output::End => self.end(actor),
        }
    }

    fn end(&mut self, actor: &Address) {
        self.actors.remove(actor);
        self.timers.retain(|timer| timer.actor != *actor);
        self.effects.iter_mut().for_each(|it| it.is_awaited &= it.job.actor != *actor);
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
