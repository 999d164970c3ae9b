//! Whole zones that die, stall or are cut off, and how soon a death is noticed.

use std::collections::BTreeMap;

use decant_core::api::operator::{Command, Health};
use decant_core::ids::{NodeId, Range};

use super::stage::{SAVED, Seat, tell, tell_balanced, tell_with, tell_with_seeds};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Death, Host, Slowness, World, name};

const MINUTE: Micros = 60 * SECOND;

fn three_zones(plan: &mut Plan) {
    (plan.nodes, plan.zones, plan.actors) = (15, 3, 8);
    (plan.config.checkpoint_interval, plan.config.garbage_interval) =
        (std::time::Duration::from_secs(4), std::time::Duration::from_secs(20));
}

/// Seats a player outside the first zone at each actor, and then loses that zone. Nobody may wait for
/// `limit`, and the nodes of just that zone are given up.
fn lose_a_zone(
    world: &mut World,
    limit: Micros,
    strike: fn(&mut World, Host) -> Verdict,
) -> Verdict {
    let seats = (0..8).map(|actor| world.sit_at(1, actor)).collect::<Result<Vec<_>, _>>()?;
    let seats: [Seat; 8] = seats.try_into().ok().expect("there are eight");
    world.longest_waits(seats, 2 * SECOND)?;
    let nodes: Vec<NodeId> = (0..15).filter_map(|host| world.node_on(host)).collect();
    world.zone_of(0).into_iter().try_for_each(|host| strike(world, host))?;
    let waits = world.longest_waits(seats, limit)?;
    ensure!(waits.iter().all(|it| *it < limit - 10 * MILLISECOND), Progress, "waits of {waits:?}");
    let dead = |world: &World| {
        Vec::from_iter((0..15).filter(|host| world.directory.has_given_up(nodes[*host])))
    };
    ensure!(dead(world) == world.zone_of(0), Progress, "only {:?} are given up", dead(world));
    world.run_for(8 * SECOND)?;
    ensure!(dead(world) == world.zone_of(0), Undisturbed, "{:?} are given up", dead(world));
    Ok(())
}

fn cut_from_other_zones(world: &mut World, host: Host) -> Verdict {
    for other in (0..15).filter(|other| other % 3 != 0) {
        world.cut(host, other, MINUTE);
        world.cut(other, host, MINUTE);
    }
    Ok(())
}

#[test]
fn the_actors_of_a_zone_whose_processes_are_killed_answer_within_a_lease_and_a_little() {
    tell_balanced(three_zones, |world| {
        lose_a_zone(world, 1400 * MILLISECOND, |world, host| world.stop(host, Death::Killed))
    });
}

#[test]
fn those_of_a_zone_that_loses_power_answer_within_two_seconds() {
    tell_balanced(three_zones, |world| lose_a_zone(world, 2 * SECOND, World::power_off));
}

/// Each dial to a machine without power would cost its client a second or more.
#[test]
fn the_clients_of_a_zone_that_loses_power_resume_at_their_first_dial() {
    tell_balanced(three_zones, |world| {
        world.place(SAVED, 1)?;
        let seats = (0..60).map(|_| world.sit(SAVED)).collect::<Result<Vec<_>, _>>()?;
        let seats: [Seat; 60] = seats.try_into().ok().expect("there are sixty");
        world.zone_of(0).into_iter().try_for_each(|host| world.power_off(host))?;
        let longest = world.longest_waits(seats, 4 * SECOND)?.into_iter().max();
        ensure!(longest < Some(3 * SECOND), Progress, "a wait of {longest:?}");
        Ok(())
    });
}

#[test]
fn those_of_a_zone_whose_processes_stall_wait_for_one_more_timeout() {
    tell_balanced(three_zones, |world| {
        lose_a_zone(world, 3500 * MILLISECOND, |world, host| {
            world.machines[host].paused_until = world.now() + 14 * SECOND;
            Ok(())
        })
    });
}

