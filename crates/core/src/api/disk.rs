//! The disk, as the protocol sees it: a place for replicas of log segments.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{Index, NodeId, SegmentId};
use crate::version::Version;

/// The stored formats that this release reads. Formats 10 and 12 to 14 only add variants to format 9, and format 11 only adds forms to
/// patches, so all have its marks. From 18 on, a format is a [`Version`].
pub const READ_FORMATS: RangeInclusive<u32> = 8..=Version::NEWEST.0;

/// What the disk held when the node started.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Inventory {
    /// Each replica, with the last index of its unbroken run of good batches.
    pub segments: Vec<(SegmentId, Index)>,
    /// The replicas that were trimmed, each with the checkpoint that it now begins with.
    pub checkpoints: Vec<(SegmentId, Index)>,
    /// Whether something that had been synced is known to be unreadable. A torn last write is not.
    pub damaged: bool,
    /// Whether the disk refused to read a file. It may have more than is listed, and be whole.
    pub unread: bool,
    /// The earlier runs of this node of which it is known to have every sync. Only a run that
    /// restarts itself can tell the next how far the disk had got.
    pub earlier_runs: Vec<NodeId>,
    /// Those of which it is known to lack a sync, because it has gone back in time.
    pub undone_runs: Vec<NodeId>,
    /// The last [`DiskRequest::Witness`] of each writer.
    pub witnessed: Vec<(NodeId, Index)>,
}

/// Matches a page with its read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

/// Work for the disk, done in order.
#[derive(Debug, Clone)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum DiskRequest {
    /// Add a batch to a replica. Each replica's indexes are consecutive; its first may be any.
    Append { segment: SegmentId, index: Index, batch: Bytes },
    /// Read consecutive batches, starting at `from`: at least one, and at most `max_bytes`.
    Read { id: ReadId, segment: SegmentId, from: Index, max_bytes: usize },
    /// Free a replica's batches before the synced one `checkpoint`. None goes until every later
    /// [`Inventory`] is sure to name that checkpoint.
    Trim { segment: SegmentId, checkpoint: Index },
    /// Free a replica. It may be listed again after a restart.
    Forget(SegmentId),
    /// Remember that this writer's log is committed so far, or with index 0 forget it. An append always follows.
    Witness { writer: NodeId, committed: Index },
}

/// How much room a disk has for logs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Room {
    /// They may grow.
    #[default]
    Ample,
    /// Only a reserve is left, for the batches that are on their way and for trimming the logs.
    Short,
    /// Half of that reserve is gone too, and the rest is only for trimming.
    Exhausted,
}

impl Room {
    /// The room of a disk that has so many bytes `free`, and should keep this `reserve`.
    pub fn of(free: u64, reserve: u64) -> Self {
        match free {
            _ if free >= reserve => Self::Ample,
            _ if free >= reserve / 2 => Self::Short,
            _ => Self::Exhausted,
        }
    }
}

/// What the disk reports.
#[derive(Debug, Clone)]
pub enum DiskEvent {
    /// These replicas are durable up to these indexes. One sync serves them all.
    Synced(Vec<(SegmentId, Index)>),
    /// The batches of a read; none if the first is missing or fails its checksum.
    Page(ReadId, Vec<Bytes>),
    /// The disk answered a read with an error. It may well have the batches.
    ReadFailed(ReadId),
    /// The room has changed. A disk that has reported none has ample room.
    Room(Room),
    /// The disk failed, for this reason. No later write is synced; reads still work.
    Failed(String),
}
