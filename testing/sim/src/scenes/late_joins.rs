//! A join that has no answer for longer than an actor remembers a session.

use std::time::Duration;

use decant_core::api::operator::Command;
use decant_wire::Code;

use super::stage::{KEEPER, SAVED, Seat, tell_with};
use crate::Plan;
use crate::agenda::{Micros, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::World;

const TIMEOUT: Micros = 16 * SECOND;

fn short_timeout(plan: &mut Plan) {
    plan.config.session_timeout = Duration::from_micros(TIMEOUT);
}

fn joins(world: &World) -> usize {
    world.history().count_turns(|turn| matches!(turn.input, Input::Join { .. }))
}

/// Nobody is declared dead without the directory. A bystander keeps the actor awake, and so forgetting.
/// A session that the game has closed could be forgotten. One that stays open is only in doubt.
#[test]
fn a_gateway_that_was_long_out_of_touch_does_not_have_its_join_admitted_again() {
    let ways = [(false, false), (true, false), (false, true)];
    for ((is_paused, is_suspended), is_kicked) in
        ways.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        tell_with(short_timeout, |world| {
            world.place(SAVED, 1)?;
            world.sit_at(1, SAVED)?;
            let player = world.add_plain_player_at(0);
            (0..5).for_each(|host| world.cut_directory(host, Micros::MAX));
            world.run_for(SECOND)?;
            let (before, until) = (joins(world), world.now() + 4 * TIMEOUT);
            (1..5).for_each(|host| world.cut(host, 0, 4 * TIMEOUT));
            world.history().deed_of_joins = is_kicked.then_some(Deed::Kick);
            let seat = world.try_to_sit(player, SAVED)?;
            world.until("the admission", |world| joins(world) > before)?;
            world.history().deed_of_joins = None;
            let nodes = Vec::from_iter((0..5).filter_map(|host| world.node_on(host)));
            nodes[1..].iter().for_each(|node| world.break_link(nodes[0], *node));
            if is_paused {
                world.machines[0].paused_until = until;
            } else if is_suspended {
                world.suspend(0, until - world.now());
            }
            world.run_for(until + 6 * SECOND - world.now())?;
            let (count, code) = (joins(world) - before, world.closing_code(seat));
            ensure!(count == 1, OnceInOrder, "the join was admitted {count} times");
            ensure!(
                code == is_kicked.then_some(Code::Ended),
                Progress,
                "its channel's end is {code:?}"
            );
            if is_kicked { Ok(()) } else { world.ask(seat, Deed::Nothing) }
        });
    }
}

#[test]
fn a_join_waits_for_a_node_that_is_long_out_of_reach_in_an_outage() {
    for is_plain in [false, true] {
        tell_with(short_timeout, |world| {
            let first = if is_plain { world.sit_at(0, KEEPER) } else { world.sit(KEEPER) };
            let player = first?.player;
            let owner = (world.gateway_of(player).expect("it is connected") + 1) % 5;
            world.place(SAVED, owner)?;
            (0..5).for_each(|host| world.cut_directory(host, Micros::MAX));
            world.run_for(SECOND)?;
            let before = joins(world);
            world.machines[owner].paused_until = world.now() + 3 * TIMEOUT;
            let seat = world.try_to_sit(player, SAVED)?;
            world.run_for(3 * TIMEOUT + 6 * SECOND)?;
            let (count, code) = (joins(world) - before, world.closing_code(seat));
            ensure!(code.is_none(), Undisturbed, "the join was closed as {code:?}");
            ensure!(count == 1, OnceInOrder, "the join was admitted {count} times");
            world.ask(seat, Deed::Nothing)
        });
    }
}

#[test]
fn a_join_waits_for_an_actor_that_cannot_wake_through_changes_of_connection() {
    tell_with(short_timeout, |world| {
        world.put_to_bed(SAVED)?;
        world.objects.down_until = world.now() + 4 * TIMEOUT + 4 * SECOND;
        let [plain, library] = [true, false].map(|is_plain| world.add_player(is_plain));
        let mut seats = vec![world.try_to_sit(library, SAVED)?];
        // Between them they send again at every tick, and each time their gateway doubts its link.
        for _ in 0..40 {
            seats.push(world.try_to_sit(plain, SAVED)?);
            world.run_for(SECOND / 10)?;
        }
        let before = joins(world);
        for _ in 0..2 {
            world.run_for(TIMEOUT * 3 / 2)?;
            world.player_hangs_up(library)?;
        }
        world.run_for(TIMEOUT / 2)?;
        ensure!(joins(world) == before, Progress, "the actor has woken without the store");
        world.run_for(TIMEOUT)?;
        let code = seats.iter().find_map(|seat| world.closing_code(*seat));
        ensure!(code.is_none(), Undisturbed, "a join was closed as {code:?}");
        seats.into_iter().try_for_each(|seat| world.ask(seat, Deed::Nothing))
    });
}

