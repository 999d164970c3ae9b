//! Drains beside nodes that are short of CPU time, that lack the directory, or that can't be reached.

use decant_core::api::operator::{Command, NodeStatus};

use super::stage::{SAVED, tell, tell_balanced, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::world::{Host, Slowness, World};

fn starve(world: &mut World, hosts: impl IntoIterator<Item = Host>, slowness: Slowness) {
    let until = world.now() + 300 * SECOND;
    hosts.into_iter().for_each(|it| world.machines[it].slowness = Slowness { until, ..slowness });
}

/// Each node is watched by the three after it.
fn ring(world: &World) -> Vec<Host> {
    let mut ring = world.running();
    ring.sort_by_key(|host| world.node_on(*host));
    ring
}

fn feed_all(world: &mut World) {
    world.machines.iter_mut().for_each(|it| it.slowness.until = 0);
}

/// Runs until these nodes are safe to switch off. A starved node takes a while to say so.
fn until_all_are_safe(world: &mut World, hosts: &[Host], limit: Micros) -> Verdict {
    let (began, declined) = (world.now(), world.count_steps("declined"));
    loop {
        hosts.iter().for_each(|host| world.order(*host, Command::Status));
        world.run_for(SECOND)?;
        let mut all = hosts.iter().map(|host| &world.operator.statuses[host]);
        let unsafe_one = all.find(|it| !it.drain.as_ref().is_some_and(|it| it.safe));
        let (took, declined) = (world.now() - began, world.count_steps("declined") - declined);
        let Some(NodeStatus { drain, moves, .. }) = unsafe_one else {
            return Ok(());
        };
        ensure!(took < limit, Progress, "{declined} offers were declined; {drain:?} {moves:?}");
    }
}

/// A node drains. Two that don't watch it have just come back empty, and then get into `trouble`
/// with it. Five other nodes would take any shard.
fn drain_beside_two_empty_nodes(
    world: &mut World,
    pass: Micros,
    trouble: fn(&mut World, (Host, Host)),
) -> Verdict {
    let ring = ring(world);
    let (drained, empty) = (ring[0], [ring[4], ring[5]]);
    for host in empty {
        world.order_drain(host, Command::Drain);
        world.until_safe(host, 20 * SECOND)?;
    }
    starve(world, ring, Slowness { pass, ..Slowness::default() });
    world.order_drain(drained, Command::Drain);
    empty.into_iter().for_each(|host| world.order(host, Command::Uncordon));
    world.run_for(SECOND)?;
    empty.into_iter().for_each(|host| trouble(world, (drained, host)));
    until_all_are_safe(world, &[drained], 85 * SECOND)?;
    feed_all(world);
    Ok(())
}

/// Without the directory, a node declines every offer as busy.
fn keep_busy(world: &mut World, (_, host): (Host, Host)) {
    world.cut_directory(host, world.now() + 100 * SECOND);
}

fn eight_nodes(plan: &mut Plan) {
    plan.nodes = 8;
}

#[test]
fn a_drain_passes_over_two_busy_nodes_whose_answers_take_over_50_ms() {
    tell_balanced(eight_nodes, |world| {
        drain_beside_two_empty_nodes(world, 60 * MILLISECOND, keep_busy)
    });
}

/// No node is slow here.
#[test]
fn a_drain_passes_over_two_nodes_that_it_cannot_reach() {
    tell_balanced(eight_nodes, |world| {
        drain_beside_two_empty_nodes(world, 0, |world, (drained, host)| {
            world.cut(drained, host, 100 * SECOND);
            world.cut(host, drained, 100 * SECOND);
        })
    });
}

#[test]
fn a_recovery_passes_over_two_busy_nodes_whose_answers_take_over_50_ms() {
    tell_balanced(eight_nodes, |world| {
        let (mut ring, dead) = (ring(world), world.owner(SAVED)?);
        while ring[0] != dead {
            ring.rotate_left(1);
        }
        let (seat, empty) = (world.sit_at(ring[1], SAVED)?, [ring[4], ring[5]]);
        for host in empty {
            world.order_drain(host, Command::Drain);
            world.until_safe(host, 20 * SECOND)?;
        }
        starve(world, ring.clone(), Slowness { pass: 60 * MILLISECOND, ..Slowness::default() });
        empty.into_iter().for_each(|host| world.order(host, Command::Uncordon));
        world.run_for(SECOND / 2)?;
        empty.into_iter().for_each(|host| keep_busy(world, (dead, host)));
        world.power_off(dead)?;
        let [waited] = world.longest_waits([seat], 12 * SECOND)?;
        feed_all(world);
        ensure!(waited < 10 * SECOND, Progress, "the player waited {waited} µs");
        Ok(())
    });
}

#[test]
fn a_drain_whose_offers_are_all_declined_says_so_and_that_it_is_late() {
    tell(|world| {
        let founder = world.owner(SAVED)?;
        world.sit_at(founder, SAVED)?;
        for host in world.running().into_iter().filter(|host| *host != founder) {
            keep_busy(world, (founder, host));
        }
        world.run_for(2 * SECOND)?;
        world.order_drain(founder, Command::Drain);
        world.run_for(12 * SECOND)?;
        let drain = world.drain_status(founder)?;
        let names_them = drain.blocked.as_ref().is_some_and(|why| why.contains("busy"));
        ensure!(names_them && drain.is_late, Progress, "it is silent: {drain:?}");
        Ok(())
    });
}

/// The gateway and its three watchers lose the directory. Then a node that none of
/// them is, or watches, is drained and switched off.
fn ask_after_a_drain_that_went_unseen(world: &mut World) -> Verdict {
    let ring = ring(world);
    let (gateway, drained) = (ring[0], ring[5]);
    world.place(SAVED, drained)?;
    let player = world.add_plain_player_at(gateway);
    world.run_for(SECOND)?;
    let until = world.now() + 60 * SECOND;
    ring[..=3].iter().for_each(|host| world.cut_directory(*host, until));
    world.run_for(5 * SECOND)?;
    world.order_drain(drained, Command::Drain);
    until_all_are_safe(world, &[drained], 20 * SECOND)?;
    world.power_off(drained)?;
    let seat = world.try_to_sit(player, SAVED)?;
    let [waited] = world.longest_waits([seat], 30 * SECOND)?;
    ensure!(waited < 5 * SECOND, Undisturbed, "the player waited {waited} µs");
    Ok(())
}

#[test]
fn a_node_without_the_directory_finds_a_moved_actor_though_its_watchers_lack_it_too() {
    tell_with(|plan| plan.nodes = 12, ask_after_a_drain_that_went_unseen);
}
