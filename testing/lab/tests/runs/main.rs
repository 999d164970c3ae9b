//! The lab itself, on real clusters: its keys and events, its report, its teeth and its cleaning
//! up.

mod figures;
mod machines;
mod real_time;
mod troubles;

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::ensure;
use decant_harness::cluster::{Cluster, Disk, NetworkKind, Plan, StoreKind, retry};
use decant_lab::{
    floor,
    report::{Check, Report},
    run::{self, Options},
    workload::Workload,
};
use nix::time::{ClockId, clock_gettime};
use serde_json::Value;

const LAB: &str = env!("CARGO_BIN_EXE_decant-lab");

const SMALL: &str = r#"
seed = 1
warmup_s = 0.5
duration_s = 3
probes = 10
cluster.nodes = 4

[[actors]]
name = "rooms"
kind = "room"
count = 20
state = 3000

[[clients]]
name = "players"
count = 100
player_state = 100
joins = "rooms"
rate = 2
payload = 64
"#;

const DRAIN: &str = "[[events]]\nat_s = 1\ndo = 'drain'\npick = 'hosting:rooms'";

/// Mortal actors that report to mortal actors, and clients that do all that clients can.
const RESTLESS: &str = r#"
[[actors]]
name = "matches"
kind = "room"
count = 10
state = { median = 2000, p99 = 500000, max = 600000 }
timer_ms = 50
timer_broadcast = 20
reports_to = "lobbies"
lifetime_s = 1

[[actors]]
name = "lobbies"
kind = "lobby"
count = 2
state = 0
lifetime_s = 1

[[clients]]
name = "restless"
count = 40
player_state = 300000
joins = "matches"
rate = 4
in_step = true
payload = { median = 64, p99 = 2000, max = 30000 }
via_player = 0.5
broadcast = 0.1
stay_s = 4

[[clients]]
name = "late and slow"
count = 10
player_state = 100
joins = "matches"
rate = 2
payload = 64
start_s = 0.5
stall_s = 0.3

[[events]]
at_s = 0.5
do = "drop"
clients = "players"
share = 0.2
for_s = 1

[[events]]
at_s = 0.5
do = "surge"
clients = "restless"
factor = 2
for_s = 1

[[events]]
at_s = 1
do = "add"

[[events]]
at_s = 1
do = "move"
actors = "rooms"
count = 3
times = 2
every_s = 1
"#;

fn options(network: NetworkKind) -> Options {
    Options {
        aftermath: Duration::from_secs(1),
        ..Options::new(Plan { network, ..Plan::new(LAB) })
    }
}

fn small_with(more: &str) -> Workload {
    Workload::parse(&format!("{SMALL}{more}")).unwrap()
}

/// Meddling begins two seconds in, and on a slow machine takes as long again. The run must outlast it.
fn long_enough_to_meddle() -> Workload {
    Workload::parse(&SMALL.replace("duration_s = 3", "duration_s = 8")).unwrap()
}

fn fresh_folder(name: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    let _ = fs::remove_dir_all(&folder);
    fs::create_dir_all(&folder).unwrap();
    // The programs that run there name it without links.
    folder.canonicalize().unwrap()
}

#[test]
fn actors_and_clients_that_come_and_go_cause_no_error() {
    let report = run::run(small_with(RESTLESS), &options(NetworkKind::Best)).unwrap();
    assert!(report.passed, "{report}");
    assert_eq!((report.streams.resumes, report.drains.actors_moved), (20, 6));
    assert!(report.streams.logins > 10, "{:?}", report.streams);
}

#[test]
fn through_a_front_a_drain_hands_no_client_over() {
    let report = run::run(small_with(DRAIN), &options(NetworkKind::Front)).unwrap();
    assert!(report.passed, "{report}");
    if decant_harness::cluster::Namespace::create(0).is_err() {
        return decant_harness::say_skipped("a front needs network namespaces, so run it as root");
    }
    assert_eq!((report.streams.handovers, report.streams.resumes), (0, 0));
}

/// Returning clients hold nearly all of their block's players, so that each player has many.
const RETURNING: &str = r#"
[[actors]]
name = "away"
kind = "player"
count = 32
state = 700

[[actors]]
name = "world"
kind = "room"
count = 1
state = 500000
shape = "structs"
timer_ms = 100

