//! Going back from a release that only added to its states. n1 and n2 have run it.

use std::time::Duration;

use decant_wire::Code;

use super::releases::{expect_waiting, upgrade};
use super::stage::tell_with;
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::Verdict;
use crate::game::{Deed, RealTime};
use crate::world::{Host, World};

/// An actor that uses what only the release can read, and one that only gets its added field.
const OUTGROWN: u32 = 1;
const PLAIN: u32 = 3;

fn plan(plan: &mut Plan) {
    (plan.keeps_version, plan.changes_rooms, plan.nodes) = (false, false, 6);
}

fn drain(world: &mut World, host: Host) -> Verdict {
    world.drain(host);
    world.until("the drain's end", |world| world.machines[host].retired)
}

#[test]
fn a_rollback_by_drains_stops_only_the_actors_that_have_outgrown_the_old_game() {
    for (is_asleep, real_time) in [(false, 0), (true, 0), (false, !0)] {
        let adjust = |it: &mut Plan| {
            plan(it);
            it.real_time = RealTime(real_time);
        };
        tell_with(adjust, |world| {
            [1, 2].into_iter().try_for_each(|host| upgrade(world, host))?;
            world.operator.upgraded = false;
            [OUTGROWN, PLAIN].into_iter().try_for_each(|actor| world.place(actor, 1))?;
            let (mut outgrown, plain) = (world.sit_at(0, OUTGROWN)?, world.sit_at(0, PLAIN)?);
            world.ask(outgrown, Deed::Outgrow)?;
            drain(world, 1)?;
            world.ask(outgrown, Deed::Nothing)?;
            if is_asleep {
                world.stand_up(outgrown)?;
                world.ask_and_let_sleep(OUTGROWN, Deed::Nothing)?;
            }

            drain(world, 2)?;
            world.ask(plain, Deed::Tell(OUTGROWN, Deed::Nothing.into()))?;
            if is_asleep {
                let player = world.add_plain_player_at(0);
                outgrown = world.try_to_sit(player, OUTGROWN)?;
            }
            world
                .until("the refusal", |world| world.closing_code(outgrown) == Some(Code::Halted))?;
            expect_waiting(world, &[OUTGROWN])?;

            upgrade(world, 3)?;
            world.sit_at(0, OUTGROWN)?;
            expect_waiting(world, &[])
        });
    }
}

/// The judge compares that field whenever a state is written or folded.
#[test]
fn a_field_that_the_release_added_outlasts_turns_sleeps_and_crashes_of_the_old_game() {
    let adjust = |it: &mut Plan| {
        plan(it);
        it.config.checkpoint_interval = Duration::from_secs(1);
    };
    tell_with(adjust, |world| {
        upgrade(world, 1)?;
        world.operator.upgraded = false;
        world.place(PLAIN, 1)?;
        let seat = world.sit_at(0, PLAIN)?;
        world.order_move(PLAIN, 3)?;
        world.longest_waits([seat], SECOND)?;
        [Deed::Resize(70_000), Deed::Panic].into_iter().try_for_each(|it| world.ask(seat, it))?;
        world.power_off(3)?;
        world.ask(seat, Deed::Resize(0))?;
        world.stand_up(seat)?;
        world.ask_and_let_sleep(PLAIN, Deed::Nothing)?;
        world.place(PLAIN, 1)?;
        world.sit_at(0, PLAIN).map(drop)
    });
}
