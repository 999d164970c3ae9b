//! The hard races of garbage collection, and what a failing object store may cost.
//!
//! A sleeper is only a pointer into an object. If the collector misses that pointer, the actor is
//! gone for good.

use std::collections::BTreeSet;
use std::time::Duration;

use decant_core::api::actors::{ActorName, Remedy};
use decant_core::api::config::Config;
use decant_core::api::operator::Command;
use decant_wire::Code;

use super::stage::{A_ROUND, KEEPER, SAVED, tell, tell_with};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::{Host, World, is_index};

/// The target answers before it has the pointer, and the source after it has let go. Only the pin
/// makes the source remember.
#[test]
fn a_pointer_that_moves_between_two_answers_is_not_missed() {
    tell(|world| {
        let (collector, others) = world.collector_and_others()?;
        let (source, target) = (others[0], others[1]);
        world.place(SAVED, source)?;
        world.put_to_bed(SAVED)?;
        world.run_for(A_ROUND)?;

        let round = world.directory.keys.get("garbage-round").cloned();
        world.until("a round", |world| {
            world.directory.keys.get("garbage-round") != round.as_ref()
        })?;
        world.delay_packets(collector, source, A_ROUND);
        world.run_for(SECOND / 2)?;
        world.place(SAVED, target)?;
        world.run_for(A_ROUND)
    });
}

/// The collector's watch is behind, so it doesn't know of the node that has the pointer. Only its
/// write to the directory shows it that.
#[test]
fn a_collector_that_has_not_heard_of_a_new_node_deletes_nothing() {
    tell(|world| {
        let (collector, others) = world.collector_and_others()?;
        world.place(SAVED, others[0])?;
        world.put_to_bed(SAVED)?;

        world.machines[collector].watch_lags_until = world.now() + 3 * A_ROUND;
        let newcomer = world.add_machine();
        world.start(newcomer);
        world.place(SAVED, newcomer)?;
        world.run_for(2 * A_ROUND)
    });
}

/// Only the dead node's log has the pointer, and it can't be read until the node's peers are back.
#[test]
fn nothing_is_deleted_while_a_dead_node_awaits_its_recovery() {
    tell(|world| {
        let (collector, others) = world.collector_and_others()?;
        world.place(SAVED, others[0])?;
        world.put_to_bed(SAVED)?;
        world.run_for(A_ROUND)?;
        let packs = world.packs();

        world.objects.fails_gets = true;
        world.power_off(others[0])?;
        world.run_for(2 * A_ROUND)?;
        assert!(world.node_on(collector).is_some());
        ensure!(world.packs() == packs, Garbage, "of {packs:?}, {:?} are left", world.packs());
        Ok(())
    });
}

/// The same, but the pointer leads into an object that another node wrote.
#[test]
fn what_a_dead_node_got_from_another_is_not_deleted() {
    tell(|world| {
        let (_, others) = world.collector_and_others()?;
        world.place(SAVED, others[1])?;
        world.put_to_bed(SAVED)?;
        world.place(SAVED, others[0])?;
        world.run_for(A_ROUND)?;

        world.objects.fails_gets = true;
        world.power_off(others[0])?;
        world.run_for(2 * A_ROUND)
    });
}

/// The recovery is stuck for as long as reads fail. Meanwhile another actor changes again and
/// again, and the collector's node is drained.
#[test]
fn the_store_levels_off_while_a_dead_node_awaits_its_recovery() {
    tell_with(
        |plan| plan.nodes = 6,
        |world| {
            let (collector, others) = world.collector_and_others()?;
            world.place(SAVED, others[0])?;
            world.put_to_bed(SAVED)?;
            world.place(KEEPER, others[1])?;
            let seat = world.sit_at(others[1], KEEPER)?;

            world.objects.fails_gets = true;
            world.power_off(others[0])?;
            world.run_for(A_ROUND)?;
            let spared = world.packs();
            for turn in 0..40 {
                if turn == 20 {
                    world.drain(collector);
                }
                world.ask(seat, Deed::Resize(20_000))?;
                world.run_for(SECOND / 10)?;
            }
            world.run_for(2 * A_ROUND)?;
            let new = world.packs().iter().filter(|pack| !spared.contains(pack)).count();
            ensure!(new <= 4, Garbage, "{new} packs are kept for one actor");
            Ok(())
        },
    );
}

