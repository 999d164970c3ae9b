//! What a client is told, and when its node gives it up.

use std::time::Duration;

use decant_core::api::config::Config;
use decant_core::api::operator::Command;
use decant_core::driver::Event;
use decant_wire::Code;

use super::stage::{KEEPER, SAVED, Seat, tell, tell_with};
use crate::Plan;
use crate::agenda::{Micros, SECOND};
use crate::check::{Input, Verdict, Violation, check_backlogs, ensure};
use crate::game::{Deed, Occasion, address};
use crate::world::{World, name};

/// An actor none of whose deliveries replaces another.
const ROOM: u32 = 3;

/// A connection has credit for one delivery at a time. Its client can send much without reading.
pub(super) fn little_credit(plan: &mut Plan) {
    let credit = &mut plan.config.tuning.credit;
    (credit.allowance_bytes, credit.unwritten_bytes.0, credit.free_resend_bytes) = (0, 1, 0);
    (credit.input_window_bytes.0, credit.unconfirmed_bytes) = (1 << 20, 1 << 20);
}

#[test]
fn neither_an_acknowledgement_nor_a_leave_overtakes_the_failure_of_a_tell() {
    for is_plain in [false, true] {
        tell_with(little_credit, |world| {
            let seat = if is_plain { world.sit_at(0, SAVED)? } else { world.sit(SAVED)? };
            world.stop_reading(seat.player, true);
            world.send_from(seat, Deed::Nothing)?;
            world.say(seat.player, seat.channel, Deed::Panic, false);
            world.stand_up(seat)?;
            world.run_for(SECOND / 2)?;
            world.stop_reading(seat.player, false);

            world.until("the acknowledgement", |world| world.is_answered(seat))?;
            let log = world.log_of(seat);
            ensure!(log.failed.len() == 1, NothingLost, "{log} takes its tell for a success");
            world.until("the close", |world| world.closing_code(seat) == Some(Code::Left))
        });
    }
}

#[test]
fn a_client_that_is_closed_as_too_slow_first_hears_that_its_tell_has_failed() {
    let adjust = |plan: &mut Plan| {
        little_credit(plan);
        plan.retain_only(2 << 10);
    };
    tell_with(adjust, |world| {
        let seat = world.sit(SAVED)?;
        world.stop_reading(seat.player, true);
        world.send_from(seat, Deed::Nothing)?;
        world.say(seat.player, seat.channel, Deed::Panic, false);
        (0..40).try_for_each(|_| world.send_from(seat, Deed::Push))?;
        world.run_for(SECOND / 2)?;
        world.stop_reading(seat.player, false);

        world.until("the close", |world| world.closing_code(seat) == Some(Code::TooSlow))?;
        let log = world.log_of(seat);
        ensure!(log.failed.len() == 1, NothingLost, "{log} takes its tell for a success");
        Ok(())
    });
}

#[test]
fn a_client_that_is_closed_with_more_failures_than_are_kept_takes_none_for_a_success() {
    tell_with(little_room_for_a_session, leave_many_failures_unread);
}

#[test]
fn a_client_that_its_full_actor_closes_takes_no_dropped_failure_for_a_success() {
    tell_with(little_room_for_an_actor, leave_many_failures_unread);
}

/// The judge is told of limits that the client never reached.
#[test]
fn the_judge_takes_no_close_on_trust_for_having_dropped_failures() {
    for adjust in [little_room_for_a_session, little_room_for_an_actor] {
        tell_with(adjust, |world| {
            leave_many_failures_unread(world)?;
            let lax = check_backlogs(&world.history(), &world.players.logs, &Config::default());
            ensure!(lax.is_err(), Undisturbed, "the judge has not looked at the backlog");
            Ok(())
        });
    }
}

fn little_room_for_a_session(plan: &mut Plan) {
    little_credit(plan);
    plan.retain_only(8 << 10);
}

fn little_room_for_an_actor(plan: &mut Plan) {
    little_credit(plan);
    plan.config.retention_bytes = 4 << 10;
}

fn leave_many_failures_unread(world: &mut World) -> Verdict {
    // An actor's limit begins beyond what each session is allowed.
    let pushes = if world.plan.config.retention_bytes < 1 << 20 { 500 } else { 150 };
    let seat = world.sit(SAVED)?;
    world.stop_reading(seat.player, true);
    world.send_from(seat, Deed::Nothing)?;
    (0..40).for_each(|_| world.say(seat.player, seat.channel, Deed::Refuse, false));
    (0..pushes).try_for_each(|_| world.send_from(seat, Deed::Push))?;
    world.run_for(SECOND / 2)?;
    world.stop_reading(seat.player, false);

    // The judge compares its failures with its acknowledgements.
    world.until("the close", |world| world.closing_code(seat) == Some(Code::Expired))
}

