//! The actor's end of a client's channel.
//!
//! Its deliveries are numbered from 1. They are the actor's broadcasts, which stay in the [`Feed`],
//! with the session's own answers and pushes in between.

use std::collections::VecDeque;

use decant_wire::{Binding, Delivery, Failure};
use serde::{Deserialize, Serialize};

use super::feed::Feed;
use crate::api::game::Client;
use crate::ids::{NodeId, SessionId};
use crate::mail::{Epoch, News, Outgoing, Receipt, delivery_weight};

/// The most that one attach sends again. The gateway asks for more when it has room.
const RESEND_BYTES: usize = 256 << 10;

/// The node that has the client's connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub(crate) node: NodeId,
    pub(crate) epoch: Epoch,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Session {
    id: SessionId,
    pub(super) client: Client,
    pub(super) binding: Binding,
    pub(super) holder: Holder,
    /// The last of the client's messages that ran, and the last that is in the mailbox.
    pub(super) ran: u64,
    #[serde(skip)]
    pub(super) queued: u64,
    /// How many deliveries the client is known to have.
    read: u64,
    /// The position in the feed of the first broadcast that it isn't known to have.
    cursor: u64,
    /// Where its part of the feed ends, if it is closed or never subscribed.
    until: Option<u64>,
    /// Its own unread deliveries, each with the position in the feed that it comes before.
    own: VecDeque<(u64, Delivery)>,
    pub(super) own_bytes: usize,
    /// A closed session stays for a while, so that a late copy of its join opens no new one.
    closed: Option<Box<Failure>>,
    /// For how many sweeps the client has been away. This is logged, so a recovery keeps it.
    /// Counting sweeps rather than time holds across nodes and jumps of the clock.
    pub(super) away: Option<u32>,
    /// Whether an [`Input::Away`](super::turn::Input::Away) is in the mailbox.
    #[serde(skip)]
    pub(super) going_away: bool,
    /// Sweeps since its gateway was last heard of.
    pub(super) silent_sweeps: u32,
    /// Restoring an actor brings back deliveries that were read long ago. Until the gateway has
    /// said how far the client is, their number is no sign of a slow client.
    #[serde(skip)]
    pub(super) heard_here: bool,
}

/// A place among a session's unread deliveries.
#[derive(Clone, Copy)]
struct Position {
    own: usize,
    cursor: u64,
}

impl Session {
    pub(super) fn new(
        id: SessionId,
        client: Client,
        binding: Binding,
        holder: Holder,
        feed: &Feed,
    ) -> Self {
        Self {
            id,
            until: (!client.subscribed).then(|| feed.end()),
            client,
            binding,
            holder,
            ran: 0,
            queued: 0,
            read: 0,
            cursor: feed.end(),
            own: VecDeque::new(),
            own_bytes: 0,
            closed: None,
            away: None,
            going_away: false,
            silent_sweeps: 0,
            heard_here: false,
        }
    }

    pub(super) fn is_open(&self) -> bool {
        self.closed.is_none()
    }

    /// Whether a new broadcast should be sent to its gateway at once.
    pub(super) fn is_listening(&self) -> bool {
        self.until.is_none() && self.away.is_none()
    }

    /// The last of the client's messages that ran or is in the mailbox.
    pub(super) fn taken(&self) -> u64 {
        self.queued.max(self.ran)
    }

    fn feed_end(&self, feed: &Feed) -> u64 {
        self.until.unwrap_or(feed.end())
    }

    /// The oldest broadcast that the feed must keep for it.
    pub(super) fn needs(&self, feed: &Feed) -> u64 {
        if self.cursor < self.feed_end(feed) { self.cursor } else { feed.end() }
    }

    pub(super) fn unread_bytes(&self, feed: &Feed) -> usize {
        self.own_bytes + feed.bytes_between(self.cursor, self.feed_end(feed))
    }

    /// Where the session stands after its last delivery.
    pub(super) fn receipt(&self, feed: &Feed) -> Receipt {
        let unread = self.own.len() as u64 + (self.feed_end(feed) - self.cursor);
        Receipt { session: self.id, binding: self.binding, seq: self.read + unread, ack: self.ran }
    }

