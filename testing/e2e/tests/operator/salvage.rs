//! `decant salvage`, after more disks of a log are gone than it can bear.

use std::{fs, process::Command, thread::sleep, time::Duration};

use anyhow::{Context, Result, ensure};
use decant::{Actor, Code};
use decant_client::Error;
use decant_core::api::operator::{Command as Order, Loss, Phase};
use decant_e2e::trader::{Books, Mint, Show, Trade, Trader};
use decant_harness::{
    check,
    cluster::{Cluster, Plan, StoreKind},
    eventually,
    stage::Line,
};
use league::Player;
use serde_json::json;

use crate::{
    actors::await_sleep,
    calls::{league, post},
    command::{Exits, PATIENCE, decant, has},
    data::{import, parse},
    market::{self, ASLEEP, AWAKE, COINS_EACH, Market, ask_each, plan, total},
    orders::line_of,
};

/// The nodes that keep this node's log, itself first.
fn replicas_of(cluster: &Cluster, node: &str) -> Result<Vec<String>> {
    let mut members = cluster.overview()?.members.into_iter();
    Ok(members.find(|it| it.identity.name == node).context("no such node")?.replicas)
}

/// Kills these nodes for good, and salvages those that `decant status` names.
fn kill_and_salvage(cluster: &Cluster, lost: &[String]) -> Result<Vec<Loss>> {
    cluster.kill_together(lost)?;
    has(
        &run(cluster, &format!("salvage {}", cluster.running()[0])).exits_with(2)?,
        "no dead node",
    )?;
    let stuck = eventually(|| {
        let (status, members) =
            (run(cluster, "status").exits_with(6)?, cluster.overview()?.members);
        let listed = members.into_iter().map(|it| it.identity.name).filter(|it| lost.contains(it));
        let named = listed.map(|it| has(&status, &format!("`decant salvage {it}`")).map(|()| it));
        named.collect::<Result<Vec<_>>>()
    })?;
    let losses = run(cluster, &format!("salvage --json {}", stuck.join(" "))).output()?;
    let (code, text) = (losses.status.code(), String::from_utf8(losses.stdout)?);
    let losses: Vec<Loss> = serde_json::from_str(&text).context(text)?;
    let is_whole = losses.iter().all(|loss| loss.empty.is_empty());
    ensure!(code == Some(if is_whole { 0 } else { 6 }), "it exited with {code:?}: {losses:?}");
    Ok(losses)
}

fn run(cluster: &Cluster, line: &str) -> Command {
    decant(cluster, &format!("{line} --admin {}", cluster.admin_address(&cluster.running()[0])))
}

/// Kills a node for good, with as many more replicas of its log as make `disks`, and salvages.
/// Returns its loss, and the traders' books once they are at rest.
fn lose(disks: usize) -> Result<(Loss, Vec<Books>)> {
    let cluster = Cluster::start(plan(6))?;
    let market = Market::open(&cluster, Duration::from_secs(3600))?;
    // On a slow machine the players need a while to make enough trades that a loss can hit.
    let before = eventually(|| {
        let books = ask_each(&cluster, AWAKE, |_| Show)?;
        check!(total(&books, |it| it.sent) > 1500, "there is hardly any trade").map(|()| books)
    })?;
    let owner = cluster.locate(&[market::address(0)])?.remove(0).node;
    let losses = kill_and_salvage(&cluster, &replicas_of(&cluster, &owner)?[..disks])?;
    ensure!(losses.iter().all(|loss| loss.empty.is_empty()), "{losses:?}");
    cluster.wait_settled()?;

    let key = cluster.statuses()[0].address_key;
    let went_back = |trader| {
        let id = key.id_of(&market::address(trader));
        losses.iter().flat_map(|loss| &loss.ranges).any(|range| range.contains(id))
    };
    ensure!(went_back(0), "{losses:?}");
    for (trader, outcome) in AWAKE.zip(market.close(&cluster)?) {
        let is_right = match &outcome.failure {
            None => !went_back(trader),
            Some(Error::Closed(why)) => went_back(trader) && why.code == Code::Expired,
            Some(_) => false,
        };
        ensure!(is_right, "the player of trader {trader} had {outcome:?}");
    }
    let books = market::books_at_rest(&cluster)?;
    for ((trader, before), after) in AWAKE.zip(before).zip(&books) {
        let is_right = after.generation > before.generation && after.present == ["auditor"];
        ensure!(is_right || !went_back(trader), "{before:?} became {after:?}");
    }
    market::check_that_trade_goes_on(&cluster)?;
    let loss = losses.into_iter().find(|loss| loss.node == owner).context("no loss")?;
    ensure!(loss.actors > 0 && loss.since.is_some() && loss.empty.is_empty(), "{loss:?}");
    Ok((loss, books))
}

