//! A node that has many tombstones lets them sleep, and forgets them no sooner for that.

use std::time::Duration;

use decant_core::api::operator::Command;

use super::stage::{SAVED, tell_with};
use crate::Plan;
use crate::agenda::{Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Host, World};

const MATCH: u32 = 2;
const HOME: Host = 1;
const TIMEOUT: Micros = 20 * SECOND;

fn no_room_for_tombstones(plan: &mut Plan) {
    (plan.config.max_idle_bytes, plan.config.session_timeout) = (0, Duration::from_micros(TIMEOUT));
}

impl World {
    /// The letter goes back, and creates no actor.
    fn write_in_vain(&mut self) -> Verdict {
        self.place(MATCH, HOME)?;
        self.place(SAVED, HOME + 1)?;
        self.ask_and_let_sleep(SAVED, Deed::Tell(MATCH, Deed::Refuse.into()))?;
        self.run_for(TIMEOUT / 2)
    }

    /// How many tombstones the node has, how many actors have gone to sleep there, and how many it has fetched.
    fn tombstones(&mut self) -> Result<[u64; 3], Violation> {
        let status = self.status(HOME)?;
        ensure!(status.actors + status.asleep == 0, Contract, "it counts as an actor");
        Ok([status.tombstones, status.counters.sleeps, status.counters.fetches])
    }

    fn require_it_to_be_forgotten(&mut self) -> Verdict {
        self.run_for(2 * TIMEOUT)?;
        ensure!(self.tombstones()?[0] == 0, Progress, "the tombstone stays");
        Ok(())
    }
}

#[test]
fn a_tombstone_leaves_memory_and_wakes_to_be_forgotten() {
    tell_with(no_room_for_tombstones, |world| {
        world.write_in_vain()?;
        let [tombstones, sleeps, fetches] = world.tombstones()?;
        ensure!(
            tombstones == 1 && sleeps > fetches,
            Progress,
            "{tombstones} tombstones are in memory"
        );
        world.require_it_to_be_forgotten()
    });
}

#[test]
fn it_sleeps_on_for_as_long_as_the_directory_is_away() {
    tell_with(no_room_for_tombstones, |world| {
        world.write_in_vain()?;
        let (before, until) = (world.tombstones()?, world.now() + 3 * TIMEOUT);
        world.running().into_iter().for_each(|host| world.cut_directory(host, until));
        world.run_for(3 * TIMEOUT - SECOND)?;
        let after = world.tombstones()?;
        ensure!(after == before && after[1] > after[2], Progress, "{before:?} became {after:?}");
        world.require_it_to_be_forgotten()
    });
}

/// The directory goes between its alarm and its visit, so that others keep their closed streams by then.
#[test]
fn one_that_has_woken_to_be_forgotten_does_not_begin_its_wait_anew() {
    tell_with(no_room_for_tombstones, |world| {
        world.write_in_vain()?;
        let before = world.tombstones()?;
        world.objects.unreadable = world.packs().into_iter().collect();
        world.run_for(TIMEOUT)?;
        ensure!(world.tombstones()? == before, Contract, "it was fetched too soon");
        let until = world.now() + 12 * SECOND;
        world.running().into_iter().for_each(|host| world.cut_directory(host, until));
        world.run_for(6 * SECOND)?;
        world.objects.unreadable.clear();
        world.run_for(TIMEOUT - 6 * SECOND)?;
        let after = world.tombstones()?;
        ensure!(after[0] == 0, Progress, "it stays, and {before:?} became {after:?}");
        Ok(())
    });
}

#[test]
fn neither_a_backup_nor_a_drain_counts_it_as_an_actor() {
    let room_for_tombstones: fn(&mut Plan) =
        |it| it.config.session_timeout = Duration::from_micros(TIMEOUT);
    for adjust in [no_room_for_tombstones, room_for_tombstones] {
        tell_with(adjust, |world| {
            world.write_in_vain()?;
            ensure!(world.tombstones()?[0] == 1, Contract, "there is no tombstone");
            world.begin_backup(0);
            world.until("the backup", |world| world.backups.finished.is_some())?;
            let parts = world.backups.finished.iter().flat_map(|it| &it.manifest.parts);
            let backed_up: u64 = parts.map(|it| it.actors).sum();
            ensure!(backed_up == 1, Contract, "the backup counts {backed_up} actors");

            world.order_drain(HOME, Command::Drain);
            let drain = world.drain_status(HOME)?;
            ensure!(drain.actors_at_start + drain.actors_left == 0, Contract, "{drain:?}");
            Ok(())
        });
    }
}
