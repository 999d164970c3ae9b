//! Runs a workload from start to finish.

pub(crate) mod backend;
pub(crate) mod events;
pub(crate) mod history;
pub(crate) mod limits;
pub(crate) mod operator;
pub(crate) mod status;
pub(crate) mod watch;

use std::{
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use self::{
    backend::Backend, events::Director, history::History, limits::Limits, operator::Operator,
    watch::Watch,
};
use crate::{
    check::{self, Check, Crashes},
    clock::{self, Time, seconds},
    cluster::{self, Cluster, NetworkKind, Plan, StoreKind},
    load::{Brief, Generators, Instruction, Records},
    report::{Report, Setting, WindowReport},
    workload::{Action, Event, Population, Share, Workload},
};

/// How to run a workload.
#[derive(Debug, Clone)]
pub struct Options {
    /// Its program must call [`crate::play_part`]. The workload sets the nodes and TLS.
    pub plan: Plan,
    /// The program of another release, which the nodes run until they are upgraded.
    pub previous: Option<std::path::PathBuf>,
    /// Overrides the workload's network, as that overrides the plan's.
    pub network: Option<NetworkKind>,
    /// The cores that each process gets in the first `squeeze`, in the second, and so on. Without
    /// an entry, the event's share decides.
    pub quotas: Vec<f64>,
    /// Nothing happens, but the same windows and players are timed.
    pub is_control: bool,
    /// For the control: another run's windows. Without them, its drains take no time.
    pub windows: Vec<WindowReport>,
    /// How long a window lasts after the switch-off or the last move.
    pub aftermath: Duration,
    /// How long the lab waits for a stage of the run, on top of what the workload's size needs,
    /// before it cuts the run short. It is longer than any fault that a cluster should survive.
    pub patience: Duration,
    /// The silence after which a client that waits for nothing pings, if not the library's default.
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
            previous: None,
            network: None,
            quotas: Vec::new(),
            is_control: false,
            windows: Vec::new(),
            aftermath: Duration::from_secs(10),
            patience: Duration::from_secs(180),
            idle_ping: None,
            spared: None,
            sweeps_disks: false,
        }
    }

    pub(crate) fn idle_ping(&self) -> Duration {
        self.idle_ping.unwrap_or(decant_client::session::Timing::default().idle)
    }

    /// Clients ping as players' would, but one machine can afford only so many pings in all.
    fn on_one_machine(&self, population: &Population) -> Self {
        const MOST_STREAMS: usize = 100_000;
        const LONG_IDLE_PING: Duration = Duration::from_secs(30);
        let is_large = population.client_slots().len() > MOST_STREAMS;
        let longer = is_large.then(|| self.idle_ping().max(LONG_IDLE_PING));
        Self { idle_ping: self.idle_ping.or(longer), ..self.clone() }
    }
}

/// All that was seen in a run.
pub(crate) struct Outcome {
    pub(crate) population: Arc<Population>,
    pub(crate) records: Records,
    pub(crate) history: History,
    pub(crate) watch: Watch,
    pub(crate) census: Census,
    /// How many actors' states were compared with what their messages imply.
    pub(crate) actors_checked: usize,
    /// From the end of the warm-up until the clients stopped.
    pub(crate) timed: (Time, Time),
    pub(crate) idle_ping: Duration,
}

/// What the running cluster held.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Census {
    pub(crate) nodes: u64,
    pub(crate) actors: u64,
    pub(crate) streams: u64,
    /// The fewest connections on an active node, over the mean.
    pub(crate) least_share: Option<f64>,
}

impl Census {
    /// `backends` is how many of the connections are not clients'.
    pub(crate) fn of(cluster: &dyn Operator, backends: usize) -> Self {
        let statuses = cluster.statuses();
        let connections: u64 = statuses.iter().map(|status| status.connections).sum();
        let active = statuses.iter().filter(|status| status.ready && status.drain.is_none());
        let loads = Vec::from_iter(active.map(|status| status.connections as f64));
        let mean = loads.iter().sum::<f64>() / loads.len() as f64;
        Self {
            least_share: loads
                .into_iter()
                .reduce(f64::min)
                .filter(|_| mean > 0.0)
                .map(|it| it / mean),
            nodes: statuses.iter().filter(|status| status.ready).count() as u64,
            actors: statuses.iter().map(|status| status.actors).sum(),
            streams: connections.saturating_sub(backends as u64),
        }
    }

