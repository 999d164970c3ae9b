//! A backup's own bucket or folder: its objects, and its manifest, which comes last.
//!
//! The objects are under the home of the cluster that wrote them, as in its own store. A restored
//! cluster is another one, and copies them into a home of its own.
//!
//! An upload that was given up may still be stored, long after a later attempt has succeeded. So
//! nothing is ever deleted here, and each attempt first stores its manifest under a name of its own.
//! `manifest.json` says that some attempt is complete, and the last of those names says which counts.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use decant_core::api::backup::{Manifest, Part, checksum};
use decant_names::Names;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep};

use crate::backend::{self, Backend};
use crate::requests::{self, Service};
use crate::{Error, Objects, Options, marker::MARKERS};

const MANIFEST: &str = "manifest.json";
/// Where each attempt's own manifest is, within the home.
const ATTEMPTS: &str = "manifests/";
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

/// The checksum is of the very text, since a later build may read that into more fields.
#[derive(Serialize, Deserialize)]
struct Sealed<'a> {
    checksum: u64,
    #[serde(borrow)]
    backup: &'a RawValue,
}

impl Stored {
    fn seal(&self) -> Bytes {
        const PLAIN: &str = "a manifest is plain data";
        let text = Bytes::from(serde_json::to_vec_pretty(self).expect(PLAIN));
        let backup = serde_json::from_slice(&text).expect(PLAIN);
        let sealed = Sealed { checksum: checksum([&text[..]]), backup };
        serde_json::to_vec(&sealed).expect(PLAIN).into()
    }

    /// Returns nothing if the text is damaged.
    fn unseal(text: &[u8]) -> Option<Result<Self, serde_json::Error>> {
        let sealed: Sealed = serde_json::from_slice(text).ok()?;
        let text = sealed.backup.get();
        (checksum([text.as_bytes()]) == sealed.checksum).then(|| serde_json::from_str(text))
    }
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

    /// Checks that a new backup may go to `place`. With a manifest, also completes that backup,
    /// which may be tried again with the same manifest.
    pub async fn close_backup(
        &self,
        place: Options,
        manifest: Option<Manifest>,
    ) -> Result<(), Error> {
        self.run(|store| async move {
            let (backup, home) = (open(place)?, store.marker()?.home());
            let (backend, attempts) = (&backup.backend, attempts(&backup, &home).await?);
            let ending = manifest.as_ref().map(|it| format!("-{:020}.json", it.time.0));
            let begun =
                ending.as_ref().and_then(|end| attempts.iter().find(|it| it.ends_with(end)));
            if !backend.list(MARKERS).await?.is_empty() {
                return Err(unfit("a cluster keeps its actors there; name an empty place"));
            } else if begun.is_none() && !backend.list(MANIFEST).await?.is_empty() {
                return Err(unfit("a backup is there already; name an empty place"));
            }
            // Whoever drops the backup by its prefix would delete all else that is there.
            let is_ours = |key: &str| key.starts_with(&home) || key == MANIFEST;
            if let Some((key, _)) = backend.list("").await?.iter().find(|it| !is_ours(&it.0)) {
                return Err(unfit(format!("{key} is there; name an empty place")));
            }
            let (Some(manifest), Some(ending)) = (manifest, ending) else { return Ok(()) };
            require_parts(backend, &home, &manifest.parts).await.map_err(|why| match why {
                Error::Options(why) => {
                    unfit(format!("{why}; a folder must be shared by all nodes"))
                }
                other => other,
            })?;
            // The count orders it after all that were stored before, whatever the clocks say.
            let new = || format!("{home}{ATTEMPTS}{:06}{ending}", attempts.len());
            let (own, text) =
                (begun.cloned().unwrap_or_else(new), Stored { home, manifest }.seal());
            put(&backup, own, vec![text.clone()]).await?;
            // Whatever the last try was told, an earlier one may have been stored.
            let stored = put(&backup, MANIFEST.into(), vec![text]).await;
            stored.map_err(|why| Error::Unreachable(why.to_string()))
        })
        .await
    }

    /// The manifest of the backup at `place`, if that is complete.
    pub async fn read_backup(&self, place: Options) -> Result<Manifest, Error> {
        self.run(|_| async move { Ok(Backup::open(place).await?.manifest) }).await
    }

    /// Copies the objects with these keys and checksums from the backup at `place` into the cluster's
    /// store, unless they are there. So nodes that each take them in another order share the work.
    pub async fn import(&self, place: Options, objects: Vec<(String, u64)>) -> Result<(), Error> {
        self.run(|store| async move {
            let backup = open(place)?;
            let old_home = read_manifest(&backup, MANIFEST.into()).await?.home;
            let home = store.marker()?.home();
            let copy = |(key, expected): (String, u64)| {
                let (backup, store) = (backup.clone(), store.clone());
                let (from, key) = (format!("{old_home}{key}"), format!("{home}{key}"));
                async move {
                    if store.has(&key).await? {
                        return Ok(());
                    }
                    put(&store, key, vec![get_checked(&backup, from, expected).await?]).await
                }
            };
            stream::iter(objects).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect().await
        })
        .await
    }
}

