//! Game code that doesn't return.

use std::{sync::Arc, thread, time::Duration};

use decant_admin::Quarantined;
use decant_harness::{cluster::Cluster, raw::RawClient};
use decant_wire::{Code, Failure};
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};
use rustix::thread::{CpuSet, Pid, sched_getcpu, sched_setaffinity};

use crate::{actor_on, eventually, start};

pub(crate) fn restarts(cluster: &Cluster) -> usize {
    let starts = |node: &String| cluster.log(node).matches(" started ").count();
    cluster.running().iter().map(|node| starts(node) - 1).sum()
}

fn quarantined(cluster: &Cluster) -> Vec<Quarantined> {
    cluster.tasks().block_on(cluster.admin("n1").quarantined()).unwrap()
}

fn costs_one_restart_and_is_named(cluster: &Cluster, message: &str) {
    let (actor, pid) = (actor_on(cluster, "n2"), cluster.pid("n2").unwrap());
    // This player's gateway survives, and so sends the message again to the next owner.
    let mut player = RawClient::joined(cluster, "n1", &actor);
    assert_eq!(player.ask("add"), Ok(1));
    assert_eq!(player.ask(message).unwrap_err().code, Code::Halted);
    assert_eq!(player.ask("add"), Ok(2));

    let listed = quarantined(cluster);
    assert_eq!(listed, [Quarantined { actor: actor.clone(), message: message.into() }]);
    assert!(cluster.log("n2").contains(&format!("a turn of {actor} for the message {message:?}")));
    eventually("n2 is back", || cluster.status("n2").ok().filter(|status| status.ready));
    assert_eq!((restarts(cluster), cluster.pid("n2").unwrap()), (1, pid));
    cluster.check_processes().unwrap();

    // The handler is as bad as before, so lifting the quarantine lets it stop a node again.
    cluster.wait_settled().unwrap();
    let (admin, address) = (cluster.admin("n1"), actor.parse().unwrap());
    cluster.move_actor(&address, "n2", Duration::ZERO).unwrap();
    cluster.tasks().block_on(admin.lift_quarantine(&address)).unwrap();
    eventually("the message runs again", || {
        assert_eq!(player.ask(message).unwrap_err().code, Code::Halted);
        (restarts(cluster) == 2).then_some(())
    });
}

#[test]
fn a_turn_that_spins_is_quarantined() {
    costs_one_restart_and_is_named(&start(4, &[]), "spin");
}

#[test]
fn a_turn_that_spins_on_a_third_of_a_core_stops_no_second_node() {
    let (cluster, test) = (start(4, &[]), Arc::new(()));
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(Pid::from_raw(cluster.pid("n2").unwrap() as i32), &core).unwrap();
    for _ in 0..2 {
        let test = Arc::downgrade(&test);
        thread::spawn(move || {
            sched_setaffinity(None, &core).unwrap();
            while test.strong_count() > 0 {}
        });
    }
    costs_one_restart_and_is_named(&cluster, "spin");
}

#[test]
fn a_turn_that_blocks_is_quarantined() {
    costs_one_restart_and_is_named(&start(4, &[]), "hang");
}

#[test]
fn a_turn_that_overflows_its_stack_is_quarantined() {
    costs_one_restart_and_is_named(&start(4, &[]), "overflow");
}

#[test]
fn a_turn_that_aborts_is_quarantined() {
    costs_one_restart_and_is_named(&start(4, &[]), "abort");
}

#[test]
fn an_abort_from_outside_ends_the_process_in_mid_turn_and_quarantines_nobody() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    let marker = cluster.data_dir("n2").with_file_name("in-turn");
    player.post(None, "dawdle", &marker);
    eventually("the turn runs", || marker.exists().then_some(()));
    let pid = Pid::from_raw(cluster.pid("n2").unwrap() as i32).unwrap();
    prlimit(Some(pid), Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    kill_process(pid, Signal::ABORT).unwrap();

    assert_eq!(player.answer(), Ok(0));
    assert!(cluster.check_processes().is_err());
    assert_eq!(quarantined(&cluster), []);
}

