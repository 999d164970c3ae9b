//! What a move waits for while players are stopped, and for how long. Where one actor moves, n1 is the
//! source and n2 the target.

use std::time::Duration;

use decant_core::api::operator::{Command, Phase};

use super::handoff::{quick_game, sit_at_neighbours};
use super::stage::{KEEPER, SAVED, Seat, tell, tell_with};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::{Host, Slowness, World, name};

impl World {
    pub(super) fn begin_a_turn_of(
        &mut self,
        time: Micros,
        host: Host,
        seat: Seat,
        deed: Deed,
    ) -> Verdict {
        self.machines[host].next_turn_takes = Some(time);
        self.send_from(seat, deed)?;
        self.until("the turn", |world| world.machines[host].next_turn_takes.is_none())
    }

    /// How often the seat's last message has been given to a handler.
    fn runs_of_last_message(&self, seat: Seat) -> usize {
        let log = self.log_of(seat);
        let last = crate::game::Stamp::Client(log.base + log.sent.len() as u64);
        let is_last =
            |input: &Input| matches!(input, Input::Client { stamp, .. } if *stamp == last);
        self.history().count_turns(|turn| is_last(&turn.input))
    }

    /// Has `busy` send a message after each `gap`, until `is_over`. Returns the longest wait of `quiet`.
    fn play_until(
        &mut self,
        (busy, gap): (Seat, Micros),
        quiet: Seat,
        mut is_over: impl FnMut(&mut Self) -> Result<bool, Violation>,
    ) -> Result<Micros, Violation> {
        let (limit, mut asked_at, mut longest) = (self.now() + 85 * SECOND, self.now(), 0);
        while !is_over(self)? {
            ensure!(self.now() < limit, Progress, "it doesn't end; one waited {longest} µs");
            longest = longest.max(self.now() - asked_at);
            if self.is_answered(quiet) {
                asked_at = self.now();
                self.send_from(quiet, Deed::Nothing)?;
            }
            let log = self.log_of(busy);
            if log.sent.len() as u64 - log.acknowledged < 100 {
                self.send_from(busy, Deed::Nothing)?;
            }
            self.run_for(gap)?;
        }
        Ok(longest)
    }

    fn has_been_drained(&mut self, host: Host) -> bool {
        if self.rng.u8(..50) == 0 {
            self.order(host, Command::Status);
        }
        self.operator.statuses[&host].drain.as_ref().is_some_and(|it| it.safe)
    }

    /// These machines take in one record in each pass, and 50 in a second.
    fn starve(&mut self, hosts: impl IntoIterator<Item = Host>) {
        let (until, pass) = (self.now() + 300 * SECOND, 20 * MILLISECOND);
        let slowness = Slowness { until, pass, has_no_time: true, ..Slowness::default() };
        hosts.into_iter().for_each(|host| self.machines[host].slowness = slowness);
    }

    fn feed_all(&mut self) {
        self.machines.iter_mut().for_each(|it| (it.slowness.until, it.turn_time) = (0, None));
    }
}

#[test]
fn a_move_waits_for_a_long_turn() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.begin_a_turn_of(4 * SECOND, 1, seat, Deed::Nothing)?;
        world.order_move(SAVED, 2)?;
        world.until_step("handed")?;
        world.until("the answer", |world| world.is_answered(seat))?;
        let runs = world.runs_of_last_message(seat);
        ensure!(runs == 1, OneOwner, "the message ran on {runs} nodes at once");
        Ok(())
    });
}

#[test]
fn a_move_ends_though_a_turn_hangs() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.send_from(seat, Deed::Hang)?;
        world.run_for(10 * MILLISECOND)?;
        world.order_move(SAVED, 2)?;
        world.until_step("handed")
    });
}

