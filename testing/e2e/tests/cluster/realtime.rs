//! Presence, messages of which only the newest matters, and answers that come late.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use arcade::player::GetProfile;
use arcade::room::Career;
use arcade::{Player, Room};
use decant::{Actor, Code, Message, Ref};
use decant_client::Error;
use decant_core::api::operator::Phase;
use decant_e2e::pitch::{Forget, Kick, News, POSITIONS_PER_GOAL, Pitch, Referee, Sent, Wait};
use decant_harness::PATIENCE;
use decant_harness::cluster::{Disk, NetworkKind, Plan};
use decant_harness::raw::CHANNEL;
use decant_wire::{ClientFrame, Delivery, DoorFrame, typed};

use crate::support::{Crowd, RawClient, Stage, eventually, plan};

/// The default of `limits.silence_ms`, and the quarter by which a node may be later.
const SILENCE: Duration = Duration::from_secs(5);

/// A backend's channel to a pitch, which gets neither pushes nor broadcasts.
struct Bench<'a> {
    stage: &'a Stage,
    channel: decant_client::Actor,
}

impl<'a> Bench<'a> {
    fn at(stage: &'a Stage, pitch: &Ref<Pitch>) -> Result<Self> {
        let client = stage.connect("backend", true)?;
        Ok(Self { stage, channel: finish(stage, client.join(pitch.address().clone()))? })
    }

    fn ask<M: Message>(&self, message: M) -> Result<M::Reply> {
        finish(self.stage, self.channel.ask(&message))
    }

    /// Has the pitch send so many positions, and returns the number of the last.
    fn kick(&self, count: u64, bytes: usize) -> Result<u64> {
        let kick = || Kick { key: "ball".into(), bytes };
        (1..count).try_for_each(|_| finish(self.stage, self.channel.tell(&kick())).map(drop))?;
        self.ask(kick())
    }

    /// What the pitch has heard of one subject.
    fn news_of(&self, subject: &str) -> Result<Vec<String>> {
        let news = self.ask(News)?;
        Ok(news.iter().filter_map(|it| Some(it.strip_prefix(subject)?.trim().into())).collect())
    }

    fn await_news(&self, subject: &str, expected: &[&str]) -> Result<()> {
        eventually(|| {
            let news = self.news_of(subject)?;
            check!(news == expected, "the news of {subject} is {news:?}, not {expected:?}")
        })
    }
}

fn finish<T>(stage: &Stage, call: impl Future<Output = Result<T, Error>>) -> Result<T> {
    let limited = async { tokio::time::timeout(PATIENCE, call).await };
    Ok(stage.tasks().block_on(limited).context("no answer")??)
}

/// A plain WebSocket. It answers pings only while the test reads from it.
fn plain(stage: &Stage, url: &str, pitch: &Ref<Pitch>) -> Result<RawClient> {
    let mut client = RawClient::stranger_at(stage, url);
    client.hello(&stage.token("ann", &["*"], false), None)?;
    client.subscribe(pitch.address())?;
    Ok(client)
}

/// Reads up to the push of position `last`, and checks that each number is delivered or skipped.
fn read_until(client: &mut RawClient, last: u64) -> Result<Vec<Sent>> {
    let (mut all, mut received) = (Vec::new(), 0);
    while all.last() != Some(&Sent::Push(last)) {
        match client.frame().context("the connection ended")? {
            DoorFrame::Deliver { seq, delivery: Delivery::Push(push), .. } => {
                ensure!(seq == received + 1, "delivery {seq} came after {received}");
                received = seq;
                all.push(typed::decode(&push.body)?);
            }
            DoorFrame::Skip { seq, .. } => received = seq,
            other => anyhow::bail!("{other:?} came"),
        }
    }
    Ok(all)
}

/// All that a client must get who missed every position up to `last`.
fn only_the_newest(last: u64) -> Vec<Sent> {
    let goals = (1..=last / POSITIONS_PER_GOAL).map(|goal| Sent::Goal(goal * POSITIONS_PER_GOAL));
    goals.chain([Sent::Broadcast(last, String::new()), Sent::Push(last)]).collect()
}

