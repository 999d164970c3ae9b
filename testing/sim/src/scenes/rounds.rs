//! What a move sends is bounded by the size of its actors, however much they write meanwhile.

use decant_core::api::operator::{Command, Phase};

use super::stage::{KEEPER, Seat, tell_with};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::World;
use crate::{Plan, RealTime};

/// The link carries images at under 1 MB a second.
fn slow_link(plan: &mut Plan) {
    (plan.latency, plan.turn_time) = (30 * MILLISECOND, Some(20));
    plan.config.tuning.handoff.window_bytes = 4 << 10;
    plan.config.tuning.handoff.most_behind = 300 << 10;
}

impl World {
    /// Orders the move of a keeper that has 2 MB.
    fn begin_a_slow_move(&mut self) -> Result<Seat, Violation> {
        self.place(KEEPER, 1)?;
        let seat = self.sit_at(1, KEEPER)?;
        self.ask(seat, Deed::Resize(2 << 20))?;
        self.run_for(SECOND)?;
        self.order_move(KEEPER, 2).map(|()| seat)
    }

    /// Has the keeper overwrite 100 KB of its state 25 times a second, for this long or until its move's `step`.
    fn overwrite(&mut self, seat: Seat, span: Micros, step: &str) -> Result<bool, Violation> {
        let (until, before) = (self.now() + span, self.count_steps(step));
        while self.now() < until && self.count_steps(step) == before {
            self.send_from(seat, Deed::bulk())?;
            self.run_for(40 * MILLISECOND)?;
        }
        Ok(self.count_steps(step) > before)
    }

    fn overwrite_until(&mut self, seat: Seat, step: &str) -> Verdict {
        ensure!(self.overwrite(seat, 20 * SECOND, step)?, Progress, "the move is not {step}");
        Ok(())
    }
}

