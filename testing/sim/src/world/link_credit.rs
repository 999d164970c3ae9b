//! The credit for one direction of a link. It runs the nodes' own code, and is judged by a count of its own.

use std::collections::VecDeque;

use decant_core::api::link_credit::{Credit, Grant, Room, window};
use decant_core::driver::PeerMessage;

use crate::agenda::Micros;
use crate::check::{Verdict, ensure};

#[derive(Default)]
pub(super) struct LinkCredit {
    credit: Credit,
    /// The mail that waits at the sender, and since when.
    held: VecDeque<(Micros, PeerMessage)>,
    /// The cost of the clients' part of that.
    held_from_clients: usize,
    grant: Grant,
    /// The cost of the mail that has arrived since the receiver's last pass.
    arrived: usize,
    /// A limit from before the window narrowed may still be in use.
    widest_window: usize,
}

/// The memory that a message takes at its receiver.
fn cost(message: &PeerMessage) -> usize {
    let encoded = postcard::experimental::serialized_size(message);
    encoded.expect("a message can be encoded") + size_of::<PeerMessage>() + message.extra_bytes()
}

fn cost_from_client(message: &PeerMessage) -> usize {
    message.weight_from_client().map_or(0, |_| cost(message))
}

impl LinkCredit {
    /// Whether this is a client's mail, and is dropped for want of room. The sizes relate to the pool as a real
    /// link's do: a window always fits, six do at most, and large messages leave room for small ones.
    pub(super) fn drops(&self, message: &PeerMessage, pool_bytes: usize) -> bool {
        let (held, window) = (self.held_from_clients, window(pool_bytes, 1));
        let lacks_room = |weight: usize| held > window && held + 4 * weight > 6 * window;
        message.weight_from_client().is_some_and(lacks_room)
    }

    pub(super) fn room(&self, pool_bytes: usize) -> Room {
        let for_clients = (6 * window(pool_bytes, 1)).saturating_sub(self.held_from_clients);
        Room { for_letters: usize::MAX, for_clients }
    }

    pub(super) fn hold(&mut self, now: Micros, message: PeerMessage) {
        self.held_from_clients += cost_from_client(&message);
        self.held.push_back((now, message));
    }

    pub(super) fn held_since(&self) -> Option<Micros> {
        self.held.front().map(|(since, _)| *since)
    }

    /// The oldest mail that waits, if there is credit for it.
    pub(super) fn release(&mut self) -> Option<PeerMessage> {
        let (_, message) = self.credit.is_left().then(|| self.held.pop_front())??;
        self.held_from_clients -= cost_from_client(&message);
        self.credit.spent += cost(&message) as u64;
        Some(message)
    }

    pub(super) fn set_limit(&mut self, limit: u64) {
        self.credit.limit = limit;
    }

    /// Any one message may overdraw the credit, but none may follow a full window.
    pub(super) fn note_arrival(&mut self, message: &PeerMessage) -> Verdict {
        let (buffered, window) = (self.arrived, self.widest_window);
        ensure!(
            buffered < window,
            Grants,
            "mail follows {buffered} bytes in a link's window of {window}"
        );
        self.arrived += cost(message);
        Ok(())
    }

    /// The receiver, which has so many `links`, has handled all that has arrived. Returns its new limit, if any.
    pub(super) fn slide(&mut self, pool_bytes: usize, links: usize) -> Option<u64> {
        let window = window(pool_bytes, links);
        assert!(window * links <= pool_bytes, "{links} windows of {window} exceed their pool");
        self.widest_window = self.widest_window.max(window);
        self.grant.slide(std::mem::take(&mut self.arrived), window)
    }
}
