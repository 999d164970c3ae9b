//! A range of actors that is owned, moved and recovered as one.

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::records::ShardRecord;
use crate::context::Context;
use crate::ids::{ActorId, Index, NodeId};
use crate::log::Copier;
use crate::mail::Envelope;
use crate::time::Instant;

/// Beyond this a queue takes no more. Nothing is lost by that: senders keep what isn't
/// acknowledged.
const QUEUE_BYTES: usize = 64 << 20;

pub(crate) struct Shard {
    pub(super) record: ShardRecord,
    pub(super) gate: Gate,
    /// The batch with the `Hold` record for this shard. None of the shard's outputs leaves before
    /// that is committed.
    pub(super) hold: Index,
    /// Present while the shard is copied to the target of a move.
    pub(super) copier: Option<Box<Copier>>,
    /// Whether a move, a split or a merge may still change the shard's record.
    busy: bool,
    changed_at: Instant,
    /// Whether a target has failed to replay it, so that the next gets saved states instead.
    replay_failed: bool,
}

/// What happens to a shard's mail.
pub(super) enum Gate {
    Open,
    /// Slow actors get no more turns, so that the fence needn't wait for one.
    Closing,
    /// No turn starts. Mail is queued, and after the transfer also sent on to the target.
    Fenced {
        queue: Queue,
        forward_to: Option<NodeId>,
    },
    /// The target runs it, and mail is redirected. The state is kept until the move settles.
    Handed,
}

/// Mail that waits.
#[derive(Default)]
pub(crate) struct Queue {
    envelopes: Vec<Envelope>,
    bytes: usize,
}

impl Queue {
    pub(crate) fn push(&mut self, envelope: Envelope) {
        if self.bytes < QUEUE_BYTES {
            self.bytes += envelope.weight();
            self.envelopes.push(envelope);
        }
    }

    pub(super) fn envelopes(&self) -> &[Envelope] {
        &self.envelopes
    }

    /// Tells each sender where the shard is now. Once is enough, since it then resends everything.
    pub(crate) fn redirect(mut self, cx: &mut Context) {
        let mut told = BTreeSet::new();
        self.take().iter().filter(|it| told.insert(it.via)).for_each(|it| cx.redirect(it));
    }

    pub(super) fn take(&mut self) -> Vec<Envelope> {
        std::mem::take(self).envelopes
    }
}

impl Shard {
    pub(super) fn new(record: ShardRecord, hold: Index, changed_at: Instant) -> Self {
        let (gate, copier) = (Gate::Open, None);
        Self { record, gate, hold, copier, busy: false, changed_at, replay_failed: false }
    }

    pub(crate) fn record(&self) -> ShardRecord {
        self.record
    }

    /// Whether a move, a split or a merge may begin.
    pub(crate) fn is_idle(&self) -> bool {
        !self.busy
    }

    /// When it came here, or was last split or merged.
    pub(crate) fn changed_at(&self) -> Instant {
        self.changed_at
    }

    pub(crate) fn reserve(&mut self) {
        assert!(!std::mem::replace(&mut self.busy, true), "{:?} is reserved twice", self.record);
    }

    pub(crate) fn release(&mut self) {
        self.busy = false;
    }

    /// Its record no longer names the node that it came from.
    pub(crate) fn settle(&mut self) {
        (self.record.source, self.busy) = (None, false);
    }

    pub(crate) fn replay_failed(&self) -> bool {
        self.replay_failed
    }

    pub(crate) fn note_failed_replay(&mut self) {
        self.replay_failed = true;
    }

    pub(super) fn takes_turns(&self) -> bool {
        matches!(self.gate, Gate::Open | Gate::Closing)
    }

    /// Goes on under `record`, and returns the mail that was queued.
    pub(super) fn reopen(&mut self, record: ShardRecord, now: Instant) -> Queue {
        assert!(
            record.generation >= self.record.generation,
            "{record:?} follows {:?}",
            self.record
        );
        (self.record, self.copier, self.changed_at) = (record, None, now);
        self.change_gate(Gate::Open)
    }

    /// Returns the mail that the old gate had queued.
    pub(super) fn change_gate(&mut self, gate: Gate) -> Queue {
        match std::mem::replace(&mut self.gate, gate) {
            Gate::Fenced { queue, .. } => queue,
            _ => Queue::default(),
        }
    }
}

/// By their first ids.
#[derive(Default)]
pub(super) struct Shards(pub(super) BTreeMap<ActorId, Shard>);

impl Shards {
    pub(super) fn get(&self, actor: ActorId) -> Option<&Shard> {
        let (_, shard) = self.0.range(..=actor).next_back()?;
        shard.record.range.contains(actor).then_some(shard)
    }

    pub(super) fn of(&mut self, actor: ActorId) -> Option<&mut Shard> {
        let (_, shard) = self.0.range_mut(..=actor).next_back()?;
        shard.record.range.contains(actor).then_some(shard)
    }

    /// Whether the actor's shard is here and runs turns.
    pub(super) fn runs(&self, actor: ActorId) -> bool {
        self.get(actor).is_some_and(Shard::takes_turns)
    }

    /// Whether the actor's image may be replaced or dropped. A move's target follows it entry by
    /// entry, and would no longer agree with it.
    pub(super) fn is_at_home(&self, actor: ActorId) -> bool {
        self.get(actor).is_some_and(|shard| shard.takes_turns() && shard.copier.is_none())
    }
}
