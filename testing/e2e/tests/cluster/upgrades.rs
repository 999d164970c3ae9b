//! The example game, from one version to the next.

use std::sync::atomic::{AtomicBool, Ordering};
use std::{thread, time::Duration};

use anyhow::{Context, Result, ensure};
use arcade::player::{GetProfile, Matched, Play};
use arcade::room::{Board, Direction, Step};
use arcade::{Lobby, Player, Room};
use decant::{Actor, Ref};
use decant_core::api::operator::{Command, Refusal};
use decant_e2e::troublemaker::{Add, Counter};
use decant_e2e::upgrade::{BOTCHED, GIFT};
use decant_harness::cluster::{Disk, Plan};

use crate::support::{Crowd, Line, NODE, Stage, eventually, plan, replace};

struct Contestant {
    name: String,
    own: Line,
    room: Ref<Room>,
}

/// Sends a dozen players through the lobby.
fn contestants(stage: &Stage) -> Result<Vec<Contestant>> {
    let queued = (0..12).map(|number| {
        let name = format!("player-{number}");
        let own = stage.player(&name, &Player::at(&name))?;
        own.ask(Play { lobby: Lobby::at("main") })?;
        Ok((name, own))
    });
    let queued: Vec<_> = queued.collect::<Result<_>>()?;
    let matched = queued.into_iter().map(|(name, own)| {
        let room = own.push::<Matched>()?.room;
        Ok(Contestant { name, own, room })
    });
    matched.collect()
}

