//! Timers, results and letters are never dropped, whether their actors sleep, move or can't run them.

use std::time::Duration;

use decant_core::api::actors::{ActorName, Condition, ParkedAction, ParkedOrder, Remedy};
use decant_core::api::operator::{Command, Phase};
use decant_core::ids::ParkedId;

use decant_wire::Code;

use super::handoff::quick_game;
use super::stage::{A_ROUND, KEEPER, SAVED, tell, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::{Deed, Occasion, address};
use crate::world::World;

impl World {
    /// Has a player ask for the deed and leave, and waits until the actor sleeps.
    pub(super) fn ask_and_let_sleep(&mut self, actor: u32, deed: Deed) -> Verdict {
        let seat = self.sit(actor)?;
        self.ask(seat, deed)?;
        self.stand_up(seat)?;
        self.until_asleep(actor)
    }

    pub(super) fn until_asleep(&mut self, actor: u32) -> Verdict {
        self.wait_until("the actor doesn't sleep", |world| {
            let condition = world.show(address(actor))?.map(|it| it.summary.condition);
            Ok((condition != Some(Condition::Asleep)).then(String::new))
        })
    }

    pub(super) fn has_run(&self, is_wanted: fn(&Input) -> bool) -> bool {
        self.history().any_turn(|turn| is_wanted(&turn.input))
    }

    pub(super) fn parked_at(&mut self, actor: u32) -> Result<u32, Violation> {
        Ok(self.show(address(actor))?.map_or(0, |it| it.summary.parked_inputs))
    }
}

#[test]
fn a_turn_whose_state_cannot_be_saved_fails_by_itself_even_during_a_move() {
    tell_with(quick_game, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit(KEEPER)?;
        let later =
            |deed: Deed| Deed::Later(Occasion::Timer { ms: 1000, repeats: false }, deed.into());
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(KEEPER, 2)?;
        world.until_step("accepted")?;
        world.ask(seat, Deed::Both(later(Deed::Spoil).into(), later(Deed::Nothing).into()))?;
        world.until("the good timer", |world| world.has_run(is_timer))?;
        world.run_for(20 * SECOND)?;
        let count = world.history().undos;
        ensure!(count == 1, Progress, "it was undone {count} times");
        world.order(1, Command::Unpark);
        world.ask(seat, Deed::CancelTimer)
    });
}

/// One visit logs a patch, an end, a whole state and a patch to that.
#[test]
fn an_actor_that_starts_anew_within_a_visit_keeps_its_new_state() {
    tell_with(quick_game, |world| {
        // Only a match can end.
        const MATCH: u32 = 2;
        let (room, other) = (world.sit(MATCH)?, world.sit(SAVED)?);
        (0..2).try_for_each(|_| world.ask(room, Deed::Nothing))?;
        let deeds = [Deed::Nothing, Deed::End, Deed::Nothing, Deed::Panic, Deed::Nothing];
        let letters = deeds.map(|it| Deed::Tell(MATCH, it.into()));
        let all = letters.into_iter().reduce(|all, it| Deed::Both(all.into(), it.into()));
        world.ask(other, all.expect("there are some"))?;
        world.run_for(2 * SECOND)
    });
}

