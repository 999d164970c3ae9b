//! Copies actors to another node while they run.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;

use super::record::{Payload, Piece, Pieces, Record};
use super::rounds::Rounds;
use crate::actor::Mark;
use crate::api::tuning::handoff::Handoff;
use crate::api::tuning::log::PIECE_BYTES;
use crate::encoding::{Rope, encode_into};
use crate::ids::{self, ActorId, Range};
use crate::object_layout::Parcel;

/// Goes through a shard in the order of ids. Each actor's image goes out, and from then on whatever
/// is logged about it, so the receiver can apply the records just as they come. If the receiver falls
/// behind, [`Rounds`] take over.
pub(crate) struct Copier {
    /// The ids that the walk through the shard has not reached yet.
    left: Option<Range>,
    /// The actors whose images went out. Of the others, the receiver has at most a pointer.
    followed: BTreeSet<ActorId>,
    /// Actors that were made, or woke, after the walk had passed them.
    late: BTreeSet<ActorId>,
    /// Payloads that go out at the node's pace, in order.
    paced: VecDeque<Pieces>,
    /// The bytes of all entries that have had to wait behind those, since nothing last did.
    queued_bytes: usize,
    /// The bytes of entries that went out at once, and that the receiver has yet to follow.
    pub(crate) unfollowed_bytes: usize,
    pub(crate) rounds: Rounds,
    out: Vec<u8>,
}

impl Copier {
    pub(crate) fn new(range: Range) -> Self {
        let (followed, late, paced, queued_bytes, unfollowed_bytes, rounds, out) =
            Default::default();
        let left = Some(range);
        Self { left, followed, late, paced, queued_bytes, unfollowed_bytes, rounds, out }
    }

    /// Whether [`copy`](Self::copy) has anything to do now.
    pub(crate) fn has_more(&self) -> bool {
        self.left.is_some() || !self.late.is_empty() || !self.paced.is_empty()
    }

    /// Whether the receiver will have everything, once it has what [`take`](Self::take) gives.
    pub(crate) fn has_all(&self) -> bool {
        !self.has_more() && !self.rounds.holds_any()
    }

    /// Whether so many turns wait that the pace would only lengthen the copy.
    pub(crate) fn is_outrun(&self) -> bool {
        self.queued_bytes > 4 * PIECE_BYTES || self.rounds.holds_any()
    }

    /// Takes in an actor's entries that were just logged, or none if it was just made. They are held
    /// back if the receiver is far behind.
    pub(crate) fn follow(&mut self, actor: ActorId, entries: &[u8], tuning: &Handoff) {
        if !self.followed.contains(&actor) {
            let is_passed = self.left.is_none_or(|left| !left.contains(actor));
            return self.late.extend(is_passed.then_some(actor));
        }
        if entries.is_empty() {
            return;
        }
        let must_wait =
            entries.len() > PIECE_BYTES || self.paced.iter().any(|it| it.actor == actor);
        let behind = self.unfollowed_bytes + if must_wait { self.queued_bytes } else { 0 };
        if self.rounds.holds(actor) || behind > tuning.most_behind {
            self.rounds.hold(actor, entries, tuning.entries_per_summary);
        } else if must_wait {
            self.queued_bytes += entries.len();
            self.queue(actor, Bytes::copy_from_slice(entries).into());
        } else {
            encode_into(&mut self.out, &Piece::whole(actor, Payload::Entries, entries));
        }
    }

    /// Each part is whole entries. They go as many payloads, so the receiver can follow one while the next comes.
    pub(crate) fn queue(&mut self, actor: ActorId, entries: Rope) {
        let (mut parts, mut payload) = (entries.parts().peekable(), Rope::default());
        while let Some(part) = parts.next() {
            payload.push(part.clone());
            if parts.peek().is_none_or(|next| payload.len() + next.len() > PIECE_BYTES) {
                let payload = std::mem::take(&mut payload);
                self.paced.push_back(Pieces::new(actor, Payload::Entries, payload));
            }
        }
    }

    /// Takes the state that the actor's entries so far have left, and about what a summary would weigh.
    pub(crate) fn mark(&mut self, actor: ActorId, mark: (Mark, usize)) {
        let entries = self.rounds.mark(actor, mark);
        self.queue(actor, entries);
    }

    /// Returns the marks that are of no more use.
    pub(crate) fn begin_round(&mut self) -> Vec<Mark> {
        let mut marks = Vec::new();
        for (actor, entries, mark) in self.rounds.begin_next() {
            self.queue(actor, entries);
            marks.extend(mark);
        }
        self.end_rounds_if_caught_up();
        marks
    }

    /// A later burst is then not measured by the last and smallest round of this one.
    fn end_rounds_if_caught_up(&mut self) {
        if self.has_all() {
            self.rounds = Rounds::default();
        }
    }

    /// Sends the actor's image in place of a summary. Returns its mark.
    pub(crate) fn send_again(&mut self, actor: ActorId) -> Option<Mark> {
        self.followed.remove(&actor);
        self.late.insert(actor);
        self.rounds.forget(actor)
    }

    /// Copies about one piece, and returns the number of bytes. `first_in` gives the first actor of
    /// a range.
    pub(crate) fn copy(&mut self, mut first_in: impl FnMut(Range) -> Option<Parcel>) -> usize {
        let start = self.out.len();
        while self.has_more() && self.out.len() - start < PIECE_BYTES {
            if let Some(pieces) = self.paced.front_mut() {
                pieces.write_next(&mut self.out);
                if pieces.is_done() {
                    self.paced.pop_front();
                }
            } else if let Some(actor) = self.late.pop_first() {
                first_in(Range::only(actor)).into_iter().for_each(|parcel| self.begin(parcel));
            } else if let Some(left) = self.left {
                let parcel = first_in(left);
                self.left = parcel.as_ref().and_then(|it| ids::after(left, Some(it.actor)));
                parcel.into_iter().for_each(|parcel| self.begin(parcel));
            }
        }
        if self.paced.is_empty() {
            self.queued_bytes = 0;
        }
        self.end_rounds_if_caught_up();
        self.out.len() - start
    }

    fn begin(&mut self, Parcel { actor, place, image, entries }: Parcel) {
        let payload = if place.is_some() { Payload::StoredImage } else { Payload::Image };
        self.followed.extend(image.is_some().then_some(actor));
        place.into_iter().for_each(|it| encode_into(&mut self.out, &Record::Stored(actor, it)));
        let payloads = [(payload, image.unwrap_or_default()), (Payload::Entries, entries)];
        let pieces = |(payload, bytes): (Payload, Rope)| Pieces::new(actor, payload, bytes);
        self.paced.extend(payloads.into_iter().map(pieces).filter(|it| !it.is_done()));
    }

    /// The records that are ready to be sent.
    pub(crate) fn take(&mut self) -> Option<Bytes> {
        (!self.out.is_empty()).then(|| std::mem::take(&mut self.out).into())
    }
}
