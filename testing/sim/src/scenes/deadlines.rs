//! Drains that something tries to hold up: clients, a load balancer, or the directory.

use std::time::Duration;

use decant_core::api::config::Balancer;
use decant_core::api::operator::{Command, Phase};

use super::stage::{KEEPER, SAVED, tell, tell_balanced, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::{BALANCER, Slowness, World};

fn within(seconds: u64) -> Command {
    Command::DrainWithin { ms: seconds * 1000 }
}

fn cut_directory(world: &mut World, seconds: u64) {
    let until = world.now() + seconds * SECOND;
    world.running().into_iter().for_each(|host| world.cut_directory(host, until));
}

#[test]
fn a_client_that_cannot_leave_is_closed_just_before_the_deadline_and_named() {
    tell(|world| {
        world.sit_at(1, SAVED)?;
        world.order_drain(1, within(16));
        let drain = world.until_safe(1, 16 * SECOND)?;
        let is_right = drain.elapsed_ms >= 14_000 && drain.subjects_cut == ["p0"];
        ensure!(is_right, Progress, "{drain:?}");
        Ok(())
    });
}

#[test]
fn a_client_that_has_vanished_is_closed_long_before_the_deadline() {
    tell(|world| {
        let seat = world.sit_at(1, SAVED)?;
        world.stop_reading(seat.player, true);
        world.order_drain(1, Command::Drain);
        world.until_safe(1, 20 * SECOND).map(drop)
    });
}

/// The source runs the actor faster than any target can take its turns in.
#[test]
fn an_actor_leaves_in_a_drain_though_its_targets_fall_ever_further_behind() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        let (until, pass) = (world.now() + 60 * SECOND, 20 * MILLISECOND);
        for host in [0, 2, 3, 4] {
            world.machines[host].slowness =
                Slowness { until, pass, has_no_time: true, ..Slowness::default() };
        }
        world.order_drain(1, Command::Drain);
        let began = world.now();
        while world.owner(SAVED)? == 1 {
            ensure!(world.now() < began + 24 * SECOND, Progress, "the actor hasn't left");
            world.send_from(seat, Deed::Nothing)?;
            world.run_for(pass / 2)?;
        }
        world.machines.iter_mut().for_each(|it| it.slowness.until = 0);
        Ok(())
    });
}

/// Drains a node that has its share of the shards, and whose passes take this long.
fn drain_with_passes_of(pass: Micros) {
    tell_with(
        |plan| {
            (plan.config.rebalance, plan.config.failure_timeout) = (true, Duration::from_secs(15))
        },
        |world| {
            world.wait_until("the cluster doesn't come to rest", World::unrest)?;
            (0..10).try_for_each(|_| world.sit(SAVED).map(drop))?;
            let until = world.now() + 600 * SECOND;
            world.machines[1].slowness = Slowness {
                until,
                pass,
                has_no_time: true,
                reads_slowly: true,
                ..Slowness::default()
            };
            world.order_drain(1, Command::Drain);
            let drain = loop {
                world.order(1, Command::Status);
                world.run_for(SECOND)?;
                ensure!(world.now() < until, Progress, "the drain doesn't end");
                let drain = world.operator.statuses[&1].drain.clone();
                if let Some(drain) = drain.filter(|it| it.safe || it.time_left_ms == Some(0)) {
                    break drain;
                }
            };
            let is_in_time = drain.safe && drain.time_left_ms != Some(0);
            ensure!(is_in_time, Progress, "it has missed its deadline: {drain:?}");
            world.machines[1].slowness.until = 0;
            Ok(())
        },
    );
}

#[test]
fn a_drain_meets_its_deadline_though_its_node_is_short_of_time() {
    drain_with_passes_of(SECOND);
}

/// Passes take that long with some 3% of a core.
#[test]
#[should_panic(expected = "it has missed its deadline")]
fn known_issue_a_drain_meets_its_deadline_though_its_nodes_passes_take_three_seconds() {
    drain_with_passes_of(3 * SECOND);
}

