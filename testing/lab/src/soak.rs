//! A long run of random faults and drains, after which memory and disk use must have levelled off.

use std::fmt::Write;

use anyhow::Result;
use fastrand::Rng;

use crate::{
    report::{Level, Report, Use},
    run::{self, Options},
    workload::Workload,
};

/// Actors and clients come and go all the time, so that whatever they leave behind piles up.
const POPULATION: &str = r#"
warmup_s = 5
probes = 100
cluster.nodes = 6

[[actors]]
name = "matches"
kind = "room"
count = 300
state = { median = 8000, p99 = 100000, max = 1000000 }
timer_ms = 1000
timer_broadcast = 100
reports_to = "lobbies"
lifetime_s = 120

[[actors]]
name = "lobbies"
kind = "lobby"
count = 6
state = 20000
lifetime_s = 600

[[actors]]
name = "offline"
kind = "player"
count = 6000
state = { median = 1000, p99 = 8000, max = 64000 }

[[clients]]
name = "in-match"
count = 2500
player_state = 1000
joins = "matches"
join_skew = 0.3
rate = 1.0
payload = { median = 64, p99 = 2000, max = 30000 }
via_player = 0.25
broadcast = 0.02
stay_s = 180

[[clients]]
name = "in-lobby"
count = 300
player_state = 1000
joins = "lobbies"
rate = 0.2
payload = 64
broadcast = 0.02
stay_s = 60
"#;

/// Far enough apart for the cluster to be whole again, since it promises to survive one lost node.
const SECONDS_BETWEEN_EVENTS: f64 = 20.0;
const PHASES: [&str; 6] = ["prepared", "fenced", "transferred", "claiming", "claimed", "sockets"];
const DRAIN: &str = "do = 'drain'\nthen = 'restart'";

/// The text of a workload that lasts this long, with events drawn from the seed.
pub fn workload(seed: u64, duration_s: f64) -> String {
    let mut random = Rng::with_seed(seed);
    let mut text = format!("seed = {seed}\nduration_s = {duration_s:?}{POPULATION}");
    for nth in 1..(duration_s / SECONDS_BETWEEN_EVENTS) as u32 {
        let at_s = f64::from(nth) * SECONDS_BETWEEN_EVENTS;
        for event in draw_events(&mut random) {
            let _ = write!(text, "\n[[events]]\nat_s = {at_s}\n{event}\n");
        }
    }
    text
}

/// Runs it. The first node is never picked, so that a leak in one long life has time to show.
pub fn run(workload: Workload, options: Options) -> Result<Report> {
    let options = Options { spared: Some("n1".into()), sweeps_disks: true, ..options };
    let mut report = run::run(workload, &options)?;
    let level = |of, megabytes: fn(&Use) -> f64| {
        judge_level(of, &report.use_over_time.iter().map(megabytes).collect::<Vec<_>>())
    };
    report.levels = vec![
        level("all nodes' memory", |used| used.nodes_rss_mb),
        level("the first node's memory", |used| used.first_node_rss_mb),
        level("all nodes' disks", |used| used.disk_mb),
        level("all objects", |used| used.objects_mb),
    ];
    report.passed &= report.levels.iter().all(|level| level.is_level);
    Ok(report)
}

fn draw_events(random: &mut Rng) -> Vec<String> {
    let one_of = |random: &mut Rng, all: &[&'static str]| all[random.usize(..all.len())];
    let for_s = format!("for_s = {}", random.u32(1..=8));
    let on_node = match random.u32(..3) {
        0 => {
            format!("do = 'kill'\ndisk = '{}'\n{for_s}", one_of(random, &["kept", "empty", "old"]))
        }
        1 => format!("do = 'pause'\n{for_s}"),
        _ => {
            let from = one_of(random, &["all", "peers", "directory"]);
            format!("do = 'cut'\nfrom = '{from}'\none_way = {}\n{for_s}", random.bool())
        }
    };
    let fault = one_of(random, &["down", "pause", "kill_leader"]);
    let on_directory = format!("do = 'directory'\nfault = '{fault}'\n{for_s}");
    let (phase, end) = (one_of(random, &PHASES), one_of(random, &["move_source", "move_target"]));
    match random.u32(..10) {
        0 => vec![DRAIN.into()],
        1 => vec![format!("{DRAIN}\nnodes = 2\nat_once = 2")],
        2 => vec!["do = 'move'\nactors = 'matches'\ncount = 10\ntimes = 3\nevery_s = 1".into()],
        3 | 4 => vec![on_node],
        5 => vec![on_directory],
        6 => vec![DRAIN.into(), format!("{on_directory}\nphase = '{phase}'")],
        _ => vec![DRAIN.into(), format!("{on_node}\npick = '{end}'\nphase = '{phase}'")],
    }
}

/// Compares the last quarter with the second; the first is for filling caches and logs. Use that
/// grows steadily from nothing more than doubles between them.
fn judge_level(of: &'static str, megabytes: &[f64]) -> Level {
    const ALLOWED_GROWTH: f64 = 1.15;
    let mean_of_quarter = |nth: usize| {
        let quarter = &megabytes[megabytes.len() * nth / 4..megabytes.len() * (nth + 1) / 4];
        quarter.iter().sum::<f64>() / quarter.len() as f64
    };
    let (earlier_mb, last_mb) = (mean_of_quarter(1), mean_of_quarter(3));
    Level { of, earlier_mb, last_mb, is_level: last_mb <= earlier_mb * ALLOWED_GROWTH }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_hour_reads_as_a_workload_with_an_event_every_twenty_seconds() {
        assert!(Workload::parse(&workload(1, 3600.0)).unwrap().events.len() >= 179);
    }

    #[test]
    fn a_slow_leak_is_not_level_and_a_sawtooth_after_a_ramp_is() {
        let series = |at: fn(f64) -> f64| (0..3600).map(f64::from).map(at).collect::<Vec<_>>();
        assert!(!judge_level("", &series(|second| 100.0 + second / 60.0)).is_level);
        assert!(judge_level("", &series(|second| second.min(600.0) + second % 170.0)).is_level);
    }
}
