//! Large deliveries to slow clients, and what those cost the other clients of their node.

use std::time::Duration;

use super::stage::{Seat, tell_with};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::{Heard, Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::World;

/// An actor none of whose deliveries replaces another.
const ROOM: u32 = 3;
/// Every size here is this many times smaller than on a real node.
const SCALE: usize = 64;
const LARGE: usize = 4_000_000 / SCALE;
const MEDIUM: usize = 1_000_000 / SCALE;
/// This many large downloads fill the pool of downloads and then that of output.
const FULL: usize = 16 + 3;

/// A client that doesn't read stands for one that keeps the least rate, so it isn't closed.
fn scaled_down(plan: &mut Plan) {
    let credit = &mut plan.config.tuning.credit;
    credit.allowance_bytes /= SCALE;
    credit.output_pool_bytes /= SCALE;
    credit.unwritten_bytes = (credit.unwritten_bytes.0 / SCALE, credit.unwritten_bytes.1 / SCALE);
    credit.free_resend_bytes /= SCALE as u32;
    credit.paid_resend_bytes /= SCALE as u32;
    credit.longest_stall = Duration::from_secs(120);
}

/// Has one connection of each subject begin two large downloads, and stop reading.
fn begin_downloads(
    world: &mut World,
    subjects: &[impl AsRef<str>],
) -> Result<Vec<Seat>, Violation> {
    world.place(ROOM, 0)?;
    let mut seats = Vec::new();
    for subject in subjects {
        let player = world.add_plain_player_as(subject.as_ref().into(), 1);
        let seat = world.try_to_sit(player, ROOM)?;
        world.ask(seat, Deed::Nothing)?;
        world.stop_reading(player, true);
        (0..2).for_each(|_| world.say(player, seat.channel, Deed::Shout(LARGE), false));
        world.drive(player)?;
        world.run_for(SECOND / 2)?;
        seats.push(seat);
    }
    Ok(seats)
}

fn players(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("slow-{number}")).collect()
}

fn fetch(world: &mut World, bytes: usize) -> Result<Seat, Violation> {
    let seat = world.sit_at(1, ROOM)?;
    world.send_from(seat, Deed::Shout(bytes))?;
    world.run_for(SECOND / 2).map(|()| seat)
}

fn count_pushes(world: &World, seat: Seat) -> usize {
    world.log_of(seat).heard.iter().filter(|it| matches!(it, Heard::Push(_))).count()
}

/// The other player must have its push by now, and the slow ones must get theirs in the end.
fn finish(world: &mut World, other: Seat, slow: &[Seat]) -> Verdict {
    ensure!(count_pushes(world, other) == 1, Progress, "a player waits for others' downloads");
    slow.iter().for_each(|seat| world.stop_reading(seat.player, false));
    world.until("the downloads", |world| slow.iter().all(|it| count_pushes(world, *it) == 2))
}

#[test]
fn slow_downloads_that_fill_the_pool_hold_up_no_smaller_delivery() {
    tell_with(scaled_down, |world| {
        let slow = begin_downloads(world, &players(FULL))?;
        let other = fetch(world, MEDIUM)?;
        finish(world, other, &slow)
    });
}

#[test]
fn one_players_slow_downloads_hold_up_nobody_else() {
    tell_with(scaled_down, |world| {
        let slow = begin_downloads(world, &["a"; 16])?;
        let other = fetch(world, LARGE)?;
        finish(world, other, &slow)
    });
}

#[test]
fn the_room_that_a_download_frees_goes_to_a_player_who_has_waited() {
    tell_with(scaled_down, |world| {
        let slow = begin_downloads(world, &players(FULL))?;
        let other = fetch(world, LARGE)?;
        let last = slow[FULL - 1].player;
        [false, true].into_iter().for_each(|stops| world.stop_reading(last, stops));
        world.run_for(SECOND / 2)?;
        finish(world, other, &slow)
    });
}

#[test]
fn smaller_deliveries_that_pass_a_large_one_do_not_take_its_turn() {
    tell_with(scaled_down, |world| {
        let slow = begin_downloads(world, &players(FULL))?;
        let other = fetch(world, LARGE)?;
        let mut passing = Vec::new();
        for _ in 0..6 {
            let seat = world.sit_at(1, ROOM)?;
            world.stop_reading(seat.player, true);
            world.send_from(seat, Deed::Shout(MEDIUM / 5))?;
            passing.push(seat);
        }
        let last = slow[FULL - 1].player;
        [false, true].into_iter().for_each(|stops| world.stop_reading(last, stops));
        world.run_for(SECOND / 2)?;
        passing.iter().for_each(|seat| world.stop_reading(seat.player, false));
        finish(world, other, &slow)
    });
}

/// Three of the views fill the pool, so it is empty until the last has gone.
#[test]
fn large_mirrors_get_their_room_as_soon_as_it_is_free() {
    const MIRRORS: u64 = 40;
    tell_with(scaled_down, |world| {
        world.place(ROOM, 0)?;
        let seats = (0..MIRRORS).map(|_| world.sit_at(1, ROOM)).collect::<Result<Vec<_>, _>>()?;
        world.ask(seats[0], Deed::Resize(LARGE as u32))?;
        for seat in seats {
            world.watch_view(seat.player, seat.channel);
            world.drive(seat.player)?;
        }
        world.run_for(SECOND / 2)?;
        let shown = world.totals.covered.get("first views").copied().unwrap_or(0);
        ensure!(shown == MIRRORS, Views, "only {shown} of {MIRRORS} mirrors have their view");
        Ok(())
    });
}

#[test]
fn a_large_delivery_waits_for_no_slow_downloads_of_three_other_players() {
    tell_with(scaled_down, |world| {
        let slow = begin_downloads(world, &["a", "b", "c"])?;
        let other = fetch(world, LARGE)?;
        finish(world, other, &slow)
    });
}

#[test]
fn a_large_delivery_waits_for_no_slow_downloads_while_those_can_be_set_aside() {
    tell_with(scaled_down, |world| {
        let slow = begin_downloads(world, &players(FULL - 1))?;
        let other = fetch(world, LARGE)?;
        finish(world, other, &slow)
    });
}

/// A node holds each delivery whole, and closes nobody who keeps the least rate.
#[test]
#[should_panic(expected = "a player waits for others' downloads")]
fn known_issue_a_large_delivery_waits_for_slow_downloads_that_fill_all_their_room() {
    tell_with(scaled_down, |world| {
        let slow = begin_downloads(world, &players(FULL))?;
        let other = fetch(world, LARGE)?;
        finish(world, other, &slow)
    });
}