/// The player doesn't read the answer. A bystander keeps the actor awake, and so forgetting.
fn join_unanswered(world: &mut World, player: usize) -> Result<Seat, Violation> {
    world.sit_at(0, SAVED)?;
    let first = world.try_to_sit(player, KEEPER)?;
    world.ask(first, Deed::Nothing)?;
    world.stop_reading(player, true);
    let (before, seat) = (joins(world), world.try_to_sit(player, SAVED)?);
    world.until("the admission", |world| joins(world) > before).map(|()| seat)
}

fn sleep_behind_a_join(world: &mut World, player: usize) -> Verdict {
    let (seat, before) = (join_unanswered(world, player)?, joins(world));
    world.sleep_unnoticed(player, 4 * TIMEOUT)?;
    world.run_for(5 * SECOND)?;
    ensure!(joins(world) == before, OnceInOrder, "the join was admitted again");
    let code = world.closing_code(seat);
    ensure!(code == Some(Code::Expired), Progress, "its channel's end is {code:?}");
    Ok(())
}

#[test]
fn a_join_is_not_admitted_again_after_a_sleep_that_its_devices_date_has_hidden() {
    tell_with(short_timeout, |world| {
        let player = world.add_player(false);
        sleep_behind_a_join(world, player)
    });
}

/// Whenever the repeat comes, either its actor still knows the session, or the door refuses it.
#[test]
fn nor_is_it_after_a_sleep_of_any_length_around_the_timeout() {
    for eighths in 7..=14 {
        tell_with(short_timeout, |world| {
            let player = world.add_player(false);
            join_unanswered(world, player)?;
            let before = joins(world);
            world.sleep_unnoticed(player, eighths * TIMEOUT / 8)?;
            world.run_for(5 * SECOND)?;
            ensure!(joins(world) == before, OnceInOrder, "the join was admitted again");
            Ok(())
        });
    }
}

#[test]
fn a_young_join_outlasts_a_reconnect_though_the_clusters_clock_is_set_forward() {
    tell_with(short_timeout, |world| {
        world.run_for(2 * SECOND)?;
        world.machines.iter_mut().for_each(|it| it.wall_offset = 4 * TIMEOUT as i64);
        world.run_for(2 * SECOND)?;
        let player = world.add_player(false);
        let seat = join_unanswered(world, player)?;
        world.cut_connections(player)?;
        world.order(0, Command::SetClock);
        world.run_for(3 * SECOND)?;
        world.player_returns(player)?;
        world.run_for(3 * SECOND)?;
        let code = world.closing_code(seat);
        ensure!(code.is_none(), Undisturbed, "the join was closed as {code:?}");
        world.ask(seat, Deed::Nothing)
    });
}

/// Its gateway has no room for the messages before it.
#[test]
fn a_join_does_not_wait_behind_messages_for_another_actor() {
    let adjust = |plan: &mut Plan| {
        short_timeout(plan);
        let credit = &mut plan.config.tuning.credit;
        (credit.allowance_bytes, credit.input_pool_bytes) = (0, 1);
    };
    tell_with(adjust, |world| {
        let busy = world.sit(SAVED)?;
        let gateway = world.gateway_of(busy.player).expect("it is connected");
        world.place(SAVED, (gateway + 1) % 5)?;
        world.place(KEEPER, gateway)?;
        world.ask(busy, Deed::Nothing)?;
        (0..5).for_each(|host| world.cut_directory(host, Micros::MAX));
        world.machines[(gateway + 1) % 5].paused_until = world.now() + 2 * TIMEOUT;
        (0..100).try_for_each(|_| world.send_from(busy, Deed::Nothing))?;
        world.run_for(SECOND)?;
        let (before, seat) = (joins(world), world.try_to_sit(busy.player, KEEPER)?);
        world.run_for(TIMEOUT + SECOND)?;
        ensure!(joins(world) == before + 1, Progress, "the join has not been read");
        world.player_hangs_up(busy.player)?;
        world.run_for(2 * SECOND)?;
        let code = world.closing_code(seat);
        ensure!(code.is_none(), Undisturbed, "the unread join was closed as {code:?}");
        Ok(())
    });
}

#[test]
fn a_session_does_not_expire_while_the_repeat_of_its_join_is_behind_other_work() {
    let adjust = |plan: &mut Plan| {
        short_timeout(plan);
        plan.turn_time = Some(SECOND / 20);
    };
    tell_with(adjust, |world| {
        world.place(SAVED, 1)?;
        let (busy, player) = (world.sit_at(1, SAVED)?, world.sit(SAVED)?.player);
        world.stop_reading(player, true);
        let (before, seat) = (joins(world), world.try_to_sit(player, SAVED)?);
        world.until("the admission", |world| joins(world) > before)?;
        world.cut_connections(player)?;
        world.run_for(SECOND)?;
        (0..500).try_for_each(|_| world.send_from(busy, Deed::Nothing))?;
        world.run_for(SECOND)?;
        world.player_returns(player)?;
        world.run_for(4 * TIMEOUT)?;
        let code = world.closing_code(seat);
        ensure!(code.is_none(), Undisturbed, "the session was closed as {code:?}");
        world.ask(seat, Deed::Nothing)
    });
}
