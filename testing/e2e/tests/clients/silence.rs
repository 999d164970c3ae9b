//! All three libraries, while their connections are silent for one reason or another.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use decant_core::api::operator::Command;
use decant_harness::{
    check,
    cluster::{Cluster, Disk, NetworkKind, Plan, retry},
    raw::{CHANNEL, RawClient},
};
use decant_wire::{Channel, ClientFrame, Code, DoorFrame};
use nix::{
    sys::{
        ptrace,
        wait::{WaitPidFlag, waitpid},
    },
    unistd::Pid,
};

use crate::{
    balancer::Balancer,
    csharp, plan,
    program::Program,
    rust_talker::RustTalker,
    talk::{Order, Report, Talk, Talker},
};

pub(crate) const CLIENTS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(30);

pub(crate) fn libraries(cluster: &Cluster, door: &str) -> Result<Vec<Box<dyn Talker>>> {
    let doors = [door.to_owned()];
    Ok(vec![
        Box::new(Program::start(cluster, &doors, "library-in-node")?),
        Box::new(csharp::talker(cluster, &doors)?),
        Box::new(RustTalker::start(cluster, &doors, "rust")?),
    ])
}

pub(crate) fn each_resumed(reports: &[Report], times: u64) -> Result<()> {
    for Report { name, resumes, .. } in reports {
        ensure!(*resumes == times, "{name} resumed {resumes} times");
    }
    Ok(())
}

#[test]
fn a_balancer_that_stands_still_for_3_s_costs_a_dial_at_most() -> Result<()> {
    let (cluster, balancer) = Balancer::start(plan())?;
    let mut talk = Talk::start(libraries(&cluster, &balancer.url)?)?;
    let before = balancer.dials();
    balancer.hold(|_| true);
    thread::sleep(Duration::from_secs(3));
    balancer.hold(|_| false);
    talk.wait_for_progress()?;
    ensure!(balancer.dials() <= before + CLIENTS, "{} dials", balancer.dials() - before);
    each_resumed(&talk.finish()?, 0)
}

#[test]
fn no_session_expires_and_no_dials_pile_up_behind_a_balancer_that_stands_still() -> Result<()> {
    let (cluster, balancer) = Balancer::start(plan().with(&["protocol.session_timeout_ms=8000"]))?;
    let mut talk = Talk::start(libraries(&cluster, &balancer.url)?)?;
    let before = balancer.dials();
    balancer.hold(|_| true);
    // Dials begin after 2.2, 5.2 and 11.2 s.
    thread::sleep(Duration::from_secs(20));
    balancer.hold(|_| false);
    talk.wait_for_progress()?;
    ensure!(balancer.dials() <= before + 3 * CLIENTS, "{} dials", balancer.dials() - before);
    each_resumed(&talk.finish()?, 0)
}

#[test]
fn clients_stay_with_a_live_node_that_does_not_hear_them_though_others_would_take_them()
-> Result<()> {
    let (cluster, balancer) = Balancer::start(plan())?;
    let mut talk = Talk::start(libraries(&cluster, &balancer.url)?)?;
    let before = balancer.dials();
    balancer.hold(move |piece| piece.connection < before && piece.is_to_node);
    thread::sleep(Duration::from_secs(12));
    ensure!(balancer.dials() >= before + CLIENTS, "they never asked another node");
    balancer.hold(|_| false);
    talk.wait_for_progress()?;
    each_resumed(&talk.finish()?, 0)
}

#[test]
fn a_node_that_leaves_its_clients_unread_causes_no_dial() -> Result<()> {
    let (cluster, balancer) =
        Balancer::start(plan().with(&["limits.player.bytes_per_second=200"]))?;
    let mut talk = Talk(libraries(&cluster, &balancer.url)?);
    let before = balancer.dials();
    // Each sends what it may in a quarter of a minute. The node reads much of that at once, and then rests.
    for talker in &mut talk.0 {
        talker.order(Order::Talk)?;
        retry(PATIENCE, || check!(talker.order(Order::Report)?.said >= 30, "it has said little"))?;
        talker.order(Order::Hush)?;
    }
    thread::sleep(Duration::from_secs(6));
    let reports = talk.finish()?;
    ensure!(balancer.dials() == before, "{} dials", balancer.dials() - before);
    each_resumed(&reports, 0)
}