/// Checks that a client got every goal up to `last`, and all in the order of sending.
fn check_order(all: &[Sent], last: u64) -> Result<()> {
    let place = |sent: &Sent| match *sent {
        Sent::Broadcast(number, _) => (number, 0),
        Sent::Push(number) => (number, 1),
        Sent::Goal(number) => (number, 2),
    };
    let places: Vec<_> = all.iter().map(place).collect();
    ensure!(places.is_sorted_by(|a, b| a < b), "they came in this order: {places:?}");
    let goals = places.iter().filter(|(_, kind)| *kind == 2).count() as u64;
    ensure!(goals == last / POSITIONS_PER_GOAL, "{goals} goals came with {last} positions");
    check!(places.ends_with(&[(last, 0), (last, 1)]), "the newest is missing: {places:?}")
}

#[test]
fn a_silent_client_is_away_within_seconds_and_comes_back_to_one_position() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let pitch = Pitch::at(1);
    let bench = Bench::at(&stage, &pitch)?;
    let home = stage.location(&pitch)?.node;
    let [holder, next, ..] = &stage.others(&[&home])[..] else { unreachable!("there are four") };
    let mut indifferent = RawClient::joined(&stage, holder, "puppet/1");
    let mut ann = plain(&stage, &stage.client_url(holder), &pitch)?;

    let fell_silent = Instant::now();
    bench.await_news("ann", &["away"])?;
    let took = fell_silent.elapsed();
    assert!(SILENCE * 3 / 4 < took && took < 2 * SILENCE, "it took {took:?}");

    // Its node attaches to each new owner, which must not look like a sign of life.
    bench.kick(150, 0)?;
    stage.move_actor(pitch.address(), next, Duration::ZERO)?;
    bench.kick(150, 0)?;
    stage.crash_owner(&pitch)?;
    let last = bench.kick(16, 0)?;
    assert_eq!(bench.news_of("ann")?, ["away"]);

    // Reading answers the ping.
    assert_eq!(read_until(&mut ann, last)?, only_the_newest(316));
    bench.await_news("ann", &["away", "back"])?;

    // A client whose actors don't care has not been pinged in all this time.
    indifferent.send(&ClientFrame::Ping { heartbeat: 0 });
    assert!(indifferent.socket.read()?.is_text());
    Ok(())
}

fn no_drain_looks_like_a_drop(network: NetworkKind) -> Result<()> {
    let stage = Stage::start(Plan { network, ..plan(4, &[]) })?;
    let crowd = Crowd::start(&stage)?;
    let pitch = Pitch::at(1);
    let players = (0..20).map(|number| stage.player(&format!("player{number}"), &pitch));
    let players = players.collect::<Result<Vec<_>>>()?;
    let is_over = AtomicBool::new(false);
    let mut listener =
        stage.moves_sockets().then(|| plain(&stage, &stage.doors()[0], &pitch)).transpose()?;
    thread::scope(|scope| {
        if let Some(listener) = &mut listener {
            // Each ping ends a read.
            scope.spawn(|| while listener.socket.read().is_ok_and(|_| !is_over.load(Relaxed)) {});
        }
        let rolled = stage.running().iter().try_for_each(|node| {
            stage.drain(node)?;
            stage.switch_off(node, Disk::Kept)?;
            stage.restart(node)?;
            stage.wait_settled()
        });
        sleep(SILENCE + Duration::from_secs(1));
        let news = rolled.and_then(|()| players[0].ask(News));
        is_over.store(true, Relaxed);
        let news = news?;
        check!(news.is_empty(), "the pitch heard {news:?}")
    })?;
    // A socket that has moved is still watched.
    if listener.is_some() {
        Bench::at(&stage, &pitch)?.await_news("ann", &["away"])?;
    }
    crowd.finish_undisturbed()
}

#[test]
fn a_quiet_client_is_never_away_because_its_socket_moves() -> Result<()> {
    no_drain_looks_like_a_drop(NetworkKind::Best)
}

#[test]
fn a_quiet_client_is_never_away_because_it_hands_over() -> Result<()> {
    no_drain_looks_like_a_drop(NetworkKind::NoDoors)
}

