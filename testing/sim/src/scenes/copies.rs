//! Nodes must tell the store from a copy, whoever the verifiers are.

use std::time::Duration;

use decant_core::api::operator::Command;

use super::stage::{A_ROUND, KEEPER, SAVED, Seat, tell, tell_with, tell_with_any_hosts};
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{World, is_index};

/// They own shards before anybody can check their store, and the old nodes drain, so all verifiers are newcomers.
#[test]
fn newcomers_that_join_on_a_copy_in_an_outage_outvote_nobody() {
    tell_with(
        |plan| (plan.nodes, plan.config.rebalance) = (3, true),
        |world| {
            let copy = world.objects.copy();
            world.put_to_bed(SAVED)?;
            world.run_for(35 * SECOND)?;
            world.objects.down_until = u64::MAX;
            let newcomers = [(); 6].map(|()| world.add_machine());
            world.objects.share_copy(&newcomers, copy);
            newcomers.into_iter().for_each(|host| world.start(host));
            world.run_for(10 * SECOND)?;
            (0..3).for_each(|host| world.order(host, Command::Drain));
            world.run_for(20 * SECOND)?;
            world.objects.down_until = 0;
            newcomers
                .into_iter()
                .try_for_each(|it| world.await_problem(it, "store is not that of"))?;
            let problems = world.status(0)?.problems.concat();
            ensure!(!problems.contains("store is not that of"), Garbage, "{problems}");
            Ok(())
        },
    );
}

/// It gets no error, and its next proof isn't due for long.
#[test]
fn a_node_whose_bucket_is_swapped_for_a_copy_entrusts_no_turn_to_that() {
    tell(|world| {
        world.place(SAVED, 0)?;
        let seat = world.sit_at(1, SAVED)?;
        world.run_for(A_ROUND)?;
        world.objects.copy_for(0);
        world.objects.swapped = vec![0];
        world.ask(seat, Deed::Resize(500))?;
        world.run_for(A_ROUND)?;
        world.power_off(0)?;
        world.ask(seat, Deed::Nothing)?;
        world.objects.heal();
        Ok(())
    });
}

/// The actor's node and the next `others` on the ring are led to one copy. The node dies after one more turn.
fn swap_with_neighbours(world: &mut World, others: usize, fault: fn(&mut World)) -> Verdict {
    world.place(SAVED, 0)?;
    let ring = world.ring_after(0);
    let seat = world.sit_at(*ring.last().expect("another runs"), SAVED)?;
    world.run_for(A_ROUND)?;
    let swapped = [&[0], &ring[..others]].concat();
    world.objects.share_copy(&swapped, world.objects.copy());
    world.objects.swapped = swapped;
    fault(world);
    world.ask(seat, Deed::Resize(500))?;
    world.run_for(4 * A_ROUND)?;
    world.power_off(0)?;
    world.objects.heal();
    world.ask(seat, Deed::Nothing)
}

#[test]
fn nor_does_it_if_the_others_are_slow_to_look() {
    tell(|world| swap_with_neighbours(world, 0, |world| world.objects.gets_take = 3 * SECOND));
}

#[test]
fn nor_does_it_if_the_true_store_is_down() {
    tell(|world| swap_with_neighbours(world, 0, |world| world.objects.down_until = u64::MAX));
}

#[test]
fn nor_does_it_if_a_neighbour_is_led_to_the_same_copy() {
    tell(|world| swap_with_neighbours(world, 1, |_| {}));
}

/// Neither side is a majority, and the one whose proof fails first has not given way by that.
#[test]
fn nor_does_it_if_half_of_the_nodes_are_led_to_the_copy() {
    tell_with(|plan| plan.nodes = 4, |world| swap_with_neighbours(world, 1, |_| {}));
}

#[test]
fn nor_does_it_in_a_cluster_whose_verifiers_are_asked_only_in_doubt() {
    let slow = |world: &mut World| world.objects.gets_take = SECOND;
    tell_with(|plan| plan.nodes = 9, |world| swap_with_neighbours(world, 1, slow));
}

