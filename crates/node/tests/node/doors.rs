//! Doors in real clusters, with plain clients, which would notice any break.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use decant_core::api::operator::{Command, DoorStatus, Parked, Phase};
use decant_harness::cluster::{self, Cluster, Cut, Disk, Plan};
use tungstenite::Connector;

use crate::{
    GAME, PATIENCE, eventually,
    player::{Player, trusting},
};

fn start() -> Option<Cluster> {
    let mut plan = Plan { nodes: 5, ..Plan::new(GAME) };
    cluster::set(&mut plan.settings, "protocol.hold_points=true").unwrap();
    let cluster = Cluster::start(plan).unwrap();
    if !cluster.moves_sockets() {
        eprintln!("SKIPPED: socket moves need root");
    }
    cluster.moves_sockets().then_some(cluster)
}

fn doors_of(cluster: &Cluster, node: &str) -> Vec<DoorStatus> {
    let doors = cluster.overview().unwrap().doors.into_iter();
    doors.filter(|door| door.owner.as_deref() == Some(node)).collect()
}

/// A plain session with a counter of its own.
fn player_at(cluster: &Cluster, url: &str, counter: &str) -> Player {
    let tls = Arc::new(trusting(cluster).with_no_client_auth());
    let mut player = Player::at(url, Connector::Rustls(tls));
    player.hello(&cluster.token("player", &["counter/*"], false), None).unwrap();
    player.join(&format!("counter/{counter}")).unwrap();
    player
}

