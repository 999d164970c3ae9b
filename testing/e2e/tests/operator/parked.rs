//! No timer, result or letter is dropped. It runs, goes back to its sender, or is parked.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, thread, time::Duration};

use anyhow::{Result, ensure};
use decant::{Actor, Ref};
use decant_e2e::gifts::{Charge, Diary, Hero, Ring, Wish};
use decant_harness::{check, cluster::Cluster, eventually, stage::Stage};

use crate::{
    backups::{start_anew_with, url},
    command::{Exits, decant, has},
    heroes::{
        await_diary, await_parked, await_sleep, hero_on, parked, peek, plan, restart, roll, touch,
        wish,
    },
    roll::{start, wait_for_command},
    status::etcdctl,
};

const HEROES: usize = 12;

fn give(to: &Ref<Hero>, is_cursed: bool) -> Wish {
    Wish::Give { to: to.key().into(), is_cursed }
}

/// Has the heroes give to each other for as long as `event` takes.
fn under_traffic(cluster: &Cluster, event: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_over = AtomicBool::new(false);
    let lines: Result<Vec<_>> =
        (0..HEROES).map(|key| cluster.backend(&Hero::<2>::at(key))).collect();
    let lines = lines?;
    thread::scope(|scope| {
        let traffic = scope.spawn(|| {
            (0..).take_while(|_| !is_over.load(Relaxed)).try_for_each(|turn| {
                lines[turn % HEROES].ask(give(&Hero::at(turn / HEROES % HEROES), false)).map(drop)
            })
        });
        let outcome = event();
        is_over.store(true, Relaxed);
        traffic.join().expect("the traffic doesn't panic").and(outcome)
    })
}

/// Waits until every coin is with a hero, and every letter has run in its order.
fn await_balance(cluster: &Cluster) -> Result<Vec<Diary>> {
    await_parked(cluster, 0)?;
    eventually(|| {
        let all: Vec<_> =
            (0..HEROES).map(|key| peek(cluster, &Hero::at(key))).collect::<Result<_>>()?;
        ensure!(all.iter().map(|it| it.coins).sum::<i64>() == 0, "coins are missing: {all:?}");
        ensure!(all.iter().all(|it| it.out_of_order == 0), "{all:?}");
        for (from, diary) in all.iter().enumerate() {
            for (to, last) in &diary.sent {
                ensure!(
                    all[to.parse::<usize>()?].heard.get(&from.to_string()) == Some(last),
                    "{all:?}"
                );
            }
        }
        Ok(all)
    })
}

fn await_some_parked(cluster: &Cluster) -> Result<()> {
    eventually(|| check!(parked(cluster) > 0, "no gift has met the old release"))
}

#[test]
fn a_release_that_adds_a_letter_is_rolled_under_traffic_and_loses_none() -> Result<()> {
    let (stage, folder) = (Stage::start(plan(1))?, tempfile::tempdir()?);
    under_traffic(&stage, || {
        let roll = start(&stage, "roll --all", folder.path())?;
        for node in stage.running() {
            wait_for_command(folder.path(), &node)?;
            if node == "n3" {
                await_some_parked(&stage)?;
            }
            restart(&stage, &node, 2)?;
        }
        roll.exits_with(0).map(drop)
    })?;
    let all = await_balance(&stage)?;
    check!(all.iter().all(|it| it.refunded == 0), "gifts went back: {all:?}")?;
    decant(&stage, "status").exits_with(0).map(drop)
}

#[test]
fn a_release_that_adds_a_letter_is_rolled_back_under_traffic_and_loses_none() -> Result<()> {
    let stage = Stage::start(plan(1))?;
    under_traffic(&stage, || {
        roll(&stage, &["n1", "n2"], 2)?;
        await_some_parked(&stage)?;
        roll(&stage, &["n1", "n2"], 1)
    })?;
    has(&decant(&stage, "status").exits_with(6)?, "are parked")?;
    has(&decant(&stage, "parked").exits_with(0)?, "has no message named \"gift\"")?;

    // The old release can't refund either, so they wait at their senders for one that can.
    decant(&stage, "parked return --all").exits_with(0)?;
    eventually(|| has(&decant(&stage, "parked").exits_with(0)?, "doesn't take \"gift\" back"))?;
    roll(&stage, &["n1", "n2", "n3", "n4"], 2)?;
    let all = await_balance(&stage)?;
    check!(all.iter().any(|it| it.refunded > 0), "no gift went back: {all:?}")
}