#[test]
fn actors_go_on_from_the_one_replica_that_is_left() -> Result<()> {
    let (loss, books) = lose(2)?;
    ensure!(total(&books, |it| it.sent) > 1000, "there was hardly any trade: {books:?}");
    ensure!(!loss.from_store, "{loss:?}");
    Ok(())
}

#[test]
fn actors_go_on_from_the_store_alone() -> Result<()> {
    let (loss, _) = lose(3)?;
    ensure!(loss.from_store, "{loss:?}");
    Ok(())
}

#[test]
fn a_dead_node_whose_index_is_lost_needs_no_salvage() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let market = Market::open(&cluster, Duration::from_secs(3600))?;
    let owner = cluster.locate(&[market::address(0)])?.remove(0).node;
    let id = cluster.status(&owner)?.id.to_string();
    cluster.kill(&owner)?;
    let mut lost = 0;
    for path in crate::erasure::files_with(&cluster.snapshots_dir(), "") {
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if name.starts_with(&id) && name.ends_with("-0") {
            lost += usize::from(fs::remove_file(path).is_ok());
        }
    }
    ensure!(lost > 0, "{owner} had no index");

    let outcomes = market.close(&cluster)?;
    ensure!(outcomes.iter().all(|it| it.failure.is_none()), "{outcomes:?}");
    let mut books = market::books_at_rest(&cluster)?;
    books.extend(ask_each(&cluster, ASLEEP, |_| Show)?);
    ensure!(total(&books, |it| it.coins) == COINS_EACH * books.len() as i64, "{books:?}");
    Ok(())
}

#[test]
fn actors_of_which_nothing_is_left_start_empty_only_if_that_is_asked_for() -> Result<()> {
    // No checkpoint is due before the loss, and the node that gets the actor has never had a shard.
    let settings = ["protocol.checkpoint_interval_ms=600000", "protocol.rebalance=false"];
    let cluster = Cluster::start(crate::plan(6).with(&settings))?;
    let trader = Trader::at(0);
    cluster.player("ann", &trader)?.ask(Mint(5))?;
    let unused = cluster.overview()?.members.into_iter().find(|member| member.shards == 0);
    let unused = unused.context("every node has shards")?.identity.name;
    cluster.move_actor(trader.address(), &unused, Duration::ZERO)?;
    cluster.wait_settled()?;
    let owner = cluster.location(&trader)?.node;
    let losses = kill_and_salvage(&cluster, &replicas_of(&cluster, &owner)?)?;
    let id = cluster.statuses()[0].address_key.id_of(trader.address());
    ensure!(losses.iter().flat_map(|it| &it.empty).any(|range| range.contains(id)), "{losses:?}");
    let advice = format!("`decant salvage {owner} --start-empty`");
    eventually(|| has(&run(&cluster, "status").exits_with(6)?, &advice))?;

    let stuck = losses.iter().filter(|it| !it.empty.is_empty()).map(|it| it.node.as_str());
    let line = format!("salvage --start-empty {}", stuck.collect::<Vec<_>>().join(" "));
    has(&run(&cluster, &line).exits_with(0)?, "which start empty")?;
    ensure!(cluster.player("ann", &trader)?.ask(Show)?.coins == 0);
    Ok(())
}

