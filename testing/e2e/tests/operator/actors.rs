//! `decant actor`.

use std::{collections::BTreeSet, fs, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use decant::{Actor, Code, Ref};
use decant_core::api::operator::NodeStatus;
use decant_e2e::{
    puppet::{Order, Puppet},
    troublemaker::{Add, Counter, Detour, FailToLoad, HangInLoad, Peril, Read, RiskBy, UNLOAD},
};
use decant_harness::{
    check,
    cluster::Cluster,
    crowd::Crowd,
    eventually,
    raw::RawClient,
    stage::{Line, Stage},
};
use serde_json::{Value, json};

use crate::{
    HASTE,
    command::{Exits, decant, has},
    erasure::files_with,
    heroes::parked,
    plan,
};

/// Compaction takes sleepers into memory, which would hide whether a command does.
const NO_COMPACTION: &str = "protocol.garbage_interval_ms=3600000";

fn show<A>(cluster: &Cluster, actor: &Ref<A>) -> Result<Value> {
    decant(cluster, &format!("actor show {} --json", actor.address())).json(0)
}

fn order<A>(cluster: &Cluster, verb: &str, actor: &Ref<A>, code: i32) -> Result<String> {
    decant(cluster, &format!("actor {verb} {}", actor.address())).exits_with(code)
}

fn list(cluster: &Cluster, options: &str) -> Result<Vec<Value>> {
    let text = decant(cluster, format!("actor list --json {options}").trim()).exits_with(0)?;
    let lines = text.split_once('\0').unwrap_or_default().0.lines();
    lines.map(|line| Ok(serde_json::from_str(line)?)).collect()
}

/// Sends one message and leaves, so that the actor can sleep.
pub(crate) fn visit<A, M: decant::Message>(
    cluster: &Cluster,
    actor: &Ref<A>,
    message: M,
) -> Result<M::Reply> {
    let client = cluster.connect("backend", true)?;
    let reply = Line::join(cluster.tasks(), &client, actor)?.ask(message);
    cluster.tasks().block_on(client.close())?;
    reply
}

/// It looks all the while, which must not keep the actor awake.
pub(crate) fn await_sleep<A>(cluster: &Cluster, actor: &Ref<A>) -> Result<()> {
    eventually(|| check!(show(cluster, actor)?["condition"] == "asleep", "{actor:?} is awake"))
}

fn count(cluster: &Cluster) -> (u64, u64) {
    let add = |(all, asleep), it: NodeStatus| (all + it.actors + it.tombstones, asleep + it.asleep);
    cluster.statuses().into_iter().fold((0, 0), add)
}

#[test]
fn sleepers_are_listed_and_shown_without_waking_and_looking_creates_no_actor() -> Result<()> {
    let stage = Stage::start(plan(3).with(&HASTE).with(&[NO_COMPACTION]))?;
    let (counter, puppet) = (Counter::at("ann"), Puppet::at("bob"));
    let line = stage.backend(&Puppet::at("awake"))?;
    line.ask(Order::Count)?;
    for _ in 0..2 {
        visit(&stage, &counter, Add(None))?;
        visit(&stage, &puppet, Order::Count)?;
    }
    await_sleep(&stage, &counter)?;
    await_sleep(&stage, &puppet)?;
    let wakes = || stage.statuses().iter().map(|it| it.counters.fetches).sum::<u64>();
    let wakes_before = wakes();

    assert_eq!(show(&stage, &counter)?["contents"]["state"], 2);
    assert_eq!(show(&stage, &puppet)?["contents"]["state"]["count"], 2);
    let awake = show(&stage, &Puppet::at("awake"))?;
    assert_eq!(
        [&awake["contents"]["state"]["count"], &awake["contents"]["sessions"]],
        [1, 1],
        "{awake}"
    );
    let listed = list(&stage, "--kind counter")?;
    assert_eq!(listed.len(), 1, "{listed:?}");
    assert_eq!([&listed[0]["actor"], &listed[0]["condition"]], ["counter/ann", "asleep"]);
    assert_eq!(list(&stage, "")?.len(), 3);
    assert_eq!(list(&stage, "--stopped")?, [] as [Value; 0]);

    for verb in ["show", "reset", "delete", "resume"] {
        has(&order(&stage, verb, &Counter::at("nobody"), 2)?, "no such actor")?;
    }
    has(&order(&stage, "resume", &counter, 5)?, "not halted")?;
    has(&decant(&stage, "actor show nonsense").exits_with(2)?, "KIND/KEY")?;
    assert_eq!((count(&stage), wakes()), ((3, 2), wakes_before));
    Ok(())
}

#[test]
fn a_list_of_many_pages_has_each_actor_once_though_nodes_drain_under_load() -> Result<()> {
    let stage = Stage::start(plan(4).with(&HASTE))?;
    let _maker = found_puppets(&stage)?;
    list_during_a_drain(&stage)?.finish_undisturbed()
}

#[test]
fn a_list_wakes_no_actor() -> Result<()> {
    let stage = Stage::start(plan(4).with(&HASTE).with(&[NO_COMPACTION]))?;
    // An actor that moves sends its latest letters again, which wakes their receivers. One that
    // sleeps has none left to send.
    let maker = found_puppets(&stage)?;
    stage.tasks().block_on(maker.channel.leave())?;
    eventually(|| check!(count(&stage).1 > ACTORS, "{:?} aren't all asleep", count(&stage)))?;

    let crowd = list_during_a_drain(&stage)?;
    let counts = count(&stage);
    ensure!(counts.1 > ACTORS, "the list woke some: {counts:?}");
    crowd.finish_undisturbed()
}

const ACTORS: u64 = 20_000;

/// Has one puppet start all the others, and waits until those sleep.
fn found_puppets(stage: &Stage) -> Result<Line> {
    let maker = stage.backend(&Puppet::at("maker"))?;
    for first in (0..ACTORS).step_by(1000) {
        maker.ask(Order::Found { first, count: 1000 })?;
    }
    eventually(|| check!(count(stage).1 >= ACTORS, "{:?} aren't all asleep", count(stage)))?;
    Ok(maker)
}

fn list_during_a_drain(stage: &Stage) -> Result<Crowd<'_>> {
    let shards = stage.statuses().into_iter().flat_map(|status| status.ranges);
    let largest = shards.map(|range| range.share() * ACTORS as f64).fold(0.0, f64::max);
    ensure!(largest > 600.0, "no shard has more actors than a page");
    let crowd = Crowd::start(stage)?;

    thread::scope(|scope| {
        let drain = scope.spawn(|| stage.drain("n2").map(drop));
        loop {
            let was_drained = drain.is_finished();
            let listed = list(stage, "--kind puppet")?;
            let names: BTreeSet<_> = listed.iter().flat_map(|it| it["actor"].as_str()).collect();
            assert_eq!([listed.len() as u64, names.len() as u64], [ACTORS + 1; 2]);
            if was_drained {
                return drain.join().expect("the drain panicked");
            }
        }
    })?;
    Ok(crowd)
}

