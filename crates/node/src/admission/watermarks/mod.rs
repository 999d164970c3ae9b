//! Keeps a mark of the directory in the object store, and shows the directory the marks that are there.
//!
//! A node with an old or empty disk can't tell by itself that a directory is an old one. The store outlasts both. A
//! mark is a name, so a late write takes none back, and the store needs no conditional write.

use std::sync::atomic::Ordering::Relaxed;

use decant_core::api::directory::{LIVE, Outcome, Txn};
use decant_directory::{Directory, Watermark};
use decant_objects::{Error, Objects};
use tokio::time::{Instant, sleep};

use super::SnapshotStore;
use crate::tuning::startup::{LOOK_GAP, RETRY, SIGN_GAP};

/// Returns once the directory has all that the store knows of, and the store knows of this start. So no turn of this run
/// is lost unnoticed to a backup of etcd from before it.
pub(super) async fn check(
    directory: &Directory,
    store: &SnapshotStore,
) -> Result<(), crate::error::Error> {
    let objects = &store.objects;
    if !store.attempt(|| async { read(directory, objects).await.map(drop) }).await? {
        // It joins, since the cluster may need its disk. But no actor comes from the store under an unchecked directory.
        objects.awaits_watermarks().store(true, Relaxed);
        return Ok(());
    }
    while !directory.is_current() {
        sleep(LOOK_GAP).await;
    }
    while directory.transact(Txn::default()).await != Outcome::Won {
        sleep(RETRY).await;
    }
    store.attempt(|| raise(directory, objects)).await.map(drop)
}

/// The nodes take turns, so that the store gets about one mark a second while the directory changes. A node without the
/// directory doesn't wait for its turn, and keeps reading, since the directory may be about to be recovered.
pub(super) async fn keep(directory: &Directory, objects: &Objects) {
    let (mut raised, mut due) = (None, Instant::now());
    loop {
        sleep(SIGN_GAP).await;
        let own = directory.watermark();
        let is_due = (own != raised && due <= Instant::now()) || directory.problem().is_some();
        let is_awaited = objects.awaits_watermarks().load(Relaxed);
        if (is_due || is_awaited) && raise(directory, objects).await.is_ok() {
            if is_awaited && (directory.has_reached_watermarks() || directory.catch_up().await) {
                objects.awaits_watermarks().store(!directory.has_reached_watermarks(), Relaxed);
            }
            let nodes = directory.entries(LIVE).len() as u32;
            (raised, due) = (own, Instant::now() + SIGN_GAP * fastrand::u32(..=2 * nodes));
        }
    }
}

async fn read(directory: &Directory, objects: &Objects) -> Result<Vec<Watermark>, Error> {
    let stored = Vec::from_iter(objects.watermarks().await?.iter().flat_map(|it| it.parse()));
    directory.heed(stored.clone());
    Ok(stored)
}

async fn raise(directory: &Directory, objects: &Objects) -> Result<(), Error> {
    let stored = read(directory, objects).await?;
    let is_news = |own: &Watermark| !stored.iter().any(|it| it == own || it.is_above(*own));
    let Some(own) = directory.watermark().filter(is_news) else { return Ok(()) };
    let lower = stored.iter().filter(|it| own.is_above(**it)).map(ToString::to_string);
    objects.replace_watermarks(lower.collect(), own.to_string()).await
}
