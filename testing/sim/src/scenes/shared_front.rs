//! A front whose packets a balancer spreads over all nodes.

use decant_core::api::front::Layout;
use decant_core::api::operator::Command;

use super::fronts::layout;
use super::stage::{SAVED, tell_with};
use crate::agenda::SECOND;
use crate::check::{Verdict, ensure};
use crate::world::World;

/// No door may be out of reach from any of the balancer's targets, at any moment.
fn tell(story: fn(&mut World) -> Verdict) {
    tell_with(
        |plan| {
            plan.config.front = Some(Layout { is_shared: true, ..layout() });
            plan.config.doors.doors = layout().all_doors().collect();
        },
        |world| {
            world.front.targets = world.running();
            world.until_whole()?;
            world.sit(SAVED)?;
            story(world)?;
            world.front.must_be_whole = false;
            Ok(())
        },
    );
}

fn expect_blocked(world: &mut World, reason: &str) -> Verdict {
    world.run_for(15 * SECOND)?;
    let drain = world.drain_status(1)?;
    let says_why = drain.blocked.as_ref().is_some_and(|it| it.contains(reason));
    ensure!(says_why && !drain.safe, Undisturbed, "{drain:?}");
    Ok(())
}

#[test]
fn a_drain_is_not_safe_while_the_balancer_sends_its_node_packets() {
    tell(|world| {
        world.order_drain(1, Command::Drain);
        expect_blocked(world, "the balancer still sends")?;
        world.front.targets.retain(|host| *host != 1);
        world.until_safe(1, 30 * SECOND).map(drop)
    });
}

/// Nothing tries the tunnels between the nodes.
#[test]
#[should_panic(expected = "a way round the blocked tunnel doesn't come")]
fn known_issue_a_node_of_a_shared_front_whose_tunnel_is_blocked_gives_its_doors_away() {
    tell(|world| {
        (world.front.must_be_whole, world.front.without_tunnel) = (false, Some(1));
        world.until("a way round the blocked tunnel", |world| world.door_out_of_reach().is_none())
    });
}

#[test]
fn a_drain_is_not_safe_while_one_node_has_the_old_routes() {
    tell(|world| {
        world.front.stuck_kernel = world.node_on(3);
        world.front.targets.retain(|host| *host != 1);
        world.order_drain(1, Command::Drain);
        expect_blocked(world, "n3 doesn't send its packets there")?;
        world.front.stuck_kernel = None;
        world.until_safe(1, 30 * SECOND).map(drop)
    });
}

#[test]
fn a_node_that_sees_no_change_of_the_directory_learns_of_new_nodes_and_routes_from_its_peers() {
    tell(|world| {
        world.machines[3].watch_lags_until = world.now() + 15 * SECOND;
        let new = world.add_machine();
        world.start(new);
        world.wait_until("the new node isn't ready", |world| {
            Ok((!world.status(new)?.ready).then(String::new))
        })?;
        world.front.targets = vec![0, 2, 3, 4, new];
        world.order_drain(1, Command::Drain);
        world.until_safe(1, 40 * SECOND).map(drop)
    });
}
