//! A line chart over a run's time, as SVG, with its drains and faults marked.

use std::fmt::{self, Display, Formatter};

use super::{MarkKind, Report, html::escape};

const WIDTH: f64 = 1100.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 16.0;
/// Leaves room for the marks' labels.
const TOP: f64 = 44.0;

pub(super) struct Chart<'a> {
    pub(super) report: &'a Report,
    pub(super) height: f64,
    pub(super) scale: Scale,
    pub(super) lines: Vec<Line>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scale {
    Linear,
    Logarithmic,
}

pub(super) struct Line {
    pub(super) name: &'static str,
    pub(super) colour: &'static str,
    /// Seconds and values. On a logarithmic scale, zero is a gap.
    pub(super) points: Vec<(f64, f64)>,
}

/// Round steps from zero to at least `most`.
fn steps(most: f64, about: f64) -> Vec<f64> {
    let rough = most.max(1e-3) / about;
    let power = 10f64.powf(rough.log10().floor());
    let step =
        [1.0, 2.0, 5.0, 10.0].map(|m| m * power).into_iter().find(|s| *s >= rough).unwrap_or(rough);
    (0..=(most.max(1e-3) / step).ceil() as u32)
        .map(|n| (f64::from(n) * step * 1e6).round() / 1e6)
        .collect()
}

impl Chart<'_> {
    fn levels(&self) -> Vec<f64> {
        let values = || self.lines.iter().flat_map(|line| &line.points).map(|(_, value)| *value);
        let most = values().fold(0.0, f64::max);
        if self.scale == Scale::Linear {
            return steps(most, 4.0);
        }
        let least = values().filter(|value| *value > 0.0).fold(1.0, f64::min);
        let powers = least.log10().floor() as i32..=most.max(10.0).log10().ceil() as i32;
        powers.map(|power| 10f64.powi(power)).collect()
    }

    fn bottom(&self) -> f64 {
        self.height - 24.0
    }

    fn x(&self, seconds: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (seconds / self.report.timed_s.max(1e-3)).min(1.0)
    }

    fn y(&self, value: f64, levels: &[f64]) -> f64 {
        let scaled = |value: f64| if self.scale == Scale::Linear { value } else { value.ln() };
        let (low, high) = (scaled(levels[0]), scaled(levels[levels.len() - 1]));
        self.bottom() - (self.bottom() - TOP) * (scaled(value) - low) / (high - low)
    }

    fn draw_marks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut marks: Vec<_> = self.report.marks.iter().collect();
        marks.sort_by(|a, b| a.from_s.total_cmp(&b.from_s));
        let mut free_from = [0.0; 3];
        for mark in marks {
            let (class, row) = match mark.kind {
                MarkKind::Drain => ("drain", 2),
                MarkKind::Fault => ("fault", 1),
                MarkKind::Other => ("other", 0),
            };
            let (x, label) = (self.x(mark.from_s), escape(&mark.label));
            let (width, top) = ((self.x(mark.until_s) - x).max(2.0), 2.0 + 13.0 * row as f64);
            let (height, from_s, until_s) = (self.bottom() - top, mark.from_s, mark.until_s);
            write!(
                f,
                r#"<rect class="{class}" x="{x:.1}" y="{top}" width="{width:.1}" height="{height}">"#
            )?;
            write!(f, "<title>{label}: {from_s} to {until_s} s</title></rect>")?;
            // A label that would overlap the last one is left to the tooltip.
            if x >= free_from[row] {
                free_from[row] = x + 6.5 * mark.label.len() as f64;
                write!(
                    f,
                    r#"<text class="{class}" x="{:.1}" y="{}">{label}</text>"#,
                    x + 3.0,
                    top + 10.0
                )?;
            }
        }
        Ok(())
    }
}

impl Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let levels = self.levels();
        write!(f, r#"<svg viewBox="0 0 {WIDTH} {}" role="img">"#, self.height)?;
        self.draw_marks(f)?;
        for level in &levels {
            let y = self.y(*level, &levels);
            write!(f, r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#)?;
            write!(
                f,
                r#"<text x="{}" y="{:.1}" text-anchor="end">{level}</text>"#,
                LEFT - 6.0,
                y + 4.0
            )?;
        }
        for second in steps(self.report.timed_s, 12.0).iter().filter(|s| **s <= self.report.timed_s)
        {
            let (x, y) = (self.x(*second), self.height - 8.0);
            write!(f, r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{second} s</text>"#)?;
        }
        for Line { colour, points, .. } in &self.lines {
            write!(f, r#"<path class="line" stroke="{colour}" d=""#)?;
            for stretch in
                points.split(|(_, value)| self.scale == Scale::Logarithmic && *value <= 0.0)
            {
                for (nth, (seconds, value)) in stretch.iter().enumerate() {
                    let pen = if nth == 0 { 'M' } else { 'L' };
                    write!(f, "{pen}{:.1} {:.1}", self.x(*seconds), self.y(*value, &levels))?;
                }
            }
            write!(f, r#""/>"#)?;
        }
        write!(f, r#"</svg><p class="legend">"#)?;
        for Line { name, colour, .. } in &self.lines {
            write!(f, r#"<span><i style="background:{colour}"></i>{name}</span>"#)?;
        }
        write!(f, "</p>")
    }
}
