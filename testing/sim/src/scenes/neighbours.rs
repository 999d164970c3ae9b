//! One node has lost its way to the object store or to a peer, and all others have theirs.

use std::time::Duration;

use decant_core::api::operator::{Command, Health};

use super::stage::{A_ROUND, KEEPER, SAVED, Seat, tell, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::{Death, Machine, World};

const HOUR: Micros = 3600 * SECOND;
/// An actor that keeps bulky messages, so that they are logged whole.
const BULKY: u32 = 4;

/// n1 dies just as the trouble begins, so that nobody has called its coordinator sick.
#[test]
fn a_dead_node_is_recovered_though_its_coordinator_cannot_reach_the_store() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.sit_at(2, SAVED)?;
        world.run_for(SECOND)?;
        let coordinator = world.ring_after(1)[0];
        world.machines[coordinator].no_store_until = u64::MAX;
        world.power_off(1)?;
        world.run_for(9 * SECOND)?;

        let unrecovered = world.unrecovered()?;
        ensure!(unrecovered.is_none(), Progress, "{unrecovered:?}");
        Ok(())
    });
}

#[test]
fn a_dead_node_is_recovered_though_its_coordinator_cannot_reach_the_other_replica() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let ring = world.ring_after(1);
        let seat = world.sit_at(ring[3], SAVED)?;
        world.run_for(SECOND)?;
        world.cut(ring[0], ring[1], 30 * SECOND);
        world.power_off(1)?;
        world.run_for(15 * SECOND)?;

        let unrecovered = world.unrecovered()?;
        ensure!(unrecovered.is_none(), Progress, "{unrecovered:?}");
        world.ask(seat, Deed::Nothing)
    });
}

/// It reaches the directory, and its watch hangs.
#[test]
fn a_dead_node_is_recovered_though_its_coordinator_does_not_hear_of_the_death() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let ring = world.ring_after(1);
        let seat = world.sit_at(ring[3], SAVED)?;
        world.run_for(SECOND)?;
        world.machines[ring[0]].watch_lags_until = world.now() + HOUR;
        world.power_off(1)?;
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(5 * SECOND)?;
        ensure!(world.is_answered(seat), Progress, "the actor still waits");
        Ok(())
    });
}

/// n2 has noticed its trouble, and has yet to be called sick for it.
#[test]
fn a_recovery_gives_no_actor_to_a_node_that_has_just_lost_the_store() {
    lose_the_store_before_a_death(true, lose_the_store);
}

#[test]
fn nor_to_one_that_has_not_noticed_its_loss_of_the_store() {
    lose_the_store_before_a_death(false, lose_the_store);
}

#[test]
fn nor_to_one_that_can_only_tell_which_objects_are_missing() {
    lose_the_store_before_a_death(false, |n2| n2.finds_only_the_missing = true);
}

/// Its claim wins, and it loses the directory before it hears so.
#[test]
fn a_recovered_shard_opens_though_its_target_alone_has_lost_the_directory() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(3, SAVED)?;
        world.power_off(1)?;
        world.until_step("claiming")?;
        world.cut_directory(world.last_mover, u64::MAX);
        require_answers(world, &[seat])
    });
}

/// The coordinator dies before it can call its offers off.
#[test]
fn a_target_that_waits_for_the_store_gives_its_shards_up_by_itself() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let ring = world.ring_after(1);
        ring[1..].iter().for_each(|host| world.machines[*host].no_store_until = u64::MAX);
        world.stop(1, Death::Killed)?;
        world.until_step("accepted")?;
        world.run_for(SECOND / 2)?;
        world.stop(ring[0], Death::Killed)?;
        world.run_for(5 * SECOND)?;
        for &host in &ring[1..] {
            let moves = world.status(host)?.moves;
            ensure!(moves.is_empty(), Progress, "n{host} still has {moves:?}");
        }
        Ok(())
    });
}

/// The coordinator has read the log by then, and the log has all of the actor.
#[test]
fn an_outage_of_the_whole_store_that_begins_in_a_recovery_keeps_no_logged_actor_waiting() {
    tell_with(
        |plan| plan.config.checkpoint_interval = Duration::from_secs(3600),
        |world| {
            world.place(SAVED, 1)?;
            world.run_for(SECOND)?;
            let seat = world.sit_at(3, SAVED)?;
            world.power_off(1)?;
            world.until_step("offered")?;
            world.objects.down_until = u64::MAX;
            require_answers(world, &[seat])
        },
    );
}

