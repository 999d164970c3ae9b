//! One channel's counters and unacknowledged messages.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::{AddAssign, SubAssign},
    time::Instant,
};

use decant_wire::{Address, Binding, Channel, ClientFrame, Delivery, Message};

/// Deliveries are acknowledged at once after this many, or this many bytes. That keeps a channel
/// within what its actor holds against nobody.
const ACK_DELIVERIES: u64 = 64;
const ACK_BYTES: usize = 8 << 10;

/// An amount of messages.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Amount {
    pub(super) messages: usize,
    pub(super) bytes: usize,
}

impl Amount {
    pub(super) fn of(message: &Message) -> Self {
        Self { messages: 1, bytes: message.name.len() + message.body.len() }
    }

    /// One message always fits an empty window, so that nothing waits for ever.
    pub(super) fn has_room(self, more: Self, limit: Self) -> bool {
        self.messages == 0
            || (self.messages + more.messages <= limit.messages
                && self.bytes + more.bytes <= limit.bytes)
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        self.messages += other.messages;
        self.bytes += other.bytes;
    }
}

impl SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        self.messages -= other.messages;
        self.bytes -= other.bytes;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Leave {
    No,
    Wanted,
    Sent,
}

pub(super) struct ChannelState {
    pub(super) channel: Channel,
    actor: Address,
    subscribe: bool,
    /// Whether its join has been sent, so that the actor may have admitted it.
    is_opened: bool,
    /// When its join was first sent, and for how many milliseconds since then doors say that it has waited.
    join_sent_at: Option<Instant>,
    join_waited: u64,
    /// Whether a connection before the present one has carried its join.
    is_repeat: bool,
    binding: Option<Binding>,
    leave: Leave,
    /// The messages after `ack`, each with whether it is an ask.
    unacknowledged: VecDeque<(Message, bool)>,
    pub(super) ack: u64,
    /// The front part of `unacknowledged`, which went out on the present connection.
    pub(super) in_flight: Amount,
    /// The most messages in flight that the door has asked for.
    pub(super) window: usize,
    /// While the actor may still deliver to the connection before: the last message that went out on that.
    overlap: Option<u64>,
    /// The asks that have no answer yet. An actor may answer them in any order.
    unanswered: BTreeSet<u64>,
    /// The last message that the last rewind kept, and the later asks that had their answers by then.
    kept: u64,
    taken_back: Vec<u64>,
    pub(super) received: u64,
    reported: u64,
    unreported_bytes: usize,
    /// Whether it waits for a turn at the session's window.
    pub(super) in_line: bool,
}

impl ChannelState {
    pub(super) fn new(channel: Channel, actor: Address, subscribe: bool) -> Self {
        Self {
            channel,
            actor,
            subscribe,
            is_opened: false,
            join_sent_at: None,
            join_waited: 0,
            is_repeat: false,
            binding: None,
            leave: Leave::No,
            unacknowledged: VecDeque::new(),
            ack: 0,
            in_flight: Amount::default(),
            window: usize::MAX,
            overlap: None,
            unanswered: BTreeSet::new(),
            kept: 0,
            taken_back: Vec::new(),
            received: 0,
            reported: 0,
            unreported_bytes: 0,
            in_line: false,
        }
    }

    /// Whether this channel expects a frame from the door.
    pub(super) fn is_expecting(&self) -> bool {
        self.binding.is_none()
            || self.leave != Leave::No
            || !self.unacknowledged.is_empty()
            || !self.unanswered.is_empty()
    }

    pub(super) fn last_seq(&self) -> u64 {
        self.ack + self.unacknowledged.len() as u64
    }

    /// The last message that went out on the present connection, or that needn't.
    pub(super) fn last_sent(&self) -> u64 {
        self.ack + self.in_flight.messages as u64
    }

    pub(super) fn overlaps(&self) -> bool {
        self.overlap.is_some()
    }

    /// Says, before `open`, whether the connection before is kept for a while.
    pub(super) fn set_overlap(&mut self, overlaps: bool) {
        self.overlap = (overlaps && self.binding.is_some()).then(|| self.last_sent());
    }

    pub(super) fn end_overlap(&mut self) {
        self.overlap = None;
    }

    /// Whether this message is the next for the connection before. If so, it counts as sent there.
    pub(super) fn repeats(&mut self, seq: u64) -> bool {
        self.overlap.as_mut().filter(|last| **last + 1 == seq).map(|last| *last = seq).is_some()
    }

    /// The first frame on a new connection. All that is unacknowledged goes out again after it.
    pub(super) fn open(&mut self) -> ClientFrame {
        (self.in_flight, self.window) = (Amount::default(), usize::MAX);
        if self.leave == Leave::Sent {
            self.leave = Leave::Wanted;
        }
        let (channel, actor) = (self.channel, self.actor.clone());
        self.is_repeat = std::mem::replace(&mut self.is_opened, true);
        match self.binding {
            None => self.join(),
            Some(binding) => {
                let received = self.report();
                ClientFrame::Resume { channel, actor, binding, ack: self.ack, received }
            }
        }
    }