/// Where all reads fail, no upload is seen by a neighbour, so none follows. Here only the dead node's
/// indexes can't be read, and the garbage keeps coming.
#[test]
fn the_store_levels_off_while_a_dead_node_awaits_its_index() {
    tell_with(
        |plan| plan.nodes = 6,
        |world| {
            let (collector, others) = world.collector_and_others()?;
            world.place(SAVED, others[0])?;
            world.put_to_bed(SAVED)?;
            world.place(KEEPER, others[1])?;
            let seat = world.sit_at(others[1], KEEPER)?;
            world.run_for(A_ROUND)?;

            let dead = world.node_on(others[0]).expect("it runs").to_string();
            let keys = world.objects.stored.keys().filter(|it| is_index(it) && it.contains(&dead));
            world.objects.unreadable = keys.cloned().collect();
            world.power_off(others[0])?;
            world.run_for(A_ROUND)?;
            let (spared, mut uploaded) = (world.packs(), BTreeSet::new());
            for turn in 0..40 {
                if turn == 20 {
                    world.drain(collector);
                }
                world.ask(seat, Deed::Resize(20_000))?;
                world.run_for(SECOND / 10)?;
                uploaded.extend(world.packs().into_iter().filter(|it| !spared.contains(it)));
            }
            world.run_for(2 * A_ROUND)?;
            assert!(uploaded.len() > 8, "only {uploaded:?} were uploaded");
            assert_eq!(world.owner(SAVED)?, others[0], "it has been recovered");
            let new = world.packs().iter().filter(|pack| !spared.contains(pack)).count();
            ensure!(new <= 4, Garbage, "{new} packs are kept for one actor");
            Ok(())
        },
    );
}

/// Each of these objects is all that a checkpoint takes up of a compaction, so no merge makes them fewer.
#[test]
fn objects_that_cannot_be_merged_are_left_alone() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.actors) = (3, 20);
        plan.config.tuning.snapshots.rows_per_look = 1;
        let objects = &mut plan.config.tuning.objects;
        (objects.small_per_node, objects.compacted_bytes) = (2, 64 << 10);
    };
    tell_with(adjust, |world| {
        for keeper in (0..20).step_by(2) {
            let seat = world.sit(keeper)?;
            world.ask(seat, Deed::Resize(100_000))?;
            world.run_for(SECOND)?;
        }
        world.run_for(3 * A_ROUND)?;
        let packs = world.packs();
        world.run_for(A_ROUND)?;
        ensure!(world.packs() == packs, Garbage, "{packs:?} have become {:?}", world.packs());
        Ok(())
    });
}

/// The round waits for an answer that never comes. The next must not wait for the whole interval.
#[test]
fn a_round_that_meets_a_death_is_soon_made_up_for() {
    tell_with(
        |plan| plan.config.garbage_interval = std::time::Duration::from_secs(15),
        |world| {
            let seat = world.sit(SAVED)?;
            world.run_for(SECOND)?;
            world.ask(seat, Deed::Resize(20_000))?;
            let (collector, others) = world.collector_and_others()?;
            let dead = world.node_on(others[0]).expect("it runs");
            world.power_off(others[0])?;

            let (died, round) = (world.now(), world.directory.keys.get("garbage-round").cloned());
            world.until("a round", |world| {
                world.directory.keys.get("garbage-round") != round.as_ref()
            })?;
            let waited = world.now() - died;
            ensure!(waited < 5 * SECOND, Garbage, "n{collector} waited {waited} µs for {dead}");
            Ok(())
        },
    );
}

