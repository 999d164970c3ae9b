//! A whole cluster stops in order, and returns smaller or under other names.

use std::net::SocketAddrV4;

use decant_core::api::door::DoorId;
use decant_core::api::operator::Command;

use super::inputs::is_timer;
use super::stage::{KEEPER, SAVED, perform, plan, seeds, tell, tell_balanced, tell_with};
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::{Deed, RealTime};
use crate::world::{Death, Disk, Host, World, name};
use crate::{Plan, Trace};

const STOP: Command = Command::Stop { within_ms: 60_000 };

impl World {
    /// As SIGTERM does it.
    fn signal(&mut self, hosts: impl IntoIterator<Item = Host>) {
        for host in hosts {
            self.order(host, STOP);
            self.order_drain(host, Command::Drain);
        }
    }

    /// Waits until the five nodes have stopped, throws their disks away, and starts three others.
    fn replace_all_machines(&mut self) -> Verdict {
        self.until("the stop", |world| world.running().is_empty())?;
        for host in 0..5 {
            self.retire(host)?;
            self.machines[host].disk = Disk::empty(&mut self.rng);
        }
        for _ in 0..3 {
            let host = self.add_machine();
            self.start(host);
        }
        // Clients' dials to the machines that are gone take a while to fail.
        self.run_for(60 * SECOND)
    }
}

#[test]
fn a_cluster_that_is_stopped_under_load_returns_on_fewer_machines_with_other_names_and_disks() {
    tell_balanced(
        |plan| plan.real_time = RealTime(0b1100),
        |world| {
            let seats = [world.sit(0)?, world.sit(1)?, world.sit(2)?, world.sit(3)?];
            world.signal(0..5);
            world.longest_waits(seats, SECOND)?;
            world.replace_all_machines()?;
            seats.into_iter().try_for_each(|seat| world.ask(seat, Deed::Nothing))
        },
    );
}

#[test]
fn so_does_one_that_stops_in_the_middle_of_a_move() {
    for step in ["accepted", "fenced", "claiming", "opened"] {
        tell_with(
            |plan| plan.directory_latency = 100 * MILLISECOND,
            |world| {
                world.place(KEEPER, 0)?;
                let seat = world.sit(KEEPER)?;
                (0..4).for_each(|host| world.order(host, STOP));
                world.order_move(KEEPER, 1)?;
                world.until_step(step)?;
                world.order(4, STOP);
                world.longest_waits([seat], SECOND)?;
                world.replace_all_machines()?;
                world.ask(seat, Deed::Nothing)
            },
        );
    }
}

/// Three nodes of seven have all actors back long before they stop waiting for the other clocks. Nobody wakes the actor.
#[test]
fn a_cluster_is_settled_only_once_its_overdue_timers_can_fire() {
    tell_with(
        |plan| plan.nodes = 7,
        |world| {
            let seat = world.sit(SAVED)?;
            world.ask(seat, Deed::Timer { ms: 5000, repeats: false })?;
            world.stand_up(seat)?;
            (0..7).for_each(|host| world.order(host, STOP));
            world.until("the stop", |world| world.running().is_empty())?;
            (3..7).try_for_each(|host| world.retire(host))?;
            world.run_for(5 * SECOND)?;
            (0..3).for_each(|host| world.start(host));
            ensure!(!world.has_run(is_timer), Timers, "it has fired before the stop");
            world.wait_until("the cluster doesn't come back", World::unrest)?;
            world.run_for(SECOND / 2)?;
            ensure!(world.has_run(is_timer), Timers, "it waits in a cluster that is settled");
            Ok(())
        },
    );
}

const MANY: usize = 16;

/// Stops that many nodes, each with its share, and empties their disks. Once they have started, no message may be
/// missing.
fn start_again_on_empty_disks(start: fn(&mut World) -> Verdict) {
    let story = |world: &mut World| {
        world.wait_until("the cluster doesn't come to rest", World::unrest)?;
        let seats = (0..16).map(|actor| world.sit(actor)).collect::<Result<Vec<_>, _>>()?;
        world.signal(0..MANY);
        world.until("the stop", |world| world.running().is_empty())?;
        (0..MANY).for_each(|host| world.machines[host].disk = Disk::empty(&mut world.rng));
        start(world)?;
        let unrecovered = world.unrecovered()?;
        ensure!(unrecovered.is_none(), Progress, "{unrecovered:?}");
        seats.into_iter().try_for_each(|seat| world.ask(seat, Deed::Nothing))
    };
    for seed in seeds().step_by(5) {
        let mut plan = Plan { nodes: MANY, actors: 16, ..plan(seed) };
        plan.config.rebalance = true;
        let verdict = perform(&mut World::new(plan, Trace::Story), story);
        verdict.unwrap_or_else(|violation| panic!("\nseed {seed} of this story: {violation:?}"));
    }
}

