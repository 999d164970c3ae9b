//! Disks that are too slow for their logs, or hang.

use super::stage::{A_ROUND, SAVED, tell, tell_balanced, tell_with};
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::ensure;
use crate::game::Deed;
use crate::world::{Slowness, World};

impl World {
    fn slow_all_down(&mut self, slowness: Slowness) {
        self.machines.iter_mut().for_each(|it| it.slowness = slowness);
    }

    fn segments_so_far(&self) -> u32 {
        let newest = |host: usize| {
            let segments = self.machines[host].disk.inventory().segments.into_iter();
            segments
                .filter(|it| Some(it.0.writer) == self.node_on(host))
                .map(|it| it.0.number)
                .max()
        };
        (0..self.machines.len()).filter_map(newest).sum::<u32>() / 2
    }
}

#[test]
fn turns_run_and_no_log_changes_its_replicas_though_all_syncs_take_longer_than_a_lease() {
    for sync in [3 * SECOND / 2, 4 * SECOND] {
        let story = |world: &mut World| {
            let seat = world.sit(SAVED)?;
            world.run_for(A_ROUND)?;
            let (before, until) = (world.segments_so_far(), world.now() + 30 * sync);
            world.slow_all_down(Slowness { until, sync, ..Slowness::default() });
            let [wait] = world.longest_waits([seat], 29 * sync)?;
            ensure!(wait < 8 * sync, Progress, "an answer took {wait} µs");
            ensure!(
                world.segments_so_far() == before,
                Undisturbed,
                "a log has gone to other disks"
            );
            Ok(())
        };
        tell_with(|_| {}, story);
    }
}

/// The judge finds any turn that it runs beside the new owner.
#[test]
fn a_node_with_slow_disks_that_is_cut_off_loses_its_lease_in_time() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(2, SAVED)?;
        world.ask(seat, Deed::Timer { ms: 100, repeats: true })?;
        let until = world.now() + 10 * SECOND;
        world.slow_all_down(Slowness { until, sync: 3 * SECOND / 2, ..Slowness::default() });
        world.run_for(10 * SECOND)?;
        world.isolate(1);
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn logs_do_not_chase_each_other_after_a_burst_that_takes_all_disks_long() {
    tell_balanced(
        |plan| (plan.nodes, plan.zones, plan.actors) = (9, 3, 60),
        |world| {
            let seats = (0..30).map(|it| world.sit(2 * it + 1)).collect::<Result<Vec<_>, _>>()?;
            let until = world.now() + 70 * SECOND;
            world.slow_all_down(Slowness {
                until,
                kilobyte: 50 * MILLISECOND,
                ..Slowness::default()
            });
            seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Resize(20_000)))?;
            world.run_for(50 * SECOND)?;
            seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Resize(0)))?;
            world.run_for(5 * SECOND)?;
            let silent = seats.iter().filter(|seat| !world.is_answered(**seat)).count();
            ensure!(silent == 0, Progress, "{silent} actors give no answer");
            Ok(())
        },
    );
}

#[test]
fn little_waits_for_a_disk_that_hangs_and_its_node_goes_on_afterwards() {
    const QUEUE_BYTES: usize = 200_000;
    tell_with(
        |plan| (plan.nodes, plan.config.tuning.log.disk_queue_bytes) = (3, QUEUE_BYTES),
        |world| {
            world.place(SAVED, 1)?;
            let seat = world.sit_at(0, SAVED)?;
            // The writer's own disk, and then a follower's.
            for host in [1, 2] {
                let (until, sync) = (world.now() + SECOND, 6 * SECOND);
                world.machines[host].slowness = Slowness { until, sync, ..Slowness::default() };
                (0..100).try_for_each(|it| world.ask(seat, Deed::Resize(20_000 + it)))?;
                let queued = world.machines[host].disk.queued_bytes();
                let is_full = (QUEUE_BYTES / 2..2 * QUEUE_BYTES).contains(&queued);
                ensure!(is_full, Contained, "{queued} bytes wait for the disk of n{host}");
                world.run_for(8 * SECOND)?;
            }
            // Both must have caught up.
            world.machines[0].disk.failing = true;
            world.ask(seat, Deed::Resize(0))
        },
    );
}