/// The log grows long during a move, when no snapshot is taken.
#[test]
fn panics_in_a_row_do_not_each_cost_a_long_restore() {
    let slow_turns = |plan: &mut Plan| plan.turn_time = Some(MILLISECOND);
    tell_with(slow_turns, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit(KEEPER)?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(KEEPER, 2)?;
        world.until_step("accepted")?;
        (0..80).try_for_each(|_| world.ask(seat, Deed::Nothing))?;
        (0..50).try_for_each(|_| world.send_from(seat, Deed::Panic))?;

        let began = world.now();
        world.ask(seat, Deed::Nothing)?;
        let took = world.now() - began;
        ensure!(took < SECOND, Progress, "the panics took {took} µs");
        world.order(1, Command::Unpark);
        world.until_step("handed")?;
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn an_image_does_not_grow_while_every_visit_ends_in_a_panic() {
    let short_turns = |plan: &mut Plan| plan.turn_time = Some(50);
    tell_with(short_turns, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit(KEEPER)?;
        for _ in 0..1000 {
            world.send_from(seat, Deed::Bulk(vec![0; 1 << 10].into()))?;
            world.send_from(seat, Deed::Panic)?;
        }
        for _ in 0..20 {
            world.run_for(SECOND / 10)?;
            let bytes = world.status(1)?.state_bytes;
            ensure!(bytes < 100_000, Progress, "its image has {bytes} bytes");
        }
        Ok(())
    });
}

pub(super) fn is_timer(input: &Input) -> bool {
    matches!(input, Input::Timer(_))
}

fn is_letter(input: &Input) -> bool {
    matches!(input, Input::Letter { .. })
}

fn has_come_back(input: &Input) -> bool {
    matches!(input, Input::Undelivered { .. })
}

/// A letter that only the next version knows, and an ordinary one behind it.
fn new_letter_and_old(to: u32) -> Deed {
    let tell = |deed: Deed| Box::new(Deed::Tell(to, deed.into()));
    Deed::Both(tell(Deed::OnlyIn(2)), tell(Deed::Nothing))
}

#[test]
fn a_sleepers_timer_fires_though_it_was_due_behind_the_fence_of_a_move_that_was_undone() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let due = world.now() + 6 * SECOND;
        world.ask_and_let_sleep(SAVED, Deed::Timer { ms: 6000, repeats: false })?;
        world.run_for((due - 2 * SECOND).saturating_sub(world.now()))?;
        world.order(1, Command::Park(Phase::Fenced));
        world.order_move(SAVED, 2)?;
        world.until_step("fenced")?;
        world.run_for((due + SECOND / 2).saturating_sub(world.now()))?;
        ensure!(!world.has_run(is_timer), Timers, "it fired, so the fence was gone too early");
        world.power_off(2)?;
        world.order(1, Command::Unpark);

        world.until("the timer", |world| world.has_run(is_timer))?;
        assert_eq!(world.owner(SAVED)?, 1);
        Ok(())
    });
}

#[test]
fn a_parked_letter_sleeps_with_its_actor_and_runs_once_that_reaches_the_new_version() {
    tell(|world| {
        world.place(KEEPER, 1)?;
        world.ask_and_let_sleep(SAVED, new_letter_and_old(KEEPER))?;
        world.until_asleep(KEEPER)?;
        world.lose_all_memory()?;
        world.until_asleep(KEEPER)?;
        assert_eq!(world.parked_at(KEEPER)?, 2);
        assert!(!world.has_run(is_letter));

        let newer = world.add_machine();
        world.operator.upgraded = true;
        world.start(newer);
        world.place(KEEPER, newer)?;
        world.until("the letter", |world| world.has_run(is_letter))?;
        world.run_for(SECOND)?;
        assert_eq!(world.parked_at(KEEPER)?, 0);
        Ok(())
    });
}

#[test]
fn a_parked_letter_goes_back_in_the_end_and_those_behind_it_go_on() {
    let adjust = |plan: &mut Plan| plan.config.parked_letter_timeout = Duration::from_secs(8);
    tell_with(adjust, |world| {
        world.ask_and_let_sleep(SAVED, new_letter_and_old(KEEPER))?;
        world.until_asleep(KEEPER)?;
        assert!(!world.has_run(is_letter) && !world.has_run(has_come_back));

        world.until("the returned letter", |world| world.has_run(has_come_back))?;
        assert!(world.has_run(is_letter));
        assert_eq!(world.parked_at(KEEPER)?, 0);
        Ok(())
    });
}

#[test]
fn a_parked_letter_goes_back_when_an_operator_says_so() {
    tell(|world| {
        world.ask_and_let_sleep(SAVED, Deed::Tell(KEEPER, Deed::OnlyIn(2).into()))?;
        world.treat_parked(ActorName::Address(address(KEEPER)), ParkedAction::Return)?;
        world.until("the returned letter", |world| world.has_run(has_come_back))
    });
}

