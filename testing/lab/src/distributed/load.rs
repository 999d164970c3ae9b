//! The part that seeds and checks a share of the actors, and runs a share of the clients.

use std::{sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, bail};
use tokio::runtime::Runtime;

use super::{
    Part, Setup,
    board::{Gossip, Step},
    layout::CLIENT_PORT,
    link::{LOOK_EVERY, Link},
    record::{self, Record},
};
use crate::{
    clock::seconds,
    cluster::Host,
    load::{Brief, Generators, Instruction},
    run::{backend::Backend, limits::Limits},
    workload::Share,
};

struct Load<'a> {
    setup: &'a Setup,
    link: &'a Link,
    share: Share,
    limits: Limits,
    host: Host,
    runtime: Runtime,
    backend: Arc<Backend>,
}

pub(super) fn play(setup: &Setup, link: &Link, record: &mut Record) -> Result<()> {
    let Part::Load(number) = link.part else { bail!("{} is no load", link.part) };
    let (share, patience) =
        (Share { index: number - 1, of: setup.layout.loads }, setup.options.patience);
    let load = Load {
        setup,
        link,
        share,
        limits: Limits::new(&setup.population, patience),
        host: Host::new(None)?,
        runtime: Runtime::new()?,
        backend: Backend::new(setup.population.clone(), share, patience),
    };
    let outcome = load.take_all_steps(record);
    record.clients.merge(std::mem::take(&mut load.backend.records.lock()));
    load.runtime.shutdown_background();
    outcome
}

impl Load<'_> {
    fn take_all_steps(&self, record: &mut Record) -> Result<()> {
        let backend = &self.backend;
        self.as_backend(Step::Seeding, backend.seed_all())?;
        self.as_backend(Step::PointingReports, async {
            backend.point_all_reports().await?;
            backend.disconnect().await;
            Ok(())
        })?;
        let generators = self.start_generators(&self.link.wait_for(Step::LoggingIn)?)?;
        let outcome = self.serve_clients(&generators, record);
        if let Err(error) = &outcome {
            self.link.fail(error);
        }
        record.clients = generators.end();
        outcome?;
        let slots = backend.slots_to_check(&record.clients);
        self.as_backend(Step::StoppingTimers, backend.stop_timers(&slots))?;
        self.as_backend(Step::Checking, backend.inspect_all(&slots))
    }

    /// Waits for a step to begin, does this part's share of it, and says so.
    fn take(&self, step: Step, work: impl FnOnce(Gossip) -> Result<()>) -> Result<()> {
        work(self.link.wait_for(step)?)?;
        self.link.post(|post| post.finished = step);
        Ok(())
    }

    /// The director ends a step that takes too long, so this needs no limit of its own.
    fn as_backend(&self, step: Step, work: impl Future<Output = Result<()>>) -> Result<()> {
        self.take(step, |gossip| {
            let work = async {
                let connections = gossip.open_nodes.len().div_ceil(self.share.of);
                let (doors, credentials) = (self.doors(&gossip), &self.setup.credentials);
                self.backend.connect(&doors, credentials, connections).await?;
                work.await
            };
            let ended = async {
                while self.link.step() != Step::Ended {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            };
            self.runtime.block_on(async {
                tokio::select! {
                    outcome = work => outcome,
                    () = ended => bail!("the run ended early"),
                }
            })
        })
    }

    fn start_generators(&self, gossip: &Gossip) -> Result<Generators> {
        let Setup { population, options, credentials, .. } = self.setup;
        let brief = Brief {
            share: self.share,
            clock_lags_us: gossip.clock_lags_us.clone(),
            ..Brief::new(population, options, credentials, self.doors(gossip))
        };
        Generators::start(
            population,
            &brief,
            &options.plan.program,
            |_| None,
            |command| self.host.spawn(command),
        )
    }

    fn serve_clients(&self, generators: &Generators, record: &mut Record) -> Result<()> {
        let (link, workload) = (self.link, &self.setup.population.workload);
        self.take(Step::LoggingIn, |_| generators.wait(self.limits.for_all_clients))?;
        let start = link.wait_for(Step::Playing)?.start.context("the director named no start")?;
        generators.order(&Instruction::Go(start));
        thread::scope(|scope| {
            let zero = start + seconds(workload.warmup_s);
            scope.spawn(move || {
                record.samples = record::sample(link, workload, zero, |_| (generators.usage(), 0))
            });
            self.pass_on_doors(generators);
            generators.order(&Instruction::Stop);
        });
        self.take(Step::Stopping, |_| generators.wait(self.setup.options.patience))?;
        self.take(Step::LoggingOut, |_| {
            generators.order(&Instruction::Finish);
            generators.wait(self.limits.for_all_clients)
        })
    }

    /// Tells the generators which nodes take new clients, until the traffic is over.
    fn pass_on_doors(&self, generators: &Generators) {
        let mut open_nodes = Vec::new();
        while self.link.step() == Step::Playing {
            let gossip = self.link.gossip();
            if gossip.open_nodes != open_nodes {
                generators.order(&Instruction::Doors(self.doors(&gossip)));
                open_nodes = gossip.open_nodes;
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    fn doors(&self, gossip: &Gossip) -> Vec<String> {
        let scheme = if self.setup.options.plan.tls { "wss" } else { "ws" };
        let url = |node: &usize| {
            format!("{scheme}://{}/", self.setup.layout.node_address(*node, CLIENT_PORT))
        };
        gossip.open_nodes.iter().map(url).collect()
    }
}
