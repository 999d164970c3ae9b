//! What a node holds doesn't grow with the number of its actors. The judge of each story checks that
//! nothing was dropped for that.

use std::ops::Range;

use super::stage::{KEEPER, SAVED, Seat, tell, tell_with, tell_with_any_hosts};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Host, Slowness, World};

/// How many actors each of two nodes has.
const EACH: u32 = 12;
/// How many bulky messages each is sent. They fit into the window of one stream of letters.
const MESSAGES: usize = 10;
const MESSAGE_BYTES: usize = 20_000;
/// The pool holds three of them, and six if it is overdrawn. A node's backlog also counts a
/// call for each actor. Without the pool it is over 100.
const POOL_BYTES: usize = 3 * MESSAGE_BYTES;
const MOST_WAITING: u64 = 6 + EACH as u64;

fn bulky() -> Deed {
    Deed::Bulk(vec![0; MESSAGE_BYTES].into())
}

fn small_pool(plan: &mut Plan) {
    (plan.actors, plan.config.workers) = (2 * EACH, 1);
    plan.config.tuning.credit.mail_pool_bytes = POOL_BYTES;
}

impl World {
    /// Seats a player at each of these actors, on this node.
    fn sit_at_each(&mut self, host: Host, actors: Range<u32>) -> Result<Vec<Seat>, Violation> {
        actors.map(|actor| self.place(actor, host).and_then(|()| self.sit_at(0, actor))).collect()
    }

    /// Makes all turns slow, and watches the backlogs of two nodes until so many more have run.
    fn run_slow_turns(&mut self, turns: usize) -> Verdict {
        self.plan.turn_time = Some(10 * MILLISECOND);
        let (wanted, limit) = (self.history().len() + turns, self.now() + 10 * SECOND);
        while self.history().len() < wanted {
            ensure!(self.now() < limit, Progress, "the backlog doesn't run");
            self.run_for(5 * MILLISECOND)?;
            for host in [1, 2] {
                let waiting = self.status(host)?.backlog;
                ensure!(waiting <= MOST_WAITING, Progress, "{waiting} messages wait on n{host}");
            }
        }
        // The last of them are yet to be committed.
        self.run_for(SECOND)
    }
}

#[test]
fn messages_to_many_slow_actors_wait_at_their_gateway() {
    tell_with(small_pool, |world| {
        let seats = world.sit_at_each(1, 0..EACH)?;
        for &seat in seats.iter().cycle().take(MESSAGES * seats.len()) {
            world.send_from(seat, bulky())?;
        }
        world.run_slow_turns(MESSAGES * seats.len())
    });
}

/// Has 40 players send their actors' node four times what it can answer. Their windows let them have 28
/// messages each on their way, which are 11 s of its work.
fn overload_a_node(world: &mut World) -> Result<Vec<Seat>, Violation> {
    let seats = (0..40).map(|actor| world.place(actor, 1).and_then(|()| world.sit(actor)));
    let seats = seats.collect::<Result<Vec<_>, _>>()?;
    world.plan.turn_time = Some(10 * MILLISECOND);
    for _ in 0..100 {
        seats.iter().try_for_each(|seat| world.send_from(*seat, Deed::Nothing))?;
        world.run_for(SECOND / 10)?;
    }
    Ok(seats)
}

#[test]
fn an_owner_that_is_behind_has_no_channel_narrowed_while_its_mail_takes_little_memory() {
    let adjust = |plan: &mut Plan| (plan.actors, plan.config.workers) = (40, 1);
    tell_with(adjust, |world| {
        overload_a_node(world)?;
        let waiting = world.status(1)?.backlog;
        ensure!(waiting > 15 * 40, Progress, "only {waiting} messages wait at their owner");
        Ok(())
    });
}

