//! Keeps the node's memory of the directory on its disk.

use std::{fs, sync::Arc, time::Duration};

use serde::Serialize;
use tokio::{task::spawn_blocking, time::sleep};

use super::{Shared, lock};
use crate::{
    files,
    memory::{MARK_FILE, MEMORY_FILE, encode},
};

const INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn run(shared: Arc<Shared>) {
    let marks = async {
        let mut trusted = shared.trusted.subscribe();
        while trusted.changed().await.is_ok() {
            let mark = shared.memory().mark.clone();
            if let Some(mark) = mark
                && !save(&shared, MARK_FILE, mark).await
            {
                trusted.mark_changed();
            }
            sleep(INTERVAL).await;
        }
    };
    let memories = async {
        loop {
            shared.outage.notified().await;
            keep_through_outage(&shared).await;
        }
    };
    tokio::join!(marks, memories);
}

/// A save can fail, and answers that were on their way can still come after an outage has begun.
async fn keep_through_outage(shared: &Shared) {
    let mut saved = None;
    loop {
        let unsaved =
            Some(shared.memory()).filter(|it| saved != Some(it.extent())).map(|it| it.clone());
        if let Some(memory) = unsaved {
            let extent = memory.extent();
            saved = save(shared, MEMORY_FILE, memory).await.then_some(extent);
        }
        sleep(INTERVAL).await;
        if shared.memory().reachable {
            return;
        }
    }
}

pub(super) async fn erase(shared: &Shared) {
    let folder = shared.folder.clone();
    let erase = move || {
        let Some(folder) = lock(&folder).take() else { return };
        [MARK_FILE, MEMORY_FILE]
            .into_iter()
            .for_each(|name| _ = fs::remove_file(folder.join(name)));
    };
    _ = spawn_blocking(erase).await;
}

/// Returns false if it should be on the disk, and isn't.
async fn save(shared: &Shared, name: &'static str, value: impl Serialize + Send + 'static) -> bool {
    let folder = shared.folder.clone();
    let write = move || {
        lock(&folder).iter().try_for_each(|it| files::replace_text(&it.join(name), encode(&value)))
    };
    let note = |error: &_| tracing::warn!(%error, "could not note how far the directory has come");
    spawn_blocking(write).await.is_ok_and(|it| it.inspect_err(note).is_ok())
}
