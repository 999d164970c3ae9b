//! Timers keep true time while nodes run, whatever the machines' clocks do, and nothing else depends on those.

use std::time::Duration;

use decant_core::api::actors::Condition;
use decant_core::api::operator::Command;

use super::inputs::is_timer;
use super::large_clusters::tell_of;
use super::stage::{A_ROUND, KEEPER, SAVED, plan, seeds, tell, tell_with};
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Input, Verdict, ensure};
use crate::game::{Deed, REPEATS, address};
use crate::world::{Death, Slowness, World};
use crate::{Plan, Trace};

/// By how many seconds all clocks jump ahead.
const JUMP: u16 = 30;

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
    set_all_clocks(world, JUMP.into());
}

/// Sets a timer on node 1, lets `meanwhile` happen, and expects the timer after its true time.
fn expect_timer_on_time(
    world: &mut World,
    meanwhile: impl FnOnce(&mut World) -> Verdict,
) -> Verdict {
    expect_timer_after_20_s(world, 20_000, meanwhile)
}

/// The same if all clocks jump ahead `meanwhile`, which counts as time that has passed.
fn expect_timer_by_the_clocks(
    world: &mut World,
    meanwhile: impl FnOnce(&mut World) -> Verdict,
) -> Verdict {
    expect_timer_after_20_s(world, 20_000 + JUMP * 1000, meanwhile)
}

fn expect_timer_after_20_s(
    world: &mut World,
    ms: u16,
    meanwhile: impl FnOnce(&mut World) -> Verdict,
) -> Verdict {
    world.place(SAVED, 1)?;
    let (seat, began) = (world.sit(SAVED)?, world.now());
    world.ask(seat, Deed::Timer { ms, repeats: false })?;
    world.stand_up(seat)?;
    meanwhile(world)?;
    world.until("the timer", |world| world.has_run(is_timer))?;
    let took = world.now() - began;
    ensure!(took > 19_800 * MILLISECOND, Timers, "it fired early, after {took} µs");
    ensure!(took < 21 * SECOND, Timers, "it fired late, after {took} µs");
    world.run_for(SECOND)
}

