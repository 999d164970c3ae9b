//! The floor: what this machine charges for a durable, replicated message without Decant.
//!
//! Bare servers take the nodes' places on the same network. A workload's streams send to them at its
//! rate, and get each message back once it is on two disks of three.

mod callers;
mod disk;
mod server;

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

/// What a message took on the bare servers.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Floor {
    /// How many were answered, after the warm-up.
    pub per_s: f64,
    /// From when it was due until it was answered.
    pub p50_ms: f64,
    /// The same.
    pub p99_ms: f64,
    /// User and kernel time for each. As in a run's report, the clients' doesn't count.
    pub cpu_us: f64,
}

/// A run without events, beside its floor.
#[derive(Debug, Serialize)]
pub struct Comparison {
    /// The floor.
    pub floor: Floor,
    /// The run.
    pub run: Report,
}

/// Times the bare servers for `span`. The program of `plan` must call [`crate::play_part`].
pub fn measure(workload: Workload, plan: &Plan, span: Duration) -> Result<Floor> {
    ensure!(
        workload.cluster.nodes >= 3,
        "a replicated message takes a workload of three nodes or more"
    );
    let network = match plan.network {
        NetworkKind::Loopback => NetworkKind::Loopback,
        _ => NetworkKind::NoDoors,
    };
    let mut settings = plan.settings.clone();
    settings.insert(server::SERVERS.into(), (workload.cluster.nodes as i64).into());
    let cluster = Cluster::launch(Plan {
        arguments: vec![SERVER_FLAG.into()],
        nodes: workload.cluster.nodes,
        tls: workload.cluster.tls,
        directory: DirectoryKind::Embedded,
        store: StoreKind::Folder,
        network,
        settings,
        ..plan.clone()
    })?;
    for server in cluster.door_addresses() {
        retry(Duration::from_secs(30), || Ok(TcpStream::connect(server)?))
            .or_else(|error| cluster.check_processes().and(Err(error)))?;
    }
    time_messages(&cluster, &Population::new(workload), span)
}

fn time_messages(cluster: &Cluster, population: &Population, span: Duration) -> Result<Floor> {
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
    } else if cluster.plan().apart {
        cluster.keep_services_apart(callers.iter().map(|(process, ..)| process.0.id()))?;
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
    Ok(Floor::new(&timings, span, used))
}

fn cpu(processes: impl IntoIterator<Item = Usage>) -> Duration {
    processes.into_iter().map(|usage| usage.cpu).sum()
}

impl Floor {
    fn new(micros: &[u32], span: Duration, cpu: Duration) -> Self {
        Self {
            per_s: micros.len() as f64 / span.as_secs_f64(),
            p50_ms: quantile_ms(micros.iter().copied(), 0.5),
            p99_ms: quantile_ms(micros.iter().copied(), 0.99),
            cpu_us: cpu.as_secs_f64() * 1e6 / micros.len().max(1) as f64,
        }
    }
}

impl Display for Floor {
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
        let Self { floor, run } = self;
        writeln!(f, "{run}\n{:<12} {floor}", "floor")?;
        write!(
            f,
            "{:<12} p50 {:.1}, p99 {:.1}, CPU {:.1}",
            "ratio",
            run.quiet.p50_ms / floor.p50_ms,
            run.quiet.p99_ms / floor.p99_ms,
            run.cost.cpu_us_per_message / floor.cpu_us,
        )
    }
}
