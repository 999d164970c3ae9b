//! The room for a connection's unacknowledged messages, and the rates at which they go on to their actors.
//!
//! The welcome grants a resuming client a *window*, which acknowledgements slide. For more, a channel says
//! what it wants, and gets *credit* from the pool of input. A client that keeps within those is always
//! read, so its confirmations and pings never wait behind its messages. Any other gets
//! [TCP's back-pressure](super::overflow).
//!
//! Credit that is hardly used while others wait is *taken back*. Its client isn't told, and what it still sends
//! on that credit counts as sent without. The pieces of an unfinished message move to the pool of slow uploads. If that
//! has no room for a further piece, the client is left unread, and waits for its credit again.

use std::collections::VecDeque;
use std::time::Duration;

use decant_wire::{Channel, ClientFrame, Code, DoorFrame, Failure, MAX_MESSAGE_BYTES};
use serde::{Deserialize, Serialize};

use super::admission::refusal;
use super::channel::{ChannelState, Unacked};
use super::credit::{Counted, Credit};
use super::overflow::Overflow;
use super::pieces::Pieces;
use super::upload::Upload;
use super::{Connection, Gateway, Shared, send};
use crate::api::access::{Rate, Refused};
use crate::api::operator::Notice;
use crate::api::tuning::credit::{
    CRAWLING_RATE, LEAST_RATE, PRICE_OF_OPENING, SUBJECTS_TO_FILL_POOL, WANTS_PER_LOOK,
};
use crate::context::partition::Context;
use crate::ids::ConnectionId;
use crate::time::Instant;

pub(super) fn pool_bytes(cx: &Context) -> usize {
    cx.config.pool_bytes(cx.config.tuning.credit.input_pool_bytes)
}

/// One connection's messages. All sizes are their [costs](decant_wire::Message::cost).
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Input {
    /// What its welcome has granted. That is nothing for a plain client.
    pub(super) window: usize,
    /// The unacknowledged messages that came without credit, and those that came with it.
    pub(super) in_window: usize,
    on_credit: usize,
    /// The credit that its channels have yet to use.
    granted: usize,
    /// Whether the pool has no room for that any more.
    pub(super) is_taken_back: bool,
    /// Whether some has ever lapsed, so that pieces may come without any.
    has_lapsed: bool,
    pieces: Pieces,
    pub(super) overflow: Overflow,
    /// The channels that want credit, and since when the first does.
    wanting: VecDeque<Channel>,
    #[serde(skip)]
    pub(super) waits_since: Instant,
    /// Whether one of them waits for the pool, and not for its own earlier messages.
    #[serde(skip)]
    waits_for_the_pool: bool,
    /// Until when the client has used its credit at the least rate, and at the crawling one.
    #[serde(skip)]
    sent_until: [Instant; 2],
    /// The channels that have something to send that isn't paid for.
    #[serde(skip)]
    pub(super) to_pay: VecDeque<Channel>,
    /// Until then its subject is over its rate of bytes, which the driver keeps.
    #[serde(skip)]
    pub(super) in_debt_until: Instant,
    #[serde(skip)]
    drawn: usize,
    #[serde(skip)]
    drawn_on_credit: usize,
    #[serde(skip)]
    drawn_slowly: usize,
    #[serde(skip)]
    expected: usize,
    #[serde(skip)]
    pub(super) counted: Counted,
    #[serde(skip)]
    pub(super) paused_since: Option<Instant>,
    /// Whether it has had much to confirm since it went beyond its window.
    pub(super) owes_confirmations: bool,
}

impl Input {
    pub(super) fn add(&mut self, unacked: &Unacked) {
        *self.sum_for(unacked) += unacked.message.cost();
    }

    pub(super) fn free(&mut self, unacked: &Unacked) {
        *self.sum_for(unacked) -= unacked.message.cost();
    }

    /// All that it holds.
    pub(super) fn bytes(&self) -> usize {
        self.in_window + self.on_credit + self.pieces.len() + self.overflow.len()
    }

    fn sum_for(&mut self, unacked: &Unacked) -> &mut usize {
        if unacked.had_credit { &mut self.on_credit } else { &mut self.in_window }
    }

    /// Takes a message's cost from its channel's credit, and returns whether that covers it.
    pub(super) fn use_credit(&mut self, upload: &mut Upload, seq: u64, cost: usize) -> bool {
        let is_covered = self.has_room_for(*upload, cost);
        self.granted -= upload.advance(seq, cost);
        is_covered
    }

