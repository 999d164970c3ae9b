//! Real-time actors take back only what they have shown, only after a fault, and never unnoticed.

use std::time::Duration;

use decant_core::api::actors::{ActorName, ParkedAction, Remedy};
use decant_core::api::operator::Command;
use decant_core::api::tuning::credit::Credit;
use decant_wire::Code;

use super::clients::little_credit;
use super::stage::{SAVED, Seat, tell_with};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Heard, Input, Verdict, Violation, ensure};
use crate::game::{Deed, Occasion, RealTime, address};
use crate::world::{Host, Slowness, World};
use crate::{Fault, Plan};

/// Two real-time actors.
const MATCH: u32 = 2;
const FICKLE: u32 = 3;
const WALLET: u32 = SAVED;

/// Where each story begins with its real-time actor.
const HOME: Host = 1;

/// Sweeps are far apart, so that no actor catches up for being idle.
fn plan(plan: &mut Plan) {
    plan.real_time = RealTime(1 << MATCH | 1 << FICKLE);
    plan.config.sleep_after = Duration::from_secs(30);
}

fn tell(story: fn(&mut World) -> Verdict) {
    tell_with(plan, story);
}

impl World {
    fn sit_at_home(&mut self, actor: u32) -> Result<Seat, Violation> {
        self.place(actor, HOME)?;
        self.sit(actor)
    }

    fn answers(&self, seat: Seat) -> usize {
        self.log_of(seat).heard.iter().filter_map(Heard::ask).count()
    }

    fn rewinds(&self, seat: Seat) -> usize {
        self.log_of(seat).rewinds()
    }

    /// Asks, and runs until the answer has come, which the next save is yet to cover.
    pub(super) fn be_shown(&mut self, seat: Seat, deed: Deed) -> Verdict {
        let before = self.answers(seat);
        self.send_from(seat, deed)?;
        self.until("the answer", |world| world.answers(seat) > before)?;
        ensure!(!self.is_answered(seat), Rewinds, "the answer came with its acknowledgement");
        Ok(())
    }

    /// Asks so often that the actor always has unsaved turns.
    fn keep_asking(&mut self, seat: Seat, span: Micros) -> Verdict {
        for _ in 0..span / (5 * MILLISECOND) {
            self.send_from(seat, Deed::Push)?;
            self.run_for(5 * MILLISECOND)?;
        }
        Ok(())
    }

    fn until_acknowledged(&mut self, seat: Seat) -> Verdict {
        self.until("the acknowledgement", |world| world.is_answered(seat))
    }

    fn turns_of(&self, actor: u32, is_wanted: fn(&Input) -> bool) -> usize {
        self.history().count_turns(|turn| turn.actor == address(actor) && is_wanted(&turn.input))
    }
}

fn is_letter(input: &Input) -> bool {
    matches!(input, Input::Letter { .. })
}

#[test]
fn a_match_answers_without_its_log_and_acknowledges_only_with_it() {
    tell(|world| {
        world.place(MATCH, HOME)?;
        let seat = world.sit_at(HOME, MATCH)?;
        world.mute(HOME, 450 * MILLISECOND);
        world.be_shown(seat, Deed::Push)?;
        world.run_for(400 * MILLISECOND)?;
        ensure!(!world.is_answered(seat), NothingLost, "it acknowledged what no replica has");
        world.until_acknowledged(seat)
    });
}

#[test]
fn a_save_leaves_out_the_deliveries_that_clients_have_confirmed() {
    tell(|world| {
        let mut logged = Vec::new();
        for actor in [SAVED, MATCH] {
            let seat = world.sit_at_home(actor)?;
            let before = world.status(HOME)?.counters.logged_bytes;
            world.keep_asking(seat, 2 * SECOND)?;
            world.until_acknowledged(seat)?;
            logged.push(world.status(HOME)?.counters.logged_bytes - before);
        }
        ensure!(logged[1] < logged[0] / 5, Contract, "saved and real-time logged {logged:?}");
        Ok(())
    });
}

/// The save has so many turns that the runtime state would be smaller, and no snapshot follows it.
#[test]
fn a_busy_match_that_has_ended_stays_empty_after_a_crash() {
    let adjust = |it: &mut Plan| {
        plan(it);
        it.config.checkpoint_interval = Duration::from_secs(4);
        it.config.garbage_interval = Duration::from_secs(20);
    };
    tell_with(adjust, |world| {
        let seat = world.sit_at_home(MATCH)?;
        world.keep_asking(seat, 450 * MILLISECOND)?;
        world.send_from(seat, Deed::End)?;
        world.until("the end", |world| world.closing_code(seat).is_some())?;
        world.power_off(HOME)?;
        let seat = world.sit_at(HOME + 1, MATCH)?;
        world.ask(seat, Deed::Nothing).map(drop)
    });
}

