//! An actor that numbers each of its turns, chains it to the one before, and broadcasts it.

use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use decant::internals::data::shape::{Builder, Format};
use decant::{
    Actor, Address, Client, Context, Failure, Handle, HandleAnswer, Inbox, Job, TimerId, message,
};
use decant::{Data, List, data};
use serde::{Deserialize, Serialize};

use crate::sleeper::{Count, Sleeper};
use crate::{has_change, is_match, is_shared, version};

pub(crate) const STD: u8 = 0;
pub(crate) const SHARED: u8 = 1;
pub(crate) const REAL_TIME: u8 = 2;

#[data]
#[derive(Default)]
pub(crate) struct Ledger<const MODE: u8> {
    entries: u64,
    chain: u32,
    /// State of any size. Each turn rewrites one cell, and the last entry gives their sum.
    cells: Vec<u32>,
    /// A `SHARED` ledger has its cells here instead.
    shared_cells: List<u32>,
    ticker: Option<TimerId>,
    ticks: u64,
    generation: u64,
    /// The number and link of the last turn before a restore. No client can witness the next one.
    restored_after: Option<(u64, u32)>,
    turn_ms: u64,
    save_ms: SaveTime,
    /// A match's broadcasts can be lost or taken back, so it keeps its turns until they are collected.
    uncollected: List<Entry>,
    /// Kept until the first turn, which may run on another node.
    birth: Option<Birth>,
}

/// Where and when a match began.
#[data]
struct Birth {
    node: String,
    generation: u64,
    at: u64,
}

/// A restored cluster counts its generations from the time in microseconds.
const RESTORED_GENERATIONS: u64 = 1 << 48;

/// Makes a state take this many milliseconds to save. For that it implements `Data` by hand, as no game may.
#[derive(Default, Clone, Serialize, Deserialize)]
#[serde(transparent)]
struct SaveTime(u64);

impl Data for SaveTime {
    fn format(shape: &mut Builder) -> Format {
        shape.of::<u64>()
    }

    fn same(&self, other: &Self) -> bool {
        std::thread::sleep(Duration::from_millis(self.0));
        self.0 == other.0
    }

    fn follow(&mut self, new: &Self) {
        self.0 = new.0;
    }
}

/// What caused a turn. `id` names the client's message that it all began with.
#[data]
#[derive(Default)]
pub(crate) struct Cause {
    kind: String,
    id: String,
    by: String,
    pub(crate) to: String,
    pub(crate) value: u64,
}

#[data]
pub(crate) struct Entry {
    actor: String,
    n: u64,
    chain: u32,
    node: String,
    generation: u64,
    at: u64,
    kind: String,
    id: String,
    by: String,
    to: String,
    value: u64,
    #[data(added)]
    pad: String,
    #[data(added)]
    birth: Option<Birth>,
}
message!(Entry, "entry");

#[data]
struct Open {
    id: String,
    every_ms: u64,
    cells: u32,
    #[data(added)]
    turn_ms: u64,
    #[data(added)]
    save_ms: u64,
}
message!(Open, "open" => Entry);

#[data]
struct Note {
    id: String,
    deed: String,
    to: String,
    pad: usize,
}
message!(Note, "note" => Entry);

#[data]
struct Close {
    id: String,
}
message!(Close, "close" => Entry);

/// Asks how far a ledger has come, and adds nothing to its history.
#[data]
struct Look {}
message!(Look, "look" => Standing);

#[data]
struct Standing {
    entries: u64,
    ticks: u64,
    generation: u64,
    restored_after: Option<(u64, u32)>,
}

/// Asks a match for its turns after this one, and lets it forget the others. It adds no turn.
#[data]
struct Collect {
    after: u64,
}
message!(Collect, "collect" => Vec<Entry>);

// Letters, timers and the results of effects all arrive as a bare cause. The reply is its id.
message!(Cause, "cause" => String);

#[data]
pub(crate) struct Work(String, u64);
message!(Work, "work" => Cause);

impl<const MODE: u8> Actor for Ledger<MODE> {
    const KIND: &str = ["ledger", "shared", "match"][MODE as usize];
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
    if is_shared(to) {
        cx.tell(&Ledger::<SHARED>::at(to), cause);
    } else if is_match(to) {
        cx.tell(&Ledger::<REAL_TIME>::at(to), cause);
    } else {
        cx.tell(&Ledger::<STD>::at(to), cause);
    }
}

impl<const MODE: u8> Ledger<MODE> {
    /// A number that comes out otherwise if the turn is run again.
    fn draw() -> u64 {
        let drawn = RandomState::new().hash_one(());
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
        let Cause { kind, id, by, to, value } = cause;
        self.chain = crc32(
            self.chain,
            &format!("{n} {node} {generation} {at} {kind} {id} {by} {to} {value}"),
        );
        let index = (n as usize * 7919) % (self.cells.len() + self.shared_cells.len()).max(1);
        if let Some(cell) = self.cells.get_mut(index).or(self.shared_cells.get_mut(index)) {
            *cell ^= self.chain;
        }
        let (actor, node, pad) = (cx.key().into(), node.into(), String::new());
        let (chain, birth) = (self.chain, self.birth.take());
        let entry =
            Entry { actor, n, chain, node, generation, at, kind, id, by, to, value, pad, birth };
        cx.broadcast(&entry);
        if MODE == REAL_TIME {
            self.uncollected.push(entry.clone());
        }
        entry
    }
}

impl<const MODE: u8> Handle<Open> for Ledger<MODE> {
    fn handle(&mut self, open: Open, cx: &mut Context<Self>) -> Entry {
        let cells = (0..open.cells).map(|index| index.wrapping_mul(2_654_435_761));
        if MODE == SHARED {
            self.shared_cells = cells.collect()
        } else {
            self.cells = cells.collect()
        }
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
        let (me, value) = (cx.key(), Self::draw());
        let entry =
            self.enter(Cause { to: to.clone(), ..Cause::from_client(&deed, &id, value, cx) }, cx);
        // What leaves a match names the very run of the turn, which may not be the only one.
        let link = if MODE == REAL_TIME { u64::from(entry.chain) } else { 0 };
        let letter = |kind| Cause { value: link, ..Cause::new(kind, &id, me) };
        match deed.as_str() {
            "send" => post(&to, letter("letter"), cx),
            "query" if is_shared(&to) => cx.ask(&Ledger::<SHARED>::at(to), letter("question"), id),
            "query" if is_match(&to) => {
                cx.ask(&Ledger::<REAL_TIME>::at(to), letter("question"), id)
            }
            "query" => cx.ask(&Ledger::<STD>::at(to), letter("question"), id),
            "spark" => cx.tell(&Spark::at(me), Cause { to, ..letter("ash") }),
            "count" | "snooze" => {
                let after_ms = if deed == "snooze" { 3 * value } else { 0 };
                let count = Count { id, ledger: me.into(), after_ms, set_at: 0 };
                cx.tell(&Sleeper::at(to), count);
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
        let sum = self.cells.iter().chain(&self.shared_cells).copied().map(u64::from).sum();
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
        self.uncollected.to_vec()
    }
}

impl<const MODE: u8> Handle<Cause> for Ledger<MODE> {
    fn handle(&mut self, cause: Cause, cx: &mut Context<Self>) -> String {
        self.enter(cause, cx).id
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
#[data]
#[derive(Default)]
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
