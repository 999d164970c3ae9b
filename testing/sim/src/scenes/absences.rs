//! A client is connected, and its node can't tell its actor. That must not look like a drop.

use std::net::SocketAddrV4;
use std::time::Duration;

use decant_core::api::door::DoorId;
use decant_core::api::operator::{Command, Phase};

use super::stage::{SAVED, Seat, tell, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Input, Verdict, Violation, ensure};
use crate::game::Deed;
use crate::world::{Death, Host, World};

impl World {
    /// Returns a seat, its client's node and its actor's.
    fn sit_apart(&mut self) -> Result<(Seat, Host, Host), Violation> {
        let seat = self.sit(SAVED)?;
        let gateway = self.last_dialled().expect("it has dialled");
        let owner = (gateway + 1) % 5;
        self.place(SAVED, owner)?;
        self.ask(seat, Deed::Nothing)?;
        Ok((seat, gateway, owner))
    }

    /// Returns the client's new node, which has yet to attach.
    fn drain_until_redialled(&mut self, gateway: Host) -> Result<Host, Violation> {
        self.order_drain(gateway, Command::Drain);
        self.until("the new connection", |world| world.last_dialled() != Some(gateway))?;
        Ok(self.last_dialled().expect("it has dialled"))
    }

    /// In some seeds the client has gone to its actor's own node.
    fn cut_from_owner(&mut self, holder: Host, owner: Host) {
        let ways = [(holder, owner), (owner, holder)];
        self.cut_for_good(if holder == owner { &[] } else { &ways });
    }

    fn restart_soon(&mut self, gateway: Host) -> Verdict {
        self.run_for(200 * MILLISECOND)?;
        self.stop(gateway, Death::Killed)?;
        self.start(gateway);
        Ok(())
    }

    fn has_reported_an_absence(&self) -> bool {
        self.history().any_turn(|turn| matches!(turn.input, Input::Away(_)))
    }

    fn expect_news(&self, due: &[&str]) -> Verdict {
        let count = |name: &str| {
            self.history().count_turns(|turn| format!("{:?}", turn.input).starts_with(name))
        };
        for name in ["Doubt", "Heard", "Away", "Back", "Leave"] {
            let (count, times) = (count(name), due.iter().filter(|it| **it == name).count());
            ensure!(count == times, Progress, "{name} came {count} times, but {due:?} is due");
        }
        Ok(())
    }

    fn expect_no_absence(&mut self, seat: Seat, span: Micros) -> Verdict {
        self.run_for(span)?;
        ensure!(!self.has_reported_an_absence(), Undisturbed, "the actor took its client for away");
        self.ask(seat, Deed::Nothing)
    }
}

#[test]
fn a_client_is_not_away_whose_new_node_is_cut_from_its_actors() {
    tell(|world| {
        let (seat, gateway, owner) = world.sit_apart()?;
        let holder = world.drain_until_redialled(gateway)?;
        world.cut_from_owner(holder, owner);
        world.restart_soon(gateway)?;
        world.expect_no_absence(seat, 12 * SECOND)
    });
}

#[test]
fn nor_is_it_while_no_detour_can_be_found() {
    tell(|world| {
        let (seat, gateway, owner) = world.sit_apart()?;
        let holder = world.drain_until_redialled(gateway)?;
        let others = (0..5).filter(|it| *it != holder);
        world.cut_for_good(&Vec::from_iter(others.map(|other| (holder, other))));
        world.restart_soon(gateway)?;
        world.run_for(SECOND / 2)?;
        world.cut_from_owner(holder, owner);
        world.expect_no_absence(seat, 12 * SECOND)
    });
}

/// The client's attach from its new node is late, and goes to the move's target.
#[test]
fn a_client_is_not_away_that_has_resumed_during_a_move_that_is_undone() {
    tell(|world| {
        let (seat, gateway, owner) = world.sit_apart()?;
        let target = (owner + 1) % 5;
        world.order(target, Command::Park(Phase::Claimed));
        world.order_move(SAVED, target)?;
        world.until_step("claiming")?;
        world.stop(gateway, Death::Killed)?;
        world.until("the new connection", |world| world.last_dialled() != Some(gateway))?;
        let holder = world.last_dialled().expect("it has dialled");
        world.start(gateway);
        if [owner, target].contains(&holder) {
            world.order(target, Command::Unpark);
        } else {
            world.put_off_mail(holder, 8 * SECOND);
            world.run_for(3 * SECOND)?;
            world.stop(target, Death::Killed)?;
        }
        world.expect_no_absence(seat, 12 * SECOND)
    });
}