#[test]
fn a_match_is_saved_soon_though_nothing_more_happens() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.be_shown(seat, Deed::Nothing)?;
        world.run_for(300 * MILLISECOND)?;
        ensure!(world.is_answered(seat), Progress, "the save is overdue");
        Ok(())
    });
}

#[test]
fn an_ask_that_a_crash_takes_back_is_answered_again_behind_the_rewind() {
    // The rewind then comes only when it is asked for, and the ask has run again by then.
    let adjust = |it: &mut Plan| {
        plan(it);
        it.config.tuning.credit.free_resend_bytes = 0;
        // A snapshot would save the turn, and leave nothing to take back.
        it.config.checkpoint_interval = Duration::from_secs(4);
        it.config.garbage_interval = Duration::from_secs(20);
    };
    tell_with(adjust, |world| {
        let seat = world.sit_at_home(MATCH)?;
        world.be_shown(seat, Deed::Nothing)?;
        world.power_off(HOME)?;

        world.until("the second answer", |world| world.answers(seat) == 3)?;
        let heard = &world.log_of(seat).heard[1..];
        let is_right = matches!(heard, [first, Heard::Rewound { .. }, second] if first != second);
        ensure!(is_right, Rewinds, "it heard {heard:?}");
        Ok(())
    });
}

#[test]
fn a_timer_goes_back_with_the_state_and_fires_again() {
    tell(|world| {
        let firings = |world: &World| world.turns_of(MATCH, |it| matches!(it, Input::Timer(_)));
        let seat = world.sit_at_home(MATCH)?;
        world.ask(seat, Deed::Timer { ms: 1000, repeats: false })?;
        world.until("the timer", |world| firings(world) == 1)?;
        world.run_for(50 * MILLISECOND)?;
        world.power_off(HOME)?;
        world.until("its second firing", |world| firings(world) == 2)
    });
}

#[test]
fn an_acknowledged_ask_whose_late_answer_is_taken_back_gets_another() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.ask(seat, Deed::AnswerAfter { ms: 1000, bytes: 0 })?;
        world.until("the answer", |world| world.answers(seat) == 2)?;
        world.power_off(HOME)?;
        world.until("the second answer", |world| world.answers(seat) == 3)
    });
}

/// With some seeds the wallet's node has no replica of the match's log, which then commits nothing.
#[test]
fn a_match_that_dies_as_it_gives_loot_gives_it_once() {
    tell(|world| {
        world.place(WALLET, 0)?;
        let seat = world.sit_at_home(MATCH)?;
        (2..5).for_each(|other| world.cut(HOME, other, SECOND));
        world.send_from(seat, Deed::Tell(WALLET, Deed::Nothing.into()))?;
        world.run_for(100 * MILLISECOND)?;
        world.power_off(HOME)?;

        world.until_acknowledged(seat)?;
        world.run_for(SECOND)?;
        let loot = world.turns_of(WALLET, is_letter);
        ensure!(loot == 1, OnceInOrder, "the wallet got it {loot} times");
        Ok(())
    });
}

#[test]
fn a_match_that_dies_just_after_a_letter_has_run_does_not_lose_it() {
    tell(|world| {
        world.place(WALLET, 0)?;
        world.sit_at_home(MATCH)?;
        let payer = world.sit_at(0, WALLET)?;
        world.send_from(payer, Deed::Tell(MATCH, Deed::Nothing.into()))?;
        world.until("the letter", |world| world.turns_of(MATCH, is_letter) == 1)?;
        world.run_for(50 * MILLISECOND)?;
        world.power_off(HOME)?;

        // Behind the next letter, it is too late for the first.
        world.send_from(payer, Deed::Tell(MATCH, Deed::Nothing.into()))?;
        world.until("the next letter", |world| world.turns_of(MATCH, is_letter) == 2)
    });
}

#[test]
fn no_move_or_drain_rewinds_a_busy_match() {
    let adjust = |it: &mut Plan| {
        plan(it);
        it.faults = vec![Fault::Move];
    };
    tell_with(adjust, |world| {
        let seat = world.sit_at_home(MATCH)?;
        world.be_shown(seat, Deed::Push)?;
        world.order_move(MATCH, 2)?;
        world.keep_asking(seat, SECOND)?;
        assert_eq!(world.owner(MATCH)?, 2);
        world.drain(2);
        while !world.machines[2].retired {
            world.keep_asking(seat, SECOND / 10)?;
        }
        world.until_acknowledged(seat)?;
        assert_eq!(world.rewinds(seat), 0);
        Ok(())
    });
}

#[test]
fn no_clean_stop_rewinds_a_busy_match() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.be_shown(seat, Deed::Push)?;
        world.stop_cleanly(HOME);
        world.keep_asking(seat, SECOND)?;
        world.until_acknowledged(seat)?;
        assert_eq!((world.totals.covered["clean stops"], world.rewinds(seat)), (1, 0));
        Ok(())
    });
}

