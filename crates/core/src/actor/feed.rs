//! An actor's broadcasts, each stored once. A session reads them through a cursor.

use std::collections::VecDeque;

use decant_wire::Message;
use serde::{Deserialize, Serialize};

use crate::mail::message_weight;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Feed {
    /// The position of the oldest broadcast that is kept.
    first: u64,
    /// Each with the weight of all broadcasts before it.
    kept: VecDeque<(u64, Message)>,
    total_bytes: u64,
}

impl Feed {
    /// The position of the next broadcast.
    pub(super) fn end(&self) -> u64 {
        self.first + self.kept.len() as u64
    }

    pub(super) fn push(&mut self, message: Message) {
        let before = self.total_bytes;
        self.total_bytes += message_weight(&message) as u64;
        self.kept.push_back((before, message));
    }

    pub(super) fn get(&self, position: u64) -> Option<&Message> {
        self.entry(position).map(|(_, message)| message)
    }

    /// The weight of the broadcasts from `from` up to `until`.
    pub(super) fn bytes_between(&self, from: u64, until: u64) -> usize {
        let before = |position| self.entry(position).map_or(self.total_bytes, |(bytes, _)| *bytes);
        if from < until { before(until).saturating_sub(before(from)) as usize } else { 0 }
    }

    /// Forgets the broadcasts before `position`.
    pub(super) fn trim(&mut self, position: u64) {
        let count = position.min(self.end()).saturating_sub(self.first);
        self.kept.drain(..count as usize);
        self.kept.shrink_to(2 * self.kept.len());
        self.first += count;
    }

    fn entry(&self, position: u64) -> Option<&(u64, Message)> {
        self.kept.get(position.checked_sub(self.first)? as usize)
    }
}
