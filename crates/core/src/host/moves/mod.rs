//! The owner of moves: the shards that are on their way in, and what a move asks of each visit.

mod arrival;

use std::time::Duration;

use self::arrival::Arrival;
use super::actors::Slot;
use super::loads::Loads;
use super::shard::{Gate, Shard};
use crate::api::work::Lane;
use crate::ids::{ActorId, Range};
use crate::load::Load;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Moves {
    arrivals: Vec<Arrival>,
    newcomers: Vec<Newcomer>,
}

/// A shard that is too new here to have been measured, with the load that its source found.
struct Newcomer {
    range: Range,
    load: Load,
    measured_at: Instant,
}

impl Moves {
    pub(super) fn begin_arrival(&mut self, range: Range, checks_states: bool) {
        self.arrivals.push(Arrival::new(range, checks_states));
    }

    pub(super) fn end_arrival(&mut self, range: Range) {
        self.arrivals.retain(|arrival| arrival.range != range);
    }

    pub(super) fn arrival(&self, id: ActorId) -> Option<&Arrival> {
        self.arrivals.iter().find(|arrival| arrival.range.contains(id))
    }

    pub(super) fn arrival_mut(&mut self, id: ActorId) -> Option<&mut Arrival> {
        self.arrivals.iter_mut().find(|arrival| arrival.range.contains(id))
    }

    pub(super) fn arriving(&self) -> impl Iterator<Item = Range> {
        self.arrivals.iter().map(|arrival| arrival.range)
    }

    /// Whether a move keeps the actor from running turns in `lane`.
    pub(super) fn stops(shard: &Shard, slot: &Slot, lane: Lane) -> bool {
        match shard.gate() {
            Gate::Open => false,
            Gate::Closing => lane == Lane::Bulk || slot.usage.is_slow(),
            Gate::Fenced { .. } | Gate::Handed => true,
        }
    }

    /// Counts a shard that is about to arrive at the load that it had, until it is measured here.
    pub(super) fn expect_load(&mut self, range: Range, load: Load) {
        self.newcomers.retain(|it| !it.range.overlaps(range));
        self.newcomers.push(Newcomer { range, load, measured_at: Instant::NEVER });
    }

    /// Measuring a shard that has arrived `takes` this long.
    pub(super) fn age_newcomers(&mut self, now: Instant, takes: Duration) {
        for newcomer in &mut self.newcomers {
            if !self.arrivals.iter().any(|it| it.range.contains(newcomer.range.first)) {
                newcomer.measured_at = newcomer.measured_at.min(now + takes);
            }
        }
        self.newcomers.retain(|it| now < it.measured_at);
    }

    /// The load in `range`: as `measured`, but for the newcomers.
    pub(super) fn load_in(&self, range: Range, measured: &Loads) -> Load {
        let newcomers = self.newcomers.iter().filter(|it| range.contains(it.range.first));
        let unmeasured = newcomers.map(|it| it.load - measured.within(it.range));
        unmeasured.fold(measured.within(range), |sum, load| sum + load)
    }
}
