//! The writer's side.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::api::tuning::log::{MAX_BYTES_IN_FLIGHT, MAX_IN_FLIGHT};
use crate::ids::{Index, NodeId};
use crate::peer::log::{ToFollower, ToLeader};

/// Sends a segment's batches to its other replicas, and works out what is committed.
pub(crate) struct Leader {
    writer: NodeId,
    /// The last batch that the writer's own disk was given, and the last that it has synced.
    written: Index,
    synced: Index,
    /// Whether that disk is written off, so that no batch is kept for it.
    is_written_off: bool,
    followers: Vec<Progress>,
    /// The last batch that is no longer kept. `batches` are those after it.
    released: Index,
    batches: VecDeque<Bytes>,
    bytes: usize,
    outbox: VecDeque<(NodeId, ToFollower)>,
}

/// What the writer knows of another replica.
struct Progress {
    replica: NodeId,
    stored: Index,
    sent: Index,
    /// Where the last resend began. One loss makes every later append report the same gap, and
    /// only the first of those reports calls for a resend.
    resent_after: Option<Index>,
    /// What it had stored at the last tick, if it was behind then.
    behind_at: Option<Index>,
    /// False once it is written off.
    served: bool,
}

impl Leader {
    /// Leads at once. The first proposal gets the index `first`.
    ///
    /// # Panics
    /// If `writer` is not among `replicas`.
    pub(crate) fn new(writer: NodeId, replicas: &[NodeId], first: Index) -> Self {
        assert!(replicas.contains(&writer), "a segment's writer is one of its replicas");
        let start = first.previous();
        let mut others: Vec<_> = replicas.iter().copied().filter(|&it| it != writer).collect();
        // A replica that was named twice must not count twice towards a commit.
        others.sort_unstable();
        others.dedup();
        let progress = |replica| Progress {
            replica,
            stored: start,
            sent: start,
            resent_after: None,
            behind_at: None,
            served: true,
        };
        Self {
            writer,
            written: start,
            synced: start,
            is_written_off: false,
            followers: others.into_iter().map(progress).collect(),
            released: start,
            batches: VecDeque::new(),
            bytes: 0,
            outbox: VecDeque::new(),
        }
    }

    /// Adds a batch at the next index.
    pub(crate) fn propose(&mut self, batch: Bytes) {
        self.bytes += batch.len();
        self.batches.push_back(batch);
        self.advance();
    }

    /// The next batch for the local disk. Its copy ends where it was written off.
    pub(crate) fn poll_append(&mut self) -> Option<(Index, Bytes)> {
        let batch = self.batches.get(self.written.0.checked_sub(self.released.0)? as usize)?;
        self.written = self.written.next();
        Some((self.written, batch.clone()))
    }

    /// The local disk has everything up to `upto`.
    pub(crate) fn synced(&mut self, upto: Index) {
        self.synced = self.synced.max(upto.min(self.last()));
        self.advance();
    }

    /// Takes a replica's message. One that no working replica could have sent is ignored.
    pub(crate) fn handle(&mut self, from: NodeId, message: ToLeader) {
        let proposed = self.last();
        let Some(follower) = self.served(from) else { return };
        match message {
            ToLeader::Stored(upto) if upto <= proposed => {
                follower.stored = follower.stored.max(upto);
                follower.sent = follower.sent.max(upto);
            }
            ToLeader::Stored(_) => {}
            ToLeader::Gap { last, .. } => {
                // A gap that was filled since would send us back to batches that are released.
                let open = (follower.stored..follower.sent).contains(&last);
                if open && follower.resent_after != Some(last) {
                    (follower.sent, follower.resent_after) = (last, Some(last));
                }
            }
            ToLeader::Pong => {
                // The resend may have been lost too. An empty append finds any gap that is left.
                follower.resent_after = None;
                let probe = ToFollower::Append { after: follower.sent, batches: Vec::new() };
                self.outbox.push_back((from, probe));
            }
        }
        self.advance();
    }

    /// Messages to or from `replica` may have been lost.
    pub(crate) fn link_reset(&mut self, replica: NodeId) {
        let proposed = self.last();
        if self.served(replica).is_some_and(|follower| follower.stored < proposed) {
            self.outbox.push_back((replica, ToFollower::Ping));
        }
    }

    /// Call every 100 ms. Pings the replicas that are stuck; their answers lead to a resend.
    pub(crate) fn tick(&mut self) {
        let proposed = self.last();
        for follower in self.followers.iter_mut().filter(|it| it.served) {
            if follower.behind_at == Some(follower.stored) {
                self.outbox.push_back((follower.replica, ToFollower::Ping));
            }
            follower.behind_at = (follower.stored < proposed).then_some(follower.stored);
        }
    }

    /// Stops keeping batches for the replicas that lack committed ones from before `horizon`. Their
    /// copies end where they are, and the others must commit without them.
    pub(crate) fn write_off(&mut self, horizon: Index) {
        let horizon = horizon.min(self.committed());
        for follower in self.followers.iter_mut().filter(|it| it.stored < horizon) {
            follower.served = false;
        }
        self.is_written_off |= self.synced < horizon;
        self.advance();
    }

    /// The last batch that most replicas have synced, or the index before the first.
    pub(crate) fn committed(&self) -> Index {
        let ends = || self.followers.iter().map(|it| it.stored).chain([self.synced]);
        let most_have = |&at: &Index| 2 * ends().filter(|&end| end >= at).count() > ends().count();
        ends().filter(most_have).max().expect("all replicas have what the shortest copy has")
    }

    /// The last batch that `replica` is known to have synced, or 0 if it has no copy.
    pub(crate) fn stored_by(&self, replica: NodeId) -> Index {
        match self.followers.iter().find(|it| it.replica == replica) {
            Some(follower) => follower.stored,
            None if replica == self.writer => self.synced,
            None => Index::default(),
        }
    }

    /// The size of the batches that are kept in memory because some replica lacks them.
    pub(crate) fn retained_bytes(&self) -> usize {
        self.bytes
    }

    /// The next message to send, and to whom.
    pub(crate) fn poll_message(&mut self) -> Option<(NodeId, ToFollower)> {
        self.outbox.pop_front()
    }

    fn last(&self) -> Index {
        Index(self.released.0 + self.batches.len() as u64)
    }

    fn served(&mut self, replica: NodeId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|it| it.replica == replica && it.served)
    }

    /// Sends what may be sent, and releases the batches that every replica has.
    fn advance(&mut self) {
        let proposed = self.last();
        let mut everywhere = if self.is_written_off { proposed } else { self.synced };
        for follower in self.followers.iter_mut().filter(|it| it.served) {
            let position = |index: Index| (index.0 - self.released.0) as usize;
            let in_flight = self.batches.range(position(follower.stored)..position(follower.sent));
            let mut bytes: usize = in_flight.map(Bytes::len).sum();
            while follower.sent < proposed.min(Index(follower.stored.0 + MAX_IN_FLIGHT))
                && bytes < MAX_BYTES_IN_FLIGHT
            {
                let after = follower.sent;
                let batches = vec![self.batches[position(after)].clone()];
                bytes += batches[0].len();
                self.outbox.push_back((follower.replica, ToFollower::Append { after, batches }));
                follower.sent = after.next();
            }
            everywhere = everywhere.min(follower.stored);
        }
        let done = (everywhere.0 - self.released.0) as usize;
        self.bytes -= self.batches.drain(..done).map(|batch| batch.len()).sum::<usize>();
        self.released = everywhere;
    }
}
