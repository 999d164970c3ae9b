//! The records of the log. The stream of a move and the index of a checkpoint consist of the same
//! records.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::tuning::log::PIECE_BYTES;
use crate::encoding::{Rope, encode_into, stored};
use crate::ids::{ActorId, Generation, Range};
use crate::load::Profile;
use crate::object_layout::{ObjectId, Place, Records};

/// Each checksum covers an actor's id. An index belongs to no actor, so it uses this id.
pub(crate) const INDEX_SEAL: ActorId = ActorId(0);

#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) enum Record<'a> {
    Piece(#[serde(borrow)] Piece<'a>),
    /// The store has all of the actor, at this place.
    Stored(ActorId, Place),
    /// The actor has ended, and nothing of it is left.
    Gone(ActorId),
    /// The log has every actor of this range, as of this generation.
    Hold {
        range: Range,
        generation: Generation,
    },
    /// What the log says about this range so far is void.
    Clear(Range),
    /// A checkpoint replaces all records before it, once its objects are uploaded. It is always the
    /// first of its batch.
    Checkpoint {
        index: Vec<ObjectId>,
        holds: Vec<(Range, Generation)>,
    },
    /// What the writer's actors cost at this time. It only guides where a recovery puts them.
    Loads(Profile),
    /// The log was closed, and begins anew here. It is newer than every checkpoint before this one.
    Reopened {
        next_checkpoint: u32,
    },
}

stored!(Record<'a>, mark: *b"9", format_8: super::format8::Record);

/// A log that is open before the cluster's founding only says that it has nothing.
pub(super) fn names_a_shard(mut batch: &[u8]) -> bool {
    std::iter::from_fn(|| crate::encoding::take_stored(&mut batch).ok()).any(
        |record| match record {
            Record::Checkpoint { holds, .. } => !holds.is_empty(),
            Record::Loads(_) | Record::Reopened { .. } | Record::Clear(_) => false,
            _ => true,
        },
    )
}

/// All or part of a payload. The payload takes effect with its last piece.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Piece<'a> {
    pub(crate) actor: ActorId,
    pub(crate) payload: Payload,
    offset: usize,
    total: usize,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Payload {
    /// The actor's next entries.
    Entries,
    /// Its whole image.
    Image,
    /// The part of its image that the store has. A move sends this, but its target doesn't log it.
    StoredImage,
}

impl Record<'_> {
    pub(crate) fn add_to(&self, index: &mut Records) {
        index.add(self, if let Self::Stored(_, place) = self { Some(place) } else { None });
    }
}

impl<'a> Piece<'a> {
    /// A payload in one piece.
    pub(crate) fn whole(actor: ActorId, payload: Payload, bytes: &'a [u8]) -> Record<'a> {
        Record::Piece(Self { actor, payload, offset: 0, total: bytes.len(), bytes })
    }
}

/// A payload on its way out.
#[derive(Debug, Clone)]
pub(crate) struct Pieces {
    pub(crate) actor: ActorId,
    payload: Payload,
    total: usize,
    rest: Rope,
}

impl Pieces {
    pub(crate) fn new(actor: ActorId, payload: Payload, bytes: Rope) -> Self {
        Self { actor, payload, total: bytes.len(), rest: bytes }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.rest.is_empty()
    }

    pub(crate) fn is_at_the_last(&self) -> bool {
        self.rest.len() <= PIECE_BYTES
    }

    /// Appends the record of the next piece.
    pub(crate) fn write_next(&mut self, out: &mut Vec<u8>) {
        let Self { actor, payload, total, .. } = *self;
        let offset = total - self.rest.len();
        let bytes = &self.rest.split_to(PIECE_BYTES).joined();
        encode_into(out, &Record::Piece(Piece { actor, payload, offset, total, bytes }));
    }
}

/// Payloads on their way in.
#[derive(Debug, Default)]
pub(crate) struct Assembly(BTreeMap<ActorId, Vec<u8>>);

impl Assembly {
    /// Adds a piece, and returns the payload if it was the last. A piece whose beginning came
    /// before a checkpoint is ignored, since the writer begins again after one.
    pub(crate) fn add(&mut self, piece: &Piece) -> Option<Bytes> {
        let begun = self.0.remove(&piece.actor);
        let mut payload = match piece.offset {
            // The total comes from a peer, so it is only a hint.
            0 => Vec::with_capacity(piece.total.min(1 << 30)),
            offset => begun.filter(|begun| begun.len() == offset)?,
        };
        payload.extend_from_slice(piece.bytes);
        if payload.len() >= piece.total {
            return Some(payload.into());
        }
        self.0.insert(piece.actor, payload);
        None
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