/// The join waits for a move, so its gateway repeats it, and the pitch is unlocked between two copies.
#[test]
fn a_join_that_was_refused_is_not_admitted_by_a_later_copy() -> Result<()> {
    let stage = Stage::start(plan(3, &["protocol.rebalance=false", "protocol.hold_points=true"]))?;
    let pitch = Pitch::at(1);
    let bench = Bench::at(&stage, &pitch)?;
    bench.ask(Referee::Lock(true))?;
    let mut ann = RawClient::resumable(&stage, "ann", 1)?;
    let unlocked = while_it_moves(&stage, &pitch, || {
        start_join(&mut ann, &pitch);
        let unlocked = finish(&stage, bench.channel.start_ask(&Referee::Lock(false)));
        sleep(Duration::from_millis(600));
        unlocked
    })?;
    finish(&stage, unlocked?)?;
    let Err(why) = ann.wait_for(|it| matches!(it, DoorFrame::Joined { .. }).then_some(())) else {
        println!("the join came too late to be refused");
        return Ok(());
    };
    ensure!(why.reason.contains("locked"), "{why}");

    // A join would find a session that exists. Without one, each new join is judged anew.
    bench.ask(Referee::Lock(true))?;
    ensure!(ann.join(pitch.address().as_str()).is_err(), "a copy of the join has been admitted");
    bench.ask(Referee::Lock(false))?;
    ann.join(pitch.address().as_str())?;
    Ok(())
}

/// Holds a move of the pitch at its fence while `meanwhile` runs, so that all mail waits in order.
fn while_it_moves<T>(
    stage: &Stage,
    pitch: &Ref<Pitch>,
    meanwhile: impl FnOnce() -> T,
) -> Result<T> {
    let target = stage.others(&[&stage.location(pitch)?.node]).remove(0);
    stage.arm(Phase::Fenced)?;
    thread::scope(|scope| {
        let moved = scope.spawn(|| stage.move_actor(pitch.address(), &target, Duration::ZERO));
        stage.park(Phase::Fenced, PATIENCE)?;
        let result = meanwhile();
        stage.unpark()?;
        // A slow directory may abort it. The mail then goes on in the same order.
        _ = moved.join().unwrap();
        Ok(result)
    })
}

fn start_join(client: &mut RawClient, pitch: &Ref<Pitch>) {
    let actor = pitch.address().clone();
    client.send(&ClientFrame::Join {
        channel: CHANNEL,
        actor,
        subscribe: false,
        repeat: None,
        stamp: None,
    });
    sleep(Duration::from_millis(200));
}

/// A locked pitch takes a join only if it finds a session that exists.
fn has_a_session_only_if_told_so(
    ann: &mut RawClient,
    bench: &Bench,
    pitch: &Ref<Pitch>,
) -> Result<()> {
    if let Err(why) = ann.wait_for(|it| matches!(it, DoorFrame::Joined { .. }).then_some(())) {
        bench.ask(Referee::Lock(true))?;
        let again = ann.join(pitch.address().as_str());
        ensure!(again.is_err(), "she was admitted, though she was told: {why}");
    }
    Ok(())
}

#[test]
fn a_join_that_is_repeated_on_a_new_connection_does_not_get_the_old_ones_refusal() -> Result<()> {
    let stage = Stage::start(plan(3, &["protocol.rebalance=false", "protocol.hold_points=true"]))?;
    let pitch = Pitch::at(1);
    let bench = Bench::at(&stage, &pitch)?;
    bench.ask(Referee::Lock(true))?;
    let mut old = RawClient::resumable(&stage, "ann", 1)?;
    // This epoch leads to the same door.
    let mut new = RawClient::resumable(&stage, "ann", 1 + stage.doors().len() as u32)?;
    let unlocked = while_it_moves(&stage, &pitch, || {
        start_join(&mut old, &pitch);
        let unlocked = finish(&stage, bench.channel.start_ask(&Referee::Lock(false)));
        sleep(Duration::from_millis(200));
        start_join(&mut new, &pitch);
        unlocked
    })?;
    finish(&stage, unlocked?)?;
    has_a_session_only_if_told_so(&mut new, &bench, &pitch)
}

