//! The report's shape. `workloads/README.md` and `testing/lab/README.md` say what each field means.
#![allow(missing_docs, reason = "those two documents describe the fields")]

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    check::Check,
    cluster::{DirectoryKind, StoreKind},
    run::history::MarkKind,
};

/// What a run showed.
#[derive(Debug, Serialize)]
pub struct Report {
    pub passed: bool,
    /// What failed the run, besides `checks`.
    pub failures: Vec<String>,
    /// Whether the run was given up before every check was made.
    pub cut_short: bool,
    /// How the cluster was doing when the run first went wrong.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<String>,
    pub seed: u64,
    pub control: bool,
    pub timed_s: f64,
    pub cluster: ClusterReport,
    pub checks: Checks,
    pub streams: Streams,
    pub drains: Drains,
    pub quiet: Quiet,
    pub directory: DirectoryReport,
    pub faults: Faults,
    pub cost: Cost,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub levels: Vec<Level>,
    /// Where the run departed from its workload, or from what players would do.
    pub notes: Vec<String>,
    pub error_examples: BTreeMap<Check, Vec<String>>,
    pub node_problems: Vec<String>,
    pub slowest: Vec<Slow>,
    /// The longest stalls that the nodes recorded while the run was timed, in the order of time.
    pub stalls: Vec<StallReport>,
    pub marks: Vec<MarkReport>,
    pub delay_over_time: Vec<Moment>,
    pub use_over_time: Vec<Use>,
}

#[derive(Debug, Serialize)]
pub struct ClusterReport {
    pub nodes: u64,
    pub start_s: Option<f64>,
    pub actors: u64,
    pub streams: u64,
    pub directory: DirectoryKind,
    pub storage: &'static str,
    pub snapshots: StoreKind,
    pub state_mb: f64,
    pub cores: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock_error_ms: Option<f64>,
    pub tls: bool,
    pub stream_move: &'static str,
    pub network: crate::cluster::NetworkKind,
    pub pinned: bool,
    pub apart: bool,
    pub settings: toml::Table,
}

#[derive(Debug, Serialize)]
pub struct Checks {
    pub acknowledged: u64,
    pub actors_checked: usize,
    #[serde(flatten)]
    pub errors: BTreeMap<Check, u64>,
}

