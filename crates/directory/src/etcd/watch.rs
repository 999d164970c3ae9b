//! etcd's watch, cut into whole transactions.

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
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
    prefix: Prefix,
    cluster_id: u64,
    _ends_requests: oneshot::Sender<()>,
}

impl EtcdWatch {
    pub(super) async fn open(
        (client, cluster_id): (Client, u64),
        prefix: Prefix,
        after: u64,
    ) -> Result<Self, Error> {
        let Range { key, end } = prefix.all();
        let (_ends_requests, ended) = oneshot::channel();
        let stream =
            client.watch(CreateWatch { key, end, start_revision: after + 1 }, ended).await?;
        Ok(Self { stream, prefix, cluster_id, _ends_requests })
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

impl Watch for EtcdWatch {
    async fn next(&mut self) -> Result<Vec<Change>, Error> {
        let message = self.stream.message().await.map_err(unreachable)?;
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
