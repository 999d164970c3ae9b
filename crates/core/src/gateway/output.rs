//! The room for the deliveries that wait to be written to a connection.
//!
//! A delivery that finds none is dropped, and is fetched again from its actor, which retains it anyway.
//! What a connection holds beyond its allowance comes from the pool of output. One large delivery could
//! hold much of that for minutes. So once its client has shown that it reads, it is *set aside* in a
//! larger pool. So are views whose client hardly reads, since their window bounds them.
//!
//! The others can still empty the pool. Connections then wait in one line, and room goes to the first as soon
//! as it is free. A turn serves the channel that has waited longest there. A separate *reserve* keeps the
//! smaller deliveries going meanwhile, so those delay nobody's turn.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::time::Duration;

use decant_wire::{Address, Channel, Code, Delivery, Message, json, typed};
use serde::{Deserialize, Serialize};

use super::admission::refusal;
use super::credit::{Counted, Credit};
use super::{Connection, Gateway, Shared};
use crate::api::access::{Rate, Refused, SubjectId};
use crate::api::calls::{DEDUPLICATOR, Outcome};
use crate::api::client::{ClientAction, Outflow};
use crate::api::operator::Notice;
use crate::api::tuning::credit::{
    CHECK_READING_EVERY, LEAST_RATE, OUTPUT_POOLS_FOR_DOWNLOADS, RESERVE_PARTS, STALL_PARTS,
    SUBJECTS_TO_FILL_POOL, WATCH_DOWNLOAD,
};
use crate::context::partition::Context;
use crate::driver::Action;
use crate::ids::ConnectionId;
use crate::mail::delivery_weight;
use crate::mail::views::Version;
use crate::peer::partition::Report;
use crate::time::Instant;

fn pool_bytes(cx: &Context) -> usize {
    cx.config.pool_bytes(cx.config.tuning.credit.output_pool_bytes)
}

impl Credit {
    fn free_output(&self, cx: &Context) -> usize {
        self.output.free(pool_bytes(cx))
    }
}

/// One connection's deliveries. Those in its socket's buffers move with it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Output {
    /// The [`Price`] of those that the driver isn't known to have written.
    unwritten: usize,
    /// The part of that which is views.
    unwritten_views: usize,
    /// The views that a plain client counts as having after the driver's next report.
    pub(super) views_to_confirm: Vec<(Channel, Version)>,
    /// The price of the unwritten ones that are set aside, and the memory that they take.
    set_aside: (usize, usize),
    #[serde(skip)]
    asked: Option<Asked>,
    /// The room for resends that are on their way.
    #[serde(skip)]
    reserved: usize,
    /// What it has drawn from the pool of output, that of downloads, and the reserve.
    #[serde(skip)]
    drawn: (usize, usize, usize),
    /// Where it last got room. All that it holds counts there.
    #[serde(skip)]
    source: Source,
    #[serde(skip)]
    counted: Counted,
    /// The channels that are behind, and wait for room.
    #[serde(skip)]
    to_catch_up: VecDeque<Channel>,
    #[serde(skip)]
    is_in_line: bool,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Source {
    #[default]
    Pool,
    Reserve,
}

/// What one delivery takes of the pool of output. As JSON it can be six times its weight, which is
/// worked out only once for all who get it.
#[derive(Default)]
pub(super) struct Price(OnceCell<usize>);

impl Price {
    pub(super) fn of(
        &self,
        cx: &Context,
        (from, delivery): (&Address, &Delivery),
        as_json: bool,
    ) -> usize {
        let weight = delivery_weight(delivery);
        match delivery {
            Delivery::Answer { body, .. } | Delivery::Push(Message { body, .. }) if as_json => {
                let size = *self.0.get_or_init(|| {
                    // A call's response has only the answer that its deduplicator has wrapped.
                    match (from.kind() == DEDUPLICATOR).then(|| typed::decode(body)) {
                        Some(Ok(Outcome::Answer(answer))) => json::size_of_body(&answer),
                        _ => json::size_of_body(body),
                    }
                });
                // No one delivery may empty the pool.
                let most = pool_bytes(cx) / 2;
                (weight - body.len() + size).min(most).max(weight)
            }
            _ => weight,
        }
    }
}

/// What the driver was last asked to report as written.
#[derive(Debug)]
struct Asked {
    bytes: usize,
    /// Until when the client has kept the least rate of reading, and when that was last checked.
    read_until: Instant,
    checked_at: Instant,
    /// Since when every check has found that it waits for the client.
    slow_since: Option<Instant>,
}

