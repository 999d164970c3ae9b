//! The players that wait for a client to return to them.

use std::collections::VecDeque;

use fastrand::Rng;

use crate::{
    game::Key,
    workload::{Population, Purpose},
};

/// One generator's share of a block of players. No other generator takes them.
pub(super) struct Away {
    /// The slots of those that no client holds.
    free: Vec<u32>,
    random: Rng,
    /// The clients that found none free.
    waiting: VecDeque<Key>,
}

impl Away {
    /// The share of each `[[actors]]` block, for the generator that runs the `chosen` clients.
    pub(super) fn of_each_block(
        population: &Population,
        chosen: impl Fn(u32) -> bool,
    ) -> Vec<Self> {
        let share = |block| {
            let free = population.players_for(block, &chosen);
            let random = population
                .draws
                .of(Purpose::Returns, [free.first().map_or(0, |slot| (*slot).into())]);
            Self { free, random, waiting: VecDeque::new() }
        };
        (0..population.workload.actors.len()).map(share).collect()
    }

    /// Takes a free player at random. If there is none, the client waits for the next.
    pub(super) fn take(&mut self, client: Key) -> Option<u32> {
        if self.free.is_empty() {
            self.waiting.push_back(client);
            return None;
        }
        Some(self.free.swap_remove(self.random.usize(..self.free.len())))
    }

    /// Frees a player, and returns the client that has waited longest for one.
    pub(super) fn give_back(&mut self, slot: u32) -> Option<Key> {
        self.free.push(slot);
        self.waiting.pop_front()
    }
}
