//! What becomes of a sleeper's tags, which no turn keeps right.

use std::time::Duration;

use decant_core::api::actors::{ActorName, Remedy};
use decant_core::api::operator::Command;
use decant_core::api::tags::{Hit, Query};

use super::releases::upgrade;
use super::stage::{A_ROUND, SAVED, tell_with};
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::game::{CHANGED_KIND, address};
use crate::queries;
use crate::world::{Host, World};

const HOME: Host = 1;

impl World {
    fn find_the_sleeper(&mut self) -> Result<Hit, Violation> {
        let hits = self.find_all(Query::of(CHANGED_KIND))?.unwrap_or_default();
        let hit = hits.into_iter().find(|it| it.key == address(SAVED).key());
        ensure!(hit.is_some(), Queries, "no complete answer has the sleeper");
        Ok(hit.expect("that was just checked"))
    }

    fn require_tags_of(&mut self, game: &str) -> Verdict {
        self.run_for(2 * SECOND)?;
        let hit = self.find_the_sleeper()?;
        ensure!(hit.tags["game"] == [game], Queries, "game {game} runs, and finds {hit:?}");
        for host in self.running() {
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
