//! What actors retain for clients that are behind, and the asks that wait meanwhile.

use std::time::Duration;

use decant_core::api::access::AccessLimits;
use decant_wire::Code;

use super::stage::{Seat, perform, plan, seeds, tell_with, tell_with_any_hosts};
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
fn actors_retain_no_more_pushes_together_than_their_node_has_room_for() {
    tell_with_any_hosts(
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
            ensure!(closed == 3, Undisturbed, "{closed} of 8 listeners were closed");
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

/// Its pool for answers has 4 MiB.
fn little_memory(plan: &mut Plan) {
    plan.config.memory_bytes = 32 << 20;
    plan.config.checkpoint_interval = Duration::from_secs(4);
}

/// Seats a player at so many actors of the node 0, from the `first` hundred on.
fn sit_at_many(world: &mut World, first: u32, count: u32) -> Result<Vec<Seat>, Violation> {
    let player = world.add_player(false);
    let actors = (first..first + count).map(|number| ROOM + 100 * number);
    actors.map(|it| world.place(it, 0).and_then(|()| subscribe(world, player, it))).collect()
}

fn asks_run(world: &World) -> usize {
    world.history().count_turns(|it| matches!(it.input, Input::Client { .. }))
}

#[test]
fn readers_who_ask_for_many_times_their_nodes_pool_at_once_all_get_it() {
    tell_with_any_hosts(little_memory, |world| {
        let seats = (0..24).map(|it| sit_at_many(world, it, 1)).collect::<Result<Vec<_>, _>>()?;
        let (seats, before) = (seats.concat(), asks_run(world));
        for seat in &seats {
            world.trickle(seat.player);
            world.stop_reading(seat.player, true);
            world.send_from(*seat, Deed::Fetch(1_000_000))?;
        }
        world.run_for(SECOND)?;
        let ran = asks_run(world) - before;
        ensure!((5..=6).contains(&ran), Progress, "{ran} answers of 1 MB are retained");
        seats.iter().for_each(|seat| world.stop_reading(seat.player, false));
        until_answered(world, &seats)
    });
}

/// All its asks come in one pass, so none of their visits knows of another's answer.
#[test]
fn an_account_that_confirms_nothing_has_only_its_quota_retained_and_holds_up_no_other() {
    tell_with(
        |plan| plan.config.checkpoint_interval = Duration::from_secs(4),
        |world| {
            let (seats, honest) = (sit_at_many(world, 0, 40)?, world.sit(ROOM)?);
            let (player, before) = (seats[0].player, asks_run(world));
            world.trickle(player);
            world.stop_reading(player, true);
            seats.iter().for_each(|it| world.say(player, it.channel, Deed::Fetch(1_000_000), true));
            world.drive(player)?;
            world.run_for(5 * SECOND)?;
            let (ran, began) = (asks_run(world) - before, world.now());
            ensure!((9..=17).contains(&ran), Progress, "{ran} answers of 1 MB are retained");
            world.ask(honest, Deed::Fetch(1_000_000))?;
            ensure!(world.now() - began < SECOND / 10, Undisturbed, "another's ask has waited");
            world.stop_reading(player, false);
            until_answered(world, &seats)
        },
    );
}

/// No gateway sees those answers. A node's actors give this player 512 KiB a second, and 1 MiB at once.
#[test]
fn an_account_that_hangs_up_behind_each_ask_is_held_to_its_rate_of_answers() {
    let adjust = |plan: &mut Plan| {
        plan.config.access.player.delivered_bytes_per_second = 256 << 10;
        plan.config.checkpoint_interval = Duration::from_secs(4);
    };
    tell_with(adjust, |world| {
        world.place(ROOM, 0)?;
        let mut seats = Vec::new();
        for host in (0..8).map(|it| 1 + it % 4) {
            let player = world.add_plain_player_as("eve".into(), host);
            seats.push(world.try_to_sit(player, ROOM)?);
            world.ask(seats[seats.len() - 1], Deed::Nothing)?;
        }
        let before = asks_run(world);
        for seat in seats {
            world.send_from(seat, Deed::Fetch(1_000_000))?;
            world.player_hangs_up(seat.player)?;
            world.run_for(SECOND / 10)?;
        }
        let ran = asks_run(world) - before;
        ensure!(ran == 2, Progress, "it had {ran} answers of 1 MB made in 0.8 s");
        Ok(())
    });
}

#[test]
fn an_account_is_held_to_its_rate_of_answers_though_later_turns_give_them() {
    let adjust = |plan: &mut Plan| {
        plan.config.access.player.delivered_bytes_per_second = 256 << 10;
        plan.config.checkpoint_interval = Duration::from_secs(4);
    };
    tell_with(adjust, |world| {
        world.place(ROOM, 0)?;
        let mut seats = Vec::new();
        for host in 1..5 {
            let player = world.add_plain_player_as("eve".into(), host);
            seats.push(world.try_to_sit(player, ROOM)?);
            world.ask(seats[seats.len() - 1], Deed::Nothing)?;
        }
        let before = asks_run(world);
        for seat in seats {
            world.send_from(seat, Deed::AnswerAfter { ms: 1, bytes: 1_000_000 })?;
            world.run_for(SECOND / 5)?;
            world.player_hangs_up(seat.player)?;
        }
        let ran = asks_run(world) - before;
        ensure!(ran == 2, Progress, "it had {ran} answers of 1 MB made in 0.8 s");
        Ok(())
    });
}

#[test]
fn a_reader_whose_messages_have_it_pushed_more_than_its_actor_retains_is_not_closed() {
    tell_with(little_memory, |world| {
        let seat = world.sit(ROOM)?;
        world.trickle(seat.player);
        world.stop_reading(seat.player, true);
        for _ in 0..30 {
            world.send_from(seat, Deed::Shout(100_000))?;
            world.run_for(SECOND / 100)?;
        }
        world.stop_reading(seat.player, false);
        world.until("the answers", |world| world.is_answered(seat))?;
        ensure!(world.closing_code(seat).is_none(), Undisturbed, "it was closed");
        Ok(())
    });
}

/// An actor may retain 2 MiB, and all 4 MiB. The honest listener is further behind than the other is in any room.
#[test]
fn an_account_that_listens_in_many_rooms_and_confirms_nothing_costs_no_other_its_retention() {
    tell_with_any_hosts(little_memory, |world| {
        let (honest, seats) = (sit_at_many(world, 0, 1)?[0], sit_at_many(world, 1, 12)?);
        for (number, listener) in (0..).zip([honest].iter().chain(&seats)) {
            let speaker = world.sit_at(0, ROOM + 100 * number)?;
            world.trickle(listener.player);
            world.stop_reading(listener.player, true);
            world.ask(speaker, broadcasts(if number == 0 { 60 } else { 20 }, 20_000))?;
            world.run_for(SECOND / 10)?;
            world.ask(speaker, Deed::Nothing)?;
        }
        [honest, seats[0]].iter().for_each(|it| world.stop_reading(it.player, false));
        world.run_for(2 * SECOND)?;
        let open = seats.iter().filter(|it| world.closing_code(**it).is_none()).count();
        ensure!(open == 5, Progress, "400 KB are retained in each of {open} rooms");
        ensure!(world.closing_code(honest).is_none(), Undisturbed, "the other was closed");
        Ok(())
    });
}

#[test]
fn accounts_whose_unread_answers_fill_a_node_are_closed_in_the_end_and_no_other() {
    let adjust = |plan: &mut Plan| {
        little_memory(plan);
        // Or their gateways would end the connections, and they would read on new ones.
        plan.config.tuning.credit.output_pool_bytes = 1 << 30;
    };
    tell_with_any_hosts(adjust, |world| {
        let (reader, mut seats) = (sit_at_many(world, 0, 1)?[0], Vec::new());
        for number in 0..5 {
            let seat = sit_at_many(world, number, 1)?[0];
            world.trickle(seat.player);
            world.stop_reading(seat.player, true);
            world.send_from(seat, Deed::Fetch(900_000))?;
            seats.push(seat);
        }
        world.run_for(SECOND)?;
        world.send_from(reader, Deed::Fetch(900_000))?;
        world.run_for(50 * SECOND)?;
        ensure!(!world.is_answered(reader), Progress, "they had no time to read");
        until_answered(world, &[reader])?;
        seats.iter().for_each(|seat| world.stop_reading(seat.player, false));
        Ok(())
    });
}

/// The node's pool has 1 MiB, and the last room alone would have half of it.
#[test]
fn accounts_that_confirm_nothing_leave_other_actors_their_retention() {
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
            (0..world.players.len()).for_each(|player| world.stop_reading(player, false));
            Ok(())
        },
    );
}

