//! A roll that changes the list of doors.

use std::net::SocketAddrV4;

use decant_core::api::door::DoorId;

use super::stage::{self, tell_balanced};
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::plan::SPARE_DOOR;
use crate::world::{Host, World};
use crate::{Plan, Trace};

fn with_doors(plan: &mut Plan) {
    let door = |number| DoorId(SocketAddrV4::new([10, 0, 0, number].into(), 443));
    plan.config.doors.doors = (0..9).map(door).collect();
}

fn roll(world: &mut World, hosts: &[Host], lists_spare_door: bool) -> Verdict {
    hosts.iter().try_for_each(|host| {
        world.machines[*host].lists_spare_door = lists_spare_door;
        world.restart_by_a_drain(*host)
    })
}

/// The machine that serves the spare door, once the nodes have had time to count their clients.
fn holder(world: &mut World) -> Result<Option<Host>, Violation> {
    world.run_for(15 * SECOND)?;
    Ok(world.machine_behind(SPARE_DOOR))
}

#[test]
fn a_door_opens_once_most_nodes_list_it_and_moves_until_none_does() {
    tell_balanced(with_doors, |world| {
        roll(world, &[0], true)?;
        ensure!(holder(world)?.is_none(), Progress, "it has opened though only one node lists it");
        roll(world, &[3, 4], true)?;
        ensure!(holder(world)?.is_some(), Progress, "it hasn't opened");

        // It has to leave nodes that don't list it, whichever of them gets it.
        roll(world, &[0, 1, 2, 3, 0, 1, 2, 3], false)?;
        for _ in 0..2 {
            let host = holder(world)?;
            host.into_iter().try_for_each(|it| world.restart_by_a_drain(it))?;
        }
        ensure!(holder(world)?.is_some(), Progress, "it has closed though a node lists it");
        roll(world, &[4], false)?;
        ensure!(holder(world)?.is_none(), Progress, "it isn't retired");
        roll(world, &[0], true)?;
        ensure!(holder(world)?.is_none(), Progress, "one node has brought it back");
        roll(world, &[1, 2, 3, 4], true)?;
        ensure!(holder(world)?.is_some(), Progress, "it hasn't opened again");
        Ok(())
    });
}

#[test]
fn a_cluster_that_is_founded_with_two_lists_opens_the_doors_that_both_have() -> Verdict {
    for seed in stage::seeds() {
        let mut plan = Plan { early: true, ..stage::plan(seed) };
        with_doors(&mut plan);
        let world = &mut World::new(plan, Trace::Story);
        world.found()?;
        (0..2).for_each(|host| world.machines[host].lists_spare_door = true);
        world.run_for(20 * SECOND)?;
        let dark = world
            .plan
            .config
            .doors
            .doors
            .clone()
            .into_iter()
            .find(|it| world.machine_behind(*it).is_none());
        ensure!(dark.is_none(), Progress, "{dark:?} hasn't opened");
    }
    Ok(())
}