#[test]
fn a_reset_is_answered_only_once_it_is_committed_and_outlives_a_crash() -> Result<()> {
    let stage = Stage::start(plan(3).with(&["protocol.failure_timeout_ms=8000"]))?;
    let counter = Counter::at(1);
    let line = stage.player("ann", &counter)?;
    line.ask(Add(None))?;
    stage.move_actor(counter.address(), "n1", Duration::ZERO)?;

    ["n2", "n3"].into_iter().try_for_each(|node| stage.pause(node))?;
    let mut reset = decant(&stage, "actor reset counter/1").spawn()?;
    thread::sleep(Duration::from_secs(1));
    let early = reset.try_wait()?;
    ["n2", "n3"].into_iter().try_for_each(|node| stage.resume(node))?;
    ensure!(early.is_none(), "it ended with {early:?} while no log could commit");
    reset.exits_with(0)?;
    stage.kill("n1")?;
    stage.restart("n1")?;

    assert_eq!(eventually(|| stage.backend(&counter)?.ask(Read(None)))?, 0);
    Ok(())
}

#[test]
fn actors_are_reset_and_deleted_while_they_move_and_no_other_notices() -> Result<()> {
    let stage = Stage::start(plan(4).with(&HASTE))?;
    let crowd = Crowd::start(&stage)?;
    let counter = Counter::at("restless");
    thread::scope(|scope| {
        let moves = scope.spawn(|| (0..40).try_for_each(|_| stage.displace(&counter)));
        for verb in ["reset", "delete"].into_iter().cycle().take_while(|_| !moves.is_finished()) {
            let line = stage.backend(&counter)?;
            assert_eq!((line.ask(Add(None))?, line.ask(Add(None))?), (1, 2));
            assert_eq!(show(&stage, &counter)?["contents"]["state"], 2);
            order(&stage, verb, &counter, 0)?;
        }
        moves.join().expect("a move panicked")
    })?;
    crowd.finish_undisturbed()
}

#[test]
fn an_order_for_all_parked_inputs_reaches_the_actors_behind_a_halted_one() -> Result<()> {
    let stage = Stage::start(plan(4))?;
    let halted = Counter::at("restless");
    let fail_later = || RiskBy((Detour::Timer, Peril::Panic));
    stage.backend(&halted)?.ask(fail_later())?;
    (0..60).try_for_each(|key| stage.backend(&Counter::at(key))?.ask(fail_later()).map(drop))?;
    eventually(|| check!(parked(&stage) == 61, "{} are parked", parked(&stage)))?;
    let line = stage.backend(&halted)?;
    line.ask(FailToLoad(()))?;
    line.refusal(UNLOAD)?;
    ensure!(line.ask(Read(None)).is_err(), "it was loaded");
    assert_eq!(show(&stage, &halted)?["condition"], "halted");

    eventually(|| has(&decant(&stage, "parked retry --all").exits_with(5)?, "were given it: 60"))
}

