//! What a real-time actor has shown one client, and how much of that it may still take back.

use std::collections::VecDeque;

use super::{Check, Findings, Rewind, conversation::Waiting};
use crate::{
    clock::Time,
    game::{Key, Stamp},
};

pub(super) struct Shown {
    client: Key,
    actor: Key,
    /// The plays that are answered but not acknowledged, each with the turn that ran it.
    in_doubt: VecDeque<(Waiting, u64)>,
    ack: u64,
    /// The last turn that is known to be saved.
    kept_turn: u64,
    /// The highest generation that was heard.
    generation: u64,
    /// The last turn that was heard, unless a rewind came after it.
    turn: Option<u64>,
    pub(super) rewinds: Vec<Rewind>,
}

impl Shown {
    pub(super) fn new(client: Key, actor: Key) -> Self {
        let (in_doubt, rewinds) = Default::default();
        Self { client, actor, in_doubt, ack: 0, kept_turn: 0, generation: 0, turn: None, rewinds }
    }

    pub(super) fn see(&mut self, stamp: Stamp, findings: &mut Findings) {
        let Self { client, generation, kept_turn, turn, .. } = *self;
        let heard = |after: String| format!("{client:?} heard {stamp:?} after {after}");
        if stamp.generation < generation {
            let describe = || heard(format!("generation {generation}"));
            return findings.count(Check::OwnerErrors, 1, describe);
        }
        if let Some(turn) = turn {
            // A new owner can't go on with a turn, as the old one does whose play is also a broadcast.
            let least = turn + u64::from(stamp.generation > generation);
            let describe = || heard(format!("turn {turn}, and no word of a rewind"));
            findings.count(Check::RewindErrors, (stamp.turn < least).into(), describe);
        } else {
            let describe = || heard(format!("a rewind, though turn {kept_turn} was saved"));
            findings.count(Check::Lost, (stamp.turn <= kept_turn).into(), describe);
            for rewind in self.rewinds.iter_mut().filter(|it| it.generations.end == u64::MAX) {
                rewind.generations.end = stamp.generation;
            }
        }
        (self.generation, self.turn) = (stamp.generation, Some(stamp.turn));
    }

    pub(super) fn answer(&mut self, play: Waiting, turn: u64) {
        self.in_doubt.push_back((play, turn));
        self.acknowledge(self.ack);
    }

    pub(super) fn keep(&mut self, turn: u64) {
        self.kept_turn = self.kept_turn.max(turn);
    }

    pub(super) fn acknowledge(&mut self, ack: u64) {
        self.ack = self.ack.max(ack);
        while let Some(&(_, turn)) = self.in_doubt.front().filter(|(play, _)| play.seq <= ack) {
            self.keep(turn);
            self.in_doubt.pop_front();
        }
    }

    /// Returns the plays whose answers no longer count.
    pub(super) fn rewind(&mut self, ran: u64, at: Time, findings: &mut Findings) -> Vec<Waiting> {
        let Self { client, actor, ack, .. } = *self;
        let describe = || format!("{actor:?} acknowledged {ack} of {client:?}, but kept {ran}");
        findings.count(Check::Lost, ack.saturating_sub(ran), describe);
        self.acknowledge(ran);
        self.turn = None;
        let (generations, answers) = (self.generation..u64::MAX, self.in_doubt.len());
        self.rewinds.push(Rewind { client, actor, at, generations, answers });
        self.in_doubt.drain(..).map(|(play, _)| play).collect()
    }
}
