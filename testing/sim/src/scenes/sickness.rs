//! Nodes that are slow and alive: who is named, who is spared, who empties itself, and who returns.

use std::net::SocketAddrV4;

use decant_core::api::config::Config;
use decant_core::api::door::DoorId;
use decant_core::api::operator::{Command, Health, NodeStatus};

use super::stage::{KEEPER, SAVED, Seat, tell_with, tell_with_any_hosts};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Host, Slowness, World};
use crate::{Fault, Plan};

const BAD_NETWORK: Slowness = Slowness {
    until: Micros::MAX,
    link: 30 * MILLISECOND,
    resend: 0,
    pass: 0,
    reads_slowly: false,
    has_no_time: false,
    sync: 0,
    kilobyte: 0,
};
const SLOW_DISK: Slowness = Slowness { link: 0, sync: 80 * MILLISECOND, ..BAD_NETWORK };
const STARVED: Slowness = Slowness { link: 0, pass: 60 * MILLISECOND, ..BAD_NETWORK };

/// Well over the time after which a sick node empties itself.
const A_GOOD_WHILE: Micros = 25 * SECOND;

/// Six nodes with two doors each, in which a death or a reconnect fails the story.
fn gentle(plan: &mut Plan) {
    let door = |number| DoorId(SocketAddrV4::new([10, 0, 0, number].into(), 443));
    (plan.nodes, plan.faults) = (6, Vec::new());
    plan.config = Config { fresh_address_key: plan.config.fresh_address_key, ..Config::default() };
    plan.config.doors.doors = (0..12).map(door).collect();
}

fn without_self_emptying(plan: &mut Plan) {
    gentle(plan);
    plan.config.self_emptying = false;
}

impl World {
    fn records_of(&self, prefix: &str, host: Host) -> impl Iterator<Item = (&String, &String)> {
        let id = self.node_on(host).expect("it is running").to_string();
        let of_prefix = self.directory.keys.iter().filter(move |it| it.0.starts_with(prefix));
        of_prefix.filter(move |(key, value)| key.contains(&id) || value.contains(&id))
    }

    /// By the directory, since a slow node is slow to say.
    fn health(&self, host: Host) -> Health {
        let says = |word| self.records_of("standing/", host).any(|(_, it)| it.contains(word));
        match (says("sick"), says("emptying")) {
            (true, _) => Health::Sick,
            (_, true) => Health::Emptying,
            _ => Health::Well,
        }
    }

    /// How many doors and shards a node has, and how many other nodes' logs it keeps.
    fn holdings(&self, host: Host) -> [usize; 3] {
        let count = |prefix| self.records_of(prefix, host).count();
        [count("door/"), count("shard/"), count("member/") - 1]
    }

    /// Returns how long it took.
    fn await_health(&mut self, host: Host, health: Health) -> Result<Micros, Violation> {
        let since = self.now();
        self.wait_until("the node's health doesn't change", |world| {
            Ok((world.health(host) != health).then(|| format!("it isn't {health:?}")))
        })?;
        Ok(self.now() - since)
    }

    fn await_emptying(&mut self, host: Host) -> Verdict {
        self.await_health(host, Health::Emptying)?;
        self.wait_until("the node doesn't become empty", |world| {
            let holdings = world.holdings(host);
            Ok((holdings != [0; 3]).then(|| format!("{holdings:?}")))
        })
    }

    /// Runs for a good while, in which `is_right` must hold for all nodes' healths.
    fn watch_healths(&mut self, is_right: impl Fn(&[Health]) -> bool) -> Verdict {
        for _ in 0..A_GOOD_WHILE / (SECOND / 10) {
            self.run_for(SECOND / 10)?;
            let all: Vec<_> = self.running().into_iter().map(|host| self.health(host)).collect();
            ensure!(is_right(&all), Progress, "the nodes are {all:?}");
        }
        Ok(())
    }

    fn mend(&mut self, host: Host) {
        self.machines[host].slowness = Slowness::default();
    }

    fn await_drain(&mut self, host: Host) -> Verdict {
        self.drain(host);
        self.wait_until("the drain doesn't end", |world| {
            Ok((!world.machines[host].retired).then(String::new))
        })
    }

    fn share_of(&mut self, host: Host) -> Result<f64, Violation> {
        let NodeStatus { ranges, .. } = self.status(host)?;
        Ok(ranges.iter().map(|range| range.share()).sum())
    }

    fn send_burst(&mut self, seat: Seat) -> Verdict {
        (0..10).try_for_each(|_| self.send_from(seat, Deed::Nothing))?;
        self.run_for(SECOND / 10)
    }
}