#[test]
fn a_client_that_dies_with_its_draining_node_is_reported() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.sit_at(0, SAVED)?;
        world.put_off_mail(1, SECOND);
        world.cut_for_good(&[(0, 1)]);
        world.order_drain(0, Command::Drain);
        world.run_for(50 * MILLISECOND)?;
        world.stop(0, Death::Killed)?;
        world.cut_for_good(&[]);
        world.run_for(5 * SECOND)?;
        ensure!(world.has_reported_an_absence(), Progress, "the actor has yet to hear of it");
        Ok(())
    });
}

#[test]
fn a_client_is_not_away_whose_attach_is_late_from_a_node_that_has_joined_unseen() {
    tell(|world| {
        let (seat, gateway, owner) = world.sit_apart()?;
        world.cut_directory(owner, Micros::MAX);
        for _ in 0..3 {
            let newcomer = world.add_machine();
            world.start(newcomer);
        }
        world.run_for(3 * SECOND)?;
        let holder = world.drain_until_redialled(gateway)?;
        if holder != owner {
            world.put_off_mail(holder, 15 * SECOND);
        }
        world.expect_no_absence(seat, 14 * SECOND)
    });
}

/// Its node neither hears of the move in time, nor can look the new route up.
#[test]
fn an_idle_client_is_not_away_whose_node_is_slow_to_learn_of_its_actors_move() {
    tell(|world| {
        let (seat, holder, owner) = world.sit_apart()?;
        world.cut_from_owner(holder, owner);
        world.put_off_mail(holder, 6 * SECOND);
        world.cut_directory(holder, Micros::MAX);
        world.run_for(300 * MILLISECOND)?;
        world.order_move(SAVED, (owner + 1) % 5)?;
        world.expect_no_absence(seat, 15 * SECOND)
    });
}

#[test]
fn a_client_is_not_away_whose_nodes_mail_is_late_for_over_the_session_timeout() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(12),
        |world| {
            let (seat, gateway, _) = world.sit_apart()?;
            world.put_off_mail(gateway, 14 * SECOND);
            world.expect_no_absence(seat, 20 * SECOND)
        },
    );
}

#[test]
fn nor_is_it_if_its_actor_moves_meanwhile() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(12),
        |world| {
            let (seat, gateway, owner) = world.sit_apart()?;
            world.put_off_mail(gateway, 40 * SECOND);
            world.order_move(SAVED, (owner + 1) % 5)?;
            world.expect_no_absence(seat, 45 * SECOND)
        },
    );
}

/// Its actor knows only that the client's last node has died.
#[test]
fn a_session_outlasts_a_resume_that_is_late_for_over_the_session_timeout() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(12),
        |world| {
            let (seat, gateway, owner) = world.sit_apart()?;
            world.stop(gateway, Death::Killed)?;
            world.until("the new connection", |world| world.last_dialled() != Some(gateway))?;
            let holder = world.last_dialled().expect("it has dialled");
            world.start(gateway);
            if holder != owner {
                world.put_off_mail(holder, 25 * SECOND);
                world.run_for(35 * SECOND)?;
                let code = world.closing_code(seat);
                ensure!(code.is_none(), Undisturbed, "its channel was closed: {code:?}");
            }
            Ok(())
        },
    );
}

#[test]
fn a_client_is_not_away_whose_handover_is_late_for_over_the_session_timeout() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(12),
        |world| {
            let (seat, gateway, _) = world.sit_apart()?;
            let holder = world.drain_until_redialled(gateway)?;
            world.put_off_mail(holder, 25 * SECOND);
            world.restart_soon(gateway)?;
            world.expect_no_absence(seat, 35 * SECOND)
        },
    );
}

/// A node from which nothing gets through may have the client, so that is in doubt.
#[test]
fn a_client_is_not_away_whose_new_node_is_cut_off_for_over_the_session_timeout() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(12),
        |world| {
            let (seat, gateway, _) = world.sit_apart()?;
            let holder = world.drain_until_redialled(gateway)?;
            (0..5).for_each(|host| world.cut_directory(host, 40 * SECOND));
            (0..5).filter(|it| *it != holder).for_each(|it| world.cut(holder, it, 40 * SECOND));
            world.expect_no_absence(seat, 35 * SECOND)
        },
    );
}

