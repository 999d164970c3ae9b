//! A player answers for the views of its turns, as for the turns themselves.

use decant_core::api::aborts::Abort;
use decant_core::api::work::VIEW;

use super::stage::{KEEPER, SAVED, Seat, tell};
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::World;

/// Other actors of the same kind as [`SAVED`].
const TABLES: [u32; 4] = [100, 112, 124, 136];

impl World {
    pub(super) fn sit_and_watch(&mut self, actor: u32) -> Result<Seat, Violation> {
        let seat = self.sit(actor)?;
        self.watch_view(seat.player, seat.channel);
        self.drive(seat.player).map(|()| seat)
    }

    fn require_author(&mut self, seat: Option<Seat>) -> Verdict {
        self.run_for(SECOND)?;
        let blamed = self.history().behind_last_showing.clone();
        ensure!(blamed == seat.map(name_of), Contained, "{blamed:?} answers for the showing");
        Ok(())
    }
}

fn name_of(seat: Seat) -> String {
    format!("p{}", seat.player)
}

#[test]
fn a_showing_is_laid_on_the_one_player_whose_turns_it_shows_and_never_on_a_watcher() {
    tell(|world| {
        let eve = world.sit_and_watch(SAVED)?;
        world.require_author(Some(eve))?;
        let ann = world.sit(SAVED)?;
        world.run_for(SECOND)?;
        world.watch_view(ann.player, ann.channel);
        world.drive(ann.player)?;
        world.require_author(None)?;
        world.ask(eve, Deed::Nothing)?;
        world.require_author(Some(eve))
    });
}

#[test]
fn a_player_answers_for_the_first_showing_after_its_actors_sleep() {
    tell(|world| {
        let eve = world.sit(SAVED)?;
        world.stand_up(eve)?;
        world.until_asleep(SAVED)?;
        let eve = world.try_to_sit(eve.player, SAVED)?;
        world.watch_view(eve.player, eve.channel);
        world.drive(eve.player)?;
        world.require_author(Some(eve))
    });
}

/// Until the third end of a node nobody answers for such a showing, since an attacker could else bar its opponents.
#[test]
fn a_watcher_answers_for_a_showing_of_two_players_turns_once_such_have_ended_nodes() {
    tell(|world| {
        for table in &TABLES[..3] {
            let abort = Abort { task: VIEW.into(), player: None, at: world.clocks(0, 0).wall };
            world.land(None, abort.write(&address(*table), &[]).expect("it is new"))?;
        }
        world.run_for(SECOND)?;
        world.sit(SAVED)?;
        let ann = world.sit_and_watch(SAVED)?;
        world.run_for(SECOND)?;
        ensure!(!world.is_stale(ann.player, ann.channel), Contained, "the kind's views are off");
        world.require_author(Some(ann))?;
        world.lift_quarantines()?;
        world.run_for(SECOND)
    });
}

#[test]
fn a_watcher_answers_for_a_barred_players_turns_once_nobodys_showings_have_ended_nodes() {
    tell(|world| {
        let [eve, ann] = [world.sit(SAVED)?, world.sit_and_watch(SAVED)?];
        world.run_for(SECOND)?;
        world.ask(eve, Deed::Nothing)?;
        for (table, player) in TABLES.into_iter().zip([None, None, None, Some(name_of(eve))]) {
            let abort = Abort { task: VIEW.into(), player, at: world.clocks(0, 0).wall };
            world.land(None, abort.write(&address(table), &[]).expect("it is new"))?;
        }
        world.run_for(SECOND)?;
        world.send_from(eve, Deed::Nothing)?;
        // A stale view soon comes back by itself.
        for _ in 0..1000 {
            world.run_for(SECOND / 1000)?;
            ensure!(!world.is_stale(ann.player, ann.channel), Contained, "the view is stale");
        }
        world.require_author(Some(ann))?;
        world.lift_quarantines()?;
        world.run_for(2 * SECOND)
    });
}

#[test]
fn a_barred_watcher_answers_for_no_showing_that_it_is_not_shown() {
    tell(|world| {
        let [eve, ann] = [world.sit(SAVED)?, world.sit(SAVED)?];
        for (table, player) in TABLES.into_iter().zip([None, None, None, Some(name_of(eve))]) {
            let abort = Abort { task: VIEW.into(), player, at: world.clocks(0, 0).wall };
            world.land(None, abort.write(&address(table), &[]).expect("it is new"))?;
        }
        world.run_for(SECOND)?;
        for seat in [eve, ann] {
            world.watch_view(seat.player, seat.channel);
            world.drive(seat.player)?;
        }
        world.require_author(Some(ann))?;
        world.lift_quarantines()?;
        world.run_for(2 * SECOND)
    });
}

#[test]
fn a_player_whose_view_has_ended_a_node_loses_its_own_mirrors_and_nobody_else_does() {
    tell(|world| {
        let [eve, ann] = [world.sit_and_watch(SAVED)?, world.sit_and_watch(SAVED)?];
        let abort =
            Abort { task: VIEW.into(), player: Some(name_of(eve)), at: world.clocks(0, 0).wall };
        world.land(None, abort.write(&address(KEEPER), &[]).expect("it is new"))?;
        world.run_for(SECOND)?;
        world.ask(eve, Deed::Nothing)?;
        world.run_for(SECOND)?;
        let stale = [eve, ann].map(|it| world.is_stale(it.player, it.channel));
        ensure!(stale == [true, false], Contained, "whether their mirrors are stale: {stale:?}");
        world.lift_quarantines()?;
        world.run_for(SECOND)
    });
}

#[test]
fn a_mirror_goes_on_after_a_lift_without_a_turn() {
    tell(|world| {
        let ann = world.sit_and_watch(SAVED)?;
        let abort = Abort { task: VIEW.into(), player: None, at: world.clocks(0, 0).wall };
        world.land(None, abort.write(&address(SAVED), &[]).expect("it is new"))?;
        world.run_for(SECOND)?;
        world.ask(ann, Deed::Nothing)?;
        world.run_for(SECOND)?;
        assert!(world.is_stale(ann.player, ann.channel));
        world.lift_quarantines()?;
        world.run_for(2 * SECOND)?;
        ensure!(!world.is_stale(ann.player, ann.channel), Progress, "it is still stale");
        Ok(())
    });
}