#[test]
fn a_zone_that_is_cut_off_and_keeps_the_directory_gives_up_no_node_of_the_others() {
    tell_balanced(three_zones, |world| lose_a_zone(world, 2 * SECOND, cut_from_other_zones));
}

/// Each dead node has a next run from the moment of its death, and none of those reaches a replica.
#[test]
fn nor_do_its_actors_wait_for_its_nodes_if_those_restart_at_once() {
    tell_balanced(three_zones, |world| {
        lose_a_zone(world, 2 * SECOND, |world, host| {
            cut_from_other_zones(world, host)?;
            world.stop(host, Death::Killed).map(|()| world.start(host))
        })
    });
}

fn cut_two_zones(world: &mut World) {
    for one in world.zone_of(0) {
        for other in world.zone_of(1) {
            world.cut(one, other, MINUTE);
            world.cut(other, one, MINUTE);
        }
    }
}

/// The first two zones lose only each other. Nobody may be given up, and the players of all zones go on.
fn part_two_zones(world: &mut World) -> Verdict {
    let seats = (0..8).map(|actor| world.sit_at(actor as Host, actor));
    let seats = seats.collect::<Result<Vec<_>, _>>()?;
    let seats: [Seat; 8] = seats.try_into().ok().expect("there are eight");
    let nodes: Vec<NodeId> = (0..15).filter_map(|host| world.node_on(host)).collect();
    cut_two_zones(world);
    let waits = world.longest_waits(seats, 12 * SECOND)?;
    let dead = nodes.iter().filter(|it| world.directory.has_given_up(**it)).count();
    ensure!(dead == 0, Undisturbed, "{dead} nodes are given up");
    ensure!(waits.iter().all(|it| *it < 5 * SECOND), Progress, "waits of {waits:?}");

    world.power_off(12)?;
    world.run_for(8 * SECOND)?;
    ensure!(world.directory.has_given_up(nodes[12]), Progress, "a true death goes unnoticed");
    Ok(())
}

#[test]
fn two_zones_that_lose_only_each_other_give_up_no_node() {
    tell_balanced(three_zones, part_two_zones);
}

#[test]
fn nor_do_they_if_a_firewall_between_them_refuses_dials() {
    tell_balanced(three_zones, |world| {
        world.network.firewall_until = world.now() + 2 * MINUTE;
        part_two_zones(world)
    });
}

/// The `cut` parts the first two zones, and then a node loses its power. It is the one of its
/// `zone` with most nodes of the first two right after it on the ring, which are its coordinators.
fn die_between_parted_zones(
    world: &mut World,
    zone: Host,
    cut: impl FnOnce(&mut World) -> Verdict,
) -> Verdict {
    let parted = |it: &Host| world.ring_after(*it).iter().take_while(|it| *it % 3 != 2).count();
    let host = world.zone_of(zone).into_iter().max_by_key(parted).expect("the zone has nodes");
    (0..4).try_for_each(|actor| world.place(actor, host))?;
    let gateways = (0..15).filter(|it| *it != host).zip(0..8);
    let seats = gateways.map(|(gateway, actor)| world.sit_at(gateway, actor));
    let seats: [Seat; 8] = seats.collect::<Result<Vec<_>, _>>()?.try_into().ok().expect("eight");
    let nodes: Vec<NodeId> = (0..15).filter_map(|host| world.node_on(host)).collect();
    cut(world)?;
    world.power_off(host)?;
    let waits = world.longest_waits(seats, 8 * SECOND)?;
    let dead = Vec::from_iter((0..15).filter(|it| world.directory.has_given_up(nodes[*it])));
    ensure!(dead == [host], Undisturbed, "{dead:?} are given up, and n{host} has died");
    ensure!(waits.iter().all(|it| *it < 5 * SECOND), Progress, "waits of {waits:?}");
    Ok(())
}

