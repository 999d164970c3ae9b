//! How much a daily reset of 200,000 players delays live matches. This is a measurement for a quiet
//! machine, so it runs only when asked for, as testing/figures/microbenchmarks.md describes.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use decant::Actor;
use decant_e2e::new_day::{Match, Reset, Roster, Steer};
use decant_harness::{
    cluster::{Plan, retry},
    stage::Line,
};

use crate::support::{Stage, plan};

const MEMBERS: u32 = 200_000;
const ROSTERS: u32 = 256;
const PERIOD: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(200);

#[test]
#[ignore = "a measurement, which needs a release build and a quiet machine"]
fn matches_keep_within_twice_their_quiet_p99_or_25_ms() -> Result<()> {
    let settings = ["cores=2", "protocol.sleep_after_ms=2000"];
    let stage = Stage::start(Plan { arguments: vec!["new-day".into()], ..plan(4, &settings) })?;
    let players = (0..30).map(|number| stage.player(&format!("p{number}"), &Match::at(number % 3)));
    let players = players.collect::<Result<Vec<_>>>()?;
    let rosters = (0..ROSTERS).map(|number| stage.backend(&Roster::at(number)));
    let rosters = rosters.collect::<Result<Vec<_>>>()?;
    let rest = || {
        thread::sleep(Duration::from_secs(15));
        Ok(())
    };
    let quiet = measure("quiet", &players, rest)?;
    let creating = measure("creating", &players, || reset(&rosters))?;
    rest()?;
    let waking = measure("waking", &players, || reset(&rosters))?;
    ensure!(creating.max(waking) <= (2 * quiet).max(Duration::from_millis(25)));
    Ok(())
}

fn reset(rosters: &[Line]) -> Result<()> {
    let first = |roster: u32| MEMBERS * roster / ROSTERS;
    for (number, roster) in (0..).zip(rosters) {
        roster.ask_within(PATIENCE, Reset::of(first(number)..first(number + 1)))?;
    }
    rosters.iter().try_for_each(|roster| {
        retry(PATIENCE, || check!(roster.ask(Reset::LEFT)? == 0, "the reset doesn't end"))
    })
}

/// Returns the p99 of the players' delays during `work`. Each delay counts from when its ask was due.
fn measure(name: &str, players: &[Line], work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let (began, is_over) = (Instant::now(), AtomicBool::new(false));
    let play = |player: &Line| {
        let (mut due, mut delays) = (began + PERIOD.mul_f64(fastrand::f64()), Vec::new());
        while !is_over.load(Relaxed) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            player.ask_within(PATIENCE, Steer)?;
            delays.push(due.elapsed());
            due += PERIOD;
        }
        anyhow::Ok(delays)
    };
    let (worked, delays) = thread::scope(|scope| {
        let threads = Vec::from_iter(players.iter().map(|player| scope.spawn(|| play(player))));
        let worked = work();
        is_over.store(true, Relaxed);
        (worked, threads.into_iter().map(|it| it.join().unwrap()).collect::<Result<Vec<_>>>())
    });
    let mut delays = worked.and(delays)?.concat();
    delays.sort();
    let (p99, worst) = (delays[delays.len() * 99 / 100], delays[delays.len() - 1]);
    println!("{name}: took {:.1?}, p99 {p99:.1?}, worst {worst:.1?}", began.elapsed());
    Ok(p99)
}
