//! An old build of Decant joins just as an upgrade is finished, or as a newer backup is brought in.

use decant_core::ForwarderEnding;
use decant_core::api::backup::Manifest;
use decant_core::api::directory::{FOUNDED, RESTORED, VERSION};
use decant_core::api::operator::Command;
use decant_core::version::Version;

use super::stage::{self, tell_with};
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::world::World;
use crate::{Plan, Trace, forwarders};

fn plan(plan: &mut Plan) {
    plan.old_builds_percent = Some(0);
}

fn as_old_build<T>(world: &mut World, start: impl FnOnce(&mut World) -> T) -> T {
    world.plan.old_builds_percent = Some(100);
    let started = start(world);
    world.plan.old_builds_percent = Some(0);
    started
}

/// n0 finds only new builds, and its write lands after the old one has joined.
fn finish_late(world: &mut World, start_an_old_build: fn(&mut World)) -> Verdict {
    world.directory.delays_writes_of = Some(0);
    world.order(0, Command::FinishUpgrade);
    world.run_for(SECOND / 2)?;
    as_old_build(world, start_an_old_build);
    world.run_for(SECOND)?;
    world.directory.delays_writes_of = None;
    world.empty_limbo()?;
    world.run_for(3 * SECOND)?;
    ensure!(!world.is_upgraded(), Contract, "it is finished beside an old build");
    Ok(())
}

#[test]
fn a_late_order_to_finish_loses_to_an_old_node_that_has_joined() {
    tell_with(plan, |world| {
        finish_late(world, |world| {
            let host = world.add_machine();
            world.start(host);
        })?;
        world.restart_by_a_drain(5)?;
        world.order(1, Command::FinishUpgrade);
        world.until("the new version", World::is_upgraded)
    });
}

#[test]
fn an_old_node_whose_join_is_late_stays_out() {
    tell_with(plan, |world| {
        let host = world.add_machine();
        world.directory.delays_writes_of = Some(host);
        as_old_build(world, |world| world.start(host));
        world.run_for(SECOND / 2)?;
        world.order(0, Command::FinishUpgrade);
        world.until("the new version", World::is_upgraded)?;
        world.directory.delays_writes_of = None;
        world.empty_limbo()
    });
}

#[test]
fn an_old_forwarder_holds_an_upgrade_up_and_is_refused_after_it() {
    let with_a_front = |it: &mut Plan| {
        plan(it);
        let layout = forwarders::layout(5);
        (it.config.front, it.config.doors.doors) = (Some(layout), layout.all_doors().collect());
    };
    tell_with(with_a_front, |world| {
        let layout = forwarders::layout(5);
        world.add_forwarder(layout);
        world.run_for(3 * SECOND)?;
        finish_late(world, |world| _ = world.add_forwarder(forwarders::layout(5)))?;
        world.tell_to_leave(1);
        world.run_for(2 * SECOND)?;
        world.order(1, Command::FinishUpgrade);
        world.until("the new version", World::is_upgraded)?;
        let late = as_old_build(world, |world| world.add_forwarder(layout));
        world.until("its refusal", |world| {
            matches!(world.front.machines[late].ending, Some(ForwarderEnding::OtherVersion(_)))
        })
    });
}

/// Three old nodes start in a directory that has the manifest of an empty backup.
fn restore_with_old_builds(format: Version, has_joined: bool) -> Result<World, Violation> {
    let plan = Plan { old_builds_percent: Some(100), ..stage::plan(0) };
    let manifest = Manifest {
        format: format.0,
        time: Default::default(),
        cluster_time: Default::default(),
        clock_steps: Default::default(),
        game_version: 1,
        address_key: plan.config.fresh_address_key,
        generation: Default::default(),
        parts: Vec::new(),
        bans: Vec::new(),
        schemas: Vec::new(),
    };
    let mut world = World::new(plan, Trace::Story);
    let text = serde_json::to_string(&manifest).expect("a manifest is plain data");
    world.directory.keys.insert(RESTORED.into(), text);
    if has_joined {
        world.begin_at_the_old_version()?;
    }
    for _ in 0..3 {
        let host = world.add_machine();
        world.start(host);
    }
    world.run_for(10 * SECOND)?;
    Ok(world)
}

#[test]
fn no_cluster_is_founded_from_a_backup_of_a_later_version() -> Verdict {
    for has_joined in [false, true] {
        let has = |world: &World, key: &str| world.directory.keys.contains_key(key);
        let world = restore_with_old_builds(Version::OLDEST, has_joined)?;
        ensure!(has(&world, FOUNDED), Progress, "a backup of its own version isn't restored");
        let world = restore_with_old_builds(Version::NEWEST, has_joined)?;
        ensure!(!has(&world, FOUNDED), Contract, "an old build runs what a newer one has stored");
        ensure!(has(&world, VERSION) == has_joined, Contract, "an old build has set the version");
    }
    Ok(())
}