#[test]
fn a_node_without_the_directory_asks_a_neighbour_whether_a_clients_node_is_gone() {
    tell(|world| {
        world.place(SAVED, 0)?;
        let mut seats = Vec::new();
        (0..20).try_for_each(|_| world.sit(SAVED).map(|seat| seats.push(seat)))?;
        world.cut_directory(2, world.now() + 20 * SECOND);
        world.run_for(3 * SECOND)?;
        world.power_off(1)?;
        seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Nothing))?;

        world.run_for(4 * SECOND)?;
        let waiting = seats.iter().filter(|seat| !world.is_answered(**seat)).count();
        ensure!(waiting == 0, Progress, "{waiting} players have yet to resume");
        Ok(())
    });
}

/// Has a speaker broadcast so many lines of about 80 bytes, without waiting.
fn broadcast(world: &mut World, speaker: Seat, lines: usize) -> Verdict {
    (0..lines).try_for_each(|_| world.send_from(speaker, Deed::Broadcast))?;
    world.until("the last line", |world| world.is_answered(speaker))
}

/// A speaker at the room's own node, and a listener at the node 1.
fn speaker_and_listener(world: &mut World) -> Result<(Seat, Seat), Violation> {
    world.place(ROOM, 0)?;
    let player = world.add_plain_player_at(1);
    let (log, channel) = (world.players.logs.len(), world.join(player, address(ROOM), true));
    let listener = Seat { player, channel, log };
    world.ask(listener, Deed::Nothing)?;
    Ok((world.sit_at(0, ROOM)?, listener))
}

fn small_backlogs(plan: &mut Plan) {
    plan.config.retention_bytes = 32 << 10;
}

#[test]
fn a_client_that_does_not_read_is_closed_though_its_node_was_slow() {
    let adjust = |plan: &mut Plan| {
        small_backlogs(plan);
        little_credit(plan);
    };
    tell_with(adjust, |world| {
        let (speaker, listener) = speaker_and_listener(world)?;
        world.delay_packets(0, 1, SECOND);
        world.stop_reading(listener.player, true);
        (0..10).try_for_each(|_| broadcast(world, speaker, 100))?;
        world.run_for(2 * SECOND)?;
        world.stop_reading(listener.player, false);
        world.until("the close", |world| world.closing_code(listener) == Some(Code::TooSlow))
    });
}

/// Over twice its actor's limit piles up.
#[test]
fn a_reader_is_not_closed_for_what_piles_up_while_its_node_stands_still() {
    for moves in [false, true] {
        tell_with(small_backlogs, |world| {
            let (speaker, listener) = speaker_and_listener(world)?;
            let gateway = world.gateway_of(listener.player).expect("it is connected");
            world.put_off_mail(gateway, 6 * SECOND);
            for _ in 0..28 {
                broadcast(world, speaker, 25)?;
                world.run_for(SECOND / 10)?;
            }
            if moves {
                world.place(ROOM, 3)?;
            }
            world.run_for(10 * SECOND)?;
            let (code, heard) = (world.closing_code(listener), world.log_of(listener).heard.len());
            ensure!(code.is_none() && heard >= 700, Undisturbed, "it got {heard}, and {code:?}");
            Ok(())
        });
    }
}

#[test]
fn a_reader_outlasts_a_node_that_is_late_by_many_times_what_its_actor_retains() {
    tell_with(small_backlogs, |world| {
        let (speaker, listener) = speaker_and_listener(world)?;
        world.put_off_mail(1, 12 * SECOND);
        for _ in 0..100 {
            broadcast(world, speaker, 25)?;
            world.run_for(SECOND / 10)?;
        }
        world.run_for(10 * SECOND)?;
        let code = world.closing_code(listener);
        ensure!(code.is_none(), Undisturbed, "it was closed as {code:?}");
        Ok(())
    });
}

