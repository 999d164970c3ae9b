//! Nodes must tell the store from a copy, whoever the verifiers are.

use decant_core::api::operator::Command;

use super::stage::{A_ROUND, KEEPER, SAVED, Seat, tell, tell_with};
use crate::agenda::SECOND;
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::World;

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
        |plan| plan.config.checkpoint_interval = std::time::Duration::from_secs(4),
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
