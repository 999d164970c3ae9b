//! What a client is told, and when its node gives it up.

use decant_wire::Code;

use super::stage::{SAVED, tell, tell_with};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::ensure;
use crate::game::Deed;

/// A connection has credit for one delivery at a time.
fn little_credit(plan: &mut Plan) {
    let credit = &mut plan.config.tuning.credit;
    (credit.allowance_bytes, credit.unwritten_bytes.0, credit.free_resend_bytes) = (0, 1, 0);
}

#[test]
fn neither_an_acknowledgement_nor_a_leave_overtakes_the_failure_of_a_tell() {
    for is_plain in [false, true] {
        tell_with(little_credit, |world| {
            let seat = if is_plain { world.sit_at(0, SAVED)? } else { world.sit(SAVED)? };
            world.stop_reading(seat.player, true);
            world.send_from(seat, Deed::Nothing)?;
            world.say(seat.player, seat.channel, Deed::Panic, false);
            world.stand_up(seat)?;
            world.run_for(SECOND / 2)?;
            world.stop_reading(seat.player, false);

            world.until("the acknowledgement", |world| world.is_answered(seat))?;
            let log = world.log_of(seat);
            ensure!(log.failed.len() == 1, NothingLost, "{log} takes its tell for a success");
            world.until("the close", |world| world.closing_code(seat) == Some(Code::Left))
        });
    }
}

#[test]
fn a_client_that_is_closed_as_too_slow_first_hears_that_its_tell_has_failed() {
    let adjust = |plan: &mut Plan| {
        little_credit(plan);
        plan.config.session_backlog_bytes = 2 << 10;
    };
    tell_with(adjust, |world| {
        let seat = world.sit(SAVED)?;
        world.stop_reading(seat.player, true);
        world.send_from(seat, Deed::Nothing)?;
        world.say(seat.player, seat.channel, Deed::Panic, false);
        (0..40).try_for_each(|_| world.send_from(seat, Deed::Push))?;
        world.run_for(SECOND / 2)?;
        world.stop_reading(seat.player, false);

        world.until("the close", |world| world.closing_code(seat) == Some(Code::TooSlow))?;
        let log = world.log_of(seat);
        ensure!(log.failed.len() == 1, NothingLost, "{log} takes its tell for a success");
        Ok(())
    });
}

#[test]
fn a_node_without_the_directory_asks_a_neighbour_whether_a_clients_node_is_gone() {
    tell(|world| {
        world.place(SAVED, 0)?;
        let mut seats = Vec::new();
        (0..20).try_for_each(|_| world.sit(SAVED).map(|seat| seats.push(seat)))?;
        world.cut_directory(2, world.now() + 20 * SECOND);
        world.run_for(3 * SECOND)?;
        world.power_off(1)?;
        seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Nothing))?;

        world.run_for(4 * SECOND)?;
        let waiting = seats.iter().filter(|seat| !world.is_answered(**seat)).count();
        ensure!(waiting == 0, Progress, "{waiting} players have yet to resume");
        Ok(())
    });
}
