//! All machines come back from snapshots of their disks, and the directory and the store stay as they are.

use std::time::Duration;

use decant_core::api::config::Config;

use super::stage::{SAVED, tell_with};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Host, World};

/// The usual checkpoints, and logs that are trimmed as seldom as among 400 nodes.
fn as_in_a_large_fleet(plan: &mut Plan) {
    plan.config.checkpoint_interval = Config::default().checkpoint_interval;
    plan.config.tuning.log.trim_gap_per_node = Duration::from_secs(80) / plan.nodes as u32;
}

fn go_back_by_one_checkpoint(listings_lag: bool) {
    tell_with(as_in_a_large_fleet, |world| {
        world.place(SAVED, 1)?;
        let (seat, dead) = (world.sit(SAVED)?, world.node_on(1).expect("it runs"));
        world.run_for(10 * SECOND)?;
        let old = Vec::from_iter(world.machines.iter().map(|it| it.disk.backup()));
        let listed = world.objects.copy();
        world.ask(seat, Deed::Nothing)?;
        world.stand_up(seat)?;
        world.run_for(4 * SECOND + SECOND / 4)?;

        world.operator.disk_lost = true;
        (0..5).try_for_each(|host| world.power_off(host))?;
        world.machines.iter_mut().zip(old).for_each(|(machine, old)| machine.disk = old);
        let newer = world.objects.stored.keys().filter(|it| !listed.contains_key(*it));
        world.objects.unlisted = newer.filter(|_| listings_lag).cloned().collect();
        (0..5).for_each(|host| world.start(host));
        world.run_for(10 * SECOND)?;
        let problems = world.all_problems()?;
        let is_told = problems.contains("have gone back") && problems.contains("decant salvage n1");
        ensure!(is_told, NothingLost, "the turn is lost without a word: {problems}");

        // The store has the turn, and the judge finds it in the salvaged actor.
        world.objects.unlisted.clear();
        world.wait_until("the salvage doesn't end", |world| {
            world.order_salvage(dead);
            Ok(Some(world.all_problems()?).filter(|it| !it.is_empty()))
        })
    });
}

#[test]
fn disks_that_go_back_together_by_one_checkpoint_stop_their_actors() {
    go_back_by_one_checkpoint(false);
}

#[test]
fn so_they_do_if_the_listings_of_the_store_lag() {
    go_back_by_one_checkpoint(true);
}

/// The machines with a replica of n1's log, and the two others.
fn keepers_and_others(world: &World) -> (Vec<Host>, Vec<Host>) {
    (0..5).partition(|host| {
        let segments = world.machines[*host].disk.inventory().segments;
        segments.iter().any(|(it, _)| Some(it.writer) == world.node_on(1))
    })
}

/// Who is left to know of a turn, once the disks of its log have gone back to just before it.
#[derive(Clone, Copy, PartialEq)]
enum Sign {
    /// The node of its player.
    GatewayRuns,
    GatewayHasItsDisk,
    Bookmarks,
    None,
}

/// Returns the player's machine, and what brings the newer disks back.
fn go_back_by_a_turn(
    world: &mut World,
    sign: Sign,
) -> Result<(Host, impl FnOnce(&mut World) -> Verdict + use<>), Violation> {
    world.place(SAVED, 1)?;
    world.run_for(10 * SECOND)?;
    let (keepers, others) = keepers_and_others(world);
    let gateway = if matches!(sign, Sign::Bookmarks | Sign::None) { 1 } else { others[0] };
    let seat = world.sit_at(gateway, SAVED)?;
    world.objects.down_until = world.now() + 2 * SECOND;
    let old = Vec::from_iter(keepers.iter().map(|host| {
        let mut disk = world.machines[*host].disk.backup();
        disk.undone_runs.extend(world.node_on(*host).filter(|_| sign == Sign::Bookmarks));
        disk
    }));
    world.ask(seat, Deed::Nothing)?;
    world.stand_up(seat)?;
    world.run_for(SECOND)?;

    world.operator.disk_lost = true;
    let dying = if sign == Sign::GatewayRuns { keepers.clone() } else { (0..5).collect() };
    dying.iter().try_for_each(|host| world.power_off(*host))?;
    let swap =
        |(host, old): (Host, _)| (host, std::mem::replace(&mut world.machines[host].disk, old));
    let newer = Vec::from_iter(keepers.into_iter().zip(old).map(swap));
    dying.iter().for_each(|host| world.start(*host));
    world.run_for(12 * SECOND)?;
    Ok((gateway, move |world: &mut World| {
        newer.into_iter().try_for_each(|(host, disk)| {
            world.power_off(host)?;
            world.machines[host].disk = disk;
            world.start(host);
            world.run_for(8 * SECOND)
        })
    }))
}

#[test]
fn disks_that_go_back_by_one_turn_stop_their_actors_if_any_node_has_seen_its_output() {
    for sign in [Sign::GatewayRuns, Sign::GatewayHasItsDisk] {
        tell_with(as_in_a_large_fleet, |world| {
            let (gateway, bring_back) = go_back_by_a_turn(world, sign)?;
            // They stay stopped without that node.
            world.power_off(gateway)?;
            world.run_for(15 * SECOND)?;
            let problems = world.all_problems()?;
            let is_told = problems.contains("later turns") && problems.contains("salvage n1");
            ensure!(is_told, NothingLost, "the turn is lost without a word: {problems}");
            world.start(gateway);
            bring_back(world)
        });
    }
}

#[test]
fn disks_that_go_back_by_one_turn_stop_their_actors_if_their_machines_remember_more() {
    tell_with(as_in_a_large_fleet, |world| {
        let (_, bring_back) = go_back_by_a_turn(world, Sign::Bookmarks)?;
        let problems = world.all_problems()?;
        ensure!(problems.contains("salvage n1"), NothingLost, "it goes unnoticed: {problems}");
        bring_back(world)
    });
}

#[test]
#[should_panic(expected = "NothingLost")]
fn excluded_disks_that_go_back_by_a_turn_that_only_its_player_has_seen_stop_their_actors() {
    tell_with(as_in_a_large_fleet, |world| go_back_by_a_turn(world, Sign::None).map(drop));
}

/// Its node uploads a checkpoint that no other replica has, and loses its disk as all lose power.
#[test]
fn a_checkpoint_that_was_never_committed_stops_no_actor() {
    tell_with(as_in_a_large_fleet, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(1, SAVED)?;
        world.run_for(10 * SECOND)?;
        (0..5).for_each(|host| world.cut_directory(host, world.now() + 5 * SECOND));
        world.mute(1, 60 * SECOND);
        let before = world.packs();
        world.send_from(seat, Deed::Nothing)?;
        world.until("the upload", |world| world.packs().iter().any(|it| !before.contains(it)))?;
        world.run_for(SECOND / 2)?;

        (0..5).try_for_each(|host| world.power_off(host))?;
        world.network.heal();
        world.lose_disks(&[1])?;
        (0..5).for_each(|host| world.start(host));
        world.sit(SAVED).map(drop)
    });
}
