//! Runs across separate machines, for which network namespaces stand.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, ensure};
use decant_harness::{
    clock,
    cluster::{Machines, Process, retry, tethered},
};
use serde_json::Value;

use crate::{LAB, SMALL, fresh_folder};

/// The director's clock is this far ahead of every other machine's.
const SKEW: Duration = Duration::from_secs(1000);
/// The store and etcd share the director's machine, and each node and each load has its own.
const PARTS: [(&str, usize); 11] = [
    ("director", 0),
    ("store1", 0),
    ("etcd1", 0),
    ("n1", 1),
    ("n2", 2),
    ("n3", 3),
    ("n4", 4),
    ("n5", 5),
    ("n6", 6),
    ("load1", 7),
    ("load2", 8),
];

const BUSY_DAY: &str = r#"
via_player = 0.5
stay_s = 5

[[actors]]
name = "ticking"
kind = "room"
count = 5
state = 100
timer_ms = 100
timer_broadcast = 10
reports_to = "rooms"

[[clients]]
name = "listeners"
count = 10
player_state = 100
joins = "ticking"
rate = 1
payload = 64

[[events]]
at_s = 0
do = "drain"
control_s = 0.5

[[events]]
at_s = 0.5
do = "add"

[[events]]
at_s = 1
do = "drain"
pick = "hosting:ticking"
then = "upgrade"

[[events]]
at_s = 3
do = "drain"

[[events]]
at_s = 8
do = "pause"
for_s = 0.3

[[events]]
at_s = 8
do = "snapshots"
fault = "pause"
for_s = 1
"#;

struct Run {
    folder: PathBuf,
    parts: Vec<(&'static str, Process)>,
    _machines: Machines,
}

impl Run {
    /// Starts every part, with five nodes at first and a sixth that `more` must add.
    fn start(name: &str, more: &str) -> Self {
        let (folder, machines) = (fresh_folder(name), Machines::new(9).unwrap());
        let (first, nodes) =
            (machines.address(0), (1..=6).map(|node| machines.address(node).to_string()));
        let layout = format!(
            "credentials = 'keys'\ndirector = '{first}'\nstore = ['{first}']\ndirectory = ['{first}']\nnodes = {:?}\nloads = 2",
            Vec::from_iter(nodes)
        );
        fs::write(folder.join("machines.toml"), layout).unwrap();
        fs::write(folder.join("workload.toml"), SMALL.replace("nodes = 4", "nodes = 5") + more)
            .unwrap();
        fs::create_dir(folder.join("data")).unwrap();
        let mut keys = Command::new(LAB);
        assert!(
            keys.args(["credentials", "machines.toml"])
                .current_dir(&folder)
                .status()
                .unwrap()
                .success()
        );

        let now = UNIX_EPOCH.elapsed().unwrap();
        let start = |(part, machine): (&'static str, usize)| {
            let mut command = tethered(LAB);
            command.current_dir(&folder).env("DECANT_LAB_DIR", "data");
            command.args([
                "part",
                part,
                "workload.toml",
                "--machines",
                "machines.toml",
                "--records",
                part,
            ]);
            command.args(["--start-at", &now.as_secs().to_string(), "--report", "report.json"]);
            if part == "director" {
                command.env(
                    "DECANT_LAB_BOOT_US",
                    (now + SKEW - clock::monotonic()).as_micros().to_string(),
                );
            }
            (part, machines.spawn(machine, command).unwrap())
        };
        Self { parts: PARTS.map(start).into(), folder, _machines: machines }
    }

    /// Waits until every part has ended, and returns the director's exit code and its report.
    fn finish(&mut self) -> (i32, Value) {
        let mut end = |(part, process): &mut (&str, Process)| {
            let mut status = || process.0.try_wait()?.with_context(|| format!("{part} still runs"));
            retry(Duration::from_secs(300), &mut status).unwrap().code()
        };
        let codes: Vec<_> = self.parts.iter_mut().map(&mut end).collect();
        (codes[0].unwrap(), self.report())
    }

