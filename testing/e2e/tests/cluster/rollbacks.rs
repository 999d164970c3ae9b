//! Going back from a release that has added fields.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use decant::Actor;
use decant_e2e::knights::{Enchant, Knight, Strike, Tame};

use crate::support::{Crowd, Line, Stage, eventually, plan_of, replace, share, wait_for_problem};

const BUSY: std::ops::Range<u32> = 0..30;
const SLEEPY: std::ops::Range<u32> = 30..60;

fn roll(stage: &Stage, nodes: &[&str], game: &str) -> Result<()> {
    nodes.iter().try_for_each(|node| replace(stage, node, game).and_then(|()| stage.wait_settled()))
}

/// Visits each sleepy knight, and waits until all sleep again, so that this release has written their snapshots.
fn visit_sleepers(stage: &Stage, visit: impl Fn(u32, &Line) -> Result<()>) -> Result<()> {
    for key in SLEEPY {
        let line = stage.player("bob", &Knight::at(key))?;
        visit(key, &line)?;
        stage.wait(async move { line.channel.leave().await })?;
    }
    eventually(|| {
        let asleep: u64 = stage.statuses().iter().map(|status| status.asleep).sum();
        check!(asleep >= SLEEPY.len() as u64, "{asleep} actors sleep")
    })
}

/// Has the knights strike all the while, and checks each answer.
fn while_striking(lines: &[Line], work: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let striker = scope.spawn(|| {
            (1..).take_while(|_| !is_over.load(Relaxed)).try_for_each(|round| {
                lines.iter().try_for_each(|line| {
                    check!(line.ask(Strike)? == round, "a strike was lost or repeated")
                })
            })
        });
        let outcome = work();
        is_over.store(true, Relaxed);
        outcome.and(striker.join().expect("the striker has panicked"))
    })
}

#[test]
fn a_release_that_added_fields_rolls_back_and_only_the_actor_that_used_an_inner_one_waits()
-> Result<()> {
    let stage = Stage::start(plan_of("knights-1", 4, &["protocol.sleep_after_ms=500"]))?;
    let crowd = Crowd::start(&stage)?;
    let busy = BUSY.map(|key| stage.player(&format!("ann{key}"), &Knight::at(key)));
    let busy = busy.collect::<Result<Vec<_>>>()?;
    let enchanted = stage.player("cat", &Knight::at("enchanted"))?;
    let tame = |key, line: &Line| check!(line.ask(Tame(key))? == [key], "{key} had a pet");
    let has_kept_its_pet =
        |key, line: &Line| check!(line.ask(Tame(0))? == [key, 0], "{key} has lost its pet");

    while_striking(&busy, || {
        roll(&stage, &["n1", "n2", "n3", "n4"], "knights-2")?;
        BUSY.zip(&busy).try_for_each(|(key, line)| tame(key, line))?;
        visit_sleepers(&stage, tame)?;
        ensure!(enchanted.ask(Enchant)? == 1);

        roll(&stage, &["n1", "n2", "n3"], "knights-1")?;
        let last = share(&stage, "n4")?;
        ensure!(last < 0.35, "the last new node has {last} of all actors");
        ensure!(enchanted.ask(Enchant)? == 2, "it stopped while a new node was left");
        replace(&stage, "n4", "knights-1")?;
        let join = || stage.player("cat", &Knight::at("enchanted"));
        for told in [enchanted.ask(Strike).err(), join().err()] {
            let told = told.map(|it| format!("{it:#}")).unwrap_or_default();
            ensure!(told.contains("closed: Halted") && told.contains("newer release"), "{told:?}");
        }
        wait_for_problem(&stage, "`charms`")?;
        wait_for_problem(&stage, "knight/enchanted")?;
        visit_sleepers(&stage, |_, line| check!(line.ask(Strike)? == 1, "it had struck"))?;
        stage.kill("n2")?;
        stage.restart("n2")?;
        stage.wait_settled()?;

        roll(&stage, &["n1"], "knights-2")?;
        let enchanted = eventually(join)?;
        ensure!(enchanted.ask(Enchant)? == 3 && enchanted.ask(Strike)? == 1);
        roll(&stage, &["n2", "n3", "n4"], "knights-2")?;
        BUSY.zip(&busy).try_for_each(|(key, line)| has_kept_its_pet(key, line))?;
        visit_sleepers(&stage, |key, line| {
            ensure!(line.ask(Strike)? == 2, "{key} has lost a strike");
            has_kept_its_pet(key, line)
        })
    })?;
    crowd.finish().map(drop)
}