#[test]
fn a_stuck_turn_is_reported_while_the_directory_is_down_and_quarantined_afterwards() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    assert_eq!(player.ask("add"), Ok(1));
    cluster.directory().kill_all().unwrap();
    player.post(None, "hang", ());
    eventually("the status names the turn", || {
        cluster.status("n1").err().filter(|why| format!("{why:#}").contains("a turn of counter/1"))
    });

    cluster.directory().start_all().unwrap();
    eventually("n1 is back", || cluster.status("n1").ok().filter(|status| status.ready));
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    assert_eq!(player.ask("hang").unwrap_err().code, Code::Halted);
    assert_eq!(player.ask("add"), Ok(2));
}

#[test]
fn a_process_stopped_in_mid_turn_quarantines_nobody() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    let marker = cluster.data_dir("n1").with_file_name("in-turn");
    player.post(None, "dawdle", &marker);
    eventually("the turn runs", || marker.exists().then_some(()));
    // Long enough for the watchdog to have seen the turn before the stop.
    thread::sleep(Duration::from_millis(250));
    cluster.pause("n1").unwrap();
    thread::sleep(Duration::from_secs(3));
    cluster.resume("n1").unwrap();

    assert_eq!(player.answer(), Ok(0));
    assert_eq!(quarantined(&cluster), []);
    assert_eq!(restarts(&cluster), 0);
}

#[test]
fn an_effect_that_panics_runs_again_and_ones_that_block_stall_no_move() {
    let cluster = start(3, &["protocol.rebalance=false"]);
    let actor = "counter/1";
    // Without rebalancing, whichever node founded the cluster has every actor.
    if cluster.locate(&[actor.parse().unwrap()]).unwrap()[0].node != "n1" {
        cluster.move_actor(&actor.parse().unwrap(), "n1", Duration::ZERO).unwrap();
    }
    let mut player = RawClient::joined(&cluster, "n1", actor);
    player.ask("flaky_effect").unwrap();
    eventually("the result comes", || (player.ask("read") == Ok(1)).then_some(()));

    for _ in 0..8 {
        player.ask("blocking_effect").unwrap();
    }
    for to in ["n2", "n1"] {
        cluster.move_actor(&actor.parse().unwrap(), to, Duration::ZERO).unwrap();
    }
    assert_eq!(player.ask("add"), Ok(2));
}

/// Enough to make a checkpoint due.
fn fill_the_log(player: &mut RawClient) -> Result<u64, Failure> {
    player.post(None, "read", "x".repeat(64 << 10));
    player.answer()
}

#[test]
fn a_save_that_hangs_is_quarantined_and_the_actor_goes_on() {
    let cluster = start(4, &[]);
    let actor = actor_on(&cluster, "n2");
    let mut player = RawClient::joined(&cluster, "n1", &actor);
    let value = player.ask("hang_in_save").unwrap();
    assert_eq!(fill_the_log(&mut player), Ok(value));
    assert_eq!(player.ask("add"), Ok(value + 1));
    assert_eq!(quarantined(&cluster), [Quarantined { actor, message: "(save)".into() }]);
    assert_eq!(restarts(&cluster), 1);
}

#[test]
fn a_load_that_hangs_is_quarantined_and_halts_the_actor() {
    let cluster = start(4, &[]);
    let actor = actor_on(&cluster, "n2");
    let mut player = RawClient::joined(&cluster, "n1", &actor);
    player.ask("hang_in_load").unwrap();
    fill_the_log(&mut player).unwrap();
    // This drops the state, so the next turn loads the checkpoint.
    assert_eq!(player.ask("panic").unwrap_err().code, Code::Panicked);
    assert_eq!(player.ask("add").unwrap_err().code, Code::Halted);
    assert_eq!(quarantined(&cluster), [Quarantined { actor, message: "(load)".into() }]);
    assert_eq!(restarts(&cluster), 1);
}