/// An actor at `host` is uploaded again and again, beside a sleeper that must outlast it all.
fn require_collection(world: &mut World, host: Host, strike: impl Fn(&mut World)) -> Verdict {
    [SAVED, KEEPER].into_iter().try_for_each(|actor| world.place(actor, host))?;
    world.put_to_bed(KEEPER)?;
    let seat = world.sit_at(host, SAVED)?;
    world.run_for(A_ROUND)?;
    let before = world.packs();

    strike(world);
    for _ in 0..40 {
        world.ask(seat, Deed::Resize(20_000))?;
        world.run_for(SECOND / 2)?;
    }
    world.run_for(2 * A_ROUND)?;
    let new = world.packs().iter().filter(|pack| !before.contains(pack)).count();
    ensure!(new <= 4, Garbage, "{new} packs are kept for one actor");
    world.ask_for_statuses()?;
    let overdue = world.operator.statuses.values().find(|it| it.garbage_overdue_ms > 0);
    ensure!(overdue.is_none(), Garbage, "a false alarm: {overdue:?}");
    world.cut_for_good(&[]);
    Ok(())
}

#[test]
fn garbage_is_collected_though_the_collector_is_cut_from_a_node() {
    for ways in [0..1, 1..2, 0..2] {
        tell_with(
            |_| {},
            |world| {
                let (collector, others) = world.collector_and_others()?;
                let both = [(collector, others[0]), (others[0], collector)];
                require_collection(world, others[0], |it| it.cut_for_good(&both[ways.clone()]))
            },
        );
    }
}

/// The oldest node is drained and switched off three times a second, so none lives as long as a collector rests.
#[test]
fn garbage_is_collected_however_often_nodes_come_and_go() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.config.rebalance) = (9, true);
        plan.config.garbage_interval = Config::default().garbage_interval;
    };
    tell_with(adjust, |world| {
        world.put_to_bed(KEEPER)?;
        world.run_for(A_ROUND)?;
        let before = BTreeSet::from_iter(world.objects.stored.keys().cloned());
        for _ in 0..90 {
            if world.staying().len() >= 9 {
                world.drain(world.staying()[0]);
            }
            let newcomer = world.add_machine();
            world.start(newcomer);
            world.run_for(SECOND / 3)?;
        }
        let kept = |key: &&String| is_index(key) && world.objects.stored.contains_key(*key);
        let (left, drains) = (before.iter().filter(kept).count(), world.totals.drains);
        ensure!(drains > 60, Progress, "the story has had only {drains} drains");
        ensure!(left == 0, Garbage, "{left} indexes of long gone nodes are left");
        Ok(())
    });
}

/// They keep the directory, so each is declared dead and joins anew, again and again.
#[test]
fn garbage_is_collected_though_three_nodes_are_cut_from_all_others() {
    tell_with(
        |plan| plan.nodes = 9,
        |world| {
            world.place(SAVED, 0)?;
            world.place(KEEPER, 0)?;
            let seat = world.sit_at(0, SAVED)?;
            let outcasts = [(); 3].map(|()| world.add_machine());
            let ways =
                outcasts.iter().flat_map(|&it| (0..9).flat_map(move |to| [(it, to), (to, it)]));
            world.cut_for_good(&Vec::from_iter(ways));
            outcasts.into_iter().for_each(|host| world.start(host));
            for _ in 0..120 {
                world.ask(seat, Deed::Resize(20_000))?;
                world.run_for(SECOND / 2)?;
                let packs = world.packs().len();
                ensure!(packs < 60, Garbage, "{packs} packs are kept for one actor");
            }
            world.cut_for_good(&[]);
            Ok(())
        },
    );
}

