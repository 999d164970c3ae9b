//! The keys and values of the directory. Those that other crates also use are in `api::directory`.
//!
//! A key never returns to a value that it had before, so a delayed transaction always fails its
//! condition.
//!
//! A condition compares text. So a write expects another node's record as the view has it, which may be with
//! fields that only a later release knows. The records of shards and doors are known before the view has
//! them, and are encoded anew for a condition, so a test pins their text.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::view::View;
use crate::api::config::Identity;
use crate::api::directory::{Entry, LIVE, Txn};
pub(crate) use crate::api::directory::{FOUNDED, MEMBER, SHARD};
use crate::api::operator::{Health, Standing};
use crate::ids::{DiskId, Generation, Index, NodeId, Range};

/// `standing/ID` holds a [`StandingRecord`]. A node without one is active.
pub(crate) const STANDING: &str = "standing/";
/// Each node that begins to empty itself swaps this key, so that no two do so by the same count of
/// the others. It holds the last one's id and the serial of its standing.
pub(crate) const EMPTYING: &str = "emptying";
/// Holds the id of the node that joined last. A write that raises the version expects it, and so knows all builds.
pub(crate) const LAST_JOIN: &str = "last-join";
/// `door/IP:PORT` holds a [`DoorRecord`](super::door_record::DoorRecord).
pub(crate) const DOOR: &str = "door/";

/// Holds a [`ClockRecord`].
pub(crate) const CLOCK: &str = "clock";

/// Whoever chooses [the cluster's time](super::clock), or steps it by order, swaps this record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClockRecord {
    /// Goes up with each write.
    pub(crate) serial: u64,
    /// The node that wrote it. A rival would take a record like its own for a win.
    pub(crate) by: Option<NodeId>,
    /// The sum of the steps that operators have ordered.
    pub(crate) steps: Duration,
}

/// `tombstone/HASH` holds the id of a node that was removed, and whether it had crashed.
pub(crate) const TOMBSTONE: &str = "tombstone/";

/// The key that names the last node that was removed among those whose names hash alike, and its
/// present value.
///
/// Removing a node deletes its other keys, so they look as they did before it joined. Without this
/// key, a delayed duplicate of its join would succeed and revive it, and so would its other delayed
/// writes.
pub(crate) fn tombstone(view: &View, name: &str) -> Entry {
    view.entry(&format!("{TOMBSTONE}{:02x}", xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u8))
}

/// The key of the shards that were handed back to this source, each with its new generation, because
/// the remains of their target's log lacked them. The target may have run them all the same.
pub(crate) fn interrupted(source: NodeId) -> String {
    format!("interrupted/{source}")
}

/// The key that says that the node of this name was told to drain, if its disk couldn't keep that.
pub(crate) fn cordon_key(name: &str) -> String {
    format!("cordon/{name}")
}

/// The entry that gives `key` this value.
pub(crate) fn entry(key: String, value: &impl Serialize) -> Entry {
    (key, Some(serde_json::to_string(value).expect("records are plain data")))
}

/// The entry that is there for as long as this run of a node is alive.
pub(crate) fn live(name: &str, id: NodeId) -> Entry {
    entry(format!("{LIVE}{name}"), &id)
}

/// A node and its log. Only the node writes it, so it is final once the node is dead.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberRecord {
    pub(crate) identity: Identity,
    pub(crate) log_start: LogStart,
    /// The segments of its log, oldest first. A node without any can't run actors.
    pub(crate) segments: Vec<SegmentRecord>,
    /// The number of its next segment.
    pub(crate) next_segment: u32,
    /// Whether it copies an index only once that checkpoint is committed, which nodes of format 8 didn't.
    #[serde(default)]
    pub(crate) copies_after_commit: bool,
}

/// The first batch that a recovery reads. A later start compares as greater, since it leaves less
/// to read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogStart {
    pub(crate) batch: Index,
    /// Whether it begins with a checkpoint. If not, the node had no actors before it.
    pub(crate) is_checkpoint: bool,
}

impl LogStart {
    pub(crate) fn empty(batch: Index) -> Self {
        Self { batch, is_checkpoint: false }
    }

    pub(crate) fn checkpoint(batch: Index) -> Self {
        Self { batch, is_checkpoint: true }
    }
}

pub(crate) fn member_key(node: NodeId) -> String {
    format!("{MEMBER}{node}")
}

