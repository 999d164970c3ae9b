//! Timers, effects, sessions and actors themselves, from their start to their end.

use std::{
    fs,
    thread::sleep,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use decant::{Actor, Code};
use decant_e2e::puppet::{Chore, Order, Puppet};
use decant_harness::cluster::{Disk, Plan};
use decant_harness::ledger::{Account, Audit, Enter, Ledger};

use crate::support::{Crowd, Line, RawClient, Stage, eventually, plan, replace};

/// An order to end, which leaves an entry in `ledger/ends`.
fn end(number: u64) -> Order {
    Order::End(Ledger::at("ends"), Enter { writer: "puppet".into(), number, copy_to: None })
}

fn await_ends(ledger: &Line, count: u64) -> Result<()> {
    eventually(|| {
        let account = ledger.ask(Audit { writer: "puppet".into() })?;
        check!(account == Account::clean(count), "{count} ends left {account:?}")
    })
}

/// Waits until the nodes together have so many actors and tombstones.
fn await_counts(stage: &Stage, expected: (u64, u64)) -> Result<()> {
    eventually(|| {
        let mut counts = (0, 0);
        for node in stage.running() {
            let status = stage.status(&node)?;
            counts = (counts.0 + status.actors, counts.1 + status.tombstones);
        }
        check!(counts == expected, "there are {counts:?} actors and tombstones, not {expected:?}")
    })
}

#[test]
fn timers_are_neither_skipped_nor_doubled_by_a_move_or_a_crash() -> Result<()> {
    const PERIOD_MS: u64 = 100;
    const ONE_SHOTS: u64 = 30;
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let puppet = Puppet::at("clock");
    let line = stage.player("ann", &puppet)?;
    line.ask(Order::Every(PERIOD_MS, Order::Mark.into()))?;
    for shot in 0..ONE_SHOTS {
        line.ask(Order::After(shot * 150, Order::Count.into()))?;
    }

    stage.displace(&puppet)?;
    sleep(Duration::from_millis(500));
    stage.crash_owner(&puppet)?;
    stage.displace(&puppet)?;

    // Mark 0 is when the timer was set, so firing k is on time if it falls in period k.
    let period_of = |marks: &[u64], k: usize| ((marks[k] - marks[0]) / PERIOD_MS) as usize;
    let before = line.ask(Order::Show)?.marks.len();
    eventually(|| {
        let Puppet { marks, count, .. } = line.ask(Order::Show)?;
        ensure!(count >= ONE_SHOTS, "only {count} one-shot timers fired");
        let caught_up = (before..marks.len()).any(|k| period_of(&marks, k) == k);
        check!(caught_up, "firings were skipped: {marks:?}")
    })?;
    let Puppet { marks, .. } = line.ask(Order::Cancel)?;
    assert!((0..marks.len()).all(|k| period_of(&marks, k) >= k), "one came early: {marks:?}");

    stage.displace(&puppet)?;
    sleep(Duration::from_millis(3 * PERIOD_MS));
    let last = line.ask(Order::Show)?;
    assert_eq!((last.marks, last.count), (marks, ONE_SHOTS));
    crowd.finish().map(drop)
}

#[test]
fn a_tick_that_skips_counts_each_period_once_through_a_drain_and_a_crash() -> Result<()> {
    const PERIOD_MS: u64 = 20;
    let (stage, puppet) = (Stage::start(plan(4, &[]))?, Puppet::at("clock"));
    let line = stage.player("ann", &puppet)?;
    line.ask(Order::Tick(PERIOD_MS))?;
    stage.drain(&stage.location(&puppet)?.node)?;
    stage.crash_owner(&puppet)?;
    eventually(|| check!(line.ask(Order::Show)?.missed > 0, "the crash cost no firing"))?;

    let Puppet { marks, missed, .. } = line.ask(Order::Cancel)?;
    // The marks are whole milliseconds, and the beat is not.
    let (periods, span) = (marks.len() as u64 - 1 + missed, marks[marks.len() - 1] - marks[0]);
    assert!([span, span - 1].map(|ms| ms / PERIOD_MS).contains(&periods), "{missed} and {marks:?}");
    assert!(marks.windows(3).all(|it| it[2] - it[0] >= PERIOD_MS), "it caught up: {marks:?}");
    Ok(())
}

#[test]
#[ignore = "it only prints times"]
fn times_of_ticks_after_a_stall() -> Result<()> {
    const PERIOD_MS: u64 = 50;
    let orders = [
        ("skip", Order::Tick(PERIOD_MS)),
        ("catch up", Order::Every(PERIOD_MS, Order::Mark.into())),
    ];
    for (clocks, stall) in [(10, Duration::from_secs(1)), (1000, Duration::from_secs(60))] {
        for (choice, order) in &orders {
            let stage = Stage::start(plan(1, &["protocol.replicas=1"]))?;
            let client = stage.connect("backend", true)?;
            let lines = (0..clocks).map(|it| Line::join(stage.tasks(), &client, &Puppet::at(it)));
            let lines = lines.collect::<Result<Vec<_>>>()?;
            lines.iter().try_for_each(|line| line.ask(order.clone()).map(drop))?;
            stage.kill("n1")?;
            sleep(stall);
            let restart = UNIX_EPOCH.elapsed()?.as_millis() as u64;
            stage.restart("n1")?;
            stage.wait_settled()?;
            sleep(Duration::from_secs(10));

            let (mut resumed, mut on_beat, mut firings) = (u64::MAX, 0, 0);
            for line in &lines {
                let Puppet { marks, missed, .. } = line.ask(Order::Cancel)?;
                let first = marks.partition_point(|mark| *mark < restart);
                let due = |it: usize| marks[0] + (it as u64 + missed) * PERIOD_MS;
                let last = (first..marks.len()).find(|it| marks[*it] <= due(*it) + PERIOD_MS);
                let last = last.context("a clock is still behind")?;
                (resumed, on_beat) = (resumed.min(marks[first]), on_beat.max(marks[last]));
                firings += last - first + 1;
            }
            let ms = on_beat - resumed;
            println!(
                "{clocks} clocks that {choice}, down for {stall:?}: on their beat after {firings} firings in {ms} ms"
            );
        }
    }
    Ok(())
}

#[test]
fn an_effect_outlives_a_panic_a_move_and_a_crash_and_reports_once() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let folder = tempfile::tempdir()?;
    let chore = Chore { journal: folder.path().join("journal"), gate: folder.path().join("gate") };
    let puppet = Puppet::at("worker");
    let line = stage.player("ann", &puppet)?;
    line.ask(Order::Start(chore.clone()))?;
    let mut ids = line.ask(Order::Start(chore.clone()))?.chores_started;
    let await_attempts = |count| {
        eventually(|| {
            let journal = fs::read_to_string(&chore.journal)?;
            ensure!(journal.lines().all(|id| ids.iter().any(|known| known == id)), "{journal}");
            check!(ids.iter().all(|id| journal.matches(id).count() >= count), "{journal}")
        })
    };

    await_attempts(2)?;
    stage.displace(&puppet)?;
    await_attempts(3)?;
    stage.crash_owner(&puppet)?;
    await_attempts(4)?;

    // Every attempt that still waits, on whichever node, now finishes.
    fs::write(&chore.gate, "")?;
    eventually(|| check!(line.ask(Order::Show)?.chores_done.len() >= 2, "no results"))?;
    stage.displace(&puppet)?;
    sleep(Duration::from_millis(500));
    let mut done = line.ask(Order::Show)?.chores_done;
    done.sort();
    ids.sort();
    assert_eq!(done, ids);
    crowd.finish().map(drop)
}

