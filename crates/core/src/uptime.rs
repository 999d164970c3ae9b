//! How long the cluster has run without a break, which no wall clock can change.
//!
//! Nodes count it by their monotonic clocks, and pass it on in their pongs. An actor with timers logs an
//! *anchor*: when that uptime began, by the time that its timers agree with. So any node can tell how far
//! its own time has jumped ahead of those timers, however long ago that was and whoever has seen it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;
use crate::time::WallTime;

/// One node's reading. It is never too high, but for the drift of monotonic clocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uptime {
    /// The node that began to count it. This tells it from the uptimes before a stop of all nodes.
    pub(crate) first_node: NodeId,
    pub(crate) elapsed: Duration,
    /// By how much that may be too low: the round trips of the pongs that it came by.
    pub(crate) error: Duration,
    /// When it began, by the wall clocks as they were first compared. Older timers are taken to agree with those.
    pub(crate) began: Option<WallTime>,
    /// The node's time if that had never been set back, but had run on as an actor's does.
    pub(crate) latest: WallTime,
}

/// When an uptime began, by an actor's time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Anchor {
    pub(crate) first_node: NodeId,
    pub(crate) began: WallTime,
}

impl Uptime {
    /// That of a node which has heard of no other.
    pub(crate) fn new(first_node: NodeId) -> Self {
        let (elapsed, error, began, latest) = Default::default();
        Self { first_node, elapsed, error, began, latest }
    }

    /// The most that it can be.
    pub(crate) fn most(self) -> Duration {
        self.elapsed.saturating_add(self.error)
    }

    /// The anchor of a clock that reads `time` now.
    pub(crate) fn anchor(self, time: WallTime) -> Anchor {
        let began = WallTime(time.0.saturating_sub(self.elapsed.as_micros() as u64));
        Anchor { first_node: self.first_node, began }
    }

    /// The time that timers with this anchor have surely reached. The uptime alone isn't believed, or one
    /// machine's faulty monotonic clock could fire the timers of all.
    pub(crate) fn reached_by(self, anchor: Anchor) -> Option<WallTime> {
        (anchor.first_node == self.first_node).then(|| self.latest.min(anchor.began + self.elapsed))
    }

    /// How far an actor's `time` is ahead of timers with this anchor, while the node's is `wall`.
    pub(crate) fn lead_over(self, anchor: Anchor, time: WallTime, wall: WallTime) -> Duration {
        if anchor.first_node == self.first_node {
            time.since(anchor.began + self.elapsed)
        } else {
            self.began.map_or(Duration::ZERO, |began| wall.since(began + self.elapsed))
        }
    }
}
