//! A session's channels, and the window that they share.

use std::collections::VecDeque;

use decant_wire::{Address, Channel, ClientFrame};

use super::channel::ChannelState;

/// Sums over the channels.
#[derive(Default)]
struct Totals {
    in_window: usize,
    expecting: usize,
    unreported: usize,
    overlapping: usize,
}

impl Totals {
    fn add(&mut self, state: &ChannelState) {
        self.in_window += state.in_window();
        self.expecting += usize::from(state.is_expecting());
        self.unreported += usize::from(state.has_unreported());
        self.overlapping += usize::from(state.overlaps);
    }

    fn remove(&mut self, state: &ChannelState) {
        self.in_window -= state.in_window();
        self.expecting -= usize::from(state.is_expecting());
        self.unreported -= usize::from(state.has_unreported());
        self.overlapping -= usize::from(state.overlaps);
    }
}

pub(super) struct Channels {
    /// Sorted by number. A map would take a kilobyte for the usual two.
    states: Vec<ChannelState>,
    last: u32,
    /// The channels with something to send, which take turns.
    line: VecDeque<Channel>,
    /// Those whose next message only lacks room in the window. They have asked for credit meanwhile.
    short_of_room: VecDeque<Channel>,
    totals: Totals,
    /// What the present connection's welcome has granted.
    pub(super) window: usize,
}

impl Channels {
    pub(super) fn new() -> Self {
        Self {
            states: Vec::new(),
            last: 0,
            line: VecDeque::new(),
            totals: Totals::default(),
            short_of_room: VecDeque::new(),
            window: 0,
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

    pub(super) fn iter(&self) -> impl Iterator<Item = &ChannelState> {
        self.states.iter()
    }

    /// Acknowledges every delivery that no message has.
    pub(super) fn acknowledge_all(&mut self, mut send: impl FnMut(ClientFrame)) {
        for at in 0..self.states.len() {
            if self.states[at].has_unreported() {
                send(self.update_at(at, ChannelState::ack_frame));
            }
        }
    }

    /// The next message that has room or credit, a `Want` for one that has neither, or a `Leave`.
    pub(super) fn next_frame(&mut self) -> Option<ClientFrame> {
        let (window, free) = (self.window, self.free_room());
        while let Some(&channel) = self.short_of_room.front() {
            let room = self.get(channel).and_then(|state| state.room_needed(window));
            if room.is_some_and(|room| room > free) {
                break;
            }
            self.short_of_room.pop_front();
            self.update(channel, |state| state.awaits_room = false);
            if let Some(room) = room {
                return self.update(channel, |state| state.next_frame(room));
            }
        }
        while let Some(channel) = self.line.pop_front() {
            let Some(at) = self.position(channel) else { continue };
            let state = &mut self.states[at];
            state.awaits_turn = false;
            match state.room_needed(window) {
                Some(room) if room <= free => {
                    return Some(self.update_at(at, |it| it.next_frame(room)));
                }
                Some(_) if !state.awaits_room => {
                    state.awaits_room = true;
                    self.short_of_room.push_back(channel);
                }
                _ => {}
            }
            if let Some(want) = state.want(2 * window) {
                return Some(want);
            }
        }
        None
    }

    pub(super) fn free_room(&self) -> usize {
        self.window - self.totals.in_window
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

    fn position(&self, channel: Channel) -> Option<usize> {
        self.states.binary_search_by_key(&channel, |state| state.channel).ok()
    }

    fn update_at<T>(&mut self, at: usize, change: impl FnOnce(&mut ChannelState) -> T) -> T {
        let state = &mut self.states[at];
        self.totals.remove(state);
        let result = change(state);
        self.totals.add(state);
        if !state.awaits_turn && state.has_unsent() {
            state.awaits_turn = true;
            self.line.push_back(state.channel);
        }
        result
    }
}
