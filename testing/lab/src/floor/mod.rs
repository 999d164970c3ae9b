//! The floor: what this machine charges for the two things that every message needs, without
//! Decant.
//!
//! Bare servers take the nodes' places on the same network. First a workload's streams send at its
//! rate and get echoes. Then one writer has batches synced on two disks of three.

mod callers;
mod server;
mod writer;

use std::{
    fmt::{self, Display, Formatter},
    net::TcpStream,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use self::callers::{Brief, Timings};
pub(crate) use self::{callers::call, server::serve};
use crate::{
    clock::{self, seconds},
    cluster::{Cluster, DirectoryKind, NetworkKind, Plan, StoreKind, Usage, retry},
    game::Key,
    load::{self, instructions},
    report::{Report, quantile_ms},
    workload::{Population, Share, Workload},
};

pub(crate) const SERVER_FLAG: &str = "--bare-server";
pub(crate) const CALLERS_FLAG: &str = "--bare-callers";

const WARM_UP: Duration = Duration::from_secs(1);

/// What one bare step took.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Step {
    /// How often it was done, after the warm-up.
    pub per_s: f64,
    /// From when it was due until it was done.
    pub p50_ms: f64,
    /// The same.
    pub p99_ms: f64,
    /// User and kernel time for each. As in a run's report, the clients' doesn't count.
    pub cpu_us: f64,
}

/// The floor under one workload.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Floor {
    /// A message to the edge and back.
    pub echo: Step,
    /// A batch on two disks of three.
    pub sync: Step,
}

/// A run without events, beside its floor.
#[derive(Debug, Serialize)]
pub struct Comparison {
    /// The floor.
    pub floor: Floor,
    /// The run.
    pub run: Report,
}

/// Times each step for `span`. The program of `plan` must call [`crate::play_part`].
pub fn measure(workload: Workload, plan: &Plan, span: Duration) -> Result<Floor> {
    ensure!(
        workload.cluster.nodes >= 3,
        "a replicated sync takes a workload of three nodes or more"
    );
    let network = match plan.network {
        NetworkKind::Loopback => NetworkKind::Loopback,
        _ => NetworkKind::NoDoors,
    };
    let cluster = Cluster::launch(Plan {
        arguments: vec![SERVER_FLAG.into()],
        nodes: workload.cluster.nodes,
        tls: workload.cluster.tls,
        directory: DirectoryKind::Embedded,
        store: StoreKind::Folder,
        network,
        ..plan.clone()
    })?;
    for server in cluster.door_addresses() {
        retry(Duration::from_secs(30), || Ok(TcpStream::connect(server)?))
            .or_else(|error| cluster.check_processes().and(Err(error)))?;
    }
    let echo = time_echoes(&cluster, &Population::new(workload), span)?;
    Ok(Floor { echo, sync: writer::time_syncs(&cluster, span)? })
}

fn time_echoes(cluster: &Cluster, population: &Population, span: Duration) -> Result<Step> {
    let processes = load::generators_needed(population, Share::ALL)?;
    let (mut callers, mut random) =
        (Vec::new(), fastrand::Rng::with_seed(population.workload.seed));
    for index in 0..processes {
        let slots = population.client_slots().skip(index).step_by(processes);
        let streams = slots.map(|slot| {
            let seat = population.seat(Key::client(slot));
            (seat.rate + seat.probe_rate, population.client_block(slot).payload.draw(&mut random))
        });
        let brief = Brief {
            streams: streams.collect(),
            seed: random.u64(..),
            servers: cluster.doors(),
            ca: cluster.ca(),
            span,
        };
        callers.push(instructions::start(
            &cluster.plan().program,
            CALLERS_FLAG,
            &brief,
            |command| cluster.spawn(command),
        )?);
    }
    for (_, _, output) in &mut callers {
        instructions::read::<()>(output).context("the callers couldn't connect")?;
    }
    if cluster.plan().pin {
        cluster.pin(callers.iter().map(|(process, ..)| process.0.id()))?;
    }
    let start = clock::now() + seconds(0.1);
    callers.iter_mut().try_for_each(|(_, input, _)| instructions::write(input, &start))?;
    clock::sleep_until(start + WARM_UP);
    let before = cpu(cluster.usage());
    clock::sleep_until(start + WARM_UP + span);
    let used = cpu(cluster.usage()) - before;
    let mut timings = Vec::new();
    for (_, _, output) in &mut callers {
        timings.extend(instructions::read::<Timings>(output).context("the callers failed")?);
    }
    Ok(Step::new(&timings, span, used))
}

fn cpu(processes: impl IntoIterator<Item = Usage>) -> Duration {
    processes.into_iter().map(|usage| usage.cpu).sum()
}

impl Step {
    fn new(micros: &[u32], span: Duration, cpu: Duration) -> Self {
        Self {
            per_s: micros.len() as f64 / span.as_secs_f64(),
            p50_ms: quantile_ms(micros.iter().copied(), 0.5),
            p99_ms: quantile_ms(micros.iter().copied(), 0.99),
            cpu_us: cpu.as_secs_f64() * 1e6 / micros.len().max(1) as f64,
        }
    }
}

impl Display for Step {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { per_s, p50_ms, p99_ms, cpu_us } = self;
        write!(
            f,
            "p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, {cpu_us:.1} us each at {per_s:.0} a second"
        )
    }
}

impl Display for Comparison {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { floor: Floor { echo, sync }, run } = self;
        writeln!(f, "{run}\n{:<12} {echo}\n{:<12} {sync}", "bare echo", "bare sync")?;
        write!(
            f,
            "{:<12} to an echo and a sync: p50 {:.1}, p99 {:.1}; to an echo's CPU: {:.1}",
            "ratio",
            run.quiet.p50_ms / (echo.p50_ms + sync.p50_ms),
            run.quiet.p99_ms / (echo.p99_ms + sync.p99_ms),
            run.cost.cpu_us_per_message / echo.cpu_us,
        )
    }
}
