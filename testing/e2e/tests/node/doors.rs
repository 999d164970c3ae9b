//! Doors in real clusters, with plain clients, which would notice any break.

use std::{collections::BTreeSet, fs, thread, time::Duration};

use decant_core::api::operator::{Command, DoorStatus, Parked, Phase};
use decant_harness::{
    PATIENCE,
    cluster::{Cluster, Cut, Disk, Plan, tethered},
    crowd::Crowd,
    raw::RawClient,
};
use decant_wire::DoorFrame;

use crate::{GAME, eventually};

fn start() -> Option<Cluster> {
    let plan = Plan { nodes: 5, ..Plan::new(GAME) }.with(&["protocol.hold_points=true"]);
    Some(Cluster::start(plan).unwrap()).filter(|cluster| !cluster.skips_without_root())
}

fn doors_of(cluster: &Cluster, node: &str) -> Vec<DoorStatus> {
    let doors = cluster.overview().unwrap().doors.into_iter();
    doors.filter(|door| door.owner.as_deref() == Some(node)).collect()
}

/// A plain session with a counter of its own.
fn player_at(cluster: &Cluster, url: &str, counter: &str) -> RawClient {
    let mut player = RawClient::stranger_at(cluster, url);
    player.hello(&cluster.token("player", &["counter/*"], false), None).unwrap();
    player.join(&format!("counter/{counter}")).unwrap();
    player
}

fn crowd_at<'a>(cluster: &'a Cluster, doors: &[DoorStatus], size: usize) -> Crowd<'a> {
    let urls: Vec<_> = doors.iter().map(|door| &door.url).collect();
    Crowd::plain(cluster, &urls, size).unwrap()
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
    let crowd = crowd_at(&cluster, &cluster.overview().unwrap().doors, 60);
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
    crowd.finish_undisturbed().unwrap();
}

#[test]
fn sockets_whose_target_dies_before_their_release_are_given_back() {
    let Some(cluster) = start() else { return };
    let crowd = crowd_at(&cluster, &doors_of(&cluster, "n1"), 40);
    let Parked { target, .. } = park_first_batch(&cluster);
    cluster.kill(&target).unwrap();
    eventually("the move is undone", || {
        cluster.log("n1").contains("the target is dead").then_some(())
    });
    cluster.unpark().unwrap();
    cluster.drain("n1").unwrap();
    cluster.switch_off("n1", Disk::Empty).unwrap();
    crowd.finish_undisturbed().unwrap();
}

#[test]
fn a_client_whose_socket_is_given_back_hears_of_no_move_until_it_has_moved() {
    let Some(cluster) = start() else { return };
    let mut player = player_at(&cluster, &doors_of(&cluster, "n1")[0].url, "1");
    let Parked { target, .. } = park_first_batch(&cluster);
    cluster.kill(&target).unwrap();
    eventually("the move is undone", || {
        cluster.log("n1").contains("the target is dead").then_some(())
    });
    cluster.unpark().unwrap();
    cluster.drain("n1").unwrap();
    let holder = player.wait_for(|frame| match frame {
        DoorFrame::Moved { node } => Some(node),
        _ => None,
    });
    assert_ne!(holder.unwrap(), "n1");
}

#[test]
fn nodes_that_use_all_their_threads_keep_every_order_through_an_undone_move_and_two_drains() {
    let settings = ["protocol.hold_points=true", "cores=8", "protocol.least_socket_threads=8"];
    let cluster = Cluster::start(Plan { nodes: 6, ..Plan::new(GAME) }.with(&settings)).unwrap();
    if cluster.skips_without_root() {
        return;
    }
    let crowd = crowd_at(&cluster, &doors_of(&cluster, "n1"), 60);
    let door = doors_of(&cluster, "n1").remove(0).address;
    let Parked { target, .. } = park_first_batch(&cluster);
    cluster.kill(&target).unwrap();
    eventually("the move is undone", || {
        cluster.log("n1").contains("the target is dead").then_some(())
    });
    cluster.unpark().unwrap();
    cluster.drain("n1").unwrap();
    cluster.switch_off("n1", Disk::Empty).unwrap();
    let mut doors = cluster.overview().unwrap().doors.into_iter();
    let heir = doors.find(|it| it.address == door).unwrap().owner.unwrap();
    cluster.drain(&heir).unwrap();
    cluster.switch_off(&heir, Disk::Empty).unwrap();
    crowd.finish_undisturbed().unwrap();
}