    pub(super) fn has_room_for(&self, upload: Upload, cost: usize) -> bool {
        upload.covers(cost) && !self.is_taken_back
    }

    /// The credit for which the pool keeps room.
    fn reserved(&self) -> usize {
        if self.is_taken_back { 0 } else { self.granted }
    }

    fn room_as_slow_upload(&self, cx: &Context, credit: &Credit) -> usize {
        self.drawn_slowly + credit.slow_uploads.free(pool_bytes(cx) / 2)
    }

    fn pieces_beyond_window(&self) -> usize {
        self.pieces.len().saturating_sub(self.window)
    }

    /// The pieces that no credit covers any more.
    fn uncovered_pieces(&self) -> usize {
        if self.is_taken_back { self.pieces_beyond_window() } else { 0 }
    }

    /// Whether some of those have found no room among the slow uploads.
    pub(super) fn waits_for_its_credit(&self) -> bool {
        self.uncovered_pieces() > self.drawn_slowly
    }

    /// Its client's pace counts from now.
    pub(super) fn begin_timing(&mut self, cx: &Context) {
        self.sent_until = [cx.now.instant; 2];
    }

    /// Ends a want or a credit, if all its messages are among those `upto` this one, which needn't come.
    pub(super) fn lapse(&mut self, upload: &mut Upload, upto: u64) {
        let lapsed = upload.advance(upto, 0);
        if lapsed > 0 {
            (self.granted, self.has_lapsed) = (self.granted - lapsed, true);
        }
    }

    pub(super) fn needs_ticks(&self) -> bool {
        self.paused_since.is_some()
            || !self.overflow.is_empty()
            || self.reserved() > 0
            || self.waits_for_the_pool
            || !self.to_pay.is_empty()
    }

    /// Whether its client is far behind the least rate in using its credit.
    pub(super) fn is_stalled(&self, cx: &Context) -> bool {
        self.reserved() > 0 && is_far_behind(cx, self.sent_until[0])
    }

    /// Returns a frame as it is, unless it is a piece. For the last piece it returns the whole frame.
    pub(super) fn gather(
        &mut self,
        cx: &Context,
        frame: ClientFrame,
    ) -> Result<Option<ClientFrame>, Failure> {
        if self.granted > 0 {
            let bytes = match &frame {
                ClientFrame::Piece { bytes, .. } => bytes.len(),
                ClientFrame::Send { message, .. } => message.cost(),
                _ => 0,
            };
            for (until, rate) in self.sent_until.iter_mut().zip([LEAST_RATE, CRAWLING_RATE]) {
                let earned = Duration::from_micros(bytes as u64 * 1_000_000 / rate);
                *until = cx.now.instant.min(*until + earned);
            }
        }
        let ClientFrame::Piece { last, bytes } = frame else { return Ok(Some(frame)) };
        self.pieces.add(&bytes)?;
        if self.pieces.skip_if_over(self.window + self.granted) && !self.has_lapsed {
            let reason = "these pieces need `credit`; ask for it with `want`";
            return Err(Failure::new(Code::Malformed, reason));
        }
        if last { self.pieces.finish() } else { Ok(None) }
    }

    pub(super) fn close(&mut self, credit: &mut Credit) {
        credit.input.draw(&mut self.drawn, 0);
        credit.input_on_credit.draw(&mut self.drawn_on_credit, 0);
        credit.slow_uploads.draw(&mut self.drawn_slowly, 0);
        credit.expected_input.draw(&mut self.expected, 0);
        credit.input_of.count(&mut self.counted, None);
    }
}

fn is_far_behind(cx: &Context, sent_until: Instant) -> bool {
    cx.is_past(sent_until + cx.config.tuning.credit.longest_stall)
}

impl Connection {
    /// Notes that a channel wants credit for its messages up to `upto`.
    pub(super) fn want(
        &mut self,
        cx: &Context,
        channel: Channel,
        upto: u64,
        bytes: usize,
    ) -> Result<(), Failure> {
        if self.plain || bytes > 2 * self.input.window.max(MAX_MESSAGE_BYTES) {
            let reason =
                "a resuming client may want credit for one message, or for twice its window";
            return Err(Failure::new(Code::Malformed, reason));
        }
        let (input, state) = (&mut self.input, self.channels.get_mut(&channel));
        let Some(state) = state.filter(|it| upto > it.last_seq.max(it.ack)) else { return Ok(()) };
        // Otherwise a client could keep credit for ever, by wanting it again.
        if matches!(state.upload, Upload::Granted { .. }) {
            return Ok(());
        }
        if input.wanting.is_empty() {
            input.waits_since = cx.now.instant;
        }
        if !input.wanting.contains(&channel) {
            input.wanting.push_back(channel);
        }
        state.upload = Upload::Wanted { upto, bytes };
        Ok(())
    }

