//! Measures the cluster from outside while a run goes on.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use decant_core::{
    api::operator::{Counters, NodeStatus, Standing},
    ids::NodeId,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

use super::operator::Operator;
use crate::{
    check::Incarnations,
    clock::{self, Time},
    cluster::{self, Cluster, MachineTime, PeerTraffic, Usage, retry},
    load::{Generators, Instruction},
    workload::Squeezed,
};

/// How long a node that was started as the run ended may take to become a member.
const TIME_TO_JOIN: Duration = Duration::from_secs(10);
const READS_PER_SECOND: u32 = 200;
/// The nodes of a larger cluster are asked at fewer readings.
const STATUSES_PER_SECOND: usize = 250;
/// A listing costs the store CPU that counts against the messages, so few readings make one.
pub(crate) const LIST_OBJECTS_EVERY: usize = 20;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Watch {
    /// The last that was seen of each run of each node.
    pub(crate) counters: HashMap<NodeId, Counters>,
    pub(crate) incarnations: Incarnations,
    pub(crate) readings: Vec<Reading>,
    pub(crate) reads: Arc<Mutex<Vec<Read>>>,
    /// The turns that each node ran between the last two readings.
    pub(super) recent_turns: HashMap<String, u64>,
    pub(crate) problems: Vec<String>,
    pub(crate) stalls: Vec<SeenStall>,
    /// What etcd's members had sent to watchers when the clients stopped, if all of them said.
    pub(crate) watch_events: Option<u64>,
    /// Where each stall is in `stalls`, by its node and its number there.
    #[serde(skip)]
    stall_places: HashMap<(NodeId, u64), usize>,
    doors: Vec<String>,
}

/// Something that held a node up, in its own words.
#[derive(Serialize, Deserialize)]
pub(crate) struct SeenStall {
    pub(crate) node: String,
    pub(crate) ended: Time,
    pub(crate) ms: u64,
    pub(crate) cause: String,
}

/// What the processes have used so far.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub(crate) at: Time,
    pub(crate) nodes: Vec<Usage>,
    pub(crate) directory: Vec<Usage>,
    pub(crate) store: Vec<Usage>,
    pub(crate) generators: Vec<Usage>,
    pub(crate) balancer: Vec<Usage>,
    /// Of the one machine that runs them all, if there is one.
    pub(crate) machine: Option<MachineTime>,
    /// What the nodes have sent each other, if that can be told.
    pub(crate) peer_traffic: Option<PeerTraffic>,
    /// The nodes' folders.
    pub(crate) disk_bytes: u64,
    /// All objects, when they were last listed.
    pub(crate) object_bytes: u64,
}

/// An outside client's linearizable read of the directory.
#[derive(Serialize, Deserialize)]
pub(crate) struct Read {
    pub(crate) due: Time,
    pub(crate) took: Duration,
    /// How many transactions have written to it. None if the read failed.
    pub(crate) revision: Option<i64>,
}

/// Takes a reading.
pub(super) fn look(
    watch: &Mutex<Watch>,
    cluster: &Cluster,
    generators: &Generators,
    is_last: bool,
) {
    let object_bytes = watch.lock().readings.last().map_or(0, |reading| reading.object_bytes);
    let mut reading = Reading {
        at: clock::now(),
        nodes: cluster.usage(),
        directory: cluster.directory().usage(),
        store: vec![cluster.store().usage()],
        generators: generators.usage(),
        balancer: cluster.balancer_usage(),
        machine: Some(MachineTime::now()),
        peer_traffic: cluster.peer_traffic(),
        object_bytes,
        disk_bytes: cluster.running().iter().map(|node| cluster.disk_bytes(node)).sum(),
    };
    if is_last || watch.lock().readings.len().is_multiple_of(LIST_OBJECTS_EVERY) {
        reading.object_bytes = cluster.store().stored_bytes().unwrap_or(object_bytes);
    }
    watch.lock().readings.push(reading);
    if is_last {
        let events = cluster.directory().watch_events();
        watch.lock().watch_events = events.into_iter().reduce(|a, b| Some(a? + b?)).flatten();
    }
    let every = cluster.plan().nodes.div_ceil(STATUSES_PER_SECOND);
    if is_last || watch.lock().readings.len().is_multiple_of(every) {
        ask_the_nodes(watch, cluster);
    }
    let (doors, mut watch) = (cluster.doors(), watch.lock());
    if !doors.is_empty() && doors != watch.doors {
        watch.doors.clone_from(&doors);
        generators.order(&Instruction::Doors(doors));
    }
}

/// Notes every node's status. The lock is not held while they answer.
pub(crate) fn ask_the_nodes(watch: &Mutex<Watch>, cluster: &dyn Operator) {
    let (asked, statuses) = (clock::now(), cluster.statuses());
    let mut watch = watch.lock();
    for status in &statuses {
        let before = watch.counters.get(&status.id).map_or(0, |counters| counters.turns);
        watch
            .recent_turns
            .insert(status.name.clone(), status.counters.turns.saturating_sub(before));
        watch.note(status, asked);
    }
}

/// A node that is stuck never learns that it was given up, so the others are asked about it.
///
/// One that has just been started is no member either, but soon will be. One that starts itself
/// anew meanwhile shows its death by its new id.
pub(crate) fn look_for_the_given_up(watch: &Mutex<Watch>, cluster: &dyn Operator) {
    let mut given_up = Vec::new();
    let _ = retry(TIME_TO_JOIN, || {
        given_up = outsiders(cluster);
        let asked = clock::now();
        for status in cluster.statuses() {
            watch.lock().note_run(&status, asked);
        }
        ensure!(given_up.is_empty(), "some nodes are no members");
        Ok(())
    });
    for node in given_up.iter().flat_map(|node| cluster::number(node)) {
        watch.lock().incarnations.give_up(node as u32, clock::now());
    }
}

