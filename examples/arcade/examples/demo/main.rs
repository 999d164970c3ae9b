//! `make demo`: a small cluster under load is drained node by node, while you play in a browser.

mod page;

use std::{
    io::{IsTerminal, stdin},
    process::ExitCode,
    sync::mpsc::{self, RecvTimeoutError},
    time::Duration,
};

use anyhow::Result;
use decant_harness::cluster::{Cluster, DirectoryKind, Disk, Plan};
use decant_lab::{
    run::{self, Options},
    workload::Workload,
};

const BETWEEN_DRAINS: Duration = Duration::from_secs(5);

fn main() -> Result<ExitCode> {
    // The page can reach only one door.
    if let Some(code) = decant_lab::play_part(|_| arcade::game().without_seats()) {
        return Ok(code);
    }
    let workload = Workload::parse(include_str!("workload.toml"))?;
    let plan = Plan { directory: DirectoryKind::Embedded, ..Plan::of_this_program() };
    let mut options = Options::new(plan);
    let cluster = run::start_cluster(&workload, &options)?;
    // The page can reach only the one address that is exposed to it. Without doors that stays on n1.
    options.spared = (!cluster.moves_sockets()).then(|| "n1".into());

    let (game, dashboard) = (page::serve(&cluster)?, cluster.expose(cluster.admin_address("n1"))?);
    let token = cluster.credentials().admin_token.clone();
    let links = format!(
        "\n  Play:       http://{game}/\n  Dashboard:  http://{dashboard}/#token={token}\n"
    );
    println!("{links}");
    let report = run::run_on(&cluster, workload, &options)?;
    println!("\n{report}");

    if stdin().is_terminal() && report.passed {
        println!("{links}\nThe drains go on while you play. Press Enter to end.");
        drain_until_enter(&cluster, options.spared)?;
    }
    Ok(ExitCode::from(u8::from(!report.passed)))
}

fn drain_until_enter(cluster: &Cluster, spared: Option<String>) -> Result<()> {
    let (enter, entered) = mpsc::channel();
    std::thread::spawn(move || enter.send(stdin().lines().next()));
    for node in cluster.running().iter().filter(|node| Some(*node) != spared.as_ref()).cycle() {
        if !matches!(entered.recv_timeout(BETWEEN_DRAINS), Err(RecvTimeoutError::Timeout)) {
            break;
        }
        let drain = cluster.drain(node)?;
        cluster.switch_off(node, Disk::Kept)?;
        println!("drained {node} in {} ms, and rebooted it", drain.elapsed_ms);
        cluster.restart(node)?;
        cluster.wait_settled()?;
    }
    Ok(())
}