/// The turn has only just begun when the shard is fenced, so nothing says yet that it is long.
#[test]
fn a_turn_that_grows_long_behind_the_fence_runs_once_and_keeps_no_neighbour_waiting() {
    let in_move_units = |plan: &mut crate::Plan| {
        quick_game(plan);
        plan.config.tuning.placement.few_actors = 0;
    };
    tell_with(in_move_units, |world| {
        let [seat, neighbour] = sit_at_neighbours(world)?;
        let source = world.owner(KEEPER)?;
        world.order(source, Command::Park(Phase::Prepared));
        world.ask(seat, Deed::Nothing)?;
        world.order_drain(source, Command::Drain);
        world.until_step("accepted")?;
        world.run_for(SECOND / 10)?;
        world.begin_a_turn_of(4 * SECOND, source, seat, Deed::Nothing)?;
        world.order(source, Command::Unpark);

        let [waited] = world.longest_waits([neighbour], 6 * SECOND)?;
        world.until_safe(source, 20 * SECOND)?;
        let runs = world.runs_of_last_message(seat);
        ensure!(runs == 1, OneOwner, "the message ran on {runs} nodes at once");
        ensure!(waited < SECOND / 2, Undisturbed, "the neighbour waited {waited} µs");
        Ok(())
    });
}

/// A move stops a shard's slow actors first, and then waits for all of their turns.
#[test]
#[should_panic(expected = "the slow neighbour waited")]
fn known_issue_a_long_turn_in_a_move_keeps_no_slow_neighbour_waiting() {
    let in_move_units = |plan: &mut crate::Plan| {
        quick_game(plan);
        plan.config.tuning.placement.few_actors = 0;
    };
    tell_with(in_move_units, |world| {
        let [neighbour, seat] = sit_at_neighbours(world)?;
        let source = world.owner(KEEPER)?;
        world.order(source, Command::Park(Phase::Prepared));
        world.ask(seat, Deed::Nothing)?;
        world.order_drain(source, Command::Drain);
        world.until_step("accepted")?;
        world.run_for(SECOND / 10)?;
        world.begin_a_turn_of(4 * SECOND, source, seat, Deed::Nothing)?;
        world.slow_actor = Some((address(KEEPER), 50 * MILLISECOND));
        world.order(source, Command::Unpark);

        let [waited] = world.longest_waits([neighbour], 6 * SECOND)?;
        world.until_safe(source, 20 * SECOND)?;
        ensure!(waited < SECOND / 2, Undisturbed, "the slow neighbour waited {waited} µs");
        Ok(())
    });
}

/// The actor runs 200 turns a second, and each takes any other node a tenth of a second.
#[test]
fn a_drain_fences_no_shard_for_a_target_that_follows_very_slowly() {
    tell_with(quick_game, |world| {
        let [busy, neighbour] = sit_at_neighbours(world)?;
        let source = world.owner(KEEPER)?;
        world.ask(busy, Deed::Resize(100_000))?;
        world.run_for(SECOND)?;
        for host in world.running().into_iter().filter(|host| *host != source) {
            world.machines[host].turn_time = Some(100 * MILLISECOND);
        }
        (0..100).try_for_each(|_| world.ask(busy, Deed::Nothing))?;
        world.order_drain(source, Command::Drain);
        let is_over = |world: &mut World| Ok(world.has_been_drained(source));
        let waited = world.play_until((busy, 5 * MILLISECOND), neighbour, is_over)?;
        world.feed_all();
        ensure!(waited < 2 * SECOND, Undisturbed, "the neighbour waited {waited} µs");
        Ok(())
    });
}

/// The target would need a minute if it took the image's turns one by one.
#[test]
fn an_ordered_move_to_a_slow_target_soon_ends() {
    tell_with(quick_game, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit(KEEPER)?;
        world.ask(seat, Deed::Resize(100_000))?;
        world.run_for(SECOND)?;
        (0..300).try_for_each(|_| world.ask(seat, Deed::Nothing))?;
        world.machines[2].turn_time = Some(200 * MILLISECOND);
        world.order_move(KEEPER, 2)?;
        world.run_for(8 * SECOND)?;
        world.feed_all();
        ensure!(world.owner(KEEPER)? == 2, Progress, "the actor hasn't moved");
        Ok(())
    });
}

/// n1 is drained. Its actor runs 400 turns a second, and any target takes in 50.
fn drain_to_starved_targets(world: &mut World) -> Result<((Seat, Micros), Seat), Violation> {
    world.place(SAVED, 1)?;
    let (busy, quiet) = (world.sit_at(0, SAVED)?, world.sit_at(0, SAVED)?);
    world.starve([0, 2, 3, 4]);
    world.order_drain(1, Command::Drain);
    Ok(((busy, 5 * MILLISECOND / 2), quiet))
}