/// Nobody is declared dead without the directory. Over twice its actor's limit then comes at once.
#[test]
fn a_reader_is_not_closed_for_what_has_waited_while_its_actors_node_stood_still() {
    for host in [0, 1] {
        tell_with(small_backlogs, |world| {
            world.place(ROOM, 0)?;
            let player = world.add_plain_player_at(host);
            let (log, channel) =
                (world.players.logs.len(), world.join(player, address(ROOM), true));
            let (listener, speaker) = (Seat { player, channel, log }, world.sit_at(2, ROOM)?);
            world.ask(listener, Deed::Nothing)?;
            (0..5).for_each(|host| world.cut_directory(host, 10 * SECOND));
            world.run_for(SECOND)?;
            world.machines[0].paused_until = world.now() + 2 * SECOND;
            (0..700).try_for_each(|_| world.send_from(speaker, Deed::Broadcast))?;
            world.run_for(10 * SECOND)?;
            let (code, heard) = (world.closing_code(listener), world.log_of(listener).heard.len());
            ensure!(code.is_none() && heard >= 700, Undisturbed, "it got {heard}, and {code:?}");
            Ok(())
        });
    }
}

fn slow_resends(plan: &mut Plan) {
    small_backlogs(plan);
    little_credit(plan);
    plan.config.tuning.credit.paid_resend_bytes = 256;
}

#[test]
fn a_client_that_reads_only_during_one_burst_is_closed() {
    tell_with(slow_resends, |world| {
        let (speaker, listener) = speaker_and_listener(world)?;
        world.trickle(listener.player);
        broadcast(world, speaker, 1500)?;
        world.run_for(SECOND / 50)?;
        world.stop_reading(listener.player, true);
        world.run_for(20 * SECOND)?;
        world.stop_reading(listener.player, false);
        world.run_for(5 * SECOND)?;
        ensure!(world.closing_code(listener).is_some(), Progress, "it is still open");
        Ok(())
    });
}

/// It reads only while its backlog grows.
#[test]
fn a_client_that_times_its_reading_is_closed() {
    tell_with(slow_resends, |world| {
        let (speaker, listener) = speaker_and_listener(world)?;
        world.trickle(listener.player);
        for _ in 0..20 {
            world.stop_reading(listener.player, false);
            broadcast(world, speaker, 100)?;
            world.run_for(SECOND / 50)?;
            world.stop_reading(listener.player, true);
            world.run_for(SECOND)?;
        }
        world.stop_reading(listener.player, false);
        world.until("the close", |world| world.closing_code(listener) == Some(Code::TooSlow))
    });
}

#[test]
fn what_a_client_is_not_yet_due_to_confirm_does_not_fill_its_actor() {
    let adjust = |plan: &mut Plan| plan.config.retention_bytes = 32 << 10;
    tell_with(adjust, |world| {
        let burst = (1..50).fold(Deed::Push, |all, _| Deed::Both(all.into(), Deed::Push.into()));
        let mut seats = Vec::new();
        for _ in 0..20 {
            seats.push(world.sit(ROOM)?);
            world.ask(seats[seats.len() - 1], burst.clone())?;
        }
        world.run_for(SECOND)?;
        let closed = seats.iter().filter(|seat| world.closing_code(**seat).is_some()).count();
        ensure!(closed == 0, Undisturbed, "{closed} players who read everything were closed");
        Ok(())
    });
}

/// A node's links stay full, and let its rooms go on for one pass now and then. A pass has time for only
/// two of them, and a small actor that never waits uses the workers in between.
#[test]
fn rooms_behind_a_full_link_take_turns() {
    let adjust = |plan: &mut Plan| {
        (plan.actors, plan.config.workers, plan.turn_time) = (9, 1, Some(SECOND / 1000));
    };
    tell_with(adjust, |world| {
        let (owner, gateway) = (0, 1);
        (0..9).try_for_each(|actor| world.place(actor, owner))?;
        let small = world.sit_at(owner, 0)?;
        let rooms =
            (1..9).map(|room| world.sit_at(gateway, room)).collect::<Result<Vec<_>, _>>()?;
        let burst = (1..20).fold(Deed::Push, |all, _| Deed::Both(all.into(), Deed::Push.into()));
        let full = Vec::from_iter(world.node_on(gateway));
        world.post(owner, Event::SlowLinks(full.clone()));
        rooms.iter().try_for_each(|room| world.ask(*room, burst.clone()))?;
        for _ in 0..20 {
            for room in &rooms {
                if world.is_answered(*room) {
                    world.send_from(*room, burst.clone())?;
                }
            }
            (0..100).try_for_each(|_| world.ask(small, Deed::Nothing))?;
            world.post(owner, Event::SlowLinks(Vec::new()));
            world.run_for(SECOND / 5000)?;
            world.post(owner, Event::SlowLinks(full.clone()));
        }
        let turns = Vec::from_iter(rooms.iter().map(|room| world.log_of(*room).acknowledged - 2));
        world.post(owner, Event::SlowLinks(Vec::new()));
        ensure!(turns.iter().all(|it| *it >= 2), Progress, "the rooms have run {turns:?} turns");
        Ok(())
    });
}

