//! The gateway's end of one channel.

use std::collections::VecDeque;

use decant_wire::{Address, Binding, Message};
use serde::{Deserialize, Serialize};

use super::watchlist::Place;
use crate::api::game::Client;
use crate::context::Context;
use crate::ids::{ActorId, SessionId};
use crate::mail::{Epoch, Mail, SessionMail, message_weight};

const REPORT_BYTES: usize = 2 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Unacked {
    pub(super) seq: u64,
    pub(super) ask: bool,
    pub(super) message: Message,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ChannelState {
    pub(super) session: SessionId,
    pub(super) actor: ActorId,
    pub(super) address: Address,
    pub(super) stage: Stage,
    /// The last of the client's messages that came, and the last that is committed.
    pub(super) last_seq: u64,
    pub(super) ack: u64,
    pub(super) unacked: VecDeque<Unacked>,
    /// The last delivery that was written to the connection, the last that the client is known to
    /// have, and the last that the actor was told it has.
    pub(super) delivered: u64,
    pub(super) received: u64,
    pub(super) reported: u64,
    /// The weight of what was delivered since the actor was last told of all.
    pub(super) unreported_bytes: usize,
    pub(super) leaving: bool,
    /// Whether it is leaving because a new token doesn't cover its actor.
    pub(super) is_withdrawn: bool,
    pub(super) presence: Presence,
    /// Whether the actor has deliveries that didn't get through.
    #[serde(skip)]
    pub(super) behind: bool,
    /// Whether the last attach is unanswered.
    #[serde(skip)]
    pub(super) attaching: bool,
    /// What was delivered when it was sent.
    #[serde(skip)]
    pub(super) asked_after: u64,
    /// Whether it was sent in place of a resend, to ask what is missing.
    #[serde(skip)]
    pub(super) probing: bool,
    #[serde(skip)]
    pub(super) watched: Option<Place>,
    #[serde(skip)]
    pub(super) silent_ticks: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Stage {
    /// Messages wait here, so that none can run under one binding and again under another.
    Joining(Box<Client>),
    /// A client with an expired token says that it has this session. Its messages wait here until
    /// the actor confirms that.
    Claimed(Binding),
    Bound(Binding),
}

/// What the channel's actor is told of its client's silence.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Presence {
    /// The actor doesn't want to know.
    Ignored,
    Present,
    /// Deliveries wait at the actor, where newer ones can replace them.
    Silent,
}

impl ChannelState {
    pub(super) fn new(
        session: SessionId,
        (actor, address): (ActorId, Address),
        stage: Stage,
        ack: u64,
        received: u64,
    ) -> Self {
        Self {
            session,
            actor,
            address,
            stage,
            last_seq: ack,
            ack,
            unacked: VecDeque::new(),
            delivered: received,
            received,
            reported: 0,
            unreported_bytes: 0,
            leaving: false,
            is_withdrawn: false,
            presence: Presence::Ignored,
            behind: false,
            attaching: false,
            asked_after: 0,
            probing: false,
            watched: None,
            silent_ticks: 0,
        }
    }

    pub(super) fn is_silent(&self) -> bool {
        self.presence == Presence::Silent
    }

    /// Whether the actor owes an answer.
    pub(super) fn is_waiting(&self) -> bool {
        self.attaching || self.leaving || !self.unacked.is_empty()
    }

    /// Tells the actor that this node holds the session, and asks for what was missed.
    pub(super) fn attach(&mut self, cx: &mut Context, epoch: Epoch) {
        (self.attaching, self.behind, self.asked_after) = (true, false, self.delivered);
        self.note_reported();
        let (session, is_silent) = (self.session, self.is_silent());
        let (delivered, received) = (self.delivered, self.received);
        let mail = match &self.stage {
            Stage::Joining(client) => {
                let (actor, client) = (self.address.clone(), Client::clone(client));
                Mail::Join { session, epoch, actor, client }
            }
            Stage::Claimed(binding) => Mail::Session(session, *binding, SessionMail::Inquire),
            Stage::Bound(binding) => {
                let attach = SessionMail::Attach { epoch, delivered, received, is_silent };
                Mail::Session(session, *binding, attach)
            }
        };
        cx.post(self.actor, mail);
    }

    /// Sends the unacknowledged messages from the one at `position` on, and then the leave.
    pub(super) fn send_from(&mut self, cx: &mut Context, position: usize) {
        for Unacked { seq, ask, message } in self.unacked.range(position..) {
            let (seq, ask, message) = (*seq, *ask, message.clone());
            self.post(cx, SessionMail::Send { seq, received: self.received, ask, message });
        }
        if position < self.unacked.len() {
            self.note_reported();
        }
        self.leave_if_done(cx);
    }

    /// Frees what is committed, and returns the count and the weight of that.
    pub(super) fn acknowledge(&mut self, cx: &mut Context, ack: u64) -> (usize, usize) {
        let count = self.unacked.partition_point(|it| it.seq <= ack);
        let bytes = self.unacked.drain(..count).map(|it| message_weight(&it.message)).sum();
        (self.ack, self.silent_ticks) = (ack, 0);
        if self.unacked.is_empty() {
            self.unacked.shrink_to(4);
        }
        self.leave_if_done(cx);
        (count, bytes)
    }

    /// Whether the actor is keeping so many deliveries that the client has already received that it
    /// is worth a separate message to say so. Smaller amounts are reported with the next message or
    /// attach.
    pub(super) fn owes_report(&self) -> bool {
        self.received > self.reported && self.unreported_bytes >= REPORT_BYTES
    }

    fn note_reported(&mut self) {
        self.reported = self.received;
        if self.reported == self.delivered {
            self.unreported_bytes = 0;
        }
    }

    pub(super) fn report_received(&mut self, cx: &mut Context) {
        if self.owes_report() {
            self.note_reported();
            self.post(cx, SessionMail::Received(self.received));
        }
    }

    /// Looks at a watched channel, and returns whether it still needs watching.
    pub(super) fn tick(&mut self, cx: &mut Context, epoch: Epoch) -> bool {
        self.report_received(cx);
        self.silent_ticks += 1;
        if self.is_waiting() && cx.should_resend(self.actor, self.silent_ticks) {
            self.attach(cx, epoch);
            self.probing = true;
        }
        self.is_waiting()
    }

    pub(super) fn leave_if_done(&self, cx: &mut Context) {
        if self.leaving && self.unacked.is_empty() {
            self.post(cx, SessionMail::Leave);
        }
    }

    pub(super) fn post(&self, cx: &mut Context, mail: SessionMail) {
        if let Stage::Bound(binding) = self.stage {
            cx.post(self.actor, Mail::Session(self.session, binding, mail));
        }
    }
}
