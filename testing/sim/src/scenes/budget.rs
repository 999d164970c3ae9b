//! A node has many times more sleeping state than its budget of memory, and all of it is needed at once.

use std::ops::Range;
use std::time::Duration;

use decant_core::api::config::Config;
use decant_core::driver::Event;

use super::stage::tell_with;
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::{Deed, Occasion};
use crate::world::{Host, World};

const ACTORS: u32 = 240;
const BYTES: u32 = 50_000;
/// About fifteen of them fit, and more than that may wait in line.
const BUDGET: u64 = 800_000;
const HOME: Host = 1;

fn small_budget(plan: &mut Plan) {
    (plan.actors, plan.config.budget_bytes) = (ACTORS, BUDGET);
    plan.config.sleep_after = Config::default().sleep_after;
    plan.config.checkpoint_interval = Duration::from_secs(4);
}

/// The actors that are saved after each turn and need no first message, among these.
fn ordinary(range: Range<u32>) -> impl Iterator<Item = u32> + Clone {
    range.filter(|actor| actor % 6 == 1)
}

fn tell_all(actors: impl Iterator<Item = u32>, deed: impl Fn(u32) -> Deed) -> Deed {
    let letters = actors.map(|actor| Deed::Tell(actor, deed(actor).into()));
    letters.fold(Deed::Nothing, |all, one| Deed::Both(all.into(), one.into()))
}

impl World {
    /// Brings these actors to one node, and has each grow and do its deed.
    fn grow_at_home(
        &mut self,
        actors: impl Iterator<Item = u32> + Clone,
        deed: impl Fn(&Self, u32) -> Deed,
    ) -> Verdict {
        actors.clone().try_for_each(|actor| self.place(actor, HOME))?;
        for actor in actors {
            let seat = self.sit(actor)?;
            self.ask(seat, Deed::Both(Deed::Resize(BYTES).into(), deed(self, actor).into()))?;
            self.stand_up(seat)?;
        }
        Ok(())
    }

    fn count_turns(&self, is_wanted: fn(&Input) -> bool) -> usize {
        self.history().count_turns(|turn| is_wanted(&turn.input))
    }

    /// Runs until there have been so many such turns, and demands that the node stays within its budget meanwhile.
    fn run_within_budget(
        &mut self,
        turns: usize,
        is_wanted: fn(&Input) -> bool,
        within: Micros,
    ) -> Verdict {
        let limit = self.now() + within;
        while self.count_turns(is_wanted) < turns {
            ensure!(
                self.now() < limit,
                Progress,
                "{} of {turns} turns ran",
                self.count_turns(is_wanted)
            );
            self.run_for(20 * MILLISECOND)?;
            let used = self.status(HOME)?.memory.used_bytes;
            ensure!(used <= BUDGET + u64::from(BYTES), Contract, "{used} bytes are in use");
        }
        Ok(())
    }

    /// Gives each ordinary actor a timer for the same moment, which is returned.
    fn set_alarms(
        &mut self,
        then: impl Fn(u32) -> Deed,
        actors: Range<u32>,
    ) -> Result<Micros, Violation> {
        let due = self.now() + 60 * SECOND;
        self.grow_at_home(ordinary(actors), |world, actor| {
            let ms = ((due - world.now()) / MILLISECOND) as u16;
            Deed::Later(Occasion::Timer { ms, repeats: false }, then(actor).into())
        })?;
        Ok(due)
    }
}

fn is_timer(input: &Input) -> bool {
    matches!(input, Input::Timer { .. })
}

fn is_letter(input: &Input) -> bool {
    matches!(input, Input::Letter { .. })
}

#[test]
fn the_timers_of_all_sleepers_fire_within_the_budget() {
    tell_with(small_budget, |world| {
        let due = world.set_alarms(|_| Deed::Nothing, 0..ACTORS)?;
        world.run_for(due - 2 * SECOND - world.now())?;
        world.run_within_budget(ordinary(0..ACTORS).count(), is_timer, 6 * SECOND)
    });
}

#[test]
fn a_returning_player_passes_the_timers_that_wait_for_a_slow_store() {
    tell_with(small_budget, |world| {
        world.grow_at_home(ordinary(0..6), |_, _| Deed::Nothing)?;
        let due = world.set_alarms(|_| Deed::Nothing, 6..ACTORS)?;
        world.run_for(due - 2 * SECOND - world.now())?;
        world.objects.puts_take = 2 * SECOND;
        world.run_for(3 * SECOND)?;
        let (began, waiting) = (world.now(), world.status(HOME)?.memory.waiting);
        ensure!(waiting > 20, Contract, "only {waiting} timers wait");
        world.sit(1)?;
        let took = world.now() - began;
        ensure!(took < SECOND / 2, Progress, "the player waited for {took} µs");
        world.objects.puts_take = 0;
        world.run_within_budget(ordinary(6..ACTORS).count(), is_timer, 10 * SECOND)
    });
}