#[test]
fn a_node_that_has_saved_all_lets_no_match_run_ahead_again() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.be_shown(seat, Deed::Push)?;
        world.order(HOME, Command::SaveAll);
        world.keep_asking(seat, SECOND)?;
        world.power_off(HOME)?;
        world.ask(seat, Deed::Nothing)?;
        ensure!(world.rewinds(seat) == 0, Rewinds, "it went back");
        Ok(())
    });
}

/// When its own turn to stop comes, the last node's log has no replica left to commit with.
#[test]
fn no_match_goes_back_if_all_nodes_are_stopped_one_after_the_other() {
    let three_nodes = |it: &mut Plan| {
        plan(it);
        it.nodes = 3;
    };
    tell_with(three_nodes, |world| {
        world.place(MATCH, HOME)?;
        // Some of them are connected to the last node.
        let seats: Vec<_> = (0..6).map(|_| world.sit(MATCH)).collect::<Result<_, _>>()?;
        for host in [0, 2, HOME] {
            for round in 0..300 {
                // A node first tries to drain for a while.
                if round == 200 {
                    world.order(host, Command::SaveAll);
                }
                world.send_from(seats[round % seats.len()], Deed::Nothing)?;
                world.run_for(SECOND / 100)?;
            }
            world.power_off(host)?;
        }
        (0..3).for_each(|host| world.start(host));
        world.run_for(20 * SECOND)?;
        for seat in seats {
            world.until_acknowledged(seat)?;
            ensure!(world.rewinds(seat) == 0, Rewinds, "it went back after a clean stop");
        }
        Ok(())
    });
}

#[test]
fn no_match_goes_back_if_it_is_in_a_long_turn_when_all_nodes_stop() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.be_shown(seat, Deed::Push)?;
        world.machines[HOME].next_turn_takes = Some(4500 * MILLISECOND);
        world.send_from(seat, Deed::Push)?;
        world.until("the turn", |world| world.machines[HOME].next_turn_takes.is_none())?;
        (0..5).for_each(|host| world.order(host, Command::Stop { within_ms: 60_000 }));
        world.until("the end", |world| world.running().is_empty())?;

        (0..5).for_each(|host| world.start(host));
        world.until_acknowledged(seat)?;
        ensure!(world.rewinds(seat) == 0, Rewinds, "it went back after a clean stop");
        Ok(())
    });
}

/// The pause begins as the node asks its workers to save.
#[test]
fn no_match_goes_back_if_its_node_is_paused_while_all_nodes_stop() {
    let only_the_last_checkpoint = |it: &mut Plan| {
        plan(it);
        it.config.checkpoint_interval *= 1000;
        it.config.garbage_interval *= 100;
    };
    tell_with(only_the_last_checkpoint, |world| {
        let seat = world.sit_at_home(MATCH)?;
        world.be_shown(seat, Deed::Push)?;
        world.machines[HOME].turn_time = Some(20 * MILLISECOND);
        (0..5).for_each(|host| world.order(host, Command::Stop { within_ms: 60_000 }));
        let node = world.node_on(HOME).expect("it runs");
        world.until("the stop", |world| world.operator.sure_to_stop.contains(&node))?;
        let until = world.now() + 4 * SECOND;
        world.machines.iter_mut().for_each(|machine| machine.paused_until = until);
        world.until("the end", |world| world.running().is_empty())?;

        (0..5).for_each(|host| world.start(host));
        world.until_acknowledged(seat)?;
        ensure!(world.rewinds(seat) == 0, Rewinds, "it went back after a clean stop");
        Ok(())
    });
}

#[test]
fn a_match_runs_ahead_again_once_its_log_has_replicas_that_stay() {
    tell(|world| {
        world.place(MATCH, HOME)?;
        let others = [0, 2, 3, 4];
        others.into_iter().for_each(|host| world.order(host, Command::SaveAll));
        world.run_for(SECOND)?;
        for host in others {
            world.power_off(host)?;
            world.start(host);
            world.run_for(10 * SECOND)?;
        }
        let seat = world.sit_at_home(MATCH)?;
        world.be_shown(seat, Deed::Push)
    });
}

#[test]
fn no_crash_rewinds_a_match_that_has_been_idle() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.run_for(16 * SECOND)?;
        world.power_off(HOME)?;
        world.ask(seat, Deed::Nothing)?;
        ensure!(world.rewinds(seat) == 0, Rewinds, "it went back for nothing");
        Ok(())
    });
}

