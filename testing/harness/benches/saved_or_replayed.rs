//! What a turn costs if its actor is saved, and if it is replayed, for states of several sizes.
//!
//! Run it with `cargo bench -p decant-harness --bench saved_or_replayed`. Each turn changes one
//! small part of the state. The CPU time is that of all three nodes, with TLS, the log's replicas and
//! the checkpoints. The log's bytes are those of one copy.

use std::{process::ExitCode, time::Duration};

use anyhow::Result;
use decant::{Actor, Context, Game, Handle, Inbox, message};
use decant_harness::cluster::{Cluster, DirectoryKind, NetworkKind, Plan};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const SIZES_KB: [usize; 3] = [1, 16, 256];
const TURNS_PER_SECOND: usize = 1500;
/// Each actor gets an equal part of the turns. One alone gets enough for them to share saves.
const ACTOR_COUNTS: [usize; 2] = [50, 1];
const TICKS_PER_SECOND: usize = 30;
/// Two checkpoints fall in this time.
const SECONDS: usize = 8;

/// A way to fill a state.
trait Shape: Default + Serialize + DeserializeOwned + Send + 'static {
    /// The kinds of its saved and its replayed actors.
    const KINDS: [&str; 2];

    fn of_size(bytes: usize) -> Self;
    fn change(&mut self, random: &mut decant::Rng);
}

#[derive(Default, Serialize, Deserialize)]
struct Blob(#[serde(with = "serde_bytes")] Vec<u8>);

impl Shape for Blob {
    const KINDS: [&str; 2] = ["blob", "replayed-blob"];

    fn of_size(bytes: usize) -> Self {
        let mut random = decant::Rng::with_seed(1);
        Self((0..bytes).map(|_| random.u8(..)).collect())
    }

    fn change(&mut self, random: &mut decant::Rng) {
        let at = random.usize(..self.0.len() - 8);
        random.fill(&mut self.0[at..at + 8]);
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Structs(Vec<Unit>);

/// About 64 bytes when it is saved.
#[derive(Serialize, Deserialize)]
struct Unit {
    id: u32,
    name: String,
    x: f32,
    y: f32,
    health: u16,
    alive: bool,
}

impl Shape for Structs {
    const KINDS: [&str; 2] = ["structs", "replayed-structs"];

    fn of_size(bytes: usize) -> Self {
        let unit = |id| {
            let name = format!("the unit number {id:05}");
            Unit { id, name, x: 0.0, y: 0.0, health: 1000, alive: true }
        };
        Self((0..bytes as u32 / 64).map(unit).collect())
    }

    fn change(&mut self, random: &mut decant::Rng) {
        let index = random.usize(..self.0.len());
        (self.0[index].x, self.0[index].y) = (random.f32(), random.f32());
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Room<S, const REPLAY: bool>(S);

#[derive(Serialize, Deserialize)]
enum Order {
    Fill(usize),
    Change,
    End,
}
message!(Order, "order");

impl<S: Shape, const REPLAY: bool> Actor for Room<S, REPLAY> {
    const KIND: &str = S::KINDS[REPLAY as usize];
    const REPLAY: bool = REPLAY;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Order>();
    }
}

impl<S: Shape, const REPLAY: bool> Handle<Order> for Room<S, REPLAY> {
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) {
        match order {
            Order::Fill(bytes) => self.0 = S::of_size(bytes),
            Order::Change => self.0.change(cx.random()),
            Order::End => cx.end(),
        }
    }
}

fn main() -> Result<ExitCode> {
    if std::env::args().any(|argument| argument == "--config") {
        let game = Game::new(1).actor::<Room<Blob, false>>().actor::<Room<Blob, true>>();
        return Ok(game.actor::<Room<Structs, false>>().actor::<Room<Structs, true>>().main());
    }
    let (directory, network) = (DirectoryKind::Embedded, NetworkKind::Loopback);
    let plan = Plan { nodes: 3, directory, network, ..Plan::of_this_program() };
    let cluster = Cluster::start(plan.with(&["protocol.rebalance=false"]))?;
    println!("| actors | state | saved: CPU µs | log bytes | replayed: CPU µs | log bytes |");
    println!("| --- | --- | --- | --- | --- | --- |");
    for actors in ACTOR_COUNTS {
        for [saved, replayed] in [Blob::KINDS, Structs::KINDS] {
            for size in SIZES_KB {
                let measure = |kind| measure(&cluster, kind, actors, size);
                let (one, other) = (measure(saved)?, measure(replayed)?);
                println!("| {actors} | {size} KB, {saved} | {one} | {other} |");
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The two cells of the table for one kind and size.
fn measure(cluster: &Cluster, kind: &str, actors: usize, size_kb: usize) -> Result<String> {
    let (tasks, client) = (cluster.tasks(), cluster.connect("backend", true)?);
    let mut rooms = Vec::new();
    for number in 0..actors {
        let address = format!("{kind}/{actors}-{size_kb}-{number}").parse()?;
        let room = tasks.block_on(client.join(address))?;
        tasks.block_on(room.ask(&Order::Fill(size_kb << 10)))?;
        rooms.push(room);
    }
    let totals = || {
        let cpu: Duration = cluster.usage().iter().map(|usage| usage.cpu).sum();
        (cpu, cluster.statuses().iter().map(|it| it.counters.logged_bytes).sum::<u64>())
    };
    let (cpu_before, bytes_before) = totals();
    tasks.block_on(async {
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / TICKS_PER_SECOND as u32);
        for _ in 0..SECONDS * TICKS_PER_SECOND {
            ticks.tick().await;
            let turns = rooms.iter().cycle().take(TURNS_PER_SECOND / TICKS_PER_SECOND);
            try_join_all(turns.map(|room| room.ask(&Order::Change))).await?;
        }
        anyhow::Ok(())
    })?;
    let ((cpu, bytes), turns) = (totals(), (SECONDS * TURNS_PER_SECOND) as u64);
    tasks.block_on(try_join_all(rooms.iter().map(|room| room.ask(&Order::End))))?;
    let micros = (cpu - cpu_before).as_micros() as u64;
    Ok(format!("{} | {}", micros / turns, (bytes - bytes_before) / turns))
}