    /// The join for a door that has dropped it, unless it is answered.
    pub(super) fn join_again(&self) -> Option<ClientFrame> {
        self.binding.is_none().then(|| self.join())
    }

    fn join(&self) -> ClientFrame {
        let (channel, actor) = (self.channel, self.actor.clone());
        ClientFrame::Join { channel, actor, subscribe: self.subscribe, repeat: None }
    }

    /// Notes that its join goes out now, and returns that frame's `repeat`.
    pub(super) fn date_join(&mut self, now: Instant) -> Option<u64> {
        let sent_at = self.join_sent_at.filter(|_| self.is_repeat).unwrap_or(now);
        self.join_sent_at = Some(sent_at);
        self.is_repeat
            .then(|| ((now - sent_at).as_millis() as u64).saturating_sub(self.join_waited))
    }

    pub(super) fn note_wait_of_join(&mut self, waited: u64) {
        self.join_waited = self.join_waited.saturating_add(waited);
    }

    /// Returns whether this is news.
    pub(super) fn bind(&mut self, binding: Binding) -> bool {
        let first = self.binding.is_none();
        self.binding.get_or_insert(binding);
        first
    }

    /// Numbers a message, unless the channel is being left.
    pub(super) fn push(&mut self, message: Message, ask: bool) -> Option<u64> {
        if self.leave != Leave::No {
            return None;
        }
        self.unacknowledged.push_back((message, ask));
        if ask {
            self.unanswered.insert(self.last_seq());
        }
        Some(self.last_seq())
    }

    pub(super) fn leave(&mut self) {
        if self.leave == Leave::No {
            self.leave = Leave::Wanted;
        }
    }

    /// What the next frame would take of the window, if there is one to send.
    pub(super) fn next_amount(&self) -> Option<Amount> {
        self.binding?;
        match self.unacknowledged.get(self.in_flight.messages) {
            Some((message, _)) => Some(Amount::of(message)),
            // The actor drops what a client that leaves hasn't read, answers and failures included.
            None if !self.unanswered.is_empty() || !self.unacknowledged.is_empty() => None,
            None => (self.leave == Leave::Wanted).then(Amount::default),
        }
    }

    /// The frame that `next_amount` announced.
    pub(super) fn next_frame(&mut self) -> ClientFrame {
        let channel = self.channel;
        let Some((message, ask)) = self.unacknowledged.get(self.in_flight.messages).cloned() else {
            self.leave = Leave::Sent;
            return ClientFrame::Leave { channel };
        };
        self.in_flight += Amount::of(&message);
        let seq = Some(self.last_sent());
        ClientFrame::Send { channel, seq, received: self.report(), ask, message }
    }

    /// Forgets the messages up to `ack`, and returns whether there were any. After a resume, they
    /// may include some that haven't been sent again yet.
    pub(super) fn acknowledge(&mut self, ack: u64) -> bool {
        let count = ack.saturating_sub(self.ack) as usize;
        for (message, _) in self.unacknowledged.drain(..count) {
            if self.in_flight.messages > 0 {
                self.in_flight -= Amount::of(&message);
            }
        }
        self.ack += count as u64;
        count > 0
    }

    /// Counts the next delivery. Returns whether it is for an ask that has had its answer.
    pub(super) fn receive(&mut self, delivery: &Delivery) -> bool {
        self.received += 1;
        self.unreported_bytes += match delivery {
            Delivery::Answer { body, .. } => body.len(),
            Delivery::Failed { why, .. } => why.reason.len(),
            Delivery::Push(message) => Amount::of(message).bytes,
            Delivery::Rewound { .. } => 0,
        };
        match *delivery {
            Delivery::Answer { to, .. } => !self.unanswered.remove(&to),
            // A tell that a rewind kept has failed before it, if at all. A late answer may be taken back.
            Delivery::Failed { to, .. } => {
                !self.unanswered.remove(&to) && (to <= self.kept || self.taken_back.contains(&to))
            }
            Delivery::Push(_) => false,
            Delivery::Rewound { ran } => {
                self.note_rewind(ran);
                false
            }
        }
    }

    /// Nothing is sent again here. The door has what is unacknowledged, and a new door gets it by `open`.
    fn note_rewind(&mut self, ran: u64) {
        let asks = (self.ack + 1..).zip(&self.unacknowledged).filter(|(_, (_, ask))| *ask);
        let answered = asks.map(|(seq, _)| seq).filter(|seq| !self.unanswered.contains(seq));
        (self.kept, self.taken_back) = (ran, answered.collect());
    }

    /// Whether the acknowledgement shouldn't wait for a message to carry it.
    pub(super) fn is_ack_urgent(&self) -> bool {
        self.received - self.reported >= ACK_DELIVERIES || self.unreported_bytes >= ACK_BYTES
    }

    pub(super) fn has_unreported(&self) -> bool {
        self.received > self.reported
    }

    pub(super) fn ack_frame(&mut self) -> ClientFrame {
        ClientFrame::Ack { channel: self.channel, received: self.report() }
    }

    fn report(&mut self) -> u64 {
        self.reported = self.received;
        self.unreported_bytes = 0;
        self.received
    }
}
