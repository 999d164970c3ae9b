//! Effects that are under way when their actors move.

use decant_core::api::operator::{Command, Phase};

use super::stage::{SAVED, Seat, tell, tell_with};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Happening, Slowness, World};

/// Starts an effect that takes this long on n1, for a player who is connected to n0.
fn start_effect(world: &mut World, takes: Micros) -> Result<Seat, Violation> {
    let seat = world.sit_at(0, SAVED)?;
    world.place(SAVED, 1)?;
    world.machines[1].effect_time = Some(takes);
    world.ask(seat, Deed::Effect)?;
    Ok(seat)
}

fn expect_starts(world: &World, expected: u32) -> Verdict {
    let starts: u32 = world.machines.iter().map(|machine| machine.effects_started).sum();
    ensure!(starts == expected, Undisturbed, "the effect was started {starts} times");
    Ok(())
}

#[test]
fn a_drain_lets_an_effect_finish_and_pauses_no_player_for_it() {
    tell(|world| {
        let seat = start_effect(world, 4 * SECOND)?;
        world.order_drain(1, Command::Drain);
        let [wait] = world.longest_waits([seat], 3 * SECOND)?;
        ensure!(wait < SECOND / 2, Undisturbed, "the player waited for {wait} µs");
        world.until_safe(1, 20 * SECOND)?;
        world.power_off(1)?;
        world.longest_waits([seat], 10 * SECOND)?;
        expect_starts(world, 1)
    });
}

#[test]
fn an_effect_runs_once_though_its_actor_moves_on_and_comes_back() {
    tell(|world| {
        let seat = start_effect(world, 3 * SECOND)?;
        [2, 3, 1, 2].into_iter().try_for_each(|host| world.place(SAVED, host))?;
        world.longest_waits([seat], 10 * SECOND)?;
        expect_starts(world, 1)
    });
}

#[test]
fn an_endless_effect_holds_a_drain_only_briefly_and_then_runs_at_the_new_owner() {
    tell(|world| {
        let seat = start_effect(world, 3600 * SECOND)?;
        world.order_drain(1, Command::Drain);
        world.until_safe(1, 10 * SECOND)?;
        world.longest_waits([seat], 2 * SECOND)?;
        expect_starts(world, 2)
    });
}

#[test]
fn an_effect_runs_again_as_soon_as_its_node_is_dead_however_often_its_actor_has_moved() {
    fn die_after_moves(world: &mut World, hosts: &[usize]) -> Verdict {
        let seat = start_effect(world, 4 * SECOND)?;
        hosts.iter().try_for_each(|host| world.place(SAVED, *host))?;
        world.power_off(1)?;
        world.longest_waits([seat], 3 * SECOND)?;
        expect_starts(world, 2)?;
        world.longest_waits([seat], 4 * SECOND)?;
        expect_starts(world, 2)
    }
    tell(|world| die_after_moves(world, &[2]));
    tell(|world| die_after_moves(world, &[2, 3]));
}

#[test]
fn an_effect_runs_once_though_a_node_dies_through_which_its_actor_has_passed() {
    tell(|world| {
        let seat = start_effect(world, 4 * SECOND)?;
        [2, 3].into_iter().try_for_each(|host| world.place(SAVED, host))?;
        world.power_off(2)?;
        world.longest_waits([seat], 10 * SECOND)?;
        expect_starts(world, 1)
    });
}

#[test]
fn an_effect_that_ends_behind_the_fence_runs_once_though_the_move_is_undone() {
    tell(|world| {
        let seat = start_effect(world, SECOND / 5)?;
        world.order(2, Command::Park(Phase::Claiming));
        world.order_move(SAVED, 2)?;
        world.run_for(SECOND / 2)?;
        let until = world.now() + 3 * SECOND;
        (0..5).for_each(|host| world.cut_directory(host, until));
        world.order(2, Command::Unpark);
        world.until_step("aborted")?;
        world.longest_waits([seat], 10 * SECOND)?;
        expect_starts(world, 1)
    });
}

