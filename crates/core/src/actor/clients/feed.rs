//! An actor's broadcasts, each stored once. A session reads them through a cursor.
//!
//! Every broadcast has a position. One that a newer one has replaced leaves its position empty.

use std::collections::VecDeque;

use decant_wire::Message;
use serde::{Deserialize, Serialize};

use super::newest::Newest;
use crate::mail::message_weight;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::actor) struct Feed {
    /// The position of the next broadcast.
    end: u64,
    /// The broadcasts that nothing replaces, oldest first.
    lasting: VecDeque<Lasting>,
    /// The total weight of all lasting broadcasts so far, including the forgotten ones.
    lasting_bytes: u64,
    pub(in crate::actor) newest: Newest,
}

#[derive(Debug, Serialize, Deserialize)]
struct Lasting {
    position: u64,
    /// The weight of all lasting broadcasts before it.
    bytes_before: u64,
    message: Message,
}

impl Feed {
    pub(in crate::actor) fn end(&self) -> u64 {
        self.end
    }

    /// Adds a broadcast. With a key, it replaces the last one of that name and key.
    pub(in crate::actor) fn push(
        &mut self,
        key: Option<String>,
        message: Message,
        is_in_a_round: impl FnOnce(u64) -> bool,
    ) {
        let (position, bytes_before) = (self.end, self.lasting_bytes);
        self.end += 1;
        if let Some(key) = key {
            self.newest.insert(position, (key, message), is_in_a_round);
        } else {
            self.lasting_bytes += message_weight(&message) as u64;
            self.lasting.push_back(Lasting { position, bytes_before, message });
        }
    }

    /// Lets nothing replace the last broadcast of this name and key, if its position `is_needed`.
    pub(in crate::actor) fn spare_if(
        &mut self,
        of: (&str, &str),
        is_needed: impl FnOnce(u64) -> bool,
    ) {
        self.newest.spare_if(of, is_needed);
    }

    /// The first broadcast from `from` up to `until` that is kept for a client whose [round](super::newest) ends
    /// before `round_end`, with its position.
    pub(in crate::actor) fn first_between(
        &self,
        from: u64,
        until: u64,
        round_end: u64,
    ) -> Option<(u64, &Message)> {
        let lasting = self.lasting_from(from).map(|it| (it.position, &it.message));
        let both = lasting.into_iter().chain(self.newest.first_in(from..until, round_end));
        both.min_by_key(|(position, _)| *position).filter(|(position, _)| *position < until)
    }

    /// The weight of the lasting broadcasts from `from` up to `until`.
    pub(in crate::actor) fn bytes_between(&self, from: u64, until: u64) -> usize {
        let before = |at| self.lasting_from(at).map_or(self.lasting_bytes, |it| it.bytes_before);
        if from < until { (before(until) - before(from)) as usize } else { 0 }
    }

    /// About what the feed keeps for a session that has read up to `from`.
    pub(in crate::actor) fn bytes_from(&self, from: u64) -> usize {
        self.bytes_between(from, self.end) + self.newest_bytes_between(from, self.end)
    }

    /// An estimate for the broadcasts that newer ones replace, which takes no walk through them.
    pub(in crate::actor) fn newest_bytes_between(&self, from: u64, until: u64) -> usize {
        let first = self.newest.first_in(from..until, 0).map_or(until, |(position, _)| position);
        self.newest.bytes_of(until.saturating_sub(first) as usize)
    }

    /// Forgets the broadcasts before `position`.
    pub(in crate::actor) fn trim(&mut self, position: u64) {
        self.lasting.drain(..self.count_before(position));
        self.lasting.shrink_to(2 * self.lasting.len());
        self.newest.forget_before(position);
    }

    fn lasting_from(&self, position: u64) -> Option<&Lasting> {
        self.lasting.get(self.count_before(position))
    }

    fn count_before(&self, position: u64) -> usize {
        self.lasting.partition_point(|it| it.position < position)
    }
}