#[test]
fn an_actor_that_the_game_cannot_load_is_shown_and_reset() -> Result<()> {
    let stage = Stage::start(plan(3).with(&["limits.stuck_turn_ms=500"]))?;
    let counter = Counter::at(1);
    let line = stage.player("ann", &counter)?;
    let value = line.ask(HangInLoad(()))?;
    assert_eq!(line.refusal(UNLOAD)?.code, Code::Panicked);
    ensure!(line.ask(Read(None)).is_err(), "it was loaded");

    let shown = show(&stage, &counter)?;
    assert_eq!([&shown["condition"], &shown["quarantined"]], ["halted", "(load)"], "{shown}");
    assert_eq!(shown["contents"]["state"], value);
    assert_eq!(list(&stage, "--stopped")?[0]["actor"], json!(counter.address()));
    has(&order(&stage, "resume", &counter, 5)?, "(load) is quarantined")?;
    has(&decant(&stage, "status").exits_with(6)?, "decant actor show")?;

    eventually(|| has(&decant(&stage, "quarantine").exits_with(0)?, "(load)"))?;
    order(&stage, "reset", &counter, 0)?;
    assert_eq!(stage.player("ann", &counter)?.ask(Add(None))?, 1);
    eventually(|| decant(&stage, "status").exits_with(0)).map(drop)
}

/// An actor with an unfinished effect never sleeps.
#[test]
fn an_effect_that_ended_while_its_actor_was_halted_is_finished_after_a_reset() -> Result<()> {
    let (stage, counter) =
        (Stage::start(plan(3).with(&["limits.stuck_turn_ms=500"]))?, Counter::at(1));
    let mut ann = RawClient::joined(&stage, "n1", "counter/1");
    ann.call(&RiskBy((Detour::Effect, Peril::Dawdle)))?;
    ann.post(None, "hang_in_load", ());
    ann.post(None, "light", UNLOAD);
    ann.post(None, "read", ());
    eventually(|| has(&decant(&stage, "quarantine").exits_with(0)?, "(load)"))?;
    thread::sleep(Duration::from_secs(3));

    order(&stage, "reset", &counter, 0)?;
    stage.player("ann", &counter)?.ask(Add(None))?;
    eventually(|| check!(show(&stage, &counter)?["contents"]["effects"] == 0, "it is unfinished"))
}

#[test]
fn a_reset_gets_an_actor_whose_object_is_missing_and_its_senders_going_again() -> Result<()> {
    let stage = Stage::start(plan(3).with(&HASTE))?;
    let (lost, forgotten) = (Puppet::at("lost"), Puppet::at("forgotten"));
    for puppet in [&lost, &forgotten] {
        visit(&stage, puppet, Order::Count)?;
        await_sleep(&stage, puppet)?;
    }
    let id = show(&stage, &forgotten)?["id"].as_str().context("no id")?.to_owned();
    for object in files_with(&stage.snapshots_dir(), "puppet/") {
        // The collector may be faster.
        let _ = fs::remove_file(object);
    }

    let sender = stage.player("ann", &Puppet::at("sender"))?;
    (0..3).try_for_each(|_| sender.ask(Order::Ask(lost.clone(), Order::Count.into())).map(drop))?;
    eventually(|| has(&decant(&stage, "status").exits_with(6)?, "halted puppet/lost"))?;
    has(&order(&stage, "show", &lost, 0)?, "is missing from the store")?;
    has(&order(&stage, "resume", &lost, 5)?, "is missing from the store")?;
    assert_eq!(sender.ask(Order::Show)?.answers, 0, "it was started empty");

    order(&stage, "reset", &lost, 0)?;
    eventually(|| check!(sender.ask(Order::Show)?.answers == 3, "the letters still wait"))?;
    assert_eq!(visit(&stage, &lost, Order::Show)?.count, 3);

    // No mail has named the other one, so it goes by its id.
    let unnamed = list(&stage, "")?.into_iter().find(|it| it["actor"].is_null());
    assert_eq!(unnamed.context("it is not listed")?["id"], id);
    decant(&stage, &format!("actor delete {id}")).exits_with(0)?;
    stage.crash_owner(&forgotten)?;
    assert_eq!(visit(&stage, &forgotten, Order::Show)?.count, 0);
    assert_eq!(visit(&stage, &lost, Order::Show)?.count, 3);
    eventually(|| decant(&stage, "status").exits_with(0)).map(drop)
}
