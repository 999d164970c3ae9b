//! Real-time actors under load.

use decant_harness::cluster::NetworkKind;
use decant_lab::{report::Check, run, workload::Workload};

use super::{meddled_with, options};

/// Matches at 20 Hz. A few players write through their own durable actors, which causes saves.
const SHOOTER: &str = r#"
seed = 1
warmup_s = 0.5
duration_s = 3
probes = 0
cluster.nodes = 4

[[actors]]
name = "matches"
kind = "room"
mode = "real-time"
count = 16
state = 4000
shape = "structs"
timer_ms = 50
timer_broadcast = 100

[[clients]]
name = "playing"
count = 48
player_state = 100
joins = "matches"
rate = 20
payload = 40

[[clients]]
name = "trading"
count = 8
player_state = 100
joins = "matches"
rate = 1
payload = 40
via_player = 1
broadcast = 0.5
"#;

const DRAIN: &str =
    "[[events]]\nat_s = 0.5\ndo = 'drain'\npick = 'hosting:matches'\nthen = 'restart'\n";

#[test]
fn a_shooter_loses_nothing_in_a_drain() {
    let workload = Workload::parse(&format!("{SHOOTER}{DRAIN}")).unwrap();
    let report = run::run(workload, &options(NetworkKind::Best)).unwrap();
    assert!(report.passed, "{report}");
    assert!(report.drains.actors_moved > 0 && report.faults.rewinds == 0, "{report}");
}

#[test]
fn a_shooter_loses_only_what_was_unacknowledged_in_a_kill_that_follows_a_drain() {
    let kill = "[[events]]\nat_s = 2\ndo = 'kill'\npick = 'hosting:matches'\nfollows = true";
    let workload = Workload::parse(&format!("{SHOOTER}{DRAIN}{kill}")).unwrap();
    let report = run::run(workload, &options(NetworkKind::Best)).unwrap();
    assert!(report.passed, "{report}");
    assert!(report.drains.actors_moved > 0 && report.faults.rewinds > 0, "{report}");
}

/// The drain may have ended by then, or not. It takes five nodes to leave three for the logs.
#[test]
fn a_shooter_loses_only_what_was_unacknowledged_in_a_kill_during_a_drain() {
    let shooter = SHOOTER.replace("nodes = 4", "nodes = 5");
    let kill = "[[events]]\nat_s = 2\ndo = 'kill'\npick = 'hosting:matches'";
    let workload = Workload::parse(&format!("{shooter}{DRAIN}{kill}")).unwrap();
    let report = run::run(workload, &options(NetworkKind::Best)).unwrap();
    assert!(report.passed, "{report}");
    assert!(report.faults.rewinds > 0, "{report}");
}

#[test]
fn a_rewind_that_no_known_fault_explains_is_an_error() {
    let workload = Workload::parse(SHOOTER).unwrap();
    let report = meddled_with(workload, &options(NetworkKind::Best), |cluster| {
        let busiest = cluster.statuses().into_iter().max_by_key(|status| status.counters.turns);
        cluster.kill(&busiest.unwrap().name).unwrap();
    });
    assert!(report.checks.errors[&Check::RewindErrors] > 0, "{report}");
    assert_eq!(report.checks.errors[&Check::Lost], 0, "{report}");
}