/// All nodes lose the directory before they can take a shard, as if the recoveries had starved it.
#[test]
fn recoveries_that_all_targets_decline_add_little_work() {
    start_again_on_empty_disks(|world| {
        world.objects.down_until = world.now() + 4 * SECOND;
        (0..MANY).for_each(|host| world.start(host));
        world.run_for(2 * SECOND)?;
        (0..MANY).for_each(|host| world.cut_directory(host, world.now() + 30 * SECOND));
        world.run_for(20 * SECOND)?;
        let before = world.count_steps("offered");
        world.run_for(10 * SECOND)?;
        let offers = (world.count_steps("offered") - before) as usize;
        ensure!((1..50 * MANY).contains(&offers), Progress, "{offers} offers were made in 10 s");
        world.run_for(5 * SECOND)
    });
}

/// Until its own next run has come, each dead node is left to those that have. A target is silent while it waits
/// for the answer to its claim.
#[test]
fn nor_do_those_of_nodes_that_start_one_by_one_beside_a_slow_directory() {
    start_again_on_empty_disks(|world| {
        world.directory.slow_for_all_but = Some((usize::MAX, 3 * SECOND));
        let before = world.count_steps("offered");
        for host in 0..MANY {
            world.start(host);
            world.run_for(2 * SECOND)?;
        }
        world.run_for(30 * SECOND)?;
        world.directory.slow_for_all_but = None;
        let offers = (world.count_steps("offered") - before) as usize;
        ensure!(offers < 50 * MANY, Progress, "{offers} offers were made");
        Ok(())
    });
}

#[test]
fn no_node_stops_without_a_drain_while_one_is_to_stay() {
    tell(|world| {
        let seat = world.sit(SAVED)?;
        (0..4).for_each(|host| world.order(host, STOP));
        world.run_for(5 * SECOND)?;
        ensure!(world.running().len() == 5, Undisturbed, "only {:?} run", world.running());
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn no_node_says_that_it_is_saved_while_the_store_is_down() {
    let only_the_last = |plan: &mut Plan| plan.config.checkpoint_interval *= 1000;
    tell_with(only_the_last, |world| {
        world.run_for(SECOND)?;
        let seat = world.sit(SAVED)?;
        let owner = world.owner(SAVED)?;
        world.objects.down_until = world.now() + 8 * SECOND;
        world.ask(seat, Deed::Nothing)?;
        (0..5).for_each(|host| world.order(host, STOP));
        world.run_for(7 * SECOND)?;

        ensure!(world.running().contains(&owner), Undisturbed, "n{owner} has stopped");
        world.replace_all_machines()?;
        world.ask(seat, Deed::Nothing)
    });
}

/// Every node has taken its order to drain, so none would be a target.
#[test]
fn nodes_that_all_stop_first_recover_one_that_has_just_crashed() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.stop(1, Death::Killed)?;
        world.signal([0, 2, 3, 4]);
        world.replace_all_machines()?;
        world.ask(seat, Deed::Nothing)
    });
}

/// The machine of a node that exits with success loses its disk.
#[test]
fn the_disks_are_kept_if_a_node_dies_while_all_stop() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.objects.down_until = world.now() + 2 * SECOND;
        world.ask(seat, Deed::Nothing)?;
        (0..5).for_each(|host| world.order(host, STOP));
        world.until("the stop", |world| world.operator.sure_to_stop.len() == 5)?;
        world.stop(1, Death::Killed)?;
        world.run_for(10 * SECOND)?;
        (0..5).for_each(|host| world.start(host));
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn quick_nodes_stay_until_a_slow_one_has_saved_or_else_keep_their_disks() {
    for outage in [25 * SECOND, 70 * SECOND] {
        tell_with(
            |_| {},
            |world| {
                world.place(SAVED, 1)?;
                let seat = world.sit(SAVED)?;
                world.run_for(SECOND)?;
                world.objects.down_until = world.now() + outage;
                world.ask(seat, Deed::Nothing)?;
                world.run_for(SECOND)?;
                (0..5).for_each(|host| world.order(host, STOP));
                world.run_for(outage)?;
                if outage < 60 * SECOND {
                    world.replace_all_machines()?;
                }
                (0..5).for_each(|host| world.start(host));
                world.ask(seat, Deed::Nothing)
            },
        );
    }
}

