//! Runs benchmarks, each in a process of its own, so that one that breaks down still gets its line.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Args;
use serde_json::Value;

use super::{
    catalog::{Benchmark, Catalog},
    line::{Line, Origin, Verdict, rounded, word},
    measure::LAG,
};

/// The key of the cores that a virtual machine's host took away during a run, on average.
pub(super) const STOLEN: &str = "stolen";

#[derive(Debug, Args)]
pub(super) struct Options {
    /// Benchmarks or whole tables of the catalog. By default all of them run.
    names: Vec<String>,
    /// How often each runs. They take turns.
    #[arg(long, default_value_t = 3)]
    runs: u64,
    /// The seed of the first round, in place of each workload's own. Each round takes the next.
    #[arg(long)]
    seed: Option<u64>,
    /// The commit of this build. By default git is asked.
    #[arg(long)]
    commit: Option<String>,
    /// A run that takes longer is ended, and has failed.
    #[arg(long, default_value_t = 1800)]
    limit_s: u64,
    /// Where the runs' reports go.
    #[arg(long, value_name = "FOLDER", default_value = "target/figures")]
    reports: PathBuf,
}

/// Returns whether all runs passed.
pub(super) fn run(catalog: &Catalog, options: &Options, results: &Path) -> Result<bool> {
    let benchmarks = catalog.choose(&options.names)?;
    let commit = options.commit.clone().or_else(commit).filter(|it| !it.trim().is_empty());
    let commit = commit.context("git doesn't know the commit, so give it with --commit")?;
    let origin = Origin { commit: word(&commit), machine: machine()? };
    let results = File::options().create(true).append(true).open(results);
    let mut results = results.context("opening the results")?;
    let mut all_passed = true;
    for round in 0..options.runs {
        for benchmark in &benchmarks {
            let line = run_once(benchmark, round, &origin, options)?;
            println!("{line}");
            writeln!(results, "{line}")?;
            all_passed &= line.verdict == Verdict::Passed;
        }
    }
    Ok(all_passed)
}

fn run_once(benchmark: &Benchmark, round: u64, origin: &Origin, options: &Options) -> Result<Line> {
    let path = options.reports.join(format!("{}-{}.json", benchmark.name, round + 1));
    // An earlier run's report must not pass for this one's.
    fs::create_dir_all(&options.reports)?;
    fs::write(&path, "")?;
    let seed = options.seed.map(|first| first.wrapping_add(round));
    let mut command = Command::new(env::current_exe()?);
    command.arg("run").args(benchmark.run.split_whitespace()).arg("--report").arg(&path);
    command.args(seed.map(|seed| format!("--seed={seed}"))).stdout(io::stderr());

    let (start, stolen_before) = (Instant::now(), stolen_s());
    let has_ended = ends_within(command, Duration::from_secs(options.limit_s))?;
    let stolen = (stolen_s() - stolen_before) / start.elapsed().as_secs_f64();

    let report: Value = serde_json::from_slice(&fs::read(&path)?).unwrap_or_default();
    let measures = benchmark.figures.iter().map(|figure| figure.measure).chain([&LAG]);
    let values = measures
        .filter_map(|measure| Some((measure.key, (measure.read)(&report)?)))
        .chain([(STOLEN, stolen)])
        .chain(seed.map(|seed| ("seed", seed as f64)))
        .filter(|(_, value)| value.is_finite())
        .map(|(key, value)| (key.into(), rounded(value)));
    let overdue = || Verdict::Failed(format!("no_end_within_{}_s", options.limit_s));
    Ok(Line {
        benchmark: benchmark.name.clone(),
        origin: origin.clone(),
        verdict: if has_ended { verdict(&report) } else { overdue() },
        values: values.collect(),
    })
}

/// Kills the process if it doesn't. A lab that is killed leaves nothing behind.
fn ends_within(mut command: Command, limit: Duration) -> Result<bool> {
    let (mut child, start) = (command.spawn()?, Instant::now());
    while start.elapsed() < limit {
        if child.try_wait()?.is_some() {
            return Ok(true);
        }
        thread::sleep(Duration::from_millis(200));
    }
    child.kill()?;
    child.wait()?;
    Ok(false)
}

pub(super) fn verdict(report: &Value) -> Verdict {
    match report["passed"].as_bool() {
        Some(true) => return Verdict::Passed,
        Some(false) => {}
        None => return Verdict::Failed("no_report".into()),
    }
    let counts = report["checks"].as_object().into_iter().flatten();
    let mut reasons: Vec<_> = counts
        .filter(|(check, _)| !["acknowledged", "actors_checked"].contains(&check.as_str()))
        .filter(|(_, count)| **count != 0)
        .map(|(check, count)| format!("{count} {check}"))
        .collect();
    let failure = report["failures"][0].as_str();
    reasons.extend(failure.map(|text| text.chars().take(80).collect()));
    Verdict::Failed(word(&reasons.join(", ")))
}

fn commit() -> Option<String> {
    let git = |args: &[&str]| Command::new("git").args(args).output().ok();
    let head = git(&["rev-parse", "--short=8", "HEAD"]).filter(|it| it.status.success())?;
    let diff = git(&["diff", "--quiet", "HEAD", "--", ":!*.md", ":!*/results.txt"])?;
    let mark = if diff.status.success() { "" } else { "+changes" };
    Some(format!("{}{mark}", String::from_utf8_lossy(&head.stdout).trim()))
}

fn machine() -> Result<String> {
    let info = fs::read_to_string("/proc/cpuinfo")?;
    let model = info.lines().find_map(|line| line.strip_prefix("model name")?.split_once(':'));
    let model = model.map_or(env::consts::ARCH, |(_, model)| model);
    Ok(format!("{}x{}", thread::available_parallelism()?, word(model)))
}

/// The seconds for which this machine's cores have waited for its host's.
fn stolen_s() -> f64 {
    const TICKS_PER_S: f64 = 100.0;
    let counts = fs::read_to_string("/proc/stat").unwrap_or_default();
    counts.split_whitespace().nth(8).and_then(|it| it.parse().ok()).unwrap_or(0.0) / TICKS_PER_S
}
