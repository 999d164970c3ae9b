//! A node's figures, for Prometheus and for the dashboard.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant, SystemTime},
};

use decant_core::api::objects::ObjectError;
use decant_core::api::{
    access::Refused,
    observed::Times,
    operator::{ClusterStatus, Health, NodeStatus, Notice, Standing},
};
use prometheus_client::{
    encoding::text,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::ConstGauge,
        histogram::Histogram,
    },
    registry::Registry,
};

use crate::turns::{TimesMetric, micros};
use crate::{Delay, Turns, object_metrics::ObjectMetrics};

/// In seconds. One bound is a frame at 60 Hz.
const BUCKETS: [f64; 14] =
    [0.0005, 0.001, 0.002, 0.004, 0.008, 0.016, 0.032, 0.064, 0.125, 0.25, 0.5, 1.0, 2.5, 5.0];
const HISTORY_SECONDS: usize = 300;

/// Gathers what the node's notices say. Clones share the figures, and any thread may use one.
#[derive(Debug, Clone)]
pub struct Metrics {
    /// Those of the game's own code.
    pub turns: Turns,
    answers: Arc<Mutex<Times>>,
    spans_sent: Counter,
    spans_dropped: Counter,
    pause: Histogram,
    commit: Histogram,
    history: Arc<Mutex<VecDeque<Delay>>>,
    refusals: Family<[(&'static str, &'static str); 1], Counter>,
    objects: ObjectMetrics,
}

impl Default for Metrics {
    fn default() -> Self {
        let (pause, commit) = (Histogram::new(BUCKETS), Histogram::new(BUCKETS));
        // Each reason starts at 0, so that its first refusal shows as an increase.
        let refusals = Family::default();
        for (_, reason) in Refused::LABELS {
            drop(refusals.get_or_create(&[("reason", reason)]));
        }
        let (turns, answers, spans_sent, spans_dropped, history, objects) = Default::default();
        Self {
            turns,
            answers,
            spans_sent,
            spans_dropped,
            pause,
            commit,
            history,
            refusals,
            objects,
        }
    }
}

impl Metrics {
    /// Counts a notice, if it carries a figure.
    pub fn observe(&self, notice: &Notice) {
        let mut delay = Delay::default();
        match notice {
            Notice::Pause(time) => {
                self.pause.observe(time.as_secs_f64());
                delay.pause_max_us = micros(*time);
            }
            Notice::Commit(time) => {
                self.commit.observe(time.as_secs_f64());
                (delay.commits, delay.commit_total_us, delay.commit_max_us) =
                    (1, micros(*time), micros(*time));
            }
            Notice::Answered(times) => {
                self.answers().absorb(times);
                (delay.answers, delay.answer_total_us, delay.answer_max_us) =
                    (times.count(), micros(times.total), micros(times.longest));
            }
            Notice::Refused(what) => return self.count_refusal(*what),
            _ => return,
        }
        self.add_to_history(delay);
    }

    /// Must be called once a second.
    pub(crate) fn end_second(&self) {
        self.turns.tails.forget_old(Instant::now());
        let wait_max_us = micros(self.turns.end_second());
        if wait_max_us > 0 {
            self.add_to_history(Delay { wait_max_us, ..Delay::default() });
        }
    }

    /// Counts spans that the collector has taken, or that were dropped.
    pub fn count_spans(&self, count: u64, were_taken: bool) {
        if were_taken { &self.spans_sent } else { &self.spans_dropped }.inc_by(count);
    }

    fn add_to_history(&self, mut delay: Delay) {
        delay.second = this_second();
        let mut history = self.history();
        match history.back_mut() {
            Some(last) if last.second == delay.second => last.absorb(&delay),
            _ => history.push_back(delay),
        }
        if history.len() > HISTORY_SECONDS {
            history.pop_front();
        }
    }

    /// Counts a client that was turned away or slowed down.
    pub fn count_refusal(&self, what: Refused) {
        for (_, reason) in Refused::LABELS.into_iter().filter(|(it, _)| *it == what) {
            self.refusals.get_or_create(&[("reason", reason)]).inc();
        }
    }

    /// Counts a request to the object store that has ended. `kind` is its verb.
    pub fn observe_object_request(
        &self,
        kind: &'static str,
        error: Option<&ObjectError>,
        bytes: u64,
        took: Duration,
    ) {
        self.objects.observe(kind, error, bytes, took);
    }

    pub(crate) fn recent(&self, seconds: u64) -> Vec<Delay> {
        let after = this_second().saturating_sub(seconds);
        self.history().iter().filter(|delay| delay.second > after).cloned().collect()
    }

    /// The OpenMetrics text. `state` is `None` while the event loop doesn't answer.
    pub(crate) fn render(&self, state: Option<(NodeStatus, ClusterStatus)>) -> String {
        let mut registry = Registry::with_prefix("decant");
        registry.register("pause_seconds", "How long a move fenced a shard", self.pause.clone());
        registry.register("commit_seconds", "How long a batch took to commit", self.commit.clone());
        let help = "How long a player's ask took, from this gateway and back";
        registry.register("answer_seconds", help, TimesMetric(self.answers().clone()));
        self.turns.register(&mut registry);
        registry.register("spans_sent", "Spans that the collector took", self.spans_sent.clone());
        registry.register("spans_dropped", "Spans that it didn't", self.spans_dropped.clone());
        self.objects.register(&mut registry);
        registry.register("refusals", "Clients turned away or slowed down", self.refusals.clone());
        let stuck = ConstGauge::new(i64::from(state.is_none()));
        registry.register("stuck", "1 while the event loop doesn't answer", stuck);
        if let Some((node, cluster)) = state {
            for (name, help, value) in gauges(&node, &cluster) {
                registry.register(name, help, ConstGauge::new(value));
            }
            for (name, help, value) in counters(&node) {
                registry.register(name, help, ConstCounter::new(value));
            }
        }
        let mut out = String::new();
        text::encode(&mut out, &registry).expect("a string takes all that is written");
        out
    }

