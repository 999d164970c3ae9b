//! The side of a replica that is not the writer.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::{
    RawNode,
    eraftpb::{Entry, Message, MessageType},
};

use super::{
    ToFollower, ToLeader,
    group::{Group, OPENING, TERM, Window, message},
};
use crate::ids::{Index, NodeId};

/// Puts a segment's batches in order for the disk, and answers once they are synced.
pub(crate) struct Follower {
    group: Group,
    raft: RawNode<Window>,
    writer: u64,
    synced: u64,
    unsynced: VecDeque<Round>,
    outbox: VecDeque<ToLeader>,
}

/// One of Raft's rounds of work, whose answers wait until the disk has the position `last`.
struct Round {
    number: u64,
    last: u64,
    answers: Vec<Message>,
}

impl Follower {
    /// Starts an empty copy, whose first batch will have the index `first`.
    ///
    /// # Panics
    /// If `me` or `writer` is not among `replicas`.
    pub(crate) fn new(me: NodeId, writer: NodeId, replicas: &[NodeId], first: Index) -> Self {
        let group = Group::new(replicas, first);
        let writer = group.id(writer).expect("a segment's writer is one of its replicas");
        let me = group.id(me).expect("only a segment's replicas follow it");
        let mut raft = group.start(me, OPENING);
        raft.raft.become_follower(TERM, writer);
        Self {
            group,
            raft,
            writer,
            synced: OPENING,
            unsynced: VecDeque::new(),
            outbox: VecDeque::new(),
        }
    }

    /// Takes the writer's message. One that no working writer could have sent is ignored.
    pub(crate) fn handle(&mut self, message: ToFollower) {
        let Some(message) = self.decode(message) else { return };
        self.raft.step(message).expect("a follower takes appends and heartbeats");
        let mut ready = self.raft.ready();
        for entry in ready.take_entries() {
            self.raft.mut_store().push(entry);
        }
        self.unsynced.push_back(Round {
            number: ready.number(),
            last: self.raft.store().last(),
            answers: ready.take_persisted_messages(),
        });
        self.raft.advance_append_async(ready);
        self.answer();
    }

    /// The next batch to write. They are consecutive from the first, and each comes once.
    pub(crate) fn poll_append(&mut self) -> Option<(Index, Bytes)> {
        let entry = self.raft.mut_store().release(u64::MAX)?;
        Some((self.group.index(entry.index), entry.data))
    }

    /// The local disk has everything up to `upto`.
    pub(crate) fn synced(&mut self, upto: Index) {
        self.synced = self.synced.max(self.group.position(upto).unwrap_or(OPENING));
        self.answer();
    }

    /// The next message for the writer.
    pub(crate) fn poll_message(&mut self) -> Option<ToLeader> {
        self.outbox.pop_front()
    }

    /// The commit index is never sent, because followers apply nothing.
    fn decode(&self, request: ToFollower) -> Option<Message> {
        let ToFollower::Append { after, batches } = request else {
            return Some(message(MessageType::MsgHeartbeat, self.writer));
        };
        let after = self.group.position(after)?;
        let entry = |(data, index)| Entry { term: TERM, index, data, ..Entry::default() };
        let entries = batches.into_iter().zip(after + 1..).map(entry).collect();
        let append = message(MessageType::MsgAppend, self.writer);
        Some(Message { index: after, log_term: TERM, entries, ..append })
    }

    /// Lets out the answers whose rounds are synced.
    fn answer(&mut self) {
        let done = self.unsynced.partition_point(|round| round.last <= self.synced);
        for round in self.unsynced.drain(..done) {
            self.raft.on_persist_ready(round.number);
            for answer in round.answers {
                let index = self.group.index(answer.index);
                let answer = match answer.msg_type {
                    MessageType::MsgHeartbeatResponse => ToLeader::Pong,
                    _ if answer.reject => {
                        ToLeader::Gap { after: index, last: self.group.index(answer.reject_hint) }
                    }
                    _ => ToLeader::Stored(index),
                };
                // One sync often covers several appends, and one answer does for them all.
                match (self.outbox.back_mut(), answer) {
                    (Some(ToLeader::Stored(old)), ToLeader::Stored(new)) => *old = new.max(*old),
                    (Some(ToLeader::Pong), ToLeader::Pong) => {}
                    (_, answer) => self.outbox.push_back(answer),
                }
            }
        }
    }
}