#[test]
fn an_actor_that_was_on_its_way_to_the_lost_node_goes_on_at_its_source() -> Result<()> {
    let settings = ["protocol.hold_points=true", "protocol.checkpoint_interval_ms=600000"];
    let cluster = Cluster::start(crate::plan(7).with(&settings))?;
    let trader = Trader::at(0);
    let line = cluster.player("ann", &trader)?;
    line.ask(Mint(5))?;
    let source = cluster.location(&trader)?.node;
    let logs = cluster.overview()?.members.into_iter().map(|member| member.replicas);
    let lost = logs.into_iter().find(|it| !it.contains(&source)).context("it keeps every log")?;
    cluster.arm(Phase::Claimed)?;
    let order = Order::Move { actor: trader.address().clone(), to: lost[0].clone(), hold_ms: 0 };
    let admin = cluster.admin(&source);
    cluster.tasks().spawn(async move { admin.command(order).await });
    cluster.park(Phase::Claimed, PATIENCE)?;
    kill_and_salvage(&cluster, &lost)?;

    // The source can't know whether the target had answered anybody.
    let why = line.ask(Show).err().context("the old session went on")?.to_string();
    has(&why, "went back to an earlier state")?;
    let books = cluster.player("bob", &trader)?.ask(Show)?;
    ensure!(books.coins == 5 && books.present == ["bob"], "{books:?}");
    Ok(())
}

#[test]
fn letters_flow_both_ways_between_an_actor_that_went_back_and_one_that_did_not() -> Result<()> {
    let plan = Plan { store: StoreKind::S3, ..crate::plan(6) };
    let cluster = Cluster::start(plan.with(&["protocol.checkpoint_interval_ms=300"]))?;
    let (ann, bob) = (Trader::at(0), Trader::at(2));
    let lost = replicas_of(&cluster, &cluster.location(&ann)?.node)?;
    let (anns, bobs) = (cluster.player("ann", &ann)?, cluster.player("bob", &bob)?);
    if lost.contains(&cluster.location(&bob)?.node) {
        let safe = cluster.running().into_iter().find(|node| !lost.contains(node));
        cluster.move_actor(bob.address(), &safe.context("all are lost")?, Duration::ZERO)?;
    }
    // Each trade is a payment there and one back.
    let trade = |anns: &Line, count: u64, total: u64| {
        (0..count).try_for_each(|_| anns.ask(Trade(vec![2, 0])))?;
        eventually(|| {
            let received = (anns.ask(Show)?.received, bobs.ask(Show)?.received);
            check!(received.0 == total, "they have received {received:?}").map(|()| received.1)
        })
    };
    trade(&anns, 1, 1)?;
    sleep(Duration::from_secs(2));
    // The next checkpoint hangs in the store, so none has the trades after it.
    cluster.store().pause()?;
    anns.ask(Mint(0))?;
    sleep(Duration::from_secs(1));
    trade(&anns, 50, 51)?;
    // Ann's acknowledgements may wait for other mail. Without them, Bob would rightly pay again.
    anns.ask(Trade(vec![2]))?;
    eventually(|| check!(bobs.ask(Show)?.received == 52, "the last payment has not come"))?;
    cluster.kill_together(&lost)?;
    cluster.store().resume()?;
    ensure!(kill_and_salvage(&cluster, &lost)?.iter().all(|loss| loss.empty.is_empty()));

    let anns = cluster.player("ann", &ann)?;
    ensure!(anns.ask(Show)?.sent == 1, "no turn was lost");
    ensure!(trade(&anns, 3, 4)? == 55);
    Ok(())
}