[[clients]]
name = "returning"
count = 30
player_state = 1
returns_from = "away"
joins = "world"
rate = 5
payload = 64
via_player = 0.5
stay_s = 1

[[events]]
at_s = 0.5
do = "drain"
pick = "hosting:world"
then = "upgrade"
"#;

#[test]
fn players_return_to_their_actors_while_a_node_is_upgraded() {
    let (workload, options) = (small_with(RETURNING), options(NetworkKind::Best));
    let cluster = run::start_cluster(&workload, &options).unwrap();
    let report = run::run_on(&cluster, workload, &options).unwrap();
    assert!(report.passed, "{report}");
    assert!(report.streams.wakes > 0 && report.streams.logins == 0, "{:?}", report.streams);
    assert_eq!((report.checks.actors_checked, report.faults.false_deaths), (20 + 100 + 32 + 1, 0));
    assert!(report.cost.stored_mb > report.cluster.state_mb, "{report}");

    let members = cluster.overview().unwrap().members;
    let upgraded = members.iter().filter(|member| member.identity.game_version == 2);
    let upgraded: Vec<_> = upgraded.map(|member| Some(member.identity.name.clone())).collect();
    assert_eq!(upgraded, [report.drains.windows[0].node.clone()]);
}

#[test]
fn drains_go_on_while_a_distant_s3_server_is_paused_and_while_it_is_down() {
    let events = "[[events]]\nat_s = 0.5\ndo = 'snapshots'\nfault = 'pause'\nfor_s = 1
        [[events]]\nat_s = 2\ndo = 'snapshots'\nfault = 'down'\nfor_s = 1
        [[events]]\nat_s = 0.7\ndo = 'drain'\nthen = 'restart'";
    let text = format!("cluster.snapshot_delay_ms = 30{SMALL}{events}");
    let (workload, mut options) = (Workload::parse(&text).unwrap(), options(NetworkKind::Best));
    options.plan.store = StoreKind::S3;
    let cluster = run::start_cluster(&workload, &options).unwrap();
    let report = run::run_on(&cluster, workload, &options).unwrap();
    assert!(report.passed, "{report}");
    assert_eq!((report.faults.count, report.drains.count), (2, 1));
    assert!(report.cost.cores.store > 0.0, "{report}");

    assert!(cluster.store().stored_bytes().unwrap() > 0, "the restart lost the objects");
    cluster.store().kill().unwrap();
    assert!(cluster.store().stored_bytes().is_err());
}

#[test]
fn moves_go_on_when_the_node_that_they_ask_is_killed() {
    let events = "[[events]]\nat_s = 0.5\ndo = 'move'\nactors = 'rooms'\ncount = 20\ntimes = 3\nevery_s = 0.5\nhold_ms = 200
        [[events]]\nat_s = 0.6\ndo = 'kill'\npick = 'hosting:rooms'";
    let report = run::run(small_with(events), &options(NetworkKind::Best)).unwrap();
    assert!(report.passed, "{report}");
    assert_eq!((report.drains.actors_moved, report.faults.count), (60, 1));
}

/// Runs a small workload, and does something that the lab doesn't know of once it is under way.
fn meddled_with(
    workload: Workload,
    options: &Options,
    meddle: impl FnOnce(&Cluster) + Send,
) -> Report {
    let cluster = run::start_cluster(&workload, options).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            let is_playing = || {
                let turns: u64 =
                    cluster.statuses().iter().map(|status| status.counters.turns).sum();
                ensure!(turns > 900, "seeding and logging in take under 500");
                Ok(())
            };
            retry(Duration::from_secs(120), is_playing).unwrap();
            meddle(&cluster);
        });
        run::run_on(&cluster, workload, options).unwrap()
    })
}

#[test]
fn a_run_on_a_stuck_cluster_is_cut_short_with_a_verdict_and_the_status() {
    let options = Options { patience: Duration::from_secs(10), ..options(NetworkKind::Best) };
    let report = meddled_with(long_enough_to_meddle(), &options, |cluster| {
        ["n1", "n2", "n3"].into_iter().for_each(|node| cluster.pause(node).unwrap());
    });
    assert!(!report.passed && report.cut_short, "{report}");
    assert!(report.checks.errors[&Check::Unanswered] > 0, "{report}");
    let (text, page) = (report.to_string(), report.html("stuck"));
    for part in ["$ decant status", "n1: no answer", "waiting for the last answers", "FAILED"] {
        assert!(text.contains(part) && page.contains(part), "no {part:?} in {text}");
    }
}

