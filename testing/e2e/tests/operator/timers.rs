//! A sleeper's timers fire as an awake actor's do.

use std::{
    fs,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use decant::Actor;
use decant_core::api::operator::{Command, Phase};
use decant_e2e::gifts::{Hero, Ring, Wish};
use decant_harness::{check, cluster::Cluster, eventually, stage::Stage};

use crate::{
    backups::{start_anew_with, url},
    command::{Exits, decant},
    doctor::{clock_ahead, restart_after},
    heroes::{await_diary, await_sleep, hero_on, peek, plan, touch, wish},
};

fn ring(in_ms: u64, repeats: bool) -> Wish {
    Wish::Ring { in_ms, repeats, ring: Ring::default() }
}

fn sleep_until(moment: Instant) {
    sleep(moment.saturating_duration_since(Instant::now()));
}

#[test]
fn a_timer_fires_though_it_was_due_behind_the_fence_of_a_move_that_was_undone() -> Result<()> {
    let stage =
        Stage::start(plan(1).with(&["protocol.hold_points=true", "protocol.rebalance=false"]))?;
    let hero = Hero::at("ann");
    let source = stage.location(&hero)?.node;
    let target = stage.others(&[&source]).remove(0);
    wish(&stage, &hero, ring(10_000, false))?;
    let due = Instant::now() + Duration::from_secs(10);
    await_sleep(&stage, &hero)?;

    sleep_until(due - Duration::from_secs(3));
    stage.command(&source, Command::Park(Phase::Fenced))??;
    std::thread::scope(|scope| {
        scope.spawn(|| stage.move_actor(hero.address(), &target, Duration::ZERO));
        eventually(|| check!(stage.status(&source)?.parked.is_some(), "the move isn't held"))?;
        sleep_until(due);
        stage.kill(&target)?;
        eventually(|| check!(stage.overview()?.members.len() == 3, "{target} is still listed"))?;
        stage.unpark()
    })?;
    await_diary(&stage, &hero, |diary| diary.rings == 1)?;
    check!(stage.location(&hero)?.node == source, "the move wasn't undone")
}

#[test]
fn after_a_restore_a_repeating_timer_fires_once_for_all_that_it_missed() -> Result<()> {
    const PERIOD: Duration = Duration::from_secs(8);
    let (mut cluster, hero) = (Cluster::start(plan(1))?, Hero::at("ann"));
    wish(&cluster, &hero, ring(PERIOD.as_millis() as u64, true))?;
    let began = Instant::now();
    await_sleep(&cluster, &hero)?;
    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    decant(&cluster, &format!("backup {backup}")).exits_with(0)?;
    let before = peek(&cluster, &hero)?.rings;

    sleep_until(began + PERIOD * (before as u32 + 3));
    start_anew_with(&mut cluster, &store, &backup, "gifts-1")?;
    let rings = eventually(|| {
        let rings = peek(&cluster, &hero)?.rings;
        check!(rings > before, "it hasn't fired").map(|()| rings)
    })?;
    check!(rings == before + 1, "it has fired {} times", rings - before)
}

#[test]
fn a_timer_fires_after_a_clock_that_was_an_hour_ahead() -> Result<()> {
    let stage = Stage::start(plan(1))?;
    let is_ahead = touch(&stage, "ahead")?;
    fs::remove_file(&is_ahead)?;
    let preload =
        format!("export LD_PRELOAD={} AHEAD_WHILE={}", clock_ahead(3600)?, is_ahead.display());
    restart_after(&stage, "n2", &preload)?;
    let hero = hero_on(&stage, "n2")?;
    let line = stage.backend(&hero)?;

    fs::write(&is_ahead, "")?;
    line.ask(ring(8000, false))?;
    fs::remove_file(&is_ahead)?;
    stage.tasks().block_on(line.channel.leave())?;
    await_sleep(&stage, &hero)?;
    await_diary(&stage, &hero, |diary| diary.rings == 1)
}

#[test]
fn timers_wait_out_a_jump_of_all_clocks_until_an_operator_sets_the_clock() -> Result<()> {
    let (cluster, hero) = (Cluster::start(plan(1))?, Hero::at("ann"));
    let is_ahead = touch(&cluster, "ahead")?;
    fs::remove_file(&is_ahead)?;
    let preload =
        format!("export LD_PRELOAD={} AHEAD_WHILE={}", clock_ahead(600)?, is_ahead.display());
    for node in cluster.others(&[]) {
        restart_after(&cluster, &node, &preload)?;
    }
    wish(&cluster, &hero, ring(500_000, false))?;

    fs::write(&is_ahead, "")?;
    eventually(|| {
        let warnings = cluster.status("n2")?.warnings.concat();
        check!(warnings.contains("the cluster's is 600 s behind"), "it warns of {warnings:?}")
    })?;
    sleep(Duration::from_secs(2));
    check!(peek(&cluster, &hero)?.rings == 0, "the timer has fired early")?;
    decant(&cluster, "set-clock n2").exits_with(0)?;
    await_diary(&cluster, &hero, |diary| diary.rings == 1)
}
