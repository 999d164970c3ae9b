//! What a client has sent behind a `renew` whose token waits for a key.
//!
//! It was meant for the new token, so it waits too. Its connection is paused meanwhile, which
//! leaves only what was read already.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use decant_core::ids::ConnectionId;
use decant_edge::Kind;
use rustc_hash::FxHashMap;

use crate::tuning::clients::{FRAME_BYTES, MOST_HELD_BYTES};

#[derive(Default)]
pub(super) struct Held {
    messages: FxHashMap<ConnectionId, Vec<(Kind, Bytes)>>,
    /// Those of all partitions.
    bytes: Arc<AtomicUsize>,
}

impl Held {
    pub(super) fn add_partition(&self) -> Self {
        Self { messages: FxHashMap::default(), bytes: self.bytes.clone() }
    }

    pub(super) fn begin(&mut self, connection: ConnectionId) {
        self.messages.entry(connection).or_default();
    }

    pub(super) fn has(&self, connection: ConnectionId) -> bool {
        self.messages.contains_key(&connection)
    }

    pub(super) fn is_overfull(&self) -> bool {
        self.bytes.load(Relaxed) > MOST_HELD_BYTES
    }

    /// A copy, since a small message must not keep the buffer that it came in.
    pub(super) fn add(&mut self, connection: ConnectionId, kind: Kind, message: &[u8]) {
        self.bytes.fetch_add(weight(message), Relaxed);
        let messages = self.messages.get_mut(&connection).expect("its renewal waits");
        messages.push((kind, Bytes::copy_from_slice(message)));
    }

    pub(super) fn end(&mut self, connection: ConnectionId) -> Vec<(Kind, Bytes)> {
        let messages = self.messages.remove(&connection).unwrap_or_default();
        self.bytes.fetch_sub(messages.iter().map(|(_, it)| weight(it)).sum(), Relaxed);
        messages
    }
}

fn weight(message: &[u8]) -> usize {
    message.len() + FRAME_BYTES
}
