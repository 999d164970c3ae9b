//! The few lines that end a run's output.

use std::fmt::{self, Display, Formatter};

use super::{
    Check, ClusterReport, Cores, DirectoryReport, DrainTime, EventReport, Faults, Level, NodeTime,
    Report, Spread, Streams,
};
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
        let mut lines = self.setting_lines();
        lines.extend(self.speed_lines());
        lines.extend(self.event_lines());
        lines.extend(self.drains.time.iter().flat_map(DrainTime::lines));
        let Streams { wakes, wake_p99_ms, .. } = self.streams;
        if wakes > 0 {
            lines.push(("waking", format!("p99 {wake_p99_ms:.1} ms; {wakes} players returned")));
        }
        if let Some(worst) = self.stalls.iter().max_by_key(|stall| stall.ms) {
            let (ms, node, cause, at_s) = (worst.ms, &worst.node, &worst.cause, worst.ended_s);
            lines.push(("worst stall", format!("{ms} ms on {node} at {at_s} s: {cause}")));
        }
        let Faults { count, worst_delay_max_ms, false_deaths, .. } = self.faults;
        if count > 0 || false_deaths > 0 {
            let delay = format!("worst delay {worst_delay_max_ms:.0} ms");
            lines.push(("faults", format!("{count} landed, {delay}, {false_deaths} false deaths")));
        }
        let Faults { rewinds, answers_taken_back, .. } = self.faults;
        if rewinds > 0 {
            let text =
                format!("{rewinds} told to clients, {answers_taken_back} answers taken back");
            lines.push(("rewinds", text));
        }
        for Level { of, earlier_mb, last_mb, is_level } in &self.levels {
            let title = if *is_level { "level" } else { "growing" };
            lines.push((title, format!("{of}: {earlier_mb:.0} MB, then {last_mb:.0} MB")));
        }
        lines.extend(self.notes.iter().map(|note| ("note", note.clone())));
        let (errors, acknowledged) = (self.errors(), self.checks.acknowledged);
        lines.push(("errors", format!("{errors} in {acknowledged} acknowledged messages")));
        lines
    }

    fn setting_lines(&self) -> Vec<(&'static str, String)> {
        let ClusterReport { nodes, actors, streams, storage, tls, stream_move, .. } = self.cluster;
        let kind =
            format!("{:?}, {:?}", self.cluster.directory, self.cluster.snapshots).to_lowercase();
        let size = format!("{nodes} nodes, {actors} actors, {streams} streams");
        let Streams { moved, handovers, resumes, dials, .. } = self.streams;
        let least = self.streams.least_share.map(|it| format!("; least share {it:.2}"));
        let seated = self.streams.seated_share.map(|it| format!("; seated share {it:.2}"));
        let least = least.into_iter().chain(seated).collect::<String>();
        let mut lines = vec![
            ("cluster", format!("{size}; {kind}, {storage}, tls {tls}, by {stream_move}")),
            (
                "streams",
                format!(
                    "{moved} moved, {handovers} handovers, {resumes} resumes, {dials} dials{least}"
                ),
            ),
        ];
        if let Some(error_ms) = self.cluster.clock_error_ms {
            lines.push((
                "machines",
                format!("separate; their clocks were set within {error_ms:.2} ms"),
            ));
        }
        // The lab reads only from etcd, so it has no figures of the embedded directory.
        if self.cluster.directory == DirectoryKind::Etcd {
            let DirectoryReport { writes, claims_in_doubt, moves_refused, .. } = self.directory;
            let (quiet, drain) =
                (self.directory.read_p99_ms_quiet, self.directory.read_p99_ms_drain);
            let events = self.directory.watch_events.map(|it| format!(", {it} watch events"));
            let events = events.unwrap_or_default();
            let text = format!(
                "{writes} writes{events}; read p99 {quiet:.1} ms quiet, {drain:.1} in drains; \
                 {claims_in_doubt} claims in doubt, {moves_refused} moves refused"
            );
            lines.push(("directory", text));
        }
        lines
    }

    /// A line for each drain or move event, if there are several.
    fn event_lines(&self) -> impl Iterator<Item = (&'static str, String)> {
        let events = &self.drains.events;
        events.iter().filter(|_| events.len() > 1).map(|event| {
            let EventReport { at_s, nodes, slowest_s, worst_delay_p99_ms, worst_delay_max_ms, .. } = event;
            let text = format!(
                "at {at_s} s, {nodes} nodes: main number {worst_delay_p99_ms:.1} ms, \
                 worst {worst_delay_max_ms:.1} ms; slowest {slowest_s:.2} s; directory p99 {:.1} ms",
                event.directory_read_p99_ms
            );
            (if event.control { "control" } else { "event" }, text)
        })
    }

    fn speed_lines(&self) -> [(&'static str, String); 6] {
        let Self { cost, quiet, drains, .. } = self;
        let Cores { nodes, directory, store, generators } = cost.cores;
        let cores = format!(
            "nodes {nodes:.2}, directory {directory:.2}, object store {store:.2}, generators {generators:.2}"
        );
        let state = format!(
            "{:.0} MB; {:.0} MB stored, {:.0} MB written; {:.0} MB in the largest node at the end",
            self.cluster.state_mb, cost.stored_mb, cost.disk_mb_written, cost.rss_mb_at_end
        );
        let cost = format!(
            "{:.1} us a message at {:.0} a second; {:.0} MB a node; generator lag p99 {:.2} ms",
            cost.cpu_us_per_message,
            cost.messages_per_s,
            cost.rss_mb_per_node,
            cost.generator_lag_p99_ms
        );
        let quiet = format!(
            "p50 {:.1} ms, p99 {:.1} ms, worst delay p99 {:.1} ms",
            quiet.p50_ms, quiet.p99_ms, quiet.worst_delay_p99_ms
        );
        let main = format!(
            "{:.1} ms; worst {:.1} ms, messages p99 {:.1} ms, bystanders p99 {:.1} ms",
            drains.worst_delay_p99_ms,
            drains.worst_delay_max_ms,
            drains.message_p99_ms,
            drains.bystander_p99_ms
        );
        let drains = format!(
            "{} drained, {} actors moved, slowest {:.2} s, at most {} redirects a move",
            drains.count, drains.actors_moved, drains.slowest_s, drains.max_redirects_per_move
        );
        [
            ("state", state),
            ("cost", cost),
            ("cores", cores),
            ("quiet", quiet),
            ("drains", drains),
            ("main number", main),
        ]
    }

    /// The figures by which runs are compared, for the last line.
    fn figures(&self) -> String {
        let Self { drains, faults, cost, .. } = self;
        let seconds = |time: Option<f64>| time.map_or("never".into(), |time| format!("{time:.1}"));
        let mut text = format!(
            "main_ms={:.1} drain_s={:.1} reconnects={} false_deaths={} dials={} node_mb={:.0} lag_ms={:.1}",
            drains.worst_delay_p99_ms,
            drains.slowest_s,
            self.checks.errors[&Check::Reconnects],
            faults.false_deaths,
            self.streams.dials,
            cost.rss_mb_per_node,
            cost.generator_lag_p99_ms,
        );
        if let Some(last) = faults.squeezes.last() {
            let quotas = faults.squeezes.iter().map(|it| format!("{:.3}", it.quota_cores));
            text += &format!(
                " quota={} answers_per_s={:.0} top_per_s={:.0} recovered_s={}",
                quotas.collect::<Vec<_>>().join(","),
                last.answers_per_s,
                last.top_answers_per_s,
                seconds(faults.recovered_s),
            );
        }
        if faults.degrades > 0 {
            let (named, emptied) = (seconds(faults.named_s), seconds(faults.emptied_s));
            text += &format!(" named_s={named} emptied_s={emptied}");
        }
        text
    }

    pub(super) fn verdict(&self) -> &'static str {
        if self.passed { "PASSED" } else { "FAILED" }
    }

    /// What went wrong, a line for each example.
    pub(super) fn complaints(&self) -> impl Iterator<Item = String> {
        let examples = self.error_examples.iter().flat_map(|(check, examples)| {
            examples.iter().map(move |example| format!("{check}: {example}"))
        });
        self.status.iter().cloned().chain(examples).chain(self.failures.iter().cloned())
    }
}

impl DrainTime {
    fn lines(&self) -> [(&'static str, String); 3] {
        let Self { actors, connections, replicas, safe, machine, median_node, last_node } = self;
        let phases =
            format!("actors {actors}, connections {connections}, replicas {replicas}, safe {safe}");
        let shares = machine.iter().map(|(name, share)| format!("{name} {:.0}%", share * 100.0));
        [
            ("half/90%/all", phases),
            ("until 90%", Vec::from_iter(shares).join(", ")),
            ("nodes", format!("median {median_node}; last {last_node}")),
        ]
    }
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1}/{:.1}/{:.1} s", self.half_s, self.most_s, self.last_s)
    }
}

impl Display for NodeTime {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} actors, {} connections", self.node, self.actors, self.connections)?;
        self.loop_running.zip(self.loop_queued).map_or(Ok(()), |(running, queued)| {
            write!(f, ", loop ran {:.0}% and queued {:.0}%", running * 100.0, queued * 100.0)
        })
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.complaints().try_for_each(|complaint| writeln!(f, "{complaint}"))?;
        self.lines().iter().try_for_each(|(title, text)| writeln!(f, "{title:<12} {text}"))?;
        write!(f, "{:<12} {} {}", "verdict", self.verdict(), self.figures())
    }
}
