//! Timers, results and letters are never dropped, whether their actors sleep, move or can't run them.

use std::time::Duration;

use decant_core::api::actors::{ActorName, Condition, ParkedAction, ParkedOrder, Remedy};
use decant_core::api::operator::{Command, Phase};
use decant_core::ids::ParkedId;

use decant_wire::Code;

use super::handoff::quick_game;
use super::stage::{A_ROUND, REPLAYED, SAVED, tell, tell_with};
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

    fn until_asleep(&mut self, actor: u32) -> Verdict {
        self.wait_until("the actor doesn't sleep", |world| {
            let condition = world.show(address(actor))?.map(|it| it.summary.condition);
            Ok((condition != Some(Condition::Asleep)).then(String::new))
        })
    }

    fn has_run(&self, is_wanted: fn(&Input) -> bool) -> bool {
        self.history().any_turn(|turn| is_wanted(&turn.input))
    }

    pub(super) fn parked_at(&mut self, actor: u32) -> Result<u32, Violation> {
        Ok(self.show(address(actor))?.map_or(0, |it| it.summary.parked_inputs))
    }
}

#[test]
fn a_turn_whose_state_cannot_be_saved_fails_by_itself_even_during_a_move() {
    tell_with(quick_game, |world| {
        world.place(REPLAYED, 1)?;
        let seat = world.sit(REPLAYED)?;
        let later =
            |deed: Deed| Deed::Later(Occasion::Timer { ms: 1000, repeats: false }, deed.into());
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(REPLAYED, 2)?;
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
        world.place(REPLAYED, 1)?;
        let seat = world.sit(REPLAYED)?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(REPLAYED, 2)?;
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
        world.place(REPLAYED, 1)?;
        let seat = world.sit(REPLAYED)?;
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

fn is_timer(input: &Input) -> bool {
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
fn no_timer_fires_early_because_one_nodes_clock_is_ahead() {
    for was_ahead_at_its_start in [false, true] {
        tell_with(
            |_| {},
            |world| {
                let seat = world.sit(SAVED)?;
                world.place(SAVED, 1)?;
                let began = world.now();
                world.ask(seat, Deed::Timer { ms: 10_000, repeats: false })?;
                let wrong = if was_ahead_at_its_start { world.add_machine() } else { 1 };
                world.machines[wrong].wall_offset = 3600 * SECOND as i64;
                world.start(wrong);
                world.place(SAVED, wrong)?;
                world.until("the timer", |world| world.has_run(is_timer))?;
                let took = world.now() - began;
                let on_time = 9900 * MILLISECOND..11 * SECOND;
                ensure!(on_time.contains(&took), Timers, "it fired after {took} µs");
                Ok(())
            },
        );
    }
}

fn set_all_clocks_ahead(world: &mut World) {
    world.machines.iter_mut().for_each(|it| it.wall_offset = 3600 * SECOND as i64);
}

/// Sets a timer on node 1, lets `meanwhile` happen, and expects the timer after its true time.
fn expect_timer_on_time(
    world: &mut World,
    meanwhile: impl FnOnce(&mut World) -> Verdict,
) -> Verdict {
    world.place(SAVED, 1)?;
    let (seat, began) = (world.sit(SAVED)?, world.now());
    world.ask(seat, Deed::Timer { ms: 20_000, repeats: false })?;
    world.stand_up(seat)?;
    meanwhile(world)?;
    world.until("the timer", |world| world.has_run(is_timer))?;
    let took = world.now() - began;
    ensure!(took > 19_800 * MILLISECOND, Timers, "it fired early, after {took} µs");
    ensure!(took < 21 * SECOND, Timers, "it fired late, after {took} µs");
    // The story's end sets the clocks back and kills all nodes. A timer whose turn that took back
    // would wait anew, from the last time that the log has.
    world.run_for(SECOND)
}

#[test]
fn no_timer_fires_early_because_all_clocks_jump_ahead() {
    for (sleeps, then) in [false, true].into_iter().flat_map(|it| [0, 1, 2].map(|then| (it, then)))
    {
        tell_with(
            |_| {},
            |world| {
                expect_timer_on_time(world, |world| {
                    if sleeps {
                        world.until_asleep(SAVED)?;
                    }
                    set_all_clocks_ahead(world);
                    world.run_for(2 * SECOND)?;
                    match then {
                        0 => {}
                        1 => world.place(SAVED, 2)?,
                        _ => world.crash(1, 60 * SECOND)?,
                    }
                    Ok(())
                })
            },
        );
    }
}

/// An actor that is idle has yet to be visited by its new owner.
#[test]
fn no_timer_fires_early_because_all_clocks_jump_just_after_a_move_or_a_recovery() {
    for crashes in [false, true] {
        tell_with(
            |plan| plan.config.sleep_after = std::time::Duration::from_secs(60),
            |world| {
                expect_timer_on_time(world, |world| {
                    if crashes {
                        world.crash(1, 60 * SECOND)?;
                        world.run_for(3 * SECOND)?;
                    } else {
                        world.place(SAVED, 2)?;
                        world.run_for(100 * MILLISECOND)?;
                    }
                    set_all_clocks_ahead(world);
                    Ok(())
                })
            },
        );
    }
}

#[test]
fn no_timer_fires_early_because_it_was_set_by_a_clock_that_is_behind() {
    tell(|world| {
        world.machines[1].wall_offset = -3600 * SECOND as i64;
        world.run_for(SECOND)?;
        expect_timer_on_time(world, |world| world.place(SAVED, 2))
    });
}

/// Its next owner has seen the jump. The actor then moves once more, and must not be postponed twice.
#[test]
fn no_timer_fires_early_because_all_clocks_jump_ahead_as_its_node_dies() {
    for (sleeps, lives_on) in
        [false, true].into_iter().flat_map(|it| [0, 150, 300].map(|ms| (it, ms)))
    {
        tell_with(
            |plan| plan.config.sleep_after *= if sleeps { 1 } else { 300 },
            |world| {
                expect_timer_on_time(world, |world| {
                    if sleeps {
                        world.until_asleep(SAVED)?;
                    }
                    // The nodes have only just started, and have yet to compare their clocks.
                    world.run_for(SECOND)?;
                    set_all_clocks_ahead(world);
                    world.run_for(lives_on * MILLISECOND)?;
                    world.crash(1, 60 * SECOND)?;
                    world.run_for(10 * SECOND)?;
                    let next = if world.owner(SAVED)? == 2 { 3 } else { 2 };
                    world.place(SAVED, next)
                })
            },
        );
    }
}

/// Here the nodes have only just started.
#[test]
fn no_timer_fires_early_because_all_clocks_jump_ahead_while_its_node_is_dead() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            world.crash(1, 60 * SECOND)?;
            set_all_clocks_ahead(world);
            world.run_for(SECOND)
        })
    });
}

