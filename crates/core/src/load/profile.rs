//! How a node's load is spread over its actors. A node keeps this in its log, so that after its
//! death its shards can be placed by their loads, as in a drain.

use serde::{Deserialize, Serialize};

use super::Load;
use crate::ids::{ActorId, Range};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Profile {
    /// The groups that are hot or large, each by one of its actors.
    heavy: Vec<(ActorId, Load)>,
    /// The load of all other actors, which is taken to be even within each range. They are in order.
    rest: Vec<(Range, Load)>,
}

impl Profile {
    /// Makes it from the whole loads of some ranges, and those of the heavy actors among them.
    pub(crate) fn new(
        ranges: impl Iterator<Item = (Range, Load)>,
        heavy: impl Iterator<Item = (ActorId, Load)>,
    ) -> Self {
        let mut profile = Self { heavy: heavy.collect(), rest: Vec::new() };
        // An actor can be both hot and large.
        profile.heavy.sort_unstable_by_key(|(actor, _)| *actor);
        profile.heavy.dedup();
        let rest = ranges.map(|(range, load)| {
            (range, profile.heavy_in(range).fold(load, |rest, (_, heavy)| rest - heavy))
        });
        profile.rest = rest.filter(|(_, load)| *load != Load::default()).collect();
        profile.rest.sort_unstable_by_key(|(range, _)| *range);
        profile
    }

    /// The heavy actors of a range, in the order of their ids.
    pub(crate) fn heavy_in(&self, range: Range) -> impl Iterator<Item = (ActorId, Load)> {
        self.heavy.iter().copied().filter(move |(actor, _)| range.contains(*actor))
    }

    pub(crate) fn load_in(&self, range: Range) -> Load {
        let width = |range: Range| (range.last.0 - range.first.0) as f64 + 1.0;
        let from = &self.rest[self.rest.partition_point(|(it, _)| it.last < range.first)..];
        let rest = from.iter().take_while(|(it, _)| it.overlaps(range)).map(|&(it, load)| {
            let part = |all: u64| (all as f64 * (width(it.overlap(range)) / width(it))) as u64;
            Load { cpu: part(load.cpu), bytes: part(load.bytes) }
        });
        let heavy = self.heavy_in(range).map(|(_, load)| load);
        rest.chain(heavy).fold(Load::default(), |sum, load| sum + load)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_actor_counts_once_and_only_where_it_is() {
        let range = |first, last| Range { first: ActorId(first), last: ActorId(last) };
        let cpu = |cpu| Load { cpu, bytes: 0 };
        let heavy = [(ActorId(70), cpu(900)); 2];
        let profile = Profile::new([(range(0, 99), cpu(1000))].into_iter(), heavy.into_iter());
        assert_eq!(profile.load_in(range(0, 49)), cpu(50));
        assert_eq!(profile.load_in(range(50, 500)), cpu(950));
    }
}
