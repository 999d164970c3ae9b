//! Overload must cost time, never an answer, and must not feed itself.

use std::{fs, time::Duration};

use decant_harness::cluster::Plan;
use decant_lab::{
    run::{self, Options},
    workload::Workload,
};
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_getcpu, sched_setaffinity},
    unistd::Pid,
};

const LAB: &str = env!("CARGO_BIN_EXE_decant-lab");

/// The surge alone asks for over 3 s of turns in each of its seconds, and all nodes have one core.
const SURGE: &str = r#"
seed = 1
warmup_s = 0.5
duration_s = 4
probes = 10
cluster.nodes = 5

[[actors]]
name = "lobbies"
kind = "lobby"
count = 2
state = 1000

[[actors]]
name = "rooms"
kind = "room"
count = 100
state = 20000
turn_us = 100
timer_ms = 1000
reports_to = "lobbies"

[[clients]]
name = "players"
count = 600
player_state = 100
joins = "rooms"
rate = 0.2
payload = 64
via_player = 0.25
broadcast = 0.02

[[events]]
at_s = 0
do = "surge"
clients = "players"
factor = 300
for_s = 2

[[events]]
at_s = 1
do = "drain"

[[events]]
at_s = 1.5
do = "kill"
"#;

#[test]
fn a_surge_with_a_drain_and_a_kill_in_it_is_worked_off() {
    let workload = Workload::parse(SURGE).unwrap();
    let options = Options { aftermath: Duration::from_secs(1), ..Options::new(Plan::new(LAB)) };
    let cluster = run::start_cluster(&workload, &options).unwrap();
    let mut core = CpuSet::new();
    core.set(sched_getcpu().unwrap()).unwrap();
    for node in cluster.running() {
        // An affinity holds for one thread, and for those that it starts later.
        for thread in fs::read_dir(format!("/proc/{}/task", cluster.pid(&node).unwrap())).unwrap() {
            let id = thread.unwrap().file_name().to_str().unwrap().parse().unwrap();
            let pinned = sched_setaffinity(Pid::from_raw(id), &core);
            assert!(matches!(pinned, Ok(()) | Err(Errno::ESRCH)), "{pinned:?}");
        }
    }

    let report = run::run_on(&cluster, workload, &options).unwrap();
    assert!(report.passed, "{:?} {:#?}", report.failures, report.error_examples);
    assert!(report.faults.worst_delay_max_ms > 3000.0, "that was no overload");
    for node in cluster.running() {
        assert!(!cluster.log(&node).contains("declared it dead"), "{node} was failed over");
    }
}
