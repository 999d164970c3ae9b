//! Nodes must tell the store from a copy, whoever the witnesses are.

use decant_core::api::operator::Command;

use super::stage::{A_ROUND, KEEPER, SAVED, tell, tell_with};
use crate::agenda::SECOND;
use crate::check::ensure;
use crate::game::Deed;

/// They own shards before anybody can check their store, and the old nodes drain, so all witnesses are newcomers.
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
        world.objects.swapped = Some(0);
        world.ask(seat, Deed::Resize(500))?;
        world.run_for(A_ROUND)?;
        world.power_off(0)?;
        world.ask(seat, Deed::Nothing)?;
        world.objects.heal();
        Ok(())
    });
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
