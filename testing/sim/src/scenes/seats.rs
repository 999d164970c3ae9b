//! Clients that connect to their actors' own nodes, and stay with them.

use decant_core::api::operator::Command;
use decant_core::ids::Range;

use super::stage::{Seat, tell_balanced};
use crate::agenda::SECOND;
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::plan::{SPARE_DOOR, door};
use crate::world::{Host, World};
use crate::{Plan, forwarders};

/// Actors with seats, enough to be in most cells.
fn matches() -> impl Iterator<Item = u32> + Clone {
    (0..40).filter(|number| ![3, 7].contains(&(number % 10)))
}

fn without_doors(plan: &mut Plan) {
    (plan.seats, plan.actors) = ([200; 2], 40);
}

fn with_cells(plan: &mut Plan) {
    without_doors(plan);
    plan.config.doors.doors = (0..20).map(door).collect();
}

fn with_few_doors(plan: &mut Plan) {
    without_doors(plan);
    plan.config.doors.doors = (0..7).map(door).collect();
}

type Table = Vec<(u32, Seat)>;

impl World {
    fn seat_libraries(&mut self) -> Result<Table, Violation> {
        let table = matches().map(|it| Ok((it, self.sit(it)?))).collect::<Result<_, _>>()?;
        self.run_for(SECOND)?;
        Ok(table)
    }

    fn url_of(&mut self, host: Host, actor: u32) -> Result<Option<String>, Violation> {
        self.order(host, Command::Where(vec![address(actor)]));
        self.run_for(SECOND / 100)?;
        Ok(self.operator.locations.pop().and_then(|it| it.url))
    }

    /// Plain clients, each of which dials the URL that a matchmaker would name.
    fn seat_plain_clients(&mut self) -> Result<Table, Violation> {
        let sit = |actor| {
            let url = self.url_of(0, actor)?.expect("it has a seat");
            let player = self.add_plain_player_through(format!("p{}", self.players.len()), &url);
            let seat = self.try_to_sit(player, actor)?;
            self.ask(seat, Deed::Nothing).map(|()| (actor, seat))
        };
        matches().map(sit).collect()
    }

    fn expect_together(&mut self, table: &Table) -> Verdict {
        for &(actor, seat) in table {
            let (owner, gateway) = (self.owner(actor)?, self.gateway_of(seat.player));
            ensure!(
                gateway == Some(owner),
                Progress,
                "{actor} is on {owner}, its client on {gateway:?}"
            );
        }
        Ok(())
    }

    fn expect_dials(&self, most: usize) -> Verdict {
        ensure!(self.dials() <= most, Undisturbed, "{} dials, not {most}", self.dials());
        Ok(())
    }

    fn drain_together(&mut self, hosts: &[Host]) -> Verdict {
        hosts.iter().for_each(|host| self.order_drain(*host, Command::Drain));
        hosts.iter().try_for_each(|host| self.until_safe(*host, 30 * SECOND).map(drop))
    }

    fn count_seated(&mut self) -> Result<u64, Violation> {
        self.running().into_iter().map(|host| Ok(self.status(host)?.seated)).sum()
    }
}

#[test]
fn a_library_goes_to_its_seat_by_one_handover_and_follows_its_actor() {
    for network in [without_doors, with_cells, with_few_doors] {
        tell_balanced(network, |world| {
            let table = world.seat_libraries()?;
            world.expect_together(&table)?;
            let elsewhere = (world.owner(0)? + 1) % 5;
            world.place(0, elsewhere)?;
            world.run_for(25 * SECOND)?;
            world.expect_together(&table)?;
            ensure!(world.count_seated()? == table.len() as u64, Progress, "status counts others");
            world.expect_dials(2 * table.len() + 1)
        });
    }
}

#[test]
fn a_drain_takes_each_door_and_its_actors_to_one_node() {
    tell_balanced(with_cells, |world| {
        let table = world.seat_plain_clients()?;
        world.expect_together(&table)?;
        world.drain_together(&[1, 2])?;
        world.expect_together(&table)?;
        world.run_for(25 * SECOND)?;
        world.expect_together(&table)
    });
}

