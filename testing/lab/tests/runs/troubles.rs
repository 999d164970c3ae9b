//! The keys and events that make machines slow, and the figures that they add to the report.

use decant_harness::cluster::NetworkKind;
use decant_lab::{
    report::{Check, Report},
    run,
    workload::Workload,
};

use super::{options, small_with};

/// Runs the small workload with these changes, unless that takes privileges that are missing.
fn run_with(keys: &[&str], events: &[&str]) -> Option<Report> {
    let strings = |all: &[&str]| all.iter().map(ToString::to_string).collect::<Vec<_>>();
    let workload = small_with("").changed(&strings(keys), &strings(events)).unwrap();
    let options = options(NetworkKind::Best);
    let cluster = run::start_cluster(&workload, &options).unwrap();
    (!cluster.skips_without_root()).then(|| run::run_on(&cluster, workload, &options).unwrap())
}

#[test]
fn clients_are_as_far_away_as_the_workload_says_on_any_network() {
    for network in ["cluster.network=best", "cluster.network=haproxy"] {
        let keys = [network, "cluster.client_rtt_ms=200", "actors.0.mode=saved"];
        let Some(report) = run_with(&keys, &[]) else { return };
        assert!(report.passed && report.quiet.p50_ms >= 200.0, "{report}");
        assert!(report.cost.peer_mb_sent > Some(0.0) && report.streams.dials == 0, "{report}");
    }
}

#[test]
fn a_squeeze_keeps_the_nodes_within_their_quota_until_it_ends() {
    let keys = ["warmup_s=2", "duration_s=4", "actors.0.turn_us=1000"];
    let squeeze = "at_s=0, do='squeeze', share=0.5, for_s=3";
    let Some(report) = run_with(&keys, &[squeeze]) else { return };
    assert!(report.passed, "{report}");
    let quota = report.faults.squeezes[0].quota_cores;
    let during = report.use_over_time.iter().find(|it| it.at_s > 1.5).unwrap();
    assert!(during.cores.nodes < 4.0 * (quota + 0.02), "{during:?} with a quota of {quota}");
}

#[test]
fn a_degraded_node_is_slow_and_a_drain_avoids_it() {
    let degrade = "at_s=0, do='degrade', nodes=3, delay_ms=40, loss=0.01, for_s=3";
    let drain = "at_s=1, do='drain', control_s=1";
    let Some(report) = run_with(&[], &[degrade, drain]) else { return };
    assert!(report.passed && report.drains.events[0].message_p99_ms >= 80.0, "{report}");
    let drained = report.drains.windows[0].node.as_ref().unwrap();
    let degraded = report.marks.iter().find(|mark| mark.label.starts_with("degrade")).unwrap();
    assert!(!degraded.label.contains(drained), "{report}");
}

#[test]
fn clients_that_vanish_in_silence_resume() {
    let drop = "at_s=0.5, do='drop', clients='players', share=0.2, for_s=1, silent=true";
    let Some(report) = run_with(&[], &[drop]) else { return };
    assert!(
        report.passed && report.streams.resumes == 20 && report.streams.dials >= 20,
        "{report}"
    );
}

#[test]
fn a_node_that_misses_its_deadline_is_killed_and_fails_the_run() {
    let Some(report) = run_with(&[], &["at_s=1, do='drain', within_s=0"]) else { return };
    assert!(report.failures.concat().contains("wasn't safe by its deadline"), "{report}");
    assert!(report.checks.errors[&Check::Reconnects] > 0, "{report}");
    assert_eq!((report.checks.errors[&Check::Lost], report.faults.false_deaths), (0, 0));
}

/// Runs a workload of the project with fewer actors and clients, and demands all its promises.
fn run_smaller(text: &str, keys: &[&str]) -> Option<Report> {
    let keys: Vec<_> =
        ["warmup_s=3", "probes=20"].iter().chain(keys).map(ToString::to_string).collect();
    let workload = Workload::parse(text).unwrap().changed(&keys, &[]).unwrap();
    let options = options(NetworkKind::Best);
    let cluster = run::start_cluster(&workload, &options).unwrap();
    let report = (!cluster.skips_without_root()).then(|| run::run_on(&cluster, workload, &options));
    report.map(Result::unwrap).inspect(|report| assert!(report.passed, "{report}"))
}

#[test]
fn a_small_spot_notice_is_met_with_no_reconnect_but_for_the_vanished_phones() {
    let sizes =
        ["cluster.nodes=6", "actors.0.count=100", "actors.1.count=500", "clients.0.count=600"];
    let times = ["duration_s=25", "events.0.at_s=1", "events.0.for_s=20", "events.1.at_s=2"];
    let rest = ["clients.1.count=20", "events.1.nodes=2", "events.1.at_once=2"];
    let text = include_str!("../../../../workloads/spot-notice.toml");
    let Some(report) = run_smaller(text, &[&sizes[..], &times, &rest].concat()) else { return };
    assert!(report.drains.count == 2 && report.streams.handovers > 100, "{report}");
}

#[test]
fn a_small_starved_cluster_drains_with_no_reconnect_and_no_false_death() {
    let sizes = ["actors.0.count=100", "clients.0.count=1000", "clients.0.rate=4"];
    let times = ["duration_s=25", "events.0.at_s=1", "events.0.for_s=20", "events.1.at_s=4"];
    let text = include_str!("../../../../workloads/starved.toml");
    let Some(report) = run_smaller(text, &[&sizes[..], &times].concat()) else { return };
    assert_eq!(report.drains.count, 1, "{report}");
}

#[test]
fn a_small_drain_through_a_starved_balancer_piles_up_no_dials() {
    let sizes = ["actors.0.count=50", "clients.0.count=800", "clients.0.rate=3"];
    let times = ["duration_s=30", "events.0.at_s=1", "events.1.at_s=7", "events.1.for_s=22"];
    let text = include_str!("../../../../workloads/starved-balancer.toml");
    let Some(report) = run_smaller(text, &[&sizes[..], &times, &["events.2.at_s=8"]].concat())
    else {
        return;
    };
    assert!(report.streams.dials <= 800 + 2 * report.streams.handovers, "{report}");
}

#[test]
fn a_small_surge_at_a_slow_owner_costs_no_connection() {
    let sizes = ["actors.0.count=100", "clients.0.count=1000", "clients.0.rate=3"];
    let squeeze = ["duration_s=15", "events.0.at_s=1", "events.0.for_s=10"];
    let surge = ["events.1.at_s=1", "events.1.for_s=8"];
    let text = include_str!("../../../../workloads/slow-owner.toml");
    run_smaller(text, &[&sizes[..], &squeeze, &surge].concat());
}

#[test]
fn a_small_sick_node_is_named_and_emptied_and_loses_no_client() {
    let sizes = ["cluster.nodes=6", "actors.0.count=100", "clients.0.count=1000"];
    let times = ["duration_s=60", "events.0.at_s=1", "events.0.for_s=59", "events.1.at_s=10"];
    let text = include_str!("../../../../workloads/sick-node.toml");
    let Some(report) = run_smaller(text, &[&sizes[..], &times].concat()) else { return };
    assert!(report.faults.named_s.is_some() && report.faults.emptied_s.is_some(), "{report}");
}
