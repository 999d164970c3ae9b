//! Events that concern a whole fleet: its founding, its growth, and a quarter of it leaving at once.
//!
//! No node leads, so each story also has one of the nodes that plan die, stall or lose the directory.

use std::net::SocketAddrV4;

use decant_core::api::door::{DoorId, DoorPool};
use decant_core::api::operator::Command;

use super::stage::{self, SAVED, tell_balanced, tell_with};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::world::{Host, World, name};
use crate::{Plan, Trace};

const NODES: usize = 36;
const QUARTER: std::ops::Range<Host> = 0..NODES / 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Trouble {
    Dies,
    Stalls,
    LosesTheDirectory,
}

impl Trouble {
    const ALL: [Self; 3] = [Self::Dies, Self::Stalls, Self::LosesTheDirectory];

    fn hit(self, world: &mut World, host: Host) -> Verdict {
        match self {
            Self::Dies => return world.power_off(host),
            Self::Stalls => world.machines[host].paused_until = world.now() + SECOND,
            Self::LosesTheDirectory => world.cut_directory(host, world.now() + 20 * SECOND),
        }
        Ok(())
    }
}

/// More nodes than any of them asks for their loads, with two doors each. They have yet to found the cluster.
fn fleet(seed: u64) -> Result<World, Violation> {
    let mut plan = Plan { nodes: NODES, early: true, ..stage::plan(seed) };
    let door = |number| DoorId(SocketAddrV4::new([10, 0, 1, number].into(), 443));
    let doors = (0..2 * NODES as u8).map(door).collect();
    let usual = decant_core::api::config::Config::default();
    plan.config.doors = DoorPool { doors, ..DoorPool::default() };
    (plan.config.checkpoint_interval, plan.config.garbage_interval) =
        (usual.checkpoint_interval, usual.garbage_interval);
    plan.config.rebalance = true;
    let mut world = World::new(plan, Trace::Off);
    world.found().map(|()| world)
}

/// Returns how long that took.
fn come_to_rest(world: &mut World) -> Result<Micros, Violation> {
    let since = world.now();
    world.run_for(SECOND / 5)?;
    world.wait_until("the cluster doesn't come to rest", World::unrest)?;
    Ok(world.now() - since)
}

fn count_keys(world: &World, prefix: &str) -> usize {
    world.directory.keys.keys().filter(|key| key.starts_with(prefix)).count()
}

#[test]
fn a_founding_moves_one_shard_to_each_node_and_is_quick_though_the_directory_is_slow() -> Verdict {
    let world = &mut fleet(0)?;
    world.plan.directory_latency = 100 * MILLISECOND;
    let took = come_to_rest(world)?;
    let moves = world.count_steps("handed") as usize;
    ensure!(moves == NODES - 1 && took < 5 * SECOND, Progress, "{moves} moves in {took} µs");
    assert_eq!(count_keys(world, "shard/"), NODES);
    Ok(())
}

#[test]
fn a_founding_waits_for_nodes_that_have_joined_and_are_late_with_their_logs() -> Verdict {
    let world = &mut fleet(0)?;
    world.until("the last start", |world| world.running().len() == NODES)?;
    for _ in 0..4 {
        let host = world.add_machine();
        world.start(host);
        let key = format!("live/{}", name(host));
        world.until("its join", |world| world.directory.keys.contains_key(&key))?;
        world.machines[host].paused_until = world.now() + 1800 * MILLISECOND;
    }
    come_to_rest(world)?;
    let moves = world.count_steps("handed") as usize;
    ensure!(moves < NODES + 4, Progress, "it took {moves} moves");
    Ok(())
}

/// The cut comes at each moment from the node's start until it has given its shards away.
#[test]
fn a_cluster_is_founded_whenever_its_first_node_loses_the_directory() {
    for seed in 0..200 {
        let mut plan = super::stage::plan(seed);
        (plan.nodes, plan.config.rebalance) = (4, true);
        let world = &mut World::new(plan, crate::Trace::Story);
        let mut story = || {
            while world.machines.len() < 4 {
                world.add_machine();
            }
            (0..4).for_each(|host| world.start(host));
            let first = (0..4).min_by_key(|host| world.node_on(*host)).expect("four run");
            world.run_for(seed * SECOND / 1000)?;
            world.cut_directory(first, u64::MAX);
            world.run_for(15 * SECOND)?;
            (0..2).try_for_each(|actor| world.sit_at((first + 1) % 4, actor).map(drop))
        };
        story().unwrap_or_else(|violation| panic!("\nseed {seed} of this story: {violation:?}"));
    }
}