#[test]
fn nodes_that_cannot_start_fail_the_run_with_a_report() {
    let folder = fresh_folder("unstarted");
    let (file, out) = (folder.join("workload.toml"), folder.join("out.json"));
    fs::write(&file, SMALL).unwrap();
    let mut lab = Command::new(LAB);
    lab.arg("run").arg(file).args(["--set", "no_such_key=1", "--report"]).arg(&out);
    assert_eq!(lab.status().unwrap().code(), Some(1));
    let report: Value = serde_json::from_slice(&fs::read(&out).unwrap()).unwrap();
    assert!(report["failures"].to_string().contains("no_such_key"), "{report}");
}

#[test]
fn a_node_that_restarts_with_no_fault_to_explain_it_is_a_false_death() {
    let report = meddled_with(long_enough_to_meddle(), &options(NetworkKind::Best), |cluster| {
        cluster.kill("n2").and_then(|()| cluster.restart("n2")).unwrap();
    });
    assert_eq!(report.faults.false_deaths, 1, "{report}");
    assert!(report.failures.concat().contains("n2: by"), "{report}");
}

#[test]
fn on_loopback_and_without_tls_a_drain_hands_clients_over() {
    let text =
        format!("{SMALL}{DRAIN}").replace("cluster.nodes", "cluster.tls = false\ncluster.nodes");
    let report =
        run::run(Workload::parse(&text).unwrap(), &options(NetworkKind::Loopback)).unwrap();
    assert!(report.passed, "{report}");
    assert_eq!((report.cluster.stream_move, report.cluster.tls), ("handover", false));
    assert_eq!(
        (report.cluster.nodes, report.cluster.actors, report.cluster.streams),
        (4, 120, 100)
    );
    assert!(report.streams.handovers > 0 && report.drains.actors_moved > 0, "{report}");
}

#[test]
fn a_node_that_is_switched_off_without_a_drain_shows_as_reconnects() {
    let report = meddled_with(long_enough_to_meddle(), &options(NetworkKind::Best), |cluster| {
        cluster.switch_off("n2", Disk::Empty).unwrap();
    });
    assert!(!report.passed && report.checks.errors[&Check::Reconnects] > 0, "{report}");
    assert_eq!(report.checks.errors[&Check::Lost], 0, "{report}");
}

#[test]
fn the_control_moves_nothing_and_reports_every_field_of_the_definition() {
    let folder = fresh_folder("control");
    let (file, out) = (folder.join("workload.toml"), folder.join("out.json"));
    fs::write(&file, format!("{SMALL}{DRAIN}")).unwrap();
    let mut lab = Command::new(LAB);
    lab.arg("run").arg(file).args(["--no-events", "--seed", "7", "--report"]).arg(&out);
    assert!(lab.status().unwrap().success());

    let report: Value = serde_json::from_slice(&fs::read(&out).unwrap()).unwrap();
    assert_eq!(
        [&report["seed"], &report["drains"]["count"], &report["streams"]["moved"]],
        [7, 0, 0]
    );
    assert!(report["drains"]["worst_delay_p99_ms"].as_f64().unwrap() > 0.0);
    assert!(fs::read_to_string(out.with_extension("html")).unwrap().contains("<svg"));

    let definition = include_str!("../../../../workloads/README.md");
    let (_, table) = definition.split_once("| field | meaning |").unwrap();
    let (mut section, mut fields) = ("", 0);
    for cell in table.lines().filter_map(|line| line.split('|').nth(1)) {
        for (first, field) in
            cell.split('`').skip(1).step_by(2).filter_map(|name| name.split_once('.'))
        {
            section = if first.is_empty() { section } else { first };
            // The times of a fault are null in a run without it.
            let may_be_null = section == "faults" && field.ends_with("_s");
            let value = report[section].get(field).filter(|it| may_be_null || !it.is_null());
            assert!(value.is_some(), "{section}.{field} is missing");
            fields += 1;
        }
    }
    assert!(fields > 40);
}