    /// Takes in a later count, since some clients and their players come after the start.
    pub(crate) fn include(&mut self, later: Self) {
        self.actors = self.actors.max(later.actors);
        self.streams = self.streams.max(later.streams);
        self.least_share = later.least_share;
    }
}

/// Starts a cluster, and runs the workload on it.
///
/// It fails only if the cluster's processes can't be started. However badly the cluster does after
/// that, there is a report within a bounded time.
pub fn run(workload: Workload, options: &Options) -> Result<Report> {
    let cluster = Cluster::launch(plan_for(&workload, options)?)?;
    run_on(&cluster, workload, options)
}

/// Starts the cluster that a workload needs, and waits until it has settled.
pub fn start_cluster(workload: &Workload, options: &Options) -> Result<Cluster> {
    Cluster::start(plan_for(workload, options)?)
}

fn plan_for(workload: &Workload, options: &Options) -> Result<Plan> {
    let (nodes, tls) = (workload.cluster.nodes, workload.cluster.tls);
    let store_delay = Duration::from_millis(workload.cluster.snapshot_delay_ms);
    let mut plan = Plan { nodes, tls, store_delay, ..options.plan.clone() };
    plan.program = options.previous.clone().unwrap_or(plan.program);
    plan.network = options.network.or(workload.cluster.network).unwrap_or(plan.network);
    plan.zones = workload.cluster.zones.map_or(plan.zones, usize::from);
    plan.environment.extend(crate::game::environment(workload));
    plan.balancer_notice_s = workload.cluster.balancer_notice_s;
    plan.client_round_trip = Duration::from_millis(workload.cluster.client_rtt_ms);
    let hits_store = |event: &Event| matches!(event.action, Action::Snapshots { .. });
    ensure!(
        plan.store == StoreKind::S3 || !workload.events.iter().any(hits_store),
        "a `snapshots` event needs the S3 server, so leave out --snapshots folder"
    );
    plan.settings.entry("cores").or_insert((workload.cluster.cores(nodes) as i64).into());
    // The busiest client of a skewed workload stands for many.
    let mut settings = toml::toml! {
        limits.player.messages_per_second = 1_000_000
        limits.player.delivered_bytes_per_second = 1_000_000_000
    };
    cluster::merge(&mut settings, std::mem::take(&mut plan.settings));
    plan.settings = settings;
    plan.streams = workload.clients.iter().map(|block| block.count as usize).sum();
    if workload.events.iter().any(|event| event.action.hold_point().is_some()) {
        cluster::set(&mut plan.settings, "protocol.hold_points=true")?;
    }
    Ok(plan)
}

/// Runs the workload on a cluster that [`start_cluster`] has started.
pub fn run_on(cluster: &Cluster, workload: Workload, options: &Options) -> Result<Report> {
    cluster.enter()?;
    // This starts the report's threads, for which a thousand nodes may leave no room later.
    rayon::broadcast(|_| {});
    // The backend and the operator are threads that this one starts.
    cluster::is_crowded(cluster.plan().nodes).then(cluster::go_before_the_nodes);
    let population = Arc::new(Population::new(workload));
    let options = &options.on_one_machine(&population);
    let run = Run {
        cluster,
        options,
        limits: Limits::new(&population, options.patience),
        runtime: Runtime::new()?,
        backend: Backend::new(population.clone(), Share::ALL, options.patience),
        population,
        history: Mutex::default(),
        watch: Mutex::default(),
    };
    let setting = Setting {
        plan: cluster.plan(),
        cores: run.population.workload.cluster.cores(cluster.plan().nodes),
        stores_in_memory: cluster.stores_in_memory(),
        moves_sockets: cluster.moves_sockets(),
        is_control: options.is_control,
        clock_error: None,
    };
    Ok(Report::new(run.carry_out(), &setting))
}

/// Does one stage of a run, and says how long it took or that it failed.
pub(crate) fn stage<T>(name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let begun = Instant::now();
    let done = work().with_context(|| format!("the run was cut short while {name}"))?;
    eprintln!("{name} took {:.1?}", begun.elapsed());
    Ok(done)
}

