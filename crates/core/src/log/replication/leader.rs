//! The writer's side.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::{
    Progress, ProgressState, RawNode,
    eraftpb::{Entry, Message, MessageType},
};

use super::{
    ToFollower, ToLeader,
    group::{Group, OPENING, Window, message},
};
use crate::ids::{Index, NodeId};

/// Sends a segment's batches to its other replicas, and works out what is committed.
pub(crate) struct Leader {
    group: Group,
    raft: RawNode<Window>,
    /// Raft's rounds of work that wait for the local disk: the last position, and the number.
    unsynced: VecDeque<(u64, u64)>,
    /// The replicas that were behind at the last tick, with what they had stored then.
    behind: Vec<(u64, u64)>,
    outbox: VecDeque<(NodeId, ToFollower)>,
}

impl Leader {
    /// Leads at once. The first proposal gets the index `first`.
    ///
    /// # Panics
    /// If `writer` is not among `replicas`.
    pub(crate) fn new(writer: NodeId, replicas: &[NodeId], first: Index) -> Self {
        let group = Group::new(replicas, first);
        let me = group.id(writer).expect("a segment's writer is one of its replicas");
        let mut raft = group.start(me, OPENING - 1);
        raft.raft.become_candidate();
        raft.raft.become_leader();
        for (_, progress) in raft.raft.mut_prs().iter_mut().filter(|(id, _)| **id != me) {
            progress.maybe_update(OPENING);
            progress.become_replicate();
        }
        let mut leader = Self {
            group,
            raft,
            unsynced: VecDeque::new(),
            behind: Vec::new(),
            outbox: VecDeque::new(),
        };
        leader.advance();
        leader.synced(first.previous());
        leader
    }

    /// Adds a batch at the next index. The caller writes it to the local disk.
    pub(crate) fn propose(&mut self, batch: Bytes) {
        // `RawNode::propose` would need a copy of the batch.
        let mut proposal = message(MessageType::MsgPropose, self.raft.raft.id);
        proposal.entries.push(Entry { data: batch, ..Entry::default() });
        self.step(proposal);
    }

    /// The local disk has everything up to `upto`.
    pub(crate) fn synced(&mut self, upto: Index) {
        let Some(upto) = self.group.position(upto) else { return };
        let done = self.unsynced.partition_point(|&(last, _)| last <= upto);
        let newest = self.unsynced.drain(..done).next_back();
        if let Some((_, number)) = newest {
            self.raft.on_persist_ready(number);
            self.advance();
        }
    }

    /// Takes a replica's message. One that no working replica could have sent is ignored.
    pub(crate) fn handle(&mut self, from: NodeId, message: ToLeader) {
        if let Some(message) = self.decode(from, message) {
            self.step(message);
        }
    }

    /// Messages to or from `replica` may have been lost.
    pub(crate) fn link_reset(&mut self, replica: NodeId) {
        let Some(id) = self.follower(replica) else { return };
        if self.progress(id).matched < self.raft.store().last() {
            self.raft.report_unreachable(id);
            self.outbox.push_back((replica, ToFollower::Ping));
        }
    }

    /// Call every 100 ms. Pings the replicas that are stuck; Raft resends when they answer.
    pub(crate) fn tick(&mut self) {
        let behind: Vec<_> = (self.group.ids().filter(|&id| id != self.raft.raft.id))
            .map(|id| (id, self.progress(id).matched))
            .filter(|&(_, stored)| stored < self.raft.store().last())
            .collect();
        for (id, _) in behind.iter().filter(|replica| self.behind.contains(replica)) {
            self.outbox.push_back((self.group.replica(*id), ToFollower::Ping));
        }
        self.behind = behind;
    }

    /// Stops keeping batches for the replicas that lack committed ones from before `horizon`. Their
    /// copies end where they are, and the others must commit without them.
    pub(crate) fn write_off(&mut self, horizon: Index) {
        let horizon = self.group.position(horizon.min(self.committed())).unwrap_or(0);
        let me = self.raft.raft.id;
        for (_, progress) in self
            .raft
            .raft
            .mut_prs()
            .iter_mut()
            .filter(|(id, it)| **id != me && it.matched < horizon)
        {
            // Raft sends nothing to a follower that waits for a snapshot, and none ever comes.
            progress.become_snapshot(u64::MAX);
        }
        self.advance();
    }

    /// The last batch that most replicas have synced, or the index before the first.
    pub(crate) fn committed(&self) -> Index {
        self.group.index(self.raft.raft.raft_log.committed)
    }

    /// The last batch that `replica` is known to have synced, or the index before the first.
    pub(crate) fn stored_by(&self, replica: NodeId) -> Index {
        self.group.index(self.group.id(replica).map_or(OPENING, |id| self.progress(id).matched))
    }

    /// The size of the batches that are kept in memory because some replica lacks them.
    pub(crate) fn retained_bytes(&self) -> usize {
        self.raft.store().bytes()
    }

    /// The next message to send, and to whom.
    pub(crate) fn poll_message(&mut self) -> Option<(NodeId, ToFollower)> {
        self.outbox.pop_front()
    }

    fn follower(&self, replica: NodeId) -> Option<u64> {
        self.group.id(replica).filter(|&id| id != self.raft.raft.id && self.is_served(id))
    }

    fn is_served(&self, id: u64) -> bool {
        self.progress(id).state != ProgressState::Snapshot
    }

    fn progress(&self, id: u64) -> &Progress {
        self.raft.raft.prs().get(id).expect("every replica is a voter")
    }

    /// Raft trusts its peers, so positions are checked here.
    fn decode(&self, from: NodeId, answer: ToLeader) -> Option<Message> {
        let from = self.follower(from)?;
        let proposed =
            |index| self.group.position(index).filter(|&at| at <= self.raft.store().last());
        let response = message(MessageType::MsgAppendResponse, from);
        match answer {
            ToLeader::Stored(index) => Some(Message { index: proposed(index)?, ..response }),
            ToLeader::Gap { after, last } => {
                let (index, reject_hint) = (proposed(after)?, proposed(last)?);
                // A gap that was filled since would send Raft back to batches that are released.
                let open = (self.progress(from).matched..index).contains(&reject_hint);
                open.then_some(Message { index, reject: true, reject_hint, ..response })
            }
            ToLeader::Pong => Some(message(MessageType::MsgHeartbeatResponse, from)),
        }
    }

    fn step(&mut self, message: Message) {
        self.raft.step(message).expect("the writer always leads, and hears only from voters");
        self.advance();
    }

    /// Does the work that Raft has ready, and releases the batches that every replica has.
    fn advance(&mut self) {
        let mut ready = self.raft.ready();
        for append in ready.take_messages() {
            assert_eq!(append.msg_type, MessageType::MsgAppend, "nothing else can be pending");
            let after = self.group.index(append.index);
            let batches = append.entries.into_iter().map(|entry| entry.data).collect();
            let to = self.group.replica(append.to);
            self.outbox.push_back((to, ToFollower::Append { after, batches }));
        }
        for entry in ready.take_entries() {
            self.raft.mut_store().push(entry);
        }
        // Rounds with nothing to write are covered by the next one that has something.
        let last = self.raft.store().last();
        if last > self.unsynced.back().map_or(self.raft.raft.raft_log.persisted, |round| round.0) {
            self.unsynced.push_back((last, ready.number()));
        }
        self.raft.advance_append_async(ready);
        let served = self.group.ids().filter(|&id| self.is_served(id));
        let everywhere = served.map(|id| self.progress(id).matched).min().unwrap_or(0);
        while self.raft.mut_store().release(everywhere).is_some() {}
    }
}