#[test]
fn an_order_about_many_parked_letters_outlasts_a_crash() {
    let slow_turns = |plan: &mut Plan| plan.turn_time = Some(20 * MILLISECOND);
    tell_with(slow_turns, |world| {
        world.place(KEEPER, 1)?;
        let one = Deed::Tell(KEEPER, Deed::OnlyIn(2).into());
        let many = (0..5).fold(one, |it, _| Deed::Both(it.clone().into(), it.into()));
        world.ask_and_let_sleep(SAVED, many)?;
        world.treat_parked(ActorName::Address(address(KEEPER)), ParkedAction::Return)?;
        world.power_off(1)?;
        world.start(1);
        world.run_for(10 * SECOND)?;
        let left = world.parked_at(KEEPER)?;
        ensure!(left == 0, Progress, "{left} letters are still parked");
        Ok(())
    });
}

#[test]
fn an_order_about_parked_letters_spares_a_good_one_whose_try_has_to_wait() {
    tell(|world| {
        world.sit(KEEPER)?;
        world.ask_and_let_sleep(SAVED, new_letter_and_old(KEEPER))?;
        world.history().rations_are_used_up = true;
        world.treat_parked(ActorName::Address(address(KEEPER)), ParkedAction::Return)?;
        world.run_for(SECOND)?;
        world.place(KEEPER, 1)?;
        world.place(KEEPER, 2)?;
        world.history().rations_are_used_up = false;
        world.until("the good letter", |world| world.has_run(is_letter))?;
        world.run_for(SECOND)?;
        assert_eq!(world.parked_at(KEEPER)?, 0);
        Ok(())
    });
}

#[test]
fn an_order_to_discard_spares_the_letters_behind_that_cannot_run_yet() {
    tell(|world| {
        let (one, keeper) =
            (Deed::Tell(KEEPER, Deed::OnlyIn(2).into()), ActorName::Address(address(KEEPER)));
        world.sit(KEEPER)?;
        world.ask_and_let_sleep(
            SAVED,
            Deed::Both(Deed::Ask(KEEPER, Deed::OnlyIn(2).into()).into(), one.into()),
        )?;
        world.treat_parked(keeper.clone(), ParkedAction::Discard)?;
        world.run_for(SECOND)?;
        assert_eq!(world.parked_at(KEEPER)?, 1);
        world.treat_parked(keeper, ParkedAction::Return)?;
        world.until("the returned letter", |world| world.has_run(has_come_back))
    });
}

#[test]
fn an_order_to_discard_spares_timers_and_results_that_only_wait_for_their_turn() {
    for occasion in [Occasion::Timer { ms: 10, repeats: false }, Occasion::Result] {
        tell_with(
            |_| {},
            |world| {
                let seat = world.sit(SAVED)?;
                world.history().rations_are_used_up = true;
                world.ask(seat, Deed::Later(occasion, Deed::Nothing.into()))?;
                world.run_for(2 * SECOND)?;
                assert_eq!(world.parked_at(SAVED)?, 1);
                world.treat_parked(ActorName::Address(address(SAVED)), ParkedAction::Discard)?;
                world.history().rations_are_used_up = false;
                world.until("its turn", |world| {
                    world.has_run(|it| matches!(it, Input::Timer(_) | Input::Effect(_)))
                })
            },
        );
    }
}

/// Has 16 letters come back to a match that has ended, and starts it anew. They wait for an order.
fn park_letters_of_an_earlier_life(world: &mut World) -> Result<ActorName, Violation> {
    const MATCH: u32 = 2;
    world.place(MATCH, 1)?;
    let one = Deed::Later(Occasion::ReturnFrom(SAVED), Deed::Nothing.into());
    let many = (0..4).fold(one, |it, _| Deed::Both(it.clone().into(), it.into()));
    let seat = world.sit(KEEPER)?;
    world.ask(seat, Deed::Tell(MATCH, Deed::Both(many.into(), Deed::End.into()).into()))?;
    world.run_for(2 * SECOND)?;
    world.sit(MATCH)?;
    assert_eq!(world.parked_at(MATCH)?, 16);
    Ok(ActorName::Address(address(MATCH)))
}

