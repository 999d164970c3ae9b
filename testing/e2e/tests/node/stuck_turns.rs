//! Game code that doesn't return.

use std::{fs, sync::Arc, thread, time::Duration};

use decant_admin::Quarantined;
use decant_core::api::operator::Command;
use decant_e2e::troublemaker::UNLOAD;
use decant_harness::{cluster::Cluster, raw::RawClient};
use decant_wire::Code;
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};
use rustix::thread::{CpuSet, Pid, sched_getcpu, sched_setaffinity};

use crate::{actor_named_on, actor_on, eventually};

/// A turn gets a second here, and so a save or a load gets six.
fn start(nodes: usize, settings: &[&str]) -> Cluster {
    crate::start(nodes, &[&["limits.stuck_turn_ms=1000"], settings].concat())
}

pub(crate) fn restarts(cluster: &Cluster) -> usize {
    let starts = |node: &String| cluster.log(node).matches(" started ").count();
    cluster.running().iter().map(|node| starts(node) - 1).sum()
}

fn quarantined(cluster: &Cluster) -> Vec<Quarantined> {
    cluster.tasks().block_on(cluster.admin("n1").quarantined()).unwrap()
}

/// A node doesn't wait for the directory before it refuses a handler that has hung.
fn await_quarantine(cluster: &Cluster, actor: &str, message: &str) {
    let listed =
        eventually("it is listed", || Some(quarantined(cluster)).filter(|all| !all.is_empty()));
    // A turn stops only the player who sent it. All else stops every sender.
    let player = (!["(save)", "(load)"].contains(&message)).then(|| "player".into());
    assert_eq!(
        listed,
        [Quarantined { actor: actor.into(), message: message.into(), player, sender: None }]
    );
    eventually("a status names it", || {
        cluster.problems().ok()?.into_iter().find(|it| it.contains(&format!("quarantined {actor}")))
    });
}

/// Sends a message that never returns. Each time it must restart this many nodes, 0 or 1.
fn fails_and_is_named(cluster: &Cluster, message: &str, cost: usize) {
    let (actor, pid) = (actor_on(cluster, "n2"), cluster.pid("n2").unwrap());
    // This player's gateway survives, and so sends the message again to the next owner.
    let mut player = RawClient::joined(cluster, "n1", &actor);
    assert_eq!(player.ask("add"), Ok(1));
    assert_eq!(player.ask(message).unwrap_err().code, Code::Halted);
    assert_eq!(player.ask("add"), Ok(2));

    await_quarantine(cluster, &actor, message);
    let advice = format!("decant quarantine lift {actor}");
    let times_named = || {
        let log = cluster.log("n2");
        log.lines().filter(|line| line.contains(&advice) && line.contains(message)).count()
    };
    eventually("n2 is ready", || cluster.status("n2").ok().filter(|status| status.ready));
    assert_eq!((times_named(), restarts(cluster), cluster.pid("n2").unwrap()), (1, cost, pid));
    cluster.check_processes().unwrap();

    // The handler is as bad as before, so lifting the quarantine lets it do the same again.
    cluster.wait_settled().unwrap();
    let (admin, address) = (cluster.admin("n1"), actor.parse().unwrap());
    cluster.move_actor(&address, "n2", Duration::ZERO).unwrap();
    // One abort also bars its player.
    assert_eq!(cluster.tasks().block_on(admin.bans()).unwrap().len(), cost);
    cluster.tasks().block_on(admin.lift_ban("player")).unwrap();
    cluster.tasks().block_on(admin.lift_quarantine(&address)).unwrap();
    eventually("the message runs again", || {
        assert_eq!(player.ask(message).unwrap_err().code, Code::Halted);
        (times_named() == 2 && restarts(cluster) == 2 * cost).then_some(())
    });
    assert_eq!(player.ask("add"), Ok(3));
}

#[test]
fn a_turn_that_spins_is_quarantined() {
    fails_and_is_named(&start(4, &[]), "spin", 0);
}

