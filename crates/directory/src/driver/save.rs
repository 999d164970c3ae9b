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
            if let Some(mark) = mark {
                save(folder.join(MARK_FILE), mark).await;
            }
            sleep(INTERVAL).await;
        }
    };
    let memories = async {
        loop {
            shared.outage.notified().await;
            let memory = shared.memory().clone();
            save(folder.join(MEMORY_FILE), memory).await;
            sleep(INTERVAL).await;
        }
    };
    tokio::join!(marks, memories);
}

async fn save(path: PathBuf, value: impl Serialize + Send + 'static) {
    let write = move || files::replace(&path, &encode(&value));
    if let Ok(Err(error)) = spawn_blocking(write).await {
        tracing::warn!(%error, "could not note how far the directory has come");
    }
}
