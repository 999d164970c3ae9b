//! The report as one page that needs nothing else.

use super::{
    Moment, Report, Slow, Use,
    chart::{Chart, Line, Scale},
};

const GREY: &str = "#a3abb8";
const ORANGE: &str = "#e07b00";
const BLUE: &str = "#1f4e9e";
const PURPLE: &str = "#7a3fa0";
const GREEN: &str = "#1a7f4b";

impl Report {
    /// The page, with this title.
    pub fn html(&self, title: &str) -> String {
        let (title, verdict, style) = (escape(title), self.verdict(), include_str!("style.css"));
        let summary: String = (self.lines().iter())
            .map(|(name, text)| format!("<tr><th>{name}<td>{}", escape(text)))
            .collect();
        let complaints = escape(&self.complaints().collect::<Vec<_>>().join("\n"));
        let slowest: String = self.slowest.iter().map(row).collect();
        let stall_row = |it: &super::fields::StallReport| {
            format!("<tr><td>{}<td>{} s<td>{}<td>{}", it.ms, it.ended_s, it.node, escape(&it.cause))
        };
        let stalls: String = self.stalls.iter().map(stall_row).collect();
        let (delays, cores, megabytes) =
            (self.delay_chart(), self.core_chart(), self.memory_chart());
        format!(
            r#"<!doctype html><html lang="en"><meta charset="utf-8"><title>{title}</title><style>{style}</style>
<h1>{title} <span class="{verdict}">{verdict}</span></h1><pre>{complaints}</pre>
<h2>Delay in milliseconds, by when the message was due</h2>{delays}
<h2>Summary</h2><table>{summary}</table>
<h2>Cores in use</h2>{cores}
<h2>Memory and disk in megabytes</h2>{megabytes}
<h2>The slowest players, affected and not</h2>
<table><tr><th>ms<th>due at<th>block<th>kind<th>joined<th>stream on<th>affected by{slowest}</table>
<h2>The longest stalls, as the nodes recorded them</h2>
<table><tr><th>ms<th>ended at<th>node<th>cause{stalls}</table>
</html>
"#
        )
    }

    fn delay_chart(&self) -> Chart<'_> {
        let line = |name, colour, value: fn(&Moment) -> f64| {
            let points = self.delay_over_time.iter().map(|moment| (moment.at_s, value(moment)));
            Line { name, colour, points: points.collect() }
        };
        let lines = vec![
            line("worst of all", GREY, |moment| moment.max_ms),
            line("worst of the affected", ORANGE, |moment| moment.affected_max_ms),
            line("p99", BLUE, |moment| moment.p99_ms),
            line("median", GREEN, |moment| moment.p50_ms),
        ];
        Chart { report: self, height: 380.0, scale: Scale::Logarithmic, lines }
    }

    fn core_chart(&self) -> Chart<'_> {
        let lines = vec![
            self.use_line("nodes", BLUE, |used| used.cores.nodes),
            self.use_line("directory", GREEN, |used| used.cores.directory),
            self.use_line("object store", ORANGE, |used| used.cores.store),
            self.use_line("generators", GREY, |used| used.cores.generators),
        ];
        Chart { report: self, height: 220.0, scale: Scale::Linear, lines }
    }

    fn memory_chart(&self) -> Chart<'_> {
        let lines = vec![
            self.use_line("all nodes' memory", BLUE, |used| used.nodes_rss_mb),
            self.use_line("the largest node's", ORANGE, |used| used.largest_rss_mb),
            self.use_line("the directory's", GREEN, |used| used.directory_rss_mb),
            self.use_line("all nodes' disks", GREY, |used| used.disk_mb),
            self.use_line("all objects", PURPLE, |used| used.objects_mb),
        ];
        Chart { report: self, height: 220.0, scale: Scale::Linear, lines }
    }

    fn use_line(&self, name: &'static str, colour: &'static str, value: fn(&Use) -> f64) -> Line {
        let points = self.use_over_time.iter().map(|used| (used.at_s, value(used)));
        Line { name, colour, points: points.collect() }
    }
}

fn row(slow: &Slow) -> String {
    let kinds = [
        (slow.probe, "probe"),
        (slow.via_player, "via its player"),
        (slow.broadcast, "a broadcast"),
    ];
    let kinds: Vec<_> = kinds.into_iter().filter_map(|(is, kind)| is.then_some(kind)).collect();
    let cells = [
        &slow.block,
        &kinds.join(", "),
        &slow.joined,
        &slow.stream_on,
        &slow.affected_by.join(", "),
    ];
    format!(
        "<tr><td>{:.1}<td>{} s<td>{}",
        slow.ms,
        slow.due_s,
        cells.map(|cell| escape(cell)).join("<td>")
    )
}

pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