    fn merge(&self, arguments: &[&str]) -> (i32, Value) {
        let mut lab = Command::new(LAB);
        lab.current_dir(&self.folder).args(["merge", "director", "--report", "report.json"]);
        (lab.args(arguments).output().unwrap().status.code().unwrap(), self.report())
    }

    fn report(&self) -> Value {
        serde_json::from_slice(&fs::read(self.folder.join("report.json")).unwrap()).unwrap()
    }

    /// How many processes run with this node's configuration.
    fn processes_of(&self, node: &str) -> usize {
        let is_node = |entry: &fs::DirEntry| {
            let line = fs::read_to_string(entry.path().join("cmdline")).unwrap_or_default();
            line.contains(self.folder.to_str().unwrap())
                && line.contains(&format!("-{node}/node.toml"))
        };
        fs::read_dir("/proc").unwrap().flatten().filter(is_node).count()
    }
}

#[test]
fn parts_that_start_by_themselves_run_a_workload_and_merge_their_records() {
    let mut run = Run::start("machines", BUSY_DAY);
    let running = || (1..=6).map(|node| run.processes_of(&format!("n{node}"))).sum::<usize>();
    for nodes in [6, 5] {
        let count = || {
            ensure!(running() == nodes, "never did {nodes} nodes run");
            Ok(())
        };
        retry(Duration::from_secs(120), count).unwrap();
    }
    let (code, report) = run.finish();
    assert_eq!(code, 0, "{report}");
    let number = |path| report.pointer(path).and_then(Value::as_f64).unwrap();
    assert_eq!(
        ["/cluster/streams", "/drains/count", "/faults/count"].map(number),
        [110.0, 2.0, 2.0]
    );
    assert!(
        number("/streams/handovers") > 0.0 && number("/checks/actors_checked") > 135.0,
        "{report}"
    );
    assert!(
        number("/cost/cpu_us_per_message") > 0.0 && number("/cost/stored_mb") > 0.0,
        "{report}"
    );
    let control = &report["drains"]["events"][0];
    assert!(control["control"] == true && control["affected_players"] != 0, "{control}");
    // Timers' broadcasts are stamped by the nodes' clocks. Uncorrected, they would miss the timed span.
    let moments = report["delay_over_time"].as_array().unwrap().iter();
    let delays: f64 = moments.flat_map(|moment| moment["delays"].as_f64()).sum();
    let broadcasts_per_s = delays / number("/timed_s") - number("/cost/messages_per_s");
    assert!((80.0..120.0).contains(&broadcasts_per_s), "{broadcasts_per_s}");
    assert_eq!(fs::read_dir(run.folder.join("data")).unwrap().count(), 0);

    fs::remove_file(run.folder.join("director/n2.record")).unwrap();
    let (code, report) = run.merge(&[]);
    assert!(code == 1 && report["failures"][0].as_str().unwrap().contains("n2"), "{report}");
    let codes = ["n2@1..2", "z0@1..2", "z1@1..2"].map(|it| run.merge(&["--fault", it]).0);
    assert_eq!(codes, [0, 0, 2]);
    fs::remove_file(run.folder.join("director/load2.record")).unwrap();
    let (code, report) = run.merge(&["--fault", "n2@1..2"]);
    assert!(code == 1 && report["cut_short"] == true, "{report}");
}

#[test]
fn a_load_that_dies_cuts_the_run_short_and_every_part_ends() {
    let mut run = Run::start(
        "lost-load",
        "[[events]]\nat_s = 0\ndo = 'add'
        [[events]]\nat_s = 0\ndo = 'surge'\nclients = 'players'\nfactor = 1\nfor_s = 12",
    );
    let is_playing = || {
        ensure!(run.processes_of("n6") == 1);
        Ok(())
    };
    retry(Duration::from_secs(120), is_playing).unwrap();
    assert_eq!(run.parts.pop().unwrap().0, "load2");
    let (code, report) = run.finish();
    assert!(code == 1 && report["cut_short"] == true, "{report}");
    assert!(report["failures"].to_string().contains("load2 has fallen silent"), "{report}");
}
