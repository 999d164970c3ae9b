//! Handlers that use the system's clock, its randomness and a `HashMap`.

use std::{fs, thread};

use anyhow::{Result, ensure};
use decant::{Actor, Code};
use decant_e2e::hazards::gambler::{Act, Gamble, Gambler, Show, system_time};
use decant_harness::crowd::Crowd;

use crate::support::{actors_on, await_no_problems, start};

#[test]
fn a_time_that_an_actor_read_from_the_system_is_the_same_after_a_crash() -> Result<()> {
    let stage = start(4)?;
    let line = stage.player("ann", &Gambler::at(1))?;
    let before = system_time();
    line.ask(Act::Visit)?;
    let after = system_time();

    stage.crash_owner(&Gambler::at(1))?;
    let visit = line.ask(Show)?.last_visit;
    ensure!((before..=after).contains(&visit), "a visit at {before:?} is now at {visit:?}");
    Ok(())
}

#[test]
fn actors_that_gamble_are_neither_changed_nor_halted_by_a_crash() -> Result<()> {
    let stage = start(4)?;
    let crowd = Crowd::start(&stage)?;
    let mut gamblers = Vec::new();
    for gambler in actors_on::<Gambler>(&stage, "n2", 20)? {
        let line = stage.player(gambler.key(), &gambler)?;
        (0..4).try_for_each(|_| line.ask(Gamble).map(drop))?;
        gamblers.push((line.ask(Gamble)?, line));
    }

    stage.kill("n2")?;
    for (acknowledged, line) in gamblers {
        assert_eq!(line.ask(Show)?, acknowledged);
    }
    await_no_problems(&stage)?;
    crowd.finish().map(drop)
}

#[test]
fn an_actor_that_gambles_is_neither_changed_nor_halted_by_a_panic() -> Result<()> {
    let stage = start(3)?;
    let line = stage.player("ann", &Gambler::at(1))?;
    for _ in 0..3 {
        let acknowledged = line.ask(Gamble)?;
        assert_eq!(line.refusal(Act::Panic)?.code, Code::Panicked);
        assert_eq!(line.ask(Show)?, acknowledged);
    }
    await_no_problems(&stage)
}

#[test]
fn no_handler_of_an_actor_runs_again_in_a_move_a_rollback_or_a_recovery() -> Result<()> {
    let (stage, folder) = (start(4)?, tempfile::tempdir()?);
    let (gambler, notes) = (Gambler::at(1), folder.path().join("notes"));
    let line = stage.player("ann", &gambler)?;
    let mut sent = 0;
    let mut note = || {
        sent += 1;
        line.ask(Act::Note(notes.clone(), sent))
    };

    thread::scope(|scope| {
        let moves = scope.spawn(|| (0..3).try_for_each(|_| stage.displace(&gambler)));
        while !moves.is_finished() {
            note()?;
        }
        moves.join().expect("a move panicked")
    })?;
    note()?;
    line.refusal(Act::Panic)?;
    note()?;
    stage.crash_owner(&gambler)?;
    note()?;

    let ran: Vec<u64> = fs::read_to_string(&notes)?.lines().flat_map(str::parse).collect();
    ensure!(ran.iter().copied().eq(1..=sent), "of {sent} messages, these ran: {ran:?}");
    Ok(())
}