#[test]
fn a_node_that_has_yet_to_join_exits_only_if_its_disk_is_known_to_be_empty() {
    tell(|world| {
        for is_unread in [true, false] {
            let host = world.add_machine();
            world.machines[host].disk.is_unread = is_unread;
            world.cut_directory(host, u64::MAX);
            world.start(host);
            world.order(host, STOP);
            world.run_for(SECOND)?;
            assert_eq!(world.running().contains(&host), is_unread);
            world.retire(host)?;
        }
        Ok(())
    });
}

#[test]
fn a_node_that_is_safe_stays_so_when_a_taker_for_its_doors_comes() {
    tell(|world| {
        let door = DoorId(SocketAddrV4::new([10, 0, 0, 1].into(), 443));
        world.plan.config.doors.doors = vec![door];
        let [first, second] = [(); 2].map(|()| world.add_machine());
        world.start(first);
        world.run_for(10 * SECOND)?;
        world.order_drain(first, Command::Drain);
        world.run_for(SECOND)?;
        world.until_safe(first, 30 * SECOND)?;

        world.start(second);
        for _ in 0..3000 {
            let status = world.status(first)?;
            let is_safe =
                status.moves.is_empty() && status.drain.as_ref().is_some_and(|it| it.safe);
            ensure!(is_safe, NothingLost, "it was safe to switch off, and is {status:?}");
        }
        let mut views = world.operator.doubts.values().flatten().peekable();
        assert!(views.peek().is_some());
        assert!(views.all(|it| it.doors.iter().all(|it| it.owner == Some(name(second)))));
        world.retire(first)
    });
}

#[test]
fn nodes_that_are_too_few_to_found_a_cluster_stop_without_the_directory() -> Verdict {
    let world = &mut World::new(Plan { nodes: 3, ..plan(0) }, Trace::Story);
    while world.machines.len() < 2 {
        world.add_machine();
    }
    (0..2).for_each(|host| world.start(host));
    world.run_for(4 * SECOND)?;
    (0..2).for_each(|host| world.cut_directory(host, u64::MAX));
    (0..2).for_each(|host| world.order(host, STOP));
    world.run_for(5 * SECOND)?;
    ensure!(world.running().is_empty(), Progress, "they still run");
    Ok(())
}

/// Those that exit with success come back with empty disks, which the founder's log must not have counted on.
#[test]
fn a_cluster_starts_though_all_nodes_were_stopped_while_it_was_founded() {
    for seed in 0..40 {
        let world = &mut World::new(Plan { nodes: 3, ..plan(seed) }, Trace::Story);
        let mut story = || {
            while world.machines.len() < 3 {
                world.add_machine();
            }
            (0..3).for_each(|host| world.start(host));
            let has_log = |world: &World, host: Host| {
                let segments = world.machines[host].disk.inventory().segments;
                segments.iter().any(|it| Some(it.0.writer) == world.node_on(host))
            };
            world.until("the logs", |world| (0..3).all(|host| has_log(world, host)))?;
            let founder = (0..3).min_by_key(|host| world.node_on(*host)).expect("three run");
            let stop = Command::Stop { within_ms: 1000 };
            world.ring_after(founder).into_iter().for_each(|host| world.order(host, stop.clone()));
            world.run_for(20 * MILLISECOND)?;
            world.order(founder, stop);
            world.run_for(20 * SECOND)?;
            (0..3).for_each(|host| world.start(host));
            world.wait_until("the cluster doesn't start", World::unrest)
        };
        story().unwrap_or_else(|violation| panic!("\nseed {seed} of this story: {violation:?}"));
    }
}