#[test]
fn a_node_with_a_bad_network_a_slow_disk_or_little_cpu_is_named_and_empties_itself() {
    fn story(world: &mut World, slowness: Slowness, symptom: &str) -> Verdict {
        let seat = world.sit(SAVED)?;
        let host = (world.owner(SAVED)? + 1) % 6;
        world.machines[host].slowness = slowness;
        let took = world.await_health(host, Health::Sick)?;
        ensure!(took < 10 * SECOND, Progress, "it was named after {took} us");
        world.order(host, Command::Status);
        world.run_for(SECOND / 2)?;
        let warnings = world.operator.statuses[&host].warnings.concat();
        ensure!(warnings.contains(symptom), Progress, "it warns: {warnings}");
        world.order(host, Command::Status);
        world.run_for(SECOND / 2)?;
        let is_avoided = world.operator.statuses[&host].health.is_avoided;
        ensure!(is_avoided, Progress, "it doesn't ask the load balancer to pass it over");
        world.await_emptying(host)?;
        world.watch_healths(|all| all[host] == Health::Emptying)?;
        world.ask(seat, Deed::Nothing)
    }
    tell_with(gentle, |world| story(world, BAD_NETWORK, "round trips"));
    tell_with(gentle, |world| story(world, SLOW_DISK, "disk"));
    tell_with(gentle, |world| story(world, STARVED, "slower than its peers"));
}

#[test]
fn a_node_whose_passes_take_several_ticks_is_named_in_time() {
    tell_with(gentle, |world| {
        world.machines[0].slowness = Slowness { pass: 300 * MILLISECOND, ..STARVED };
        let took = world.await_health(0, Health::Sick)?;
        ensure!(took < 10 * SECOND, Progress, "it was named after {took} us");
        Ok(())
    });
}

/// Its rounds end late, so more of its work falls into each.
#[test]
fn a_starved_node_with_about_its_share_of_the_work_is_not_excused_as_busy() {
    let one_actor_each = |plan: &mut Plan| {
        gentle(plan);
        (plan.actors, plan.config.rebalance) = (6, false);
        // Its actor gets one visit for 60 messages, so with slow turns it would be overloaded as well.
        plan.turn_time = Some(1);
    };
    tell_with(one_actor_each, |world| {
        let mut seats = Vec::new();
        for host in 0..6 {
            world.place(host as u32, host)?;
            seats.push(world.sit_at(host, host as u32)?);
        }
        world.machines[0].slowness = Slowness { pass: 300 * MILLISECOND, ..STARVED };
        let limit = world.now() + A_GOOD_WHILE;
        // A tenth more than the others have is no excuse, unless a long round is added to it.
        let mut more = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0].into_iter().cycle();
        while world.health(0) != Health::Emptying {
            ensure!(world.now() < limit, Progress, "it is only {:?}", world.health(0));
            let mut senders = seats.iter().chain(&seats[..more.next().expect("it cycles")]);
            senders.try_for_each(|&seat| world.send_from(seat, Deed::Nothing))?;
            world.run_for(SECOND / 100)?;
        }
        Ok(())
    });
}

#[test]
fn a_sick_node_keeps_what_it_has_and_gets_nothing_from_a_drain_or_a_recovery() {
    let with_a_death = |plan: &mut Plan| {
        without_self_emptying(plan);
        plan.faults = vec![Fault::Crash];
    };
    tell_with(with_a_death, |world| {
        world.machines[0].slowness = BAD_NETWORK;
        world.await_health(0, Health::Sick)?;
        let (before, share) = (world.holdings(0), world.share_of(0)?);
        let logs_kept = |world: &World| -> Vec<String> {
            world.records_of("member/", 0).map(|(key, _)| key.clone()).collect()
        };
        let kept_before = logs_kept(world);
        world.await_drain(1)?;
        world.power_off(2)?;
        world.watch_healths(|all| all[0] == Health::Sick)?;
        let (after, share_after) = (world.holdings(0), world.share_of(0)?);
        ensure!(after[0] == before[0], Progress, "its doors went from {before:?} to {after:?}");
        let has_kept_its_share = (share_after - share).abs() < 1e-9;
        ensure!(has_kept_its_share, Progress, "{share} became {share_after}");
        let is_old = logs_kept(world).iter().all(|log| kept_before.contains(log));
        ensure!(is_old, Progress, "it was given a replica");
        Ok(())
    });
}