#[test]
fn an_actor_that_ends_at_every_letter_runs_each_once_through_moves_and_crashes() -> Result<()> {
    const LIVES: u64 = 300;
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let (sender, mayfly) = (Puppet::at("sender"), Puppet::at("mayfly"));
    let line = stage.player("ann", &sender)?;
    for life in 1..=LIVES {
        line.ask(Order::After(life * 30, Order::Tell(mayfly.clone(), end(life).into()).into()))?;
    }

    stage.displace(&mayfly)?;
    stage.crash_owner(&mayfly)?;
    stage.crash_owner(&sender)?;

    let ledger = stage.backend(&Ledger::at("ends"))?;
    eventually(|| {
        let account = ledger.ask(Audit { writer: "puppet".into() })?;
        check!(account.entries >= LIVES, "{account:?}")
    })?;
    crowd.finish()?;
    await_ends(&ledger, LIVES)?;
    assert_eq!(line.ask(Order::Show)?.failures, []);
    Ok(())
}

#[test]
fn a_clients_resend_does_not_run_in_the_actors_next_life() -> Result<()> {
    let stage = Stage::start(Plan { tls: false, ..plan(4, &[]) })?;
    let crowd = Crowd::start(&stage)?;
    let (puppet, ledger) = (Puppet::at("phoenix"), stage.backend(&Ledger::at("ends"))?);
    let mut first = RawClient::resumable(&stage, "ann", 1)?;
    let binding = first.subscribe(puppet.address())?;
    first.tell(1, &end(1));
    await_ends(&ledger, 1)?;
    drop(first);
    let next_life = stage.player("bob", &puppet)?;
    next_life.ask(Order::Count)?;
    stage.displace(&puppet)?;

    let mut second = RawClient::resumable(&stage, "ann", 2)?;
    second.resume(puppet.address(), binding);
    second.tell(1, &end(1));
    assert_eq!(second.read_to_end().1.code, Code::Ended);
    assert_eq!(next_life.ask(Order::Show)?.count, 1);
    await_ends(&ledger, 1)?;
    crowd.finish_undisturbed()
}

