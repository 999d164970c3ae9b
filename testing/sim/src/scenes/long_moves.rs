//! Moves that stay open for minutes, because of a fault that lasts.

use std::time::Duration;

use decant_core::api::operator::{Command, Phase};

use super::stage::{SAVED, tell, tell_with};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::World;
use crate::{Plan, RealTime};

const HOUR: Micros = 3600 * SECOND;
const WRITER: u32 = 3;

/// `SAVED` goes from n2 to n1, and then slowly back. The writer's node n3 has missed the first move,
/// so its letter reaches n2 while that copies the actor. n3 then finds n1, where the letter runs.
fn write_to_the_target_of_a_slow_move(
    world: &mut World,
    slow_down: impl Fn(&mut World) -> Verdict,
    then: impl Fn(&mut World) -> Verdict,
) -> Verdict {
    world.place(SAVED, 2)?;
    world.place(WRITER, 3)?;
    let writer = world.sit_at(3, WRITER)?;
    world.run_for(SECOND)?;
    world.cut_directory(3, world.now() + HOUR);
    world.place(SAVED, 1)?;
    slow_down(world)?;

    world.order_move(SAVED, 2)?;
    world.until_step("accepted")?;
    world.ask(writer, Deed::Tell(SAVED, Box::new(Deed::Nothing)))?;
    world.run_for(2 * SECOND)?;
    world.machines[3].no_directory_until = 0;
    then(world)?;
    world.until_step("opened")?;
    world.stand_up(writer)?;
    world.run_for(SECOND)
}

/// A real-time actor with many turns logs its runtime state instead, so the target forgets with it.
fn play_a_while(world: &mut World) -> Verdict {
    let seat = world.sit_at(1, SAVED)?;
    for _ in 0..100 {
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(SECOND / 200)?;
    }
    world.ask(seat, Deed::Nothing)?;
    world.stand_up(seat)
}

/// The copy takes 12 s, as it may whenever the node is under pressure.
#[test]
fn a_letter_that_waits_at_the_target_of_a_long_copy_runs_once() {
    let plan = |plan: &mut Plan| {
        plan.config.session_timeout = Duration::from_secs(4);
        plan.config.bulk_bytes_per_second = 256 << 10;
        plan.config.sleep_after = Duration::from_secs(30);
        plan.real_time = RealTime(1 << SAVED);
    };
    let grow = |world: &mut World| {
        let seat = world.sit_at(1, SAVED)?;
        world.ask(seat, Deed::Resize(3 << 20))?;
        world.stand_up(seat)
    };
    let play = |world: &mut World| {
        world.run_for(8 * SECOND)?;
        play_a_while(world)
    };
    tell_with(plan, |world| write_to_the_target_of_a_slow_move(world, grow, play));
}

/// With the default `session_timeout`. The directory answers the source's reads and none of its
/// writes, so the source keeps the move open and doesn't fence.
#[test]
fn a_letter_that_waits_at_the_target_of_a_stalled_move_runs_once() {
    let stall = |world: &mut World| {
        world.directory.delays_writes_of = Some(1);
        let seat = world.sit_at(1, SAVED)?;
        world.ask(seat, Deed::Resize(100))?;
        world.run_for(3 * SECOND)
    };
    let go_on = |world: &mut World| {
        world.run_for(300 * SECOND)?;
        play_a_while(world)?;
        world.directory.delays_writes_of = None;
        Ok(())
    };
    let plan = |plan: &mut Plan| plan.real_time = RealTime(1 << SAVED);
    tell_with(plan, |world| write_to_the_target_of_a_slow_move(world, stall, go_on));
}

/// The target runs the shard, and can't settle it.
#[test]
fn a_drain_ends_though_a_target_loses_the_directory_after_its_claim() {
    let commits_take_longer_than_claims = |plan: &mut Plan| plan.sync = SECOND / 100;
    tell_with(commits_take_longer_than_claims, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.order_drain(1, Command::Drain);
        world.until_step("opened")?;
        world.cut_directory(world.last_mover, world.now() + HOUR);
        world.directory.delays_writes_of = Some(world.last_mover);
        world.until_safe(1, 30 * SECOND)?;
        world.directory.delays_writes_of = None;
        world.ask(seat, Deed::Nothing)
    });
}

