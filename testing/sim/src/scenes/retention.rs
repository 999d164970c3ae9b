//! What actors retain for clients that are behind, and the asks that wait meanwhile.

use std::time::Duration;

use decant_core::api::access::AccessLimits;
use decant_wire::Code;

use super::stage::{Seat, perform, plan, seeds, tell_with};
use crate::agenda::SECOND;
use crate::check::{ChannelLog, Input, Verdict, Violation, ensure};
use crate::game::{Deed, Occasion, address};
use crate::world::World;
use crate::{Plan, Trace};

/// An actor none of whose deliveries replaces another. So is each hundredth after it.
const ROOM: u32 = 3;

fn subscribe(world: &mut World, player: usize, actor: u32) -> Result<Seat, Violation> {
    let (log, channel) = (world.players.logs.len(), world.join(player, address(actor), true));
    let seat = Seat { player, channel, log };
    world.ask(seat, Deed::Nothing).map(|()| seat)
}

fn times(count: usize, deed: &Deed) -> Deed {
    match count {
        1 => deed.clone(),
        _ => Deed::Both(times(count / 2, deed).into(), times(count - count / 2, deed).into()),
    }
}

fn broadcasts(count: usize, bytes: usize) -> Deed {
    Deed::Later(Occasion::Timer { ms: 0, repeats: false }, times(count, &Deed::Shout(bytes)).into())
}

fn until_answered(world: &mut World, seats: &[Seat]) -> Verdict {
    let has_all = |log: &ChannelLog| log.heard.len() == log.sent.len();
    world.until("the answers", |world| seats.iter().all(|seat| has_all(world.log_of(*seat))))?;
    let closed = seats.iter().filter(|seat| world.closing_code(**seat).is_some()).count();
    ensure!(closed == 0, Undisturbed, "{closed} channels of players who read were closed");
    Ok(())
}

/// After 30 s without a path, TCP's back-off has it send again at 51 s.
#[test]
fn a_player_catches_up_after_51_silent_seconds_of_5000_broadcasts_each() -> Verdict {
    let mut plan = plan(seeds().start);
    (plan.config.access, plan.encode) = (AccessLimits::default(), false);
    plan.config.sleep_after = Duration::from_secs(30);
    plan.config.checkpoint_interval = Duration::from_secs(4);
    perform(&mut World::new(plan, Trace::Story), |world| {
        world.place(ROOM, 0)?;
        let (speaker, player) = (world.sit_at(0, ROOM)?, world.add_plain_player_at(1));
        let listener = subscribe(world, player, ROOM)?;
        world.stop_reading(player, true);
        for tenth in 0..700 {
            world.stop_reading(player, tenth < 510);
            world.send_from(speaker, broadcasts(500, 100))?;
            world.run_for(SECOND / 10)?;
        }
        world.run_for(SECOND)?;
        let heard = world.log_of(listener).heard.len() - 1;
        ensure!(heard == 350_000, NothingLost, "it has {heard} broadcasts");
        Ok(())
    })
}

fn little_retention(plan: &mut Plan) {
    plan.config.retention_bytes = 64 << 10;
    plan.config.checkpoint_interval = Duration::from_secs(4);
}

#[test]
fn asks_wait_for_a_player_who_does_not_read_and_all_are_answered_once_it_does() {
    for is_plain in [false, true] {
        tell_with(little_retention, |world| {
            let (player, mut seats) = (world.add_player(is_plain), Vec::new());
            for actor in [ROOM, ROOM + 100, ROOM + 200] {
                world.place(actor, 0)?;
                seats.push(subscribe(world, player, actor)?);
            }
            world.trickle(player);
            world.stop_reading(player, true);
            let mut asks = seats.iter().cycle().take(30);
            asks.try_for_each(|seat| world.send_from(*seat, Deed::Fetch(100_000)))?;
            world.run_for(10 * SECOND)?;
            world.place(ROOM, 1)?;
            world.run_for(SECOND)?;
            let ran = world.history().count_turns(|it| matches!(it.input, Input::Client { .. }));
            // A plain client's gateway confirms what it has taken.
            ensure!(ran <= 3 * (1 + 3 + usize::from(is_plain)), Progress, "{ran} asks have run");
            world.stop_reading(player, false);
            until_answered(world, &seats)
        });
    }
}