impl Contestant {
    /// Paces about its room and looks at its profile, and checks each answer against the last.
    fn play(&self, seat: &Line, stop: &AtomicBool) -> Result<()> {
        let mut cell = seat.push::<Board>()?.players[&Player::at(&self.name)].cell();
        let mut coins = 0;
        let lap = [Direction::Up, Direction::Left, Direction::Down, Direction::Right];
        for direction in lap.into_iter().cycle().take_while(|_| !stop.load(Ordering::Relaxed)) {
            cell = cell.next(direction);
            let position = seat.ask(Step { direction })?.map(|position| position.piece().cell());
            ensure!(position == Some(cell), "{} is at {position:?}, not {cell:?}", self.name);

            let profile = self.own.ask(GetProfile {})?;
            ensure!(profile.room.as_ref() == Some(&self.room), "{profile:?}");
            ensure!([coins, GIFT].contains(&profile.coins), "{profile:?} after {coins} coins");
            coins = profile.coins;
            thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }
}

fn roll(stage: &Stage) -> Result<()> {
    for node in ["n1", "n2"] {
        replace(stage, node, "arcade-2")?;
        stage.wait_settled()?;
    }
    // One node of each version crashes, and returns as it was.
    for node in ["n3", "n1"] {
        stage.kill(node)?;
        stage.restart(node)?;
        stage.wait_settled()?;
    }
    for node in ["n3", "n4", "n5"] {
        replace(stage, node, "arcade-2")?;
        stage.wait_settled()?;
    }
    Ok(())
}

#[test]
fn the_game_rolls_to_its_next_version_under_load_with_crashes_midway() -> Result<()> {
    let stage = Stage::start(plan(5, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let contestants = contestants(&stage)?;
    let seats = contestants.iter().map(|one| stage.player(&one.name, &one.room));
    let seats: Vec<_> = seats.collect::<Result<_>>()?;

    let stop = &AtomicBool::new(false);
    thread::scope(|scope| {
        let playing = contestants.iter().zip(&seats);
        let playing: Vec<_> =
            playing.map(|(one, seat)| scope.spawn(|| one.play(seat, stop))).collect();
        let rolled = roll(&stage);
        stop.store(true, Ordering::Relaxed);
        rolled?;
        playing.into_iter().try_for_each(|thread| thread.join().expect("a contestant panicked"))
    })?;

    for contestant in &contestants {
        assert_eq!(contestant.own.ask(GetProfile {})?.coins, GIFT, "migrated exactly once");
    }
    crowd.finish().map(drop)
}

#[test]
fn a_target_that_cannot_load_a_state_aborts_the_move_and_says_why() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let Contestant { name, own, room } = contestants(&stage)?.remove(0);
    replace(&stage, "n4", "arcade-2-botched")?;

    let player = Player::at(name);
    let refusal = eventually(|| {
        let order = Command::Move { actor: player.address().clone(), to: "n4".into(), hold_ms: 0 };
        match stage.command(&stage.location(&player)?.node, order)? {
            // The source may not have seen the target return, or may have just passed the actor on.
            Err(refusal @ (Refusal::BadTarget(_) | Refusal::NotOwner(_))) => Err(refusal.into()),
            outcome => Ok(outcome),
        }
    })?;
    assert!(matches!(&refusal, Err(Refusal::Aborted(why)) if why.contains(BOTCHED)), "{refusal:?}");

    let profile = own.ask(GetProfile {})?;
    assert!(profile.at.node != "n4" && profile.room == Some(room), "{profile:?}");
    crowd.finish_undisturbed()
}

#[test]
fn a_drain_finishes_around_a_target_that_cannot_load_its_states() -> Result<()> {
    let stage = Stage::start(plan(5, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let contestants = contestants(&stage)?;
    replace(&stage, "n5", "arcade-2-botched")?;

    let node = stage.location(&Player::at(&contestants[0].name))?.node;
    stage.drain(&node)?;
    stage.switch_off(&node, Disk::Empty)?;
    for Contestant { own, room, .. } in contestants {
        assert_eq!(own.ask(GetProfile {})?.room, Some(room));
    }
    crowd.finish_undisturbed()
}

#[test]
fn no_actor_waits_for_the_old_version_when_its_last_nodes_crash() -> Result<()> {
    let stage = Stage::start(Plan { zones: 3, ..plan(4, &[]) })?;
    for node in ["n2", "n3"] {
        replace(&stage, node, "arcade-2")?;
        stage.wait_settled()?;
    }
    let crowd = Crowd::start(&stage)?;
    let candidates = (0..200).map(Player::at);
    let mut on_n4 = candidates.filter(|it| stage.location(it).is_ok_and(|at| at.node == "n4"));
    let player = on_n4.next().context("n4 has no share")?;
    let own = stage.player(player.key(), &player)?;
    // Version 2 answers this turn with other coins.
    assert_eq!(own.ask(GetProfile {})?.coins, 0);
    let mut counters = (0..200).map(Counter::at);
    let counter = counters.find(|it| stage.location(it).is_ok_and(|at| at.node == "n4"));
    let counter = counter.context("n4 has no share")?;
    let line = stage.player("ann", &counter)?;
    assert_eq!(line.ask(Add(None))?, 1);

    stage.kill_pair(["n1", "n4"])?;
    assert_eq!(own.ask(GetProfile {})?.coins, GIFT, "a saved state is migrated at once");
    assert_eq!(line.ask(Add(None))?, 2);
    stage.restart_with("n1", NODE, &["arcade-2"])?;
    stage.restart_with("n4", NODE, &["arcade-2"])?;
    stage.wait_settled()?;
    assert_eq!((own.ask(GetProfile {})?.coins, line.ask(Add(None))?), (GIFT, 3));
    assert_eq!(stage.problems()?, [""; 0]);
    crowd.finish().map(drop)
}

#[test]
fn a_cluster_settles_though_a_newer_node_cannot_give_its_surplus_back() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    // The drain leaves a third of all actors on the one node of version 2.
    for (node, game) in [("n1", "arcade-2"), ("n2", "arcade-1")] {
        replace(&stage, node, game)?;
        stage.wait_settled()?;
    }
    let members = stage.overview()?.members;
    let share = |node| members.iter().find(|it| it.identity.name == node).map(|it| it.share);
    // Unless a target refuses, a drain is even to within two move units, here of 1/48 each.
    assert!(share("n1") > Some(0.29) && share("n1") < Some(0.375), "{members:?}");
    // The nodes whose actors n2 can take have given it all of their surplus.
    let at_most_fair = |node| share(node).is_some_and(|share| share < 0.2501);
    assert!(at_most_fair("n3") && at_most_fair("n4"), "{members:?}");
    Ok(())
}
