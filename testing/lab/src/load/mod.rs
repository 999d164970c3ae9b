//! The load: real WebSocket clients, in as many generator processes as it takes.

mod alarm;
mod away;
mod client;
mod generator;
pub(crate) mod instructions;
mod player;
mod pool;
mod records;
mod rhythm;
mod shared;
mod socket;
mod timetable;

use std::{
    collections::HashMap,
    io::Read,
    net::Ipv4Addr,
    path::Path,
    process::{ChildStdin, Command},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::instructions::News;
pub(crate) use self::{
    alarm::Alarm,
    generator::{generate, tls_config},
    instructions::{Brief, Instruction},
    records::{Career, Delay, Records, Support, Tie, micros},
    socket::{Arrival, Socket},
};
use crate::{
    cluster::{Process, Usage},
    game::Key,
    workload::{Action, Event, Pace, Population, Share},
};

pub(crate) const GENERATOR_FLAG: &str = "--generator";

/// What one generator sends and receives in a second with time to spare.
const EVENTS_PER_GENERATOR: f64 = 12_000.0;
/// How many handshakes one generator makes in about a fifth of a second, when many clients come back at once.
const RETURNING_PER_GENERATOR: f64 = 500.0;
/// How many of a dead node's clients one generator has. With more, a failover's time would be the generator's own.
const ORPHANS_PER_GENERATOR: usize = 500;

/// For each retired actor, how many generators still have members in it, and who waits for that.
type Vacancies = Mutex<HashMap<Key, (usize, oneshot::Sender<()>)>>;

/// The generators of a run.
pub(crate) struct Generators {
    processes: Vec<(Process, Mutex<ChildStdin>)>,
    news: Mutex<mpsc::Receiver<News>>,
    /// What those that have ended have handed in.
    records: Mutex<Records>,
    vacancies: Arc<Vacancies>,
}

impl Generators {
    /// Has `spawn` start as many as the brief's share of the clients needs, and those begin to log in.
    /// `source` is the address that each generator connects from, if that matters.
    pub(crate) fn start(
        population: &Population,
        brief: &Brief,
        program: &Path,
        source: impl Fn(usize) -> Option<Ipv4Addr>,
        spawn: impl Fn(Command) -> Result<Process>,
    ) -> Result<Self> {
        let generators = generators_needed(population, brief.share)?;
        let ((sender, news), vacancies) = (mpsc::channel(), Arc::<Vacancies>::default());
        let mut processes = Vec::new();
        for index in 0..generators {
            let share = brief.share.part(index, generators);
            let brief = Brief { share, generators, source: source(index), ..brief.clone() };
            let (process, input, output) =
                instructions::start(program, GENERATOR_FLAG, &brief, &spawn)?;
            let (sender, vacancies) = (sender.clone(), vacancies.clone());
            std::thread::spawn(move || relay(output, &sender, &vacancies));
            processes.push((process, Mutex::new(input)));
        }
        Ok(Self { processes, news: Mutex::new(news), records: Mutex::default(), vacancies })
    }

    /// A generator that is gone can't hear it, which the next wait reports.
    pub(crate) fn order(&self, order: &Instruction) {
        for (_, input) in &self.processes {
            let _ = instructions::write(&mut *input.lock(), order);
        }
    }

    /// Waits until all have done what they were last told, but no longer than `limit`.
    pub(crate) fn wait(&self, limit: Duration) -> Result<()> {
        let (news, deadline) = (self.news.lock(), Instant::now() + limit);
        for done in 0..self.processes.len() {
            match news.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(News::Failed(why)) => bail!("a generator failed: {why}"),
                Ok(News::Stuck(why)) => bail!(why),
                Ok(News::Records(records)) => self.records.lock().merge(*records),
                Ok(_) => {}
                Err(_) => bail!(
                    "the clients of {} generators still waited after {limit:.0?}",
                    self.processes.len() - done
                ),
            }
        }
        Ok(())
    }

    /// Ends those that still run, wherever their clients are, and returns the records of all.
    pub(crate) fn end(&self) -> Records {
        /// A generator only has to finish its records, however the cluster is doing.
        const PATIENCE: Duration = Duration::from_secs(60);
        self.order(&Instruction::Abandon);
        let (news, mut all) = (self.news.lock(), std::mem::take(&mut *self.records.lock()));
        while let Ok(news) = news.recv_timeout(PATIENCE) {
            if let News::Records(records) = news {
                all.merge(*records);
            }
        }
        all
    }

    /// Sends an actor's members over to the next life in its slot, and waits until all have left.
    pub(crate) async fn vacate(&self, actor: Key) {
        let (done, vacated) = oneshot::channel();
        self.vacancies.lock().insert(actor, (self.processes.len(), done));
        self.order(&Instruction::Retire(actor));
        let _ = vacated.await;
    }

    pub(crate) fn usage(&self) -> Vec<Usage> {
        self.pids().map(Usage::of).collect()
    }

    pub(crate) fn pids(&self) -> impl Iterator<Item = u32> {
        self.processes.iter().map(|(process, _)| process.0.id())
    }
}