/// With some seeds the clients' node has no replica of the match's log, which then commits nothing.
#[test]
fn a_match_shows_nothing_early_until_its_log_says_that_it_runs_ahead() {
    tell(|world| {
        world.place(MATCH, HOME)?;
        let (first, second) = (world.sit_at(0, MATCH)?, world.sit_at(0, MATCH)?);
        world.run_for(16 * SECOND)?;
        (2..5).for_each(|other| world.cut(HOME, other, SECOND));
        for seat in [first, second] {
            world.send_from(seat, Deed::Nothing)?;
            world.run_for(20 * MILLISECOND)?;
        }
        world.power_off(HOME)?;
        world.until("the end of the ask", |world| {
            world.is_answered(second) || world.closing_code(second).is_some()
        })
    });
}

/// It freezes with a turn that it has yet to show, or its deliveries are held up on their way.
#[test]
fn nothing_of_an_owner_that_was_given_up_reaches_a_client_after_the_rewind() {
    let freeze = |world: &mut World| world.machines[HOME].paused_until = world.now() + 4 * SECOND;
    let hold_up = |world: &mut World| world.mute(HOME, 4 * SECOND);
    for trouble in [freeze as fn(&mut World), hold_up] {
        tell_with(plan, |world| {
            let seat = world.sit_at_home(MATCH)?;
            world.keep_asking(seat, SECOND / 10)?;
            let turns = world.history().len();
            world.send_from(seat, Deed::Push)?;
            world.until("the turn", |world| world.history().len() > turns)?;
            trouble(world);
            world.keep_asking(seat, 6 * SECOND)?;
            world.until_acknowledged(seat)?;
            assert_eq!(world.rewinds(seat), 1);
            Ok(())
        });
    }
}

#[test]
fn a_plain_client_gets_what_the_save_has_for_it_and_is_then_closed() {
    tell(|world| {
        world.place(MATCH, HOME)?;
        let seat = world.sit_at(0, MATCH)?;
        world.delay_packets(HOME, 0, SECOND);
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(400 * MILLISECOND)?;
        world.power_off(HOME)?;

        world.until("the close", |world| world.closing_code(seat) == Some(Code::Expired))?;
        let has_all = world.answers(seat) == 2 && world.is_answered(seat);
        ensure!(has_all, NothingLost, "it has only {:?}", world.log_of(seat));
        Ok(())
    });
}

/// The first word of that close is lost with the actor's next node.
#[test]
fn its_actor_hears_of_that_close_though_it_crashes_again() {
    tell(|world| {
        world.place(MATCH, HOME)?;
        let seat = world.sit_at(0, MATCH)?;
        world.keep_asking(seat, SECOND / 10)?;
        world.power_off(HOME)?;
        world.start(HOME);
        world.until("the close", |world| world.closing_code(seat) == Some(Code::Expired))?;
        let owner = world.owner(MATCH)?;
        if owner != 0 {
            world.power_off(owner)?;
            world.start(owner);
        }
        world.run_for(8 * SECOND)?;
        let leaves = world.turns_of(MATCH, |it| matches!(it, Input::Leave(_)));
        ensure!(leaves > 0, Progress, "the match still counts its client as present");
        Ok(())
    });
}

#[test]
fn a_turn_that_panics_or_hangs_takes_back_no_other() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        for flaw in [Deed::Panic, Deed::Hang] {
            world.be_shown(seat, Deed::Push)?;
            world.ask(seat, flaw)?;
            world.ask(seat, Deed::Nothing)?;
        }
        assert_eq!((world.log_of(seat).failed.len(), world.rewinds(seat)), (2, 0));
        Ok(())
    });
}

/// The quarantine is then of all handlers. The unsaved state must still be saved and loaded.
#[test]
fn nor_does_a_second_hang_in_another_handler() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        for flaw in [Deed::Hang, Deed::Freeze] {
            world.keep_asking(seat, SECOND / 10)?;
            world.be_shown(seat, Deed::Push)?;
            // That may have been an earlier answer. A message that shares the hung visit meets the quarantine.
            let last = world.log_of(seat).sent.len() as u64;
            world.until("the last answer", |world| {
                world.log_of(seat).heard.iter().filter_map(Heard::ask).any(|it| it == last)
            })?;
            world.ask(seat, flaw)?;
        }
        assert_eq!(world.log_of(seat).failed.len(), 2);
        ensure!(world.rewinds(seat) == 0, Rewinds, "it went back");
        world.run_for(SECOND)?;
        world.lift_quarantines()?;
        world.run_for(SECOND)
    });
}

