//! Players who keep traders passing coins around, and more traders who sleep on theirs.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use decant::{Actor, Address, Message};
use decant_client::{Client, Error};
use decant_e2e::trader::{Books, Mint, RingIn, Show, Trade, Trader};
use decant_harness::{
    PATIENCE, check,
    cluster::{Cluster, Plan},
    eventually,
};
use tokio::{sync::watch, task::JoinHandle, time::timeout};

pub(crate) const AWAKE: Range<u32> = 0..24;
pub(crate) const ASLEEP: Range<u32> = 24..120;
pub(crate) const COINS_EACH: i64 = 1000;
const HOPS: usize = 12;

/// A cluster whose actors are quick to sleep, and whose garbage is quick to go.
pub(crate) fn plan(nodes: usize) -> Plan {
    crate::plan(nodes).with(&[
        "protocol.sleep_after_ms=500",
        "protocol.checkpoint_interval_ms=700",
        "protocol.garbage_interval_ms=500",
    ])
}

pub(crate) fn address(trader: u32) -> Address {
    Trader::at(trader).address().clone()
}

/// Joins each of these traders, asks it one thing, and leaves.
pub(crate) fn ask_each<M: Message>(
    cluster: &Cluster,
    traders: Range<u32>,
    message: impl Fn(u32) -> M,
) -> Result<Vec<M::Reply>> {
    let client = cluster.connect("auditor", true)?;
    let ask = async |trader| {
        let channel = client.join(address(trader)).await?;
        let reply = channel.ask(&message(trader)).await?;
        channel.leave().await.map(|()| reply)
    };
    let ask_in_time = |trader| {
        let reply = cluster.tasks().block_on(async { timeout(PATIENCE, ask(trader)).await });
        reply.with_context(|| format!("trader {trader} doesn't answer"))?.map_err(Into::into)
    };
    traders.map(ask_in_time).collect()
}

/// The books of the traders that are awake, once no payment is on its way.
pub(crate) fn books_at_rest(cluster: &Cluster) -> Result<Vec<Books>> {
    let counts = |all: &[Books]| all.iter().map(|it| (it.sent, it.received)).collect::<Vec<_>>();
    eventually(|| {
        let before = ask_each(cluster, AWAKE, |_| Show)?;
        std::thread::sleep(Duration::from_millis(300));
        let after = ask_each(cluster, AWAKE, |_| Show)?;
        check!(counts(&before) == counts(&after), "they still trade").map(|()| after)
    })
}

pub(crate) fn total<T: std::iter::Sum>(all: &[Books], figure: fn(&Books) -> T) -> T {
    all.iter().map(figure).sum()
}

/// How a player's game went.
#[derive(Debug)]
pub(crate) struct Outcome {
    pub(crate) longest_wait: Duration,
    pub(crate) failure: Option<Error>,
}

pub(crate) struct Market {
    players: Vec<(Client, JoinHandle<Outcome>)>,
    stop: watch::Sender<bool>,
}

impl Market {
    /// Gives every trader its coins, and starts a player for each that is to stay awake. It returns
    /// once the others sleep. Each of those has a timer that is due after `ring_in`.
    pub(crate) fn open(cluster: &Cluster, ring_in: Duration) -> Result<Self> {
        ask_each(cluster, AWAKE.start..ASLEEP.end, |_| Mint(COINS_EACH))?;
        ask_each(cluster, ASLEEP, |_| RingIn(ring_in.as_millis() as u64))?;
        let (stop, stopped) = watch::channel(false);
        let player = |trader| {
            let client = cluster.connect(&format!("player-{trader}"), false)?;
            let channel = cluster.tasks().block_on(client.join(address(trader)))?;
            Ok((client, cluster.tasks().spawn(play(channel, stopped.clone()))))
        };
        let players = AWAKE.map(player).collect::<Result<_>>()?;
        eventually(|| {
            let asleep: u64 = cluster.statuses().iter().map(|status| status.asleep).sum();
            check!(asleep == ASLEEP.len() as u64, "{asleep} actors sleep")
        })?;
        Ok(Self { players, stop })
    }

    /// Has each player make one last trade. Fails if one gets neither an answer nor a reason.
    pub(crate) fn close(self, cluster: &Cluster) -> Result<Vec<Outcome>> {
        self.stop.send_replace(true);
        let finish = async |(client, game): (Client, JoinHandle<Outcome>)| {
            let outcome = timeout(PATIENCE, game).await.context("a player hangs")??;
            client.close().await?;
            Ok(outcome)
        };
        self.players.into_iter().map(|it| cluster.tasks().block_on(finish(it))).collect()
    }
}

async fn play(channel: decant_client::Actor, stopped: watch::Receiver<bool>) -> Outcome {
    let mut longest_wait = Duration::ZERO;
    loop {
        let (is_last, began) = (*stopped.borrow(), Instant::now());
        let route = std::iter::repeat_with(|| fastrand::u32(AWAKE)).take(HOPS).collect();
        let failure = channel.ask(&Trade(route)).await.err();
        longest_wait = longest_wait.max(began.elapsed());
        if is_last || failure.is_some() {
            return Outcome { longest_wait, failure };
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Checks that every trader that is awake can pay every other, and that no sleeper has lost a coin.
pub(crate) fn check_that_trade_goes_on(cluster: &Cluster) -> Result<()> {
    let before = total(&books_at_rest(cluster)?, |it| it.received);
    // There and back again, to each in turn.
    ask_each(cluster, AWAKE, |me| Trade(AWAKE.flat_map(|other| [other, me]).collect()))?;
    let expected = 2 * AWAKE.len().pow(2) as u64;
    eventually(|| {
        let arrived = total(&ask_each(cluster, AWAKE, |_| Show)?, |it| it.received) - before;
        check!(arrived == expected, "{arrived} of {expected} new payments have arrived")
    })?;
    for (trader, books) in ASLEEP.zip(ask_each(cluster, ASLEEP, |_| Show)?) {
        ensure!(books.coins == COINS_EACH, "trader {trader} has {books:?}");
    }
    cluster.check_processes()
}