#[test]
fn a_move_sends_a_summary_in_place_of_the_turns_that_have_outrun_it() {
    tell_with(slow_link, |world| {
        let seat = world.begin_a_slow_move()?;
        let before = world.status(2)?.counters.logged_bytes;
        world.overwrite_until(seat, "fenced")?;
        let fenced = world.now();
        world.until_step("opened")?;
        let (pause, bytes) =
            (world.now() - fenced, world.status(2)?.counters.logged_bytes - before);
        ensure!(bytes < 4 << 20, Progress, "the target has logged {bytes} bytes");
        ensure!(pause < SECOND, Undisturbed, "the actor was stopped for {pause} µs");
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn an_actor_gets_snapshots_while_it_is_copied() {
    tell_with(slow_link, |world| {
        let seat = world.begin_a_slow_move()?;
        ensure!(!world.overwrite(seat, 4 * SECOND, "fenced")?, Progress, "the copy was too quick");
        let image = world.show(address(KEEPER))?.expect("it exists").summary;
        ensure!(image.bytes < 8 << 20, Contained, "its image has {} bytes", image.bytes);
        world.overwrite_until(seat, "opened")
    });
}

/// The judge sees to it that the target goes on from the last turn, with its outputs.
#[test]
fn what_an_actor_does_in_the_turns_that_a_move_drops_reaches_the_target() {
    do_each_deed_in_dropped_turns(RealTime(0));
}

#[test]
fn what_an_actor_does_in_the_turns_that_a_move_drops_reaches_the_target_in_real_time() {
    do_each_deed_in_dropped_turns(RealTime(1 << KEEPER));
}

fn do_each_deed_in_dropped_turns(real_time: RealTime) {
    let timer = Deed::Timer { ms: 5000, repeats: false };
    let letter = Deed::Tell(1, Deed::Push.into());
    for deed in [timer, letter, Deed::Effect, Deed::Panic, Deed::Hang, Deed::End] {
        let plan = |plan: &mut Plan| {
            slow_link(plan);
            plan.real_time = real_time;
        };
        tell_with(plan, |world| {
            let seat = world.begin_a_slow_move()?;
            world.overwrite(seat, 3 * SECOND / 2, "fenced")?;
            world.send_from(seat, deed.clone())?;
            world.run_for(SECOND / 5)?;
            let seat = world.sit_at(1, KEEPER)?;
            world.overwrite_until(seat, "opened")?;
            world.ask(seat, Deed::Nothing)?;
            world.mend_the_game()?;
            world.lift_quarantines()
        });
    }
}

/// The target's log then has the only copy of those turns.
#[test]
fn a_summary_is_recovered_from_the_log_of_a_target_that_dies() {
    let no_checkpoint = |plan: &mut Plan| {
        slow_link(plan);
        plan.config.checkpoint_interval = std::time::Duration::from_secs(60);
    };
    tell_with(no_checkpoint, |world| {
        let seat = world.begin_a_slow_move()?;
        world.overwrite_until(seat, "let go")?;
        ensure!(world.history().summaries > 0, Progress, "the move had no summary");
        world.power_off(2)?;
        world.run_for(5 * SECOND)?;
        world.ask(seat, Deed::Nothing)
    });
}

/// Each of its turns is small enough to go out at once, and it is the target that falls behind.
#[test]
fn a_move_drops_the_small_turns_that_a_target_is_slow_to_follow() {
    let plan = |plan: &mut Plan| {
        (plan.turn_time, plan.config.tuning.handoff.most_behind) = (Some(20), 300 << 10);
    };
    tell_with(plan, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit_at(1, KEEPER)?;
        world.ask(seat, Deed::Resize(70_000))?;
        world.machines[2].turn_time = Some(2 * SECOND);
        let (before, opened) =
            (world.status(2)?.counters.logged_bytes, world.count_steps("opened"));
        world.order_move(KEEPER, 2)?;
        for turn in 0..400 {
            world.machines[2].turn_time.take_if(|_| turn == 100);
            world.send_from(seat, Deed::Resize(50_000))?;
            world.run_for(10 * MILLISECOND)?;
            if world.count_steps("opened") > opened {
                let bytes = world.status(2)?.counters.logged_bytes - before;
                ensure!(bytes < 2 << 20, Progress, "the target has logged {bytes} bytes");
                return Ok(());
            }
        }
        ensure!(false, Progress, "it has not moved");
        Ok(())
    });
}

/// The shard begins to close during a long turn. That turn is held back, since the target is stuck with the one before.
#[test]
fn a_move_is_called_off_if_its_stopped_actor_waits_long_for_a_round() {
    let plan = |plan: &mut Plan| {
        (plan.turn_time, plan.config.tuning.handoff.most_behind) = (Some(20), 0);
    };
    tell_with(plan, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit_at(1, KEEPER)?;
        world.ask(seat, Deed::Resize(70_000))?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(KEEPER, 2)?;
        world.run_for(10 * SECOND)?;
        world.machines[2].turn_time = Some(30 * SECOND);
        world.ask(seat, Deed::Nothing)?;
        world.begin_a_turn_of(SECOND, 1, seat, Deed::Nothing)?;
        world.run_for(20 * MILLISECOND)?;
        let aborted = world.count_steps("aborted");
        world.order(1, Command::Unpark);
        world.run_for(15 * SECOND)?;
        world.machines[2].turn_time = None;
        ensure!(world.count_steps("aborted") > aborted, Progress, "the move still waits");
        Ok(())
    });
}

/// The actor writes 1 MB, or three times its state, while the target loads. That then follows far faster.
#[test]
fn a_move_keeps_a_backlog_that_its_target_can_work_off() {
    let plan = |plan: &mut Plan| {
        (plan.turn_time, plan.config.tuning.handoff.most_behind) = (Some(20), 300 << 10);
    };
    tell_with(plan, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit_at(1, KEEPER)?;
        world.ask(seat, Deed::Resize(300_000))?;
        world.run_for(SECOND)?;
        world.machines[2].turn_time = Some(200 * MILLISECOND);
        let (loads, opened) = (world.history().loads, world.count_steps("opened"));
        world.order_move(KEEPER, 2)?;
        world.until("the target's load", |world| world.history().loads > loads)?;
        world.machines[2].turn_time = None;
        let limit = world.now() + SECOND;
        while world.count_steps("opened") == opened {
            ensure!(world.now() < limit, Progress, "it has not moved");
            world.send_from(seat, Deed::Bulk(vec![0; 30_000].into()))?;
            world.run_for(6 * MILLISECOND)?;
        }
        ensure!(world.history().summaries == 0, Progress, "its turns were dropped");
        Ok(())
    });
}
