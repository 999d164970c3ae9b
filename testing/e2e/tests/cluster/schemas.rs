//! Releases that change the shape of a state or of a message.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use decant::Actor;
use decant_e2e::keepsake::{Keepsake, Order, SAVED};
use decant_e2e::lots::{Bid, CloseIn, IsClosed, Lot};
use decant_harness::cluster::Disk;

use crate::support::{
    Crowd, NODE, Stage, actor_on, eventually, plan_of, refusal, replace, wait_for_problem,
};

#[test]
fn a_state_that_gains_an_unmarked_field_is_refused_even_after_a_full_stop() -> Result<()> {
    let stage = Stage::start(plan_of("lots-1", 4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let lot = stage.player("ann", &<Lot>::at(1))?;
    assert_eq!(lot.ask(Bid(1))?, (1, None));
    let is_refused = || {
        let said = refusal(&stage, "n1", "lots-2-gems-unversioned")?;
        let words = ["state of a lot at version 1", "`purse.gems` is new", "`Actor::VERSION` to 2"];
        check!(words.iter().all(|it| said.contains(it)), "{said}")
    };

    stage.drain("n1")?;
    stage.switch_off("n1", Disk::Empty)?;
    is_refused()?;
    stage.kill_together(&stage.running())?;
    is_refused()?;

    for node in ["n1", "n2", "n3", "n4"] {
        stage.restart_with(node, NODE, &["lots-2-gems"])?;
    }
    assert_eq!(lot.ask(Bid(1))?, (2, Some(1)));
    crowd.finish().map(drop)
}

#[test]
fn a_timer_that_gains_a_field_is_refused_unless_that_is_marked_and_can_then_go_back() -> Result<()>
{
    let stage = Stage::start(plan_of("lots-1", 4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    stage.drain("n1")?;
    stage.switch_off("n1", Disk::Kept)?;
    let said = refusal(&stage, "n1", "lots-2-reason")?;
    let words = ["close", "to a lot can't be read", "`reason` is new, and lacks `#[data(added)]`"];
    ensure!(words.iter().all(|it| said.contains(it)), "{said}");

    stage.restart_with("n1", NODE, &["lots-2-optional-reason"])?;
    stage.wait_settled()?;
    let address = actor_on::<Lot>(&stage, "n2")?;
    let lot = stage.player("ann", &address)?;
    lot.ask(CloseIn(Duration::from_secs(2)))?;
    stage.move_actor(address.address(), "n1", Duration::ZERO)?;
    eventually(|| check!(lot.ask(IsClosed)?, "the lot is still open"))?;

    replace(&stage, "n1", "lots-1")?;
    crowd.finish_undisturbed()
}

/// Version 3 undoes version 2 with the types of version 1.
#[test]
fn a_later_version_does_not_run_a_timer_without_a_field_that_it_lacks() -> Result<()> {
    let stage = Stage::start(plan_of("lots-1", 4, &["protocol.rebalance=false"]))?;
    replace(&stage, "n1", "lots-2-optional-reason")?;
    stage.wait_settled()?;
    replace(&stage, "n2", "lots-3")?;
    stage.wait_settled()?;
    let (address, lot) = eventually(|| {
        let (address, delay) = (<Lot>::at(fastrand::u32(..)), Duration::from_secs(2));
        let lot = stage.player("ann", &address)?;
        stage.move_actor(address.address(), "n1", Duration::ZERO)?;
        let began = Instant::now();
        lot.ask(CloseIn(delay))?;
        stage.move_actor(address.address(), "n2", Duration::ZERO)?;
        ensure!(began.elapsed() < delay, "the timer may have fired before the move");
        Ok((address, lot))
    })?;

    wait_for_problem(&stage, "parked")?;
    ensure!(!lot.ask(IsClosed)?, "the lot was closed without its reason");
    stage.move_actor(address.address(), "n1", Duration::ZERO)?;
    eventually(|| check!(lot.ask(IsClosed)?, "the lot is still open"))
}

#[test]
fn of_two_builds_that_start_at_once_with_two_shapes_for_one_version_only_one_joins() -> Result<()> {
    let stage = Stage::start(plan_of("lots-1", 5, &[]))?;
    let rivals = [("n4", "lots-2-gems"), ("n5", "lots-2-pearls")];
    for (node, _) in rivals {
        stage.drain(node)?;
        stage.switch_off(node, Disk::Kept)?;
    }
    // Both wait for the directory, and so check the same list of shapes.
    stage.directory().pause_all()?;
    for (node, game) in rivals {
        stage.restart_with(node, NODE, &[game])?;
        eventually(|| stage.status(node))?;
    }
    stage.directory().resume_all()?;
    eventually(|| {
        let is_refused = |node| stage.log(node).contains("state of a lot at version 2 had another");
        let is_in = |node| stage.status(node).is_ok_and(|it| it.ready);
        let has_one = (is_refused("n4") && is_in("n5")) || (is_refused("n5") && is_in("n4"));
        check!(has_one, "not just one has joined")
    })
}

#[test]
fn an_opaque_state_waits_rather_than_lose_a_field() -> Result<()> {
    let stage = Stage::start(plan_of("lots-1-opaque", 4, &[]))?;
    replace(&stage, "n4", "lots-2-opaque")?;
    stage.wait_settled()?;
    let address = actor_on::<Lot>(&stage, "n4")?;
    assert_eq!(stage.player("ann", &address)?.ask(Bid(1))?, (1, Some(1)));

    stage.kill("n4")?;
    ensure!(stage.player("bob", &address).is_err(), "the old build runs it");
    wait_for_problem(&stage, "Gold` would drop a part of its value")?;

    stage.restart("n4")?;
    stage.wait_settled()?;
    stage.move_actor(address.address(), "n4", Duration::ZERO)?;
    assert_eq!(stage.player("bob", &address)?.ask(Bid(1))?, (2, Some(2)));
    Ok(())
}

#[test]
fn a_node_names_a_field_that_has_outgrown_the_standard_collections_once() -> Result<()> {
    let stage = Stage::start(plan_of("keepsake", 3, &["protocol.rebalance=false"]))?;
    let actor = Keepsake::<SAVED>::at(1);
    let (line, node) = (stage.backend(&actor)?, stage.location(&actor)?.node);
    let warnings = || {
        Vec::from_iter(
            stage.log(&node).lines().filter(|it| it.contains("outgrown")).map(String::from),
        )
    };
    line.ask(Order::AddRows(100))?;
    assert_eq!(warnings(), [""; 0]);
    (0..600).try_for_each(|_| line.ask(Order::AddRows(2)).map(drop))?;
    eventually(|| {
        check!(matches!(&warnings()[..], [one] if one.contains("rows")), "{:?}", warnings())
    })
}
