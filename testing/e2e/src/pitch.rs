//! An actor for real-time play: it watches presence, sends positions and answers late.

use std::{path::PathBuf, time::Duration};

use decant::{
    Actor, Address, Asker, Client, Code, Context, Failure, Handle, HandleAnswer, HandleLater,
    Inbox, Job, Ref, SessionId, data, message,
};

/// Every position whose number divides by this is followed by a [`Sent::Goal`].
pub const POSITIONS_PER_GOAL: u64 = 100;

#[data]
#[derive(Default)]
pub struct Pitch {
    sessions: Vec<SessionId>,
    /// Lines such as `ann away`.
    news: Vec<String>,
    /// The subject of each client that was in doubt.
    doubts: Vec<String>,
    positions: u64,
    is_locked: bool,
    waiting: Vec<Asker<Wait>>,
}

/// Asks what has happened to the sessions.
#[data]
#[derive(Debug)]
pub struct News;
message!(News, "news" => Vec<String>);

/// Asks whose presence has been in doubt.
#[data]
#[derive(Debug)]
pub struct Doubts;
message!(Doubts, "doubts" => Vec<String>);

/// Sends the next position, as a broadcast and as a push to each session, and returns its number.
#[data]
#[derive(Debug)]
pub struct Kick {
    pub key: String,
    pub bytes: usize,
}
message!(Kick, "kick" => u64);

#[data]
#[derive(Debug, PartialEq, Eq)]
pub enum Sent {
    Broadcast(u64, String),
    Push(u64),
    /// Nothing replaces this one.
    Goal(u64),
}
message!(Sent, "sent");

/// An ask whose answer waits.
#[data]
#[derive(Debug)]
pub enum Wait {
    ForRelease,
    /// For an effect, which finishes once this file exists.
    ForFile(PathBuf),
    /// For the answer of another pitch.
    For(Ref<Pitch>, Box<Wait>),
}
message!(Wait, "wait" => Result<u64, Code>);

/// An ask that the pitch never answers.
#[data]
#[derive(Debug)]
pub struct Forget;
message!(Forget, "forget");

#[data]
#[derive(Debug)]
pub enum Referee {
    /// Answers each waiting ask twice, first with its place in the line.
    Release,
    Count,
    End,
    /// While it is locked, no player is admitted.
    Lock(bool),
    /// Closes the sessions of all players.
    SendOff,
}
// The answer is how many asks wait for a release.
message!(Referee, "referee" => usize);

#[data]
#[derive(Debug)]
pub struct Gate(PathBuf, Asker<Wait>);
message!(Gate, "gate" => Opened);

#[data]
#[derive(Debug)]
pub struct Opened(Asker<Wait>);
message!(Opened, "opened");

pub(crate) async fn wait_for_gate(Gate(file, asker): Gate, _: Job) -> Opened {
    while !file.exists() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Opened(asker)
}

impl Actor for Pitch {
    const KIND: &str = "pitch";
    const PRESENCE: bool = true;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<News>().public::<Kick>().public::<Wait>().public::<Forget>();
        inbox.public::<Referee>().public::<Doubts>().internal::<Opened>().answer::<Wait>();
    }

    fn admit(&self, _: &Address, client: &Client) -> Result<(), String> {
        if self.is_locked && !client.backend { Err("the pitch is locked".into()) } else { Ok(()) }
    }

    fn on_join(&mut self, session: SessionId, client: &Client, _: &mut Context<Self>) {
        self.sessions.extend((!client.backend).then_some(session));
    }

    fn on_away(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.news.push(format!("{} away", client.subject));
    }

    fn on_back(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.news.push(format!("{} back", client.subject));
    }

    fn on_doubt(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.doubts.push(client.subject.clone());
    }

    fn on_leave(&mut self, _: SessionId, client: &Client, why: &Failure, _: &mut Context<Self>) {
        self.news.push(format!("{} {:?}", client.subject, why.code));
    }
}

impl Handle<News> for Pitch {
    fn handle(&mut self, _: News, _: &mut Context<Self>) -> Vec<String> {
        self.news.clone()
    }
}

impl Handle<Doubts> for Pitch {
    fn handle(&mut self, _: Doubts, _: &mut Context<Self>) -> Vec<String> {
        self.doubts.clone()
    }
}

impl Handle<Kick> for Pitch {
    fn handle(&mut self, Kick { key, bytes }: Kick, cx: &mut Context<Self>) -> u64 {
        self.positions += 1;
        let number = self.positions;
        cx.broadcast_newest(&key, &Sent::Broadcast(number, "x".repeat(bytes)));
        self.sessions.iter().for_each(|&to| cx.push_newest(to, &key, &Sent::Push(number)));
        if number.is_multiple_of(POSITIONS_PER_GOAL) {
            cx.broadcast(&Sent::Goal(number));
        }
        number
    }
}

impl HandleLater<Wait> for Pitch {
    fn handle_later(&mut self, wait: Wait, asker: Asker<Wait>, cx: &mut Context<Self>) {
        match wait {
            Wait::ForRelease => self.waiting.push(asker),
            Wait::ForFile(file) => _ = cx.effect(Gate(file, asker)),
            Wait::For(other, wait) => cx.ask(&other, *wait, asker),
        }
    }
}

impl HandleLater<Forget> for Pitch {
    const PATIENCE: Duration = Duration::from_secs(2);

    fn handle_later(&mut self, _: Forget, _: Asker<Forget>, _: &mut Context<Self>) {}
}

impl Handle<Referee> for Pitch {
    fn handle(&mut self, call: Referee, cx: &mut Context<Self>) -> usize {
        match call {
            Referee::Release => {
                for (place, asker) in (1..).zip(self.waiting.drain(..)) {
                    cx.answer(asker, Ok(place));
                    cx.answer(asker, Ok(u64::MAX));
                }
            }
            Referee::Count => {}
            Referee::SendOff => self.sessions.drain(..).for_each(|it| cx.close(it, "sent off")),
            Referee::Lock(is_locked) => self.is_locked = is_locked,
            Referee::End => cx.end(),
        }
        self.waiting.len()
    }
}

impl Handle<Opened> for Pitch {
    fn handle(&mut self, Opened(asker): Opened, cx: &mut Context<Self>) {
        cx.answer(asker, Ok(0));
    }
}

impl HandleAnswer<Wait> for Pitch {
    type Then = Asker<Wait>;

    fn handle_answer(
        &mut self,
        answer: Result<Result<u64, Code>, Failure>,
        asker: Asker<Wait>,
        cx: &mut Context<Self>,
    ) {
        cx.answer(asker, answer.map_err(|why| why.code).flatten());
    }
}
