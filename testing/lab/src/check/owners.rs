//! One owner at a time, at rising generations, as the stamps on answers show it.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::{Check, Crashes, Findings};
use crate::game::{Key, Stamp};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Owners(HashMap<Key, Vec<Reign>>);

/// The turns that were seen of one actor on one node at one generation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Reign {
    generation: u64,
    node: u32,
    first_turn: u64,
    last_turn: u64,
}

impl Owners {
    pub(crate) fn see(&mut self, Stamp { actor, node, generation, turn }: Stamp) {
        self.add(actor, Reign { generation, node, first_turn: turn, last_turn: turn });
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (actor, reigns) in other.0 {
            reigns.into_iter().for_each(|reign| self.add(actor, reign));
        }
    }

    fn add(&mut self, actor: Key, new: Reign) {
        let reigns = self.0.entry(actor).or_default();
        let same = |old: &&mut Reign| (old.generation, old.node) == (new.generation, new.node);
        match reigns.iter_mut().rev().find(same) {
            Some(old) => {
                old.first_turn = old.first_turn.min(new.first_turn);
                old.last_turn = old.last_turn.max(new.last_turn);
            }
            None => reigns.push(new),
        }
    }

    /// Each generation must have one node, and only turns that come after all of the one before.
    /// Only a crash of a real-time actor takes turns back.
    pub(crate) fn judge(self, crashes: &Crashes, findings: &mut Findings) {
        for (actor, mut reigns) in self.0 {
            reigns.sort();
            for (old, new) in reigns.iter().zip(&reigns[1..]) {
                let overlaps = old.last_turn >= new.first_turn
                    && !crashes.ended(actor, old.node, old.generation);
                let clash = old.generation == new.generation || overlaps;
                findings.count(Check::OwnerErrors, clash.into(), || {
                    format!("{actor:?}: {old:?}, {new:?}")
                });
            }
        }
    }
}