#[test]
fn the_actors_of_a_node_that_dies_while_two_zones_are_parted_answer_within_five_seconds() {
    tell_balanced(three_zones, |world| {
        let (zone, after) = (world.plan.seed % 4, world.rng.u64(..6 * SECOND));
        die_between_parted_zones(world, zone.min(2) as Host, |world| {
            cut_two_zones(world);
            world.run_for(after)
        })
    });
}

#[test]
fn so_they_do_if_it_dies_at_the_moment_of_the_cut() {
    tell_balanced(three_zones, |world| {
        world.network.firewall_until = world.plan.seed % 2 * MINUTE;
        die_between_parted_zones(world, 2, |world| {
            cut_two_zones(world);
            Ok(())
        })
    });
}

#[test]
fn so_they_do_if_the_cut_loses_packets_only_one_way() {
    tell_balanced(three_zones, |world| {
        die_between_parted_zones(world, 2, |world| {
            for from in world.zone_of(0) {
                world.zone_of(1).into_iter().for_each(|to| world.cut(from, to, MINUTE));
            }
            world.run_for(3 * SECOND)
        })
    });
}

/// So it can be between two zones, for a node that is alone in its own. No pong comes, and others reach both sides.
#[test]
fn a_node_that_is_cut_from_all_that_it_watches_is_not_sick() {
    tell_with(
        |plan| plan.nodes = 9,
        |world| {
            world.run_for(3 * SECOND)?;
            for watched in world.ring_after(1).into_iter().rev().take(3) {
                world.cut(1, watched, MINUTE);
                world.cut(watched, 1, MINUTE);
            }
            world.run_for(20 * SECOND)?;
            let health = world.status(1)?.health;
            ensure!(health.state == Health::Well, Undisturbed, "it has {health:?}");
            Ok(())
        },
    );
}

/// Neither a drained node nor a new one has a log that could commit.
#[test]
fn nor_do_they_give_up_a_node_that_drains_or_one_that_starts() {
    tell_balanced(three_zones, |world| {
        cut_two_zones(world);
        world.run_for(8 * SECOND)?;
        let foes = |it: &Host| world.ring_after(*it)[..3].iter().filter(|it| *it % 3 == 1).count();
        let host = world.zone_of(0).into_iter().max_by_key(foes).expect("the zone has nodes");
        world.order_drain(host, Command::Drain);
        let newcomer = world.add_machine();
        world.start(newcomer);
        let nodes = Vec::from_iter((0..=newcomer).filter_map(|host| world.node_on(host)));
        world.run_for(30 * SECOND)?;
        let dead = nodes.iter().position(|it| world.directory.has_given_up(*it));
        ensure!(dead.is_none(), Undisturbed, "{dead:?} is given up, and n{host} drains");
        world.until_safe(host, 40 * SECOND).map(drop)
    });
}

#[test]
fn a_node_that_reaches_only_its_replicas_gives_up_no_other() {
    tell_with(
        |plan| plan.nodes = 12,
        |world| {
            world.run_for(2 * SECOND)?;
            let me = world.node_on(1).expect("it runs");
            let record = world.directory.keys[&format!("member/{me}")].clone();
            let others = world.ring_after(1).into_iter();
            let others = Vec::from_iter(others.filter_map(|it| Some((it, world.node_on(it)?))));
            for &(host, _) in others.iter().filter(|(_, id)| !record.contains(&id.to_string())) {
                world.cut(1, host, MINUTE);
                world.cut(host, 1, MINUTE);
            }
            world.run_for(12 * SECOND)?;
            let dead = others.iter().find(|(_, id)| world.directory.has_given_up(*id));
            ensure!(dead.is_none(), Undisturbed, "{dead:?} is given up");
            Ok(())
        },
    );
}