#[test]
fn a_recovery_ends_though_the_store_takes_seconds_for_all() {
    tell_with(
        |plan| plan.actors = 12,
        |world| {
            let seats =
                (0..12).map(|actor| world.place(actor, 1).and_then(|()| world.sit_at(3, actor)));
            let seats = seats.collect::<Result<Vec<_>, _>>()?;
            world.power_off(1)?;
            world.until_step("offered")?;
            for _ in 0..80 {
                world.objects.slow_until = world.now() + 30 * SECOND;
                world.run_for(SECOND / 10)?;
            }
            let unrecovered = world.unrecovered()?;
            ensure!(unrecovered.is_none(), Progress, "{unrecovered:?}");
            world.objects.slow_until = 0;
            world.run_for(60 * SECOND)?;
            require_answers(world, &seats)
        },
    );
}

fn lose_the_store_before_a_death(is_noticed: bool, trouble: fn(&mut Machine)) {
    tell_with(
        |plan| plan.actors = 13,
        |world| {
            let seats =
                (0..12).map(|actor| world.place(actor, 1).and_then(|()| world.sit_at(3, actor)));
            let seats = seats.collect::<Result<Vec<_>, _>>()?;
            world.place(12, 2)?;
            let writer = world.sit_at(3, 12)?;
            world.run_for(SECOND)?;
            trouble(&mut world.machines[2]);
            if is_noticed {
                world.ask(writer, Deed::Nothing)?;
            }
            world.run_for(SECOND / 2)?;
            world.power_off(1)?;
            require_answers(world, &seats)?;
            world.machines[2].finds_only_the_missing = false;
            Ok(())
        },
    );
}

fn require_answers(world: &mut World, seats: &[Seat]) -> Verdict {
    seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Nothing))?;
    world.run_for(10 * SECOND)?;
    let silent = seats.iter().filter(|seat| !world.is_answered(**seat)).count();
    ensure!(silent == 0, Progress, "{silent} of {} actors don't answer", seats.len());
    Ok(())
}

/// Three other nodes could wake the sleepers. If the drain comes before n2 has noticed its trouble,
/// it gives them up again.
#[test]
fn a_drain_leaves_no_sleeper_on_a_node_that_cannot_reach_the_store() {
    for (before, after) in [(60 * SECOND, 0), (0, 60 * SECOND)] {
        tell_with(
            |plan| (plan.actors, plan.nodes) = (12, 6),
            |world| {
                for actor in 0..12 {
                    world.place(actor, 1)?;
                    world.put_to_bed(actor)?;
                }
                world.machines[2].no_store_until = world.now() + HOUR;
                world.run_for(before)?;
                world.order_drain(1, Command::Drain);
                world.until_safe(1, 90 * SECOND)?;
                world.run_for(after)?;
                (0..12).try_for_each(|actor| require_away_from_n2(world, actor))?;

                let player = world.add_player(false);
                let seats: Result<Vec<_>, _> =
                    (0..12).map(|it| world.try_to_sit(player, it)).collect();
                require_answers(world, &seats?)
            },
        );
    }
}

/// The log of n2 reaches its limit, so that it would run no turn. The three other targets are well.
#[test]
fn a_drain_gives_no_running_actor_to_a_node_that_cannot_reach_the_store() {
    tell_with(
        |plan| (plan.actors, plan.config.log_limit_bytes) = (13, 1 << 20),
        |world| {
            let seats =
                (0..12).map(|actor| world.place(actor, 1).and_then(|()| world.sit_at(3, actor)));
            let mut seats = seats.collect::<Result<Vec<_>, _>>()?;
            world.place(12, 2)?;
            let filler = world.sit_at(3, 12)?;
            world.machines[2].no_store_until = world.now() + HOUR;
            (0..20).try_for_each(|_| world.send_from(filler, Deed::bulk()))?;
            world.run_for(60 * SECOND)?;

            world.order_drain(1, Command::Drain);
            world.until_safe(1, 90 * SECOND)?;
            seats.push(filler);
            require_answers(world, &seats)
        },
    );
}

