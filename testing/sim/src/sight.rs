//! The view of the simulator's actors. It has what a player needs to judge it.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use decant_data::{Blob, List, data};
use xxhash_rust::xxh3::Xxh3Default;

use crate::state::State;

/// A larger ballast is left out. This is more than a door writes to a client without its confirmation.
const MOST_BALLAST: usize = 100_000;

#[data]
pub(crate) struct Sight {
    /// The last turn that it shows.
    pub(crate) turn: u64,
    pub(crate) team: u8,
    /// The length and the last byte of those rows of the state's map that the team may see.
    rows: BTreeMap<u8, (u64, Option<u8>)>,
    pub(crate) list: List<u8>,
    ballast: Blob,
    /// Of all other fields, as the actor made them.
    checksum: u64,
}

/// A player changes its team with every few turns of the actor.
pub(crate) fn team_of(subject: &str, list: &List<u8>) -> u8 {
    (subject.bytes().last().unwrap_or(0) ^ (list.len() / 2) as u8) % 2
}

impl Sight {
    pub(crate) fn of(state: &State, team: u8) -> Self {
        let visible = state.map.iter().filter(|(key, _)| *key % 2 == team);
        let rows =
            visible.map(|(key, row)| (*key, (row.len() as u64, row.last().copied()))).collect();
        let ballast = Some(&state.ballast).filter(|it| it.len() <= MOST_BALLAST);
        let (turn, list) =
            (state.last.expect("only an actor that exists is shown"), state.list.clone());
        let sight = Self {
            turn,
            team,
            rows,
            list,
            ballast: ballast.cloned().unwrap_or_default(),
            checksum: 0,
        };
        Self { checksum: sight.sum(), ..sight }
    }

    pub(crate) fn is_intact(&self) -> bool {
        self.checksum == self.sum()
    }

    fn sum(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        (self.turn, self.team, &self.rows, self.list.len()).hash(&mut hasher);
        self.list.iter().for_each(|byte| byte.hash(&mut hasher));
        self.ballast.slices(..).for_each(|slice| hasher.write(slice));
        hasher.finish()
    }
}