/// Its next owner has started since, and knows of the jump only from the others.
#[test]
fn no_timer_fires_early_because_all_clocks_jump_while_its_node_restarts() {
    for pause in [0, SECOND / 2] {
        tell_with(
            |plan| plan.nodes = 4,
            |world| {
                expect_timer_on_time(world, |world| {
                    world.run_for(SECOND)?;
                    set_all_clocks_ahead(world);
                    world.crash(1, pause)?;
                    world.run_for(3 * SECOND)
                })
            },
        );
    }
}

/// The actor sleeps throughout, since the store is away, or its node has died.
#[test]
fn a_timer_is_on_time_though_the_clocks_take_several_steps() {
    let steps: [&[i64]; 4] = [&[700, 702], &[700, 698], &[700, 1400], &[-10, 0]];
    for (steps, dies) in steps.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        tell_with(
            |_| {},
            |world| {
                expect_timer_on_time(world, |world| {
                    world.until_asleep(SAVED)?;
                    world.run_for(8 * SECOND)?;
                    world.objects.down_until = world.now() + 3 * SECOND;
                    if dies {
                        world.crash(1, 60 * SECOND)?;
                    }
                    for step in steps {
                        let offset = step * SECOND as i64;
                        world.machines.iter_mut().for_each(|it| it.wall_offset = offset);
                        world.run_for(SECOND)?;
                    }
                    Ok(())
                })
            },
        );
    }
}