const LACKS_ITS_CHECKPOINT: &str = "its object store lacks its last checkpoint";

/// Three nodes have an actor each, and are all led to a copy that lacks their last checkpoints. Returns a seat at
/// each of those actors. A fourth actor sleeps, and the copy has it if `has_the_sleeper`.
fn lead_all_to_a_stale_copy(
    world: &mut World,
    has_the_sleeper: bool,
) -> Result<Vec<Seat>, Violation> {
    let mut copy = world.objects.copy();
    world.place(SLEEPER, 0)?;
    world.put_to_bed(SLEEPER)?;
    if has_the_sleeper {
        copy = world.objects.copy();
    }
    let mut seats = Vec::new();
    for host in 0..3 {
        world.place(host as u32, host)?;
        seats.push(world.sit_at(host, host as u32)?);
        world.ask(seats[host], Deed::Resize(5000))?;
    }
    world.run_for(A_ROUND)?;
    world.objects.share_copy(&[0, 1, 2], copy);
    world.objects.swapped = vec![0, 1, 2];
    Ok(seats)
}

const SLEEPER: u32 = 3;

fn three_nodes(plan: &mut crate::Plan) {
    plan.nodes = 3;
}

#[test]
fn nodes_that_are_all_led_to_a_stale_copy_change_nothing_there_and_say_so() {
    tell_with(three_nodes, |world| {
        let seats = lead_all_to_a_stale_copy(world, false)?;
        let before = world.objects.keys_in_copy();
        let player = world.add_plain_player_at(1);
        let waiting = world.try_to_sit(player, SLEEPER)?;
        for _ in 0..10 {
            seats.iter().try_for_each(|seat| world.ask(*seat, Deed::Resize(500)))?;
            world.run_for(A_ROUND)?;
        }
        ensure!(world.objects.keys_in_copy() == before, Garbage, "the copy has changed");
        (0..3).try_for_each(|host| world.await_problem(host, LACKS_ITS_CHECKPOINT))?;
        let problems = world.all_problems()?;
        ensure!(!problems.contains("missing"), Garbage, "{problems}");
        world.objects.heal();
        world.ask(waiting, Deed::Nothing)
    });
}