/// Each actor's allowance holds a whole window, so the small pool itself turns no message away.
#[test]
fn the_backlog_of_an_owner_that_is_behind_stays_at_the_gateways_and_its_channels_widen_again() {
    let adjust = |plan: &mut Plan| {
        (plan.actors, plan.config.workers) = (40, 1);
        plan.config.tuning.credit.mail_pool_bytes = 256 << 10;
    };
    tell_with(adjust, |world| {
        let seats = overload_a_node(world)?;
        let waiting = world.status(1)?.backlog;
        ensure!(waiting <= 5 * 40, Progress, "{waiting} messages wait at their owner");

        // At three messages for each round trip, these would take over two seconds.
        world.plan.turn_time = Some(1);
        (0..2000).try_for_each(|_| world.send_from(seats[0], Deed::Nothing))?;
        world.run_for(3 * SECOND / 2)?;
        ensure!(seats.iter().all(|it| world.is_answered(*it)), Progress, "a channel stays narrow");
        Ok(())
    });
}

#[test]
fn letters_between_two_full_nodes_wait_at_their_writers_and_all_run() {
    tell_with(small_pool, |world| {
        let mut seats = world.sit_at_each(1, 0..EACH)?;
        seats.extend(world.sit_at_each(2, EACH..2 * EACH)?);
        for (actor, &seat) in (0..).zip(&seats) {
            let tell = Deed::Tell((actor + EACH) % (2 * EACH), bulky().into());
            let both = |all: Deed, one: Deed| Deed::Both(all.into(), one.into());
            world.send_from(seat, std::iter::repeat_n(tell, MESSAGES).fold(Deed::Nothing, both))?;
        }
        world.run_slow_turns((1 + MESSAGES) * seats.len())
    });
}

#[test]
fn a_writer_sends_a_slow_receiver_no_second_copy_of_its_backlog() {
    tell(|world| {
        world.place(KEEPER, 1)?;
        world.place(SAVED, 2)?;
        let (writer, receiver) = (world.sit(SAVED)?, world.sit(KEEPER)?);
        world.machines[1].next_turn_takes = Some(5 * SECOND);
        world.send_from(receiver, Deed::Nothing)?;
        for _ in 0..30 {
            world.ask(writer, Deed::Tell(KEEPER, Deed::Nothing.into()))?;
        }
        world.run_for(3 * SECOND)?;
        let waiting = world.status(1)?.backlog;
        ensure!((30..45).contains(&waiting), Progress, "{waiting} copies of 30 letters wait");
        world.run_for(3 * SECOND)
    });
}

#[test]
fn the_more_actors_write_to_a_silent_one_the_less_each_may_leave_waiting() {
    const WRITERS: u32 = 40;
    let adjust = |plan: &mut Plan| {
        plan.actors = WRITERS + 1;
        plan.config.letter_backlog_bytes = 500_000;
    };
    tell_with(adjust, |world| {
        world.put_to_bed(WRITERS)?;
        let seats = world.sit_at_each(1, 0..WRITERS)?;
        world.objects.down_until = u64::MAX;
        let letters = 5 * u64::from(WRITERS);
        for &seat in seats.iter().cycle().take(letters as usize) {
            world.ask(seat, Deed::Tell(WRITERS, Deed::bulk().into()))?;
        }
        // The pool is sixteen times the limit for one stream, which is 80 letters. The writers' own
        // allowances make room for two more.
        let written = letters - world.history().backlogged;
        ensure!(written == 82, Progress, "{written} letters of 100 KB wait");
        Ok(())
    });
}

