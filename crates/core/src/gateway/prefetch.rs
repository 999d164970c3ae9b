//! [Fetches](crate::cache) what the next frames and deliveries will need.

use decant_wire::{Channel, ClientFrame, Delivery};
use smallvec::SmallVec;

use super::channel::ChannelState;
use super::{Connection, Gateway};
use crate::api::client::ClientEvent;
use crate::api::tuning::mail::PREFETCHED_EVENTS;
use crate::cache::{prefetch, prefetch_at, touch};
use crate::driver::Event;
use crate::ids::{ConnectionId, SessionId};
use crate::mail::{Dispatch, News};

type Few<T> = SmallVec<[T; PREFETCHED_EVENTS]>;

impl Gateway {
    pub(crate) fn prefetch_events<'a>(&self, events: impl Iterator<Item = &'a Event>) {
        self.prefetch_channels(events.filter_map(|event| match event {
            Event::Client(id, ClientEvent::Frame(ClientFrame::Send { channel, message, .. })) => {
                prefetch(message.name.as_str());
                Some((*id, *channel))
            }
            Event::Client(id, ClientEvent::Frame(ClientFrame::Ack { channel, .. })) => {
                Some((*id, *channel))
            }
            _ => None,
        }));
    }

    pub(crate) fn prefetch_dispatches<'a>(&self, all: impl Iterator<Item = &'a Dispatch> + Clone) {
        let receipts = all.clone().filter_map(|dispatch| dispatch.to.first());
        receipts.clone().for_each(prefetch);
        for dispatch in all {
            if let News::Deliver(Delivery::Answer { body, .. }) = &dispatch.news {
                touch(body.is_unique());
            }
        }
        self.prefetch_sessions(receipts.map(|receipt| receipt.session));
    }

    pub(super) fn prefetch_sessions(&self, sessions: impl Iterator<Item = SessionId>) {
        let channels = Few::from_iter(sessions.filter_map(|session| {
            Some((*self.by_session.get(&session.with_channel(Channel(0)))?, session.channel()))
        }));
        self.prefetch_channels(channels.iter().copied());
    }

    pub(super) fn prefetch_channels(&self, ids: impl Iterator<Item = (ConnectionId, Channel)>) {
        let connections = ids.filter_map(|(id, it)| Some((&**self.connections.get(&id)?, it)));
        let connections: Few<(&Connection, _)> = connections.collect();
        connections.iter().for_each(|(connection, _)| prefetch(*connection));
        let channels = connections.iter().filter_map(|(it, channel)| it.channels.get(channel));
        let channels: Few<&ChannelState> = channels.map(Box::as_ref).collect();
        channels.iter().for_each(|state| prefetch(*state));
        for (connection, _) in &connections {
            prefetch_at(connection.input.to_pay.as_slices().0.as_ptr(), 1);
        }
        for state in &channels {
            prefetch(&state.bearer.mark);
            prefetch_at(state.unacked.as_slices().0.as_ptr(), 1);
        }
        for oldest in channels.iter().filter_map(|state| state.unacked.front()) {
            touch(oldest.message.body.is_unique());
        }
    }
}
