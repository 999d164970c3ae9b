//! A session's channels, and the window that they share.

use std::collections::VecDeque;

use decant_wire::{Address, Channel, ClientFrame};

use super::channel::{Amount, ChannelState};

/// A door stops reading, pings included, beyond 2 MiB. This leaves room for its way of counting.
const WINDOW_BYTES: usize = 1536 << 10;

/// Sums over the channels.
#[derive(Default)]
struct Totals {
    in_flight: Amount,
    expecting: usize,
    unreported: usize,
    overlapping: usize,
}

impl Totals {
    fn add(&mut self, state: &ChannelState) {
        self.in_flight += state.in_flight;
        self.expecting += usize::from(state.is_expecting());
        self.unreported += usize::from(state.has_unreported());
        self.overlapping += usize::from(state.overlaps());
    }

    fn remove(&mut self, state: &ChannelState) {
        self.in_flight -= state.in_flight;
        self.expecting -= usize::from(state.is_expecting());
        self.unreported -= usize::from(state.has_unreported());
        self.overlapping -= usize::from(state.overlaps());
    }
}

pub(super) struct Channels {
    /// Sorted by number. A map would take a kilobyte for the usual two.
    states: Vec<ChannelState>,
    last: u32,
    /// The channels with something to send, which take turns.
    line: VecDeque<Channel>,
    totals: Totals,
    window: Amount,
}

impl Channels {
    pub(super) fn new() -> Self {
        Self {
            states: Vec::new(),
            last: 0,
            line: VecDeque::new(),
            totals: Totals::default(),
            window: Amount { messages: 0, bytes: WINDOW_BYTES },
        }
    }

    pub(super) fn add(&mut self, actor: Address, subscribe: bool) -> Channel {
        self.last = self.last.checked_add(1).expect("a session opens fewer than 2^32 channels");
        let state = ChannelState::new(Channel(self.last), actor, subscribe);
        self.totals.add(&state);
        self.states.push(state);
        Channel(self.last)
    }

    pub(super) fn remove(&mut self, channel: Channel) -> Option<ChannelState> {
        let state = self.position(channel).map(|at| self.states.remove(at));
        state.inspect(|state| self.totals.remove(state))
    }

    pub(super) fn get(&self, channel: Channel) -> Option<&ChannelState> {
        self.position(channel).map(|at| &self.states[at])
    }

    /// Changes an open channel.
    pub(super) fn update<T>(
        &mut self,
        channel: Channel,
        change: impl FnOnce(&mut ChannelState) -> T,
    ) -> Option<T> {
        self.position(channel).map(|at| self.update_at(at, change))
    }

    /// Starts every channel afresh on a new connection.
    pub(super) fn open_all(
        &mut self,
        window: u32,
        overlaps: bool,
        mut send: impl FnMut(ClientFrame),
    ) {
        self.window.messages = window as usize;
        for at in 0..self.states.len() {
            self.update_at(at, |state| state.set_overlap(overlaps));
            send(self.update_at(at, ChannelState::open));
        }
    }

    /// Acknowledges every delivery that no message has.
    pub(super) fn acknowledge_all(&mut self, mut send: impl FnMut(ClientFrame)) {
        for at in 0..self.states.len() {
            if self.states[at].has_unreported() {
                send(self.update_at(at, ChannelState::ack_frame));
            }
        }
    }

    /// The next message that the window has room for, or a `Leave`.
    pub(super) fn next_frame(&mut self) -> Option<ClientFrame> {
        let share = self.share();
        while let Some(&channel) = self.line.front() {
            let Some(at) = self.position(channel) else {
                self.line.pop_front();
                continue;
            };
            let next = sendable(&self.states[at], share);
            if next.is_some_and(|next| !self.totals.in_flight.has_room(next, self.window)) {
                return None;
            }
            self.line.pop_front();
            self.states[at].in_line = false;
            if next.is_some() {
                return Some(self.update_at(at, ChannelState::next_frame));
            }
        }
        None
    }

    pub(super) fn is_expecting(&self) -> bool {
        self.totals.expecting > 0
    }

    pub(super) fn has_unreported(&self) -> bool {
        self.totals.unreported > 0
    }

    pub(super) fn has_overlap(&self) -> bool {
        self.totals.overlapping > 0
    }

    /// One channel gets half of the window, so that a stuck actor doesn't block the others.
    fn share(&self) -> Amount {
        Amount { messages: self.window.messages / 2, bytes: self.window.bytes / 2 }
    }

    fn position(&self, channel: Channel) -> Option<usize> {
        self.states.binary_search_by_key(&channel, |state| state.channel).ok()
    }

    fn update_at<T>(&mut self, at: usize, change: impl FnOnce(&mut ChannelState) -> T) -> T {
        let share = self.share();
        let state = &mut self.states[at];
        self.totals.remove(state);
        let result = change(state);
        self.totals.add(state);
        if !state.in_line && sendable(state, share).is_some() {
            state.in_line = true;
            self.line.push_back(state.channel);
        }
        result
    }
}

fn sendable(state: &ChannelState, share: Amount) -> Option<Amount> {
    let limit = Amount { messages: share.messages.min(state.window), ..share };
    state.next_amount().filter(|next| state.in_flight.has_room(*next, limit))
}
