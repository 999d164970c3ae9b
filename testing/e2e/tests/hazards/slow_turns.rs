//! What a rollback or a recovery runs again is bounded by time, and takes no node down.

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

use crate::support::{await_no_problems, check_restarts, start, status_names, without_restarts};

for_both_kinds!(
    a_panic_after_many_slow_turns_fails_one_message,
    a_recovery_after_many_slow_turns_replays_few_of_them,
    a_logged_turn_that_is_too_slow_to_replay_restarts_no_node,
    a_logged_turn_that_aborts_in_a_replay_restarts_one_node_at_most,
);

/// Each takes a millisecond. Together they log fewer bytes than the arena's map has.
const STEPS: u64 = 4000;

fn play_many_steps<const R: bool>(cluster: &Cluster, trace: &Path) -> Result<Line> {
    let line = cluster.backend(&Arena::<R>::at(1))?;
    line.ask(Play::Load { map_bytes: 256 << 10, trace: trace.into() })?;
    for _ in 0..STEPS {
        cluster.tasks().block_on(line.channel.tell(&Play::Step))?;
    }
    assert_eq!(line.ask(Play::Show)?, STEPS);
    Ok(line)
}

/// Counts the steps that `fault` makes run again. That is their time in milliseconds, without the
/// noise of a busy machine. A replayed actor may take as long as a node may be silent.
fn check_replay<const R: bool>(trace: &Path, fault: impl FnOnce() -> Result<()>) -> Result<()> {
    let before = fs::metadata(trace)?.len();
    fault()?;
    let again = fs::metadata(trace)?.len() - before;
    check!(again <= if R { 1500 } else { 0 }, "{again} turns of a millisecond ran again")
}

fn a_panic_after_many_slow_turns_fails_one_message<const R: bool>() -> Result<()> {
    let (stage, trace) = (start(5)?, tempfile::NamedTempFile::new()?);
    let crowd = Crowd::start(&stage)?;
    let line = play_many_steps::<R>(&stage, trace.path())?;

    check_replay::<R>(trace.path(), || {
        let why = without_restarts(&stage, || line.refusal(Play::Panic))?;
        ensure!(why.code == Code::Panicked, "{why}");
        let steps = without_restarts(&stage, || line.ask(Play::Show))?;
        check!(steps == STEPS, "the panic left {steps} steps")
    })?;
    await_no_problems(&stage)?;
    without_restarts(&stage, || crowd.finish_undisturbed())
}

fn a_recovery_after_many_slow_turns_replays_few_of_them<const R: bool>() -> Result<()> {
    let (stage, trace) = (start(5)?, tempfile::NamedTempFile::new()?);
    let crowd = Crowd::start(&stage)?;
    let line = play_many_steps::<R>(&stage, trace.path())?;

    check_replay::<R>(trace.path(), || {
        stage.kill(&stage.location(&Arena::<R>::at(1))?.node)?;
        let steps = without_restarts(&stage, || line.ask(Play::Show))?;
        check!(steps == STEPS, "the crash left {steps} steps")
    })?;
    without_restarts(&stage, || crowd.finish().map(drop))
}

/// Commits a turn, crashes its node, and makes every further run of that turn go wrong.
fn crash_before_a_bad_replay<const R: bool>(mishap: Mishap, restarts: usize) -> Result<()> {
    /// Long enough for the watchdog to have given a replay up, or for an actor that takes nodes down
    /// at once to have reached its third owner.
    const WATCH: Duration = Duration::from_secs(15);
    let (stage, folder) = (start(6)?, tempfile::tempdir()?);
    let crowd = Crowd::start(&stage)?;
    let (arena, trigger) = (Arena::<R>::at(1), folder.path().join("trigger"));
    let (line, owner) = (stage.player("ann", &arena)?, stage.location(&arena)?.node);
    line.ask(Play::Generate { trigger: trigger.clone(), mishap })?;
    fs::write(&trigger, "")?;
    stage.kill(&owner)?;

    let killed = Instant::now();
    while killed.elapsed() < WATCH {
        // Messages give a sleeping actor a reason to be rebuilt.
        let _ = line.ask_within(Duration::from_millis(500), Play::Show);
        thread::sleep(Duration::from_millis(500));
        check_restarts(&stage, restarts)?;
    }
    // A replayed actor may have to stop, but then the operator must be told.
    let steps = eventually(|| match line.ask_within(Duration::from_secs(1), Play::Show) {
        Err(_) if R => status_names(&stage, &arena).map(|()| None),
        steps => steps.map(Some),
    })?;
    assert!(steps.is_none_or(|steps| steps == 1), "one step was committed, not {steps:?}");
    crowd.finish()?;
    check_restarts(&stage, restarts)
}

fn a_logged_turn_that_is_too_slow_to_replay_restarts_no_node<const R: bool>() -> Result<()> {
    crash_before_a_bad_replay::<R>(Mishap::Slow, 0)
}

fn a_logged_turn_that_aborts_in_a_replay_restarts_one_node_at_most<const R: bool>() -> Result<()> {
    crash_before_a_bad_replay::<R>(Mishap::Abort, usize::from(R))
}