/// As when a phone changes its network. With one node, the spare reaches the node that it asks about.
#[test]
fn clients_leave_a_path_that_is_broken_without_a_reset() -> Result<()> {
    for nodes in [4, 1] {
        let (cluster, balancer) = Balancer::start(Plan { nodes, ..plan() })?;
        let mut talk = Talk::start(libraries(&cluster, &balancer.url)?)?;
        let (before, began) = (balancer.dials(), Instant::now());
        balancer.hold(move |piece| piece.connection < before);
        talk.wait_for_progress()?;
        println!("all were back after {:?}", began.elapsed());
        ensure!(began.elapsed() < PATIENCE, "they waited for the longest silence");
        each_resumed(&talk.finish()?, 1)?;
    }
    Ok(())
}

#[test]
fn a_door_sends_heartbeats_only_to_a_client_that_has_asked() -> Result<()> {
    let cluster = Cluster::start(Plan { nodes: 1, ..plan() })?;
    let mut asker = RawClient::resumable(&cluster, "ann", 1)?;
    let mut other = RawClient::joined(&cluster, "n1", "counter/1");
    other.send(&ClientFrame::Ping { heartbeat: 0 });
    assert_eq!(other.frame(), Some(DoorFrame::Pong));
    // A node that is short of time says `behind` in place of a heartbeat.
    retry(PATIENCE, || {
        asker.send(&ClientFrame::Ping { heartbeat: 1000 });
        let mut frames = [DoorFrame::Pong, DoorFrame::Heartbeat, DoorFrame::Heartbeat].into_iter();
        check!(frames.all(|it| asker.frame() == Some(it)), "no two heartbeats came")
    })?;
    other.send(&ClientFrame::Ping { heartbeat: 0 });
    check!(other.frame() == Some(DoorFrame::Pong), "the other client was sent something")
}

/// A node that is paused sends no reset, like one that has lost its power.
#[test]
fn clients_that_only_listen_are_back_within_6_s_of_their_nodes_death() -> Result<()> {
    let cluster = Cluster::start(Plan { network: NetworkKind::Loopback, ..plan() })?;
    let mut talk = Talk(libraries(&cluster, &cluster.client_url("n1"))?);
    // They have just heard the node, which is the worst moment.
    talk.order(Order::Talk)?;
    talk.wait_for_progress()?;
    talk.finish()?;
    cluster.pause("n1")?;
    let began = Instant::now();
    retry(Duration::from_secs(6), || each_resumed(&talk.order(Order::Report)?, 1))?;
    println!("all were back after {:?}", began.elapsed());
    cluster.kill("n1")
}

#[test]
fn clients_that_only_listen_are_back_within_6_s_of_a_death_just_after_a_stall() -> Result<()> {
    let (cluster, balancer) = Balancer::start(plan())?;
    let nodes = cluster.door_addresses();
    balancer.deal_to(&nodes[..1]);
    let mut talk = Talk(libraries(&cluster, &balancer.url)?);
    balancer.deal_to(&nodes[1..]);
    balancer.hold(|_| true);
    thread::sleep(Duration::from_secs(8));
    balancer.hold(|_| false);
    thread::sleep(Duration::from_secs(1));
    let node = talk.0[0].node()?;
    each_resumed(&talk.order(Order::Report)?, 0)?;
    cluster.pause(&node)?;
    let began = Instant::now();
    retry(Duration::from_secs(6), || each_resumed(&talk.order(Order::Report)?, 1))?;
    println!("all were back after {:?}", began.elapsed());
    cluster.kill(&node)
}

/// Keeps the threads of this name from running meanwhile, as a scheduler that is short of cores does.
fn stall(cluster: &Cluster, name: &str, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    let mut threads = Vec::new();
    for task in fs::read_dir(format!("/proc/{}/task", cluster.pid("n1")?))? {
        let task = task?;
        if fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.trim() == name) {
            threads.push(Pid::from_raw(task.file_name().to_string_lossy().parse()?));
        }
    }
    ensure!(!threads.is_empty(), "no thread is called {name}");
    for &thread in &threads {
        if ptrace::seize(thread, ptrace::Options::empty()).is_err() {
            decant_harness::say_skipped("stalling one thread needs the right to trace it");
            return Ok(());
        }
        ptrace::interrupt(thread)?;
        waitpid(thread, Some(WaitPidFlag::__WALL))?;
    }
    let outcome = meanwhile();
    threads.into_iter().try_for_each(|thread| ptrace::detach(thread, None))?;
    outcome
}

#[test]
fn clients_stay_with_a_node_whose_thread_for_them_is_slow() -> Result<()> {
    let cluster = Cluster::start(Plan { network: NetworkKind::Loopback, ..plan() })?;
    let mut talk = Talk::start(libraries(&cluster, &cluster.client_url("n1"))?)?;
    stall(&cluster, "clients", || {
        thread::sleep(Duration::from_secs(8));
        Ok(())
    })?;
    talk.wait_for_progress()?;
    each_resumed(&talk.finish()?, 0)
}