/// Two neighbours overrule neither each other nor the rest.
#[test]
fn no_timer_fires_early_because_it_moves_to_one_of_two_nodes_whose_clocks_have_jumped() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            world.run_for(SECOND)?;
            let ring = world.ring_after(1);
            ring[..2].iter().for_each(|it| world.machines[*it].wall_offset = 3600 * SECOND as i64);
            world.run_for(SECOND)?;
            world.place(SAVED, ring[1])
        })
    });
}

/// The two are taken at their word, and have seen no jump themselves.
#[test]
fn no_timer_fires_early_because_it_comes_to_neighbours_whose_clocks_have_long_been_ahead() {
    for (sleeps, dies) in [false, true].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        tell_with(
            |plan| plan.config.sleep_after *= if sleeps { 1 } else { 300 },
            |world| {
                let ring = world.ring_after(1);
                ring[..2].iter().for_each(|it| world.machines[*it].wall_offset = 5 * SECOND as i64);
                world.run_for(15 * SECOND)?;
                if dies {
                    // Only those two are left to take it.
                    ring[2..].iter().for_each(|it| world.order_drain(*it, Command::Drain));
                }
                expect_timer_on_time(world, |world| {
                    if sleeps {
                        world.until_asleep(SAVED)?;
                    }
                    if dies { world.crash(1, 60 * SECOND) } else { world.place(SAVED, ring[1]) }?;
                    world.run_for(SECOND)
                })?;
                ring[2..].iter().for_each(|it| world.order(*it, Command::Uncordon));
                Ok(())
            },
        );
    }
}

#[test]
fn no_timer_fires_early_because_the_clocks_of_a_cluster_of_two_jump_as_its_node_dies() {
    tell_with(
        |plan| (plan.nodes, plan.config.replicas) = (2, 1),
        |world| {
            expect_timer_on_time(world, |world| {
                world.run_for(SECOND)?;
                world.crash(1, SECOND)?;
                set_all_clocks_ahead(world);
                world.run_for(3 * SECOND)
            })
        },
    );
}

/// It has slept since a stop of all nodes, so its anchor is of an earlier uptime.
#[test]
fn nor_does_one_that_was_set_before_the_last_stop_of_all_nodes() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            world.until_asleep(SAVED)?;
            world.run_for(SECOND)?;
            (0..5).try_for_each(|host| world.crash(host, 0))?;
            world.run_for(12 * SECOND)?;
            let owner = world.owner(SAVED)?;
            world.crash(owner, 60 * SECOND)?;
            set_all_clocks_ahead(world);
            Ok(())
        })
    });
}

/// They agree with each other, and so see a jump when they are set. The actor has been idle for longer than that.
#[test]
fn no_timer_is_late_because_new_machines_have_booted_with_clocks_that_were_behind() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            let new = Vec::from_iter((0..6).map(|_| world.add_machine()));
            for &host in &new {
                world.machines[host].wall_offset = -8 * SECOND as i64;
                world.start(host);
            }
            world.run_for(8 * SECOND)?;
            new.iter().for_each(|it| world.machines[*it].wall_offset = 0);
            world.run_for(2 * SECOND)?;
            new.into_iter().chain([2]).try_for_each(|host| world.place(SAVED, host))
        })
    });
}

/// On its new node the actor's time goes on from its last turn, and so lacks the time for which it was idle.
#[test]
fn no_timer_is_late_because_it_changed_nodes_while_all_clocks_were_set_back() {
    for (sleeps, dies) in [false, true].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        tell_with(
            |plan| plan.config.sleep_after *= if sleeps { 1 } else { 300 },
            |world| {
                // The nodes have yet to agree on one uptime.
                world.run_for(2 * SECOND)?;
                expect_timer_on_time(world, |world| {
                    world.run_for(8 * SECOND)?;
                    world.machines.iter_mut().for_each(|it| it.wall_offset = -700 * SECOND as i64);
                    world.run_for(SECOND)?;
                    if dies { world.crash(1, 60 * SECOND) } else { world.place(SAVED, 2) }?;
                    world.run_for(4 * SECOND)?;
                    world.machines.iter_mut().for_each(|it| it.wall_offset = 0);
                    Ok(())
                })
            },
        );
    }
}