#[test]
fn a_turn_that_spins_on_a_third_of_a_core_stops_no_node() {
    let (cluster, test) = (start(4, &[]), Arc::new(()));
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid("n2").unwrap())).unwrap();
    for id in threads.flatten().flat_map(|it| it.file_name().to_string_lossy().parse()) {
        // A thread may have ended since it was listed.
        let _ = sched_setaffinity(Pid::from_raw(id), &core);
    }
    for _ in 0..2 {
        let test = Arc::downgrade(&test);
        thread::spawn(move || {
            sched_setaffinity(None, &core).unwrap();
            while test.strong_count() > 0 {}
        });
    }
    fails_and_is_named(&cluster, "spin", 0);
}

#[test]
fn a_turn_that_blocks_is_quarantined() {
    fails_and_is_named(&start(4, &[]), "hang", 0);
}

#[test]
fn a_turn_that_overflows_its_stack_is_quarantined() {
    fails_and_is_named(&start(4, &[]), "overflow", 1);
}

#[test]
fn a_turn_that_aborts_is_quarantined() {
    fails_and_is_named(&start(4, &[]), "abort", 1);
}

/// Has a player's turn hang on n2. Returns that player, and one at another actor of n2.
fn hang_beside_a_neighbour(cluster: &Cluster) -> [RawClient; 2] {
    let [mut player, mut neighbour] = ["", "neighbour-"]
        .map(|prefix| RawClient::joined(cluster, "n1", &actor_named_on(cluster, prefix, "n2")));
    assert_eq!(player.ask("add"), Ok(1));
    let marker = cluster.data_dir("n2").with_file_name("in-turn");
    player.post(None, "hang_once", &marker);
    eventually("the turn runs", || marker.exists().then_some(()));
    assert_eq!(neighbour.ask("add"), Ok(1));
    [player, neighbour]
}

#[test]
fn a_drain_waits_for_a_turn_and_says_so_while_a_neighbour_goes_on() {
    // The watchdog never steps in, so whatever waits for the turn waits for ever.
    let cluster = crate::start(4, &["limits.stuck_turn_ms=3600000"]);
    let [_player, mut neighbour] = hang_beside_a_neighbour(&cluster);

    cluster.command("n2", Command::Drain).unwrap().unwrap();
    eventually("the drain names the turn", || {
        cluster.status("n2").ok()?.drain?.blocked.filter(|why| why.contains("waits for a turn of"))
    });
    assert_eq!(neighbour.ask("add"), Ok(2));
    assert_eq!(restarts(&cluster), 0);
}

#[test]
fn a_turn_that_hangs_holds_up_a_drain_only_until_it_is_abandoned() {
    let cluster = crate::start(4, &["limits.stuck_turn_ms=4000"]);
    let [mut player, mut neighbour] = hang_beside_a_neighbour(&cluster);

    cluster.drain("n2").unwrap();
    // The new owner runs the message unless it has heard of the quarantine. It hangs only once.
    let count = player.answer().unwrap_or_else(|why| {
        assert_eq!(why.code, Code::Halted);
        1
    });
    assert!(count <= 2, "the abandoned turn has counted");
    assert_eq!(player.ask("add"), Ok(count + 1));
    assert_eq!(neighbour.ask("add"), Ok(2));
    assert_eq!(restarts(&cluster), 0);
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
fn a_hung_turn_fails_and_is_reported_while_the_directory_is_down() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    assert_eq!(player.ask("add"), Ok(1));
    cluster.directory().kill_all().unwrap();
    assert_eq!(player.ask("hang").unwrap_err().code, Code::Halted);
    assert_eq!(player.ask("add"), Ok(2));
    let problems = cluster.problems().unwrap();
    assert!(problems.iter().any(|text| text.contains("quarantined counter/1")), "{problems:?}");

    cluster.directory().start_all().unwrap();
    await_quarantine(&cluster, "counter/1", "hang");
    assert_eq!(restarts(&cluster), 0);
}

#[test]
fn an_abort_is_reported_while_the_directory_is_down_and_quarantined_afterwards() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    assert_eq!(player.ask("add"), Ok(1));
    cluster.directory().kill_all().unwrap();
    player.post(None, "abort", ());
    eventually("the status names the turn", || {
        cluster.status("n1").err().filter(|why| format!("{why:#}").contains("a turn of counter/1"))
    });

    cluster.directory().start_all().unwrap();
    eventually("n1 is back", || cluster.status("n1").ok().filter(|status| status.ready));
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    assert_eq!(player.ask("abort").unwrap_err().code, Code::Halted);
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

