//! Replicas that are slow, fail or lag, and have lost nothing. In each, n1 is the node that dies.

use std::collections::BTreeSet;
use std::time::Duration;

use decant_core::api::actors::{ActorName, ParkedAction};
use decant_core::api::operator::{Command, Health, Phase};
use decant_core::ids::NodeId;
use decant_wire::Code;

use super::stage::{A_ROUND, SAVED, Seat, tell, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::{Death, Disk, Host, Slowness, World, is_index};

/// n1, with a player's actor on it, and the other two machines that keep its log.
struct Writer {
    id: NodeId,
    replicas: [Host; 2],
    seat: Seat,
}

impl World {
    fn writer(&mut self) -> Result<Writer, Violation> {
        self.place(SAVED, 1)?;
        self.run_for(A_ROUND)?;
        let id = self.node_on(1).expect("it runs");
        let has_replica = |host: &Host| {
            let segments = self.machines[*host].disk.inventory().segments;
            *host != 1 && segments.iter().any(|(segment, _)| segment.writer == id)
        };
        let replicas = Vec::from_iter((0..self.machines.len()).filter(has_replica));
        let gateway = (0..).find(|host| *host != 1 && !replicas.contains(host)).expect("five run");
        let seat = self.sit_at(gateway, SAVED)?;
        Ok(Writer { id, replicas: replicas.try_into().expect("a log has three replicas"), seat })
    }

    /// Empties these machines' disks, and starts them again. Returns the nodes that ran on them.
    pub(super) fn lose_disks(&mut self, hosts: &[Host]) -> Result<Vec<NodeId>, Violation> {
        let dead = hosts.iter().filter_map(|host| self.node_on(*host)).collect();
        self.operator.disk_lost = true;
        for &host in hosts {
            self.power_off(host)?;
            self.machines[host].disk = Disk::empty(&mut self.rng);
            self.machines[host].no_store_until = 0;
            self.start(host);
        }
        Ok(dead)
    }

    fn objects_of(&self, node: NodeId) -> BTreeSet<String> {
        self.objects.stored.keys().filter(|key| key.contains(&node.to_string())).cloned().collect()
    }

    pub(super) fn all_problems(&mut self) -> Result<String, Violation> {
        self.ask_for_statuses()?;
        let problems = self.operator.statuses.values().flat_map(|it| it.problems.clone());
        Ok(Vec::from_iter(problems).join("; "))
    }

    pub(super) fn order_salvage(&mut self, dead: NodeId) {
        for host in self.running() {
            self.order(host, Command::Salvage { dead, start_empty: true });
        }
    }

    /// An operator orders a salvage all the while, which must be neither advised nor carried out.
    fn resist_salvage(&mut self, dead: NodeId, span: Micros) -> Verdict {
        let until = self.now() + span;
        while self.now() < until {
            let problems = self.all_problems()?;
            ensure!(!problems.contains("decant salvage"), Progress, "{problems}");
            self.order_salvage(dead);
            self.run_for(SECOND / 5)?;
        }
        Ok(())
    }

    fn expect_problem(&mut self, words: &str) -> Verdict {
        let problems = self.all_problems()?;
        ensure!(problems.contains(words), Progress, "nobody says {words:?}, but {problems:?}");
        Ok(())
    }
}

#[test]
fn a_recovery_ends_though_each_read_of_the_log_takes_seconds() {
    tell(|world| {
        let Writer { id, seat, .. } = world.writer()?;
        world.machines.iter_mut().for_each(|it| it.reads.slow_down(u64::MAX, 8 * SECOND));
        world.power_off(1)?;
        world.resist_salvage(id, 30 * SECOND)?;
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn a_recovery_waits_for_disks_whose_reads_fail() {
    tell(|world| {
        let Writer { id, seat, replicas } = world.writer()?;
        world.machines.iter_mut().for_each(|it| it.reads.fail_until = u64::MAX);
        world.power_off(1)?;
        world.resist_salvage(id, 20 * SECOND)?;
        world.expect_problem("reads of its log fail or hang")?;

        replicas.into_iter().for_each(|host| world.machines[host].reads.fail_until = 0);
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn a_recovery_waits_for_disks_that_refused_a_read_at_their_start() {
    tell(|world| {
        let Writer { id, seat, replicas } = world.writer()?;
        for host in [1, replicas[0], replicas[1]] {
            world.power_off(host)?;
            let disk = &mut world.machines[host].disk;
            (disk.is_unread, disk.failing) = (host != 1, host != 1);
            world.start(host);
        }
        world.resist_salvage(id, 10 * SECOND)?;
        world.expect_problem("refused to read a file at its start")?;

        for host in replicas {
            world.power_off(host)?;
            world.start(host);
        }
        world.ask(seat, Deed::Nothing)
    });
}

/// The store lacks the last turn, so a salvage that ends early loses it.
#[test]
fn a_salvage_waits_for_the_last_replica_however_slow_it_is() {
    tell(|world| {
        let Writer { id, seat, replicas: [lost, last] } = world.writer()?;
        world.machines[1].no_store_until = u64::MAX;
        world.ask(seat, Deed::Nothing)?;
        world.stand_up(seat)?;
        world.run_for(SECOND)?;
        world.operator.disk_lost = true;
        for host in [1, lost] {
            world.power_off(host)?;
            world.machines[host].disk = Disk::empty(&mut world.rng);
        }
        world.machines[last].reads.fail_until = world.now() + 25 * SECOND;
        world.run_for(10 * SECOND)?;
        world.expect_problem("decant salvage n1")?;

        world.order_salvage(id);
        world.run_for(13 * SECOND)?;
        world.expect_problem("reads of its log fail or hang")?;
        world.run_for(10 * SECOND)?;
        world.machines[1].no_store_until = 0;
        [1, lost].into_iter().for_each(|host| world.start(host));
        Ok(())
    });
}

/// The store still has the last checkpoint from before the drain, and none since.
#[test]
fn a_salvage_prefers_a_reopened_log_to_a_checkpoint_from_before_it_was_closed() {
    let seldom = |Plan { config, .. }: &mut Plan| {
        let span = Duration::from_secs(20);
        (config.checkpoint_interval, config.garbage_interval) = (span, span);
        config.sleep_after = span;
    };
    tell_with(seldom, |world| {
        let Writer { id, seat, .. } = world.writer()?;
        world.ask(seat, Deed::Nothing)?;
        let before = world.objects_of(id);
        // The last checkpoint may have only just been cut, and `until` waits for no more than one interval.
        world.run_for(SECOND)?;
        world.until("a checkpoint", |world| !world.objects_of(id).is_subset(&before))?;
        world.order_drain(1, Command::Drain);
        world.run_for(SECOND)?;
        world.until_safe(1, 60 * SECOND)?;
        world.ask(seat, Deed::Nothing)?;
        world.stand_up(seat)?;

        world.operator.safe.remove(&1);
        world.order(1, Command::Uncordon);
        world.run_for(SECOND)?;
        let Writer { seat, replicas: [lost, _], .. } = world.writer()?;
        world.ask(seat, Deed::Nothing)?;
        world.stand_up(seat)?;
        world.run_for(SECOND / 10)?;
        let dead = world.lose_disks(&[1, lost])?;
        world.salvage_all(&[id])?;
        let loss = world.operator.loss.take();
        ensure!(loss.as_ref().is_some_and(|it| !it.from_store), NothingLost, "it says {loss:?}");
        world.salvage_all(&dead)?;
        let seat = world.sit(SAVED)?;
        world.ask(seat, Deed::Nothing)
    });
}

/// Its coordinator may die at any moment, and the next one would know only of the shards that are left.
#[test]
fn a_salvage_hands_no_shard_out_before_the_command_has_heard_of_its_loss() {
    tell(|world| {
        let Writer { id, seat, replicas: [one, other] } = world.writer()?;
        world.stand_up(seat)?;
        world.run_for(SECOND)?;
        let dead = world.lose_disks(&[1, one, other])?;
        world.run_for(10 * SECOND)?;

        let opened = world.count_steps("opened");
        while world.operator.loss.is_none() {
            ensure!(world.count_steps("opened") == opened, NothingLost, "nobody has heard of it");
            world.order_salvage(id);
            world.run_for(SECOND / 5)?;
        }
        world.salvage_all(&dead)
    });
}

/// Loses the pack of a sleeper, and then all disks of its node's log. Another actor there has run since, or before.
fn salvage_beside_a_lost_pack(is_the_last_checkpoints: bool) {
    const OTHER: u32 = 3;
    tell_with(
        |_| {},
        |world| {
            let Writer { id, seat, replicas: [one, other] } = world.writer()?;
            world.stand_up(seat)?;
            world.place(OTHER, 1)?;
            world.put_to_bed(OTHER)?;
            world.run_for(A_ROUND)?;
            let before = world.objects_of(id);
            world.put_to_bed(SAVED)?;
            world.run_for(A_ROUND)?;
            let mut lost = &world.objects_of(id) - &before;
            lost.retain(|key| !is_index(key));
            if !is_the_last_checkpoints {
                world.put_to_bed(OTHER)?;
                world.run_for(A_ROUND)?;
            }
            let lost =
                Vec::from_iter(lost.iter().flat_map(|key| world.objects.stored.remove_entry(key)));
            ensure!(!lost.is_empty(), Contract, "the sleeper has no pack");
            world.objects.was_damaged = true;
            let dead = world.lose_disks(&[1, one, other])?;

            world.salvage_all(&[id])?;
            let loss = world.operator.loss.take();
            let is_right = loss.as_ref().is_some_and(|it| it.empty.is_empty() && it.actors == 2);
            ensure!(is_right, NothingLost, "it says {loss:?}");
            world.objects.stored.extend(lost);
            world.salvage_all(&dead)
        },
    );
}

#[test]
fn a_salvage_takes_a_checkpoint_though_an_older_object_that_it_names_is_lost() {
    salvage_beside_a_lost_pack(false);
}

#[test]
fn a_salvage_takes_a_checkpoint_that_lacks_a_pack_of_its_own_rather_than_nothing() {
    salvage_beside_a_lost_pack(true);
}

impl World {
    /// All disks are lost once n2 has claimed a shard of n1's. Salvages n1, and returns all the dead.
    fn salvage_a_source(&mut self) -> Result<Vec<NodeId>, Violation> {
        self.order(2, Command::Park(Phase::Claimed));
        self.order_move(SAVED, 2)?;
        self.run_for(SECOND / 10)?;
        let dead = self.lose_disks(&[0, 1, 2, 3, 4])?;
        self.salvage_all(&dead[1..2]).map(|()| dead)
    }

    fn salvage_all(&mut self, dead: &[NodeId]) -> Verdict {
        for _ in 0..20 {
            self.run_for(SECOND)?;
            dead.iter().for_each(|dead| self.order_salvage(*dead));
        }
        Ok(())
    }
}

#[test]
fn a_salvage_names_the_shard_that_a_dead_target_will_hand_back() {
    tell(|world| {
        let seat = world.writer()?.seat;
        world.stand_up(seat)?;
        world.run_for(SECOND)?;
        let dead = world.salvage_a_source()?;
        let loss = world.operator.loss.take();
        ensure!(loss.as_ref().is_some_and(|it| it.actors == 1), NothingLost, "it says {loss:?}");
        world.salvage_all(&dead)
    });
}

#[test]
fn a_salvage_can_start_a_shard_empty_that_was_handed_back_after_it_had_begun() {
    tell(|world| {
        world.place(SAVED, 0)?;
        world.machines[1].no_store_until = u64::MAX;
        world.place(SAVED, 1)?;
        let dead = world.salvage_a_source()?;
        world.salvage_all(&dead)?;
        world.sit(SAVED).map(drop)
    });
}

/// One replica lags, and the other finds that its disk has rotted. The dead node is back at once
/// with a sound disk, but its answers come a little later than theirs.
#[test]
fn a_recovery_reads_the_restarted_writers_disk_if_another_is_rotten() {
    tell(|world| {
        let Writer { seat, replicas: [lagging, rotten], .. } = world.writer()?;
        world.cut(1, lagging, SECOND / 2);
        world.ask(seat, Deed::Nothing)?;
        world.power_off(1)?;
        world.machines[rotten].disk.is_rotten = true;
        world.objects.gets_take = 30 * MILLISECOND;
        let link = 3 * MILLISECOND;
        world.machines[1].slowness = Slowness { until: u64::MAX, link, ..Slowness::default() };
        world.start(1);
        world.ask(seat, Deed::Nothing)
    });
}

/// Why the sender's node has no later checkpoint.
#[derive(Clone, Copy, PartialEq)]
enum Lack {
    Store,
    StoreAndDirectory,
    /// Its checkpoints are set to be a minute apart.
    Occasion,
    /// It had some, and the store has lost them.
    Objects,
    /// The same, and the store is back at a copy from before them, with all that was collected since.
    RecentStore,
}

const RECEIVER: u32 = 3;

impl World {
    pub(super) fn letters_run(&self) -> usize {
        self.history().count_turns(|turn| matches!(turn.input, Input::Letter { .. }))
    }
}

fn forget_soon(plan: &mut Plan) {
    plan.config.session_timeout = Duration::from_secs(30);
    plan.config.self_emptying = false;
    plan.config.sleep_after = Duration::from_secs(1);
}

/// The store has the turn that wrote the letter, and not the goodbye. No acknowledgement is logged,
/// so the sender comes back with the letter unsent.
fn salvage_a_sender(lives_for: Micros, dead_for: Micros, lack: Lack) {
    tell_with(
        |plan| {
            forget_soon(plan);
            if lack == Lack::Occasion {
                plan.config.checkpoint_interval = Duration::from_secs(60);
            } else if lack == Lack::Objects {
                plan.config.garbage_interval = Duration::from_secs(600);
            }
        },
        |world| {
            let Writer { id, seat, replicas: [one, other] } = world.writer()?;
            let safe = (0..).find(|host| ![1, one, other].contains(host)).expect("five run");
            world.place(RECEIVER, safe)?;
            world.sit_at(safe, RECEIVER)?;
            world.ask(seat, Deed::Resize(50_000))?;
            world.run_for(SECOND / 2)?;
            world.ask(seat, Deed::Tell(RECEIVER, Deed::Nothing.into()))?;
            if lack == Lack::Occasion {
                let before = world.objects_of(id);
                while world.objects_of(id).is_subset(&before) {
                    world.ask(seat, Deed::Tell(RECEIVER, Deed::Nothing.into()))?;
                    world.run_for(2 * SECOND)?;
                }
            }
            world.stand_up(seat)?;
            world.run_for(SECOND / 2)?;
            let (older, copy) = (world.objects_of(id), world.objects.stored.clone());
            if matches!(lack, Lack::Store | Lack::StoreAndDirectory) {
                world.machines[1].no_store_until = u64::MAX;
            }
            if lack == Lack::StoreAndDirectory {
                world.cut_directory(1, world.now() + lives_for);
                // A cut alone lets some writes through.
                world.directory.delays_writes_of = Some(1);
            }
            world.run_for(lives_for)?;
            world.directory.delays_writes_of = None;
            if lack == Lack::RecentStore {
                world.objects.stored.extend(copy);
            }
            if matches!(lack, Lack::Objects | Lack::RecentStore) {
                let newer = &world.objects_of(id) - &older;
                world.objects.stored.retain(|key, _| !newer.contains(key));
            }
            let dead = world.lose_disks(&[1, one, other])?;
            world.run_for(dead_for)?;

            dead.into_iter().for_each(|dead| world.order_salvage(dead));
            world.run_for(5 * SECOND)?;
            discard_what_may_have_run(world, RECEIVER, u32::from(lack == Lack::RecentStore))
        },
    );
}

/// Demands that so many letters are parked at the receiver, that a move doesn't run them, and that an
/// order to return all doesn't tell their sender that they never ran.
fn discard_what_may_have_run(world: &mut World, receiver: u32, letters: u32) -> Verdict {
    if letters > 0 {
        world.treat_parked(ActorName::Address(address(receiver)), ParkedAction::Return)?;
        let other = (world.owner(receiver)? + 1) % world.machines.len();
        world.place(receiver, other)?;
        world.run_for(SECOND)?;
    }
    let parked = world.parked_at(receiver)?;
    ensure!(parked == letters, OnceInOrder, "{parked} letters are parked, and not {letters}");
    world.treat_parked(ActorName::Address(address(receiver)), ParkedAction::Discard)
}

#[test]
fn a_late_salvage_repeats_no_letter_of_a_turn_that_was_not_lost() {
    salvage_a_sender(5 * SECOND / 2, 50 * SECOND, Lack::Store);
}

#[test]
fn a_salvage_repeats_no_letter_though_only_the_senders_node_has_long_lacked_the_store() {
    salvage_a_sender(50 * SECOND, 10 * SECOND, Lack::Store);
}

/// Its neighbours say in their own standings what it can't.
#[test]
fn a_salvage_repeats_no_letter_though_that_node_has_lacked_the_directory_too() {
    salvage_a_sender(50 * SECOND, 10 * SECOND, Lack::StoreAndDirectory);
}

#[test]
fn a_salvage_repeats_no_letter_though_checkpoints_are_rarer_than_the_session_timeout() {
    salvage_a_sender(50 * SECOND, 10 * SECOND, Lack::Occasion);
}

#[test]
fn a_salvage_repeats_no_letter_though_the_store_has_lost_the_newer_checkpoints() {
    salvage_a_sender(50 * SECOND, 10 * SECOND, Lack::Objects);
}

/// Nobody could know in time that the salvage would go so far back.
#[test]
fn a_salvage_repeats_no_letter_though_the_store_is_back_at_an_old_copy() {
    salvage_a_sender(50 * SECOND, 10 * SECOND, Lack::RecentStore);
}

/// Nothing is left of the receiver, and each letter would start it anew.
#[test]
fn nor_the_letters_of_a_receiver_that_has_ended_and_is_forgotten() {
    const MATCH: u32 = 2;
    tell_with(forget_soon, |world| {
        let Writer { id, seat, replicas: [one, other] } = world.writer()?;
        let safe = (0..).find(|host| ![1, one, other].contains(host)).expect("five run");
        world.place(MATCH, safe)?;
        world.ask(seat, Deed::Resize(50_000))?;
        world.run_for(SECOND / 2)?;
        for deed in [Deed::Nothing, Deed::Nothing, Deed::End] {
            world.ask(seat, Deed::Tell(MATCH, deed.into()))?;
        }
        world.stand_up(seat)?;
        world.run_for(SECOND / 2)?;
        let (older, copy) = (world.objects_of(id), world.objects.stored.clone());
        world.run_for(50 * SECOND)?;
        world.objects.stored.extend(copy);
        let newer = &world.objects_of(id) - &older;
        world.objects.stored.retain(|key, _| !newer.contains(key));
        let dead = world.lose_disks(&[1, one, other])?;
        world.run_for(10 * SECOND)?;
        dead.into_iter().for_each(|dead| world.order_salvage(dead));
        world.run_for(5 * SECOND)?;
        discard_what_may_have_run(world, MATCH, 3)?;
        let seat = world.sit(SAVED)?;
        world.ask(seat, Deed::Tell(MATCH, Deed::Nothing.into()))
    });
}

/// The receiver can't be read until after the salvage, so it has forgotten nothing meanwhile.
#[test]
fn a_letter_that_had_not_run_needs_no_operator_however_far_a_salvage_goes_back() {
    tell_with(forget_soon, |world| {
        let Writer { seat, replicas: [one, other], .. } = world.writer()?;
        let safe = (0..).find(|host| ![1, one, other].contains(host)).expect("five run");
        world.place(RECEIVER, safe)?;
        world.put_to_bed(RECEIVER)?;
        let receivers = world.objects_of(world.node_on(safe).expect("it runs"));
        for key in world.packs().iter().filter(|key| receivers.contains(*key)) {
            world.objects.damage(key, &mut world.rng);
        }
        world.ask(seat, Deed::Tell(RECEIVER, Deed::Nothing.into()))?;
        world.stand_up(seat)?;
        world.run_for(10 * SECOND)?;
        let dead = world.lose_disks(&[1, one, other])?;
        world.run_for(50 * SECOND)?;
        dead.into_iter().for_each(|dead| world.order_salvage(dead));
        world.run_for(5 * SECOND)?;
        assert_eq!(world.letters_run(), 0);
        world.objects.heal();
        world.run_for(30 * SECOND)?;
        ensure!(world.letters_run() == 1, Progress, "the letter hasn't run");
        Ok(())
    });
}

/// The move never settles, so its source keeps the sender as it was before the letter was acknowledged.
#[test]
fn nor_does_a_salvage_that_hands_the_sender_back_to_its_source() {
    let adjust = |plan: &mut Plan| {
        forget_soon(plan);
        plan.nodes = 7;
    };
    tell_with(adjust, |world| {
        let Writer { id, seat, replicas: [one, other] } = world.writer()?;
        // A collector that is cut from n1 would finish no round, and have closed streams kept.
        let (_, mut safe) = world.collector_and_others()?;
        safe.retain(|host| ![1, one, other].contains(host));
        let (source, receiver) = (safe[0], safe[1]);
        world.place(SAVED, source)?;
        world.place(RECEIVER, receiver)?;
        // A sleeper forgets nothing.
        world.sit_at(receiver, RECEIVER)?;
        world.run_for(SECOND)?;
        let (older, copy) = (world.objects_of(id), world.objects.stored.clone());
        world.order(1, Command::Park(Phase::Claimed));
        world.delay_packets(receiver, source, SECOND);
        world.send_from(seat, Deed::Tell(RECEIVER, Deed::Nothing.into()))?;
        world.until("the letter", |world| world.letters_run() == 1)?;
        world.order_move(SAVED, 1)?;
        world.run_for(SECOND / 4)?;
        world.directory.delays_writes_of = Some(1);
        world.order(1, Command::Unpark);
        world.until_step("handed")?;
        world.cut(1, source, 3600 * SECOND);
        world.network.drops_detoured_moves = true;
        world.stand_up(seat)?;
        world.run_for(50 * SECOND)?;
        world.objects.stored.extend(copy);
        let newer = &world.objects_of(id) - &older;
        world.objects.stored.retain(|key, _| !newer.contains(key));
        let dead = world.lose_disks(&[1, one, other])?;
        world.directory.delays_writes_of = None;
        world.run_for(10 * SECOND)?;
        dead.into_iter().for_each(|dead| world.order_salvage(dead));
        world.run_for(5 * SECOND)?;
        ensure!(world.letters_run() == 1, OnceInOrder, "the letter has run again");
        discard_what_may_have_run(world, RECEIVER, 1)
    });
}

#[test]
fn a_salvaged_letter_that_had_not_run_runs_once_when_an_operator_retries_it() {
    retry_a_salvaged_letter(0);
}

#[test]
fn later_letters_do_not_overtake_a_salvaged_one_that_waits_for_an_operator() {
    retry_a_salvaged_letter(2);
}

/// Its receiver has yet to be made, and so can't tell it from one that has run and was forgotten.
fn retry_a_salvaged_letter(later_letters: usize) {
    tell_with(forget_soon, |world| {
        let Writer { seat, replicas: [one, other], .. } = world.writer()?;
        world.place(RECEIVER, one)?;
        world.run_for(SECOND)?;
        world.machines[one].paused_until = u64::MAX;
        world.ask(seat, Deed::Tell(RECEIVER, Deed::Nothing.into()))?;
        world.stand_up(seat)?;
        world.run_for(SECOND / 2)?;
        let dead = world.lose_disks(&[1, one, other])?;
        world.run_for(50 * SECOND)?;
        dead.into_iter().for_each(|dead| world.order_salvage(dead));
        world.run_for(10 * SECOND)?;
        assert_eq!((world.letters_run(), world.parked_at(RECEIVER)?), (0, 1));
        for _ in 0..later_letters {
            let seat = world.sit(SAVED)?;
            world.ask(seat, Deed::Tell(RECEIVER, Deed::Nothing.into()))?;
            world.run_for(SECOND)?;
            ensure!(world.letters_run() == 0, OnceInOrder, "a later letter has overtaken it");
        }

        world.treat_parked(ActorName::Address(address(RECEIVER)), ParkedAction::Retry)?;
        world.run_for(SECOND)?;
        assert_eq!((world.letters_run(), world.parked_at(RECEIVER)?), (1 + later_letters, 0));
        Ok(())
    });
}

/// The target of a move loses its log, and a salvage hands the shard back. The source can't know
/// whether the target had answered anybody, so its sessions must end, whenever it dies.
#[test]
fn a_shard_that_a_salvage_hands_back_is_interrupted_though_its_source_dies() {
    for dies_after in [None, Some(0), Some(5 * MILLISECOND), Some(SECOND)] {
        salvage_the_target_of_a_move(dies_after, true);
    }
}

#[test]
fn so_is_one_whose_source_hears_of_it_through_another_node() {
    salvage_the_target_of_a_move(None, false);
}

fn salvage_the_target_of_a_move(dies_after: Option<Micros>, has_directory: bool) {
    tell_with(
        |plan| plan.nodes = 7,
        |world| {
            let Writer { seat, replicas: [one, other], .. } = world.writer()?;
            world.stand_up(seat)?;
            let mut safe = (0..7).filter(|host| ![1, one, other].contains(host));
            let (source, gateway) =
                (safe.next().expect("seven run"), safe.next().expect("seven run"));
            world.place(SAVED, source)?;
            let seat = world.sit_at(gateway, SAVED)?;
            world.run_for(SECOND)?;
            world.machines[1].no_store_until = u64::MAX;
            world.order(1, Command::Park(Phase::Claimed));
            world.order_move(SAVED, 1)?;
            world.run_for(SECOND / 2)?;
            let dead = world.lose_disks(&[1, one, other])?;
            world.run_for(10 * SECOND)?;
            if !has_directory {
                world.cut_directory(source, u64::MAX);
                world.run_for(2 * SECOND)?;
            }

            dead.iter().for_each(|dead| world.order_salvage(*dead));
            world.operator.has_salvaged = true;
            let is_back = |world: &World| {
                world.directory.keys.keys().any(|it| it.starts_with("interrupted/"))
            };
            world.until("the handing back", is_back)?;
            if let Some(delay) = dies_after {
                world.run_for(delay)?;
                world.power_off(source)?;
                world.start(source);
            }
            world.run_for(10 * SECOND)?;
            // The source may have been a coordinator, and the order has died with it.
            dead.iter().for_each(|dead| world.order_salvage(*dead));
            let code = world.closing_code(seat);
            ensure!(code == Some(Code::Expired), Progress, "the old session went on: {code:?}");
            Ok(())
        },
    );
}

/// Each other machine in turn is the one that n1 doesn't reach, so in one run it is the first choice.
#[test]
fn a_writer_without_the_directory_has_three_replicas_once_a_drain_is_safe() {
    drain_a_replica_whose_successor_is_not_reached(false);
}

#[test]
fn so_has_a_writer_with_the_directory() {
    drain_a_replica_whose_successor_is_not_reached(true);
}

fn drain_a_replica_whose_successor_is_not_reached(has_directory: bool) {
    for which in 0..2 {
        tell_with(
            |_| {},
            |world| {
                let Writer { id, replicas: [draining, staying], .. } = world.writer()?;
                let mut others = (0..5).filter(|host| ![1, draining, staying].contains(host));
                let unreached = others.nth(which).expect("five run");
                if !has_directory {
                    world.cut_directory(1, u64::MAX);
                }
                world.cut(1, unreached, 3600 * SECOND);
                world.run_for(2 * SECOND)?;
                world.order_drain(draining, Command::Drain);
                world.run_for(SECOND / 10)?;
                world.until_safe(draining, 60 * SECOND)?;

                world.run_for(SECOND / 2)?;
                require_three_replicas(world, id, draining)
            },
        );
    }
}

/// Its segments are so short that none lasts as long as a replica may take.
#[test]
fn a_log_that_is_trimmed_all_the_time_replaces_a_replica_that_it_does_not_reach() {
    tell_with(
        |plan| plan.config.log_trim_bytes = 4 << 10,
        |world| {
            let Writer { id, seat, replicas: [unreached, _] } = world.writer()?;
            world.cut(1, unreached, 3600 * SECOND);
            world.cut(unreached, 1, 3600 * SECOND);
            for _ in 0..100 {
                world.ask(seat, Deed::Resize(8 << 10))?;
                world.run_for(SECOND / 10)?;
            }
            world.run_for(SECOND / 2)?;
            require_three_replicas(world, id, unreached)
        },
    );
}

/// Beside n2, only n0 and n4 can keep the logs of n1 and n3. And n0 has emptied itself.
#[test]
fn a_node_that_has_emptied_itself_replaces_a_drained_replica_if_no_other_can() {
    tell(|world| {
        world.machines[0].handicap.disk = 100 * MILLISECOND;
        // A simulated sync covers later writes too, so the node's own are quick for as long as they fall just
        // before the end of a sync for another log.
        world.run_for(40 * SECOND)?;
        assert_eq!(world.status(0)?.health.state, Health::Emptying);
        world.cut(1, 3, 3600 * SECOND);
        world.cut(3, 1, 3600 * SECOND);
        world.run_for(10 * SECOND)?;
        world.order_drain(4, Command::Drain);
        world.until_safe(4, 90 * SECOND)?;
        world.machines[0].handicap.disk = 0;
        Ok(())
    });
}

/// Neither of them drains, so neither offers to make its writes. And n1 never hears of their next runs.
#[test]
fn a_writer_without_the_directory_goes_on_though_both_its_replicas_restart() {
    tell(|world| {
        let Writer { id, seat, replicas } = world.writer()?;
        world.machines[1].handicap.lacks_directory = true;
        world.cut_directory(1, 0);
        world.run_for(2 * SECOND)?;
        replicas.into_iter().try_for_each(|host| world.crash(host, SECOND))?;
        world.ask(seat, Deed::Nothing)?;

        world.run_for(10 * SECOND)?;
        let segments = world.machines[1].disk.inventory().segments;
        let kept = segments.iter().filter(|(segment, _)| segment.writer == id).count();
        ensure!(kept == 1, Progress, "the log of n1 isn't trimmed, and has {kept} segments");
        world.machines[1].handicap.lacks_directory = false;
        Ok(())
    });
}

/// Two nodes are all that n1 can be offered, until the third is back.
#[test]
fn a_writer_without_the_directory_goes_on_with_two_of_three_nodes() {
    tell_with(
        |plan| plan.nodes = 3,
        |world| {
            world.place(SAVED, 1)?;
            let (id, seat) = (world.node_on(1).expect("it runs"), world.sit_at(1, SAVED)?);
            world.power_off(0)?;
            world.run_for(5 * SECOND)?;
            world.cut_directory(1, u64::MAX);
            world.run_for(2 * SECOND)?;
            world.crash(2, SECOND)?;
            world.ask(seat, Deed::Nothing)?;

            world.start(0);
            world.run_for(10 * SECOND)?;
            let record = &world.directory.keys[&format!("member/{id}")];
            let third = world.node_on(0).expect("it runs").to_string();
            ensure!(record.contains(&third), Progress, "its log still lacks n0: {record}");
            Ok(())
        },
    );
}

/// The drain waits for n1, which is offered too few nodes that stay.
#[test]
fn a_writer_without_the_directory_goes_on_beside_one_active_node_and_a_draining_one() {
    tell_with(
        |plan| plan.nodes = 4,
        |world| {
            let Writer { id, replicas: [draining, active], .. } = world.writer()?;
            let spare = (0..4).find(|it| ![1, draining, active].contains(it)).expect("four run");
            let seat = world.sit_at(1, SAVED)?;
            world.cut_directory(1, u64::MAX);
            world.cut(1, spare, 3600 * SECOND);
            world.network.drops_detoured_logs = true;
            world.run_for(2 * SECOND)?;
            world.order_drain(draining, Command::Drain);
            world.run_for(5 * SECOND)?;
            world.power_off(spare)?;
            world.run_for(5 * SECOND)?;
            world.crash(active, 0)?;
            world.run_for(5 * SECOND)?;
            world.ask(seat, Deed::Nothing)?;
            world.run_for(10 * SECOND)?;
            ensure!(!world.drain_status(draining)?.safe, NothingLost, "its log has two copies");
            let record = |world: &World| world.directory.keys[&format!("member/{id}")].clone();
            let before = record(world);
            world.run_for(5 * SECOND)?;
            ensure!(record(world) == before, Progress, "it opens segments: {}", record(world));

            let newcomer = world.add_machine();
            world.start(newcomer);
            world.until_safe(draining, 60 * SECOND)?;
            require_three_replicas(world, id, draining)
        },
    );
}

#[test]
fn a_node_that_has_emptied_itself_is_offered_to_a_writer_without_the_directory() {
    tell_with(
        |plan| plan.nodes = 4,
        |world| {
            world.place(SAVED, 1)?;
            world.sit_at(1, SAVED)?;
            world.machines[0].handicap.lacks_store = true;
            world.wait_until("n0 doesn't empty itself", |world| {
                Ok((world.status(0)?.health.state != Health::Emptying).then(String::new))
            })?;
            world.run_for(30 * SECOND)?;
            world.cut_directory(1, u64::MAX);
            world.run_for(2 * SECOND)?;
            world.order_drain(2, Command::Drain);
            world.until_safe(2, 45 * SECOND)?;
            world.machines[0].handicap.lacks_store = false;
            Ok(())
        },
    );
}

#[test]
fn a_writer_without_the_directory_does_not_replace_an_emptied_replica_with_itself() {
    tell_with(
        |plan| plan.nodes = 3,
        |world| {
            world.place(SAVED, 1)?;
            let (id, _) = (world.node_on(1).expect("it runs"), world.sit_at(1, SAVED)?);
            world.machines[0].handicap.lacks_store = true;
            world.wait_until("n0 doesn't empty itself", |world| {
                Ok((world.status(0)?.health.state != Health::Emptying).then(String::new))
            })?;
            world.run_for(30 * SECOND)?;
            world.cut_directory(1, u64::MAX);
            world.run_for(5 * SECOND)?;
            let record = |world: &World| world.directory.keys[&format!("member/{id}")].clone();
            let before = record(world);
            world.run_for(5 * SECOND)?;
            ensure!(record(world) == before, Progress, "it opens segments: {}", record(world));
            world.machines[0].handicap.lacks_store = false;
            Ok(())
        },
    );
}

fn require_three_replicas(world: &World, writer: NodeId, drained: Host) -> Verdict {
    let keeps = |host: &Host| {
        let segments = world.machines[*host].disk.inventory().segments;
        *host != drained && segments.iter().any(|(segment, _)| segment.writer == writer)
    };
    let keepers = Vec::from_iter((0..world.machines.len()).filter(keeps));
    ensure!(keepers.len() >= 3, Progress, "only {keepers:?} keep the log of n1");
    Ok(())
}

const NOBODY_IS_GIVEN_UP: Duration = Duration::from_secs(200);

/// Cuts n1 from all but its replicas and the `spared` last nodes of the ring, and drains a replica.
/// Returns n1's id and the draining machine.
fn drain_a_replica_of_a_lonely_writer(
    world: &mut World,
    spared: usize,
) -> Result<(NodeId, Host), Violation> {
    world.place(SAVED, 1)?;
    // Only a node that it has had a link to is chosen without a search.
    for host in world.running() {
        world.sit_at(host, SAVED)?;
    }
    world.close_plain_clients()?;
    let Writer { id, replicas, seat } = world.writer()?;
    world.stand_up(seat)?;
    let others = world.ring_after(1).into_iter().filter(|host| !replicas.contains(host));
    others.rev().skip(spared).for_each(|host| world.cut(1, host, 3600 * SECOND));
    world.network.drops_detoured_logs = spared == 0;
    world.order_drain(replicas[0], Command::Drain);
    world.run_for(SECOND / 10)?;
    Ok((id, replicas[0]))
}

#[test]
fn a_writer_finds_the_one_substitute_that_it_reaches_before_a_drain_is_safe() {
    tell_with(
        |plan| (plan.nodes, plan.config.failure_timeout) = (12, NOBODY_IS_GIVEN_UP),
        |world| {
            let (id, draining) = drain_a_replica_of_a_lonely_writer(world, 1)?;
            world.until_safe(draining, 20 * SECOND)?;
            require_three_replicas(world, id, draining)
        },
    );
}

/// The log names the run that was killed, and the next run drains.
#[test]
fn so_it_does_though_the_draining_node_is_restarted() {
    tell_with(
        |plan| (plan.nodes, plan.config.failure_timeout) = (12, NOBODY_IS_GIVEN_UP),
        |world| {
            let (id, draining) = drain_a_replica_of_a_lonely_writer(world, 1)?;
            world.crash(draining, 0)?;
            world.run_for(SECOND)?;
            world.order_drain(draining, Command::Drain);
            world.until_safe(draining, 40 * SECOND)?;
            require_three_replicas(world, id, draining)
        },
    );
}

/// It can write no checkpoint, so it must copy its log, though its own view shows no drain.
#[test]
fn a_writer_without_the_directory_or_the_store_lets_a_draining_replica_go() {
    tell(|world| {
        let Writer { id, seat, replicas: [draining, _] } = world.writer()?;
        let handicap = &mut world.machines[1].handicap;
        (handicap.lacks_directory, handicap.lacks_store) = (true, true);
        world.cut_directory(1, 0);
        world.ask(seat, Deed::Nothing)?;
        world.run_for(2 * SECOND)?;
        world.order_drain(draining, Command::Drain);
        world.until_safe(draining, 60 * SECOND)?;
        world.machines[1].handicap = Default::default();
        require_three_replicas(world, id, draining)
    });
}

#[test]
fn a_drain_waits_and_says_why_while_a_writer_reaches_no_substitute() {
    tell_with(
        |plan| (plan.nodes, plan.config.failure_timeout) = (8, NOBODY_IS_GIVEN_UP),
        |world| {
            let (id, draining) = drain_a_replica_of_a_lonely_writer(world, 0)?;
            world.run_for(60 * SECOND)?;
            let drain = world.drain_status(draining)?;
            let names_n1 = drain.blocked.as_ref().is_some_and(|it| it.contains("log of n1"));
            ensure!(!drain.safe && names_n1, Progress, "{drain:?}");
            let segments = world.machines[1].disk.inventory().segments;
            let kept = segments.iter().filter(|(segment, _)| segment.writer == id).count();
            ensure!(kept <= 2, Progress, "the log of n1 isn't trimmed, and has {kept} segments");

            world.heal()?;
            world.until_safe(draining, 100 * SECOND)?;
            require_three_replicas(world, id, draining)
        },
    );
}

#[test]
fn so_it_does_while_a_writer_reaches_the_others_only_through_the_draining_node() {
    [0, 10 * SECOND].into_iter().for_each(drain_the_only_peer_of_a_writer);
}

fn drain_the_only_peer_of_a_writer(after: Micros) {
    let story = |world: &mut World| {
        let Writer { id, replicas: [bridge, _], seat } = world.writer()?;
        world.stand_up(seat)?;
        let seat = world.sit_at(1, SAVED)?;
        for host in world.ring_after(1).into_iter().filter(|host| *host != bridge) {
            world.cut(1, host, 3600 * SECOND);
            world.cut(host, 1, 3600 * SECOND);
        }
        world.longest_waits([seat], after)?;
        world.order_drain(bridge, Command::Drain);
        let [wait] = world.longest_waits([seat], 20 * SECOND)?;
        ensure!(wait < SECOND, Undisturbed, "its player has waited {wait} µs");
        let drain = world.drain_status(bridge)?;
        let names_n1 = drain.blocked.as_ref().is_some_and(|it| it.contains("log of n1"));
        ensure!(!drain.safe && names_n1, Progress, "{drain:?}");
        ensure!(!world.directory.has_given_up(id), Undisturbed, "n1 is given up");

        world.heal()?;
        world.until_safe(bridge, 100 * SECOND)?;
        require_three_replicas(world, id, bridge)
    };
    tell_with(|_| {}, story);
}

/// The log would go back and forth between the two, and never reach either.
#[test]
fn a_log_is_trimmed_though_its_writer_reaches_neither_of_two_draining_nodes() {
    tell_with(
        |plan| (plan.nodes, plan.config.failure_timeout) = (6, 2 * NOBODY_IS_GIVEN_UP),
        |world| {
            let (id, draining) = drain_a_replica_of_a_lonely_writer(world, 0)?;
            let kept_at = |world: &World, host: Host| {
                let segments = world.machines[host].disk.inventory().segments;
                segments.iter().filter(|(segment, _)| segment.writer == id).count()
            };
            let other = world.ring_after(1).into_iter().rfind(|host| kept_at(world, *host) == 0);
            let other = other.expect("six run");
            world.order_drain(other, Command::Drain);
            world.cut(1, draining, 3600 * SECOND);
            for _ in 0..20 {
                world.run_for(10 * SECOND)?;
                let kept = kept_at(world, 1);
                ensure!(
                    kept <= 4,
                    Progress,
                    "the log of n1 isn't trimmed, and has {kept} segments"
                );
                let are_safe =
                    world.drain_status(draining)?.safe && world.drain_status(other)?.safe;
                ensure!(!are_safe, Progress, "both are safe, and the log of n1 has two copies");
            }
            Ok(())
        },
    );
}

/// The restarted node may be about to drain, and the only substitute stores nothing.
#[test]
fn a_log_is_trimmed_though_its_writer_reaches_neither_a_restarted_replica_nor_a_substitute() {
    tell_with(
        |plan| (plan.nodes, plan.config.failure_timeout) = (4, 2 * NOBODY_IS_GIVEN_UP),
        |world| {
            let Writer { id, replicas: [restarted, other], .. } = world.writer()?;
            let substitute = (0..4).find(|it| ![1, restarted, other].contains(it));
            for host in [restarted, substitute.expect("four run")] {
                world.cut(1, host, 3600 * SECOND);
                world.cut(host, 1, 3600 * SECOND);
            }
            world.crash(restarted, 0)?;
            world.run_for(60 * SECOND)?;
            let segments = world.machines[1].disk.inventory().segments;
            let kept = segments.iter().filter(|(segment, _)| segment.writer == id).count();
            ensure!(kept == 1, Progress, "the log of n1 isn't trimmed, and has {kept} segments");
            Ok(())
        },
    );
}

#[test]
fn a_roll_from_one_replica_to_three_settles_after_each_node() {
    tell_with(
        |plan| (plan.nodes, plan.config.replicas) = (4, 1),
        |world| {
            let seat = world.sit(SAVED)?;
            world.plan.config.replicas = 3;
            for host in 0..4 {
                world.drain(host);
                world.until("the drain's end", |world| world.machines[host].retired)?;
                world.join_machine();
                world.wait_until("the cluster doesn't settle", World::unrest)?;
            }
            world.lose_disks(&[1])?;
            world.ask(seat, Deed::Nothing)
        },
    );
}

/// The log of n1 is left with its own disk and one more, and n1 has restarted itself.
#[test]
fn one_lost_machine_and_a_stall_of_another_need_no_operator() {
    tell(|world| {
        let Writer { id, seat, replicas: [lost, _] } = world.writer()?;
        world.machines[1].paused_until = world.now() + 4500 * MILLISECOND;
        world.retire(lost)?;
        world.until("the restart", |world| world.node_on(1).is_some_and(|run| run != id))?;
        world.ask(seat, Deed::Nothing)
    });
}

#[test]
fn one_lost_machine_and_a_kill_of_another_need_no_operator() {
    lose_one_machine_and_restart_another(Death::Killed);
}

/// Nothing can tell the new run that its disk is no older one, so the seal waits for the third.
#[test]
#[should_panic(expected = "too few replicas of its log answer")]
fn known_issue_one_lost_machine_and_a_loss_of_power_of_another_need_an_operator() {
    lose_one_machine_and_restart_another(Death::PowerLoss);
}

fn lose_one_machine_and_restart_another(death: Death) {
    let story = |world: &mut World| {
        let Writer { replicas: [lost, _], .. } = world.writer()?;
        world.retire(lost)?;
        world.stop(1, death)?;
        world.start(1);
        world.run_for(20 * SECOND)?;
        let problems = world.all_problems()?;
        ensure!(world.unrecovered()?.is_none(), Progress, "{problems}");
        Ok(())
    };
    tell_with(|_| {}, story);
}

/// The directory is slow with one writer's changes, so that its log still names the removed node.
#[test]
fn a_node_that_never_saw_a_removed_replica_does_not_count_it() {
    tell_with(
        |plan| plan.nodes = 3,
        |world| {
            let removed = format!("member/{}", world.node_on(2).expect("it runs"));
            let [coordinator, slow] = world.ring_after(2).try_into().expect("two others run");
            world.directory.delays_writes_of = Some(slow);
            world.stop(2, Death::Killed)?;
            world.until("the removal", |world| !world.directory.keys.contains_key(&removed))?;
            world.start(2);
            world.run_for(SECOND / 10)?;

            world.ask_for_statuses()?;
            world.directory.delays_writes_of = None;
            let writer = world.node_on(slow);
            let short = [coordinator, 2].map(|host| {
                let mut members = world.operator.doubts[&host].iter().flat_map(|it| &it.members);
                members.find(|it| Some(it.identity.id) == writer).map(|it| it.replicas_short)
            });
            ensure!(short == [Some(1); 2], Contract, "they say that its log lacks {short:?}");
            Ok(())
        },
    );
}

/// Its stand-in ends the recovery, so the replicas are freed and the index is deleted.
#[test]
fn a_coordinator_whose_view_is_old_does_not_call_a_recovered_log_lost() {
    tell(|world| {
        let (dead, coordinator) = (world.writer()?.id, world.ring_after(1)[0]);
        world.machines[coordinator].no_gets_until = world.now() + 20 * SECOND;
        world.power_off(1)?;
        world.until("the death", |world| world.directory.has_deposed(dead))?;
        world.run_for(SECOND / 2)?;
        world.machines[coordinator].watch_lags_until = world.now() + 40 * SECOND;
        world.resist_salvage(dead, 30 * SECOND)
    });
}

#[test]
fn a_drain_does_not_wait_for_a_node_that_was_slow_a_while_ago() {
    tell_with(
        // A node that is called sick is replaced before it counts as slow.
        |plan| (plan.nodes, plan.config.tuning.health.checkup_every) = (4, Duration::from_secs(20)),
        |world| {
            let Writer { replicas: [slow, leaving], .. } = world.writer()?;
            let until = world.now() + SECOND / 2;
            world.machines[slow].slowness =
                Slowness { until, sync: 7 * SECOND, ..Slowness::default() };
            world.run_for(9 * SECOND)?;
            world.order_drain(leaving, Command::Drain);
            world.run_for(SECOND / 10)?;
            world.until_safe(leaving, 10 * SECOND).map(drop)
        },
    );
}

/// It knows most of its verifiers only by their old ids, and so can't prove its store again. Its log then fills.
#[test]
#[should_panic(expected = "too few other nodes say that they see")]
fn known_issue_a_node_without_the_directory_takes_checkpoints_after_its_neighbours_restarts() {
    let adjust = |plan: &mut Plan| (plan.nodes, plan.config.log_limit_bytes) = (6, 64 << 10);
    tell_with(adjust, |world| {
        world.place(SAVED, 2)?;
        let seat = world.sit_at(2, SAVED)?;
        world.machines[2].handicap.lacks_directory = true;
        world.stir_watch(2);
        for host in 3..6 {
            world.power_off(host)?;
            world.start(host);
            world.run_for(5 * SECOND)?;
        }
        let served = (0..10).try_for_each(|_| world.ask(seat, Deed::Resize(20_000)));
        assert!(served.is_ok(), "the restarts alone have stopped it");
        world.machines[1].handicap.lacks_store = true;
        for _ in 0..60 {
            world.send_from(seat, Deed::Resize(20_000))?;
            world.run_for(SECOND / 2)?;
        }
        let problems = world.status(2)?.problems;
        ensure!(world.is_answered(seat), Progress, "it has stopped: {problems:?}");
        Ok(())
    });
}