/// The writers can't sleep until their letters have run, and fill the node before any receiver is needed.
#[test]
fn actors_that_wait_for_their_receivers_make_room_for_them() {
    const WRITERS: Range<u32> = 0..ACTORS / 2;
    tell_with(small_budget, |world| {
        let receivers = ordinary(WRITERS.end..ACTORS);
        world.grow_at_home(receivers.chain(ordinary(WRITERS)), |_, _| Deed::Nothing)?;
        world.place(0, HOME + 1)?;
        let pass_on = |writer| Deed::Tell(writer + WRITERS.end, Deed::Nothing.into());
        // A player's letters count as its own for some steps, and these must not.
        let later =
            |deed, _| Deed::Later(Occasion::Timer { ms: 1, repeats: false }, Box::new(deed));
        let order = (0..10).fold(tell_all(ordinary(WRITERS), pass_on), later);
        world.run_for(40 * SECOND)?;
        let seat = world.sit(0)?;
        world.ask(seat, order)?;
        world.run_within_budget(2 * ordinary(WRITERS).count(), is_letter, 90 * SECOND)
    });
}

#[test]
fn status_names_a_node_whose_process_nears_its_limit_and_its_players_go_on_once_there_is_room() {
    tell_with(small_budget, |world| {
        let actors = Vec::from_iter(ordinary(0..30));
        world.grow_at_home(actors.iter().copied(), |_, _| Deed::Nothing)?;
        let seats = actors[..4].iter().map(|it| world.sit(*it)).collect::<Result<Vec<_>, _>>()?;
        let names_memory =
            |texts: &[String]| texts.iter().any(|it| it.contains("budget of memory"));
        ensure!(!names_memory(&world.status(HOME)?.warnings), Undisturbed, "a false alarm");

        world.post(HOME, Event::Resident(world.plan.config.memory_bytes));
        world.run_for(12 * SECOND)?;
        let status = world.status(HOME)?;
        ensure!(names_memory(&status.warnings), Contract, "it warns of {:?}", status.warnings);
        world.ask(seats[0], Deed::Nothing)?;

        let late = world.try_to_sit(seats[0].player, actors[4])?;
        world.send_from(late, Deed::Nothing)?;
        world.run_for(2 * SECOND)?;
        let problems = world.status(HOME)?.problems;
        ensure!(names_memory(&problems) && !world.is_answered(late), Contract, "{problems:?}");
        world.stand_up(seats[1])?;
        world.until("its answer", |world| world.is_answered(late))?;
        world.post(HOME, Event::Resident(0));
        Ok(())
    });
}

/// Many times the budget can't be loaded, and each of those actors has a timer.
fn lose_the_objects_of_most_sleepers(world: &mut World, are_missing: bool) -> Verdict {
    let due = world.set_alarms(|_| Deed::Nothing, 6..ACTORS)?;
    world.run_for(due - 2 * SECOND - world.now())?;
    for key in world.packs() {
        if are_missing {
            world.objects.damage(&key, &mut world.rng);
            world.objects.stored.remove(&key);
        } else {
            world.objects.unreadable.insert(key);
        }
    }
    // One of them fills the way in, and an idle node needs about 25 s to tell an unreadable object from an outage.
    for _ in ordinary(6..ACTORS) {
        world.run_for(25 * SECOND)?;
        if world.status(HOME)?.memory.waiting == 0 {
            break;
        }
    }
    let due = world.set_alarms(|_| Deed::Nothing, 0..6)?;
    world.run_for(due - SECOND - world.now())?;
    world.run_within_budget(1, is_timer, 2 * SECOND)?;

    world.objects.heal();
    world.run_within_budget(ordinary(0..ACTORS).count(), is_timer, 20 * SECOND)
}

#[test]
fn sleepers_whose_objects_are_missing_keep_no_room_and_return_within_the_budget() {
    tell_with(small_budget, |world| lose_the_objects_of_most_sleepers(world, true));
}

#[test]
fn sleepers_whose_objects_are_unreadable_keep_no_room_and_return_within_the_budget() {
    tell_with(small_budget, |world| lose_the_objects_of_most_sleepers(world, false));
}

