//! The actor's end of a client's channel.

use std::collections::{BTreeMap, VecDeque};

use decant_wire::{Binding, Delivery, Failure, Message};
use serde::{Deserialize, Serialize};

use crate::api::game::Client;
use crate::ids::{NodeId, SessionId};
use crate::mail::{Dispatch, Epoch, News, Outgoing, Receipt, delivery_weight};

/// The most that one attach sends again. The gateway asks for more when it has room.
const RESEND_BYTES: usize = 256 << 10;

/// The node that has the client's connection.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub(crate) node: NodeId,
    pub(crate) epoch: Epoch,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Session {
    pub(super) client: Client,
    pub(super) binding: Binding,
    pub(super) holder: Holder,
    /// The last of the client's messages that ran, and the last that is in the mailbox.
    pub(super) ran: u64,
    #[serde(skip)]
    pub(super) queued: u64,
    /// The number of the last delivery.
    sent: u64,
    /// The last deliveries, which the client isn't known to have.
    unread: VecDeque<Delivery>,
    unread_bytes: usize,
    /// A closed session stays for a while, so that a late copy of its join opens no new one.
    closed: Option<Box<Failure>>,
    /// Counted rather than timed, so that it holds across nodes and jumps of the clock.
    pub(crate) silent_sweeps: u32,
    /// Replay brings back deliveries that were read long ago. Until the gateway has said how far
    /// the client is, their number is no sign of a slow client.
    #[serde(skip)]
    heard_here: bool,
}

impl Session {
    pub(super) fn new(client: Client, binding: Binding, holder: Holder) -> Self {
        Self {
            client,
            binding,
            holder,
            ran: 0,
            queued: 0,
            sent: 0,
            unread: VecDeque::new(),
            unread_bytes: 0,
            closed: None,
            silent_sweeps: 0,
            heard_here: false,
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        self.closed.is_none()
    }

    /// Whether the client has left more than `limit` bytes unread.
    pub(crate) fn is_too_slow(&self, limit: usize) -> bool {
        self.unread_bytes > limit && self.is_open() && (self.heard_here || self.silent_sweeps > 2)
    }

    /// Numbers a delivery, and keeps it until the client has it.
    pub(super) fn keep(&mut self, id: SessionId, delivery: Delivery) -> Receipt {
        self.sent += 1;
        self.unread_bytes += delivery_weight(&delivery);
        self.unread.push_back(delivery);
        self.receipt(id, self.sent)
    }

    /// Notes a sign of life, and that the client has the deliveries up to `received`.
    pub(super) fn hear(&mut self, received: u64) {
        (self.silent_sweeps, self.heard_here) = (0, true);
        let read = received.min(self.sent).saturating_sub(self.forgotten());
        for delivery in self.unread.drain(..read as usize) {
            self.unread_bytes -= delivery_weight(&delivery);
        }
        if self.unread.is_empty() {
            self.unread.shrink_to(4);
        }
    }

    /// Sends a holder what comes after `delivered`, unless a newer one is known.
    pub(super) fn attach(
        &mut self,
        id: SessionId,
        by: Holder,
        delivered: u64,
        out: &mut Vec<Outgoing>,
    ) {
        if by.epoch < self.holder.epoch {
            return out.push(Outgoing::news(by.node, self.receipt(id, 0), self.attached()));
        }
        self.holder = by;
        let numbered = self.unread.iter().zip(self.forgotten() + 1..);
        let mut bytes = 0;
        for (delivery, seq) in numbered.skip(delivered.saturating_sub(self.forgotten()) as usize) {
            out.push(Outgoing::news(
                by.node,
                self.receipt(id, seq),
                News::Deliver(delivery.clone()),
            ));
            bytes += delivery_weight(delivery);
            if bytes > RESEND_BYTES {
                break;
            }
        }
        self.tell(id, self.attached(), out);
        self.tell_if_closed(id, out);
    }

    pub(super) fn attached(&self) -> News {
        News::Attached { epoch: self.holder.epoch, taken: self.taken() }
    }

    /// The last of the client's messages that ran or is in the mailbox.
    pub(super) fn taken(&self) -> u64 {
        self.queued.max(self.ran)
    }

    /// Closes the session behind its deliveries.
    pub(super) fn close(&mut self, id: SessionId, why: Failure, out: &mut Vec<Outgoing>) {
        if self.is_open() {
            self.closed = Some(Box::new(why));
            self.tell_if_closed(id, out);
        }
    }

    /// Closes the session, and drops what the client hasn't read.
    pub(super) fn abandon(&mut self, id: SessionId, why: Failure, out: &mut Vec<Outgoing>) {
        (self.unread, self.unread_bytes, self.sent) = (VecDeque::new(), 0, 0);
        self.close(id, why, out);
    }

    pub(super) fn tell_if_closed(&self, id: SessionId, out: &mut Vec<Outgoing>) {
        if let Some(why) = &self.closed {
            self.tell(id, News::Closed(Failure::clone(why)), out);
        }
    }

    pub(super) fn tell(&self, id: SessionId, news: News, out: &mut Vec<Outgoing>) {
        out.push(Outgoing::news(self.holder.node, self.receipt(id, self.sent), news));
    }

    fn receipt(&self, session: SessionId, seq: u64) -> Receipt {
        Receipt { session, binding: self.binding, seq, ack: self.ran }
    }

    /// The number of the last delivery that is no longer kept.
    fn forgotten(&self) -> u64 {
        self.sent.saturating_sub(self.unread.len() as u64)
    }
}

/// Delivers to every subscriber. The body is stored once, and sent once to each node.
pub(super) fn broadcast(
    sessions: &mut BTreeMap<SessionId, Box<Session>>,
    message: Message,
    out: &mut Vec<Outgoing>,
) {
    let delivery = Delivery::Push(message);
    let mut by_holder = BTreeMap::<NodeId, Vec<Receipt>>::new();
    for (&id, session) in sessions.iter_mut().filter(|(_, it)| it.client.subscribed && it.is_open())
    {
        let receipt = session.keep(id, delivery.clone());
        by_holder.entry(session.holder.node).or_default().push(receipt);
    }
    for (node, to) in by_holder {
        out.push(Outgoing::ToGateway(node, Dispatch { to, news: News::Deliver(delivery.clone()) }));
    }
}

/// Tells a gateway that a session doesn't exist here.
pub(super) fn refusal(
    session: SessionId,
    gateway: NodeId,
    binding: Option<Binding>,
    why: Failure,
) -> Outgoing {
    let receipt = Receipt { session, binding: binding.unwrap_or(Binding(0)), seq: 0, ack: 0 };
    Outgoing::news(gateway, receipt, News::Closed(why))
}
