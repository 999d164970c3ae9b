//! The workload file, as `workloads/README.md` describes it, and all that is drawn from its seed.

mod change;
mod draws;
mod event;
mod pace;
mod population;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

pub(crate) use self::{
    draws::{Draws, Purpose, exponential},
    event::{Action, DirectoryFault, DiskFate, Event, Pick, SnapshotsFault, Squeezed, Then},
    pace::Pace,
    population::{Population, Seat, Share},
};
use crate::{
    cluster::NetworkKind,
    game::{Collections, Kind, Shape},
};

/// What `dirty` is unless a block says otherwise, and always for a client's own player.
pub(crate) const DEFAULT_DIRTY: usize = 64;

/// A cluster, a game's population, its traffic, and what happens to the machines meanwhile.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Every draw comes from it.
    pub seed: u64,
    pub(crate) warmup_s: f64,
    pub(crate) duration_s: f64,
    #[serde(default = "default_probes")]
    pub(crate) probes: usize,
    pub(crate) cluster: ClusterBlock,
    #[serde(default)]
    pub(crate) actors: Vec<ActorBlock>,
    #[serde(default)]
    pub(crate) clients: Vec<ClientBlock>,
    /// In order of time, with one entry for each repeat.
    #[serde(default, deserialize_with = "event::unroll")]
    pub(crate) events: Vec<Event>,
    /// The file itself, for the generators to read.
    #[serde(skip)]
    pub(crate) text: String,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClusterBlock {
    pub(crate) nodes: usize,
    #[serde(default = "yes")]
    pub(crate) tls: bool,
    cores: Option<usize>,
    #[serde(default)]
    pub(crate) snapshot_delay_ms: u64,
    pub(crate) network: Option<NetworkKind>,
    pub(crate) balancer_notice_s: Option<u16>,
    #[serde(default)]
    pub(crate) client_rtt_ms: u64,
    pub(crate) zones: Option<std::num::NonZeroUsize>,
}

impl ClusterBlock {
    /// What each node is told that it may use, if so many share this machine.
    pub(crate) fn cores(&self, sharing: usize) -> usize {
        let here = std::thread::available_parallelism().map_or(1, usize::from);
        self.cores.unwrap_or((here / sharing).max(2))
    }
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ActorBlock {
    pub(crate) name: String,
    pub(crate) kind: Kind,
    #[serde(default)]
    pub(crate) mode: Mode,
    pub(crate) count: u32,
    pub(crate) state: Size,
    #[serde(default)]
    pub(crate) shape: Shape,
    pub(crate) collections: Option<Collections>,
    #[serde(default = "default_dirty")]
    pub(crate) dirty: usize,
    #[serde(default)]
    pub(crate) turn_us: u64,
    #[serde(default)]
    pub(crate) timer_ms: u64,
    #[serde(default)]
    pub(crate) timer_broadcast: Size,
    #[serde(default)]
    pub(crate) reports_to: String,
    #[serde(default)]
    pub(crate) lifetime_s: f64,
    #[serde(default)]
    pub(crate) seats: bool,
}

/// How an actor's turns are made durable.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Mode {
    #[default]
    Saved,
    RealTime,
}

impl ActorBlock {
    /// Which of the game's actors the block is made of.
    pub(crate) fn runs_as(&self) -> Kind {
        match (self.mode, self.seats) {
            (Mode::Saved, false) => self.kind,
            (Mode::Saved, true) => Kind::SeatedRoom,
            (Mode::RealTime, false) => Kind::Match,
            (Mode::RealTime, true) => Kind::SeatedMatch,
        }
    }
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClientBlock {
    pub(crate) name: String,
    pub(crate) count: u32,
    pub(crate) player_state: Size,
    pub(crate) joins: String,
    #[serde(default)]
    pub(crate) join_skew: f64,
    pub(crate) rate: f64,
    #[serde(default)]
    pub(crate) rate_skew: f64,
    #[serde(default)]
    pub(crate) in_step: bool,
    #[serde(default)]
    pub(crate) start_s: f64,
    pub(crate) payload: Size,
    #[serde(default)]
    pub(crate) via_player: f64,
    #[serde(default)]
    pub(crate) broadcast: f64,
    #[serde(default)]
    pub(crate) stay_s: f64,
    #[serde(default)]
    pub(crate) returns_from: String,
    #[serde(default = "yes")]
    pub(crate) timed: bool,
    #[serde(default)]
    pub(crate) stall_s: f64,
    #[serde(default)]
    pub(crate) player_beside_joined: bool,
}

/// A number of bytes.
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "a number of bytes, or { median, p99, max }")]
pub(crate) enum Size {
    Fixed(usize),
    LogNormal { median: f64, p99: f64, max: f64 },
}

impl Default for Size {
    fn default() -> Self {
        Self::Fixed(0)
    }
}

impl Size {
    pub(crate) fn draw(self, random: &mut fastrand::Rng) -> usize {
        /// The 99th percentile of the standard normal distribution.
        const Z99: f64 = 2.326_347_874;
        match self {
            Self::Fixed(bytes) => bytes,
            Self::LogNormal { median, p99, max } => {
                let radius = (2.0 * exponential(random)).sqrt();
                let normal = radius * (std::f64::consts::TAU * random.f64()).cos();
                (median * (p99 / median).powf(normal / Z99)).min(max).round() as usize
            }
        }
    }

    fn max(self) -> f64 {
        match self {
            Self::Fixed(bytes) => bytes as f64,
            Self::LogNormal { max, .. } => max,
        }
    }

    fn check(self, key: &str) -> Result<()> {
        let Self::LogNormal { median, p99, max } = self else { return Ok(()) };
        ensure!(
            0.0 < median && median <= p99 && 0.0 <= max,
            "{key} needs 0 < median <= p99, and 0 <= max"
        );
        Ok(())
    }
}

