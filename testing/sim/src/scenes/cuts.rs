//! A node has lost one peer, or the directory, for good. It reaches all else, and so isn't given up.

use std::net::SocketAddrV4;
use std::time::Duration;

use decant_core::api::door::DoorId;
use decant_core::api::operator::{Command, Phase};
use decant_core::ids::NodeId;

use super::stage::{KEEPER, SAVED, Seat, tell, tell_with, tell_with_any_hosts};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::{Host, World};
use crate::{Fault, Plan};

const HOUR: Micros = 3600 * SECOND;

impl World {
    fn part(&mut self, one: Host, other: Host) {
        self.cut(one, other, HOUR);
        self.cut(other, one, HOUR);
    }

    /// Runs until a door of this node is on its way and `is_far_enough`. Returns its target.
    pub(super) fn until_a_door_moves(
        &mut self,
        source: Host,
        is_far_enough: impl Fn(u64, &str) -> bool,
    ) -> Result<Host, Violation> {
        let limit = self.now() + 10 * SECOND;
        loop {
            let status = self.status(source)?;
            let moved = status.counters.sockets_moved;
            let mut doors = status.moves.iter().filter(|it| it.step.starts_with("door"));
            if let Some(door) = doors.find(|it| is_far_enough(moved, &it.step)) {
                return Ok(door.peer[1..].parse().expect("a name has its number"));
            }
            ensure!(self.now() < limit, Progress, "no door moves");
        }
    }
}

fn send_across(world: &mut World, cut: fn(&mut World)) -> Verdict {
    world.place(SAVED, 2)?;
    world.place(KEEPER, 1)?;
    let (player, writer) = (world.sit_at(1, SAVED)?, world.sit_at(3, KEEPER)?);
    cut(world);
    world.ask(writer, Deed::Tell(SAVED, Deed::Nothing.into()))?;
    let [waited] = world.longest_waits([player], 150 * SECOND)?;
    ensure!(waited < 3 * SECOND, Progress, "the player waited {waited} µs");
    let letters = world.history().count_turns(|turn| matches!(turn.input, Input::Letter { .. }));
    ensure!(letters == 1, Progress, "the letter hasn't run");
    let warnings = world.status(1)?.warnings;
    let is_named = warnings.iter().any(|it| it.contains("can't reach n2"));
    ensure!(is_named, Progress, "its warnings are {warnings:?}");

    world.network.heal();
    world.run_for(2 * SECOND)?;
    let warnings = world.status(1)?.warnings;
    ensure!(warnings.is_empty(), Progress, "after the cut its warnings are {warnings:?}");
    Ok(())
}

#[test]
fn mail_between_two_nodes_that_have_lost_only_each_other_arrives() {
    tell(|world| send_across(world, |world| world.part(1, 2)));
}

#[test]
fn mail_arrives_though_a_link_carries_nothing_one_way() {
    tell(|world| send_across(world, |world| world.delay_packets(1, 2, HOUR)));
    tell(|world| send_across(world, |world| world.delay_packets(2, 1, HOUR)));
}

/// Returns a listener on n1, which has heard a broadcast of an actor on n2, and the speaker.
fn listen_across_a_cut(world: &mut World) -> Result<(Seat, Seat), Violation> {
    world.place(SAVED, 2)?;
    let (player, log) = (world.add_plain_player_at(1), world.players.logs.len());
    let listener = Seat { player, channel: world.join(player, address(SAVED), true), log };
    world.ask(listener, Deed::Nothing)?;
    let speaker = world.sit_at(3, SAVED)?;
    world.part(1, 2);
    world.ask(speaker, Deed::Broadcast)?;
    world.run_for(3 * SECOND)?;
    let heard = world.log_of(listener).heard.len();
    ensure!(heard == 2, Progress, "the broadcast hasn't come");
    Ok((listener, speaker))
}

/// Its gateway waits for nothing, so only the actor's node can notice the cut.
#[test]
fn a_client_that_only_listens_hears_an_actor_across_a_cut() {
    let usual_sweeps = |plan: &mut Plan| plan.config.sleep_after *= 150;
    tell_with(usual_sweeps, |world| listen_across_a_cut(world).map(drop));
}