#[test]
fn a_client_that_does_not_read_holds_up_no_full_actor() {
    let adjust = |plan: &mut Plan| {
        small_backlogs(plan);
        little_credit(plan);
    };
    tell_with(adjust, |world| {
        let (speaker, listener) = speaker_and_listener(world)?;
        world.stop_reading(listener.player, true);
        let began = world.now();
        (0..10).try_for_each(|_| broadcast(world, speaker, 100))?;
        let took = world.now() - began;
        ensure!(took < SECOND, Undisturbed, "the speaker waited for {took} µs");
        world.stop_reading(listener.player, false);
        world.until("the close", |world| world.closing_code(listener) == Some(Code::TooSlow))
    });
}

/// Three times a new client has the room make over half of all that it may keep, and then hardly reads.
fn fill_a_room_in_one_burst(reads_during_burst: bool) {
    let adjust = |plan: &mut Plan| {
        little_credit(plan);
        plan.config.tuning.credit.paid_resend_bytes = 256;
        plan.config.retention_bytes = 512 << 10;
        // Sweeps are as rare as on a real node.
        plan.config.sleep_after = Duration::from_secs(5);
    };
    tell_with(adjust, |world| {
        world.place(ROOM, 0)?;
        let bystander = world.sit_at(0, ROOM)?;
        for host in 1..4 {
            let hostile = world.sit_at(host, ROOM)?;
            world.trickle(hostile.player);
            world.stop_reading(hostile.player, !reads_during_burst);
            (0..400).try_for_each(|_| world.send_from(hostile, Deed::Shout(1000)))?;
            world.run_for(SECOND / 50)?;
            world.stop_reading(hostile.player, true);

            let began = world.now();
            world.ask(bystander, Deed::Nothing)?;
            let took = world.now() - began;
            ensure!(took < SECOND, Undisturbed, "a bystander waited for {took} µs");
            world.stop_reading(hostile.player, false);
            world.run_for(3 * SECOND)?;
        }
        Ok(())
    });
}

#[test]
fn a_client_that_hardly_reads_holds_up_no_room() {
    fill_a_room_in_one_burst(false);
}

#[test]
fn a_client_that_reads_only_during_one_burst_holds_up_no_room() {
    fill_a_room_in_one_burst(true);
}

/// Without the directory, nobody declares that node dead.
#[test]
fn a_node_that_delivers_nothing_holds_up_no_full_actor() {
    tell_with(small_backlogs, |world| {
        let (speaker, _) = speaker_and_listener(world)?;
        (0..5).for_each(|host| world.cut_directory(host, world.now() + 60 * SECOND));
        world.power_off(1)?;
        let began = world.now();
        (0..10).try_for_each(|_| broadcast(world, speaker, 100))?;
        let took = world.now() - began;
        ensure!(took < 5 * SECOND, Undisturbed, "the speaker waited for {took} µs");
        Ok(())
    });
}

/// So many broadcasts in one turn.
fn burst_of(lines: usize) -> Deed {
    match lines {
        1 => Deed::Broadcast,
        _ => Deed::Both(burst_of(lines / 2).into(), burst_of(lines - lines / 2).into()),
    }
}

#[test]
fn closing_a_slow_client_delays_no_other() {
    let adjust = |plan: &mut Plan| {
        small_backlogs(plan);
        little_credit(plan);
    };
    tell_with(adjust, |world| {
        let (speaker, listener) = speaker_and_listener(world)?;
        world.stop_reading(listener.player, true);
        world.ask(speaker, Deed::Nothing)?;
        let began = world.now();
        world.send_from(speaker, burst_of(300))?;
        (0..5).try_for_each(|_| world.send_from(speaker, Deed::Refuse))?;
        world.until("the answers", |world| world.is_answered(speaker))?;
        let took = world.now() - began;
        ensure!(took < SECOND / 20, Undisturbed, "the speaker waited for {took} µs");
        world.stop_reading(listener.player, false);
        world.until("the close", |world| world.closing_code(listener) == Some(Code::TooSlow))
    });
}