#[test]
fn what_has_failed_outlives_its_actor_and_runs_in_a_later_life_only_by_order() {
    const MATCH: u32 = 2;
    let timer = Occasion::Timer { ms: 10, repeats: false };
    for occasion in [timer, Occasion::Result, Occasion::AnswerOf(SAVED)] {
        tell_with(
            |_| {},
            |world| {
                world.place(MATCH, 1)?;
                let (seat, name) = (world.sit(KEEPER)?, ActorName::Address(address(MATCH)));
                for deed in [Deed::Later(occasion, Deed::Bug.into()), Deed::End] {
                    world.ask(seat, Deed::Tell(MATCH, deed.into()))?;
                    world.run_for(2 * SECOND)?;
                }
                world.history().is_mended = true;
                world.power_off(1)?;
                world.start(1);
                world.sit(MATCH)?;
                let plain =
                    ParkedOrder { action: ParkedAction::Retry, only: None, earlier_lives: false };
                world.ask_owner(Command::Treat(name.clone(), Remedy::Parked(plain)))?;
                world.run_for(SECOND)?;
                let parked = world.parked_at(MATCH)?;
                ensure!(
                    parked == 1,
                    NothingLost,
                    "{parked} inputs are parked, and not its {occasion:?}"
                );

                let shown = world.show(address(MATCH))?.and_then(|it| it.contents);
                world.history().note_retry(&address(MATCH), &shown.expect("it lives").parked);
                world.treat_parked(name, ParkedAction::Retry)?;
                world.run_for(SECOND)?;
                let ran = world.history().count_turns(|turn| {
                    turn.actor == address(MATCH)
                        && matches!(
                            turn.input,
                            Input::Timer(_) | Input::Effect(_) | Input::Answer { .. }
                        )
                });
                let left = world.parked_at(MATCH)?;
                ensure!((ran, left) == (1, 0), OnceInOrder, "{ran} have run, and {left} are left");
                Ok(())
            },
        );
    }
}

#[test]
fn the_list_says_that_a_parked_letter_is_an_earlier_lifes() {
    tell(|world| {
        let name = park_letters_of_an_earlier_life(world)?;
        let shown = format!("{:?}", world.ask_owner(Command::ShowActor(name.clone()))?);
        assert_eq!(shown.matches("a retry would give it to a later actor").count(), 16, "{shown}");
        world.treat_parked(name, ParkedAction::Retry)
    });
}

#[test]
fn a_plain_retry_gives_no_letter_to_a_later_life() {
    tell(|world| {
        let name = park_letters_of_an_earlier_life(world)?;
        let order = ParkedOrder { action: ParkedAction::Retry, only: None, earlier_lives: false };
        world.ask_owner(Command::Treat(name.clone(), Remedy::Parked(order)))?;
        world.place(2, 0)?;
        world.run_for(SECOND)?;
        ensure!(world.parked_at(2)? == 16, OnceInOrder, "some have run");
        world.treat_parked(name, ParkedAction::Retry)
    });
}

#[test]
fn an_order_to_retry_many_parked_letters_outlasts_a_crash() {
    let slow_turns = |plan: &mut Plan| plan.turn_time = Some(20 * MILLISECOND);
    tell_with(slow_turns, |world| {
        let name = park_letters_of_an_earlier_life(world)?;
        world.treat_parked(name, ParkedAction::Retry)?;
        world.power_off(1)?;
        world.start(1);
        world.run_for(10 * SECOND)?;
        let left = world.parked_at(2)?;
        ensure!(left == 0, Progress, "{left} letters are still parked");
        Ok(())
    });
}

#[test]
fn an_order_to_retry_outlasts_a_wait_for_its_turn() {
    tell(|world| {
        let name = park_letters_of_an_earlier_life(world)?;
        world.history().rations_are_used_up = true;
        world.treat_parked(name, ParkedAction::Retry)?;
        world.run_for(SECOND)?;
        world.history().rations_are_used_up = false;
        world.until("a letter", |world| world.has_run(has_come_back))
    });
}

