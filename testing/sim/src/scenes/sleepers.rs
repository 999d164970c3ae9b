//! What stays in memory though nobody uses it: sleepers' rows and tags, tombstones, stopped actors and old answers.

use std::ops::Range;
use std::time::Duration;

use decant_core::api::actors::{ActorName, Condition, Remedy};
use decant_core::api::operator::{Command, Reply};
use decant_core::api::orders::{Order, OrderId};
use decant_core::api::tags::Query;
use decant_wire::Code;

use super::releases::upgrade;
use super::stage::{A_ROUND, KEEPER, SAVED, tell_balanced, tell_with, tell_with_any_hosts};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::game::{CHANGED_KIND, Deed, Occasion, RealTime, address};
use crate::release::names_a_wait;
use crate::world::{Host, World, is_index};

const HOME: Host = 1;
/// A node has room for about 130 sleepers with tags.
const BUDGET: u64 = 48_000;
const TAGGED: u32 = 440;

fn with_budget(plan: &mut Plan, actors: u32, bytes: u64) {
    (plan.actors, plan.config.budget_bytes, plan.real_time) = (actors, bytes, RealTime(0));
}

fn four_nodes_nearly_full_of_tags(plan: &mut Plan) {
    with_budget(plan, TAGGED + 4, BUDGET);
    (plan.nodes, plan.has_tags) = (4, true);
}

impl World {
    fn use_each(&mut self, actors: Range<u32>) -> Verdict {
        // The balancer may send a client to a machine that is off.
        let is_one_off = self.running().len() < self.machines.len();
        for actor in actors {
            let seat = if is_one_off { self.sit_at(0, actor)? } else { self.sit(actor)? };
            self.stand_up(seat)?;
        }
        self.run_for(A_ROUND)
    }

    fn is_warned_of(&mut self, words: &str) -> Result<bool, Violation> {
        self.ask_for_statuses()?;
        let mut all =
            self.running().into_iter().flat_map(|it| &self.operator.statuses[&it].warnings);
        Ok(all.any(|it| it.contains(words)))
    }

    /// Adds sleepers until an operator's drain is only just refused.
    fn fill_beyond_a_planned_drain(&mut self) -> Verdict {
        self.use_each(0..TAGGED / 2)?;
        for first in (TAGGED / 2..2 * TAGGED).step_by(20) {
            if self.status(HOME)?.warnings.iter().any(|it| it.contains("wouldn't fit")) {
                break;
            }
            self.use_each(first..first + 20)?;
        }
        self.order_drain(HOME, Command::Drain);
        self.run_for(SECOND)?;
        ensure!(self.status(HOME)?.drain.is_none(), Contract, "the drain was taken");
        Ok(())
    }

    fn grow_by(&mut self, nodes: usize) -> Verdict {
        for _ in 0..nodes {
            let new = self.add_machine();
            self.start(new);
        }
        self.wait_until("the new nodes don't get their shares", Self::unrest)
    }

    fn delete(&mut self, actor: u32) -> Verdict {
        let until = self.clocks(0, 0).wall + Duration::from_secs(15);
        let order = Order { id: OrderId(actor.into()), until };
        let deletion = Command::Treat(ActorName::Address(address(actor)), Remedy::Delete);
        let owner = self.owner(actor)?;
        self.operator.shown = None;
        self.order(owner, Command::Ordered(order, deletion.into()));
        self.until("the answer", |world| world.operator.shown.is_some())?;
        let answer = self.operator.shown.take();
        ensure!(answer == Some(Ok(Reply::Done)), Progress, "a deletion gets {answer:?}");
        self.history().note_deletion(&address(actor));
        Ok(())
    }

    fn awake_bytes(&mut self, host: Host) -> Result<u64, Violation> {
        self.run_for(A_ROUND)?;
        Ok(self.status(host)?.state_bytes)
    }
}

#[test]
fn a_drain_whose_sleepers_would_not_fit_is_refused_and_status_warns_beforehand() {
    tell_balanced(four_nodes_nearly_full_of_tags, |world| {
        world.use_each(0..TAGGED / 2)?;
        ensure!(!world.is_warned_of("wouldn't fit")?, Undisturbed, "a false alarm");
        world.use_each(TAGGED / 2..TAGGED)?;
        let mut fullest = (0, 0);
        for host in world.running() {
            let status = world.status(host)?;
            let has_room = !status.warnings.iter().any(|it| it.contains("lack their tags"));
            fullest = fullest.max((status.asleep * u64::from(has_room), host));
        }
        world.order_drain(fullest.1, Command::Drain);
        world.run_for(SECOND)?;
        ensure!(world.status(fullest.1)?.drain.is_none(), Contract, "the drain was taken");
        ensure!(world.is_warned_of("wouldn't fit")?, Contract, "no status warns");
        world.grow_by(2)?;
        world.order_drain(fullest.1, Command::Drain);
        world.until_safe(fullest.1, 30 * SECOND).map(drop)
    });
}