/// A listener whose message waits for a fenced actor, so that there is no room for the `more` that follow.
fn paused_listener(world: &mut World, more: usize) -> Result<(Seat, Seat), Violation> {
    world.place(ROOM, 0)?;
    world.place(SAVED, 1)?;
    let (speaker, elsewhere) = (world.sit_at(0, ROOM)?, world.sit(SAVED)?);
    let player = elsewhere.player;
    let (log, channel) = (world.players.logs.len(), world.join(player, address(ROOM), true));
    let listener = Seat { player, channel, log };
    world.ask(listener, Deed::Nothing)?;
    world.order(1, Command::Move { actor: address(SAVED), to: name(2), hold_ms: 900 });
    world.run_for(SECOND / 10)?;
    world.send_from(elsewhere, Deed::Nothing)?;
    world.run_for(SECOND / 50)?;
    ensure!(!world.is_answered(elsewhere), Progress, "its message has not had to wait");
    (0..more).try_for_each(|_| world.send_from(elsewhere, Deed::Nothing))?;
    Ok((speaker, listener))
}

fn no_room_for_input(plan: &mut Plan) {
    let credit = &mut plan.config.tuning.credit;
    (credit.allowance_bytes, credit.input_pool_bytes) = (0, 1);
}

fn fill_an_actor_for_a_paused_listener(input_pool_bytes: usize, more: usize) {
    let adjust = |plan: &mut Plan| {
        small_backlogs(plan);
        no_room_for_input(plan);
        plan.config.tuning.credit.input_pool_bytes = input_pool_bytes;
    };
    tell_with(adjust, |world| {
        let (speaker, listener) = paused_listener(world, more)?;
        (0..20).try_for_each(|_| world.ask(speaker, burst_of(50)))?;
        world.run_for(2 * SECOND)?;
        let log = world.log_of(listener);
        ensure!(!log.was_too_slow, Undisturbed, "{log} was closed as too slow");
        Ok(())
    });
}

#[test]
fn confirmations_are_read_though_a_node_has_no_room_for_messages() {
    fill_an_actor_for_a_paused_listener(1, 0);
}

/// The first message empties the pool, and leaves most of the reserve.
#[test]
fn confirmations_are_reached_behind_messages_that_the_pool_of_input_has_no_room_for() {
    fill_an_actor_for_a_paused_listener(600, 3);
}

#[test]
fn confirmations_are_read_though_a_client_has_more_messages_than_its_window_holds() {
    fill_an_actor_for_a_paused_listener(1, 100);
}

#[test]
fn a_client_is_not_closed_for_confirmations_that_its_node_leaves_unread() {
    let adjust = |plan: &mut Plan| {
        plan.retain_only(32 << 10);
        no_room_for_input(plan);
    };
    tell_with(adjust, |world| {
        let (speaker, listener) = paused_listener(world, 1)?;
        (0..20).try_for_each(|_| world.ask(speaker, burst_of(50)))?;
        world.run_for(2 * SECOND)?;
        require_all_lines(world, listener)
    });
}

#[test]
fn a_client_is_not_closed_for_what_its_node_is_slow_to_deliver() {
    tell_with(
        |plan| plan.allow_a_player(16 << 10),
        |world| {
            let (speaker, listener) = speaker_and_listener(world)?;
            world.delay_packets(0, 1, SECOND);
            (0..10).try_for_each(|_| broadcast(world, speaker, 100))?;
            world.run_for(2 * SECOND)?;
            require_all_lines(world, listener)
        },
    );
}

fn require_all_lines(world: &World, listener: Seat) -> Verdict {
    let log = world.log_of(listener);
    ensure!(log.closed.is_none(), Undisturbed, "{log} was closed as {:?}", log.closed);
    ensure!(log.heard.len() == 1001, NothingLost, "{log} has {} lines", log.heard.len());
    Ok(())
}

#[test]
fn a_player_has_time_to_read_more_answers_of_several_actors_than_are_kept_for_it() {
    let adjust = |plan: &mut Plan| {
        plan.config.retention_bytes = 8 << 10;
        plan.allow_a_player(0);
    };
    tell_with(adjust, |world| {
        let (player, mut seats) = (world.add_player(false), Vec::new());
        for actor in [ROOM, ROOM + 100, ROOM + 200] {
            world.place(actor, 0)?;
            seats.push(world.try_to_sit(player, actor)?);
            world.ask(seats[seats.len() - 1], Deed::Nothing)?;
        }
        world.trickle(player);
        world.stop_reading(player, true);
        for seat in seats.iter().cycle().take(60) {
            (0..10).try_for_each(|_| world.send_from(*seat, Deed::Nothing))?;
            world.run_for(SECOND / 100)?;
        }
        world.run_for(SECOND)?;
        world.stop_reading(player, false);
        world.until("the answers", |world| seats.iter().all(|seat| world.is_answered(*seat)))
    });
}

