//! Doors on the networks that they meet outside a lab: players' links, routers and firewalls.
//!
//! The namespace in which a test's own thread runs is the cluster's router. `make networks` also
//! runs the tests that are ignored here because they are slow.

mod addresses;
mod aws;
mod browser;
mod fronts;
mod link;
mod players;
mod real_links;
mod shared_front;
mod strangers;

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use decant_harness::{
    cluster::{Cluster, DirectoryKind, Namespace, Plan},
    raw::RawClient,
};

const GAME: &str = env!("CARGO_BIN_EXE_scenario-node");
const ROUTER: &str = "10.77.0.1";
const DOORS: &str = "10.77.128.0/24";

/// Four nodes behind a router. Each runs the shell script `setup` whenever it starts.
fn plan(setup: &str) -> Plan {
    // Without namespaces the nodes share this machine's network, which no script may touch.
    let host = fs::read_link(Namespace::host().path()).expect("/proc is mounted");
    let script = format!(
        "if [ \"$(readlink /proc/self/ns/net)\" != '{}' ]; then
             PATH=$PATH:/usr/sbin:/sbin
             ip route replace default via {ROUTER}
             {setup}
         fi
         exec \"$0\" \"$@\"",
        host.display()
    );
    let arguments = vec!["-ec".into(), script, GAME.into()];
    Plan { arguments, directory: DirectoryKind::Embedded, ..Plan::new("sh") }
}

/// `None` if the test must be skipped.
fn start(plan: Plan) -> Result<Option<Cluster>> {
    Ok(Some(Cluster::start(plan)?).filter(|cluster| !cluster.skips_without_root()))
}

/// Runs a script in the calling thread's network, and returns what it prints.
fn shell(script: &str) -> Result<String> {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin\n{script}");
    let output = Command::new("sh").args(["-ec", &script]).output()?;
    ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Copies a file of `deploy/` to `folder` with some values replaced, as an operator would.
fn adapt(file: &str, changes: &[(&str, &str)], folder: &Path) -> Result<String> {
    let original = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(file);
    let mut text = fs::read_to_string(&original)?;
    for (from, to) in changes {
        ensure!(text.contains(from), "{file} has no {from}");
        text = text.replace(from, to);
    }
    let copy = folder.join(original.file_name().context("a file's name")?);
    fs::write(&copy, text)?;
    Ok(copy.display().to_string())
}

fn owner_of(cluster: &Cluster, url: &str) -> Result<String> {
    let door = cluster.overview()?.doors.into_iter().find(|door| door.url == url);
    door.and_then(|door| door.owner).context("the door has no owner")
}

/// Drains the node that has this door, and starts it again on the same machine.
fn restart_owner(cluster: &Cluster, url: &str) -> Result<()> {
    let node = owner_of(cluster, url)?;
    cluster.drain(&node)?;
    cluster.kill(&node)?;
    cluster.restart(&node)?;
    cluster.wait_settled()
}

/// A plain client that has joined a counter of its own.
fn log_in(cluster: &Cluster, url: &str, name: &str) -> Result<RawClient> {
    let mut player = RawClient::stranger_at(cluster, url);
    player.hello(&cluster.token(name, &["counter/*", "puppet/*"], false), None)?;
    player.join(&format!("counter/{name}"))?;
    Ok(player)
}
