//! SIGTERM, being given up, and a full disk.

use std::{fs, io, thread};

use decant_core::api::operator::Standing;
use decant_harness::{
    cluster::{Cluster, Disk},
    raw::RawClient,
};
use rustix::process::{Pid, Signal, kill_process};

use crate::{GAME, actor_on, eventually, start};

#[test]
fn sigterm_drains_and_then_exits() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    let mut count = 0;
    thread::scope(|scope| {
        let stopping = scope.spawn(|| cluster.terminate("n2").unwrap());
        while !stopping.is_finished() {
            count += 1;
            assert_eq!(player.ask("add"), Ok(count));
        }
        assert!(stopping.join().unwrap().success(), "{}", cluster.log("n2"));
    });
    assert!(cluster.log("n2").contains("safe to switch off"));

    // Nothing counts on that disk, so the cluster can lose another node at once.
    cluster.switch_off("n2", Disk::Empty).unwrap();
    cluster.switch_off("n3", Disk::Empty).unwrap();
    assert_eq!(player.ask("add"), Ok(count + 1));
}

#[test]
fn sighup_neither_ends_nor_drains_a_node() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    kill_process(Pid::from_raw(cluster.pid("n1").unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    (1..=20).for_each(|count| assert_eq!(player.ask("add"), Ok(count)));
    assert!(cluster.status("n1").unwrap().drain.is_none());
}

#[test]
fn a_node_that_cannot_drain_says_why_and_serves_on_until_a_second_signal() {
    let cluster = start(3, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    let pid = Pid::from_raw(cluster.pid("n1").unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    eventually("it says why", || cluster.log("n1").contains("the drain waits").then_some(()));
    assert_eq!(player.ask("add"), Ok(1));
    assert_eq!(cluster.terminate("n1").unwrap().code(), Some(1));
}

#[test]
fn sigterm_to_all_nodes_stops_them_and_fewer_nodes_go_on_with_other_names_and_disks() {
    let cluster = start(5, &[]);
    let add_to_counters = |node: &str, expected| {
        for number in 0..20 {
            let mut player = RawClient::joined(&cluster, node, &format!("counter/{number}"));
            assert_eq!(player.ask("add"), Ok(expected));
        }
    };
    add_to_counters("n1", 1);
    let (cluster, nodes) = (&cluster, cluster.running());
    thread::scope(|scope| {
        for node in &nodes {
            scope.spawn(move || {
                assert!(cluster.terminate(node).unwrap().success(), "{}", cluster.log(node));
            });
        }
    });
    nodes.iter().for_each(|node| cluster.switch_off(node, Disk::Empty).unwrap());

    let heirs = cluster.add(3).unwrap();
    cluster.wait_settled().unwrap();
    add_to_counters(&heirs[0], 2);
}

#[test]
fn a_node_that_was_given_up_rejoins_in_the_same_process() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    let first_run = cluster.status("n2").unwrap().id;
    assert_eq!(player.ask("add"), Ok(1));
    cluster.pause("n2").unwrap();
    assert_eq!(player.ask("add"), Ok(2));
    cluster.resume("n2").unwrap();

    eventually("n2 runs under a new id", || {
        cluster.status("n2").ok().filter(|status| status.ready && status.id != first_run)
    });
    cluster.wait_settled().unwrap();
    cluster.check_processes().unwrap();
    assert_eq!(player.ask("add"), Ok(3));
}

/// Restarts the node with its data on a small file system of its own.
fn restart_on_a_small_disk(cluster: &Cluster, node: &str) {
    cluster.terminate(node).unwrap();
    let folder = cluster.data_dir(node);
    fs::create_dir_all(&folder).unwrap();
    let script = format!(r#"mount -t tmpfs -o size=200m small {folder:?} && exec {GAME:?} "$@""#);
    let arguments = ["--map-root-user", "--mount", "sh", "-c", &script, "sh"];
    cluster.restart_with(node, "unshare", &arguments).unwrap();
    eventually("it is back", || cluster.status(node).ok().filter(|status| status.ready));
    cluster.wait_settled().unwrap();
}

#[test]
fn a_full_disk_is_named_and_the_cluster_works_around_it() {
    let cluster = start(4, &[]);
    restart_on_a_small_disk(&cluster, "n2");
    let actor = actor_on(&cluster, "n2");
    let mut player = RawClient::joined(&cluster, "n1", &actor);
    // A message isn't logged, but its answer is. Small turns may fit into the files that the log already has.
    let padders = Vec::from_iter((0..200).map(|key| format!("padder/{key}").parse().unwrap()));
    let padder = cluster.locate(&padders).unwrap().into_iter().find(|it| it.node == "n2").unwrap();
    let mut reader = RawClient::joined(&cluster, "n1", padder.actor.as_str());
    let (pid, folder) = (cluster.pid("n2").unwrap(), cluster.data_dir("n2"));
    let mut filler =
        fs::File::create(format!("/proc/{pid}/root{}/filler", folder.display())).unwrap();

    let (mut count, padding) = (0, "x".repeat(500_000));
    eventually("the node runs out of room", || {
        // The filler also takes what the node frees, or a log that is trimmed in time could go on for ever.
        let full = io::copy(&mut io::repeat(1), &mut filler).unwrap_err();
        assert_eq!(full.kind(), io::ErrorKind::StorageFull);
        count += 1;
        player.post(None, "add", &padding);
        assert_eq!(player.answer(), Ok(count));
        reader.post(None, "pad", 500_000);
        assert_eq!(reader.reply::<String>().map(|it| it.len()), Ok(500_000));
        // It may first fail to make a spare file, and say so in the same words, while its newest file still has room.
        let is_named =
            |line: &str| line.contains("the disk failed") && line.contains("No space left");
        cluster.log("n2").lines().any(is_named).then_some(())
    });
    eventually("no log counts on that disk", || {
        let members = cluster.overview().ok()?.members;
        let mut others = members.iter().filter(|member| member.identity.name != "n2");
        let spared = others.all(|other| {
            other.standing == Standing::Active && !other.replicas.contains(&"n2".to_owned())
        });
        (spared && cluster.locate(&[actor.parse().unwrap()]).ok()?[0].node != "n2").then_some(())
    });
    cluster.switch_off("n2", Disk::Kept).unwrap();
    assert_eq!(player.ask("add"), Ok(count + 1));
}

/// Its disk may have the last replica of a log, which only the directory can tell.
#[test]
fn sigterm_does_not_call_a_node_safe_that_keeps_replicas_and_has_yet_to_join() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    assert_eq!(player.ask("add"), Ok(1));
    cluster.directory().kill_all().unwrap();
    cluster.kill("n2").unwrap();
    cluster.restart("n2").unwrap();
    eventually("it runs", || cluster.status("n2").ok());
    let pid = Pid::from_raw(cluster.pid("n2").unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    eventually("it says why it stays", || {
        cluster.check_processes().unwrap();
        cluster.log("n2").contains("the drain waits").then_some(())
    });
    cluster.directory().start_all().unwrap();
    eventually("it has drained", || cluster.log("n2").contains("drained; safe").then_some(()));
    assert_eq!(player.ask("add"), Ok(2));
}

/// When a whole site is shut down, the next start may be of another build.
#[test]
fn a_node_that_is_told_to_stop_saves_its_actors_though_the_directory_has_stopped_too() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    assert_eq!(player.ask("add"), Ok(1));
    cluster.directory().kill_all().unwrap();
    eventually("it notices", || cluster.log("n2").contains("unreachable").then_some(()));
    let pid = Pid::from_raw(cluster.pid("n2").unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    eventually("it has saved all", || cluster.status("n2").ok().filter(|it| it.all_saved));
}

/// A socket dies with the process that has it. The client libraries resume, and lose nothing.
#[test]
#[should_panic(expected = "the connection was closed")]
fn known_issue_a_connection_ends_with_its_node() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n2", &actor_on(&cluster, "n1"));
    cluster.kill("n2").unwrap();
    assert!(player.frame().is_some(), "the connection was closed");
}

/// Where addresses can't move, only a client that follows a handover can stay.
#[test]
#[should_panic(expected = "the drain closed a plain client")]
fn known_issue_a_drain_closes_a_plain_client_whose_socket_cannot_move() {
    let cluster = start(4, &["stop_within_ms=4000"]);
    let _player = RawClient::joined(&cluster, "n2", &actor_on(&cluster, "n1"));
    assert!(cluster.terminate("n2").unwrap().success());
    let log = cluster.log("n2");
    let was_closed = log.contains("had not left by the deadline") || log.contains("fallen silent");
    assert!(!was_closed, "the drain closed a plain client");
}