#[test]
fn a_lab_that_is_killed_leaves_no_process_and_no_file() {
    let folder = fresh_folder("killed");
    let mut lab = Command::new(LAB)
        .args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml")])
        .env("DECANT_LAB_DIR", &folder)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut progress = BufReader::new(lab.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().starts_with("logging in")));

    // Nodes, directory members and generators all inherit this variable or name the folder.
    let mark = folder.to_str().unwrap();
    let has_mark =
        |file: PathBuf| String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).contains(mark);
    let processes = || {
        let all = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
        all.filter(|path| has_mark(path.join("environ")) || has_mark(path.join("cmdline"))).count()
    };
    assert!(processes() >= 10);
    lab.kill().unwrap();
    lab.wait().unwrap();
    let is_clean = || {
        ensure!((processes(), fs::read_dir(&folder)?.count()) == (0, 0));
        Ok(())
    };
    retry(Duration::from_secs(60), is_clean).unwrap();
}

#[test]
fn the_floor_answers_at_the_workloads_rate() {
    let floor = floor::measure(small_with(""), &Plan::new(LAB), Duration::from_secs(2)).unwrap();
    // 100 clients at 2 a second, and 10 probes at 20 more. The count follows from the schedule.
    assert!((340.0..460.0).contains(&floor.per_s), "{floor:?}");
}

#[test]
fn the_floor_writes_its_report_and_its_page_into_a_new_folder() {
    let folder = fresh_folder("floor");
    let (file, out) = (folder.join("workload.toml"), folder.join("new/out.json"));
    fs::write(&file, SMALL).unwrap();
    let mut lab = Command::new(LAB);
    lab.arg("floor").arg(file).args(["--seconds", "1", "--report"]).arg(&out);
    assert!(lab.status().unwrap().success());

    let report: Value = serde_json::from_slice(&fs::read(&out).unwrap()).unwrap();
    assert!(report["floor"]["cpu_us"].is_number() && report["run"]["passed"] == true, "{report}");
    assert!(out.with_extension("html").is_file());
}

#[test]
fn repeating_timers_make_up_a_jump_of_the_wall_clock() {
    let folder = fresh_folder("jumped");
    let [file, library, flag] = ["workload.toml", "clock.so", "ahead"].map(|it| folder.join(it));
    fs::write(&file, SMALL.replace("state = 3000", "state = 3000\ntimer_ms = 500")).unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../e2e/tests/operator/wrong_clock.c");
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-DAHEAD_S=15", source, "-o"]).arg(&library);
    assert!(cc.status().unwrap().success());

    let mut lab = Command::new(LAB);
    lab.arg("run").arg(file).env("LD_PRELOAD", library).env("AHEAD_WHILE", &flag);
    let mut lab = lab.stderr(Stdio::piped()).spawn().unwrap();
    for line in BufReader::new(lab.stderr.take().unwrap()).lines().map(Result::unwrap) {
        eprintln!("{line}");
        if line.starts_with("settling took") {
            fs::write(&flag, "").unwrap();
        }
    }
    assert!(lab.wait().unwrap().success() && flag.exists());
}

#[test]
fn a_run_with_a_kill_passes_though_the_labs_clock_is_behind_the_wall() {
    let file = fresh_folder("stepped").join("workload.toml");
    fs::write(&file, format!("{SMALL}[[events]]\nat_s = 1\ndo = 'kill'")).unwrap();
    let up = Duration::from(clock_gettime(ClockId::CLOCK_MONOTONIC).unwrap());
    let boot = UNIX_EPOCH.elapsed().unwrap() - up - Duration::from_secs(100);
    let mut lab = Command::new(LAB);
    lab.arg("run").arg(file).env("DECANT_LAB_BOOT_US", boot.as_micros().to_string());
    assert!(lab.status().unwrap().success());
}

#[test]
fn broadcasts_that_come_in_pieces_pass_the_checks() {
    let large = "state = 3000\ntimer_ms = 500\ntimer_broadcast = 16000";
    let workload = Workload::parse(&SMALL.replace("state = 3000", large)).unwrap();
    let report = run::run(workload, &options(NetworkKind::Best)).unwrap();
    assert!(report.passed, "{report}");
}