/// Its monotonic clock leaves the pauses out, as in the live migration of a virtual machine.
#[test]
fn no_timer_is_late_because_one_machine_was_paused() {
    tell_with(
        |plan| plan.config.sleep_after *= 300,
        |world| {
            expect_timer_on_time(world, |world| {
                for _ in 0..4 {
                    world.run_for(3 * SECOND)?;
                    world.suspend(1, 800 * MILLISECOND);
                }
                Ok(())
            })
        },
    );
}

/// One peer overrules no clock. The actor has a turn to run before the next pong comes.
#[test]
fn no_timer_is_late_because_one_of_two_machines_was_paused() {
    tell_with(
        |plan| {
            (plan.nodes, plan.config.replicas) = (2, 1);
            plan.config.sleep_after *= 300;
        },
        |world| {
            expect_timer_on_time(world, |world| {
                let seat = world.sit(SAVED)?;
                for _ in 0..4 {
                    world.run_for(3 * SECOND)?;
                    world.ask(seat, Deed::Nothing)?;
                    world.suspend(1, 800 * MILLISECOND);
                    world.ask(seat, Deed::Nothing)?;
                }
                Ok(())
            })
        },
    );
}

/// Pauses n1, which has the actor, together with so many of the nodes that it pings. Then the actor may move on.
fn pause_with_neighbours(nodes: usize, neighbours: usize) {
    for (ms, way) in [800, 1200].into_iter().flat_map(|ms| (0..3).map(move |way| (ms, way))) {
        tell_with(
            |plan| {
                plan.nodes = nodes;
                plan.config.sleep_after *= 300;
            },
            |world| {
                world.run_for(2 * SECOND)?;
                expect_timer_on_time(world, |world| {
                    let ring = world.ring_after(1);
                    let (running, paused) = ring.split_at(ring.len() - neighbours);
                    let seat = world.sit_at(running[0], SAVED)?;
                    for _ in 0..3 {
                        world.place(SAVED, if way == 1 { running[0] } else { 1 })?;
                        world.run_for(2 * SECOND)?;
                        world.ask(seat, Deed::Nothing)?;
                        paused
                            .iter()
                            .chain(&[1])
                            .for_each(|it| world.suspend(*it, ms * MILLISECOND));
                        world.run_for(ms * MILLISECOND)?;
                        world.order_move(SAVED, if way == 2 { running[0] } else { 1 })?;
                        let until = world.now() + SECOND / 2;
                        while world.now() < until {
                            world.ask(seat, Deed::Nothing)?;
                        }
                    }
                    Ok(())
                })
            },
        );
    }
}

/// The first pong after that may be from the other one, whose uptime lacks the pause too.
#[test]
fn no_timer_is_late_because_two_of_three_or_four_machines_were_paused_together() {
    pause_with_neighbours(3, 1);
    pause_with_neighbours(4, 1);
}

#[test]
fn nor_is_one_after_a_pause_of_three_in_four() {
    pause_with_neighbours(4, 2);
}

/// Its message has waited through the pause, and is there before any pong.
#[test]
fn no_timer_fires_early_because_it_was_set_just_after_a_pause() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.run_for(2 * SECOND)?;
        world.suspend(1, 800 * MILLISECOND);
        let began = world.now() + 800 * MILLISECOND;
        world.ask(seat, Deed::Timer { ms: 5000, repeats: false })?;
        let waited = world.now() - began;
        ensure!(waited < 50 * MILLISECOND, Progress, "its turn has waited for {waited} µs");
        world.until("the timer", |world| world.has_run(is_timer))?;
        let took = world.now() - began;
        ensure!(took > 4900 * MILLISECOND, Timers, "it fired early, after {took} µs");
        world.run_for(SECOND)
    });
}

