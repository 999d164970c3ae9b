//! Doors behind one public address, while nodes and forwarders come, go and fail.

use decant_core::ForwarderEnding;
use decant_core::api::front::Layout;
use decant_core::api::operator::{Command, Phase};
use decant_core::time::Instant;

use super::stage::{SAVED, tell_with};
use crate::agenda::{Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::{Host, World};

pub(super) fn layout() -> Layout {
    crate::forwarders::layout(10)
}

/// Tells a story with two forwarders, the first of which holds the address. Unless the story says
/// otherwise, no door may be out of reach at any moment.
fn tell(story: fn(&mut World, [usize; 2]) -> Verdict) {
    tell_with_rebalancing(false, story);
}

fn tell_with_rebalancing(rebalance: bool, story: fn(&mut World, [usize; 2]) -> Verdict) {
    tell_with(
        |plan| {
            plan.config.rebalance = rebalance;
            plan.config.front = Some(layout());
            plan.config.doors.doors = layout().all_doors().collect();
        },
        |world| {
            (0..2).for_each(|_| _ = world.add_forwarder(layout()));
            world.run_for(2 * SECOND)?;
            world.until_whole()?;
            let holder = world.front.at.expect("the front is whole");
            story(world, [holder, 1 - holder])?;
            world.front.must_be_whole = false;
            Ok(())
        },
    );
}

impl World {
    pub(super) fn until_whole(&mut self) -> Verdict {
        self.front.must_be_whole = false;
        self.until("a way to every door", |world| world.door_out_of_reach().is_none())?;
        self.front.must_be_whole = true;
        Ok(())
    }

    /// Whether it has its lease, without which it answers no ARP.
    fn is_ready(&self, forwarder: usize) -> bool {
        let process = self.front.machines[forwarder].process.as_ref();
        process.is_some_and(|it| it.status(Instant(self.now())).is_ready)
    }

    fn until_left(&mut self, forwarder: usize) -> Verdict {
        self.until("its end", |world| {
            world.front.machines[forwarder].ending == Some(ForwarderEnding::Left)
        })
    }

    fn expect_to_stay(&mut self, forwarder: usize, span: Micros, reason: &str) -> Verdict {
        self.run_for(span)?;
        let obstacle = self.front.machines[forwarder].process.as_ref().and_then(|it| it.obstacle());
        ensure!(
            obstacle.as_ref().is_some_and(|it| it.contains(reason)),
            Progress,
            "it says {obstacle:?}"
        );
        Ok(())
    }

    fn cut_all_from_the_directory(&mut self, span: Micros) {
        let until = self.now() + span;
        self.running().into_iter().for_each(|host| self.cut_directory(host, until));
        self.front.machines.iter_mut().for_each(|it| it.no_directory_until = until);
    }
}

#[test]
fn no_door_is_ever_out_of_reach_while_nodes_drain_and_forwarders_are_replaced() {
    tell(|world, _| {
        let seat = world.sit(SAVED)?;
        for node in [1, 2] {
            let holder = world.front.at.expect("the front is whole");
            world.order_drain(node, Command::Drain);
            world.add_forwarder(layout());
            let pause = world.rng.u64(..SECOND);
            world.run_for(pause)?;
            world.tell_to_leave(holder);
            world.until_safe(node, 20 * SECOND)?;
            world.until_left(holder)?;
            world.ask(seat, Deed::Nothing)?;
        }
        Ok(())
    });
}

#[test]
fn a_drain_is_not_safe_until_even_a_forwarder_in_reserve_has_the_new_owners() {
    tell(|world, [_, reserve]| {
        world.front.machines[reserve].slow_kernel_until = world.now() + 10 * SECOND;
        world.order_drain(1, Command::Drain);
        world.run_for(9 * SECOND)?;
        let drain = world.drain_status(1)?;
        let says_why = drain
            .blocked
            .as_ref()
            .is_some_and(|it| it.contains(&format!("f{reserve} doesn't send")));
        ensure!(says_why && !drain.safe, Undisturbed, "{drain:?}");
        world.until_safe(1, 20 * SECOND).map(drop)
    });
}

#[test]
fn a_door_that_has_begun_to_move_arrives_without_the_directory() {
    tell(|world, _| {
        while world.status(1)?.connections == 0 {
            world.sit(SAVED)?;
        }
        world.order(1, Command::Park(Phase::Sockets));
        world.order_drain(1, Command::Drain);
        world.wait_until("no batch is parked", |world| {
            Ok(world.status(1)?.parked.is_none().then(String::new))
        })?;
        world.cut_all_from_the_directory(10 * SECOND);
        world.order(1, Command::Unpark);
        world.run_for(5 * SECOND)?;
        let moves = world.status(1)?.moves;
        ensure!(moves.iter().any(|it| it.step.ends_with("443 settling")), Progress, "{moves:?}");
        world.until_safe(1, 40 * SECOND).map(drop)
    });
}

#[test]
fn a_forwarder_stays_while_the_cloud_still_sends_it_the_address() {
    tell(|world, [holder, _]| {
        world.front.cloud_lag = 10 * SECOND;
        world.tell_to_leave(holder);
        world.expect_to_stay(holder, 8 * SECOND, "the network still sends")?;
        world.until_left(holder)
    });
}

#[test]
fn a_forwarder_does_not_take_its_players_silence_for_the_move_of_the_address() {
    tell(|world, [holder, _]| {
        (world.front.cloud_lag, world.front.is_idle) = (10 * SECOND, true);
        world.tell_to_leave(holder);
        world.expect_to_stay(holder, 8 * SECOND, "the network still sends")?;
        world.until_left(holder)
    });
}

#[test]
fn the_address_does_not_move_to_a_forwarder_whose_tunnel_is_blocked() {
    tell(|world, [holder, reserve]| {
        world.front.machines[reserve].no_tunnel_until = world.now() + 10 * SECOND;
        world.tell_to_leave(holder);
        world.expect_to_stay(holder, 8 * SECOND, "has not taken the address")?;
        let problems = world.all_problems()?;
        ensure!(problems.contains("through its tunnel"), Progress, "status has {problems:?}");
        world.until_left(holder)
    });
}

#[test]
fn the_address_moves_though_a_node_is_out_of_both_forwarders_reach() {
    tell(|world, [holder, _]| {
        (world.front.must_be_whole, world.front.without_tunnel) = (false, Some(1));
        world.tell_to_leave(holder);
        world.until_left(holder)?;
        world.front.without_tunnel = None;
        world.until_whole()
    });
}

#[test]
fn a_node_that_is_cut_from_the_holder_gives_its_doors_away_and_can_be_drained() {
    tell(|world, [holder, _]| {
        world.front.machines[holder].cuts.insert(1, Micros::MAX);
        world.until_whole()?;
        let problems = world.all_problems()?;
        ensure!(problems.contains("doesn't hear the forwarder"), Progress, "it says {problems:?}");
        for host in [2, 1] {
            world.order_drain(host, Command::Drain);
            world.until_safe(host, 20 * SECOND)?;
        }
        world.front.machines[holder].cuts.clear();
        Ok(())
    });
}

fn doors_of(world: &World, host: Host) -> usize {
    let node = world.node_on(host).expect("it runs").to_string();
    let doors = world.directory.keys.iter().filter(|it| it.0.starts_with("door/"));
    doors.filter(|it| it.1.contains(&node)).count()
}

#[test]
fn a_node_whose_tunnel_is_blocked_has_no_door_until_it_is_open_and_status_says_so() {
    tell_with_rebalancing(true, |world, [holder, _]| {
        let began = world.now();
        world.front.without_tunnel = Some(1);
        world.until_whole()?;
        let took = world.now() - began;
        ensure!(took < 8 * SECOND, Progress, "its players have waited for {took} us");
        // The next holder gives it no door either.
        world.tell_to_leave(holder);
        world.until_left(holder)?;
        world.run_for(20 * SECOND)?;
        let problems = world.status(1)?.problems.concat();
        ensure!(problems.contains("through the tunnel"), Progress, "it says {problems:?}");
        world.front.without_tunnel = None;
        world.until("its next door", |world| doors_of(world, 1) > 0)
    });
}

#[test]
fn a_holder_whose_own_tunnel_is_blocked_gives_way_and_moves_no_door() {
    tell(|world, [holder, reserve]| {
        let shares = |world: &World| Vec::from_iter((0..5).map(|host| doors_of(world, host)));
        let before = shares(world);
        world.front.machines[holder].no_tunnel_until = Micros::MAX;
        world.until_whole()?;
        ensure!(world.front.at == Some(reserve), Progress, "the address has stayed");
        ensure!(shares(world) == before, Undisturbed, "doors have moved");
        Ok(())
    });
}

#[test]
fn the_only_forwarder_stays_then_and_says_so() {
    tell(|world, [holder, reserve]| {
        world.tell_to_leave(reserve);
        world.until_left(reserve)?;
        world.front.must_be_whole = false;
        world.front.machines[holder].no_tunnel_until = world.now() + 15 * SECOND;
        world.run_for(14 * SECOND)?;
        let problems = world.all_problems()?;
        ensure!(problems.contains("no node answers"), Progress, "status has {problems:?}");
        world.until_whole()
    });
}

#[test]
fn a_holder_that_is_cut_from_just_half_of_the_nodes_is_replaced() {
    tell(|world, [holder, reserve]| {
        world.order_drain(4, Command::Drain);
        world.until_safe(4, 20 * SECOND)?;
        world.front.machines[holder].cuts.extend([(0, Micros::MAX), (1, Micros::MAX)]);
        world.until_whole()?;
        ensure!(world.front.at == Some(reserve), Progress, "the address has stayed");
        Ok(())
    });
}

#[test]
fn a_door_moves_on_if_its_target_is_cut_from_the_holder_as_it_arrives() {
    tell(|world, [holder, _]| {
        world.front.must_be_whole = false;
        world.order_drain(1, Command::Drain);
        let target = world.until_a_door_moves(1, |_, _| true)?;
        world.front.machines[holder].cuts.insert(target, Micros::MAX);
        world.until_safe(1, 20 * SECOND)?;
        world.until_whole()?;
        world.front.machines[holder].cuts.clear();
        Ok(())
    });
}

#[test]
fn a_cut_between_a_node_and_the_reserve_holds_up_no_drain() {
    tell(|world, [_, reserve]| {
        world.front.machines[reserve].cuts.insert(1, Micros::MAX);
        for host in [2, 1] {
            world.order_drain(host, Command::Drain);
            world.until_safe(host, 20 * SECOND)?;
        }
        world.front.machines[reserve].cuts.clear();
        Ok(())
    });
}

#[test]
fn the_address_moves_to_such_a_reserve_once_that_nodes_doors_have_left() {
    tell(|world, [holder, reserve]| {
        world.front.machines[reserve].cuts.insert(1, Micros::MAX);
        world.tell_to_leave(holder);
        world.until_left(holder)?;
        world.front.machines[reserve].cuts.clear();
        Ok(())
    });
}

#[test]
fn no_door_moves_while_the_only_forwarder_is_frozen_or_when_it_wakes() {
    tell(|world, [holder, reserve]| {
        let doors = |world: &World| {
            Vec::from_iter(
                world.directory.keys.clone().into_iter().filter(|it| it.0.starts_with("door/")),
            )
        };
        world.tell_to_leave(reserve);
        world.until_left(reserve)?;
        let before = doors(world);
        world.front.machines[holder].paused_until = world.now() + 10 * SECOND;
        world.run_for(20 * SECOND)?;
        ensure!(doors(world) == before, Undisturbed, "doors have moved");
        Ok(())
    });
}

#[test]
fn a_holder_without_the_directory_keeps_its_lease_while_most_nodes_are_replaced() {
    tell(|world, [holder, _]| {
        world.front.must_be_whole = false;
        world.front.machines[holder].no_directory_until = world.now() + 20 * SECOND;
        for host in 0..3 {
            world.crash(host, SECOND)?;
            world.run_for(5 * SECOND)?;
        }
        ensure!(world.is_ready(holder), Progress, "it has lost its lease");
        world.until_whole()
    });
}

#[test]
fn a_holders_lease_depends_on_no_drained_node() {
    tell(|world, [holder, _]| {
        let sixth = world.add_machine();
        world.start(sixth);
        world.run_for(2 * SECOND)?;
        for host in 0..3 {
            world.order_drain(host, Command::Drain);
            world.until_safe(host, 30 * SECOND)?;
        }
        world.cut_all_from_the_directory(10 * SECOND);
        (0..3).try_for_each(|host| world.power_off(host))?;
        world.run_for(8 * SECOND)?;
        ensure!(world.is_ready(holder), Progress, "it has lost its lease");
        Ok(())
    });
}

/// It may be a stranger, or have been left over from a cluster that was restored elsewhere.
#[test]
fn a_forwarder_that_has_no_nodes_takes_no_address() {
    let mut plan = super::stage::plan(0);
    plan.config.front = Some(layout());
    let mut world = World::new(plan, crate::Trace::Story);
    world.start_front();
    let alone = world.add_forwarder(layout());
    world.run_for(10 * SECOND).unwrap();
    assert_eq!((world.front.at, world.is_ready(alone)), (None, false));
    assert!(
        world.directory.keys.is_empty(),
        "it has written to a directory that no node has joined"
    );
    world.tell_to_leave(alone);
    world.until_left(alone).unwrap();
}

#[test]
fn the_last_forwarder_waits_for_another() {
    tell(|world, [holder, reserve]| {
        world.tell_to_leave(reserve);
        world.tell_to_leave(holder);
        world.expect_to_stay(holder, 10 * SECOND, "no other forwarder")?;
        world.add_forwarder(layout());
        world.until_left(holder)
    });
}

#[test]
fn a_forwarder_that_is_stopped_while_it_takes_the_address_drops_no_packet() {
    tell(|world, [holder, reserve]| {
        world.tell_to_leave(holder);
        let pause = world.rng.u64(..SECOND / 2);
        world.run_for(pause)?;
        world.tell_to_leave(reserve);
        world.run_for(3 * SECOND)?;
        world.add_forwarder(layout());
        world.until_left(holder)?;
        world.until_left(reserve)
    });
}

#[test]
fn a_new_holder_that_is_stopped_still_repeats_a_call_that_the_cloud_has_not_obeyed() {
    tell(|world, [holder, reserve]| {
        world.front.cloud_lag = 3600 * SECOND;
        world.tell_to_leave(holder);
        world.expect_to_stay(holder, 3 * SECOND, "the network still sends")?;
        world.tell_to_leave(reserve);
        world.front.cloud_lag = 0;
        world.until_left(holder)
    });
}

#[test]
fn an_outage_of_the_directory_at_any_step_of_the_addresses_move_only_delays_it() {
    tell(|world, [holder, _]| {
        world.tell_to_leave(holder);
        let pause = world.rng.u64(..SECOND / 2);
        world.run_for(pause)?;
        world.cut_all_from_the_directory(10 * SECOND);
        world.expect_to_stay(holder, 9 * SECOND, "the directory")?;
        world.until_left(holder)
    });
}

#[test]
fn a_holder_that_dies_or_loses_the_nodes_is_replaced() {
    tell(|world, [holder, reserve]| {
        world.front.machines[holder].process = None;
        world.until_whole()?;
        world.add_forwarder(layout());
        world.front.machines[reserve].no_links_until = Micros::MAX;
        world.until_whole()
    });
}

#[test]
fn the_address_returns_to_its_source_if_its_taker_dies() {
    tell(|world, [holder, reserve]| {
        world.tell_to_leave(holder);
        world.until("the address", |world| world.front.at == Some(reserve))?;
        world.front.machines[reserve].process = None;
        world.until_whole()
    });
}

#[test]
fn a_forwarder_that_hears_nobody_takes_nothing_and_holds_no_drain_up() {
    tell(|world, [_, reserve]| {
        world.front.machines[reserve].no_links_until = Micros::MAX;
        world.order_drain(1, Command::Drain);
        world.until_safe(1, 20 * SECOND).map(drop)
    });
}

#[test]
fn a_holder_that_was_frozen_does_not_take_the_address_back() {
    tell(|world, [holder, _]| {
        world.front.must_be_whole = false;
        world.front.machines[holder].paused_until = world.now() + 40 * SECOND;
        world.run_for(10 * SECOND)?;
        world.front.must_be_whole = true;
        world.run_for(35 * SECOND)?;
        let ending = &world.front.machines[holder].ending;
        ensure!(*ending == Some(ForwarderEnding::Removed), Progress, "it ends with {ending:?}");
        Ok(())
    });
}

#[test]
fn a_new_node_takes_no_door_until_its_kernel_lets_the_forwarders_in() {
    tell(|world, _| {
        let host = world.add_machine();
        world.start(host);
        world.front.stuck_kernel = world.node_on(host);
        world.run_for(SECOND)?;
        world.order_drain(1, Command::Drain);
        world.run_for(3 * SECOND)?;
        world.front.stuck_kernel = None;
        world.until_safe(1, 30 * SECOND).map(drop)
    });
}

#[test]
fn a_forwarder_with_other_doors_is_refused() {
    tell(|world, _| {
        let stranger = world.add_forwarder(Layout { doors: 11, ..layout() });
        world.until("its refusal", |world| {
            matches!(world.front.machines[stranger].ending, Some(ForwarderEnding::Refused(_)))
        })
    });
}
