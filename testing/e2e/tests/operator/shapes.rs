//! Checking a build against a cluster's shapes, without joining it.

use std::{fs, process::Stdio};

use anyhow::Result;
use decant_harness::cluster::{Plan, tethered};
use decant_harness::stage::Stage;

use crate::command::{Exits, decant, has};

const NODE: &str = env!("CARGO_BIN_EXE_scenario-node");

fn run(game: &str, arguments: &[&str], code: i32) -> Result<String> {
    let mut command = tethered(NODE);
    command.env("SCENARIO_GAME", game).args(arguments);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).exits_with(code)
}

#[test]
fn a_build_is_checked_against_the_shapes_of_a_cluster_or_of_a_release() -> Result<()> {
    let stage =
        Stage::start(Plan { nodes: 3, arguments: vec!["knights-1".into()], ..Plan::new(NODE) })?;
    let file = tempfile::NamedTempFile::new()?;
    let check = |game, code| run(game, &["--check-shapes", file.path().to_str().unwrap()], code);
    let save = |output: String| fs::write(&file, output.split('\0').next().unwrap());

    save(decant(&stage, "shapes").exits_with(0)?)?;
    has(&check("knights-2", 0)?, "would admit this build")?;
    has(&check("knights-2-unversioned", 2)?, "Raise the version in `Game::new` above 1")?;

    save(format!("\u{feff}{}", run("knights-2", &["--shapes"], 0)?))?;
    has(&check("knights-1", 2)?, "the field `pets` is gone")?;
    save(String::new())?;
    has(&check("knights-1", 2)?, "what `decant shapes` prints")
}
