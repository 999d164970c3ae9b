//! Merges the parts' records into one outcome, checks it, and makes the report.

use std::{collections::HashSet, path::Path, str::FromStr, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};

use super::{
    Layout, Part,
    record::{Direction, Record, sample_times},
};
use crate::{
    check::{Excuse, Harm},
    clock::{Time, seconds},
    cluster::{NetworkKind, Plan, StoreKind},
    load::Records,
    report::{Report, Setting},
    run::{
        Outcome,
        history::{History, Mark, MarkKind},
        watch::Reading,
    },
    workload::{Population, Workload},
};

/// A fault that something other than the lab inflicted, such as a machine's loss of power.
#[derive(Debug, Clone, Copy)]
pub struct OutsideFault {
    victim: Victim,
    from: Time,
    until: Time,
}

#[derive(Debug, Clone, Copy)]
enum Victim {
    Part(Part),
    /// All the servers that were dealt into this one.
    Zone(usize),
}

impl OutsideFault {
    fn hits(&self, part: Part, layout: &Layout) -> bool {
        match self.victim {
            Victim::Part(victim) => victim == part,
            Victim::Zone(zone) => layout.zone_of(part) == Some(zone),
        }
    }
}

impl FromStr for OutsideFault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const FORM: &str = "write it as PART@FROM..UNTIL, with both times in seconds since 1970";
        let (victim, times) = text.split_once('@').context(FORM)?;
        let (from, until) = times.split_once("..").context(FORM)?;
        let time = |text: &str| text.parse().map(|it| Time(0) + seconds(it)).context(FORM);
        let zone = victim.strip_prefix('z').and_then(|zone| zone.parse().ok()).map(Victim::Zone);
        let victim = zone.map_or_else(|| victim.parse().map(Victim::Part), Ok)?;
        let fault = Self { victim, from: time(from)?, until: time(until)? };
        ensure!(fault.from <= fault.until, "the fault ends before it begins");
        ensure!(
            !matches!(fault.victim, Victim::Part(Part::Load(_) | Part::Director)),
            "a run can't be checked without its loads and its director"
        );
        Ok(fault)
    }
}

/// Makes the report from the records in a folder. A missing record fails the run, unless its part
/// was the victim of one of the `outside` faults.
pub fn merge(folder: &Path, outside: &[OutsideFault]) -> Result<Report> {
    let Record { fingerprint, direction, .. } = Record::read(folder, Part::Director)?;
    let Direction {
        workload,
        seed,
        layout,
        is_control,
        settings,
        idle_ping,
        mut history,
        mut watch,
        traffic,
    } = direction.context("the director's record is not a director's")?;
    let population = Arc::new(Population::new(Workload::parse(&workload)?.with_seed(seed)));
    let mut parts = Vec::new();
    for part in layout.others() {
        match Record::read(folder, part).ok().filter(|record| record.fingerprint == fingerprint) {
            Some(record) => parts.push(record),
            None if outside.iter().any(|fault| fault.hits(part, &layout)) => {}
            None => {
                history.is_cut_short |= matches!(part, Part::Load(_));
                history.failures.push(format!("there is no record of {part} from this run"));
            }
        }
    }
    let clock_error = parts.iter().map(|record| record.clock_error).max().unwrap_or_default();
    parts.iter().for_each(|record| add_history(record, clock_error, &mut history));
    outside.iter().try_for_each(|fault| add_outside_fault(fault, &layout, &mut history))?;
    watch.readings = readings(&parts, &population.workload, traffic.timed);
    let nodes = || parts.iter().filter(|record| matches!(record.part, Part::Node(_)));
    let setting = Setting {
        plan: &Plan {
            tls: population.workload.cluster.tls,
            store: StoreKind::S3,
            network: NetworkKind::NoDoors,
            settings: settings.parse()?,
            ..Plan::new("")
        },
        cores: nodes().map(|record| record.cores).min().unwrap_or(0),
        stores_in_memory: nodes().any(|record| record.stores_in_memory),
        moves_sockets: false,
        is_control,
        clock_error: Some(clock_error),
    };
    let mut records = Records::default();
    parts.into_iter().for_each(|record| records.merge(record.clients));
    // In a very large block, several loads may have asked the same actor.
    let mut asked = HashSet::new();
    records.summaries.retain(|(actor, _)| asked.insert(*actor));
    let outcome = Outcome::judge(population, records, history, watch, traffic, idle_ping);
    Ok(Report::new(outcome, &setting))
}

fn add_history(record: &Record, clock_error: Duration, history: &mut History) {
    let is_news =
        |failure: &&String| !history.failures.iter().any(|known| known.contains(*failure));
    history.failures.extend(record.failure.as_ref().filter(is_news).cloned());
    // A client whose clock is behind may have noted a break before the fault that caused it.
    let early = |time: Time| Time(time.0 - 2 * clock_error.as_micros() as u64);
    for (from, until) in &record.faults {
        excuse(record.part, early(*from), *until, history);
    }
    if let Part::Node(node) = record.part {
        let harm = |at: &Time| Harm { node: node as u32, from: early(*at), until: *at };
        history.switch_offs.extend(record.switch_offs.iter().map(harm));
    }
}

fn add_outside_fault(fault: &OutsideFault, layout: &Layout, history: &mut History) -> Result<()> {
    let OutsideFault { from, until, .. } = *fault;
    let victim = match fault.victim {
        Victim::Part(part) => part.to_string(),
        Victim::Zone(zone) => format!("z{zone}"),
    };
    let parts = Vec::from_iter(layout.others().filter(|part| fault.hits(*part, layout)));
    ensure!(!parts.is_empty(), "the run had no {victim}");
    parts.into_iter().for_each(|part| excuse(part, from, until, history));
    history.count_fault(from);
    history.marks.push(Mark {
        kind: MarkKind::Fault,
        label: format!("outside fault on {victim}"),
        from,
        until,
    });
    Ok(())
}

fn excuse(victim: Part, from: Time, until: Time, history: &mut History) {
    match victim {
        Part::Node(node) => history.excuses.push(Excuse {
            from,
            until,
            nodes: vec![node as u32],
            doors: Vec::new(),
            cut: None,
        }),
        Part::Store(_) => history.store_outages.push((from, until)),
        _ => {}
    }
}

/// One reading of the whole cluster for each second, up to the first after the traffic ended.
fn readings(parts: &[Record], workload: &Workload, (zero, end): (Time, Time)) -> Vec<Reading> {
    let read = |at: Time| {
        let mut reading = Reading { at, ..Reading::default() };
        for record in parts {
            let taken = record.samples.partition_point(|sample| sample.at <= at);
            let Some(sample) = record.samples[..taken].last() else { continue };
            match record.part {
                Part::Node(_) => {
                    reading.nodes.extend(&sample.usage);
                    reading.disk_bytes += sample.stored_bytes;
                }
                Part::Directory(_) => reading.directory.extend(&sample.usage),
                Part::Load(_) => reading.generators.extend(&sample.usage),
                _ => {
                    reading.store.extend(&sample.usage);
                    reading.object_bytes += sample.stored_bytes;
                }
            }
        }
        reading
    };
    let times = sample_times(workload, zero).take_while(|at| *at <= end + Duration::from_secs(1));
    times.map(read).filter(|reading| !reading.nodes.is_empty()).collect()
}