impl Output {
    pub(super) fn free_reserved(&mut self, bytes: usize) {
        self.reserved -= bytes;
    }

    pub(super) fn note_written(&mut self) {
        self.unwritten -= self.asked.take().map_or(0, |it| it.bytes);
        self.unwritten_views = self.unwritten_views.min(self.unwritten);
        self.set_aside = (0, 0);
    }

    pub(super) fn note_view(&mut self, price: usize) {
        self.unwritten_views += price;
    }

    pub(super) fn is_within_allowance(&self, cx: &Context) -> bool {
        self.unwritten <= cx.config.tuning.credit.allowance_bytes
    }

    fn is_all_views(&self, cx: &Context) -> bool {
        self.unwritten - self.unwritten_views <= cx.config.tuning.credit.allowance_bytes
    }

    /// Whether its client holds some of a pool, and is far behind the least rate.
    fn is_stalled(&self, cx: &Context) -> bool {
        let longest = cx.config.tuning.credit.longest_stall;
        !self.is_within_allowance(cx)
            && self.asked.as_ref().is_some_and(|it| cx.is_past(it.read_until + longest))
    }

    /// Time in which the node didn't write doesn't count against the client.
    pub(super) fn note_reading(&mut self, cx: &Context, outflow: Outflow, taken_bytes: u64) {
        let (Some(asked), now) = (&mut self.asked, cx.now.instant) else { return };
        let earned = Duration::from_millis(taken_bytes.saturating_mul(1000) / LEAST_RATE);
        (asked.read_until, asked.slow_since) = match outflow.waits_for_client() {
            true => (now.min(asked.read_until + earned), asked.slow_since.or(Some(now))),
            false => (now, None),
        };
    }

    pub(super) fn needs_ticks(&self) -> bool {
        self.drawn != (0, 0, 0) || !self.to_catch_up.is_empty()
    }

    pub(super) fn wait_to_catch_up(&mut self, channel: Channel) {
        self.to_catch_up.push_back(channel);
    }

    /// Whether the driver is to be asked now how the output is doing.
    pub(super) fn is_due_a_check(&mut self, cx: &Context) -> bool {
        let due = self.asked.as_mut().filter(|it| cx.is_past(it.checked_at + CHECK_READING_EVERY));
        due.map(|it| it.checked_at = cx.now.instant).is_some()
    }

    pub(super) fn close(&mut self, credit: &mut Credit) {
        credit.output.draw(&mut self.drawn.0, 0);
        credit.downloads.draw(&mut self.drawn.1, 0);
        credit.reserve.draw(&mut self.drawn.2, 0);
        credit.output_of.count(&mut self.counted, None);
    }
}

impl Connection {
    fn rate_of_deliveries(&self, cx: &Context) -> Rate {
        Rate::per_second(cx.config.access.of(self.grant.backend).delivered_bytes_per_second)
    }

    pub(super) fn was_sent_too_much(&self, cx: &Context, credit: &Credit) -> bool {
        let rate = self.rate_of_deliveries(cx);
        credit.delivered_bytes.is_overdrawn(self.payer(cx), rate, cx.now.instant)
    }

    /// What its player's other connections have of the pool of output.
    fn output_of_others(&self, cx: &Context, credit: &Credit) -> usize {
        if self.grant.backend {
            return 0;
        }
        credit.output_of.beside(self.payer(cx), self.output.counted)
    }

    /// Whether it is behind, and those have all that one player may have.
    fn waits_for_its_subject(&self, cx: &Context, credit: &Credit) -> bool {
        let share = pool_bytes(cx) / SUBJECTS_TO_FILL_POOL;
        !self.output.to_catch_up.is_empty() && self.output_of_others(cx, credit) > share
    }

