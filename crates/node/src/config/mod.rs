//! The node's configuration file. `docs/configuration.md` describes every key.

mod balancer;
mod check;
mod doors;
mod forwarder;
mod front;
mod limits;
mod memory;
mod named_tokens;
mod oidc;
mod protocol;
mod relations;
mod secrets;
mod snapshots;
mod texts;
mod traces;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use crate::tuning::hosts;
use decant_core::api::tuning::memory::BYTES_PER_SAVED_BYTE;
use decant_core::version::{Version, Versions};
use decant_directory::{EtcdOptions, EtcdTls};
pub use forwarder::ForwarderConfig;
pub(crate) use oidc::{Oidc, is_safe_for_keys};
pub(crate) use secrets::{Certificates, Part, Secrets};
use serde::Deserialize;
pub(crate) use snapshots::Snapshots;
pub(crate) use traces::Traces;

/// How the node was started: with a configuration, or with `--dev`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Cluster,
    Development,
}

/// The configuration can't be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file can't be read.
    #[error("can't read {0}: {1}")]
    Unreadable(PathBuf, std::io::Error),
    /// The file is not TOML.
    #[error("line {0} of the configuration is not TOML: {1}")]
    Syntax(usize, String),
    /// This key is unknown, is missing or has a bad value.
    #[error("bad configuration: {0}: {1}")]
    Key(String, String),
    /// This build can't be in the cluster, for its release of the game or of Decant.
    #[error("{0}")]
    Release(String),
}

impl ConfigError {
    pub(crate) fn front_unavailable(why: std::io::Error) -> Self {
        Self::key("front", format!("{why}; see \"What a machine needs\" in docs/fronts.md"))
    }

    pub(crate) fn key(key: &str, problem: impl ToString) -> Self {
        Self::Key(key.to_owned(), problem.to_string())
    }
}

/// A node's configuration, as `docs/configuration.md` describes it.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub(crate) name: String,
    #[serde(default = "default_cluster")]
    pub(crate) cluster: String,
    pub(crate) zone: Option<String>,
    pub(crate) pool: Option<String>,
    pub(crate) data_dir: PathBuf,
    #[serde(default = "default_max_actors")]
    pub(crate) max_actors: u64,
    pub(crate) memory_bytes: Option<std::num::NonZeroU64>,
    pub(crate) max_state_bytes: Option<std::num::NonZeroU64>,
    /// Gives the node only this part of all actors, so that a bad release harms few. It is off by
    /// default because such a node doesn't carry its share. Set it on the first node of a new
    /// release. The gain wasn't measured. See `journal/releases.md`.
    pub(crate) canary_share: Option<f64>,
    /// Lets a build join that can't read what a newer one has saved. It is off by default because
    /// those actors stop with the last newer node. Turn it on only to go back from a release that
    /// every node runs, if that is worse than stopping them. The gain wasn't measured. See
    /// `journal/going-back.md`.
    #[serde(default)]
    pub(crate) allow_rollback: bool,
    /// Has the node count as a build of the version before, so that a new cluster is founded at that version and
    /// no upgrade can be finished. It is off by default because all that needs the newer version stays off. Turn it on
    /// to rehearse an upgrade with one build. The gain wasn't measured. See `journal/rolling-upgrades.md`.
    #[serde(default)]
    pub(crate) hold_version: bool,
    /// Keeps an operator's drain through a kill or a reboot, so that "safe to switch off" stays
    /// true. When five drained nodes came back active and were then removed, 190 of 800 actors lost
    /// a write. Turn it off only where each start is a wish to have the node back, as in a test
    /// rig. See `journal/bugs/drained-node-comes-back.md`.
    #[serde(default = "on")]
    pub(crate) supervised: bool,
    /// How long after SIGTERM the node may be killed.
    #[serde(default = "default_stop_within_ms")]
    pub(crate) stop_within_ms: std::num::NonZeroU64,
    pub(crate) cores: Option<std::num::NonZeroUsize>,
    #[serde(default = "on")]
    pub(crate) tls: bool,
    pub(crate) peers: Endpoint,
    pub(crate) clients: Clients,
    /// Lets a drain move open connections, so that even a client without a library keeps its own.
    /// It is off by default because it needs spare addresses, a network that lets them move, and
    /// privileges. Turn it on wherever those can be had. A connection's move costs its two nodes 90
    /// to 120 µs together. See `journal/doors.md`.
    pub(crate) doors: Option<doors::Doors>,
    /// Gains the same behind one public address. It is off by default because it needs forwarders,
    /// an address that can move between those, and privileges. Turn it on where plain WebSockets must
    /// outlast drains and doors can't be had. See `journal/fronts.md`.
    pub(crate) front: Option<front::Front>,
    /// Has a drain wait until a load balancer has noticed it. Without that, a drain through HAProxy
    /// broke 2 of 100 connections. It is off by default because it makes drains longer, and takes
    /// the place of doors. Turn it on whenever clients come through a balancer. See
    /// `journal/load-balancers.md`.
    pub(crate) balancer: Option<balancer::Balancer>,
    pub(crate) admin: Endpoint,
    pub(crate) directory: Directory,
    #[serde(default)]
    pub(crate) snapshots: Snapshots,
    /// How the buckets of backups are reached, if not as that of the snapshots is.
    pub(crate) backups: Option<Snapshots>,
    pub(crate) restore_from: Option<String>,
    pub(crate) credentials: secrets::Files,
    #[serde(default)]
    pub(crate) oidc: Vec<Oidc>,
    #[serde(default)]
    pub(crate) limits: limits::Limits,
    #[serde(default)]
    pub(crate) protocol: protocol::Protocol,
    #[serde(default)]
    pub(crate) log: Log,
    /// Sends spans of some turns, and of all moves, to a collector. It is off by default because it needs
    /// one. Turn it on to follow a message through actors and effects. See `journal/seeing-inside.md`.
    pub(crate) traces: Option<Traces>,
}

