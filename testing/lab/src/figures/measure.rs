//! The figures that can be taken from a run's report.

use anyhow::{Context, Result};
use serde_json::Value;

pub(super) struct Measure {
    /// Its name in the catalog and in the results.
    pub(super) key: &'static str,
    pub(super) title: &'static str,
    pub(super) more_is_better: bool,
    /// Gives `None` if the report doesn't have the figure.
    pub(super) read: Reader,
}

type Reader = fn(&Value) -> Option<f64>;

/// Delays are normal while their p99 is under this.
const NORMAL_P99_MS: f64 = 100.0;

/// Every run records this, since it tells whether the machine kept up.
pub(super) const LAG: Measure =
    less("lag", "the generators' lag, ms", |it| it["cost"]["generator_lag_p99_ms"].as_f64());

const MEASURES: &[Measure] = &[
    less("main", "main number, ms", main_number),
    less("rise", "its rise over the quiet time, ms", |it| {
        Some(main_number(it)? - it["quiet"]["worst_delay_p99_ms"].as_f64()?)
    }),
    less("drain", "slowest drain, s", |it| it["drains"]["slowest_s"].as_f64()),
    less("move", "slowest move, s", |it| {
        let events = it["drains"]["events"].as_array()?.iter();
        events.filter_map(|event| event["slowest_s"].as_f64()).reduce(f64::max)
    }),
    less("p50", "quiet median, ms", |it| it["quiet"]["p50_ms"].as_f64()),
    less("p99", "quiet p99, ms", |it| it["quiet"]["p99_ms"].as_f64()),
    more("rate", "messages a second", rate),
    less("cpu", "CPU for a message, µs", |it| it["cost"]["cpu_us_per_message"].as_f64()),
    less("cores", "cores that the nodes used", |it| it["cost"]["cores"]["nodes"].as_f64()),
    less("mb", "memory of the largest node, MB", |it| it["cost"]["rss_mb_per_node"].as_f64()),
    less("player", "memory for a connected player, bytes", |it| {
        it["cost"]["rss_bytes_per_stream"].as_f64()
    }),
    more("logins", "logins a second", |it| it["streams"]["first_logins_per_s"].as_f64()),
    less("bytes", "bytes between nodes for a message", |it| {
        Some(it["cost"]["peer_mb_sent"].as_f64()? * 1e6 / (rate(it)? * it["timed_s"].as_f64()?))
    }),
    less("fault", "worst wait after a fault, s", |it| Some(worst_in_faults_ms(it)? / 1e3)),
    less("first", "worst wait after the first fault, s", |it| wait_after_fault(it, 0)),
    less("second", "worst wait after the second, s", |it| wait_after_fault(it, 1)),
    less("unfair", "worst wait, as a multiple of the median", |it| {
        Some(worst_in_faults_ms(it)? / it["faults"]["p50_ms"].as_f64()?)
    }),
    more("answers", "answers a second while CPU time is short", |it| {
        it["faults"]["squeezes"][0]["answers_per_s"].as_f64()
    }),
    less("normal", "until the p99 stays under 100 ms, s", until_normal),
    less("start", "start of the cluster, s", |it| it["cluster"]["start_s"].as_f64()),
    less("watch", "etcd's watch events", |it| it["directory"]["watch_events"].as_f64()),
    less("read", "p99 of a read from etcd in the drains, ms", |it| {
        it["directory"]["read_p99_ms_drain"].as_f64()
    }),
    more("share", "clients of the emptiest node, over the mean", |it| {
        it["streams"]["least_share"].as_f64()
    }),
];

const fn less(key: &'static str, title: &'static str, read: Reader) -> Measure {
    Measure { key, title, more_is_better: false, read }
}

const fn more(key: &'static str, title: &'static str, read: Reader) -> Measure {
    Measure { key, title, more_is_better: true, read }
}

impl Measure {
    pub(super) fn named(key: &str) -> Result<&'static Self> {
        MEASURES.iter().find(|it| it.key == key).with_context(|| {
            let keys: Vec<_> = MEASURES.iter().map(|it| it.key).collect();
            format!("`{key}` is none of the figures {}", keys.join(", "))
        })
    }

    pub(super) fn is_worse(&self, value: f64, than: f64) -> bool {
        if self.more_is_better { value < than } else { value > than }
    }
}

fn main_number(report: &Value) -> Option<f64> {
    report["drains"]["worst_delay_p99_ms"].as_f64()
}

fn rate(report: &Value) -> Option<f64> {
    report["cost"]["messages_per_s"].as_f64()
}

fn worst_in_faults_ms(report: &Value) -> Option<f64> {
    report["faults"]["worst_delay_max_ms"].as_f64()
}

/// The worst delay that ended between the start of one fault and that of the next.
fn wait_after_fault(report: &Value, nth: usize) -> Option<f64> {
    let faults = report["marks"].as_array()?.iter().filter(|mark| mark["kind"] == "fault");
    let mut starts = faults.filter_map(|mark| mark["from_s"].as_f64()).skip(nth);
    let span = starts.next()?..starts.next().unwrap_or(f64::INFINITY);
    let waits = moments(report, "max_ms").map(|(due_s, ms)| (due_s + ms / 1e3, ms / 1e3));
    waits.filter(|(ended_s, _)| span.contains(ended_s)).map(|(_, wait)| wait).reduce(f64::max)
}

/// Counts from the first event. There is no such time if the run ends with long delays.
fn until_normal(report: &Value) -> Option<f64> {
    let normal = moments(report, "p99_ms").rev().take_while(|(_, ms)| *ms < NORMAL_P99_MS);
    Some((normal.last()?.0 - report["marks"][0]["from_s"].as_f64()?).max(0.0))
}

/// The time of each moment of the run, with one of its delays.
fn moments(report: &Value, delay: &str) -> impl DoubleEndedIterator<Item = (f64, f64)> {
    let moments = report["delay_over_time"].as_array().into_iter().flatten();
    moments.filter_map(move |moment| moment["at_s"].as_f64().zip(moment[delay].as_f64()))
}