/// A target that gives up passes its results on. This one never gets it, so only the source's copy is left.
#[test]
fn an_effect_that_ends_behind_the_fence_runs_once_though_the_target_is_out_of_reach() {
    tell(|world| {
        let seat = start_effect(world, 3 * SECOND / 5)?;
        world.order(2, Command::Park(Phase::Claiming));
        world.order_move(SAVED, 2)?;
        world.run_for(SECOND / 2)?;
        world.delay_packets(1, 2, 12 * SECOND);
        world.run_for(SECOND / 5)?;
        let until = world.now() + 3 * SECOND;
        (0..5).for_each(|host| world.cut_directory(host, until));
        world.order(2, Command::Unpark);
        world.until_step("aborted")?;
        world.longest_waits([seat], 10 * SECOND)?;
        expect_starts(world, 1)
    });
}

/// With long passes, some effect ends in the very pass in which the source hands its shard over.
#[test]
fn a_result_that_just_misses_its_shard_follows_it() {
    tell(|world| {
        let seat = start_effect(world, SECOND / 5)?;
        let (until, pass) = (world.now() + 2 * SECOND, SECOND / 50);
        world.machines[1].slowness = Slowness { until, pass, ..Slowness::default() };
        for number in 1..300 {
            if number == 100 {
                world.order_move(SAVED, 2)?;
            }
            world.machines[1].effect_time = Some(SECOND / 5 + number % 20 * SECOND / 1000);
            world.send_from(seat, Deed::Effect)?;
            world.run_for(SECOND / 200)?;
        }
        world.longest_waits([seat], 10 * SECOND)?;
        expect_starts(world, 300)
    });
}

#[test]
fn a_move_repeats_none_of_thousands_of_effects() {
    tell_with(
        |plan| plan.turn_time = Some(1),
        |world| {
            let seat = world.sit(SAVED)?;
            let owner = world.owner(SAVED)?;
            world.machines[owner].effect_time = Some(4 * SECOND);
            (0..4500).try_for_each(|_| world.send_from(seat, Deed::Effect))?;
            world.until("the answers", |world| world.is_answered(seat))?;
            world.place(SAVED, (owner + 1) % 5)?;
            world.longest_waits([seat], 10 * SECOND)?;
            expect_starts(world, 4500)
        },
    );
}

#[test]
fn an_effect_runs_once_though_its_result_waits_for_long_at_the_new_owner() {
    tell(|world| {
        let seat = start_effect(world, SECOND)?;
        (0..19).try_for_each(|_| world.ask(seat, Deed::Effect))?;
        world.place(SAVED, 2)?;
        world.machines[2].turn_time = Some(SECOND / 2);
        world.run_for(12 * SECOND)?;
        world.machines[2].turn_time = None;
        world.longest_waits([seat], 5 * SECOND)?;
        expect_starts(world, 20)
    });
}

/// n1 sees the claim of n3, which never hears that it has won.
#[test]
fn an_effect_runs_once_though_its_result_goes_to_a_target_that_gives_up() {
    // The result comes before n3 gives up, or while it logs that.
    for (parked_for, sync) in [(3 * SECOND / 2, 0), (SECOND / 10, SECOND)] {
        let story = |world: &mut World| {
            let seat = start_effect(world, SECOND)?;
            world.place(SAVED, 2)?;
            [2, 3].into_iter().for_each(|host| world.order(host, Command::Park(Phase::Claiming)));
            world.order_move(SAVED, 3)?;
            world.until_step("claiming")?;
            world.run_for(parked_for)?;
            let until = world.now() + 3 * SECOND;
            world
                .machines
                .iter_mut()
                .for_each(|it| it.slowness = Slowness { until, sync, ..Slowness::default() });
            for host in 0..5 {
                world.cut_directory(host, until);
                world.agenda.after(MILLISECOND, Happening::Unpark(host));
            }
            world.until_step("renouncing")?;
            world.longest_waits([seat], 10 * SECOND)?;
            expect_starts(world, 1)
        };
        tell_with(|_| {}, story);
    }
}