fn default_probes() -> usize {
    1000
}

fn default_dirty() -> usize {
    DEFAULT_DIRTY
}

fn yes() -> bool {
    true
}

impl Workload {
    /// Reads a workload file.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
        text.and_then(|text| Self::parse(&text)).with_context(|| path.display().to_string())
    }

    /// Reads the text of one.
    pub fn parse(text: &str) -> Result<Self> {
        let workload = Self { text: text.into(), ..toml::from_str(text)? };
        workload.check()?;
        Ok(workload)
    }

    /// The same with another seed.
    #[must_use]
    pub fn with_seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    /// When the event comes that adds the node with this number, unless it is up from the start.
    pub(crate) fn added_at_s(&self, node: usize) -> Option<f64> {
        let times = self.events.iter().flat_map(|event| match event.action {
            Action::Add { nodes } => vec![event.at_s; nodes],
            _ => Vec::new(),
        });
        { times }.nth(node.checked_sub(self.cluster.nodes + 1)?)
    }

    pub(crate) fn has_seats(&self) -> bool {
        self.actors.iter().any(|block| block.seats)
    }

    pub(crate) fn actor_block(&self, name: &str) -> Result<usize> {
        let found = self.actors.iter().position(|block| block.name == name);
        found.with_context(|| format!("no [[actors]] block is named {name:?}"))
    }

    pub(crate) fn client_block(&self, name: &str) -> Result<usize> {
        let found = self.clients.iter().position(|block| block.name == name);
        found.with_context(|| format!("no [[clients]] block is named {name:?}"))
    }

    /// Fails unless there is such a block with an actor in it.
    fn check_has_actors(&self, name: &str) -> Result<()> {
        ensure!(self.actors[self.actor_block(name)?].count > 0, "{name:?} has no actors");
        Ok(())
    }

    fn check(&self) -> Result<()> {
        not_negative(&[("warmup_s", self.warmup_s), ("duration_s", self.duration_s)])?;
        ensure!(self.cluster.nodes > 0, "cluster.nodes must be at least 1");
        ensure!(self.cluster.cores != Some(0), "cluster.cores must be at least 1");
        ensure!(
            self.cluster.balancer_notice_s != Some(0),
            "cluster.balancer_notice_s must be at least 1"
        );
        for (index, block) in self.actors.iter().enumerate() {
            let name = &block.name;
            ensure!(self.actor_block(name)? == index, "two [[actors]] blocks are named {name:?}");
            self.check_actors(block).with_context(|| format!("in [[actors]] {name:?}"))?;
        }
        for (index, block) in self.clients.iter().enumerate() {
            let name = &block.name;
            ensure!(self.client_block(name)? == index, "two [[clients]] blocks are named {name:?}");
            self.check_clients(block).with_context(|| format!("in [[clients]] {name:?}"))?;
        }
        for event in &self.events {
            event.check(self).with_context(|| format!("in the event at {} s", event.at_s))?;
        }
        Ok(())
    }

    fn check_actors(&self, block: &ActorBlock) -> Result<()> {
        block.state.check("state")?;
        block.timer_broadcast.check("timer_broadcast")?;
        not_negative(&[("lifetime_s", block.lifetime_s)])?;
        ensure!(!block.seats || block.kind != Kind::Player, "seats needs a room or a lobby");
        if block.reports_to.is_empty() { Ok(()) } else { self.check_has_actors(&block.reports_to) }
    }

    fn check_clients(&self, block: &ClientBlock) -> Result<()> {
        /// Leaves room for the lab's own fields in a client's largest message.
        const MAX_PAYLOAD: usize = decant_wire::MAX_MESSAGE_BYTES - 1024;
        block.player_state.check("player_state")?;
        block.payload.check("payload")?;
        ensure!(block.payload.max() <= MAX_PAYLOAD as f64, "payload is at most {MAX_PAYLOAD}");
        not_negative(&[
            ("join_skew", block.join_skew),
            ("rate", block.rate),
            ("rate_skew", block.rate_skew),
            ("start_s", block.start_s),
            ("stay_s", block.stay_s),
            ("stall_s", block.stall_s),
        ])?;
        is_share("via_player", block.via_player)?;
        is_share("broadcast", block.broadcast)?;
        if !block.returns_from.is_empty() {
            ensure!(
                !block.player_beside_joined,
                "a player that returns can't be beside another actor"
            );
            self.check_returns_from(&block.returns_from)?;
        }
        self.check_has_actors(&block.joins)
    }

    fn check_returns_from(&self, name: &str) -> Result<()> {
        let away = &self.actors[self.actor_block(name)?];
        ensure!(
            away.kind == Kind::Player && away.lifetime_s == 0.0,
            "returns_from needs a block of players without a lifetime_s, and {name:?} is not one"
        );
        ensure!(
            away.runs_as() != Kind::Match,
            "a client's own player can't be real-time, so give {name:?} another mode"
        );
        let returning = self.clients.iter().filter(|block| block.returns_from == name);
        let clients: u32 = returning.map(|block| block.count).sum();
        ensure!(
            clients <= away.count,
            "returns_from needs a player for each of its {clients} clients, and {name:?} has {}",
            away.count
        );
        Ok(())
    }
}

fn not_negative(values: &[(&str, f64)]) -> Result<()> {
    for (key, value) in values {
        ensure!(value.is_finite() && *value >= 0.0, "{key} must be a number that is not negative");
    }
    Ok(())
}

fn is_share(key: &str, value: f64) -> Result<()> {
    ensure!((0.0..=1.0).contains(&value), "{key} is a share, from 0 to 1");
    Ok(())
}

#[cfg(test)]
mod tests;