/// Their subjects fall into all partitions. Those that log in while their door moves stay in the first until they go.
#[test]
fn players_of_all_partitions_are_given_back_and_moved_with_those_that_log_in_meanwhile() {
    let plan = Plan { nodes: 5, ..Plan::new(GAME) }.with(&["protocol.hold_points=true", "cores=8"]);
    let cluster = Cluster::start(plan).unwrap();
    if cluster.skips_without_root() {
        return;
    }
    let doors = doors_of(&cluster, "n1");
    let log_in = |number: usize| {
        let mut player = RawClient::stranger_at(&cluster, &doors[number % doors.len()].url);
        player.hello(&cluster.token(&format!("p{number}"), &["counter/*"], false), None).unwrap();
        player.join(&format!("counter/{number}")).unwrap();
        player
    };
    let mut players = Vec::from_iter((0..48).map(log_in));
    let Parked { target, .. } = park_first_batch(&cluster);
    players.extend((48..64).map(log_in));
    cluster.kill(&target).unwrap();
    eventually("the move is undone", || {
        cluster.log("n1").contains("the target is dead").then_some(())
    });
    cluster.unpark().unwrap();
    cluster.drain("n1").unwrap();
    cluster.switch_off("n1", Disk::Empty).unwrap();
    for player in &mut players {
        player.wait_for(|frame| matches!(frame, DoorFrame::Moved { .. }).then_some(())).unwrap();
        assert_eq!(player.ask("add"), Ok(1));
    }
}

#[test]
fn a_door_goes_elsewhere_when_its_target_is_alive_but_cannot_take_it() {
    let Some(cluster) = start() else { return };
    let crowd = crowd_at(&cluster, &doors_of(&cluster, "n1"), 8);
    // Cut off from the directory, it never learns that a door is meant for it.
    cluster.cut("n2", Cut::Directory, false).unwrap();
    cluster.command("n1", Command::Drain).unwrap().unwrap();
    eventually("all doors have left", || {
        (cluster.log("n1").matches("has left, with 2 sockets").count() == 4).then_some(())
    });
    assert!(cluster.log("n1").contains("to n2 is undone"));
    crowd.finish_undisturbed().unwrap();
}

#[test]
fn a_move_that_has_begun_finishes_without_the_directory() {
    let Some(cluster) = start() else { return };
    let crowd = crowd_at(&cluster, &doors_of(&cluster, "n1"), 40);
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
    crowd.finish_undisturbed().unwrap();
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
    crowd_at(&cluster, &doors, 4).finish_undisturbed().unwrap();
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
    let crowd = crowd_at(&cluster, &doors, 8);
    let _ = stranded.socket.send(tungstenite::Message::Ping([].as_slice().into()));
    assert_eq!(stranded.frame(), None, "the new owner resets the old connection");
    cluster.resume("n1").unwrap();
    eventually("it starts afresh", || cluster.status("n1").ok().filter(|it| it.id != first_run));
    cluster.wait_settled().unwrap();
    assert_eq!(doors_of(&cluster, "n1").len(), 4);
    crowd.finish_undisturbed().unwrap();
}

#[test]
fn a_plain_client_at_the_nodes_own_address_keeps_the_drain_from_being_safe() {
    let Some(cluster) = start() else { return };
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    cluster.command("n1", Command::Drain).unwrap().unwrap();
    let drain = eventually("the drain says why it waits", || {
        let drain = cluster.status("n1").ok()?.drain?;
        drain.blocked.as_ref()?.contains("can't hand over").then_some(drain)
    });
    assert!(!drain.safe);
    assert_eq!(player.ask("add"), Ok(1));
    drop(player);
    cluster.drain("n1").unwrap();
}

