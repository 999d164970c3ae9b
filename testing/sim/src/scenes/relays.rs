//! The nodes from which others have the directory's changes die, stall or are cut off.

use decant_core::api::directory::Txn;

use super::stage::{SAVED, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Host, World};

/// A neighbour's pong, and the patience with two relays.
const TIME_TO_GO_ELSEWHERE: Micros = 1200 * MILLISECOND;
/// The same if no neighbour knows better, so that it takes a probe of the directory.
const TIME_TO_GO_ELSEWHERE_ALONE: Micros = 2 * SECOND;

/// Two roots, four relays below them, and three nodes below those.
fn tree(plan: &mut Plan) {
    plan.nodes = 9;
    plan.use_relays(2, 2);
}

#[test]
fn only_the_roots_of_each_zone_watch_and_all_others_keep_up() {
    let two_zones = |plan: &mut Plan| {
        (plan.nodes, plan.zones) = (12, 2);
        plan.use_relays(2, 2);
    };
    tell_with(two_zones, |world| {
        world.come_to_rest()?;
        ensure!(world.watchers().len() == 4, Progress, "{:?} watch", world.watchers());
        world.expect_news_within(30 * MILLISECOND, &[])
    });
}

#[test]
fn followers_of_a_relay_that_dies_learn_of_its_death() {
    tell_with(tree, |world| {
        let roots = world.come_to_rest()?;
        world.place(SAVED, roots[0])?;
        let seat = world.sit_at(roots[1], SAVED)?;
        world.power_off(roots[0])?;
        world.send_from(seat, Deed::Nothing)?;
        world.expect_news_within(TIME_TO_GO_ELSEWHERE, &[])?;
        world.run_for(3 * SECOND)?;
        ensure!(world.is_answered(seat), Progress, "the actor still waits");
        Ok(())
    });
}

#[test]
fn nodes_watch_for_themselves_while_every_root_is_stalled_and_no_longer() {
    tell_with(tree, |world| {
        let roots = world.come_to_rest()?;
        let until = world.now() + 5 * SECOND;
        roots.iter().for_each(|root| world.machines[*root].watch_lags_until = until);
        world.expect_news_within(TIME_TO_GO_ELSEWHERE_ALONE, &roots)?;
        ensure!(world.watchers().len() > 2, Progress, "the news came from nowhere");
        let later = world.come_to_rest()?;
        ensure!(later == roots, Progress, "{later:?} still watch");
        Ok(())
    });
}

#[test]
fn a_root_that_is_cut_off_from_the_directory_for_good_delays_its_followers_once() {
    tell_with(tree, |world| {
        let roots = world.come_to_rest()?;
        world.cut_directory(roots[0], Micros::MAX);
        world.expect_news_within(TIME_TO_GO_ELSEWHERE, &roots[..1])?;
        (0..25).try_for_each(|_| {
            world.run_for(SECOND)?;
            world.expect_news_within(50 * MILLISECOND, &roots[..1])
        })
    });
}

#[test]
fn a_node_that_hears_no_relay_watches_for_itself() {
    let patient = |plan: &mut Plan| {
        tree(plan);
        plan.config.failure_timeout *= 2;
    };
    tell_with(patient, |world| {
        let roots = world.come_to_rest()?;
        let leaf = *world.ring_after(roots[0]).last().expect("there are others");
        for other in world.ring_after(leaf) {
            world.delay_packets(other, leaf, TIME_TO_GO_ELSEWHERE_ALONE);
        }
        world.expect_news_within(TIME_TO_GO_ELSEWHERE_ALONE, &[])?;
        ensure!(world.watches(leaf), Progress, "the news came from nowhere");
        Ok(())
    });
}

/// It keeps no update, so it can't tell a follower what that has missed.
#[test]
fn a_follower_whose_link_has_lost_updates_takes_no_later_ones_in_their_place() {
    let forgetful = |plan: &mut Plan| {
        tree(plan);
        plan.config.tuning.directory.keep_updates = Default::default();
    };
    tell_with(forgetful, |world| {
        let roots = world.come_to_rest()?;
        let nodes = Vec::from_iter(world.running().into_iter().filter_map(|it| world.node_on(it)));
        for root in Vec::from_iter(roots.iter().filter_map(|it| world.node_on(*it))) {
            nodes.iter().for_each(|other| world.break_link(root, *other));
        }
        for _ in 0..10 {
            world.write_news()?;
            world.run_for(30 * MILLISECOND)?;
        }
        world.expect_news_within(TIME_TO_GO_ELSEWHERE, &[])
    });
}

#[test]
fn a_lost_zone_takes_no_other_zones_relays_along() {
    let three_zones = |plan: &mut Plan| {
        (plan.nodes, plan.zones) = (9, 3);
        plan.use_relays(1, 1);
    };
    tell_with(three_zones, |world| {
        world.come_to_rest()?;
        [0, 3, 6].into_iter().try_for_each(|host| world.power_off(host))?;
        world.expect_news_within(30 * MILLISECOND, &[])
    });
}

impl World {
    fn watchers(&self) -> Vec<Host> {
        let mut watchers =
            Vec::from_iter(self.running().into_iter().filter(|it| self.watches(*it)));
        watchers.sort_by_key(|host| self.node_on(*host));
        watchers
    }

    /// Waits until no relay is shunned any more, and returns the roots.
    fn come_to_rest(&mut self) -> Result<Vec<Host>, Violation> {
        self.run_for(
            self.plan.config.tuning.directory.shun_for.as_micros() as Micros + 2 * SECOND,
        )?;
        Ok(self.watchers())
    }

    fn write_news(&mut self) -> Verdict {
        let write = vec![("news".into(), Some(self.directory.count().to_string()))];
        self.land(None, Txn { expect: Vec::new(), write })
    }

    fn expect_news_within(&mut self, limit: Micros, excused: &[Host]) -> Verdict {
        self.write_news()?;
        let count = self.directory.count();
        self.run_for(limit)?;
        let is_behind =
            |host: &Host| !excused.contains(host) && self.changes_seen_by(*host) < count;
        let behind = Vec::from_iter(self.running().into_iter().filter(is_behind));
        ensure!(behind.is_empty(), Progress, "{behind:?} have yet to hear the news");
        Ok(())
    }
}