/// Waits until all clients are at their seats, or no more have come to one for longer than they rest.
pub(crate) fn await_seats(cluster: &dyn Operator) {
    const PATIENCE: Duration = Duration::from_secs(15);
    let (mut most, mut since) = (0, clock::now());
    while clock::now().since(since) < PATIENCE {
        std::thread::sleep(Duration::from_secs(1));
        let statuses = cluster.statuses();
        let seated = statuses.iter().map(|it| it.seated).sum();
        if statuses.iter().all(|it| it.unseated == 0) {
            return;
        } else if seated > most + most / 1000 {
            (most, since) = (seated, clock::now());
        }
    }
}

/// The nodes that run, though the cluster has no living member of their name.
fn outsiders(cluster: &dyn Operator) -> Vec<String> {
    let Some(overview) =
        cluster.overview().ok().filter(|all| all.directory_reachable && !all.members.is_empty())
    else {
        return Vec::new();
    };
    let living = overview.members.iter().filter(|member| member.standing != Standing::Dead);
    let living: Vec<_> = living.map(|member| &member.identity.name).collect();
    cluster.running().into_iter().filter(|node| !living.contains(&node)).collect()
}

impl Watch {
    /// The cores that one such process used in the warm-up, on average, once that is over.
    pub(super) fn cores_in_warm_up(&self, what: Squeezed, zero: Time) -> Option<f64> {
        let first = self.readings.first().filter(|reading| reading.at < zero)?;
        let last = self.readings.iter().find(|reading| reading.at >= zero)?;
        let mean = |reading: &Reading| {
            let all = if what == Squeezed::Nodes { &reading.nodes } else { &reading.balancer };
            all.iter().map(|usage| usage.cpu.as_secs_f64()).sum::<f64>() / all.len().max(1) as f64
        };
        Some((mean(last) - mean(first)) / last.at.since(first.at).as_secs_f64())
    }

    /// A line for those who follow a long run, after every sixtieth reading.
    pub(super) fn news(&self) -> Option<String> {
        let last = self.readings.last().filter(|_| self.readings.len().is_multiple_of(60))?;
        let memory = last.nodes.iter().map(|usage| usage.rss_bytes).sum::<u64>() / 1_000_000;
        Some(format!(
            "the nodes use {memory} MB of memory and {} MB of disk",
            last.disk_bytes / 1_000_000
        ))
    }

    fn note_run(&mut self, status: &NodeStatus, asked: Time) {
        if let Ok(node) = cluster::number(&status.name) {
            if status.restarted_because.is_some() {
                self.incarnations.see_restarted(node as u32, clock::now());
            }
            self.incarnations.see(node as u32, status.id, asked, clock::now());
        }
    }

    /// Counters die with their node, so every status that the lab gets should come by here.
    pub(super) fn note(&mut self, status: &NodeStatus, asked: Time) {
        const MOST_PROBLEMS: usize = 50;
        self.note_run(status, asked);
        self.counters.insert(status.id, status.counters.clone());
        for stall in &status.stalls {
            let new = self.stalls.len();
            let place = *self.stall_places.entry((status.id, stall.number)).or_insert(new);
            if place == new {
                let ended = Time(asked.0.saturating_sub(stall.ago_ms * 1000));
                let (node, cause) = (status.name.clone(), stall.cause.clone());
                self.stalls.push(SeenStall { node, ended, ms: 0, cause });
            }
            self.stalls[place].ms = stall.ms;
        }
        for problem in status.problems.iter().map(|problem| format!("{}: {problem}", status.name)) {
            if self.problems.len() < MOST_PROBLEMS && !self.problems.contains(&problem) {
                self.problems.push(problem);
            }
        }
    }
}

/// Reads from etcd's members in turn, open loop, until the result is dropped.
///
/// It begins halfway through the warm-up, whose two halves then show what the reads cost etcd.
pub(crate) fn read_directory(
    endpoints: Vec<String>,
    reads: Arc<Mutex<Vec<Read>>>,
    (start, zero): (Time, Time),
) -> Result<Runtime> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .on_thread_start(cluster::go_before_the_nodes)
        .enable_all()
        .build()?;
    // Readings are taken whole seconds before the warm-up's end.
    let from = Time(zero.0 - zero.since(start).as_secs() / 2 * 1_000_000);
    runtime.spawn(async move {
        tokio::time::sleep(from.since(clock::now())).await;
        keep_reading(endpoints, reads).await
    });
    Ok(runtime)
}

async fn keep_reading(endpoints: Vec<String>, reads: Arc<Mutex<Vec<Read>>>) -> Result<()> {
    let mut members = Vec::new();
    for endpoint in endpoints {
        members.push(etcd_client::Client::connect([endpoint], None).await?.kv_client());
    }
    let mut beat = tokio::time::interval(Duration::from_secs(1) / READS_PER_SECOND);
    for member in members.iter().cycle() {
        beat.tick().await;
        let (mut member, reads, due) = (member.clone(), reads.clone(), clock::now());
        tokio::spawn(async move {
            let answer =
                tokio::time::timeout(Duration::from_secs(5), member.get("bystander", None)).await;
            let revision = answer.ok().and_then(|answer| Some(answer.ok()?.header()?.revision()));
            reads.lock().push(Read { due, took: clock::now().since(due), revision });
        });
    }
    Ok(())
}