#[test]
fn no_node_is_called_sick_because_the_zones_are_far_apart() {
    tell_balanced(three_zones, |world| {
        world.network.between_zones = 15 * MILLISECOND;
        world.run_for(10 * SECOND)?;
        for host in world.running() {
            let health = world.status(host)?.health;
            ensure!(health.state == Health::Well, Undisturbed, "n{host} has {health:?}");
        }
        Ok(())
    });
}

/// The third zone has only n2.
fn with_a_lone_node(plan: &mut Plan) {
    (plan.nodes, plan.zones) = (5, 3);
}

#[test]
fn nor_is_the_only_node_of_a_zone_unless_its_own_network_turns_slow() {
    tell_with(with_a_lone_node, |world| {
        world.network.between_zones = 15 * MILLISECOND;
        for _ in 0..20 {
            world.run_for(SECOND)?;
            let health = world.status(2)?.health;
            ensure!(health.state == Health::Well, Undisturbed, "it has {health:?}");
        }
        world.machines[2].slowness =
            Slowness { until: Micros::MAX, link: 30 * MILLISECOND, ..Slowness::default() };
        world.run_for(10 * SECOND)?;
        ensure!(world.status(2)?.health.state != Health::Well, Progress, "it isn't called sick");
        Ok(())
    });
}

#[test]
fn nor_is_a_node_whose_only_mate_in_its_zone_is_slow() {
    tell_with(
        |plan| (plan.nodes, plan.zones) = (8, 3),
        |world| {
            world.network.between_zones = 15 * MILLISECOND;
            world.machines[5].slowness =
                Slowness { until: Micros::MAX, link: 40 * MILLISECOND, ..Slowness::default() };
            world.run_for(10 * SECOND)?;
            let [sound, slow] = [world.status(2)?.health.state, world.status(5)?.health.state];
            let is_right = sound == Health::Well && slow != Health::Well;
            ensure!(is_right, Progress, "n2 is {sound:?}, and its slow mate {slow:?}");
            Ok(())
        },
    );
}

/// The share of all actors that each running machine has.
fn shares(world: &mut World) -> Result<BTreeMap<String, f64>, Violation> {
    world.ask_for_statuses()?;
    let records = world.directory.keys.iter().filter(|(key, _)| key.starts_with("shard/"));
    let mut shares = BTreeMap::new();
    for (_, value) in records {
        let record: Shard = serde_json::from_str(value).expect("it is a shard's record");
        let host = world.host_of(record.owner).map_or("nobody".into(), name);
        *shares.entry(host).or_default() += record.range.share();
    }
    Ok(shares)
}

#[derive(serde::Deserialize)]
struct Shard {
    range: Range,
    owner: NodeId,
}

#[test]
fn the_shards_of_a_lost_zone_are_spread_over_all_other_nodes() {
    tell_balanced(three_zones, |world| {
        world.zone_of(0).into_iter().try_for_each(|host| world.stop(host, Death::Killed))?;
        world.run_for(1400 * MILLISECOND)?;
        let shares = shares(world)?;
        let is_even = shares.len() == 10 && shares.values().all(|it| (0.06..0.14).contains(it));
        ensure!(is_even, Progress, "the shares are {shares:?}");
        Ok(())
    });
}

#[test]
fn after_a_restart_of_all_nodes_each_has_its_own_shards() {
    tell_balanced(three_zones, |world| {
        let before = shares(world)?;
        (0..15).try_for_each(|host| world.stop(host, Death::Killed))?;
        (0..15).for_each(|host| world.start(host));
        world.run_for(1600 * MILLISECOND)?;
        let after = shares(world)?;
        ensure!(after == before, Progress, "{before:?} has become {after:?}");
        Ok(())
    });
}

/// A player at the first node, who has kept an actor on the second busy.
fn busy_seat(world: &mut World) -> Result<Seat, Violation> {
    world.place(SAVED, 1)?;
    let seat = world.sit_at(0, SAVED)?;
    world.longest_waits([seat], 2 * SECOND).map(|_| seat)
}