#[test]
fn a_node_that_is_told_to_stop_drains_though_its_sleepers_crowd_the_others() {
    tell_balanced(four_nodes_nearly_full_of_tags, |world| {
        world.fill_beyond_a_planned_drain()?;
        world.order(HOME, Command::Stop { within_ms: 60_000 });
        world.run_for(SECOND / 10)?;
        world.order_drain(HOME, Command::DrainWithin { ms: 60_000 });
        world.run_for(SECOND)?;
        ensure!(world.status(HOME)?.drain.is_some(), Progress, "the drain was refused");
        world.restart_by_a_drain(HOME)?;
        world.grow_by(2)
    });
}

#[test]
fn a_node_without_the_store_empties_itself_though_its_sleepers_crowd_the_others() {
    tell_balanced(four_nodes_nearly_full_of_tags, |world| {
        world.fill_beyond_a_planned_drain()?;
        world.place(SAVED, HOME)?;
        let seat = world.sit_at(0, SAVED)?;
        world.machines[HOME].no_store_until = u64::MAX;
        world.ask(seat, Deed::Nothing)?;
        world.run_for(90 * SECOND)?;
        let left = world.status(HOME)?.actors;
        ensure!(left == 0, Progress, "it has kept {left} actors");
        world.machines[HOME].no_store_until = 0;
        world.stand_up(seat)?;
        world.grow_by(1)
    });
}

#[test]
fn after_a_death_only_the_tags_that_do_not_fit_wait_for_room() {
    for hosts in [1, 4] {
        let adjust = |plan: &mut Plan| {
            four_nodes_nearly_full_of_tags(plan);
            plan.config.tuning.hosts.count = hosts;
        };
        tell_balanced(adjust, |world| {
            world.use_each(0..TAGGED)?;
            world.power_off(HOME)?;
            world.run_for(3 * A_ROUND)?;
            world.use_each(TAGGED - 20..TAGGED + 4)?;
            world.delete(SAVED)?;
            world.run_for(A_ROUND)?;
            for host in world.running() {
                let used = world.status(host)?.memory.sleeper_bytes;
                ensure!(used < BUDGET * 13 / 10, Contract, "the sleepers of n{host} take {used}");
            }
            ensure!(world.is_warned_of("lack their tags")?, Contract, "no status says so");
            let found = world.find_all(Query::of(CHANGED_KIND).limit(500))?;
            ensure!(found.is_none(), Queries, "a query is complete without those");
            world.start(HOME);
            world.grow_by(2)?;
            world.check_the_index()?;
            ensure!(!world.is_warned_of("lack their tags")?, Contract, "a status still says so");
            Ok(())
        });
    }
}

#[test]
fn a_kind_with_few_tags_keeps_them_on_nodes_that_are_full_of_others() {
    tell_balanced(four_nodes_nearly_full_of_tags, |world| {
        for actor in (0..TAGGED * 3 / 2).filter(|it| it % 3 != 2).chain([2, 5, 8, 11, 14, 17]) {
            let seat = world.sit(actor)?;
            world.stand_up(seat)?;
        }
        world.run_for(A_ROUND)?;
        let owner = world.owner(2)?;
        world.power_off(owner)?;
        world.run_for(3 * A_ROUND)?;
        ensure!(world.is_warned_of("lack their tags")?, Contract, "no node is full");
        let found = world.find_all(Query::of("match"))?;
        ensure!(found.as_ref().is_some_and(|it| it.len() == 6), Queries, "it finds {found:?}");
        world.start(owner);
        world.grow_by(2)
    });
}