#[test]
fn a_deletion_waits_until_its_last_turn_is_admitted() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.ask(seat, Deed::Nothing)?;
        world.run_for(SECOND)?;
        world.history().rations_are_used_up = true;
        world.order(1, Command::Treat(ActorName::Address(address(SAVED)), Remedy::Delete));
        world.run_for(SECOND)?;
        ensure!(world.closing_code(seat).is_none(), NothingLost, "it had no last turn");
        world.history().rations_are_used_up = false;
        world.until("the deletion", |world| world.closing_code(seat).is_some())?;
        world.history().note_deletion(&address(SAVED));
        Ok(())
    });
}

#[test]
fn an_order_to_retry_one_parked_letter_runs_no_other() {
    tell(|world| {
        let name = park_letters_of_an_earlier_life(world)?;
        let order = ParkedOrder {
            action: ParkedAction::Retry,
            only: Some(ParkedId(3)),
            earlier_lives: false,
        };
        world.order(1, Command::Treat(name.clone(), Remedy::Parked(order)));
        world.run_for(2 * SECOND)?;
        let ran = world.history().count_turns(|turn| has_come_back(&turn.input));
        ensure!(ran == 1, Contract, "{ran} letters have run");
        assert_eq!(world.parked_at(2)?, 15);
        world.treat_parked(name, ParkedAction::Retry)
    });
}

/// The effects are all under way before the first result is parked, so no turn can be refused.
#[test]
fn an_actor_halts_before_it_parks_more_than_an_image_holds_and_loses_nothing() {
    let little_room = |plan: &mut Plan| plan.config.tuning.credit.stranded_bytes = 2000;
    for actor in [SAVED, KEEPER] {
        for occasion in [Occasion::Result, Occasion::AnswerOf(1 - actor)] {
            tell_with(little_room, |world| {
                let (seat, one) = (world.sit(actor)?, Deed::Later(occasion, Deed::Bug.into()));
                let many = (0..4).fold(one, |it, _| Deed::Both(it.clone().into(), it.into()));
                world.ask(seat, many)?;
                world.run_for(5 * SECOND)?;
                let parked = world.parked_at(actor)?;
                ensure!((1..=4).contains(&parked), Progress, "{parked} inputs are parked");
                let owner = world.owner(actor)?;
                world.await_problem(owner, "too many parked inputs")?;

                world.history().is_mended = true;
                let name = ActorName::Address(address(actor));
                world.order(owner, Command::Treat(name, Remedy::Resume));
                world.run_for(SECOND)?;
                let seat = world.sit(actor)?;
                world.ask(seat, Deed::Nothing)
            });
        }
    }
}

#[test]
fn an_actor_that_goes_on_hears_of_the_channels_that_were_closed_while_it_was_halted() {
    let adjust = |plan: &mut Plan| {
        plan.config.tuning.credit.stranded_bytes = 2000;
        plan.config.sleep_after = Duration::from_secs(30);
    };
    tell_with(adjust, |world| {
        let (seat, one) = (world.sit(SAVED)?, Deed::Later(Occasion::Result, Deed::Bug.into()));
        world.ask(seat, (0..4).fold(one, |it, _| Deed::Both(it.clone().into(), it.into())))?;
        let owner = world.owner(SAVED)?;
        world.await_problem(owner, "too many parked inputs")?;
        if world.closing_code(seat).is_none() {
            world.send_from(seat, Deed::Nothing)?;
        }
        world.until("the close", |world| world.closing_code(seat) == Some(Code::Halted))?;
        world.run_for(10 * SECOND)?;

        world.history().is_mended = true;
        world.order(owner, Command::Treat(ActorName::Address(address(SAVED)), Remedy::Resume));
        world.run_for(6 * SECOND)?;
        let left = world.history().count_turns(|turn| matches!(turn.input, Input::Leave(_)));
        ensure!(left == 1, Progress, "the actor takes a closed channel for open");
        Ok(())
    });
}

