//! Keeps the node's memory of the directory on its disk.

use std::{path::PathBuf, sync::Arc, time::Duration};

use serde::Serialize;
use tokio::{task::spawn_blocking, time::sleep};

use super::Shared;
use crate::{
    files,
    memory::{MARK_FILE, MEMORY_FILE, encode},
};

const INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn run(shared: Arc<Shared>, folder: PathBuf) {
    let marks = async {
        let mut trusted = shared.trusted.subscribe();
        while trusted.changed().await.is_ok() {
            let mark = shared.memory().mark.clone();
            if let Some(mark) = mark
                && !save(folder.join(MARK_FILE), mark).await
            {
                trusted.mark_changed();
            }
            sleep(INTERVAL).await;
        }
    };
    let memories = async {
        loop {
            shared.outage.notified().await;
            keep_through_outage(&shared, folder.join(MEMORY_FILE)).await;
        }
    };
    tokio::join!(marks, memories);
}

/// A save can fail, and answers that were on their way can still come after an outage has begun.
async fn keep_through_outage(shared: &Shared, path: PathBuf) {
    let mut saved = None;
    loop {
        let unsaved =
            Some(shared.memory()).filter(|it| saved != Some(it.extent())).map(|it| it.clone());
        if let Some(memory) = unsaved {
            let extent = memory.extent();
            saved = save(path.clone(), memory).await.then_some(extent);
        }
        sleep(INTERVAL).await;
        if shared.memory().reachable {
            return;
        }
    }
}

/// Returns whether it is on the disk.
async fn save(path: PathBuf, value: impl Serialize + Send + 'static) -> bool {
    let write = move || files::replace(&path, &encode(&value));
    let note = |error: &_| tracing::warn!(%error, "could not note how far the directory has come");
    spawn_blocking(write).await.is_ok_and(|it| it.inspect_err(note).is_ok())
}