struct Run<'a> {
    cluster: &'a Cluster,
    options: &'a Options,
    limits: Limits,
    runtime: Runtime,
    backend: Arc<Backend>,
    population: Arc<Population>,
    history: Mutex<History>,
    watch: Mutex<Watch>,
}

/// What the traffic leaves for the report, however far it came.
#[derive(Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub(crate) census: Census,
    pub(crate) timed: (Time, Time),
}

impl Default for Traffic {
    fn default() -> Self {
        Self { census: Census::default(), timed: (clock::now(), clock::now()) }
    }
}

impl Run<'_> {
    fn carry_out(self) -> Outcome {
        let (mut traffic, mut records) = (Traffic::default(), Records::default());
        if let Some(generators) = self.attempt(|| self.prepare()) {
            self.attempt(|| self.serve_clients(&generators, &mut traffic));
            records = generators.end();
        }
        // What an actor's state should be is known only once all its clients have logged out.
        self.attempt(|| self.inspect(&records));
        records.merge(std::mem::take(&mut *self.backend.records.lock()));
        let Self { population, history, watch, runtime, options, .. } = self;
        let idle_ping = options.idle_ping();
        runtime.shutdown_background();
        let (history, watch) = (history.into_inner(), watch.into_inner());
        Outcome::judge(population, records, history, watch, traffic, idle_ping)
    }

    /// Does the work unless the run was cut short, and cuts it short if the work fails.
    fn attempt<T>(&self, work: impl FnOnce() -> Result<T>) -> Option<T> {
        if self.history.lock().is_cut_short {
            return None;
        }
        let cut_short = |error| {
            let mut history = self.history.lock();
            history.cut_short(&error);
            let died = self.cluster.check_processes().err().map(|died| format!("{died:#}"));
            let news = died.filter(|died| !history.failures.iter().any(|it| it.contains(died)));
            history.failures.extend(news);
            drop(history);
            status::note(&self.history, self.cluster, self.cluster.plan());
        };
        work().map_err(cut_short).ok()
    }

    fn within<T>(&self, limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.runtime.block_on(async { tokio::time::timeout(limit, work).await });
        outcome.ok().with_context(|| format!("it took over {limit:.0?}"))?
    }

    /// Seeds the actors, and starts the generators.
    fn prepare(&self) -> Result<Arc<Generators>> {
        let Self { cluster, options, backend, population, .. } = self;
        stage(&format!("starting {} nodes", cluster.plan().nodes), || cluster.wait_settled())?;
        self.history.lock().start = Some(cluster.age());
        let seed = async {
            self.connect_backend().await?;
            backend.seed_all().await?;
            backend.point_all_reports().await?;
            if !backend.has_mortals() {
                backend.disconnect().await;
            }
            Ok(())
        };
        let name = format!("seeding {} actors", population.actor_slots().len());
        stage(&name, || self.within(self.limits.for_all_actors, seed))?;
        let rss_bytes = cluster.usage().iter().map(|usage| usage.rss_bytes).sum();
        self.history.lock().rss_bytes_without_clients = Some(rss_bytes);
        let brief = Brief::new(population, options, cluster.credentials(), cluster.doors());
        let (source, spawn) = (|nth| cluster.client_address(nth), |command| cluster.spawn(command));
        let generators =
            Generators::start(population, &brief, &options.plan.program, source, spawn)?;
        if cluster.plan().pin {
            cluster.pin(generators.pids())?;
        } else if cluster.plan().apart {
            cluster.keep_services_apart(generators.pids())?;
        }
        Ok(Arc::new(generators))
    }

    /// All from the first login to the last logout.
    fn serve_clients(&self, generators: &Arc<Generators>, traffic: &mut Traffic) -> Result<()> {
        let name = format!("logging in from {} generators", generators.pids().count());
        let begun = Instant::now();
        stage(&name, || generators.wait(self.limits.for_all_clients))?;
        self.history.lock().logging_in = Some(begun.elapsed());
        stage("settling", || {
            self.population.workload.has_seats().then(|| watch::await_seats(self.cluster));
            self.cluster.wait_settled()
        })?;
        traffic.census = Census::of(self.cluster, self.backend.connections());
        let start = clock::now() + Duration::from_millis(200);
        let (end_lives, is_over) = tokio::sync::watch::channel(false);
        let lives = self.backend.clone().replace_mortals(generators.clone(), start, is_over);
        let lives = self.runtime.spawn(lives);
        traffic.timed = self.play(generators, start)?;
        end_lives.send_replace(true);
        stage("waiting for the last answers", || {
            generators.wait(self.options.patience)?;
            self.within(self.options.patience, async { lives.await? })
        })?;
        traffic.census.include(Census::of(self.cluster, self.backend.connections()));
        generators.order(&Instruction::Finish);
        stage("logging out", || generators.wait(self.limits.for_all_clients))
    }

    /// The warm-up and the events. Returns the time that was timed.
    fn play(&self, generators: &Generators, start: Time) -> Result<(Time, Time)> {
        let Self { cluster, options, backend, population, history, watch, .. } = self;
        let zero = start + seconds(population.workload.warmup_s);
        generators.order(&Instruction::Go(start));
        let reads = watch.lock().reads.clone();
        let _reader = watch::read_directory(cluster.directory().endpoints(), reads, (start, zero))?;
        let stage = Default::default();
        let director = Director {
            cluster: *cluster,
            population,
            backend,
            watch,
            options,
            zero,
            history,
            stage,
        };
        let (keep_watching, stop) = mpsc::channel::<()>();
        let end = thread::scope(|scope| {
            scope.spawn(|| self.keep_watch(&director, generators, start, stop));
            director.direct();
            generators.order(&Instruction::Stop);
            drop(keep_watching);
            clock::now()
        });
        watch::look_for_the_given_up(watch, *cluster);
        Ok((zero, end))
    }

    /// Takes a reading each second, one of them as the warm-up ends, and a last one when stopped.
    fn keep_watch(
        &self,
        director: &Director,
        generators: &Generators,
        start: Time,
        stop: mpsc::Receiver<()>,
    ) {
        let mut at = start + seconds(self.population.workload.warmup_s.fract());
        let mut thread_times = Default::default();
        loop {
            let is_last =
                stop.recv_timeout(at.since(clock::now())) != Err(mpsc::RecvTimeoutError::Timeout);
            self.cluster.weigh(&mut thread_times, generators.pids());
            watch::look(director.watch, self.cluster, generators, is_last);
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

    async fn connect_backend(&self) -> Result<()> {
        let (doors, nodes) = (self.cluster.doors(), self.cluster.running().len());
        self.backend
            .connect(&doors, self.cluster.credentials(), nodes)
            .await
            .context("the backend can't connect")
    }

    /// Has the backend ask the actors for their summaries.
    fn inspect(&self, records: &Records) -> Result<()> {
        let slots = self.backend.slots_to_check(records);
        let inspect = async {
            self.connect_backend().await?;
            self.backend.stop_timers(&slots).await?;
            self.backend.inspect_all(&slots).await
        };
        if records.findings.errors[&Check::Unanswered] > 0 {
            status::note(&self.history, self.cluster, self.cluster.plan());
        }
        stage("checking the actors", || self.within(self.limits.for_all_actors, inspect))
    }
}

impl Outcome {
    /// Whether the event is a control within the run.
    pub(crate) fn is_pretended(&self, event: usize) -> bool {
        self.population.workload.events[event].action.control_s().is_some()
    }

    /// Makes the checks that need all records. States are judged only if they were all collected,
    /// since what one actor should hold depends on what the others say that they sent.
    pub(crate) fn judge(
        population: Arc<Population>,
        mut records: Records,
        history: History,
        watch: Watch,
        Traffic { census, timed }: Traffic,
        idle_ping: Duration,
    ) -> Self {
        let (findings, mut actors_checked) = (&mut records.findings, 0);
        if !history.is_cut_short {
            findings.merge(check::judge_summaries(&population, &records.plays, &records.summaries));
            actors_checked = records.summaries.len();
        }
        let History { excuses, holds, outages, .. } = &history;
        let crashes = Crashes::of(&records.summaries, excuses);
        std::mem::take(&mut records.owners).judge(&crashes, findings);
        crashes.judge(&records.rewinds, timed.0, findings);
        check::judge_breaks(&records.breaks, excuses, holds, outages, timed.0, findings);
        Self { population, records, history, watch, census, actors_checked, timed, idle_ping }
    }
}