#[test]
fn an_order_that_discards_the_parked_inputs_of_a_halted_actor_is_not_said_to_be_refused() {
    const MATCH: u32 = 2;
    let little_room = |plan: &mut Plan| plan.config.tuning.credit.stranded_bytes = 2000;
    tell_with(little_room, |world| {
        let (seat, one) = (world.sit(MATCH)?, Deed::Later(Occasion::Result, Deed::Bug.into()));
        world.ask(seat, (0..4).fold(one, |it, _| Deed::Both(it.clone().into(), it.into())))?;
        let owner = world.owner(MATCH)?;
        world.await_problem(owner, "too many parked inputs")?;

        let name = || ActorName::Address(address(MATCH));
        world.treat_parked(name(), ParkedAction::Discard)?;
        assert_eq!(world.parked_at(MATCH)?, 0);
        // The judge would miss the discarded results, unless their actor ends.
        world.history().is_mended = true;
        world.order(owner, Command::Treat(name(), Remedy::Resume));
        let seat = world.sit(SAVED)?;
        world.ask(seat, Deed::Tell(MATCH, Deed::End.into()))?;
        world.run_for(SECOND)
    });
}

/// It would else be tried again when the actor goes on, perhaps by a build that can run it.
#[test]
fn an_order_reaches_the_parked_letter_of_a_halted_actor_and_spares_the_one_behind_it() {
    const MATCH: u32 = 2;
    let little_room = |plan: &mut Plan| plan.config.tuning.credit.stranded_bytes = 2000;
    tell_with(little_room, |world| {
        let (seat, writer) = (world.sit(MATCH)?, world.sit(SAVED)?);
        world.ask(writer, new_letter_and_old(MATCH))?;
        world.run_for(SECOND)?;
        let one = Deed::Later(Occasion::Result, Deed::Bug.into());
        world.ask(seat, (0..4).fold(one, |it, _| Deed::Both(it.clone().into(), it.into())))?;
        let owner = world.owner(MATCH)?;
        world.await_problem(owner, "too many parked inputs")?;

        let name = || ActorName::Address(address(MATCH));
        world.treat_parked(name(), ParkedAction::Return)?;
        let contents = world.show(address(MATCH))?.and_then(|it| it.contents);
        let parked = contents.into_iter().flat_map(|it| it.parked);
        let letters = parked.filter(|it| it.other.is_some()).count();
        ensure!(letters == 1, Contract, "{letters} letters are left");
        world.history().is_mended = true;
        world.order(owner, Command::Treat(name(), Remedy::Resume));
        world.until("the good letter", |world| world.has_run(is_letter))?;
        world.until("the returned letter", |world| world.has_run(has_come_back))?;
        // The effects whose results it had dropped run again.
        world.run_for(SECOND)
    });
}

#[test]
fn a_sleeper_runs_its_parked_result_once_the_quarantine_is_lifted() {
    tell(|world| {
        let seat = world.sit(SAVED)?;
        world.ask(seat, Deed::Later(Occasion::Result, Deed::Hang.into()))?;
        world.until("the quarantine", |world| world.directory.quarantines().count() == 1)?;
        world.stand_up(seat)?;
        world.until_asleep(SAVED)?;
        assert_eq!(world.parked_at(SAVED)?, 1);

        world.history().is_mended = true;
        world.lift_quarantines()?;
        world.until("the result", |world| world.has_run(|it| matches!(it, Input::Effect(_))))
    });
}