    /// Whether its client can send no other such message on this channel until something is acknowledged.
    pub(super) fn is_cramped(
        &self,
        cx: &Context,
        credit: &Credit,
        channel: Channel,
        cost: usize,
    ) -> bool {
        let Input { window, in_window, .. } = self.input;
        let is_full = |state: &ChannelState| state.unacked_bytes + cost > window / 2;
        match self.plain {
            true => self.has_too_much_unacked(cx, credit),
            false => {
                in_window + cost > window
                    || self.channels.get(&channel).is_some_and(|it| is_full(it))
            }
        }
    }

    /// Passes on what its subject's rates allow, and grants what the pool has room for.
    pub(super) fn spend_on_input(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        shared: &mut Shared,
    ) {
        self.pay_for_input(cx, id, shared);
        self.input.pieces.skip_if_over(self.input.window + self.input.granted);
        self.draw_input(cx, &mut shared.credit);
        if self.input.waits_for_its_credit()
            && !self.is_crowded_out(cx, &shared.credit)
            && self.has_its_turn(cx, &mut shared.credit, self.input.granted)
        {
            (self.input.is_taken_back, self.input.waits_since) = (false, cx.now.instant);
            self.input.begin_timing(cx);
            self.draw_input(cx, &mut shared.credit);
        }
        // A backend may have thousands, so each call looks at a few.
        self.input.waits_for_the_pool = self.input.wanting.len() > WANTS_PER_LOOK;
        for _ in 0..self.input.wanting.len().min(WANTS_PER_LOOK) {
            let channel = self.input.wanting.pop_front().expect("they were just counted");
            if !self.settle_want(cx, id, &mut shared.credit, channel) {
                self.input.wanting.push_back(channel);
                self.input.waits_for_the_pool |= self.channels[&channel].unpaid == 0;
            }
        }
        self.pause_if_need_be(cx, id, &mut shared.credit);
    }

    /// Grants a channel's want, if it can. Returns whether the channel wants nothing any more.
    fn settle_want(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        credit: &mut Credit,
        channel: Channel,
    ) -> bool {
        let Some(state) = self.channels.get(&channel) else { return true };
        let Upload::Wanted { upto, bytes } = state.upload else { return true };
        if !self.may_want(cx, credit, state) || !self.has_its_turn(cx, credit, bytes) {
            return false;
        }
        self.channels.entry(channel).and_modify(|it| it.upload = Upload::Granted { upto, bytes });
        let input = &mut self.input;
        if input.granted == 0 {
            input.begin_timing(cx);
        }
        (input.granted, input.waits_since) = (input.granted + bytes, cx.now.instant);
        self.draw_input(cx, credit);
        send(cx, id, DoorFrame::Credit { channel, upto });
        true
    }

    /// Whether the pool grants it so many bytes now. If not, larger wants wait behind this one.
    fn has_its_turn(&self, cx: &Context, credit: &mut Credit, bytes: usize) -> bool {
        // The emptier the pool, the smaller the wants that it grants. So large ones hold up no smaller ones.
        let (size, parts) =
            (2 * pool_bytes(cx), if self.grant.backend { 1 } else { SUBJECTS_TO_FILL_POOL });
        let since = self.input.waits_since;
        let waits = match bytes <= credit.input.free(size) / parts {
            true => credit.has_want_ahead(bytes * parts, since),
            // Plain clients stand in no line, and may never leave room. So such wants take turns.
            false => {
                credit.has_want_ahead(usize::MAX, since) || credit.input_on_credit.is_drawn_on()
            }
        };
        if waits {
            credit.refuse_want(bytes * parts, since);
        }
        !waits
    }

