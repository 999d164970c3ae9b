//! What the clients of one generator share: the plan of the run, and their records.

use std::collections::HashMap;

use super::{Delay, Records, records::micros};
use crate::{
    clock::{self, NEVER, Time},
    game::{Key, Shout},
    workload::Population,
};

pub(super) struct Shared {
    pub(super) population: Population,
    pub(super) records: Records,
    /// How far each node's wall clock is behind this process's clock. On one machine it is empty.
    clock_lags_us: Vec<i64>,
    /// The end of the warm-up.
    pub(super) timed_from: Time,
    /// When the clients stopped sending.
    pub(super) timed_until: Time,
    /// The current life in each slot whose first actor was retired.
    lives: HashMap<u32, u32>,
    /// How many clients have a channel to each actor.
    members: HashMap<Key, u32>,
    /// Retired actors that have just lost their last member here.
    pub(super) vacated: Vec<Key>,
}

impl Shared {
    pub(super) fn new(population: Population, clock_lags_us: Vec<i64>) -> Self {
        let (records, lives, members, vacated) = Default::default();
        Self {
            population,
            records,
            clock_lags_us,
            timed_from: NEVER,
            timed_until: NEVER,
            lives,
            members,
            vacated,
        }
    }

    pub(super) fn is_timed(&self, due: Time) -> bool {
        (self.timed_from..self.timed_until).contains(&due)
    }

    /// When a broadcast was due, by this process's clock.
    pub(super) fn due_of(&self, shout: &Shout) -> Option<Time> {
        let node = (shout.stamp.node as usize).wrapping_sub(1);
        let lag_us = self.clock_lags_us.get(node).filter(|_| shout.by_timer).copied().unwrap_or(0);
        shout.due.map(|due| Time(due.0.saturating_add_signed(lag_us)))
    }

    /// Something that was due then has arrived just now.
    pub(super) fn time(&mut self, career: u32, due: Time, is_broadcast: bool) {
        if self.is_timed(due) {
            let micros = micros(clock::now().since(due));
            self.records.delays.push(Delay { due, micros, career, is_broadcast });
        }
    }

    /// Counts a new member of the actor that is now in this slot, and returns that actor.
    pub(super) fn join(&mut self, slot: u32) -> Key {
        let actor = self.current(slot);
        *self.members.entry(actor).or_default() += 1;
        actor
    }

    pub(super) fn leave(&mut self, actor: Key) {
        self.members.entry(actor).and_modify(|members| *members -= 1);
        self.note_vacancy(actor);
    }

    pub(super) fn retire(&mut self, actor: Key) {
        self.lives.insert(actor.slot(), actor.next().life());
        self.note_vacancy(actor);
    }

    pub(super) fn current(&self, slot: u32) -> Key {
        self.population.actor(slot, self.lives.get(&slot).copied().unwrap_or(0))
    }

    fn note_vacancy(&mut self, actor: Key) {
        let is_empty = self.members.get(&actor).is_none_or(|members| *members == 0);
        if is_empty && actor != self.current(actor.slot()) {
            self.members.remove(&actor);
            self.vacated.push(actor);
        }
    }
}