#[test]
fn nor_does_a_halt_for_too_many_parked_inputs() {
    let adjust = |it: &mut Plan| {
        plan(it);
        it.config.tuning.credit.stranded_bytes = 2000;
    };
    tell_with(adjust, |world| {
        let seat = world.sit_at_home(MATCH)?;
        let answer = |deed: Deed| Deed::Later(Occasion::AnswerOf(WALLET), deed.into());
        let two = Deed::Both(answer(Deed::Nothing).into(), answer(Deed::Bug).into());
        world.ask(seat, (0..3).fold(two, |it, _| Deed::Both(it.clone().into(), it.into())))?;
        world.await_problem(HOME, "too many parked inputs")?;
        let rewinds = world.status(HOME)?.counters.rewinds;
        ensure!(rewinds == 0, Rewinds, "it went back");
        world.history().is_mended = true;
        world.order(HOME, Command::Treat(ActorName::Address(address(MATCH)), Remedy::Resume));
        world.run_for(SECOND)
    });
}

#[test]
fn a_large_actor_whose_handlers_are_all_in_quarantine_can_move() {
    tell(|world| {
        let seat = world.sit_at_home(WALLET)?;
        for deed in [Deed::Resize(100_000), Deed::Hang, Deed::Freeze] {
            world.ask(seat, deed)?;
        }
        world.run_for(SECOND)?;
        world.place(WALLET, HOME + 1)?;
        world.lift_quarantines()?;
        world.run_for(SECOND)
    });
}

/// A slow timer's turn is unsaved when the node is told to save all. The next visit saves it, runs more timers,
/// and hangs. No client is owed an acknowledgement, which would keep that visit from sending an interim.
/// At the slower pace the first turn outlasts the time for a save, and so leaves nothing unsaved.
#[test]
fn nor_does_one_that_hangs_in_a_long_visit_that_began_with_a_save() {
    for per_call in [60 * MILLISECOND, 200 * MILLISECOND] {
        tell_with(plan, |world| {
            let seat = world.sit_at_home(MATCH)?;
            let after =
                |ms, deed: Deed| Deed::Later(Occasion::Timer { ms, repeats: false }, deed.into());
            let timers = [900, 1000, 1001, 1002].map(|ms| after(ms, Deed::Broadcast));
            let both = |one: Deed, other: Deed| Deed::Both(one.into(), other.into());
            world.ask(seat, timers.into_iter().fold(after(1003, Deed::Hang), both))?;
            let before = world.turns_of(MATCH, |_| true);
            world.machines[HOME].turn_time = Some(per_call);
            world.until("the first timer", |world| world.turns_of(MATCH, |_| true) > before)?;
            world.machines[HOME].turn_time = Some(400);
            world.order(HOME, Command::SaveAll);
            world.until("the hang", |world| world.totals.covered.contains_key("hung jobs"))?;
            world.ask(seat, Deed::Nothing)?;
            ensure!(world.rewinds(seat) == 0, Rewinds, "it went back");
            world.mend_the_game()?;
            world.run_for(SECOND)?;
            world.lift_quarantines()?;
            world.run_for(SECOND)
        });
    }
}

#[test]
fn turns_that_cannot_be_saved_are_taken_back_and_the_next_such_turn_only_fails() {
    tell(|world| {
        let seat = world.sit_at_home(FICKLE)?;
        for _ in 0..2 {
            world.keep_asking(seat, SECOND / 10)?;
            world.say(seat.player, seat.channel, Deed::Spoil, false);
            world.drive(seat.player)?;
            world.until_acknowledged(seat)?;
            let rewinds = world.rewinds(seat);
            ensure!(rewinds == 1, Rewinds, "it went back {rewinds} times");
        }
        Ok(())
    });
}

/// The effect is started again, and its second result comes long after the rewind.
#[test]
fn a_slow_effect_whose_result_panics_rewinds_its_actor_once_at_most() {
    tell(|world| {
        let seat = world.sit_at_home(FICKLE)?;
        world.machines[HOME].effect_time = Some(3 * SECOND);
        world.send_from(seat, Deed::Later(Occasion::Result, Deed::Bug.into()))?;
        world.keep_asking(seat, 12 * SECOND)?;
        ensure!(world.rewinds(seat) <= 1, Rewinds, "it went back {} times", world.rewinds(seat));
        assert_eq!(world.parked_at(FICKLE)?, 1);
        world.mend_the_game()?;
        world.treat_parked(ActorName::Address(address(FICKLE)), ParkedAction::Retry)
    });
}

/// It has waited behind a long turn, so by now its sender repeats it only every four seconds.
#[test]
fn so_does_a_letter_that_spoils_the_state_and_is_slow_to_come_again() {
    tell(|world| {
        let seat = world.sit_at_home(FICKLE)?;
        world.place(WALLET, 2)?;
        let writer = world.sit(WALLET)?;
        world.keep_asking(seat, SECOND / 10)?;
        world.machines[HOME].next_turn_takes = Some(4500 * MILLISECOND);
        world.keep_asking(seat, SECOND / 10)?;
        world.ask(writer, Deed::Tell(FICKLE, Deed::Spoil.into()))?;
        world.keep_asking(seat, 20 * SECOND)?;
        ensure!(world.rewinds(seat) <= 1, Rewinds, "it went back {} times", world.rewinds(seat));
        Ok(())
    });
}