#[test]
fn a_cluster_is_founded_though_its_lowest_id_has_joined_and_then_lost_the_directory() {
    tell_with(
        |plan| (plan.early, plan.nodes) = (true, 3),
        |world| {
            let has_all = |world: &World| world.running().len() == 3;
            world.until("the last start", has_all)?;
            let lowest = world.running().into_iter().min_by_key(|it| world.node_on(*it));
            let lowest = lowest.expect("there are nodes");
            let key = format!("member/{}", world.node_on(lowest).expect("it runs"));
            let has_a_log = |it: &String| it.contains(r#""segments":[{"#);
            world
                .until("its log", |world| world.directory.keys.get(&key).is_some_and(has_a_log))?;
            world.cut_directory(lowest, world.now() + 3600 * SECOND);
            world.until("the founding", |world| world.directory.keys.contains_key("founded"))?;
            world.run_for(SECOND)?;
            world.sit_at((lowest + 1) % 3, SAVED).map(drop)
        },
    );
}

#[test]
fn a_founding_ends_though_its_founder_is_hit_while_it_gives_its_shards_away() -> Verdict {
    for (seed, trouble) in (0..).zip(Trouble::ALL) {
        let world = &mut fleet(seed)?;
        world.until_step("handed")?;
        world.ask_for_statuses()?;
        let has_most = |it: &Host| world.operator.statuses[it].ranges.len();
        let founder = world.running().into_iter().max_by_key(has_most).expect("there are nodes");
        trouble.hit(world, founder)?;
        world.run_for(3 * SECOND)?;
        world.heal()?;
        come_to_rest(world)?;
        world.hear_from_every_actor()?;
    }
    Ok(())
}

fn drain_a_quarter(world: &mut World) -> Verdict {
    come_to_rest(world)?;
    (0..4).try_for_each(|actor| world.sit(actor).map(drop))?;
    world.totals.move_steps.clear();
    QUARTER.for_each(|host| world.order_drain(host, Command::DrainWithin { ms: 15_000 }));
    Ok(())
}

#[test]
fn a_quarter_of_the_fleet_leaves_in_seconds_and_in_a_few_moves_each() -> Verdict {
    for seed in 0..2 {
        let world = &mut fleet(seed)?;
        drain_a_quarter(world)?;
        QUARTER.into_iter().try_for_each(|host| world.until_safe(host, 3 * SECOND).map(drop))?;
        world.run_for(5 * SECOND)?;
        let moves = world.count_steps("handed") as usize;
        ensure!(moves <= 6 * QUARTER.len(), Progress, "it took {moves} moves");
    }
    Ok(())
}

#[test]
fn drains_meet_their_deadline_though_one_of_them_and_a_target_are_hit() -> Verdict {
    for (seed, trouble) in (0..).zip(Trouble::ALL) {
        let world = &mut fleet(seed)?;
        drain_a_quarter(world)?;
        world.until_step("accepted")?;
        [0, NODES - 1].into_iter().try_for_each(|host| trouble.hit(world, host))?;
        QUARTER.skip(1).try_for_each(|host| world.until_safe(host, 15 * SECOND).map(drop))?;
        world.operator.drains_of_story.clear();
        world.heal()?;
        world.hear_from_every_actor()?;
    }
    Ok(())
}

/// A drain asks only some of the nodes for their loads.
#[test]
fn a_drain_in_a_large_cluster_waits_for_room_for_its_clients() -> Verdict {
    let mut plan = Plan { nodes: NODES, ..stage::plan(0) };
    plan.config.max_connections = 1;
    let world = &mut World::new(plan, Trace::Off);
    world.found()?;
    (0..NODES).try_for_each(|host| world.sit_at(host, SAVED).map(drop))?;
    world.order_drain(1, Command::Drain);
    world.run_for(2 * SECOND)?;
    let blocked = world.drain_status(1)?.blocked;
    ensure!(blocked.as_ref().is_some_and(|it| it.contains("room for 0")), Progress, "{blocked:?}");
    Ok(())
}

#[test]
fn a_fleet_that_doubles_without_doors_is_not_settled_until_the_new_half_has_its_clients() -> Verdict
{
    let mut plan = Plan { nodes: 3, ..stage::plan(0) };
    plan.config.rebalance = true;
    plan.config.tuning.placement.invited_per_second = 40;
    plan.config.tuning.placement.too_few_clients.1 = 2;
    let world = &mut World::new(plan, Trace::Off);
    world.found()?;
    (0..900).try_for_each(|nth| world.sit(nth % 4).map(drop))?;
    let new = [(); 3].map(|()| world.add_machine());
    new.into_iter().for_each(|host| world.start(host));
    let took = come_to_rest(world)?;
    let counts = new.map(|host| world.operator.statuses[&host].connections);
    let is_even = counts.iter().all(|count| (135..=165).contains(count));
    ensure!(is_even && took < 8 * SECOND, Progress, "they have {counts:?} after {took} µs");
    Ok(())
}

/// It could never give the surplus back, since the older nodes can't read its states.
#[test]
fn the_only_node_of_a_newer_release_gets_no_more_than_its_share_though_every_view_is_late() {
    tell_balanced(
        |plan| plan.keeps_version = false,
        |world| {
            let [newer, older] = [(); 2].map(|()| world.add_machine());
            world.start_version(newer, true);
            world.start_version(older, false);
            // What it was given before the other had joined would stay with it too.
            world.run_for(300 * MILLISECOND)?;
            for _ in 0..100 {
                if world.rng.u8(..10) == 0 {
                    let until = world.now() + 400 * MILLISECOND;
                    world.machines.iter_mut().for_each(|machine| machine.watch_lags_until = until);
                }
                world.run_for(30 * MILLISECOND)?;
            }
            come_to_rest(world)?;
            let share: f64 = world.status(newer)?.ranges.iter().map(|range| range.share()).sum();
            let units = share * 7.0 * 16.0;
            ensure!((14.0..17.2).contains(&units), Progress, "it has {units} move units of 16");
            world.operator.upgraded = true;
            Ok(())
        },
    );
}