#[test]
fn a_client_is_not_away_whose_socket_waits_at_a_hold_point() {
    let adjust = |plan: &mut Plan| {
        plan.config.session_timeout = Duration::from_secs(4);
        plan.config.doors.doors = vec![DoorId(SocketAddrV4::new([10, 0, 0, 1].into(), 443))];
    };
    tell_with(adjust, |world| {
        let seat = world.sit(SAVED)?;
        let gateway = world.last_dialled().expect("it has dialled");
        world.order(gateway, Command::Park(Phase::Sockets));
        world.order_drain(gateway, Command::Drain);
        world.run_for(10 * SECOND)?;
        ensure!(world.status(gateway)?.parked.is_some(), Progress, "no batch is parked");
        world.order(gateway, Command::Unpark);
        world.expect_no_absence(seat, SECOND)
    });
}

/// The client is plain, and so doesn't resume.
#[test]
fn a_client_is_reported_whose_doors_target_dies_before_it_has_attached() {
    let adjust = |plan: &mut Plan| {
        plan.config.session_timeout = Duration::from_secs(120);
        plan.config.doors.doors = vec![DoorId(SocketAddrV4::new([10, 0, 0, 1].into(), 443))];
    };
    tell_with(adjust, |world| {
        let player = world.add_player(true);
        let seat = world.try_to_sit(player, SAVED)?;
        world.ask(seat, Deed::Nothing)?;
        let (flow, source) = (world.dials() - 1, world.last_dialled().expect("it has dialled"));
        let owner = (source + 1) % 5;
        world.place(SAVED, owner)?;
        world.ask(seat, Deed::Nothing)?;
        world.order_drain(source, Command::Drain);
        world.until("the restore", |world| world.last_dialled() != Some(source))?;
        let target = world.last_dialled().expect("it has a socket");
        if target != owner {
            world.put_off_mail(target, SECOND);
            world.until("the release", |world| world.host_of_flow(flow) == Some(target))?;
            world.stop(target, Death::Killed)?;
            world.run_for(10 * SECOND)?;
            let has_left = world.history().any_turn(|turn| matches!(turn.input, Input::Leave(_)));
            ensure!(has_left, Progress, "the actor has yet to hear of it");
        }
        Ok(())
    });
}

/// The source lives on, and the actor still takes it for the client's node.
#[test]
fn so_is_one_whose_doors_target_dies_unheard_after_the_move() {
    let adjust = |plan: &mut Plan| {
        plan.config.doors.doors = vec![DoorId(SocketAddrV4::new([10, 0, 0, 1].into(), 443))];
    };
    tell_with(adjust, |world| {
        let player = world.add_player(true);
        let seat = world.try_to_sit(player, SAVED)?;
        world.ask(seat, Deed::Nothing)?;
        let source = world.last_dialled().expect("it has dialled");
        let owner = (source + 1) % 5;
        world.place(SAVED, owner)?;
        world.ask(seat, Deed::Nothing)?;
        world.order_drain(source, Command::Drain);
        world.until("the restore", |world| world.last_dialled() != Some(source))?;
        let target = world.last_dialled().expect("it has a socket");
        if target != owner {
            world.put_off_mail(target, 10 * SECOND);
            world.run_for(8 * SECOND)?;
            ensure!(world.status(source)?.moves.is_empty(), Progress, "the move has yet to end");
            world.stop(target, Death::Killed)?;
            world.run_for(10 * SECOND)?;
            ensure!(world.has_reported_an_absence(), Progress, "the actor has yet to hear of it");
        }
        Ok(())
    });
}

#[test]
fn a_client_in_doubt_gets_its_answers_and_outlasts_the_timeout_and_its_actors_move_and_crash() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(12),
        |world| {
            let (seat, gateway, owner) = world.sit_apart()?;
            world.doubt_player(seat.player, true);
            world.ask(seat, Deed::Push)?;
            world.place(SAVED, (owner + 1) % 5)?;
            world.run_for(SECOND)?;
            world.power_off((gateway + 2) % 5)?;
            world.run_for(30 * SECOND)?;
            world.expect_news(&["Doubt"])?;
            world.doubt_player(seat.player, false);
            world.run_for(SECOND)?;
            world.expect_news(&["Doubt", "Heard"])
        },
    );
}

