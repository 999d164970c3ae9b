//! What nodes move of their own accord, over minutes of steady load.

use std::collections::BTreeMap;

use decant_core::api::config::Config;
use decant_core::api::operator::Command;
use decant_wire::Channel;

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::game::{Deed, address};
use crate::world::{Host, World, name};
use crate::{Plan, Trace};

/// Each room's player sends a burst this often.
const PERIOD: Micros = 100 * MILLISECOND;
/// Messages in a burst, on average, for a room that is hot.
const HOT: u64 = 60;
/// Longer than a node waits before it gives a room away.
const A_GOOD_WHILE: Micros = 70 * SECOND;

/// The default settings, and no faults.
fn plan(nodes: usize) -> Plan {
    let (latency, sync, directory_latency) = (300, MILLISECOND, 3 * MILLISECOND);
    let plan = Plan { nodes, latency, sync, directory_latency, ..Plan::with_usual_tuning(0) };
    let mut config = Config::default();
    super::stage::let_one_player_stand_for_many(&mut config);
    Plan { config, faults: Vec::new(), ambush_percent: 0, early: false, ..plan }
}

/// A cluster, and a player for each of its rooms.
struct Arena {
    world: World,
    /// The player, its channel, and the mean size of its bursts.
    rooms: Vec<(usize, Channel, u64)>,
}

impl Arena {
    fn new(plan: Plan) -> Self {
        let mut world = World::new(plan, Trace::Off);
        world.found().unwrap();
        Self { world, rooms: Vec::new() }
    }

    fn open_room(&mut self, host: Host, burst: u64) {
        let (world, actor) = (&mut self.world, address(self.rooms.len() as u32));
        for owner in world.running() {
            world.order(owner, Command::Move { actor: actor.clone(), to: name(host), hold_ms: 0 });
        }
        world.run_for(100 * MILLISECOND).unwrap();
        let player = world.add_player(false);
        self.rooms.push((player, world.join(player, actor, false), burst));
    }

    /// Sends bursts of uneven size, and returns how many shards moved meanwhile.
    fn play(&mut self, span: Micros) -> u64 {
        let before = self.count("handed");
        for _ in 0..span / PERIOD {
            for &(player, channel, burst) in &self.rooms {
                // One answer for each burst, so that the judge needn't look far back.
                for number in 0..self.world.rng.u64(burst / 2..=burst * 3 / 2) {
                    self.world.say(player, channel, Deed::Nothing, number == 0);
                }
                self.world.drive(player).unwrap();
            }
            self.world.run_for(PERIOD).unwrap();
        }
        self.count("handed") - before
    }

    fn count(&self, step: &str) -> u64 {
        self.world.totals.move_steps.get(step).copied().unwrap_or(0)
    }

    fn owners(&mut self) -> Vec<String> {
        self.world.order(0, Command::Where((0..self.rooms.len() as u32).map(address).collect()));
        self.world.run_for(MILLISECOND).unwrap();
        self.world.operator.locations.drain(..).map(|location| location.node).collect()
    }

    /// The part of all actor ids that each running node owns.
    fn shares(&mut self) -> Vec<f64> {
        self.world.wait_until("the cluster doesn't come to rest", World::unrest).unwrap();
        let statuses = self.world.operator.statuses.values();
        statuses.map(|status| status.ranges.iter().map(|range| range.share()).sum()).collect()
    }

    /// How many rooms each node has that has any, the fewest first.
    fn spread(&mut self) -> Vec<u32> {
        let mut counts = BTreeMap::<String, u32>::new();
        self.owners().into_iter().for_each(|node| *counts.entry(node).or_default() += 1);
        let mut counts: Vec<_> = counts.into_values().collect();
        counts.sort();
        counts
    }
}

#[test]
fn hot_rooms_spread_with_one_move_each_and_then_stay() {
    let mut arena = Arena::new(plan(4));
    (0..4).for_each(|_| arena.open_room(0, HOT));
    assert_eq!(arena.spread(), [4]);
    assert_eq!(arena.play(90 * SECOND), 3);
    assert_eq!(arena.spread(), [1, 1, 1, 1]);
    assert_eq!(arena.play(A_GOOD_WHILE), 0);
}