/// The swap comes after the check that precedes an upload. The others are idle, and find the upload in the copy.
#[test]
fn an_upload_that_has_gone_into_a_stale_copy_does_not_count() {
    tell_with(three_nodes, |world| {
        let copy = world.objects.copy();
        world.place(SAVED, 0)?;
        let seat = world.sit_at(1, SAVED)?;
        world.run_for(A_ROUND)?;
        world.objects.gets_take = SECOND;
        world.ask(seat, Deed::Resize(500))?;
        world.run_for(SECOND / 2)?;
        world.objects.share_copy(&[0, 1, 2], copy);
        world.objects.swapped = vec![0, 1, 2];
        world.run_for(2 * A_ROUND)?;
        world.power_off(0)?;
        world.objects.heal();
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn a_node_that_restarts_beside_those_does_not_prove_the_copy() {
    tell_with(three_nodes, |world| {
        lead_all_to_a_stale_copy(world, true)?;
        (0..3).try_for_each(|host| world.await_problem(host, LACKS_ITS_CHECKPOINT))?;
        world.crash(0, SECOND)?;
        world.objects.swapped = vec![1, 2];
        world.run_for(40 * SECOND)?;
        world.await_problem(0, "has not proved")
    });
}

/// The original is lost for good. The story's end takes all memory, so the copy must then have every actor.
#[test]
fn an_operator_accepts_a_stale_copy_and_the_awake_actors_are_stored_there_anew() {
    tell_with(three_nodes, |world| {
        let seats = lead_all_to_a_stale_copy(world, true)?;
        world.ask(seats[0], Deed::Nothing)?;
        (0..3).try_for_each(|host| world.await_problem(host, LACKS_ITS_CHECKPOINT))?;
        world.stand_up(seats[1])?;
        world.run_for(A_ROUND)?;
        world.objects.lose_the_original();
        (0..3).for_each(|host| world.order(host, Command::AcceptStore));
        world.run_for(A_ROUND)?;
        let problems = world.all_problems()?;
        ensure!(problems.is_empty(), Progress, "{problems}");
        Ok(())
    });
}

/// The second node accepts first, so nothing but the move can have it store the first node's actor anew.
#[test]
fn an_awake_actor_that_leaves_a_stale_node_rests_on_no_lost_object() {
    tell_with(three_nodes, |world| {
        let seats = lead_all_to_a_stale_copy(world, true)?;
        world.ask(seats[0], Deed::Nothing)?;
        (0..3).try_for_each(|host| world.await_problem(host, LACKS_ITS_CHECKPOINT))?;
        world.objects.lose_the_original();
        (1..3).for_each(|host| world.order(host, Command::AcceptStore));
        world.place(0, 1)?;
        world.order(0, Command::AcceptStore);
        world.run_for(A_ROUND)?;
        world.power_off(1)?;
        world.start(1);
        world.ask(seats[0], Deed::Nothing)
    });
}

/// The copy has the last checkpoint of the actor's new node, so that node is never stale.
#[test]
fn nor_does_one_that_has_left_before_its_node_noticed() {
    tell_with(three_nodes, |world| {
        world.place(SAVED, 0)?;
        let seat = world.sit_at(2, SAVED)?;
        world.run_for(A_ROUND)?;
        let copy = world.objects.copy();
        world.ask(seat, Deed::Resize(5000))?;
        world.run_for(A_ROUND)?;
        world.objects.share_copy(&[0, 1, 2], copy);
        world.objects.swapped = vec![0, 1, 2];
        world.place(SAVED, 1)?;
        world.await_problem(0, LACKS_ITS_CHECKPOINT)?;
        world.objects.lose_the_original();
        (0..3).for_each(|host| world.order(host, Command::AcceptStore));
        world.run_for(A_ROUND)?;
        world.power_off(1)?;
        world.start(1);
        world.ask(seat, Deed::Nothing)
    });
}

/// The operator waits as `decant accept-store` does.
fn accept_the_copy(world: &mut World) -> Verdict {
    world.objects.lose_the_original();
    (0..3).for_each(|host| world.order(host, Command::AcceptStore));
    world.run_for(MILLISECOND)?;
    let limit = world.now() + 20 * SECOND;
    while world.all_problems()?.contains("stores its actors anew") {
        ensure!(world.now() < limit, Progress, "the acceptance doesn't end");
        world.run_for(MILLISECOND)?;
    }
    Ok(())
}

#[test]
fn a_crash_just_after_the_acceptance_loses_no_awake_actor() {
    let with_rare_trims = |plan: &mut crate::Plan| {
        three_nodes(plan);
        plan.config.tuning.log.trim_gap_per_node = Duration::from_secs(1);
    };
    tell_with_any_hosts(with_rare_trims, |world| {
        let seats = lead_all_to_a_stale_copy(world, true)?;
        world.ask(seats[1], Deed::Nothing)?;
        (0..3).try_for_each(|host| world.await_problem(host, LACKS_ITS_CHECKPOINT))?;
        accept_the_copy(world)?;
        world.power_off(1)?;
        world.start(1);
        world.sit(1).map(drop)
    });
}

#[test]
fn an_acceptance_counts_though_it_comes_before_the_nodes_have_noticed() {
    tell_with(three_nodes, |world| {
        lead_all_to_a_stale_copy(world, true)?;
        accept_the_copy(world)
    });
}

/// The store had the actor's last snapshot before the swap, so it needs no upload to sleep.
#[test]
fn a_node_that_knows_its_store_to_be_stale_lets_no_actor_sleep_on_it() {
    let with_late_sleep = |plan: &mut crate::Plan| {
        three_nodes(plan);
        plan.config.sleep_after = Duration::from_secs(8);
    };
    tell_with_any_hosts(with_late_sleep, |world| {
        let copy = world.objects.copy();
        [SAVED, SLEEPER].into_iter().try_for_each(|actor| world.place(actor, 0))?;
        let (busy, idle) = (world.sit_at(0, SAVED)?, world.sit_at(0, SLEEPER)?);
        world.stand_up(idle)?;
        world.run_for(SECOND)?;
        world.objects.share_copy(&[0, 1, 2], copy);
        world.objects.swapped = vec![0, 1, 2];
        world.ask(busy, Deed::Resize(500))?;
        world.await_problem(0, LACKS_ITS_CHECKPOINT)?;
        ensure!(world.status(0)?.counters.sleeps == 0, Contract, "it slept before the swap");
        world.run_for(20 * SECOND)?;
        ensure!(world.status(0)?.counters.sleeps == 0, NothingLost, "it sleeps on a lost object");
        accept_the_copy(world)
    });
}

#[test]
fn after_the_acceptance_status_names_the_sleeper_that_the_copy_lacks() {
    tell_with(three_nodes, |world| {
        lead_all_to_a_stale_copy(world, false)?;
        (0..3).try_for_each(|host| world.await_problem(host, LACKS_ITS_CHECKPOINT))?;
        let original = world.objects.stored.clone();
        world.objects.was_damaged = true;
        accept_the_copy(world)?;
        world.await_problem(0, "missing from the store")?;
        world.objects.stored.extend(original);
        Ok(())
    });
}

/// The swap comes before their first checkpoints.
#[test]
fn nodes_that_have_just_restarted_tell_a_stale_copy_and_call_no_actor_missing() {
    tell_with(three_nodes, |world| {
        let copy = world.objects.copy();
        world.put_to_bed(SLEEPER)?;
        (0..3).try_for_each(|host| world.power_off(host))?;
        let usual = world.plan.config.checkpoint_interval;
        world.plan.config.checkpoint_interval = Duration::from_secs(u32::MAX.into());
        (0..3).for_each(|host| world.start(host));
        world.plan.config.checkpoint_interval = usual;
        world.wait_until("the cluster doesn't come back", World::unrest)?;
        world.objects.share_copy(&[0, 1, 2], copy);
        world.objects.swapped = vec![0, 1, 2];
        let (owner, player) = (world.owner(SLEEPER)?, world.add_plain_player_at(1));
        let waiting = world.try_to_sit(player, SLEEPER)?;
        world.run_for(A_ROUND)?;
        let problems = world.all_problems()?;
        ensure!(!problems.contains("missing"), Garbage, "{problems}");
        world.await_problem(owner, LACKS_ITS_CHECKPOINT)?;
        world.objects.heal();
        world.ask(waiting, Deed::Nothing)
    });
}

#[test]
fn a_node_that_is_alone_on_a_stale_copy_gives_its_actors_up() {
    tell(|world| {
        let copy = world.objects.copy();
        world.place(SAVED, 0)?;
        let seat = world.sit_at(1, SAVED)?;
        world.run_for(A_ROUND)?;
        world.objects.share_copy(&[0], copy);
        world.objects.swapped = vec![0];
        world.ask(seat, Deed::Resize(500))?;
        world.require_outcast(0)
    });
}

#[test]
fn one_copy_of_its_last_index_is_enough_for_a_node_and_need_not_be_readable() {
    for is_lost in [true, false] {
        tell_with(three_nodes, |world| {
            world.place(SAVED, 0)?;
            let seat = world.sit_at(0, SAVED)?;
            world.run_for(A_ROUND)?;
            let keys = world.objects.stored.keys().filter(|key| is_index(key)).cloned();
            match is_lost {
                true => world.objects.stored.retain(|key, _| !key.ends_with("-0")),
                false => world.objects.unreadable = keys.collect(),
            }
            see_an_upload_count(world, seat)
        });
    }
}

#[test]
fn uploads_count_though_one_other_node_is_dead_or_lacks_the_store() {
    for (nodes, is_dead) in [(2, false), (3, false), (3, true), (5, true), (9, false), (9, true)] {
        let adjust = |plan: &mut crate::Plan| {
            (plan.nodes, plan.config.replicas) = (nodes, plan.config.replicas.min(nodes));
        };
        tell_with(adjust, |world| {
            world.place(SAVED, 0)?;
            let (neighbour, seat) = (world.ring_after(0)[0], world.sit_at(0, SAVED)?);
            match is_dead {
                true => world.power_off(neighbour)?,
                false => world.machines[neighbour].no_store_until = u64::MAX,
            }
            see_an_upload_count(world, seat)
        });
    }
}

#[test]
fn so_they_do_at_a_node_without_the_directory_whose_verifiers_have_all_restarted() {
    tell(|world| {
        world.place(SAVED, 0)?;
        let seat = world.sit_at(0, SAVED)?;
        world.cut_directory(0, u64::MAX);
        for host in 1..5 {
            world.crash(host, 0)?;
            world.run_for(A_ROUND)?;
        }
        see_an_upload_count(world, seat)
    });
}

/// The node lacks the directory. Of its three other verifiers one stays away, and one restarts.
#[test]
fn so_does_an_upload_that_began_while_its_neighbours_were_down() {
    tell_with(
        |plan| plan.nodes = 4,
        |world| {
            world.place(SAVED, 0)?;
            let seat = world.sit_at(0, SAVED)?;
            world.cut_directory(0, u64::MAX);
            world.power_off(1)?;
            world.run_for(2 * A_ROUND)?;
            world.ask(seat, Deed::Resize(400))?;
            world.crash(2, SECOND)?;
            world.send_from(seat, Deed::Resize(300))?;
            world.run_for(2 * A_ROUND)?;
            see_an_upload_count(world, seat)
        },
    );
}

/// An actor sleeps only once its last turn is in the store.
fn see_an_upload_count(world: &mut World, seat: Seat) -> Verdict {
    world.ask(seat, Deed::Resize(500))?;
    let sleeps = world.status(0)?.counters.sleeps;
    world.stand_up(seat)?;
    world.wait_until("the actor doesn't sleep", |world| {
        Ok((world.status(0)?.counters.sleeps == sleeps).then(String::new))
    })
}

/// The two copies of an index are uploaded side by side, and the neighbour dies when only the second is stored.
#[test]
fn restarted_nodes_find_a_neighbours_last_index_under_either_key() {
    tell_with(
        |plan| plan.config.checkpoint_interval = Duration::from_secs(4),
        |world| {
            let neighbour = *world.ring_after(2).last().expect("five run");
            world.place(KEEPER, 2)?;
            world.run_for(2 * A_ROUND)?;
            world.place(SAVED, neighbour)?;
            world.run_for(2 * A_ROUND)?;
            world.machines[2].no_store_until = u64::MAX;
            [0, 1, 3, 4].into_iter().try_for_each(|host| world.crash(host, SECOND))?;
            let keys = world.objects.stored.keys().filter_map(|it| it.strip_suffix("-copy"));
            for first in Vec::from_iter(keys.map(str::to_owned)) {
                world.objects.stored.remove(&first);
            }
            world.run_for(30 * SECOND)?;
            super::neighbours::require_proofs(world)
        },
    );
}

#[test]
fn a_node_that_cannot_read_the_uploads_of_others_says_why() {
    tell_with(three_nodes, |world| {
        world.place(SAVED, 0)?;
        let seat = world.sit_at(0, SAVED)?;
        world.objects.fails_gets = true;
        world.ask(seat, Deed::Resize(500))?;
        world.await_problem(1, "can't read what other nodes have just stored: it gave no answer")
    });
}
