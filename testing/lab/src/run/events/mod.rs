//! Carries out a workload's events, each on a thread of its own, so that they overlap freely.

mod drains;
mod faults;
mod moves;
mod picks;
mod troubles;

use std::{
    collections::{BTreeSet, HashMap},
    thread,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;

use super::{
    Options,
    backend::Backend,
    history::{History, Mark, MarkKind},
    operator::{Control, Operator},
    status,
    watch::Watch,
};
use crate::{
    clock::{self, Time, seconds},
    cluster::{self, Cluster, retry},
    workload::{Action, DiskFate, Event, Population},
};

/// How long before an event its hold point is armed, so that a drain at the same time can't slip
/// by.
const ARM_AHEAD: Duration = Duration::from_millis(200);
/// How long before its kill an `old` disk is copied.
const DISK_AGE: Duration = Duration::from_secs(5);
/// How long another machine may take to start or stop its node, and to say so.
const OTHER_MACHINE: Duration = Duration::from_secs(30);

pub(crate) struct Director<'a> {
    pub(crate) cluster: &'a dyn Operator,
    pub(crate) population: &'a Population,
    pub(crate) backend: &'a Backend,
    pub(crate) watch: &'a Mutex<Watch>,
    pub(crate) options: &'a Options,
    /// The end of the warm-up.
    pub(crate) zero: Time,
    pub(crate) history: &'a Mutex<History>,
    pub(crate) stage: Stage,
}

/// What events must know of each other.
#[derive(Default)]
pub(crate) struct Stage {
    /// In the control, also those that would be gone.
    draining: Mutex<BTreeSet<String>>,
    degraded: Mutex<BTreeSet<String>>,
    kills: Mutex<HashMap<String, u64>>,
    /// The version of the game on each node that has a later one than the first.
    versions: Mutex<HashMap<String, u32>>,
    /// Held by the event that has the hold points.
    aiming: Mutex<()>,
}