/// The writers fall due together, and are more than may resend in the time allowed.
#[test]
fn all_letters_to_a_halted_actor_run_soon_after_its_object_is_put_back() {
    const WRITERS: u32 = 100;
    let adjust = |plan: &mut Plan| plan.actors = WRITERS + 1;
    tell_with(adjust, |world| {
        world.put_to_bed(WRITERS)?;
        world.run_for(A_ROUND)?;
        let packs = world.packs();
        let seats = (0..WRITERS).map(|actor| world.sit(actor)).collect::<Result<Vec<_>, _>>()?;
        for pack in packs {
            world.objects.damage(&pack, &mut world.rng);
        }
        let tell = Deed::Tell(WRITERS, Deed::Nothing.into());
        seats.iter().try_for_each(|&seat| world.send_from(seat, tell.clone()))?;
        world.run_for(10 * SECOND)?;
        assert!(!world.has_run(is_letter));

        let before = world.history().len();
        world.objects.heal();
        world.until("the first letter", |world| world.has_run(is_letter))?;
        world.run_for(SECOND / 5)?;
        let ran = world.history().len() - before;
        ensure!(ran == WRITERS as usize, Progress, "only {ran} letters have run");
        Ok(())
    });
}

/// The first try of the quarantine's write timed out, and lands long after the second.
#[test]
fn a_write_that_lands_late_does_not_bring_a_lifted_quarantine_back() {
    tell(|world| {
        let seat = world.sit(SAVED)?;
        world.directory.delays_writes_of = Some(world.owner(SAVED)?);
        world.ask(seat, Deed::Later(Occasion::Result, Deed::Hang.into()))?;
        world.until("the first try", |world| world.directory.has_quarantine_in_limbo())?;
        world.directory.delays_writes_of = None;
        world.until("the quarantine", |world| world.directory.quarantines().count() == 1)?;

        world.history().is_mended = true;
        world.lift_quarantines()?;
        world.empty_limbo()?;
        assert_eq!(world.directory.quarantines().count(), 0);
        world.lose_all_memory()?;
        world.until("the result", |world| world.has_run(|it| matches!(it, Input::Effect(_))))
    });
}

/// The write lands only once the next life has begun, and the node can't remove it for a while.
#[test]
fn a_quarantine_that_lands_late_does_not_touch_the_next_life() {
    tell(|world| {
        let (seat, hang) = (world.sit(SAVED)?, Deed::Later(Occasion::Result, Deed::Hang.into()));
        world.directory.delays_writes_of = Some(world.owner(SAVED)?);
        world.ask(seat, hang.clone())?;
        world.until("the first try", |world| world.directory.has_quarantine_in_limbo())?;
        world.ask_owner(Command::Treat(ActorName::Address(address(SAVED)), Remedy::Delete))?;
        world.history().note_deletion(&address(SAVED));
        world.history().is_mended = true;
        world.until("the deletion", |world| world.closing_code(seat).is_some())?;

        let seat = world.sit(SAVED)?;
        world.directory.keep_only_quarantines_in_limbo();
        world.empty_limbo()?;
        assert_eq!(world.directory.quarantines().count(), 1);
        world.ask(seat, hang)?;
        world.until("the result", |world| world.has_run(|it| matches!(it, Input::Effect(_))))?;
        world.directory.delays_writes_of = None;
        world.until("the removal", |world| world.directory.quarantines().count() == 0)
    });
}

/// A game will often pass such a failure on to the player, and a panic may quote its actor's state.
#[test]
fn an_actor_that_writes_for_a_player_hears_no_more_of_a_panic_than_the_player_would() {
    for write in [Deed::Ask, Deed::Tell] {
        tell_with(
            |_| {},
            |world| {
                let seat = world.sit(SAVED)?;
                world.ask(seat, write(KEEPER, Deed::Panic.into()))?;
                world.run_for(SECOND)?;
                let heard = world.history().last_failure.clone();
                ensure!(heard == "the handler panicked", Contained, "it heard {heard:?}");
                Ok(())
            },
        );
    }
}

#[test]
fn nor_does_one_that_is_too_many_steps_from_a_player_for_that_to_answer() {
    tell(|world| {
        let seat = world.sit(SAVED)?;
        let ask = Deed::Ask(KEEPER, Deed::Panic.into());
        world.ask(seat, (0..12).fold(ask, |deed, _| Deed::Tell(SAVED, deed.into())))?;
        world.run_for(SECOND)?;
        let heard = world.history().last_failure.clone();
        ensure!(heard == "the handler panicked", Contained, "it heard {heard:?}");
        Ok(())
    });
}

