//! The benchmarks: what each runs, and the figures and goals that its table shows.

use anyhow::{Context, Error, Result, ensure};
use serde::Deserialize;

use super::measure::Measure;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Catalog {
    #[serde(rename = "benchmark")]
    pub(super) benchmarks: Vec<Benchmark>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Benchmark {
    pub(super) name: String,
    pub(super) table: String,
    pub(super) about: String,
    /// The arguments of `decant-lab run`, with spaces between them.
    pub(super) run: String,
    pub(super) figures: Vec<Figure>,
}

/// Written as `main`, `main <= 10` or `share >= 0.9`.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Figure {
    pub(super) measure: &'static Measure,
    pub(super) goal: Option<f64>,
}

impl Catalog {
    pub(super) fn parse(text: &str) -> Result<Self> {
        Ok(toml::from_str(text)?)
    }

    /// The benchmarks with these names, or in the tables with these names. No name chooses all.
    pub(super) fn choose(&self, names: &[String]) -> Result<Vec<&Benchmark>> {
        if names.is_empty() {
            return Ok(self.benchmarks.iter().collect());
        }
        let mut chosen = Vec::new();
        for name in names {
            let before = chosen.len();
            chosen
                .extend(self.benchmarks.iter().filter(|it| [&it.name, &it.table].contains(&name)));
            ensure!(chosen.len() > before, "the catalog has no benchmark or table `{name}`");
        }
        Ok(chosen)
    }
}

impl TryFrom<String> for Figure {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let (key, bound) = text.split_once(' ').map_or((&*text, None), |(a, b)| (a, Some(b)));
        let measure = Measure::named(key)?;
        let sign = if measure.more_is_better { ">= " } else { "<= " };
        let goal = bound.map(|bound| {
            let goal = bound.strip_prefix(sign).and_then(|number| number.parse().ok());
            goal.with_context(|| format!("a goal is written as `{key} {sign}NUMBER`"))
        });
        Ok(Self { measure, goal: goal.transpose()? })
    }
}
