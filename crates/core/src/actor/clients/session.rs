//! The actor's end of a client's channel.

use std::cell::OnceCell;

use decant_wire::{Binding, Code, Delivery, Failure, Message};
use serde::{Deserialize, Serialize};

use super::arrears::Arrears;
use super::feed::Feed;
use super::introductions::Acquaintance;
use super::presence::Attendance;
use super::rights::Rights;
use super::sending::Sending;
use super::unread::Unread;
use crate::actor::Setup;
use crate::api::access::SubjectId;
use crate::api::client::Presence;
use crate::api::game::Client;
use crate::api::tuning::actors::{DEFERRED_ASK_BYTES, LAST_FAILURES, TIME_TO_CONFIRM_MS};
use crate::api::tuning::credit::LEAST_RATE;
use crate::ids::{NodeId, SessionId};
use crate::mail::{Epoch, News, Outgoing, Receipt, Wanted, delivery_weight, message_weight};
use crate::time::WallTime;
use crate::version::Since;

/// What an actor asks of its sessions' holders.
#[derive(Clone, Copy, Default)]
pub(in crate::actor) struct Wishes {
    pub(in crate::actor) watches_presence: bool,
    pub(in crate::actor) seat: Since<20, ()>,
}

/// The node that has the client's connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub(crate) node: NodeId,
    pub(crate) epoch: Epoch,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::actor) struct Session {
    id: SessionId,
    pub(in crate::actor) client: Client,
    #[serde(skip)]
    subject: OnceCell<SubjectId>,
    pub(in crate::actor) rights: Rights,
    pub(in crate::actor) binding: Binding,
    pub(in crate::actor) holder: Holder,
    /// The last of the client's messages that ran, and the last that is in the mailbox.
    pub(in crate::actor) ran: u64,
    #[serde(skip)]
    pub(in crate::actor) queued: u64,
    /// When that last one ran, or it joined. That is its place in a [line](crate::actor::inputs::waiting_line).
    pub(in crate::actor) ran_at: WallTime,
    pub(in crate::actor) unread: Unread,
    /// How many of its asks a later turn is to answer.
    pub(in crate::actor) deferred: u32,
    pub(in crate::actor) acquaintance: Acquaintance,
    /// This is logged, so a recovery keeps it.
    pub(in crate::actor) attendance: Attendance,
    /// The last news of its client that was put into the mailbox.
    #[serde(skip)]
    pub(in crate::actor) last_announced: Presence,
    /// Whether its holder has lost or passed on the connection, or is gone after a drain. The client counts as away
    /// once all members have said that they lack it.
    #[serde(skip)]
    pub(in crate::actor) is_deserted: bool,
    /// Whether it is closed, and its holder has said that it won't repeat the join.
    #[serde(skip)]
    is_released: bool,
    /// The sum of the sweeps' periods since its gateway was last heard of.
    pub(in crate::actor) silent_ms: u64,
    #[serde(skip)]
    pub(in crate::actor) contact: Contact,
    /// The weight of what came with the image, and may have been confirmed, until its holder attaches.
    #[serde(skip)]
    pub(in crate::actor) doubted_bytes: usize,
    #[serde(skip)]
    pub(in crate::actor) arrears: Arrears,
    /// If its messages were dropped because one had to wait, whether that is an ask. Its gateway is called back.
    #[serde(skip)]
    pub(in crate::actor) held_back_ask: Option<bool>,
    /// By how many milliseconds its client is behind the least rate of reading, while it has large answers.
    #[serde(skip)]
    pub(in crate::actor) stalled_ms: u64,
    #[serde(skip)]
    sending: Sending,
}

/// What a gateway says is not logged. So restoring an actor brings back deliveries that were read
/// long ago, and a silence that has long ended. Only the holder's next attach tells the truth.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::actor) enum Contact {
    Attached,
    /// The holder has yet to attach, after so many sweeps. What is unread is no sign of a slow client.
    Awaited {
        sweeps: u32,
    },
    /// It has had the time to, or has long been silent. So its client is in doubt, and the memory that is kept for it counts.
    Missed,
}

