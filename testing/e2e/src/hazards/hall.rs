//! A chat room that remembers who came and who left.

use decant::{Actor, Client, Code, Context, Failure, Handle, Inbox, SessionId, data, message};

#[data]
#[derive(Default)]
pub struct Hall {
    /// The sessions of players, in the order in which they joined.
    members: Vec<SessionId>,
    lines: u64,
    departures: Departures,
}

/// The subject of each session that ended, and why it did.
pub type Departures = Vec<(String, Code)>;

#[data]
pub enum Speak {
    /// Broadcasts a line of this many bytes.
    ToAll(usize),
    /// Pushes lines to the member with this place in the order of joining.
    ToOne { member: usize, lines: usize, bytes: usize },
}
message!(Speak, "speak");

#[data]
#[derive(Debug)]
pub struct Said {
    pub number: u64,
    pub text: String,
}
message!(Said, "said");

#[data]
pub struct WhoLeft;
message!(WhoLeft, "who_left" => Departures);

impl Hall {
    fn next_line(&mut self, bytes: usize) -> Said {
        self.lines += 1;
        Said { number: self.lines, text: "x".repeat(bytes) }
    }
}

impl Actor for Hall {
    const KIND: &str = "hall";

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

impl Handle<Speak> for Hall {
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

impl Handle<WhoLeft> for Hall {
    fn handle(&mut self, _: WhoLeft, _: &mut Context<Self>) -> Departures {
        self.departures.clone()
    }
}
