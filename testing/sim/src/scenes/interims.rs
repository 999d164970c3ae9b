//! A long visit's first turns are logged and answered while it goes on, and stand if it is given up.

use decant_core::api::actors::Condition;

use super::stage::{KEEPER, SAVED, Seat, tell_with};
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::plan::Plan;
use crate::world::World;

/// A turn takes about half of a quick visit, so a burst soon leaves its actor behind.
fn busy_game(plan: &mut Plan) {
    plan.turn_time = Some(300);
}

impl World {
    fn sit_and_send_a_burst(&mut self, count: usize, last: Deed) -> Result<Seat, Violation> {
        let seat = self.sit(KEEPER)?;
        self.ask(seat, Deed::Nothing)?;
        (0..count).for_each(|_| self.say(seat.player, seat.channel, Deed::Push, true));
        self.send_from(seat, last).map(|()| seat)
    }

    fn until_an_interim(&mut self) -> Verdict {
        self.until("an interim", |world| world.totals.covered.contains_key("interims"))
    }
}

/// The judge sees to it that each message counts once and in order.
#[test]
fn the_turns_of_an_interim_stand_if_a_later_turn_of_their_visit_hangs() {
    tell_with(busy_game, |world| {
        let seat = world.sit_and_send_a_burst(20, Deed::Hang)?;
        world.ask(seat, Deed::Nothing)?;
        let was_shown = world.totals.covered.contains_key("interims of hung jobs");
        ensure!(was_shown, Progress, "the visit that hung had handed nothing in");
        world.run_for(SECOND)
    });
}

#[test]
fn a_target_follows_the_interims_of_a_busy_actor() {
    tell_with(busy_game, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit_and_send_a_burst(400, Deed::Nothing)?;
        world.until_an_interim()?;
        world.order_move(KEEPER, 2)?;
        world.until_step("opened")?;
        world.ask(seat, Deed::Nothing)
    });
}

/// Failing letters leave an actor behind before it exists. Lists, and so jobs, pass over one that counts as ended.
#[test]
fn an_actor_exists_as_soon_as_its_first_turn_is_logged() {
    tell_with(busy_game, |world| {
        let writer = world.sit(SAVED)?;
        let deeds = [vec![Deed::Panic; 12], vec![Deed::Nothing; 8], vec![Deed::Hang]].concat();
        let letters = deeds.into_iter().map(|it| Deed::Tell(KEEPER, it.into()));
        let all = letters.reduce(|all, it| Deed::Both(all.into(), it.into()));
        world.ask(writer, all.expect("there are some"))?;
        world.until("the hang", |world| world.totals.covered.contains_key("hung jobs"))?;
        world.run_for(SECOND / 20)?;
        let shown = world.show(address(KEEPER))?.expect("it has had mail");
        let has_state = shown.contents.is_some_and(|it| it.state_bytes > 0);
        let is_listed = shown.summary.condition != Condition::Ended;
        ensure!(is_listed == has_state, Progress, "listed: {is_listed}, has a state: {has_state}");
        world.run_for(4 * SECOND)?;
        world.mend_the_game()?;
        world.lift_quarantines()?;
        world.run_for(SECOND)
    });
}

/// Each turn rewrites 100 KB, far faster than the log takes them. Joined into large writes, their entries
/// would take 1.5 s. With a patch for every two turns they would come to 13 MB.
#[test]
fn an_actor_whose_turns_wait_for_the_log_keeps_its_rate_and_logs_less() {
    let slow_log = |plan: &mut Plan| (plan.turn_time, plan.sync) = (Some(300), 50 * MILLISECOND);
    tell_with(slow_log, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit_at(1, KEEPER)?;
        world.ask(seat, Deed::Nothing)?;
        let (began, before) = (world.now(), world.status(1)?.counters.logged_bytes);
        (0..250).for_each(|_| world.say(seat.player, seat.channel, Deed::Resize(100_000), true));
        world.ask(seat, Deed::Nothing)?;
        let took = world.now() - began;
        ensure!(took < 600 * MILLISECOND, Progress, "the burst took {took} µs");
        let bytes = world.status(1)?.counters.logged_bytes - before;
        ensure!(bytes < 7 << 20, Progress, "the burst logged {bytes} bytes");
        Ok(())
    });
}