/// Actors that had waited for another build are left so too, by the thousand.
#[test]
fn light_actors_that_were_moved_one_by_one_do_not_keep_their_shards_for_good() {
    let mut arena = Arena::new(plan(4));
    arena.shares();
    (0..200).for_each(|_| arena.open_room(0, 0));
    arena.open_room(0, HOT);
    arena.play(180 * SECOND);

    arena.shares();
    let shards: usize = arena.world.operator.statuses.values().map(|it| it.ranges.len()).sum();
    assert!(shards < 120, "there are {shards} shards");
    assert_eq!(arena.owners()[200], name(0));
    assert_eq!(arena.play(A_GOOD_WHILE), 0);
}

#[test]
fn a_room_that_would_make_any_node_the_busiest_stays_and_its_neighbour_leaves() {
    let mut arena = Arena::new(plan(4));
    arena.open_room(0, 4 * HOT);
    assert_eq!(arena.play(A_GOOD_WHILE), 0);
    arena.open_room(0, HOT);
    assert_eq!(arena.play(A_GOOD_WHILE), 1);
    assert!(matches!(&arena.owners()[..], [first, second] if *first == name(0) && first != second));
}

#[test]
fn busy_nodes_do_not_all_rush_to_the_one_that_is_idle() {
    let mut arena = Arena::new(plan(4));
    (0..6).for_each(|room| arena.open_room(room % 3, HOT));
    assert_eq!(arena.play(100 * SECOND), 1);
    assert_eq!(arena.spread(), [1, 1, 2, 2]);
}

#[test]
fn a_node_gives_a_room_away_though_its_hottest_rooms_are_others_at_every_look() {
    let mut arena = Arena::new(plan(4));
    (0..20).for_each(|_| arena.open_room(0, HOT));
    assert_eq!(arena.play(45 * SECOND), 1);
}

/// Nodes of one core, on which each message of a room's bursts takes a fifth of it.
fn plan_of_slow_turns(nodes: usize) -> Plan {
    let config = Config { workers: 1, ..Config::default() };
    Plan { config, turn_time: Some(20 * MILLISECOND), ..plan(nodes) }
}

#[test]
fn an_operator_sees_the_cpu_time_that_was_measured_however_many_turns_took_it() {
    let mut arena = Arena::new(Plan { turn_time: Some(5), ..plan(4) });
    arena.open_room(0, HOT);
    arena.play(20 * SECOND);
    let status = arena.world.status(0).unwrap();
    let room = status.top_actors.iter().max_by_key(|it| it.turns).unwrap();
    // A turn calls its handler, and perhaps saves the state.
    assert!(room.turns > 100 && (4..=11).contains(&(room.cpu_us / room.turns)), "{room:?}");
    assert!((1.0..1.5).contains(&(status.cpu * 1.001e6 / room.cpu_us as f64)), "{}", status.cpu);
}

#[test]
fn rooms_of_few_slow_turns_count_as_hot() {
    let mut arena = Arena::new(plan_of_slow_turns(4));
    (0..2).for_each(|_| arena.open_room(0, 2));
    assert_eq!(arena.play(A_GOOD_WHILE), 1);
    assert_eq!(arena.spread(), [1, 1]);
}

#[test]
fn a_hot_room_goes_to_the_next_best_node_if_the_idlest_keeps_declining() {
    let mut arena = Arena::new(plan(4));
    for (host, burst) in [(0, HOT), (0, HOT), (0, HOT), (2, HOT / 4), (3, HOT / 4)] {
        arena.open_room(host, burst);
    }
    arena.world.machines[1].no_directory_until = Micros::MAX;
    arena.world.stir_watch(1);
    assert!(arena.play(A_GOOD_WHILE) > 0 && arena.count("declined") > 0);
}

#[test]
fn nodes_that_drain_at_once_send_their_hot_rooms_to_different_idle_nodes() {
    for seed in 0..5 {
        let config = Config { rebalance: false, ..plan_of_slow_turns(0).config };
        // A turn's handler and its save each take this long, so a hot room needs half a core.
        let turn_time = Some(10 * MILLISECOND);
        let mut arena = Arena::new(Plan { seed, config, turn_time, ..plan_of_slow_turns(8) });
        // Even rooms cost alike. The odd ones between them stay quiet.
        for host in [0, 0, 1, 1, 2, 3] {
            arena.open_room(host, 3);
            arena.open_room(7, 0);
        }
        arena.play(15 * SECOND);
        (0..2).for_each(|host| arena.world.order(host, Command::Drain));
        arena.play(20 * SECOND);
        arena.world.unrest().unwrap();
        let mut owners: Vec<_> = arena.owners().into_iter().step_by(2).collect();
        owners.sort();
        assert_eq!(owners, [2, 3, 4, 5, 6, 7].map(name), "seed {seed}");
    }
}

