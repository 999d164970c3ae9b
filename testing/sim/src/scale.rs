//! A large cluster of real nodes through a rolling drain, to see what grows with its size.
//!
//! The directory and the routes know only ranges of ids, so an actor that is never spoken to costs
//! them nothing, and isn't made. All are looked up, to see how evenly they would be spread.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use decant_core::api::config::Config;
use decant_core::api::door::{DoorId, DoorPool};
use decant_core::api::operator::Command;

use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::address;
use crate::world::{Death, Happening, World};
use crate::{Fault, Plan, Totals, Trace, Violation};

const ACTORS_PER_NODE: u32 = 12_000;
const DRAINS: usize = 50;
const DRAINS_AT_ONCE: usize = 5;

/// Founds a cluster and leaves it idle. Then a quarter of it leaves at once and is replaced, 50 nodes
/// are drained and restarted, and a zone dies. Prints what each part cost.
pub fn scale(nodes: usize, doors_per_node: u32) -> Result<(), Violation> {
    let door = |number: u32| DoorId(SocketAddrV4::new((10 << 24 | number).into(), 443));
    let doors = (0..nodes as u32 * doors_per_node).map(door).collect();
    let plan = Plan {
        has_groups: false,
        is_short_of_memory: false,
        sends_heartbeats: false,
        seed: 0,
        nodes,
        zones: 3,
        pools: Default::default(),
        late_zone_from: usize::MAX,
        config: Config {
            doors: DoorPool { doors, tls: true, ..DoorPool::default() },
            ..Config::default()
        },
        players: 200,
        actors: nodes as u32 * ACTORS_PER_NODE,
        think: 500 * MILLISECOND,
        latency: 500,
        sync: MILLISECOND,
        directory_latency: 3 * MILLISECOND,
        storm: SECOND,
        fault_gap: SECOND,
        faults: Vec::new(),
        ambush_percent: 0,
        encode: false,
        heavy: false,
        early: false,
        keeps_version: false,
        reverts: false,
        changes_rooms: true,
        adds_rooms: false,
        changes_doors: false,
        old_builds_percent: None,
        has_tags: false,
        flawed: false,
        long_timers: false,
        real_time: Default::default(),
        seats: [0; 2],
        watches: false,
        partitions: 1,
        lends_hosts: false,
        thread_lag: 0,
        link_pool_bytes: None,
        turn_time: None,
    };
    let mut world = World::new(plan, Trace::Off);
    println!(
        "| part | simulated s | CPU s | messages between nodes | directory writes | watch events \
         | moves | declined offers | shards | directory, kB | memory, MB |\n|{}",
        " --- |".repeat(11)
    );
    world.measure("founding", World::found)?;
    world.measure("idle", |world| world.run_for(5 * SECOND))?;
    world.measure("players", World::storm)?;
    world.measure("a quarter leaves", World::drain_a_quarter)?;
    world.measure("it is replaced", |world| {
        while world.machines.iter().any(|machine| machine.retired) {
            world.join_machine();
        }
        world.wait_until("the cluster doesn't come to rest", World::unrest)
    })?;
    world.measure("rolling drain", World::roll)?;
    world.heal()?;
    world.measure("settling", |world| {
        world.wait_until("the players can't finish", World::players_left)?;
        world.wait_until("the cluster doesn't come to rest", World::unrest)
    })?;
    world.check_for_false_alarms()?;
    world.measure("a zone dies", World::lose_a_zone)?;
    let counters = || world.operator.statuses.values().map(|status| &status.counters);
    let redirects: u64 = counters().map(|counters| counters.redirects).sum();
    let lookups: u64 = counters().map(|counters| counters.lookups).sum();
    println!("\n{} turns, {redirects} redirects, {lookups} lookups", world.history().len());
    world.count_actors()
}

