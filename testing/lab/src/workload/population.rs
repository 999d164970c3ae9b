//! Who is in a run: every actor and every client, and what each starts with and sends.
//!
//! The actors of the `[[actors]]` blocks fill the first *slots*, and the clients' players the rest.

use std::{collections::HashSet, ops::Range};

use super::{
    Action, ActorBlock, ClientBlock, DEFAULT_DIRTY, Draws, Purpose, Workload, draws::Zipf,
};
use crate::game::{Key, TimerTraits, Traits};

/// A client of a block with this rate is a probe as it is, and other probes add this rate.
const PROBE_RATE: f64 = 20.0;

pub(crate) struct Population {
    pub(crate) workload: Workload,
    pub(crate) draws: Draws,
    actor_slots: Vec<Range<u32>>,
    crowds: Vec<Crowd>,
    probes: HashSet<u32>,
    droppers: HashSet<u32>,
}

/// What is drawn for a `[[clients]]` block as a whole.
struct Crowd {
    slots: Range<u32>,
    joins: Range<u32>,
    popularity: Zipf,
    /// A shuffle of the clients. They take evenly spaced quantiles of `popularity` in this order.
    places: Vec<u32>,
    rates: Zipf,
}

/// What is drawn for one client.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Seat {
    pub(crate) block: usize,
    /// The slot of the actor that it joins.
    pub(crate) joins: u32,
    pub(crate) rate: f64,
    pub(crate) via_player: bool,
    pub(crate) probe: bool,
    /// Messages a second that it sends evenly, on top of `rate`.
    pub(crate) probe_rate: f64,
    /// It neither stalls nor drops.
    pub(crate) timed: bool,
}

impl Population {
    pub(crate) fn new(workload: Workload) -> Self {
        let draws = Draws(workload.seed);
        let mut next = 0;
        let mut take = |count| {
            next += count;
            next - count..next
        };
        let actor_slots: Vec<_> = workload.actors.iter().map(|block| take(block.count)).collect();
        let crowds = workload.clients.iter().zip(0..).map(|(block, index)| {
            let joins = actor_slots[workload.actor_block(&block.joins).expect("checked")].clone();
            let mut places: Vec<_> = (0..block.count).collect();
            draws.of(Purpose::Joins, [index]).shuffle(&mut places);
            Crowd {
                slots: take(block.count),
                popularity: Zipf::new(joins.len() as u32, block.join_skew),
                joins,
                places,
                rates: Zipf::new(block.count, block.rate_skew),
            }
        });
        let (crowds, probes, droppers) = (crowds.collect(), HashSet::new(), HashSet::new());
        let mut all = Self { workload, draws, actor_slots, crowds, probes, droppers };
        all.droppers =
            (0..all.workload.events.len()).flat_map(|event| all.dropped_by(event)).collect();
        let candidates = all.client_slots().filter(|slot| all.is_timed(*slot));
        let probes = all.workload.probes.min(all.client_slots().len());
        all.probes =
            draws.of(Purpose::Probes, []).choose_multiple(candidates, probes).into_iter().collect();
        all
    }

    /// The slots of all `[[actors]]` blocks.
    pub(crate) fn actor_slots(&self) -> Range<u32> {
        0..self.actor_slots.last().map_or(0, |slots| slots.end)
    }

    pub(crate) fn client_slots(&self) -> Range<u32> {
        let first = self.actor_slots().end;
        first..self.crowds.last().map_or(first, |crowd| crowd.slots.end)
    }

    /// The slots of the `[[actors]]` block with this name.
    pub(crate) fn slots_of(&self, block: &str) -> Range<u32> {
        self.actor_slots[self.workload.actor_block(block).expect("checked")].clone()
    }

    pub(crate) fn actor_block(&self, slot: u32) -> &ActorBlock {
        &self.workload.actors[self.actor_slots.partition_point(|slots| slots.end <= slot)]
    }

    pub(crate) fn client_block(&self, slot: u32) -> &ClientBlock {
        &self.workload.clients[self.crowd_of(slot)]
    }