/// The node's pool has 1 MiB, and no room comes near its own limit.
#[test]
fn rooms_whose_arrears_would_fill_their_node_together_wait_and_close_no_reader() {
    tell_with_any_hosts(
        |plan| plan.config.memory_bytes = 8 << 20,
        |world| {
            let mut rooms = Vec::new();
            for actor in (0..8).map(|number| ROOM + 100 * number) {
                world.place(actor, 0)?;
                let player = world.add_plain_player_at(1);
                rooms.push((world.sit_at(0, actor)?, subscribe(world, player, actor)?));
            }
            world.put_off_mail(1, 8 * SECOND);
            for _ in 0..50 {
                rooms.iter().try_for_each(|it| world.send_from(it.0, broadcasts(1, 6_000)))?;
                world.run_for(SECOND / 10)?;
            }
            let has_all = |world: &World, listener| world.log_of(listener).heard.len() == 51;
            world.until("all broadcasts", |world| rooms.iter().all(|it| has_all(world, it.1)))
        },
    );
}

#[test]
fn no_room_waits_for_a_client_that_does_not_read_though_its_node_is_late() {
    tell_with(
        |plan| plan.config.retention_bytes = 1_000_000,
        |world| {
            world.place(ROOM, 0)?;
            let (speaker, player) = (world.sit_at(0, ROOM)?, world.add_plain_player_at(1));
            let listener = subscribe(world, player, ROOM)?;
            world.delay_packets(0, 1, SECOND / 4);
            world.trickle(player);
            world.stop_reading(player, true);
            for _ in 0..200 {
                let began = world.now();
                world.ask(speaker, broadcasts(1, 20_000))?;
                ensure!(world.now() - began < SECOND / 2, Undisturbed, "the speaker has waited");
                world.run_for(SECOND / 20)?;
            }
            world.stop_reading(player, false);
            world.until("the close", |world| world.closing_code(listener) == Some(Code::TooSlow))
        },
    );
}

