//! Connections that break at any byte, in either direction, to a node that is fine.

use std::time::Duration;

use anyhow::{Result, ensure};
use arcade::player::GetProfile;
use decant_client::{Client, Config};
use decant_harness::cluster::{Cluster, retry};
use tokio::{
    io::{self, AsyncReadExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};

use crate::{
    config, one_node,
    program::Program,
    rust_talker::RustTalker,
    talk::{Order, Talk, Talker},
};

/// Leads to the cluster's only node, which has no other door to name.
struct Proxy {
    url: String,
    /// Setting it breaks each connection within so many more bytes, in one direction.
    break_within: watch::Sender<u64>,
}

impl Proxy {
    fn start(cluster: &Cluster) -> Result<Self> {
        let listener = cluster.tasks().block_on(TcpListener::bind("127.0.0.1:0"))?;
        let url = format!("wss://{}/", listener.local_addr()?);
        let (door, break_within) = (cluster.door_addresses()[0], watch::Sender::new(0));
        let orders = break_within.clone();
        cluster.tasks().spawn(async move {
            let mut random = fastrand::Rng::with_seed(1);
            while let Ok((client, _)) = listener.accept().await {
                let door = TcpStream::connect(door).await.unwrap();
                tokio::spawn(relay(client, door, orders.subscribe(), random.fork()));
            }
        });
        Ok(Self { url, break_within })
    }
}

async fn relay(
    mut one: TcpStream,
    mut other: TcpStream,
    mut orders: watch::Receiver<u64>,
    mut random: fastrand::Rng,
) {
    tokio::select! {
        _ = io::copy_bidirectional(&mut one, &mut other) => return,
        _ = orders.changed() => {}
    }
    if random.bool() {
        std::mem::swap(&mut one, &mut other);
    }
    let bytes = random.u64(..=*orders.borrow());
    let ((from_one, mut to_one), (mut from_other, mut to_other)) = (one.split(), other.split());
    let mut last_bytes = from_one.take(bytes);
    tokio::select! {
        _ = io::copy(&mut last_bytes, &mut to_other) => {}
        _ = io::copy(&mut from_other, &mut to_one) => {}
    }
}

#[test]
fn both_libraries_resume_from_any_byte() -> Result<()> {
    let cluster = one_node()?;
    let proxy = Proxy::start(&cluster)?;
    let doors = [proxy.url.clone()];
    let mut talkers: Vec<Box<dyn Talker>> = Vec::new();
    talkers.push(Box::new(Program::start(&cluster, &doors, "library-in-node")?));
    for number in 0..4 {
        talkers.push(Box::new(RustTalker::start(&cluster, &doors, &format!("rust-{number}"))?));
    }
    break_again_and_again(&proxy, Talk::start(talkers)?)
}

#[test]
fn the_csharp_client_resumes_from_any_byte() -> Result<()> {
    let cluster = one_node()?;
    let proxy = Proxy::start(&cluster)?;
    break_again_and_again(&proxy, crate::csharp::talk(&cluster, std::slice::from_ref(&proxy.url))?)
}

fn break_again_and_again(proxy: &Proxy, mut talk: Talk) -> Result<()> {
    for round in 1..=6 {
        proxy.break_within.send_replace(3000);
        for talker in &mut talk.0 {
            retry(Duration::from_secs(60), || {
                ensure!(talker.order(Order::Report)?.resumes >= round, "no resume");
                Ok(())
            })?;
        }
    }
    talk.finish().map(drop)
}

/// Its resume takes more frames than one WebSocket message may hold.
#[test]
fn a_backend_resumes_as_many_channels_as_it_may_have() -> Result<()> {
    let cluster = one_node()?;
    let proxy = Proxy::start(&cluster)?;
    let config = config(&cluster, cluster.token("backend", &["player/*"], true));
    cluster.tasks().block_on(async {
        let client = Client::connect(Config { doors: vec![proxy.url.clone()], ..config }).await?;
        let mut joins = tokio::task::JoinSet::new();
        for number in 0..16_384 {
            let (client, actor) = (client.clone(), format!("player/{number}").parse()?);
            joins.spawn(async move { (number, client.join(actor).await) });
        }
        let players = joins.join_all().await;

        proxy.break_within.send_replace(0);
        let mut answers = Vec::new();
        for (number, player) in &players {
            answers.push((number, player.clone()?.start_ask(&GetProfile {}).await?));
        }
        for (number, answer) in answers {
            assert_eq!(answer.await?.name, number.to_string());
        }
        client.close().await?;
        assert!(client.status().borrow().resumes >= 1);
        Ok(())
    })
}
