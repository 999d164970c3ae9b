//! An actor's streams of letters to and from other actors.
//!
//! A stream has a random id and counts from 1. When it has been idle for a while the sender says
//! goodbye on it, and both sides forget their counters; a later letter starts a new stream.

use std::collections::{BTreeMap, VecDeque};

use decant_wire::Address;
use serde::{Deserialize, Serialize};

use crate::ids::{ActorId, StreamId};
use crate::mail::{Content, Letter, Mail, Outgoing};

/// What one stream may have on its way, and so in its receiver's mailbox.
const WINDOW_BYTES: usize = 256 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Letters {
    inlets: BTreeMap<StreamId, Inlet>,
    outlets: BTreeMap<(ActorId, StreamId), Box<Outlet>>,
    /// The weight of all unacknowledged letters.
    pub(crate) unacked_bytes: usize,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Inlet {
    /// The last letter that ran, and the last that is in the mailbox.
    ran: u64,
    #[serde(skip)]
    queued: u64,
    /// Sweeps since the goodbye. Until they are many, a late copy of letter 1 may still come.
    closed_sweeps: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Outlet {
    to: Address,
    acked: u64,
    unacked: VecDeque<Content>,
    closed: bool,
    idle_sweeps: u32,
    /// How many of `unacked` are on their way, and their weight.
    #[serde(skip)]
    in_flight: (usize, usize),
    /// Ticks since the receiver last acknowledged anything.
    #[serde(skip)]
    pub(crate) stalled_ticks: u32,
}

impl Letters {
    pub(super) fn is_empty(&self) -> bool {
        self.inlets.is_empty() && self.outlets.is_empty()
    }

    /// Whether a letter is the next of its stream. One that ran already is acknowledged again.
    pub(super) fn admit(&mut self, me: &Address, letter: &Letter, out: &mut Vec<Outgoing>) -> bool {
        let Some(inlet) = self.inlets.get_mut(&letter.stream) else {
            if letter.seq == 1 {
                self.inlets.insert(letter.stream, Inlet { queued: 1, ..Inlet::default() });
            } else if matches!(letter.content, Content::Goodbye) {
                out.push(acknowledgement(me, letter, letter.seq));
            }
            return letter.seq == 1;
        };
        if letter.seq <= inlet.ran {
            out.push(acknowledgement(me, letter, inlet.ran));
        }
        let is_next = letter.seq == inlet.queued.max(inlet.ran) + 1;
        if is_next {
            inlet.queued = letter.seq;
        }
        is_next
    }

    pub(super) fn ran(&mut self, me: &Address, letter: &Letter, out: &mut Vec<Outgoing>) {
        let inlet = self.inlets.entry(letter.stream).or_default();
        inlet.ran = letter.seq;
        inlet.closed_sweeps = matches!(letter.content, Content::Goodbye).then_some(0);
        out.push(acknowledgement(me, letter, letter.seq));
    }

    pub(super) fn write(
        &mut self,
        me: &Address,
        to: Address,
        content: Content,
        random: &mut fastrand::Rng,
        out: &mut Vec<Outgoing>,
    ) {
        let receiver = ActorId::of(&to);
        let key = self.open_stream(receiver).unwrap_or((receiver, StreamId(random.u64(..))));
        let outlet = self.outlets.entry(key).or_insert_with(|| Box::new(Outlet::new(to)));
        self.unacked_bytes += content.weight();
        outlet.unacked.push_back(content);
        outlet.idle_sweeps = 0;
        outlet.send(me, key, out);
    }

    pub(super) fn close(&mut self, me: &Address, receiver: ActorId, out: &mut Vec<Outgoing>) {
        let Some(key) = self.open_stream(receiver) else { return };
        // All were acknowledged when this was logged, though a replay hasn't heard so.
        self.acknowledge(me, key, u64::MAX, out);
        if let Some(outlet) = self.outlets.get_mut(&key) {
            self.unacked_bytes += Content::Goodbye.weight();
            outlet.unacked.push_back(Content::Goodbye);
            outlet.closed = true;
            outlet.send(me, key, out);
        }
    }

    pub(super) fn acknowledge(
        &mut self,
        me: &Address,
        key: (ActorId, StreamId),
        upto: u64,
        out: &mut Vec<Outgoing>,
    ) {
        let Some(outlet) = self.outlets.get_mut(&key) else { return };
        while outlet.acked < upto
            && let Some(content) = outlet.unacked.pop_front()
        {
            let (count, bytes) = outlet.in_flight;
            outlet.in_flight = (count.saturating_sub(1), bytes.saturating_sub(content.weight()));
            (outlet.acked, outlet.stalled_ticks) = (outlet.acked + 1, 0);
            self.unacked_bytes -= content.weight();
        }
        outlet.send(me, key, out);
        if outlet.closed && outlet.unacked.is_empty() {
            self.outlets.remove(&key);
        }
    }

    /// Sends again the unacknowledged letters of each stream that `wanted` picks.
    pub(crate) fn resend(
        &mut self,
        me: &Address,
        out: &mut Vec<Outgoing>,
        mut wanted: impl FnMut((ActorId, &mut Outlet)) -> bool,
    ) {
        for (&key, outlet) in self.outlets.iter_mut().filter(|(_, it)| !it.unacked.is_empty()) {
            if wanted((key.0, outlet)) {
                outlet.in_flight = (0, 0);
                outlet.send(me, key, out);
            }
        }
    }

    /// Ages the streams by a sweep, and returns the receivers of those that have been idle for
    /// `patience` sweeps. Closed streams are forgotten after as many.
    pub(super) fn sweep(&mut self, patience: u32) -> Vec<ActorId> {
        self.inlets.retain(|_, inlet| {
            inlet.closed_sweeps.iter_mut().for_each(|sweeps| *sweeps += 1);
            inlet.closed_sweeps.is_none_or(|sweeps| sweeps <= patience)
        });
        if self.is_empty() {
            *self = Self::default();
        }
        self.outlets.values_mut().for_each(|outlet| outlet.idle_sweeps += 1);
        let idle = self.outlets.iter().filter(|(_, it)| it.idle_sweeps > patience && !it.closed);
        idle.map(|((receiver, _), _)| *receiver).collect()
    }

    /// Whether there is an open stream to `receiver`, and all on it is acknowledged.
    pub(super) fn can_close(&self, receiver: ActorId) -> bool {
        self.open_stream(receiver).is_some_and(|key| self.outlets[&key].unacked.is_empty())
    }

    fn open_stream(&self, receiver: ActorId) -> Option<(ActorId, StreamId)> {
        let mut streams = self.outlets.range((receiver, StreamId(0))..=(receiver, StreamId(!0)));
        streams.find(|(_, outlet)| !outlet.closed).map(|(key, _)| *key)
    }
}

impl Outlet {
    fn new(to: Address) -> Self {
        let unacked = VecDeque::with_capacity(1);
        Self {
            to,
            acked: 0,
            unacked,
            closed: false,
            idle_sweeps: 0,
            in_flight: (0, 0),
            stalled_ticks: 0,
        }
    }

    /// Sends as many waiting letters as the window takes.
    fn send(
        &mut self,
        me: &Address,
        (receiver, stream): (ActorId, StreamId),
        out: &mut Vec<Outgoing>,
    ) {
        while self.in_flight.1 < WINDOW_BYTES
            && let Some(content) = self.unacked.get(self.in_flight.0)
        {
            self.in_flight = (self.in_flight.0 + 1, self.in_flight.1 + content.weight());
            let seq = self.acked + self.in_flight.0 as u64;
            let letter = Letter { from: me.clone(), stream, seq, content: content.clone() };
            out.push(Outgoing::ToActor(receiver, Mail::Letter { to: self.to.clone(), letter }));
        }
    }
}

fn acknowledgement(me: &Address, letter: &Letter, upto: u64) -> Outgoing {
    let mail = Mail::LettersRan { by: ActorId::of(me), stream: letter.stream, upto };
    Outgoing::ToActor(ActorId::of(&letter.from), mail)
}
