//! A whole cluster stops in order, and returns smaller or under other names.

use decant_core::api::operator::Command;

use super::stage::{KEEPER, SAVED, tell, tell_balanced, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::{Deed, RealTime};
use crate::world::{Disk, Host, World};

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
