//! A player has its own actor start work that stays, such as one that fails and is parked, with the player's text in it.

use anyhow::{Context, Result, bail, ensure};
use decant::Actor;
use decant_e2e::{
    gossip::{Gossip, Rumour},
    puppet::{Chore, Order, Puppet},
};
use decant_harness::{check, cluster::Cluster, eventually, raw::RawClient};
use decant_wire::Code;

use crate::{
    siege::{Siege, TARGET},
    support::{actors_on, is_refused, log_in, start, token_for},
};

/// Sends rumours of 100 KB until one is refused, and returns how many were taken, and why that one wasn't.
fn spread(rumour: impl Fn(usize, String) -> Rumour) -> Result<(usize, Option<Code>)> {
    let cluster = start(&["limits.player.bytes_per_second=100000000"])?;
    let siege = Siege::begin(&cluster)?;
    let mut mallory = RawClient::joined(&cluster, "n1", "gossip/mallory");
    for taken in 0..300 {
        let why = match mallory.call(&rumour(taken, "x".repeat(100_000))) {
            Ok(true) => continue,
            Ok(false) => None,
            Err(why) => Some(why.code),
        };
        eventually(|| {
            let parked: u64 = cluster.statuses().iter().map(|it| it.parked_inputs).sum();
            check!(parked == taken as u64, "{parked} of {taken} are parked")
        })?;
        ensure!(mallory.call(&Rumour::Idle)?, "its other messages fail too");
        drop(mallory);
        return siege.end().map(|()| (taken, why));
    }
    bail!("30 MB were taken, and nobody was told to stop")
}

#[test]
fn a_receiver_whose_letters_come_back_to_be_parked_becomes_backlogged() -> Result<()> {
    let (taken, why) = spread(|_, text| Rumour::Pass(Gossip::at("friend"), text))?;
    check!(taken >= 20 && why.is_none(), "{taken} were taken, and then came {why:?}")
}

#[test]
fn letters_that_come_back_from_ever_new_receivers_fill_no_node() -> Result<()> {
    let (taken, why) = spread(|number, text| Rumour::Pass(Gossip::at(number), text))?;
    check!(taken >= 80 && why == Some(Code::Limited), "{taken} were taken, and then came {why:?}")
}

#[test]
fn timers_that_fail_fill_no_node() -> Result<()> {
    let (taken, why) = spread(|_, text| Rumour::Later(text))?;
    check!(taken >= 80 && why == Some(Code::Limited), "{taken} were taken, and then came {why:?}")
}

fn share_an_actor(cluster: &Cluster) -> [RawClient; 2] {
    ["mallory", "ann"].map(|subject| {
        let mut client = log_in(cluster, "n1", &token_for(cluster, subject, 600)).unwrap();
        client.join("gossip/all").unwrap();
        client
    })
}

#[test]
fn what_one_player_has_parked_stops_no_timer_of_another() {
    let cluster = start(&["limits.player.bytes_per_second=100000000"]).unwrap();
    let [mut mallory, mut ann] = share_an_actor(&cluster);
    let _ = (0..300).all(|_| mallory.call(&Rumour::Later("x".repeat(100_000))).is_ok());
    ann.call(&Rumour::Later(String::new())).expect("another player's timer was refused");
}

/// Has a player give its puppet an order of 900 KB until it is refused.
fn start_work(order: impl FnOnce(String) -> Order) -> Result<()> {
    let cluster = start(&["limits.player.bytes_per_second=100000000"])?;
    let mut mallory = RawClient::joined(&cluster, "n1", "puppet/mallory");
    let order = order("x".repeat(900_000));
    let why = (0..40).find_map(|_| mallory.call(&order).err());
    let why = why.context("36 MB were taken, and nobody was told to stop")?;
    ensure!(why.code == Code::Limited, "it was refused with {why:?}");
    mallory.call(&Order::Count)?;
    Ok(())
}

pub(crate) fn in_an_hour(ballast: String) -> Order {
    Order::After(3_600_000, Order::Echo { other: Puppet::at(1), echoes: 0, ballast }.into())
}

/// Nothing is parked here. The timers are only not yet due.
#[test]
fn timers_that_a_player_has_set_fill_no_node() -> Result<()> {
    start_work(in_an_hour)
}

/// That is more steps than a player answers for the code that it sets off.
#[test]
fn timers_that_a_players_timers_have_set_fill_no_node() -> Result<()> {
    start_work(|text| (0..10).fold(in_an_hour(text), |order, _| Order::After(0, order.into())))
}

