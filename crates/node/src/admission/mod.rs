//! What a node makes sure of before it joins its cluster.
//!
//! The protocol joins as soon as it has seen the directory, so it is shown nothing until then. The
//! admin API answers meanwhile, which the recovery of a lost directory needs.

mod snapshots;

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use decant_core::api::{Event, directory::DirectoryEvent};
use decant_directory::Directory;
use tokio::time::sleep;

pub(crate) use self::snapshots::SnapshotStore;
use crate::{
    Error,
    inbox::{Inbox, Input},
};

const LOOK_GAP: Duration = Duration::from_millis(5);

/// Passes the directory's events on to the loop, once it is open.
#[derive(Clone)]
pub(crate) struct Gate {
    inbox: Inbox,
    /// `None` once it is open.
    held: Arc<Mutex<Option<Vec<DirectoryEvent>>>>,
}

impl Gate {
    pub(crate) fn closed(inbox: Inbox) -> Self {
        Self { inbox, held: Arc::new(Mutex::new(Some(Vec::new()))) }
    }

    pub(crate) fn pass(&self, event: DirectoryEvent) {
        match &mut *self.held() {
            Some(held) => held.push(event),
            None => self.inbox.post(Input::Event(Event::Directory(event))),
        }
    }

    /// Opens, or ends the node with the reason why it must not join.
    pub(crate) async fn open_when_fit(self, directory: Directory, store: SnapshotStore) {
        match check(&directory, &store).await {
            Ok(()) => {
                let mut held = self.held();
                let events = held.take().into_iter().flatten();
                self.inbox.post_all(events.map(|event| Input::Event(Event::Directory(event))));
            }
            Err(error) => self.inbox.post(Input::Failed(io::Error::other(error))),
        }
    }

    fn held(&self) -> MutexGuard<'_, Option<Vec<DirectoryEvent>>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn check(directory: &Directory, store: &SnapshotStore) -> Result<(), Error> {
    let cluster = loop {
        match directory.cluster() {
            Some(cluster) => break cluster,
            None => sleep(LOOK_GAP).await,
        }
    };
    store.recognise(directory, cluster).await
}

/// The value of a key, as of the directory's last event.
fn value(directory: &Directory, key: &str) -> Option<String> {
    directory.entries(key).into_iter().find(|entry| entry.0 == key).map(|entry| entry.1)
}