impl Default for Contact {
    fn default() -> Self {
        Self::Awaited { sweeps: 0 }
    }
}

/// What a gateway says when it attaches.
#[derive(Clone, Copy)]
pub(in crate::actor) struct Attachment {
    pub(in crate::actor) by: Holder,
    /// It wants what comes after this delivery.
    pub(in crate::actor) delivered: u64,
    pub(in crate::actor) wanted: Wanted,
    pub(in crate::actor) window: usize,
}

impl Session {
    pub(in crate::actor) fn new(
        id: SessionId,
        (client, rights): (Client, Rights),
        binding: Binding,
        holder: Holder,
        feed: &Feed,
    ) -> Self {
        Self {
            id,
            unread: Unread::new(feed, client.subscribed),
            client,
            subject: OnceCell::new(),
            rights,
            binding,
            holder,
            ran: 0,
            ran_at: WallTime::default(),
            deferred: 0,
            queued: 0,
            acquaintance: Acquaintance::Known,
            attendance: Attendance::Present,
            last_announced: Presence::Present,
            is_deserted: false,
            is_released: false,
            silent_ms: 0,
            contact: Contact::default(),
            doubted_bytes: 0,
            arrears: Arrears::default(),
            held_back_ask: None,
            stalled_ms: 0,
            sending: Sending::default(),
        }
    }

    pub(in crate::actor) fn is_open(&self) -> bool {
        self.closed().is_none()
    }

    fn closed(&self) -> Option<&Failure> {
        if let Acquaintance::Closed(why) = &self.acquaintance { Some(why) } else { None }
    }

    /// Why it is closed, if its client has left it.
    pub(in crate::actor) fn departure(&self) -> Option<Failure> {
        self.closed().filter(|why| why.code == Code::Left).cloned()
    }

    /// Whether it is closed, and nothing is kept for its client. That lasts, since a closed session gets nothing more.
    pub(in crate::actor) fn has_departed(&self) -> bool {
        !self.is_open() && self.deferred == 0 && self.unread.is_over()
    }

    /// Whether it is closed, and its client may yet come for the last deliveries and the reason.
    pub(in crate::actor) fn is_last_news_owed(&self) -> bool {
        self.closed().is_some_and(|why| !matches!(why.code, Code::Left | Code::Expired))
    }

    /// Whether it was closed before any message ran, and its holder has yet to say that it knows.
    pub(in crate::actor) fn is_unreleased(&self) -> bool {
        self.closed().is_some_and(|why| why.code != Code::Left)
            && self.ran == 0
            && !self.is_released
    }

    /// Whether it is closed, and its holder may still wait for the answer to its join, however long ago that was.
    pub(in crate::actor) fn awaits_release(&self, setup: &Setup) -> bool {
        let holder = &self.holder.node;
        self.is_unreleased()
            && !setup.dead.contains(holder)
            // A node without the directory doesn't list those that have joined since.
            && (setup.members.contains(holder) || setup.keeps_closed_streams)
    }

    /// It is still kept for a while, since this word may have overtaken a copy of the join.
    pub(in crate::actor) fn release(&mut self, setup: &Setup, by: NodeId) {
        if by == self.holder.node && self.awaits_release(setup) {
            self.is_released = true;
            self.silent_ms = self.silent_ms.min(setup.ms_of(setup.sweeps_to_expire) / 2);
        }
    }

    /// Whether a new broadcast should be sent to its gateway at once.
    pub(in crate::actor) fn is_listening(&self) -> bool {
        self.unread.is_subscribed() && !self.is_away()
    }

    /// The last of the client's messages that ran or is in the mailbox.
    pub(in crate::actor) fn taken(&self) -> u64 {
        self.queued.max(self.ran)
    }

    pub(in crate::actor) fn is_attached(&self) -> bool {
        self.contact == Contact::Attached && !self.is_deserted
    }

    pub(in crate::actor) fn awaits_holder(&self) -> bool {
        matches!(self.contact, Contact::Awaited { .. })
    }