/// The broadcast is lost with one link of the detour, which only one of its two ends has.
#[test]
fn a_client_that_only_listens_misses_nothing_when_a_link_of_its_detour_is_made_again() {
    for end in [1, 2] {
        let usual_sweeps = |plan: &mut Plan| plan.config.sleep_after *= 150;
        tell_with(usual_sweeps, |world| {
            let (listener, speaker) = listen_across_a_cut(world)?;
            let warning = world.status(2)?.warnings.concat();
            let via = (0..5).find(|it| warning.contains(&format!("through n{it}")));
            let via = via.expect("it has a detour");
            world.ask(speaker, Deed::Nothing)?;
            let (from, to) = if end == 1 { (via, 1) } else { (2, via) };
            world.delay_packets(from, to, 300 * MILLISECOND);
            world.send_from(speaker, Deed::Broadcast)?;
            world.run_for(200 * MILLISECOND)?;
            let [from, to] =
                [from, to].map(|it| world.machines[it].process.as_ref().map(|it| it.id));
            world.break_link(from.expect("it runs"), to.expect("it runs"));
            world.run_for(3 * SECOND)?;
            let heard = world.log_of(listener).heard.len();
            ensure!(heard == 3, Progress, "the broadcast hasn't come");
            Ok(())
        });
    }
}

/// Nobody is declared dead in an outage.
#[test]
fn mail_that_finds_no_way_is_named_in_the_status() {
    tell(|world| {
        world.place(SAVED, 2)?;
        let seat = world.sit_at(1, SAVED)?;
        (0..5).for_each(|host| world.cut_directory(host, world.now() + HOUR));
        world.run_for(SECOND)?;
        world.isolate(2);
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(11 * SECOND)?;
        let problems = world.status(1)?.problems;
        let is_named = problems.iter().any(|it| it.contains("mail for n2"));
        ensure!(is_named, Progress, "its problems are {problems:?}");
        Ok(())
    });
}

/// Each node has one door.
fn with_doors(plan: &mut Plan) {
    let door = |number| DoorId(SocketAddrV4::new([10, 0, 0, number].into(), 443));
    plan.config.doors.doors = (0..5).map(door).collect();
}

/// Seats players at every door, and drains n1 until some sockets of its door are at their target.
fn begin_to_move_a_door(world: &mut World) -> Result<(Vec<Seat>, Host), Violation> {
    world.place(SAVED, 0)?;
    let seats = (0..100).map(|_| world.sit(SAVED)).collect::<Result<Vec<_>, _>>()?;
    world.order_drain(1, Command::Drain);
    let target =
        world.until_a_door_moves(1, |moved, step| moved > 0 && step.ends_with("sockets"))?;
    Ok((seats, target))
}

/// A door's target dies, and 10 s later the cloud obeys its request, whatever has happened `meanwhile`.
fn obey_a_dead_target(world: &mut World, meanwhile: fn(&mut World)) -> Verdict {
    let doors = world.plan.config.doors.doors.clone();
    world.run_for(2 * SECOND)?;
    let door = doors.into_iter().find(|it| world.machine_behind(*it) == Some(1));
    let (door, (_, target)) = (door.expect("each node has one"), begin_to_move_a_door(world)?);
    let dead = world.node_on(target).expect("it runs");
    world.power_off(target)?;
    meanwhile(world);
    world.run_for(10 * SECOND)?;
    world.assign_late(door, dead);
    world.run_for(40 * SECOND)?;
    ensure!(world.machine_behind(door).is_some(), Progress, "the door is dark");
    Ok(())
}

#[test]
fn a_door_returns_though_the_cloud_obeys_its_dead_target_late() {
    tell_with(with_doors, |world| obey_a_dead_target(world, |it| it.order(1, Command::Uncordon)));
}

#[test]
fn it_does_so_too_if_it_has_moved_on_meanwhile() {
    tell_with(with_doors, |world| obey_a_dead_target(world, |_| {}));
}

/// n1 dies, and a minute passes. Returns its door, that door's new machine, and the dead node.
fn inherit_a_door(world: &mut World) -> Result<(DoorId, Host, NodeId), Violation> {
    let doors = world.plan.config.doors.doors.clone();
    world.run_for(2 * SECOND)?;
    let door = doors.into_iter().find(|it| world.machine_behind(*it) == Some(1));
    let (door, dead) = (door.expect("each node has one"), world.node_on(1).expect("it runs"));
    world.power_off(1)?;
    world.run_for(60 * SECOND)?;
    Ok((door, world.machine_behind(door).expect("another node has claimed it"), dead))
}