/// The load balancer may be what stands still.
#[test]
fn nobody_is_closed_early_while_all_clients_are_silent() {
    tell(|world| {
        let seats: Vec<_> = (0..3).map(|_| world.sit_at(1, SAVED)).collect::<Result<_, _>>()?;
        seats.iter().for_each(|seat| world.stop_reading(seat.player, true));
        world.order_drain(1, Command::Drain);
        world.run_for(30 * SECOND)?;
        seats.iter().for_each(|seat| world.stop_reading(seat.player, false));
        expect_nobody_cut(world)
    });
}

fn expect_nobody_cut(world: &mut World) -> Verdict {
    let drain = world.drain_status(1)?;
    ensure!(drain.connections_cut == 0, Undisturbed, "{drain:?}");
    Ok(())
}

#[test]
fn the_default_deadline_waits_while_the_directory_is_out() {
    tell(|world| {
        world.sit_at(1, SAVED)?;
        world.order_drain(1, Command::Drain);
        world.run_for(5 * SECOND)?;
        cut_directory(world, 30);
        world.run_for(100 * SECOND)?;
        expect_nobody_cut(world)?;
        world.until_safe(1, 121 * SECOND).map(drop)
    });
}

/// One of its moves stands still, so closing the client would not end the drain.
#[test]
fn a_drain_that_something_else_blocks_closes_nobody_until_its_node_is_to_be_killed() {
    tell_balanced(
        |_| {},
        |world| {
            world.sit_at(1, SAVED)?;
            world.order(1, Command::Park(Phase::Prepared));
            world.order_drain(1, Command::Drain);
            world.run_for(95 * SECOND)?;
            expect_nobody_cut(world)?;
            world.order(1, within(2));
            world.run_for(2 * SECOND)?;
            let drain = world.drain_status(1)?;
            world.order(1, Command::Unpark);
            ensure!(drain.connections_cut == 1, Progress, "{drain:?}");
            Ok(())
        },
    );
}

#[test]
fn a_drain_that_will_not_make_it_says_so_early() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.sit(SAVED)?;
        world.order_drain(1, within(20));
        cut_directory(world, 10);
        world.run_for(5 * SECOND)?;
        ensure!(world.drain_status(1)?.is_late, Progress, "it doesn't say that it is late");
        let drain = world.until_safe(1, 20 * SECOND)?;
        ensure!(!drain.is_late, Progress, "it made it after all: {drain:?}");
        Ok(())
    });
}

#[test]
fn a_drain_is_not_refused_for_want_of_a_node_that_is_ready_already() {
    tell_with(
        |plan| plan.nodes = 3,
        |world| {
            world.machines[1].watch_lags_until = world.now() + SECOND;
            let new = world.add_machine();
            world.start(new);
            world.wait_until("the new node isn't ready", |world| {
                Ok((!world.status(new)?.ready).then(String::new))
            })?;
            world.order_drain(1, Command::Drain);
            world.run_for(2 * SECOND)?;
            ensure!(world.status(1)?.drain.is_some(), Progress, "the drain was refused");
            world.until_safe(1, 20 * SECOND).map(drop)
        },
    );
}

#[test]
fn a_drain_that_is_cancelled_while_its_order_waits_for_a_newer_view_never_begins() {
    tell_with(
        |plan| plan.nodes = 3,
        |world| {
            world.machines[1].watch_lags_until = world.now() + SECOND;
            let new = world.add_machine();
            world.start(new);
            world.order_drain(1, Command::Drain);
            world.run_for(SECOND / 2)?;
            world.order(1, Command::Uncordon);
            world.run_for(2 * SECOND)?;
            ensure!(world.status(1)?.drain.is_none(), Undisturbed, "it drains all the same");
            Ok(())
        },
    );
}

fn behind_a_balancer(plan: &mut Plan) {
    plan.config.balancer = Some(Balancer { url: BALANCER.into(), notice: Duration::from_secs(20) });
}

#[test]
fn a_drain_waits_for_its_load_balancer_only_if_it_has_the_time() {
    tell_with(behind_a_balancer, |world| {
        (0..10).try_for_each(|_| world.sit(SAVED).map(drop))?;
        world.order_drain(1, Command::Drain);
        world.run_for(15 * SECOND)?;
        let latecomer = world.sit_at(1, SAVED)?;
        world.stand_up(latecomer)?;
        world.player_hangs_up(latecomer.player)?;
        // The balancer goes on choosing this node too.
        world.order_drain(2, within(15));
        let drain = world.until_safe(2, 10 * SECOND)?;
        ensure!(drain.connections_cut == 0, Undisturbed, "{drain:?}");
        world.until_safe(1, 40 * SECOND).map(drop)
    });
}

