//! Turns what was seen in a run into its report: JSON, a few lines of text, and a page.

mod affected;
mod chart;
mod delays;
mod fields;
mod html;
mod summary;
mod time;

use std::time::Duration;

use decant_core::api::operator::Counters;
use rayon::slice::ParallelSliceMut;

use self::delays::Delays;
pub(crate) use self::delays::quantile_ms;
pub use self::fields::*;
pub use crate::{check::Check, run::history::MarkKind};
use crate::{
    clock::{NEVER, Time},
    cluster::{self, DRAIN_LIMIT, PeerTraffic, Plan, Usage},
    load::micros,
    run::{
        Outcome,
        history::{Sickness, Subject, Window},
        watch::{Read, Reading, Watch},
    },
};

const MB: f64 = 1e6;
const FAULT_AFTERMATH: Duration = Duration::from_secs(10);

/// What a run was carried out on.
pub(crate) struct Setting<'a> {
    pub(crate) plan: &'a Plan,
    /// What each node was told that it may use, unless the settings say otherwise.
    pub(crate) cores: usize,
    pub(crate) stores_in_memory: bool,
    pub(crate) moves_sockets: bool,
    pub(crate) is_control: bool,
    /// Across machines: how far any part's clock may have been from the director's.
    pub(crate) clock_error: Option<Duration>,
}

impl Report {
    pub(crate) fn new(mut outcome: Outcome, setting: &Setting) -> Self {
        outcome.records.delays.par_sort_unstable_by_key(|delay| delay.due);
        let Outcome { records, history, watch, timed: (zero, end), .. } = &outcome;
        let (delays, findings) = (Delays::new(&outcome), &records.findings);
        let marks = history.marks.iter().map(|mark| MarkReport {
            kind: mark.kind,
            label: mark.label.clone(),
            from_s: seconds_from(*zero, mark.from),
            until_s: seconds_from(*zero, mark.until),
            worst_delay_ms: (mark.kind == MarkKind::Fault)
                .then(|| delays.worst_between(mark.from, mark.until + FAULT_AFTERMATH)),
        });
        let false_deaths = watch.incarnations.false_deaths(&history.harms());
        let death_notes = false_deaths.iter().map(|death| {
            let (node, at_s) =
                (cluster::name(death.node as usize), seconds_from(*zero, death.noticed));
            format!("{node}: by {at_s} s it had restarted or been given up, though nothing hit it")
        });
        let failures: Vec<_> = history.failures.iter().cloned().chain(death_notes).collect();
        Self {
            passed: failures.is_empty()
                && findings.errors.values().all(|errors| *errors == 0)
                && history.windows.iter().all(|window| window.took < DRAIN_LIMIT),
            failures,
            cut_short: history.is_cut_short,
            status: history.status.clone(),
            seed: outcome.population.workload.seed,
            control: setting.is_control,
            timed_s: seconds_from(*zero, *end),
            cluster: cluster_report(&outcome, setting),
            checks: Checks {
                acknowledged: findings.acknowledged,
                actors_checked: outcome.actors_checked,
                errors: findings.errors.clone(),
            },
            streams: streams(&outcome),
            drains: drains(&outcome, delays.events(), setting.is_control),
            quiet: delays.quiet(),
            directory: directory(&outcome, delays.quiet_until()),
            faults: faults(&outcome, &delays, false_deaths.len()),
            cost: cost(&outcome),
            levels: Vec::new(),
            notes: notes(&outcome),
            error_examples: findings.examples.clone(),
            node_problems: watch.problems.clone(),
            slowest: delays.slowest(),
            stalls: stalls(&outcome),
            marks: marks.collect(),
            delay_over_time: delays.over_time(),
            use_over_time: use_over_time(&outcome),
        }
    }
}

fn notes(Outcome { idle_ping, .. }: &Outcome) -> Vec<String> {
    let usual = decant_client::session::Timing::default().idle;
    let pings = (*idle_ping != usual)
        .then(|| format!("idle clients pinged after {idle_ping:?}, not the library's {usual:?}"));
    pings.into_iter().collect()
}

