//! Who is in a run: every actor and every client, and what each starts with and sends.
//!
//! The actors of the `[[actors]]` blocks fill the first *slots*, and the clients' players the rest.

use std::{collections::HashSet, ops::Range};

use super::{
    Action, ActorBlock, ClientBlock, DEFAULT_DIRTY, Draws, Purpose, Size, Workload, draws::Zipf,
};
use crate::game::{Key, TimerTraits, Traits};

/// A client of a block with this rate is a probe as it is, and other probes add this rate.
const PROBE_RATE: f64 = 20.0;
/// Of a larger block than this, only a sample is checked at the end.
const MOST_CHECKED_IN_FULL: usize = 500_000;
const SAMPLE: usize = 50_000;

pub(crate) struct Population {
    pub(crate) workload: Workload,
    pub(crate) draws: Draws,
    actor_slots: Vec<Range<u32>>,
    block_draws: Vec<BlockDraws>,
    probes: HashSet<u32>,
    droppers: HashSet<u32>,
}

/// What is drawn for a `[[clients]]` block as a whole.
struct BlockDraws {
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
    /// Its block is timed, and it neither stalls nor drops.
    pub(crate) timed: bool,
    /// The `[[actors]]` block in which its player waits, unless it brings a new one.
    pub(crate) returns_from: Option<usize>,
}

/// Every `of`th slot, from `index` on.
#[derive(Debug, Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Share {
    pub(crate) index: usize,
    pub(crate) of: usize,
}

impl Share {
    pub(crate) const ALL: Self = Self { index: 0, of: 1 };

    pub(crate) fn has(self, slot: u32) -> bool {
        slot as usize % self.of == self.index
    }

