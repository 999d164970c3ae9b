//! What becomes of tags that no turn keeps right, and when a query may call itself complete.

use std::time::Duration;

use bytes::Bytes;
use decant_core::api::actors::{ActorName, Remedy};
use decant_core::api::operator::Command;
use decant_core::api::tags::{Found, Hit, Query};
use decant_core::driver::Event;

use super::releases::upgrade;
use super::stage::{A_ROUND, SAVED, tell_with};
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{CHANGED_KIND, Deed, RealTime, address};
use crate::world::{Host, World};
use crate::{Plan, queries};

const HOME: Host = 1;
/// An actor of the other kind.
const MATCH: u32 = 2;

impl World {
    pub(super) fn find_the_sleeper(&mut self) -> Result<Hit, Violation> {
        let hits = self.find_all(Query::of(CHANGED_KIND))?.unwrap_or_default();
        let hit = hits.into_iter().find(|it| it.key == address(SAVED).key());
        ensure!(hit.is_some(), Queries, "no complete answer has the sleeper");
        Ok(hit.expect("that was just checked"))
    }

    fn first_page(&mut self, host: Host, kind: &str) -> Result<Found, Violation> {
        let found = self.find(host, Query::of(kind))?;
        ensure!(found.is_some(), Queries, "n{host} gives no answer");
        Ok(found.expect("that was just checked"))
    }

    /// Each node must find the sleeper, and call that complete unless two games run.
    fn require_tags_of(&mut self, game: &str) -> Verdict {
        self.run_for(2 * SECOND)?;
        let processes = || self.machines.iter().flat_map(|it| &it.process);
        let is_mixed = processes().any(|it| it.upgraded) && processes().any(|it| !it.upgraded);
        for host in self.running() {
            let found = self.first_page(host, CHANGED_KIND)?;
            let hit = found.actors.iter().find(|it| it.key == address(SAVED).key());
            let is_right = hit.is_some_and(|it| it.tags["game"] == [game]);
            ensure!(is_right, Queries, "game {game} has it, and n{host} finds {found:?}");
            ensure!(found.complete != is_mixed, Queries, "n{host} finds {found:?}");
            let status = self.status(host)?;
            ensure!(status.actors == status.asleep, Queries, "an actor has woken");
        }
        Ok(())
    }
}

#[test]
fn a_sleeper_gets_the_tags_of_a_release_and_of_its_rollback_without_waking() {
    tell_with(
        |plan| plan.has_tags = true,
        |world| {
            world.place(SAVED, HOME)?;
            world.put_to_bed(SAVED)?;
            world.require_tags_of("1")?;
            upgrade(world, HOME)?;
            world.place(SAVED, HOME)?;
            world.require_tags_of("2")?;
            world.go_back(SECOND)?;
            world.run_for(2 * SECOND)?;
            world.wait_until("the old game doesn't take over", World::unrest)?;
            world.require_tags_of("1")?;
            world.come_forward_again()
        },
    );
}

#[test]
fn status_names_a_sleeper_whose_tags_a_release_has_spoiled_until_the_rollback() {
    let is_named = |world: &mut World| -> Result<bool, Violation> {
        let mut is_named = false;
        for host in world.running() {
            let status = world.status(host)?;
            let advice = format!("decant actor show {}", status.address_key.id_of(&address(SAVED)));
            is_named |= status.warnings.iter().any(|it| it.contains(&advice));
        }
        Ok(is_named)
    };
    tell_with(
        |plan| plan.has_tags = true,
        |world| {
            world.place(SAVED, HOME)?;
            world.put_to_bed(SAVED)?;
            world.history().release_spoils_tags = true;
            upgrade(world, HOME)?;
            world.place(SAVED, HOME)?;
            world.run_for(2 * SECOND)?;
            ensure!(is_named(world)?, Queries, "no status names the sleeper");
            world.go_back(SECOND)?;
            world.run_for(2 * SECOND)?;
            world.wait_until("the old game doesn't take over", World::unrest)?;
            world.require_tags_of("1")?;
            ensure!(!is_named(world)?, Queries, "a status still names the sleeper");
            world.history().release_spoils_tags = false;
            world.come_forward_again()
        },
    );
}

