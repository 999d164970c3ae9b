//! Queries beyond what the cluster can do cost time, and only for whoever makes them.

use std::time::Duration;

use decant_core::api::tags::Query;

use super::stage::{SAVED, tell_with, tell_with_any_hosts};
use crate::Plan;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::{CHANGED_KIND, Deed, address};
use crate::world::{Host, World};

const HOME: Host = 1;

fn plan(plan: &mut Plan) {
    (plan.has_tags, plan.config.sleep_after) = (true, Duration::from_secs(600));
}

impl World {
    /// Runs until so many queries have ended, and demands that all were complete.
    fn until_found(&mut self, count: usize) -> Verdict {
        self.until("each query's end", |world| world.queries.answers.len() == count)?;
        let answers = std::mem::take(&mut self.queries.answers);
        let bad = answers.values().find(|it| !it.as_ref().is_ok_and(|it| it.complete));
        ensure!(bad.is_none(), Queries, "a query has ended with {bad:?}");
        Ok(())
    }
}

#[test]
fn a_slow_owner_gets_each_question_once() {
    tell_with_any_hosts(plan, |world| {
        world.place(SAVED, HOME)?;
        world.sit(SAVED)?;
        let mut messages = Vec::new();
        for delay in [0, 700 * MILLISECOND] {
            let before = world.totals.peer_messages;
            world.congest_link(0, HOME, delay);
            (0..300).for_each(|_| _ = world.begin_query(0, Query::of(CHANGED_KIND)));
            world.run_for(2 * SECOND)?;
            world.until_found(300)?;
            messages.push(world.totals.peer_messages - before);
        }
        ensure!(
            messages[1] < messages[0] + 300,
            Contract,
            "300 queries took {messages:?} messages"
        );
        Ok(())
    });
}

/// The page ends before that owner's ids.
#[test]
fn a_slow_owner_holds_up_only_the_queries_that_need_it() {
    tell_with(plan, |world| {
        let id = |actor| world.plan.config.fresh_address_key.id_of(&address(actor));
        let (first, last) = if id(SAVED) < id(3) { (SAVED, 3) } else { (3, SAVED) };
        let query = Query::of(CHANGED_KIND).from(Some(id(first).to_string())).limit(1);
        world.place(last, HOME)?;
        world.place(first, HOME + 1)?;
        world.sit(first)?;
        world.congest_link(0, HOME, 900 * MILLISECOND);
        let began = world.now();
        (0..1000).for_each(|_| _ = world.begin_query(0, query.clone()));
        world.until_found(1000)?;
        let took = world.now() - began;
        ensure!(took < 800 * MILLISECOND, Undisturbed, "they took {took} µs");
        Ok(())
    });
}

#[test]
fn a_question_that_a_broken_link_has_lost_is_asked_again() {
    tell_with_any_hosts(plan, |world| {
        world.place(SAVED, HOME)?;
        world.congest_link(0, HOME, 100 * MILLISECOND);
        world.begin_query(0, Query::of(CHANGED_KIND));
        world.run_for(50 * MILLISECOND)?;
        let [asker, owner] = [0, HOME].map(|it| world.node_on(it).expect("it runs"));
        world.break_link(asker, owner);
        world.until_found(1)
    });
}

#[test]
fn a_players_queries_wait_for_each_other_and_all_end_though_their_actor_moves() {
    tell_with(plan, |world| {
        world.place(SAVED, HOME)?;
        let [glutton, other] = [world.sit(SAVED)?, world.sit(SAVED)?];
        world.machines[HOME].effect_time = Some(SECOND);
        let before = world.machines[HOME].effects_started;
        world.ask(glutton, Deed::Find(300))?;
        world.ask(other, Deed::Find(1))?;
        world.run_for(100 * MILLISECOND)?;
        let started = world.machines[HOME].effects_started - before;
        ensure!(started == 32 + 1, Contract, "{started} queries have started");
        world.run_for(SECOND)?;
        let started = world.machines[HOME].effects_started - before;
        ensure!(started == 2 * 32 + 1, Contract, "{started} queries have started in two rounds");
        world.place(SAVED, HOME + 1)?;
        world.until("each query's end", |world| world.history().effects.len() == 301)
    });
}