#[test]
fn a_sender_that_stays_away_expires_and_its_resend_is_refused() -> Result<()> {
    let stage =
        Stage::start(Plan { tls: false, ..plan(4, &["protocol.session_timeout_ms=3000"]) })?;
    let crowd = Crowd::start(&stage)?;
    let puppet = Puppet::at("patient");
    let watcher = stage.player("watcher", &puppet)?;
    let mut first = RawClient::resumable(&stage, "ann", 1)?;
    let binding = first.subscribe(puppet.address())?;
    first.tell(1, &Order::Count);
    eventually(|| check!(watcher.ask(Order::Show)?.count == 1, "it hasn't run"))?;
    drop(first);
    stage.displace(&puppet)?;

    eventually(|| {
        let departures = watcher.ask(Order::Show)?.departures;
        check!(departures == [("ann".into(), Code::Expired)], "{departures:?}")
    })?;
    let mut second = RawClient::resumable(&stage, "ann", 2)?;
    second.resume(puppet.address(), binding);
    second.tell(1, &Order::Count);
    assert_eq!(second.read_to_end().1.code, Code::Expired);
    assert_eq!(watcher.ask(Order::Show)?.count, 1);
    crowd.finish_undisturbed()
}

#[test]
fn while_nodes_differ_in_their_session_timeouts_the_longest_holds() -> Result<()> {
    let stage =
        Stage::start(Plan { tls: false, ..plan(4, &["protocol.session_timeout_ms=2000"]) })?;
    stage.set_own_settings("n4", &["protocol.session_timeout_ms=120000"])?;
    replace(&stage, "n4", "arcade-1")?;
    let puppet = Puppet::at("patient");
    let watcher = stage.player("watcher", &puppet)?;
    let mut absent = RawClient::resumable(&stage, "ann", 1)?;
    absent.subscribe(puppet.address())?;
    absent.tell(1, &Order::Count);
    eventually(|| check!(watcher.ask(Order::Show)?.count == 1, "it hasn't run"))?;
    // A drained node owns no actor, but is a member until it is switched off.
    stage.drain("n4")?;
    drop(absent);

    sleep(Duration::from_secs(6));
    assert_eq!(watcher.ask(Order::Show)?.departures, []);
    stage.switch_off("n4", Disk::Kept)?;
    eventually(|| check!(watcher.ask(Order::Show)?.departures.len() == 1, "ann is still there"))
}

#[test]
fn an_ended_actor_whose_sender_expired_leaves_nothing_behind() -> Result<()> {
    let stage =
        Stage::start(Plan { tls: false, ..plan(3, &["protocol.session_timeout_ms=2000"]) })?;
    let ledger = stage.backend(&Ledger::at("ends"))?;
    for number in 1..=20 {
        let mut client = RawClient::resumable(&stage, &format!("ghost-{number}"), 1)?;
        client.subscribe(Puppet::at(number).address())?;
        client.tell(1, &end(number));
        await_ends(&ledger, number)?;
    }
    await_counts(&stage, (1, 0))
}

#[test]
fn an_ended_actor_is_counted_as_a_tombstone_wherever_it_goes_until_it_lives_again() -> Result<()> {
    let stage = Stage::start(Plan { tls: false, ..plan(4, &[]) })?;
    let ledger = stage.backend(&Ledger::at("ends"))?;
    let puppet = Puppet::at("mayfly");
    let mut client = RawClient::resumable(&stage, "ann", 1)?;
    client.subscribe(puppet.address())?;
    client.tell(1, &end(1));
    await_ends(&ledger, 1)?;
    await_counts(&stage, (1, 1))?;
    stage.displace(&puppet)?;
    await_counts(&stage, (1, 1))?;
    stage.crash_owner(&puppet)?;
    await_counts(&stage, (1, 1))?;
    stage.player("bob", &puppet)?.ask(Order::Count)?;
    await_counts(&stage, (2, 0))
}
