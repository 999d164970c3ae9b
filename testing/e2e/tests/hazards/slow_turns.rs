//! Neither a panic nor a crash makes an earlier turn run again, however slow or harmful that would be.

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use decant::{Actor, Code};
use decant_e2e::hazards::arena::{Arena, Mishap, Play};
use decant_harness::{check, cluster::Cluster, crowd::Crowd, eventually, stage::Line};

use crate::support::{await_no_problems, check_restarts, start, without_restarts};

/// Each takes a millisecond. Together they log fewer bytes than the arena's map has.
const STEPS: u64 = 4000;

fn play_many_steps(cluster: &Cluster, trace: &Path) -> Result<Line> {
    let line = cluster.backend(&Arena::at(1))?;
    line.ask(Play::Load { map_bytes: 256 << 10, trace: trace.into() })?;
    for _ in 0..STEPS {
        cluster.tasks().block_on(line.channel.tell(&Play::Step))?;
    }
    assert_eq!(line.ask(Play::Show)?, STEPS);
    Ok(line)
}

fn check_no_step_runs_again(trace: &Path, fault: impl FnOnce() -> Result<()>) -> Result<()> {
    let before = fs::metadata(trace)?.len();
    fault()?;
    let again = fs::metadata(trace)?.len() - before;
    check!(again == 0, "{again} turns of a millisecond ran again")
}

#[test]
fn a_panic_after_many_slow_turns_fails_one_message() -> Result<()> {
    let (stage, trace) = (start(5)?, tempfile::NamedTempFile::new()?);
    let crowd = Crowd::start(&stage)?;
    let line = play_many_steps(&stage, trace.path())?;

    check_no_step_runs_again(trace.path(), || {
        let why = without_restarts(&stage, || line.refusal(Play::Panic))?;
        ensure!(why.code == Code::Panicked, "{why}");
        let steps = without_restarts(&stage, || line.ask(Play::Show))?;
        check!(steps == STEPS, "the panic left {steps} steps")
    })?;
    await_no_problems(&stage)?;
    without_restarts(&stage, || crowd.finish_undisturbed())
}

#[test]
fn a_recovery_after_many_slow_turns_runs_none_of_them_again() -> Result<()> {
    let (stage, trace) = (start(5)?, tempfile::NamedTempFile::new()?);
    let crowd = Crowd::start(&stage)?;
    let line = play_many_steps(&stage, trace.path())?;

    check_no_step_runs_again(trace.path(), || {
        stage.kill(&stage.location(&Arena::at(1))?.node)?;
        let steps = without_restarts(&stage, || line.ask(Play::Show))?;
        check!(steps == STEPS, "the crash left {steps} steps")
    })?;
    without_restarts(&stage, || crowd.finish().map(drop))
}

/// Commits a turn, crashes its node, and makes every further run of that turn go wrong.
fn crash_after_a_turn_that_cannot_be_repeated(mishap: Mishap) -> Result<()> {
    /// Long enough for the watchdog to have given a replay up, or for an actor that takes nodes down
    /// at once to have reached its third owner.
    const WATCH: Duration = Duration::from_secs(15);
    let (stage, folder) = (start(6)?, tempfile::tempdir()?);
    let crowd = Crowd::start(&stage)?;
    let (arena, trigger) = (Arena::at(1), folder.path().join("trigger"));
    let (line, owner) = (stage.player("ann", &arena)?, stage.location(&arena)?.node);
    line.ask(Play::Generate { trigger: trigger.clone(), mishap })?;
    fs::write(&trigger, "")?;
    stage.kill(&owner)?;

    let killed = Instant::now();
    while killed.elapsed() < WATCH {
        // Messages give a sleeping actor a reason to be rebuilt.
        let _ = line.ask_within(Duration::from_millis(500), Play::Show);
        thread::sleep(Duration::from_millis(500));
        check_restarts(&stage, 0)?;
    }
    assert_eq!(eventually(|| line.ask_within(Duration::from_secs(1), Play::Show))?, 1);
    crowd.finish()?;
    check_restarts(&stage, 0)
}

#[test]
fn a_logged_turn_that_would_now_be_too_slow_restarts_no_node() -> Result<()> {
    crash_after_a_turn_that_cannot_be_repeated(Mishap::Slow)
}

#[test]
fn a_logged_turn_that_would_now_abort_restarts_no_node() -> Result<()> {
    crash_after_a_turn_that_cannot_be_repeated(Mishap::Abort)
}