#[test]
fn a_door_without_clients_is_back_within_seconds_however_late_the_cloud_obeys() {
    tell_with(with_doors, |world| {
        let (door, heir, dead) = inherit_a_door(world)?;
        for _ in 0..4 {
            world.assign_late(door, dead);
            world.run_for(7 * SECOND)?;
            ensure!(world.machine_behind(door) == Some(heir), Progress, "the door is dark");
            world.run_for(3 * SECOND)?;
        }
        Ok(())
    });
}

#[test]
fn a_dark_door_leaves_a_node_whose_hook_fails() {
    tell_with(with_doors, |world| {
        let (door, heir, dead) = inherit_a_door(world)?;
        world.fail_hooks_at(&[heir]);
        world.assign_late(door, dead);
        world.run_for(10 * SECOND)?;
        ensure!(world.machine_behind(door).is_some(), Progress, "the door is dark");
        world.fail_hooks_at(&[]);
        Ok(())
    });
}

#[test]
fn a_hook_that_would_hang_is_not_called_for_an_address_that_is_there() {
    tell_with(with_doors, |world| {
        let (_, heir, _) = inherit_a_door(world)?;
        world.hang_hooks_at(&[heir]);
        world.run_for(125 * SECOND)?;
        let problems = world.all_problems()?;
        ensure!(!problems.contains("door"), Undisturbed, "status has {problems:?}");
        world.order_drain(heir, Command::Drain);
        world.until_safe(heir, 8 * SECOND)?;
        world.hang_hooks_at(&[]);
        Ok(())
    });
}

#[test]
fn a_dark_door_whose_hook_hangs_is_named_and_a_drain_takes_it_away() {
    tell_with(with_doors, |world| {
        let (door, heir, dead) = inherit_a_door(world)?;
        let caller = world.node_on(heir).expect("it runs");
        world.hang_hooks_at(&[heir]);
        world.assign_late(door, dead);
        world.run_for(7 * SECOND)?;
        let problems = world.status(heir)?.problems.concat();
        let is_named = problems.contains(&format!("no client gets in at door {door}"));
        ensure!(is_named, Progress, "status has {problems:?}");
        world.order_drain(heir, Command::Drain);
        world.until_safe(heir, 20 * SECOND)?;
        world.hang_hooks_at(&[]);
        // The call that was cut short takes effect after all.
        world.assign_late(door, caller);
        world.run_for(7 * SECOND)?;
        ensure!(world.machine_behind(door).is_some(), Progress, "the door is dark");
        Ok(())
    });
}

#[test]
fn a_drain_ends_and_nobody_reconnects_though_its_node_is_cut_from_the_target_of_a_door() {
    tell_with(with_doors, |world| {
        let (seats, target) = begin_to_move_a_door(world)?;
        // In a plan without faults, a reconnect fails the story, and so does a wait of 3 s.
        world.plan.faults.clear();
        world.part(1, target);
        seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Nothing))?;
        world.until_safe(1, 30 * SECOND)?;
        world.until("the answers", |world| seats.iter().all(|seat| world.is_answered(*seat)))?;
        world.plan.faults.push(Fault::Crash);
        Ok(())
    });
}

#[test]
fn doors_even_out_though_the_giver_and_the_taker_have_lost_each_other() {
    let twelve_doors = |plan: &mut Plan| {
        let door = |number| DoorId(SocketAddrV4::new([10, 0, 0, number].into(), 443));
        (plan.config.doors.doors, plan.config.rebalance) = ((0..12).map(door).collect(), true);
    };
    tell_with(twelve_doors, |world| {
        (0..20).try_for_each(|_| world.sit(SAVED).map(drop))?;
        // Among nodes with equally many doors, the one with the highest id gives.
        let giver = (1..5).max_by_key(|host| world.node_on(*host)).expect("there are some");
        world.part(0, giver);
        world.order_drain(0, Command::Drain);
        world.until_safe(0, 60 * SECOND)?;
        world.plan.faults.clear();
        world.order(0, Command::Uncordon);
        world.run_for(40 * SECOND)?;
        let doors = world.plan.config.doors.doors.clone();
        let here = doors.into_iter().filter(|it| world.machine_behind(*it) == Some(0)).count();
        ensure!(here == 2, Progress, "n0 has {here} doors");
        let unrest = world.unrest()?;
        ensure!(unrest.is_none(), Progress, "it doesn't settle: {unrest:?}");
        world.plan.faults.push(Fault::Crash);
        Ok(())
    });
}

