//! Real-time kinds: what their clients are shown early, and what only a crash may take back.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant::{Actor, Code, Ref};
use decant_client::{Client, Config, Error};
use decant_e2e::raid::{Beat, Begin, Raid, Score, Shoot};
use decant_harness::PATIENCE;
use decant_harness::cluster::Disk;
use decant_harness::ledger::{Account, Audit, Ledger};

use crate::support::{Crowd, Line, RawClient, Stage, eventually, plan};

/// Each loot causes a save, so most shots must have none.
const SHOTS_PER_LOOT: u64 = 20;

fn raid() -> Ref<Raid> {
    Raid::at(1)
}

fn wallet() -> Ref<Ledger> {
    Ledger::at("wallet")
}

/// A player of the raid, who checks every answer.
struct Gunner {
    name: &'static str,
    line: Line,
    shots: AtomicU64,
}

impl Gunner {
    /// Its first connection is to this node.
    fn at(stage: &Stage, node: &str, name: &'static str) -> Result<Self> {
        let config = Config::new([stage.client_url(node)], stage.token(name, &["*"], false));
        let client = Client::connect(config.trust(&stage.credentials().ca)?);
        let line = Line::join(stage.tasks(), &stage.tasks().block_on(client)?, &raid())?;
        Ok(Self { name, line, shots: AtomicU64::new(0) })
    }

    fn shoot(&self) -> Result<()> {
        let number = self.shots.load(Relaxed) + 1;
        let loot_to = number.is_multiple_of(SHOTS_PER_LOOT).then(wallet);
        let shots = self.line.ask(Shoot { number, loot_to })?;
        self.shots.store(number, Relaxed);
        check!(shots == Account::clean(number), "shot {number} of {} got {shots:?}", self.name)
    }

    fn await_loot(&self) -> Result<()> {
        let enough = self.shots.load(Relaxed) + 2 * SHOTS_PER_LOOT;
        eventually(|| check!(self.shots.load(Relaxed) >= enough, "{} has stopped", self.name))
    }

    /// Checks that each shot ran once, and that only a rewind broke the line of beats, up to one that
    /// comes after all shots. Returns how many rewinds there were.
    fn finish(&self, stage: &Stage) -> Result<u64> {
        let score = self.line.ask(Score)?;
        let shots = score.shots[self.name];
        ensure!(shots == Account::clean(self.shots.load(Relaxed)), "{} has {shots:?}", self.name);
        let (mut last, mut is_told, mut rewinds) = (None::<Beat>, false, 0);
        let all_rewinds = self.line.channel.rewinds();
        while rewinds < all_rewinds || is_told || last.is_none_or(|it| it.number <= score.beats) {
            match self.line.push::<Beat>().map_err(anyhow::Error::downcast) {
                Ok(beat) => {
                    let follows = |last: Beat| match is_told {
                        true => beat.generation > last.generation,
                        false => {
                            beat.generation >= last.generation && beat.number == last.number + 1
                        }
                    };
                    ensure!(last.is_none_or(follows), "{beat:?} came after {last:?}");
                    (last, is_told) = (Some(beat), false);
                }
                Err(Ok(Error::Rewound { .. })) => (is_told, rewinds) = (true, rewinds + 1),
                Err(other) => return Err(other?.into()),
            }
        }
        let flush = async { tokio::time::timeout(PATIENCE, self.line.channel.flush()).await };
        stage.tasks().block_on(flush).context("its shots were never acknowledged")??;
        Ok(rewinds)
    }
}