/// One node founds the cluster, and has room for a third of the tags.
fn restore_within(most_bytes: u64) {
    let adjust = |plan: &mut Plan| {
        four_nodes_nearly_full_of_tags(plan);
        (plan.nodes, plan.config.rebalance) = (5, true);
    };
    tell_with(adjust, |world| {
        world.wait_until("the cluster doesn't come to rest", World::unrest)?;
        world.use_each(0..TAGGED)?;
        world.begin_backup(0);
        world.until("the backup", |world| world.backups.finished.is_some())?;
        let manifest = world.backups.finished.take().expect("it has just ended").manifest;
        let mut restored = world.restored_from(&manifest);
        for _ in 0..world.plan.nodes {
            let host = restored.add_machine();
            restored.start(host);
        }
        for _ in 0..200 {
            restored.run_for(SECOND / 50)?;
            for host in restored.running() {
                let used = restored.status(host)?.memory.used_bytes;
                ensure!(used < most_bytes, Contract, "n{host} is over its budget: {used} bytes");
            }
        }
        restored.wait_until("the restored cluster doesn't settle", World::unrest)?;
        restored.wait_until("its sleepers don't get their tags", |world| {
            let statuses = world.running().into_iter().map(|host| world.status(host));
            let statuses = statuses.collect::<Result<Vec<_>, _>>()?;
            let used: u64 = statuses.iter().map(|it| it.memory.used_bytes).sum();
            Ok((used < u64::from(TAGGED) * 400).then(|| format!("they take {used} bytes")))
        })
    });
}

#[test]
fn a_restore_keeps_its_founder_within_the_budget() {
    restore_within(2 * BUDGET);
}

/// The rows alone are more than that.
#[test]
#[should_panic(expected = "is over its budget")]
fn known_issue_the_founder_of_a_restore_holds_only_the_rows_that_fit() {
    restore_within(BUDGET);
}

#[test]
fn a_node_that_is_full_of_sleepers_refuses_new_actors_and_serves_the_others() {
    const MOST: u32 = 300;
    tell_with_any_hosts(
        |plan| with_budget(plan, 1, 8000),
        |world| {
            let mut refusal = None;
            for actor in (0..MOST * 3).step_by(3) {
                let player = world.add_player(false);
                let seat = world.try_to_sit(player, actor)?;
                world.send_from(seat, Deed::Nothing)?;
                world.until("an answer or a refusal", |world| {
                    world.is_answered(seat) || world.closing_code(seat).is_some()
                })?;
                refusal = world.closing_code(seat);
                if refusal.is_some() {
                    break;
                }
                world.stand_up(seat)?;
            }
            ensure!(refusal == Some(Code::Limited), Contract, "the last join got {refusal:?}");
            world.use_each(0..1)?;
            let owner = world.owner(0)?;
            world.await_problem(owner, "no new actor")?;
            // The story ends with a word from an actor that doesn't exist yet.
            world.plan.config.budget_bytes *= 2;
            world.lose_all_memory()
        },
    );
}

/// Each refusal is remembered for a session timeout. Together they are many times the room for awake actors.
#[test]
fn refused_joins_leave_their_room_to_a_sleeper_and_are_forgotten_in_the_end() {
    tell_with(
        |plan| with_budget(plan, 4, 20_000),
        |world| {
            world.ask_and_let_sleep(SAVED, Deed::Nothing)?;
            world.history().deed_of_joins = Some(Deed::Refuse);
            for actor in (3..483).step_by(6) {
                let player = world.add_player(false);
                let seat = world.try_to_sit(player, actor)?;
                let limit = world.now() + 20 * SECOND;
                while world.closing_code(seat).is_none() {
                    ensure!(world.now() < limit, Progress, "the join of {actor} has no answer");
                    world.run_for(SECOND / 20)?;
                }
            }
            world.history().deed_of_joins = None;
            let began = world.now();
            let seat = world.sit(SAVED)?;
            ensure!(world.now() - began < 20 * SECOND, Progress, "the old player has waited");
            world.stand_up(seat)?;
            world.run_for(world.plan.config.session_timeout.as_micros() as u64 * 5 / 2)?;
            for host in world.running() {
                let left = world.status(host)?.tombstones;
                ensure!(left == 0, Progress, "n{host} still has {left} tombstones");
            }
            Ok(())
        },
    );
}

#[test]
fn a_sleeper_is_deleted_though_players_fill_the_budget() {
    tell_with(
        |plan| with_budget(plan, 4, 100_000),
        |world| {
            world.ask_and_let_sleep(SAVED, Deed::Nothing)?;
            let seat = world.sit(3)?;
            world.ask(seat, Deed::Resize(200_000))?;
            world.delete(SAVED)?;
            world.ask(seat, Deed::Resize(0))?;
            world.stand_up(seat)
        },
    );
}