/// The slots of those that wait would fill the budget by themselves. Half of them sleep, and half are new.
#[test]
fn actors_that_wait_for_room_do_not_keep_each_other_out() {
    let tiny_budget = |plan: &mut Plan| {
        small_budget(plan);
        plan.config.tuning.memory.parts_of_least_budget = 80;
    };
    tell_with(tiny_budget, |world| {
        ordinary(0..ACTORS).try_for_each(|actor| world.place(actor, HOME))?;
        for actor in ordinary(0..ACTORS / 2) {
            let seat = world.sit(actor)?;
            world.stand_up(seat)?;
        }
        let player = world.sit(0)?.player;
        world.run_for(45 * SECOND)?;
        world.post(HOME, Event::Resident(u64::MAX));
        let mut seats = Vec::new();
        for actor in ordinary(0..ACTORS) {
            seats.push(world.try_to_sit(player, actor)?);
            world.send_from(seats[seats.len() - 1], Deed::Nothing)?;
        }
        world.run_for(SECOND)?;
        while !seats.is_empty() {
            world.until("an answer", |world| seats.iter().any(|it| world.is_answered(*it)))?;
            let answered = Vec::from_iter(seats.extract_if(.., |it| world.is_answered(*it)));
            answered.into_iter().try_for_each(|seat| world.stand_up(seat))?;
        }
        world.post(HOME, Event::Resident(0));
        Ok(())
    });
}

/// The images are slow to come, so the process stays as it is.
#[test]
fn a_measure_of_the_process_hands_out_no_room_that_is_promised() {
    const FREE: u64 = BUDGET / 2;
    tell_with(small_budget, |world| {
        world.grow_at_home(ordinary(0..ACTORS), |_, _| Deed::Nothing)?;
        let player = world.sit(0)?.player;
        world.run_for(45 * SECOND)?;
        let resident = world.plan.config.memory_bytes / 8 * 7 - 3 * FREE;
        world.post(HOME, Event::Resident(resident));
        world.objects.gets_take = 2 * SECOND;
        let seats = ordinary(0..ACTORS).map(|actor| world.try_to_sit(player, actor));
        let seats = seats.collect::<Result<Vec<_>, _>>()?;
        for _ in 0..10 {
            world.run_for(SECOND / 10)?;
            world.post(HOME, Event::Resident(resident));
        }
        let used = world.status(HOME)?.memory.used_bytes;
        ensure!((FREE..FREE + 2 * u64::from(BYTES)).contains(&used), Contract, "{used} bytes");
        world.post(HOME, Event::Resident(resident));
        seats.into_iter().try_for_each(|seat| world.stand_up(seat))
    });
}

/// Its client keeps the writer in memory, and its letters are in its image.
#[test]
#[should_panic(expected = "turns ran")]
fn known_issue_letters_that_fill_the_budget_let_their_receivers_wake() {
    tell_with(small_budget, |world| {
        world.grow_at_home(ordinary(0..ACTORS / 2), |_, _| Deed::Nothing)?;
        world.run_for(40 * SECOND)?;
        let seat = world.sit(1)?;
        for receiver in ordinary(6..ACTORS / 2) {
            world.objects.down_until = world.now() + 2 * SECOND;
            let bulk = Deed::Bulk(vec![0; 2 * BYTES as usize].into());
            world.ask(seat, Deed::Tell(receiver, bulk.into()))?;
        }
        world.run_for(60 * SECOND)?;
        let (ran, all) = (world.count_turns(is_letter), ordinary(6..ACTORS / 2).count());
        ensure!(ran == all, Progress, "{ran} of {all} turns ran");
        Ok(())
    });
}

/// The parts of a job are such writers. Their timers keep them in memory, and their letters pile up meanwhile.
#[test]
#[should_panic(expected = "no letter ran")]
fn known_issue_writers_that_tick_and_fill_the_budget_let_their_receivers_wake() {
    tell_with(small_budget, |world| {
        world.grow_at_home(ordinary(0..12), |_, _| Deed::Nothing)?;
        world.run_for(40 * SECOND)?;
        let seat = world.sit(7)?;
        world.ask(seat, Deed::Resize(BUDGET as u32))?;
        world.run_for(20 * SECOND)?;
        for second in 1..=60 {
            let tick = Occasion::Timer { ms: second * 1000, repeats: false };
            world.ask(seat, Deed::Later(tick, Deed::Tell(1, Deed::Nothing.into()).into()))?;
        }
        world.stand_up(seat)?;
        world.run_for(60 * SECOND)?;
        ensure!(world.count_turns(is_letter) > 0, Progress, "no letter ran");
        Ok(())
    });
}
