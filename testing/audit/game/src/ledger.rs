//! An actor that numbers each of its turns, chains it to the one before, and broadcasts it.

use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use decant::{
    Actor, Address, Client, Context, Failure, Handle, HandleAnswer, Inbox, Job, TimerId, message,
};
use serde::{Deserialize, Serialize, Serializer};

use crate::sleeper::{Count, Sleeper};
use crate::{has_change, is_match, is_replayed, is_wild, version};

const KEEPS_UP: &str = "the receiver keeps up";

pub(crate) const SAVED: u8 = 0;
pub(crate) const REPLAYED: u8 = 1;
pub(crate) const REAL_TIME: u8 = 2;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger<const MODE: u8> {
    entries: u64,
    chain: u32,
    /// State of any size. Each turn rewrites one cell, and the last entry gives their sum.
    cells: Vec<u32>,
    ticker: Option<TimerId>,
    ticks: u64,
    generation: u64,
    /// The number and link of the last turn before a restore. No client can witness the next one.
    restored_after: Option<(u64, u32)>,
    turn_ms: u64,
    save_ms: SaveTime,
    /// A match's broadcasts can be lost or taken back, so it keeps its turns until they are collected.
    uncollected: Vec<Entry>,
    /// Kept until the first turn, which may run on another node.
    birth: Option<Birth>,
}

/// Where and when a match began.
#[derive(Clone, Serialize, Deserialize)]
struct Birth {
    node: String,
    generation: u64,
    at: u64,
}

/// A restored cluster counts its generations from the time in microseconds.
const RESTORED_GENERATIONS: u64 = 1 << 48;

/// Makes a state take this many milliseconds to save.
#[derive(Default, Deserialize)]
#[serde(transparent)]
struct SaveTime(u64);

impl Serialize for SaveTime {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        std::thread::sleep(Duration::from_millis(self.0));
        self.0.serialize(serializer)
    }
}

/// What caused a turn. `id` names the client's message that it all began with.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(crate) struct Cause {
    kind: String,
    id: String,
    by: String,
    pub(crate) to: String,
    pub(crate) value: u64,
}

#[derive(Clone, Serialize, Deserialize)]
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    birth: Option<Birth>,
}
message!(Entry, "entry");

#[derive(Serialize, Deserialize)]
struct Open {
    id: String,
    every_ms: u64,
    cells: u32,
    #[serde(default)]
    turn_ms: u64,
    #[serde(default)]
    save_ms: u64,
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

/// Asks how far a ledger has come, and adds nothing to its history.
#[derive(Serialize, Deserialize)]
struct Look {}
message!(Look, "look" => Standing);

#[derive(Serialize, Deserialize)]
struct Standing {
    entries: u64,
    ticks: u64,
    generation: u64,
    restored_after: Option<(u64, u32)>,
}

/// Asks a match for its turns after this one, and lets it forget the others. It adds no turn.
#[derive(Serialize, Deserialize)]
struct Collect {
    after: u64,
}
message!(Collect, "collect" => Vec<Entry>);

// Letters, timers and the results of effects all arrive as a bare cause. The reply is its id.
message!(Cause, "cause" => String);

#[derive(Serialize, Deserialize)]
pub(crate) struct Work(String, u64);
message!(Work, "work" => Cause);

impl<const MODE: u8> Actor for Ledger<MODE> {
    const KIND: &str = ["ledger", "replayed", "match"][MODE as usize];
    const REPLAY: bool = MODE == REPLAYED;
    const REPLAY_FROM_BYTES: usize = 0;
    const REAL_TIME: bool = MODE == REAL_TIME;

    fn register(inbox: &mut Inbox<Self>) {
        inbox
            .public::<Open>()
            .public::<Note>()
            .public::<Close>()
            .public::<Look>()
            .public::<Collect>()
            .internal::<Cause>()
            .answer::<Cause>();
    }

