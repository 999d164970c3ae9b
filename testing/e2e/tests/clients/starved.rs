//! All three libraries and a plain client, at a node that has far too little CPU time.

use std::{
    collections::BTreeMap,
    ops::RangeBounds,
    sync::{
        Arc, Mutex,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use decant::Actor;
use decant_e2e::troublemaker::{Add, Counter};
use decant_harness::{
    check,
    cluster::{Cluster, Plan, retry},
    raw::RawClient,
};
use decant_wire::{ClientFrame, DoorFrame};
use tokio::task::JoinSet;

use crate::{
    balancer::{Balancer, Piece},
    plan,
    silence::{CLIENTS, each_resumed, libraries},
    talk::{Order, PATIENCE, Talk},
};

const SECOND: Duration = Duration::from_secs(1);

/// How long each connection of a balancer was last quiet after its node had spoken, until a ping or a heartbeat.
#[derive(Default)]
struct Gaps {
    spoken_to_at: BTreeMap<usize, Instant>,
    last: BTreeMap<usize, Duration>,
}

impl Gaps {
    fn watch(balancer: &Balancer) -> Arc<Mutex<Self>> {
        let gaps = Arc::<Mutex<Self>>::default();
        let noted = gaps.clone();
        balancer.hold(move |piece| {
            noted.lock().unwrap().note(piece);
            false
        });
        gaps
    }

    fn note(&mut self, Piece { connection, is_to_node, .. }: Piece) {
        if let Some(at) = self.spoken_to_at.remove(&connection) {
            self.last.insert(connection, at.elapsed());
        }
        if !is_to_node {
            self.spoken_to_at.insert(connection, Instant::now());
        }
    }

    /// The libraries' own connections are the balancer's first, and any later ones are spares.
    fn are_within(&self, range: impl RangeBounds<Duration>) -> Result<()> {
        let fits = |connection| self.last.get(&connection).is_some_and(|it| range.contains(it));
        check!((0..CLIENTS).all(fits), "the gaps before their pings are {:?}", self.last)
    }
}

/// Returns the seconds of any `behind` that comes before the pong.
fn ping(client: &mut RawClient) -> Vec<u32> {
    client.send(&ClientFrame::Ping { heartbeat: 0 });
    let mut waits = Vec::new();
    loop {
        match client.frame() {
            Some(DoorFrame::Pong) => return waits,
            Some(DoorFrame::Behind { seconds }) => waits.push(seconds),
            other => panic!("{other:?} came instead of a pong"),
        }
    }
}

/// Keeps an ask under way at each of many actors, until the set is dropped.
fn load(cluster: &Cluster) -> Result<JoinSet<()>> {
    let (client, mut askers) = (cluster.connect("backend", true)?, JoinSet::new());
    let _runtime = cluster.tasks().enter();
    let joins = JoinSet::from_iter((0..3000).map(|number| {
        let client = client.clone();
        async move { client.join(Counter::at(number).address().clone()).await }
    }));
    for counter in cluster.tasks().block_on(joins.join_all()) {
        let counter = counter?;
        askers.spawn(async move {
            while counter.ask(&Add(None)).await.is_ok() {
                tokio::time::sleep(SECOND / 2).await;
            }
        });
    }
    Ok(askers)
}

/// Lets the node run for only 5 ms in about 200 meanwhile, as a quota does. Unlike a quota, that needs no root.
fn starve(cluster: &Cluster, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    thread::scope(|scope| {
        let (end, ended) = mpsc::channel::<()>();
        let pauser = scope.spawn(move || {
            while ended.recv_timeout(SECOND / 200) == Err(RecvTimeoutError::Timeout) {
                cluster.pause("n1")?;
                thread::sleep(SECOND / 5);
                cluster.resume("n1")?;
            }
            Ok(())
        });
        let outcome = meanwhile();
        drop(end);
        pauser.join().unwrap().and(outcome)
    })
}

#[test]
fn a_starved_node_has_only_libraries_ping_more_rarely_and_only_until_it_recovers() -> Result<()> {
    let (cluster, balancer) = Balancer::start(Plan { nodes: 1, ..plan() }.with(&["cores=1"]))?;
    let mut talk = Talk(libraries(&cluster, &balancer.url)?);
    let mut plain = RawClient::joined(&cluster, "n1", "counter/1");
    let mut resuming = RawClient::resumable(&cluster, "ann", 1)?;
    let mut never_told = RawClient::resumable(&cluster, "bob", 1)?;
    let (gaps, load) = (Gaps::watch(&balancer), load(&cluster)?);
    let ping_as_usual = || gaps.lock().unwrap().are_within(SECOND..3 * SECOND);
    retry(PATIENCE, ping_as_usual)?;

    let (mut told, mut told_plain) = (Vec::new(), Vec::new());
    starve(&cluster, || {
        let began = Instant::now();
        retry(PATIENCE, || {
            told.extend(ping(&mut resuming));
            told_plain.extend(ping(&mut plain));
            gaps.lock().unwrap().are_within(7 * SECOND..)
        })?;
        println!("all had waited 8 s after {:?}", began.elapsed());
        talk.order(Order::Talk).map(drop)
    })?;
    ensure!(told.windows(2).any(|it| it == [2, 4]), "a resuming client was told {told:?}");
    ensure!(told_plain.is_empty(), "a plain client was told {told_plain:?}");

    drop(load);
    talk.wait_for_progress()?;
    each_resumed(&talk.finish()?, 0)?;
    retry(PATIENCE, ping_as_usual)?;
    let told = [ping(&mut never_told), ping(&mut never_told)].concat();
    ensure!(told.is_empty(), "the node has recovered, and still said {told:?}");
    check!(plain.call(&Add(None))? > 0, "the plain client's message did not run")
}