#[test]
fn a_sleepers_tags_count_in_the_budget_of_the_node_that_has_it() {
    tell_with(
        |plan| plan.has_tags = true,
        |world| {
            world.place(SAVED, HOME)?;
            world.put_to_bed(SAVED)?;
            world.place(SAVED, HOME + 1)?;
            world.run_for(SECOND)?;
            let [left, came] = [world.status(HOME)?.memory, world.status(HOME + 1)?.memory];
            let is_right = left.used_bytes == 0 && came.used_bytes >= 240 + 3 * 40;
            ensure!(is_right, Contract, "its old node has {left:?}, and its new one {came:?}");
            Ok(())
        },
    );
}

/// The others make the checkpoints' index large, so that it goes on only by its changes.
#[test]
fn a_deleted_sleepers_tags_leave_the_store() {
    tell_with(
        |plan| {
            (plan.has_tags, plan.actors) = (true, 120);
            plan.config.checkpoint_interval = Duration::from_secs(1);
            plan.config.erase_within = Duration::from_secs(30);
        },
        |world| {
            for actor in (1..120).step_by(6).chain([SAVED]) {
                world.place(actor, HOME)?;
                world.put_to_bed(actor)?;
            }
            world.run_for(4 * A_ROUND)?;
            let turn = world.find_the_sleeper()?.tags["turn"][0].parse().ok();
            let tags = queries::tags(1, turn).expect("they are within the limits");
            let has_tags = |world: &World| {
                let mut objects = world.objects.stored.values();
                objects.any(|bytes| bytes.windows(tags.len()).any(|it| it == tags))
            };
            assert!(has_tags(world));
            world.order(HOME, Command::Treat(ActorName::Address(address(SAVED)), Remedy::Delete));
            world.run_for(SECOND)?;
            world.history().note_deletion(&address(SAVED));
            world.run_for(world.plan.config.erase_within.as_micros() as u64)?;
            ensure!(!has_tags(world), Garbage, "its tags are still in the store");
            Ok(())
        },
    );
}

#[test]
fn a_drained_node_keeps_no_tags_in_the_store_and_can_come_back() {
    tell_with(
        |plan| (plan.has_tags, plan.config.erase_within) = (true, Duration::from_secs(30)),
        |world| {
            world.place(SAVED, HOME)?;
            world.put_to_bed(SAVED)?;
            world.run_for(A_ROUND)?;
            let turn = world.find_the_sleeper()?.tags["turn"][0].parse().ok();
            let tags = queries::tags(1, turn).expect("they are within the limits");
            // No checkpoint follows the sleeper's move.
            world.order_drain(HOME, Command::Drain);
            world.until_safe(HOME, 30 * SECOND)?;
            let owner = world.owner(SAVED)?;
            world.order(owner, Command::Treat(ActorName::Address(address(SAVED)), Remedy::Delete));
            world.run_for(SECOND)?;
            world.history().note_deletion(&address(SAVED));
            world.run_for(world.plan.config.erase_within.as_micros() as u64)?;
            let has_tags = |bytes: &Bytes| bytes.windows(tags.len()).any(|it| it == tags);
            ensure!(!world.objects.stored.values().any(has_tags), Garbage, "its tags have stayed");

            world.order(HOME, Command::Uncordon);
            world.place(MATCH, HOME)?;
            world.sit(MATCH)?;
            world.power_off(HOME)
        },
    );
}

