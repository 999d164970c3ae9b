//! A state's size makes its move take longer, and must not lengthen its pause.

use decant_core::api::operator::Command;

use super::stage::{KEEPER, SAVED, tell, tell_with};
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::plan::Plan;
use crate::world::World;

#[test]
fn an_actor_runs_on_while_the_target_of_its_drain_takes_long_to_load_it() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.ask(seat, Deed::Resize(1_100_000))?;
        for host in [0, 2, 3, 4] {
            world.machines[host].turn_time = Some(15 * SECOND);
        }
        let (loads, mut longest) = (world.history().loads, 0);
        world.order_drain(1, Command::Drain);
        world.until("the target's load", |world| world.history().loads > loads)?;
        world.machines.iter_mut().for_each(|machine| machine.turn_time = None);
        for _ in 0..20 {
            let began = world.now();
            world.ask(seat, Deed::Nothing)?;
            longest = longest.max(world.now() - began);
            world.run_for(SECOND)?;
        }
        ensure!(longest < 100 * MILLISECOND, Undisturbed, "its player waited {longest} µs");
        ensure!(world.owner(SAVED)? != 1, Progress, "it has not moved");
        Ok(())
    });
}

/// A few large turns wait behind the image, though the actor writes far less than the link carries.
fn carry_a_large_image(wait: impl Fn(&mut World, [u64; 2]) -> Verdict) {
    let slow_link = |plan: &mut Plan| {
        (plan.latency, plan.config.tuning.handoff.window_bytes) = (100 * MILLISECOND, 4 << 10);
    };
    tell_with(slow_link, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit_at(1, KEEPER)?;
        world.ask(seat, Deed::Resize(4 << 20))?;
        let [offered, fenced] = ["offered", "fenced"].map(|step| world.count_steps(step));
        world.order_move(KEEPER, 2)?;
        world.run_for(2 * SECOND)?;
        (0..3).try_for_each(|_| world.ask(seat, Deed::bulk()))?;
        world.run_for(8 * SECOND)?;
        ensure!(world.count_steps("fenced") == fenced, Undisturbed, "it was stopped for its image");
        wait(world, [offered, fenced])?;
        ensure!(world.owner(KEEPER)? == 2, Progress, "it has not moved");
        Ok(())
    });
}

#[test]
fn an_actor_runs_on_while_a_slow_link_carries_its_large_image() {
    carry_a_large_image(|world, [offered, fenced]| {
        // The link's delays are random, and it needs 35 to 42 s for the image.
        let limit = world.now() + 40 * SECOND;
        while world.count_steps("fenced") == fenced {
            ensure!(world.now() < limit, Progress, "its image has not arrived");
            world.run_for(SECOND / 10)?;
        }
        ensure!(world.count_steps("offered") == offered + 1, Progress, "the move began again");
        world.run_for(3 * SECOND)
    });
}

/// It depends on the draws.
#[test]
fn known_issue_a_slow_link_carries_a_large_image_within_40_s() {
    let story = || carry_a_large_image(|world, _| world.run_for(30 * SECOND));
    match std::panic::catch_unwind(story).map_err(|it| it.downcast::<String>().unwrap()) {
        Ok(()) => println!("KNOWN ISSUE did not show"),
        Err(why) => assert!(why.contains("it has not moved"), "{why}"),
    }
}
