//! All machines come back from snapshots of their disks, and the directory and the store stay as they are.

use std::time::Duration;

use decant_core::api::config::Config;

use super::stage::{SAVED, tell_with};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::ensure;
use crate::game::Deed;

/// The usual checkpoints, and logs that are trimmed as seldom as among 400 nodes.
fn as_in_a_large_fleet(plan: &mut Plan) {
    plan.config.checkpoint_interval = Config::default().checkpoint_interval;
    plan.config.tuning.log.trim_gap_per_node = Duration::from_secs(80) / plan.nodes as u32;
}

#[test]
fn disks_that_go_back_together_by_one_checkpoint_stop_their_actors() {
    tell_with(as_in_a_large_fleet, |world| {
        world.place(SAVED, 1)?;
        let (seat, dead) = (world.sit(SAVED)?, world.node_on(1).expect("it runs"));
        world.run_for(10 * SECOND)?;
        let old = Vec::from_iter(world.machines.iter().map(|it| it.disk.backup()));
        world.ask(seat, Deed::Nothing)?;
        world.stand_up(seat)?;
        world.run_for(4 * SECOND + SECOND / 4)?;

        world.operator.disk_lost = true;
        (0..5).try_for_each(|host| world.power_off(host))?;
        world.machines.iter_mut().zip(old).for_each(|(machine, old)| machine.disk = old);
        (0..5).for_each(|host| world.start(host));
        world.run_for(10 * SECOND)?;
        let problems = world.all_problems()?;
        let is_told = problems.contains("have gone back") && problems.contains("decant salvage n1");
        ensure!(is_told, NothingLost, "the turn is lost without a word: {problems}");

        // The store has the turn, and the judge finds it in the salvaged actor.
        world.wait_until("the salvage doesn't end", |world| {
            world.order_salvage(dead);
            Ok(Some(world.all_problems()?).filter(|it| !it.is_empty()))
        })
    });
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