/// Its sleepers can wake on either of the others, and it stays their third replica.
#[test]
fn one_of_three_nodes_gives_up_its_sleepers_if_it_cannot_reach_the_store() {
    tell_with(|plan| plan.nodes = 3, |world| leave_a_sleeper_on_n2(world, lose_the_store));
}

#[test]
fn restarted_nodes_go_on_though_the_last_proven_one_cannot_reach_the_store() {
    for (nodes, is_busy) in [(5, false), (5, true), (3, false)] {
        tell_with(
            |plan| plan.nodes = nodes,
            |world| {
                world.place(SAVED, 2)?;
                world.run_for(A_ROUND)?;
                if is_busy {
                    world.put_to_bed(SAVED)?;
                }
                world.machines[2].no_store_until = u64::MAX;
                let mut others = (0..nodes).filter(|host| *host != 2);
                others.try_for_each(|host| world.crash(host, SECOND))?;
                world.run_for(30 * SECOND)?;
                require_proofs(world)
            },
        );
    }
}

/// That node loses the store just after the cluster's founding.
#[test]
fn they_go_on_in_a_new_cluster_too_and_once_that_node_is_restarted() {
    tell(|world| {
        world.place(SAVED, 2)?;
        world.machines[2].no_store_until = u64::MAX;
        [0, 1, 3, 4].into_iter().try_for_each(|host| world.crash(host, SECOND))?;
        world.run_for(60 * SECOND)?;
        require_proofs(world)?;
        world.crash(2, 0)?;
        world.run_for(15 * SECOND)?;
        require_proofs(world)
    });
}

/// The real store is down, and the copy lacks an actor of n2, or a later proof.
#[test]
fn they_wait_for_it_on_a_copy_that_lacks_its_last_write() {
    for is_busy in [false, true] {
        tell_with(
            |_| {},
            |world| {
                world.place(SAVED, 2)?;
                world.run_for(A_ROUND)?;
                let copy = world.objects.copy();
                if is_busy {
                    world.put_to_bed(SAVED)?;
                } else {
                    world.run_for(35 * SECOND)?;
                }
                world.objects.down_until = u64::MAX;
                [0, 1, 3, 4].into_iter().try_for_each(|host| world.crash(host, SECOND))?;
                world.objects.share_copy(&[0, 1, 3, 4], copy);
                world.run_for(60 * SECOND)?;
                let problems = world.all_problems()?;
                ensure!(problems.contains("has not proved"), Garbage, "they say only {problems:?}");
                Ok(())
            },
        );
    }
}

/// n2 has written nothing since it lost the store, so the copy has all of its own.
#[test]
fn they_wait_for_it_on_a_copy_that_lacks_what_they_wrote_without_it() {
    tell_with(
        |plan| plan.config.self_emptying = false,
        |world| {
            world.place(SAVED, 2)?;
            world.machines[2].no_store_until = u64::MAX;
            world.run_for(SECOND)?;
            let copy = world.objects.copy();
            world.run_for(40 * SECOND)?;
            [0, 1, 3, 4].into_iter().try_for_each(|host| world.crash(host, SECOND))?;
            world.objects.share_copy(&[0, 1, 3, 4], copy);
            world.run_for(60 * SECOND)?;
            let problems = world.all_problems()?;
            ensure!(problems.contains("has not proved"), Garbage, "they say only {problems:?}");
            Ok(())
        },
    );
}

/// The copy has all that n2 has heard of, and n2 can't read the real store to tell the two apart.
#[test]
#[should_panic(expected = "uses a copy of the store")]
fn excluded_a_copy_that_was_made_as_they_stopped_is_told_from_the_store() {
    tell_with(
        |plan| plan.config.self_emptying = false,
        |world| {
            world.place(SAVED, 2)?;
            world.machines[2].no_store_until = u64::MAX;
            world.run_for(10 * SECOND)?;
            let copy = world.objects.copy();
            [0, 1, 3, 4].into_iter().try_for_each(|host| world.crash(host, SECOND))?;
            world.objects.share_copy(&[0, 1, 3, 4], copy);
            world.run_for(60 * SECOND)
        },
    );
}

