//! `decant-lab figures`: runs the timed workloads, and writes their tables into the pages.
//!
//! The `catalog` says what runs, with which goals. The `runner` turns each run's report into a
//! `line` of results, by way of each `measure`. The `page` is made from those lines alone, so it
//! can be written on another machine.

mod catalog;
mod line;
mod measure;
mod page;
mod runner;
#[cfg(test)]
mod tests;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};

use self::catalog::Catalog;

const PAGES: [&str; 2] = ["docs/benchmarks.md", "testing/figures/tables.md"];

/// The arguments of `decant-lab figures`. The default paths suit the root of a checkout.
#[derive(Debug, Args)]
pub struct Options {
    #[command(subcommand)]
    step: Step,
    /// Lists the benchmarks, with their flags and goals.
    #[arg(long, global = true, default_value = "testing/figures/benchmarks.toml")]
    catalog: PathBuf,
    /// Has one line for each run.
    #[arg(long, global = true, default_value = "testing/figures/results.txt")]
    results: PathBuf,
}

#[derive(Debug, Subcommand)]
enum Step {
    /// Runs benchmarks. Prints a line for each run, and adds it to the results.
    Run(runner::Options),
    /// Writes the results into the pages, between their markers.
    Write {
        /// Together they have a marker for each table.
        #[arg(default_values = PAGES)]
        pages: Vec<PathBuf>,
    },
}

/// Returns whether all the runs that it made have passed.
pub fn carry_out(options: &Options) -> Result<bool> {
    let catalog = read(&options.catalog, Catalog::parse)?;
    match &options.step {
        Step::Run(run) => runner::run(&catalog, run, &options.results),
        Step::Write { pages } => {
            let lines = read(&options.results, line::parse_all)?;
            let texts = pages.iter().map(|page| read(page, |text| Ok(text.to_owned())));
            let mut texts = texts.collect::<Result<Vec<_>>>()?;
            page::fill(&mut texts, &catalog, &lines)?;
            for (page, text) in pages.iter().zip(texts) {
                fs::write(page, text).with_context(|| format!("writing {}", page.display()))?;
            }
            Ok(true)
        }
    }
}

fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let parsed = fs::read_to_string(path).map_err(Into::into).and_then(|text| parse(&text));
    parsed.with_context(|| path.display().to_string())
}
