//! A node with several hosts uses them all, however it has come by its shards, and they keep to its limits together.

use decant_core::api::config::Config;
use decant_core::api::operator::Command;

use super::stage::{SAVED, tell_balanced};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::{Host, World};

fn cluster(nodes: usize, hosts: usize) -> impl Fn(&mut Plan) {
    move |plan| {
        plan.nodes = nodes;
        plan.config.replicas = if nodes < 3 { 1 } else { 3 };
        plan.config.tuning.hosts.count = hosts;
    }
}

impl World {
    fn drain_and_switch_off(&mut self, node: Host) -> Verdict {
        self.order_drain(node, Command::Drain);
        self.until_safe(node, 30 * SECOND)?;
        self.operator.drains_of_story.remove(&node);
        self.operator.saved.extend(self.node_on(node));
        self.retire(node)
    }

    /// Once the cluster is at rest, no host may have over a third more than its node's mean.
    fn check_hosts_are_even(&mut self, after: &str) -> Verdict {
        self.run_for(SECOND)?;
        self.wait_until("the cluster doesn't come to rest", World::unrest)?;
        for node in self.running() {
            let shares = self.status(node)?.host_shares;
            let mean = shares.iter().sum::<f64>() / shares.len() as f64;
            let is_even = shares.len() > 1 && shares.iter().all(|it| *it <= mean * 4.0 / 3.0);
            ensure!(is_even, Progress, "after {after}, the hosts of n{node} have {shares:?}");
        }
        Ok(())
    }
}

#[test]
fn a_lone_node_uses_all_its_hosts_also_after_restarts() {
    for hosts in [3, 8] {
        tell_balanced(cluster(1, hosts), |world| {
            let seat = world.sit(SAVED)?;
            world.check_hosts_are_even("the founding")?;
            for _ in 0..2 {
                world.power_off(0)?;
                world.start(0);
                world.ask(seat, Deed::Nothing)?;
                world.check_hosts_are_even("a restart")?;
            }
            Ok(())
        });
    }
}

#[test]
fn hosts_stay_even_while_nodes_join_drain_and_die() {
    for hosts in [2, 4] {
        tell_balanced(cluster(4, hosts), |world| {
            world.sit(SAVED)?;
            world.check_hosts_are_even("the founding")?;
            let fifth = world.add_machine();
            world.start(fifth);
            world.check_hosts_are_even("a join")?;
            world.drain_and_switch_off(0)?;
            world.check_hosts_are_even("a drain")?;
            world.retire(1)?;
            world.run_for(10 * SECOND)?;
            world.check_hosts_are_even("a death")
        });
    }
}

/// It has one shard, and so few actors that no other rule would cut that.
#[test]
fn the_heir_of_a_node_with_one_host_uses_all_of_its_own() {
    tell_balanced(cluster(1, 1), |world| {
        world.plan.config.tuning.hosts.count = 4;
        world.power_off(0)?;
        world.start(0);
        world.check_hosts_are_even("a restart")
    });
    let never_shares = |plan: &mut Plan| {
        cluster(1, 1)(plan);
        plan.config.rebalance = false;
    };
    tell_balanced(never_shares, |world| {
        world.plan.config.tuning.hosts.count = 4;
        let heir = world.add_machine();
        world.start(heir);
        world.run_for(SECOND)?;
        world.drain_and_switch_off(0)?;
        world.check_hosts_are_even("a drain")
    });
}

/// No host has that many by itself.
#[test]
fn idle_actors_sleep_early_once_all_hosts_together_have_too_many() {
    let adjust = |plan: &mut Plan| {
        cluster(1, 4)(plan);
        (plan.actors, plan.config.sleep_after) = (48, Config::default().sleep_after);
    };
    tell_balanced(adjust, |world| {
        world.machines[0].max_actors = 24;
        world.power_off(0)?;
        world.start(0);
        for actor in (0..48).filter(|it| it % 3 != 2) {
            let seat = world.sit(actor)?;
            world.stand_up(seat)?;
        }
        world.run_for(10 * SECOND)?;
        let asleep = world.status(0)?.asleep;
        ensure!(asleep >= 8, Progress, "{asleep} of 32 actors sleep");
        Ok(())
    });
}