/// Nobody plays, so no mail has found a detour.
#[test]
fn shares_even_out_though_the_giver_and_the_taker_have_lost_each_other() {
    tell_with(
        |plan| plan.config.rebalance = true,
        |world| {
            world.order_drain(0, Command::Drain);
            world.until_safe(0, 60 * SECOND)?;
            world.part(0, 1);
            world.order(0, Command::Uncordon);
            world.run_for(40 * SECOND)?;
            let unrest = world.unrest()?;
            ensure!(unrest.is_none(), Progress, "it doesn't settle: {unrest:?}");
            Ok(())
        },
    );
}

#[test]
fn an_operator_moves_an_actor_between_two_nodes_that_have_lost_each_other() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.part(1, 2);
        world.place(SAVED, 2)
    });
}

#[test]
fn the_rest_of_a_door_hands_over_once_its_target_is_full() {
    tell_with(with_doors, |world| {
        world.place(SAVED, 0)?;
        let sit = |_| {
            let player = world.add_player(false);
            world.try_to_sit(player, SAVED)
        };
        let seats = (0..200).map(sit).collect::<Result<Vec<_>, _>>()?;
        world.run_for(SECOND)?;
        world.order_drain(1, Command::Drain);
        let target =
            world.until_a_door_moves(1, |moved, step| moved > 0 && step.ends_with("sockets"))?;
        // In a plan without faults, a reconnect fails the story.
        world.plan.faults.clear();
        world.refuse_sockets_at(target);
        seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Nothing))?;
        world.until_safe(1, 10 * SECOND)?;
        world.until("the answers", |world| seats.iter().all(|seat| world.is_answered(*seat)))?;
        world.take_sockets_again();
        world.plan.faults.push(Fault::Crash);
        Ok(())
    });
}

#[test]
fn plain_clients_hold_up_no_drain_though_logins_fill_their_doors_target() {
    tell_with(with_doors, |world| {
        world.place(SAVED, 0)?;
        for _ in 0..200 {
            let player = world.add_player(true);
            world.try_to_sit(player, SAVED)?;
        }
        world.run_for(SECOND)?;
        world.order_drain(1, Command::Drain);
        let target =
            world.until_a_door_moves(1, |moved, step| moved > 0 && step.ends_with("sockets"))?;
        // In a plan without faults, a reconnect fails the story.
        world.plan.faults.clear();
        world.crowd(target);
        world.until_safe(1, 10 * SECOND)?;
        world.take_sockets_again();
        world.plan.faults.push(Fault::Crash);
        Ok(())
    });
}

/// It refuses even the sockets that it has kept room for, as when it has run out of files. A move that has
/// released sockets can't be undone.
#[test]
#[should_panic(expected = "fails to take the sockets of door")]
fn known_issue_plain_clients_hold_up_no_drain_though_their_doors_target_fills_up() {
    tell_with(with_doors, |world| {
        world.place(SAVED, 0)?;
        for _ in 0..200 {
            let player = world.add_player(true);
            world.try_to_sit(player, SAVED)?;
        }
        world.run_for(SECOND)?;
        world.order_drain(1, Command::Drain);
        let target =
            world.until_a_door_moves(1, |moved, step| moved > 0 && step.ends_with("sockets"))?;
        world.refuse_sockets_at(target);
        world.until_safe(1, 10 * SECOND).map(drop)
    });
}

#[test]
fn clients_hand_over_if_no_node_takes_their_door() {
    tell_with(with_doors, |world| {
        world.place(SAVED, 0)?;
        for _ in 0..50 {
            let player = world.add_player(false);
            world.try_to_sit(player, SAVED)?;
        }
        world.run_for(SECOND)?;
        ensure!(world.status(1)?.connections > 0, Progress, "nobody is at the door");
        world.plan.faults.clear();
        (0..5).for_each(|host| world.refuse_sockets_at(host));
        world.order_drain(1, Command::Drain);
        world.run_for(20 * SECOND)?;
        let left = world.status(1)?.connections;
        ensure!(left == 0, Progress, "{left} clients are still there");
        world.take_sockets_again();
        world.plan.faults.push(Fault::Crash);
        Ok(())
    });
}

/// The others have room for all its clients, but none has room for the whole door.
#[test]
fn a_door_that_fits_nowhere_holds_up_no_drain() {
    let adjust = |plan: &mut Plan| {
        with_doors(plan);
        plan.config.max_connections = 50;
    };
    tell_with(adjust, |world| {
        world.place(SAVED, 0)?;
        (0..175).try_for_each(|_| world.sit(SAVED).map(drop))?;
        world.run_for(SECOND)?;
        let clients = (0..5).map(|host| Ok((world.status(host)?.connections, host)));
        let (_, fullest) =
            clients.collect::<Result<Vec<_>, Violation>>()?.into_iter().max().unwrap();
        // In a plan without faults, a reconnect fails the story.
        world.plan.faults.clear();
        (0..5).for_each(|host| world.crowd(host));
        world.order_drain(fullest, Command::Drain);
        world.until_safe(fullest, 5 * SECOND)?;
        world.take_sockets_again();
        world.plan.faults.push(Fault::Crash);
        Ok(())
    });
}

