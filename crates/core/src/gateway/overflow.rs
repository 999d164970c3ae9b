//! TCP's back-pressure, for plain clients and for those that send beyond their window and credit.
//!
//! Such a connection is read while the pool of input has room for it, and is paused otherwise.
//!
//! A pause takes effect only after a WebSocket message, which may hold thousands of frames. Queued
//! for their actors, small ones take twenty times their size. So they wait here as they came, as if
//! they were still in the socket.
//!
//! A resuming client's confirmations lie behind its messages, and an actor may wait for those before it takes more.
//! So one that has much to confirm is *read ahead*, into the same place. If that isn't far enough, it is closed.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use decant_wire::{ClientFrame, Code, Failure, binary};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::admission::refusal;
use super::channel::ChannelState;
use super::credit::Credit;
use super::input::pool_bytes;
use super::{Connection, Gateway};
use crate::api::access::Refused;
use crate::api::client::{ClientAction, Grant, Recalled};
use crate::api::tuning::credit::{
    LONGEST_DEADLOCK, MOST_UNGRANTED_BYTES, OVERFLOW_CHUNK_BYTES, SUBJECTS_TO_FILL_POOL,
};
use crate::api::tuning::liveness::TICK;
use crate::context::partition::Context;
use crate::driver::Action;
use crate::encoding::{encode_for_peers, take_from_peer};
use crate::ids::ConnectionId;
use crate::time::Instant;
use crate::version::Version;

/// One thing that has waited.
pub(super) enum Waited {
    Frame(ClientFrame),
    Renewal(Renewal),
    Recall(Recalled),
}

/// What came of checking its token.
type Renewal = Result<Grant, Failure>;

/// Whole frames, in chunks. One buffer would double as it grows, and take twice what the pool counts.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Overflow {
    older: Bytes,
    newer: VecDeque<Vec<u8>>,
    newer_bytes: usize,
}

impl Overflow {
    pub(super) fn len(&self) -> usize {
        self.older.len() + self.newer_bytes
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(super) fn push(&mut self, frame: &ClientFrame) {
        self.append(|chunk| binary::encode_client(frame, chunk));
    }

    /// What came of checking a token waits behind its frame, which has no token.
    pub(super) fn push_checked(&mut self, frame: &ClientFrame, checked: &impl Serialize) {
        self.append(|chunk| {
            binary::encode_client(frame, chunk);
            encode_for_peers(chunk, Version::OLDEST, checked);
        });
    }

    fn pop_checked<T: DeserializeOwned>(&mut self) -> T {
        let mut rest = &self.older[..];
        let checked = take_from_peer(&mut rest).expect("it was encoded behind its frame");
        self.older.advance(self.older.len() - rest.len());
        checked
    }

    fn append(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.newer.back().is_none_or(|it| it.len() >= OVERFLOW_CHUNK_BYTES) {
            self.newer.push_back(Vec::new());
        }
        let chunk = self.newer.back_mut().expect("there is one now");
        let before = chunk.len();
        encode(chunk);
        self.newer_bytes += chunk.len() - before;
        if chunk.len() >= OVERFLOW_CHUNK_BYTES {
            chunk.shrink_to_fit();
        }
    }

    pub(super) fn pop(&mut self) -> Option<Waited> {
        if self.older.is_empty() {
            self.older = self.newer.pop_front()?.into();
            self.newer_bytes -= self.older.len();
        }
        let frame = binary::decode_client(&mut self.older);
        Some(match frame.expect("it was decoded once before") {
            ClientFrame::Renew { .. } => Waited::Renewal(self.pop_checked()),
            ClientFrame::Recall { .. } => Waited::Recall(self.pop_checked()),
            frame => Waited::Frame(frame),
        })
    }
}

impl Credit {
    fn free_input(&self, cx: &Context) -> usize {
        self.input.free(pool_bytes(cx))
    }

    /// Whether half of the pool of input is free.
    pub(super) fn has_plenty_of_input(&self, cx: &Context) -> bool {
        self.free_input(cx) >= pool_bytes(cx).div_ceil(2)
    }

    /// Has the driver hold large WebSocket messages back while the pool of input is empty.
    pub(super) fn gate_large_messages(&mut self, cx: &mut Context) {
        let holds = self.free_input(cx) == 0;
        if std::mem::replace(&mut self.holds_large_messages, holds) != holds {
            cx.act(Action::HoldLargeMessages(holds));
        }
    }
}

impl ChannelState {
    /// Whether its actor may hold messages back until its client confirms more.
    pub(super) fn has_much_to_confirm(&self, cx: &Context) -> bool {
        self.received < self.delivered
            && self.unreported_bytes > cx.config.tuning.credit.session_allowance_bytes
    }

