//! A range of actors that is owned, moved and recovered as one.

use std::collections::{BTreeMap, BTreeSet};

use decant_wire::Address;

use crate::actor::Actor;
use crate::cluster::records::ShardRecord;
use crate::context::Context;
use crate::ids::{ActorId, Index, NodeId};
use crate::log::{Copier, Log, Pieces, encode_into};
use crate::mail::Envelope;
use crate::time::Instant;

/// Beyond this a queue takes no more. Nothing is lost by that: senders keep what isn't
/// acknowledged.
const QUEUE_BYTES: usize = 64 << 20;

pub(crate) struct Shard {
    pub(crate) record: ShardRecord,
    pub(crate) actors: BTreeMap<ActorId, Box<Actor>>,
    pub(crate) gate: Gate,
    /// Present while the shard is copied to the target of a move.
    pub(crate) copier: Option<Copier>,
    /// Whether a move, a split or a merge is yet to have its last word on the record.
    pub(crate) busy: bool,
    pub(crate) changed_at: Instant,
    /// Whether a target has failed to rebuild it, so that the next gets nothing to replay.
    pub(crate) replay_failed: bool,
}

/// What happens to a shard's mail.
pub(crate) enum Gate {
    Open,
    /// No turn runs. Mail is queued, and after the transfer also sent on to the target.
    Fenced {
        queue: Queue,
        forward_to: Option<NodeId>,
    },
    /// The target runs it, and mail is redirected. The state is kept until the move settles.
    Handed,
}

/// The mail of a fenced shard.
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

    pub(crate) fn envelopes(&self) -> &[Envelope] {
        &self.envelopes
    }

    /// Tells each sender where the shard is now. Once is enough, since it then resends everything.
    pub(crate) fn redirect(self, cx: &mut Context) {
        let mut told = BTreeSet::new();
        self.into_iter().filter(|it| told.insert(it.via)).for_each(|it| cx.redirect(&it));
    }

    pub(crate) fn into_iter(self) -> impl Iterator<Item = Envelope> {
        self.envelopes.into_iter()
    }
}

impl Shard {
    pub(crate) fn new(cx: &Context, record: ShardRecord) -> Self {
        let (actors, changed_at) = (BTreeMap::new(), cx.now.instant);
        Self {
            record,
            actors,
            gate: Gate::Open,
            copier: None,
            busy: false,
            changed_at,
            replay_failed: false,
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        matches!(self.gate, Gate::Open)
    }

    /// Stops dispatch. Turns are synchronous, so none is half done.
    pub(crate) fn fence(&mut self) {
        if self.is_open() {
            self.gate = Gate::Fenced { queue: Queue::default(), forward_to: None };
        }
    }

    /// Makes an actor for its first mail. Its empty snapshot is what its turns are replayed on.
    pub(super) fn create(&mut self, log: &mut Log, id: ActorId, address: Address) {
        let mut actor = Box::new(Actor::new(address));
        let mut record = Vec::new();
        encode_into(&mut record, &Pieces::new(id, actor.image().snapshot.clone()).next_piece().0);
        actor.books.checkpoint = write(log, &mut self.copier, id, &record);
        actor.books.last_batch = actor.books.checkpoint;
        self.actors.insert(id, actor);
    }
}

/// Logs a change to an actor, and passes it on if the actor is being copied.
pub(super) fn write(
    log: &mut Log,
    copier: &mut Option<Copier>,
    actor: ActorId,
    record: &[u8],
) -> Index {
    copier.iter_mut().for_each(|copier| copier.follow(actor, record));
    log.append_encoded(record)
}
