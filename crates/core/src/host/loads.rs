//! The load of any range of this node's actors, as a sweep has measured it.

use crate::api::tuning::usage::{HEAVIEST, HOT, LARGE_PART};
use crate::ids::{ActorId, Range};
use crate::load::Load;

/// The loads that one sweep has found.
#[derive(Debug, Default)]
pub(crate) struct Loads {
    /// The first awake actor of each group in the order of ids, with the sum of the loads up to that group's end.
    sums: Vec<(ActorId, Load)>,
    hot: Vec<(ActorId, Load)>,
    large: Vec<(ActorId, Load)>,
}

impl Loads {
    /// Adds an actor whose id is above all so far. A group moves as one, and so counts as one.
    pub(super) fn push(&mut self, mut id: ActorId, mut load: Load, capacity: Load) {
        if let Some((first, sum)) = self.sums.pop_if(|(it, _)| Range::group(id).contains(*it)) {
            (id, load) = (first, sum + load - self.total());
            self.hot.retain(|(it, _)| *it != id);
            self.large.retain(|(it, _)| *it != id);
        }
        self.sums.push((id, self.total() + load));
        if load.cpu >= HOT {
            rank(&mut self.hot, (id, load), |it| it.cpu, HEAVIEST);
        }
        if load.is_large(capacity) {
            rank(&mut self.large, (id, load), |it| it.bytes, LARGE_PART as usize);
        }
    }

    pub(crate) fn total(&self) -> Load {
        self.sum_of_first(self.sums.len())
    }

    /// The actors that are hot or large, and so worth a move of their own.
    pub(crate) fn heavy(&self) -> impl Iterator<Item = (ActorId, Load)> {
        self.hot.iter().chain(&self.large).copied()
    }

    pub(super) fn within(&self, range: Range) -> Load {
        let before = self.sums.partition_point(|(id, _)| *id < range.first);
        let through = self.sums.partition_point(|(id, _)| *id <= range.last);
        self.sum_of_first(through) - self.sum_of_first(before)
    }

    fn sum_of_first(&self, count: usize) -> Load {
        self.sums[..count].last().map(|(_, sum)| *sum).unwrap_or_default()
    }
}

fn rank(top: &mut Vec<(ActorId, Load)>, actor: (ActorId, Load), by: fn(Load) -> u64, most: usize) {
    top.insert(top.partition_point(|(_, other)| by(*other) >= by(actor.1)), actor);
    top.truncate(most);
}

#[test]
fn light_actors_make_a_heavy_group() {
    let (mut loads, cpu) = (Loads::default(), |cpu| Load { cpu, bytes: 0 });
    for id in [1, 1 << 64 | 1, 1 << 64 | 2, 1 << 64 | 3, 2 << 64] {
        loads.push(ActorId(id), cpu(HOT - 1), Load { cpu: 100 * HOT, bytes: 1 << 30 });
    }
    let (first, load) = (ActorId(1 << 64 | 1), cpu(3 * (HOT - 1)));
    assert_eq!(Vec::from_iter(loads.heavy()), [(first, load)]);
    assert_eq!((loads.within(Range::group(first)), loads.total()), (load, cpu(5 * (HOT - 1))));
}
