//! An actor's size never stops its node's log, or a drain.

use anyhow::Result;
use decant::{Actor, Code, List};
use decant_core::api::tuning::limits::MAX_STATE_BYTES;
use decant_e2e::hazards::{
    board::{Board, ENTRY_BYTES, Enrol, Entries, Entry},
    guild::{Member, Prompt},
};
use decant_harness::{cluster::Disk, crowd::Crowd, eventually};

use crate::support::{
    await_no_problems, drain, halt, replicas_of, start, status_names, without_restarts,
};

#[test]
fn a_halted_actor_of_over_64_mib_stops_neither_its_nodes_log_nor_a_drain() -> Result<()> {
    let stage = start(6)?;
    let crowd = Crowd::start(&stage)?;
    let giant = Member::at("giant");
    let line = stage.backend(&giant)?;
    (0..70).try_for_each(|_| line.ask(Prompt::Grow(1 << 20)).map(drop))?;
    // A move makes a snapshot of that size.
    stage.displace(&giant)?;
    halt(&stage, &giant)?;

    // The first drain gives its node's log a new replica, and the second moves it.
    let owner = stage.location(&giant)?.node;
    for node in [&replicas_of(&stage, &owner)?[0], &owner] {
        drain(&stage, node)?;
        stage.switch_off(node, Disk::Empty)?;
    }
    eventually(|| status_names(&stage, &giant))?;
    without_restarts(&stage, || crowd.finish_undisturbed())
}

fn a_leaderboard_drains<E: Entries>(megabytes: u32) -> Result<()> {
    let stage = start(5)?;
    let crowd = Crowd::start(&stage)?;
    let board = Board::<E>::at("all-time");
    let line = stage.player("ann", &board)?;
    let entries = megabytes * 1_000_000 / ENTRY_BYTES;
    let before = without_restarts(&stage, || line.ask(Enrol(entries)))?;

    let owner = stage.location(&board)?.node;
    drain(&stage, &owner)?;
    stage.switch_off(&owner, Disk::Empty)?;
    assert_eq!(without_restarts(&stage, || line.ask(Enrol(0)))?, before);
    await_no_problems(&stage)?;
    without_restarts(&stage, || crowd.finish_undisturbed())
}

#[test]
fn a_std_leaderboard_of_120_mb_drains() -> Result<()> {
    a_leaderboard_drains::<Vec<Entry>>(120)
}

#[test]
fn a_shared_leaderboard_of_250_mb_drains() -> Result<()> {
    a_leaderboard_drains::<List<Entry>>(250)
}

fn a_turn_that_takes_a_state_beyond_its_limit_is_refused_and_undone<E: Entries>() -> Result<()> {
    let stage = start(3)?;
    let line = stage.player("ann", &Board::<E>::at("all-time"))?;
    let before = line.ask(Enrol(10))?;
    let why = without_restarts(&stage, || line.refusal(Enrol(600_000_000 / ENTRY_BYTES)))?;
    let limit = format!("the limit of {MAX_STATE_BYTES} bytes");
    assert!(why.code == Code::TooLarge && why.reason.contains(&limit), "{why}");
    assert_eq!(line.ask(Enrol(0))?, before);
    Ok(())
}

#[test]
fn a_turn_that_takes_a_std_state_beyond_its_limit_is_refused_and_undone() -> Result<()> {
    a_turn_that_takes_a_state_beyond_its_limit_is_refused_and_undone::<Vec<Entry>>()
}

#[test]
fn a_turn_that_takes_a_shared_state_beyond_its_limit_is_refused_and_undone() -> Result<()> {
    a_turn_that_takes_a_state_beyond_its_limit_is_refused_and_undone::<List<Entry>>()
}
