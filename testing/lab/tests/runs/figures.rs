//! `decant-lab figures`, from real runs to a page.

use std::{fs, process::Command};

use super::{DRAIN, LAB, SMALL, fresh_folder};

const CATALOG: &str = r#"
[[benchmark]]
name = "small"
table = "all"
about = "a drain and a kill"
run = "small.toml --snapshots folder --change cluster.nodes=5 --event at_s=2,do='kill'"
figures = [
    "main <= 1e6", "rise", "drain", "p50", "p99", "rate >= 1e6", "cpu", "cores", "mb", "fault",
    "first", "start", "watch", "read", "share",
]

[[benchmark]]
name = "broken"
table = "all"
about = "no workload"
run = "absent.toml"
figures = ["main <= 1e6"]
"#;

#[test]
fn real_runs_fill_a_table_and_one_without_a_report_has_failed() {
    let folder = fresh_folder("figures");
    let write = |name, text: &str| fs::write(folder.join(name), text).unwrap();
    write("small.toml", &format!("{SMALL}{DRAIN}"));
    write("catalog.toml", CATALOG);
    write("page.md", "<!-- figures: all --><!-- end of figures -->");
    write("broken-1.json", r#"{"passed": true}"#);
    let figures = |args: &[&str]| {
        let mut command = Command::new(LAB);
        command.args(["figures", "--catalog=catalog.toml", "--results=results.txt"]).args(args);
        command.current_dir(&folder).output().unwrap()
    };

    let ran = figures(&["run", "--runs=1", "--commit=abc", "--reports=."]);
    assert_eq!(ran.status.code(), Some(1), "{ran:?}");
    assert_eq!(ran.stdout, fs::read(folder.join("results.txt")).unwrap());
    assert!(figures(&["write", "page.md"]).status.success());

    let page = fs::read_to_string(folder.join("page.md")).unwrap();
    let (small, broken) = page.split_once("`broken`").unwrap();
    for wanted in ["| 1,000,000 | met |", "| 1,000,000 | **missed** |", "| every check | passed |"]
    {
        assert!(small.contains(wanted), "{page}");
    }
    assert!(!small.contains("none"), "{page}");
    assert!(broken.contains("**failed** (no report)") && broken.contains("ran at abc"), "{page}");
    fs::remove_dir_all(folder).unwrap();
}
