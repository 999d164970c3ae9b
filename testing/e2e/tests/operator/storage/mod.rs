//! What operators' mistakes and worn hardware do to the object store and the disks.

mod clusters;
mod copies;
mod disks;
mod unreadable;

use std::{ops::Range, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use decant::Message;
use decant_client::{Client, Config};
use decant_e2e::trader::{Mint, Show};
use decant_harness::{
    PATIENCE, check,
    cluster::{Cluster, NetworkKind, Plan},
    eventually,
};
use futures_util::future::try_join_all;
use tokio::{task::JoinHandle, time::timeout};

use crate::{command::has, erasure::files_with, market::address};

fn plan(nodes: usize) -> Plan {
    Plan { network: NetworkKind::NoDoors, ..crate::plan(nodes) }.with(&crate::HASTE)
}

/// A backend that talks to traders through one node, and leaves each when it has its answer.
struct Teller<'a> {
    cluster: &'a Cluster,
    client: Client,
}

impl<'a> Teller<'a> {
    fn at(cluster: &'a Cluster, node: &str) -> Result<Self> {
        let config = Config::new([cluster.client_url(node)], cluster.token("teller", &["*"], true));
        let connect = Client::connect(config.trust(&cluster.credentials().ca)?);
        Ok(Self { cluster, client: cluster.tasks().block_on(connect)? })
    }

    fn start<M>(&self, trader: u32, message: M) -> JoinHandle<Result<M::Reply>>
    where
        M: Message<Reply: Send> + Send + Sync + 'static,
    {
        let client = self.client.clone();
        self.cluster.tasks().spawn(async move {
            let channel = client.join(address(trader)).await?;
            let reply = channel.ask(&message).await?;
            Ok(channel.leave().await.map(|()| reply)?)
        })
    }

    fn finish<T>(&self, asks: impl IntoIterator<Item = JoinHandle<Result<T>>>) -> Result<Vec<T>> {
        let all = try_join_all(asks);
        let all = self.cluster.tasks().block_on(async { timeout(PATIENCE, all).await });
        all.context("some traders don't answer")??.into_iter().collect()
    }

    /// Gives each trader a coin, and waits until the nodes have this many sleepers.
    fn mint(&self, traders: Range<u32>, nodes: &[impl AsRef<str>]) -> Result<()> {
        self.finish(traders.clone().map(|trader| self.start(trader, Mint(1))))?;
        eventually(|| {
            let asleep = nodes.iter().map(|node| Ok(self.cluster.status(node.as_ref())?.asleep));
            let asleep = asleep.sum::<Result<u64>>()?;
            check!(asleep == u64::from(traders.end), "{asleep} actors sleep")
        })
    }

    fn expect_coins(&self, traders: Range<u32>, coins: i64) -> Result<()> {
        let books = self.finish(traders.map(|trader| self.start(trader, Show)))?;
        ensure!(books.iter().all(|it| it.coins == coins), "not all have {coins}: {books:?}");
        Ok(())
    }

    /// Asks one trader after another, so that no two share a request to the store.
    fn trickle(&self, traders: Range<u32>) -> Vec<JoinHandle<Result<decant_e2e::trader::Books>>> {
        let start = |trader| {
            std::thread::sleep(Duration::from_millis(10));
            self.start(trader, Show)
        };
        traders.map(start).collect()
    }
}

/// The files of a store in a folder that hold traders.
fn packs(cluster: &Cluster) -> Vec<PathBuf> {
    files_with(&cluster.snapshots_dir(), "trader/")
}

fn await_problem(cluster: &Cluster, words: &str) -> Result<()> {
    eventually(|| has(&cluster.problems()?.join("\n"), words))
}

fn await_no_problem(cluster: &Cluster) -> Result<()> {
    eventually(|| cluster.problems().and_then(|all| check!(all.is_empty(), "{all:?}")))
}
