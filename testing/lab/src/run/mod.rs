//! Runs a workload from start to finish.

mod backend;
mod events;
pub(crate) mod history;
pub(crate) mod watch;

use std::{
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use self::{backend::Backend, events::Director, history::History, watch::Watch};
use crate::{
    check::{self, Check},
    clock::{self, Time, seconds},
    cluster::{self, Cluster, Plan},
    load::{Generators, Order, Records},
    report::{Report, WindowReport},
    workload::{Population, Workload},
};

/// How to run a workload.
#[derive(Debug, Clone)]
pub struct Options {
    /// Its program must call [`crate::play_part`]. The workload sets the nodes and TLS.
    pub plan: Plan,
    /// Nothing happens, but the same windows and players are timed.
    pub is_control: bool,
    /// For the control: another run's windows. Without them, its drains take no time.
    pub windows: Vec<WindowReport>,
    /// How long a window lasts after the switch-off or the last move.
    pub aftermath: Duration,
    /// The silence after which a client that waits for nothing pings, if not the lab's choice.
    pub idle_ping: Option<Duration>,
    /// A node that no pick hits, so that a leak has time to show.
    pub spared: Option<String>,
    /// Deletes destroyed disks as the run goes on, though that holds up the nodes' syncs.
    pub sweeps_disks: bool,
}

impl Options {
    /// What `decant-lab run` does with no flags.
    pub fn new(plan: Plan) -> Self {
        Self {
            plan,
            is_control: false,
            windows: Vec::new(),
            aftermath: Duration::from_secs(10),
            idle_ping: None,
            spared: None,
            sweeps_disks: false,
        }
    }
}

/// All that was seen in a run.
pub(crate) struct Outcome {
    pub(crate) population: Arc<Population>,
    pub(crate) records: Records,
    pub(crate) history: History,
    pub(crate) watch: Watch,
    pub(crate) census: Census,
    /// From the end of the warm-up until the clients stopped.
    pub(crate) timed: (Time, Time),
    pub(crate) idle_ping: Duration,
}

/// What the running cluster held.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Census {
    pub(crate) nodes: u64,
    pub(crate) actors: u64,
    pub(crate) streams: u64,
}

/// A client that only listens notices a dead door no sooner than it pings. Every 2 s meets the
/// promise of recovery within 5 s, but one machine can afford only so many pings in all.
fn default_idle_ping(streams: usize) -> Duration {
    if streams <= 50_000 { seconds(2.0) } else { decant_client::session::Timing::default().idle }
}

/// Starts a cluster, and runs the workload on it.
pub fn run(workload: Workload, options: &Options) -> Result<Report> {
    let cluster = start_cluster(&workload, options)?;
    run_on(&cluster, workload, options)
}

/// Starts the cluster that a workload needs.
pub fn start_cluster(workload: &Workload, options: &Options) -> Result<Cluster> {
    let mut plan =
        Plan { nodes: workload.cluster.nodes, tls: workload.cluster.tls, ..options.plan.clone() };
    if workload.events.iter().any(|event| event.action.hold_point().is_some()) {
        cluster::set(&mut plan.settings, "protocol.hold_points=true")?;
    }
    step(&format!("started {} nodes", plan.nodes), || Cluster::start(plan))
}

/// Runs the workload on a cluster that [`start_cluster`] has started.
pub fn run_on(cluster: &Cluster, workload: Workload, options: &Options) -> Result<Report> {
    cluster.enter()?;
    let population = Arc::new(Population::new(workload));
    let (runtime, backend) = (Runtime::new()?, Backend::new(population.clone()));
    let (actors, streams) = (population.actor_slots().len(), population.client_slots().len());
    let explain = |error| cluster.check_processes().err().unwrap_or(error);
    let seed = async {
        backend.connect(cluster).await?;
        backend.seed_all().await?;
        if !backend.has_mortals() {
            backend.disconnect().await;
        }
        Ok(())
    };
    step(&format!("seeded {actors} actors"), || runtime.block_on(seed)).map_err(explain)?;

    let idle_ping = options.idle_ping.unwrap_or(default_idle_ping(streams));
    let generators =
        Arc::new(Generators::start(cluster, &population, !options.is_control, idle_ping)?);
    let processes = generators.pids().count();
    if cluster.plan().pin {
        cluster.pin(generators.pids())?;
    }
    step(&format!("logged in from {processes} generators"), || generators.wait())
        .map_err(explain)?;
    step("settled", || cluster.wait_settled())?;

    let run = Run { cluster, options, runtime, backend, generators, population };
    let mut outcome = run.play(idle_ping)?;
    step("checked every actor", || run.judge(&mut outcome))?;
    Ok(Report::new(outcome, cluster, options))
}

