//! What a player's sessions with one node's actors come to, and what their timers deliver.

use std::time::Duration;

use decant_wire::Code;

use super::stage::{Seat, tell_with};
use crate::agenda::SECOND;
use crate::check::{Input, Verdict, ensure};
use crate::game::{Deed, Occasion};
use crate::plan::Plan;
use crate::world::World;

const RATE: u64 = 50_000;
const LOUD: u32 = 3;
const QUIET: u32 = 1;

fn limit_deliveries(plan: &mut Plan) {
    plan.config.access.player.delivered_bytes_per_second = RATE;
    // A checkpoint would log again what waits for the clients.
    plan.config.checkpoint_interval = Duration::from_secs(60);
}

impl World {
    /// Sets thirty timers, each of which broadcasts 20 KB three times. That is 36 s of the rate.
    fn set_loud_timers(&mut self, seat: Seat) -> Verdict {
        let clock = Occasion::Timer { ms: 1000, repeats: true };
        (0..30).try_for_each(|_| self.ask(seat, Deed::Later(clock, Deed::Shout(20_000).into())))
    }

    fn require_a_steady_clock(&mut self, seat: Seat) -> Verdict {
        let tick = |next: Deed| {
            let deed = Deed::Both(Deed::Shout(1000).into(), next.into());
            Deed::Later(Occasion::Timer { ms: 100, repeats: false }, deed.into())
        };
        let ticks =
            (0..8).fold(Deed::Later(Occasion::Result, Deed::Nothing.into()), |it, _| tick(it));
        self.send_from(seat, ticks)?;
        let is_the_end = |world: &World| {
            world.history().count_turns(|it| matches!(it.input, Input::Effect(_))) > 0
        };
        let began = self.now();
        self.until("the last tick", is_the_end)?;
        let took = self.now() - began;
        ensure!(took <= 2 * SECOND, Timers, "eight ticks of 100 ms took {took} µs");
        Ok(())
    }

    fn firings(&self) -> usize {
        self.history().count_turns(|it| super::inputs::is_timer(&it.input))
    }
}

#[test]
fn an_accomplice_that_only_leaves_a_timer_adds_no_more_than_its_own_rate() {
    tell_with(limit_deliveries, |world| {
        let accomplice = world.sit(LOUD)?;
        world.ask(accomplice, Deed::Timer { ms: 20_000, repeats: false })?;
        world.stand_up(accomplice)?;
        let eve = world.sit(LOUD)?;
        world.set_loud_timers(eve)?;
        world.run_for(4 * SECOND)?;
        // Each has a burst of two seconds, and may overdraw by one visit.
        let (bytes, most) = (20_000 * world.firings() as u64, 2 * (RATE * (4 + 2) + 80_000));
        ensure!(bytes <= most, Progress, "their rates allow {most} bytes, and {bytes} were made");
        world.run_for(60 * SECOND)
    });
}

#[test]
fn loud_timers_in_one_room_do_not_slow_the_clock_of_the_same_players_other_room() {
    tell_with(limit_deliveries, |world| {
        [LOUD, QUIET].into_iter().try_for_each(|actor| world.place(actor, 0))?;
        let [eve, ann] = [world.sit(LOUD)?, world.sit(LOUD)?];
        world.try_to_sit(eve.player, QUIET)?;
        let duel = world.try_to_sit(ann.player, QUIET)?;
        world.set_loud_timers(eve)?;
        world.run_for(SECOND)?;
        world.require_a_steady_clock(duel)?;
        world.run_for(60 * SECOND)
    });
}

fn tick_beside_anothers_pushes(has_left: bool) {
    tell_with(limit_deliveries, |world| {
        let [eve, cat] = [world.sit(QUIET)?, world.sit(QUIET)?];
        (0..30).try_for_each(|_| world.ask(eve, Deed::Echo(20_000)))?;
        if has_left {
            world.stand_up(eve)?;
        }
        world.run_for(SECOND)?;
        world.require_a_steady_clock(cat)?;
        world.run_for(60 * SECOND)
    });
}

#[test]
fn what_timers_push_to_one_player_does_not_slow_the_clock_of_another() {
    tick_beside_anothers_pushes(false);
}

#[test]
fn nor_does_what_they_push_to_a_player_who_has_left() {
    tick_beside_anothers_pushes(true);
}

fn push_by_timers(has_an_accomplice: bool) {
    tell_with(limit_deliveries, |world| {
        let eve = world.sit(QUIET)?;
        if has_an_accomplice {
            world.sit(QUIET)?;
        }
        (0..30).try_for_each(|_| world.ask(eve, Deed::Echo(20_000)))?;
        world.run_for(4 * SECOND)?;
        let players = 1 + u64::from(has_an_accomplice);
        let (bytes, most) = (20_000 * world.firings() as u64, players * (RATE * (4 + 2) + 80_000));
        ensure!(bytes <= most, Progress, "their rates allow {most} bytes, and {bytes} were made");
        world.run_for(60 * SECOND)
    });
}

#[test]
fn what_timers_push_to_a_lone_player_is_held_to_its_rate() {
    push_by_timers(false);
}

/// The timers might be the clock of the player who is sent nothing.
#[test]
#[should_panic(expected = "their rates allow")]
fn known_issue_what_timers_push_to_one_of_two_players_is_held_to_their_rates() {
    push_by_timers(true);
}

/// No sweep comes between the joins.
#[test]
fn a_players_sessions_through_all_gateways_are_limited_at_once() {
    let adjust = |plan: &mut Plan| plan.config.access.player.sessions = 1;
    tell_with(adjust, |world| {
        (0..4).try_for_each(|actor| world.place(actor, 0))?;
        let mut seats = Vec::new();
        for actor in 0..4 {
            let player = world.add_plain_player_as("eve".into(), actor as usize);
            seats.push(world.try_to_sit(player, actor)?);
        }
        world.run_for(SECOND / 10)?;
        let refused = seats.iter().filter(|it| world.closing_code(**it) == Some(Code::Limited));
        let refused = refused.count();
        ensure!(refused == 2, Contained, "{refused} of four joins were refused, and not two");
        Ok(())
    });
}