#[test]
fn a_move_that_keeps_its_shard_fenced_for_long_is_called_off_and_the_drain_still_ends() {
    tell(|world| {
        let (busy, quiet) = drain_to_starved_targets(world)?;
        let handed = world.count_steps("handed");
        let is_over = |world: &mut World| Ok(world.count_steps("handed") > handed);
        let waited = world.play_until(busy, quiet, is_over)?;
        world.feed_all();
        ensure!(waited < 11 * SECOND, Undisturbed, "a player waited {waited} µs");
        Ok(())
    });
}

#[test]
fn a_shard_that_is_fenced_for_a_starved_target_goes_on_when_the_directory_fails() {
    tell(|world| {
        let (busy, quiet) = drain_to_starved_targets(world)?;
        let fenced = world.count_steps("fenced");
        world.play_until(busy, quiet, |world| Ok(world.count_steps("fenced") > fenced))?;
        let until = world.now() + 20 * SECOND;
        world.running().into_iter().for_each(|host| world.cut_directory(host, until));
        let [waited] = world.longest_waits([quiet], 20 * SECOND)?;
        world.feed_all();
        ensure!(waited < 2 * SECOND, Undisturbed, "its players waited {waited} µs in the outage");
        Ok(())
    });
}

/// Any other node needs a minute to take the actor's image in, however early the actor stops.
#[test]
fn a_drain_ends_though_every_target_needs_very_long_to_catch_up() {
    tell_with(quick_game, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.ask(seat, Deed::Resize(12 << 20))?;
        world.run_for(SECOND)?;
        world.objects.down_until = u64::MAX;
        world.starve([0, 2, 3, 4]);
        for host in [0, 2, 3, 4] {
            world.machines[host].slowness.pass = 150 * MILLISECOND;
        }
        world.order_drain(1, Command::Drain);
        let (limit, moved) = (world.now() + 280 * SECOND, world.status(1)?.counters.actors_moved);
        while world.status(1)?.counters.actors_moved == moved {
            let tries = world.count_steps("aborted");
            ensure!(world.now() < limit, Progress, "it hasn't moved, after {tries} tries");
            world.run_for(SECOND)?;
        }
        assert!(world.count_steps("aborted") >= 4, "it took under 40 s, which shows nothing");
        world.feed_all();
        world.objects.down_until = 0;
        world.ask(seat, Deed::Resize(0))
    });
}

/// The source logs one piece of the actor's last turn in each pass, and then sends one, while the shard is fenced.
#[test]
fn a_move_is_not_called_off_for_the_slowness_of_its_source() {
    tell_with(quick_game, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(SAVED, 2)?;
        world.until_step("accepted")?;
        world.run_for(SECOND / 10)?;
        world.starve([1]);
        world.machines[1].slowness.pass = 100 * MILLISECOND;
        world.begin_a_turn_of(MILLISECOND, 1, seat, Deed::Resize(6 << 20))?;
        world.order(1, Command::Unpark);
        world.until_step("fenced")?;

        let (fenced_at, aborted) = (world.now(), world.count_steps("aborted"));
        world.until_step("handed").or_else(|why| {
            ensure!(world.count_steps("aborted") == aborted, Progress, "it was called off");
            Err(why)
        })?;
        let pause = world.now() - fenced_at;
        world.feed_all();
        ensure!(world.count_steps("aborted") == aborted, Progress, "it was called off");
        assert!(pause > 7 * SECOND, "the source was done after {pause} µs, which shows nothing");
        world.ask(seat, Deed::Resize(0))
    });
}

/// A claim takes a target several passes of its loop, and so longer than its source allows at first.
#[test]
fn a_drain_ends_though_every_target_is_slow_to_claim() {
    tell_with(quick_game, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.starve([0, 2, 3, 4]);
        for host in [0, 2, 3, 4] {
            world.machines[host].slowness.pass = 1100 * MILLISECOND;
        }
        world.order_drain(1, Command::Drain);
        let (limit, moved) = (world.now() + 85 * SECOND, world.status(1)?.counters.actors_moved);
        while world.status(1)?.counters.actors_moved == moved {
            let tries = world.count_steps("aborted");
            ensure!(world.now() < limit, Progress, "it hasn't moved, after {tries} tries");
            world.run_for(SECOND)?;
        }
        world.feed_all();
        world.ask(seat, Deed::Nothing)
    });
}