fn step<T>(done: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let begun = Instant::now();
    work().inspect(|_| eprintln!("{done} in {:.1?}", begun.elapsed()))
}

struct Run<'a> {
    cluster: &'a Cluster,
    options: &'a Options,
    runtime: Runtime,
    backend: Arc<Backend>,
    generators: Arc<Generators>,
    population: Arc<Population>,
}

impl Run<'_> {
    /// The warm-up, the events, and the wait for every answer.
    fn play(&self, idle_ping: Duration) -> Result<Outcome> {
        let Self { cluster, options, backend, generators, population, .. } = self;
        let (at_first, watch) = (self.census(), Mutex::new(Watch::default()));
        let start = clock::now() + Duration::from_millis(200);
        let zero = start + seconds(population.workload.warmup_s);
        generators.order(&Order::Go(start));
        let (end_lives, is_over) = tokio::sync::watch::channel(false);
        let lives =
            self.runtime.spawn(backend.clone().replace_mortals(generators.clone(), start, is_over));
        let reader =
            watch::read_directory(cluster.directory().endpoints(), watch.lock().reads.clone())?;

        let (history, stage) = Default::default();
        let director =
            Director { cluster, population, backend, watch: &watch, options, zero, history, stage };
        let (keep_watching, stop) = mpsc::channel::<()>();
        let end = thread::scope(|scope| {
            scope.spawn(|| self.keep_watch(&director, start, stop));
            director.direct();
            generators.order(&Order::Stop);
            drop(keep_watching);
            clock::now()
        });
        drop(reader);
        end_lives.send_replace(true);
        generators.wait()?;
        if let Err(error) = self.runtime.block_on(lives)? {
            director.fail(format!("{error:#}"));
        }
        let at_last = self.census();
        let (actors, streams) =
            (at_first.actors.max(at_last.actors), at_first.streams.max(at_last.streams));
        generators.order(&Order::Finish);
        Ok(Outcome {
            records: step("logged out", || generators.wait())?,
            population: population.clone(),
            history: director.history.into_inner(),
            watch: watch.into_inner(),
            census: Census { actors, streams, ..at_first },
            timed: (zero, end),
            idle_ping,
        })
    }

    /// Takes a reading each second, one of them as the warm-up ends, and a last one when stopped.
    fn keep_watch(&self, director: &Director, start: Time, stop: mpsc::Receiver<()>) {
        let mut at = start + seconds(self.population.workload.warmup_s.fract());
        let mut thread_times = Default::default();
        loop {
            let is_last =
                stop.recv_timeout(at.since(clock::now())) != Err(mpsc::RecvTimeoutError::Timeout);
            self.cluster.weigh(&mut thread_times);
            watch::look(director.watch, self.cluster, &self.generators);
            if let Err(error) = self.cluster.check_processes() {
                director.fail(format!("{error:#}"));
            }
            if is_last {
                return;
            }
            if let Some(news) = director.watch.lock().news() {
                director.say(&news);
            }
            if self.options.sweeps_disks {
                self.cluster.sweep_disks();
            }
            while at <= clock::now() {
                at = at + Duration::from_secs(1);
            }
        }
    }

    fn census(&self) -> Census {
        let statuses = self.cluster.statuses();
        let connections: u64 = statuses.iter().map(|status| status.connections).sum();
        Census {
            nodes: statuses.iter().filter(|status| status.ready).count() as u64,
            actors: statuses.iter().map(|status| status.actors).sum(),
            streams: connections.saturating_sub(self.backend.connections() as u64),
        }
    }

    fn judge(&self, outcome: &mut Outcome) -> Result<()> {
        let Outcome { records, history, population, timed, .. } = outcome;
        let inspected = self.runtime.block_on(async {
            self.backend.connect(self.cluster).await.context("the backend can't connect")?;
            self.backend.inspect_all().await
        });
        records.merge(std::mem::take(&mut *self.backend.records.lock()));
        let findings = &mut records.findings;
        if let Err(error) = inspected {
            findings.count(Check::Unanswered, 1, || format!("{error:#}"));
        }
        findings.merge(check::judge_summaries(population, &records.plays, &records.summaries));
        std::mem::take(&mut records.owners).judge(findings);
        check::judge_breaks(&records.breaks, &history.excuses, &history.holds, timed.0, findings);
        Ok(())
    }
}