#[test]
fn asks_wait_for_a_player_who_is_away_and_do_not_keep_one_that_has_gone() {
    for is_plain in [false, true] {
        tell_with(little_retention, |world| {
            let player = world.add_player(is_plain);
            let seat = subscribe(world, player, ROOM)?;
            world.stop_reading(player, true);
            (0..10).try_for_each(|_| world.send_from(seat, Deed::Fetch(100_000)))?;
            world.run_for(SECOND / 2)?;
            world.cut_connections(player)?;
            world.run_for(3 * SECOND)?;
            let ran = world.history().count_turns(|it| matches!(it.input, Input::Client { .. }));
            let left = world.history().count_turns(|it| matches!(it.input, Input::Leave(_)));
            ensure!(
                ran <= if is_plain { 7 } else { 4 } && left == usize::from(is_plain),
                Progress,
                "{ran} asks and {left} leaves have run"
            );
            world.player_returns(player)?;
            if is_plain { Ok(()) } else { until_answered(world, &[seat]) }
        });
    }
}

#[test]
fn players_on_slow_links_who_fetch_more_from_one_actor_than_it_retains_are_not_closed() {
    tell_with(little_retention, |world| {
        let seats = (0..20).map(|_| world.sit(ROOM)).collect::<Result<Vec<_>, _>>()?;
        for seat in &seats {
            world.trickle(seat.player);
            world.stop_reading(seat.player, true);
            world.send_from(*seat, Deed::Fetch(40 << 10))?;
        }
        world.run_for(10 * SECOND)?;
        seats.iter().for_each(|seat| world.stop_reading(seat.player, false));
        until_answered(world, &seats)
    });
}

#[test]
fn a_client_is_not_closed_for_what_its_node_is_slow_to_deliver_and_no_actor_waits() {
    tell_with(
        |plan| plan.config.checkpoint_interval = Duration::from_secs(4),
        |world| {
            world.place(ROOM, 0)?;
            let (speaker, player) = (world.sit_at(0, ROOM)?, world.add_plain_player_at(1));
            let listener = subscribe(world, player, ROOM)?;
            world.delay_packets(0, 1, SECOND);
            let began = world.now();
            (0..10).try_for_each(|_| world.ask(speaker, broadcasts(10, 20_000)))?;
            ensure!(world.now() - began < SECOND / 2, Undisturbed, "the speaker has waited");
            world.place(ROOM, 2)?;
            world.until("all broadcasts", |world| world.log_of(listener).heard.len() == 101)
        },
    );
}

/// The node's pool has 1 MiB, and each room alone is within its half of that.
#[test]
fn the_more_actors_of_a_node_retain_much_the_less_each_may() {
    tell_with(
        |plan| plan.config.memory_bytes = 8 << 20,
        |world| {
            let mut rooms = Vec::new();
            for actor in (0..8).map(|number| ROOM + 100 * number) {
                world.place(actor, 0)?;
                let player = world.add_player(false);
                rooms.push((world.sit_at(0, actor)?, subscribe(world, player, actor)?));
            }
            for (speaker, listener) in &rooms {
                world.trickle(listener.player);
                world.stop_reading(listener.player, true);
                world.ask(*speaker, broadcasts(10, 20_000))?;
                world.run_for(SECOND / 10)?;
            }
            rooms.iter().for_each(|(_, listener)| world.stop_reading(listener.player, false));
            world.run_for(2 * SECOND)?;
            let is_closed = |seat: Seat| world.closing_code(seat) == Some(Code::TooSlow);
            let closed = rooms.iter().filter(|(_, listener)| is_closed(*listener)).count();
            ensure!(closed == 4, Undisturbed, "{closed} of 8 listeners were closed");
            rooms.iter().try_for_each(|(speaker, _)| world.ask(*speaker, Deed::Fetch(50_000)))
        },
    );
}

