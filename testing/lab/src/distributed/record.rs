//! What one part saw of a run, as it is kept in a file.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Layout, Part, board::Step, link::Link};
use crate::{
    clock::{self, Time, seconds},
    cluster::Usage,
    load::Records,
    run::{Traffic, history::History, watch::Watch},
    workload::Workload,
};

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) part: Part,
    pub(super) fingerprint: u64,
    pub(super) failure: Option<String>,
    pub(super) clock_error: Duration,
    pub(super) samples: Vec<Sample>,
    /// When each fault that this part inflicted on itself began and ended.
    pub(super) faults: Vec<(Time, Time)>,
    /// When a node was stopped after a drain.
    pub(super) switch_offs: Vec<Time>,
    /// What a node was told that it may use, and whether its folder was in memory.
    pub(super) cores: usize,
    pub(super) stores_in_memory: bool,
    /// What a load's clients and its backend saw.
    pub(super) clients: Records,
    pub(super) direction: Option<Direction>,
}

/// What a part's processes had used by one second of the run.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) at: Time,
    pub(super) usage: Vec<Usage>,
    /// A node's folder, the S3 server's objects, or the folder of a member of the store.
    pub(super) stored_bytes: u64,
}

/// What only the director knows.
#[derive(Serialize, Deserialize)]
pub(super) struct Direction {
    pub(super) workload: String,
    pub(super) seed: u64,
    pub(super) layout: Layout,
    pub(super) is_control: bool,
    /// What was added to the nodes' configuration.
    pub(super) settings: String,
    pub(super) idle_ping: Duration,
    pub(super) history: History,
    pub(super) watch: Watch,
    pub(super) traffic: Traffic,
}

impl Record {
    pub(super) fn new(part: Part, fingerprint: u64) -> Self {
        Self {
            part,
            fingerprint,
            failure: None,
            clock_error: Duration::ZERO,
            samples: Vec::new(),
            faults: Vec::new(),
            switch_offs: Vec::new(),
            cores: 0,
            stores_in_memory: false,
            clients: Records::default(),
            direction: None,
        }
    }

    pub(super) fn path(folder: &Path, part: Part) -> PathBuf {
        folder.join(format!("{part}.record"))
    }

    /// Also returns what it wrote.
    pub(super) fn write(&self, folder: &Path) -> Result<Vec<u8>> {
        let (path, bytes) = (Self::path(folder, self.part), postcard::to_stdvec(self)?);
        fs::write(&path, &bytes).with_context(|| format!("writing {}", path.display()))?;
        Ok(bytes)
    }

    pub(super) fn read(folder: &Path, part: Part) -> Result<Self> {
        let path = Self::path(folder, part);
        let read = || anyhow::Ok(postcard::from_bytes(&fs::read(&path)?)?);
        read().with_context(|| format!("reading {}", path.display()))
    }
}

/// The times at which all parts take their samples: one each second, and one of them at `zero`.
pub(super) fn sample_times(workload: &Workload, zero: Time) -> impl Iterator<Item = Time> + use<> {
    let first = Time(zero.0 - seconds(workload.warmup_s.floor()).as_micros() as u64);
    (0..).map(move |second| first + Duration::from_secs(second))
}

/// Takes samples until the traffic is over, and a last one then. `measure` is told which is the last.
pub(super) fn sample(
    link: &Link,
    workload: &Workload,
    zero: Time,
    mut measure: impl FnMut(bool) -> (Vec<Usage>, u64),
) -> Vec<Sample> {
    let mut samples = Vec::new();
    // A part that was started again in the middle of a run has missed the earlier ones.
    let begun = clock::now();
    for at in sample_times(workload, zero).skip_while(|at| *at < begun) {
        link.sleep_until(at);
        let is_last = link.step() > Step::Playing;
        let (usage, stored_bytes) = measure(is_last);
        samples.push(Sample { at, usage, stored_bytes });
        if is_last {
            break;
        }
    }
    samples
}
