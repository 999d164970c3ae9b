//! In a large cluster, no node has to do with every other, and it outlives a zone all the same.

use std::time::Duration;

use decant_core::api::config::Config;
use decant_core::api::operator::Command;

use super::stage::{A_ROUND, SAVED, perform, plan, tell_with};
use crate::agenda::{Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::{Death, Host, World};
use crate::{Plan, Trace};

/// With one seed, since such a cluster is costly.
pub(super) fn tell_of(nodes: usize, story: impl Fn(&mut World) -> Verdict) {
    let mut plan = Plan { nodes, zones: 3, ..plan(0) };
    plan.config.tuning.fleet.all_link_up_to = 0;
    plan.config.garbage_interval = Duration::from_secs(2);
    perform(&mut World::new(plan, Trace::Story), story).unwrap();
}

#[test]
fn a_founding_a_round_of_the_collector_and_a_jump_of_all_clocks_open_few_links() {
    tell_of(120, |world| {
        world.put_to_bed(SAVED)?;
        world.machines.iter_mut().for_each(|it| it.wall_offset = 30 * SECOND as i64);
        world.run_for(5 * SECOND)?;
        ensure!(world.directory.keys.contains_key("garbage-round"), Garbage, "no round came");
        let links = world.link_count();
        ensure!(links < 120 * 119 / 6, Progress, "there are {links} links, a third of all");
        Ok(())
    });
}

/// The nodes form one chain, in the order of their ids.
#[test]
fn garbage_is_collected_though_a_delegate_cannot_reach_the_next() {
    tell_with(
        |plan| plan.config.tuning.fleet.delegates = 1,
        |world| {
            let (collector, _) = world.collector_and_others()?;
            let chain = world.ring_after(collector);
            world.cut_for_good(&[(chain[1], chain[2])]);
            world.put_to_bed(SAVED)?;
            world.run_for(10 * A_ROUND)?;
            let round = world.directory.keys.get("garbage-round").cloned();
            world.run_for(A_ROUND)?;
            let goes_on = world.directory.keys.get("garbage-round") != round.as_ref();
            ensure!(goes_on, Garbage, "rounds have stopped");
            Ok(())
        },
    );
}

const FLEET: usize = 48;

/// A quarter of a fleet with relays and few links drains. When `is_time`, its first zone is struck. Within `limit`
/// all of that zone's nodes must be recovered, and no other given up.
fn lose_a_zone_around_a_drain(
    is_time: fn(&mut World) -> Verdict,
    (strike, limit): (fn(&mut World, Host) -> Verdict, Micros),
) {
    let mut plan = Plan { nodes: FLEET, zones: 3, actors: 16, ..plan(0) };
    let (config, usual) = (&mut plan.config, Config::default());
    (config.tuning.fleet.all_link_up_to, config.rebalance) = (0, true);
    (config.checkpoint_interval, config.garbage_interval) =
        (usual.checkpoint_interval, usual.garbage_interval);
    let story = |world: &mut World| {
        world.wait_until("the cluster doesn't come to rest", World::unrest)?;
        let seats = (0..16).map(|actor| world.sit_at(FLEET - 1, actor));
        let seats = seats.collect::<Result<Vec<_>, _>>()?;
        let nodes = Vec::from_iter((0..FLEET).filter_map(|host| world.node_on(host)));
        (0..FLEET / 4).for_each(|host| world.order_drain(host, Command::Drain));
        is_time(world)?;
        world.zone_of(0).into_iter().try_for_each(|host| strike(world, host))?;
        seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Nothing).map(drop))?;
        world.run_for(limit)?;
        ensure!(seats.iter().all(|it| world.is_answered(*it)), Progress, "players still wait");
        for (host, node) in nodes.into_iter().enumerate() {
            let is_listed = world.directory.keys.contains_key(&format!("member/{node}"));
            match host % 3 {
                0 => ensure!(!is_listed, Progress, "n{host} is not recovered"),
                _ => {
                    ensure!(!world.directory.has_given_up(node), Undisturbed, "n{host} is given up")
                }
            }
        }
        let mut others = (0..FLEET / 4).filter(|host| host % 3 != 0);
        others.try_for_each(|host| world.until_safe(host, 15 * SECOND).map(drop))
    };
    perform(&mut World::new(plan, Trace::Story), story).unwrap();
}

fn lose_a_zone_in_a_drain_and_after_one(strike: fn(&mut World, Host) -> Verdict, limit: Micros) {
    lose_a_zone_around_a_drain(|world| world.until_step("claiming"), (strike, limit));
    let all_are_safe = |world: &mut World| {
        (0..FLEET / 4).try_for_each(|host| world.until_safe(host, 5 * SECOND).map(drop))
    };
    lose_a_zone_around_a_drain(all_are_safe, (strike, limit));
}

#[test]
fn a_fleet_that_drains_outlives_a_zone_that_is_killed() {
    lose_a_zone_in_a_drain_and_after_one(|world, host| world.stop(host, Death::Killed), 2 * SECOND);
}

#[test]
fn and_one_that_loses_power() {
    lose_a_zone_in_a_drain_and_after_one(World::power_off, 3 * SECOND);
}

#[test]
fn and_one_that_stalls() {
    let stall = |world: &mut World, host: Host| {
        world.machines[host].paused_until = world.now() + 14 * SECOND;
        Ok(())
    };
    lose_a_zone_in_a_drain_and_after_one(stall, 5 * SECOND);
}

#[test]
fn and_one_that_is_cut_off_and_keeps_the_directory() {
    let cut_off = |world: &mut World, host| {
        for other in (0..FLEET).filter(|other| other % 3 != 0) {
            world.cut(host, other, 60 * SECOND);
            world.cut(other, host, 60 * SECOND);
        }
        Ok(())
    };
    lose_a_zone_in_a_drain_and_after_one(cut_off, 4 * SECOND);
}