/// The first number in a file of `/proc`, after `label`.
fn from_proc(file: &str, label: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    let number = text.split_once(label).and_then(|(_, rest)| rest.split_whitespace().next());
    number.and_then(|number| number.parse().ok()).unwrap_or(f64::NAN)
}

impl World {
    fn measure(&mut self, part: &str, run: impl FnOnce(&mut Self) -> Verdict) -> Verdict {
        let (began, cpu) = (self.now(), from_proc("schedstat", ""));
        self.totals = Totals::default();
        run(self)?;
        let keys = &self.directory.keys;
        let Totals { peer_messages, directory_writes, watch_events, .. } = self.totals;
        let count = |step| self.totals.move_steps.get(step).copied().unwrap_or(0);
        let (handed, declined) = (count("handed"), count("declined"));
        println!(
            "| {part} | {:.1} | {:.2} | {peer_messages} | {directory_writes} | {watch_events} \
             | {handed} | {declined} | {} | {} | {:.0} |",
            (self.now() - began) as f64 / 1e6,
            (from_proc("schedstat", "") - cpu) / 1e9,
            keys.keys().filter(|key| key.starts_with("shard/")).count(),
            keys.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() / 1000,
            from_proc("status", "VmRSS:") / 1000.0,
        );
        Ok(())
    }

    fn drain_a_quarter(&mut self) -> Verdict {
        let began = self.now();
        for host in 0..self.plan.nodes / 4 {
            self.operator.drains.insert(host, began);
            self.order(host, Command::DrainWithin { ms: 15_000 });
            self.agenda.after(0, Happening::PollDrain(host));
        }
        while !self.operator.drains.is_empty() {
            self.run_for(10 * MILLISECOND)?;
            ensure!(self.now() - began < 15 * SECOND, Progress, "the drains are overdue");
        }
        Ok(())
    }

    /// Lasts until the directory lists none of its nodes.
    fn lose_a_zone(&mut self) -> Verdict {
        let (began, mut zone) = (self.now(), self.zone_of(1));
        // That excuses its clients' reconnects.
        self.plan.faults.push(Fault::Crash);
        zone.retain(|host| self.node_on(*host).is_some());
        zone.into_iter().try_for_each(|host| self.stop(host, Death::Killed))?;
        let left = self.running().len();
        while self.directory.keys.keys().filter(|key| key.starts_with("member/")).count() > left {
            self.run_for(50 * MILLISECOND)?;
            ensure!(self.now() - began < 15 * SECOND, Progress, "the recoveries are overdue");
        }
        Ok(())
    }

    /// Each machine comes back as soon as it is off.
    fn roll(&mut self) -> Verdict {
        let (mut waiting, began) = (0..DRAINS, self.now());
        while !waiting.is_empty() || !self.operator.drains.is_empty() {
            if self.operator.drains.len() < DRAINS_AT_ONCE
                && let Some(number) = waiting.next()
            {
                self.drain(number % self.plan.nodes);
            }
            self.run_for(10 * MILLISECOND)?;
            while self.machines.iter().any(|machine| machine.retired) {
                self.join_machine();
            }
            ensure!(self.now() - began < 600 * SECOND, Progress, "the roll doesn't end");
        }
        Ok(())
    }

    fn count_actors(&mut self) -> Verdict {
        let mut counts = BTreeMap::<String, u32>::new();
        for first in (0..self.plan.actors).step_by(ACTORS_PER_NODE as usize) {
            self.order(0, Command::Where((first..first + ACTORS_PER_NODE).map(address).collect()));
            self.run_for(250)?;
            for location in self.operator.locations.drain(..) {
                *counts.entry(location.node).or_default() += 1;
            }
        }
        let (fewest, most) = (counts.values().min(), counts.values().max());
        let (fewest, most) = (fewest.unwrap_or(&0), most.unwrap_or(&0));
        let (actors, nodes) = (counts.values().sum::<u32>(), counts.len());
        println!("{actors} actors are routed to {nodes} nodes, from {fewest} to {most} each");
        Ok(())
    }
}