/// n2 is idle and has yet to notice its loss, so nobody has made a proof since the copy.
#[test]
fn they_wait_for_it_on_a_copy_that_lacks_a_neighbours_last_object() {
    tell(|world| {
        let neighbour = *world.ring_after(2).last().expect("five run");
        world.place(KEEPER, 2)?;
        world.place(SAVED, neighbour)?;
        world.run_for(A_ROUND)?;
        let copy = world.objects.copy();
        world.put_to_bed(SAVED)?;
        world.run_for(SECOND)?;
        world.machines[2].no_store_until = u64::MAX;
        [0, 1, 3, 4].into_iter().try_for_each(|host| world.crash(host, SECOND))?;
        world.objects.share_copy(&[0, 1, 3, 4], copy);
        world.run_for(60 * SECOND)?;
        let problems = world.all_problems()?;
        ensure!(problems.contains("has not proved"), Garbage, "they say only {problems:?}");
        Ok(())
    });
}

#[test]
fn they_go_on_with_the_real_store_though_it_has_long_lacked_that() {
    tell_with(
        |plan| plan.config.self_emptying = false,
        |world| {
            world.place(SAVED, 2)?;
            world.machines[2].no_store_until = u64::MAX;
            world.run_for(40 * SECOND)?;
            for host in [0, 1, 3, 4] {
                world.crash(host, 3 * SECOND)?;
                world.run_for(SECOND / 2)?;
            }
            world.run_for(30 * SECOND)?;
            require_proofs(world)
        },
    );
}

/// The object with the latest date has long been deleted.
#[test]
fn they_go_on_though_the_clocks_were_once_ahead() {
    tell(|world| {
        let neighbour = *world.ring_after(2).last().expect("five run");
        world.place(KEEPER, 2)?;
        world.place(SAVED, neighbour)?;
        for offset in [HOUR as i64, 0, 0] {
            world.machines.iter_mut().for_each(|it| it.wall_offset = offset);
            world.run_for(SECOND)?;
            world.put_to_bed(SAVED)?;
            world.run_for(2 * A_ROUND)?;
        }
        world.machines[2].no_store_until = u64::MAX;
        [0, 1, 3, 4].into_iter().try_for_each(|host| world.crash(host, SECOND))?;
        world.run_for(30 * SECOND)?;
        require_proofs(world)
    });
}

/// n2 is given a sleeper before its proof. Every verifier in its view is gone when it gets the store.
fn lose_the_directory_before_a_proof(world: &mut World, pause: Micros) -> Verdict {
    world.place(SAVED, 1)?;
    world.put_to_bed(SAVED)?;
    world.machines[2].no_store_until = u64::MAX;
    world.crash(2, 0)?;
    world.run_for(2 * SECOND)?;
    world.place(SAVED, 2)?;
    world.cut_directory(2, u64::MAX);
    for host in [0, 1, 3, 4] {
        world.stop(host, Death::Killed)?;
        world.start(host);
        world.run_for(pause)?;
    }
    world.machines[2].no_store_until = 0;
    Ok(())
}

#[test]
fn a_node_without_the_directory_proves_its_store_though_all_that_it_knows_have_restarted() {
    for pause in [0, 3 * SECOND] {
        tell_with(
            |_| {},
            |world| {
                lose_the_directory_before_a_proof(world, pause)?;
                world.run_for(3 * SECOND)?;
                let player = world.add_plain_player_at(0);
                let seat = world.try_to_sit(player, SAVED)?;
                require_answers(world, &[seat])
            },
        );
    }
}

/// The judge fails a node that uses the copy.
#[test]
fn such_a_node_is_told_if_it_has_a_copy() {
    tell(|world| {
        lose_the_directory_before_a_proof(world, SECOND)?;
        let copy = world.objects.copy();
        world.objects.share_copy(&[2], copy);
        world.run_for(15 * SECOND)?;
        let problems = world.status(2)?.problems.concat();
        ensure!(problems.contains("its object store is not"), Garbage, "it says only {problems:?}");
        Ok(())
    });
}

pub(super) fn require_proofs(world: &mut World) -> Verdict {
    let problems = world.status(0)?.problems.concat();
    ensure!(!problems.contains("has not proved"), Progress, "{problems}");
    let unrecovered = world.unrecovered()?;
    ensure!(unrecovered.is_none(), Progress, "{unrecovered:?}");
    Ok(())
}

#[test]
fn a_node_without_the_store_gives_up_its_sleepers_though_the_others_are_crowded() {
    beside_actors_of(80_000, |world| leave_a_sleeper_on_n2(world, lose_the_store));
}

