//! The side of a replica that is not the writer.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::ids::{Index, NodeId};
use crate::peer::log::{ToFollower, ToLeader};

/// Puts a segment's batches in order for the disk, and answers once they are synced.
pub(crate) struct Follower {
    /// The last batch that was taken, or the index before the first.
    last: Index,
    synced: Index,
    appends: VecDeque<(Index, Bytes)>,
    outbox: VecDeque<ToLeader>,
}

impl Follower {
    /// Starts an empty copy, whose first batch will have the index `first`.
    ///
    /// # Panics
    /// If `me` or `writer` is not among `replicas`.
    pub(crate) fn new(me: NodeId, writer: NodeId, replicas: &[NodeId], first: Index) -> Self {
        assert!(replicas.contains(&writer), "a segment's writer is one of its replicas");
        assert!(replicas.contains(&me), "only a segment's replicas follow it");
        let last = first.previous();
        Self { last, synced: last, appends: VecDeque::new(), outbox: VecDeque::new() }
    }

    /// Takes the writer's message.
    pub(crate) fn handle(&mut self, message: ToFollower) {
        match message {
            // The last `Stored` may be what was lost.
            ToFollower::Ping => self.outbox.extend([ToLeader::Stored(self.synced), ToLeader::Pong]),
            ToFollower::Append { after, .. } if after > self.last => {
                self.outbox.push_back(ToLeader::Gap { after, last: self.last });
            }
            ToFollower::Append { after, batches } => {
                let repeated = usize::try_from(self.last.0 - after.0).unwrap_or(usize::MAX);
                for batch in batches.into_iter().skip(repeated) {
                    self.last = self.last.next();
                    self.appends.push_back((self.last, batch));
                }
            }
        }
    }

    /// Takes the writer's message while the disk has no room for batches. Without a pong none is sent again.
    pub(crate) fn refuse(&mut self, message: &ToFollower) {
        if matches!(message, ToFollower::Ping) {
            self.outbox.push_back(ToLeader::Stored(self.synced));
        }
    }

    /// The next batch to write. They are consecutive from the first, and each comes once.
    pub(crate) fn poll_append(&mut self) -> Option<(Index, Bytes)> {
        self.appends.pop_front()
    }

    /// The local disk has everything up to `upto`.
    pub(crate) fn synced(&mut self, upto: Index) {
        let upto = upto.min(self.last);
        if upto > self.synced {
            self.synced = upto;
            self.outbox.push_back(ToLeader::Stored(upto));
        }
    }

    /// The next message for the writer.
    pub(crate) fn poll_message(&mut self) -> Option<ToLeader> {
        self.outbox.pop_front()
    }
}