/// Only a sweep finds that the client's time is over, and sweeps are further apart than an actor is careful.
#[test]
fn so_does_a_client_whose_absence_leaves_a_state_that_cannot_be_saved() {
    let adjust = |it: &mut Plan| {
        plan(it);
        it.config.session_timeout = Duration::from_secs(30);
    };
    tell_with(adjust, |world| {
        let (seat, absent) = (world.sit_at_home(MATCH)?, world.sit(MATCH)?);
        world.history().absences_spoil = true;
        world.cut_connections(absent.player)?;
        world.keep_asking(seat, 55 * SECOND)?;
        ensure!(world.rewinds(seat) == 1, Rewinds, "it went back {} times", world.rewinds(seat));
        assert_eq!(world.parked_at(MATCH)?, 1);
        world.history().absences_spoil = false;
        world.treat_parked(ActorName::Address(address(MATCH)), ParkedAction::Retry)?;
        world.player_returns(absent.player)
    });
}

/// The attach from the client's new node waits behind a long turn, and is in the visit that is discarded.
#[test]
fn turns_that_are_taken_back_leave_no_client_away_that_has_changed_nodes() {
    let adjust = |it: &mut Plan| {
        plan(it);
        it.config.session_timeout = Duration::from_secs(4);
    };
    tell_with(adjust, |world| {
        let seat = world.sit(FICKLE)?;
        world.ask_for_statuses()?;
        let mut hosts = world.running();
        hosts.sort_by_key(|host| world.operator.statuses[host].connections);
        let (owner, gateway) = (hosts[0], hosts[4]);
        world.place(FICKLE, owner)?;
        world.keep_asking(seat, SECOND / 10)?;
        world.machines[owner].next_turn_takes = Some(7 * SECOND);
        world.keep_asking(seat, SECOND / 10)?;
        world.say(seat.player, seat.channel, Deed::Spoil, false);
        world.drive(seat.player)?;
        world.drain(gateway);
        world.run_for(12 * SECOND)?;
        assert_eq!((world.totals.drains, world.rewinds(seat)), (1, 1));
        Ok(())
    });
}

#[test]
fn an_operator_is_shown_the_unsaved_turns_too() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.keep_asking(seat, SECOND / 10)?;
        // Otherwise one of those answers could pass for that of the next turn.
        let asked = world.log_of(seat).sent.len();
        world.until("their answers", |world| world.answers(seat) == asked)?;
        world.be_shown(seat, Deed::Timer { ms: 1000, repeats: false })?;
        let timers = world.show(address(MATCH))?.and_then(|it| it.contents).map(|it| it.timers);
        ensure!(timers == Some(1), Contract, "it is shown with {timers:?} timers");
        Ok(())
    });
}

#[test]
fn no_crash_takes_back_what_an_operator_was_shown() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.keep_asking(seat, SECOND / 10)?;
        let asked = world.log_of(seat).sent.len();
        world.until("their answers", |world| world.answers(seat) == asked)?;
        world.be_shown(seat, Deed::Nothing)?;
        let saved = |world: &mut World| {
            world.show(address(MATCH)).map(|it| it.and_then(|it| it.contents).map(|it| it.saved))
        };
        let shown = saved(world)?;
        world.power_off(HOME)?;
        world.start(HOME);
        world.until_acknowledged(seat)?;
        ensure!(saved(world)? == shown, Contract, "it was shown in a state that it has lost");
        Ok(())
    });
}

/// Its messages run again while it reads nothing, not even the rewind, and their answers are too many.
#[test]
fn a_client_that_is_closed_as_too_slow_first_hears_of_the_rewind() {
    let adjust = |it: &mut Plan| {
        plan(it);
        it.retain_only(2 << 10);
        it.config.tuning.credit.unconfirmed_bytes = 1 << 20;
        little_credit(it);
    };
    tell_with(adjust, |world| {
        let mut seat = world.sit_at_home(MATCH)?;
        // One whose connection ended with the actor's node would read on its next.
        while world.gateway_of(seat.player) == Some(HOME) {
            seat = world.sit(MATCH)?;
        }
        world.be_shown(seat, Deed::Nothing)?;
        world.stop_reading(seat.player, true);
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(SECOND / 100)?;
        world.power_off(HOME)?;
        (0..80).try_for_each(|_| world.send_from(seat, Deed::Push))?;
        world.run_for(4 * SECOND)?;
        world.stop_reading(seat.player, false);

        world.until("the close", |world| world.closing_code(seat) == Some(Code::TooSlow))?;
        ensure!(world.rewinds(seat) == 1, Rewinds, "it has only {:?}", world.log_of(seat).heard);
        Ok(())
    });
}

