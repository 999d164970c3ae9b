//! The load for clusters on other machines, here on loopback.

use std::{thread, time::Duration};

use decant_harness::cluster::{Cluster, NetworkKind, Plan};
use decant_lab::push::{self, Options};

#[test]
fn every_answer_is_checked_through_a_drain() -> anyhow::Result<()> {
    let plan = Plan::new(env!("CARGO_BIN_EXE_decant-lab"));
    let cluster = Cluster::start(Plan { nodes: 4, network: NetworkKind::Loopback, ..plan })?;
    let options = Options {
        doors: cluster.doors(),
        credentials: cluster.credentials_dir(),
        rates: vec![200.0, 400.0],
        seconds: 2,
        connections: 8,
        actors: 10,
        start_at: None,
    };
    let empty = push::run(&Options { actors: 0, ..options.clone() });
    assert!(empty.is_err(), "a load that checks nothing passed: {empty:?}");

    let load = thread::spawn(move || push::run(&options));
    let has_load = || cluster.statuses().iter().map(|node| node.actors).sum::<u64>() >= 80;
    while !has_load() && !load.is_finished() {
        thread::sleep(Duration::from_millis(20));
    }
    cluster.drain("n1")?;
    let outcome = load.join().expect("the load doesn't panic")?;
    assert!(outcome.errors == 0 && outcome.answers > 0, "{outcome:?}");
    Ok(())
}