#[test]
fn a_letter_whose_handler_panics_goes_back_with_its_body() -> Result<()> {
    let (stage, ann, bob) = (Stage::start(plan(2))?, Hero::at("ann"), Hero::at("bob"));
    wish(&stage, &ann, give(&bob, true))?;
    wish(&stage, &ann, give(&bob, false))?;
    await_diary(&stage, &ann, |diary| (diary.coins, diary.refunded) == (-1, 1))?;
    await_diary(&stage, &bob, |diary| diary.coins == 1)
}

#[test]
fn parked_letters_go_back_when_they_are_too_many_or_too_old_or_their_actor_ends() -> Result<()> {
    let limits = ["protocol.parked_letter_timeout_ms=6000", "protocol.parked_letter_bytes=400"];
    let stage = Stage::start(plan(1).with(&limits))?;
    roll(&stage, &["n1"], 2)?;
    let (giver, old, ending) =
        (hero_on(&stage, "n1")?, hero_on(&stage, "n2")?, hero_on(&stage, "n3")?);
    let line = stage.backend(&giver)?;

    // There is room for a gift, its greeting and one more letter. So the second greeting goes back.
    for _ in 0..2 {
        line.ask(give(&old, false))?;
    }
    eventually(|| has(&decant(&stage, "parked").exits_with(0)?, "\"greeting\", returned by"))?;
    decant(&stage, &format!("parked discard {}", giver.address())).exits_with(0)?;
    await_diary(&stage, &giver, |diary| diary.refunded == 2)?;
    await_diary(&stage, &old, |diary| diary.heard.get(giver.key()) == Some(&2))?;
    await_parked(&stage, 0)?;

    line.ask(give(&ending, false))?;
    await_parked(&stage, 2)?;
    stage.backend(&ending)?.ask(Wish::End)?;
    await_diary(&stage, &giver, |diary| (diary.coins, diary.refunded) == (0, 3))
}

#[test]
fn a_timer_that_the_build_does_not_know_outlasts_sleep_a_move_a_crash_and_a_restore() -> Result<()>
{
    let mut cluster = Cluster::start(plan(1))?;
    roll(&cluster, &["n1"], 2)?;
    let hero = hero_on(&cluster, "n1")?;
    wish(&cluster, &hero, Wish::Bonus { in_ms: 8000 })?;
    roll(&cluster, &["n1"], 1)?;
    await_parked(&cluster, 1)?;
    await_sleep(&cluster, &hero)?;
    has(&decant(&cluster, "status").exits_with(6)?, "1 inputs of 1 actors are parked")?;
    has(&decant(&cluster, "parked").exits_with(0)?, "the timer \"bonus\"")?;

    cluster.displace(&hero)?;
    await_parked(&cluster, 1)?;
    cluster.crash_owner(&hero)?;
    await_parked(&cluster, 1)?;
    await_sleep(&cluster, &hero)?;
    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    decant(&cluster, &format!("backup {backup}")).exits_with(0)?;
    start_anew_with(&mut cluster, &store, &backup, "gifts-2")?;
    await_diary(&cluster, &hero, |diary| diary.rings == 1)?;
    await_parked(&cluster, 0)
}

#[test]
fn an_operator_retries_or_discards_a_timer_that_panicked() -> Result<()> {
    let (stage, hero) = (Stage::start(plan(1))?, Hero::at("ann"));
    let cracked = touch(&stage, "cracked")?;
    for _ in 0..2 {
        let ring = Ring { panics_while: cracked.clone() };
        wish(&stage, &hero, Wish::Ring { in_ms: 10, repeats: false, ring })?;
    }
    await_parked(&stage, 2)?;
    has(&decant(&stage, "actor show hero/ann").exits_with(0)?, "the bell is cracked")?;
    decant(&stage, "parked discard hero/ann --id 1").exits_with(0)?;
    await_parked(&stage, 1)?;

    fs::remove_file(cracked)?;
    decant(&stage, "parked retry --all").exits_with(0)?;
    await_parked(&stage, 0)?;
    await_diary(&stage, &hero, |diary| diary.rings == 1)
}

#[test]
fn the_list_of_parked_inputs_says_how_many_it_leaves_out() -> Result<()> {
    let (stage, hero) = (Stage::start(plan(1))?, Hero::<2>::at("ann"));
    let (cracked, line) = (touch(&stage, "cracked")?, stage.backend(&hero)?);
    for _ in 0..1003 {
        let ring = Ring { panics_while: cracked.clone() };
        line.ask(Wish::Ring { in_ms: 1, repeats: false, ring })?;
    }
    await_parked(&stage, 1003)?;
    has(&decant(&stage, "parked").exits_with(0)?, "hero/ann has 3 more that aren't listed")?;
    decant(&stage, "parked discard hero/ann").exits_with(0)?;
    await_parked(&stage, 0)
}

