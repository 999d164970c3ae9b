//! Kinds that prefer a pool, through releases, drains, crashes and a lack of room.

use std::time::Duration;

use decant_core::api::directory::{LIVE, SHARD};
use decant_core::api::operator::Command;

use super::stage::{Seat, tell_balanced};
use crate::Plan;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, Occasion, address};
use crate::world::{Host, World};

const ACTORS: u32 = 36;
const BIG: [Host; 2] = [0, 1];
const MATCHES_ARE_BIG: &[(&str, &str)] = &[("match", "big")];

/// Six nodes, of which the first two are big, and so is the seventh.
fn with_pool(plan: &mut Plan) {
    (plan.nodes, plan.actors, plan.changes_rooms) = (6, ACTORS, false);
    plan.pools.of_machines = vec![Some("big"), Some("big"), None, None, None, None];
    plan.pools.of_games = [MATCHES_ARE_BIG; 2];
    plan.config.sleep_after = Duration::from_secs(1);
}

fn matches() -> impl Iterator<Item = u32> {
    (2..ACTORS).step_by(3)
}

impl World {
    fn seat_all(&mut self) -> Result<Vec<Seat>, Violation> {
        let seats = (0..ACTORS).map(|actor| self.sit(actor)).collect::<Result<_, _>>()?;
        self.until_placed().map(|()| seats)
    }

    fn seat_many(&mut self, actors: impl Iterator<Item = u32>) -> Result<Vec<Seat>, Violation> {
        let players = Vec::from_iter((0..6).map(|_| self.add_player(false)));
        actors
            .zip(players.iter().cycle())
            .map(|(actor, player)| self.try_to_sit(*player, actor))
            .collect()
    }

    /// A match that sleeps between its visits.
    fn visit_sleeper(&mut self) -> Verdict {
        let seat = self.sit(ACTORS + 2)?;
        self.stand_up(seat)?;
        self.run_for(5 * SECOND)
    }

    fn until_placed(&mut self) -> Verdict {
        self.wait_until("the actors don't come to their pools", Self::misplaced)?;
        self.wait_until("the cluster doesn't come to rest", Self::unrest)
    }

    fn matches_on(&mut self, host: Host) -> Result<usize, Violation> {
        let owners = matches().map(|it| self.owner(it)).collect::<Result<Vec<_>, _>>()?;
        Ok(owners.into_iter().filter(|it| *it == host).count())
    }

    /// How many groups the nodes say are outside the pool, and what they warn of.
    fn outside(&mut self) -> Result<(u64, String), Violation> {
        self.ask_for_statuses()?;
        let statuses = || self.operator.statuses.values();
        let groups = statuses().filter_map(|it| it.outside_pools.get("big")).sum();
        Ok((groups, statuses().flat_map(|it| it.warnings.clone()).collect()))
    }

    fn until_outside(&mut self, groups: u64, words: &str) -> Verdict {
        self.wait_until("the status doesn't say so", |world| {
            let found = world.outside()?;
            let is_said = found.1.contains(words) && (groups > 0 || !found.1.contains("pool"));
            Ok((found.0 != groups || !is_said).then(|| format!("{found:?}")))
        })
    }

    fn shard_count(&self) -> usize {
        self.directory.keys.keys().filter(|key| key.starts_with(SHARD)).count()
    }

    fn roll_to(&mut self, upgraded: bool) -> Verdict {
        self.operator.upgraded = upgraded;
        self.running().into_iter().try_for_each(|host| self.restart_by_a_drain(host))
    }

    fn require_stillness(&mut self) -> Verdict {
        self.run_for(45 * SECOND)?;
        let before = self.count_steps("handed");
        self.run_for(45 * SECOND)?;
        ensure!(self.count_steps("handed") == before, Progress, "shards go on moving");
        Ok(())
    }
}

#[test]
fn a_release_gives_an_existing_kind_a_pool_and_is_rolled_back() {
    let plan = |plan: &mut Plan| {
        with_pool(plan);
        plan.pools.of_games[0] = &[];
    };
    tell_balanced(plan, |world| {
        world.visit_sleeper()?;
        let seats = world.seat_all()?;
        for (upgraded, least_share) in [(true, 0.0), (false, 0.1)] {
            world.roll_to(upgraded)?;
            world.until_placed()?;
            let share: f64 = world.status(0)?.ranges.iter().map(|it| it.share()).sum();
            let is_right = (least_share..least_share * 2.0 + 1e-9).contains(&share);
            ensure!(is_right, Progress, "n0 has {share} of the ids");
            seats.iter().try_for_each(|seat| world.ask(*seat, Deed::Push))?;
            world.visit_sleeper()?;
        }
        Ok(())
    });
}