/// Its confirmations come behind the asks that its rate keeps waiting.
fn ask_for_much_at_once(reads: bool) {
    let adjust = |plan: &mut Plan| {
        // A second's answers are a third of the limit, as with answers of 3 KB at the defaults.
        plan.retain_only(96 << 10);
        plan.config.access.player.messages_per_second = 50;
        plan.config.tuning.credit.input_window_bytes.0 = 1 << 20;
        // Its messages don't wait for it to read.
        plan.config.tuning.credit.unconfirmed_bytes = 1 << 20;
    };
    tell_with(adjust, |world| {
        let seat = world.sit(ROOM)?;
        world.stop_reading(seat.player, !reads);
        (0..300).try_for_each(|_| world.send_from(seat, Deed::Shout(500)))?;
        world.run_for(6 * SECOND)?;
        world.stop_reading(seat.player, false);
        if !reads {
            return world
                .until("the close", |world| world.closing_code(seat) == Some(Code::TooSlow));
        }
        let log = world.log_of(seat);
        ensure!(log.closed.is_none(), Undisturbed, "{log} was closed as {:?}", log.closed);
        world.until("the answers", |world| world.is_answered(seat))
    });
}

#[test]
fn a_client_that_reads_is_not_closed_for_asking_faster_than_its_rate() {
    ask_for_much_at_once(true);
}

#[test]
fn a_client_that_does_not_read_is_closed_though_it_asks_faster_than_its_rate() {
    ask_for_much_at_once(false);
}

/// For five seconds a listener asks for this so many times, as fast as it is answered. Its rates of bytes, in and out,
/// must bound what the room's node logs for it.
fn require_rates_to_bound_the_log(deed: Deed, asks: usize, has_company: bool) {
    const RATE: u64 = 50_000;
    let adjust = |plan: &mut Plan| {
        let player = &mut plan.config.access.player;
        (player.bytes_per_second, player.delivered_bytes_per_second) = (RATE, RATE);
        // A checkpoint would log again what waits for the listener.
        plan.config.checkpoint_interval = Duration::from_secs(60);
    };
    tell_with(adjust, |world| {
        world.place(ROOM, 0)?;
        let player = world.add_plain_player_at(0);
        let (log, channel) = (world.players.logs.len(), world.join(player, address(ROOM), true));
        let seat = Seat { player, channel, log };
        world.ask(seat, Deed::Nothing)?;
        if has_company {
            world.sit(ROOM)?;
        }
        let (before, until) = (world.status(0)?.counters.logged_bytes, world.now() + 5 * SECOND);
        while world.now() < until {
            if world.is_answered(seat) && world.log_of(seat).sent.len() <= asks {
                world.send_from(seat, deed.clone())?;
            }
            world.run_for(SECOND / 100)?;
        }
        let logged = world.status(0)?.counters.logged_bytes - before;
        // Each rate also allows a burst of two seconds.
        let most = 2 * RATE * (5 + 2);
        ensure!(logged <= most, Progress, "its rates allow {most} bytes, and {logged} were logged");
        if matches!(deed, Deed::Later(..)) {
            // At that rate the rest takes so long, and then the judge demands every firing.
            world.run_for(90 * 20_000 / RATE * SECOND)?;
        }
        Ok(())
    });
}

#[test]
fn what_a_players_messages_push_is_logged_no_faster_than_its_rates_allow() {
    require_rates_to_bound_the_log(Deed::Shout(20_000), 90, false);
}

/// Thirty timers of a few bytes each fire three times.
#[test]
fn what_a_players_timers_broadcast_is_logged_no_faster_than_its_rates_allow() {
    let clock = Occasion::Timer { ms: 1000, repeats: true };
    require_rates_to_bound_the_log(Deed::Later(clock, Deed::Shout(20_000).into()), 30, false);
}

#[test]
fn two_accounts_timers_are_logged_no_faster_than_their_rates_allow() {
    let clock = Occasion::Timer { ms: 1000, repeats: true };
    require_rates_to_bound_the_log(Deed::Later(clock, Deed::Shout(20_000).into()), 30, true);
}