/// Returns the seat of a plain client whose node nothing reaches for 40 s, and which nobody can declare dead.
fn sit_behind_a_long_cut(world: &mut World) -> Result<Seat, Violation> {
    world.place(SAVED, 1)?;
    let seat = world.sit_at(0, SAVED)?;
    (0..5).for_each(|host| world.cut_directory(host, world.now() + 60 * SECOND));
    for other in 1..5 {
        world.delay_packets(0, other, 40 * SECOND);
    }
    Ok(seat)
}

#[test]
fn a_living_nodes_silence_puts_its_client_in_doubt_and_ends_no_session() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(12),
        |world| {
            let seat = sit_behind_a_long_cut(world)?;
            world.run_for(35 * SECOND)?;
            world.expect_news(&["Doubt"])?;
            world.run_for(15 * SECOND)?;
            world.expect_news(&["Doubt", "Heard"])?;
            world.ask(seat, Deed::Nothing)
        },
    );
}

/// Its node has given up on the disconnect notice by the time that it gets through again.
#[test]
fn a_doubt_ends_in_an_absence_once_the_holder_says_that_it_lacks_the_client() {
    tell_with(
        |plan| plan.config.session_timeout = Duration::from_secs(12),
        |world| {
            world.place(SAVED, 1)?;
            let seat = world.sit_at(0, SAVED)?;
            (0..5).for_each(|host| world.cut_directory(host, world.now() + 60 * SECOND));
            (1..5).for_each(|other| world.cut(0, other, 30 * SECOND));
            world.cut_connections(seat.player)?;
            world.run_for(28 * SECOND)?;
            world.expect_news(&["Doubt"])?;
            world.run_for(30 * SECOND)?;
            world.expect_news(&["Doubt", "Away", "Leave"])?;
            world.player_returns(seat.player)
        },
    );
}

/// The client may have resumed at the node whose mail is late.
#[test]
fn a_dead_nodes_client_is_in_doubt_while_another_node_waits_for_its_actors() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let (_, other) = (world.sit_at(0, SAVED)?, world.sit_at(4, SAVED)?);
        world.put_off_mail(4, 15 * SECOND);
        world.send_from(other, Deed::Nothing)?;
        world.run_for(3 * SECOND)?;
        world.power_off(0)?;
        world.run_for(5 * SECOND)?;
        world.expect_news(&["Doubt"])?;
        world.run_for(10 * SECOND)?;
        world.expect_news(&["Doubt", "Away"])
    });
}

/// n4 is off, and has yet to be declared dead. So the client of the drained n0 could be there.
#[test]
fn a_doubt_lasts_while_a_member_is_silent_and_keeps_no_other_absence_back() {
    tell_with(
        |plan| {
            plan.config.failure_timeout = Duration::from_secs(60);
            plan.config.session_timeout = Duration::from_secs(30);
        },
        |world| {
            world.place(SAVED, 1)?;
            world.sit_at(0, SAVED)?;
            world.sit_at(2, SAVED)?;
            world.order_drain(0, Command::Drain);
            world.run_for(SECOND)?;
            world.power_off(4)?;
            for host in [0, 2] {
                world.stop(host, Death::Killed)?;
                world.start(host);
                world.run_for(12 * SECOND)?;
            }
            world.expect_news(&["Doubt", "Away"])
        },
    );
}

/// The actor's last node has started after the directory has forgotten the client's.
#[test]
fn a_new_node_tells_its_actors_of_a_client_whose_node_it_has_never_known() {
    let rare_sweeps = |plan: &mut Plan| plan.config.sleep_after = Duration::from_secs(60);
    tell_with(rare_sweeps, |world| {
        world.place(SAVED, 1)?;
        world.sit_at(1, SAVED)?;
        world.stop(1, Death::Killed)?;
        while world.owner(SAVED)? == 1 {
            world.run_for(10 * MILLISECOND)?;
        }
        world.run_for(SECOND / 2)?;
        let heir = world.owner(SAVED)?;
        world.stop(heir, Death::Killed)?;
        world.start(heir);
        world.until_step("opened")?;
        ensure!(!world.has_reported_an_absence(), Contract, "it has heard before");
        let opened = world.now();
        world.until("the absence", World::has_reported_an_absence)?;
        let took = world.now() - opened;
        ensure!(took < 2 * SECOND, Progress, "the actor has heard after {took} µs");
        Ok(())
    });
}