    /// Begins to wait for its holder, as the first visit after a restore does.
    pub(in crate::actor) fn await_holder(&mut self, feed: &Feed) {
        self.doubted_bytes = self.unread.bytes(feed);
        (self.contact, self.sending) = Default::default();
    }

    /// Ends that wait. What is still left of the image's deliveries was really unread.
    pub(in crate::actor) fn meet_holder(&mut self, feed: &Feed, setup: &Setup) {
        let (doubted, unread) = (std::mem::take(&mut self.doubted_bytes), self.unread.bytes(feed));
        self.contact = Contact::Attached;
        self.arrears.inherit(doubted.min(unread), setup);
    }

    /// Counts a sweep in which the holder has not attached, and asks it to. It may not have heard
    /// of the move.
    pub(in crate::actor) fn remind_holder(
        &mut self,
        feed: &Feed,
        patience: u32,
        out: &mut Vec<Outgoing>,
    ) {
        let Contact::Awaited { sweeps } = self.contact else { return };
        if sweeps >= patience {
            self.contact = Contact::Missed;
            return;
        }
        self.contact = Contact::Awaited { sweeps: sweeps + 1 };
        if self.is_open() && !self.is_away() {
            self.tell(feed, News::Reattach, out);
        }
    }

    /// Whether its next ask is to wait until the client has confirmed more of its answers.
    pub(in crate::actor) fn must_read_first(&mut self) -> bool {
        self.unread.own_bytes() > self.sending.room_for_answers()
            && self.unread.answer_bytes() > self.sending.room_for_answers()
    }

    /// Whether its client has had ample time to read its answers.
    pub(in crate::actor) fn is_stalled(&mut self) -> bool {
        self.stalled_ms > TIME_TO_CONFIRM_MS + ms_to_read(self.unread.answer_bytes())
    }

    /// Whose budgets it uses, unless it is a backend's. An old token must not use up those of a good one.
    pub(in crate::actor) fn player(&self) -> Option<SubjectId> {
        let subject = (!self.client.backend)
            .then(|| *self.subject.get_or_init(|| SubjectId::of(&self.client.subject)))?;
        Some(if self.rights.has_expired_token { subject.past_expiry() } else { subject })
    }

    /// Takes credit for its last delivery, and returns whether that may be sent.
    pub(in crate::actor) fn spend(
        &mut self,
        feed: &Feed,
        weight: usize,
        out: &mut Vec<Outgoing>,
    ) -> bool {
        if self.is_early() {
            return false;
        }
        let has_credit = self.sending.spend(weight);
        if !has_credit && self.sending.block() {
            self.tell(feed, News::Blocked, out);
        }
        has_credit
    }

    /// Notes an ask that a later turn is to answer, and returns what that counts as.
    pub(in crate::actor) fn defer(&mut self, feed: &Feed, out: &mut Vec<Outgoing>) -> usize {
        self.deferred += 1;
        self.tell(feed, News::Ack, out);
        DEFERRED_ASK_BYTES
    }

    /// Where the session stands after its last delivery.
    pub(in crate::actor) fn receipt(&self, feed: &Feed) -> Receipt {
        let (seq, last_failure) = (self.unread.last_seq(feed), self.unread.last_failure());
        Receipt { session: self.id, binding: self.binding, seq, ack: self.ran, last_failure }
    }

    /// Tells a gateway that the session is over at once, whatever it has yet to deliver. If that
    /// includes a failure or a rewind, the client learns of no acknowledgement beyond it.
    pub(in crate::actor) fn refusal(&self, gateway: NodeId, why: Failure) -> Outgoing {
        let ack = self.ran.min(self.unread.last_before_rewinds());
        let receipt = Receipt::of_refusal(self.id, self.binding, ack);
        let last_failure = self.unread.last_failure();
        Outgoing::news(gateway, Receipt { last_failure, ..receipt }, News::Closed(why))
    }