fn faults(
    Outcome { history, records, .. }: &Outcome,
    delays: &Delays,
    false_deaths: usize,
) -> Faults {
    let slowest = |time: fn(&Sickness) -> Option<Duration>| {
        let all: Option<Vec<_>> = history.sicknesses.iter().map(time).collect();
        all?.into_iter().max().map(|time| time.as_secs_f64())
    };
    let relief = history.squeezes.iter().map(|squeeze| squeeze.until).max();
    // A message that was never answered has no delay, and would make its second look good.
    let relief = relief.filter(|_| records.findings.errors[&Check::Unanswered] == 0);
    let faults = history.marks.iter().filter(|mark| mark.kind == MarkKind::Fault);
    let span = history.first_fault.zip(faults.map(|mark| mark.until).max());
    Faults {
        count: history.faults,
        p50_ms: span.map_or(0.0, |(from, until)| delays.median_between(from, until)),
        worst_delay_max_ms: history.first_fault.map_or(0.0, |at| delays.worst_between(at, NEVER)),
        false_deaths,
        rewinds: records.rewinds.len(),
        answers_taken_back: records.rewinds.iter().map(|rewind| rewind.answers).sum(),
        recovered_s: relief.and_then(|relief| delays.recovered_s(relief)),
        named_s: slowest(|sickness| sickness.named),
        emptied_s: slowest(|sickness| sickness.emptied),
        squeezes: history.squeezes.iter().map(|squeeze| delays.squeeze(squeeze)).collect(),
        degrades: history.sicknesses.len(),
    }
}

fn cluster_report(
    Outcome { census, population, history, .. }: &Outcome,
    setting: &Setting,
) -> ClusterReport {
    let clients = population.workload.clients.iter().map(|block| u64::from(block.count)).sum();
    ClusterReport {
        nodes: census.nodes,
        start_s: history.start.map(|took| took.as_secs_f64()),
        actors: census.actors,
        // A client's spare connection is no further stream.
        streams: census.streams.min(clients),
        directory: setting.plan.directory,
        storage: if setting.stores_in_memory { "memory" } else { "disk" },
        snapshots: setting.plan.store,
        state_mb: population.state_bytes() as f64 / MB,
        cores: setting
            .plan
            .settings
            .get("cores")
            .and_then(toml::Value::as_integer)
            .map_or(setting.cores, |set| set as usize),
        clock_error_ms: setting.clock_error.map(|error| error.as_secs_f64() * 1e3),
        tls: setting.plan.tls,
        stream_move: if setting.moves_sockets { "socket" } else { "handover" },
        network: setting.plan.network,
        pinned: setting.plan.pin,
        apart: setting.plan.apart,
        settings: setting.plan.settings.clone(),
    }
}

fn streams(outcome: &Outcome) -> Streams {
    let Outcome { records, history, idle_ping, census, population, timed: (zero, end), .. } =
        outcome;
    let at_rest = history.windows.iter().map(|window| window.done).fold(*zero, Time::max);
    let [local, all] =
        [&records.local_answers, &records.answers].map(|it| it.per_second(at_rest, *end));
    let first_clients =
        population.client_slots().filter(|slot| population.client_block(*slot).start_s == 0.0);
    let meets_fault = |(due, micros): &&(Time, u32)| {
        let answered = Time(due.0 + u64::from(*micros));
        history.store_outages.iter().any(|(from, until)| *from <= answered && due <= until)
    };
    let wakes = records.wakes_us.iter().filter(|wake| !meets_fault(wake));
    Streams {
        moved: records.streams.moved,
        resumes: records.streams.resumes,
        handovers: records.streams.handovers,
        breaks: records.breaks.len(),
        dials: records.streams.dials,
        failed_dials: records.streams.failed_dials,
        least_share: census.least_share,
        seated_share: (all > 0.0).then(|| local / all),
        idle_ping_ms: idle_ping.as_millis(),
        first_logins_per_s: (history.logging_in)
            .map(|took| first_clients.count() as f64 / took.as_secs_f64()),
        logins: records.logins_us.len(),
        login_p99_ms: quantile_ms(records.logins_us.iter().copied(), 0.99),
        login_max_ms: quantile_ms(records.logins_us.iter().copied(), 1.0),
        wakes: records.wakes_us.len(),
        wake_p99_ms: quantile_ms(wakes.map(|(_, micros)| *micros), 0.99),
    }
}