fn relay(mut output: impl Read, sender: &mpsc::Sender<News>, vacancies: &Vacancies) {
    loop {
        let news = instructions::read(&mut output)
            .unwrap_or_else(|why| News::Failed(format!("it ended: {why}")));
        if let News::Vacated(actor) = news {
            let mut vacancies = vacancies.lock();
            if let Some((left @ 2.., done)) = vacancies.remove(&actor) {
                vacancies.insert(actor, (left - 1, done));
            }
            continue;
        }
        let is_last = matches!(news, News::Records(_) | News::Failed(_));
        if sender.send(news).is_err() || is_last {
            return;
        }
    }
}

/// How many a machine with this share of the clients runs: enough for the open files, and for the traffic as far as there are cores.
pub(crate) fn generators_needed(population: &Population, share: Share) -> Result<usize> {
    let seats: Vec<_> =
        population.client_slots().map(|slot| population.seat(Key::client(slot))).collect();
    let mut members = HashMap::<u32, f64>::new();
    for seat in &seats {
        *members.entry(seat.joins).or_default() += 1.0;
    }
    let workload = &population.workload;
    let peaks: Vec<_> =
        workload.clients.iter().map(|block| Pace::of(workload, &block.name).peak()).collect();
    let events = seats.iter().map(|seat| {
        let (block, joined) = (&workload.clients[seat.block], population.actor_block(seat.joins));
        let ticks = if joined.timer_broadcast == Default::default() {
            0.0
        } else {
            1e3 / joined.timer_ms.max(1) as f64
        };
        (seat.rate * peaks[seat.block] + seat.probe_rate)
            * (2.0 + block.broadcast * members[&seat.joins])
            + ticks
    });
    let cores = std::thread::available_parallelism()?.get();
    let for_traffic =
        (events.sum::<f64>() / share.of as f64 / EVENTS_PER_GENERATOR).ceil() as usize;
    let returning_after = |it: &Event| match it.action {
        Action::Drop { .. } | Action::RestartAll { .. } => seats.len(),
        Action::Kill { nodes, .. } | Action::Pause { nodes, .. } | Action::Cut { nodes, .. } => {
            seats.len() * nodes / workload.cluster.nodes
        }
        _ => 0,
    };
    let returning = workload.events.iter().map(returning_after).max().unwrap_or(0) / share.of;
    let deaths = (workload.events.iter())
        .filter(|it| matches!(it.action, Action::Kill { .. } | Action::Cut { .. }));
    let dead = deaths.filter_map(|it| Some(it.action.picks()?.0)).max().unwrap_or(0);
    let orphans = seats.len() / share.of * dead / workload.cluster.nodes.max(1);
    let for_traffic = (for_traffic.max(orphans.div_ceil(ORPHANS_PER_GENERATOR)))
        .max((returning as f64 / RETURNING_PER_GENERATOR).ceil() as usize);
    // Clients that resume or hand over have several sockets for a moment.
    let files = getrlimit(Resource::RLIMIT_NOFILE)?.0.min(20_000) as usize * 3 / 4;
    // A machine that runs all clients is taken to run the nodes too.
    let cores = if share.of == 1 { cores.div_ceil(2) } else { cores };
    Ok(for_traffic.clamp(1, cores).max(seats.len().div_ceil(share.of * files)))
}
