//! Going back from a release that only added to its states. n1 and n2 have run it.

use std::time::Duration;

use decant_core::{api::operator::Command, ids::Range};
use decant_wire::Code;

use super::releases::{expect_waiting, upgrade};
use super::stage::{Seat, tell_balanced, tell_with};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::game::{CHANGED_KIND, Deed, RealTime, address};
use crate::release::names_a_wait;
use crate::world::{Host, World};

/// An actor that uses what only the release can read, and one that only gets its added field.
const OUTGROWN: u32 = 1;
const PLAIN: u32 = 3;

fn plan(plan: &mut Plan) {
    (plan.keeps_version, plan.changes_rooms, plan.nodes) = (false, false, 6);
}

fn drain(world: &mut World, host: Host) -> Verdict {
    world.drain(host);
    world.until("the drain's end", |world| world.machines[host].retired)
}

#[test]
fn a_rollback_by_drains_stops_only_the_actors_that_have_outgrown_the_old_game() {
    for (is_asleep, real_time) in [(false, 0), (true, 0), (false, !0)] {
        let adjust = |it: &mut Plan| {
            plan(it);
            it.real_time = RealTime(real_time);
        };
        tell_with(adjust, |world| {
            [1, 2].into_iter().try_for_each(|host| upgrade(world, host))?;
            world.operator.upgraded = false;
            [OUTGROWN, PLAIN].into_iter().try_for_each(|actor| world.place(actor, 1))?;
            let (mut outgrown, plain) = (world.sit_at(0, OUTGROWN)?, world.sit_at(0, PLAIN)?);
            world.ask(outgrown, Deed::Outgrow)?;
            drain(world, 1)?;
            world.ask(outgrown, Deed::Nothing)?;
            if is_asleep {
                world.stand_up(outgrown)?;
                world.ask_and_let_sleep(OUTGROWN, Deed::Nothing)?;
            }

            drain(world, 2)?;
            world.ask(plain, Deed::Tell(OUTGROWN, Deed::Nothing.into()))?;
            if is_asleep {
                let player = world.add_plain_player_at(0);
                outgrown = world.try_to_sit(player, OUTGROWN)?;
            }
            world
                .until("the refusal", |world| world.closing_code(outgrown) == Some(Code::Halted))?;
            expect_waiting(world, &[OUTGROWN])?;

            upgrade(world, 3)?;
            world.sit_at(0, OUTGROWN)?;
            expect_waiting(world, &[])
        });
    }
}

#[test]
fn a_waiting_actor_finds_the_build_that_reads_it_though_its_version_is_no_higher() {
    for keeps_version in [false, true] {
        let adjust = |it: &mut Plan| {
            plan(it);
            (it.keeps_version, it.reverts) = (keeps_version, true);
        };
        tell_with(adjust, |world| {
            upgrade(world, 1)?;
            world.place(OUTGROWN, 1)?;
            let seat = world.sit_at(0, OUTGROWN)?;
            world.ask(seat, Deed::Outgrow)?;
            world.go_back(SECOND)?;
            world.run_for(5 * SECOND)?;
            let (before, player) =
                (world.totals.move_steps["offered"], world.add_plain_player_at(0));
            let seat = world.try_to_sit(player, OUTGROWN)?;
            world.until("the refusal", |world| world.closing_code(seat) == Some(Code::Halted))?;
            world.run_for(60 * SECOND)?;
            let trials = world.totals.move_steps["offered"] - before;
            ensure!(trials == 5, Progress, "five other builds have had {trials} trials");
            expect_waiting(world, &[OUTGROWN])?;

            upgrade(world, 1)?;
            world.run_for(5 * SECOND)?;
            expect_waiting(world, &[])?;
            world.sit_at(0, OUTGROWN).map(drop)
        });
    }
}

