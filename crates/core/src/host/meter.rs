//! The load of any range of this node's actors.

use super::Host;
use super::upkeep::sweep_period;
use crate::api::tuning::usage::{HEAVIEST, HOT, LARGE_PART, SLOW_SAVE, SWEEPS_TO_MEASURE};
use crate::cluster::shares;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::load::{Load, Profile};
use crate::log::{Log, Record};
use crate::time::Instant;

/// The loads that one sweep has found.
#[derive(Debug, Default)]
pub(crate) struct Loads {
    /// Each awake actor in the order of ids, with the sum of the loads up to it.
    sums: Vec<(ActorId, Load)>,
    hot: Vec<(ActorId, Load)>,
    large: Vec<(ActorId, Load)>,
}

impl Loads {
    /// Adds an actor whose id is above all so far.
    pub(super) fn push(&mut self, id: ActorId, load: Load, capacity: Load) {
        self.sums.push((id, self.total() + load));
        if load.cpu >= HOT {
            rank(&mut self.hot, (id, load), |it| it.cpu);
        }
        if load.bytes >= capacity.bytes / LARGE_PART {
            rank(&mut self.large, (id, load), |it| it.bytes);
        }
    }

    pub(crate) fn total(&self) -> Load {
        self.sum_of_first(self.sums.len())
    }

    /// The actors that are hot or large, and so worth a move of their own.
    pub(crate) fn heavy(&self) -> impl Iterator<Item = (ActorId, Load)> {
        self.hot.iter().chain(&self.large).copied()
    }

    fn within(&self, range: Range) -> Load {
        let before = self.sums.partition_point(|(id, _)| *id < range.first);
        let through = self.sums.partition_point(|(id, _)| *id <= range.last);
        self.sum_of_first(through) - self.sum_of_first(before)
    }

    fn sum_of_first(&self, count: usize) -> Load {
        self.sums[..count].last().map(|(_, sum)| *sum).unwrap_or_default()
    }
}

fn rank(top: &mut Vec<(ActorId, Load)>, actor: (ActorId, Load), by: fn(Load) -> u64) {
    top.insert(top.partition_point(|(_, other)| by(*other) >= by(actor.1)), actor);
    top.truncate(HEAVIEST);
}

/// A shard that is too new here to have been measured, with the load that its source found.
pub(super) struct Newcomer {
    range: Range,
    load: Load,
    measured_at: Instant,
}

impl Host {
    /// Counts a shard that is about to arrive at the load that it had, until it is measured here.
    pub(crate) fn expect_load(&mut self, range: Range, load: Load) {
        self.newcomers.retain(|it| !it.range.overlaps(range));
        self.newcomers.push(Newcomer { range, load, measured_at: Instant::NEVER });
    }

    pub(super) fn age_newcomers(&mut self, cx: &Context) {
        for newcomer in &mut self.newcomers {
            if self.arriving.of(newcomer.range.first).is_none() {
                let measured_at = cx.after(sweep_period(&cx.config) * SWEEPS_TO_MEASURE);
                newcomer.measured_at = newcomer.measured_at.min(measured_at);
            }
        }
        self.newcomers.retain(|it| !cx.is_past(it.measured_at));
    }

    pub(crate) fn load_in(&self, range: Range) -> Load {
        let measured = &self.census.loads;
        let newcomers = self.newcomers.iter().filter(|it| range.contains(it.range.first));
        let unmeasured = newcomers.map(|it| it.load - measured.within(it.range));
        unmeasured.fold(measured.within(range), |sum, load| sum + load)
    }

    /// The load of the shards that are here or on their way here.
    pub(crate) fn load(&self) -> Load {
        let ranges = self.shards().map(|it| it.record().range).chain(self.arriving.ranges());
        ranges.fold(Load::default(), |sum, range| sum + self.load_in(range))
    }

    /// Logs how the load is spread, for whoever may have to recover this node.
    pub(super) fn log_loads(&self, cx: &Context, log: &mut Log) {
        let unit = shares::move_unit(&cx.view);
        let parts = self.shards().flat_map(|shard| shard.record().range.parts(unit));
        let loads = parts.map(|part| (part, self.load_in(part)));
        log.append(&Record::Loads(Profile::new(loads, self.census.loads.heavy())));
    }

    /// An actor whose state a move would have to save, which would keep its shard stopped for long.
    pub(crate) fn slow_to_save_in(&self, range: Range) -> Option<ActorId> {
        let mut slow =
            self.slots.within(range).filter(|(_, slot)| slot.usage.save_time > SLOW_SAVE);
        let replays = |address| self.setup.game.replays(address);
        slow.find(|(_, slot)| slot.address.as_ref().is_some_and(replays)).map(|(id, _)| id)
    }
}