    /// Where a connection that has `held` this much output may draw so many `bytes` more.
    fn find_room(
        &self,
        cx: &Context,
        credit: &Credit,
        (held, bytes): (usize, usize),
        has_turn: bool,
    ) -> Option<Source> {
        let tuning = &cx.config.tuning.credit;
        let ((player, backend), size) = (tuning.unwritten_bytes, pool_bytes(cx));
        let most = if self.grant.backend { backend } else { player };
        let (free, others) = (credit.free_output(cx), self.output_of_others(cx, credit));
        let is_first = has_turn || credit.line.is_empty();
        if free > 0 && is_first && others <= size / SUBJECTS_TO_FILL_POOL {
            let has_room = has_turn || held < most.min(tuning.allowance_bytes + free);
            return has_room.then_some(Source::Pool);
        }
        // The reserve is as large as the pool, less what that is overdrawn by.
        let reserve = credit.reserve.free(credit.output.free(2 * size).min(size));
        let fits = bytes <= reserve / RESERVE_PARTS;
        (others == 0 && held <= tuning.allowance_bytes && fits).then_some(Source::Reserve)
    }

    /// Takes a large delivery out of the pool of output if its client reads slowly but steadily. It
    /// still counts as its player's.
    pub(super) fn set_download_aside(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        credit: &mut Credit,
        held_bytes: usize,
    ) {
        let (tuning, output) = (&cx.config.tuning.credit, &mut self.output);
        let is_steady = output.asked.as_ref().is_some_and(|it| {
            it.slow_since.is_some_and(|since| cx.is_past(since + WATCH_DOWNLOAD))
                && !cx.is_past(it.read_until + tuning.longest_stall / STALL_PARTS)
        });
        let bytes = output.unwritten.max(held_bytes);
        let size = pool_bytes(cx) * OUTPUT_POOLS_FOR_DOWNLOADS;
        let is_download = is_steady
            && output.set_aside.0 == 0
            && output.unwritten > tuning.unwritten_bytes.0
            && bytes <= credit.downloads.free(size);
        // They may never be read, so they leave half of that pool to those who do.
        let are_slow_views = output.is_stalled(cx)
            && output.is_all_views(cx)
            && output.set_aside.0 < output.unwritten
            && bytes <= output.set_aside.1 + credit.downloads.free(size / 2);
        if is_download || are_slow_views {
            output.set_aside = (output.unwritten, bytes);
            cx.act(Action::Client(id, ClientAction::SetAside(bytes)));
            self.draw_output(cx, credit);
        }
    }

    /// Pays for a delivery that has come, from what its channel has `reserved` or else from the
    /// connection's credit. Returns false if there is none, and the delivery must be dropped.
    pub(super) fn pay_for_delivery(
        &mut self,
        cx: &mut Context,
        credit: &mut Credit,
        (delivery, price): (&Delivery, usize),
        reserved: usize,
    ) -> bool {
        let (weight, unwritten) = (delivery_weight(delivery), self.output.unwritten);
        self.output.free_reserved(reserved);
        self.draw_output(cx, credit);
        let allowance = cx.config.tuning.credit.allowance_bytes;
        let has_room = unwritten + price <= allowance || reserved == price || {
            // It may be larger than the room that its channel has got in its turn.
            let has_turn = reserved > 0 && unwritten <= allowance;
            let source = self.find_room(cx, credit, (unwritten, price), has_turn);
            source.inspect(|it| self.output.source = *it).is_some()
        };
        let is_paid = reserved == price || (has_room && !self.was_sent_too_much(cx, credit));
        // The subject has caused an answer even if it doesn't read it.
        if is_paid || matches!(delivery, Delivery::Answer { .. }) {
            let (rate, now) = (self.rate_of_deliveries(cx), cx.now.instant);
            if !credit.delivered_bytes.take(self.payer(cx), weight as u64, rate, now).is_zero() {
                cx.notice(Notice::Refused(Refused::DeliveredBytes));
            }
        }
        self.output.unwritten += if is_paid { price } else { 0 };
        is_paid
    }

    /// Has the channels catch up that there is room for, and asks the driver to say when there is more.
    pub(super) fn spend_on_output(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        shared: &mut Shared,
    ) {
        self.catch_up(cx, id, shared, false);
        self.draw_output(cx, &mut shared.credit);
        let (bytes, now) = (self.output.unwritten, cx.now.instant);
        if self.output.asked.is_none() && bytes > cx.config.tuning.credit.allowance_bytes / 2 {
            self.output.asked =
                Some(Asked { bytes, read_until: now, checked_at: now, slow_since: None });
            cx.act(Action::Client(id, ClientAction::ReportWritten));
        }
    }