#[test]
fn members_run_in_their_anchors_pool() {
    let plan = |plan: &mut Plan| {
        with_pool(plan);
        plan.has_groups = true;
        plan.pools.of_games = [&[("room", "big")]; 2];
    };
    tell_balanced(plan, |world| {
        // The members' own kinds prefer no pool.
        world.seat_many(world.plan.numbers())?;
        world.until_placed()
    });
}

#[test]
fn two_releases_that_disagree_send_nothing_back_and_forth() {
    let plan = |plan: &mut Plan| {
        with_pool(plan);
        (plan.pools.of_games[1], plan.keeps_version) = (&[("room", "big")], false);
    };
    tell_balanced(plan, |world| {
        world.seat_all()?;
        world.operator.upgraded = true;
        [0, 2].into_iter().try_for_each(|host| world.restart_by_a_drain(host))?;
        // The operator would otherwise restart the other nodes.
        world.run_for(45 * SECOND)?;
        let misplaced = world.misplaced()?;
        ensure!(misplaced.is_none(), Progress, "{misplaced:?}");
        world.require_stillness()
    });
}

/// No balancing could mend a wrong choice, since the check follows at once.
#[test]
fn a_drain_and_a_recovery_keep_matches_in_their_pool_and_rooms_out_of_it() {
    for (host, crashes) in [(0, false), (0, true), (2, false), (2, true)] {
        let plan = |plan: &mut Plan| {
            with_pool(plan);
            plan.config.tuning.placement.calm = Duration::from_secs(5);
        };
        super::stage::tell_with(
            |it| (plan(it), it.config.rebalance = true).1,
            |world| {
                world.seat_all()?;
                if crashes {
                    world.power_off(host)?;
                    world.machines[host].retired = true;
                    let key = format!("{LIVE}n{host}");
                    world.until("its death", |world| !world.directory.keys.contains_key(&key))?;
                    world.run_for(2 * SECOND)?;
                } else {
                    world.order_drain(host, Command::Drain);
                    world.until_safe(host, 10 * SECOND)?;
                }
                for actor in 0..ACTORS {
                    let owner = world.owner(actor)?;
                    let is_right = BIG.contains(&owner) == (actor % 3 == 2) && owner != host;
                    ensure!(is_right, Progress, "{actor} has gone to n{owner}");
                }
                world.order(host, Command::Uncordon);
                Ok(())
            },
        );
    }
}

#[test]
fn the_last_node_of_a_pool_drains_at_once_and_its_matches_return_to_the_next() {
    tell_balanced(with_pool, |world| {
        world.seat_all()?;
        for host in BIG {
            world.order_drain(host, Command::Drain);
            world.until_safe(host, 5 * SECOND)?;
        }
        world.until_outside(matches().count() as u64, "has no node")?;
        BIG.into_iter().for_each(|host| world.order(host, Command::Uncordon));
        world.until_placed()?;
        world.until_outside(0, "")
    });
}

#[test]
fn a_group_whose_pool_has_no_node_leaves_the_nodes_of_another_pool() {
    let plan = |plan: &mut Plan| {
        with_pool(plan);
        plan.pools.of_games = [&[("match", "big"), ("room", "small")]; 2];
    };
    tell_balanced(plan, |world| {
        world.seat_all()?;
        world.place(0, BIG[0])?;
        world.until_placed()
    });
}

#[test]
fn a_sleeper_with_a_parked_input_does_not_go_back_and_forth() {
    let plan = |plan: &mut Plan| {
        with_pool(plan);
        plan.flawed = true;
    };
    tell_balanced(plan, |world| {
        let seat = world.sit(2)?;
        world.ask(
            seat,
            Deed::Later(Occasion::Timer { ms: 1, repeats: false }, Box::new(Deed::Bug)),
        )?;
        world.run_for(5 * SECOND)?;
        world.stand_up(seat)?;
        world.require_stillness()?;
        world.mend_the_game()
    });
}

#[test]
fn a_full_pool_holds_up_no_drain_and_takes_the_rest_once_it_has_room() {
    let plan = |plan: &mut Plan| {
        with_pool(plan);
        plan.pools.of_machines.extend([Some("big"); 2]);
    };
    tell_balanced(plan, |world| {
        world.seat_all()?;
        world.machines[1].max_actors = 4;
        world.restart_by_a_drain(1)?;
        world.order_drain(0, Command::Drain);
        world.until_safe(0, 5 * SECOND)?;
        world.until_outside(matches().count() as u64 - 4, "no room")?;
        let host = world.add_machine();
        world.start(host);
        world.until_outside(0, "")?;
        world.order(0, Command::Uncordon);
        world.until_placed()
    });
}

