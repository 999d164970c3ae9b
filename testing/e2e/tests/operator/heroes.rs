//! What the tests of timers and of parked inputs share.

use std::path::PathBuf;

use anyhow::{Context, Result};
use decant::{Actor, Ref};
use decant_core::api::actors::{ActorDetails, ActorName, Condition};
use decant_e2e::gifts::{Diary, Hero, Wish};
use decant_harness::{
    check,
    cluster::{Cluster, Disk, Plan},
    eventually,
};

/// Four nodes of this release, whose actors are quick to sleep.
pub(crate) fn plan(release: u32) -> Plan {
    let plan = Plan { arguments: vec![format!("gifts-{release}")], ..crate::plan(4) };
    plan.with(&["protocol.sleep_after_ms=500", "protocol.checkpoint_interval_ms=200"])
}

/// A file that goes when the cluster does.
pub(crate) fn touch(cluster: &Cluster, name: &str) -> Result<PathBuf> {
    let path = cluster.credentials_dir().with_file_name(name);
    Ok(std::fs::write(&path, "").map(|()| path)?)
}

/// A hero that this node owns.
pub(crate) fn hero_on(cluster: &Cluster, node: &str) -> Result<Ref<Hero>> {
    let heroes: Vec<_> = (0..200).map(Hero::at).collect();
    let addresses: Vec<_> = heroes.iter().map(|hero| hero.address().clone()).collect();
    let mut placed = heroes.into_iter().zip(cluster.locate(&addresses)?);
    Ok(placed.find(|(_, place)| place.node == node).context("it has too small a share")?.0)
}

/// Asks and leaves, so that the hero can sleep.
pub(crate) fn wish(cluster: &Cluster, hero: &Ref<Hero>, wish: Wish) -> Result<Diary> {
    let line = cluster.backend(hero)?;
    let diary = line.ask(wish)?;
    cluster.tasks().block_on(line.channel.leave())?;
    Ok(diary)
}

fn show(cluster: &Cluster, hero: &Ref<Hero>) -> Result<ActorDetails> {
    let (admin, name) =
        (cluster.admin(&cluster.running()[0]), ActorName::Address(hero.address().clone()));
    Ok(cluster.wait(async move { admin.show_actor(&name).await })?)
}

/// Reads the hero's diary as an operator does, since a message would wake it.
pub(crate) fn peek(cluster: &Cluster, hero: &Ref<Hero>) -> Result<Diary> {
    let contents = show(cluster, hero)?.contents.context("its image can't be read")?;
    Ok(serde_json::from_value(contents.state["diary"].clone())?)
}

pub(crate) fn await_diary(
    cluster: &Cluster,
    hero: &Ref<Hero>,
    is_right: impl Fn(&Diary) -> bool,
) -> Result<()> {
    eventually(|| {
        let diary = peek(cluster, hero)?;
        check!(is_right(&diary), "{hero:?} has {diary:?}")
    })
}

pub(crate) fn await_sleep(cluster: &Cluster, hero: &Ref<Hero>) -> Result<()> {
    eventually(|| {
        check!(show(cluster, hero)?.summary.condition == Condition::Asleep, "{hero:?} is awake")
    })
}

pub(crate) fn parked(cluster: &Cluster) -> u64 {
    cluster.statuses().iter().map(|status| status.parked_inputs).sum()
}

pub(crate) fn await_parked(cluster: &Cluster, count: u64) -> Result<()> {
    eventually(|| {
        check!(parked(cluster) == count, "{} inputs are parked, not {count}", parked(cluster))
    })
}

/// Drains each of these nodes, and starts it again with this release.
pub(crate) fn roll(cluster: &Cluster, nodes: &[&str], release: u32) -> Result<()> {
    for node in nodes {
        cluster.drain(node)?;
        restart(cluster, node, release)?;
        cluster.wait_settled()?;
    }
    Ok(())
}

pub(crate) fn restart(cluster: &Cluster, node: &str, release: u32) -> Result<()> {
    cluster.switch_off(node, Disk::Kept)?;
    cluster.restart_with(node, &cluster.plan().program, &[&format!("gifts-{release}")])
}