    /// Sends a delivery if there is credit, and keeps it until the client has it.
    pub(in crate::actor) fn deliver(
        &mut self,
        feed: &Feed,
        delivery: Delivery,
        out: &mut Vec<Outgoing>,
    ) {
        self.unread.push(feed, delivery.clone());
        let has_credit = self.spend(feed, delivery_weight(&delivery), out);
        match delivery {
            _ if has_credit => self.tell(feed, News::Deliver(delivery), out),
            Delivery::Push(_) => {}
            _ => self.tell(feed, News::Ack, out),
        }
    }

    /// Tells the client that the actor has gone back, under a number above all that it may have seen.
    pub(in crate::actor) fn rewind(&mut self, feed: &Feed, out: &mut Vec<Outgoing>) {
        let delivery = Delivery::Rewound { ran: self.ran };
        self.unread.push_rewind(feed, delivery.clone());
        self.tell(feed, News::Deliver(delivery), out);
    }

    /// Sends a push, and keeps it until the client has it or a newer one replaces it.
    pub(in crate::actor) fn push_newest(
        &mut self,
        feed: &Feed,
        (key, message): (String, Message),
        out: &mut Vec<Outgoing>,
    ) {
        self.unread.push_newest(feed, key, message.clone());
        if !self.is_away() && self.spend(feed, message_weight(&message), out) {
            self.tell(feed, News::Deliver(Delivery::Push(message)), out);
        }
    }

    /// Notes a sign of life, and that the client has the deliveries up to `received`. Returns the weight
    /// that this confirms, of its own deliveries and of broadcasts.
    pub(in crate::actor) fn hear(&mut self, feed: &Feed, received: u64) -> (usize, usize) {
        self.silent_ms = 0;
        if received <= self.unread.forgotten() {
            return (0, 0);
        }
        let (own, all) = (self.unread.own_bytes(), self.unread.bytes(feed));

        self.unread.forget(feed, received);
        let (own, left) = (own - self.unread.own_bytes(), self.unread.bytes(feed));
        self.sending.slide(left);
        self.arrears.confirmed += all.saturating_sub(left);
        self.stalled_ms = self.stalled_ms.saturating_sub(ms_to_read(all.saturating_sub(left)));
        (own, all.saturating_sub(left + own))
    }

    /// Sends a holder what it lacks, unless a newer holder is known. Returns whether it holds the
    /// session now.
    pub(in crate::actor) fn attach(
        &mut self,
        feed: &Feed,
        Attachment { by, delivered, wanted, window }: Attachment,
        wishes: Wishes,
        out: &mut Vec<Outgoing>,
    ) -> bool {
        if by.epoch < self.holder.epoch {
            let receipt = self.receipt(feed).as_of(0);
            out.push(Outgoing::news(by.node, receipt, self.attached(feed, wishes)));
            return false;
        }
        // What was the newest before an absence is of no use after it.
        if wanted == Wanted::Nothing || by.epoch.connection != self.holder.epoch.connection {
            self.unread.end_round();
        }
        (self.holder, self.is_deserted) = (by, false);
        self.take_window(feed, window);
        if wanted != Wanted::Nothing && self.is_early() {
            // Its holder goes on asking, until its introduction.
            return true;
        }
        let has_more = wanted != Wanted::Nothing && self.resend(feed, delivered, wanted, out);
        if has_more && matches!(wanted, Wanted::OneOrUpTo(_)) {
            self.unread.begin_round(feed, delivered);
        }
        self.tell(feed, self.attached(feed, wishes), out);
        self.tell_if_closed(feed, out);
        true
    }

    pub(in crate::actor) fn take_window(&mut self, feed: &Feed, window: usize) {
        self.sending = Sending::granted(window, self.unread.bytes(feed));
    }

