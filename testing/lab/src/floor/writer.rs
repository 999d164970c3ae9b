//! One log's writer: a batch goes to its own store and to two bare servers, and two syncs commit
//! it.

use std::time::Duration;

use anyhow::{Result, ensure};
use decant_core::api::config::Config;

use super::{
    Step, WARM_UP,
    callers::{PATIENCE, Streams, Timings},
    cpu,
    server::{KEEP, LogReplica},
};
use crate::{
    clock,
    cluster::{Cluster, Usage},
    load::micros,
};

/// Less would cost the same, since a sync writes whole blocks.
const BATCH_BYTES: usize = 3000;

/// Writes a batch in every commit interval, from this process.
pub(super) fn time_syncs(cluster: &Cluster, span: Duration) -> Result<Step> {
    let mut replicas = Streams::open(&cluster.doors(), cluster.ca().as_deref(), 2)?;
    let mut copy = LogReplica::open(&cluster.data_dir("writer"), replicas.poll.registry())?;
    let used = || cpu(cluster.usage().into_iter().chain([Usage::of(std::process::id())]));
    let (interval, start) = (Config::default().commit_interval, clock::now());
    let due = |batch: u64| start + interval * batch as u32;
    let (timed_from, end) = (start + WARM_UP, start + WARM_UP + span);
    let (mut sent, mut kept, mut committed) = (0, [0; 2], 0);
    let (mut timings, mut before) = (Timings::new(), None);
    while committed < sent || due(sent) < end {
        for (replica, _) in
            replicas.wait(if due(sent) < end { due(sent) } else { end + PATIENCE })?
        {
            kept[replica] += 1;
        }
        let mut synced = [copy.synced()?.0, kept[0], kept[1]];
        synced.sort_unstable();
        let timed = (committed..synced[1]).map(due).filter(|due| *due >= timed_from);
        timings.extend(timed.map(|due| micros(clock::now().since(due))));
        committed = synced[1];
        ensure!(clock::now() < end + PATIENCE, "only {committed} of {sent} batches were synced");
        if due(sent) <= clock::now() && due(sent) < end {
            let mut batch = vec![KEEP; BATCH_BYTES];
            fastrand::fill(&mut batch[1..]);
            copy.append(batch.clone().into());
            (0..kept.len()).try_for_each(|replica| replicas.send(replica, &batch))?;
            sent += 1;
        }
        if before.is_none() && clock::now() >= timed_from {
            before = Some(used());
        }
    }
    Ok(Step::new(&timings, span, used() - before.unwrap_or_default()))
}