/// The judge compares that field whenever a state is written or folded.
#[test]
fn a_field_that_the_release_added_outlasts_turns_sleeps_and_crashes_of_the_old_game() {
    let adjust = |it: &mut Plan| {
        plan(it);
        it.config.checkpoint_interval = Duration::from_secs(1);
    };
    tell_with(adjust, |world| {
        upgrade(world, 1)?;
        world.operator.upgraded = false;
        world.place(PLAIN, 1)?;
        let seat = world.sit_at(0, PLAIN)?;
        world.order_move(PLAIN, 3)?;
        world.longest_waits([seat], SECOND)?;
        [Deed::Resize(70_000), Deed::Panic].into_iter().try_for_each(|it| world.ask(seat, it))?;
        world.power_off(3)?;
        world.ask(seat, Deed::Resize(0))?;
        world.stand_up(seat)?;
        // The simulator's balancer has no health checks, and could name the dead machine every time.
        let seat = world.sit_at(0, PLAIN)?;
        world.ask(seat, Deed::Nothing)?;
        world.stand_up(seat)?;
        world.until_asleep(PLAIN)?;
        world.place(PLAIN, 1)?;
        world.sit_at(0, PLAIN).map(drop)
    });
}

fn share_of(world: &mut World, host: Host) -> Result<f64, Violation> {
    let share = |it: &Range| (it.last.0 - it.first.0) as f64 / u128::MAX as f64;
    Ok(world.status(host)?.ranges.iter().map(share).sum())
}

/// All nodes run the release, and so many awake actors use it. Returns the share of an old node that joins them.
fn share_of_an_old_newcomer(world: &mut World, outgrown: u32) -> Result<f64, Violation> {
    world.running().into_iter().try_for_each(|host| upgrade(world, host))?;
    let seats = (0..outgrown).map(|actor| world.sit(actor)).collect::<Result<Vec<_>, _>>()?;
    seats.iter().try_for_each(|seat| world.ask(*seat, Deed::Outgrow))?;
    world.operator.upgraded = false;
    let old = world.add_machine();
    world.start(old);
    let began = world.now();
    world.run_for(SECOND)?;
    world.wait_until("the cluster doesn't settle", World::unrest)?;
    ensure!(world.now() < began + 30 * SECOND, Progress, "the cluster settles late");
    let share = share_of(world, old)?;

    // What the old node has refused is no reason to leave a new one empty.
    world.operator.upgraded = true;
    let new = world.add_machine();
    world.start(new);
    world.wait_until("the cluster doesn't settle", World::unrest)?;
    let percent = (share_of(world, new)? * 100.0) as u32;
    ensure!(percent >= 18, Progress, "it has settled, and the new node has {percent}%");
    seats.iter().try_for_each(|seat| world.ask(*seat, Deed::Nothing))?;
    expect_waiting(world, &[])?;
    upgrade(world, old).map(|()| share)
}

/// Rooms are everywhere, so no shard is without one. Leaves the release on the last node alone.
fn roll_back_rooms(world: &mut World) -> Result<Vec<Seat>, Violation> {
    world.running().into_iter().try_for_each(|host| upgrade(world, host))?;
    let seats = (0..120).map(|actor| world.sit(actor)).collect::<Result<Vec<_>, _>>()?;
    world.operator.upgraded = false;
    for host in 0..4 {
        world.restart_by_a_drain(host)?;
    }
    seats.iter().try_for_each(|seat| world.ask(*seat, Deed::Nothing))?;
    let percent = (share_of(world, 4)? * 100.0) as u32;
    ensure!(percent <= 45, Progress, "the last node of the release has {percent}%");
    Ok(seats)
}

fn plan_added_rooms(it: &mut Plan, keeps_version: bool) {
    (it.keeps_version, it.adds_rooms, it.actors) = (keeps_version, true, 120);
    it.config.sleep_after = Duration::from_secs(600);
}