#[test]
fn clients_leave_a_node_whose_event_loop_is_stuck() -> Result<()> {
    let cluster = Cluster::start(Plan { network: NetworkKind::Loopback, ..plan() })?;
    let mut talk = Talk::start(libraries(&cluster, &cluster.client_url("n1"))?)?;
    stall(&cluster, "loop", || {
        retry(Duration::from_secs(15), || each_resumed(&talk.order(Order::Report)?, 1))
    })?;
    cluster.kill("n1")?;
    talk.wait_for_progress()?;
    talk.finish().map(drop)
}

#[test]
fn a_handover_is_tried_until_it_works_and_uses_the_old_connection_until_the_new_one_does()
-> Result<()> {
    let (cluster, balancer) = Balancer::start(Plan { tls: false, ..plan() })?;
    let nodes = cluster.door_addresses();
    balancer.deal_to(&nodes[..1]);
    let mut talk = Talk::start(libraries(&cluster, &balancer.url)?)?;
    let before = balancer.dials();

    // Nothing listens there.
    balancer.deal_to(&[([127, 0, 0, 1], 1).into()]);
    cluster.command("n1", Command::Drain)??;
    retry(PATIENCE, || check!(balancer.dials() >= before + 3 * CLIENTS, "too few dials"))?;
    talk.wait_for_progress()?;

    // Only the upgrade and the hello of a new connection get through, so no channel is resumed.
    balancer.hold(move |piece| piece.connection >= before && piece.is_to_node && piece.number >= 2);
    balancer.deal_to(&nodes[1..]);
    let mut said_at_handover = [None; CLIENTS];
    retry(PATIENCE, || {
        let reports = talk.order(Order::Report)?;
        for (said, report) in said_at_handover.iter_mut().zip(&reports) {
            *said = said.or((report.handovers > 0).then_some(report.said));
        }
        for (said, Report { name, answered, .. }) in said_at_handover.iter().zip(&reports) {
            ensure!(said.is_some() && answered.last() > said.as_ref(), "{name} has had no answer");
        }
        Ok(())
    })?;
    balancer.hold(|_| false);
    cluster.drain("n1")?;
    cluster.switch_off("n1", Disk::Empty)?;
    talk.wait_for_progress()?;
    each_resumed(&talk.finish()?, 0)
}

/// Nothing has probed the old connection, as when its client has seen it break.
#[test]
fn a_join_that_a_proxy_holds_until_its_session_is_forgotten_is_not_admitted_again() {
    let settings = ["protocol.session_timeout_ms=5000"];
    let cluster = Cluster::start(Plan { nodes: 1, ..plan() }.with(&settings)).unwrap();
    let _bystander = RawClient::joined(&cluster, "n1", "counter/1");
    let [mut old, mut new] = [1, 2].map(|it| RawClient::resumable(&cluster, "ann", it).unwrap());
    new.join("counter/1").unwrap();
    new.send(&ClientFrame::Leave { channel: CHANNEL });
    assert_eq!(new.failure().code, Code::Left);
    thread::sleep(Duration::from_secs(15));
    let actor = "counter/1".parse().unwrap();
    let join =
        ClientFrame::Join { channel: CHANNEL, actor, subscribe: false, repeat: None, stamp: None };
    old.send(&join);
    // Its client has left this connection, and answers nothing on it.
    old.joins.clear();
    assert_eq!(old.frame(), Some(DoorFrame::Again { channel: CHANNEL }));
    thread::sleep(Duration::from_secs(2));
    old.send(&ClientFrame::Ping { heartbeat: 0 });
    assert_eq!(old.frame(), Some(DoorFrame::Pong), "the late join was admitted");
    // A client that is still there loses nothing by that.
    new.send(&ClientFrame::Join {
        channel: Channel(2),
        actor: "counter/1".parse().unwrap(),
        subscribe: false,
        repeat: None,
        stamp: None,
    });
    assert!(matches!(new.frame(), Some(DoorFrame::Joined { channel: Channel(2), .. })));
}

/// A path that loses many packets is silent for seconds at a time, and can't be told from a broken one.
#[test]
#[should_panic(expected = "resumed 1 times")]
fn known_issue_a_path_that_is_silent_for_seconds_costs_a_reconnect() {
    let (cluster, balancer) = Balancer::start(plan()).unwrap();
    let mut talk = Talk::start(libraries(&cluster, &balancer.url).unwrap()).unwrap();
    let before = balancer.dials();
    balancer.hold(move |piece| piece.connection < before);
    talk.wait_for_progress().unwrap();
    balancer.hold(|_| false);
    each_resumed(&talk.finish().unwrap(), 0).unwrap();
}
