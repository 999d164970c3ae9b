//! The few lines that end a run's output.

use std::fmt::{self, Display, Formatter};

use super::{Level, Report};
use crate::cluster::DirectoryKind;

impl Report {
    /// Each error count that isn't zero, or `none`.
    pub(super) fn errors(&self) -> String {
        let counted = self.checks.errors.iter().filter(|(_, errors)| **errors > 0);
        let named: Vec<_> = counted.map(|(check, errors)| format!("{errors} {check}")).collect();
        if named.is_empty() { "none".into() } else { named.join(", ") }
    }

    /// The summary, as a title and a text for each line.
    pub(super) fn lines(&self) -> Vec<(&'static str, String)> {
        let Self { cluster, streams, drains, quiet, directory, faults, cost, .. } = self;
        let mut lines = vec![
            (
                "cluster",
                format!(
                    "{} nodes, {} actors, {} streams; {}, {}, tls {}, by {}",
                    cluster.nodes,
                    cluster.actors,
                    cluster.streams,
                    format!("{:?}", cluster.directory).to_lowercase(),
                    cluster.storage,
                    cluster.tls,
                    cluster.stream_move
                ),
            ),
            (
                "streams",
                format!(
                    "{} moved, {} handovers, {} resumes",
                    streams.moved, streams.handovers, streams.resumes
                ),
            ),
            (
                "directory",
                format!(
                    "{} writes; read p99 {:.1} ms quiet, {:.1} in drains; {} claims in doubt, {} moves refused",
                    directory.writes,
                    directory.read_p99_ms_quiet,
                    directory.read_p99_ms_drain,
                    directory.claims_in_doubt,
                    directory.moves_refused
                ),
            ),
            (
                "cost",
                format!(
                    "{:.1} us a message at {:.0} a second; {:.0} MB a node; generator lag p99 {:.2} ms",
                    cost.cpu_us_per_message,
                    cost.messages_per_s,
                    cost.rss_mb_per_node,
                    cost.generator_lag_p99_ms
                ),
            ),
            (
                "cores",
                format!(
                    "nodes {:.2}, directory {:.2}, generators {:.2}",
                    cost.cores.nodes, cost.cores.directory, cost.cores.generators
                ),
            ),
            (
                "quiet",
                format!(
                    "p50 {:.1} ms, p99 {:.1} ms, worst delay p99 {:.1} ms",
                    quiet.p50_ms, quiet.p99_ms, quiet.worst_delay_p99_ms
                ),
            ),
            (
                "drains",
                format!(
                    "{} drained, {} actors moved, slowest {:.2} s, at most {} redirects a move",
                    drains.count,
                    drains.actors_moved,
                    drains.slowest_s,
                    drains.max_redirects_per_move
                ),
            ),
            (
                "main number",
                format!(
                    "{:.1} ms; worst {:.1} ms, messages p99 {:.1} ms, bystanders p99 {:.1} ms",
                    drains.worst_delay_p99_ms,
                    drains.worst_delay_max_ms,
                    drains.message_p99_ms,
                    drains.bystander_p99_ms
                ),
            ),
        ];
        // The lab reads only from etcd, so it has no figures of the embedded directory.
        lines
            .retain(|(title, _)| *title != "directory" || cluster.directory == DirectoryKind::Etcd);
        if faults.count > 0 {
            lines.push((
                "faults",
                format!("{} landed, worst delay {:.0} ms", faults.count, faults.worst_delay_max_ms),
            ));
        }
        for Level { of, earlier_mb, last_mb, is_level } in &self.levels {
            let title = if *is_level { "level" } else { "growing" };
            lines.push((title, format!("{of}: {earlier_mb:.0} MB, then {last_mb:.0} MB")));
        }
        lines.push((
            "errors",
            format!("{} in {} acknowledged messages", self.errors(), self.checks.acknowledged),
        ));
        lines
    }

    pub(super) fn verdict(&self) -> &'static str {
        if self.passed { "PASSED" } else { "FAILED" }
    }

    /// What went wrong, a line for each example.
    pub(super) fn complaints(&self) -> impl Iterator<Item = String> {
        let examples = self.error_examples.iter().flat_map(|(check, examples)| {
            examples.iter().map(move |example| format!("{check}: {example}"))
        });
        examples.chain(self.failures.iter().cloned())
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.complaints().try_for_each(|complaint| writeln!(f, "{complaint}"))?;
        self.lines().iter().try_for_each(|(title, text)| writeln!(f, "{title:<12} {text}"))?;
        write!(f, "{:<12} {}", "verdict", self.verdict())
    }
}
