//! The directory, as the protocol sees it: keys, values, transactions and a watch.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// `live/NAME` holds the id of the one run of that node that may write to the directory.
pub const LIVE: &str = "live/";
/// `member/ID` holds a run of a node: its `identity`, and the segments of its log.
pub const MEMBER: &str = "member/";
/// `shard/FIRST` holds a range of actor ids, its `owner` and its generation.
pub const SHARD: &str = "shard/";
/// Holds the front's `layout`, its seed, its `forwarders`, and which of them has the address.
pub const FRONT: &str = "front";
/// `quarantine/ADDRESS` holds a [`Quarantine`](super::work::Quarantine): what that actor once hung in.
pub const QUARANTINE: &str = "quarantine/";
/// `abort/ADDRESS` holds a list of [`Abort`](super::aborts::Abort)s: when that actor's code ended a process.
/// It is lifted with the quarantine.
pub const ABORT: &str = "abort/";
/// Gets a new value whenever a quarantine or a ban is lifted. A write of either expects the value
/// that its node has seen, so one that lands late can't undo a lift.
pub const LAST_LIFT: &str = "last-lift";
/// Gets a new value whenever an operator looks at the bans or the quarantines. An order's write of either expects
/// the value that its node has seen, so none that was given up lands after that look.
pub const LAST_LOOK: &str = "last-look";
/// Holds the cluster's time at which an operator last ordered a salvage. Actors then keep the ids of their
/// [asks that run once](super::once) for longer.
pub const LAST_SALVAGE: &str = "last-salvage";
/// `ban/SUBJECT` holds a [`Ban`](super::access::Ban), which keeps that subject off every node.
pub const BAN: &str = "ban/";
/// `revoked/NAME` holds the [keys](super::trust::KeyName) that this node has been told to distrust. All nodes distrust them.
pub const REVOKED: &str = "revoked/";
/// `refused/NAME` holds why the last run of that node refused to join, until a later run is admitted.
pub const REFUSED: &str = "refused/";
/// `schema/NUMBER` holds shapes of states and messages that a build of the game was admitted with.
/// They are numbered from 0, and never change.
pub const SCHEMA: &str = "schema/";

/// Holds the cluster's active [`Version`](crate::version::Version), from the first node's join on. It only rises.
pub const VERSION: &str = "version";
/// Holds the cluster's [`AddressKey`](crate::ids::AddressKey), once the first shard was made.
pub const FOUNDED: &str = "founded";
/// Holds the [`Manifest`](super::backup::Manifest) of the backup that the cluster is founded from,
/// once the store has that backup's objects.
pub const RESTORED: &str = "restored";
/// Says which backup that is. It is written before anything else of the backup.
pub const RESTORED_FROM: &str = "restored-from";

/// A key and its value; `None` means that the key is absent. Values are JSON, for operators' sake.
pub type Entry = (String, Option<String>);

/// Matches an outcome with its transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId(pub u64);

/// A conditional write: all of `write` happens if all of `expect` holds, or none of it.
///
/// It has at most [`ENTRIES_IN_A_TXN`](super::tuning::directory::ENTRIES_IN_A_TXN) of each, and writes no key twice.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Txn {
    /// The values that these keys must have.
    pub expect: Vec<Entry>,
    /// The values that these keys then get.
    pub write: Vec<Entry>,
}

/// How a transaction ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It was applied.
    Won,
    /// It was not. These were the values, at that moment, of every key that it names.
    Lost(Vec<Entry>),
    /// No answer came. It may have been applied, or may be at any later time.
    Unknown,
}

/// A moment in the directory's history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Names the history. A directory that is recovered begins another, whose counts don't compare.
    pub era: u64,
    /// How many transactions it has applied.
    pub count: u64,
    /// Where the driver's watch would go on from.
    pub revision: u64,
}

impl Position {
    /// Whether a view at `other` may lack something that one at this position has.
    pub(crate) fn is_news_to(self, other: Self) -> bool {
        self.era != other.era || self.count > other.count
    }
}

/// The writes of one or more whole transactions. It brings any view up to `upto` that has had at least
/// `after` transactions, and no more than `upto`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// How many transactions came before its first.
    pub after: u64,
    /// Where its last has left the directory.
    pub upto: Position,
    /// The last value of each key that they wrote.
    pub entries: Arc<[Entry]>,
}

impl Update {
    /// The update that these writes add up to, in this order.
    pub fn merged(after: u64, upto: Position, writes: impl IntoIterator<Item = Entry>) -> Self {
        let mut last = BTreeMap::new();
        last.extend(writes);
        Self { after, upto, entries: last.into_iter().collect() }
    }

    /// It only says how far its sender has come.
    pub(crate) fn empty(at: Position) -> Self {
        Self::merged(at.count, at, [])
    }
}

/// Some keys, as the outcome of a transaction has shown them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryUpdate {
    /// As in a [`Position`].
    #[serde(default)]
    pub era: u64,
    /// How many transactions had been applied.
    pub count: u64,
    /// Whether the keys include all that the last of those wrote.
    pub whole: bool,
    /// The keys.
    pub entries: Vec<Entry>,
}

/// Numbers a node's requests for a view that is no older than the request.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Refresh(pub u64);

/// What the directory reports.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DirectoryEvent {
    /// All keys, as of one moment. It replaces what was known, and is never older than that.
    Snapshot(Position, Vec<(String, String)>),
    /// The next transactions, from the watch or from a relay.
    Changed(Update),
    /// The directory has applied this many transactions, which is more than were reported. A node that
    /// doesn't watch is told so about once a second.
    Reached(u64),
    /// All that the directory had applied at the time of this request, and of earlier ones, has been reported.
    Refreshed(Refresh),
    /// The directory stopped or started answering. It starts out unreachable.
    Reachable(bool),
    /// What a transaction of this node has shown. It comes before the outcome.
    Updated(DirectoryUpdate),
    /// A transaction ended.
    Outcome(TxnId, Outcome),
}
