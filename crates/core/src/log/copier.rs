//! Copying actors into another node's log while they run.

use bytes::Bytes;

use super::record::{PIECE_BYTES, Pieces, encode_into};
use crate::ids::ActorId;

/// An actor as bytes.
#[derive(Debug, Clone, Default)]
pub(crate) struct Image {
    /// The ledger, and then the game's state.
    pub(crate) snapshot: Bytes,
    /// The records of the turns since.
    pub(crate) turns: Vec<u8>,
}

/// Goes through a shard in the order of ids. Each actor's image goes out, and from then on whatever
/// is logged about it, so the receiver can apply the records just as they come.
#[derive(Debug, Default)]
pub(crate) struct Copier {
    /// The last actor that was begun.
    cursor: Option<ActorId>,
    /// Its snapshot, if pieces of it are left, and the records that wait behind them.
    current: Option<(Pieces, Vec<u8>)>,
    has_all: bool,
    out: Vec<u8>,
}

impl Copier {
    /// Whether every image is out, and only new turns are left to follow.
    pub(crate) fn has_all(&self) -> bool {
        self.has_all
    }

    /// Whether many turns wait behind the image that is going out. The receiver must replay them
    /// all.
    pub(crate) fn is_outrun(&self) -> bool {
        self.current.as_ref().is_some_and(|(_, behind)| behind.len() > 4 * PIECE_BYTES)
    }

    /// Takes in a record that was just logged.
    pub(crate) fn follow(&mut self, actor: ActorId, record: &[u8]) {
        match &mut self.current {
            Some((pieces, behind)) if pieces.actor == actor => behind.extend_from_slice(record),
            _ if self.has_all || Some(actor) <= self.cursor => self.out.extend_from_slice(record),
            _ => {}
        }
    }

    /// Copies about a piece's worth, and says how much. `next` gives the actor after a given one.
    pub(crate) fn copy(
        &mut self,
        mut next: impl FnMut(Option<ActorId>) -> Option<(ActorId, Image)>,
    ) -> usize {
        let start = self.out.len();
        while !self.has_all && self.out.len() - start < PIECE_BYTES {
            let Some((pieces, behind)) = &mut self.current else {
                let following = next(self.cursor);
                self.has_all = following.is_none();
                self.current = following.map(|(actor, image)| {
                    self.cursor = Some(actor);
                    (Pieces::new(actor, image.snapshot), image.turns)
                });
                continue;
            };
            encode_into(&mut self.out, &pieces.next_piece().0);
            if pieces.is_done() {
                self.out.append(behind);
                self.current = None;
            }
        }
        self.out.len() - start
    }

    /// The records that are ready to be sent.
    pub(crate) fn take(&mut self) -> Option<Bytes> {
        (!self.out.is_empty()).then(|| std::mem::take(&mut self.out).into())
    }
}