#[test]
fn sockets_move_though_every_node_has_failed_once_to_take_a_door() {
    tell_with(with_doors, |world| {
        world.place(SAVED, 0)?;
        for _ in 0..50 {
            let player = world.add_player(false);
            world.try_to_sit(player, SAVED)?;
        }
        world.run_for(SECOND)?;
        ensure!(world.status(1)?.connections > 0, Progress, "nobody is at the door");
        (0..5).for_each(|host| world.refuse_sockets_at(host));
        let dials = world.dials();
        world.order_drain(1, Command::Drain);
        world.run_for(2 * SECOND)?;
        world.take_sockets_again();
        world.until_safe(1, 30 * SECOND)?;
        ensure!(world.dials() == dials, Undisturbed, "a client was handed over");
        Ok(())
    });
}

/// The directory can't be told of the failure for longer than a drain tries to find a taker.
#[test]
fn sockets_move_though_a_failed_move_is_undone_late() {
    tell_with(with_doors, |world| {
        while world.status(1)?.connections == 0 {
            world.sit(SAVED)?;
        }
        (0..5).for_each(|host| world.refuse_sockets_at(host));
        let (dials, frozen) = (world.dials(), world.totals.sockets_frozen);
        world.order_drain(1, Command::Drain);
        world.until("the door's move", |world| world.totals.sockets_frozen > frozen)?;
        let until = world.now() + 15 * SECOND;
        (0..5).for_each(|host| world.cut_directory(host, until));
        world.run_for(15 * SECOND)?;
        world.take_sockets_again();
        world.until_safe(1, 60 * SECOND)?;
        ensure!(world.dials() == dials, Undisturbed, "a client was handed over");
        Ok(())
    });
}

#[test]
fn players_log_in_while_every_node_drains() {
    tell(|world| {
        world.place(SAVED, 0)?;
        (0..5).for_each(|host| world.order_drain(host, Command::Drain));
        world.run_for(5 * SECOND)?;
        let seat = world.sit(SAVED)?;
        world.ask(seat, Deed::Nothing)?;
        (0..5).for_each(|host| world.order(host, Command::Uncordon));
        Ok(())
    });
}

/// Returns how many players at all doors get no answer within ten seconds.
fn dial_every_door(world: &mut World) -> Result<usize, Violation> {
    let sit = |_| {
        let player = world.add_player(true);
        let seat = world.try_to_sit(player, SAVED)?;
        world.send_from(seat, Deed::Nothing).map(|()| seat)
    };
    let seats = (0..40).map(sit).collect::<Result<Vec<_>, Violation>>()?;
    world.run_for(10 * SECOND)?;
    Ok(seats.iter().filter(|seat| !world.is_answered(**seat)).count())
}

#[test]
fn a_door_is_served_though_its_source_dies_and_its_target_has_never_seen_the_record() {
    tell_with(with_doors, |world| {
        world.place(SAVED, 0)?;
        world.run_for(SECOND)?;
        world.order_drain(1, Command::Drain);
        [0, 2, 3, 4].into_iter().for_each(|host| world.cut_directory(host, world.now() + HOUR));
        let target = world.until_a_door_moves(1, |_, _| true)?;
        world.power_off(1)?;
        for host in [0, 2, 3, 4].into_iter().filter(|host| *host != target) {
            world.cut_directory(host, 0);
        }
        world.run_for(5 * SECOND)?;
        let unanswered = dial_every_door(world)?;
        ensure!(unanswered == 0, Progress, "{unanswered} of 40 players found their door dead");
        Ok(())
    });
}

#[test]
fn moved_sockets_go_on_though_their_source_dies_and_their_target_lacks_the_directory() {
    tell_with(with_doors, |world| {
        let (_, target) = begin_to_move_a_door(world)?;
        world.cut_directory(target, world.now() + HOUR);
        world.directory.delays_writes_of = Some(target);
        world.power_off(1)?;
        world.run_for(5 * SECOND)?;
        let unanswered = dial_every_door(world)?;
        world.directory.delays_writes_of = None;
        ensure!(unanswered == 0, Progress, "{unanswered} of 40 players found their door dead");
        Ok(())
    });
}

