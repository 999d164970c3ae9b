//! What the two ends of a shard's move say to each other. The top-level `handoff` has the steps.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cluster::records::ShardRecord;
use crate::ids::{ActorId, EffectId, NodeId};
use crate::load::Load;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ToTarget {
    Offer(Box<Offer>),
    /// Records of the log, numbered from 1.
    Chunk(u32, Bytes),
    /// The shard is stopped, and this was the last chunk. The target waits this long for the
    /// directory to answer its claim.
    Fence(u32, Duration),
    /// Please renounce, if it isn't too late.
    Abort,
    /// Some of the effects that are under way in the stopped shard. All come before the fence.
    Effects(Vec<EffectUnderWay>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ToSource {
    /// The offer is taken.
    Progress(Progress),
    Opened,
    /// The target has committed its `Hold`, and the directory doesn't answer it. Please settle the
    /// record.
    Settle,
    /// The target never ran the shard in this move, and never will.
    Renounced(Objection),
}

/// How far the target has come, in chunks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Its log has committed these.
    pub(crate) logged: u32,
    /// Its actors have caught up with these. That is more only if the last of them is empty.
    pub(crate) followed: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(crate) record: ShardRecord,
    pub(crate) purpose: Purpose,
    /// How many are awake.
    pub(crate) actors: u64,
    pub(crate) load: Load,
    /// Actors that can't run on the source either, and so are no reason to refuse.
    pub(crate) halted: BTreeSet<ActorId>,
    /// Whether the target must have read from the object store before it claims. A dead node's actors
    /// come as pointers into it. In an outage of the whole store, any node is better than none.
    pub(crate) needs_store: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// An operator's order, or another move for which no other target would do.
    Required,
    /// To even out shares. The target declines if it would then own more than this share.
    Balance(f64),
    /// The owner is dead. The target declines as it does for `Unload`, but never for being full.
    Recovery(f64),
    /// To take load off a node that drains or is too full. The target declines if that would make
    /// it fuller than this, since the source has then chosen it by an old report.
    Unload(f64),
    /// A drain's shard of several move units. The target declines as it does for `Unload`, and as it
    /// does for `Balance`.
    Fill { fullest: f64, most_share: f64 },
}

/// Why a move didn't happen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Objection {
    #[error("the target is busy")]
    Busy,
    #[error("the target is at its max_actors or its max_state_bytes, or full of sleepers")]
    Full,
    #[error("the target can't run {0}")]
    Unfit(String),
    #[error("{0}")]
    Failed(String),
}

impl Offer {
    pub(crate) fn is_recovery(&self) -> bool {
        matches!(self.purpose, Purpose::Recovery(_))
    }

    /// The record that `target` claims with.
    pub(crate) fn claim(&self, target: NodeId) -> ShardRecord {
        let ShardRecord { range, owner, generation, .. } = self.record;
        let (generation, source) = match self.purpose {
            Purpose::Recovery(_) => (generation.recovered(), None),
            _ => (generation.claimed(), Some(owner)),
        };
        ShardRecord { range, owner: target, generation, source }
    }
}

/// An effect that the target needn't start, since its result should come from `node` `within` this time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct EffectUnderWay {
    pub(crate) actor: ActorId,
    pub(crate) effect: EffectId,
    pub(crate) node: NodeId,
    pub(crate) within: Duration,
}
