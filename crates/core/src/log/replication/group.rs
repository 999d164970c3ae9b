//! What both roles need to run raft-rs: its numbering, its settings and its storage.

use std::collections::VecDeque;

use raft::{
    Config, GetEntriesContext, RaftState, RawNode, Storage, StorageError,
    eraftpb::{ConfState, Entry, HardState, Message, MessageType, Snapshot},
};

use crate::ids::{Index, NodeId};

/// The only term of a segment.
pub(super) const TERM: u64 = 1;

/// The position of the empty entry with which Raft begins a term. Every replica starts out as if it
/// had stored that entry, which is what lets the writer lead without a round trip.
pub(super) const OPENING: u64 = 1;

/// A replica that has fallen behind gets batches in messages of about this size, so that they don't
/// hold up others on the link.
const MAX_MESSAGE_BYTES: u64 = 256 << 10;

/// How many appends may be on their way to one replica.
const MAX_IN_FLIGHT: usize = 256;

/// Translates between our names and Raft's, whose ids and positions are small numbers from 1.
#[derive(Debug)]
pub(super) struct Group {
    replicas: Vec<NodeId>,
    before_first: Index,
}

impl Group {
    pub(super) fn new(replicas: &[NodeId], first: Index) -> Self {
        let mut replicas = replicas.to_vec();
        replicas.sort_unstable();
        replicas.dedup();
        Self { replicas, before_first: first.previous() }
    }

    /// Starts Raft at `me`, with a log that is committed up to `start`.
    pub(super) fn start(&self, me: u64, start: u64) -> RawNode<Window> {
        let config = Config {
            id: me,
            applied: start,
            max_size_per_msg: MAX_MESSAGE_BYTES,
            max_inflight_msgs: MAX_IN_FLIGHT,
            skip_bcast_commit: true,
            // Raft's clock is never ticked. This leaves its one random draw a single outcome.
            election_tick: 10,
            min_election_tick: 10,
            max_election_tick: 11,
            ..Config::default()
        };
        let window = Window {
            voters: self.ids().collect(),
            start,
            released: start,
            entries: VecDeque::new(),
            bytes: 0,
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        RawNode::new(&config, window, &logger).expect("the settings above are valid")
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = u64> + use<> {
        1..=self.replicas.len() as u64
    }

    pub(super) fn id(&self, replica: NodeId) -> Option<u64> {
        self.replicas.iter().position(|&other| other == replica).map(|at| at as u64 + 1)
    }

    pub(super) fn replica(&self, id: u64) -> NodeId {
        self.replicas[id as usize - 1]
    }

    /// Raft's position for an index, unless the index is far outside the segment.
    pub(super) fn position(&self, index: Index) -> Option<u64> {
        let offset = index.0.checked_sub(self.before_first.0)?;
        // Raft adds to positions without checking.
        (offset < u64::MAX / 2).then(|| offset + OPENING)
    }

    pub(super) fn index(&self, position: u64) -> Index {
        Index(self.before_first.0.saturating_add(position.saturating_sub(OPENING)))
    }
}

/// A message of the segment's term.
pub(super) fn message(msg_type: MessageType, from: u64) -> Message {
    Message { msg_type, from, term: TERM, ..Message::default() }
}

/// The entries that Raft may still ask for. Those before them are only counted.
#[derive(Debug)]
pub(super) struct Window {
    voters: Vec<u64>,
    start: u64,
    released: u64,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Window {
    pub(super) fn push(&mut self, entry: Entry) {
        assert_eq!(entry.index, self.last() + 1, "with one term, no entry is ever replaced");
        self.bytes += entry.data.len();
        self.entries.push_back(entry);
    }

    /// Takes out the oldest entry, if it is at or before `upto`.
    pub(super) fn release(&mut self, upto: u64) -> Option<Entry> {
        self.entries.front().filter(|entry| entry.index <= upto)?;
        let entry = self.entries.pop_front()?;
        self.released = entry.index;
        self.bytes -= entry.data.len();
        Some(entry)
    }

    pub(super) fn last(&self) -> u64 {
        self.released + self.entries.len() as u64
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Storage for Window {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let term = self.term(self.start)?;
        let hard_state = HardState { term, commit: self.start, ..HardState::default() };
        let conf_state = ConfState { voters: self.voters.clone(), ..ConfState::default() };
        Ok(RaftState { hard_state, conf_state })
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let skip = low.checked_sub(self.released + 1).ok_or(StorageError::Compacted)?;
        let mut room = max_size.into().unwrap_or(u64::MAX);
        let mut found = Vec::new();
        for entry in self.entries.range(skip as usize..(skip + high - low) as usize) {
            let size = entry.data.len() as u64;
            if size > room && !found.is_empty() {
                break;
            }
            room = room.saturating_sub(size);
            found.push(entry.clone());
        }
        Ok(found)
    }

    fn term(&self, position: u64) -> raft::Result<u64> {
        Ok(if position < OPENING { 0 } else { TERM })
    }

    /// Nothing counts as compacted here, because the term of every entry is known without it.
    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.start + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
