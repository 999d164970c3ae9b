//! Giving a replayed actor's state to the target of a move, which then needn't replay its turns.
//!
//! An *export* is a log entry with the changes to the state, which only the target gets. So the
//! source keeps a *mirror* of the saved state that the target has.

use bytes::Bytes;

use super::delta;
use super::turn::Entry;
use crate::api::errors::DataError;
use crate::encoding::{Rope, encode_into, take_stored};
use crate::stored::Snapshot;

#[derive(Clone)]
pub(crate) struct Mirror {
    saved: Bytes,
    /// Whether the target has turns since then, which it can't apply.
    is_behind: bool,
}

impl Mirror {
    pub(super) fn of_image((snapshot, entries): &(Snapshot, Rope)) -> Result<Self, DataError> {
        let mut mirror = Self::of_snapshot(snapshot.state.clone());
        mirror.follow(&entries.joined()).map(|()| mirror)
    }

    fn of_snapshot(saved: Bytes) -> Self {
        Self { saved, is_behind: false }
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Applies entries as the target does.
    pub(super) fn follow(&mut self, mut entries: &[u8]) -> Result<(), DataError> {
        while !entries.is_empty() {
            match take_stored(&mut entries)? {
                Entry::Turn(turn) if turn.ends_actor() => *self = Self::of_snapshot(Bytes::new()),
                Entry::Turn(turn) => self.is_behind |= turn.replay.is_some(),
                Entry::State(change) => {
                    *self = Self::of_snapshot(delta::apply(&self.saved, change)?.into());
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Writes the entry that brings the target to `state`.
    pub(super) fn export(&mut self, state: Bytes, entries: &mut Vec<u8>) {
        encode_into(entries, &Entry::State(&delta::between(&self.saved, &state)));
        *self = Self::of_snapshot(state);
    }
}