fn drains(outcome: &Outcome, events: Vec<EventReport>, is_control: bool) -> Drains {
    let (windows, counters) = (&outcome.history.windows, || outcome.watch.counters.values());
    let real = || events.iter().filter(|event| !event.control);
    let worst = |figure: fn(&EventReport) -> f64| real().map(figure).fold(0.0, f64::max);
    let total = |counter: fn(&Counters) -> u64| counters().map(counter).sum();
    let describe = |window: &Window| WindowReport {
        event: window.event,
        nth: window.nth,
        node: match window.subject {
            Subject::Node(node, ..) => Some(cluster::name(node as usize)),
            Subject::Actors(_) => None,
        },
        from_s: seconds_from(outcome.timed.0, window.from),
        done_s: seconds_from(outcome.timed.0, window.done),
        took_s: window.took.as_secs_f64(),
        actors_moved: window.actors_moved,
    };
    Drains {
        count: if is_control { 0 } else { real().map(|event| event.nodes).sum() },
        actors_moved: windows.iter().map(|window| window.actors_moved).sum(),
        slowest_s: worst(|event| event.slowest_s),
        worst_delay_p99_ms: worst(|event| event.worst_delay_p99_ms),
        worst_delay_max_ms: worst(|event| event.worst_delay_max_ms),
        message_p99_ms: worst(|event| event.message_p99_ms),
        bystander_p99_ms: worst(|event| event.bystander_p99_ms),
        max_redirects_per_move: counters().map(|c| c.max_redirects_per_move).max().unwrap_or(0),
        redirects: total(|counters| counters.redirects),
        lookups: total(|counters| counters.lookups),
        moves_aborted: total(|counters| counters.moves_aborted),
        time: time::drain_time(outcome),
        events,
        windows: windows.iter().map(describe).collect(),
    }
}

fn directory(outcome: &Outcome, quiet_until: Time) -> DirectoryReport {
    let Outcome { watch, history, timed, .. } = outcome;
    let drains = || history.windows.iter().filter(|window| !outcome.is_pretended(window.event));
    let mut reads = watch.reads.lock();
    reads.sort_by_key(|read| read.due);
    let is_in_drain = |read: &Read| drains().any(|w| (w.from..=w.done).contains(&read.due));
    let p99 = |wanted: &dyn Fn(&Read) -> bool| {
        quantile_ms(reads.iter().filter(|read| wanted(read)).map(|read| micros(read.took)), 0.99)
    };
    // Each transaction that writes raises etcd's revision by one.
    let (mut highest, mut writes, mut was_in_drain) = (0, 0, false);
    for (read, revision) in reads.iter().filter_map(|read| Some((read, read.revision?))) {
        let in_drain = is_in_drain(read);
        if highest > 0 && (in_drain || was_in_drain) {
            writes += (revision - highest).max(0) as u64;
        }
        (highest, was_in_drain) = (highest.max(revision), in_drain);
    }
    DirectoryReport {
        writes,
        watch_events: watch.watch_events,
        relays_shunned: watch.counters.values().map(|counters| counters.relays_shunned).sum(),
        read_p99_ms_quiet: p99(&|read| timed.0 <= read.due && read.due + read.took < quiet_until),
        read_p99_ms_drain: p99(&is_in_drain),
        claims_in_doubt: watch.counters.values().map(|counters| counters.claims_in_doubt).sum(),
        moves_refused: history.moves_refused,
        reads_failed: reads.iter().filter(|read| read.revision.is_none()).count(),
    }
}

fn cost(Outcome { records, watch, history, census, timed: (zero, end), .. }: &Outcome) -> Cost {
    let first = watch.readings.iter().find(|reading| reading.at >= *zero);
    let last = watch.readings.last();
    let mut cores = first.zip(last).map(|(a, b)| cores_between(a, b)).unwrap_or_default();
    let directory_reads_cores = cost_of_reads(watch, *zero).clamp(0.0, cores.directory);
    cores.directory -= directory_reads_cores;
    let sent = |count: fn(PeerTraffic) -> u64| {
        Some(count(last?.peer_traffic?).checked_sub(count(first?.peer_traffic?))? as f64)
    };
    let written = |reading: &Reading| {
        reading.nodes.iter().chain(&reading.store).map(|usage| usage.written_bytes).sum::<u64>()
    };
    let rate_until = |limit: Time| {
        first.zip(last).map_or(0.0, |(a, b)| records.answers.per_second(a.at, b.at.min(limit)))
    };
    // Across machines, the last reading can come a second after the clients have stopped.
    let (messages_per_s, measured_rate) = (rate_until(*end), rate_until(NEVER));
    let largest = |bytes: fn(&Usage) -> u64| {
        last.into_iter().flat_map(|reading| &reading.nodes).map(bytes).max().unwrap_or(0) as f64
            / MB
    };
    let messages = first.zip(last).map(|(a, b)| measured_rate * b.at.since(a.at).as_secs_f64());
    let messages = messages.filter(|count| *count > 0.0);
    let cpu_us = (cores.nodes + cores.directory + cores.store) * 1e6;
    Cost {
        messages_per_s,
        cpu_us_per_message: if measured_rate > 0.0 { cpu_us / measured_rate } else { 0.0 },
        rss_mb_per_node: largest(|usage| usage.peak_rss_bytes),
        disk_mb_written: first.zip(last).map_or(0, |(a, b)| written(b).saturating_sub(written(a)))
            as f64
            / MB,
        peer_mb_sent: sent(|it| it.bytes).map(|bytes| bytes / MB),
        zone_bytes_per_message: sent(|it| it.zone_bytes)
            .zip(messages)
            .map(|(all, each)| all / each),
        link_writes_per_message: sent(|it| it.writes).zip(messages).map(|(all, each)| all / each),
        directory_reads_cores,
        stored_mb: last.map_or(0, |reading| reading.disk_bytes + reading.object_bytes) as f64 / MB,
        rss_mb_at_end: largest(|usage| usage.rss_bytes),
        rss_bytes_per_stream: last.zip(history.rss_bytes_without_clients).map(|(last, before)| {
            let now: u64 = last.nodes.iter().map(|usage| usage.rss_bytes).sum();
            now.saturating_sub(before) as f64 / census.streams.max(1) as f64
        }),
        generator_lag_p99_ms: quantile_ms(records.lags_us.iter().copied(), 0.99),
        generator_lag_max_ms: quantile_ms(records.lags_us.iter().copied(), 1.0),
        generators: first.map_or(0, |reading| reading.generators.len()),
        cores,
    }
}

