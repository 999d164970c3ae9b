use std::{fs, path::Path};

use anyhow::Result;
use serde_json::json;

use super::{
    PAGES,
    catalog::Catalog,
    line::{self, Line, Verdict},
    measure::Measure,
    page, runner,
};
use crate::workload::Workload;

const CATALOG: &str = r#"
[[benchmark]]
name = "one"
table = "drains"
about = "a node leaves"
run = "one.toml"
figures = ["main <= 10", "rate >= 2000", "drain"]

[[benchmark]]
name = "two"
table = "drains"
about = "two leave"
run = "two.toml"
figures = ["main <= 10"]
"#;

const PAGE: &str = "before\n<!-- figures: drains -->\nstale\n<!-- end of figures -->\nafter\n";

fn fill(page: &str, results: &str) -> Result<String> {
    let mut pages = [String::new(), page.into()];
    page::fill(&mut pages, &Catalog::parse(CATALOG)?, &line::parse_all(results)?)?;
    Ok(pages.concat())
}

#[track_caller]
fn assert_shows(results: &str, wanted: &[&str]) {
    let page = fill(PAGE, results).unwrap();
    for text in wanted {
        assert!(page.contains(text), "{text:?} is not in\n{page}");
    }
}

#[test]
fn a_table_has_each_run_the_worst_the_goal_and_the_origin() {
    let results = "# a comment\n\
        one abc 32xAMD_EPYC ok main=10 rate=2005 drain=3.5 lag=0.1 stolen=0\n\
        one abc 32xAMD_EPYC ok main=12.5 rate=1234567 drain=3 lag=0.1 stolen=2.5\n";
    let wanted = "before\n<!-- figures: drains -->\n\
        | benchmark | figure | each run | worst | goal | verdict |\n\
        | --- | --- | --- | --- | --- | --- |\n\
        | `one`: a node leaves | main number, ms | 10 / 12.5 | 12.5 | 10 | **missed** in 1 of 2 |\n\
        | | messages a second | 2,005 / 1,234,567 | 2,005 | 2,000 | met |\n\
        | | slowest drain, s | 3.5 / 3 | 3.5 | | |\n\
        | | every check | passed / passed | | | passed |\n\
        | | cores that the host took away | 0 / 2.5 | | | noisy |\n\
        | `two`: two leave | | | | | **not run** |\n\
        \nThese ran at abc, on 32 cores of AMD EPYC.\n<!-- end of figures -->\nafter\n";
    assert_eq!(fill(PAGE, results).unwrap(), wanted);
    assert_eq!(fill(wanted, results).unwrap(), wanted);
}

#[test]
fn a_failed_run_meets_no_goal() {
    assert_shows(
        "two abc 8xM FAILED:3_lost main=1\ntwo abc 8xM ok main=2",
        &["| 1 / 2 | 2 | 10 | **failed** |", "| **failed** (3 lost) / passed | | | **failed** |"],
    );
}

#[test]
fn a_missing_figure_is_the_worst_and_a_miss() {
    let wanted = "| 2 / none | none | 10 | **missed** in 1 of 2 |";
    assert_shows("two abc 8xM ok main=2\ntwo abc 8xM ok", &[wanted]);
}

#[test]
fn a_row_never_mixes_commits_or_machines() {
    assert_shows(
        "one old 8xM ok main=1\ntwo old 8xM ok main=2\ntwo new 4xM ok main=3\ntwo new 8xM ok main=40",
        &["ms | 40 | 40 | 10 | **missed** |", "`one` ran at old, on 8", "`two` ran at new, on 8"],
    );
}

