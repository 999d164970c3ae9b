//! Clients talk on while the nodes under them are drained, killed and frozen.

use std::collections::BTreeSet;

use anyhow::Result;
use decant_core::api::operator::Command;
use decant_harness::{
    cluster::{Cluster, Disk, NetworkKind, Plan},
    say_skipped,
};

use crate::{
    plan,
    program::Program,
    rust_talker::RustTalker,
    talk::{LOBBY, Order, Talk},
};

fn both_libraries(cluster: &Cluster) -> Result<Talk> {
    let rust = RustTalker::start(cluster, &cluster.doors(), "rust")?;
    let node = Program::start(cluster, &cluster.doors(), "library-in-node")?;
    let browser = Program::start(cluster, &cluster.doors(), "library-in-browser")?;
    Talk::start(vec![Box::new(rust), Box::new(node), Box::new(browser)])
}

pub(crate) fn lobby_host(cluster: &Cluster) -> Result<String> {
    Ok(cluster.locate(&[LOBBY.parse()?])?.remove(0).node)
}

#[test]
fn both_libraries_hand_over_when_sockets_cannot_move() -> Result<()> {
    let cluster = Cluster::start(Plan { network: NetworkKind::Loopback, ..plan() })?;
    let mut talk = both_libraries(&cluster)?;
    for node in cluster.running() {
        cluster.drain(&node)?;
        cluster.switch_off(&node, Disk::Kept)?;
        talk.wait_for_progress()?;
        cluster.restart(&node)?;
        cluster.wait_settled()?;
    }
    for report in talk.finish()? {
        assert!(report.handovers >= 1, "{} never handed over", report.name);
        assert_eq!(report.resumes, 0, "{}'s connection broke", report.name);
    }
    Ok(())
}

#[test]
fn both_libraries_hand_over_through_a_load_balancer_that_is_slow_to_notice() -> Result<()> {
    let plan = Plan { nodes: 6, network: NetworkKind::Haproxy, ..plan() };
    let cluster = Cluster::start(plan.with(&["balancer.notice_ms=1000"]))?;
    let mut talk = both_libraries(&cluster)?;
    let holders = talk.0.iter_mut().map(|talker| talker.node());
    let holders: BTreeSet<_> = holders.collect::<Result<_>>()?;
    for node in &holders {
        cluster.command(node, Command::Drain)??;
    }
    for node in &holders {
        cluster.drain(node)?;
        cluster.switch_off(node, Disk::Empty)?;
    }
    talk.wait_for_progress()?;
    for report in talk.finish()? {
        assert!(report.handovers >= 1, "{} never handed over", report.name);
        assert_eq!(report.resumes, 0, "{}'s connection broke", report.name);
    }
    Ok(())
}

#[test]
fn both_libraries_resume_when_their_node_is_killed_or_falls_silent() -> Result<()> {
    let cluster = Cluster::start(plan())?;
    let mut talk = both_libraries(&cluster)?;
    let kill = |node: String, talk: &mut Talk| {
        cluster.kill(&node)?;
        talk.wait_for_progress()?;
        cluster.restart(&node)?;
        cluster.wait_settled()
    };
    kill(lobby_host(&cluster)?, &mut talk)?;
    for talker in 0..talk.0.len() {
        if talk.0[talker].order(Order::Report)?.resumes == 0 {
            kill(talk.0[talker].node()?, &mut talk)?;
        }
        let frozen = talk.0[talker].node()?;
        cluster.pause(&frozen)?;
        talk.wait_for_progress()?;
        cluster.resume(&frozen)?;
        cluster.wait_settled()?;
    }
    for report in talk.finish()? {
        assert!(report.resumes >= 2, "{} resumed {} times", report.name, report.resumes);
    }
    Ok(())
}

/// The browser program fails at a second `open`, at any `close`, and at a delivery out of order.
/// It also plays the example's page, which must end up on its first socket too.
#[test]
fn a_browser_keeps_one_plain_websocket_while_every_node_is_destroyed() -> Result<()> {
    let cluster = Cluster::start(plan())?;
    let rust = RustTalker::start(&cluster, &cluster.doors(), "rust")?;
    let mut talk = Talk::start(vec![
        Box::new(Program::start(&cluster, &cluster.doors(), "plain-browser")?),
        Box::new(rust),
    ])?;
    let (mut originals, first_holder) = (cluster.running(), talk.0[0].node()?);
    if !cluster.moves_sockets() {
        say_skipped(&format!("moving sockets needs root, so {first_holder} is not destroyed"));
        originals.retain(|node| *node != first_holder);
    }
    for node in &originals {
        cluster.add(1)?;
        cluster.wait_settled()?;
        cluster.drain(node)?;
        cluster.switch_off(node, Disk::Empty)?;
        talk.wait_for_progress()?;
    }
    assert!(!originals.contains(&talk.0[0].node()?));
    assert!(!originals.contains(&lobby_host(&cluster)?));
    for report in talk.finish()? {
        assert_eq!(report.resumes, 0, "{}'s connection broke", report.name);
    }
    Ok(())
}
