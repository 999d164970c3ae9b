//! A backup's own bucket or folder: its objects, and its manifest, which comes last.
//!
//! The objects are under the home of the cluster that wrote them, as in its own store. A restored
//! cluster is another one, and copies them into a home of its own.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use decant_core::api::backup::{Manifest, Part};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Objects, Options, backend::Backend, marker::MARKERS, requests, requests::Service,
};

const MANIFEST: &str = "manifest.json";
/// A request that moves an object is tried this often, so that one failure doesn't undo hours.
const TRIES: u32 = 4;
const PAUSE: Duration = Duration::from_millis(500);
const COPIES_AT_ONCE: usize = 4;

/// The manifest as it is stored.
#[derive(Serialize, Deserialize)]
struct Stored {
    /// What the keys of the backup's objects start with.
    home: String,
    #[serde(flatten)]
    manifest: Manifest,
}

impl Objects {
    /// Starts to store an object in the backup at `place`. `then` must not block.
    pub fn export(
        &self,
        place: Options,
        (key, parts): (String, Vec<Bytes>),
        then: impl FnOnce(Result<(), Error>) + Send + 'static,
    ) {
        let home = self.service.marker().map(|marker| marker.home());
        self.threads.handle.spawn(async move {
            then(async { put(&open(place)?, home? + &key, parts).await }.await);
        });
    }

    /// Checks that a new backup may go to `place`. With a manifest, also completes that backup.
    pub async fn close_backup(
        &self,
        place: Options,
        manifest: Option<Manifest>,
    ) -> Result<(), Error> {
        self.run(|store| async move {
            let (backup, home) = (open(place)?, store.marker()?.home());
            let backend = &backup.backend;
            if !backend.list(MARKERS).await?.is_empty() {
                return Err(unfit("a cluster keeps its actors there; name an empty place"));
            } else if !backend.list(MANIFEST).await?.is_empty() {
                return Err(unfit("a backup is there already; name an empty place"));
            }
            // Whoever drops the backup by its prefix would delete all else that is there.
            if let Some((key, _)) =
                backend.list("").await?.iter().find(|it| !it.0.starts_with(&home))
            {
                return Err(unfit(format!("{key} is there; name an empty place")));
            }
            let Some(manifest) = manifest else { return Ok(()) };
            let strays =
                require_parts(backend, &home, &manifest.parts).await.map_err(|why| match why {
                    Error::Options(why) => {
                        unfit(format!("{why}; a folder must be shared by all nodes"))
                    }
                    other => other,
                })?;
            let text = serde_json::to_vec_pretty(&Stored { home, manifest })
                .expect("a manifest is plain data");
            put(&backup, MANIFEST.into(), vec![text.into()]).await?;
            // What earlier attempts left behind does no harm if it stays.
            let _ = backend.delete(&strays).await;
            Ok(())
        })
        .await
    }

    /// The manifest of the backup at `place`, if that is complete.
    pub async fn read_backup(&self, place: Options) -> Result<Manifest, Error> {
        self.run(|_| async move {
            let backup = open(place)?;
            let Stored { home, manifest } = read_manifest(&backup).await?;
            require_parts(&backup.backend, &home, &manifest.parts).await?;
            Ok(manifest)
        })
        .await
    }

    /// Copies the objects with these keys from the backup at `place` into the cluster's store, unless
    /// they are there. So nodes that each take the keys in another order share the work.
    pub async fn import(&self, place: Options, keys: Vec<String>) -> Result<(), Error> {
        self.run(|store| async move {
            let backup = open(place)?;
            let (old_home, home) = (read_manifest(&backup).await?.home, store.marker()?.home());
            let copy = |key: String| {
                let (backup, store) = (backup.clone(), store.clone());
                let (from, key) = (format!("{old_home}{key}"), format!("{home}{key}"));
                async move {
                    if store.backend.size(&key).await.is_ok() {
                        return Ok(());
                    }
                    let size = patiently(|| backup.backend.size(&from)).await?;
                    put(&store, key, vec![get(&backup, from, size).await?]).await
                }
            };
            stream::iter(keys).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect().await
        })
        .await
    }
}

fn open(place: Options) -> Result<Arc<Service>, Error> {
    Ok(Arc::new(Service::new(Backend::new(place)?)))
}

fn unfit(why: impl Into<String>) -> Error {
    Error::Options(why.into())
}

async fn read_manifest(backup: &Arc<Service>) -> Result<Stored, Error> {
    let text = get(backup, MANIFEST.into(), 0).await.map_err(|why| match why {
        Error::Missing => unfit(format!("it has no {MANIFEST}, so it is no finished backup")),
        other => other,
    })?;
    serde_json::from_slice(&text)
        .map_err(|why| unfit(format!("its {MANIFEST} is unreadable: {why}")))
}

/// Checks that every object of every part is there. Returns the keys of any others.
async fn require_parts(
    backend: &Backend,
    home: &str,
    parts: &[Part],
) -> Result<Vec<String>, Error> {
    let mut found: BTreeMap<_, _> = backend.list(home).await?.into_iter().collect();
    for part in parts {
        let sizes = part.keys().map(|key| found.remove(&format!("{home}{key}")));
        if sizes.sum::<Option<u64>>() != Some(part.bytes) {
            let prefix = &part.prefix;
            return Err(unfit(format!(
                "an object {home}{prefix}… is missing or has the wrong size"
            )));
        }
    }
    Ok(found.into_keys().collect())
}

async fn put(to: &Arc<Service>, key: String, parts: Vec<Bytes>) -> Result<(), Error> {
    patiently(|| {
        let (this, key, parts) = (to.clone(), key.clone(), parts.clone());
        let bytes = requests::size(&parts);
        to.lanes.upload(Instant::now(), bytes, async move { this.backend.put(&key, parts).await })
    })
    .await
}

async fn get(from: &Arc<Service>, key: String, bytes: u64) -> Result<Bytes, Error> {
    patiently(|| {
        let (this, key) = (from.clone(), key.clone());
        let read = async move { Ok(this.backend.open(&key, None).await?.bytes().await?) };
        from.lanes.run(Instant::now(), bytes, read)
    })
    .await
}

async fn patiently<T, F: Future<Output = Result<T, Error>>>(
    call: impl Fn() -> F,
) -> Result<T, Error> {
    for _ in 1..TRIES {
        match call().await {
            Err(Error::Unreachable(_)) => sleep(PAUSE).await,
            result => return result,
        }
    }
    call().await
}