#[test]
fn the_actors_of_a_busy_node_that_is_killed_answer_within_half_a_lease_and_a_little() {
    tell_with(
        |_| {},
        |world| {
            let seat = busy_seat(world)?;
            world.stop(1, Death::Killed)?;
            let [wait] = world.longest_waits([seat], SECOND)?;
            ensure!(wait < 700 * MILLISECOND, Progress, "a wait of {wait} µs");
            Ok(())
        },
    );
}

#[test]
fn a_quick_node_that_gets_no_cpu_time_for_over_two_seconds_is_not_given_up() {
    tell_with(
        |_| {},
        |world| {
            let (seat, node) = (busy_seat(world)?, world.node_on(1).expect("it runs"));
            world.machines[1].paused_until = world.now() + 2500 * MILLISECOND;
            world.ask(seat, Deed::Nothing)?;
            ensure!(!world.directory.has_given_up(node), Undisturbed, "n1 is given up");
            Ok(())
        },
    );
}

#[test]
fn a_node_whose_process_has_just_been_slow_is_given_up_soon_once_its_machine_is_off() {
    strike_after_pauses(3 * SECOND, |world| world.power_off(1));
}

/// It looks just as it did while it was slow.
#[test]
#[should_panic(expected = "a wait of")]
fn known_issue_a_node_that_has_just_been_slow_is_given_up_in_time_if_it_freezes() {
    strike_after_pauses(5 * SECOND, |world| {
        world.machines[1].paused_until = world.now() + 20 * SECOND;
        Ok(())
    });
}

fn strike_after_pauses(limit: Micros, strike: fn(&mut World) -> Verdict) {
    tell_with(
        |_| {},
        |world| {
            let (seat, node) = (busy_seat(world)?, world.node_on(1).expect("it runs"));
            for _ in 0..4 {
                world.machines[1].paused_until = world.now() + 2 * SECOND;
                world.run_for(2300 * MILLISECOND)?;
            }
            ensure!(!world.directory.has_given_up(node), Undisturbed, "n1 is given up");
            strike(world)?;
            let [wait] = world.longest_waits([seat], 6 * SECOND)?;
            ensure!(wait < limit, Progress, "a wait of {wait} µs");
            Ok(())
        },
    );
}

#[test]
fn a_node_that_refuses_only_one_peer_is_not_given_up() {
    tell_with(
        |_| {},
        |world| {
            let (node, watcher) = (world.node_on(1).expect("it runs"), world.ring_after(1)[0]);
            world.network.firewall_until = world.now() + MINUTE;
            world.cut(1, watcher, MINUTE);
            world.cut(watcher, 1, MINUTE);
            world.run_for(20 * SECOND)?;
            ensure!(!world.directory.has_given_up(node), Undisturbed, "n1 is given up");
            Ok(())
        },
    );
}

/// The directory is out for 12 s, and `cut` strikes with it. Returns the machines that are given up afterwards.
fn given_up_after_an_outage(
    world: &mut World,
    cut: fn(&mut World, Host, Host),
) -> Result<Vec<Host>, Violation> {
    world.run_for(2 * SECOND)?;
    let nodes = Vec::from_iter((0..5).filter_map(|host| world.node_on(host)));
    for host in 0..5 {
        world.cut_directory(host, world.now() + 12 * SECOND);
        (0..5).filter(|other| *other != host).for_each(|other| cut(world, host, other));
    }
    world.run_for(25 * SECOND)?;
    Ok(Vec::from_iter((0..5).filter(|host| world.directory.has_given_up(nodes[*host]))))
}

#[test]
fn the_end_of_an_outage_costs_no_node_whose_links_return_a_moment_later() {
    tell(|world| {
        let dead =
            given_up_after_an_outage(world, |world, from, to| world.cut(from, to, 13 * SECOND))?;
        ensure!(dead.is_empty(), Undisturbed, "{dead:?} are given up");
        Ok(())
    });
}

