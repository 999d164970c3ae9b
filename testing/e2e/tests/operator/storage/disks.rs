//! Disks that are too small for a long outage of the object store.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use anyhow::{Result, ensure};
use decant::Actor;
use decant_harness::{
    PATIENCE, check,
    cluster::{Cluster, Plan},
    eventually,
    ledger::{Account, Audit, Enter, Ledger},
    say_skipped,
};

use super::{await_no_problem, plan};

/// Each node gets a disk of 96 MB, in a mount namespace of its own.
fn on_small_disks(plan: Plan) -> Plan {
    let script = r#"mkdir -p "${2%.toml}" && mount -t tmpfs -o size=96m none "${2%.toml}" && exec "$0" "$@""#;
    let arguments = ["-m", "sh", "-c", script, &plan.program.to_string_lossy()].map(String::from);
    Plan { program: "/usr/bin/unshare".into(), arguments: arguments.into(), ..plan }
}

/// Writes large entries until it is told to stop, and then checks that each is there once.
fn write(cluster: &Cluster, ledger: usize, is_over: &AtomicBool) -> Result<()> {
    let line = cluster.backend(&Ledger::at(ledger))?;
    let writer = |number: usize| format!("{number:050}").repeat(2000);
    let numbers = (0..).take_while(|_| !is_over.load(Relaxed));
    let enter = |number| {
        let entry = Enter { writer: writer(number), number: 1, copy_to: None };
        line.ask_within(3 * PATIENCE, entry).map(|_| number)
    };
    for number in numbers.map(enter).collect::<Result<Vec<_>>>()? {
        let account = line.ask(Audit { writer: writer(number) })?;
        ensure!(account == Account::clean(1), "entry {number} left {account:?}");
    }
    Ok(())
}

#[test]
fn logs_stop_before_the_disks_are_full_and_go_on_when_the_store_is_back() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        say_skipped("small disks need mounts, so run it as root");
        return Ok(());
    }
    let cluster = &Cluster::start(on_small_disks(plan(4)))?;
    let (store, away) = (cluster.snapshots_dir(), cluster.data_dir("away"));
    fs::rename(&store, &away)?;
    let is_over = &AtomicBool::new(false);
    let stand_still = || {
        let turns = || cluster.statuses().iter().map(|it| it.counters.turns).sum::<u64>();
        let before = turns();
        thread::sleep(std::time::Duration::from_secs(2));
        check!(before > 0 && turns() == before, "turns still run")
    };
    let problems = thread::scope(|scope| {
        let start = |ledger| scope.spawn(move || write(cluster, ledger, is_over));
        let writers: Vec<_> = (0..40).map(start).collect();
        let problems = eventually(stand_still).and_then(|()| cluster.problems());
        is_over.store(true, Relaxed);
        // A write that was under way has made the folder anew. A mount would hide that.
        if store.exists() {
            fs::remove_dir_all(&store)?;
        }
        fs::rename(&away, &store)?;
        writers.into_iter().try_for_each(|writer| writer.join().expect("no writer panics"))?;
        problems
    })?;
    let has = |words| problems.iter().any(|problem| problem.contains(words));
    ensure!(has("is nearly full of logs") && !has("the disk failed"), "{problems:?}");
    await_no_problem(cluster)
}