/// Does something to the raid's node, while a client of that node and one of another shoot. Returns
/// how often each was told of a rewind.
fn under_fire(stage: &Stage, event: impl FnOnce(&str) -> Result<()>) -> Result<[u64; 2]> {
    let (crowd, home) = (Crowd::start(stage)?, stage.location(&raid())?.node);
    let away = &stage.others(&[&home])[0];
    let gunners = [Gunner::at(stage, &home, "ann")?, Gunner::at(stage, away, "bob")?];
    gunners[0].line.ask(Begin)?;
    let first_generation = stage.location(&raid())?.generation.0;
    let is_over = AtomicBool::new(false);
    let keep_shooting = |gunner: &Gunner| {
        while !is_over.load(Relaxed) {
            gunner.shoot()?;
            sleep(Duration::from_millis(2));
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let shooting = gunners.each_ref().map(|gunner| scope.spawn(|| keep_shooting(gunner)));
        let await_loot = || gunners.iter().try_for_each(Gunner::await_loot);
        let play = || await_loot().and_then(|()| event(&home)).and_then(|()| await_loot());
        // The scope waits for the gunners, also after a panic.
        let outcome = catch_unwind(AssertUnwindSafe(play));
        is_over.store(true, Relaxed);
        let outcome = outcome.unwrap_or_else(|panic| resume_unwind(panic));
        shooting.into_iter().try_for_each(|it| it.join().expect("it doesn't panic")).and(outcome)
    })?;
    let rewinds = [gunners[0].finish(stage)?, gunners[1].finish(stage)?];
    let shots = gunners.iter().map(|gunner| gunner.shots.load(Relaxed));
    check_loot(stage, first_generation, shots.map(|shots| shots / SHOTS_PER_LOOT).sum())?;
    crowd.finish().map(|_| rewinds)
}

/// The wallet must have exactly what the raid knows that it gave.
fn check_loot(stage: &Stage, first_generation: u64, earned: u64) -> Result<()> {
    let (loot, wallet) = (stage.backend(&raid())?.ask(Score)?.loot, stage.backend(&wallet())?);
    ensure!(loot.values().sum::<u64>() == earned, "it gave {loot:?}, for {earned} earned");
    for generation in first_generation..=stage.location(&raid())?.generation.0 {
        let writer = generation.to_string();
        let given = Account::clean(loot.get(&writer).copied().unwrap_or(0));
        eventually(|| {
            let got = wallet.ask(Audit { writer: writer.clone() })?;
            check!(got == given, "of generation {writer} the wallet has {got:?}, not {given:?}")
        })?;
    }
    Ok(())
}

/// A client without a library, on a node that stays.
fn plain_client(stage: &Stage, home: &str) -> RawClient {
    RawClient::joined(stage, &stage.others(&[home])[0], "raid/1")
}

fn await_new_owner(stage: &Stage, home: &str) -> Result<()> {
    eventually(|| check!(stage.location(&raid())?.node != home, "it is still on {home}"))
}

#[test]
fn an_answer_comes_while_nothing_can_be_committed_and_its_acknowledgement_waits() -> Result<()> {
    let patient = ["protocol.lease_ms=20000", "protocol.failure_timeout_ms=30000"];
    let stage = Stage::start(plan(3, &patient))?;
    let home = stage.location(&raid())?.node;
    let ann = Gunner::at(&stage, &home, "ann")?;
    ann.line.ask(Begin)?;

    let replicas = stage.others(&[&home]);
    replicas.iter().try_for_each(|node| stage.pause(node))?;
    (1..SHOTS_PER_LOOT).try_for_each(|_| ann.shoot())?;
    let flush =
        async { tokio::time::timeout(Duration::from_millis(500), ann.line.channel.flush()).await };
    ensure!(stage.tasks().block_on(flush).is_err(), "shots were acknowledged without a commit");

    replicas.iter().try_for_each(|node| stage.resume(node))?;
    check!(ann.finish(&stage)? == 0, "nothing has crashed")
}

#[test]
fn a_drain_takes_nothing_back() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let rewinds = under_fire(&stage, |home| {
        let mut plain = plain_client(&stage, home);
        stage.drain(home)?;
        stage.switch_off(home, Disk::Empty)?;
        Ok(plain.call(&Score).map(drop)?)
    })?;
    check!(rewinds == [0, 0], "there were {rewinds:?} rewinds")
}

#[test]
fn after_a_kill_clients_are_told_and_each_shot_and_each_loot_counts_once() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let rewinds = under_fire(&stage, |home| {
        let mut plain = plain_client(&stage, home);
        stage.kill(home)?;
        let why = plain.failure();
        check!(why.code == Code::Expired && why.reason.contains("last save"), "it got {why}")
    })?;
    check!(rewinds == [1, 1], "there were {rewinds:?} rewinds")
}

#[test]
fn a_frozen_node_that_wakes_shows_nothing_after_the_new_owner() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let rewinds = under_fire(&stage, |home| {
        stage.pause(home)?;
        await_new_owner(&stage, home)?;
        stage.resume(home)?;
        stage.wait_settled()
    })?;
    check!(rewinds == [1, 1], "there were {rewinds:?} rewinds")
}
