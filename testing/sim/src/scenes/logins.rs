//! An overloaded node refuses new logins, and nobody else.

use std::time::Duration;

use decant_core::api::operator::Command;
use decant_core::driver::Event;

use super::stage::tell;
use crate::agenda::SECOND;
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::World;

const ROOM: u32 = 3;

fn overload_all_nodes(world: &mut World, seconds: usize) -> Verdict {
    (0..10 * seconds).try_for_each(|_| {
        (0..5).for_each(|host| world.post(host, Event::MailPutOff(Duration::from_secs(1))));
        world.run_for(SECOND / 10)
    })
}

#[test]
fn a_new_login_waits_with_few_dials_until_the_overload_is_over() {
    tell(|world| {
        overload_all_nodes(world, 3)?;
        let (dials, player) = (world.dials(), world.add_player(false));
        let seat = world.try_to_sit(player, ROOM)?;
        world.send_from(seat, Deed::Nothing)?;
        overload_all_nodes(world, 7)?;
        ensure!(!world.is_answered(seat), Contained, "the login got in");
        let dials = world.dials() - dials;
        ensure!((3..=4).contains(&dials), Contained, "it dialled {dials} times in 7 s");
        world.until("the answer", |world| world.is_answered(seat))
    });
}

#[test]
fn a_resume_and_a_handover_get_into_an_overloaded_node() {
    tell(|world| {
        let seat = world.sit(ROOM)?;
        overload_all_nodes(world, 3)?;
        world.player_hangs_up(seat.player)?;
        world.send_from(seat, Deed::Nothing)?;
        overload_all_nodes(world, 1)?;
        ensure!(world.is_answered(seat), Progress, "the resume was refused");

        let old = world.gateway_of(seat.player).expect("it is connected");
        world.order_drain(old, Command::Drain);
        overload_all_nodes(world, 15)?;
        let new = world.gateway_of(seat.player);
        ensure!(new.is_some_and(|new| new != old), Progress, "the handover was refused");
        world.ask(seat, Deed::Nothing)
    });
}
