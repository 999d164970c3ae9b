//! Copies actors to another node while they run.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;

use super::record::{Payload, Pieces, Record};
use crate::api::tuning::log::PIECE_BYTES;
use crate::encoding::{Rope, encode_into};
use crate::ids::{self, ActorId, Range};
use crate::object_layout::Parcel;

/// Goes through a shard in the order of ids. Each actor's image goes out, and from then on whatever
/// is logged about it, so the receiver can apply the records just as they come.
#[derive(Debug)]
pub(crate) struct Copier {
    /// The ids that the walk through the shard has not reached yet.
    left: Option<Range>,
    /// The actors whose images went out. Of the others, the receiver has at most a pointer.
    followed: BTreeSet<ActorId>,
    /// Actors that were made, or woke, after the walk had passed them.
    late: BTreeSet<ActorId>,
    /// Payloads that go out at the node's pace, in order.
    paced: VecDeque<Pieces>,
    /// The entries that wait behind those.
    outrun_bytes: usize,
    out: Vec<u8>,
}

impl Copier {
    pub(crate) fn new(range: Range) -> Self {
        let (followed, late, paced, out) = Default::default();
        Self { left: Some(range), followed, late, paced, outrun_bytes: 0, out }
    }

    /// Whether the receiver will have everything, once it has what [`take`](Self::take) gives.
    pub(crate) fn has_all(&self) -> bool {
        self.left.is_none() && self.late.is_empty() && self.paced.is_empty()
    }

    /// Whether many turns wait behind an image that is going out. The receiver must apply them all.
    pub(crate) fn is_outrun(&self) -> bool {
        self.outrun_bytes > 4 * PIECE_BYTES
    }

    /// The bytes of all turns that have had to wait, since nothing last did.
    pub(crate) fn outrun_bytes(&self) -> usize {
        self.outrun_bytes
    }

    /// The bytes of images and turns that wait to go out.
    pub(crate) fn backlog_bytes(&self) -> usize {
        self.paced.iter().map(Pieces::bytes_left).sum()
    }

    /// Takes in an actor's entries that were just logged, or none if it was just made.
    pub(crate) fn follow(&mut self, actor: ActorId, entries: &[u8]) {
        if !self.followed.contains(&actor) {
            let is_passed = self.left.is_none_or(|left| !left.contains(actor));
            self.late.extend(is_passed.then_some(actor));
            return;
        }
        let mut pieces =
            Pieces::new(actor, Payload::Entries, Bytes::copy_from_slice(entries).into());
        if entries.len() > PIECE_BYTES || self.paced.iter().any(|it| it.actor == actor) {
            self.outrun_bytes += entries.len();
            self.paced.push_back(pieces);
        } else if !entries.is_empty() {
            pieces.write_next(&mut self.out);
        }
    }

    /// Copies about one piece, and returns the number of bytes. `first_in` gives the first actor of
    /// a range.
    pub(crate) fn copy(&mut self, mut first_in: impl FnMut(Range) -> Option<Parcel>) -> usize {
        let start = self.out.len();
        while !self.has_all() && self.out.len() - start < PIECE_BYTES {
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
            self.outrun_bytes = 0;
        }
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
