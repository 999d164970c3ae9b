//! What the driver needs of a store.

use std::{collections::BTreeMap, time::Duration};

use decant_core::api::directory::Entry;
use serde::{Deserialize, Serialize};

use crate::{Error, lineage::Mark};

/// The key of the [`Lineage`](crate::lineage::Lineage). The protocol never sees it.
pub(crate) const LINEAGE_KEY: &str = "_lineage";

/// Keys with conditional writes and a watch.
///
/// A store *counts* the transactions that it applies, with no holes. That one number shows a watch
/// that skipped something, a watch that is stuck, and a store that went back in time.
pub(crate) trait Store: Send + Sync + 'static {
    type Watch: Watch;

    /// What to add to the deadline of any call, because the store has lately been slow.
    fn slowness(&self) -> Duration {
        Duration::ZERO
    }

    /// A cheap read that succeeds only while the store has a quorum. It ends within a second, and
    /// the store's slowness. If several stores answer at its addresses, it prefers the one that `mark` is of.
    fn head(&self, mark: Option<&Mark>) -> impl Future<Output = Result<Head, Error>> + Send;

    /// Why the store refuses every write though it answers reads, if it says so. It ends within a
    /// second.
    fn alarm(&self) -> impl Future<Output = Result<Option<String>, Error>> + Send {
        async { Ok(None) }
    }

    /// All keys as of one moment.
    fn snapshot(&self) -> impl Future<Output = Result<Snapshot, Error>> + Send;

    /// Tries once. After an error the write may have been applied, or may be later.
    fn commit(&self, write: &Write) -> impl Future<Output = Result<Committed, Error>> + Send;

    /// The transactions after `revision`. Each call may use another member of the store.
    fn watch(&self, revision: u64) -> impl Future<Output = Result<Self::Watch, Error>> + Send;
}

/// A stream of applied transactions. It may stall, skip and repeat, but gives each one whole.
pub(crate) trait Watch: Send {
    /// The next few. Nothing is lost if the future is dropped.
    fn next(&mut self) -> impl Future<Output = Result<Vec<Change>, Error>> + Send;
}

/// How far a store has come.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Head {
    /// Tells stores apart: etcd's cluster id.
    pub(crate) store: u64,
    /// The number of transactions applied.
    pub(crate) count: u64,
    /// The value of [`LINEAGE_KEY`].
    pub(crate) lineage: Option<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub(crate) head: Head,
    /// Where a watch goes on from.
    pub(crate) revision: u64,
    /// Every key but [`LINEAGE_KEY`].
    pub(crate) entries: BTreeMap<String, String>,
}

/// A transaction that applies only if `expect` holds and the count is `at_least` this.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Write {
    pub(crate) at_least: u64,
    pub(crate) expect: Vec<Entry>,
    pub(crate) write: Vec<Entry>,
}

impl Write {
    /// Replaces the lineage, if it is still the one in `head`.
    pub(crate) fn lineage(head: &Head, new: String) -> Self {
        Self {
            at_least: 0,
            expect: vec![(LINEAGE_KEY.into(), head.lineage.clone())],
            write: vec![(LINEAGE_KEY.into(), Some(new))],
        }
    }

    /// Every key that it names, once.
    pub(crate) fn keys(&self) -> Vec<&str> {
        let mut keys: Vec<_> = self.expect.iter().chain(&self.write).map(|e| &*e.0).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}

/// The answer to a [`Write`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Committed {
    pub(crate) store: u64,
    /// The count after it.
    pub(crate) count: u64,
    /// If it was not applied, the value of every key that it names.
    pub(crate) lost: Option<Vec<Entry>>,
}

/// One applied transaction.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Change {
    pub(crate) count: u64,
    pub(crate) revision: u64,
    pub(crate) write: Vec<Entry>,
}

/// Gives a call to a store a deadline.
pub(crate) async fn within<T>(
    limit: Duration,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let late = |_| Error::Unreachable("no answer in time".into());
    tokio::time::timeout(limit, call).await.map_err(late)?
}

pub(crate) fn apply(entries: &mut BTreeMap<String, String>, write: &[Entry]) {
    for (key, value) in write {
        match value {
            Some(value) => entries.insert(key.clone(), value.clone()),
            None => entries.remove(key),
        };
    }
}
