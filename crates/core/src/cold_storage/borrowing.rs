//! Lets a node that alone lacks the object store read images through a neighbour, so that its sleepers wake.
//! A slow read, also of an index, is *hedged* the same way, since the neighbour may reach a quicker member of the store.
//!
//! An object never changes and each extent has a checksum, so it doesn't matter who reads it. Only bytes
//! are believed: an object that the neighbour lacks is a failure of that try, and never called missing.
//! They come in small pieces, a few at a time, since they share a link with pongs and the log.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::api::tuning::objects::{BORROWED_BYTES, BORROWED_PIECE_BYTES, BORROWED_WITHIN};
use crate::context::Context;
use crate::ids::NodeId;
use crate::object_layout::ObjectId;
use crate::peer::Traffic;
use crate::peer::store::BorrowMessage;
use crate::requests::WHOLE;
use crate::time::Instant;

struct Read {
    object: ObjectId,
    gathered: Vec<u8>,
    left: Range<u64>,
    /// When the next piece is overdue, if it has been asked for.
    awaited_until: Option<Instant>,
    /// The neighbour that was last asked. It is asked again until it fails.
    lender: Option<NodeId>,
    /// The neighbours that have failed to read that piece.
    failed: Vec<NodeId>,
}

#[derive(Default)]
pub(crate) struct Borrowing {
    own: BTreeMap<RequestId, Read>,
    /// The pieces that it reads for others: for whom, and for which of its reads.
    for_others: BTreeMap<RequestId, (NodeId, u64)>,
}

impl Read {
    fn piece_len(&self) -> u64 {
        (self.left.end - self.left.start).min(BORROWED_PIECE_BYTES)
    }
}

impl Borrowing {
    pub(crate) fn handle(&mut self, cx: &mut Context, from: NodeId, message: BorrowMessage) {
        match message {
            BorrowMessage::Read { number, object, start, len } => {
                let range = Some(start..start.saturating_add(len.min(BORROWED_PIECE_BYTES)));
                // A node without the store would keep the request until that returns.
                if cx.store.is_usable() && !cx.store.is_lacking {
                    let get = cx.request(ObjectRequest::Get { key: object.key(), range });
                    self.for_others.insert(get, (from, number));
                } else {
                    answer(cx, (from, number), None);
                }
            }
            BorrowMessage::Piece(number, piece) => {
                self.take_piece(cx, from, RequestId(number), piece)
            }
        }
    }

    fn take_piece(&mut self, cx: &mut Context, from: NodeId, id: RequestId, piece: Option<Bytes>) {
        let Some(read) = self.own.get_mut(&id) else { return };
        read.awaited_until = None;
        let is_short = piece.as_ref().is_some_and(|it| it.len() as u64 != read.piece_len());
        let Some(piece) = piece.filter(|_| !is_short || read.left.end == WHOLE.end) else {
            return read.failed.push(from);
        };
        read.gathered.extend_from_slice(&piece);
        read.left.start += read.piece_len();
        read.failed.clear();
        if is_short || read.left.is_empty() {
            cx.store.end_borrowed(id, Some(std::mem::take(&mut read.gathered).into()));
            self.own.remove(&id);
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        self.for_others.retain(|&get, asker| {
            let piece = match cx.store.reply(get) {
                Some(Some(ObjectReply::Data(piece))) => Some(piece),
                None if !cx.store.is_failing(get) => return true,
                _ => None,
            };
            cx.store.abandon(get);
            answer(cx, *asker, piece);
            false
        });
        let now = cx.now.instant;
        for (id, object, left) in cx.store.take_new_borrowed(now) {
            let (gathered, awaited_until, failed, lender) = Default::default();
            self.own.insert(id, Read { object, gathered, left, awaited_until, failed, lender });
        }
        self.own.retain(|&id, read| {
            // A hedge keeps its place for as long as the neighbour is at work on it.
            if read.awaited_until.map_or(cx.store.is_needless_hedge(id), |it| cx.is_past(it)) {
                cx.store.end_borrowed(id, None);
            }
            cx.store.awaits_borrowed(id)
        });
        self.ask(cx);
    }

    fn ask(&mut self, cx: &mut Context) {
        let awaited = self.own.values().filter(|it| it.awaited_until.is_some());
        let mut bytes: u64 = awaited.map(Read::piece_len).sum();
        for (id, read) in self.own.iter_mut().filter(|(_, it)| it.awaited_until.is_none()) {
            if bytes >= BORROWED_BYTES {
                return;
            }
            let neighbours = Vec::from_iter(cx.pinging().filter(|it| !read.failed.contains(it)));
            let last = read.lender.filter(|it| neighbours.contains(it));
            read.lender = last.or_else(|| cx.random.choice(neighbours));
            let Some(neighbour) = read.lender else {
                cx.store.end_borrowed(*id, None);
                continue;
            };
            let (object, start, len) = (read.object, read.left.start, read.piece_len());
            let message = BorrowMessage::Read { number: id.0, object, start, len };
            cx.send(neighbour, Traffic::Borrow(message));
            (bytes, read.awaited_until) = (bytes + len, Some(cx.after(BORROWED_WITHIN)));
        }
    }
}

fn answer(cx: &mut Context, (asker, number): (NodeId, u64), piece: Option<Bytes>) {
    cx.send(asker, Traffic::Borrow(BorrowMessage::Piece(number, piece)));
}