#[test]
fn a_copy_of_a_letter_that_comes_after_its_stream_is_forgotten_does_not_run() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(8),
        |world| {
            world.place(SAVED, 1)?;
            world.place(KEEPER, 2)?;
            // This keeps the receiver awake, so that its streams age.
            let seat = world.sit(KEEPER)?;
            world.network.frozen_letters = Some(Vec::new());
            world.ask_and_let_sleep(SAVED, Deed::Tell(KEEPER, Deed::Nothing.into()))?;
            world.run_for(12 * SECOND)?;
            let turns = world.history().len();
            world.thaw_letters();
            world.run_for(SECOND)?;
            ensure!(world.history().len() == turns, OnceInOrder, "the letter ran again");
            world.ask(seat, Deed::Nothing)
        },
    );
}

/// The source keeps its copy, and the mail in that, until its view shows that the move has settled.
#[test]
fn an_actor_that_has_left_keeps_no_room_for_mail_from_those_that_stay() {
    let room_for_one_message = |plan: &mut Plan| {
        let credit = &mut plan.config.tuning.credit;
        (credit.allowance_bytes, credit.mail_pool_bytes) = (0, 1);
        plan.config.sleep_after = Duration::from_secs(30);
    };
    tell_with(room_for_one_message, |world| {
        [SAVED, KEEPER].into_iter().try_for_each(|actor| world.place(actor, 1))?;
        let (staying, leaving) = (world.sit_at(0, SAVED)?, world.sit_at(0, KEEPER)?);
        world.slow_actor = Some((address(KEEPER), 20 * MILLISECOND));
        for delay in 0..20 {
            (0..20).try_for_each(|_| world.send_from(leaving, Deed::Nothing))?;
            world.run_for((100 + 2 * delay) * MILLISECOND)?;
            world.order_move(KEEPER, 2)?;
            world.until_step("accepted")?;
            world.machines[1].watch_lags_until = world.now() + 4 * SECOND;
            world.until_step("handed")?;
            let [wait] = world.longest_waits([staying], 2 * SECOND)?;
            ensure!(wait < SECOND, Undisturbed, "a wait of {wait} µs");
            world.run_for(3 * SECOND)?;
            world.place(KEEPER, 1)?;
        }
        Ok(())
    });
}

/// Most of the letters find no room at its node, and wait at their writers.
#[test]
fn an_actor_that_many_overload_is_named_and_works_its_backlog_off() {
    let adjust = |plan: &mut Plan| {
        let credit = &mut plan.config.tuning.credit;
        (credit.allowance_bytes, credit.mail_pool_bytes) = (8 << 10, 8 << 10);
        (plan.actors, plan.config.sleep_after) = (12, Duration::from_secs(30));
    };
    tell_with(adjust, |world| {
        world.place(SAVED, 1)?;
        world.slow_actor = Some((address(SAVED), 20 * MILLISECOND));
        for writer in 2..12 {
            let seat = world.sit(writer)?;
            (0..50)
                .try_for_each(|_| world.send_from(seat, Deed::Tell(SAVED, Deed::Nothing.into())))?;
        }
        for (seconds, is_behind) in [(13, true), (17, false)] {
            world.run_for(seconds * SECOND)?;
            let (words, mut seen) = (format!("{} is overloaded", address(SAVED)), Vec::new());
            for _ in 0..10 {
                let status = world.status(1)?;
                let is_named = status.problems.iter().any(|it| it.starts_with(&words));
                seen.push((is_named, status.backlog > 5));
                world.run_for(30 * MILLISECOND)?;
            }
            // It has no mail for the round trip in which it calls its writers back, and one look may fall into that.
            let wrong = seen.iter().filter(|it| **it != (is_behind, is_behind)).count();
            ensure!(
                wrong <= usize::from(is_behind),
                Contained,
                "it is named, and counted: {seen:?}"
            );
        }
        let ran = world.history().count_turns(|it| matches!(it.input, Input::Letter { .. }));
        ensure!(ran >= 500, Progress, "only {ran} letters have run");
        world.slow_actor = None;
        Ok(())
    });
}