#[test]
fn results_that_meet_a_quarantine_run_once_it_is_lifted() -> Result<()> {
    let (stage, hero) =
        (Stage::start(plan(1).with(&["limits.stuck_turn_ms=1500"]))?, Hero::at("ann"));
    let hangs_while = touch(&stage, "hangs")?;
    let charge = Charge { hangs_while: hangs_while.clone(), ..Charge::default() };
    wish(&stage, &hero, Wish::Buy { times: 1, charge })?;
    eventually(|| has(&decant(&stage, "quarantine").exits_with(0)?, "hero/ann"))?;
    fs::remove_file(hangs_while)?;
    wish(&stage, &hero, Wish::Buy { times: 5, charge: Charge::default() })?;
    await_parked(&stage, 6)?;

    decant(&stage, "quarantine lift hero/ann").exits_with(0)?;
    await_diary(&stage, &hero, |diary| diary.granted == 6)?;
    await_parked(&stage, 0)
}

#[test]
fn large_results_all_arrive_though_they_come_during_a_long_turn() -> Result<()> {
    let (stage, hero) = (Stage::start(plan(1))?, Hero::at("ann"));
    let (line, waits_while) = (stage.backend(&hero)?, touch(&stage, "gate")?);
    let charge =
        Charge { receipt_bytes: 2_000_000, waits_while: waits_while.clone(), ..Charge::default() };
    line.ask(Wish::Buy { times: 40, charge })?;
    thread::scope(|scope| {
        let thinking = scope.spawn(|| line.ask(Wish::Think { ms: 3000 }));
        thread::sleep(Duration::from_millis(500));
        fs::remove_file(waits_while)?;
        thinking.join().expect("it doesn't panic")
    })?;
    await_diary(&stage, &hero, |diary| diary.granted == 40)
}

#[test]
fn a_restore_without_the_directory_is_done_once_and_ends_the_quarantine() -> Result<()> {
    let (stage, hero) =
        (Stage::start(plan(1).with(&["limits.stuck_turn_ms=1500"]))?, Hero::at("ann"));
    let give = || wish(&stage, &hero, Wish::Give { to: "bob".into(), is_cursed: false });
    let (backup, hangs_while) = (crate::backups::url(&stage, "backup"), touch(&stage, "hangs")?);
    give()?;
    decant(&stage, &format!("backup {backup}")).exits_with(0)?;
    let charge = Charge { hangs_while: hangs_while.clone(), ..Charge::default() };
    wish(&stage, &hero, Wish::Buy { times: 1, charge })?;
    eventually(|| has(&decant(&stage, "quarantine").exits_with(0)?, "hero/ann"))?;
    fs::remove_file(hangs_while)?;
    give()?;
    stage.directory().kill_all()?;

    decant(&stage, &format!("actor restore hero/ann --from {backup}")).exits_with(0)?;
    assert_eq!(wish(&stage, &hero, Wish::Show)?.sent["bob"], 1);
    wish(&stage, &hero, Wish::Buy { times: 1, charge: Charge::default() })?;
    await_diary(&stage, &hero, |diary| diary.granted == 1)
}

/// The record is as earlier versions wrote it.
#[test]
fn a_restore_without_the_directory_names_a_quarantine_that_goes_by_the_address() -> Result<()> {
    let (stage, hero) = (Stage::start(plan(1))?, Hero::at("ann"));
    let give = || wish(&stage, &hero, Wish::Give { to: "bob".into(), is_cursed: false });
    let backup = url(&stage, "backup");
    give()?;
    decant(&stage, &format!("backup {backup}")).exits_with(0)?;
    stage.enter()?;
    ensure!(
        etcdctl(&stage, &["put", "decant/quarantine/hero/ann", "\"charged\""])?,
        "etcd has refused it"
    );
    eventually(|| has(&decant(&stage, "quarantine").exits_with(0)?, "hero/ann"))?;
    give()?;
    stage.directory().kill_all()?;

    let said = decant(&stage, &format!("actor restore hero/ann --from {backup}")).exits_with(6)?;
    has(&said, "was restored, and is still in quarantine")?;
    assert_eq!(wish(&stage, &hero, Wish::Show)?.sent["bob"], 1);
    Ok(())
}
