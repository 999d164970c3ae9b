//! [Fetches](crate::cache) the memory that the next events will need.

use decant_wire::{ClientFrame, Delivery};

use super::Node;
use crate::api::client::ClientEvent;
use crate::cache::{prefetch, touch};
use crate::driver::{Done, Event};
use crate::jobs::JobResult;
use crate::mail::{Dispatch, News};
use crate::peer::Traffic;

impl Node {
    /// Makes it quicker to [`handle`](Self::handle) these events next, and changes nothing. They should
    /// be no more than [`PREFETCHED_EVENTS`](crate::api::tuning::mail::PREFETCHED_EVENTS).
    pub fn prefetch(&self, events: &[Event]) {
        if events.len() < 2 {
            return;
        }
        self.gateway.prefetch_channels(events.iter().filter_map(|event| match event {
            Event::Client(id, ClientEvent::Frame(ClientFrame::Send { channel, message, .. })) => {
                prefetch(message.name.as_str());
                Some((*id, *channel))
            }
            Event::Client(id, ClientEvent::Frame(ClientFrame::Ack { channel, .. })) => {
                Some((*id, *channel))
            }
            _ => None,
        }));
        self.host.prefetch_reports(events.iter().filter_map(|event| match event {
            Event::Done(Done { id, result: JobResult::Visit(report) }) => Some((*id, &**report)),
            _ => None,
        }));
        self.prefetch_traffic(events.iter().filter_map(|event| match event {
            Event::Peer { message, .. } => Some(&message.0),
            _ => None,
        }));
    }

    pub(super) fn prefetch_traffic<'a>(&self, traffic: impl Iterator<Item = &'a Traffic> + Clone) {
        let receipts = traffic.clone().filter_map(|traffic| match traffic {
            Traffic::ToGateway(dispatch) => dispatch.to.first(),
            _ => None,
        });
        receipts.clone().for_each(prefetch);
        for traffic in traffic.clone() {
            if let Traffic::ToGateway(Dispatch { news: News::Deliver(delivery), .. }) = traffic
                && let Delivery::Answer { body, .. } = delivery
            {
                touch(body.is_unique());
            }
        }
        self.host.prefetch_slots(traffic.filter_map(|traffic| match traffic {
            Traffic::ToActor(envelope) => Some(envelope.to),
            _ => None,
        }));
        self.gateway.prefetch_sessions(receipts.map(|receipt| receipt.session));
    }
}
