//! Drains among nodes that have little room for clients.

use decant_core::api::operator::Command;

use super::stage::{SAVED, tell_with};
use crate::agenda::SECOND;
use crate::check::ensure;
use crate::plan::door;

#[test]
fn a_drain_closes_no_client_until_another_node_has_room_for_it() {
    tell_with(
        |plan| plan.config.max_connections = 1,
        |world| {
            (0..5).try_for_each(|host| world.sit_at(host, SAVED).map(drop))?;
            world.order_drain(1, Command::Drain);
            world.run_for(100 * SECOND)?;
            let drain = world.drain_status(1)?;
            let says_why = drain.blocked.as_ref().is_some_and(|it| it.contains("have room for 0"));
            ensure!(says_why && drain.connections_cut == 0, Undisturbed, "{drain:?}");
            let new = world.add_machine();
            world.start(new);
            world.until_safe(1, 200 * SECOND).map(drop)
        },
    );
}

#[test]
fn a_node_that_will_be_killed_does_not_wait_for_room() {
    tell_with(
        |plan| plan.config.max_connections = 1,
        |world| {
            (0..5).try_for_each(|host| world.sit_at(host, SAVED).map(drop))?;
            world.order_drain(1, Command::DrainWithin { ms: 8000 });
            world.until_safe(1, 8 * SECOND).map(drop)
        },
    );
}

#[test]
fn a_drain_closes_and_names_a_socket_that_no_target_can_restore_and_moves_the_others() {
    for order in [Command::Drain, Command::DrainWithin { ms: 20_000 }] {
        tell_with(
            |plan| plan.config.doors.doors = vec![door(0)],
            |world| {
                let source = world.machine_behind(door(0)).expect("the door is open");
                let url = world.plan.config.doors.url(door(0));
                for number in 0..30 {
                    let player = world.add_plain_player_through(format!("p{number}"), &url);
                    world.try_to_sit(player, SAVED)?;
                    if number == 0 {
                        world.remove_routes_to(player);
                    }
                }
                world.run_for(SECOND)?;
                world.order_drain(source, order.clone());
                let drain = world.until_safe(source, 91 * SECOND)?;
                ensure!(drain.subjects_cut == ["p0"], Undisturbed, "{drain:?}");
                Ok(())
            },
        );
    }
}
