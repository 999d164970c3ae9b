//! The `[limits]` table.

use std::{
    num::{NonZeroU64, NonZeroUsize},
    time::Duration,
};

use decant_core::api::access::{AccessLimits, SubjectLimits};
use serde::{Deserialize, Deserializer};

#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Limits {
    pub(crate) connections: usize,
    pub(crate) strangers: usize,
    pub(crate) strangers_per_address: usize,
    pub(crate) hello_ms: u64,
    pub(crate) silence_ms: u64,
    pub(crate) stuck_turn_ms: u64,
    resume_after_expiry_s: u64,
    #[serde(deserialize_with = "player")]
    player: SubjectLimits,
    #[serde(deserialize_with = "backend")]
    backend: SubjectLimits,
}

impl Default for Limits {
    fn default() -> Self {
        let (edge, subjects) = (decant_edge::Limits::default(), AccessLimits::default());
        Self {
            connections: 100_000,
            strangers: edge.max_strangers,
            strangers_per_address: edge.max_strangers_per_address,
            hello_ms: edge.handshake_timeout.as_millis() as u64,
            silence_ms: edge.silence.as_millis() as u64,
            stuck_turn_ms: 5000,
            resume_after_expiry_s: subjects.resume_after_expiry.as_secs(),
            player: subjects.player,
            backend: subjects.backend,
        }
    }
}

impl Limits {
    pub(crate) fn access(&self) -> AccessLimits {
        let resume_after_expiry = Duration::from_secs(self.resume_after_expiry_s);
        AccessLimits { player: self.player, backend: self.backend, resume_after_expiry }
    }
}

fn player<'de, D: Deserializer<'de>>(table: D) -> Result<SubjectLimits, D::Error> {
    Ok(Subject::deserialize(table)?.or(AccessLimits::default().player))
}

fn backend<'de, D: Deserializer<'de>>(table: D) -> Result<SubjectLimits, D::Error> {
    Ok(Subject::deserialize(table)?.or(AccessLimits::default().backend))
}

/// Players and backends have different defaults.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Subject {
    connections: Option<NonZeroUsize>,
    sessions: Option<NonZeroUsize>,
    bytes_per_second: Option<NonZeroU64>,
    messages_per_second: Option<NonZeroU64>,
    delivered_bytes_per_second: Option<NonZeroU64>,
    new_actors_per_hour: Option<NonZeroU64>,
}

impl Subject {
    fn or(&self, default: SubjectLimits) -> SubjectLimits {
        SubjectLimits {
            connections: self.connections.map_or(default.connections, Into::into),
            sessions: self.sessions.map_or(default.sessions, Into::into),
            bytes_per_second: self.bytes_per_second.map_or(default.bytes_per_second, Into::into),
            messages_per_second: (self.messages_per_second)
                .map_or(default.messages_per_second, Into::into),
            delivered_bytes_per_second: (self.delivered_bytes_per_second)
                .map_or(default.delivered_bytes_per_second, Into::into),
            new_actors_per_hour: (self.new_actors_per_hour)
                .map_or(default.new_actors_per_hour, Into::into),
        }
    }
}
