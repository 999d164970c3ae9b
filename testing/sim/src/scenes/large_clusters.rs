//! In a large cluster, no node has to do with every other.

use std::time::Duration;

use super::stage::{A_ROUND, SAVED, perform, plan, tell_with};
use crate::agenda::SECOND;
use crate::check::{Verdict, ensure};
use crate::world::World;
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
fn garbage_is_collected_though_a_deputy_cannot_reach_the_next() {
    tell_with(
        |plan| plan.config.tuning.fleet.deputies = 1,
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