#[test]
#[should_panic(expected = "nobody was told to stop")]
fn known_issue_timers_at_the_end_of_a_long_chain_of_letters_fill_no_node() {
    let cluster = start(&["limits.player.bytes_per_second=100000000"]).unwrap();
    let mut mallory = RawClient::joined(&cluster, "n1", "puppet/mallory");
    let last = Order::Ask(Puppet::at("mallory"), in_an_hour("x".repeat(500_000)).into());
    let chain = (0..9).fold(last, |order, _| Order::Tell(Puppet::at("mallory"), order.into()));
    for taken in 1..=30 {
        let Ok(_) = mallory.call(&chain) else { return };
        let wait = || {
            let puppet = mallory.call(&Order::Show)?;
            let is_refused = !puppet.failures.is_empty();
            check!(is_refused || puppet.answers == taken, "it is on its way").map(|()| is_refused)
        };
        if eventually(wait).unwrap() {
            return;
        }
    }
    panic!("15 MB were taken, and nobody was told to stop");
}

#[test]
fn effects_that_a_player_has_started_fill_no_node() -> Result<()> {
    // With no journal, every attempt is the first, and fails.
    start_work(|text| Order::Start(Chore { journal: "/dev/null".into(), gate: text.into() }))
}

#[test]
fn an_effect_that_keeps_failing_is_given_up_by_a_node_that_its_actor_has_left() -> Result<()> {
    let cluster = start(&["protocol.rebalance=false"])?;
    let actor = "puppet/1";
    let move_to =
        |node| eventually(|| cluster.move_actor(&actor.parse()?, node, Default::default()));
    let mut player = RawClient::joined(&cluster, "n1", actor);
    move_to(TARGET)?;
    player.call(&Order::Start(Chore { journal: "/dev/null".into(), gate: "/".into() }))?;
    let tries = |node| cluster.log(node).matches("an effect will run again").count();
    let is_named_by_one = || {
        let problems = cluster.problems()?.join("\n");
        check!(
            problems.matches("effects keep failing").count() == 1 && problems.contains("1 effects"),
            "{problems}"
        )
    };
    for (from, to) in [(TARGET, "n3"), ("n3", TARGET)] {
        let before = tries(to);
        move_to(to)?;
        // By then the move has settled.
        eventually(|| check!(tries(to) >= before + 4, "its new node doesn't try it"))?;
        let most = tries(from);
        eventually(|| check!(tries(to) >= before + 7, "its new node has stopped"))?;
        check!(tries(from) == most, "its old node still tries it")?;
        eventually(is_named_by_one)?;
    }
    Ok(())
}

/// No actor has more than it always may.
#[test]
fn timers_that_a_player_has_spread_over_many_actors_fill_no_node() -> Result<()> {
    let cluster = start(&[
        "limits.player.bytes_per_second=100000000",
        "limits.player.connections=128",
        "protocol.session_timeout_ms=8000",
    ])?;
    let actors = actors_on(&cluster, TARGET, "puppet", 101)?;
    let visit = |subject, actor: &str| -> Result<_> {
        let mut client = log_in(&cluster, "n1", &token_for(&cluster, subject, 600))?;
        Ok(client.join(actor).map(|_| client)?)
    };
    let large = in_an_hour("x".repeat(200_000));
    for actor in &actors[1..] {
        let _ = visit("mallory", actor)?.call(&large);
    }
    let mut mallory = visit("mallory", &actors[0])?;
    let brief = Order::After(0, Order::Count.into());
    eventually(|| is_refused(mallory.call(&brief), Code::Limited, "on its node"))?;
    mallory.call(&Order::Count)?;
    Ok(visit("ann", &actors[1])?.call(&brief).map(drop)?)
}

#[test]
fn what_has_come_back_for_one_player_stops_no_letter_of_another() {
    let cluster = start(&["limits.player.bytes_per_second=100000000"]).unwrap();
    let [mut mallory, mut ann] = share_an_actor(&cluster);
    let rumour = |bytes| Rumour::Pass(Gossip::at("friend"), "x".repeat(bytes));
    let _ = (0..300).all(|_| mallory.call(&rumour(100_000)) == Ok(true));
    assert!(ann.call(&rumour(0)) == Ok(true), "another player's letter was refused");
}
