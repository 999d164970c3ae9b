//! Runs a workload across separate machines. `testing/lab/README.md` is the guide.
//!
//! Each machine starts its own [`Part`] from the same files, seed and start time, and does only what
//! the workload says of that part. The director keeps the parts in step and on one clock, orders
//! drains and moves through the nodes' admin API, and in the end merges the parts' records.

mod board;
mod director;
mod faults;
mod garage;
mod layout;
mod link;
mod load;
mod merge;
mod record;
mod remote;
mod service;

use std::{fs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use decant_credentials::Credentials;
use xxhash_rust::xxh3::xxh3_64;

use self::{faults::Fault, link::Link, record::Record};
pub use self::{
    layout::{Layout, Part},
    merge::{OutsideFault, merge},
};
use crate::{
    clock::Time,
    cluster::{DirectoryKind, NetworkKind, Plan, StoreKind},
    report::Report,
    run::Options,
    workload::{Action, Population, Then, Workload},
};

/// What every part of a run is started with.
pub struct Setup {
    population: Arc<Population>,
    layout: Layout,
    credentials: Credentials,
    options: Options,
    /// The warm-up starts then, or as soon afterwards as all clients have logged in.
    earliest_start: Time,
    faults: Vec<Fault>,
    /// Stands for all that the parts must agree on.
    fingerprint: u64,
}

impl Setup {
    /// Fails if the workload has something that can't be done across machines.
    ///
    /// `start_at` is in seconds since 1970, by the director's clock.
    pub fn new(
        workload: Workload,
        layout: Layout,
        start_at: u64,
        mut options: Options,
    ) -> Result<Self> {
        check(&workload, &layout)?;
        let credentials = Credentials::read(&layout.credentials)
            .context("`decant-lab credentials` makes the credentials")?;
        options.plan = Plan {
            nodes: workload.cluster.nodes,
            tls: workload.cluster.tls,
            directory: DirectoryKind::Etcd,
            store: StoreKind::S3,
            network: NetworkKind::NoDoors,
            ..options.plan
        };
        let Options { is_control, idle_ping, plan: Plan { settings, .. }, .. } = &options;
        let Layout { director, store, directory, nodes, loads, zones, .. } = &layout;
        let agreed = (
            (&workload.text, workload.seed, start_at, &credentials.admin_token),
            (director, store, directory, nodes, loads, zones),
            (is_control, idle_ping, settings.to_string()),
        );
        let fingerprint = xxh3_64(&postcard::to_stdvec(&agreed)?);
        let population = Arc::new(Population::new(workload));
        let faults = faults::plan(&population, &layout)?;
        let earliest_start = Time(0) + Duration::from_secs(start_at);
        Ok(Self { population, layout, credentials, options, earliest_start, faults, fingerprint })
    }

    /// Plays one part to the end of the run, and writes its record into the folder `records`. The
    /// director gathers all records there, and returns the report.
    pub fn play(&self, part: Part, records: &Path) -> Result<Option<Report>> {
        ensure!(self.layout.parts().any(|it| it == part), "the machines' file has no {part}");
        fs::create_dir_all(records).with_context(|| format!("making {}", records.display()))?;
        if part == Part::Director {
            director::direct(self, records)?;
            return merge(records, &[]).map(Some);
        }
        let link = Link::open(self, part)?;
        let mut record = Record::new(part, self.fingerprint);
        let outcome = match part {
            Part::Load(_) => load::play(self, &link, &mut record),
            _ => service::play(self, &link, &mut record),
        };
        outcome.unwrap_or_else(|error| link.fail(&error));
        record.failure = link.failure();
        record.clock_error = link.clock_error();
        link.hand_in(record.write(records)?)?;
        record.failure.map_or(Ok(None), |failure| bail!(failure))
    }
}

fn check(workload: &Workload, layout: &Layout) -> Result<()> {
    if let Some(block) = workload.actors.iter().find(|block| block.lifetime_s > 0.0) {
        bail!("{:?} has a lifetime_s, which only a run on one machine can do", block.name);
    }
    ensure!(
        layout.store.len() == 1 || workload.cluster.snapshot_delay_ms == 0,
        "only a store on one machine can have a snapshot_delay_ms"
    );
    ensure!(
        workload.cluster.network.is_none_or(|network| network == NetworkKind::NoDoors)
            && workload.cluster.client_rtt_ms == 0,
        "only a run on one machine can choose its network, or have a client_rtt_ms"
    );
    let (mut nodes, mut has_upgraded) = (workload.cluster.nodes, false);
    for event in &workload.events {
        match event.action {
            Action::Add { .. } if has_upgraded => {
                bail!("across machines, no `add` can follow an upgrade")
            }
            Action::Add { nodes: more } => nodes += more,
            Action::Drain { then: Then::Upgrade, .. } => has_upgraded = true,
            _ => {}
        }
    }
    let listed = layout.nodes.len();
    ensure!(
        listed == nodes,
        "the workload has {nodes} nodes with those that it adds, and the machines' file lists {listed}"
    );
    Ok(())
}
