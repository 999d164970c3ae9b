//! Kills, pauses and cuts the source, the target and the directory at each phase of a move, with
//! real processes under load. Each of the 54 cases has a cluster of its own.
//!
//! To run one: `cargo test -p decant-lab --test faults_in_moves kill_target::claiming`.

use std::{
    num::NonZero,
    sync::{Condvar, Mutex},
    time::Duration,
};

use decant_harness::cluster::{Cluster, Plan};
use decant_lab::{
    run::{self, Options},
    workload::Workload,
};

/// A node is drained, and the fault lasts twice as long as its peers wait before they give it up.
const WORKLOAD: &str = r#"
seed = 1
warmup_s = 0.5
duration_s = 1
probes = 10
cluster.nodes = 5

[[actors]]
name = "matches"
kind = "room"
count = 60
state = { median = 4000, p99 = 50000, max = 200000 }
timer_ms = 500
timer_broadcast = 50
reports_to = "lobbies"

[[actors]]
name = "lobbies"
kind = "lobby"
count = 5
state = 2000

[[clients]]
name = "in-match"
count = 150
player_state = 500
joins = "matches"
rate = 2
payload = 64
via_player = 0.3
broadcast = 0.1

[[events]]
at_s = 0.5
do = "drain"

[[events]]
at_s = 0.5
"#;

/// The clusters that run now.
static RUNNING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// The right to run a cluster. They share one disk, so more cores don't help for long.
struct Turn;

impl Turn {
    fn wait() -> Self {
        let most = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
        *RUNNING.1.wait_while(RUNNING.0.lock().unwrap(), |running| *running >= most).unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.0.lock().unwrap() -= 1;
        RUNNING.1.notify_one();
    }
}

fn survives(fault: &str, phase: &str) {
    let _turn = Turn::wait();
    let span = if fault.contains("for_s") { "" } else { "for_s = 3" };
    let workload = format!("{WORKLOAD}{fault}\n{span}\nphase = '{phase}'");
    let workload = Workload::parse(&workload).unwrap();
    let plan = Plan::new(env!("CARGO_BIN_EXE_decant-lab"));
    let options = Options { aftermath: Duration::from_secs(1), ..Options::new(plan) };
    let cluster = run::start_cluster(&workload, &options).unwrap();
    if (phase == "sockets" || fault.contains("cut")) && cluster.skips_without_root() {
        return;
    }
    let report = run::run_on(&cluster, workload, &options);
    let report = report.unwrap_or_else(|error| panic!("{error:#}\n{}", logs(&cluster)));
    assert!(report.passed, "{report}\n{}", logs(&cluster));
    assert_eq!((report.faults.count, report.drains.count), (1, 1));
    assert!(report.checks.acknowledged > 1000, "{report}");
}

fn logs(cluster: &Cluster) -> String {
    (1..=5).map(|number| format!("== n{number}\n{}", cluster.log(&format!("n{number}")))).collect()
}

macro_rules! at_each_phase {
    ($($name:ident: $fault:literal,)*) => {$(
        mod $name {
            at_each_phase!($fault at prepared fenced transferred claiming claimed sockets);
        }
    )*};
    ($fault:literal at $($phase:ident)*) => {$(
        #[test]
        fn $phase() {
            super::survives($fault, stringify!($phase));
        }
    )*};
}

at_each_phase! {
    kill_source: "do = 'kill'\npick = 'move_source'",
    kill_target: "do = 'kill'\npick = 'move_target'",
    kill_directory: "do = 'directory'\nfault = 'down'",
    pause_source: "do = 'pause'\npick = 'move_source'",
    pause_target: "do = 'pause'\npick = 'move_target'",
    // A node whose machine still acknowledges is given up only after twice the failure timeout.
    pause_source_until_given_up: "do = 'pause'\npick = 'move_source'\nfor_s = 4.5",
    pause_target_until_given_up: "do = 'pause'\npick = 'move_target'\nfor_s = 4.5",
    pause_directory: "do = 'directory'\nfault = 'pause'",
    cut_source: "do = 'cut'\npick = 'move_source'",
    cut_target: "do = 'cut'\npick = 'move_target'",
    cut_directory: "do = 'cut'\nfrom = 'directory'\npick = 'move_target'",
}
