//! The channels that wait for their actors, which each tick looks at.
//!
//! Most waits end within a few milliseconds. A channel leaves the list then, while it is in the
//! processor's cache, so a tick touches only the channels that really are late.

use decant_wire::Channel;

use super::channel::ChannelState;
use crate::ids::ConnectionId;

#[derive(Default)]
pub(super) struct Watchlist(Vec<Option<(ConnectionId, Channel)>>);

/// Where a channel is in the list.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Place(usize);

impl Watchlist {
    pub(super) fn add(&mut self, id: ConnectionId, channel: Channel, state: &mut ChannelState) {
        state.watched = Some(Place(self.0.len()));
        self.0.push(Some((id, channel)));
    }

    pub(super) fn remove(&mut self, state: &mut ChannelState) {
        if let Some(Place(index)) = state.watched.take() {
            self.0[index] = None;
        }
    }

    /// Empties the list. A channel that has been closed since it was added is still named.
    pub(super) fn take(&mut self) -> impl Iterator<Item = (Place, ConnectionId, Channel)> + use<> {
        let entries = std::mem::take(&mut self.0).into_iter().enumerate();
        entries.filter_map(|(index, entry)| entry.map(|(id, channel)| (Place(index), id, channel)))
    }
}
