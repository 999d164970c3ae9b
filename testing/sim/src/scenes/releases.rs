//! Going back from a release that changed the state of a room. In most stories, n1 alone has run it.

use std::time::Duration;

use decant_core::api::aborts::Abort;
use decant_core::api::operator::{Command, Phase};
use decant_core::api::work::{LOAD, MIGRATE};

use super::stage::{A_ROUND, KEEPER, SAVED, Seat, tell, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::release::names_a_wait;
use crate::world::World;

/// A saved actor of the kind that has not changed, and a room that the release never ran.
const MATCH: u32 = 5;
const UNTOUCHED: u32 = 3;

/// The snapshots of a state of so many bytes are written by another thread.
const LARGE: u32 = 70_000;

pub(super) fn upgrade(world: &mut World, host: usize) -> Verdict {
    world.operator.upgraded = true;
    world.stop_cleanly(host);
    world.run_for(A_ROUND)
}

fn sit_on_n1(world: &mut World, actor: u32) -> Result<Seat, Violation> {
    world.place(actor, 1)?;
    world.sit(actor)
}

fn go_back(world: &mut World) -> Verdict {
    world.go_back(SECOND)?;
    world.run_for(2 * SECOND)?;
    world.wait_until("the old game doesn't take over", World::unrest)?;
    world.run_for(SECOND)
}

/// Demands that the statuses name just these actors as waiting.
pub(super) fn expect_waiting(world: &mut World, actors: &[u32]) -> Verdict {
    world.ask_for_statuses()?;
    let problems = world.operator.statuses.values().flat_map(|it| &it.problems);
    let waiting: Vec<_> = problems.filter(|it| names_a_wait(it)).collect();
    let is_named = |actor| waiting.iter().any(|it| it.contains(&format!("{}:", address(actor))));
    let is_right = waiting.len() == actors.len() && actors.iter().copied().all(is_named);
    ensure!(is_right, Contained, "{actors:?} should wait, and not {waiting:?}");
    Ok(())
}

#[test]
fn going_back_stops_only_what_the_old_game_cannot_read_until_the_release_returns() {
    tell_with(
        |plan| (plan.actors, plan.config.sleep_after) = (6, Duration::from_secs(600)),
        |world| {
            let untouched = world.sit(UNTOUCHED)?;
            upgrade(world, 1)?;
            world.place(UNTOUCHED, 1)?;
            let (saved, keeper) = (sit_on_n1(world, SAVED)?, sit_on_n1(world, KEEPER)?);
            let other_kind = sit_on_n1(world, MATCH)?;

            go_back(world)?;
            expect_waiting(world, &[SAVED, KEEPER])?;
            world.send_from(saved, Deed::Nothing)?;
            world.send_from(keeper, Deed::Nothing)?;
            world.ask(other_kind, Deed::Tell(SAVED, Deed::Nothing.into()))?;
            world.ask(untouched, Deed::Nothing)?;

            upgrade(world, 2)?;
            world.ask(saved, Deed::Nothing)?;
            world.ask(keeper, Deed::Nothing)?;
            world.run_for(2 * A_ROUND)?;
            expect_waiting(world, &[])
        },
    );
}

/// Nobody looks at a sleeper's state, so it is found to be too new only when it wakes.
#[test]
fn a_sleeper_that_wakes_on_the_old_game_goes_to_a_node_that_reads_it() {
    tell(|world| {
        upgrade(world, 1)?;
        world.place(SAVED, 1)?;
        world.put_to_bed(SAVED)?;
        go_back(world)?;
        let canary = world.add_machine();
        world.machines[canary].canary_millionths = Some(0);
        world.operator.upgraded = true;
        world.start(canary);
        world.run_for(SECOND)?;

        world.sit(SAVED)?;
        ensure!(world.owner(SAVED)? == canary, Contained, "an old node runs it");
        let ranges = world.status(canary)?.ranges;
        ensure!(ranges.iter().all(|it| it.is_one_group()), Contained, "the canary has {ranges:?}");
        world.machines[canary].canary_millionths = None;
        world.stop_cleanly(canary);
        world.run_for(A_ROUND)
    });
}

fn lose_the_last_two_nodes_of_a_build(world: &mut World, deeds: &[Deed]) -> Verdict {
    [0, 3, 4].into_iter().try_for_each(|host| upgrade(world, host))?;
    world.place(KEEPER, 2)?;
    let seat = world.sit_at(0, KEEPER)?;
    for deed in deeds {
        world.ask(seat, deed.clone())?;
        world.run_for(SECOND / 2)?;
    }
    world.ask(seat, Deed::Nothing)?;
    world.power_off(1)?;
    world.power_off(2)?;
    world.start(1);
    world.start(2);

    world.send_from(seat, Deed::Nothing)?;
    world.run_for(30 * SECOND)?;
    if !world.is_answered(seat) {
        expect_waiting(world, &[KEEPER])?;
    }
    ensure!(world.is_answered(seat), Progress, "it waits for a build of which no node is left");
    Ok(())
}

#[test]
fn an_actor_of_any_size_goes_on_if_the_last_two_nodes_of_its_build_die_together() {
    tell(|world| lose_the_last_two_nodes_of_a_build(world, &[]));
    tell(|world| lose_the_last_two_nodes_of_a_build(world, &[Deed::Resize(LARGE)]));
}

#[test]
fn a_state_outlives_a_crash_whenever_it_has_grown_large_or_shrunk_again() {
    for last in 0..5 {
        tell_with(
            |_| {},
            |world| {
                let seat = sit_on_n1(world, KEEPER)?;
                // The bulk makes it due a snapshot.
                let (grow, shrink) = (Deed::Resize(LARGE), Deed::Resize(10));
                for deed in
                    [grow, Deed::Push, shrink, Deed::bulk(), Deed::Push].into_iter().take(last + 1)
                {
                    world.ask(seat, deed)?;
                }
                world.power_off(1)?;
                world.start(1);
                world.ask(seat, Deed::Nothing)
            },
        );
    }
}

/// A move keeps snapshots out of the image, so the source must not take one for the base of its changes.
#[test]
fn a_state_may_grow_large_or_shrink_again_while_it_moves() {
    for (deeds_before, way) in
        [0, 3, 4].into_iter().flat_map(|deeds| (0..4).map(move |way| (deeds, way)))
    {
        let (is_upgraded, is_slow) = (way & 1 != 0, way & 2 != 0);
        let adjust = |plan: &mut Plan| plan.turn_time = is_slow.then_some(5 * MILLISECOND);
        tell_with(adjust, |world| {
            if is_upgraded {
                upgrade(world, 2)?;
            }
            let seat = sit_on_n1(world, KEEPER)?;
            let (grow, shrink) = (Deed::Resize(LARGE), Deed::Resize(10));
            let mut deeds =
                [grow, Deed::Push, shrink, Deed::bulk(), Deed::Push, Deed::Push].into_iter();
            deeds.by_ref().take(deeds_before).try_for_each(|deed| world.ask(seat, deed))?;
            world.order(1, Command::Park(Phase::Prepared));
            world.order_move(KEEPER, 2)?;
            world.until_step("accepted")?;
            deeds.try_for_each(|deed| world.ask(seat, deed))?;
            world.order(1, Command::Unpark);
            world.until_step("handed")?;
            world.ask(seat, Deed::Push)?;
            world.power_off(2)?;
            world.start(2);
            world.ask(seat, Deed::Nothing)
        });
    }
}

/// Only n2 has the build of n1, and it lacks the directory.
#[test]
fn a_recovery_turns_to_another_build_if_the_last_node_of_its_own_keeps_refusing() {
    tell(|world| {
        [0, 3, 4].into_iter().try_for_each(|host| upgrade(world, host))?;
        let seat = sit_on_n1(world, SAVED)?;
        world.cut_directory(2, u64::MAX);
        world.run_for(2 * SECOND)?;
        world.power_off(1)?;
        world.run_for(30 * SECOND)?;
        let unrecovered = world.owner(SAVED)? == 1;
        ensure!(!unrecovered, Progress, "its actors still wait for n2");
        world.ask(seat, Deed::Nothing)
    });
}

/// Only n2 has the build of n1. Its drain could end before that death is even declared.
#[test]
fn no_actor_waits_if_one_of_the_last_two_nodes_of_a_build_dies_while_the_other_drains() {
    for (pause, store_is_away_for) in [(0, 0), (SECOND / 2, 0), (2 * SECOND, 8 * SECOND)] {
        tell_with(
            |plan| (plan.nodes, plan.config.checkpoint_interval) = (8, Duration::from_secs(1)),
            |world| {
                [0, 3, 4, 5, 6, 7].into_iter().try_for_each(|host| upgrade(world, host))?;
                world.place(KEEPER, 1)?;
                let seat = world.sit_at(0, KEEPER)?;
                world.run_for(A_ROUND)?;
                world.ask(seat, Deed::Nothing)?;
                world.objects.down_until = world.now() + store_is_away_for;
                world.power_off(1)?;
                world.run_for(pause)?;
                world.drain(2);
                world.until("the drain's end", |world| world.machines[2].retired)?;
                world.start(1);
                world.run_for(15 * SECOND)?;
                expect_waiting(world, &[])?;
                world.ask(seat, Deed::Nothing)
            },
        );
    }
}

/// The last node of the build has the shard, and has yet to load the actor's image.
#[test]
fn an_actor_that_has_just_been_recovered_moves_to_another_build() {
    tell_with(
        |plan| (plan.nodes, plan.config.sleep_after) = (6, Duration::from_secs(600)),
        |world| {
            [0, 3, 4, 5].into_iter().try_for_each(|host| upgrade(world, host))?;
            world.place(KEEPER, 1)?;
            let seat = world.sit_at(0, KEEPER)?;
            world.run_for(A_ROUND)?;
            world.objects.gets_take = 400 * MILLISECOND;
            world.ask(seat, Deed::Nothing)?;
            world.power_off(1)?;
            while world.owner(KEEPER)? == 1 {
                world.run_for(10 * MILLISECOND)?;
            }
            world.drain(2);
            world.order_move(KEEPER, 3)?;
            world.run_for(5 * SECOND)?;
            expect_waiting(world, &[])
        },
    );
}

#[test]
fn a_recovery_does_not_wait_for_a_draining_node_of_its_build_that_is_in_trouble() {
    for lacks_store in [false, true] {
        tell_with(
            |plan| plan.nodes = 6,
            |world| {
                [0, 3, 4, 5].into_iter().try_for_each(|host| upgrade(world, host))?;
                world.place(SAVED, 1)?;
                let seat = world.sit_at(0, SAVED)?;
                world.order_drain(2, Command::Drain);
                world.run_for(SECOND / 10)?;
                match lacks_store {
                    true => world.machines[2].no_store_until = u64::MAX,
                    false => world.cut_directory(2, u64::MAX),
                }
                world.power_off(1)?;
                world.send_from(seat, Deed::Nothing)?;
                world.run_for(5 * SECOND)?;
                ensure!(world.is_answered(seat), Progress, "the actor still waits for n2");
                Ok(())
            },
        );
    }
}

/// In the `trouble`, n1 dies while n2 drains, and its actor goes to another build. The store is slow throughout.
fn expect_the_actor_to_go_on(trouble: impl Fn(&mut World) -> Verdict) {
    tell_with(
        |plan| {
            (plan.nodes, plan.config.checkpoint_interval) = (6, Duration::from_secs(1));
            plan.config.sleep_after = Duration::from_secs(600);
        },
        |world| {
            [0, 3, 4, 5].into_iter().try_for_each(|host| upgrade(world, host))?;
            world.place(KEEPER, 1)?;
            let seat = world.sit_at(0, KEEPER)?;
            world.run_for(A_ROUND)?;
            world.ask(seat, Deed::Nothing)?;
            world.objects.gets_take = 4 * SECOND;
            trouble(world)?;
            world.until("the drain's end", |world| world.machines[2].retired)?;
            world.objects.gets_take = 0;
            world.start(1);
            // The first player doesn't resume, and its node may have died.
            let player = world.add_player(false);
            let seat = world.try_to_sit(player, KEEPER)?;
            world.send_from(seat, Deed::Nothing)?;
            world.run_for(15 * SECOND)?;
            if !world.is_answered(seat) {
                expect_waiting(world, &[KEEPER])?;
            }
            let why = "it waits for a build whose last node was called safe";
            ensure!(world.is_answered(seat), Progress, "{why}");
            Ok(())
        },
    );
}

/// Returns the actor's new owner, as soon as it has one. n2 gets the directory back a moment later.
fn recover_past_that_node(world: &mut World) -> Result<usize, Violation> {
    world.drain(2);
    world.power_off(1)?;
    world.run_for(SECOND / 2)?;
    while world.owner(KEEPER)? == 1 {
        world.cut_directory(2, world.now() + SECOND / 2);
        world.run_for(100 * MILLISECOND)?;
    }
    world.owner(KEEPER)
}

/// One that can't read empties itself, so the actor comes to a second owner before it is loaded.
#[test]
fn an_actor_outlives_its_build_though_its_new_owner_lacks_the_store_or_the_directory_for_long() {
    for lacks_store in [false, true] {
        expect_the_actor_to_go_on(|world| {
            let (owner, until) = (recover_past_that_node(world)?, world.now() + 45 * SECOND);
            match lacks_store {
                true => world.machines[owner].no_gets_until = until,
                false => world.cut_directory(owner, until),
            }
            world.run_for(45 * SECOND)
        });
    }
}

/// A sleeper that somebody waits for moves as an awake actor does, and its new owner can't load it.
#[test]
fn the_last_node_of_a_build_drains_in_an_outage_of_the_store_if_none_has_died() {
    drain_the_last_node_of_a_build_in_an_outage(|_| Ok(()));
}

/// Its own last run was a node of that build.
#[test]
fn so_it_does_long_after_it_has_crashed() {
    drain_the_last_node_of_a_build_in_an_outage(|world| {
        world.operator.upgraded = false;
        world.crash(1, SECOND / 2)?;
        world.run_for(SECOND)?;
        world.operator.upgraded = true;
        world.run_for(40 * SECOND)?;
        [SAVED, UNTOUCHED].into_iter().try_for_each(|actor| world.place(actor, 1))
    });
}

#[test]
fn an_actor_outlives_its_build_though_it_is_loaded_only_after_the_last_drain() {
    expect_the_actor_to_go_on(|world| {
        world.cut_directory(2, u64::MAX);
        world.power_off(1)?;
        world.until_step("offered")?;
        world.objects.down_until = world.now() + 75 * SECOND;
        while world.owner(KEEPER)? == 1 {
            world.run_for(10 * MILLISECOND)?;
        }
        world.cut_directory(2, 0);
        world.run_for(40 * SECOND)?;
        world.drain(2);
        world.run_for(40 * SECOND)
    });
}

fn drain_the_last_node_of_a_build_in_an_outage(before: fn(&mut World) -> Verdict) {
    tell_with(
        |_| {},
        |world| {
            [SAVED, UNTOUCHED].into_iter().try_for_each(|actor| world.place(actor, 1))?;
            world.put_to_bed(SAVED)?;
            world.operator.upgraded = true;
            let new = Vec::from_iter((0..3).map(|_| world.add_machine()));
            new.iter().for_each(|host| world.start(*host));
            world.run_for(A_ROUND)?;
            [0, 2, 3, 4].into_iter().for_each(|host| world.order_drain(host, Command::Drain));
            world.run_for(3 * A_ROUND)?;
            before(world)?;
            world.objects.down_until = world.now() + 60 * SECOND;
            let player = world.add_plain_player_at(new[0]);
            world.try_to_sit(player, SAVED)?;
            world.run_for(SECOND)?;
            world.place(SAVED, new[1])?;
            world.run_for(2 * SECOND)?;
            world.order_drain(1, Command::Drain);
            world.until_safe(1, 15 * SECOND).map(drop)
        },
    );
}

#[test]
fn an_actor_outlives_its_build_though_its_new_owner_dies_while_it_loads() {
    expect_the_actor_to_go_on(|world| {
        let owner = recover_past_that_node(world)?;
        world.run_for(2 * SECOND)?;
        world.crash(owner, 10 * SECOND)?;
        world.run_for(20 * SECOND)
    });
}

/// The source of a move can't take that shard in a recovery while it keeps its own copy.
#[test]
fn the_last_node_of_a_build_drains_though_it_has_just_handed_a_shard_to_a_dead_one() {
    tell_with(
        |plan| plan.nodes = 6,
        |world| {
            [0, 3, 4, 5].into_iter().try_for_each(|host| upgrade(world, host))?;
            world.place(KEEPER, 2)?;
            let seat = world.sit_at(0, KEEPER)?;
            world.ask(seat, Deed::Nothing)?;
            world.order(1, Command::Park(Phase::Claimed));
            world.order_move(KEEPER, 1)?;
            world.run_for(SECOND / 5)?;
            world.power_off(1)?;
            world.drain(2);
            world.until("the drain's end", |world| world.machines[2].retired)?;
            world.start(1);
            world.run_for(5 * SECOND)?;
            expect_waiting(world, &[])
        },
    );
}

#[test]
fn once_loads_or_migrations_keep_ending_nodes_a_sleeper_waits_and_goes_on_after_the_lift() {
    for (task, aborts) in [(LOAD, 6), (MIGRATE, 3)] {
        tell_with(
            |plan| plan.actors = 6,
            |world| {
                world.put_to_bed(SAVED)?;
                if task == MIGRATE {
                    upgrade(world, 1)?;
                    world.place(SAVED, 1)?;
                }
                let writer = world.sit(MATCH)?;
                let mut lift = Vec::new();
                for nth in 0..aborts {
                    let abort =
                        Abort { task: task.into(), player: None, at: world.clocks(0, 0).wall };
                    let actor = format!("{}/bad-{nth}", address(SAVED).kind()).parse().unwrap();
                    let mut txn = abort.write(&actor, &[]).expect("it is new");
                    txn.expect.clear();
                    world.land(None, txn.clone())?;
                    txn.write.iter_mut().for_each(|(_, value)| *value = None);
                    lift.push(txn);
                }
                world.run_for(SECOND)?;
                let turns =
                    |world: &World| world.history().count_turns(|it| it.actor == address(SAVED));
                let before = turns(world);
                world.ask(writer, Deed::Tell(SAVED, Deed::Nothing.into()))?;
                world.run_for(2 * SECOND)?;
                ensure!(turns(world) == before, Contained, "{task} has run once more");
                lift.into_iter().try_for_each(|txn| world.land(None, txn))?;
                world.run_for(2 * SECOND)?;
                ensure!(turns(world) > before, Progress, "it still waits");
                Ok(())
            },
        );
    }
}
