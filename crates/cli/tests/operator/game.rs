//! A game of counters, and players who check every answer.

use std::{
    process::ExitCode,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use decant::{Actor, Context, Game, Handle, Inbox, message};
use decant_client::{Client, Config};
use decant_harness::cluster::{Cluster, Plan};
use serde::{Deserialize, Serialize};
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::command::PATIENCE;

const PLAYERS: usize = 40;

#[derive(Default, Serialize, Deserialize)]
struct Counter(u64);

/// Answered with the total and the generation.
#[derive(Serialize, Deserialize)]
struct Count {}
message!(Count, "count" => (u64, u64));

/// Its handler never returns.
#[derive(Serialize, Deserialize)]
struct Hang {}
message!(Hang, "hang");

impl Actor for Counter {
    const KIND: &str = "counter";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Count>().public::<Hang>();
    }
}

impl Handle<Count> for Counter {
    fn handle(&mut self, _: Count, cx: &mut Context<Self>) -> (u64, u64) {
        self.0 += 1;
        (self.0, cx.generation())
    }
}

impl Handle<Hang> for Counter {
    fn handle(&mut self, _: Hang, _: &mut Context<Self>) {
        std::thread::sleep(Duration::MAX);
    }
}

pub(crate) fn main() -> ExitCode {
    Game::new(1).actor::<Counter>().main()
}

pub(crate) fn plan(nodes: usize) -> Result<Plan> {
    Ok(Plan { nodes, ..Plan::new(std::env::current_exe()?) })
}

/// Hangs the actor's node, and returns once the message has failed for its quarantine.
pub(crate) fn hang(cluster: &Cluster, actor: &'static str) -> Result<()> {
    let token = cluster.token("troublemaker", &[actor], false);
    let config = Config::new(cluster.doors(), token).trust(&cluster.credentials().ca)?;
    cluster.wait(async move {
        let client = Client::connect(config).await?;
        let counter = client.join(actor.parse()?).await?;
        let answer = timeout(PATIENCE, counter.ask(&Hang {})).await?;
        ensure!(matches!(answer, Err(decant_client::Error::Failed { .. })), "{answer:?}");
        Ok(())
    })
}

pub(crate) struct Players {
    stop: Arc<AtomicBool>,
    /// Each gives the number of times that its connection broke.
    tasks: Vec<JoinHandle<Result<u64>>>,
}

impl Players {
    /// Player `n` plays on `counter/n`. All have connected when this returns.
    pub(crate) fn start(cluster: &Cluster) -> Result<Self> {
        let (stop, mut tasks) = (Arc::new(AtomicBool::new(false)), Vec::new());
        for number in 0..PLAYERS {
            let mut doors = cluster.doors();
            doors.rotate_left(number % cluster.doors().len());
            let token = cluster.token(&format!("player-{number}"), &["counter/*"], false);
            let config = Config::new(doors, token).trust(&cluster.credentials().ca)?;
            let client = cluster.wait(Client::connect(config))?;
            tasks.push(cluster.tasks().spawn(play(client, number, stop.clone())));
        }
        Ok(Self { stop, tasks })
    }

    /// Waits for one more answer to each, and returns how many connections broke.
    pub(crate) fn finish(self, cluster: &Cluster) -> Result<u64> {
        self.stop.store(true, Relaxed);
        let end = |task| cluster.wait(async { timeout(PATIENCE, task).await });
        self.tasks.into_iter().map(|task| end(task).context("a player got no answer")??).sum()
    }
}

async fn play(client: Client, number: usize, stop: Arc<AtomicBool>) -> Result<u64> {
    let counter = client.join(format!("counter/{number}").parse()?).await?;
    let (mut sent, mut highest) = (0, 0);
    loop {
        let last = stop.load(Relaxed);
        sent += 1;
        let (total, generation) = counter.ask(&Count {}).await?;
        ensure!(total == sent, "counter/{number} counted {total} of {sent} messages");
        ensure!(generation >= highest, "counter/{number} went from {highest} back to {generation}");
        highest = generation;
        if last {
            return Ok(client.status().borrow().resumes);
        }
        sleep(Duration::from_millis(20)).await;
    }
}