    /// A backlog stays at its client, whether that is over a rate or its actor is slow. Half of the pool is for
    /// those who have nothing yet.
    fn may_want(&self, cx: &Context, credit: &Credit, state: &ChannelState) -> bool {
        let share = credit.input_of.beside(self.payer(cx), None);
        let may_have_more = credit.has_plenty_of_input(cx)
            && share <= pool_bytes(cx) / SUBJECTS_TO_FILL_POOL
            && state.unacked_bytes <= 2 * self.input.window
            && state.unpaid == 0;
        // Only its client can end the wait of a join that is put off, and could keep the credit for good.
        !state.is_put_off()
            && cx.is_past(self.input.in_debt_until)
            && !self.input.is_taken_back
            && (may_have_more || (share == 0 && state.unacked.is_empty()))
    }

    fn draw_input(&mut self, cx: &Context, credit: &mut Credit) {
        self.input.is_taken_back &= self.input.granted > 0;
        let Input { window, in_window, on_credit, .. } = self.input;
        let (granted, pieces) = (self.input.reserved(), self.input.uncovered_pieces());
        let slowly = pieces.min(self.input.room_as_slow_upload(cx, credit));
        let own = window.max(cx.config.tuning.credit.allowance_bytes);
        let unplanned = self.input.overflow.len() + pieces - slowly;
        let bytes = in_window.saturating_sub(own) + on_credit + granted + unplanned;
        let (share, input) = (self.share(cx, bytes), &mut self.input);
        credit.input_of.count(&mut input.counted, share);
        credit.input.draw(&mut input.drawn, bytes);
        credit.slow_uploads.draw(&mut input.drawn_slowly, slowly);
        credit.input_on_credit.draw(&mut input.drawn_on_credit, on_credit + granted);
        let expected = window.min(cx.config.tuning.credit.input_window_bytes.0);
        credit
            .expected_input
            .draw(&mut input.expected, if in_window > window { expected } else { 0 });
    }

    /// Pays so many messages for what can't wait, unless the subject has no credit.
    pub(super) fn pay_at_once(&self, cx: &Context, credit: &mut Credit, price: u64) -> bool {
        let rate = Rate::per_second(cx.config.access.of(self.grant.backend).messages_per_second);
        credit.messages.try_take(self.payer(cx), price, rate, cx.now.instant)
    }

    /// Passes joins, resumes and messages on to their actors. The channels take turns.
    fn pay_for_input(&mut self, cx: &mut Context, id: ConnectionId, shared: &mut Shared) {
        let rate = Rate::per_second(cx.config.access.of(self.grant.backend).messages_per_second);
        let (payer, now) = (self.payer(cx), cx.now.instant);
        while !self.input.to_pay.is_empty()
            && !shared.credit.messages.is_overdrawn(payer, rate, now)
            && !self.was_sent_too_much(cx, &shared.credit)
            && let Some(channel) = self.input.to_pay.pop_front()
        {
            let Some(state) = self.channels.get_mut(&channel) else { continue };
            // A plain client's messages are lost if it closes before they have gone on.
            if !self.plain {
                shared.congested.narrow(cx, state);
            }
            if !state.may_send_next() {
                continue;
            } else if state.next_waits_for_a_debt(cx) {
                return self.input.to_pay.push_front(channel);
            }
            let price = if state.flight.is_opened() { 1 } else { PRICE_OF_OPENING };
            if !shared.credit.messages.take(payer, price, rate, now).is_zero() {
                cx.notice(Notice::Refused(Refused::Messages));
            }
            state.send_next(cx, self.epoch);
            self.input.to_pay.extend(state.owes().then_some(channel));
            self.watch(id, channel, &mut shared.watched);
        }
    }
}

impl Gateway {
    /// Takes back the credit that a connection keeps unused while others wait for it. A driver that has yet to read
    /// it finds it `quiet_for` no time. One whose pieces find no other room keeps its credit, unless it all but stands still.
    pub(super) fn judge_upload(&mut self, cx: &mut Context, id: ConnectionId, quiet_for: Duration) {
        if let Some(connection) = self.connections.get_mut(&id)
            && connection.input.is_stalled(cx)
            && self.shared.credit.lacks_input()
            && !quiet_for.is_zero()
        {
            let input = &mut connection.input;
            if input.pieces_beyond_window() <= input.room_as_slow_upload(cx, &self.shared.credit) {
                (input.is_taken_back, input.waits_since) = (true, cx.now.instant);
                connection.spend(cx, id, &mut self.shared);
            } else if is_far_behind(cx, input.sent_until[1]) {
                let reason = "this client has stalled in a large message, \
                              and its node has no room for more input";
                let why = refusal(cx, Refused::Stalled, Code::Unavailable, reason);
                self.fail(cx, id, why);
            }
        }
    }
}