#[test]
fn garbage_is_collected_though_the_collector_lacks_the_directory() {
    tell(|world| {
        let (collector, others) = world.collector_and_others()?;
        require_collection(world, others[0], |world| world.cut_directory(collector, u64::MAX))
    });
}

/// The directory says where its recovery would begin, so its neighbours must write that for it. The
/// story's end recovers it from there.
#[test]
fn garbage_of_a_node_without_the_directory_is_collected() {
    tell(|world| {
        let (_, others) = world.collector_and_others()?;
        require_collection(world, others[0], |world| world.cut_directory(others[0], u64::MAX))?;
        world.power_off(others[0])
    });
}

/// The fifth node watches only the three before it.
#[test]
fn garbage_is_collected_though_the_first_four_nodes_lack_the_directory() {
    tell_with(
        |plan| plan.nodes = 8,
        |world| {
            let (first, _) = world.collector_and_others()?;
            let ring = world.ring_after(first);
            require_collection(world, ring[4], |world| {
                [first].iter().chain(&ring[..3]).for_each(|it| world.cut_directory(*it, u64::MAX));
            })
        },
    );
}

#[test]
fn garbage_is_collected_though_the_collector_lacks_the_store_and_keeps_its_actors() {
    tell_with(
        |plan| plan.config.self_emptying = false,
        |world| {
            let (collector, others) = world.collector_and_others()?;
            require_collection(world, others[0], |world| {
                world.machines[collector].no_store_until = u64::MAX;
            })
        },
    );
}

/// The source has sent a pointer and then uploaded the actor's turns anew. While that pointer is on
/// the wire, neither catalog has it.
#[test]
fn a_pointer_that_is_on_its_way_to_the_target_is_not_missed() {
    tell_with(
        |plan| plan.nodes = 3,
        |world| {
            let (_, others) = world.collector_and_others()?;
            let (source, target) = (others[0], others[1]);
            world.place(SAVED, source)?;
            let seat = world.sit_at(source, SAVED)?;
            for deed in [Deed::Resize(20_000), Deed::Nothing, Deed::Nothing] {
                world.ask(seat, deed)?;
                world.run_for(SECOND)?;
            }

            world.order_move(SAVED, target)?;
            world.until_step("accepted")?;
            world.delay_packets(source, target, 19 * SECOND / 10);
            world.run_for(SECOND / 100)?;
            world.ask(seat, Deed::Nothing)?;
            world.run_for(2 * SECOND)?;
            world.power_off(target)
        },
    );
}

/// Between the cut and the writing the actor is uploaded anew, and rounds of the collector pass.
#[test]
fn a_backup_is_whole_though_its_objects_are_replaced_while_it_is_written() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.put_to_bed(SAVED)?;
        let seat = world.sit(SAVED)?;
        world.run_for(SECOND)?;

        world.objects.gets_take = 3 * SECOND / 2 + A_ROUND;
        world.begin_backup(0);
        world.run_for(SECOND / 2)?;
        while world.is_backing_up() {
            world.ask(seat, Deed::Resize(20_000))?;
            world.run_for(SECOND / 10)?;
        }
        ensure!(world.backups.finished.is_some(), Progress, "the backup failed");
        Ok(())
    });
}

/// Slow reads hold up uploads too, since those must be seen. Here only the packs of the cut can't be read.
#[test]
fn a_backup_is_whole_though_its_objects_are_replaced_while_their_reads_fail() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.put_to_bed(SAVED)?;
        let seat = world.sit(SAVED)?;
        world.run_for(A_ROUND)?;

        world.objects.unreadable = world.packs().into_iter().collect();
        world.begin_backup(0);
        world.run_for(SECOND / 2)?;
        for _ in 0..30 {
            world.ask(seat, Deed::Resize(20_000))?;
            world.run_for(SECOND / 10)?;
        }
        assert!(world.is_backing_up(), "it hasn't waited for the packs");
        world.objects.unreadable.clear();
        world.until("the backup's end", |world| !world.is_backing_up())?;
        ensure!(world.backups.finished.is_some(), Progress, "the backup failed");
        Ok(())
    });
}