/// A node empties itself wholly or not at all.
#[test]
fn its_sleepers_wake_though_the_others_are_full() {
    beside_actors_of(110_000, |world| wake_a_sleeper_of_n2(world, lose_the_store));
}

/// It can't move an actor without the directory, and nobody gives up a node that answers.
#[test]
fn so_they_do_though_it_lacks_the_directory_too() {
    tell(|world| wake_a_sleeper_of_n2(world, lose_the_store_and_the_directory));
}

/// Its image takes many pieces, and one of the three that are asked for them lacks the store as well.
#[test]
fn so_does_a_large_one_though_a_neighbour_is_no_better_off() {
    tell(|world| {
        world.place(SAVED, 2)?;
        world.ask_and_let_sleep(SAVED, Deed::Resize(4_000_000))?;
        let neighbour = world.ring_after(2)[0];
        lose_the_store(&mut world.machines[neighbour]);
        lose_the_store_and_the_directory(&mut world.machines[2]);
        world.run_for(90 * SECOND)?;
        let player = world.add_player(false);
        let seat = world.try_to_sit(player, SAVED)?;
        require_answers(world, &[seat])
    });
}

/// Nobody uploads its checkpoints for it.
#[test]
#[should_panic(expected = "1 of 1 actors don't answer")]
fn known_issue_the_actors_of_a_node_without_the_store_go_on_though_the_others_are_full() {
    beside_actors_of(110_000, |world| fill_the_log_of_n2(world, lose_the_store));
}

#[test]
fn the_actors_of_a_node_without_the_store_or_the_directory_go_on() {
    tell_with(limit_the_log, |world| fill_the_log_of_n2(world, lose_the_store_and_the_directory));
}

/// A node that has restarted can't join, so its disk helps no recovery. Either log may be the first that is full.
#[test]
fn so_do_those_of_two_such_nodes_though_one_keeps_the_others_log() {
    for (after, pause) in [(0, 0), (3, 3 * SECOND)] {
        tell_with(limit_the_log, |world| {
            let hosts = [2, world.ring_after(2)[after]];
            let door = world.ring_after(2)[1];
            let mut seats = Vec::new();
            for (actor, host) in [BULKY, KEEPER].into_iter().zip(hosts) {
                world.place(actor, host)?;
                seats.push(world.sit_at(door, actor)?);
            }
            hosts.iter().for_each(|it| lose_the_store_and_the_directory(&mut world.machines[*it]));
            world.run_for(60 * SECOND)?;
            for seat in &seats {
                for _ in 0..40 {
                    world.send_from(*seat, Deed::bulk())?;
                    world.run_for(SECOND / 1000)?;
                }
                world.run_for(pause)?;
            }
            world.run_for(10 * SECOND)?;
            require_answers(world, &seats)
        });
    }
}

#[test]
fn a_node_that_can_upload_only_tiny_objects_gives_its_actors_away() {
    tell_with(limit_the_log, |world| {
        world.place(BULKY, 2)?;
        let seat = world.sit_at(0, BULKY)?;
        world.machines[2].handicap.loses_large_uploads = true;
        world.ask(seat, Deed::Resize(50_000))?;
        world.run_for(45 * SECOND)?;
        require_away_from_n2(world, BULKY)?;
        world.machines[2].handicap.loses_large_uploads = false;
        Ok(())
    });
}

#[test]
fn so_does_one_whose_proxy_lets_probes_pass_and_no_checkpoint() {
    tell_with(limit_the_log, |world| {
        world.place(BULKY, 2)?;
        let seat = world.sit_at(0, BULKY)?;
        world.machines[2].handicap.upload_limit = Some(30_000);
        world.ask(seat, Deed::Resize(50_000))?;
        world.run_for(45 * SECOND)?;
        require_away_from_n2(world, BULKY)?;
        world.machines[2].handicap.upload_limit = None;
        world.wait_until("it stays sick", |world| {
            Ok((world.status(2)?.health.state != Health::Well).then(String::new))
        })
    });
}