#[test]
fn a_silent_actor_that_holds_the_whole_pool_leaves_room_for_letters_to_others() {
    const WRITERS: u32 = 40;
    let adjust = |plan: &mut Plan| {
        plan.actors = WRITERS + 2;
        plan.config.letter_backlog_bytes = 500_000;
    };
    tell_with_any_hosts(adjust, |world| {
        let [silent, other] = [WRITERS, WRITERS + 1];
        world.put_to_bed(silent)?;
        world.put_to_bed(other)?;
        let seats = world.sit_at_each(1, 0..WRITERS)?;
        world.objects.down_until = u64::MAX;
        for &seat in &seats {
            world.ask(seat, Deed::Flood(silent))?;
        }
        let before = world.history().backlogged;
        for _ in 0..6 {
            world.ask(seats[0], Deed::Tell(other, Deed::bulk().into()))?;
        }
        let refused = world.history().backlogged - before;
        ensure!(refused == 1, Progress, "{refused} of 6 letters of 100 KB were refused");
        Ok(())
    });
}

#[test]
fn a_large_letter_reaches_an_actor_that_sleeps_as_soon_as_it_can() {
    let adjust = |plan: &mut Plan| {
        (plan.config.max_idle_bytes, plan.config.tuning.credit.mail_pool_bytes) = (0, 1);
    };
    tell_with(adjust, |world| {
        world.place(KEEPER, 1)?;
        world.place(SAVED, 2)?;
        let seat = world.sit(SAVED)?;
        for _ in 0..2 {
            world.put_to_bed(KEEPER)?;
            let before = world.history().len();
            world.ask(seat, Deed::Tell(KEEPER, bulky().into()))?;
            world.until("the letter", |world| world.history().len() >= before + 2)?;
        }
        Ok(())
    });
}

/// The near gateway answers each call first, and has more than enough to take all the room.
#[test]
fn a_distant_player_gets_its_turn_at_a_full_actor_while_a_near_one_floods() {
    fn story(world: &mut World) -> Verdict {
        world.place(SAVED, 1)?;
        let (near, distant) = (world.sit_at(1, SAVED)?, world.sit_at(2, SAVED)?);
        world.plan.turn_time = Some(10 * MILLISECOND);
        world.machines[2].slowness =
            Slowness { until: Micros::MAX, link: 5 * MILLISECOND, ..Slowness::default() };
        (0..100).try_for_each(|_| world.send_from(near, bulky()))?;
        world.run_for(SECOND / 10)?;
        let began = world.now();
        for _ in 0..3 {
            world.ask(distant, bulky())?;
        }
        let took = world.now() - began;
        ensure!(!world.is_answered(near), Progress, "it had to wait out the flood, for {took} µs");
        world.machines[2].slowness = Slowness::default();
        Ok(())
    }
    tell_with(small_pool, story);
    tell_with(|plan| plan.config.tuning.credit.mailbox_bytes = POOL_BYTES, story);
}

/// The node has room for one message at a time. A gateway that is called back for one sends its
/// whole backlog again, of which the actor can use nothing before that one.
#[test]
fn the_rest_of_a_backlog_takes_no_room_from_those_whose_turn_it_is() {
    let adjust = |plan: &mut Plan| {
        let credit = &mut plan.config.tuning.credit;
        (credit.allowance_bytes, credit.mail_pool_bytes) = (0, 1);
        (plan.actors, plan.latency, plan.turn_time) = (12, 4 * MILLISECOND, None);
    };
    tell_with(adjust, |world| {
        let actors = [0, 1, 3, 4, 6, 7, 9, 10];
        actors.into_iter().try_for_each(|actor| world.place(actor, 1))?;
        let seats = (0..32).map(|it| world.sit_at(2 + it % 3, actors[it % actors.len()]));
        let seats = seats.collect::<Result<Vec<_>, _>>()?;
        for &seat in &seats {
            (0..150).try_for_each(|_| world.send_from(seat, Deed::Nothing))?;
        }
        let served =
            |world: &World| Vec::from_iter(seats.iter().map(|it| world.log_of(*it).acknowledged));
        world.run_for(SECOND)?;
        let before = served(world);
        world.run_for(3 * SECOND)?;
        let least = served(world).into_iter().zip(before).map(|(now, then)| now - then).min();
        ensure!(least >= Some(5), Progress, "one session had only {least:?} turns in 3 s");
        Ok(())
    });
}