/// The target needs minutes for the image, and the source's own passes are late too.
#[test]
fn a_source_under_pressure_waits_longer_for_its_target() {
    tell_with(quick_game, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(SAVED, 2)?;
        world.until_step("accepted")?;
        let (until, pass) = (world.now() + 300 * SECOND, 200 * MILLISECOND);
        world.machines[1].slowness = Slowness { until, pass, ..Slowness::default() };
        world.run_for(SECOND)?;
        world.starve([2]);
        world.machines[2].slowness.pass = 600 * MILLISECOND;
        world.begin_a_turn_of(MILLISECOND, 1, seat, Deed::Resize(12 << 20))?;
        world.order(1, Command::Unpark);
        while world.operator.last_abort.is_none() && world.now() < until {
            world.run_for(SECOND)?;
        }
        world.feed_all();

        let why = world.operator.last_abort.clone().unwrap_or_default();
        // Actors that stop before the fence get 10 s without any stretch.
        let is_stretched = (6..10).any(|it| why.contains(&format!("didn't catch up within {it}s")));
        ensure!(is_stretched, Progress, "it was called off since {why}");
        world.ask(seat, Deed::Resize(0))
    });
}

/// With commits so far apart, each one that a player waits for shows.
pub(super) const BEAT: Micros = 50 * MILLISECOND;

pub(super) fn with_a_slow_beat(plan: &mut crate::Plan) {
    quick_game(plan);
    plan.config.commit_interval = Duration::from_micros(BEAT);
    plan.config.commit_halvings = 0;
    plan.config.checkpoint_interval = Duration::from_secs(3600);
}

#[test]
fn a_slow_actor_that_has_stopped_for_a_move_waits_for_no_commit_of_its_target() {
    tell_with(with_a_slow_beat, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.machines[1].turn_time = Some(3 * MILLISECOND);
        (0..3).try_for_each(|_| world.ask(seat, Deed::Nothing))?;
        world.order_move(SAVED, 2)?;
        let turns = |world: &World| world.history().count_turns(|_| true);
        let (opened, mut last) = (world.count_steps("opened"), (turns(world), world.now()));
        while world.count_steps("opened") == opened {
            world.send_from(seat, Deed::Nothing)?;
            world.run_for(BEAT / 10)?;
            last = if turns(world) > last.0 { (turns(world), world.now()) } else { last };
            let pause = world.now() - last.1;
            ensure!(pause < BEAT * 3 / 4, Undisturbed, "it ran no turn for {pause} µs");
        }
        world.feed_all();
        Ok(())
    });
}

#[test]
fn a_message_that_has_waited_for_a_move_waits_for_no_beat() {
    tell_with(with_a_slow_beat, |world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.order(1, Command::Move { actor: address(SAVED), to: name(2), hold_ms: 10 });
        world.until_step("fenced")?;
        world.send_from(seat, Deed::Nothing)?;
        // It is back only after the log's grace.
        world.machines[2].next_turn_takes = Some(4 * MILLISECOND);
        world.until_step("opened")?;
        let opened_at = world.now();
        world.until("the answer", |world| world.is_answered(seat))?;
        let took = world.now() - opened_at;
        ensure!(took < BEAT / 2, Undisturbed, "the answer came {took} µs after the move");
        Ok(())
    });
}

#[test]
fn a_client_on_a_new_connection_gets_what_it_has_missed_without_a_commit() {
    tell_with(with_a_slow_beat, |world| {
        let seat = world.sit(SAVED)?;
        let old = world.last_dialled().expect("it has dialled");
        let (owner, heard) = ((old + 1) % 5, world.log_of(seat).heard.len());
        world.place(SAVED, owner)?;
        world.delay_packets(owner, old, SECOND);
        world.send_from(seat, Deed::Push)?;
        world.run_for(2 * BEAT)?;
        world.order_drain(old, Command::Drain);
        world.until("the new connection", |world| world.last_dialled() != Some(old))?;
        let until = world.now() + 4 * BEAT;
        let slowness = Slowness { until, sync: 4 * BEAT, ..Slowness::default() };
        world.machines.iter_mut().for_each(|it| it.slowness = slowness);
        world.until("the push", |world| world.log_of(seat).heard.len() > heard)?;
        ensure!(world.now() < until, Undisturbed, "the push has waited for a commit");
        Ok(())
    });
}