#[test]
fn a_node_that_cannot_hold_doors_says_so_and_still_serves() {
    let doors = [r#"doors.interface="none""#, "doors.port=1", r#"doors.addresses=["192.0.2.1"]"#];
    let cluster = Cluster::start(Plan { nodes: 1, ..Plan::new(GAME) }.with(&doors)).unwrap();
    assert!(cluster.log("n1").contains("so it holds no doors"));
    assert_eq!(RawClient::joined(&cluster, "n1", "counter/1").ask("add"), Ok(1));
}

#[test]
fn a_node_restores_the_rules_and_routes_that_another_program_deletes_and_says_so() {
    let Some(cluster) = start() else { return };
    for (node, damage) in
        [("n1", "rule del pref 100\n".repeat(3)), ("n2", "route flush table 57034\n".into())]
    {
        let mut player = player_at(&cluster, &doors_of(&cluster, node)[0].url, node);
        assert_eq!(player.ask("add").unwrap(), 1);
        cluster.network_of(node).unwrap().run("ip", &damage).unwrap();
        assert_eq!(player.ask("add").unwrap(), 2);
        eventually("it warns", || {
            cluster
                .status(node)
                .ok()?
                .warnings
                .into_iter()
                .find(|it| it.contains("has restored them"))
        });
    }
}

#[test]
fn a_node_in_a_user_namespace_can_hold_doors() {
    let Some(cluster) = start() else { return };
    let (folder, ip) =
        (cluster.data_dir("n1").with_file_name(""), cluster.admin_address("n1").ip());
    cluster.kill("n1").unwrap();
    let script = format!(
        "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up; ip link add eth0 up type veth
         ip address add {ip} dev eth0; exec {GAME} --config n1.toml 2>alone.log"
    );
    let mut command = tethered("unshare");
    command.args(["--map-root-user", "--net", "sh", "-ec", &script]).current_dir(&folder);
    let _node = cluster.spawn(command).unwrap();
    let log = eventually("it has tested its doors", || {
        fs::read_to_string(folder.join("alone.log")).ok().filter(|log| log.contains("doors"))
    });
    assert!(log.contains("a drain moves the sockets of doors"), "{log}");
}

fn roll_to(cluster: &Cluster, doors: &[DoorStatus]) {
    let addresses = Vec::from_iter(doors.iter().map(|it| it.address.0.ip().to_string()));
    for node in cluster.running() {
        cluster.drain(&node).unwrap();
        cluster.switch_off(&node, Disk::Kept).unwrap();
        cluster.set_own_settings(&node, &[&format!("doors.addresses={addresses:?}")]).unwrap();
        cluster.restart(&node).unwrap();
        cluster.wait_settled().unwrap();
    }
}

#[test]
fn a_roll_shortens_and_lengthens_the_list_of_doors_and_no_connection_breaks() {
    let Some(cluster) = start() else { return };
    let doors = cluster.overview().unwrap().doors;
    let wait_for = |count| {
        let has_them = || {
            let doors = cluster.overview()?.doors;
            anyhow::ensure!(
                doors.len() == count && doors.iter().all(|it| it.owner.is_some()),
                "{doors:?}"
            );
            Ok(())
        };
        decant_harness::eventually(has_them).unwrap()
    };
    // Two of the doors that leave the list have clients.
    let crowd = crowd_at(&cluster, &doors[..12], 24);
    roll_to(&cluster, &doors[..10]);
    wait_for(12);
    roll_to(&cluster, &doors);
    wait_for(doors.len());
    crowd.finish_undisturbed().unwrap();
    doors[12..].iter().for_each(|door| drop(player_at(&cluster, &door.url, "late")));
}