/// Starts a cluster on which Ann can create no more actors, and returns her second connection.
fn start_with_ann_at_her_limit() -> Result<(Stage, RawClient)> {
    let limit = "limits.player.new_actors_per_hour=1";
    let settings = ["protocol.rebalance=false", "protocol.hold_points=true", limit];
    let stage = Stage::start(plan(3, &settings))?;
    let mut ann = RawClient::resumable(&stage, "ann", 2)?;
    for (key, node) in (2..).zip(stage.others(&[])) {
        let (channel, actor) = (decant_wire::Channel(key), Pitch::at(key).address().clone());
        eventually(|| {
            if stage.location(&Pitch::at(key))?.node != node {
                stage.move_actor(&actor, &node, Duration::ZERO)?;
            }
            Ok(())
        })?;
        ann.send(&ClientFrame::Join {
            channel,
            actor,
            subscribe: false,
            repeat: None,
            stamp: None,
        });
        ann.wait_for(|it| matches!(it, DoorFrame::Joined { .. }).then_some(()))?;
    }
    Ok((stage, ann))
}

/// Nothing remembers that refusal, and the referee creates the pitch between two copies.
#[test]
fn a_join_is_not_both_refused_by_the_limit_on_new_actors_and_admitted() -> Result<()> {
    let ((stage, mut ann), pitch) = (start_with_ann_at_her_limit()?, Pitch::at(1));
    let mut referee = RawClient::stranger(&stage, "n1");
    referee.hello(&stage.token("referee", &["*"], true), None)?;
    while_it_moves(&stage, &pitch, || {
        start_join(&mut ann, &pitch);
        start_join(&mut referee, &pitch);
        sleep(Duration::from_millis(600));
    })?;
    has_a_session_only_if_told_so(&mut ann, &Bench::at(&stage, &pitch)?, &pitch)
}

/// The join of her first connection is late, and comes through another node.
#[test]
fn a_join_that_the_limit_on_new_actors_stops_is_not_said_to_be_refused_while_an_earlier_one_is_late()
-> Result<()> {
    let ((stage, mut new), pitch) = (start_with_ann_at_her_limit()?, Pitch::at(1));
    let mut old = RawClient::resumable(&stage, "ann", 1)?;
    new.repeat_join(pitch.address().as_str());
    let why = new.failure();
    ensure!(why.reason.contains("actors an hour"), "{why}");
    Bench::at(&stage, &pitch)?;
    let is_admitted = old.join(pitch.address().as_str()).is_ok();
    check!(!is_admitted || why.code == Code::Expired, "it was refused, and admitted")
}

#[test]
fn a_returning_client_gets_one_position_and_a_slow_one_is_never_closed() -> Result<()> {
    let settings = ["protocol.retention_bytes=1048576", "limits.silence_ms=600000"];
    let stage = Stage::start(plan(3, &settings))?;
    let pitch = Pitch::at(1);
    let bench = Bench::at(&stage, &pitch)?;
    let mut bob = RawClient::resumable(&stage, "bob", 1)?;
    let binding = bob.subscribe(pitch.address())?;

    // All of these were written to its old connection, which it never read.
    let last = bench.kick(316, 0)?;
    drop(bob);
    let mut bob = RawClient::resumable(&stage, "bob", 2)?;
    bob.resume(pitch.address(), binding);
    assert_eq!(read_until(&mut bob, last)?, only_the_newest(316));

    // The positions are far more than the actor retains, and than the sockets hold.
    let mut ann = plain(&stage, &stage.doors()[0], &pitch)?;
    (0..98).try_for_each(|_| bench.kick(5, 100_000).map(drop))?;
    let last = bench.kick(1, 0)?;
    let all = read_until(&mut ann, last)?;
    let goals = (1..=3).map(|goal| Sent::Goal(goal * POSITIONS_PER_GOAL));
    let positions = all.iter().filter(|it| matches!(it, Sent::Broadcast(..))).count();
    check_order(&goals.chain(all).collect::<Vec<_>>(), last)?;
    assert!(positions < 245, "it got {positions} of 491 positions");
    assert_eq!(bench.news_of("ann")?, [""; 0]);
    assert!(!bench.news_of("bob")?.contains(&"TooSlow".into()));

    let Err(why) = bench.ask(Kick { key: "k".repeat(256), bytes: 0 }) else { panic!("it ran") };
    assert!(why.to_string().contains("255 at most"), "{why}");
    Ok(())
}