#[test]
fn an_effect_whose_result_is_too_large_runs_again() {
    let cluster = start(3, &["protocol.rebalance=false"]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    player.ask("bloated_effect").unwrap();
    eventually("the result comes", || (player.ask("read") == Ok(1)).then_some(()));
}

#[test]
fn an_actor_gets_the_result_of_its_effect_or_hears_that_it_is_too_large() {
    let cluster = start(3, &["protocol.rebalance=false"]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    for (bytes, count) in [((8 << 20) - 8, 1), (9 << 20, 1 + (9 << 20))] {
        player.post(None, "order", bytes);
        player.answer().unwrap();
        eventually("its actor hears of it", || (player.ask("read") == Ok(count)).then_some(()));
    }
}

#[test]
fn large_results_and_work_that_comes_back_count_once_through_a_move_and_a_crash() {
    const SIZES: [u64; 3] = [5 << 20, (8 << 20) - 8, 9 << 20];
    let cluster = crate::start(4, &["protocol.rebalance=false"]);
    let actor = String::from("counter/1");
    let mut player = RawClient::joined(&cluster, "n1", &actor);
    let move_to = |node| cluster.move_actor(&actor.parse().unwrap(), node, Duration::ZERO).unwrap();
    move_to("n2");
    let order = |player: &mut RawClient| {
        SIZES.iter().for_each(|bytes| player.post(None, "order", bytes));
        SIZES.iter().for_each(|_| _ = player.answer().unwrap());
    };
    let hear = |player: &mut RawClient, rounds: u64| {
        let expected = rounds * (2 + SIZES[2]);
        let count =
            eventually("all results come", || player.ask("read").ok().filter(|it| *it >= expected));
        assert_eq!(count, expected);
    };
    order(&mut player);
    move_to("n3");
    hear(&mut player, 1);
    order(&mut player);
    cluster.kill("n3").unwrap();
    hear(&mut player, 2);
}

#[test]
fn a_result_that_is_too_large_is_named_if_its_actor_takes_no_work_back() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    player.ask("huge_effect").unwrap();
    eventually("the status names it", || {
        let problems = cluster.status("n1").ok()?.problems;
        problems.into_iter().find(|it| it.contains("return 8388608 at most, or take"))
    });
}

#[test]
fn a_turn_whose_save_hangs_is_quarantined_and_the_actor_goes_on() {
    let cluster = start(4, &[]);
    let actor = actor_on(&cluster, "n2");
    let mut player = RawClient::joined(&cluster, "n1", &actor);
    assert_eq!(player.ask("add"), Ok(1));
    assert_eq!(player.ask("hang_in_save").unwrap_err().code, Code::Halted);
    assert_eq!(player.ask("add"), Ok(2));
    await_quarantine(&cluster, &actor, "hang_in_save");
    assert_eq!(restarts(&cluster), 0);
}

#[test]
fn a_load_that_hangs_is_quarantined_and_halts_the_actor() {
    let cluster = start(4, &[]);
    let actor = actor_on(&cluster, "n2");
    let mut player = RawClient::joined(&cluster, "n1", &actor);
    player.ask("hang_in_load").unwrap();
    assert_eq!(player.call(&UNLOAD).unwrap_err().code, Code::Panicked);
    assert_eq!(player.ask("add").unwrap_err().code, Code::Halted);
    await_quarantine(&cluster, &actor, "(load)");
    assert_eq!(restarts(&cluster), 0);
}

#[test]
fn an_effect_that_no_worker_knows_is_a_problem() {
    let cluster = start(3, &["protocol.rebalance=false"]);
    RawClient::joined(&cluster, "n1", "counter/1").ask("unknown_effect").unwrap();
    let owner = cluster.locate(&["counter/1".parse().unwrap()]).unwrap().remove(0).node;
    eventually("the status names it", || {
        let problems = cluster.status(&owner).ok()?.problems;
        problems.into_iter().find(|it| it.contains("the game has no effect"))
    });
}