/// Seats a listener at each of these nodes, in a room whose timers broadcast 200 KB a second for 30 s.
fn listen_to_timers(world: &mut World, hosts: [usize; 2]) -> Result<[Seat; 2], Violation> {
    world.place(ROOM, 0)?;
    let speaker = world.sit_at(4, ROOM)?;
    let [first, second] = hosts.map(|host| world.add_plain_player_at(host));
    let listeners = [subscribe(world, first, ROOM)?, subscribe(world, second, ROOM)?];
    for ms in (2000..32_000).step_by(100) {
        let timer = Occasion::Timer { ms, repeats: false };
        world.send_from(speaker, Deed::Later(timer, Deed::Shout(20_000).into()))?;
    }
    world.run_for(SECOND).map(|()| listeners)
}

fn until_all_timers_are_heard(world: &mut World, listener: Seat) -> Verdict {
    let heard = |world: &World| world.log_of(listener).heard.len() - 1;
    world.until("the end", |it| heard(it) == 300 || it.closing_code(listener).is_some())?;
    let code = world.closing_code(listener);
    ensure!(code.is_none(), Undisturbed, "it was closed as {code:?} after {}", heard(world));
    Ok(())
}

fn one_second_of_timers(plan: &mut Plan) {
    plan.config.retention_bytes = 256 << 10;
    plan.config.checkpoint_interval = Duration::from_secs(4);
}

#[test]
fn a_room_that_moves_while_it_waits_for_a_late_node_closes_no_reader() {
    tell_with(one_second_of_timers, |world| {
        let [late, healthy] = listen_to_timers(world, [1, 2])?;
        world.put_off_mail(1, 22 * SECOND);
        world.run_for(20 * SECOND)?;
        world.place(ROOM, 3)?;
        [healthy, late].into_iter().try_for_each(|it| until_all_timers_are_heard(world, it))
    });
}

/// Nobody is declared dead without the directory.
#[test]
fn a_room_goes_on_in_an_outage_of_the_directory_without_a_listeners_frozen_node() {
    tell_with(one_second_of_timers, |world| {
        let [_, healthy] = listen_to_timers(world, [1, 2])?;
        (0..5).for_each(|host| world.cut_directory(host, world.now() + 40 * SECOND));
        world.run_for(SECOND)?;
        world.machines[1].paused_until = world.now() + 35 * SECOND;
        world.run_for(10 * SECOND)?;
        let heard = world.log_of(healthy).heard.len();
        ensure!(heard > 90, Progress, "it has {heard} of 100 broadcasts");
        world.run_for(10 * SECOND)?;
        until_all_timers_are_heard(world, healthy)
    });
}

#[test]
fn a_room_does_not_wait_for_good_for_a_living_node_that_takes_no_mail() {
    tell_with(one_second_of_timers, |world| {
        let [_, healthy] = listen_to_timers(world, [1, 2])?;
        world.put_off_mail(1, 55 * SECOND);
        world.run_for(25 * SECOND)?;
        until_all_timers_are_heard(world, healthy)
    });
}