#[test]
fn a_directory_that_fails_under_a_claim_costs_its_players_a_moment_and_stops_no_other_shard() {
    tell(|world| {
        let seats = [world.sit_at(0, SAVED)?, world.sit_at(0, KEEPER)?];
        // A first move gives each a shard of its own, or the directory would be slow before the claim.
        for host in [3, 1] {
            world.place(SAVED, host)?;
            world.place(KEEPER, host)?;
        }
        // A first visit after a move makes so many calls that a simulated worker may need most of the 20 ms for it.
        world.ask(seats[1], Deed::Nothing)?;
        world.directory.slow_for_all_but = Some((4, 5 * SECOND));
        world.order_move(SAVED, 2)?;
        world.until_step("claiming")?;
        let [moved, bystander] = world.longest_waits(seats, SECOND / 2)?;
        let is_brief = moved < 150 * MILLISECOND && bystander < 20 * MILLISECOND;
        ensure!(is_brief, Undisturbed, "they waited {moved} and {bystander} µs");
        let fenced = world.count_steps("fenced");
        world.order_move(KEEPER, 3)?;
        world.longest_waits(seats, 2 * SECOND)?;
        world.directory.slow_for_all_but = None;
        ensure!(world.count_steps("fenced") == fenced, Undisturbed, "a shard was stopped in vain");
        Ok(())
    });
}

/// The source's own writes are quick, so only its undone claims tell it to wait longer.
#[test]
fn a_directory_that_is_slow_for_all_targets_still_lets_a_drain_end() {
    tell_balanced(
        |_| {},
        |world| {
            world.directory.slow_for_all_but = Some((1, 500 * MILLISECOND));
            world.order_drain(1, Command::Drain);
            let drained = world.until_safe(1, 60 * SECOND);
            world.directory.slow_for_all_but = None;
            drained.map(drop)
        },
    );
}

#[test]
fn a_drain_has_more_moves_at_once_if_its_deadline_needs_them() {
    let slow_network = |plan: &mut Plan| {
        (plan.latency, plan.config.tuning.placement.few_actors) = (150 * MILLISECOND, 0);
    };
    tell_balanced(slow_network, |world| {
        world.order_drain(1, within(4));
        let (mut most, limit) = (0, world.now() + 4 * SECOND);
        while world.now() < limit {
            let moves = world.status(1)?.moves;
            most = most
                .max(moves.iter().filter(|it| it.step == "sending" || it.step == "fenced").count());
            world.run_for(50 * MILLISECOND)?;
        }
        ensure!(most > 2, Progress, "it had at most {most} moves at once");
        Ok(())
    });
}

/// With three nodes left and one of them dead, the others would take any node as a replica.
#[test]
fn a_drained_node_that_restarts_itself_is_given_nothing_until_it_is_uncordoned() {
    let four_nodes = |plan: &mut Plan| (plan.nodes, plan.config.rebalance) = (4, true);
    tell_with(four_nodes, |world| {
        let seat = world.sit(SAVED)?;
        world.order_drain(1, Command::Drain);
        world.until_safe(1, 20 * SECOND)?;
        let run = world.node_on(1);
        world.machines[1].paused_until = world.now() + 6 * SECOND;
        world.power_off(2)?;
        world.until("its restart", |world| world.node_on(1).is_some_and(|it| Some(it) != run))?;
        for _ in 0..500 {
            let status = world.status(1)?;
            let is_empty = status.drain.as_ref().is_some_and(|it| it.replicas_left == 0);
            ensure!(is_empty && status.ranges.is_empty(), NothingLost, "it is {status:?}");
            world.run_for(4 * MILLISECOND)?;
        }
        ensure!(world.drain_status(1)?.safe, Progress, "it doesn't say that it is safe again");
        world.ask(seat, Deed::Nothing)
    });
}