#[test]
fn nodes_own_actors_in_proportion_to_their_cores() {
    let mut arena = Arena::new(plan(4));
    arena.world.plan.config.workers *= 4;
    let host = arena.world.add_machine();
    arena.world.start(host);
    let shares = arena.shares();
    let is_near = |(share, due): (&f64, f64)| (share - due / 8.0).abs() < 0.015;
    assert!(shares.iter().zip([1.0, 1.0, 1.0, 1.0, 4.0]).all(is_near), "{shares:?}");
    assert_eq!(arena.play(A_GOOD_WHILE), 0);
}

#[test]
fn canaries_get_their_shares_and_then_nothing_moves() {
    let mut arena = Arena::new(plan(12));
    let given = [0, 500, 10_000, 300_000];
    for millionths in given {
        let host = arena.world.add_machine();
        arena.world.machines[host].canary_millionths = Some(millionths);
        arena.world.start(host);
    }
    let shares = arena.shares();
    for (share, millionths) in shares[12..].iter().zip(given.map(f64::from)) {
        assert!((0.9 * millionths..=millionths).contains(&(share * 1e6)), "{shares:?}");
    }
    assert_eq!(arena.play(A_GOOD_WHILE), 0);
}

#[test]
fn a_canary_never_has_more_than_its_share_though_every_view_is_late() {
    for seed in 0..10 {
        let Arena { mut world, .. } = Arena::new(Plan { seed, ..plan(5) });
        let canary = world.add_machine();
        world.machines[canary].canary_millionths = Some(20_000);
        world.start(canary);
        let mut share = 0.0;
        for _ in 0..1000 {
            if world.rng.u8(..20) == 0 {
                let until = world.now() + 400 * MILLISECOND;
                world.machines.iter_mut().for_each(|machine| machine.watch_lags_until = until);
            }
            world.run_for(30 * MILLISECOND).unwrap();
            world.unrest().unwrap();
            let ranges = world.operator.statuses.get(&canary).into_iter().flat_map(|it| &it.ranges);
            share = ranges.map(|range| range.share()).sum();
            assert!(share <= 0.02, "seed {seed}: it has {share}");
        }
        assert!(share > 0.0, "seed {seed}: it got nothing");
    }
}

#[test]
fn a_burst_moves_nothing() {
    let mut arena = Arena::new(plan(4));
    (0..2).for_each(|_| arena.open_room(0, HOT));
    for _ in 0..4 {
        assert_eq!(arena.play(15 * SECOND), 0);
        arena.world.run_for(15 * SECOND).unwrap();
    }
    assert_eq!(arena.spread(), [2]);
}

#[test]
fn nodes_that_join_are_not_flooded_with_offers() {
    // A slow directory makes each move long, as a large shard would.
    let mut arena = Arena::new(Plan { directory_latency: 200 * MILLISECOND, ..plan(45) });
    let before = ["handed", "declined"].map(|step| arena.count(step));
    for _ in 0..5 {
        let host = arena.world.add_machine();
        arena.world.start(host);
    }
    arena.world.wait_until("the cluster doesn't come to rest", World::unrest).unwrap();
    let (handed, declined) =
        (arena.count("handed") - before[0], arena.count("declined") - before[1]);
    assert!(declined < 4 * handed, "{declined} offers were declined for {handed} moves");
}

#[test]
fn two_large_rooms_that_share_a_slow_pace_both_move_at_the_first_try() {
    let config = Config { bulk_bytes_per_second: 256 << 10, ..Config::default() };
    let mut arena = Arena::new(Plan { config, ..plan(4) });
    (0..2).for_each(|_| arena.open_room(0, 0));
    for (player, channel, _) in arena.rooms.clone() {
        arena.world.say(player, channel, Deed::Resize(1 << 20), true);
    }
    arena.play(SECOND);
    for room in 0..2 {
        let to = name(1 + room as Host);
        arena.world.order(0, Command::Move { actor: address(room), to, hold_ms: 0 });
    }
    assert_eq!((arena.play(15 * SECOND), arena.count("aborted")), (2, 0));
}