/// All that it hears is what it would hear after a jump of all clocks.
#[test]
#[should_panic(expected = "it fired late")]
fn known_issue_no_timer_is_late_because_a_machine_was_paused_with_all_its_neighbours() {
    pause_with_neighbours(5, 3);
}

fn set_all_clocks(world: &mut World, seconds: i64) {
    world.machines.iter_mut().for_each(|it| it.wall_offset = seconds * SECOND as i64);
}

fn run_a_turn(world: &mut World) -> Verdict {
    let seat = world.sit_at(0, SAVED)?;
    world.ask(seat, Deed::Nothing)
}

/// That turn anchors its timers anew. The clocks go back by more than its idle time, or by less.
#[test]
fn no_timer_is_late_because_its_actor_moved_and_ran_while_all_clocks_were_set_back() {
    for (back, way) in [700, 5].into_iter().flat_map(|back| (0..8).map(move |way| (back, way))) {
        let (sleeps, dies, are_mended) = (way & 1 != 0, way & 2 != 0, way & 4 != 0);
        tell_with(
            |plan| plan.config.sleep_after *= if sleeps { 1 } else { 300 },
            |world| {
                // The nodes have yet to agree on one uptime.
                world.run_for(2 * SECOND)?;
                expect_timer_on_time(world, |world| {
                    world.run_for(8 * SECOND)?;
                    set_all_clocks(world, -back);
                    world.run_for(SECOND)?;
                    if dies { world.crash(1, 60 * SECOND) } else { world.place(SAVED, 2) }?;
                    world.run_for(4 * SECOND)?;
                    run_a_turn(world)?;
                    set_all_clocks(world, if are_mended { 0 } else { -back });
                    Ok(())
                })
            },
        );
    }
}

/// It fell asleep by a wall clock that was behind, so it seems to have slept for that much longer.
#[test]
fn no_timer_is_late_because_the_clocks_were_mended_as_its_sleepers_node_died() {
    tell(|world| {
        world.run_for(2 * SECOND)?;
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.ask(seat, Deed::Timer { ms: 65_000, repeats: false })?;
        set_all_clocks(world, -700);
        world.run_for(SECOND)?;
        world.stand_up(seat)?;
        world.until_asleep(SAVED)?;
        world.run_for(SECOND)?;
        world.crash(1, 5 * SECOND)?;
        set_all_clocks(world, 0);
        world.run_for(8 * SECOND)?;
        expect_timer_on_time(world, |world| {
            let seat = world.sit(SAVED)?;
            world.run_for(8 * SECOND)?;
            world.place(SAVED, 2)?;
            world.stand_up(seat)?;
            world.run_for(5 * SECOND)
        })?;
        // The first timer must fire too before the story ends.
        world.run_for(40 * SECOND)
    });
}

/// It knows only from its neighbours what the time has been.
#[test]
fn nor_is_one_if_its_new_node_has_started_since() {
    tell(|world| {
        world.run_for(2 * SECOND)?;
        expect_timer_on_time(world, |world| {
            world.run_for(8 * SECOND)?;
            let new = world.add_machine();
            set_all_clocks(world, -700);
            world.start(new);
            world.run_for(2 * SECOND)?;
            world.place(SAVED, new)?;
            run_a_turn(world)?;
            set_all_clocks(world, 0);
            Ok(())
        })
    });
}

/// All nodes take that machine's uptime, so their wall clocks seem to have been set back.
#[test]
fn no_timer_fires_early_because_another_machines_monotonic_clock_has_leapt() {
    for (sleeps, to) in [false, true].into_iter().flat_map(|it| [(it, 2), (it, 3)]) {
        tell_with(
            |plan| plan.config.sleep_after *= if sleeps { 1 } else { 300 },
            |world| {
                world.run_for(2 * SECOND)?;
                expect_timer_on_time(world, |world| {
                    world.leap(3, 600 * SECOND);
                    world.run_for(4 * SECOND)?;
                    world.place(SAVED, to)?;
                    run_a_turn(world)
                })
            },
        );
    }
}