/// The versions of a cluster that a node or a forwarder offers to be in.
pub(crate) fn versions(hold_version: bool) -> Versions {
    if hold_version { Versions::only(Version::OLDEST) } else { Versions::OWN }
}

fn default_cluster() -> String {
    "decant".to_owned()
}

fn default_stop_within_ms() -> std::num::NonZeroU64 {
    let ms = decant_core::api::tuning::Tuning::DEFAULT.drains.drain_within.as_millis() as u64;
    ms.try_into().expect("a drain has some time")
}

fn default_max_actors() -> u64 {
    1_000_000
}

fn on() -> bool {
    true
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Endpoint {
    pub(crate) listen: SocketAddr,
    pub(crate) advertise: Option<SocketAddr>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Clients {
    pub(crate) listen: SocketAddr,
    pub(crate) url: Option<String>,
    tls: Option<bool>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Directory {
    #[serde(default)]
    pub(crate) etcd: Vec<String>,
    pub(crate) ca: Option<PathBuf>,
    pub(crate) certificate: Option<PathBuf>,
    pub(crate) key: Option<PathBuf>,
    pub(crate) embedded: Option<SocketAddr>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Log {
    pub(crate) level: LogLevel,
    pub(crate) format: LogFormat,
    pub(crate) slow_turn_ms: u64,
    pub(crate) slow_effect_ms: u64,
}

impl Default for Log {
    fn default() -> Self {
        let (level, format) = Default::default();
        Self { level, format, slow_turn_ms: 100, slow_effect_ms: 500 }
    }
}

#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LogFormat {
    #[default]
    Text,
    Json,
}

impl Config {
    /// Reads and checks a file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::parse(&read(path)?, path.parent().unwrap_or(Path::new("")))
    }

    /// Checks the text of a file. Its relative paths start at `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = from_toml(text)?;
        config.anchor_paths(folder);
        config.check()?;
        config.doors.iter().try_for_each(|doors| doors.check(config.clients.listen))?;
        Ok(config)
    }

    /// `None` with the embedded directory.
    pub(crate) fn etcd(&self) -> Option<EtcdOptions> {
        self.directory.etcd(&self.cluster)
    }

    pub(crate) fn clients_use_tls(&self) -> bool {
        self.clients.tls.unwrap_or(self.tls)
    }

    pub(crate) fn settings(&self) -> decant_core::api::config::Config {
        let (front, tls) = (self.front.as_ref(), self.clients_use_tls());
        let doors = self.doors.as_ref().map(|it| it.pool(tls)).or(front.map(|it| it.pool(tls)));
        let mut protocol = self.protocol.settings();
        let memory_bytes = self
            .memory_bytes
            .map(u64::from)
            .or_else(|| memory::available(Path::new("/")))
            .unwrap_or(protocol.memory_bytes);
        let usual_budget = memory_bytes.div_ceil(BYTES_PER_SAVED_BYTE);
        let max_state_bytes = self.max_state_bytes.map_or(usual_budget, u64::from);
        let workers =
            self.cores.or(std::thread::available_parallelism().ok()).map_or(2, usize::from);
        if workers >= hosts::LEAST_CORES {
            protocol.tuning.hosts.count = (workers * 2 / 3).min(hosts::MOST_HOSTS);
        }
        decant_core::api::config::Config {
            doors: doors.unwrap_or_default(),
            front: front.map(front::Front::layout),
            workers,
            memory_bytes,
            budget_bytes: max_state_bytes.max(usual_budget),
            max_state_bytes,
            allow_rollback: self.allow_rollback,
            access: self.limits.access(),
            balancer: self
                .balancer
                .as_ref()
                .map(|it| it.settings(front.is_none_or(|it| it.layout().is_shared))),
            ..protocol
        }
    }

    fn anchor_paths(&mut self, folder: &Path) {
        let Directory { ca, certificate, key, .. } = &mut self.directory;
        let secret = &mut self.snapshots.secret_access_key_file;
        let optional =
            [ca, certificate, key, secret].into_iter().chain(self.credentials.paths_mut());
        let optional = optional.chain(self.oidc.iter_mut().map(|provider| &mut provider.ca));
        let optional =
            optional.chain(self.backups.iter_mut().map(|it| &mut it.secret_access_key_file));
        for path in optional.flatten().chain([&mut self.data_dir]) {
            *path = folder.join(&path);
        }
    }
}

impl Directory {
    /// `None` with the embedded directory.
    pub(crate) fn etcd(&self, cluster: &str) -> Option<EtcdOptions> {
        let Directory { etcd, ca, certificate, key, embedded } = self.clone();
        let tls = ca.zip(certificate).zip(key);
        let tls = tls.map(|((ca, certificate), key)| EtcdTls { ca, certificate, key });
        embedded.is_none().then(|| EtcdOptions { endpoints: etcd, prefix: cluster.into(), tls })
    }
}

fn read(path: &Path) -> Result<String, ConfigError> {
    decant_credentials::read_text(path).map_err(|why| ConfigError::Unreadable(path.into(), why))
}

fn from_toml<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, ConfigError> {
    // The parser's own errors quote the line, which may hold a secret.
    let table: toml::Table = toml::from_str(text).map_err(|why| {
        let before = why.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        ConfigError::Syntax(before.matches('\n').count() + 1, why.message().to_owned())
    })?;
    texts::check_all(&table, "")?;
    serde_path_to_error::deserialize(table)
        .map_err(|why| blame(&why.path().to_string(), why.inner().message()))
}

/// For a missing key, serde's path stops at the table and its message has the rest.
fn blame(path: &str, message: &str) -> ConfigError {
    match message.strip_prefix("missing field `") {
        Some(field) => {
            let key = format!("{path}.{}", field.trim_end_matches('`'));
            ConfigError::key(key.trim_start_matches('.'), "this key is required")
        }
        None => ConfigError::key(path, message),
    }
}
