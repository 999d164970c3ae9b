//! Inputs that wait together are saved together, and still each succeeds or fails by itself.

use super::handoff::quick_game;
use super::stage::{KEEPER, Seat, tell_with};
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::World;

impl World {
    /// Seats a player in a room whose state takes 5 ms to compare, as 4 MB of a `BTreeMap` do.
    fn sit_where_saves_are_slow(&mut self) -> Result<Seat, Violation> {
        let seat = self.sit(KEEPER)?;
        self.ask(seat, Deed::Nothing)?;
        self.slow_actor = Some((address(KEEPER), 5 * MILLISECOND));
        self.only_saves_are_slow = true;
        Ok(seat)
    }

    fn ask_in_a_burst(&mut self, seat: Seat, deeds: impl Iterator<Item = Deed>) -> Verdict {
        deeds.for_each(|deed| self.say(seat.player, seat.channel, deed, true));
        self.ask(seat, Deed::Nothing)
    }
}

#[test]
fn a_room_that_is_behind_compares_its_state_once_for_many_turns() {
    tell_with(quick_game, |world| {
        let seat = world.sit_where_saves_are_slow()?;
        let before = world.history().commits;
        world.ask_in_a_burst(seat, std::iter::repeat_n(Deed::Nothing, 200))?;
        let commits = world.history().commits - before;
        ensure!(commits <= 50, Progress, "200 turns were saved {commits} times");
        Ok(())
    });
}

/// The judge sees to it that each of the others has its answer, and counts once and in order.
#[test]
fn only_the_faulty_turns_of_a_group_fail() {
    tell_with(quick_game, |world| {
        let seat = world.sit_where_saves_are_slow()?;
        let deed = |number| match number {
            20 | 21 | 90 => Deed::Panic,
            40 | 70 => Deed::Spoil,
            55 => Deed::Hoard,
            60 => Deed::Refuse,
            _ => Deed::Nothing,
        };
        world.ask_in_a_burst(seat, (0..100).map(deed))?;
        let undos = world.history().undos;
        ensure!(undos <= 40, Progress, "six faulty turns caused {undos} undos");
        world.run_for(SECOND)
    });
}

#[test]
fn joins_and_leaves_that_wait_together_share_a_save() {
    tell_with(quick_game, |world| {
        let seat = world.sit_where_saves_are_slow()?;
        let before = world.history().commits;
        let sit = |_| {
            let player = world.add_player(false);
            world.try_to_sit(player, KEEPER)
        };
        let seats = (0..100).map(sit).collect::<Result<Vec<_>, _>>()?;
        world.run_for(2 * SECOND)?;
        seats.into_iter().try_for_each(|seat| world.stand_up(seat))?;
        world.run_for(2 * SECOND)?;
        let commits = world.history().commits - before;
        ensure!(commits <= 60, Progress, "100 joins and 100 leaves were saved {commits} times");
        world.ask(seat, Deed::Nothing)
    });
}
