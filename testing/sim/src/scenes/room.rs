//! A node leaves so much state behind that the others have just room for it.

use std::time::Duration;

use decant_core::api::operator::Command;

use super::stage::{A_ROUND, tell_with};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::{Verdict, ensure};
use crate::game::{Deed, address};
use crate::world::{Host, Slowness, World};

/// These are saved after each turn, so their size is known at once.
const ACTORS: [u32; 12] = [1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23];
const BYTES: u32 = 100_000;
/// Each node has room for three.
const LIMIT: u64 = BYTES as u64 * 7 / 2;

fn stay_awake(plan: &mut Plan, actors: u32) {
    (plan.actors, plan.config.max_state_bytes) = (actors, LIMIT);
    plan.config.sleep_after = Duration::from_secs(600);
}

#[derive(PartialEq, Eq)]
enum Shards {
    /// The actors are in whatever shards they fall into.
    Any,
    OneEach,
}

/// One node has nine actors, and another has three and is full.
/// `leave` is given those two nodes, and empties the first.
fn states_go_where_they_fit(shards: Shards, leave: fn(&mut World, Host, Host) -> Verdict) {
    tell_with(
        |plan| stay_awake(plan, 24),
        |world| {
            let founder = world.owner(0)?;
            let first = if shards == Shards::Any { founder } else { (founder + 1) % 5 };
            let full = (first + 1) % 5;
            if shards == Shards::OneEach {
                ACTORS[..9].iter().try_for_each(|actor| world.place(*actor, first))?;
            }
            ACTORS[9..].iter().try_for_each(|actor| world.place(*actor, full))?;
            for actor in ACTORS {
                let seat = world.sit(actor)?;
                world.ask(seat, Deed::Resize(BYTES))?;
            }
            world.run_for(3 * A_ROUND)?;
            leave(world, first, full)?;
            world.run_for(7 * A_ROUND)?;

            let mut sizes = Vec::new();
            for host in world.running() {
                sizes.push(world.status(host)?.state_bytes);
            }
            let is_measured = sizes.iter().sum::<u64>() / u64::from(BYTES) == ACTORS.len() as u64;
            ensure!(is_measured && sizes.iter().all(|it| *it <= LIMIT), Progress, "{sizes:?}");
            Ok(())
        },
    );
}

/// No node has room for both, so the drain would never end if they stayed in one shard.
#[test]
fn a_drain_parts_large_actors_that_share_a_shard() {
    const CANDIDATES: u32 = 100;
    tell_with(
        |plan| stay_awake(plan, CANDIDATES),
        |world| {
            let founder = world.owner(0)?;
            let key = world.status(founder)?.address_key;
            let saved = (1..CANDIDATES).step_by(2);
            let mut ids: Vec<_> = saved.map(|it| (key.id_of(&address(it)).0, it)).collect();
            ids.sort_unstable();
            let nearest = ids.windows(2).min_by_key(|pair| pair[1].0 - pair[0].0);
            for &(_, actor) in nearest.expect("there are many") {
                let seat = world.sit(actor)?;
                world.ask(seat, Deed::Resize(2 * BYTES))?;
            }
            world.run_for(3 * A_ROUND)?;
            world.order_drain(founder, Command::Drain);
            world.until_safe(founder, 20 * SECOND).map(drop)
        },
    );
}

#[test]
fn a_recovery_parts_large_actors_that_share_a_shard() {
    states_go_where_they_fit(Shards::Any, |world, dying, _| world.power_off(dying));
}

/// The coordinator has read the dead node's log before it hears how full the `late` node is.
fn die_while_one_is_late(world: &mut World, dying: Host, late: Host) -> Verdict {
    world.power_off(dying)?;
    world.run_for(SECOND)?;
    let until = world.now() + 2 * SECOND;
    world.machines[late].slowness = Slowness { until, link: SECOND / 10, ..Default::default() };
    Ok(())
}

#[test]
fn a_recovery_overfills_no_node_whose_report_is_late() {
    states_go_where_they_fit(Shards::Any, die_while_one_is_late);
}

#[test]
fn a_recovery_overfills_no_node_while_the_report_of_an_empty_one_is_late() {
    // No split gives the report time to come. The founder has the largest share, so it is given
    // nothing until it is known to be the only one with room.
    states_go_where_they_fit(Shards::OneEach, |world, dying, _| {
        let founder = world.owner(0)?;
        die_while_one_is_late(world, dying, founder)
    });
}

#[test]
fn a_recovery_waits_for_nodes_that_have_room_and_slow_disks() {
    states_go_where_they_fit(Shards::Any, |world, dying, _| {
        world.power_off(dying)?;
        let until = world.now() + 12 * SECOND;
        let slowness = Slowness { until, sync: SECOND / 2, ..Default::default() };
        world.machines.iter_mut().for_each(|it| it.slowness = slowness);
        Ok(())
    });
}