#[test]
fn a_release_that_added_a_kind_rolls_back_by_drains_and_piles_nothing_on_its_last_node() {
    for keeps_version in [false, true] {
        let adjust = |it: &mut Plan| {
            plan_added_rooms(it, keeps_version);
            it.config.allow_rollback = keeps_version;
        };
        tell_balanced(adjust, |world| {
            let seats = roll_back_rooms(world)?;
            world.restart_by_a_drain(4)?;
            let is_room = |actor: u32| address(actor).kind() == CHANGED_KIND;
            let mut others = (0..).zip(&seats).filter(|(actor, _)| !is_room(*actor));
            others.try_for_each(|(_, seat)| world.ask(*seat, Deed::Nothing))?;
            world.ask_for_statuses()?;
            let mut problems = world.operator.statuses.values().flat_map(|it| &it.problems);
            ensure!(problems.any(|it| names_a_wait(it)), Contained, "no room is said to wait");

            upgrade(world, 4)?;
            world.run_for(20 * SECOND)?;
            seats.iter().try_for_each(|seat| world.ask(*seat, Deed::Nothing))
        });
    }
}

#[test]
fn a_kind_that_was_added_under_the_same_version_piles_nothing_and_is_not_stopped_unasked() {
    tell_balanced(
        |it| plan_added_rooms(it, true),
        |world| {
            let seats = roll_back_rooms(world)?;
            world.drain(4);
            world.run_for(20 * SECOND)?;
            seats.iter().try_for_each(|seat| world.ask(*seat, Deed::Nothing))?;
            (0..4).try_for_each(|host| upgrade(world, host))
        },
    );
}

/// So many rooms wait side by side that they would take nearly all of the other actors along.
#[test]
fn rooms_that_wait_in_a_rollback_stop_taking_their_neighbours_to_a_full_node() {
    let adjust = |it: &mut Plan| {
        (it.keeps_version, it.adds_rooms, it.actors) = (false, true, 600);
        it.config.sleep_after = Duration::from_secs(600);
    };
    tell_balanced(adjust, |world| {
        world.running().into_iter().try_for_each(|host| upgrade(world, host))?;
        (0..600).try_for_each(|actor| world.sit(actor).map(drop))?;
        world.operator.upgraded = false;
        (0..4).try_for_each(|host| world.restart_by_a_drain(host))?;
        let percent = (share_of(world, 4)? * 100.0) as u32;
        ensure!(percent <= 65, Progress, "the last node of the release has {percent}%");
        (0..4).try_for_each(|host| upgrade(world, host))
    });
}

fn plan_many_actors(it: &mut Plan) {
    plan(it);
    (it.nodes, it.actors, it.config.sleep_after) = (3, 60, Duration::from_secs(600));
}

#[test]
fn a_cluster_settles_though_an_old_node_can_run_hardly_any_of_its_shards() {
    tell_balanced(plan_many_actors, |world| share_of_an_old_newcomer(world, 60).map(drop));
}

#[test]
fn an_old_node_gets_its_share_from_the_shards_that_it_can_run() {
    tell_balanced(plan_many_actors, |world| {
        let percent = (share_of_an_old_newcomer(world, 1)? * 100.0) as u32;
        ensure!(percent >= 22, Progress, "it has only {percent}% of all actors");
        Ok(())
    });
}

#[test]
fn a_full_node_is_no_reason_to_leave_an_uncordoned_one_empty() {
    tell_balanced(plan_many_actors, |world| {
        (0..60).try_for_each(|actor| world.sit(actor).map(drop))?;
        let full = world.add_machine();
        world.machines[full].max_actors = 0;
        world.start(full);
        world.run_for(20 * SECOND)?;
        world.order_drain(1, Command::Drain);
        world.until_safe(1, 30 * SECOND)?;
        world.order(1, Command::Uncordon);
        world.wait_until("the cluster doesn't settle", World::unrest)?;
        let percent = (share_of(world, 1)? * 100.0) as u32;
        ensure!(percent >= 18, Progress, "it has settled, and the uncordoned node has {percent}%");
        drain(world, full)
    });
}