#[test]
fn a_pool_is_given_no_more_shards_than_a_node_may_have() {
    let plan = |plan: &mut Plan| {
        with_pool(plan);
        plan.actors = 300;
        plan.pools.of_games = [&[("room", "big")]; 2];
        plan.config.tuning.placement.shards_per_node = 80;
    };
    tell_balanced(plan, |world| {
        world.seat_many(0..300)?;
        world.run_for(30 * SECOND)?;
        let (outside, _) = world.outside()?;
        // Each giver's last offers may cross.
        ensure!((24..=40).contains(&outside), Progress, "{outside} of 200 are outside");
        Ok(())
    });
}

/// The pool's other node alone would need over five seconds.
#[test]
fn a_recovery_of_many_groups_does_not_wait_for_their_pool() {
    let plan = |plan: &mut Plan| {
        with_pool(plan);
        plan.pools.of_games = [&[("match", "big"), ("room", "big")]; 2];
    };
    tell_balanced(plan, |world| {
        world.seat_many(0..360)?;
        world.run_for(15 * SECOND)?;
        let dead = format!(r#""owner":"{}""#, world.node_on(0).expect("it runs"));
        world.plan.directory_latency = 100 * MILLISECOND;
        world.power_off(0)?;
        let since = world.now();
        world.until("the recovery", |world| {
            world.directory.keys.values().all(|it| !it.contains(&dead))
        })?;
        let took = world.now() - since;
        world.plan.directory_latency = 3 * MILLISECOND;
        ensure!(took < 4500 * MILLISECOND, Progress, "it took {took} µs");
        Ok(())
    });
}

#[test]
fn a_node_that_joins_a_pool_gets_its_part_and_then_nothing_moves() {
    tell_balanced(with_pool, |world| {
        world.seat_all()?;
        let host = world.add_machine();
        world.start(host);
        world.require_stillness()?;
        for host in [0, 1, host] {
            let count = world.matches_on(host)?;
            ensure!((3..=5).contains(&count), Progress, "n{host} has {count} of 12 matches");
        }
        Ok(())
    });
}

#[test]
fn matches_that_come_and_go_between_drains_leave_no_shards_behind() {
    tell_balanced(with_pool, |world| {
        let mut counts = Vec::new();
        for round in 0..4 {
            let seats = world.seat_many((0..150).map(|it| 3 * (150 * round + it) + 2))?;
            world.run_for(8 * SECOND)?;
            ensure!(world.shard_count() > 300, Progress, "the matches have no shards of their own");
            (2..4).try_for_each(|host| world.restart_by_a_drain(2 * (round as Host % 2) + host))?;
            seats.into_iter().try_for_each(|seat| world.stand_up(seat))?;
            world.run_for(100 * SECOND)?;
            for host in BIG {
                let status = world.status(host)?;
                ensure!(status.ranges.is_empty(), Progress, "the pool has shards left: {status:?}");
            }
            counts.push(world.shard_count());
        }
        ensure!(counts[3] < 240, Progress, "the directory grows: {counts:?}");
        Ok(())
    });
}

#[test]
fn a_member_takes_a_place_in_a_pool_only_beside_an_anchor_that_is_awake() {
    const ANCHOR: u32 = crate::game::GROUPED + 8;
    let adjust = |plan: &mut Plan| {
        with_pool(plan);
        plan.has_groups = true;
    };
    tell_balanced(adjust, |world| {
        assert_eq!(address(ANCHOR).kind(), "match");
        world.sit(ANCHOR + 1)?;
        world.run_for(10 * SECOND)?;
        ensure!(!BIG.contains(&world.owner(ANCHOR)?), Groups, "a lone member is in the pool");
        world.sit(ANCHOR)?;
        world.run_for(10 * SECOND)?;
        ensure!(BIG.contains(&world.owner(ANCHOR + 1)?), Groups, "the group is outside its pool");
        Ok(())
    });
}

#[test]
fn a_match_moves_to_its_pool_while_another_node_drains() {
    tell_balanced(with_pool, |world| {
        const DRAINED: Host = 5;
        // A plain client keeps that drain going.
        world.sit_at(DRAINED, 0)?;
        world.order_drain(DRAINED, Command::Drain);
        world.run_for(2 * SECOND)?;
        matches().try_for_each(|actor| world.sit_at(2, actor).map(drop))?;
        world.run_for(5 * SECOND)?;
        ensure!(!world.drain_status(DRAINED)?.safe, Contract, "the drain has ended");
        let inside = world.matches_on(BIG[0])? + world.matches_on(BIG[1])?;
        ensure!(inside == matches().count(), Progress, "only {inside} matches are in their pool");
        world.order(DRAINED, Command::Uncordon);
        Ok(())
    });
}
