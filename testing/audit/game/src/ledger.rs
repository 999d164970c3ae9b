//! An actor that numbers each of its turns, chains it to the one before, and broadcasts it.

use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use decant::{
    Actor, Address, Client, Context, Failure, Handle, HandleAnswer, Inbox, Job, TimerId, message,
};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    entries: u64,
    chain: u32,
    /// State of any size. Each turn rewrites one cell, and the last entry gives their sum.
    cells: Vec<u32>,
    ticker: Option<TimerId>,
}

/// What caused a turn. `id` names the client's message that it all began with.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cause {
    kind: String,
    id: String,
    by: String,
    to: String,
    value: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    actor: String,
    n: u64,
    chain: u32,
    node: String,
    generation: u64,
    at: u64,
    #[serde(flatten)]
    cause: Cause,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pad: String,
}
message!(Entry, "entry");

#[derive(Serialize, Deserialize)]
struct Open {
    id: String,
    every_ms: u64,
    cells: u32,
}
message!(Open, "open" => Entry);

#[derive(Serialize, Deserialize)]
struct Note {
    id: String,
    deed: String,
    to: String,
    pad: usize,
}
message!(Note, "note" => Entry);

#[derive(Serialize, Deserialize)]
struct Close {
    id: String,
}
message!(Close, "close" => Entry);

// Letters, timers and the results of effects all arrive as a bare cause. The reply is its id.
message!(Cause, "cause" => String);

#[derive(Serialize, Deserialize)]
pub(crate) struct Work(String);
message!(Work, "work" => Cause);

impl Actor for Ledger {
    const KIND: &str = "ledger";

    fn register(inbox: &mut Inbox<Self>) {
        inbox
            .public::<Open>()
            .public::<Note>()
            .public::<Close>()
            .internal::<Cause>()
            .answer::<Cause>();
    }

    fn admit(&self, address: &Address, _: &Client) -> Result<(), String> {
        if address.to_string() == "ledger/private" {
            Err("it admits nobody".into())
        } else {
            Ok(())
        }
    }
}

impl Cause {
    fn new(kind: &str, id: &str, by: &str) -> Self {
        Self { kind: kind.into(), id: id.into(), by: by.into(), ..Self::default() }
    }

    fn from_client(kind: &str, id: &str, value: u64, cx: &Context<Ledger>) -> Self {
        Self { value, ..Self::new(kind, id, cx.client().map_or("", |client| &client.subject)) }
    }
}

impl Ledger {
    fn enter(&mut self, cause: Cause, cx: &mut Context<Self>) -> Entry {
        self.entries += 1;
        let (n, node, generation) = (self.entries, cx.node(), cx.generation());
        let at = cx.now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64);
        let Cause { kind, id, by, to, value } = &cause;
        self.chain = crc32(
            self.chain,
            &format!("{n} {node} {generation} {at} {kind} {id} {by} {to} {value}"),
        );
        if let Some(cell) = (n as usize * 7919).checked_rem(self.cells.len()) {
            self.cells[cell] ^= self.chain;
        }
        let (actor, node, pad) = (cx.key().into(), node.into(), String::new());
        let entry = Entry { actor, n, chain: self.chain, node, generation, at, cause, pad };
        cx.broadcast(&entry);
        entry
    }
}

impl Handle<Open> for Ledger {
    fn handle(&mut self, open: Open, cx: &mut Context<Self>) -> Entry {
        self.cells = (0..open.cells).map(|index| index.wrapping_mul(2_654_435_761)).collect();
        if open.every_ms > 0 {
            self.ticker =
                Some(cx.every(Duration::from_millis(open.every_ms), Cause::new("tick", "", "")));
        }
        self.enter(Cause::from_client("open", &open.id, 0, cx), cx)
    }
}

impl Handle<Note> for Ledger {
    fn handle(&mut self, Note { id, deed, to, pad }: Note, cx: &mut Context<Self>) -> Entry {
        let (me, value) = (cx.key(), cx.random().u64(1..2000));
        let entry =
            self.enter(Cause { to: to.clone(), ..Cause::from_client(&deed, &id, value, cx) }, cx);
        match deed.as_str() {
            "send" => cx
                .tell(&Ledger::at(to), Cause::new("letter", &id, me))
                .expect("the receiver keeps up"),
            "query" => cx
                .ask(&Ledger::at(to), Cause::new("question", &id, me), id)
                .expect("the receiver keeps up"),
            "spark" => cx
                .tell(&Spark::at(me), Cause { to, ..Cause::new("ash", &id, me) })
                .expect("the receiver keeps up"),
            "work" => _ = cx.effect(Work(id)),
            "arm" => _ = cx.after(Duration::from_millis(value), Cause::new("alarm", &id, me)),
            "panic" => {
                cx.tell(&Ledger::at(to), Cause::new("letter", &id, me))
                    .expect("the receiver keeps up");
                panic!("asked to, after changing the state and sending");
            }
            _ => {}
        }
        Entry { pad: "x".repeat(pad), ..entry }
    }
}

impl Handle<Close> for Ledger {
    fn handle(&mut self, close: Close, cx: &mut Context<Self>) -> Entry {
        if let Some(ticker) = self.ticker.take() {
            cx.cancel(ticker);
        }
        let sum = self.cells.iter().copied().map(u64::from).sum();
        self.enter(Cause::from_client("close", &close.id, sum, cx), cx)
    }
}

impl Handle<Cause> for Ledger {
    fn handle(&mut self, cause: Cause, cx: &mut Context<Self>) -> String {
        self.enter(cause, cx).cause.id
    }
}

impl HandleAnswer<Cause> for Ledger {
    type Then = String;

    fn handle_answer(
        &mut self,
        answer: Result<String, Failure>,
        id: String,
        cx: &mut Context<Self>,
    ) {
        let kind = if answer.as_ref() == Ok(&id) { "reply" } else { "wrong reply" };
        self.enter(Cause::new(kind, &id, cx.key()), cx);
    }
}

/// Passes one letter on and ends, so that resends meet an actor that has started anew.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Spark {}

impl Actor for Spark {
    const KIND: &str = "spark";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Cause>();
    }
}

impl Handle<Cause> for Spark {
    fn handle(&mut self, cause: Cause, cx: &mut Context<Self>) -> String {
        let id = cause.id.clone();
        cx.tell(&Ledger::at(&cause.to), cause).expect("the receiver keeps up");
        cx.end();
        id
    }
}

/// Leaves a line in the node's log for each run, and takes long enough to be caught by moves and
/// crashes.
pub(crate) async fn work(Work(id): Work, job: Job) -> Cause {
    // One write, so that the node's own lines can't split it.
    _ = std::io::stderr().write_all(format!("audit-effect {id} {}\n", job.id).as_bytes());
    tokio::time::sleep(Duration::from_millis(100)).await;
    Cause::new("result", &id, &job.id.to_string())
}

fn crc32(start: u32, text: &str) -> u32 {
    let step = |crc: u32, _| (crc >> 1) ^ (0xEDB8_8320 & (crc & 1).wrapping_neg());
    !text.bytes().fold(!start, |crc, byte| (0..8).fold(crc ^ u32::from(byte), step))
}