/// It shares its object with a sleeper, which must be uploaded anew first.
#[test]
fn deleted_data_leaves_the_store_in_time_though_players_fill_the_budget() {
    const DELETED: u32 = 2;
    let adjust = |plan: &mut Plan| {
        with_budget(plan, 4, 400_000);
        plan.config.checkpoint_interval = Duration::from_secs(1);
        plan.config.erase_within = Duration::from_secs(30);
    };
    let has = |bytes: &[u8], actor| {
        let address = address(actor).to_string();
        bytes.windows(address.len()).any(|it| it == address.as_bytes())
    };
    tell_with(adjust, |world| {
        [SAVED, DELETED, 3].into_iter().try_for_each(|actor| world.place(actor, HOME))?;
        let seats = [world.sit(SAVED)?, world.sit(DELETED)?];
        seats.into_iter().try_for_each(|seat| world.stand_up(seat))?;
        world.run_for(4 * A_ROUND)?;
        let mut objects = world.objects.stored.iter();
        let shared = objects.find(|(_, it)| has(it, SAVED) && has(it, DELETED));
        let key = shared.expect("they share one").0.clone();
        let seat = world.sit(3)?;
        world.ask(seat, Deed::Resize(500_000))?;
        world.delete(DELETED)?;
        world.run_for(world.plan.config.erase_within.as_micros() as u64)?;
        let has_stayed = world.objects.stored.get(&key).is_some_and(|it| has(it, DELETED));
        ensure!(!has_stayed, Garbage, "the deleted data is still there");
        world.ask(seat, Deed::Resize(0))?;
        world.stand_up(seat)
    });
}

#[test]
fn no_object_of_an_index_has_much_of_a_large_catalog() {
    let adjust = |plan: &mut Plan| {
        with_budget(plan, 100, BUDGET);
        (plan.has_tags, plan.config.tuning.snapshots.longest_index) = (true, 4);
    };
    tell_with_any_hosts(adjust, |world| {
        world.use_each(0..100)?;
        let (seat, mut largest, mut most) = (world.sit(SAVED)?, 0, 0);
        for _ in 0..200 {
            world.ask(seat, Deed::Nothing)?;
            world.run_for(SECOND / 20)?;
            let indexes = world.objects.stored.iter().filter(|(key, _)| is_index(key));
            let sizes = Vec::from_iter(indexes.map(|(_, bytes)| bytes.len()));
            (largest, most) =
                (sizes.iter().copied().fold(largest, usize::max), sizes.len().max(most));
        }
        // All rows take about 9,000 bytes.
        ensure!(largest < 3000, Contract, "an object of an index has {largest} bytes");
        ensure!(most < 200, Garbage, "the store has had {most} objects of indexes");
        Ok(())
    });
}

#[test]
fn an_index_of_many_pieces_loses_a_deleted_sleepers_tags_in_time() {
    let adjust = |plan: &mut Plan| {
        with_budget(plan, 100, BUDGET);
        (plan.has_tags, plan.config.checkpoint_interval) = (true, Duration::from_secs(4));
        plan.config.erase_within = plan.config.least_erase_within();
        // The size of a piece follows from that.
        plan.config.tuning.memory.parts_of_least_budget = 24;
    };
    tell_with(adjust, |world| {
        (0..100).try_for_each(|actor| world.place(actor, HOME))?;
        world.use_each(0..100)?;
        let erase_within = world.plan.config.erase_within.as_micros() as u64;
        world.run_for(erase_within)?;
        let turn = world.find_the_sleeper()?.tags["turn"][0].parse().ok();
        let tags = crate::queries::tags(1, turn).expect("they are within the limits");
        let has_tags = |world: &World| {
            let mut objects = world.objects.stored.values();
            objects.any(|bytes| bytes.windows(tags.len()).any(|it| it == tags))
        };
        assert!(has_tags(world));
        world.delete(SAVED)?;
        world.run_for(erase_within)?;
        ensure!(!has_tags(world), Garbage, "its tags are still in the store");
        // The story ends with a word from all actors at once.
        world.plan.config.budget_bytes *= 100;
        world.lose_all_memory()
    });
}

#[test]
fn a_tombstone_sleeps_with_its_receipt_and_is_forgotten_in_the_end() {
    tell_with(
        |plan| plan.config.max_idle_bytes = 0,
        |world| {
            world.place(SAVED, HOME)?;
            world.ask_and_let_sleep(SAVED, Deed::Nothing)?;
            world.delete(SAVED)?;
            world.run_for(150 * SECOND)?;
            let bytes = world.awake_bytes(HOME)?;
            ensure!(bytes == 0, Progress, "its tombstone is in memory, with {bytes} bytes");
            let fetches = world.status(HOME)?.counters.fetches;
            world.run_for(700 * SECOND)?;
            let status = world.status(HOME)?;
            let fetches = status.counters.fetches - fetches;
            ensure!(
                status.tombstones == 0 && fetches == 1,
                Progress,
                "{fetches} fetches: {status:?}"
            );
            Ok(())
        },
    );
}