/// An upload that its node has given up lands after all that the node ever wrote was collected.
#[test]
fn what_a_dead_node_uploads_late_is_collected() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let (seat, dead) = (world.sit(SAVED)?, world.node_on(1).expect("it runs").to_string());
        world.objects.flaky_until = u64::MAX;
        while world.objects.limbo.iter().all(|request| !format!("{request:?}").starts_with("Put")) {
            world.ask(seat, Deed::Nothing)?;
            world.run_for(SECOND / 10)?;
        }
        world.power_off(1)?;
        world.objects.heal();
        world.run_for(3 * A_ROUND)?;

        world.objects.empty_limbo();
        world.ask(seat, Deed::Resize(500))?;
        world.until("the deletion", |world| {
            !world.objects.stored.keys().any(|it| it.contains(&dead))
        })
    });
}

/// Fetching the sleeper takes longer than a sweep, which used to put it straight back to sleep.
#[test]
fn a_sparse_object_is_compacted_though_the_store_is_slow() {
    tell_with(
        |plan| plan.config.checkpoint_interval = std::time::Duration::from_secs(2),
        |world| {
            [SAVED, KEEPER].into_iter().try_for_each(|actor| world.place(actor, 1))?;
            let (small, large) = (world.sit(SAVED)?, world.sit(KEEPER)?);
            world.ask(large, Deed::Resize(20_000))?;
            [small, large].into_iter().try_for_each(|seat| world.stand_up(seat))?;
            world.run_for(2 * A_ROUND)?;
            let shared = world.packs();

            world.objects.gets_take = SECOND;
            world.put_to_bed(KEEPER)?;
            world.until("the deletion", |world| !world.packs().iter().any(|it| shared.contains(it)))
        },
    );
}

#[test]
fn a_damaged_object_stops_only_its_own_actors_until_it_is_restored() {
    tell(|world| {
        [SAVED, KEEPER].into_iter().try_for_each(|actor| world.place(actor, 1))?;
        world.put_to_bed(SAVED)?;
        let packs = world.packs();
        world.put_to_bed(KEEPER)?;
        packs.iter().for_each(|key| world.objects.damage(key, &mut world.rng));

        let player = world.add_player(false);
        let refused = world.try_to_sit(player, SAVED)?;
        world.until("the refusal", |world| world.closing_code(refused) == Some(Code::Halted))?;
        assert!(world.status(1)?.problems.iter().any(|problem| problem.contains("the store")));
        world.sit(KEEPER)?;
        world.power_off(1)?;
        world.sit_at(2, KEEPER)?;

        world.objects.heal();
        world.run_for(SECOND)?;
        world.sit_at(2, SAVED).map(drop)
    });
}