impl Director<'_> {
    /// Returns when every event and every window is over, and the duration too.
    pub(crate) fn direct(&self) {
        let workload = &self.population.workload;
        let mut waited = Duration::ZERO;
        thread::scope(|scope| {
            let mut under_way = Vec::new();
            let mut events: Vec<_> = workload.events.iter().enumerate().collect();
            events.sort_by_key(|(_, event)| self.wake_time(event));
            for (index, event) in events {
                clock::sleep_until(self.wake_time(event));
                if matches!(event.action, Action::Kill { follows: true, .. }) {
                    under_way.drain(..).for_each(joined);
                    waited = waited.max(clock::now().since(self.time(event.at_s)));
                }
                under_way.push(scope.spawn(move || {
                    if let Err(error) = self.carry_out(index, event) {
                        self.fail(format!("the event at {} s failed: {error:#}", event.at_s));
                    }
                }));
            }
        });
        let last_window = self.history.lock().windows.iter().map(|window| window.until).max();
        let end = self.time(workload.duration_s) + waited;
        clock::sleep_until(end.max(last_window.unwrap_or(self.zero)));
    }

    pub(super) fn fail(&self, why: String) {
        if !self.history.lock().failures.contains(&why) {
            self.say(&why);
            self.history.lock().failures.push(why);
            status::note(self.history, self.cluster, &self.options.plan);
        }
    }

    fn wake_time(&self, event: &Event) -> Time {
        let ahead = match &event.action {
            Action::Kill { disk: DiskFate::Old, .. } => DISK_AGE,
            action if action.hold_point().is_some() => ARM_AHEAD,
            _ => Duration::ZERO,
        };
        before(self.time(event.at_s), ahead)
    }

    fn carry_out(&self, index: usize, event: &Event) -> Result<()> {
        let at = self.time(event.at_s);
        match &event.action {
            Action::Drain { at_once, then, .. } => self.drain_nodes(index, *at_once, *then),
            Action::Move { actors, count, times, every_s, hold_ms } => {
                let rounds = (0..*times).map(|round| at + seconds(round as f64 * every_s));
                self.move_actors(index, actors, *count, rounds, Duration::from_millis(*hold_ms))
            }
            Action::Add { .. } if self.options.is_control => Ok(()),
            Action::Add { nodes } => self.add(event, *nodes),
            // The generators see to these two.
            Action::Surge { clients, factor, for_s } => {
                self.wait_out(format!("surge of {clients} x{factor}"), *for_s)
            }
            Action::Drop { clients, share, for_s, .. } => {
                self.wait_out(format!("drop {share} of {clients}"), *for_s)
            }
            Action::Squeeze { .. } => self.squeeze(index, event),
            Action::Degrade { .. } => self.degrade(index, event),
            _ => self.inflict(index, event),
        }
    }

    fn add(&self, event: &Event, count: usize) -> Result<()> {
        let from = clock::now();
        let newest = self.stage.versions.lock().values().copied().max();
        let nodes = match (self.cluster.control(), newest) {
            (Control::Here(cluster), None) => cluster.add(count)?,
            (Control::Here(cluster), Some(version)) => {
                let nodes = cluster.add_with(count, &crate::version_arguments(version))?;
                self.stage.versions.lock().extend(nodes.iter().map(|node| (node.clone(), version)));
                nodes
            }
            (Control::Elsewhere(_), _) => {
                let workload = &self.population.workload;
                let times = (workload.cluster.nodes + 1..)
                    .map_while(|node| Some((node, workload.added_at_s(node)?)));
                let nodes: Vec<_> = times
                    .filter(|(_, at_s)| *at_s == event.at_s)
                    .map(|(node, _)| cluster::name(node))
                    .collect();
                nodes.iter().try_for_each(|node| self.wait_until_started(node))?;
                nodes
            }
        };
        nodes.iter().try_for_each(|node| self.wait_until_ready(node))?;
        self.mark(MarkKind::Other, format!("add {}", nodes.join(", ")), from);
        Ok(())
    }

    /// The cluster, for what can be done only to processes on this machine.
    fn here(&self) -> Result<&Cluster> {
        match self.cluster.control() {
            Control::Here(cluster) => Ok(cluster),
            Control::Elsewhere(_) => bail!("only a run on one machine can do that"),
        }
    }

    /// Waits until another machine says that it has started its node.
    fn wait_until_started(&self, node: &str) -> Result<()> {
        retry(OTHER_MACHINE, || {
            ensure!(self.cluster.running().iter().any(|it| it == node), "{node} wasn't started");
            Ok(())
        })
    }

    fn wait_out(&self, label: String, for_s: f64) -> Result<()> {
        let from = clock::now();
        thread::sleep(seconds(for_s));
        self.mark(MarkKind::Other, label, from);
        Ok(())
    }

    /// Waits for a node that was just started, unless another event harms it first.
    fn wait_until_ready(&self, node: &str) -> Result<()> {
        let from = clock::now();
        loop {
            let is_ready = retry(Duration::from_secs(5), || {
                let is_harmed = !self.cluster.unharmed().iter().any(|unharmed| unharmed == node);
                ensure!(is_harmed || self.cluster.status(node)?.ready, "{node} didn't join");
                Ok(())
            });
            if is_ready.is_ok() || self.since(from) > Duration::from_secs(60) {
                return is_ready;
            }
        }
    }

    /// Starts a node, unless another event has.
    fn revive(&self, node: &str) -> Result<()> {
        let is_running = || self.cluster.running().iter().any(|running| running == node);
        self.here()?.restart(node).or_else(|error| if is_running() { Ok(()) } else { Err(error) })
    }

    /// Starts a node that was switched off as the next version of the game.
    fn upgrade(&self, node: &str) -> Result<()> {
        let mut versions = self.stage.versions.lock();
        let version = versions.entry(node.into()).or_insert(crate::FIRST_VERSION);
        *version += 1;
        let arguments = crate::version_arguments(*version);
        self.here()?.restart_with(
            node,
            &self.options.plan.program,
            &arguments.each_ref().map(String::as_str),
        )
    }

    /// Notes something that began at `from` and has just ended.
    fn mark(&self, kind: MarkKind, label: String, from: Time) {
        let until = clock::now();
        self.say(&format!("{label}: over after {:.2?}", until.since(from)));
        self.history.lock().marks.push(Mark { kind, label, from, until });
    }

    pub(super) fn say(&self, news: &str) {
        eprintln!("at {:.1} s, {news}", clock::now().since(self.zero).as_secs_f64());
    }

    /// The time since `from`, outages of the directory aside.
    fn since(&self, from: Time) -> Duration {
        self.history.lock().outside_outages(from, clock::now())
    }

    fn time(&self, at_s: f64) -> Time {
        self.zero + seconds(at_s)
    }
}

fn joined<T>(thread: thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn before(time: Time, span: Duration) -> Time {
    Time(time.0.saturating_sub(span.as_micros() as u64))
}

/// Does `work` for each number below `count`, so many at once, and returns the first error.
fn in_parallel(
    count: usize,
    at_once: usize,
    work: impl Fn(usize) -> Result<()> + Sync,
) -> Result<()> {
    let numbers = Mutex::new(0..count);
    let worker = || std::iter::from_fn(|| numbers.lock().next()).try_for_each(&work);
    thread::scope(|scope| {
        let workers: Vec<_> = (0..at_once.min(count)).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().try_for_each(joined)
    })
}
