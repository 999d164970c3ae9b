//! One run as one line of text: `drain-one 06a217cc 32xAMD_EPYC ok main=44.1 drain=3.92`.

use std::{
    fmt::{self, Display, Formatter},
    str::FromStr,
};

use anyhow::{Context, Error, Result, bail};

#[derive(Debug, PartialEq)]
pub(super) struct Line {
    pub(super) benchmark: String,
    pub(super) origin: Origin,
    pub(super) verdict: Verdict,
    pub(super) values: Vec<(String, f64)>,
}

/// What ran, and where. Neither word has a space.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Origin {
    pub(super) commit: String,
    /// The number of cores, an `x`, and their model.
    pub(super) machine: String,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Passed,
    /// Has the reasons, with `_` for each space.
    Failed(String),
}

/// Skips empty lines, and those that begin with `#`.
pub(super) fn parse_all(text: &str) -> Result<Vec<Line>> {
    let lines = text.lines().map(str::trim).zip(1..);
    let lines = lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    lines.map(|(line, number)| line.parse().with_context(|| format!("line {number}"))).collect()
}

/// Makes one word of a text.
pub(super) fn word(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join("_")
}

/// Keeps three digits, or all those before the point, and at most two after it.
pub(super) fn rounded(value: f64) -> f64 {
    let scale = match value.abs() {
        ..10.0 => 100.0,
        ..100.0 => 10.0,
        _ => 1.0,
    };
    (value * scale).round() / scale
}

impl Line {
    pub(super) fn value(&self, key: &str) -> Option<f64> {
        self.values.iter().find(|(it, _)| it == key).map(|(_, value)| *value)
    }
}

impl Display for Line {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {} ", self.benchmark, self.origin.commit, self.origin.machine)?;
        match &self.verdict {
            Verdict::Passed => write!(f, "ok")?,
            Verdict::Failed(why) => write!(f, "FAILED:{why}")?,
        }
        self.values.iter().try_for_each(|(key, value)| write!(f, " {key}={value}"))
    }
}

impl FromStr for Line {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let words: Vec<_> = text.split_whitespace().collect();
        let [benchmark, commit, machine, verdict, ref values @ ..] = words[..] else {
            bail!("a line begins with a benchmark, a commit, a machine and a verdict");
        };
        let verdict = match verdict.strip_prefix("FAILED:") {
            Some(why) => Verdict::Failed(why.into()),
            None if verdict == "ok" => Verdict::Passed,
            None => bail!("`{verdict}` is neither `ok` nor `FAILED:REASON`"),
        };
        let pair = |word: &str| {
            let (key, value) = word.split_once('=')?;
            Some((key.into(), value.parse().ok().filter(|it: &f64| it.is_finite())?))
        };
        let values = values.iter().map(|it| pair(it).context(format!("`{it}` is no KEY=NUMBER")));
        Ok(Self {
            benchmark: benchmark.into(),
            origin: Origin { commit: commit.into(), machine: machine.into() },
            verdict,
            values: values.collect::<Result<_>>()?,
        })
    }
}
