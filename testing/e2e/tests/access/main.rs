//! Who gets in, what strangers and subjects may cost a node, and credentials that change.

#[path = "../operator/command.rs"]
#[allow(dead_code, reason = "the operator's tests use the rest")]
mod command;
mod files;
mod input;
mod oidc;
mod order;
mod provider;
mod reloading;
mod renewals;
mod strangers;
mod subjects;
mod tokens;

use std::{
    net::TcpStream,
    sync::{Mutex, MutexGuard, PoisonError},
};

use anyhow::{Context, Result};
use decant_harness::{
    check,
    cluster::{Cluster, DirectoryKind, NetworkKind, Plan},
    eventually,
    raw::{RawClient, dial},
    stage::Stage,
};
use decant_wire::{Code, Failure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const GAME: &str = env!("CARGO_BIN_EXE_scenario-node");

fn plan(nodes: usize, settings: &[&str]) -> Plan {
    let (directory, network) = (DirectoryKind::Embedded, NetworkKind::Loopback);
    Plan { nodes, directory, network, ..Plan::new(GAME) }.with(settings)
}

fn start(nodes: usize, settings: &[&str]) -> Result<Stage> {
    Stage::start(plan(nodes, settings))
}

/// A plain connection that has shown this token.
fn log_in(cluster: &Cluster, node: &str, token: &str) -> Result<RawClient, Failure> {
    let mut client = RawClient::stranger(cluster, node);
    client.hello(token, None).map(|()| client)
}

fn player_token(cluster: &Cluster, subject: &str) -> String {
    cluster.token(subject, &["*"], false)
}

/// Checks that something was refused with this code, and for a reason that has these words.
fn is_refused<T>(outcome: Result<T, Failure>, code: Code, words: &str) -> Result<()> {
    let why = outcome.err().with_context(|| format!("it was not refused for {words:?}"))?;
    check!(why.code == code && why.reason.contains(words), "{why} is not {code:?}: {words}")
}

/// Waits until `n1` has counted a refusal for this reason.
fn is_counted(cluster: &Cluster, reason: &str) -> Result<()> {
    eventually(|| check!(cluster.refusals("n1", reason)? > 0, "no refusal for {reason}"))
}

/// Connections that say nothing.
fn idlers(address: &str, count: usize) -> Vec<TcpStream> {
    (0..count).map(|_| dial(address)).collect()
}

/// The right to open thousands of files, which one test has at a time. `None` if the system allows
/// too few, and the test is to return.
fn many_files() -> Option<MutexGuard<'static, ()>> {
    static TURN: Mutex<()> = Mutex::new(());
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    if maximum.is_some_and(|files| files < 20_000) {
        decant_harness::say_skipped("it needs 20,000 open files; raise `ulimit -Hn`");
        return None;
    }
    Some(TURN.lock().unwrap_or_else(PoisonError::into_inner))
}