/// Only the directory knows whether the target's claim has won.
#[test]
#[should_panic(expected = "waits for the directory, though its source lives")]
fn known_issue_an_actor_waits_out_an_outage_in_which_the_target_of_its_move_dies() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(3, SAVED)?;
        world.order(2, Command::Park(Phase::Transferred));
        world.order_move(SAVED, 2)?;
        world.until_step("fenced")?;
        world.run_for(100 * MILLISECOND)?;
        (0..5).for_each(|host| world.cut_directory(host, world.now() + HOUR));
        world.power_off(2)?;
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(30 * SECOND)?;
        let is_answered = world.is_answered(seat);
        ensure!(is_answered, Undisturbed, "it waits for the directory, though its source lives");
        Ok(())
    });
}

/// The others have lost their way to it a moment before. The operator recovers it without n2.
#[test]
fn a_source_goes_on_if_the_directory_was_lost_with_the_only_node_that_knew_of_the_claim() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.put_to_bed(SAVED)?;
        world.run_for(SECOND)?;
        world.order(2, Command::Park(Phase::Transferred));
        world.order_move(SAVED, 2)?;
        world.until_step("fenced")?;
        world.run_for(20 * MILLISECOND)?;
        [0, 1, 3, 4].into_iter().for_each(|host| world.cut_directory(host, world.now() + SECOND));
        let count = world.directory.count();
        world.order(2, Command::Unpark);
        world.until_step("handed")?;
        world.power_off(2)?;
        world.run_for(SECOND / 2)?;
        world.directory.go_back_to(count);
        world.run_for(5 * SECOND)?;
        world.sit_at(3, SAVED).map(drop)
    });
}

/// Only the source ends a door's move, and until then the target can't be drained.
#[test]
fn a_door_settles_though_its_source_alone_loses_the_directory_in_mid_move() {
    tell_with(with_doors, |world| {
        world.order_drain(1, Command::Drain);
        let target = world.until_a_door_moves(1, |_, _| true)?;
        world.cut_directory(1, world.now() + HOUR);
        world.directory.delays_writes_of = Some(1);
        world.run_for(20 * SECOND)?;
        world.directory.delays_writes_of = None;
        let moves = world.status(target)?.moves;
        ensure!(!moves.iter().any(|it| it.step.starts_with("door")), Progress, "{moves:?}");
        Ok(())
    });
}

/// The target can't tell a dead source from a paused one, so it doesn't take the address.
#[test]
#[should_panic(expected = "at a live node get no answer")]
fn known_issue_moved_sockets_stall_if_their_source_dies_in_an_outage_of_the_directory() {
    tell_with(with_doors, |world| {
        world.place(SAVED, 0)?;
        let players: Vec<_> = (0..100).map(|_| world.add_player(true)).collect();
        let seats = players.into_iter().map(|player| world.try_to_sit(player, SAVED));
        let seats = seats.collect::<Result<Vec<_>, _>>()?;
        world.run_for(SECOND)?;
        world.order_drain(1, Command::Drain);
        world.until_a_door_moves(1, |moved, step| moved > 2 && step.ends_with("sockets"))?;
        (0..5).for_each(|host| world.cut_directory(host, world.now() + HOUR));
        world.power_off(1)?;
        world.run_for(SECOND)?;
        let mut alive = 0;
        for host in world.running() {
            alive += world.status(host)?.connections as usize;
        }
        seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Nothing))?;
        world.run_for(15 * SECOND)?;
        let stalled = alive - seats.iter().filter(|seat| world.is_answered(**seat)).count();
        ensure!(stalled == 0, Undisturbed, "{stalled} connections at a live node get no answer");
        Ok(())
    });
}

/// The newcomer has not seen the death, and tells the dead node when its sessions expire.
#[test]
fn mail_for_a_node_that_died_long_ago_is_no_problem() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(30),
        |world| {
            world.place(SAVED, 1)?;
            for _ in 0..20 {
                world.sit_at(0, SAVED)?;
            }
            world.sit_at(2, SAVED)?;
            world.power_off(0)?;
            world.run_for(5 * SECOND)?;
            let newcomer = world.add_machine();
            world.start(newcomer);
            world.run_for(SECOND)?;
            world.place(SAVED, newcomer)?;
            for _ in 0..200 {
                world.run_for(SECOND / 4)?;
                let problems = world.all_problems()?;
                ensure!(!problems.contains("its mail for"), Progress, "{problems}");
            }
            Ok(())
        },
    );
}