#[test]
fn a_players_loud_timers_hold_up_none_once_another_player_has_joined() {
    let adjust = |plan: &mut Plan| plan.config.access.player.delivered_bytes_per_second = 50_000;
    tell_with(adjust, |world| {
        let eve = world.sit(ROOM)?;
        let soon = Occasion::Timer { ms: 10, repeats: false };
        // An answer can take longer than this timer, so the loud one doesn't wait for it.
        world.send_from(eve, Deed::Timer { ms: 500, repeats: false })?;
        world.ask(eve, Deed::Later(soon, Deed::Shout(500_000).into()))?;
        for (is_alone, due) in [(true, 1), (false, 2)] {
            if !is_alone {
                world.sit(ROOM)?;
            }
            world.run_for(SECOND)?;
            let fired = world.history().count_turns(|it| super::inputs::is_timer(&it.input));
            ensure!(fired == due, Timers, "{fired} timers have fired, and not {due}");
        }
        Ok(())
    });
}

/// Its new node delivers it all again, and a library confirms no repeat.
#[test]
fn a_client_that_is_idle_after_a_slow_handover_is_not_closed_for_what_it_has_confirmed() {
    read_during_a_slow_handover(|plan| plan.retain_only(16 << 10), 150, 15 * SECOND);
}

/// Until its new node has resumed the channel, a library confirms nothing over its old connection.
#[test]
fn a_client_whose_handover_is_slow_is_not_closed_for_what_it_has_read_meanwhile() {
    read_during_a_slow_handover(|plan| plan.allow_a_player(0), 300, SECOND);
}

fn read_during_a_slow_handover(limit: fn(&mut Plan), pushes: usize, then_idle_for: Micros) {
    let adjust = |plan: &mut Plan| {
        limit(plan);
        plan.config.failure_timeout = Duration::from_secs(10);
    };
    tell_with(adjust, |world| {
        let seat = world.sit(ROOM)?;
        let old = world.last_dialled().expect("it has dialled");
        let owner = (old + 1) % 5;
        world.place(ROOM, owner)?;
        world.order_drain(old, Command::Drain);
        world.until("the new connection", |world| world.last_dialled() != Some(old))?;
        world.delay_packets(world.last_dialled().expect("it has dialled"), owner, 2 * SECOND);
        for _ in 0..pushes {
            world.send_from(seat, Deed::Push)?;
            world.run_for(SECOND / 200)?;
            let code = world.closing_code(seat);
            ensure!(code.is_none(), Undisturbed, "it was closed as {code:?}");
        }
        world.run_for(then_idle_for)?;
        let code = world.closing_code(seat);
        ensure!(code.is_none(), Undisturbed, "it was closed afterwards as {code:?}");
        world.ask(seat, Deed::Nothing)
    });
}

/// A player has a seat at a room on the node 1, and its connection is on another. It goes during `trouble`,
/// and `actors` must soon know.
fn drop_out(actors: usize, trouble: fn(&mut World, Seat) -> Verdict) {
    for is_plain in [false, true] {
        let adjust = |plan: &mut Plan| {
            // Sweeps are as rare as on a real node.
            plan.config.sleep_after = Duration::from_secs(60);
            plan.config.session_timeout = Duration::from_secs(120);
        };
        tell_with(adjust, |world| {
            world.place(ROOM, 1)?;
            world.place(SAVED, 1)?;
            let seat = loop {
                let player = world.add_player(is_plain);
                let seat = world.try_to_sit(player, ROOM)?;
                world.ask(seat, Deed::Nothing)?;
                if world.gateway_of(player) != Some(1) {
                    break seat;
                }
                world.stand_up(seat)?;
                world.until("the close", |world| world.closing_code(seat).is_some())?;
            };
            let ends = |world: &World| {
                let is_end = |it: &Input| matches!(it, Input::Away(_) | Input::Leave(_));
                world.history().count_turns(|turn| is_end(&turn.input))
            };
            let before = ends(world);
            trouble(world, seat)?;
            world.cut_connections(seat.player)?;
            world.run_for(4 * SECOND)?;
            let heard = ends(world) - before;
            ensure!(heard == actors, Progress, "{heard} of {actors} actors know that it has gone");
            world.player_returns(seat.player)
        });
    }
}

#[test]
fn an_actor_soon_hears_of_a_client_that_has_gone_before_its_join_was_answered() {
    drop_out(2, |world, seat| {
        world.order(1, Command::Move { actor: address(SAVED), to: name(2), hold_ms: 900 });
        world.run_for(SECOND / 10)?;
        world.try_to_sit(seat.player, SAVED)?;
        world.run_for(SECOND / 10)
    });
}

#[test]
fn an_actor_soon_hears_of_a_client_that_has_gone_while_the_actor_was_down() {
    drop_out(1, |world, _| world.power_off(1));
}

