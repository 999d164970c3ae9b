//! Uploads what a dead node's log has of an actor, if that is too much for another log.
//!
//! A new owner must log all of an actor's entries before any checkpoint can cover them, while the
//! dead log still takes its room. So a long *tail* goes to the object store, and only its place is
//! handed over. The objects bear the dead node's name, so the collector spares them until that node
//! is recovered. By then their new owners refer to them.

use crate::api::tuning::objects::OBJECT_BYTES;
use crate::api::work::{JobId, Lane};
use crate::cold_storage::Upload;
use crate::context::Context;
use crate::ids::{ActorId, NodeId, Range};
use crate::jobs::{JobResult, Packed};
use crate::object_layout::{Item, ObjectId, Packer, Place};

use super::state::RecoveredState;

enum Step {
    Packing(JobId),
    Uploading(Upload, Vec<(ActorId, Place)>),
}

pub(super) struct Tails {
    actors: Vec<ActorId>,
    step: Step,
}

impl Tails {
    /// Begins on the long tails of `state`, if it has any.
    pub(super) fn new(cx: &mut Context, dead: NodeId, state: &mut RecoveredState) -> Option<Self> {
        let tails = state.tails_over(cx.config.longest_tail_bytes());
        if tails.is_empty() {
            return None;
        }
        let actors = tails.iter().map(|(item, _)| item.actor).collect();
        // No key is used twice: not by the dead node's checkpoints, and not by another coordinator.
        let (written, checkpoint) = ((cx.now.wall.0 / 1_000_000) as u32, cx.random.u32(1 << 31..));
        let name = ObjectId { written, writer: dead, checkpoint, part: 0 };
        let job = cx.spawn(Lane::Bulk, move |_| JobResult::Tails(pack(name, tails)));
        Some(Self { actors, step: Step::Packing(job) })
    }

    pub(super) fn any_in(&self, range: Range) -> bool {
        self.actors.iter().any(|actor| range.contains(*actor))
    }

    pub(super) fn waits_for(&self, job: JobId) -> bool {
        matches!(self.step, Step::Packing(it) if it == job)
    }

    pub(super) fn take_packed(&mut self, Packed { objects, places }: Packed) {
        self.step = Step::Uploading(Upload::new(objects), places);
    }

    /// Returns whether the store has them all, and `state` their places.
    pub(super) fn advance(&mut self, cx: &mut Context, state: &mut RecoveredState) -> bool {
        let Step::Uploading(upload, places) = &mut self.step else { return false };
        let is_done = upload.advance(cx);
        if is_done {
            places.drain(..).for_each(|(actor, place)| state.store(actor, place));
        }
        is_done
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        if let Step::Uploading(upload, _) = &self.step {
            upload.stop(cx);
        }
    }
}

/// Each tail comes with the length of its snapshot, which must lie in one extent.
fn pack(name: ObjectId, tails: Vec<(Item, usize)>) -> Packed {
    let (mut packer, mut places) = (Packer::after(name), Vec::new());
    for (Item { actor, kept, mut bytes, .. }, snapshot_bytes) in tails {
        let first = bytes.split_to(OBJECT_BYTES.max(snapshot_bytes));
        let mut place = packer.add(Item::new(actor, kept, first));
        while !bytes.is_empty() {
            let more = bytes.split_to(OBJECT_BYTES);
            place = packer.add(Item::new(actor, Some(place), more));
        }
        places.push((actor, place));
    }
    Packed { objects: packer.objects, places }
}
