//! Both copies of one object of n1's index are lost.

use std::time::Duration;

use decant_core::ids::NodeId;

use super::stage::{SAVED, tell_with};
use crate::Plan;
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{World, is_index};

const EARLY: u32 = 3;

/// The keys of n1's indexes, the oldest first.
fn indexes(world: &World) -> Vec<String> {
    let writer = world.node_on(1).expect("it runs").to_string();
    let keys = world.objects.stored.keys().filter(|it| it.contains(&writer) && it.ends_with("-0"));
    let mut keys = Vec::from_iter(keys.cloned());
    keys.sort_by_key(|it| it.rsplit('-').nth(1).and_then(|it| it.parse::<u32>().ok()));
    keys
}

/// One actor sleeps, and another runs until the index has three objects. Returns the keys of the chain.
fn grow_a_chain(world: &mut World) -> Result<Vec<String>, Violation> {
    [SAVED, EARLY].into_iter().try_for_each(|actor| world.place(actor, 1))?;
    world.put_to_bed(EARLY)?;
    let seat = world.sit_at(0, SAVED)?;
    world.wait_until("the chain stays short", |world| {
        world.ask(seat, Deed::Nothing)?;
        world.run_for(3 * SECOND)?;
        Ok((indexes(world).len() < 3).then(String::new))
    })?;
    Ok(indexes(world))
}

fn lose(world: &mut World, index: &str) {
    world.objects.stored.retain(|key, _| !(is_index(key) && key.starts_with(index)));
}

fn salvage(world: &mut World, dead: NodeId) -> Verdict {
    world.start(1);
    world.operator.has_salvaged = true;
    world.wait_until("the salvage doesn't end", |world| {
        world.order_salvage(dead);
        let is_over = world.operator.loss.is_some() && world.all_problems()?.is_empty();
        Ok((!is_over).then(String::new))
    })
}

fn tell(story: impl Fn(&mut World) -> Verdict) {
    let adjust = |plan: &mut Plan| plan.config.erase_within = Duration::from_secs(3600);
    tell_with(adjust, story);
}

/// The judge finds every turn, since each actor's newest place is in another object of the index.
#[test]
fn a_salvage_reads_the_later_indexes_and_the_log_past_a_lost_one() {
    tell(|world| {
        let (chain, dead) = (grow_a_chain(world)?, world.node_on(1).expect("it runs"));
        world.objects.down_until = world.now() + SECOND;
        let seat = world.sit_at(0, SAVED)?;
        world.stand_up(seat)?;
        world.power_off(1)?;
        lose(world, &chain[chain.len() - 2]);
        salvage(world, dead)?;
        let loss = world.operator.loss.take();
        let is_right = loss.as_ref().is_some_and(|it| it.empty.is_empty() && !it.from_store);
        ensure!(is_right, NothingLost, "it says {loss:?}");
        Ok(())
    });
}

/// The log is trimmed seldom, so it begins before the index that has an actor anew.
#[test]
#[should_panic(expected = "NothingLost")]
fn known_issue_a_salvage_keeps_the_turns_that_follow_an_index_after_the_start_of_the_log() {
    let adjust = |plan: &mut Plan| {
        plan.config.erase_within = Duration::from_secs(3600);
        plan.config.checkpoint_interval = Duration::from_secs(4);
        // An actor that falls asleep logs its place.
        plan.config.sleep_after = Duration::from_secs(600);
        plan.config.tuning.log.trim_gap_per_node = Duration::from_secs(10) / plan.nodes as u32;
    };
    tell_with(adjust, |world| {
        // So many actors keep the chain from being renewed.
        let all = [SAVED, EARLY].into_iter().chain((100..).step_by(12).take(30));
        for actors in [Vec::from_iter(all), vec![SAVED]] {
            for actor in actors {
                world.place(actor, 1)?;
                let seat = world.sit_at(0, actor)?;
                world.stand_up(seat)?;
            }
            world.run_for(25 * SECOND)?;
        }
        let (chain, dead) = (indexes(world), world.node_on(1).expect("it runs"));
        // The log is trimmed once more, and then not for ten seconds.
        let seat = world.sit_at(0, SAVED)?;
        world.stand_up(seat)?;
        world.run_for(5 * SECOND)?;
        let seat = world.sit_at(0, EARLY)?;
        world.run_for(5 * SECOND)?;
        world.objects.down_until = world.now() + SECOND;
        world.ask(seat, Deed::Nothing)?;
        // A replica that keeps running would tell of the later checkpoint.
        (0..5).try_for_each(|host| world.power_off(host))?;
        lose(world, &chain[chain.len() - 1]);
        [0, 2, 3, 4].into_iter().for_each(|host| world.start(host));
        salvage(world, dead)
    });
}

/// The story's end takes all memory.
#[test]
fn a_living_node_replaces_an_index_of_which_an_object_is_lost() {
    tell(|world| {
        let chain = grow_a_chain(world)?;
        lose(world, &chain[0]);
        world.run_for(5 * SECOND)
    });
}
