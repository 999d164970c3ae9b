//! A kind that prefers a pool. In `hazards-pooled`, purses prefer the pool `big`.

use anyhow::Result;
use decant::Actor;
use decant_e2e::hazards::purse::{OLD_PRICE, POOLED_PRICE, Purse, Spent, Use};
use decant_harness::cluster::Disk;

use crate::support::{Crowd, Line, Stage, eventually, plan_of, replace, share};

const PURSES: u64 = 24;

/// Waits until each purse is on one of these nodes, and these are all that have any.
fn wait_for_purses_on(stage: &Stage, nodes: &[&str], is_in_pool: bool) -> Result<()> {
    let purses = Vec::from_iter((0..PURSES).map(|key| <Purse>::at(key).address().clone()));
    eventually(|| {
        let all = stage.locate(&purses)?;
        let is_right =
            all.iter().all(|it| nodes.contains(&&*it.node) && it.is_in_pool == is_in_pool);
        check!(is_right, "{all:?}")
    })
}

#[test]
fn an_existing_kind_gets_a_pool_and_keeps_to_it_through_a_drain_a_crash_and_a_rollback()
-> Result<()> {
    let stage = Stage::start(plan_of("hazards-1", 5, &["protocol.sleep_after_ms=500"]))?;
    let crowd = Crowd::start(&stage)?;
    let lines = (0..PURSES).map(|key| stage.player("ann", &<Purse>::at(key)));
    let lines: Vec<Line> = lines.collect::<Result<_>>()?;
    let buy = || lines.iter().try_for_each(|line| line.ask(Use::Buy));
    buy()?;

    for node in ["n4", "n5"] {
        stage.set_own_settings(node, &["pool=\"big\""])?;
        replace(&stage, node, "hazards-pooled")?;
    }
    wait_for_purses_on(&stage, &["n4", "n5"], true)?;
    eventually(|| check!(share(&stage, "n4")? + share(&stage, "n5")? < 1e-9, "they have shares"))?;
    assert_eq!(stage.overview()?.pools["big"].nodes, 2);
    buy()?;

    stage.drain("n4")?;
    stage.switch_off("n4", Disk::Kept)?;
    wait_for_purses_on(&stage, &["n5"], true)?;
    buy()?;

    // A node of the release must be left, since the newest release says which kinds prefer pools.
    stage.add_with(1, &["hazards-pooled".into()])?;
    stage.kill("n5")?;
    wait_for_purses_on(&stage, &["n1", "n2", "n3", "n6"], false)?;
    eventually(|| {
        let statuses = stage.statuses();
        let outside: u64 = statuses.iter().filter_map(|it| it.outside_pools.get("big")).sum();
        let is_said = statuses.iter().flat_map(|it| &it.warnings).any(|it| it.contains("no node"));
        check!(outside == PURSES && is_said, "{outside} are outside")
    })?;
    stage.restart("n4")?;
    wait_for_purses_on(&stage, &["n4"], true)?;
    buy()?;

    stage.drain("n6")?;
    stage.switch_off("n6", Disk::Empty)?;
    replace(&stage, "n4", "hazards-1")?;
    eventually(|| check!(share(&stage, "n4")? > 0.2, "n4 lacks its share"))?;
    assert_eq!(stage.location(&<Purse>::at(0))?.pool, None);
    buy()?;
    for line in &lines {
        assert_eq!(line.ask(Spent)?, 2 * OLD_PRICE + 3 * POOLED_PRICE);
    }
    crowd.finish().map(drop)
}
