//! Makes the tables, and puts each between its markers, in the page that has them.

use anyhow::{Context, Result, ensure};

use super::{
    catalog::{Benchmark, Catalog, Figure},
    line::{Line, Origin, Verdict},
    measure::LAG,
    runner::STOLEN,
};

const START: &str = "<!-- figures: ";
const END: &str = "<!-- end of figures -->";
const HEAD: &str = "| benchmark | figure | each run | worst | goal | verdict |\n\
                    | --- | --- | --- | --- | --- | --- |\n";

/// A run's delays are partly its machine's if one of these figures is over its bound.
const NOISE: [(&str, &str, f64); 2] =
    [(STOLEN, "cores that the host took away", 0.5), (LAG.key, LAG.title, 5.0)];

pub(super) fn fill(pages: &mut [String], catalog: &Catalog, lines: &[Line]) -> Result<()> {
    for Line { benchmark, .. } in lines {
        let is_known = catalog.benchmarks.iter().any(|it| it.name == *benchmark);
        ensure!(is_known, "the results have `{benchmark}`, which the catalog lacks");
    }
    let mut names: Vec<_> = catalog.benchmarks.iter().map(|it| &it.table).collect();
    names.dedup();
    for name in names {
        let marker = format!("{START}{name} -->");
        let found = pages.iter_mut().find_map(|page| Some((page.find(&marker)?, page)));
        let (from, page) = found.with_context(|| format!("every page lacks `{marker}`"))?;
        let from = from + marker.len();
        let length = page[from..].find(END).filter(|end| !page[from..][..*end].contains(START));
        let length = length.with_context(|| format!("a page lacks `{END}` after `{marker}`"))?;
        let benchmarks = catalog.benchmarks.iter().filter(|it| it.table == *name);
        page.replace_range(from..from + length, &table(benchmarks, lines));
    }
    Ok(())
}

fn table<'a>(benchmarks: impl Iterator<Item = &'a Benchmark>, lines: &[Line]) -> String {
    let mut text = format!("\n{HEAD}");
    let mut origins: Vec<(&Origin, Vec<&str>)> = Vec::new();
    for benchmark in benchmarks {
        let runs = latest_runs(benchmark, lines);
        text += &rows(benchmark, &runs);
        let Some(Line { origin, .. }) = runs.first() else { continue };
        match origins.iter_mut().find(|(it, _)| *it == origin) {
            Some((_, names)) => names.push(&benchmark.name),
            None => origins.push((origin, vec![&benchmark.name])),
        }
    }
    for (Origin { commit, machine }, names) in &origins {
        let who =
            if origins.len() == 1 { "These".into() } else { format!("`{}`", names.join("`, `")) };
        let machine = machine.replacen('x', " cores of ", 1).replace('_', " ");
        text += &format!("\n{who} ran at {commit}, on {machine}.");
    }
    text + "\n"
}

/// All runs that share their commit and machine with the benchmark's last.
fn latest_runs<'a>(benchmark: &Benchmark, lines: &'a [Line]) -> Vec<&'a Line> {
    let mut runs: Vec<_> = lines.iter().filter(|it| it.benchmark == benchmark.name).collect();
    let latest = runs.last().map(|run| &run.origin);
    runs.retain(|run| Some(&run.origin) == latest);
    runs
}

fn rows(benchmark: &Benchmark, runs: &[&Line]) -> String {
    let mut title = format!("`{}`: {}", benchmark.name, benchmark.about);
    if runs.is_empty() {
        return format!("| {title} | | | | | **not run** |\n");
    }
    let figures = benchmark.figures.iter().map(|figure| figure_row(figure, runs));
    let noise = NOISE
        .iter()
        .filter(|(key, _, bound)| runs.iter().any(|run| run.value(key) > Some(*bound)))
        .map(|(key, title, _)| format!("{title} | {} | | | noisy", each_run(key, runs)));
    let rows = figures.chain([checks_row(runs)]).chain(noise);
    rows.fold(String::new(), |text, row| {
        text + &format!("| {} | {row} |\n", std::mem::take(&mut title)).replace("  ", " ")
    })
}

/// A goal is met only if every run passed, and had the figure within it.
fn figure_row(&Figure { measure, goal }: &Figure, runs: &[&Line]) -> String {
    let values: Option<Vec<_>> = runs.iter().map(|run| run.value(measure.key)).collect();
    let worse = |a, b| if measure.is_worse(a, b) { a } else { b };
    let worst = values.and_then(|values| values.into_iter().reduce(worse));
    let judge = |goal| {
        let is_within =
            |run: &Line| run.value(measure.key).is_some_and(|value| !measure.is_worse(value, goal));
        match runs.iter().filter(|run| !is_within(run)).count() {
            _ if runs.iter().any(|run| run.verdict != Verdict::Passed) => "**failed**".into(),
            0 => "met".into(),
            misses if misses == runs.len() => "**missed**".into(),
            misses => format!("**missed** in {misses} of {}", runs.len()),
        }
    };
    let (each, worst) = (each_run(measure.key, runs), number(worst));
    let (goal, verdict) = goal.map(|it| (number(Some(it)), judge(it))).unwrap_or_default();
    format!("{} | {each} | {worst} | {goal} | {verdict}", measure.title)
}

fn checks_row(runs: &[&Line]) -> String {
    let words = runs.iter().map(|run| match &run.verdict {
        Verdict::Passed => "passed".into(),
        Verdict::Failed(why) => format!("**failed** ({})", why.replace(['_', '|'], " ")),
    });
    let all_passed = runs.iter().all(|run| run.verdict == Verdict::Passed);
    let verdict = if all_passed { "passed" } else { "**failed**" };
    format!("every check | {} | | | {verdict}", words.collect::<Vec<String>>().join(" / "))
}

fn each_run(key: &str, runs: &[&Line]) -> String {
    runs.iter().map(|run| number(run.value(key))).collect::<Vec<_>>().join(" / ")
}

fn number(value: Option<f64>) -> String {
    match value {
        None => "none".into(),
        Some(value @ ..1000.0) => value.to_string(),
        Some(value) => {
            let whole = value.round();
            format!("{},{:03}", number(Some((whole / 1000.0).floor())), whole % 1000.0)
        }
    }
}