    /// Fails if its actor answers, but has long `taken` no message, while its confirmations are left unread.
    pub(super) fn check_for_deadlock(
        &self,
        cx: &mut Context,
        paused_since: Instant,
        taken: u64,
    ) -> Result<(), Failure> {
        let stuck_for = cx.now.instant.since(paused_since).min(TICK * self.silent_ticks);
        let is_held_back = self.in_flight() > 0 && taken <= self.last_settled();
        if is_held_back && stuck_for >= LONGEST_DEADLOCK && self.has_much_to_confirm(cx) {
            let reason = "this client's messages wait for confirmations that lie behind them; \
                          resume, and keep to the window";
            return Err(refusal(cx, Refused::Stalled, Code::Limited, reason));
        }
        Ok(())
    }
}

impl Connection {
    /// Keeps a frame for later if it has overtaken a pause and finds no room, or follows one that did.
    pub(super) fn overflows(&mut self, cx: &Context, credit: &Credit, frame: &ClientFrame) -> bool {
        let waits = match frame {
            ClientFrame::Ack { channel, .. } if self.channels.contains_key(channel) => false,
            // An unchecked one ends the connection.
            ClientFrame::Renew { .. } => false,
            _ if !self.input.overflow.is_empty() => true,
            ClientFrame::Send { channel, seq, message, .. } => {
                // One that has run, or whose channel has closed, takes no room. Its credit may have lapsed.
                let needs_room = self.channels.get(channel).is_some_and(|it| {
                    seq.is_none_or(|seq| seq > it.ack)
                        && !self.input.has_room_for(it.upload, message.cost())
                });
                needs_room
                    && self.input.in_window + message.cost() > self.input.window
                    && (credit.free_input(cx) == 0
                        || self.input.owes_confirmations
                        || self.is_crowded_out(cx, credit))
                    && self.is_out_of_room(cx, credit)
            }
            _ => false,
        };
        if waits {
            self.input.overflow.push(frame);
        }
        waits
    }

    pub(super) fn pause_if_need_be(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        credit: &mut Credit,
    ) {
        credit.gate_large_messages(cx);
        let has_overflow = !self.input.overflow.is_empty();
        self.input.owes_confirmations &= has_overflow || !self.is_within_its_window();
        let is_full =
            has_overflow || (!self.is_within_its_window() && self.is_out_of_room(cx, credit));
        let pauses =
            self.input.waits_for_its_credit() || (is_full && !self.may_be_read_ahead(cx, credit));
        if self.input.paused_since.is_some() != pauses {
            self.input.paused_since = pauses.then_some(cx.now.instant);
            let action =
                if pauses { ClientAction::PauseReading } else { ClientAction::ResumeReading };
            cx.act(Action::Client(id, action));
        }
    }

    fn may_be_read_ahead(&self, cx: &Context, credit: &Credit) -> bool {
        self.input.owes_confirmations
            && self.input.overflow.len() < pool_bytes(cx) / SUBJECTS_TO_FILL_POOL
            && credit.has_plenty_of_input(cx)
            && !self.is_crowded_out(cx, credit)
    }

    fn is_within_its_window(&self) -> bool {
        !self.plain && self.input.in_window <= self.input.window
    }

    fn is_out_of_room(&self, cx: &Context, credit: &Credit) -> bool {
        self.has_too_much_unacked(cx, credit)
            || !self.input.to_pay.is_empty()
            || self.is_crowded_out(cx, credit)
    }

    /// Whether its subject's other connections have all that one player may have of the pool of input.
    pub(super) fn is_crowded_out(&self, cx: &Context, credit: &Credit) -> bool {
        let most = pool_bytes(cx) / SUBJECTS_TO_FILL_POOL;
        !self.grant.backend && credit.input_of.beside(self.payer(cx), self.input.counted) > most
    }

    pub(super) fn has_too_much_unacked(&self, cx: &Context, credit: &Credit) -> bool {
        let free = credit.free_input(cx);
        let free = if self.plain { free } else { credit.expected_input.free(free) };
        let room = cx.config.tuning.credit.allowance_bytes + free;
        self.input.in_window > room.min(MOST_UNGRANTED_BYTES)
    }
}

impl Gateway {
    /// Takes the confirmation of a frame that has to wait.
    pub(super) fn confirm_ahead(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        frame: &ClientFrame,
    ) {
        if let ClientFrame::Send { channel, received: received @ 1.., .. } = *frame {
            self.handle_frame(cx, id, ClientFrame::Ack { channel, received });
        }
    }

    /// Pauses the other connections of a player that has just passed its part of the pool of input.
    /// Otherwise each could still bring one large message.
    pub(super) fn pause_crowded_out(&mut self, cx: &mut Context, id: ConnectionId) {
        let Some(it) = self.connections.get(&id).filter(|it| it.input.counted.is_some()) else {
            return;
        };
        for other in self.subjects.connections(it.subject) {
            let connection = self.connections.get_mut(other).expect("it is listed");
            if connection.input.paused_since.is_none()
                && connection.is_crowded_out(cx, &self.shared.credit)
            {
                connection.spend(cx, *other, &mut self.shared);
            }
        }
    }

    /// Handles the frames that had to wait, as far as the connection has credit.
    pub(super) fn take_from_overflow(&mut self, cx: &mut Context, id: ConnectionId) {
        while let Some(connection) = self.connections.get_mut(&id)
            && !connection.input.overflow.is_empty()
            && (connection.is_within_its_window()
                || !connection.is_out_of_room(cx, &self.shared.credit))
            && let Some(waited) = connection.input.overflow.pop()
        {
            connection.spend(cx, id, &mut self.shared);
            match waited {
                Waited::Frame(frame) => self.handle_frame(cx, id, frame),
                Waited::Renewal(renewal) => self.renew(cx, id, renewal),
                Waited::Recall(recalled) => self.recall(cx, id, recalled),
            }
        }
    }
}
