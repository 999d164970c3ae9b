//! Cuts an ended life off the image of an actor that is halted, and so gets no snapshot of its own.
//!
//! The game has no state just after a turn that ends the actor. So a snapshot of that moment needs none
//! of its code, and the next life's entries go on from it unchanged.

use bytes::Bytes;

use super::Actor;
use super::restore::Replay;
use super::state::GameRunner;
use super::turn::Entry;
use crate::encoding::{Rope, take_stored};
use crate::stored::Snapshot;

/// A snapshot as of the last turn in the image that ends the actor, and how many bytes of entries it covers.
pub(super) fn snapshot_at_end(
    runner: &mut GameRunner,
    (snapshot, entries): &(Snapshot, Rope),
) -> Option<(Snapshot, usize)> {
    let entries = entries.joined();
    let (mut rest, mut covered) = (&entries[..], None);
    while !rest.is_empty() {
        if matches!(take_stored(&mut rest).ok()?, Entry::Turn(turn) if turn.ends_actor()) {
            covered = Some(entries.len() - rest.len());
        }
    }
    let mut ended = Actor::restore(runner, snapshot, &entries[..covered?], Replay::Nothing).ok()?;
    Some((Snapshot { runtime: ended.encode_runtime_state(), state: Bytes::new() }, covered?))
}