    /// One of `count` equal parts of this share.
    pub(crate) fn part(self, nth: usize, count: usize) -> Self {
        Self { index: self.index + nth * self.of, of: self.of * count }
    }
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
        let block_draws = workload.clients.iter().zip(0..).map(|(block, index)| {
            let joins = actor_slots[workload.actor_block(&block.joins).expect("checked")].clone();
            let mut places: Vec<_> = (0..block.count).collect();
            draws.of(Purpose::Joins, [index]).shuffle(&mut places);
            BlockDraws {
                slots: take(block.count),
                popularity: Zipf::new(joins.len() as u32, block.join_skew),
                joins,
                places,
                rates: Zipf::new(block.count, block.rate_skew),
            }
        });
        let (block_draws, probes, droppers) =
            (block_draws.collect(), HashSet::new(), HashSet::new());
        let mut all = Self { workload, draws, actor_slots, block_draws, probes, droppers };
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
        first..self.block_draws.last().map_or(first, |drawn| drawn.slots.end)
    }

    /// The slots of the `[[actors]]` block with this name.
    pub(crate) fn slots_of(&self, block: &str) -> Range<u32> {
        self.actor_slots[self.workload.actor_block(block).expect("checked")].clone()
    }

    /// The actor of this life in a slot of an `[[actors]]` block.
    pub(crate) fn actor(&self, slot: u32, life: u32) -> Key {
        Key::new(self.actor_block(slot).runs_as(), slot, life)
    }

    pub(crate) fn actor_block(&self, slot: u32) -> &ActorBlock {
        &self.workload.actors[self.actor_slots.partition_point(|slots| slots.end <= slot)]
    }

    pub(crate) fn client_block(&self, slot: u32) -> &ClientBlock {
        &self.workload.clients[self.draws_of(slot)]
    }

    fn draws_of(&self, slot: u32) -> usize {
        self.block_draws.partition_point(|drawn| drawn.slots.end <= slot)
    }

    fn is_timed(&self, slot: u32) -> bool {
        let block = self.client_block(slot);
        block.timed && block.stall_s == 0.0 && !self.droppers.contains(&slot)
    }

    /// The players of a block that only the `chosen` clients may return to. The players are dealt
    /// to the clients in turn, so any group has at least as many players as it has clients.
    pub(crate) fn players_for(&self, block: usize, chosen: impl Fn(u32) -> bool) -> Vec<u32> {
        let name = &self.workload.actors[block].name;
        let clients: Vec<_> = self
            .client_slots()
            .filter(|slot| self.client_block(*slot).returns_from == *name)
            .collect();
        let dealt = self.actor_slots[block].clone().zip(clients.iter().cycle());
        dealt.filter(|(_, client)| chosen(**client)).map(|(player, _)| player).collect()
    }

    /// The slots whose actors are checked at the end. Of a very large block those are the ones that
    /// `had_a_client` and a sample of the rest. Only the former are taken from outside the `share`.
    pub(crate) fn slots_to_check(&self, share: Share, had_a_client: &HashSet<u32>) -> Vec<u32> {
        let mut checked = Vec::new();
        for slots in &self.actor_slots {
            // Only its own summary says how many reports an actor sent, which its target's needs.
            if slots.len() <= MOST_CHECKED_IN_FULL || self.reports_to(slots.start).is_some() {
                checked.extend(slots.clone().filter(|slot| share.has(*slot)));
                continue;
            }
            let (visited, rest): (Vec<_>, Vec<_>) =
                slots.clone().partition(|slot| had_a_client.contains(slot));
            checked.extend(visited);
            let rest = rest.into_iter().filter(|slot| share.has(*slot));
            checked.extend(
                self.draws
                    .of(Purpose::Sample, [slots.start.into()])
                    .choose_multiple(rest, SAMPLE.div_ceil(share.of)),
            );
        }
        checked
    }

    /// The slots of the clients that lose their connections in this event.
    pub(crate) fn dropped_by(&self, event: usize) -> Vec<u32> {
        let Action::Drop { clients, share, .. } = &self.workload.events[event].action else {
            return Vec::new();
        };
        let slots =
            self.block_draws[self.workload.client_block(clients).expect("checked")].slots.clone();
        let count = (slots.len() as f64 * share).round() as usize;
        self.draws.of(Purpose::Event, [event as u64]).choose_multiple(slots, count)
    }

    pub(crate) fn seat(&self, client: Key) -> Seat {
        let (slot, index) = (client.slot(), self.draws_of(client.slot()));
        let (block, drawn) = (&self.workload.clients[index], &self.block_draws[index]);
        let (rank, count) = (slot - drawn.slots.start, f64::from(block.count));
        let mut random = self.draws.of(Purpose::Traits, [client.0]);
        let quantile = match client.life() {
            0 => (f64::from(drawn.places[rank as usize]) + 0.5) / count,
            _ => random.f64(),
        };
        let (is_fast, is_drawn) = (block.rate >= PROBE_RATE, self.probes.contains(&slot));
        Seat {
            block: index,
            joins: drawn.joins.start + drawn.popularity.rank(quantile),
            rate: block.rate * count * drawn.rates.share(rank),
            via_player: random.f64() < block.via_player,
            probe: block.timed && (is_fast || is_drawn),
            probe_rate: if is_drawn && !is_fast { PROBE_RATE } else { 0.0 },
            timed: self.is_timed(slot),
            returns_from: self
                .workload
                .actors
                .iter()
                .position(|away| !block.returns_from.is_empty() && away.name == block.returns_from),
        }
    }

    /// The state that an actor is given. The nodes never learn the seed that it comes from.
    pub(crate) fn state(&self, actor: Key) -> Vec<u8> {
        let mut random = self.draws.of(Purpose::State, [actor.0]);
        let mut state = vec![0; self.state_size(actor.slot()).draw(&mut random)];
        random.fill(&mut state);
        state
    }

    /// The size of the states of all actors that the run begins with, the clients' players included.
    pub(crate) fn state_bytes(&self) -> u64 {
        let brings_player = |slot: &u32| self.client_block(*slot).returns_from.is_empty();
        let players = self.client_slots().filter(brings_player).map(Key::client);
        let size = |actor: Key| {
            self.state_size(actor.slot()).draw(&mut self.draws.of(Purpose::State, [actor.0])) as u64
        };
        self.actor_slots().map(|slot| self.actor(slot, 0)).chain(players).map(size).sum()
    }

    fn state_size(&self, slot: u32) -> Size {
        match self.actor_slots().contains(&slot) {
            true => self.actor_block(slot).state,
            false => self.client_block(slot).player_state,
        }
    }

    pub(crate) fn traits(&self, actor: Key) -> Traits {
        if !self.actor_slots().contains(&actor.slot()) {
            return Traits { key: actor, dirty: DEFAULT_DIRTY, ..Traits::default() };
        }
        let block = self.actor_block(actor.slot());
        let timer = (block.timer_ms > 0).then(|| TimerTraits {
            period_us: block.timer_ms * 1000,
            first_us: self.draws.of(Purpose::Traits, [actor.0]).u64(1..=block.timer_ms * 1000),
            broadcast: block.timer_broadcast.into(),
        });
        Traits {
            key: actor,
            shape: block.shape,
            collections: block.collections,
            dirty: block.dirty,
            turn_us: block.turn_us,
            timer,
        }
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