#[test]
fn a_client_with_credit_for_one_message_does_not_wait_for_the_next_save() {
    let narrow_window = |credit: &mut Credit| credit.input_window_bytes.0 = 1200;
    let empty_pool = |it: &mut Credit| (it.allowance_bytes, it.input_pool_bytes) = (0, 1);
    for cramp in [narrow_window as fn(&mut Credit), empty_pool] {
        let adjust = |it: &mut Plan| {
            plan(it);
            cramp(&mut it.config.tuning.credit);
        };
        tell_with(adjust, |world| {
            let seat = world.sit_at_home(MATCH)?;
            world.keep_asking(seat, SECOND / 4)?;
            world.run_for(SECOND)?;
            ensure!(world.is_answered(seat), Progress, "{} ran", world.log_of(seat).acknowledged);
            Ok(())
        });
    }
}

#[test]
fn a_node_has_saved_all_though_its_batches_keep_overlapping() {
    tell(|world| {
        let seat = world.sit_at_home(WALLET)?;
        let (until, sync) = (world.now() + 3 * SECOND, 20 * MILLISECOND);
        world
            .machines
            .iter_mut()
            .for_each(|it| it.slowness = Slowness { until, sync, ..Slowness::default() });
        world.keep_asking(seat, SECOND / 5)?;
        world.order(HOME, Command::SaveAll);
        world.keep_asking(seat, SECOND)?;
        ensure!(world.status(HOME)?.all_saved, Progress, "it is still saving");
        Ok(())
    });
}

#[test]
fn matches_are_saved_though_a_disk_is_short_of_room_and_the_store_is_down() {
    save_on_short_disks(|world| world.machines.iter_mut().for_each(|it| it.disk.capacity = None));
}

#[test]
fn the_saves_of_matches_fill_no_short_disk() {
    save_on_short_disks(|_| {});
}

#[test]
fn saves_that_exceed_a_disks_reserve_wait_for_the_store() {
    let many_matches = |it: &mut Plan| {
        plan(it);
        (it.actors, it.real_time, it.config.log_trim_bytes) = (160, RealTime(0xaaaa), 64 << 10);
    };
    tell_with(many_matches, |world| {
        let seats = (0..80).map(|it| world.sit(2 * it + 1)).collect::<Result<Vec<_>, _>>()?;
        let owner = world.owner(1)?;
        world.run_for(2 * SECOND)?;
        world.machines.iter_mut().for_each(|it| it.disk.capacity = Some(500_000));
        world.objects.down_until = u64::MAX;
        for deed in [Deed::Nothing, Deed::Nothing, Deed::Resize(9000)] {
            seats.iter().try_for_each(|seat| world.send_from(*seat, deed.clone()))?;
            world.run_for(30 * MILLISECOND)?;
        }
        world.await_problem(owner, "is nearly full of logs")?;
        world.run_for(2 * SECOND)?;
        world.objects.down_until = 0;
        world.until("the saves", |world| seats.iter().all(|seat| world.is_answered(*seat)))?;
        world.run_for(2 * SECOND)
    });
}

fn save_on_short_disks(afterwards: fn(&mut World)) {
    let many_matches = |it: &mut Plan| {
        plan(it);
        (it.actors, it.real_time, it.config.log_trim_bytes) = (16, RealTime(0xaaaa), 128 << 10);
    };
    tell_with(many_matches, |world| {
        let seats = (0..8).map(|it| world.sit(2 * it + 1)).collect::<Result<Vec<_>, _>>()?;
        let owner = world.owner(1)?;
        world.machines.iter_mut().for_each(|it| it.disk.capacity = Some(600_000));
        world.objects.down_until = u64::MAX;
        for _ in 0..100 {
            seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Resize(9000)))?;
            world.run_for(30 * MILLISECOND)?;
        }
        world.await_problem(owner, "is nearly full of logs")?;
        world.order(owner, Command::SaveAll);
        world.run_for(SECOND)?;
        ensure!(world.status(owner)?.all_saved, Rewinds, "a kill would take its matches back");
        afterwards(world);
        Ok(())
    });
}

fn take_a_slow_turn(bytes: u32, crashes: bool) {
    tell_with(plan, |world| {
        world.place(MATCH, HOME)?;
        let seat = world.sit(MATCH)?;
        world.ask(seat, Deed::Resize(bytes))?;
        world.run_for(SECOND / 2)?;
        world.ask(seat, Deed::Nothing)?;
        let before = world.turns_of(MATCH, |it| matches!(it, Input::Client { .. }));
        world.be_shown(seat, Deed::Push)?;
        world.machines[HOME].next_turn_takes = Some(2 * SECOND);
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(SECOND)?;
        if crashes {
            world.power_off(HOME)?;
        }
        world.until_acknowledged(seat)?;
        let ran = world.turns_of(MATCH, |it| matches!(it, Input::Client { .. })) - before;
        ensure!(ran == 2 + usize::from(crashes), Rewinds, "two messages took {ran} turns");
        Ok(())
    });
}