#[test]
fn a_limit_on_uploads_that_all_nodes_have_makes_none_sick() {
    tell_with(limit_the_log, |world| {
        world.place(BULKY, 2)?;
        let seat = world.sit_at(0, BULKY)?;
        world.machines.iter_mut().for_each(|it| it.handicap.upload_limit = Some(30_000));
        world.ask(seat, Deed::Resize(50_000))?;
        for _ in 0..45 {
            world.run_for(SECOND)?;
            let health = world.status(2)?.health;
            ensure!(health.state == Health::Well, Undisturbed, "it has {health:?}");
        }
        world.machines.iter_mut().for_each(|it| it.handicap.upload_limit = None);
        Ok(())
    });
}

#[test]
fn they_go_on_once_that_node_is_killed() {
    tell(|world| {
        world.place(SAVED, 2)?;
        world.put_to_bed(SAVED)?;
        lose_the_store_and_the_directory(&mut world.machines[2]);
        world.run_for(90 * SECOND)?;
        world.power_off(2)?;
        world.run_for(15 * SECOND)?;
        // The balancer has no health checks, and may send every dial to the dead machine.
        let seat = world.sit_at(0, SAVED)?;
        world.ask(seat, Deed::Nothing)
    });
    tell_with(limit_the_log, |world| {
        _ = fill_the_log_of_n2(world, lose_the_store_and_the_directory);
        world.power_off(2)?;
        world.run_for(15 * SECOND)?;
        let seat = world.sit_at(0, BULKY)?;
        world.ask(seat, Deed::Nothing)
    });
}

/// Its reads never fail, so it isn't sick.
#[test]
fn a_sleeper_wakes_soon_though_its_node_uses_a_slow_member_of_the_store() {
    tell(|world| {
        world.place(SAVED, 2)?;
        world.put_to_bed(SAVED)?;
        world.machines[2].gets_take = 4 * SECOND;
        let began = world.now();
        let seat = world.sit_at(0, SAVED)?;
        world.ask(seat, Deed::Nothing)?;
        let took = (world.now() - began) / MILLISECOND;
        ensure!(took < 1500, Progress, "it took {took} ms");
        world.machines[2].gets_take = 0;
        Ok(())
    });
}

#[test]
fn a_recovery_is_quick_though_its_coordinator_uses_a_slow_member_of_the_store() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let coordinator = world.ring_after(1)[0];
        let seat = world.sit_at(coordinator, SAVED)?;
        world.run_for(SECOND)?;
        world.machines[coordinator].gets_take = 4 * SECOND;
        world.power_off(1)?;
        let [wait] = world.longest_waits([seat], 20 * SECOND)?;
        world.machines[coordinator].gets_take = 0;
        ensure!(wait < 5 * SECOND, Progress, "its player has waited {wait} µs");
        Ok(())
    });
}

fn lose_the_store(machine: &mut Machine) {
    machine.no_store_until = u64::MAX;
}

fn lose_the_store_and_the_directory(machine: &mut Machine) {
    (machine.no_store_until, machine.no_directory_until) = (u64::MAX, u64::MAX);
}

fn limit_the_log(plan: &mut Plan) {
    (plan.actors, plan.config.log_limit_bytes) = (BULKY + 1, 1 << 20);
}

fn fill_the_log_of_n2(world: &mut World, trouble: fn(&mut Machine)) -> Verdict {
    world.place(BULKY, 2)?;
    let seat = world.sit_at(0, BULKY)?;
    trouble(&mut world.machines[2]);
    world.run_for(60 * SECOND)?;
    for _ in 0..40 {
        world.send_from(seat, Deed::bulk())?;
        world.run_for(SECOND / 10)?;
    }
    require_answers(world, &[seat])
}

fn beside_actors_of(bytes: u32, story: fn(&mut World) -> Verdict) {
    tell_with(
        |plan| {
            (plan.nodes, plan.config.max_state_bytes) = (3, 100_000);
            limit_the_log(plan);
        },
        |world| {
            for (actor, host) in [(0, 0), (2, 1)] {
                world.place(actor, host)?;
                let seat = world.sit_at(host, actor)?;
                world.ask(seat, Deed::Resize(bytes))?;
            }
            story(world)
        },
    );
}

#[test]
fn a_node_that_can_write_to_the_store_and_not_read_it_gives_up_its_sleepers() {
    tell(|world| leave_a_sleeper_on_n2(world, |n2| n2.no_gets_until = u64::MAX));
}

