//! An operator gives up an image that the store has lost, and the actor's counters of letters with it.

use decant_core::api::actors::{ActorName, Condition, Remedy};
use decant_core::api::dumps::Import;
use decant_core::api::operator::Command;

use super::stage::{A_ROUND, KEEPER, SAVED, Seat, plan, seeds};
use crate::Trace;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::{Host, World, is_index};

const WRITER: u32 = KEEPER;
const RECEIVER: u32 = SAVED;
const WRITERS_HOME: Host = 1;
const RECEIVERS_HOME: Host = 2;

/// The judge knows of no lost image, so these stories count for themselves.
fn tell_unjudged(story: impl Fn(&mut World) -> Verdict) {
    for seed in seeds().take(3) {
        let world = &mut World::new(plan(seed), Trace::Story);
        world.found().and_then(|()| story(world)).unwrap();
    }
}

fn letter() -> Deed {
    Deed::Tell(RECEIVER, Deed::Nothing.into())
}

impl World {
    /// Three letters run, and their receiver falls asleep and loses its object. Their writer keeps its stream open.
    fn write_and_lose_the_receiver(&mut self) -> Result<Seat, Violation> {
        self.place(WRITER, WRITERS_HOME)?;
        self.place(RECEIVER, RECEIVERS_HOME)?;
        let seat = self.sit(WRITER)?;
        // A large state is rarely written whole, which would save the acknowledgements too.
        self.ask(seat, Deed::Resize(50_000))?;
        self.run_for(SECOND)?;
        (0..3).try_for_each(|_| self.ask(seat, letter()))?;
        self.ask_and_let_sleep(RECEIVER, Deed::Nothing)?;
        self.run_for(A_ROUND)?;
        let home = self.node_on(RECEIVERS_HOME).expect("it runs").to_string();
        for key in self.packs().iter().filter(|it| it.contains(&home)) {
            self.objects.stored.remove(key);
        }
        self.objects.was_damaged = true;
        Ok(seat)
    }

    fn give_up(&mut self, actor: ActorName, remedy: Remedy) -> Verdict {
        self.ask_owner(Command::Treat(actor, remedy))?;
        self.history().note_deletion(&address(RECEIVER));
        Ok(())
    }

    /// How many letters have run at the receiver, and how many are parked there.
    fn fates(&mut self) -> Result<(usize, u32), Violation> {
        self.run_for(10 * SECOND)?;
        let is_letter = |it: &Input| matches!(it, Input::Letter { .. });
        let ran =
            self.history().count_turns(|it| it.actor == address(RECEIVER) && is_letter(&it.input));
        Ok((ran, self.parked_at(RECEIVER)?))
    }
}

#[test]
fn letters_that_may_have_run_in_a_lost_image_are_parked_and_do_not_run_again() {
    let remedies = [Remedy::Delete, Remedy::Reset];
    for (remedy, by_id) in remedies.iter().flat_map(|it| [(it, false), (it, true)]) {
        tell_unjudged(|world| {
            world.write_and_lose_the_receiver()?;
            let name = match by_id {
                true => {
                    ActorName::Id(world.plan.config.fresh_address_key.id_of(&address(RECEIVER)))
                }
                false => ActorName::Address(address(RECEIVER)),
            };
            world.give_up(name, remedy.clone())?;
            world.run_for(A_ROUND)?;
            match by_id == (*remedy == Remedy::Reset) {
                true => world.power_off(WRITERS_HOME)?,
                false => world.place(WRITER, 3)?,
            }
            let fates = world.fates()?;
            ensure!(fates == (3, 3), OnceInOrder, "after {remedy:?}, {fates:?} ran and are parked");
            Ok(())
        });
    }
}

#[test]
fn a_letter_that_has_waited_for_a_lost_sleeper_runs_once_that_is_reset() {
    tell_unjudged(|world| {
        let seat = world.write_and_lose_the_receiver()?;
        world.ask(seat, letter())?;
        world.run_for(A_ROUND)?;
        world.give_up(ActorName::Address(address(RECEIVER)), Remedy::Reset)?;
        let before_the_move = world.fates()?;
        world.send_from(seat, letter())?;
        world.place(WRITER, 3)?;
        let fates = [before_the_move, world.fates()?];
        ensure!(fates == [(4, 0), (5, 0)], OnceInOrder, "{fates:?} ran and are parked");
        Ok(())
    });
}

/// The object is back after the crash.
#[test]
fn a_crash_leaves_a_lost_actor_that_is_being_replaced_with_its_old_state_or_its_new_one() {
    let sizes = [100, 3_000_000];
    let crashes = [1, 2, 4, 8, 16, 32, 2000].map(|it| it * MILLISECOND);
    for (bytes, crash) in sizes.into_iter().flat_map(|bytes| crashes.map(|it| (bytes, it))) {
        tell_unjudged(|world| {
            let name = ActorName::Address(address(RECEIVER));
            world.place(RECEIVER, RECEIVERS_HOME)?;
            world.ask_and_let_sleep(RECEIVER, Deed::Resize(10_000))?;
            world.run_for(A_ROUND)?;
            let lost = Vec::from_iter(world.objects.stored.extract_if(.., |it, _| !is_index(it)));
            world.objects.was_damaged = true;
            let dump = serde_json::json!({
                "actor": address(RECEIVER), "version": 1, "state": "x".repeat(bytes)
            });
            let dump = serde_json::from_str(&dump.to_string()).expect("it is a dump");
            let loads = world.history().loads;
            let import = Import { dump, replace: true, from_backup: false };
            world.operator.shown = None;
            world.order(RECEIVERS_HOME, Command::Treat(name, Remedy::Import(import.into())));
            world.until("the reading of the dump", |world| world.history().loads > loads)?;
            world.run_for(crash)?;
            let is_confirmed = matches!(world.operator.shown, Some(Ok(_)));
            world.power_off(RECEIVERS_HOME)?;
            world.objects.stored.extend(lost);
            world.run_for(2 * A_ROUND)?;

            let shown = world.show(address(RECEIVER))?.map(|it| it.summary);
            let lives = |it: &_| matches!(it, Condition::Awake | Condition::Asleep);
            let size = shown.as_ref().filter(|it| lives(&it.condition)).map(|it| it.bytes as usize);
            let has = |bytes| size.is_some_and(|it| (bytes..bytes + 5000).contains(&it));
            let is_right = has(bytes) || (has(10_000) && !is_confirmed);
            ensure!(is_right, NothingLost, "a crash after {crash} µs leaves {shown:?}");
            ensure!(is_confirmed || crash < SECOND, Progress, "the import has no answer");
            Ok(())
        });
    }
}
