//! One channel's counters and unacknowledged messages.

use std::collections::{BTreeSet, VecDeque};

use decant_wire::{Address, Binding, Channel, ClientFrame, Delivery, Message, TraceContext};

/// Deliveries are acknowledged at once after this many, or this many bytes. That keeps a channel
/// far within its window.
const ACK_DELIVERIES: u64 = 64;
const ACK_BYTES: usize = 8 << 10;

struct Unacknowledged {
    message: Message,
    ask: bool,
    /// Its trace, until that has been named to a door.
    trace: Option<Box<TraceContext>>,
    /// Whether it takes room in the present connection's window. One that went on credit doesn't.
    is_in_window: bool,
}

/// What the present connection has had of a channel's messages.
#[derive(Default)]
struct Outflow {
    /// How many of the unacknowledged ones went out.
    sent: usize,
    /// What those cost that are in the window.
    in_window: usize,
    /// The part of that which is acknowledged, perhaps only by the connection before. The door may hold it still.
    to_free: usize,
    /// The last message for which credit was asked, and the last for which it was given.
    wanted: u64,
    credited: u64,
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
    /// The cluster's time, in milliseconds, before which no door can have passed its join on, plus the waits that
    /// doors have reported. It is 0 while none can have.
    stamp: u64,
    /// Whether a connection before the present one has carried its join with a stamp.
    is_repeat: bool,
    binding: Option<Binding>,
    leave: Leave,
    /// The messages after `ack`.
    unacknowledged: VecDeque<Unacknowledged>,
    pub(super) ack: u64,
    outflow: Outflow,
    /// Whether the actor may still deliver to the connection before.
    pub(super) overlaps: bool,
    /// The last message that went out on that one.
    last_sent_before: u64,
    /// The asks that have no answer yet. An actor may answer them in any order.
    unanswered: BTreeSet<u64>,
    /// The last message that the last rewind kept, and the later asks that had their answers by then.
    kept: u64,
    taken_back: Vec<u64>,
    /// If it is watched, the version of its view that the application has, or 0.
    pub(super) view: Option<u64>,
    pub(super) received: u64,
    reported: u64,
    unreported_bytes: usize,
    /// Whether it is in the session's lines for a turn to send, and for room in the window.
    pub(super) awaits_turn: bool,
    pub(super) awaits_room: bool,
}

impl ChannelState {
    pub(super) fn new(channel: Channel, actor: Address, subscribe: bool) -> Self {
        Self {
            channel,
            actor,
            subscribe,
            stamp: 0,
            is_repeat: false,
            binding: None,
            leave: Leave::No,
            unacknowledged: VecDeque::new(),
            ack: 0,
            outflow: Outflow::default(),
            overlaps: false,
            last_sent_before: 0,
            unanswered: BTreeSet::new(),
            kept: 0,
            taken_back: Vec::new(),
            view: None,
            received: 0,
            reported: 0,
            unreported_bytes: 0,
            awaits_turn: false,
            awaits_room: false,
        }
    }

    /// Whether this channel expects a frame from the door.
    pub(super) fn is_expecting(&self) -> bool {
        self.binding.is_none()
            || self.leave != Leave::No
            || !self.unacknowledged.is_empty()
            || !self.unanswered.is_empty()
    }

    pub(super) fn is_joining(&self) -> bool {
        self.binding.is_none()
    }

    pub(super) fn last_seq(&self) -> u64 {
        self.ack + self.unacknowledged.len() as u64
    }

    /// The last message that went out on the present connection, or that needn't.
    pub(super) fn last_sent(&self) -> u64 {
        self.ack + self.outflow.sent as u64
    }

    pub(super) fn in_window(&self) -> usize {
        self.outflow.in_window
    }

    /// The door knows of all acknowledgements, so the room of their messages is free.
    pub(super) fn end_overlap(&mut self) {
        self.overlaps = false;
        self.outflow.in_window -= std::mem::take(&mut self.outflow.to_free);
    }

    /// Whether this message is the next for the connection before. If so, it counts as sent there.
    pub(super) fn repeats(&mut self, seq: u64) -> bool {
        let is_next = self.overlaps && self.last_sent_before + 1 == seq;
        self.last_sent_before += u64::from(is_next);
        is_next
    }

    /// The first frame on a new connection. All that is unacknowledged goes out again after it.
    /// `overlaps` says whether the connection before is kept for a while.
    pub(super) fn open(&mut self, overlaps: bool) -> ClientFrame {
        self.last_sent_before = self.last_sent();
        (self.outflow, self.overlaps) = (Outflow::default(), overlaps && self.binding.is_some());
        self.unacknowledged.iter_mut().for_each(|it| it.is_in_window = false);
        if self.leave == Leave::Sent {
            self.leave = Leave::Wanted;
        }
        let (channel, actor) = (self.channel, self.actor.clone());
        self.is_repeat = self.stamp > 0;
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
        ClientFrame::Join { channel, actor, subscribe: self.subscribe, repeat: None, stamp: None }
    }