/// Ends a match that sleeps in one object with an actor whose bytes are damaged. The object is repaired
/// after `erase_within`, and then goes. Returns whether the match was in it until then.
fn end_the_neighbour_of_a_damaged_actor(
    world: &mut World,
    has_a_copy: bool,
) -> Result<bool, Violation> {
    const MATCH: u32 = 2;
    let find = |bytes: &[u8], actor| {
        let address = address(actor).to_string();
        bytes.windows(address.len()).position(|it| it == address.as_bytes())
    };
    [SAVED, MATCH].into_iter().try_for_each(|actor| world.place(actor, 1))?;
    let seats = [world.sit(SAVED)?, world.sit(MATCH)?];
    seats.into_iter().try_for_each(|seat| world.stand_up(seat))?;
    world.run_for(4 * A_ROUND)?;
    let mut objects = world.objects.stored.iter();
    let shared = objects.find(|(_, it)| find(it, SAVED).and(find(it, MATCH)).is_some());
    let (key, sound) = shared.map(|(key, it)| (key.clone(), it.clone())).expect("they share one");
    let mut damaged = sound.to_vec();
    damaged[find(&sound, SAVED).expect("it was found")] ^= 1;
    world.objects.damage(&key, &mut world.rng);
    world.objects.stored.insert(key.clone(), damaged.into());

    let seat = world.sit(KEEPER)?;
    world.ask(seat, Deed::Tell(MATCH, Deed::End.into()))?;
    let erase_within = world.plan.config.erase_within.as_micros() as u64;
    world.run_for(erase_within)?;
    let has_stayed = find(&world.objects.stored[&key], MATCH).is_some();
    if !has_a_copy {
        // The one wrong bit is mended in what is left, which must be all of the damaged actor.
        let mut mended = world.objects.stored[&key].to_vec();
        mended[find(&sound, SAVED).expect("it was found")] ^= 1;
        world.objects.damaged.insert(key.clone(), mended.into());
    }
    world.objects.heal();
    world.run_for(erase_within)?;
    ensure!(!world.objects.stored.contains_key(&key), Progress, "the repaired object stays");
    Ok(has_stayed)
}

fn erase_soon(plan: &mut Plan) {
    plan.config.checkpoint_interval = Duration::from_secs(1);
    plan.config.erase_within = Duration::from_secs(30);
}

/// The damage may have been only in what was read, so it must not have been written over the object.
#[test]
fn deleted_data_leaves_a_damaged_object_once_that_is_repaired() {
    tell_with(erase_soon, |world| end_the_neighbour_of_a_damaged_actor(world, true).map(drop));
}

#[test]
#[should_panic(expected = "the deleted data is still there")]
fn known_issue_deleted_data_leaves_an_object_that_has_another_actors_damaged_bytes() {
    tell_with(erase_soon, |world| {
        let has_stayed = end_the_neighbour_of_a_damaged_actor(world, false)?;
        ensure!(!has_stayed, Progress, "the deleted data is still there");
        Ok(())
    });
}

/// The release is undone before a sweep has erased the old life, and only the release reads the new one.
#[test]
fn an_ended_life_is_erased_though_the_next_one_waits_for_a_build() {
    const LARGE: u32 = 50_000;
    let adjust = |plan: &mut Plan| {
        erase_soon(plan);
        plan.config.sleep_after = Config::default().sleep_after;
    };
    tell_with(adjust, |world| {
        let has_old_life =
            |world: &World| world.objects.stored.values().any(|it| it.len() > LARGE as usize);
        world.operator.upgraded = true;
        world.stop_cleanly(1);
        world.run_for(A_ROUND)?;
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.ask(seat, Deed::Resize(LARGE))?;
        world.until("the upload", has_old_life)?;
        world.order(1, Command::Treat(ActorName::Address(address(SAVED)), Remedy::Delete));
        world.until("the deletion", |world| world.closing_code(seat).is_some())?;
        world.history().note_deletion(&address(SAVED));
        world.sit_at(0, SAVED)?;
        world.go_back(SECOND)?;

        world.run_for(world.plan.config.erase_within.as_micros() as u64)?;
        let problems = world.all_problems()?;
        ensure!(problems.contains("it waits for"), Contract, "the next life runs: {problems}");
        ensure!(!has_old_life(world), Garbage, "the ended life is still in the store");
        world.come_forward_again()
    });
}

/// Either copy of each index is lost or damaged, and stays so.
#[test]
fn a_damaged_index_holds_up_no_actor() {
    tell(|world| {
        [SAVED, KEEPER].into_iter().try_for_each(|actor| world.place(actor, 1))?;
        [SAVED, KEEPER].into_iter().try_for_each(|actor| world.put_to_bed(actor))?;
        world.run_for(A_ROUND)?;
        world.power_off(1)?;
        let indexes = world.objects.stored.keys().filter(|key| key.ends_with("-0"));
        for index in indexes.cloned().collect::<Vec<_>>() {
            let key = if world.rng.bool() { index } else { format!("{index}-copy") };
            world.objects.damage(&key, &mut world.rng);
        }

        [SAVED, KEEPER].into_iter().try_for_each(|actor| world.sit_at(2, actor).map(drop))
    });
}