/// A finished backup, which is read on the caller's own Tokio runtime.
pub struct Backup {
    service: Arc<Service>,
    home: String,
    /// What it holds.
    pub manifest: Manifest,
}

impl Backup {
    /// Fails unless the backup at `place` is complete.
    pub async fn open(place: Options) -> Result<Self, Error> {
        let service = open(place)?;
        let Stored { home, manifest } = read_manifest(&service, MANIFEST.into()).await?;
        let manifest = match attempts(&service, &home).await?.pop() {
            Some(last) => read_manifest(&service, last).await?.manifest,
            None => manifest,
        };
        require_parts(&service.backend, &home, &manifest.parts).await?;
        Ok(Self { service, home, manifest })
    }

    /// One of this part's objects, whole and sound.
    pub async fn get(&self, part: &Part, key: &str) -> Result<Bytes, Error> {
        let number = key.strip_prefix(&part.prefix).and_then(|it| it.parse::<usize>().ok());
        let expected = number.and_then(|it| part.checksums.get(it)).ok_or(Error::Missing)?;
        get_checked(&self.service, format!("{}{key}", self.home), *expected).await
    }
}

async fn get_checked(backup: &Arc<Service>, key: String, expected: u64) -> Result<Bytes, Error> {
    let size = patiently(|| backup.backend.size(&key)).await?;
    get(backup, key, size, move |it: Bytes| (checksum([&it[..]]) == expected).then_some(it)).await
}

fn open(place: Options) -> Result<Arc<Service>, Error> {
    Ok(Arc::new(Service::new(Backend::new(place)?)))
}

fn unfit(why: impl Into<String>) -> Error {
    Error::Options(why.into())
}

/// The keys of the attempts' own manifests, the newest last.
async fn attempts(backup: &Service, home: &str) -> Result<Vec<String>, Error> {
    let prefix = format!("{home}{ATTEMPTS}");
    let found = patiently(|| backup.backend.list(&prefix)).await?;
    Ok(found.into_iter().map(|(key, _)| key).collect())
}

async fn read_manifest(backup: &Arc<Service>, key: String) -> Result<Stored, Error> {
    match get(backup, key.clone(), 0, |text| Stored::unseal(&text)).await {
        Ok(stored) => stored.map_err(|why| unfit(format!("its {key} is unreadable: {why}"))),
        Err(Error::Missing) => Err(unfit(format!("it has no {key}, so it is no finished backup"))),
        Err(other) => Err(other),
    }
}

/// Checks that every object of every part is there.
async fn require_parts(backend: &Backend, home: &str, parts: &[Part]) -> Result<(), Error> {
    let found: BTreeMap<_, _> = patiently(|| backend.list(home)).await?.into_iter().collect();
    for part in parts {
        let sizes = part.keys().map(|key| found.get(&format!("{home}{key}")));
        if sizes.sum::<Option<u64>>() != Some(part.bytes) {
            let prefix = &part.prefix;
            return Err(unfit(format!(
                "an object {home}{prefix}… is missing or has the wrong size"
            )));
        }
    }
    Ok(())
}

async fn put(to: &Arc<Service>, key: String, parts: Vec<Bytes>) -> Result<(), Error> {
    patiently(|| {
        let (this, key, parts) = (to.clone(), key.clone(), parts.clone());
        let bytes = requests::size(&parts);
        to.lanes.upload(Instant::now(), bytes, async move {
            // Only a cluster's own store has a marker to tell it from an empty mount point.
            match this.marker() {
                Ok(_) => this.put(&key, parts).await,
                Err(_) => this.backend.put(&key, parts).await,
            }
        })
    })
    .await
}

/// Reads an object until it passes `check`, since the damage may have been on the way.
async fn get<T: Send + 'static>(
    from: &Arc<Service>,
    key: String,
    bytes: u64,
    check: impl Fn(Bytes) -> Option<T> + Copy + Send + Sync + 'static,
) -> Result<T, Error> {
    let read = || {
        let (this, key) = (from.clone(), key.clone());
        from.lanes.download(
            Instant::now(),
            from.backend.gets.time(),
            bytes,
            move |deadline| async move {
                Ok(check(backend::read(this.backend.open(&key, None).await?, &deadline).await?))
            },
        )
    };
    for _ in 0..TRIES {
        if let Some(sound) = patiently(read).await? {
            return Ok(sound);
        }
    }
    Err(unfit(format!("its {key} is damaged; put a sound copy back, or use another backup")))
}

async fn patiently<T, F: Future<Output = Result<T, Error>>>(
    call: impl Fn() -> F,
) -> Result<T, Error> {
    let mut tries = 1;
    while tries < TRIES {
        match call().await {
            Err(Error::Unreachable(_)) => sleep(PAUSE).await,
            result => return result,
        }
        // A try counts only once the store's address is known.
        tries += u32::from(!Names::of_process().awaits_first_lookup());
    }
    call().await
}
