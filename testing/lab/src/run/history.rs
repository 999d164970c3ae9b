//! What the lab did to the cluster, and when.

use std::{collections::BTreeSet, time::Duration};

use decant_core::ids::{AddressKey, Range};
use serde::{Deserialize, Serialize};

use crate::{
    check::{Excuse, Harm, Hold},
    clock::{NEVER, Time},
    cluster::LoopTime,
};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// From the first node's start until the cluster had settled.
    pub(crate) start: Option<Duration>,
    /// How long the clients took to log in before the warm-up, and the nodes' memory before that.
    pub(crate) logging_in: Option<Duration>,
    pub(crate) rss_bytes_without_clients: Option<u64>,
    pub(crate) windows: Vec<Window>,
    pub(crate) marks: Vec<Mark>,
    pub(crate) excuses: Vec<Excuse>,
    pub(crate) holds: Vec<Hold>,
    /// When the directory was down or paused.
    pub(crate) outages: Vec<(Time, Time)>,
    /// When the object store was.
    pub(crate) store_outages: Vec<(Time, Time)>,
    /// When drained nodes were switched off.
    pub(crate) switch_offs: Vec<Harm>,
    pub(crate) squeezes: Vec<Squeeze>,
    pub(crate) sicknesses: Vec<Sickness>,
    /// The control has one too, though nothing happens then.
    pub(crate) first_fault: Option<Time>,
    pub(crate) faults: u64,
    pub(crate) moves_refused: u64,
    /// What fails the run, besides the checks.
    pub(crate) failures: Vec<String>,
    /// How the cluster was doing when the run first went wrong.
    pub(crate) status: Option<String>,
    pub(crate) is_cut_short: bool,
}

/// The time around one node's drain, or around a `move` event.
#[derive(Serialize, Deserialize)]
pub(crate) struct Window {
    /// The event's place in the workload, and the node's within the event.
    pub(crate) event: usize,
    pub(crate) nth: usize,
    pub(crate) subject: Subject,
    pub(crate) from: Time,
    /// When the node was switched off, or the last move was done.
    pub(crate) done: Time,
    pub(crate) until: Time,
    /// Until the node was safe, outages aside. For a `move` event, its slowest move.
    pub(crate) took: Duration,
    pub(crate) actors_moved: u64,
    /// Only a real drain has them.
    pub(crate) phases: Option<Phases>,
}

/// What a node had at the order to drain it, and how long after the order it had given each part away.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Phases {
    pub(crate) actors: u64,
    pub(crate) connections: u64,
    pub(crate) actors_gone: Option<Duration>,
    pub(crate) connections_gone: Option<Duration>,
    pub(crate) replicas_gone: Option<Duration>,
    /// Until the node was safe, if it ran on this machine.
    pub(crate) loop_time: Option<LoopTime>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Subject {
    /// A node, and every shard that it had during its drain.
    Node(u32, Vec<Range>, AddressKey),
    /// The slots of the actors that were moved.
    Actors(BTreeSet<u32>),
}

/// A time in which each of some processes had only so many cores.
#[derive(Serialize, Deserialize)]
pub(crate) struct Squeeze {
    pub(crate) cores: f64,
    pub(crate) from: Time,
    pub(crate) until: Time,
}

/// How long after the start of a `degrade` its nodes were named and empty, if they ever were.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sickness {
    pub(crate) named: Option<Duration>,
    pub(crate) emptied: Option<Duration>,
}

/// Something to show on the timeline.
#[derive(Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(crate) kind: MarkKind,
    pub(crate) label: String,
    pub(crate) from: Time,
    pub(crate) until: Time,
}

/// What a mark on the timeline stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarkKind {
    /// A drain or a move.
    Drain,
    /// A fault.
    Fault,
    /// Any other event.
    Other,
}

impl History {
    pub(crate) fn cut_short(&mut self, why: &anyhow::Error) {
        self.is_cut_short = true;
        self.failures.push(format!("{why:#}"));
    }

    pub(crate) fn count_fault(&mut self, from: Time) {
        self.faults += 1;
        self.first_fault = Some(self.first_fault.unwrap_or(NEVER).min(from));
    }

    /// All that the lab did to nodes which may have been their death.
    pub(crate) fn harms(&self) -> Vec<Harm> {
        let faults = self.excuses.iter().flat_map(|&Excuse { from, until, ref nodes, .. }| {
            nodes.iter().map(move |&node| Harm { node, from, until })
        });
        faults.chain(self.switch_offs.iter().copied()).collect()
    }

    /// The time from `from` to `until` in which the directory was up.
    pub(super) fn outside_outages(&self, from: Time, until: Time) -> Duration {
        let (mut counted_to, mut up) = (from, Duration::ZERO);
        for (start, end) in &self.outages {
            up += (*start).min(until).since(counted_to);
            counted_to = counted_to.max(*end);
        }
        up + until.since(counted_to)
    }
}