/// It goes on sending to the holder of a session, until the directory says that this has died.
#[test]
fn a_node_without_the_directory_says_that_a_silent_peer_may_only_have_restarted() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let listener = world.add_plain_player_at(0);
        world.join(listener, crate::game::address(SAVED), true);
        world.drive(listener)?;
        let seat = world.sit_at(2, SAVED)?;
        world.cut_directory(1, u64::MAX);
        world.run_for(2 * SECOND)?;
        world.crash(0, SECOND)?;
        for (seconds, is_named) in [(20, true), (60, true), (10, false)] {
            if !is_named {
                world.cut_directory(1, 0);
            }
            for _ in 0..seconds {
                world.ask(seat, Deed::Broadcast)?;
                world.run_for(SECOND)?;
            }
            let problems = world.all_problems()?;
            let is_right = ["its mail for n0", "may only have restarted"]
                .iter()
                .all(|words| problems.contains(words) == is_named);
            ensure!(is_right, Progress, "the nodes say {problems:?}");
        }
        Ok(())
    });
}

/// Its view lists only nodes that have died, so only their pings tell it of a third.
#[test]
fn a_node_without_the_directory_finds_a_detour_after_all_others_have_restarted() {
    tell(|world| {
        world.place(SAVED, 2)?;
        world.cut_directory(1, u64::MAX);
        for host in [0, 2, 3, 4] {
            world.crash(host, 0)?;
            world.run_for(4 * SECOND)?;
        }
        world.place(SAVED, 2)?;
        world.part(1, 2);
        world.sit_at(1, SAVED).map(drop)
    });
}

/// Its founding wins, and it loses the directory before it hears so.
#[test]
fn the_first_shard_opens_though_its_founder_alone_has_lost_the_directory() {
    tell_with_any_hosts(
        |plan| plan.early = true,
        |world| {
            world.directory.cuts_the_founder = true;
            world.run_for(3 * SECOND)?;
            let other = (0..5).find(|host| world.machines[*host].no_directory_until == 0);
            world.sit_at(other.expect("only one is cut off"), SAVED).map(drop)
        },
    );
}

/// Has a running node declared dead. The directory goes out when only the node before it on the ring has
/// heard that. So nobody seals its log, while that one node refuses its link.
fn declare_dead_unheard(world: &mut World, host: Host) -> Verdict {
    let (node, others) = (world.node_on(host).expect("it runs"), world.ring_after(host));
    let (&aware, unaware) = others.split_last().expect("there are other nodes");
    world.cut_directory(host, world.now() + HOUR);
    world.mute(host, HOUR);
    world.until("the death", |world| world.directory.has_deposed(node))?;
    unaware.iter().for_each(|host| world.cut_directory(*host, world.now() + HOUR));
    world.network.heal();
    world.run_for(SECOND / 20)?;
    world.cut_directory(aware, world.now() + HOUR);
    Ok(())
}

#[test]
fn an_owner_that_was_declared_dead_takes_no_connected_client_for_away() {
    tell_with(
        |plan| plan.nodes = 6,
        |world| {
            let owner = world.owner(SAVED)?;
            let (node, others) = (world.node_on(owner), world.ring_after(owner));
            let seats = [world.sit_at(others[4], SAVED)?, world.sit_at(others[3], SAVED)?];
            declare_dead_unheard(world, owner)?;
            world.run_for(70 * SECOND)?;
            let was_away = |world: &World| world.has_run(|it| matches!(it, Input::Away(_)));
            ensure!(!was_away(world), Undisturbed, "a connected client was taken for away");
            ensure!(world.node_on(owner) != node, Progress, "the dead node runs on");

            (0..6).for_each(|host| world.cut_directory(host, 0));
            seats.into_iter().try_for_each(|seat| world.ask(seat, Deed::Nothing))?;
            ensure!(!was_away(world), Undisturbed, "the next owner took a client for away");
            Ok(())
        },
    );
}

/// The actor's node has heard of the death, and the client's own node hasn't.
#[test]
fn a_client_of_a_node_that_was_declared_dead_keeps_its_session() {
    tell_with(
        |plan| plan.nodes = 6,
        |world| {
            let seat = world.sit(SAVED)?;
            let gateway = world.gateway_of(seat.player).expect("it is connected");
            let aware = *world.ring_after(gateway).last().expect("six run");
            world.place(SAVED, aware)?;
            declare_dead_unheard(world, gateway)?;
            world.run_for(150 * SECOND)?;
            ensure!(
                !world.has_run(|it| matches!(it, Input::Leave(_))),
                Undisturbed,
                "its session expired"
            );
            world.ask(seat, Deed::Nothing)
        },
    );
}