#[test]
fn no_timer_follows_all_clocks_that_jump_ahead() {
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

#[test]
fn no_timer_fires_early_because_it_was_set_by_a_clock_that_is_behind() {
    tell(|world| {
        world.machines[1].wall_offset = -3600 * SECOND as i64;
        world.run_for(SECOND)?;
        expect_timer_on_time(world, |world| world.place(SAVED, 2))
    });
}

#[test]
fn no_timer_follows_all_clocks_that_jump_ahead_as_its_node_dies() {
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

/// Its next owner has started since, and knows of the jump only from the others.
#[test]
fn no_timer_follows_all_clocks_that_jump_while_its_node_restarts() {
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
fn no_timer_follows_clocks_that_take_several_steps() {
    let steps: [&[i64]; 4] = [&[28, 30], &[30, 28], &[15, 30], &[-10, 30]];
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
fn no_timer_follows_the_clocks_of_a_cluster_of_two_that_jump_as_its_node_dies() {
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

#[test]
fn no_timer_is_late_because_it_changed_nodes_while_all_clocks_were_set_back() {
    for (sleeps, dies) in [false, true].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        tell_with(
            |plan| plan.config.sleep_after *= if sleeps { 1 } else { 300 },
            |world| {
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

/// The first pong after that may be from the other one, whose time lacks the pause too.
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
fn no_timer_is_late_because_a_machine_was_paused_with_all_its_neighbours() {
    pause_with_neighbours(5, 3);
}

fn set_all_clocks(world: &mut World, seconds: i64) {
    world.machines.iter_mut().for_each(|it| it.wall_offset = seconds * SECOND as i64);
}

fn set_the_clusters_clock(world: &mut World) -> Verdict {
    world.run_for(2 * SECOND)?;
    world.order(0, Command::SetClock);
    world.run_for(SECOND)
}

fn run_a_turn(world: &mut World) -> Verdict {
    let seat = world.sit_at(0, SAVED)?;
    world.ask(seat, Deed::Nothing)
}

/// The clocks go back by more than its idle time, or by less.
#[test]
fn no_timer_is_late_because_its_actor_moved_and_ran_while_all_clocks_were_set_back() {
    for (back, way) in [700, 5].into_iter().flat_map(|back| (0..8).map(move |way| (back, way))) {
        let (sleeps, dies, are_mended) = (way & 1 != 0, way & 2 != 0, way & 4 != 0);
        tell_with(
            |plan| plan.config.sleep_after *= if sleeps { 1 } else { 300 },
            |world| {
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

/// The collector has no round meanwhile, and the actor no turn, so nothing stored tells the new node the time.
#[test]
fn a_new_node_learns_the_time_from_its_neighbours() {
    let rarely = |plan: &mut crate::Plan| plan.config.garbage_interval *= 100;
    tell_with(rarely, |world| {
        world.run_for(10 * SECOND)?;
        expect_timer_on_time(world, |world| {
            world.run_for(8 * SECOND)?;
            let new = world.add_machine();
            set_all_clocks(world, -700);
            world.start(new);
            world.run_for(4 * SECOND)?;
            world.place(SAVED, new)
        })?;
        set_all_clocks(world, 0);
        Ok(())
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

/// No clock is left that knows how much time has passed, so the cluster's goes on from where it stopped.
#[test]
fn the_time_does_not_go_back_though_all_nodes_stop_and_the_clocks_are_set_back() {
    tell_with(
        |plan| plan.config.sleep_after *= 300,
        |world| {
            let (seat, began) = (world.sit(SAVED)?, world.now());
            world.ask(seat, Deed::Timer { ms: 20_000, repeats: false })?;
            world.stand_up(seat)?;
            world.run_for(15 * SECOND)?;
            let left = began + 20 * SECOND - world.now();
            (0..5).try_for_each(|host| world.crash(host, SECOND))?;
            set_all_clocks(world, -700);
            world.run_for(SECOND)?;
            world.sit(KEEPER)?;
            let restarted = world.now();
            world.until("the timer", |world| world.has_run(is_timer))?;
            let took = world.now() - restarted;
            ensure!(
                took.abs_diff(left) < SECOND,
                Timers,
                "{left} µs were left, and it took {took}"
            );
            world.run_for(SECOND)
        },
    );
}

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

fn jump_while_all_nodes_are_down(world: &mut World) -> Verdict {
    (0..5).try_for_each(|host| world.crash(host, SECOND))?;
    set_all_clocks_ahead(world);
    world.run_for(SECOND)
}

#[test]
fn a_timer_goes_by_the_clocks_after_a_stop_of_all_nodes() {
    tell(|world| expect_timer_by_the_clocks(world, jump_while_all_nodes_are_down));
}

/// A virtual machine's monotonic clock may leave a pause out, which then looks like clocks that were set.
fn pause_all_machines(then: fn(&mut World) -> Verdict) {
    const PAUSE: u64 = 15 * SECOND;
    tell_with(
        |_| {},
        |world| {
            world.place(SAVED, 1)?;
            let (seat, began) = (world.sit(SAVED)?, world.now());
            world.ask(seat, Deed::Timer { ms: 20_000, repeats: false })?;
            world.machines.iter_mut().for_each(|it| it.wall_offset = PAUSE as i64);
            then(world)?;
            world.until("the timer", |world| world.has_run(is_timer))?;
            let took = world.now() - began + PAUSE;
            ensure!(took < 21 * SECOND, Timers, "it fired late, after {took} µs");
            Ok(())
        },
    );
}

#[test]
fn an_operator_can_make_up_for_a_pause_of_all_machines() {
    pause_all_machines(set_the_clusters_clock);
}

#[test]
#[should_panic(expected = "it fired late")]
fn known_issue_a_timer_is_on_time_though_all_machines_were_paused_together() {
    pause_all_machines(|_| Ok(()));
}

#[test]
fn an_operator_who_names_the_only_right_clock_does_not_get_the_time_of_the_wrong_ones() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            set_all_clocks(world, 3600);
            world.machines[0].wall_offset = 0;
            set_the_clusters_clock(world)
        })
    });
}

#[test]
fn a_restored_actor_wakes_though_the_founders_clock_is_ahead() {
    for wrong in 0..3 {
        tell_with(
            |plan| plan.config.sleep_after = Duration::from_secs(600),
            |world| {
                run_a_turn(world)?;
                world.begin_backup(0);
                world.until("the backup's end", |world| !world.is_backing_up())?;
                let finished = world.backups.finished.take().expect("the backup has succeeded");
                let restored = &mut world.restored_from(&finished.manifest);
                let hosts = [0; 3].map(|_| restored.add_machine());
                restored.machines[wrong].wall_offset = 3600 * SECOND as i64;
                hosts.into_iter().filter(|it| *it != wrong).for_each(|it| restored.start(it));
                restored.run_for(SECOND)?;
                // One of its two pongs comes only after it has read the backup.
                let (until, link) = (restored.now() + 3 * SECOND, SECOND);
                restored.machines[(wrong + 1) % 3].slowness =
                    Slowness { until, link, ..Slowness::default() };
                restored.start(wrong);
                restored.wait_until("the cluster isn't founded", World::unrest)?;
                restored.run_for(SECOND)?;
                let condition = restored.show(address(SAVED))?.map(|it| it.summary.condition);
                ensure!(condition == Some(Condition::Awake), Timers, "it is {condition:?}");
                Ok(())
            },
        );
    }
}

#[test]
fn the_time_does_not_leap_when_a_sleeper_wakes_that_was_restored_from_a_later_time() {
    tell(|world| {
        set_all_clocks(world, 3600);
        set_the_clusters_clock(world)?;
        world.put_to_bed(KEEPER)?;
        set_all_clocks(world, 0);
        world.run_for(10 * SECOND)?;
        world.begin_backup(0);
        world.until("the backup's end", |world| !world.is_backing_up())?;
        let finished = world.backups.finished.take().expect("the backup has succeeded");
        let restored = &mut world.restored_from(&finished.manifest);
        [0; 3].map(|_| restored.add_machine()).into_iter().for_each(|it| restored.start(it));
        restored.wait_until("the cluster isn't founded", World::unrest)?;
        restored.run_for(SECOND)?;
        let (before, began) = (restored.status(0)?.time.expect("it is known"), restored.now());
        restored.sit_at(0, KEEPER)?;
        restored.run_for(SECOND)?;
        let gone_on = restored.status(0)?.time.expect("it is known").0 - before.0;
        ensure!(gone_on < restored.now() - began + SECOND, Timers, "it leapt by {gone_on} µs");
        Ok(())
    });
}

#[test]
fn a_sleepers_timer_fires_after_a_clock_that_was_an_hour_ahead() {
    tell(|world| {
        world.place(SAVED, 1)?;
        // One clock alone would be overruled, and the actor's time would never be ahead.
        set_all_clocks(world, 3600);
        set_the_clusters_clock(world)?;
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

/// Ten years pass by the clocks, and are taken back, while an actor sleeps, one has ended, and a node is dead.
#[test]
fn a_jump_of_all_clocks_loses_nothing_and_ends_no_session() {
    const ENDED: u32 = 3;
    for (years, is_ordered) in [(10, true), (10, false), (-10, true), (-10, false)] {
        tell_with(
            |plan| plan.config.erase_within = Duration::from_secs(30),
            |world| {
                world.place(KEEPER, 1)?;
                world.put_to_bed(KEEPER)?;
                world.place(SAVED, 2)?;
                let seat = world.sit_at(0, SAVED)?;
                world.ask(seat, Deed::Tell(ENDED, Deed::End.into()))?;
                world.ask(seat, Deed::Timer { ms: 2000, repeats: true })?;
                world.crash(1, 60 * SECOND)?;
                for seconds in [years * 365 * 24 * 3600, 0] {
                    set_all_clocks(world, seconds);
                    if is_ordered {
                        set_the_clusters_clock(world)?;
                    }
                    world.run_for(2 * A_ROUND)?;
                    world.ask(seat, Deed::Tell(KEEPER, Deed::Nothing.into()))?;
                }
                let firings = world.history().count_turns(|turn| is_timer(&turn.input));
                ensure!(firings == usize::from(REPEATS), Timers, "it fired {firings} times");
                let was_away = world.has_run(|input| matches!(input, Input::Away(_)));
                ensure!(
                    !was_away && world.closing_code(seat).is_none(),
                    Undisturbed,
                    "the client was dropped"
                );
                Ok(())
            },
        );
    }
}

/// Its monotonic clock is right, so it keeps the time by itself.
#[test]
fn a_node_whose_clock_jumps_while_it_hears_nobody_takes_no_other_along() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            world.run_for(SECOND)?;
            world
                .running()
                .into_iter()
                .for_each(|it| world.cut_directory(it, world.now() + 6 * SECOND));
            world.mute(3, 3 * SECOND);
            world.machines[3].wall_offset = 3600 * SECOND as i64;
            world.run_for(8 * SECOND)?;
            world.place(SAVED, 3)
        })
    });
}

/// They are a third of the cluster, but most of some node's neighbours.
#[test]
fn no_timer_fires_early_because_new_machines_have_booted_with_clocks_that_are_ahead() {
    tell_with(
        |plan| plan.nodes = 8,
        |world| {
            expect_timer_on_time(world, |world| {
                for _ in 0..4 {
                    let host = world.add_machine();
                    world.machines[host].wall_offset = 3600 * SECOND as i64;
                    world.start(host);
                }
                world.run_for(2 * SECOND)?;
                world.place(SAVED, 8)
            })
        },
    );
}

#[test]
fn no_timer_follows_a_jump_of_neighbouring_clocks_even_if_those_are_most_of_the_cluster() {
    for jumping in [3, 4, 5] {
        tell_with(
            |plan| plan.nodes = 9,
            |world| {
                expect_timer_on_time(world, |world| {
                    world.run_for(SECOND)?;
                    for host in world.ring_after(1).into_iter().take(jumping) {
                        world.machines[host].wall_offset = i64::from(JUMP) * SECOND as i64;
                    }
                    Ok(())
                })
            },
        );
    }
}

#[test]
fn in_a_large_cluster_no_timer_follows_a_jump_of_any_zones_clocks() {
    for zones in 1..=3 {
        tell_of(48, |world| {
            expect_timer_on_time(world, |world| {
                world.run_for(SECOND)?;
                for host in (0..48).filter(|host| host % 3 < zones) {
                    world.machines[host].wall_offset = i64::from(JUMP) * SECOND as i64;
                }
                Ok(())
            })
        });
    }
}

/// Some of them are not on the panel.
#[test]
fn nodes_that_join_a_large_cluster_after_a_jump_of_all_clocks_go_by_its_time() {
    tell_of(48, |world| {
        world.run_for(SECOND)?;
        let new = Vec::from_iter((0..8).map(|_| world.add_machine()));
        set_all_clocks_ahead(world);
        new.iter().for_each(|host| world.start(*host));
        world.run_for(3 * SECOND)?;
        world.ask_for_statuses()?;
        for status in new.iter().map(|host| &world.operator.statuses[host]) {
            let lag = status.time.map(|time| status.wall_time.since(time).as_secs_f64().round());
            assert_eq!(lag, Some(JUMP.into()));
        }
        Ok(())
    });
}

/// An idle actor has yet to be visited by its new owner, or has no owner yet.
#[test]
fn no_timer_follows_all_clocks_that_jump_just_after_a_move_a_death_or_a_recovery() {
    for (crashes, ms) in [(false, 100), (true, 0), (true, 3000)] {
        tell_with(
            |plan| plan.config.sleep_after = Duration::from_secs(60),
            |world| {
                expect_timer_on_time(world, |world| {
                    if crashes { world.crash(1, 60 * SECOND) } else { world.place(SAVED, 2) }?;
                    world.run_for(ms * MILLISECOND)?;
                    set_all_clocks_ahead(world);
                    world.run_for(SECOND)
                })
            },
        );
    }
}

/// The nodes that stay off count as alive at first, and are the most.
#[test]
fn the_time_is_known_again_though_most_nodes_stay_off_after_a_stop_of_all() {
    tell_with(
        |plan| (plan.nodes, plan.config.replicas) = (9, 1),
        |world| {
            expect_timer_on_time(world, |world| {
                (0..9).try_for_each(|host| {
                    world.crash(host, if host < 3 { SECOND } else { 60 * SECOND })
                })?;
                world.run_for(2 * SECOND)
            })
        },
    );
}

/// The machines with right clocks come back one by one, and each finds only a few members in the directory.
#[test]
fn no_timer_fires_early_because_only_the_few_machines_with_wrong_clocks_are_up() {
    // The first machines are wrong, and the last ones crash.
    for (nodes, wrong, crashing) in [(7, 2, 7), (7, 3, 7), (5, 2, 2)] {
        tell_with(
            |plan| plan.nodes = nodes,
            |world| {
                (0..wrong).for_each(|host| world.machines[host].wall_offset = 3600 * SECOND as i64);
                world.run_for(2 * SECOND)?;
                expect_timer_on_time(world, |world| {
                    for host in nodes - crashing..nodes {
                        let off_for = if host < wrong { 1 } else { 2 + host as u64 };
                        world.crash(host, off_for * SECOND)?;
                    }
                    world.run_for(10 * SECOND)
                })
            },
        );
    }
}

/// All machines lose power, and the first two come back with wrong clocks, long before the others.
fn start_two_wrong_machines_alone(nodes: usize, meanwhile: fn(&mut World) -> Verdict) {
    tell_with(
        |plan| plan.nodes = nodes,
        |world| {
            expect_timer_on_time(world, |world| {
                for host in 0..nodes {
                    world.crash(host, if host < 2 { SECOND } else { 15 * SECOND })?;
                }
                (0..2).for_each(|host| world.machines[host].wall_offset = 3600 * SECOND as i64);
                meanwhile(world)
            })
        },
    );
}

#[test]
fn two_wrong_machines_set_no_time_while_they_declare_the_others_dead() {
    for nodes in [7, 12] {
        start_two_wrong_machines_alone(nodes, |world| world.run_for(16 * SECOND));
    }
}

/// Their second runs find few of the others in the directory.
#[test]
fn nor_do_they_after_a_restart() {
    start_two_wrong_machines_alone(7, |world| {
        world.run_for(9 * SECOND)?;
        (0..2).try_for_each(|host| world.crash(host, SECOND))?;
        world.run_for(7 * SECOND)
    });
}

#[test]
fn nor_do_they_as_the_first_of_a_new_cluster() {
    for seed in seeds() {
        let world = &mut World::new(plan(seed), Trace::Story);
        for host in [0; 5].map(|_| world.add_machine()) {
            world.machines[host].wall_offset = if host < 2 { 3600 * SECOND as i64 } else { 0 };
            world.start(host);
            world.run_for(if host == 1 { 3 * SECOND } else { 0 }).unwrap();
        }
        world.run_for(12 * SECOND).unwrap();
        let (time, right) = (world.status(0).unwrap().time.unwrap(), world.clocks(4, 0).wall);
        assert!(time.0.abs_diff(right.0) < SECOND, "seed {seed}: it is {time:?} at {right:?}");
    }
}

/// All `nodes` are down for a minute, and the first few start again. Each has a clock that is off by so many hours, and
/// starts so many seconds after the one before. The story goes on once the first knows the time.
fn tell_after_a_stop(nodes: usize, starts: &[(i64, u64)], then: impl Fn(&mut World) -> Verdict) {
    for seed in seeds() {
        let world = &mut World::new(Plan { nodes, ..plan(seed) }, Trace::Story);
        let story = |world: &mut World| {
            world.found()?;
            world.run_for(15 * SECOND)?;
            (0..nodes).try_for_each(|host| world.stop(host, Death::Killed))?;
            world.run_for(60 * SECOND)?;
            for (host, (hours, seconds)) in starts.iter().enumerate() {
                world.run_for((seconds + seed % 3) * SECOND)?;
                world.machines[host].wall_offset = hours * 3600 * SECOND as i64;
                world.start(host);
            }
            world.wait_until("turns don't run", |world| {
                Ok(world.status(0)?.time.is_none().then(String::new))
            })?;
            then(world)
        };
        story(world).unwrap_or_else(|violation| panic!("seed {seed}, {starts:?}: {violation:?}"));
    }
}

#[test]
fn one_clock_that_is_behind_sets_no_time_however_long_the_nodes_ran_or_have_waited() {
    for (nodes, alone_for) in [(3, 0), (5, 0), (3, 30), (5, 30)] {
        tell_after_a_stop(nodes, &[(0, 0), (-1, alone_for), (0, 0)], |world| {
            let status = world.status(0)?;
            let behind = status.wall_time.since(status.time.expect("it is known"));
            ensure!(behind < Duration::from_secs(1), Timers, "the time is {behind:?} behind");
            Ok(())
        });
    }
}

#[test]
fn a_time_that_a_tie_of_clocks_has_given_takes_no_step_when_a_node_comes_or_goes() {
    let expect_no_early_timer = |world: &mut World, change: fn(&mut World) -> Verdict| {
        let seat = world.sit_at(0, SAVED)?;
        world.ask(seat, Deed::Timer { ms: 30_000, repeats: false })?;
        change(world)?;
        world.run_for(29 * SECOND)?;
        ensure!(!world.has_run(is_timer), Timers, "it fired early");
        world.until("the timer", |world| world.has_run(is_timer))
    };
    tell_after_a_stop(3, &[(0, 0), (-1, 0)], |world| {
        expect_no_early_timer(world, |world| {
            world.start(2);
            Ok(())
        })
    });
    tell_after_a_stop(4, &[(0, 0), (0, 0), (1, 0), (1, 0)], |world| {
        expect_no_early_timer(world, |world| world.stop(1, Death::Killed))
    });
}

/// Nobody can be declared dead without the directory, so the fifth stays a silent member.
#[test]
fn nor_does_it_when_a_member_is_heard_that_was_silent_as_the_time_was_chosen() {
    for seed in seeds() {
        let world = &mut World::new(Plan { nodes: 4, ..plan(seed) }, Trace::Story);
        let story = |world: &mut World| {
            world.found()?;
            (0..4).try_for_each(|host| world.crash(host, SECOND))?;
            let fifth = world.add_machine();
            (2..5).for_each(|host| world.machines[host].wall_offset = 3600 * SECOND as i64);
            world.run_for(7 * SECOND)?;
            let player = world.add_plain_player_at(0);
            let seat = world.try_to_sit(player, SAVED)?;
            for host in 0..4 {
                world.cut(host, fifth, 10 * SECOND);
                world.cut(fifth, host, 10 * SECOND);
            }
            world.start(fifth);
            world.run_for(SECOND / 4)?;
            (0..5).for_each(|host| world.cut_directory(host, world.now() + 12 * SECOND));
            world.ask(seat, Deed::Timer { ms: 60_000, repeats: false })?;
            world.run_for(58 * SECOND)?;
            ensure!(!world.has_run(is_timer), Timers, "it fired early");
            world.until("the timer", |world| world.has_run(is_timer))
        };
        story(world).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
    }
}

#[test]
fn no_timer_follows_a_jump_of_the_clock_of_a_cluster_of_one_node() {
    tell_with(
        |plan| (plan.nodes, plan.config.replicas) = (1, 1),
        |world| {
            let seat = world.sit(SAVED)?;
            world.ask(seat, Deed::Timer { ms: 20_000, repeats: false })?;
            set_all_clocks_ahead(world);
            world.run_for(19 * SECOND)?;
            ensure!(!world.has_run(is_timer), Timers, "it fired early");
            world.until("the timer", |world| world.has_run(is_timer))
        },
    );
}

/// The receipts of calls age by the time without those steps.
#[test]
fn the_sum_of_the_clocks_steps_outlasts_a_stop_of_all_nodes_and_a_restore() {
    let expect_steps = |world: &mut World| {
        world.wait_until("the cluster doesn't come to rest", World::unrest)?;
        world.begin_backup(0);
        world.until("the backup's end", |world| !world.is_backing_up())?;
        let manifest = world.backups.finished.take().expect("the backup has succeeded").manifest;
        let steps = manifest.clock_steps;
        ensure!(steps.as_secs().abs_diff(90_000) <= 1, Timers, "its steps are {steps:?}");
        Ok(manifest)
    };
    tell_with(
        |_| {},
        |world| {
            run_a_turn(world)?;
            for seconds in [3600, 90_000] {
                set_all_clocks(world, seconds);
                set_the_clusters_clock(world)?;
            }
            (0..5).try_for_each(|host| world.crash(host, SECOND))?;
            world.run_for(5 * SECOND)?;
            let manifest = expect_steps(world)?;
            let restored = &mut world.restored_from(&manifest);
            [0; 3].map(|_| restored.add_machine()).into_iter().for_each(|it| restored.start(it));
            expect_steps(restored).map(drop)
        },
    );
}

#[test]
fn one_clock_of_three_that_is_behind_at_a_start_makes_no_timer_early() {
    for is_founded in [false, true] {
        for seed in seeds() {
            let world = &mut World::new(Plan { nodes: 3, ..plan(seed) }, Trace::Story);
            let hosts = [0; 3].map(|_| world.add_machine());
            let story = |world: &mut World| {
                if is_founded {
                    hosts.into_iter().for_each(|host| world.start(host));
                    world.run_for(2 * SECOND)?;
                    hosts.into_iter().try_for_each(|host| world.stop(host, Death::Killed))?;
                    world.run_for(60 * SECOND)?;
                }
                world.machines[2].wall_offset = -3600 * SECOND as i64;
                for host in hosts {
                    world.start(host);
                    world.run_for(seed % 3 * 2 * SECOND)?;
                }
                world.wait_until("the cluster doesn't come to rest", World::unrest)?;
                let seat = world.sit(SAVED)?;
                world.ask(seat, Deed::Timer { ms: 20_000, repeats: false })?;
                world.run_for(19 * SECOND)?;
                ensure!(!world.has_run(is_timer), Timers, "it fired early");
                world.until("the timer", |world| world.has_run(is_timer))
            };
            story(world).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        }
    }
}

#[test]
fn two_of_three_nodes_tell_the_time_though_the_third_stays_off_after_a_stop_of_all() {
    tell_with(
        |plan| plan.nodes = 3,
        |world| {
            expect_timer_on_time(world, |world| {
                (0..3).try_for_each(|host| world.stop(host, Death::Killed))?;
                world.run_for(SECOND)?;
                (0..2).for_each(|host| world.start(host));
                world.run_for(2 * SECOND)
            })
        },
    );
}

#[test]
fn one_clock_that_is_behind_holds_up_no_timer_of_three_nodes_that_once_were_more() {
    tell(|world| {
        for host in [3, 4] {
            world.drain(host);
            world.until("the drain's end", |world| world.machines[host].retired)?;
        }
        expect_timer_by_the_clocks(world, |world| {
            (0..2).for_each(|host| {
                world.machines[host].wall_offset = i64::from(JUMP) * SECOND as i64
            });
            world.run_for(15 * SECOND)?;
            let warnings = world.status(0)?.warnings.concat();
            assert!(warnings.contains("most machines' clocks have jumped"), "{warnings}");
            set_the_clusters_clock(world)
        })
    });
}

#[test]
fn no_timer_fires_early_though_every_node_is_replaced_after_a_jump_of_all_clocks() {
    tell(|world| {
        expect_timer_on_time(world, |world| {
            world.run_for(SECOND)?;
            set_all_clocks_ahead(world);
            (0..5).try_for_each(|host| {
                world.crash(host, SECOND)?;
                world.run_for(3 * SECOND)
            })
        })
    });
}

#[test]
fn no_timer_fires_early_because_the_only_node_that_has_run_since_a_jump_is_paused() {
    tell_with(
        |plan| plan.nodes = 3,
        |world| {
            expect_timer_on_time(world, |world| {
                world.run_for(SECOND)?;
                set_all_clocks_ahead(world);
                world.run_for(2 * SECOND)?;
                world.machines[0].paused_until = world.now() + 2 * SECOND;
                (1..3).try_for_each(|host| world.crash(host, 0))?;
                world.run_for(3 * SECOND)
            })
        },
    );
}

/// The first to start are a bare majority, so the time begins at the earliest of their clocks.
#[test]
fn clocks_that_are_behind_as_all_nodes_start_do_not_keep_the_clusters_behind() {
    tell(|world| {
        expect_timer_by_the_clocks(world, |world| {
            (0..5).try_for_each(|host| world.crash(host, (1 + host as u64) * SECOND))?;
            (2..5).for_each(|it| world.machines[it].wall_offset = i64::from(JUMP) * SECOND as i64);
            world.run_for(6 * SECOND)
        })
    });
}

#[test]
fn status_names_a_clock_that_is_overruled_and_a_cluster_that_is_ahead_or_behind() {
    tell(|world| {
        let hosts_that_say = |world: &mut World, words: &str| {
            world.run_for(2 * SECOND)?;
            world.ask_for_statuses()?;
            let says =
                |host: &usize| world.operator.statuses[host].warnings.concat().contains(words);
            Ok(Vec::from_iter((0..5).filter(says)))
        };
        assert_eq!(hosts_that_say(world, "clock")?, [0; 0]);
        world.machines[1].wall_offset = -3600 * SECOND as i64;
        assert_eq!(hosts_that_say(world, "machine's clock is 3600 s behind")?, [1]);
        set_all_clocks(world, -60);
        assert_eq!(hosts_that_say(world, "cluster's clock is 60 s ahead")?, [0, 1, 2, 3, 4]);
        set_all_clocks(world, 60);
        assert_eq!(hosts_that_say(world, "cluster's is 60 s behind")?, [0, 1, 2, 3, 4]);
        set_the_clusters_clock(world)?;
        assert_eq!(hosts_that_say(world, "clock")?, [0; 0]);
        Ok(())
    });
}

#[test]
fn a_drained_node_goes_on_comparing_clocks() {
    tell(|world| {
        world.order_drain(4, Command::Drain);
        world.run_for(15 * SECOND)?;
        (0..4).for_each(|host| world.machines[host].wall_offset = -60 * SECOND as i64);
        world.run_for(2 * SECOND)?;
        world.ask_for_statuses()?;
        let warnings = world.operator.statuses[&4].warnings.concat();
        assert!(warnings.contains("machine's clock is 60 s ahead"), "{warnings}");
        world.order(4, Command::Uncordon);
        Ok(())
    });
}

/// It ran slow meanwhile, and to make up for that would fire timers early.
#[test]
#[should_panic(expected = "the cluster's is 2 s behind")]
fn known_issue_the_time_catches_up_with_clocks_that_were_set_back_and_are_right_again() {
    tell(|world| {
        for (seconds, lasts) in [(0, 2), (-700, 32), (0, 10)] {
            set_all_clocks(world, seconds);
            world.run_for(lasts * SECOND)?;
        }
        let warnings = world.status(0)?.warnings.concat();
        assert!(!warnings.contains("clock"), "{warnings}");
        Ok(())
    });
}
