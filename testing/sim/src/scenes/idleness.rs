//! What idle players and actors cost, counted in workers' jobs and in mail between nodes.

use std::time::Duration;

use super::stage::{SAVED, Seat, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Slowness, World};

const ACTORS: u32 = 24;

fn with_many_actors(plan: &mut Plan) {
    plan.actors = ACTORS;
    plan.config.sleep_after = Duration::from_secs(2);
}

impl World {
    /// Seats players at these actors in turn, and waits until all that follows from that is over.
    fn fill(&mut self, actors: impl Iterator<Item = u32>) -> Result<Vec<Seat>, Violation> {
        let seats = actors.map(|actor| self.sit(actor)).collect();
        self.run_for(10 * SECOND)?;
        seats
    }

    /// The jobs and the mail of a `deed`, and of the `span` after it.
    fn cost_of(
        &mut self,
        span: Micros,
        deed: impl FnOnce(&mut Self) -> Verdict,
    ) -> Result<(u64, u64), Violation> {
        let (jobs, mail) = (self.totals.jobs, self.totals.mail);
        deed(self)?;
        self.run_for(span)?;
        Ok((self.totals.jobs - jobs, self.totals.mail - mail))
    }
}

#[test]
fn idle_sessions_cost_no_visit_and_one_digest_for_each_pair_of_nodes_in_a_round() {
    stay_idle_with(1);
}

#[test]
fn idle_sessions_cost_one_such_digest_for_each_partition_at_most() {
    stay_idle_with(4);
}

fn stay_idle_with(partitions: usize) {
    let change = |plan: &mut Plan| {
        with_many_actors(plan);
        plan.partitions = partitions;
    };
    tell_with(change, |world| {
        for actor in 0..ACTORS {
            world.place(actor, actor as usize % 5)?;
        }
        (0..ACTORS).try_for_each(|actor| world.sit_and_watch(actor).map(drop))?;
        let seats = world.fill((0..ACTORS).cycle().take(200))?;
        let (jobs, mail) = world.cost_of(120 * SECOND, |_| Ok(()))?;
        ensure!(
            jobs == 0 && mail <= 3 * 5 * 4 * partitions as u64,
            Progress,
            "{jobs} jobs and {mail} frames"
        );
        let is_news = |it: &Input| matches!(it, Input::Doubt(_) | Input::Away(_) | Input::Leave(_));
        let has_news = world.history().any_turn(|turn| is_news(&turn.input));
        ensure!(!has_news, Undisturbed, "an actor has missed an idle client");
        seats.into_iter().try_for_each(|seat| world.ask(seat, Deed::Nothing))
    });
}

#[test]
fn few_idle_channels_attach_after_a_move_and_all_get_the_next_broadcast() {
    tell_with(with_many_actors, |world| {
        world.place(SAVED, 0)?;
        let seats = world.fill([SAVED; 100].into_iter())?;
        let (_, mail) = world.cost_of(5 * SECOND, |world| world.place(SAVED, 1))?;
        ensure!(mail < 40, Progress, "the move took {mail} frames of mail");
        world.ask(seats[0], Deed::Broadcast)
    });
}

#[test]
fn the_confirmation_of_a_letter_costs_no_visit() {
    let without_checkpoints = |plan: &mut Plan| {
        plan.config.sleep_after = Duration::from_secs(60);
        plan.config.checkpoint_interval = Duration::from_secs(60);
    };
    tell_with(without_checkpoints, |world| {
        let seats = world.fill([SAVED, 3].into_iter())?;
        let tell = || Deed::Tell(3, Box::new(Deed::Nothing));
        world.cost_of(SECOND, |world| world.ask(seats[0], tell()))?;
        let (jobs, _) = world.cost_of(SECOND, |world| world.ask(seats[0], tell()))?;
        ensure!(jobs == 2, Progress, "two turns took {jobs} jobs");
        Ok(())
    });
}

#[test]
fn small_turns_run_together_before_a_distant_commit_and_do_not_miss_it() {
    const INTERVAL: Micros = 50 * MILLISECOND;
    let with_a_long_interval = |plan: &mut Plan| {
        with_many_actors(plan);
        plan.config.commit_interval = Duration::from_micros(INTERVAL);
        (plan.config.commit_halvings, plan.turn_time) = (0, Some(20));
    };
    tell_with(with_a_long_interval, |world| {
        [SAVED, 3].into_iter().try_for_each(|actor| world.place(actor, 0))?;
        let seats = world.fill([SAVED, 3].into_iter())?;
        (0..3).try_for_each(|_| world.ask(seats[0], Deed::Nothing))?;
        world.run_for(INTERVAL / 10)?;
        let (began, turns) = (world.now(), world.history().count_turns(|_| true));
        for &seat in &seats {
            world.send_from(seat, Deed::Nothing)?;
            world.run_for(INTERVAL / 5)?;
        }
        let early = world.history().count_turns(|_| true) - turns;
        ensure!(early == 0, Progress, "{early} turns ran alone");
        // It is back only after the log's grace.
        world.machines[0].next_turn_takes = Some(4 * MILLISECOND);
        world.until("the answers", |world| seats.iter().all(|it| world.is_answered(*it)))?;
        let took = world.now() - began;
        ensure!(took < INTERVAL * 3 / 2, Progress, "the answers took {took} µs");
        Ok(())
    });
}

#[test]
fn a_node_that_waits_for_a_core_commits_less_often_until_that_has_passed() {
    const INTERVAL: Duration = Duration::from_millis(2);
    let with_many_clients = |plan: &mut Plan| {
        with_many_actors(plan);
        (plan.config.commit_interval, plan.config.commit_halvings) = (INTERVAL, 0);
        plan.config.tuning.log.few_clients = 0;
    };
    tell_with(with_many_clients, |world| {
        world.place(SAVED, 0)?;
        let seat = world.sit(SAVED)?;
        for (pass, longest) in [(3 * MILLISECOND, INTERVAL * 4), (0, INTERVAL)] {
            let slowness = Slowness { until: Micros::MAX, pass, ..Slowness::default() };
            world.machines.iter_mut().for_each(|machine| machine.slowness = slowness);
            let until = world.now() + 3 * SECOND;
            while world.now() < until {
                world.ask(seat, Deed::Nothing)?;
            }
            let nodes = world.machines.iter().filter_map(|machine| machine.process.as_ref());
            let found = nodes.map(|it| it.node.beat().interval).max();
            ensure!(found == Some(longest), Progress, "the longest interval is {found:?}");
        }
        Ok(())
    });
}
