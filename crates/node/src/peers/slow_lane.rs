//! The mail that waits for a link, or for its credit.
//!
//! It is kept in pieces. One buffer that doubles, and is compacted now and then, would take the node
//! three to five times as much memory as there is mail.

use std::{collections::VecDeque, io};

use decant_core::api::link_credit::Credit;
use serde::Serialize;

use super::{Lane, frames::Frames};
use crate::tuning::peers::{KEEP_BYTES, SLOW_LINK_BYTES};

#[derive(Default)]
pub(super) struct SlowLane {
    pieces: VecDeque<Piece>,
    pub(super) bytes: Tally,
    pub(super) credit: Credit,
    /// How much has ever left it, and what that will be when actors that wait for it get a visit.
    passed: u64,
    eases_at: Option<u64>,
}

#[derive(Default)]
struct Piece {
    frames: Frames,
    bytes: Tally,
    cost: usize,
}

#[derive(Default)]
pub(super) struct Tally {
    pub(super) all: usize,
    pub(super) from_clients: usize,
    /// With the small mail that has no bound of its own.
    deliveries: usize,
}

impl Tally {
    fn add(&mut self, lane: Lane, bytes: usize) {
        self.all += bytes;
        match lane {
            Lane::FromClient(_) => self.from_clients += bytes,
            Lane::Slow => self.deliveries += bytes,
            _ => {}
        }
    }
}

impl SlowLane {
    /// Adds a frame whose cost is its length and this much `extra`.
    pub(super) fn push(
        &mut self,
        lane: Lane,
        frame: &impl Serialize,
        extra: usize,
    ) -> io::Result<()> {
        if self.pieces.back().is_none_or(|piece| piece.cost >= KEEP_BYTES) {
            self.pieces.push_back(Default::default());
        }
        let Piece { frames, bytes, cost } = self.pieces.back_mut().expect("there is one now");
        let length = frames.push(frame)?;
        *cost += length + extra;
        bytes.add(lane, length);
        self.bytes.add(lane, length);
        Ok(())
    }

    pub(super) fn lacks_credit(&self) -> bool {
        self.bytes.all > 0 && !self.credit.is_left()
    }

    /// Moves mail over, while there is credit, until `output` has `enough` bytes. Returns how many that were.
    pub(super) fn fill(&mut self, output: &mut Frames, enough: usize) -> usize {
        let before = self.bytes.all;
        while output.bytes().len() < enough
            && self.credit.is_left()
            && let Some(Piece { frames, bytes, cost }) = self.pieces.pop_front()
        {
            self.credit.spent += cost as u64;
            output.extend(frames.bytes());
            self.bytes.all -= bytes.all;
            self.bytes.from_clients -= bytes.from_clients;
            self.bytes.deliveries -= bytes.deliveries;
        }
        self.passed += (before - self.bytes.all) as u64;
        before - self.bytes.all
    }

    /// Whether the actors that deliver much must wait. Others may keep the lane full for good, so the
    /// answer is no for once whenever all that was in it has left.
    pub(super) fn holds_up_actors(&mut self) -> bool {
        let eases_at = *self.eases_at.get_or_insert(self.passed + self.bytes.all as u64);
        let holds_up = self.bytes.deliveries > SLOW_LINK_BYTES && self.passed < eases_at;
        self.eases_at = holds_up.then_some(eases_at);
        holds_up
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_mail_holds_up_no_actor_and_endless_deliveries_hold_up_none_for_good() {
        let (mut lane, large) = (SlowLane::default(), "x".repeat(1 << 20));
        lane.credit.limit = u64::MAX;
        for kind in [Lane::IfThereIsRoom, Lane::FromClient(large.len())] {
            (0..5).for_each(|_| lane.push(kind, &large, 0).unwrap());
        }
        assert!(!lane.holds_up_actors());
        lane.fill(&mut Frames::default(), usize::MAX);

        (0..5).for_each(|_| lane.push(Lane::Slow, &large, 0).unwrap());
        let pass = |_: &usize| {
            let holds_up = lane.holds_up_actors();
            lane.fill(&mut Frames::default(), 1);
            lane.push(Lane::Slow, &large, 0).unwrap();
            !holds_up
        };
        assert_eq!(Vec::from_iter((0..12).filter(pass)), [5, 11]);
    }
}