    /// Sends a delivery, and keeps it until the client has it.
    pub(super) fn deliver(&mut self, feed: &Feed, delivery: Delivery, out: &mut Vec<Outgoing>) {
        self.own_bytes += delivery_weight(&delivery);
        self.own.push_back((self.feed_end(feed), delivery.clone()));
        self.tell(feed, News::Deliver(delivery), out);
    }

    /// The place after the delivery with this number.
    fn position_after(&self, feed: &Feed, seq: u64) -> Position {
        let mut left = seq.min(self.receipt(feed).seq).saturating_sub(self.read);
        let mut at = Position { own: 0, cursor: self.cursor };
        while left > 0 {
            let next_own = self.own.get(at.own).map_or(u64::MAX, |(before, _)| *before);
            let broadcasts = next_own.saturating_sub(at.cursor).min(left);
            at.cursor += broadcasts;
            at.own += usize::from(broadcasts == 0);
            left -= broadcasts.max(1);
        }
        at
    }

    /// The delivery at a place, which is moved past it.
    fn delivery_at(&self, feed: &Feed, at: &mut Position) -> Option<Delivery> {
        if let Some((_, own)) = self.own.get(at.own).filter(|(before, _)| *before <= at.cursor) {
            at.own += 1;
            return Some(own.clone());
        }
        let broadcast = feed.get(at.cursor).filter(|_| at.cursor < self.feed_end(feed))?;
        at.cursor += 1;
        Some(Delivery::Push(broadcast.clone()))
    }

    /// Notes a sign of life, and that the client has the deliveries up to `received`.
    pub(super) fn hear(&mut self, feed: &Feed, received: u64) {
        (self.silent_sweeps, self.heard_here) = (0, true);
        let at = self.position_after(feed, received);
        self.read += at.own as u64 + (at.cursor - self.cursor);
        self.cursor = at.cursor;
        for (_, delivery) in self.own.drain(..at.own) {
            self.own_bytes -= delivery_weight(&delivery);
        }
        if self.own.is_empty() {
            self.own.shrink_to(4);
        }
    }

    /// Sends a holder what comes after `delivered`, unless a newer holder is known. Returns whether
    /// it holds the session now.
    pub(super) fn attach(
        &mut self,
        feed: &Feed,
        by: Holder,
        delivered: u64,
        out: &mut Vec<Outgoing>,
    ) -> bool {
        let last = self.receipt(feed);
        if by.epoch < self.holder.epoch {
            out.push(Outgoing::news(by.node, Receipt { seq: 0, ..last }, self.attached()));
            return false;
        }
        self.holder = by;
        let (mut at, mut seq) = (self.position_after(feed, delivered), delivered.max(self.read));
        let mut bytes = 0;
        while bytes <= RESEND_BYTES
            && let Some(delivery) = self.delivery_at(feed, &mut at)
        {
            (seq, bytes) = (seq + 1, bytes + delivery_weight(&delivery));
            out.push(Outgoing::news(by.node, Receipt { seq, ..last }, News::Deliver(delivery)));
        }
        self.tell(feed, self.attached(), out);
        self.tell_if_closed(feed, out);
        true
    }

    pub(super) fn attached(&self) -> News {
        News::Attached { epoch: self.holder.epoch, taken: self.taken() }
    }

    /// Closes the session behind its deliveries.
    pub(super) fn close(&mut self, feed: &Feed, why: Failure, out: &mut Vec<Outgoing>) {
        if self.is_open() {
            (self.closed, self.until) = (Some(Box::new(why)), Some(self.feed_end(feed)));
            self.away = None;
            self.tell_if_closed(feed, out);
        }
    }

    /// Closes the session, and drops what the client hasn't read.
    pub(super) fn abandon(&mut self, feed: &Feed, why: Failure, out: &mut Vec<Outgoing>) {
        (self.own, self.own_bytes, self.read) = (VecDeque::new(), 0, 0);
        (self.cursor, self.until) = (0, Some(0));
        self.closed = None;
        self.close(feed, why, out);
    }

    fn tell_if_closed(&self, feed: &Feed, out: &mut Vec<Outgoing>) {
        if let Some(why) = &self.closed {
            self.tell(feed, News::Closed(Failure::clone(why)), out);
        }
    }

    pub(super) fn tell(&self, feed: &Feed, news: News, out: &mut Vec<Outgoing>) {
        out.push(Outgoing::news(self.holder.node, self.receipt(feed), news));
    }
}