/// A bystander keeps the actor awake. Each seed finds another moment between two of the gateway's refreshes.
#[test]
fn a_client_that_returns_in_time_gets_the_last_news_of_a_session_that_was_closed_meanwhile() {
    const MATCH: u32 = 2;
    let adjust = |plan: &mut Plan| plan.config.session_timeout = Duration::from_secs(60);
    tell_with(adjust, |world| {
        let (bystander, player) = (world.sit(MATCH)?, world.add_player(false));
        let (log, channel) = (world.players.logs.len(), world.join(player, address(MATCH), true));
        let listener = Seat { player, channel, log };
        world.ask(listener, Deed::Nothing)?;
        world.run_for(15 * SECOND)?;
        world.cut_connections(player)?;
        world.ask(bystander, Deed::Both(Deed::Broadcast.into(), Deed::End.into()))?;
        let bystander = world.sit(MATCH)?;
        (0..58).try_for_each(|_| {
            world.ask(bystander, Deed::Nothing)?;
            world.run_for(SECOND)
        })?;
        world.player_returns(player)?;
        world.until("the close", |world| world.closing_code(listener) == Some(Code::Ended))
    });
}

/// Mail that went into a link before a short cut can come behind later mail that took a detour.
#[test]
fn an_attach_that_its_connections_disconnect_notice_has_overtaken_brings_no_client_back() {
    tell(|world| {
        let seat = world.sit(ROOM)?;
        let gateway = world.gateway_of(seat.player).expect("it is connected");
        let owner = (gateway + 1) % 5;
        world.place(ROOM, owner)?;
        world.ask(seat, Deed::Nothing)?;
        world.delay_packets(gateway, owner, 3 * SECOND);
        world.send_from(seat, Deed::Nothing)?;
        world.until("the answer", |world| world.is_answered(seat))?;
        world.cut_connections(seat.player)?;
        world.run_for(5 * SECOND)?;
        let returns = world.history().count_turns(|turn| matches!(turn.input, Input::Back(_)));
        ensure!(returns == 0, Undisturbed, "the actor took its client for back");
        world.player_returns(seat.player)
    });
}

/// Plain clients ask for no credit, so they never leave the pool empty for a message that waits.
#[test]
fn a_large_message_gets_credit_while_plain_clients_use_up_the_pool_of_input() {
    tell_with(no_room_for_input, |world| {
        let (sender, mut plain) = (world.sit(KEEPER)?, Vec::new());
        for host in world.running() {
            plain.push(world.sit_at(host, SAVED)?);
        }
        for &seat in &plain {
            (0..300).try_for_each(|_| world.send_from(seat, Deed::Nothing))?;
        }
        world.run_for(SECOND / 50)?;
        world.ask(sender, Deed::Bulk(vec![0; 100_000].into()))?;
        let has_waited = plain.iter().any(|seat| world.is_answered(*seat));
        ensure!(!has_waited, Progress, "the message waited for a plain client's whole backlog");
        Ok(())
    });
}

/// The other player's next want is waiting whenever its last credit comes back.
#[test]
fn a_large_message_gets_credit_while_smaller_ones_use_up_the_pool_of_input() {
    let narrow = |plan: &mut Plan| {
        no_room_for_input(plan);
        plan.config.tuning.credit.input_window_bytes = (1200, 1200);
    };
    tell_with(narrow, |world| {
        let (sender, mut other) = (world.sit(KEEPER)?, world.sit(SAVED)?);
        while world.gateway_of(other.player) != world.gateway_of(sender.player) {
            other = world.sit(SAVED)?;
        }
        (0..1000).try_for_each(|_| world.send_from(other, Deed::Nothing))?;
        world.run_for(SECOND / 50)?;
        world.ask(sender, Deed::Bulk(vec![0; 100_000].into()))?;
        ensure!(!world.is_answered(other), Progress, "it waited for the other's whole backlog");
        Ok(())
    });
}

/// It takes about half a second to find a node late, and what piles up until then counts against the reader.
#[test]
#[should_panic(expected = "it was closed as Some(TooSlow)")]
fn known_issue_a_reader_outlasts_a_burst_just_after_its_node_has_become_late() {
    tell_with(small_backlogs, |world| {
        let (speaker, listener) = speaker_and_listener(world)?;
        world.put_off_mail(1, 2 * SECOND);
        for _ in 0..5 {
            broadcast(world, speaker, 100)?;
            world.run_for(SECOND / 10)?;
        }
        world.run_for(4 * SECOND)?;
        let code = world.closing_code(listener);
        ensure!(code.is_none(), Undisturbed, "it was closed as {code:?}");
        Ok(())
    });
}