    /// Sends again what comes after `delivered`, and says which numbers were replaced. Returns whether some had no room.
    fn resend(&self, feed: &Feed, delivered: u64, wanted: Wanted, out: &mut Vec<Outgoing>) -> bool {
        let last = self.receipt(feed);
        let mut tell = |seq, news| {
            let receipt = match news {
                News::Deliver(Delivery::Failed { to, .. }) => last.as_of_failure(seq, to),
                _ => last.as_of(seq),
            };
            out.push(Outgoing::news(self.holder.node, receipt, news));
        };
        let (mut after, mut bytes) = (delivered.max(self.unread.forgotten()), 0);
        for (seq, delivery) in self.unread.after(feed, delivered) {
            if !wanted.has_room(bytes, delivery_weight(&delivery)) {
                return true;
            } else if seq > after + 1 {
                tell(seq - 1, News::Replaced { after });
            }
            (after, bytes) = (seq, bytes + delivery_weight(&delivery));
            tell(seq, News::Deliver(delivery));
        }
        false
    }

    pub(in crate::actor) fn attached(&self, feed: &Feed, wishes: Wishes) -> News {
        let Wishes { watches_presence, seat } = wishes;
        let seat = if self.client.backend { Since::default() } else { seat };
        let (taken, forgotten) = (self.taken(), self.unread.forgotten());
        let made = self.is_open().then(|| self.unread.last_seq(feed));
        News::Attached { epoch: self.holder.epoch, taken, made, forgotten, watches_presence, seat }
    }

    /// Closes the session behind its deliveries, if it was admitted to those.
    pub(in crate::actor) fn close(&mut self, feed: &Feed, why: Failure, out: &mut Vec<Outgoing>) {
        if self.is_early() {
            self.abandon(feed, why, out);
        } else if self.is_open() {
            self.acquaintance = Acquaintance::Closed(Box::new(why));
            self.attendance = Attendance::Present;
            self.unread.unsubscribe(feed);
            self.tell_if_closed(feed, out);
        }
    }

    /// Closes the session, and drops what the client hasn't read.
    pub(in crate::actor) fn abandon(
        &mut self,
        feed: &Feed,
        mut why: Failure,
        out: &mut Vec<Outgoing>,
    ) {
        if why.code == Code::Left {
            // A client that leaves has had its failures, since its leave waits for the acknowledgements.
            self.unread.abandon(0);
        } else if self.unread.abandon(LAST_FAILURES) {
            // Any other code would say that the messages which stay unacknowledged never ran.
            why = Failure::new(Code::Expired, format!("{}; failures were dropped", why.reason));
        }
        self.acquaintance = Acquaintance::Known;
        self.close(feed, why, out);
    }

    fn tell_if_closed(&self, feed: &Feed, out: &mut Vec<Outgoing>) {
        if let Some(why) = self.closed() {
            self.tell(feed, News::Closed(Failure::clone(why)), out);
        }
    }

    pub(in crate::actor) fn tell(&self, feed: &Feed, news: News, out: &mut Vec<Outgoing>) {
        out.push(Outgoing::news(self.holder.node, self.receipt(feed), news));
    }
}

