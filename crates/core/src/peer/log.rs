//! What a log's replicas say to its writer and to those who read it, and what they are told.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::directory::{Entry, Outcome, Txn, TxnId};
use crate::cluster::records::{ReplicaRecord, ShardRecord};
use crate::ids::{DiskId, Index, NodeId, SegmentId};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ToReplica {
    Append {
        segment: SegmentId,
        first: Index,
        replicas: Vec<NodeId>,
        /// The last batch at which a recovery may start, or 0.
        checkpoint: Index,
        needed: Needed,
        /// How long the writer may go on starting turns, if all that it has sent so far is committed.
        lease: Duration,
        message: ToFollower,
    },
    /// Asks the replica to accept nothing more from this dead writer, and to report what it has.
    Seal(NodeId),
    Read {
        segment: SegmentId,
        from: Index,
    },
    /// Asks for a lease without a batch. `until` is its end by the writer's clock, and only comes back.
    Renew {
        segment: SegmentId,
        lease: Duration,
        until: u64,
    },
}

/// What a log still needs of its replicas, so that they can free the rest without the directory.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Needed {
    /// The number of the oldest segment that the directory lists.
    pub(crate) segment: u32,
    /// The checkpoint in the newest segment before which nobody will read, or 0.
    pub(crate) checkpoint: Index,
}

/// From the writer of a segment to another replica.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ToFollower {
    /// Keep these batches, which follow the one at `after`. With none, it asks whether `after`
    /// arrived.
    Append { after: Index, batches: Vec<Bytes> },
    /// The writer has waited a whole tick for this replica.
    Ping,
}

/// From a replica of a segment to its writer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ToLeader {
    /// The copy is synced up to here.
    Stored(Index),
    /// An append that followed `after` was dropped, because the copy ends at `last`.
    Gap { after: Index, last: Index },
    /// Answers a ping.
    Pong,
}

/// What a replica tells the coordinator of a dead writer's recovery.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SealResponse {
    /// The last checkpoint that the writer told of, or 0. The directory may know only an older one.
    pub(crate) checkpoint: Index,
    pub(crate) disk: DiskId,
    pub(crate) damaged: bool,
    /// Whether its disk refused a read at its start, so that it may have more than it knows of.
    pub(crate) unread: bool,
    /// The earlier runs of this node whose syncs its disk is known to have.
    pub(crate) earlier_runs: Vec<NodeId>,
    /// Those of which it is known to lack a sync.
    pub(crate) undone_runs: Vec<NodeId>,
    /// The last batch that it was told is committed, or 0.
    pub(crate) witnessed: Index,
    /// The last synced batch of each of the writer's segments that it has, by number.
    pub(crate) ends: BTreeMap<u32, Index>,
    /// How much longer the writer may start turns on the strength of what this replica has taken.
    pub(crate) lease: Duration,
}

/// A replica's batches from `from` on; none if it lacks them, or they are damaged. A replica whose
/// disk fails a read sends no page at all, and is asked again.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Page {
    pub(crate) segment: SegmentId,
    pub(crate) from: Index,
    pub(crate) batches: Vec<Bytes>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ProxyMessage {
    /// A draining replica or a neighbour tells the writer that it can reach the directory, and proposes
    /// the next replicas.
    Offer {
        choice: Option<Choice>,
        /// The replicas that are dead, and the sender if it drains.
        unwanted: Vec<NodeId>,
    },
    /// The writer can't use these of the proposed replicas.
    Avoid(Vec<NodeId>),
    /// A writer that can't reach the directory asks that node to run this change to its chain. Or a
    /// node asks any other to take a shard back for it, or to claim a dead node's.
    Run(TxnId, Txn),
    Outcome(TxnId, Outcome),
    /// A source asks whether the directory has this record, which would give it its shard back.
    IsBack(ShardRecord),
    /// The sender's view has had it.
    Back {
        record: ShardRecord,
        is_interrupted: bool,
    },
}

/// The replicas for a segment.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Choice {
    /// The writer comes first.
    pub(crate) replicas: Vec<ReplicaRecord>,
    /// The directory entries that must still hold for the other replicas. A node that has begun to
    /// drain since must not be chosen, because it may be switched off before it is written to.
    pub(crate) expect: Vec<Entry>,
}