/// No clock is left that knows for how long the actor has been idle.
#[test]
#[should_panic(expected = "it fired late")]
fn known_issue_no_timer_is_late_because_all_nodes_stopped_and_the_clocks_were_set_back() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            world.run_for(8 * SECOND)?;
            (0..5).try_for_each(|host| world.crash(host, SECOND))?;
            set_all_clocks(world, -700);
            world.run_for(10 * SECOND)
        })
    });
}

/// Their wall clocks are right, but the new node's reading of the uptime may lag.
#[test]
fn no_timer_is_late_because_it_keeps_moving_to_nodes_that_have_just_started_or_been_paused() {
    tell(|world| {
        world.run_for(2 * SECOND)?;
        expect_timer_on_time(world, |world| {
            for _ in 0..3 {
                let new = world.add_machine();
                world.start(new);
                world.run_for(SECOND)?;
                world.place(SAVED, new)?;
                world.suspend(2, 800 * MILLISECOND);
                world.place(SAVED, 2)?;
            }
            Ok(())
        })
    });
}

#[test]
fn no_timer_fires_early_on_neighbours_whose_clocks_are_under_a_second_ahead() {
    tell(|world| {
        let ring = world.ring_after(1);
        ring[..2].iter().for_each(|it| world.machines[*it].wall_offset = 900 * MILLISECOND as i64);
        world.run_for(2 * SECOND)?;
        expect_timer_on_time(world, |world| world.place(SAVED, ring[1]))
    });
}

/// No clock is left that could tell the nodes that an hour hasn't passed.
#[test]
#[should_panic(expected = "it fired early")]
fn known_issue_no_timer_fires_early_if_all_clocks_jump_ahead_while_all_nodes_are_down() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            (0..5).try_for_each(|host| world.crash(host, SECOND))?;
            set_all_clocks_ahead(world);
            Ok(())
        })
    });
}

/// A virtual machine's monotonic clock may leave a pause out, which then looks like clocks that were set.
#[test]
#[should_panic(expected = "it fired late")]
fn known_issue_a_timer_is_on_time_though_all_machines_were_paused_together() {
    const PAUSE: u64 = 15 * SECOND;
    tell(|world| {
        world.place(SAVED, 1)?;
        let (seat, began) = (world.sit(SAVED)?, world.now());
        world.ask(seat, Deed::Timer { ms: 20_000, repeats: false })?;
        world.machines.iter_mut().for_each(|it| it.wall_offset = PAUSE as i64);
        world.until("the timer", |world| world.has_run(is_timer))?;
        let took = world.now() - began + PAUSE;
        ensure!(took < 21 * SECOND, Timers, "it fired late, after {took} µs");
        Ok(())
    });
}

#[test]
fn a_sleepers_timer_fires_after_a_clock_that_was_an_hour_ahead() {
    tell(|world| {
        world.place(SAVED, 1)?;
        // One clock alone would be overruled, and the actor's time would never be ahead.
        world.machines.iter_mut().for_each(|it| it.wall_offset = 3600 * SECOND as i64);
        world.run_for(SECOND)?;
        let (seat, began) = (world.sit(SAVED)?, world.now());
        world.ask(seat, Deed::Timer { ms: 10_000, repeats: false })?;
        world.machines.iter_mut().for_each(|it| it.wall_offset = 0);
        world.stand_up(seat)?;
        world.until_asleep(SAVED)?;
        world.place(SAVED, 2)?;

        world.until("the timer", |world| world.has_run(is_timer))?;
        let took = world.now() - began;
        ensure!((10 * SECOND..11 * SECOND).contains(&took), Timers, "it fired after {took} µs");
        Ok(())
    });
}