/// The link from n1 to n2 breaks at the fence, and these machines lose the directory. n2 renounces
/// when its answer can't arrive.
fn break_the_link_at_the_fence(world: &mut World, without_directory: &[usize]) -> Verdict {
    world.place(SAVED, 1)?;
    let seat = world.sit_at(3, SAVED)?;
    world.order_move(SAVED, 2)?;
    world.until_step("fenced")?;
    without_directory.iter().for_each(|host| world.cut_directory(*host, world.now() + HOUR));
    world.cut(1, 2, 80 * SECOND);
    world.cut(2, 1, 80 * SECOND);
    world.run_for(80 * SECOND)?;

    world.send_from(seat, Deed::Nothing)?;
    world.run_for(5 * SECOND)?;
    let moves = world.status(1)?.moves;
    ensure!(world.is_answered(seat), Progress, "no answer 5 s after the cut: {moves:?}");
    Ok(())
}

#[test]
fn a_fenced_shard_runs_again_once_its_source_reaches_its_target_in_an_outage() {
    tell(|world| break_the_link_at_the_fence(world, &[0, 1, 2, 3, 4]));
}

#[test]
fn a_fenced_shard_runs_again_once_a_source_without_the_directory_reaches_its_target() {
    tell(|world| break_the_link_at_the_fence(world, &[1]));
}

/// n2 never gets the `Fence`, and n1 hears no more of it. The other nodes have the directory.
#[test]
fn a_source_without_the_directory_takes_its_shard_back_through_another_node() {
    for target_dies in [false, true] {
        tell_with(
            |_| {},
            |world| {
                world.place(SAVED, 1)?;
                let seat = world.sit_at(3, SAVED)?;
                world.order_move(SAVED, 2)?;
                world.until_step("fenced")?;
                world.cut_directory(1, world.now() + HOUR);
                world.directory.delays_writes_of = Some(1);
                world.cut(1, 2, HOUR);
                world.cut(2, 1, HOUR);
                if target_dies {
                    world.power_off(2)?;
                }
                let [waited] = world.longest_waits([seat], 10 * SECOND)?;
                world.directory.delays_writes_of = None;
                ensure!(waited < 5 * SECOND, Progress, "the player waited {waited} µs");
                Ok(())
            },
        );
    }
}

/// The third node must then do all: give the target up, recover it, and tell the source.
#[test]
fn on_three_nodes_a_shard_runs_again_if_its_source_lacks_the_directory_and_its_target_dies() {
    for dies_after in [None, Some(0), Some(MILLISECOND), Some(5 * MILLISECOND)] {
        tell_with(
            |plan| plan.nodes = 3,
            |world| {
                world.place(SAVED, 1)?;
                let seat = world.sit_at(0, SAVED)?;
                world.order(2, Command::Park(Phase::Claimed));
                world.order_move(SAVED, 2)?;
                world.run_for(SECOND / 10)?;
                world.cut_directory(1, u64::MAX);
                if let Some(delay) = dies_after {
                    world.order(2, Command::Unpark);
                    world.run_for(delay)?;
                }
                world.power_off(2)?;
                let [waited] = world.longest_waits([seat], 20 * SECOND)?;
                ensure!(waited < 10 * SECOND, Progress, "the player waited {waited} µs");
                Ok(())
            },
        );
    }
}

/// The target's coordinator hands the shard back in the directory, so only the others' views show that.
#[test]
fn a_source_without_the_directory_hears_that_its_shard_was_handed_back() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(3, SAVED)?;
        world.order_move(SAVED, 2)?;
        world.until_step("claiming")?;
        // Its log then lacks the shard.
        world.mute(2, SECOND);
        world.cut_directory(1, world.now() + HOUR);
        world.until_step("opened")?;
        world.power_off(2)?;
        let [waited] = world.longest_waits([seat], 20 * SECOND)?;
        ensure!(waited < 10 * SECOND, Progress, "the player waited {waited} µs");
        Ok(())
    });
}

/// The claim wins unheard, so the target renounces. Only it is left to say so in the directory.
#[test]
fn a_target_without_the_directory_repairs_the_record_of_a_source_that_has_died() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(3, SAVED)?;
        world.order_move(SAVED, 2)?;
        world.until_step("claiming")?;
        world.cut_directory(2, world.now() + HOUR);
        world.directory.delays_writes_of = Some(2);
        world.power_off(1)?;
        let [waited] = world.longest_waits([seat], 20 * SECOND)?;
        world.directory.delays_writes_of = None;
        ensure!(waited < 10 * SECOND, Progress, "the player waited {waited} µs");
        Ok(())
    });
}