#[test]
fn neither_a_job_nor_a_call_with_a_key_runs_again_at_an_actor_that_lost_nothing() -> Result<()> {
    let plan = Plan { store: StoreKind::S3, ..league(6) };
    let cluster = &Cluster::start(plan.with(&["protocol.checkpoint_interval_ms=200"]))?;
    import(cluster, "", String::from_iter((0..60).map(line_of)))?.exits_with(0)?;
    let jobs = cluster.locate(&["decant.jobs/all".parse()?])?.remove(0).node;
    let lost = replicas_of(cluster, &jobs)?;
    let mut sound =
        cluster.locate(&Vec::from_iter((0..60).map(|it| Player::at(it).address().clone())))?;
    sound.retain(|it| !lost.contains(&it.node));
    let shop = cluster.token("shop", &["*"], true);
    let pay = |actor| {
        let (path, key) = (format!("{actor}/credit"), format!("Idempotency-Key: {actor}\r\n"));
        eventually(|| {
            let (status, body) = post(cluster, &shop, &path, &key, r#"{"gems": 1}"#)?;
            check!(
                status == 200 || body.to_string().contains("it has run before"),
                "{status}: {body}"
            )
        })
    };
    let await_the_run = || {
        eventually(|| {
            let job = &run(cluster, "job list --json").json(0)?[0]["progress"];
            ensure!(job["parts_sent"].as_u64() >= Some(64), "{job}");
            has(&run(cluster, "actor list --kind decant.part").exits_with(0)?, "no such actors")
        })
    };
    let from = std::time::UNIX_EPOCH.elapsed()?.as_secs() + 5;
    let order = json!({ "name": "day", "kind": "player", "message": "new_day", "json": "{}", "every_s": null, "from": from });
    run(cluster, &format!("actor call decant.jobs/all order {order}")).exits_with(0)?;
    sleep(Duration::from_secs(3));
    // No checkpoint has what follows.
    cluster.store().kill()?;
    sound.iter().try_for_each(|it| pay(&it.actor))?;
    await_the_run()?;
    cluster.kill_together(&lost)?;
    cluster.store().restart()?;
    kill_and_salvage(cluster, &lost)?;
    cluster.wait_settled()?;

    sound.iter().try_for_each(|it| pay(&it.actor))?;
    await_the_run()?;
    let players = parse(&run(cluster, "export").exits_with(0)?)?;
    ensure!(players.values().all(|it| it["state"]["days"] == 1), "{players:?}");
    for state in sound.iter().map(|it| &players[it.actor.as_str()]["state"]) {
        ensure!(state["gems"] == 1001, "a player has {state}");
    }
    Ok(())
}

#[test]
fn a_job_whose_parts_are_lost_reaches_once_each_actor_that_lost_nothing() -> Result<()> {
    let plan = Plan { store: StoreKind::S3, ..league(6) };
    let cluster = &Cluster::start(plan.with(&crate::HASTE[..2]))?;
    import(cluster, "", String::from_iter((0..100).map(line_of)))?.exits_with(0)?;
    (0..100).try_for_each(|it| await_sleep(cluster, &Player::at(it)))?;
    let jobs = cluster.locate(&["decant.jobs/all".parse()?])?.remove(0).node;
    let logs = (1..=6).map(|it| replicas_of(cluster, &format!("n{it}")));
    let logs = logs.collect::<Result<Vec<_>>>()?;
    let lost = logs.into_iter().find(|it| !it.contains(&jobs)).context("it is in every log")?;
    let mut sound =
        cluster.locate(&Vec::from_iter((0..100).map(|it| Player::at(it).address().clone())))?;
    sound.retain(|it| !lost.contains(&it.node));
    // The parts wait for the sleepers, and no checkpoint has them.
    cluster.store().kill()?;
    run(cluster, "job start day player new_day --no-wait").exits_with(0)?;
    sleep(Duration::from_secs(2));
    cluster.kill_together(&lost)?;
    cluster.store().restart()?;
    kill_and_salvage(cluster, &lost)?;
    cluster.wait_settled()?;

    run(cluster, "job start day player new_day").exits_with(0)?;
    let players = parse(&run(cluster, "export").exits_with(0)?)?;
    for state in sound.iter().map(|it| &players[it.actor.as_str()]["state"]) {
        ensure!(state["days"] == 1, "a player has {state}");
    }
    Ok(())
}
