//! A chat room that remembers who came and who left.

use decant::{Actor, Client, Code, Context, Failure, Handle, Inbox, SessionId, message};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Hall<const R: bool> {
    /// The sessions of players, in the order in which they joined.
    members: Vec<SessionId>,
    lines: u64,
    departures: Departures,
}

/// The subject of each session that ended, and why it did.
pub type Departures = Vec<(String, Code)>;

#[derive(Serialize, Deserialize)]
pub enum Speak {
    /// Broadcasts a line of this many bytes.
    ToAll(usize),
    /// Pushes lines to the member with this place in the order of joining.
    ToOne { member: usize, lines: usize, bytes: usize },
}
message!(Speak, "speak");

#[derive(Debug, Serialize, Deserialize)]
pub struct Said {
    pub number: u64,
    pub text: String,
}
message!(Said, "said");

#[derive(Serialize, Deserialize)]
pub struct WhoLeft;
message!(WhoLeft, "who_left" => Departures);

impl<const R: bool> Hall<R> {
    fn next_line(&mut self, bytes: usize) -> Said {
        self.lines += 1;
        Said { number: self.lines, text: "x".repeat(bytes) }
    }
}

impl<const R: bool> Actor for Hall<R> {
    const KIND: &str = if R { "replayed-hall" } else { "saved-hall" };
    const REPLAY: bool = R;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Speak>().public::<WhoLeft>();
    }

    fn on_join(&mut self, session: SessionId, client: &Client, _: &mut Context<Self>) {
        self.members.extend((!client.backend).then_some(session));
    }

    fn on_leave(&mut self, _: SessionId, client: &Client, why: &Failure, _: &mut Context<Self>) {
        self.departures.push((client.subject.clone(), why.code));
    }
}

impl<const R: bool> Handle<Speak> for Hall<R> {
    fn handle(&mut self, speak: Speak, cx: &mut Context<Self>) {
        match speak {
            Speak::ToAll(bytes) => cx.broadcast(&self.next_line(bytes)),
            Speak::ToOne { member, lines, bytes } => {
                let session = self.members[member];
                (0..lines).for_each(|_| cx.push(session, &self.next_line(bytes)));
            }
        }
    }
}

impl<const R: bool> Handle<WhoLeft> for Hall<R> {
    fn handle(&mut self, _: WhoLeft, _: &mut Context<Self>) -> Departures {
        self.departures.clone()
    }
}