#[test]
fn a_parked_letter_sleeps_with_its_actor_and_runs_once_that_reaches_the_new_version() {
    tell(|world| {
        world.place(REPLAYED, 1)?;
        world.ask_and_let_sleep(SAVED, new_letter_and_old(REPLAYED))?;
        world.until_asleep(REPLAYED)?;
        world.lose_all_memory()?;
        world.until_asleep(REPLAYED)?;
        assert_eq!(world.parked_at(REPLAYED)?, 2);
        assert!(!world.has_run(is_letter));

        let newer = world.add_machine();
        world.operator.upgraded = true;
        world.start(newer);
        world.place(REPLAYED, newer)?;
        world.until("the letter", |world| world.has_run(is_letter))?;
        world.run_for(SECOND)?;
        assert_eq!(world.parked_at(REPLAYED)?, 0);
        Ok(())
    });
}

#[test]
fn a_parked_letter_goes_back_in_the_end_and_those_behind_it_go_on() {
    let adjust = |plan: &mut Plan| plan.config.parked_letter_timeout = Duration::from_secs(8);
    tell_with(adjust, |world| {
        world.ask_and_let_sleep(SAVED, new_letter_and_old(REPLAYED))?;
        world.until_asleep(REPLAYED)?;
        assert!(!world.has_run(is_letter) && !world.has_run(has_come_back));

        world.until("the returned letter", |world| world.has_run(has_come_back))?;
        assert!(world.has_run(is_letter));
        assert_eq!(world.parked_at(REPLAYED)?, 0);
        Ok(())
    });
}

#[test]
fn a_parked_letter_goes_back_when_an_operator_says_so() {
    tell(|world| {
        world.ask_and_let_sleep(SAVED, Deed::Tell(REPLAYED, Deed::OnlyIn(2).into()))?;
        world.treat_parked(ActorName::Address(address(REPLAYED)), ParkedAction::Return)?;
        world.until("the returned letter", |world| world.has_run(has_come_back))
    });
}

#[test]
fn an_order_about_many_parked_letters_outlasts_a_crash() {
    let slow_turns = |plan: &mut Plan| plan.turn_time = Some(20 * MILLISECOND);
    tell_with(slow_turns, |world| {
        world.place(REPLAYED, 1)?;
        let one = Deed::Tell(REPLAYED, Deed::OnlyIn(2).into());
        let many = (0..5).fold(one, |it, _| Deed::Both(it.clone().into(), it.into()));
        world.ask_and_let_sleep(SAVED, many)?;
        world.treat_parked(ActorName::Address(address(REPLAYED)), ParkedAction::Return)?;
        world.power_off(1)?;
        world.start(1);
        world.run_for(10 * SECOND)?;
        let left = world.parked_at(REPLAYED)?;
        ensure!(left == 0, Progress, "{left} letters are still parked");
        Ok(())
    });
}

#[test]
fn an_order_about_parked_letters_spares_a_good_one_whose_try_has_to_wait() {
    tell(|world| {
        world.sit(REPLAYED)?;
        world.ask_and_let_sleep(SAVED, new_letter_and_old(REPLAYED))?;
        world.history().rations_are_used_up = true;
        world.treat_parked(ActorName::Address(address(REPLAYED)), ParkedAction::Return)?;
        world.run_for(SECOND)?;
        world.place(REPLAYED, 1)?;
        world.place(REPLAYED, 2)?;
        world.history().rations_are_used_up = false;
        world.until("the good letter", |world| world.has_run(is_letter))?;
        world.run_for(SECOND)?;
        assert_eq!(world.parked_at(REPLAYED)?, 0);
        Ok(())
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
    let seat = world.sit(REPLAYED)?;
    world.ask(seat, Deed::Tell(MATCH, Deed::Both(many.into(), Deed::End.into()).into()))?;
    world.run_for(2 * SECOND)?;
    world.sit(MATCH)?;
    assert_eq!(world.parked_at(MATCH)?, 16);
    Ok(ActorName::Address(address(MATCH)))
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
fn an_order_to_retry_one_parked_letter_runs_no_other() {
    tell(|world| {
        let name = park_letters_of_an_earlier_life(world)?;
        let order = ParkedOrder { action: ParkedAction::Retry, only: Some(ParkedId(3)) };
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
    for actor in [SAVED, REPLAYED] {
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

/// The writers fall due together, and are more than may resend in one tick.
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
        world.run_for(6 * SECOND)?;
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
        Ok(())
    });
}