#[derive(Debug, Serialize)]
pub struct Streams {
    pub moved: u64,
    pub resumes: u64,
    pub handovers: u64,
    pub breaks: usize,
    pub dials: u64,
    pub failed_dials: u64,
    pub least_share: Option<f64>,
    pub seated_share: Option<f64>,
    pub idle_ping_ms: u128,
    pub first_logins_per_s: Option<f64>,
    pub logins: usize,
    pub login_p99_ms: f64,
    pub login_max_ms: f64,
    pub wakes: usize,
    pub wake_p99_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct Drains {
    pub count: usize,
    pub actors_moved: u64,
    pub slowest_s: f64,
    pub worst_delay_p99_ms: f64,
    pub worst_delay_max_ms: f64,
    pub message_p99_ms: f64,
    pub bystander_p99_ms: f64,
    pub max_redirects_per_move: u64,
    pub redirects: u64,
    pub lookups: u64,
    pub moves_aborted: u64,
    pub time: Option<DrainTime>,
    pub events: Vec<EventReport>,
    pub windows: Vec<WindowReport>,
}

#[derive(Debug, Serialize)]
pub struct DrainTime {
    pub actors: Spread,
    pub connections: Spread,
    pub replicas: Spread,
    pub safe: Spread,
    pub machine: BTreeMap<&'static str, f64>,
    pub median_node: NodeTime,
    pub last_node: NodeTime,
}

/// When half of the drained nodes had finished a phase, when 90% had, and when the last had.
#[derive(Debug, Serialize)]
pub struct Spread {
    pub half_s: f64,
    pub most_s: f64,
    pub last_s: f64,
}

#[derive(Debug, Serialize)]
pub struct NodeTime {
    pub node: String,
    pub actors: u64,
    pub connections: u64,
    pub loop_running: Option<f64>,
    pub loop_queued: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct EventReport {
    pub event: usize,
    pub at_s: f64,
    /// Whether it has a `control_s`, so that nothing happened.
    pub control: bool,
    pub nodes: usize,
    pub slowest_s: f64,
    pub directory_read_p99_ms: f64,
    pub affected_players: usize,
    pub affected_share: f64,
    pub affected_probes: usize,
    pub worst_delay_p50_ms: f64,
    pub worst_delay_p99_ms: f64,
    pub worst_delay_max_ms: f64,
    pub message_p99_ms: f64,
    pub bystander_p99_ms: f64,
    pub worst_delay_p99_ms_by_cause: BTreeMap<String, f64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WindowReport {
    pub event: usize,
    pub nth: usize,
    pub node: Option<String>,
    pub from_s: f64,
    pub done_s: f64,
    pub took_s: f64,
    pub actors_moved: u64,
}

#[derive(Debug, Serialize)]
pub struct Quiet {
    pub p50_ms: f64,
    pub direct_p50_ms: f64,
    pub via_player_p50_ms: f64,
    pub p99_ms: f64,
    pub worst_delay_p99_ms: f64,
    pub delays: usize,
}

#[derive(Debug, Serialize)]
pub struct DirectoryReport {
    pub writes: u64,
    pub watch_events: Option<u64>,
    pub relays_shunned: u64,
    pub read_p99_ms_quiet: f64,
    pub read_p99_ms_drain: f64,
    pub claims_in_doubt: u64,
    pub moves_refused: u64,
    pub reads_failed: usize,
}

#[derive(Debug, Serialize)]
pub struct Faults {
    pub count: u64,
    pub p50_ms: f64,
    pub worst_delay_max_ms: f64,
    pub false_deaths: usize,
    pub rewinds: usize,
    pub answers_taken_back: usize,
    pub recovered_s: Option<f64>,
    pub named_s: Option<f64>,
    pub emptied_s: Option<f64>,
    pub squeezes: Vec<SqueezeReport>,
    pub degrades: usize,
}

#[derive(Debug, Serialize)]
pub struct SqueezeReport {
    pub quota_cores: f64,
    pub from_s: f64,
    pub until_s: f64,
    pub answers_per_s: f64,
    pub top_answers_per_s: f64,
}

#[derive(Debug, Serialize)]
pub struct Cost {
    pub messages_per_s: f64,
    pub cpu_us_per_message: f64,
    pub rss_mb_per_node: f64,
    pub disk_mb_written: f64,
    pub peer_mb_sent: Option<f64>,
    pub zone_bytes_per_message: Option<f64>,
    pub link_writes_per_message: Option<f64>,
    pub stored_mb: f64,
    pub rss_mb_at_end: f64,
    pub rss_bytes_per_stream: Option<f64>,
    pub generator_lag_p99_ms: f64,
    pub generator_lag_max_ms: f64,
    pub directory_reads_cores: f64,
    pub generators: usize,
    pub cores: Cores,
}

/// How the use of something changed in a soak.
#[derive(Debug, Serialize)]
pub struct Level {
    pub of: &'static str,
    pub earlier_mb: f64,
    pub last_mb: f64,
    pub is_level: bool,
}

/// CPU time for each second.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Cores {
    pub nodes: f64,
    pub directory: f64,
    pub store: f64,
    pub generators: f64,
}

#[derive(Debug, Serialize)]
pub struct Slow {
    pub ms: f64,
    pub due_s: f64,
    pub block: String,
    pub player: String,
    pub joined: String,
    pub stream_on: String,
    pub probe: bool,
    pub via_player: bool,
    pub broadcast: bool,
    pub affected_by: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct StallReport {
    pub node: String,
    pub ended_s: f64,
    pub ms: u64,
    pub cause: String,
}

#[derive(Debug, Serialize)]
pub struct MarkReport {
    pub kind: MarkKind,
    pub label: String,
    pub from_s: f64,
    pub until_s: f64,
    /// For a fault: the worst delay of any player, from its start until 10 s after its end.
    pub worst_delay_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Moment {
    pub at_s: f64,
    pub delays: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub affected_max_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct Use {
    pub at_s: f64,
    pub cores: Cores,
    pub nodes_rss_mb: f64,
    pub largest_rss_mb: f64,
    pub first_node_rss_mb: f64,
    pub directory_rss_mb: f64,
    pub disk_mb: f64,
    pub objects_mb: f64,
}