    fn answers(&self) -> MutexGuard<'_, Times> {
        self.answers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn history(&self) -> MutexGuard<'_, VecDeque<Delay>> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn this_second() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

type Figure<T> = (&'static str, &'static str, T);

fn gauges(node: &NodeStatus, cluster: &ClusterStatus) -> Vec<Figure<f64>> {
    let me = cluster.members.iter().find(|member| member.identity.id == node.id);
    let dead = cluster.members.iter().filter(|member| member.standing == Standing::Dead).count();
    let oldest_move_ms = node.moves.iter().map(|one| one.age_ms).max().unwrap_or(0);
    let health = node.health;
    // A node that empties itself never finishes, and nobody waits for it.
    let drain = node.drain.as_ref().filter(|_| health.state != Health::Emptying);
    let drain_ms = drain.filter(|drain| !drain.safe).map_or(0, |drain| drain.elapsed_ms);
    let replicas_short = me.map_or(0, |me| me.replicas_short);
    vec![
        ("ready", "1 once the node has joined", node.ready.into()),
        (
            "directory_reachable",
            "1 while the directory answers",
            cluster.directory_reachable.into(),
        ),
        ("actors", "Actors on this node", node.actors as f64),
        ("actors_asleep", "Those of them that sleep in the object store", node.asleep as f64),
        ("tombstones", "Ended actors that still keep their counters", node.tombstones as f64),
        ("shards", "Shards that this node owns", me.map_or(0, |me| me.shards) as f64),
        ("state_bytes", "The size of the actors' last snapshots", node.state_bytes as f64),
        ("budget_bytes", "The node's budget of memory", node.memory.budget_bytes as f64),
        ("budget_used_bytes", "What its actors take of that", node.memory.used_bytes as f64),
        (
            "actors_waiting_for_memory",
            "Actors that wait for room in it",
            node.memory.waiting as f64,
        ),
        ("connections", "Client connections on this node", node.connections as f64),
        ("seated_connections", "Those that are at their seats", node.seated as f64),
        ("unseated_connections", "Those that have a seat on another node", node.unseated as f64),
        ("backlog", "Messages that wait for a turn", node.backlog as f64),
        ("parked_inputs", "Inputs whose turns couldn't run", node.parked_inputs as f64),
        ("moves", "Moves under way, in or out", node.moves.len() as f64),
        ("oldest_move_seconds", "The age of the oldest of them", oldest_move_ms as f64 / 1e3),
        ("drain_seconds", "The age of an unfinished drain", drain_ms as f64 / 1e3),
        (
            "drain_blocked",
            "1 while it can't go on",
            drain.is_some_and(|it| it.blocked.is_some()).into(),
        ),
        ("drained", "1 if it is safe to switch off", drain.is_some_and(|drain| drain.safe).into()),
        ("replicas_short", "How many replicas this node's log lacks", replicas_short as f64),
        ("dead_nodes", "Nodes that were given up and are not yet recovered", dead as f64),
        (
            "garbage_overdue_seconds",
            "How long the collection of garbage has been overdue",
            node.garbage_overdue_ms as f64 / 1e3,
        ),
        (
            "unreadable_objects",
            "Objects that it keeps failing to read",
            node.unreadable_objects as f64,
        ),
        ("sick", "1 while it is far slower than its peers", (health.state != Health::Well).into()),
        ("self_emptying", "1 while it drains for that", (health.state == Health::Emptying).into()),
        (
            "round_trip_seconds",
            "The time to its quickest neighbour",
            health.round_trip_us as f64 / 1e6,
        ),
        ("sync_seconds", "The time that its disk takes for a batch", health.sync_us as f64 / 1e6),
        ("problems", "Things that need an operator", node.problems.len() as f64),
        ("warnings", "Things that will soon need one", node.warnings.len() as f64),
    ]
}

fn counters(node: &NodeStatus) -> Vec<Figure<u64>> {
    let all = &node.counters;
    vec![
        ("turns", "Turns run", all.turns),
        ("actors_moved", "Actors handed to other nodes", all.actors_moved),
        ("sockets_moved", "Sockets handed to other nodes", all.sockets_moved),
        ("connections_cut", "Connections that drains have closed", all.connections_cut),
        ("moves_aborted", "Moves that were undone", all.moves_aborted),
        ("moves_refused", "Moves refused for want of the directory", all.moves_refused),
        ("claims_in_doubt", "Claims whose outcome stayed unknown", all.claims_in_doubt),
        ("relays_shunned", "Relays of the directory that were given up", all.relays_shunned),
        ("redirects", "Redirects received", all.redirects),
        ("lookups", "Questions to peers about a silent owner", all.lookups),
        ("logged_bytes", "Bytes appended to the node's own log", all.logged_bytes),
        ("sleeps", "Actors that left memory to sleep", all.sleeps),
        ("early_sleeps", "Those of them that left early, to make room", all.early_sleeps),
        ("fetches", "Actors read from the object store", all.fetches),
        ("compactions", "Actors uploaded again out of sparse objects", all.compactions),
        ("backfills", "Logs copied to new replicas without a checkpoint", all.backfills),
        ("rewinds", "Times that a real-time actor went back to its last save", all.rewinds),
        ("directory_writes", "Transactions sent to the directory", all.directory_writes),
    ]
}