/// A node that has emptied itself keeps its place among those that may, for as long as it is sick.
#[test]
fn a_node_without_the_store_gives_up_its_sleepers_though_a_slow_one_has_emptied_itself() {
    tell_with(
        |plan| plan.nodes = 6,
        |world| {
            world.machines[0].handicap.disk = 100 * MILLISECOND;
            world.run_for(20 * SECOND)?;
            assert_eq!(world.status(0)?.health.state, Health::Emptying);
            leave_a_sleeper_on_n2(world, lose_the_store)?;
            world.machines[0].handicap.disk = 0;
            Ok(())
        },
    );
}

fn leave_a_sleeper_on_n2(world: &mut World, trouble: fn(&mut Machine)) -> Verdict {
    wake_a_sleeper_of_n2(world, trouble)?;
    require_away_from_n2(world, SAVED)
}

fn require_away_from_n2(world: &mut World, actor: u32) -> Verdict {
    ensure!(world.owner(actor)? != 2, Progress, "n2 has kept actor {actor}");
    Ok(())
}

fn wake_a_sleeper_of_n2(world: &mut World, trouble: fn(&mut Machine)) -> Verdict {
    world.place(SAVED, 2)?;
    world.put_to_bed(SAVED)?;
    trouble(&mut world.machines[2]);
    world.run_for(90 * SECOND)?;
    let player = world.add_player(false);
    let seat = world.try_to_sit(player, SAVED)?;
    require_answers(world, &[seat])?;
    world.machines[2].no_gets_until = 0;
    Ok(())
}

#[test]
fn a_store_that_lets_nobody_read_makes_no_node_sick() {
    tell(|world| {
        let seat = world.sit(SAVED)?;
        world.objects.fails_gets = true;
        require_health(world, seat)
    });
}

/// Only one node has anything to upload, so only that one notices at first.
#[test]
fn an_outage_of_the_whole_store_makes_no_node_sick() {
    tell(|world| {
        let seat = world.sit(SAVED)?;
        world.objects.down_until = world.now() + 40 * SECOND;
        require_health(world, seat)
    });
}

/// An overloaded store looks the same to the nodes.
#[test]
fn nodes_that_doubt_the_store_add_little_to_its_load() {
    tell_with(
        |plan| plan.nodes = 8,
        |world| {
            let served_in_a_minute = |world: &mut World| {
                world.objects.served_for_proofs = 0;
                world.run_for(60 * SECOND).map(|()| world.objects.served_for_proofs)
            };
            world.run_for(10 * SECOND)?;
            let usual = served_in_a_minute(world)?;
            (0..2).for_each(|host| lose_the_store(&mut world.machines[host]));
            world.run_for(30 * SECOND)?;
            let served = served_in_a_minute(world)?;
            ensure!(served < 3 * usual, Undisturbed, "{served} requests, and usually {usual}");
            Ok(())
        },
    );
}

/// A bucket that fails over may come back as a copy, to which the node would go on writing until its next proof.
#[test]
fn a_node_proves_its_store_as_soon_as_an_outage_is_over() {
    tell_with(
        |plan| plan.config.checkpoint_interval = Duration::from_secs(1),
        |world| {
            world.place(SAVED, 2)?;
            let (seat, node) = (world.sit(SAVED)?, world.status(2)?.id);
            let last_challenge = |world: &World| {
                let number = |key: &String| {
                    key.strip_prefix(&format!("proofs/{node}-"))?.parse::<u32>().ok()
                };
                world.objects.proofs.keys().filter_map(number).max()
            };
            let first = last_challenge(world);
            while last_challenge(world) == first {
                world.run_for(SECOND)?;
            }
            world.run_for(3 * SECOND)?;
            let before = last_challenge(world);
            world.machines[2].no_store_until = world.now() + 10 * SECOND;
            // A request at the outage's very end may take 6 s to fail.
            world.longest_waits([seat], 17 * SECOND)?;
            ensure!(last_challenge(world) > before, Garbage, "it has begun no proof");
            Ok(())
        },
    );
}

fn require_health(world: &mut World, seat: Seat) -> Verdict {
    for _ in 0..60 {
        world.ask(seat, Deed::Nothing)?;
        world.run_for(SECOND)?;
        for host in world.running() {
            let state = world.status(host)?.health.state;
            ensure!(state == Health::Well, Undisturbed, "n{host} is {state:?}");
        }
    }
    Ok(())
}