#[test]
fn positions_keep_their_order_while_every_node_is_killed_in_turn() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let pitch = Pitch::at(1);
    let bench = Bench::at(&stage, &pitch)?;
    let players = (0..8).map(|number| stage.player(&format!("player{number}"), &pitch));
    let players = players.collect::<Result<Vec<_>>>()?;
    let is_over = AtomicBool::new(false);
    let (last, seen) = thread::scope(|scope| -> Result<_> {
        let readers = players.iter().map(|player| {
            scope.spawn(|| {
                let mut all = Vec::new();
                while !matches!(&all[..], [.., Sent::Broadcast(_, mark), _] if !mark.is_empty()) {
                    all.push(player.push()?);
                }
                anyhow::Ok(all)
            })
        });
        let readers: Vec<_> = readers.collect();
        let kicker = scope.spawn(|| {
            while !is_over.load(Relaxed) {
                bench.kick(10, 0)?;
                sleep(Duration::from_millis(10));
            }
            bench.kick(1, 1)
        });
        let killed = stage.running().iter().try_for_each(|node| {
            stage.kill(node)?;
            stage.restart(node)?;
            stage.wait_settled()
        });
        is_over.store(true, Relaxed);
        killed?;
        let last = kicker.join().unwrap()?;
        Ok((last, readers.into_iter().map(|it| it.join().unwrap()).collect::<Result<Vec<_>>>()?))
    })?;
    seen.iter().try_for_each(|all| check_order(all, last))?;
    crowd.finish().map(drop)
}

#[test]
fn late_answers_survive_moves_and_crashes_and_those_that_never_come_fail() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let [front, back, doomed] = ["front", "back", "doomed"].map(Pitch::at);
    let ann = Bench::at(&stage, &front)?;
    let gate = tempfile::tempdir()?;
    let waits = [
        Wait::ForRelease,
        Wait::ForFile(gate.path().join("open")),
        Wait::For(back.clone(), Wait::ForRelease.into()),
        Wait::For(doomed.clone(), Wait::ForRelease.into()),
        Wait::ForRelease,
    ];
    let answers = waits.iter().map(|wait| finish(&stage, ann.channel.start_ask(wait)));
    let answers = answers.collect::<Result<Vec<_>>>()?;
    let [behind, beside] = [Bench::at(&stage, &back)?, Bench::at(&stage, &doomed)?];
    let own = finish(&stage, beside.channel.start_ask(&Wait::ForRelease))?;
    eventually(|| check!(beside.ask(Referee::Count)? == 2, "the asks have not come"))?;
    assert_eq!(ann.ask(Referee::Count)?, 2);

    for pitch in [&front, &back] {
        stage.displace(pitch)?;
        stage.crash_owner(pitch)?;
    }
    std::fs::write(gate.path().join("open"), "")?;
    behind.ask(Referee::Release)?;
    beside.ask(Referee::End)?;
    ann.ask(Referee::Release)?;
    let answers = answers.into_iter().map(|answer| finish(&stage, answer));
    assert_eq!(
        answers.collect::<Result<Vec<_>>>()?,
        [Ok(1), Ok(0), Ok(1), Err(Code::Ended), Ok(2)]
    );

    let code_of = |error: anyhow::Error| match error.downcast() {
        Ok(Error::Failed { why, .. }) => why.code,
        other => panic!("{other:?}"),
    };
    assert_eq!(code_of(finish(&stage, own).unwrap_err()), Code::Ended);
    let forgotten = finish(&stage, ann.channel.start_ask(&Forget))?;
    stage.displace(&front)?;
    assert_eq!(code_of(finish(&stage, forgotten).unwrap_err()), Code::Expired);
    crowd.finish().map(drop)
}

#[test]
fn a_room_answers_with_what_it_fetched_from_a_sleeping_player() -> Result<()> {
    let settings = ["protocol.sleep_after_ms=500", "protocol.checkpoint_interval_ms=500"];
    let stage = Stage::start(plan(3, &settings))?;
    let own = stage.player("ann", &Player::at("ann"))?;
    own.ask(GetProfile {})?;
    finish(&stage, own.channel.leave())?;
    eventually(|| {
        let asleep: u64 = stage.statuses().iter().map(|status| status.asleep).sum();
        check!(asleep == 1, "{asleep} actors sleep")
    })?;
    let profile = stage.player("ann", &Room::at(1))?.ask(Career {})?;
    assert_eq!(profile.context("no profile")?.name, "ann");
    Ok(())
}
