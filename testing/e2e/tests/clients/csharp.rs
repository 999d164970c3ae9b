//! The C# client under Mono, over TLS. Its programs are in `clients/csharp/tests`.

use std::{process::Command, time::Duration};

use anyhow::Result;
use decant_credentials::{Claims, Credentials};
use decant_harness::cluster::{Cluster, Disk, NetworkKind, Plan};
use serde_json::json;

use crate::{
    ROOT,
    faults::lobby_host,
    one_node, plan,
    program::Program,
    rust_talker::RustTalker,
    talk::{Order, Report, Talk},
};

const SUBJECT: &str = "csharp";

pub(crate) fn command(cluster: &Cluster, doors: &[String], program: &str) -> Result<Command> {
    crate::build_clients();
    let short_lived = Claims::new(SUBJECT, ["lobby/*"], Duration::from_secs(15));
    let settings = json!({
        "name": SUBJECT,
        "doors": doors,
        "token": cluster.token(SUBJECT, &["lobby/*", "room/*", "shop/*"], false),
        "short_token": cluster.credentials().mint(&short_lived),
        "certificate": cluster.credentials().door_certificate,
        "other_certificate": Credentials::generate(&[])?.door_certificate,
    });
    let mut command = Command::new("mono");
    command.args(["--debug", "target/csharp/Decant.Tests.exe", program]).current_dir(ROOT);
    command.env("DECANT_TEST_SETTINGS", settings.to_string());
    Ok(command)
}

pub(crate) fn talker(cluster: &Cluster, doors: &[String]) -> Result<Program> {
    Program::spawn(command(cluster, doors, "talker")?)
}

/// The C# client comes first. The Rust client is a witness, which must hear the same.
pub(crate) fn talk(cluster: &Cluster, doors: &[String]) -> Result<Talk> {
    let csharp = talker(cluster, doors)?;
    let witness = RustTalker::start(cluster, doors, "rust")?;
    Talk::start(vec![Box::new(csharp), Box::new(witness)])
}

/// Drains and switches off the node that holds the connection, and then the lobby's.
fn drain_both_ends(cluster: &Cluster) -> Result<Report> {
    let mut talk = talk(cluster, &cluster.doors())?;
    for is_holder in [true, false] {
        let node = if is_holder { talk.0[0].node()? } else { lobby_host(cluster)? };
        cluster.drain(&node)?;
        cluster.switch_off(&node, Disk::Kept)?;
        talk.wait_for_progress()?;
        assert_ne!(talk.0[0].node()?, node);
        cluster.restart(&node)?;
        cluster.wait_settled()?;
    }
    Ok(talk.finish()?.remove(0))
}

fn passes(mut command: Command) -> Result<()> {
    let std::process::Output { status, stdout, stderr } = command.output()?;
    assert!(status.success(), "{}", String::from_utf8_lossy(&[stdout, stderr].concat()));
    Ok(())
}

#[test]
fn its_calls_keep_their_promises() -> Result<()> {
    let cluster = one_node()?;
    passes(command(&cluster, &cluster.doors(), "calls")?)
}

#[test]
fn it_trusts_the_systems_authorities_or_only_what_is_pinned() -> Result<()> {
    let cluster = one_node()?;
    let home = tempfile::tempdir()?;
    let authority = home.path().join("ca.pem");
    std::fs::write(&authority, &cluster.credentials().ca)?;
    let mut install = Command::new("cert-sync");
    install.arg("--user").arg(authority).env("XDG_CONFIG_HOME", home.path());
    passes(install)?;
    let mut trust = command(&cluster, &cluster.doors(), "trust")?;
    trust.env("XDG_CONFIG_HOME", home.path());
    passes(trust)
}

#[test]
fn it_renews_a_token_on_the_open_connection() -> Result<()> {
    let cluster = one_node()?;
    passes(command(&cluster, &cluster.doors(), "renewal")?)
}

#[test]
fn it_keeps_its_socket_through_drains() -> Result<()> {
    let cluster = Cluster::start(plan())?;
    if !cluster.skips_without_root() {
        let Report { handovers, resumes, .. } = drain_both_ends(&cluster)?;
        assert_eq!((handovers, resumes), (0, 0), "it changed its connection");
    }
    Ok(())
}

fn hands_over(plan: Plan) -> Result<()> {
    let Report { handovers, resumes, .. } = drain_both_ends(&Cluster::start(plan)?)?;
    assert!(handovers >= 1, "it never handed over");
    assert_eq!(resumes, 0, "its connection broke");
    Ok(())
}

#[test]
fn it_hands_over_when_sockets_cannot_move() -> Result<()> {
    hands_over(Plan { network: NetworkKind::Loopback, ..plan() })
}

#[test]
fn it_hands_over_through_a_load_balancer() -> Result<()> {
    hands_over(Plan { network: NetworkKind::Haproxy, ..plan() }.with(&["balancer.notice_ms=1000"]))
}

#[test]
fn it_resumes_when_its_node_is_killed_or_falls_silent() -> Result<()> {
    let cluster = Cluster::start(plan())?;
    let mut talk = talk(&cluster, &cluster.doors())?;
    for is_holder in [true, false] {
        let node = if is_holder { talk.0[0].node()? } else { lobby_host(&cluster)? };
        cluster.kill(&node)?;
        talk.wait_for_progress()?;
        cluster.restart(&node)?;
        cluster.wait_settled()?;
    }
    let before = talk.0[0].order(Order::Report)?.resumes;
    assert!(before >= 1, "it never resumed");

    let frozen = talk.0[0].node()?;
    cluster.pause(&frozen)?;
    talk.wait_for_progress()?;
    cluster.resume(&frozen)?;
    assert!(talk.finish()?[0].resumes > before, "it never left the frozen node");
    Ok(())
}