    fn on_start(&mut self, cx: &mut Context<Self>) {
        if MODE == REAL_TIME {
            let (node, generation) = (cx.node().into(), cx.generation());
            self.birth = Some(Birth { node, generation, at: micros(cx) });
        }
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
    pub(crate) fn new(kind: &str, id: &str, by: &str) -> Self {
        Self { kind: kind.into(), id: id.into(), by: by.into(), ..Self::default() }
    }

    fn from_client(kind: &str, id: &str, value: u64, cx: &Context<impl Actor>) -> Self {
        Self { value, ..Self::new(kind, id, cx.client().map_or("", |client| &client.subject)) }
    }
}

pub(crate) fn micros(cx: &Context<impl Actor>) -> u64 {
    cx.now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

/// Sends a letter to the ledger with this key, whichever kind it is.
pub(crate) fn post(to: &str, cause: Cause, cx: &mut Context<impl Actor>) {
    if is_replayed(to) {
        cx.tell(&Ledger::<REPLAYED>::at(to), cause).expect(KEEPS_UP);
    } else if is_match(to) {
        cx.tell(&Ledger::<REAL_TIME>::at(to), cause).expect(KEEPS_UP);
    } else {
        cx.tell(&Ledger::<SAVED>::at(to), cause).expect(KEEPS_UP);
    }
}

impl<const MODE: u8> Ledger<MODE> {
    /// A number that comes out otherwise if the turn is run again where it must not be: by any node
    /// for a saved ledger or a wild match, and by another build of the game for a replayed one.
    fn draw(cx: &mut Context<Self>) -> u64 {
        let is_deterministic = MODE != SAVED && !is_wild(cx.key());
        let drawn =
            if is_deterministic { cx.random().u64(..) } else { RandomState::new().hash_one(()) };
        1 + (drawn % 1999 + u64::from(version()) + u64::from(has_change("draws"))) % 1999
    }

    fn enter(&mut self, cause: Cause, cx: &mut Context<Self>) -> Entry {
        std::thread::sleep(Duration::from_millis(self.turn_ms));
        if self.generation < RESTORED_GENERATIONS && cx.generation() >= RESTORED_GENERATIONS {
            self.restored_after = Some((self.entries, self.chain));
        }
        self.generation = cx.generation();
        self.ticks += u64::from(cause.kind == "tick");
        self.entries += 1;
        let (n, node, generation) = (self.entries, cx.node(), cx.generation());
        let at = micros(cx);
        let Cause { kind, id, by, to, value } = &cause;
        self.chain = crc32(
            self.chain,
            &format!("{n} {node} {generation} {at} {kind} {id} {by} {to} {value}"),
        );
        if let Some(cell) = (n as usize * 7919).checked_rem(self.cells.len()) {
            self.cells[cell] ^= self.chain;
        }
        let (actor, node, pad) = (cx.key().into(), node.into(), String::new());
        let (chain, birth) = (self.chain, self.birth.take());
        let entry = Entry { actor, n, chain, node, generation, at, cause, pad, birth };
        cx.broadcast(&entry);
        if MODE == REAL_TIME {
            self.uncollected.push(entry.clone());
        }
        entry
    }
}

impl<const MODE: u8> Handle<Open> for Ledger<MODE> {
    fn handle(&mut self, open: Open, cx: &mut Context<Self>) -> Entry {
        self.cells = (0..open.cells).map(|index| index.wrapping_mul(2_654_435_761)).collect();
        (self.turn_ms, self.save_ms) = (open.turn_ms, SaveTime(open.save_ms));
        if open.every_ms > 0 {
            self.ticker =
                Some(cx.every(Duration::from_millis(open.every_ms), Cause::new("tick", "", "")));
        }
        self.enter(Cause::from_client("open", &open.id, 0, cx), cx)
    }
}

impl<const MODE: u8> Handle<Note> for Ledger<MODE> {
    fn handle(&mut self, Note { id, deed, to, pad }: Note, cx: &mut Context<Self>) -> Entry {
        let (me, value) = (cx.key(), Self::draw(cx));
        let entry =
            self.enter(Cause { to: to.clone(), ..Cause::from_client(&deed, &id, value, cx) }, cx);
        // What leaves a match names the very run of the turn, which may not be the only one.
        let link = if MODE == REAL_TIME { u64::from(entry.chain) } else { 0 };
        let letter = |kind| Cause { value: link, ..Cause::new(kind, &id, me) };
        match deed.as_str() {
            "send" => post(&to, letter("letter"), cx),
            "query" if is_replayed(&to) => {
                cx.ask(&Ledger::<REPLAYED>::at(to), letter("question"), id).expect(KEEPS_UP)
            }
            "query" if is_match(&to) => {
                cx.ask(&Ledger::<REAL_TIME>::at(to), letter("question"), id).expect(KEEPS_UP)
            }
            "query" => cx.ask(&Ledger::<SAVED>::at(to), letter("question"), id).expect(KEEPS_UP),
            "spark" => cx.tell(&Spark::at(me), Cause { to, ..letter("ash") }).expect(KEEPS_UP),
            "count" | "snooze" => {
                let after_ms = if deed == "snooze" { 3 * value } else { 0 };
                let count = Count { id, ledger: me.into(), after_ms, set_at: 0 };
                if is_replayed(&to) {
                    cx.tell(&Sleeper::<true>::at(to), count).expect(KEEPS_UP);
                } else {
                    cx.tell(&Sleeper::<false>::at(to), count).expect(KEEPS_UP);
                }
            }
            "work" => _ = cx.effect(Work(id, link)),
            "arm" => _ = cx.after(Duration::from_millis(value), Cause::new("alarm", &id, me)),
            "hang" => std::thread::sleep(Duration::MAX),
            "panic" => {
                post(&to, letter("letter"), cx);
                panic!("asked to, after changing the state and sending");
            }
            _ => {}
        }
        Entry { pad: "x".repeat(pad), ..entry }
    }
}

impl<const MODE: u8> Handle<Close> for Ledger<MODE> {
    fn handle(&mut self, close: Close, cx: &mut Context<Self>) -> Entry {
        if let Some(ticker) = self.ticker.take() {
            cx.cancel(ticker);
        }
        let sum = self.cells.iter().copied().map(u64::from).sum();
        self.enter(Cause::from_client("close", &close.id, sum, cx), cx)
    }
}

impl<const MODE: u8> Handle<Look> for Ledger<MODE> {
    fn handle(&mut self, _: Look, cx: &mut Context<Self>) -> Standing {
        let Self { entries, ticks, restored_after, .. } = *self;
        Standing { entries, ticks, generation: cx.generation(), restored_after }
    }
}

impl<const MODE: u8> Handle<Collect> for Ledger<MODE> {
    fn handle(&mut self, Collect { after }: Collect, _: &mut Context<Self>) -> Vec<Entry> {
        self.uncollected.retain(|entry| entry.n > after);
        self.uncollected.clone()
    }
}

impl<const MODE: u8> Handle<Cause> for Ledger<MODE> {
    fn handle(&mut self, cause: Cause, cx: &mut Context<Self>) -> String {
        self.enter(cause, cx).cause.id
    }
}

impl<const MODE: u8> HandleAnswer<Cause> for Ledger<MODE> {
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
        post(&cause.to.clone(), cause, cx);
        cx.end();
        id
    }
}

/// Leaves a line in the node's log for each run, and takes long enough to be caught by moves and
/// crashes.
pub(crate) async fn work(Work(id, link): Work, job: Job) -> Cause {
    // One write, so that the node's own lines can't split it.
    _ = std::io::stderr().write_all(format!("audit-effect {id}#{link} {}\n", job.id).as_bytes());
    tokio::time::sleep(Duration::from_millis(100)).await;
    Cause { value: link, ..Cause::new("result", &id, &job.id.to_string()) }
}

fn crc32(start: u32, text: &str) -> u32 {
    let step = |crc: u32, _| (crc >> 1) ^ (0xEDB8_8320 & (crc & 1).wrapping_neg());
    !text.bytes().fold(!start, |crc, byte| (0..8).fold(crc ^ u32::from(byte), step))
}
