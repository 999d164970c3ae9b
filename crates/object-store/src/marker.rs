//! The object by which nodes recognise their cluster's store.
//!
//! Several nodes may start a cluster at once, and each then proposes a marker under a name of its
//! own. The directory says which one counts. So the store needs no conditional write, and a node
//! whose folder is not the winner's can't mistake its own proposal for the cluster's marker.
//!
//! The marker also names the cluster's *home*, the folder that has all its objects. Two clusters
//! under one prefix therefore share no key, even if no marker is left to warn them.

use std::{fmt, str::FromStr, time::Duration};

use crate::{Error, Objects, backend::Backend, folder, lanes::promptly};

pub(crate) const MARKERS: &str = "_cluster/";
const HOMES: &str = "cluster-";
const TEXT: &str = "A Decant cluster keeps its actors here. Don't delete or change anything.\n";

/// Names a marker.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Marker {
    /// The cluster's identity in its directory.
    pub cluster: u64,
    /// A random number, chosen by the node that proposed the marker.
    pub proposal: u64,
}

impl fmt::Display for Marker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{:016x}", self.cluster, self.proposal)
    }
}

impl FromStr for Marker {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (cluster, proposal) = text.split_once('-').ok_or(())?;
        let number = |digits| u64::from_str_radix(digits, 16).map_err(drop);
        Ok(Self { cluster: number(cluster)?, proposal: number(proposal)? })
    }
}

impl Marker {
    pub(crate) fn key(self) -> String {
        format!("{MARKERS}{self}")
    }

    /// What the keys of all the cluster's objects start with.
    pub(crate) fn home(self) -> String {
        format!("{HOMES}{self}/")
    }

    pub(crate) async fn find(self, backend: &Backend) -> Result<(), Error> {
        match backend.size(&self.key()).await {
            Err(Error::Missing) => Err(Error::Unmarked),
            other => other.map(drop),
        }
    }

    async fn write(self, backend: &Backend) -> Result<(), Error> {
        backend.put_note(&self.key(), TEXT).await
    }

    /// Actors are loaded by ranges of bytes, which some servers get wrong.
    async fn read_a_range(self, backend: &Backend) -> Result<(), Error> {
        let read = async { promptly(backend.open(&self.key(), Some(2..8)).await?.bytes()).await };
        let why = match read.await {
            Ok(bytes) if bytes == TEXT.as_bytes()[2..8] => return Ok(()),
            Ok(_) => "it gives other bytes".into(),
            Err(Error::Unreachable(why)) => why,
            Err(other) => return Err(other),
        };
        Err(Error::Unreachable(format!("a read of a range of bytes fails: {why}")))
    }

    async fn remove(self, backend: &Backend) -> Result<(), Error> {
        backend.delete(&[self.key()]).await
    }

    /// Looks for another cluster's name among the keys that start with `prefix`.
    async fn require_no_rival(self, backend: &Backend, prefix: &str) -> Result<(), Error> {
        let keys = backend.list(prefix).await?;
        let name = |key: &str| key[prefix.len()..].split('/').next()?.parse().ok();
        let mut found = keys.iter().filter_map(|(key, _)| name(key));
        let rival = found.any(|other: Self| other.cluster != self.cluster);
        if rival { Err(Error::Foreign) } else { Ok(()) }
    }
}

impl Objects {
    /// Checks that the bucket or folder exists, and that it takes this node's credentials.
    pub async fn check_access(&self) -> Result<(), Error> {
        self.run(|service| async move {
            let backend = &service.backend;
            if let Some(root) = backend.folder() {
                folder::require(root, &backend.heads).await?;
            }
            // The library tells a denial from an outage for a get, and not for a list.
            match backend.open(&format!("{MARKERS}none"), None).await {
                Ok(_) | Err(Error::Missing) => backend.list(MARKERS).await.map(drop),
                Err(error) => Err(error),
            }
        })
        .await
    }

    /// Writes a marker, unless the store is another cluster's.
    pub async fn propose(&self, marker: Marker) -> Result<(), Error> {
        self.run(move |service| async move {
            let backend = &service.backend;
            marker.require_no_rival(backend, MARKERS).await?;
            // Its actors would be safe from this cluster, but their players would find them empty.
            marker.require_no_rival(backend, HOMES).await?;
            marker.write(backend).await?;
            // Of two clusters that get this far at once, at least one now sees the other.
            let alone = marker.require_no_rival(backend, MARKERS).await;
            if alone == Err(Error::Foreign) {
                marker.remove(backend).await?;
            }
            alone
        })
        .await
    }

    /// Deletes a proposal that the directory will never name.
    pub async fn withdraw(&self, marker: Marker) -> Result<(), Error> {
        self.run(move |service| async move { marker.remove(&service.backend).await }).await
    }

    /// Checks that the store has the cluster's marker, and that this node may write, read and delete
    /// there. `trial` is a number that no other node uses.
    pub async fn verify(&self, marker: Marker, trial: u64) -> Result<(), Error> {
        self.run(move |service| async move {
            let backend = &service.backend;
            let found = marker.find(backend).await;
            if found == Err(Error::Unmarked) {
                marker.require_no_rival(backend, MARKERS).await?;
            }
            found?;
            let trial = Marker { proposal: trial, ..marker };
            trial.write(backend).await?;
            let read = trial.read_a_range(backend).await;
            read.and(trial.remove(backend).await)
        })
        .await
    }

    /// [Verifies](Self::verify) the store that is served, or else checks the access to it.
    pub async fn try_out(&self, trial: u64) -> Result<(), Error> {
        match self.service.marker.get() {
            Some(&marker) => self.verify(marker, trial).await,
            None => self.check_access().await,
        }
    }

    /// From now on requests are served, for as long as this marker is in the store. What a crash leaves
    /// half written in a folder goes within `erase_within`.
    pub fn serve(&self, marker: Marker, erase_within: Duration) {
        if self.service.marker.set(marker).is_ok()
            && let Some(root) = self.service.backend.folder().cloned()
        {
            let home = root.join(marker.home());
            self.threads.handle.spawn(folder::keep_removing_drafts(home, erase_within));
        }
    }
}