/// Players who count up for as long as the test lasts, and check every answer.
struct Crowd {
    done: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Crowd {
    fn at(cluster: &Cluster, doors: &[DoorStatus], size: usize) -> Self {
        let done = Arc::new(AtomicBool::new(false));
        let play = |(number, door): (usize, &DoorStatus)| {
            let (mut player, done) =
                (player_at(cluster, &door.url, &number.to_string()), done.clone());
            thread::spawn(move || {
                for expected in 1.. {
                    let is_last = done.load(Relaxed);
                    assert_eq!(player.ask("add"), Ok(expected));
                    if is_last {
                        break;
                    }
                    thread::sleep(Duration::from_millis(20));
                }
            })
        };
        let threads = (0..size).zip(doors.iter().cycle()).map(play).collect();
        Self { done, threads }
    }

    fn assert_unharmed(mut self) {
        self.done.store(true, Relaxed);
        let harmed = self.threads.drain(..).filter_map(|thread| thread.join().err());
        assert_eq!(harmed.count(), 0);
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.done.store(true, Relaxed);
    }
}

/// Starts to drain `n1`, and stops when its first sockets are frozen.
fn park_first_batch(cluster: &Cluster) -> Parked {
    cluster.arm(Phase::Sockets).unwrap();
    cluster.command("n1", Command::Drain).unwrap().unwrap();
    cluster.park(Phase::Sockets, PATIENCE).unwrap()
}

#[test]
fn plain_clients_outlive_every_node_and_the_doors_stay_spread() {
    let Some(cluster) = start() else { return };
    let crowd = Crowd::at(&cluster, &cluster.overview().unwrap().doors, 60);
    for node in cluster.running() {
        let had = doors_of(&cluster, &node);
        assert_eq!(had.len(), 4);
        cluster.drain(&node).unwrap();
        assert!(cluster.status(&node).unwrap().counters.sockets_moved >= 12);
        cluster.switch_off(&node, Disk::Empty).unwrap();
        let now = cluster.overview().unwrap().doors.into_iter();
        let moved = now.filter(|door| had.iter().any(|old| old.address == door.address));
        assert_eq!(moved.filter_map(|door| door.owner).collect::<BTreeSet<_>>().len(), 4);
        cluster.add(1).unwrap();
        cluster.wait_settled().unwrap();
    }
    crowd.assert_unharmed();
}

#[test]
fn sockets_whose_target_dies_before_their_release_are_given_back() {
    let Some(cluster) = start() else { return };
    let crowd = Crowd::at(&cluster, &doors_of(&cluster, "n1"), 40);
    let Parked { target, .. } = park_first_batch(&cluster);
    cluster.kill(&target).unwrap();
    eventually("the move is undone", || {
        cluster.log("n1").contains("the target is dead").then_some(())
    });
    cluster.unpark().unwrap();
    cluster.drain("n1").unwrap();
    cluster.switch_off("n1", Disk::Empty).unwrap();
    crowd.assert_unharmed();
}

#[test]
fn a_door_goes_elsewhere_when_its_target_is_alive_but_cannot_take_it() {
    let Some(cluster) = start() else { return };
    let crowd = Crowd::at(&cluster, &doors_of(&cluster, "n1"), 8);
    // Cut off from the directory, it never learns that a door is meant for it.
    cluster.cut("n2", Cut::Directory, false).unwrap();
    cluster.command("n1", Command::Drain).unwrap().unwrap();
    eventually("all doors have left", || {
        (cluster.log("n1").matches("has left, with 2 sockets").count() == 4).then_some(())
    });
    assert!(cluster.log("n1").contains("to n2 is undone"));
    crowd.assert_unharmed();
}

#[test]
fn a_move_that_has_begun_finishes_without_the_directory() {
    let Some(cluster) = start() else { return };
    let crowd = Crowd::at(&cluster, &doors_of(&cluster, "n1"), 40);
    park_first_batch(&cluster);
    cluster.directory().kill_all().unwrap();
    cluster.unpark().unwrap();
    let status = eventually("only the records are left to write", || {
        let status = cluster.status("n1").ok()?;
        let mut doors = status.moves.iter().filter(|it| it.step.starts_with("door"));
        doors.all(|it| it.step.ends_with("settling")).then_some(status)
    });
    assert!(status.counters.sockets_moved >= 10 && !status.drain.unwrap().safe);
    cluster.directory().start_all().unwrap();
    cluster.drain("n1").unwrap();
    cluster.switch_off("n1", Disk::Empty).unwrap();
    crowd.assert_unharmed();
}

#[test]
fn the_doors_of_a_source_that_dies_in_a_move_are_served_again() {
    let Some(cluster) = start() else { return };
    let doors = doors_of(&cluster, "n1");
    let _players: Vec<_> = doors.iter().map(|door| player_at(&cluster, &door.url, "old")).collect();
    park_first_batch(&cluster);
    cluster.kill("n1").unwrap();
    cluster.unpark().unwrap();
    cluster.wait_settled().unwrap();
    Crowd::at(&cluster, &doors, 4).assert_unharmed();
}

#[test]
fn the_doors_of_a_frozen_node_are_taken_over_and_it_does_no_harm_when_it_wakes() {
    let Some(cluster) = start() else { return };
    let doors = doors_of(&cluster, "n1");
    let mut stranded = player_at(&cluster, &doors[0].url, "stranded");
    let first_run = cluster.status("n1").unwrap().id;
    cluster.pause("n1").unwrap();
    eventually("others serve its doors", || {
        let logs: String = cluster.unharmed().iter().map(|node| cluster.log(node)).collect();
        let served = |door: &DoorStatus| {
            let next = door.generation.0 + 1;
            logs.contains(&format!("door {} is here, at generation {next}", door.address))
        };
        doors.iter().all(served).then_some(())
    });
    // The announcement follows the log line.
    thread::sleep(Duration::from_secs(1));
    let crowd = Crowd::at(&cluster, &doors, 8);
    let _ = stranded.socket.send(tungstenite::Message::Ping([].as_slice().into()));
    assert_eq!(stranded.frame(), None, "the new owner resets the old connection");
    cluster.resume("n1").unwrap();
    eventually("it starts afresh", || cluster.status("n1").ok().filter(|it| it.id != first_run));
    cluster.wait_settled().unwrap();
    assert_eq!(doors_of(&cluster, "n1").len(), 4);
    crowd.assert_unharmed();
}

#[test]
fn a_plain_client_at_the_nodes_own_address_keeps_the_drain_from_being_safe() {
    let Some(cluster) = start() else { return };
    let mut player = Player::joined(&cluster, "n1", "counter/1");
    cluster.command("n1", Command::Drain).unwrap().unwrap();
    let drain = eventually("the drain says why it waits", || {
        let drain = cluster.status("n1").ok()?.drain?;
        drain.blocked.as_ref()?.contains("would cut them").then_some(drain)
    });
    assert!(!drain.safe);
    assert_eq!(player.ask("add"), Ok(1));
    drop(player);
    cluster.drain("n1").unwrap();
}

#[test]
fn a_node_that_cannot_hold_doors_says_so_and_still_serves() {
    let mut plan = Plan { nodes: 1, ..Plan::new(GAME) };
    for setting in [r#"doors.interface="none""#, "doors.port=1", r#"doors.addresses=["192.0.2.1"]"#]
    {
        cluster::set(&mut plan.settings, setting).unwrap();
    }
    let cluster = Cluster::start(plan).unwrap();
    assert!(cluster.log("n1").contains("so it holds no doors"));
    assert_eq!(Player::joined(&cluster, "n1", "counter/1").ask("add"), Ok(1));
}
