//! The workload's faults, as each machine inflicts them on itself.
//!
//! Every part works out the same victims from the seed, so none has to be told.

use anyhow::{Context, Result, bail, ensure};

use super::{Layout, Part};
use crate::workload::{
    Action, DirectoryFault, DiskFate, Event, Pick, Population, Purpose, SnapshotsFault,
};

/// One event's blow to one part.
#[derive(Debug, Clone, Copy)]
pub(super) struct Fault {
    pub(super) victim: Part,
    pub(super) blow: Blow,
    pub(super) at_s: f64,
    /// Without it, the victim never comes back.
    pub(super) for_s: Option<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Blow {
    Kill,
    KillAndEmptyDisk,
    Pause,
}

pub(super) fn plan(population: &Population, layout: &Layout) -> Result<Vec<Fault>> {
    let mut faults = Vec::new();
    for (index, event) in population.workload.events.iter().enumerate() {
        let more = of_event(index, event, population, layout, &faults);
        faults.extend(more.with_context(|| format!("in the event at {} s", event.at_s))?);
    }
    Ok(faults)
}

fn of_event(
    index: usize,
    event: &Event,
    population: &Population,
    layout: &Layout,
    earlier: &[Fault],
) -> Result<Vec<Fault>> {
    let is_well = |part: &Part| {
        let lasts =
            |fault: &Fault| fault.for_s.is_none_or(|for_s| event.at_s <= fault.at_s + for_s);
        !earlier.iter().any(|fault| fault.victim == *part && lasts(fault))
    };
    let draw = |count: usize| {
        let well = (1..=population.workload.cluster.nodes).map(Part::Node).filter(is_well);
        let victims =
            population.draws.of(Purpose::Event, [index as u64]).choose_multiple(well, count);
        ensure!(victims.len() == count, "earlier faults leave fewer than {count} nodes to hit");
        Ok(victims)
    };
    let members = (1..=layout.directory.len()).map(Part::Directory);
    let store = (1..=layout.store.len()).map(Part::Store);
    ensure!(event.action.hold_point().is_none(), "only a run on one machine can aim at a move");
    let (blow, victims) = match &event.action {
        Action::Kill { follows: true, .. } => {
            bail!("only in a run on one machine can a kill wait for other events")
        }
        Action::Kill { nodes, pick: Pick::Random, disk: DiskFate::Kept, .. } => {
            (Blow::Kill, draw(*nodes)?)
        }
        Action::Kill { nodes, pick: Pick::Random, disk: DiskFate::Empty, .. } => {
            (Blow::KillAndEmptyDisk, draw(*nodes)?)
        }
        Action::Pause { nodes, pick: Pick::Random, .. } => (Blow::Pause, draw(*nodes)?),
        Action::Directory { fault: DirectoryFault::Down, .. } => (Blow::Kill, members.collect()),
        Action::Directory { fault: DirectoryFault::Pause, .. } => (Blow::Pause, members.collect()),
        Action::Snapshots { fault: SnapshotsFault::Down, .. } => (Blow::Kill, store.collect()),
        Action::Snapshots { fault: SnapshotsFault::Pause, .. } => (Blow::Pause, store.collect()),
        Action::Kill { .. } | Action::Pause { .. } => {
            bail!("across machines, a fault's pick must be random, and its disk kept or empty")
        }
        Action::Cut { .. } | Action::Directory { .. } | Action::RestartAll { .. } => bail!(
            "only a run on one machine can do that; inflict it from outside, and name it to `decant-lab merge --fault`"
        ),
        Action::Squeeze { .. }
        | Action::Degrade { .. }
        | Action::Drain { within_s: Some(_), .. } => {
            bail!("only a run on one machine can do that")
        }
        Action::Drain { .. }
        | Action::Add { .. }
        | Action::Move { .. }
        | Action::Surge { .. }
        | Action::Drop { .. } => {
            return Ok(Vec::new());
        }
    };
    let (at_s, for_s) = (event.at_s, event.action.lasts_s());
    Ok(victims.into_iter().map(|victim| Fault { victim, blow, at_s, for_s }).collect())
}
