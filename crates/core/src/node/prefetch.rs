//! [Fetches](crate::cache) the memory that the next events will need.

use super::Node;
use crate::driver::{Done, Event};
use crate::jobs::JobResult;
use crate::peer::Traffic;

impl Node {
    /// Makes it quicker to [`handle`](Self::handle) these events next, and changes nothing. They should
    /// be no more than [`PREFETCHED_EVENTS`](crate::api::tuning::mail::PREFETCHED_EVENTS).
    pub fn prefetch(&self, events: &[Event]) {
        if events.len() < 2 {
            return;
        }
        self.hosts.peek().prefetch_reports(events.iter().filter_map(|event| match event {
            Event::Done(Done { id, result: JobResult::Visit(report) }) => Some((*id, &**report)),
            _ => None,
        }));
        self.prefetch_traffic(events.iter().filter_map(|event| match event {
            Event::Peer { message, .. } => Some(&message.0),
            _ => None,
        }));
    }

    pub(super) fn prefetch_traffic<'a>(&self, traffic: impl Iterator<Item = &'a Traffic>) {
        self.hosts.peek().prefetch_slots(traffic.filter_map(|traffic| match traffic {
            Traffic::ToActor(envelope) => Some(envelope.to),
            _ => None,
        }));
    }
}
