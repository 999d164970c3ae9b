//! What actors cost, and how full a node is.
//!
//! Loads change all the time, and a thousand nodes watch the directory. So no load is ever written
//! there: a node that has something to give away asks the others.

use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::api::config::Config;
use crate::api::tuning::usage::{CORE, LARGE_PART, MOVES_ALONE};

/// The CPU time and memory that some actors use, or a node's capacity for them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    /// Microseconds of CPU time in a second.
    pub(crate) cpu: u64,
    /// The serialized size of the awake actors' states.
    pub(crate) bytes: u64,
}

impl Load {
    pub(crate) fn capacity(config: &Config) -> Self {
        Self { cpu: CORE.saturating_mul(config.workers as u64), bytes: config.max_state_bytes }
    }

    /// The fraction of `capacity` that this load uses, in CPU time or memory, whichever is higher.
    pub(crate) fn fullness(self, capacity: Self) -> f64 {
        let part = |used: u64, all: u64| used as f64 / all.max(1) as f64;
        part(self.cpu, capacity.cpu).max(part(self.bytes, capacity.bytes))
    }

    pub(crate) fn is_large(self, capacity: Self) -> bool {
        self.bytes >= capacity.bytes / LARGE_PART
    }

    /// Whether an actor of this load leaves a drained or dead node in a shard of its own. Two such
    /// are then placed apart, and each fits wherever there is room for one.
    pub(crate) fn moves_alone(self, capacity: Self) -> bool {
        self.cpu >= MOVES_ALONE || self.is_large(capacity)
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let cpu = self.cpu.saturating_add(other.cpu);
        Self { cpu, bytes: self.bytes.saturating_add(other.bytes) }
    }
}

impl Sub for Load {
    type Output = Self;

    /// Neither part goes below zero.
    fn sub(self, other: Self) -> Self {
        let cpu = self.cpu.saturating_sub(other.cpu);
        Self { cpu, bytes: self.bytes.saturating_sub(other.bytes) }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum LoadMessage {
    Ask,
    /// The reply to a request for a node's load, and to every offer of a shard.
    Report(Report),
    /// The sender has too few clients, and would take this many of the receiver's.
    Invite(u64),
    /// The sender is behind with its actors' mail, some of which the receiver has just sent.
    Behind,
}

/// A node's load, as that node reports it. It includes the shards that are moving there.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) load: Load,
    pub(crate) capacity: Load,
    pub(crate) connections: u64,
    pub(crate) max_connections: u64,
}

impl Report {
    pub(crate) fn room_for_clients(&self) -> u64 {
        self.max_connections.saturating_sub(self.connections)
    }

    pub(crate) fn fullness_with(&self, more: Load) -> f64 {
        (self.load + more).fullness(self.capacity)
    }
}