    /// Notes that its join goes out behind this `clock`, or 0. Returns whether it is a repeat, and its stamp.
    pub(super) fn stamp_join(&mut self, clock: u64) -> (bool, u64) {
        if !self.is_repeat {
            self.stamp = self.stamp.max(clock);
        }
        (self.is_repeat, self.stamp)
    }

    pub(super) fn note_wait_of_join(&mut self, waited: u64) {
        self.stamp = self.stamp.saturating_add(waited);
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
        self.unacknowledged.push_back(Unacknowledged {
            message,
            ask,
            trace: None,
            is_in_window: false,
        });
        if ask {
            self.unanswered.insert(self.last_seq());
        }
        Some(self.last_seq())
    }

    pub(super) fn trace_last(&mut self, parent: TraceContext) {
        self.unacknowledged.back_mut().into_iter().for_each(|it| it.trace = Some(parent.into()));
    }

    pub(super) fn leave(&mut self) {
        if self.leave == Leave::No {
            self.leave = Leave::Wanted;
        }
    }

    pub(super) fn credit(&mut self, upto: u64) {
        self.outflow.credited = self.outflow.credited.max(upto);
    }

    /// Whether it has a message or a `Leave` that the present connection hasn't had.
    pub(super) fn has_unsent(&self) -> bool {
        let is_done = self.unacknowledged.is_empty();
        self.binding.is_some()
            && (self.last_sent() < self.last_seq() || (self.leave == Leave::Wanted && is_done))
    }

    /// The room that its next frame needs in the connection's window. It is `None` if there is no such frame,
    /// or if the channel would then have over half of the window, and so could block the others.
    pub(super) fn room_needed(&self, window: usize) -> Option<usize> {
        let next = self.unacknowledged.get(self.outflow.sent);
        let uncredited = next.filter(|_| self.last_sent() >= self.outflow.credited);
        let cost = uncredited.map_or(0, |it| it.message.cost());
        (self.has_unsent() && self.outflow.in_window + cost <= window / 2).then_some(cost)
    }

    /// The frame for which `room_needed` has named this room.
    pub(super) fn next_frame(&mut self, room: usize) -> ClientFrame {
        let channel = self.channel;
        let Some(next) = self.unacknowledged.get_mut(self.outflow.sent) else {
            self.leave = Leave::Sent;
            // The actor drops what a client that leaves hasn't read, answers and failures included.
            return match self.unanswered.is_empty() {
                true => ClientFrame::Leave { channel },
                false => ClientFrame::Finish { channel, received: self.report() },
            };
        };
        if let Some(parent) = next.trace.take() {
            return ClientFrame::Trace { channel, parent: *parent };
        }
        next.is_in_window = room > 0;
        let (message, ask) = (next.message.clone(), next.ask);
        self.outflow.sent += 1;
        self.outflow.in_window += room;
        ClientFrame::Send {
            channel,
            seq: Some(self.last_sent()),
            received: self.report(),
            ask,
            message,
        }
    }

    /// Asks for credit for the next message, and for those behind it up to a cost of `most` in all.
    /// A channel asks again only once all that it has asked for is sent.
    pub(super) fn want(&mut self, most: usize) -> Option<ClientFrame> {
        if self.last_sent() < self.outflow.wanted {
            return None;
        }
        let mut costs = self.unacknowledged.range(self.outflow.sent..).map(|it| it.message.cost());
        let (mut upto, mut bytes) = (self.last_sent() + 1, costs.next()?);
        while let Some(cost) = costs.next().filter(|cost| bytes + cost <= most) {
            (upto, bytes) = (upto + 1, bytes + cost);
        }
        self.outflow.wanted = upto;
        Some(ClientFrame::Want { channel: self.channel, upto, bytes: bytes as u32 })
    }

    /// Forgets the messages up to `ack`, and returns whether there were any. After a resume, they
    /// may include some that haven't been sent again yet.
    pub(super) fn acknowledge(&mut self, ack: u64) -> bool {
        let count = ack.saturating_sub(self.ack) as usize;
        let in_window = self.unacknowledged.drain(..count).filter(|it| it.is_in_window);
        self.outflow.to_free += in_window.map(|it| it.message.cost()).sum::<usize>();
        if !self.overlaps {
            self.end_overlap();
        }
        self.outflow.sent = self.outflow.sent.saturating_sub(count);
        self.ack += count as u64;
        count > 0
    }

    /// Counts the next delivery. Returns whether it is for an ask that has had its answer.
    pub(super) fn receive(&mut self, delivery: &Delivery) -> bool {
        self.received += 1;
        self.unreported_bytes += match delivery {
            Delivery::Answer { body, .. } => body.len(),
            Delivery::Failed { why, .. } => why.reason.len(),
            Delivery::Push(message) => message.name.len() + message.body.len(),
            Delivery::Rewound { .. } => 0,
        };
        if self.leave == Leave::Sent
            && matches!(delivery, Delivery::Answer { to, .. } | Delivery::Failed { to, .. } if self.unanswered.contains(to))
        {
            self.leave = Leave::Wanted;
        }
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
        let asks = (self.ack + 1..).zip(&self.unacknowledged).filter(|(_, it)| it.ask);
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
