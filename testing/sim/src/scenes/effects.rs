//! Effects that are under way when their actors move.

use decant_core::api::operator::Command;

use super::stage::{SAVED, Seat, tell};
use crate::agenda::{Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::World;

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
fn an_effect_runs_again_if_its_node_dies_after_the_move() {
    tell(|world| {
        let seat = start_effect(world, 4 * SECOND)?;
        world.place(SAVED, 2)?;
        world.power_off(1)?;
        world.longest_waits([seat], 7 * SECOND)?;
        expect_starts(world, 2)
    });
}
