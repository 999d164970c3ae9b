//! What is deleted leaves every disk and the object store within `protocol.erase_within_ms`.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use decant::{Actor, Ref};
use decant_e2e::hazards::{
    arena::{Arena, Play},
    guild::{Member, Prompt},
};
use decant_harness::{
    check,
    cluster::{Cluster, Plan, retry},
    eventually,
    raw::RawClient,
    stage::Stage,
};

use crate::{
    HASTE,
    actors::{await_sleep, visit},
    command::{Exits, decant},
    plan,
};

const ERASE_WITHIN: Duration = Duration::from_secs(20);
const SECRET: &str = "a secret of";

/// The files under `folder` that hold this text.
pub(crate) fn files_with(folder: &Path, text: &str) -> Vec<PathBuf> {
    let search = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => Vec::from_iter(memchr::memmem::find(&bytes, text.as_bytes()).map(|_| path)),
        Err(_) => files_with(&path, text),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().flat_map(|it| search(it.path())).collect()
}

fn on_disks(cluster: &Cluster, text: &str) -> Vec<PathBuf> {
    cluster.running().iter().flat_map(|node| files_with(&cluster.data_dir(node), text)).collect()
}

fn secret<A>(actor: &Ref<A>) -> String {
    format!("{SECRET} {}.", actor.key())
}

#[test]
fn no_file_holds_a_deleted_actors_data_after_the_stated_time() -> Result<()> {
    let setting = format!("protocol.erase_within_ms={}", ERASE_WITHIN.as_millis());
    let plan = Plan { arguments: vec!["hazards-1".into()], ..plan(4) };
    let stage = Stage::start(plan.with(&HASTE).with(&[&setting]))?;
    let [sleeper, reborn, deserted] = ["sleeper", "reborn", "deserted"].map(Member::at);
    let saved = Arena::at("saved");
    // These share objects with the others, and outweigh them, so that those don't become sparse.
    let neighbours: Vec<_> = (0..24).map(Member::at).collect();
    let motto = "x".repeat(4000);
    // Logs are overwritten as time passes, so each secret is looked for as soon as it is written.
    let is_logged = |secret: String| {
        check!(!on_disks(&stage, &secret).is_empty(), "the search can't see {secret:?} in a log")
    };
    for member in [&sleeper, &reborn, &deserted] {
        visit(&stage, member, Prompt::SetMotto(secret(member)))?;
        is_logged(secret(member))?;
    }
    visit(&stage, &saved, Play::Load { map_bytes: 0, trace: secret(&saved).into() })?;
    is_logged(secret(&saved))?;
    for neighbour in &neighbours {
        visit(&stage, neighbour, Prompt::SetMotto(motto.clone()))?;
    }
    // This client never confirms its answer, so the actor keeps that.
    let mut deserter =
        RawClient::resumable(&stage, &secret(&deserted), 1).map_err(anyhow::Error::msg)?;
    deserter.subscribe(deserted.address()).map_err(anyhow::Error::msg)?;
    deserter.post(Some(1), "prompt", Prompt::Show);
    let secrets = [secret(&sleeper), secret(&reborn), secret(&deserted), secret(&saved)];
    for secret in &secrets {
        let is_stored = || !files_with(&stage.snapshots_dir(), secret).is_empty();
        eventually(|| check!(is_stored(), "the search can't see {secret:?} in the store"))?;
    }
    await_sleep(&stage, &sleeper)?;
    // A drained node writes nothing more. So nothing overwrites its files, and no checkpoint ends
    // its claim to the objects that it wrote.
    stage.drain(&stage.location(&sleeper)?.node)?;

    for actor in [sleeper.address(), reborn.address(), deserted.address(), saved.address()] {
        decant(&stage, &format!("actor delete {actor}")).exits_with(0)?;
    }
    let next_life = stage.backend(&reborn)?;
    assert_eq!(next_life.ask(Prompt::Show)?.motto, "");
    retry(ERASE_WITHIN, || {
        let left = [on_disks(&stage, SECRET), files_with(&stage.snapshots_dir(), SECRET)].concat();
        check!(left.is_empty(), "deleted data is still in {left:#?}")
    })?;

    stage.crash_owner(&neighbours[0])?;
    for neighbour in &neighbours {
        assert_eq!(visit(&stage, neighbour, Prompt::Show)?.motto, motto);
    }
    Ok(())
}

/// The next life doesn't wait if a checkpoint comes between the deletion and the crash.
#[test]
fn a_deleted_actors_data_is_erased_though_its_next_life_waits_for_a_build() -> Result<()> {
    let setting = format!("protocol.erase_within_ms={}", ERASE_WITHIN.as_millis());
    let plan = Plan { arguments: vec!["hazards-1".into()], ..plan(4) };
    let settings =
        ["protocol.checkpoint_interval_ms=1500", "protocol.garbage_interval_ms=500", &setting];
    let (stage, member) = (Stage::start(plan.with(&settings))?, Member::at("reborn"));
    visit(&stage, &member, Prompt::SetMotto(secret(&member)))?;
    let stored = || files_with(&stage.snapshots_dir(), SECRET);
    eventually(|| check!(!stored().is_empty(), "the search can't see it in the store"))?;

    decant(&stage, &format!("actor delete {}", member.address())).exits_with(0)?;
    stage.backend(&member)?.ask(Prompt::Show)?;
    let (nodes, program) = (stage.running(), &stage.plan().program);
    stage.kill_together(&nodes)?;
    nodes.iter().try_for_each(|node| stage.restart_with(node, program, &["hazards-2"]))?;
    stage.wait_settled()?;
    retry(ERASE_WITHIN, || check!(stored().is_empty(), "it is still in the store"))
}