/// The client is away for 20 sweeps, and its actor has nothing else to do.
#[test]
fn an_absent_client_causes_few_uploads() {
    tell_with(
        |plan| plan.config.sleep_after = Config::default().sleep_after,
        |world| {
            world.place(SAVED, 1)?;
            world.sit_at(2, SAVED)?;
            world.power_off(2)?;
            world.run_for(15 * SECOND)?;

            let mut uploads = BTreeSet::new();
            for _ in 0..100 {
                world.run_for(SECOND)?;
                uploads.extend(world.packs());
            }
            ensure!(uploads.len() <= 6, Garbage, "it was uploaded as {uploads:?}");
            Ok(())
        },
    );
}

/// Any actor that becomes idle crowds out the one before it, unless that was needed again.
#[test]
fn a_burst_of_idle_actors_sleeps_early_but_one_in_use_stays() {
    tell_with(
        |plan| {
            plan.config.sleep_after = Config::default().sleep_after;
            plan.config.checkpoint_interval = std::time::Duration::from_secs(60);
            (plan.config.max_idle_bytes, plan.actors) = (0, 8);
        },
        |world| {
            let visit = |world: &mut World, actor| {
                let seat = world.sit(actor)?;
                world.stand_up(seat)?;
                world.run_for(SECOND / 2)?;
                world.status(1).map(|status| status.asleep)
            };
            [0, 1, 3, 4, 6].into_iter().try_for_each(|actor| world.place(actor, 1))?;
            let asleep = [0, 1, 3, 0, 4, 6].map(|actor| visit(world, actor));
            let asleep = asleep.into_iter().collect::<Result<Vec<_>, _>>()?;
            ensure!(asleep == [0, 1, 2, 1, 2, 3], Progress, "so many slept: {asleep:?}");
            Ok(())
        },
    );
}

/// Uploads take 2 s, and all that time new actors are made, used once and left.
#[test]
fn new_actors_come_no_faster_than_a_slow_store_takes_the_idle_ones() {
    tell_with(
        |plan| {
            plan.config.sleep_after = Config::default().sleep_after;
            (plan.config.budget_bytes, plan.actors) = (240_000, 90);
        },
        |world| {
            let actors = (0..90).filter(|actor| actor % 3 != 2);
            actors.clone().try_for_each(|actor| world.place(actor, 1))?;
            world.objects.puts_take = 2 * SECOND;
            for actor in actors {
                let seat = world.sit(actor)?;
                world.ask(seat, Deed::Resize(20_000))?;
                world.stand_up(seat)?;
                let status = world.status(1)?;
                let awake = status.actors - status.asleep;
                ensure!(awake < 15, Progress, "{awake} actors are in memory");
            }
            Ok(())
        },
    );
}

#[test]
fn a_sleeper_wakes_while_the_directory_is_away() {
    tell(|world| {
        world.put_to_bed(SAVED)?;
        world.running().into_iter().for_each(|host| world.cut_directory(host, u64::MAX));
        world.run_for(A_ROUND)?;

        world.sit(SAVED).map(drop)
    });
}

#[test]
fn a_log_that_fills_between_two_checkpoints_holds_up_no_turn() {
    tell_with(
        |plan| {
            plan.config.checkpoint_interval = std::time::Duration::from_secs(60);
            plan.config.log_limit_bytes = 64 << 10;
        },
        |world| {
            let seat = world.sit(SAVED)?;
            (0..10).try_for_each(|_| world.ask(seat, Deed::Resize(20_000)))
        },
    );
}
