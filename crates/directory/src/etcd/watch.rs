//! etcd's watch, cut into whole transactions.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::sleep};
use tonic::Streaming;

use super::{
    COUNT_KEY, Prefix,
    client::{Client, unreachable},
    messages::{CreateWatch, Event, Range, WatchResponse},
};
use crate::{
    Error,
    store::{Change, Watch, Write},
};

/// A quiet watch asks its member this often whether it is there, and gives it as long to answer.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);

/// The value of the count's key: enough to tell that a transaction's events are all there.
#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    puts: usize,
    /// Named in full, because etcd 3.4 can drop a deletion that meets a compaction.
    deletes: Vec<String>,
}

impl Manifest {
    pub(super) fn of(write: &Write) -> Self {
        let deleted = write.write.iter().filter(|(_, value)| value.is_none());
        let deletes: Vec<_> = deleted.map(|(key, _)| key.clone()).collect();
        Self { puts: write.write.len() - deletes.len(), deletes }
    }

    pub(super) fn encode(&self) -> String {
        serde_json::to_string(self).expect("a manifest is plain data")
    }
}

pub(crate) struct EtcdWatch {
    stream: Streaming<WatchResponse>,
    /// Its member, and the one that the next watch would have.
    members: [Client; 2],
    prefix: Prefix,
    cluster_id: u64,
    _ends_requests: oneshot::Sender<()>,
}

impl EtcdWatch {
    pub(super) async fn open(
        (client, cluster_id): (Client, u64),
        upcoming: Client,
        prefix: Prefix,
        after: u64,
    ) -> Result<Self, Error> {
        let Range { key, end } = prefix.all();
        let (_ends_requests, ended) = oneshot::channel();
        let members = [client.clone(), upcoming];
        let stream =
            client.watch(CreateWatch { key, end, start_revision: after + 1 }, ended).await?;
        Ok(Self { stream, members, prefix, cluster_id, _ends_requests })
    }

    /// `None` for a revision that is incomplete, or that someone wrote by hand.
    fn change(&self, events: &[Event]) -> Option<Change> {
        let (mut write, mut stamp) = (Vec::new(), None);
        for Event { pair, .. } in events.iter().filter(|event| event.is_put()) {
            match self.prefix.strip(pair) {
                (key, manifest) if key == COUNT_KEY => stamp = Some((pair, manifest)),
                (key, value) => write.push((key, Some(value))),
            }
        }
        let (pair, manifest) = stamp?;
        let manifest: Manifest = serde_json::from_str(&manifest).ok()?;
        if manifest.puts != write.len() {
            return None;
        }
        write.extend(manifest.deletes.into_iter().map(|key| (key, None)));
        Some(Change { count: pair.version, revision: pair.mod_revision, write })
    }
}

/// Returns once a watch's member is silent while the other answers.
///
/// A member without power closes no connection. Its watch would be given up only after it has missed a change, and
/// the first that it misses are the deaths of the nodes in its zone.
async fn falls_silent([own, other]: &[Client; 2]) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let other = async {
            sleep(CHECK_INTERVAL).await;
            while other.clone().status().await.is_err() {
                sleep(CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            _ = own.clone().status() => {}
            () = other => return,
        }
    }
}

impl Watch for EtcdWatch {
    async fn next(&mut self) -> Result<Vec<Change>, Error> {
        let message = tokio::select! {
            biased;
            message = self.stream.message() => message.map_err(unreachable)?,
            () = falls_silent(&self.members) => None,
        };
        let message = message.ok_or_else(|| Error::Unreachable("the watch ended".into()))?;
        // etcd's own proxy leaves the id out of some messages.
        if ![0, self.cluster_id].contains(&message.header.cluster_id) {
            return Err(Error::Unreachable("the member belongs to another etcd".into()));
        }
        if message.compact_revision > 0 {
            return Err(Error::Gap("etcd has compacted them".into()));
        }
        if message.canceled {
            return Err(Error::Unreachable(message.cancel_reason));
        }
        let revisions = message.events.chunk_by(|a, b| a.pair.mod_revision == b.pair.mod_revision);
        let changes: Option<_> = revisions.map(|events| self.change(events)).collect();
        changes.ok_or_else(|| Error::Gap("a revision was incomplete, or written by hand".into()))
    }
}