#[test]
fn no_client_hands_over_to_a_sick_node() {
    let without_doors = |plan: &mut Plan| {
        without_self_emptying(plan);
        plan.config.doors.doors.clear();
    };
    tell_with(without_doors, |world| {
        (0..30).try_for_each(|_| world.sit(SAVED).map(drop))?;
        world.machines[0].slowness = BAD_NETWORK;
        world.await_health(0, Health::Sick)?;
        let before = world.status(0)?.connections;
        (1..3).try_for_each(|host| world.await_drain(host))?;
        let after = world.status(0)?.connections;
        ensure!(after == before, Progress, "it had {before} clients, and has {after}");
        Ok(())
    });
}

#[test]
fn a_sick_node_takes_what_nobody_else_can() {
    let of_three = |plan: &mut Plan| {
        without_self_emptying(plan);
        (plan.nodes, plan.config.replicas) = (3, 1);
    };
    tell_with(of_three, |world| {
        let seat = world.sit(SAVED)?;
        world.machines[0].slowness = SLOW_DISK;
        world.await_health(0, Health::Sick)?;
        (1..3).for_each(|host| world.drain(host));
        world.until("the drains' end", |world| world.running() == [0])?;
        ensure!(!world.status(0)?.health.is_avoided, Progress, "the last node turns clients away");
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn a_slow_network_for_everyone_makes_nobody_sick() {
    tell_with(gentle, |world| {
        world.machines.iter_mut().for_each(|machine| machine.slowness = BAD_NETWORK);
        world.watch_healths(|all| all.iter().all(|it| *it == Health::Well))
    });
}

#[test]
fn a_freeze_makes_nobody_sick() {
    tell_with(gentle, |world| {
        world.machines[0].paused_until = world.now() + SECOND;
        world.watch_healths(|all| all.iter().all(|it| *it == Health::Well))
    });
}

#[test]
fn slowness_that_follows_an_actor_empties_nobody() {
    tell_with(gentle, |world| {
        let seat = world.sit(SAVED)?;
        let host = world.owner(SAVED)?;
        world.machines[host].slowness = STARVED;
        for _ in 0..A_GOOD_WHILE / (SECOND / 10) {
            world.send_burst(seat)?;
            ensure!(world.health(host) != Health::Emptying, Progress, "it empties itself");
        }
        ensure!(world.health(host) == Health::Sick, Progress, "it doesn't stand out");
        Ok(())
    });
}

#[test]
fn a_busy_node_with_a_bad_network_empties_itself() {
    tell_with(gentle, |world| {
        let seat = world.sit(SAVED)?;
        let host = world.owner(SAVED)?;
        world.machines[host].slowness = BAD_NETWORK;
        (0..A_GOOD_WHILE / (SECOND / 10)).try_for_each(|_| world.send_burst(seat))?;
        ensure!(world.owner(SAVED)? != host, Progress, "it keeps its actor");
        Ok(())
    });
}

#[test]
fn of_two_nodes_that_fall_sick_together_only_one_empties_itself() {
    let with_late_views = |plan: &mut Plan| {
        gentle(plan);
        (plan.nodes, plan.directory_latency) = (9, 200 * MILLISECOND);
    };
    tell_with(with_late_views, |world| {
        let mut ring = world.running();
        ring.sort_by_key(|host| world.node_on(*host));
        // Neither is among those that the other compares itself with.
        let sick = [ring[0], ring[4]];
        sick.into_iter().for_each(|host| world.machines[host].slowness = SLOW_DISK);
        world.watch_healths(|all| sick.iter().any(|host| all[*host] != Health::Emptying))?;
        let healths = sick.map(|host| world.health(host));
        let is_right = healths.contains(&Health::Sick) && healths.contains(&Health::Emptying);
        ensure!(is_right, Progress, "they are {healths:?}");
        Ok(())
    });
}

#[test]
fn a_sick_node_stays_if_the_rest_would_lack_replicas_or_room() {
    fn story(world: &mut World) -> Verdict {
        world.machines[0].slowness = BAD_NETWORK;
        world.await_health(0, Health::Sick)?;
        world.watch_healths(|all| all[0] == Health::Sick)
    }
    tell_with(
        |plan| {
            gentle(plan);
            plan.nodes = 3;
        },
        story,
    );
    tell_with(
        |plan| {
            gentle(plan);
            plan.config.max_state_bytes = 2000;
        },
        |world| {
            let seat = world.sit(SAVED)?;
            world.place(SAVED, 0)?;
            world.ask(seat, Deed::Resize(20_000))?;
            story(world)
        },
    );
}

#[test]
fn a_node_that_has_emptied_itself_returns_when_it_is_needed() {
    tell_with(
        |plan| {
            gentle(plan);
            plan.nodes = 4;
        },
        |world| {
            world.machines[0].slowness = BAD_NETWORK;
            world.await_emptying(0)?;
            world.await_drain(1)?;
            ensure!(world.health(0) == Health::Sick, Progress, "it is {:?}", world.health(0));
            Ok(())
        },
    );
}

#[test]
fn a_node_that_stays_well_is_filled_again_and_later_each_time() {
    tell_with(gentle, |world| {
        for least in [25 * SECOND, 55 * SECOND] {
            world.machines[0].slowness = BAD_NETWORK;
            world.await_emptying(0)?;
            world.mend(0);
            let took = world.await_health(0, Health::Well)?;
            ensure!(took > least, Progress, "it returned after {took} us");
            world.wait_until("the cluster doesn't come to rest", World::unrest)?;
            let is_filled = world.share_of(0)? > 0.14;
            ensure!(is_filled, Progress, "it wasn't filled");
        }
        Ok(())
    });
}

#[test]
fn an_operator_can_keep_a_sick_node_or_drain_it_for_good() {
    tell_with(gentle, |world| {
        world.machines[0].slowness = BAD_NETWORK;
        world.await_emptying(0)?;
        world.order(0, Command::Uncordon);
        world.await_health(0, Health::Sick)?;
        world.watch_healths(|all| all[0] == Health::Sick)
    });
    // The order comes while the node empties itself, and after it has.
    fn drain_after(world: &mut World, wait: Micros) -> Verdict {
        world.machines[0].slowness = BAD_NETWORK;
        world.await_emptying(0)?;
        let drain = world.status(0)?.drain;
        ensure!(drain.is_some_and(|it| !it.safe), Progress, "it says that it is safe, unasked");
        world.run_for(wait)?;
        let is_drained = world.records_of("standing/", 0).any(|(_, it)| it.contains("drained"));
        ensure!(!is_drained, Progress, "it has ended its drain, unasked");
        world.await_drain(0)
    }
    tell_with(gentle, |world| drain_after(world, 0));
    tell_with(gentle, |world| drain_after(world, 5 * SECOND));
}

#[test]
fn a_slow_nodes_idle_client_is_not_taken_for_away() {
    tell_with(without_self_emptying, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.machines[0].slowness =
            Slowness { until: Micros::MAX, pass: 300 * MILLISECOND, ..Slowness::default() };
        world.run_for(200 * SECOND)?;
        let was_away = world.has_run(|it| matches!(it, Input::Away(_)));
        ensure!(!was_away, Undisturbed, "a connected client was taken for away");
        world.mend(0);
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn a_node_is_not_given_up_however_long_its_silences_become() {
    fn story(world: &mut World, worsen: fn(&mut Slowness, Micros)) -> Verdict {
        world.machines[0].slowness.until = Micros::MAX;
        for step in 1..=24 {
            worsen(&mut world.machines[0].slowness, step * 200 * MILLISECOND);
            world.run_for(2 * SECOND)?;
        }
        world.mend(0);
        world.run_for(5 * SECOND)
    }
    tell_with(without_self_emptying, |world| story(world, |it, gap| it.resend = gap));
    tell_with(without_self_emptying, |world| story(world, |it, gap| it.pass = gap));
}

#[test]
fn a_node_that_was_slow_and_then_dies_is_given_up() {
    let with_a_death = |plan: &mut Plan| {
        gentle(plan);
        plan.faults = vec![Fault::Crash];
    };
    tell_with(with_a_death, |world| {
        world.machines[0].slowness = Slowness { resend: SECOND, ..BAD_NETWORK };
        world.run_for(8 * SECOND)?;
        let node = world.node_on(0).expect("it is running");
        world.power_off(0)?;
        world.until("its death", |world| world.directory.has_given_up(node))
    });
}

#[test]
fn a_sick_node_leaves_the_recovery_of_its_neighbour_to_a_healthy_one() {
    let with_a_death = |plan: &mut Plan| {
        without_self_emptying(plan);
        plan.faults = vec![Fault::Crash];
    };
    tell_with(with_a_death, |world| {
        world.wait_until("the cluster doesn't come to rest", World::unrest)?;
        let mut ring = world.running();
        ring.sort_by_key(|host| world.node_on(*host));
        world.machines[ring[1]].slowness = SLOW_DISK;
        world.await_health(ring[1], Health::Sick)?;
        world.run_for(2 * SECOND)?;
        world.power_off(ring[0])?;
        world.until_step("offered")?;
        let coordinator = world.last_mover;
        ensure!(coordinator == ring[2], Progress, "n{coordinator} of {ring:?} coordinates");
        Ok(())
    });
}

/// Other replicas would be no quicker, and a new segment would cross the slow link once more.
#[test]
fn a_node_whose_own_network_is_slow_keeps_its_replicas() {
    tell_with(without_self_emptying, |world| {
        world.wait_until("the cluster doesn't come to rest", World::unrest)?;
        let key = format!("member/{}", world.node_on(0).expect("it is running"));
        // The record also says where the log starts, which a checkpoint may change.
        let segments = |world: &World| {
            world.directory.keys[&key].split_once("segments").expect("it has a log").1.to_owned()
        };
        let before = segments(world);
        for step in 1..=24 {
            world.machines[0].slowness = Slowness { link: step * 100 * MILLISECOND, ..BAD_NETWORK };
            world.run_for(2 * SECOND)?;
        }
        let after = segments(world);
        world.mend(0);
        ensure!(after == before, Progress, "{before} became {after}");
        world.run_for(10 * SECOND)
    });
}

/// How long the shards of the first node take to leave, once it is starved and has begun to empty itself.
fn time_to_empty_itself(world: &mut World) -> Result<Micros, Violation> {
    world.wait_until("the cluster doesn't come to rest", World::unrest)?;
    world.machines[0].slowness = Slowness { pass: 120 * MILLISECOND, ..STARVED };
    world.await_health(0, Health::Emptying)?;
    let began = world.now();
    world.wait_until("the node keeps shards", |world| {
        Ok((world.holdings(0)[1] > 0).then(String::new))
    })?;
    Ok(world.now() - began)
}

/// Its pressure never falls. Targets with several hosts take its shards in many small moves.
#[test]
fn a_starved_node_empties_itself_sooner_than_a_drain_is_planned() {
    tell_with_any_hosts(gentle, |world| {
        let took = time_to_empty_itself(world)?;
        ensure!(took < 8 * SECOND, Progress, "it took {took} us");
        Ok(())
    });
}

/// Only its deadline sets the pace of those.
#[test]
fn a_starved_node_copies_large_states_sooner_than_a_drain_is_planned() {
    let slow_copies = |plan: &mut Plan| {
        gentle(plan);
        plan.config.bulk_bytes_per_second = 1 << 20;
    };
    tell_with(slow_copies, |world| {
        world.wait_until("the cluster doesn't come to rest", World::unrest)?;
        for actor in [KEEPER, SAVED] {
            world.place(actor, 0)?;
            let seat = world.sit_at(1, actor)?;
            world.ask(seat, Deed::Resize(4 << 20))?;
        }
        let took = time_to_empty_itself(world)?;
        ensure!(took < 20 * SECOND, Progress, "it took {took} us");
        Ok(())
    });
}

#[test]
fn the_doors_leave_a_node_that_takes_long_to_read_what_has_come() {
    tell_with(without_self_emptying, |world| {
        world.wait_until("the cluster doesn't come to rest", World::unrest)?;
        for step in 1..=8 {
            let pass = step * 50 * MILLISECOND;
            world.machines[0].slowness = Slowness { pass, reads_slowly: true, ..STARVED };
            world.run_for(SECOND)?;
        }
        let deadline = world.now() + 90 * SECOND;
        world.order_drain(0, Command::Drain);
        while world.holdings(0)[0] > 0 {
            ensure!(world.now() < deadline, Progress, "it still has {:?}", world.holdings(0));
            world.run_for(SECOND)?;
        }
        world.mend(0);
        world.until_safe(0, 90 * SECOND).map(drop)
    });
}

/// Each change of the way has all unacknowledged mail sent again, which a slow node can least afford.
#[test]
fn a_node_that_is_only_slow_takes_no_detour_and_is_reached_by_none() {
    tell_with(without_self_emptying, |world| {
        world.place(SAVED, 2)?;
        let seat = world.sit_at(1, SAVED)?;
        world.plan.faults.push(Fault::Crash);
        for step in 1..=10 {
            world.machines[2].slowness = Slowness { link: step * 100 * MILLISECOND, ..BAD_NETWORK };
            world.run_for(SECOND)?;
        }
        for _ in 0..200 {
            world.send_from(seat, Deed::Nothing)?;
            world.run_for(50 * MILLISECOND)?;
            let warnings = [world.status(1)?.warnings, world.status(2)?.warnings].concat();
            let has_detour = warnings.iter().any(|it| it.contains("can't reach"));
            ensure!(!has_detour, Progress, "their warnings are {warnings:?}");
        }
        world.mend(2);
        world.run_for(10 * SECOND)
    });
}