impl MemberRecord {
    /// A node's record before it has a log.
    pub(crate) fn first(identity: Identity) -> Self {
        let log_start = LogStart::empty(Index(1));
        Self {
            identity,
            log_start,
            segments: Vec::new(),
            next_segment: 0,
            copies_after_commit: true,
        }
    }

    pub(crate) fn entry(&self) -> Entry {
        entry(member_key(self.identity.id), self)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentRecord {
    pub(crate) number: u32,
    pub(crate) replicas: Vec<ReplicaRecord>,
}

/// A replica as it was when it was chosen. If its name now has another id, the node has restarted.
/// If it has another disk, the data is lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    pub(crate) id: NodeId,
    pub(crate) name: String,
    pub(crate) disk: DiskId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StandingRecord {
    pub(crate) standing: Standing,
    #[serde(default)]
    pub(crate) health: Health,
    /// Whether its last checkpoint is so old that a salvage could repeat letters, or that of a
    /// neighbour without the directory is.
    #[serde(default)]
    pub(crate) knows_old_checkpoint: bool,
    /// Whether it has too few clients, and is inviting more. It is left out while false, so that a record
    /// without it is written again as it was.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) invites_clients: bool,
    /// If all nodes that lack shards keep refusing its own, the checksum of the active as they did. It is left out likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) keeps_surplus: Option<u64>,
    /// Goes up with each change, so that the record never repeats an earlier value.
    pub(crate) serial: u64,
}

impl StandingRecord {
    /// What holds for a node that has written none.
    pub(crate) const FIRST: Self = Self {
        standing: Standing::Active,
        health: Health::Well,
        knows_old_checkpoint: false,
        invites_clients: false,
        keeps_surplus: None,
        serial: 0,
    };
}

/// The directory's entry for a node's standing. `None` gives the entry of an absent key.
pub(crate) fn standing(node: NodeId, record: Option<StandingRecord>) -> Entry {
    let key = format!("{STANDING}{node}");
    match record {
        Some(record) => entry(key, &record),
        None => (key, None),
    }
}

/// Who owns a range of actors.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardRecord {
    pub(crate) range: Range,
    pub(crate) owner: NodeId,
    pub(crate) generation: Generation,
    /// From a claim until the move settles, this is the node that the shard came from. That node
    /// keeps the state, in case the new owner dies before its own log has committed it.
    pub(crate) source: Option<NodeId>,
}

impl ShardRecord {
    pub(crate) fn entry(&self) -> Entry {
        entry(self.key(), self)
    }

    fn key(&self) -> String {
        format!("{SHARD}{}", self.range.first)
    }

    /// The record that undoes this claim.
    pub(crate) fn handed_back(&self) -> Option<Self> {
        let generation = self.generation.reserved();
        Some(Self { range: self.range, owner: self.source?, generation, source: None })
    }

    /// The same ownership, over each of `ranges`.
    pub(crate) fn split(&self, ranges: impl IntoIterator<Item = Range>) -> Vec<Self> {
        ranges.into_iter().map(|range| Self { range, ..*self }).collect()
    }
}

/// The transaction that replaces some shards by others that cover the same ids.
pub(crate) fn swap(before: &[ShardRecord], after: &[ShardRecord]) -> Txn {
    let vanishes = |old: &&ShardRecord| after.iter().all(|new| new.range.first != old.range.first);
    let removals = before.iter().filter(vanishes).map(|old| (old.key(), None));
    Txn {
        expect: before.iter().map(ShardRecord::entry).collect(),
        write: after.iter().map(ShardRecord::entry).chain(removals).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::door::DoorId;
    use crate::cluster::door_record::DoorRecord;

    #[test]
    fn every_release_writes_the_same_text_for_a_shard_and_for_a_door() {
        let (owner, generation) = (NodeId(0xab), Generation(3));
        let shard = ShardRecord { range: Range::ALL, owner, generation, source: None };
        let pinned = concat!(
            r#"{"range":{"first":"00000000000000000000000000000000","last":"ffffffffffffffffffffffffffffffff"},"#,
            r#""owner":"00000000000000ab","generation":3,"source":null}"#
        );
        assert_eq!(shard.entry().1.unwrap(), pinned);
        let door = DoorRecord::after(DoorId("10.0.0.1:443".parse().unwrap()), None, owner, None);
        let pinned =
            r#"{"door":"10.0.0.1:443","owner":"00000000000000ab","generation":1,"source":null}"#;
        assert_eq!(door.replacing(None).write[0].1.as_deref(), Some(pinned));
    }
}