#[test]
fn a_drain_without_doors_sends_each_client_after_its_actor() {
    tell_balanced(without_doors, |world| {
        let table = world.seat_libraries()?;
        let (dials, leavers) = (world.dials(), world.status(1)?.connections as usize);
        world.drain_together(&[1])?;
        world.run_for(25 * SECOND)?;
        world.expect_together(&table)?;
        // The deadline's pace lets one go at once.
        world.expect_dials(dials + leavers + 1)
    });
}

#[test]
fn actors_follow_their_doors_to_a_new_node_and_after_a_restart() {
    tell_balanced(with_cells, |world| {
        let table = world.seat_plain_clients()?;
        let new = world.add_machine();
        world.start(new);
        world.run_for(SECOND)?;
        world.wait_until("the cluster doesn't settle", World::unrest)?;
        ensure!(!world.status(new)?.ranges.is_empty(), Progress, "the new node has no actors");
        world.expect_together(&table)?;
        world.restart_by_a_drain(2)?;
        world.expect_together(&table)
    });
}

#[test]
fn a_larger_node_gets_more_cells_and_a_canary_only_its_share() {
    tell_balanced(
        |plan| {
            with_cells(plan);
            plan.config.doors.doors = (0..48).map(door).collect();
        },
        |world| {
            let (canary, large) = (world.add_machine(), world.add_machine());
            world.machines[canary].canary_millionths = Some(20_000);
            world.start(canary);
            world.plan.config.workers *= 4;
            world.start(large);
            world.run_for(2 * SECOND)?;
            world.wait_until("the cluster doesn't settle", World::unrest)?;
            let mut share = |host| -> Result<f64, Violation> {
                Ok(world.status(host)?.ranges.into_iter().map(Range::share).sum())
            };
            let shares = (share(canary)?, share(large)?);
            ensure!(shares.0 <= 0.02 && shares.1 > 0.35, Progress, "their shares are {shares:?}");
            let (table, moves) = (world.seat_libraries()?, world.count_steps("opened"));
            world.run_for(15 * SECOND)?;
            ensure!(world.count_steps("opened") == moves, Undisturbed, "shards go on moving");
            world.expect_together(&table)
        },
    );
}

#[test]
fn a_home_that_is_full_holds_up_neither_a_drain_nor_a_roll() {
    tell_balanced(with_cells, |world| {
        let table = world.seat_libraries()?;
        let full = world.add_machine();
        world.machines[full].max_actors = 1;
        world.start(full);
        world.run_for(2 * SECOND)?;
        world.wait_until("the cluster doesn't settle", World::unrest)?;
        world.restart_by_a_drain(1)?;
        ensure!(world.status(full)?.actors <= 1, Undisturbed, "it is overfilled");
        table.iter().try_for_each(|(_, seat)| world.ask(*seat, Deed::Nothing))
    });
}

#[test]
fn actors_leave_a_draining_node_though_its_doors_find_no_taker() {
    let full_nodes = |plan: &mut Plan| {
        with_cells(plan);
        plan.config.max_connections = 1;
    };
    tell_balanced(full_nodes, |world| {
        world.seat_plain_clients()?;
        let host = world.owner(0)?;
        world.order_drain(host, Command::Drain);
        world.run_for(12 * SECOND)?;
        let status = world.status(host)?;
        ensure!(status.connections > 0, Progress, "its doors have left");
        ensure!(status.ranges.is_empty(), Progress, "its actors wait for its doors");
        world.order(host, Command::Uncordon);
        Ok(())
    });
}

#[test]
fn a_crash_parts_clients_from_their_actors_only_for_a_while() {
    tell_balanced(with_cells, |world| {
        let table = world.seat_libraries()?;
        world.power_off(1)?;
        world.run_for(30 * SECOND)?;
        world.expect_together(&table)?;
        world.start(1);
        Ok(())
    });
}

#[test]
fn a_client_with_seats_on_many_nodes_stays_at_one() {
    tell_balanced(with_cells, |world| {
        let player = world.add_player(false);
        matches().take(12).try_for_each(|actor| world.try_to_sit(player, actor).map(drop))?;
        world.run_for(60 * SECOND)?;
        ensure!(world.count_seated()? == 1, Progress, "it has no seat");
        world.expect_dials(2)
    });
}