#[test]
fn bad_results_and_pages_are_refused() {
    let unclosed = "<!-- figures: drains -->\n<!-- figures: other -->\n<!-- end of figures -->";
    for (page, results, wanted) in [
        (PAGE, "\nmain=3 lag=0", "line 2: a line begins"),
        (PAGE, "one abc 8xM fine", "`fine` is neither"),
        (PAGE, "one abc 8xM ok main=NaN", "`main=NaN` is no KEY=NUMBER"),
        (PAGE, "three abc 8xM ok", "`three`, which the catalog lacks"),
        ("no markers", "", "lacks `<!-- figures: drains -->`"),
        (unclosed, "", "lacks `<!-- end of figures -->`"),
    ] {
        let error = format!("{:#}", fill(page, results).unwrap_err());
        assert!(error.contains(wanted), "{error}");
    }
}

#[test]
fn a_goal_must_name_a_figure_and_point_its_way() {
    for wrong in ["main >= 10", "main <= soon", "mane <= 10"] {
        assert!(Catalog::parse(&CATALOG.replace("main <= 10", wrong)).is_err(), "{wrong}");
    }
}

#[test]
fn benchmarks_are_chosen_by_name_or_by_table() {
    let catalog = Catalog::parse(CATALOG).unwrap();
    let count = |names: &[String]| catalog.choose(names).ok().map(|chosen| chosen.len());
    assert_eq!(count(&[]), Some(2));
    assert_eq!(count(&["two".into()]), Some(1));
    assert_eq!(count(&["drains".into()]), Some(2));
    assert_eq!(count(&["two".into(), "three".into()]), None);
}

#[test]
fn a_failed_report_keeps_its_reasons_through_its_line() {
    let verdict = runner::verdict(&json!({
        "passed": false,
        "checks": { "acknowledged": 9, "actors_checked": 2, "lost": 0, "reconnects": 4 },
        "failures": ["n3\nexited"],
    }));
    assert_eq!(verdict, Verdict::Failed("4_reconnects,_n3_exited".into()));
    let line = Line { verdict, ..("one abc 8xM ok main=0.25".parse().unwrap()) };
    assert_eq!(line.to_string().parse::<Line>().unwrap(), line);
}

#[test]
fn a_wait_belongs_to_the_fault_in_which_it_ends() {
    let moment = |at_s, ms| json!({ "at_s": at_s, "max_ms": ms, "p99_ms": ms });
    let moments = [(2.9, 600), (5.0, 9), (11.9, 2500), (14.0, 500), (15.0, 9), (16.0, 9)];
    let mut report = json!({
        "marks": [{ "kind": "fault", "from_s": 3.0 }, { "kind": "fault", "from_s": 12.0 }],
        "delay_over_time": moments.map(|(at_s, ms)| moment(at_s, ms)),
    });
    let read = |key, report: &_| (Measure::named(key).unwrap().read)(report);
    assert_eq!(read("first", &report), Some(0.6));
    assert_eq!(read("second", &report), Some(2.5));
    assert_eq!(read("normal", &report), Some(12.0));
    report["delay_over_time"][5] = moment(16.0, 300);
    assert_eq!(read("normal", &report), None);
}

fn in_checkout(path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).expect(path)
}

#[test]
fn each_benchmark_of_the_catalog_has_a_valid_workload() {
    let catalog = Catalog::parse(&in_checkout("testing/figures/benchmarks.toml")).unwrap();
    for benchmark in catalog.benchmarks {
        let words: Vec<_> = benchmark.run.split_whitespace().collect();
        let changes = words.windows(2).filter(|pair| pair[0] == "--change");
        let changes: Vec<_> = changes.map(|pair| pair[1].to_owned()).collect();
        let workload = Workload::parse(&in_checkout(words[0])).expect(&benchmark.name);
        workload.changed(&changes, &[]).expect(&benchmark.name);
    }
}

#[test]
fn the_pages_of_benchmarks_show_the_results() {
    let catalog = Catalog::parse(&in_checkout("testing/figures/benchmarks.toml")).unwrap();
    let lines = line::parse_all(&in_checkout("testing/figures/results.txt")).unwrap();
    let mut pages = PAGES.map(in_checkout);
    page::fill(&mut pages, &catalog, &lines).unwrap();
    assert!(pages == PAGES.map(in_checkout), "run `decant-lab figures write`");
}