#[test]
fn a_crash_during_a_slow_turn_takes_back_nothing_that_was_shown_long_before() {
    for (bytes, crashes) in [(100, true), (100_000, true), (100_000, false), (7 << 20, true)] {
        take_a_slow_turn(bytes, crashes);
    }
}

#[test]
fn a_state_that_has_outgrown_its_last_save_has_a_fallback_too() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.run_for(SECOND / 2)?;
        world.ask(seat, Deed::Nothing)?;
        let before = world.turns_of(MATCH, |it| matches!(it, Input::Client { .. }));
        world.be_shown(seat, Deed::Resize(9 << 20))?;
        world.machines[HOME].next_turn_takes = Some(2 * SECOND);
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(SECOND)?;
        world.power_off(HOME)?;
        world.until_acknowledged(seat)?;
        let ran = world.turns_of(MATCH, |it| matches!(it, Input::Client { .. })) - before;
        ensure!(ran == 3, Rewinds, "two messages took {ran} turns");
        Ok(())
    });
}

#[test]
fn a_state_that_is_too_large_for_a_fallback_shows_only_what_is_saved() {
    tell(|world| {
        let seat = world.sit_at_home(MATCH)?;
        world.ask(seat, Deed::Resize(9 << 20))?;
        world.run_for(SECOND / 2)?;
        world.ask(seat, Deed::Nothing)?;
        let before = world.turns_of(MATCH, |it| matches!(it, Input::Client { .. }));
        let answers = world.answers(seat);
        world.send_from(seat, Deed::Push)?;
        world.until("the answer", |world| world.answers(seat) > answers)?;
        ensure!(world.is_answered(seat), Rewinds, "the answer came before its save");
        world.machines[HOME].next_turn_takes = Some(2 * SECOND);
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(SECOND)?;
        world.power_off(HOME)?;
        world.until_acknowledged(seat)?;
        let ran = world.turns_of(MATCH, |it| matches!(it, Input::Client { .. })) - before;
        ensure!(ran == 3, Rewinds, "two messages took {ran} turns");
        Ok(())
    });
}

#[test]
fn a_crash_takes_back_nothing_that_was_shown_before_a_short_disk_stopped_the_turns() {
    let short_logs = |it: &mut Plan| {
        plan(it);
        it.config.log_trim_bytes = 128 << 10;
    };
    tell_with(short_logs, |world| {
        let seat = world.sit_at_home(MATCH)?;
        world.place(WALLET, HOME)?;
        let other = world.sit(WALLET)?;
        world.machines.iter_mut().for_each(|it| it.disk.capacity = Some(600_000));
        world.objects.down_until = u64::MAX;
        for _ in 0..100 {
            world.send_from(seat, Deed::Nothing)?;
            world.send_from(other, Deed::Resize(9000))?;
            world.run_for(30 * MILLISECOND)?;
        }
        world.await_problem(HOME, "is nearly full of logs")?;
        world.run_for(SECOND)?;
        world.power_off(HOME)?;
        world.machines.iter_mut().for_each(|it| it.disk.capacity = None);
        world.objects.down_until = 0;
        world.until_acknowledged(seat)?;
        ensure!(world.rewinds(seat) == 0, Rewinds, "it ran ahead of a log without room");
        Ok(())
    });
}

#[test]
fn a_crash_during_a_slow_turn_takes_back_no_more_if_its_log_is_folded() {
    let short_logs = |it: &mut Plan| {
        plan(it);
        it.config.log_trim_bytes = 4 << 10;
    };
    for bytes in [6000, 7000, 10_000] {
        tell_with(short_logs, |world| {
            world.place(MATCH, HOME)?;
            let seat = world.sit(MATCH)?;
            world.objects.down_until = u64::MAX;
            world.ask(seat, Deed::Resize(bytes))?;
            world.run_for(SECOND / 2)?;
            world.ask(seat, Deed::Nothing)?;
            let before = world.turns_of(MATCH, |it| matches!(it, Input::Client { .. }));
            world.be_shown(seat, Deed::Push)?;
            world.machines[HOME].next_turn_takes = Some(2 * SECOND);
            world.send_from(seat, Deed::Nothing)?;
            world.run_for(SECOND)?;
            world.power_off(HOME)?;
            world.objects.down_until = 0;
            world.until_acknowledged(seat)?;
            let ran = world.turns_of(MATCH, |it| matches!(it, Input::Client { .. })) - before;
            ensure!(ran == 3, Rewinds, "two messages took {ran} turns");
            Ok(())
        });
    }
}
