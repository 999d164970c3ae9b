//! The records of the log. A move sends the same ones, so its target logs them as they come.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{ActorId, Generation, Range};

/// Large snapshots are cut up, so that other actors' turns can go between the pieces.
pub(crate) const PIECE_BYTES: usize = 64 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    /// Part of a snapshot. The actor was in that state at the place of the first piece.
    Piece {
        actor: ActorId,
        offset: usize,
        total: usize,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// An encoded turn, which only the actor needs to understand.
    Turn {
        actor: ActorId,
        #[serde(with = "serde_bytes")]
        turn: &'a [u8],
    },
    /// The actor has ended, and nothing of it is left.
    Gone(ActorId),
    /// The log has every actor of this range, as of this generation.
    Hold { range: Range, generation: Generation },
    /// What the log says about this range so far is void.
    Clear(Range),
}

impl<'a> Record<'a> {
    pub(crate) fn actor(&self) -> Option<ActorId> {
        match self {
            Self::Piece { actor, .. } | Self::Turn { actor, .. } | Self::Gone(actor) => {
                Some(*actor)
            }
            Self::Hold { .. } | Self::Clear(_) => None,
        }
    }

    /// Takes the first record off `bytes`.
    pub(crate) fn take(bytes: &mut &'a [u8]) -> Result<Self, String> {
        let (record, rest) = postcard::take_from_bytes(bytes)
            .map_err(|error| format!("a record of the log is unreadable: {error}"))?;
        *bytes = rest;
        Ok(record)
    }
}

pub(crate) fn encode_into(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("plain data always fits in a vector");
}

/// A snapshot on its way out.
#[derive(Debug)]
pub(crate) struct Pieces {
    pub(crate) actor: ActorId,
    snapshot: Bytes,
    offset: usize,
}

impl Pieces {
    pub(crate) fn new(actor: ActorId, snapshot: Bytes) -> Self {
        Self { actor, snapshot, offset: 0 }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.offset == self.snapshot.len()
    }

    /// The next piece, and its size.
    pub(crate) fn next_piece(&mut self) -> (Record<'_>, usize) {
        let (offset, total) = (self.offset, self.snapshot.len());
        self.offset = total.min(offset + PIECE_BYTES);
        let bytes = &self.snapshot[offset..self.offset];
        (Record::Piece { actor: self.actor, offset, total, bytes }, bytes.len())
    }
}

/// Snapshots on their way in.
#[derive(Debug, Default)]
pub(crate) struct Assembly(BTreeMap<ActorId, Vec<u8>>);

impl Assembly {
    /// Adds a piece, and returns the snapshot if it was the last. A piece whose beginning is in a
    /// dropped segment is ignored: a whole snapshot follows.
    pub(crate) fn add(
        &mut self,
        actor: ActorId,
        offset: usize,
        total: usize,
        bytes: &[u8],
    ) -> Option<Bytes> {
        let begun = self.0.remove(&actor);
        let mut snapshot = match offset {
            // The total comes from a peer, so it is only a hint.
            0 => Vec::with_capacity(total.min(1 << 26)),
            _ => begun.filter(|begun| begun.len() == offset)?,
        };
        snapshot.extend_from_slice(bytes);
        if snapshot.len() >= total {
            return Some(snapshot.into());
        }
        self.0.insert(actor, snapshot);
        None
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