/// The pongs that the first cut has held up say nothing of the node's speed.
#[test]
fn a_short_cut_does_not_slow_the_next_failover() {
    tell(|world| {
        let node = world.node_on(1).expect("it runs");
        world.mute(1, SECOND);
        world.run_for(2 * SECOND)?;
        world.isolate(1);
        world.run_for(5 * SECOND / 2)?;
        ensure!(world.directory.has_deposed(node), Progress, "it has yet to be declared dead");
        Ok(())
    });
}

#[test]
fn a_drain_ends_though_a_writer_reaches_the_only_other_replica_through_a_third_node() {
    tell_with(
        |plan| plan.nodes = 4,
        |world| {
            world.place(SAVED, 1)?;
            let seat = world.sit_at(1, SAVED)?;
            world.run_for(4 * SECOND)?;
            let [leaving, third, spare] = world.ring_after(1)[..] else { unreachable!("four run") };
            world.cut_for_good(&[(1, spare), (spare, 1)]);
            world.order_drain(leaving, Command::Drain);
            world.run_for(SECOND / 10)?;
            world.until_safe(leaving, 25 * SECOND)?;
            // The log does have three replicas.
            world.power_off(leaving)?;
            world.machines[third].disk.failing = true;
            world.ask(seat, Deed::Nothing)?;
            world.cut_for_good(&[]);
            Ok(())
        },
    );
}

#[test]
fn a_drain_ends_though_each_answer_of_the_directory_takes_two_seconds() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.sit_at(0, SAVED)?;
        world.directory.slow_for_all_but = Some((usize::MAX, 2 * SECOND));
        world.order_drain(1, Command::Drain);
        world.run_for(3 * SECOND)?;
        world.until_safe(1, 60 * SECOND)?;
        world.directory.slow_for_all_but = None;
        Ok(())
    });
}

#[test]
fn an_outage_of_a_slow_directory_holds_a_moving_actor_for_two_seconds_at_most() {
    lose_a_slow_directory_at_a_claim(&[0, 1, 2, 3, 4]);
}

/// Only the source times the directory's silence.
#[test]
#[should_panic(expected = "its player has waited")]
fn known_issue_so_does_one_that_spares_only_the_source() {
    lose_a_slow_directory_at_a_claim(&[0, 2, 3, 4]);
}

fn lose_a_slow_directory_at_a_claim(hosts: &[usize]) {
    let story = |world: &mut World| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.directory.slow_for_all_but = Some((usize::MAX, 2 * SECOND));
        world.order_drain(1, Command::Drain);
        world.run_for(2 * SECOND)?;
        world.until_step("claiming")?;
        hosts.iter().for_each(|host| world.cut_directory(*host, world.now() + 10 * SECOND));
        let [wait] = world.longest_waits([seat], 8 * SECOND)?;
        world.directory.slow_for_all_but = None;
        ensure!(wait <= 2 * SECOND, Progress, "its player has waited {wait} µs");
        Ok(())
    };
    tell_with(|_| {}, story);
}

#[test]
fn two_nodes_that_are_cut_off_together_send_their_clients_away_and_are_not_ready() {
    tell_with(
        |plan| plan.nodes = 7,
        |world| {
            world.place(SAVED, 0)?;
            let seats = (0..20).map(|_| world.sit(SAVED)).collect::<Result<Vec<_>, _>>()?;
            let gateway = seats.iter().filter_map(|it| world.gateway_of(it.player)).max();
            let first = gateway.expect("they are connected");
            // Neither is a replica of the other.
            let second = world.ring_after(first)[2..4].iter().copied().find(|it| *it != 0);
            let lost = [first, second.expect("only one is the room's")];
            for host in lost {
                world.cut_directory(host, world.now() + HOUR);
                (0..7).filter(|it| !lost.contains(it)).for_each(|other| world.part(host, other));
            }
            world.run_for(10 * SECOND)?;
            let is_lost =
                |it: &&Seat| world.gateway_of(it.player).is_none_or(|it| lost.contains(&it));
            let left = seats.iter().filter(is_lost).count();
            ensure!(left == 0, Progress, "{left} clients are still at {lost:?}");
            ensure!(!world.status(first)?.ready, Progress, "n{first} says that it is ready");
            Ok(())
        },
    );
}