/// The cores that etcd spends on the lab's own reads, which begin in the middle of the warm-up.
fn cost_of_reads(watch: &Watch, zero: Time) -> f64 {
    let nearest =
        |at: Time| watch.readings.iter().min_by_key(|reading| reading.at.0.abs_diff(at.0));
    let begun = watch.reads.lock().iter().map(|read| read.due).min();
    match (watch.readings.first(), begun.and_then(nearest), nearest(zero)) {
        (Some(first), Some(middle), Some(last)) if first.at < middle.at && middle.at < last.at => {
            cores_between(middle, last).directory - cores_between(first, middle).directory
        }
        _ => 0.0,
    }
}

fn stalls(Outcome { watch, timed: (zero, end), .. }: &Outcome) -> Vec<StallReport> {
    const MOST: usize = 300;
    let timed = watch.stalls.iter().filter(|stall| (*zero..=*end).contains(&stall.ended));
    let mut longest: Vec<_> = timed.collect();
    longest.sort_by_key(|stall| std::cmp::Reverse(stall.ms));
    longest.truncate(MOST);
    longest.sort_by_key(|stall| stall.ended);
    let report = |it: &crate::run::watch::SeenStall| StallReport {
        node: it.node.clone(),
        ended_s: seconds_from(*zero, it.ended),
        ms: it.ms,
        cause: it.cause.clone(),
    };
    longest.into_iter().map(report).collect()
}

fn use_over_time(Outcome { watch, timed, .. }: &Outcome) -> Vec<Use> {
    let rss =
        |all: &[Usage]| all.iter().map(|usage| usage.rss_bytes as f64 / MB).collect::<Vec<_>>();
    let pairs = watch.readings.iter().zip(watch.readings.iter().skip(1));
    // The kernel counts CPU in hundredths of a second, too coarse for a last reading that came
    // early.
    let pairs = pairs
        .filter(|(before, now)| now.at > timed.0 && now.at.since(before.at).as_secs_f64() > 0.5);
    let describe = |(before, now): (&Reading, &Reading)| Use {
        at_s: seconds_from(timed.0, now.at),
        cores: cores_between(before, now),
        nodes_rss_mb: rss(&now.nodes).into_iter().sum(),
        largest_rss_mb: rss(&now.nodes).into_iter().fold(0.0, f64::max),
        first_node_rss_mb: rss(&now.nodes)[0],
        directory_rss_mb: rss(&now.directory).into_iter().sum(),
        disk_mb: now.disk_bytes as f64 / MB,
        objects_mb: now.object_bytes as f64 / MB,
    };
    pairs.map(describe).collect()
}

fn cores_between(before: &Reading, after: &Reading) -> Cores {
    let span = after.at.since(before.at).max(Duration::from_millis(1));
    let total = |all: &[Usage]| all.iter().map(|usage| usage.cpu).sum::<Duration>();
    let cores = |before, after| total(after).saturating_sub(total(before)).div_duration_f64(span);
    Cores {
        nodes: cores(&before.nodes, &after.nodes),
        directory: cores(&before.directory, &after.directory),
        store: cores(&before.store, &after.store),
        generators: cores(&before.generators, &after.generators),
    }
}

fn seconds_from(zero: Time, time: Time) -> f64 {
    (time.since(zero).as_secs_f64() * 1e3).round() / 1e3
}