/// The node's pool has 16 MiB. Each of the others stays below the reader's one answer.
#[test]
fn accounts_that_confirm_nothing_cost_a_reader_of_another_actor_no_answer() {
    let adjust = |plan: &mut Plan| {
        plan.config.memory_bytes = 128 << 20;
        plan.config.checkpoint_interval = Duration::from_secs(4);
    };
    tell_with(adjust, |world| {
        world.place(ROOM, 0)?;
        let reader = world.sit(ROOM)?;
        world.ask(reader, Deed::Fetch(1_000_000))?;
        for actor in (1..=20).map(|number| ROOM + 100 * number) {
            world.place(actor, 0)?;
            let seat = world.sit(actor)?;
            world.trickle(seat.player);
            world.stop_reading(seat.player, true);
            world.send_from(seat, Deed::Fetch(800_000))?;
            world.run_for(SECOND / 20)?;
        }
        world.send_from(reader, Deed::Fetch(1_000_000))?;
        until_answered(world, &[reader])?;
        (0..world.players.len()).for_each(|player| world.stop_reading(player, false));
        Ok(())
    });
}

#[test]
fn readers_who_each_ask_one_actor_for_a_large_answer_at_once_all_get_it() {
    let adjust = |plan: &mut Plan| {
        plan.config.memory_bytes = 128 << 20;
        plan.config.checkpoint_interval = Duration::from_secs(4);
    };
    tell_with(adjust, |world| {
        let seats = (0..12).map(|_| world.sit(ROOM)).collect::<Result<Vec<_>, _>>()?;
        seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Fetch(1_000_000)))?;
        until_answered(world, &seats)
    });
}

#[test]
fn asks_that_wait_for_players_who_do_not_read_hold_up_no_other_actors_mail() {
    let adjust = |plan: &mut Plan| {
        plan.config.checkpoint_interval = Duration::from_secs(4);
        // It stands for a client that reads its credit, and confirms no answer.
        plan.config.tuning.credit.input_window_bytes.0 = 2 << 20;
    };
    let bulk = |bytes| Deed::Bulk(vec![0; bytes].into());
    tell_with(adjust, |world| {
        world.place(ROOM, 0)?;
        let honest = world.sit(ROOM)?;
        world.ask(honest, bulk(20_000))?;
        let mut seats = Vec::new();
        for actor in (1..=42).map(|number| ROOM + 100 * number) {
            world.place(actor, 0)?;
            let seat = world.sit(actor)?;
            world.trickle(seat.player);
            world.stop_reading(seat.player, true);
            world.send_from(seat, Deed::Fetch(300_000))?;
            world.send_from(seat, bulk(900_000))?;
            world.run_for(SECOND / 5)?;
            seats.push(seat);
        }
        world.send_from(honest, bulk(20_000))?;
        world.run_for(30 * SECOND)?;
        ensure!(world.is_answered(honest), Progress, "an ask of 20 KB has waited for 30 s");
        seats.iter().for_each(|seat| world.stop_reading(seat.player, false));
        until_answered(world, &seats)
    });
}

/// The node's pool has 1 MiB, and the last room alone would have half of it.
#[test]
#[should_panic(expected = "was closed")]
fn known_issue_accounts_that_confirm_nothing_leave_other_actors_their_retention() {
    tell_with(
        |plan| plan.config.memory_bytes = 8 << 20,
        |world| {
            let mut last = None;
            for actor in (0..5).map(|number| ROOM + 100 * number) {
                world.place(actor, 0)?;
                let (speaker, player) = (world.sit_at(0, actor)?, world.add_player(false));
                last = Some(subscribe(world, player, actor)?);
                world.trickle(player);
                world.stop_reading(player, true);
                world.ask(speaker, broadcasts(10, 20_000))?;
                world.run_for(SECOND / 10)?;
            }
            let honest = last.expect("there are five");
            world.stop_reading(honest.player, false);
            world.run_for(2 * SECOND)?;
            ensure!(world.closing_code(honest).is_none(), Undisturbed, "it was closed");
            Ok(())
        },
    );
}