    fn draw_output(&mut self, cx: &Context, credit: &mut Credit) {
        let held = self.output.unwritten + self.output.reserved;
        let bytes = held.saturating_sub(cx.config.tuning.credit.allowance_bytes);
        let share = self.share(cx, bytes);
        let Output { set_aside, drawn, counted, source, .. } = &mut self.output;
        let bytes = bytes.saturating_sub(set_aside.0);
        let on_reserve = if *source == Source::Reserve { bytes } else { 0 };
        credit.output_of.count(counted, share);
        credit.output.draw(&mut drawn.0, bytes - on_reserve);
        credit.downloads.draw(&mut drawn.1, set_aside.1);
        credit.reserve.draw(&mut drawn.2, on_reserve);
    }

    /// Reserves room for the channels that are behind, and asks their actors for that much.
    fn catch_up(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        shared: &mut Shared,
        mut has_turn: bool,
    ) {
        let mut place = 0;
        while let Some(&channel) = self.output.to_catch_up.get(place)
            && !self.was_sent_too_much(cx, &shared.credit)
        {
            let (credit, held) = (&mut shared.credit, self.output.unwritten + self.output.reserved);
            let lacks = || self.channels.get(&channel).into_iter().flat_map(|it| it.lacks(cx));
            let room = |bytes| self.find_room(cx, credit, (held, bytes), has_turn);
            let first = lacks().next();
            let next = lacks().find_map(|(lack, bytes)| Some((lack, bytes, room(bytes)?)));
            if let (Some((_, bytes)), None) = (first, next) {
                let tuning = &cx.config.tuning.credit;
                let may_be_passed = room(tuning.paid_resend_bytes as usize).is_some();
                if held <= tuning.allowance_bytes
                    && !self.waits_for_its_subject(cx, credit)
                    && !std::mem::replace(&mut self.output.is_in_line, true)
                {
                    credit.line.join(id, bytes);
                }
                if !may_be_passed {
                    return;
                }
                place += 1;
                continue;
            }
            // A view that its own channel's deliveries pass keeps its place too.
            if first.map(|(lack, _)| lack) == next.map(|(lack, ..)| lack) {
                self.output.to_catch_up.remove(place);
                self.channels.entry(channel).and_modify(|it| it.awaits_room = false);
            }
            let Some((lack, bytes, source)) = next else { continue };
            let state = self.channels.get_mut(&channel).expect("it lacks something");
            state.catch_up(cx, self.epoch, lack, bytes);
            self.output.reserved += bytes;
            (self.output.source, has_turn) = (source, false);
            self.draw_output(cx, credit);
            self.watch(id, channel, &mut shared.watched);
        }
    }
}

impl Gateway {
    /// Gives the room that has come free in the pool of output to those who have waited longest.
    pub(crate) fn serve_line(&mut self, cx: &mut Context) {
        while let credit = &self.shared.credit
            && !credit.line.is_empty()
            && let free @ 1.. = credit.free_output(cx)
            && let Some(id) =
                credit.line.next(credit.partition, free, |it| cx.report(Report::HasRoom(it)))
        {
            if let Some(connection) = self.connections.get_mut(&id)
                && std::mem::take(&mut connection.output.is_in_line)
            {
                connection.catch_up(cx, id, &mut self.shared, true);
            }
        }
    }

    /// While the node or its subject has no room for output, closes a connection that holds some and hardly
    /// reads, or it could keep the others waiting for good.
    pub(super) fn judge_reading(&mut self, cx: &mut Context, id: ConnectionId) {
        let Some(connection) = self.connections.get(&id) else { return };
        let (output, subject) = (&connection.output, connection.subject);
        let size = pool_bytes(cx) * OUTPUT_POOLS_FOR_DOWNLOADS;
        let is_harmless = output.is_all_views(cx)
            && output.set_aside.0 == output.unwritten
            && self.shared.credit.downloads.free(size) >= size / 2;
        if output.is_stalled(cx)
            && ((self.shared.credit.free_output(cx) == 0 && !is_harmless)
                || self.holds_up_its_subject(cx, id, subject))
        {
            let reason = "this client hardly reads, and its node has no room for more output";
            let why = refusal(cx, Refused::Stalled, Code::Unavailable, reason);
            self.fail(cx, id, why);
        }
    }

    fn holds_up_its_subject(&self, cx: &Context, id: ConnectionId, subject: SubjectId) -> bool {
        let mut others = self.subjects.connections(subject).iter().filter(|it| **it != id);
        others.any(|it| self.connections[it].waits_for_its_subject(cx, &self.shared.credit))
    }
}
