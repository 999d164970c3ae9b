//! Whether `snapshots.url` leads to this cluster's object store.
//!
//! A node that has read the cluster's marker notes that on its disk, and needs no answer from the
//! store when it starts again. Otherwise an outage of the store would keep crashed nodes down.

use std::{fs, path::PathBuf, time::Duration};

use decant_admin::Metrics;
use decant_core::{
    api::directory::{Outcome, Txn},
    driver::Event,
};
use decant_directory::Directory;
use decant_names::Names;
use decant_object_store::{Error as StoreError, Finished, Marker, Objects};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::tuning::startup::{NEW_NODE_TRIES_FOR, OLD_NODE_TRIES_FOR, RETRY};
use crate::{
    config::{Config, ConfigError},
    error::Error,
    inbox::{Inbox, Input},
    process::{self, random},
};

/// The directory's key that names the cluster's marker. It is written once.
const MARKER_KEY: &str = "snapshots";
const NOTE_FILE: &str = "snapshots-marker.json";

/// Where a node last read the marker.
#[derive(PartialEq, Serialize, Deserialize)]
struct Note {
    address: String,
    marker: String,
}

pub(crate) struct SnapshotStore {
    pub(crate) objects: Objects,
    note_path: PathBuf,
    /// Only if it is about the store that is configured now.
    note: Option<Note>,
    erase_within: Duration,
}

impl SnapshotStore {
    /// Fails if the address or the access key is wrong, which needs no directory to find out.
    pub(crate) async fn open(
        config: &Config,
        inbox: Inbox,
        metrics: Metrics,
    ) -> Result<Self, Error> {
        let report = move |Finished { id, result, kind, bytes, took }| {
            metrics.observe_object_request(kind, result.as_ref().err(), bytes, took);
            inbox.post(Input::Event(Event::Object(id, result)));
        };
        let objects =
            Objects::open(config.snapshots.options()?, crate::allocator::set_thread_cache, report)
                .map_err(|why| ConfigError::key("snapshots.url", why))?;
        let note_path = config.data_dir.join(NOTE_FILE);
        let note = fs::read(&note_path).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let note = note.filter(|note: &Note| note.address == objects.address());
        let erase_within = config.protocol.settings().erase_within;
        let store = Self { objects, note_path, note, erase_within };
        store.check_access().await.map_err(|why| store.explain(why))?;
        Ok(store)
    }

    async fn check_access(&self) -> Result<(), StoreError> {
        if self.note.is_none() {
            return self.patiently(|| self.objects.check_access()).await;
        }
        // A node that restarts unattended goes on, because nobody would read the error and the
        // cluster needs its disk.
        if process::last_restart().is_some() {
            return Ok(());
        }
        let address = self.objects.address();
        match timeout(OLD_NODE_TRIES_FOR, self.objects.check_access()).await {
            Ok(Ok(())) => {}
            Ok(Err(denied @ StoreError::Denied(_))) => return Err(denied),
            Ok(Err(why)) => tracing::warn!(address, %why, "starting without the object store"),
            Err(_) => tracing::warn!(address, "starting before the object store has answered"),
        }
        Ok(())
    }

    /// Reads the marker that the directory names. The cluster's first node writes it.
    pub(super) async fn recognise(&self, directory: &Directory, cluster: u64) -> Result<(), Error> {
        let named = match directory.value(MARKER_KEY) {
            Some(named) => named,
            None => self.propose(directory, cluster).await?,
        };
        let marker = serde_json::from_str(&named).ok().and_then(|it: String| it.parse().ok());
        let marker: Marker = marker.ok_or_else(|| {
            ConfigError::key("directory", format!("its key {MARKER_KEY} holds {named}"))
        })?;
        let note = Note { address: self.objects.address().into(), marker: marker.to_string() };
        if self.note.as_ref() != Some(&note) {
            let trial = random()?;
            let verified = self.patiently(|| self.objects.verify(marker, trial)).await;
            verified.map_err(|why| self.explain(why))?;
            if let Err(why) = decant_directory::replace_file(&self.note_path, &encode(&note)) {
                tracing::warn!(%why, "this node will need the object store for its next start");
            }
        }
        self.objects.serve(marker, self.erase_within);
        Ok(())
    }

    /// Returns the call's answer, if it has worked. Only a node that knows the store may go on without it.
    pub(super) async fn attempt<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<Option<T>, Error> {
        if self.note.is_some() {
            return Ok(timeout(NEW_NODE_TRIES_FOR, call()).await.ok().and_then(Result::ok));
        }
        self.patiently(call).await.map(Some).map_err(|why| self.explain(why))
    }

    /// Returns the directory's value, which another node may have written first.
    async fn propose(&self, directory: &Directory, cluster: u64) -> Result<String, Error> {
        let marker = Marker { cluster, proposal: random()? };
        let proposed = self.patiently(|| self.objects.propose(marker)).await;
        // No node has ever joined this directory, which may be the empty one that is to replace a lost one.
        if proposed == Err(StoreError::Foreign) {
            directory.erase_memory().await;
        }
        proposed.map_err(|why| self.explain(why))?;
        let mine = format!("\"{marker}\"");
        let expect = vec![(MARKER_KEY.into(), None)];
        let txn = Txn { expect, write: vec![(MARKER_KEY.into(), Some(mine.clone()))] };
        let named = loop {
            let found = match directory.transact(txn.clone()).await {
                Outcome::Won => Some(mine.clone()),
                Outcome::Lost(found) => found.into_iter().find_map(|(_, value)| value),
                Outcome::Unknown => None,
            };
            match found {
                Some(named) => break named,
                None => sleep(RETRY).await,
            }
        };
        if named != mine {
            // A marker that can't be deleted does no harm.
            let _ = self.objects.withdraw(marker).await;
        }
        Ok(named)
    }

    async fn patiently<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T, StoreError> {
        let mut until = Instant::now() + NEW_NODE_TRIES_FOR;
        let mut patience = self.objects.patience();
        loop {
            let result = call().await;
            let before = std::mem::replace(&mut patience, self.objects.patience());
            // The store's time begins once its address is known, and anew once it has answered late.
            if Names::of_process().awaits_first_lookup() || patience > before {
                until = Instant::now() + NEW_NODE_TRIES_FOR;
            }
            match result {
                Err(StoreError::Unreachable(_)) if Instant::now() < until => sleep(RETRY).await,
                result => return result,
            }
        }
    }

    fn explain(&self, why: StoreError) -> Error {
        let problem = format!("{}: {why}", self.objects.address());
        let (key, advice) = match why {
            StoreError::Unreachable(_) | StoreError::Missing | StoreError::Replaced => {
                return Error::Snapshots(problem);
            }
            StoreError::Denied(_) => (
                "snapshots.access_key_id",
                "check it, its secret and snapshots.region; it must get, put, list and delete",
            ),
            StoreError::Options(_) | StoreError::Absent(_) => {
                ("snapshots.url", "correct the address, or make or mount what it names")
            }
            StoreError::Unmarked => (
                "snapshots.url",
                "it must lead to the same store as on the other nodes, so a folder must be shared \
                 by all machines and mounted here",
            ),
            StoreError::Foreign => (
                "snapshots.url",
                "give each cluster a prefix or folder of its own; a new or emptied directory makes \
                 a new cluster",
            ),
        };
        ConfigError::key(key, format!("{problem}; {advice}")).into()
    }
}

fn encode(note: &Note) -> Vec<u8> {
    serde_json::to_vec(note).expect("a note is plain data")
}
