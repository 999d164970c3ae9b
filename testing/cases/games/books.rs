//! A book notes each ask, and who comes and goes. A `match` is real-time.
use std::time::UNIX_EPOCH;

use decant::{
    Actor, Client, Context, Failure, Game, Handle, Inbox, List, SessionId, data, message,
};

#[data]
#[derive(Default)]
struct Book<const IS_MATCH: bool> {
    lines: List<String>,
}

#[data]
struct Op {
    id: String,
    pad: String,
    answer_bytes: u32,
}
message!(Op, "op" => String);

#[data]
struct Dump {}
message!(Dump, "dump" => Vec<String>);

impl<const IS_MATCH: bool> Book<IS_MATCH> {
    fn note(&mut self, what: &str, client: &Client, cx: &Context<Self>) {
        let now = cx.now().duration_since(UNIX_EPOCH).unwrap().as_millis();
        self.lines.push(format!("{now} {what} {}", client.subject));
    }
}

impl<const IS_MATCH: bool> Actor for Book<IS_MATCH> {
    const KIND: &str = if IS_MATCH { "match" } else { "saved" };
    const REAL_TIME: bool = IS_MATCH;
    const PRESENCE: bool = true;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Op>().public::<Dump>();
    }

    fn on_away(&mut self, _: SessionId, client: &Client, cx: &mut Context<Self>) {
        self.note("away", client, cx);
    }

    fn on_leave(&mut self, _: SessionId, client: &Client, _: &Failure, cx: &mut Context<Self>) {
        self.note("leave", client, cx);
    }
}

impl<const IS_MATCH: bool> Handle<Op> for Book<IS_MATCH> {
    fn handle(&mut self, op: Op, _: &mut Context<Self>) -> String {
        self.lines.push(op.id.clone());
        op.id + &"~".repeat(op.answer_bytes as usize)
    }
}

impl<const IS_MATCH: bool> Handle<Dump> for Book<IS_MATCH> {
    fn handle(&mut self, _: Dump, _: &mut Context<Self>) -> Vec<String> {
        self.lines.iter().cloned().collect()
    }
}

fn main() -> std::process::ExitCode {
    Game::new(1).actor::<Book<false>>().actor::<Book<true>>().main()
}