    fn crowd_of(&self, slot: u32) -> usize {
        self.crowds.partition_point(|crowd| crowd.slots.end <= slot)
    }

    fn is_timed(&self, slot: u32) -> bool {
        self.client_block(slot).stall_s == 0.0 && !self.droppers.contains(&slot)
    }

    /// The slots of the clients that lose their connections in this event.
    pub(crate) fn dropped_by(&self, event: usize) -> Vec<u32> {
        let Action::Drop { clients, share, .. } = &self.workload.events[event].action else {
            return Vec::new();
        };
        let slots =
            self.crowds[self.workload.client_block(clients).expect("checked")].slots.clone();
        let count = (slots.len() as f64 * share).round() as usize;
        self.draws.of(Purpose::Event, [event as u64]).choose_multiple(slots, count)
    }

    pub(crate) fn seat(&self, client: Key) -> Seat {
        let (slot, index) = (client.slot(), self.crowd_of(client.slot()));
        let (block, crowd) = (&self.workload.clients[index], &self.crowds[index]);
        let (rank, count) = (slot - crowd.slots.start, f64::from(block.count));
        let mut random = self.draws.of(Purpose::Traits, [client.0]);
        let quantile = match client.life() {
            0 => (f64::from(crowd.places[rank as usize]) + 0.5) / count,
            _ => random.f64(),
        };
        let (is_fast, is_drawn) = (block.rate >= PROBE_RATE, self.probes.contains(&slot));
        Seat {
            block: index,
            joins: crowd.joins.start + crowd.popularity.rank(quantile),
            rate: block.rate * count * crowd.rates.share(rank),
            via_player: random.f64() < block.via_player,
            probe: is_fast || is_drawn,
            probe_rate: if is_drawn && !is_fast { PROBE_RATE } else { 0.0 },
            timed: self.is_timed(slot),
        }
    }

    /// The state that an actor is given. The nodes never learn the seed that it comes from.
    pub(crate) fn state(&self, actor: Key) -> Vec<u8> {
        let size = match actor.slot() {
            slot if self.actor_slots().contains(&slot) => self.actor_block(slot).state,
            slot => self.client_block(slot).player_state,
        };
        let mut random = self.draws.of(Purpose::State, [actor.0]);
        let mut state = vec![0; size.draw(&mut random)];
        random.fill(&mut state);
        state
    }

    pub(crate) fn traits(&self, actor: Key) -> Traits {
        if !self.actor_slots().contains(&actor.slot()) {
            return Traits { key: actor, dirty: DEFAULT_DIRTY, turn_us: 0, timer: None };
        }
        let block = self.actor_block(actor.slot());
        let timer = (block.timer_ms > 0).then(|| TimerTraits {
            period_us: block.timer_ms * 1000,
            first_us: self.draws.of(Purpose::Traits, [actor.0]).u64(1..=block.timer_ms * 1000),
            broadcast: block.timer_broadcast,
        });
        Traits { key: actor, dirty: block.dirty, turn_us: block.turn_us, timer }
    }

    /// The slot that the actors in this slot send their reports to.
    pub(crate) fn reports_to(&self, slot: u32) -> Option<u32> {
        let block = self.actor_block(slot);
        let reports = block.timer_ms > 0 && !block.reports_to.is_empty();
        reports.then(|| {
            self.draws.of(Purpose::Joins, [slot.into(), 0]).u32(self.slots_of(&block.reports_to))
        })
    }

    /// The payload of a client's numbered message to an actor, and whether it is to be broadcast.
    pub(crate) fn message(&self, from: Key, to: Key, number: u64) -> (Vec<u8>, bool) {
        let block = self.client_block(from.slot());
        let mut random = self.draws.of(Purpose::Message, [from.0, to.0, number]);
        let mut payload = vec![0; block.payload.draw(&mut random)];
        random.fill(&mut payload);
        (payload, random.f64() < block.broadcast)
    }
}