#[test]
fn a_player_who_keeps_changing_matches_is_handed_over_once_in_a_rest() {
    tell_balanced(with_cells, |world| {
        let (player, began) = (world.add_player(false), world.now());
        for actor in matches().cycle().take(60) {
            let seat = world.try_to_sit(player, actor)?;
            world.ask(seat, Deed::Nothing)?;
            world.run_for(SECOND / 4)?;
            world.stand_up(seat)?;
            world.run_for(SECOND / 4)?;
        }
        world.expect_dials(2 + ((world.now() - began) / (10 * SECOND)) as usize)
    });
}

#[test]
fn an_audience_beyond_the_seats_stays_where_it_is() {
    let few_seats = |plan: &mut Plan| {
        with_cells(plan);
        plan.seats = [3; 2];
    };
    tell_balanced(few_seats, |world| {
        (0..20).try_for_each(|_| world.sit(0).map(drop))?;
        world.run_for(25 * SECOND)?;
        world.expect_dials(20 + 3)
    });
}

#[test]
fn no_client_is_sent_to_a_seat_on_a_crowded_node() {
    let small_nodes = |plan: &mut Plan| {
        without_doors(plan);
        plan.config.max_connections = 20;
    };
    tell_balanced(small_nodes, |world| {
        for _ in 0..30 {
            world.sit(0)?;
            world.run_for(SECOND / 2)?;
        }
        let handovers = world.dials() - 30;
        ensure!((1..=14).contains(&handovers), Undisturbed, "{handovers} were sent to their seats");
        Ok(())
    });
}

#[test]
fn behind_a_front_nobody_is_handed_over() {
    let with_front = |plan: &mut Plan| {
        without_doors(plan);
        let layout = forwarders::layout(20);
        (plan.config.doors.doors, plan.config.front) = (layout.all_doors().collect(), Some(layout));
    };
    tell_balanced(with_front, |world| {
        world.open_front()?;
        let table = world.seat_libraries()?;
        world.run_for(15 * SECOND)?;
        world.expect_dials(table.len())
    });
}

#[test]
fn a_node_names_no_seat_at_a_door_that_it_does_not_list() {
    tell_balanced(with_few_doors, |world| {
        for host in 1..4 {
            world.machines[host].lists_spare_door = true;
            world.restart_by_a_drain(host)?;
        }
        world.run_for(15 * SECOND)?;
        let holder = world.machine_behind(SPARE_DOOR).expect("most nodes list it");
        let spare = Some(world.plan.config.doors.url(SPARE_DOOR));
        let mut are_there = [false; 2];
        for actor in matches() {
            world.place(actor, holder)?;
            world.run_for(SECOND / 5)?;
            for (host, is_there) in are_there.iter_mut().enumerate() {
                *is_there |= world.url_of(host, actor)? == spare;
            }
        }
        ensure!(are_there == [false, true], Progress, "it is named: {are_there:?}");
        Ok(())
    });
}

#[test]
fn the_answer_to_a_move_names_the_new_nodes_seat() {
    tell_balanced(without_doors, |world| {
        for _ in 0..5 {
            let to = (world.owner(0)? + 1) % 5;
            world.order_move(0, to)?;
            world.until("the move is answered", |it| !it.operator.moved.is_empty())?;
            let told = world.operator.moved.pop().and_then(|it| it.url);
            world.run_for(SECOND)?;
            let later = world.url_of(0, 0)?;
            ensure!(told == later, Progress, "it named {told:?}, and not {later:?}");
        }
        Ok(())
    });
}

/// An actor counts its other sessions at each attach, and remembers no order.
#[test]
#[should_panic(expected = "its client on")]
fn known_issue_the_first_players_of_a_crowded_actor_follow_it() {
    let few_seats = |plan: &mut Plan| {
        without_doors(plan);
        plan.seats = [3; 2];
    };
    tell_balanced(few_seats, |world| {
        let first = (0..3).map(|_| Ok((0, world.sit(0)?))).collect::<Result<Table, _>>()?;
        world.run_for(SECOND)?;
        (0..10).try_for_each(|_| world.sit(0).map(drop))?;
        let elsewhere = (world.owner(0)? + 1) % 5;
        world.place(0, elsewhere)?;
        world.run_for(25 * SECOND)?;
        world.expect_together(&first)
    });
}