fn ms_to_read(bytes: usize) -> u64 {
    bytes as u64 * 1000 / LEAST_RATE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mail::Dispatch;

    fn session() -> Session {
        let holder = Holder { node: NodeId(1), epoch: Epoch { connection: 1, hops: 0 } };
        let id = SessionId::of("ann", "phone");
        Session::new(id, Default::default(), Binding(1), holder, &Feed::default())
    }

    fn session_with_a_failure() -> Session {
        let (mut session, why) = (session(), Failure::new(Code::Panicked, "as asked"));
        session.ran = 1;
        session.deliver(&Feed::default(), Delivery::Failed { to: 1, why }, &mut Vec::new());
        session
    }

    #[test]
    fn an_early_session_notes_its_new_holder_and_sends_it_nothing() {
        let (mut session, mut out) = (session_with_a_failure(), Vec::new());
        (session.acquaintance, session.is_deserted) = (Acquaintance::Early, true);
        let by = Holder { node: NodeId(2), epoch: Epoch { connection: 1, hops: 1 } };
        let attachment = Attachment { by, delivered: 0, wanted: Wanted::UpTo(1000), window: 1000 };
        assert!(session.attach(&Feed::default(), attachment, Wishes::default(), &mut out));
        assert!(session.holder == by && !session.is_deserted && out.is_empty());
    }

    /// The gateway that gets the reply may since have attached for the client's newest connection.
    #[test]
    fn the_reply_to_an_outdated_attach_acknowledges_nothing_from_beyond_a_rewind() {
        let holder = |connection| Holder { node: NodeId(1), epoch: Epoch { connection, hops: 0 } };
        let (feed, id) = (&Feed::default(), SessionId::of("ann", "phone"));
        let mut session = Session::new(id, Default::default(), Binding(1), holder(2), feed);
        session.rewind(feed, &mut Vec::new());
        session.ran = 1;

        let outdated =
            Attachment { by: holder(1), delivered: 0, wanted: Wanted::UpTo(0), window: 0 };
        let mut out = Vec::new();
        session.attach(feed, outdated, Wishes::default(), &mut out);
        let [Outgoing::ToGateway(_, Dispatch { to, .. })] = &out[..] else { panic!("no reply") };
        assert_eq!(to[0].ack_after(0), 0);
    }

    /// A client that stays behind, and whose messages go on failing, never has the last failure.
    #[test]
    fn a_failure_that_is_sent_again_acknowledges_its_own_message_though_others_follow() {
        let holder = Holder { node: NodeId(1), epoch: Epoch { connection: 1, hops: 0 } };
        let (feed, id) = (&Feed::default(), SessionId::of("ann", "phone"));
        let mut session = Session::new(id, Default::default(), Binding(1), holder, feed);
        for to in [3, 5] {
            let why = Failure::new(Code::Panicked, "as asked");
            session.deliver(feed, Delivery::Failed { to, why }, &mut Vec::new());
        }
        session.ran = 9;

        let mut out = Vec::new();
        session.resend(feed, 0, Wanted::UpTo(u32::MAX), &mut out);
        let acks = out.iter().map(|news| {
            let Outgoing::ToGateway(_, Dispatch { to, .. }) = news else { panic!("no delivery") };
            [to[0].seq - 1, to[0].seq].map(|delivered| to[0].ack_after(delivered))
        });
        assert_eq!(Vec::from_iter(acks), [[0, 3], [0, 9]]);
    }

    #[test]
    fn the_close_of_a_halted_actor_acknowledges_nothing_ahead_of_a_failure() {
        let refusal =
            session_with_a_failure().refusal(NodeId(1), Failure::new(Code::Halted, "as asked"));
        let Outgoing::ToGateway(_, Dispatch { to, .. }) = refusal else { panic!("no refusal") };
        assert_eq!([0, 1].map(|delivered| to[0].ack_after(delivered)), [0, 1]);
    }

    #[test]
    fn the_close_of_a_halted_actor_acknowledges_nothing_from_beyond_a_rewind() {
        let (feed, mut session) = (&Feed::default(), session());
        session.ran = 1;
        session.rewind(feed, &mut Vec::new());
        session.ran = 2;

        let refusal = session.refusal(NodeId(1), Failure::new(Code::Halted, "as asked"));
        let Outgoing::ToGateway(_, Dispatch { to, .. }) = refusal else { panic!("no refusal") };
        assert_eq!(to[0].ack_after(0), 1);
    }

    /// These are the codes for a revoked key, a deleted actor, a long absence and a large backlog.
    #[test]
    fn no_close_that_drops_deliveries_acknowledges_a_tell_without_its_failure() {
        for code in [Code::Denied, Code::Ended, Code::Expired, Code::TooSlow] {
            let (feed, mut session) = (&Feed::default(), session_with_a_failure());
            session.abandon(feed, Failure::new(code, "as asked"), &mut Vec::new());
            let receipt = session.receipt(feed);
            assert_eq!([0, 1].map(|delivered| receipt.ack_after(delivered)), [0, 1], "{code:?}");
            assert_eq!(session.unread.after(feed, 0).count(), 1, "{code:?}");
            assert_eq!(session.closed().map(|why| why.code), Some(code));
        }
    }
}