/// Its lease seems to last, and the index's last change was committed long ago.
#[test]
fn a_node_that_was_suspended_shows_nothing_of_the_shards_that_it_has_lost() {
    tell_with(
        |plan| (plan.has_tags, plan.config.sleep_after) = (true, Duration::from_secs(600)),
        |world| {
            world.place(SAVED, HOME)?;
            let seat = world.sit_at(0, SAVED)?;
            world.run_for(SECOND)?;
            world.isolate(HOME);
            world.suspend(HOME, 15 * SECOND);
            world.ask(seat, Deed::Nothing)?;
            world.until("its return", |world| !world.is_paused(HOME))?;
            let id = world.plan.config.fresh_address_key.id_of(&address(SAVED));
            let query = Query::of(CHANGED_KIND).from(Some(id.to_string())).limit(1);
            world.find(HOME, query).map(drop)
        },
    );
}

#[test]
fn a_query_shows_the_save_that_a_slow_turn_has_left_to_the_host_even_after_a_crash() {
    let real_time = |plan: &mut Plan| {
        (plan.has_tags, plan.real_time) = (true, RealTime(1 << MATCH));
        plan.config.sleep_after = Duration::from_secs(30);
    };
    tell_with(real_time, |world| {
        world.place(MATCH, HOME)?;
        let seat = world.sit(MATCH)?;
        world.run_for(SECOND / 2)?;
        world.ask(seat, Deed::Nothing)?;
        let saved = world.first_page(0, "match")?;
        world.be_shown(seat, Deed::Nothing)?;
        world.machines[HOME].next_turn_takes = Some(2 * SECOND);
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(SECOND)?;
        let found = world.first_page(0, "match")?;
        ensure!(found.complete && found != saved, Queries, "it still finds {found:?}");
        // The judge demands that no later answer is older.
        world.power_off(HOME)?;
        while !world.is_answered(seat) {
            world.begin_query(0, Query::of("match"));
            world.run_for(20 * MILLISECOND)?;
        }
        Ok(())
    });
}

#[test]
fn an_actor_that_waits_for_room_hides_no_other() {
    let no_least_budget = |plan: &mut Plan| {
        (plan.has_tags, plan.actors) = (true, 60);
        plan.config.tuning.memory.parts_of_least_budget = u64::MAX;
    };
    tell_with(no_least_budget, |world| {
        let sleepers = [1, 7, 13, 19, 25, 31, 5, 11, 17, 23, 29, 35];
        sleepers.into_iter().try_for_each(|actor| world.put_to_bed(actor))?;
        let seat = world.sit(41)?;
        world.ask(seat, Deed::Nothing)?;
        world.run_for(SECOND)?;
        let owner = world.owner(41)?;
        let others = Vec::from_iter(world.running().into_iter().filter(|it| *it != owner));
        others.iter().for_each(|it| world.post(*it, Event::Resident(u64::MAX)));
        world.power_off(owner)?;
        let rooms = world.first_page(others[0], CHANGED_KIND)?;
        ensure!(rooms.complete && rooms.actors.len() == 6, Queries, "it finds {rooms:?}");
        let matches = world.first_page(others[0], "match")?;
        ensure!(matches.actors.len() == 6 + usize::from(matches.complete), Queries, "{matches:?}");
        others.iter().for_each(|it| world.post(*it, Event::Resident(0)));
        Ok(())
    });
}

#[test]
fn sleepers_whose_tags_hang_keep_no_other_from_its_new_tags() {
    tell_with(
        |plan| (plan.has_tags, plan.actors) = (true, 20),
        |world| {
            for actor in [SAVED, 7, 13] {
                world.place(actor, HOME)?;
                world.put_to_bed(actor)?;
            }
            let last = world.history().last_seen();
            world.history().release_hangs_on.extend([7, 13].map(|it| last[&address(it)]));
            upgrade(world, HOME)?;
            [7, 13, SAVED].into_iter().try_for_each(|actor| world.place(actor, HOME))?;
            world.require_tags_of("2")?;
            world.history().release_hangs_on.clear();
            Ok(())
        },
    );
}