#[test]
fn an_answer_that_was_read_leaves_its_actors_image() {
    tell_with(
        |plan| plan.real_time = RealTime(0),
        |world| {
            world.place(SAVED, HOME)?;
            let seat = world.sit(SAVED)?;
            world.ask(seat, Deed::Fetch(500_000))?;
            world.run_for(2 * SECOND)?;
            let used = world.status(HOME)?.memory.used_bytes;
            ensure!(used < 10_000, Progress, "the actor still counts as {used} bytes");
            Ok(())
        },
    );
}

/// The rooms come to four times the budget, and each has a timer that is due after the rollback.
#[test]
fn actors_that_wait_for_a_release_leave_their_room_to_the_others() {
    const MATCH: u32 = 5;
    let rooms = || (1..96).step_by(6);
    let adjust = |plan: &mut Plan| {
        with_budget(plan, 96, 200_000);
        (plan.nodes, plan.keeps_version, plan.adds_rooms) = (4, false, true);
    };
    let timer = |ms| Deed::Later(Occasion::Timer { ms, repeats: false }, Deed::Nothing.into());
    tell_with(adjust, |world| {
        world.running().into_iter().try_for_each(|host| upgrade(world, host))?;
        for actor in rooms() {
            world.ask_and_let_sleep(
                actor,
                Deed::Both(Deed::Resize(50_000).into(), timer(65_000).into()),
            )?;
        }
        world.go_back(SECOND)?;
        world.run_for(2 * SECOND)?;
        world.wait_until("the old game doesn't take over", World::unrest)?;
        rooms().chain([MATCH]).try_for_each(|actor| world.place(actor, HOME))?;
        world.run_for(80 * SECOND)?;
        let status = world.status(HOME)?;
        ensure!(status.memory.waiting == 0, Progress, "actors wait for room: {:?}", status.memory);
        ensure!(status.problems.iter().any(|it| names_a_wait(it)), Contained, "no room is named");
        ensure!(world.awake_bytes(HOME)? < 50_000, Progress, "their images stay in memory");
        world.ask_and_let_sleep(MATCH, Deed::Nothing)?;
        world.come_forward_again()
    });
}

#[test]
#[should_panic(expected = "is listed as Some(Asleep)")]
fn known_issue_a_tombstone_that_sleeps_with_parked_inputs_is_listed_as_ended() {
    tell_with(
        |_| {},
        |world| {
            world.ask_and_let_sleep(SAVED, Deed::Tell(KEEPER, Deed::OnlyIn(2).into()))?;
            for _ in 0..100 {
                let summary = world.show(address(KEEPER))?.map(|it| it.summary);
                let shown = summary.filter(|it| it.parked_inputs == 1).map(|it| it.condition);
                ensure!(shown == Some(Condition::Ended), Contract, "it is listed as {shown:?}");
                world.run_for(SECOND / 10)?;
            }
            Ok(())
        },
    );
}

/// Each room closes its player's channel behind an answer, while the player is away. Together they are twice the budget.
#[test]
fn actors_that_leave_memory_keep_their_last_deliveries_for_a_token_that_no_longer_covers_them() {
    const ROOMS: u32 = 16;
    let adjust = |plan: &mut Plan| with_budget(plan, 4 * ROOMS, 400_000);
    tell_with(adjust, |world| {
        let mut seats = Vec::new();
        for room in (0..ROOMS).map(|it| 3 + 4 * it) {
            world.place(room, HOME)?;
            let seat = world.sit(room)?;
            world.ask(seat, Deed::Resize(50_000))?;
            world.stop_reading(seat.player, true);
            world.send_from(seat, Deed::Both(Deed::Push.into(), Deed::Kick.into()))?;
            world.run_for(SECOND / 10)?;
            world.player_vanishes(seat.player);
            seats.push(seat);
        }
        world.run_for(2 * A_ROUND)?;
        ensure!(!seats.iter().any(|it| world.is_answered(*it)), Contract, "one has read its last");
        world.players.have_narrow_tokens = true;
        for seat in seats {
            world.player_returns(seat.player)?;
            world.stop_reading(seat.player, false);
            world.until("the close", |world| world.closing_code(seat).is_some())?;
            let code = world.closing_code(seat);
            let has_all = world.is_answered(seat) && code == Some(Code::Ended);
            ensure!(has_all, NothingLost, "a channel is closed as {code:?} without its answer");
        }
        world.players.have_narrow_tokens = false;
        Ok(())
    });
}