#[test]
fn the_end_of_an_outage_costs_only_the_node_that_is_cut_from_all_others() {
    tell(|world| {
        let dead = given_up_after_an_outage(world, |world, from, to| {
            if from == 1 || to == 1 {
                world.cut(from, to, MINUTE);
            }
        })?;
        ensure!(dead == [1], Undisturbed, "{dead:?} are given up");
        Ok(())
    });
}

#[test]
fn the_end_of_an_outage_costs_no_node_that_refuses_only_one_peer() {
    tell(|world| {
        world.network.firewall_until = world.now() + MINUTE;
        let dead = given_up_after_an_outage(world, |world, from, to| {
            if from + to == 1 {
                world.cut(from, to, MINUTE);
            }
        })?;
        ensure!(dead.is_empty(), Undisturbed, "{dead:?} are given up");
        Ok(())
    });
}

/// A firewall makes a running node seem gone, so that it is declared dead long before its lease ends. The
/// judge finds any turn that it starts once another node runs the actor.
#[test]
fn a_node_behind_a_firewall_runs_its_last_turn_before_the_new_owner_runs_the_first() {
    tell_with(
        |_| {},
        |world| {
            let (seat, local) = (busy_seat(world)?, world.sit_at(1, SAVED)?);
            world.network.firewall_until = world.now() + MINUTE;
            world.cut_directory(1, world.now() + MINUTE);
            for other in [0, 2, 3, 4] {
                world.cut(1, other, MINUTE);
                world.cut(other, 1, MINUTE);
            }
            world.send_from(seat, Deed::Nothing)?;
            for _ in 0..100 {
                world.send_from(local, Deed::Nothing)?;
                world.run_for(10 * MILLISECOND)?;
            }
            ensure!(world.is_answered(seat), Progress, "the actor isn't back after a second");
            Ok(())
        },
    );
}

#[test]
fn the_first_node_of_a_zone_is_not_given_every_log() {
    tell_with(
        |plan| (plan.nodes, plan.zones, plan.late_zone_from) = (14, 2, 14),
        |world| {
            let first = world.add_machine();
            world.start(first);
            world.run_for(5 * SECOND)?;
            let mut segments = world.machines[first].disk.inventory().segments;
            segments.dedup_by_key(|it| it.0.writer);
            ensure!(segments.len() == 6, Progress, "it has {} logs", segments.len());
            Ok(())
        },
    );
}

/// The five keep their leases, since their replicas are among them. So they can't tell the cut from an election.
fn tell_of_a_short_split(seeds: std::ops::Range<u64>) {
    tell_with_seeds(
        seeds,
        |plan| (plan.nodes, plan.zones) = (15, 0),
        |world| {
            world.run_for(3 * SECOND)?;
            let nodes = Vec::from_iter((0..15).filter_map(|host| world.node_on(host)));
            let few = world.ring_after(0)[..5].to_vec();
            for host in 0..15 {
                let outage = if few.contains(&host) { 2400 } else { 2000 };
                world.cut_directory(host, world.now() + outage * MILLISECOND);
                for other in (0..15).filter(|it| few.contains(it) != few.contains(&host)) {
                    world.cut(host, other, 2800 * MILLISECOND);
                }
            }
            world.run_for(10 * SECOND)?;
            let dead = nodes.iter().filter(|it| world.directory.has_given_up(**it)).count();
            ensure!(dead == 0, Undisturbed, "{dead} sound nodes were declared dead");
            Ok(())
        },
    );
}

#[test]
fn a_short_split_that_takes_the_leader_of_etcd_along_costs_no_node() {
    tell_of_a_short_split(super::stage::seeds());
}

/// In about one draw of a hundred, the write of a watcher that has yet to notice the outage lands all the same.
#[test]
#[should_panic(expected = "sound nodes were declared dead")]
fn known_issue_no_draw_of_a_short_split_costs_a_node() {
    tell_of_a_short_split(10..2000);
}
