//! `decant status` never says "problems none" while something is stopped, looping or unwritable.

use std::{fs, process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use decant_core::api::operator::Command as Order;
use decant_harness::{
    cluster::{Cluster, DirectoryKind, NetworkKind, Plan, retry},
    crowd::Crowd,
    raw::RawClient,
    say_skipped,
};
use nix::{sys::ptrace, unistd::Pid};
use rustix::process::{self, Signal};

use crate::{
    command::{Exits, PATIENCE, decant, has},
    plan,
};

fn embedded(nodes: usize) -> Plan {
    Plan { directory: DirectoryKind::Embedded, ..plan(nodes) }
}

fn reports(cluster: &Cluster, words: &str) -> Result<()> {
    retry(Duration::from_secs(20), || has(&decant(cluster, "status").exits_with(6)?, words))
}

fn is_well(cluster: &Cluster) -> Result<()> {
    retry(PATIENCE, || decant(cluster, "status").exits_with(0).map(drop))
}

#[test]
fn a_cluster_in_which_no_node_can_serve_is_a_problem() -> Result<()> {
    let cluster = Cluster::launch(embedded(2).with(&["protocol.replicas=3"]))?;
    reports(&cluster, "it takes 3 active nodes to begin")?;

    cluster.kill_together(&cluster.running())?;
    cluster.directory().kill_all()?;
    cluster.restart("n1")?;
    reports(&cluster, "no node is active")?;
    reports(&cluster, "n1: the directory is unreachable")?;

    cluster.directory().start_all()?;
    cluster.restart("n2")?;
    cluster.add(1)?;
    is_well(&cluster)
}

#[test]
fn a_node_that_restarts_in_a_loop_is_a_problem_also_between_its_restarts() -> Result<()> {
    let cluster = Cluster::start(embedded(4))?;
    for _ in 0..3 {
        cluster.terminate_keeping_disk("n2")?;
        cluster.restart("n2")?;
        cluster.wait_settled()?;
    }
    is_well(&cluster).context("restarts that were planned are no loop")?;
    for _ in 0..3 {
        cluster.kill("n2")?;
        cluster.restart("n2")?;
        cluster.wait_settled()?;
    }
    reports(&cluster, "n2: it keeps restarting")
}

#[test]
fn a_disk_that_hangs_is_a_problem() -> Result<()> {
    let cluster = Cluster::start(embedded(4))?;
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid("n2")?))?.flatten();
    let mut writers = threads.filter(|thread| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|name| name == "store-writer\n")
    });
    let writer = writers.next().context("no thread writes the log")?.file_name();
    let writer = Pid::from_raw(writer.to_string_lossy().parse()?);
    // This stops that one thread, as a write that never returns does.
    if ptrace::seize(writer, ptrace::Options::empty()).is_err() {
        say_skipped("this system doesn't let a test stop a thread of its child");
        return Ok(());
    }
    ptrace::interrupt(writer)?;
    let reported = reports(&cluster, "n2: its disk doesn't finish a write");
    ptrace::detach(writer, None)?;
    reported.and_then(|()| is_well(&cluster))
}

/// A plain client can't hand over, so it holds the drain of its node.
#[test]
fn a_blocked_drain_shows_whoever_ordered_it() -> Result<()> {
    let cluster = Cluster::start(Plan { network: NetworkKind::NoDoors, ..embedded(5) })?;
    let players = ["n1", "n2"].map(|node| RawClient::joined(&cluster, node, "counter/1"));
    cluster.command("n1", Order::Drain)??;
    retry(PATIENCE, || has(&decant(&cluster, "status").exits_with(0)?, "n1: blocked: 1 clients"))?;

    let pid = process::Pid::from_raw(cluster.pid("n2")?.try_into()?).context("no process")?;
    process::kill_process(pid, Signal::TERM)?;
    reports(&cluster, "n2: it was told to stop, and its drain is blocked: 1 clients")?;
    let status = decant(&cluster, "status --json").json(6)?;
    for node in ["n1", "n2"] {
        has(&status["drains"][node]["blocked"].to_string(), "closed just before the deadline")?;
    }

    drop(players);
    retry(PATIENCE, || has(&cluster.log("n2"), "drained; safe to switch off"))
}

/// Runs `etcdctl` in the cluster's network.
pub(crate) fn etcdctl(cluster: &Cluster, arguments: &[&str]) -> Result<bool> {
    let mut command = Command::new("etcdctl");
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command.arg(format!("--endpoints={}", cluster.directory().endpoints().join(",")));
    Ok(command.args(arguments).output()?.status.success())
}

#[test]
fn a_full_etcd_is_named_and_refuses_a_drain_at_once() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let players = Crowd::start(&cluster)?;
    cluster.directory().raise_no_space_alarm()?;
    ensure!(!etcdctl(&cluster, &["put", "key", "value"])?, "etcd still takes writes");
    reports(&cluster, "n1, n2, n3, n4: etcd is full")?;
    has(&decant(&cluster, "drain n2 --timeout 20s").exits_with(5)?, "directory")?;

    ensure!(etcdctl(&cluster, &["alarm", "disarm"])?);
    is_well(&cluster)?;
    decant(&cluster, "drain n2").exits_with(0)?;
    players.finish_undisturbed()
}
