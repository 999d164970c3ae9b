//! Where to send an actor's mail.
//!
//! Routes come from the watch, from redirects and from peers, in any order. One is only ever
//! replaced by a higher generation, so following them can't go in a circle.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::records::ShardRecord;
use crate::api::tuning::mail::REDIRECTS_REMEMBERED;
use crate::ids::{ActorId, Generation, NodeId, Range};
use crate::range_map::RangeMap;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Route {
    pub(crate) range: Range,
    pub(crate) owner: NodeId,
    pub(crate) generation: Generation,
}

impl From<ShardRecord> for Route {
    fn from(record: ShardRecord) -> Self {
        Self { range: record.range, owner: record.owner, generation: record.generation }
    }
}

/// How a route has changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    /// By one handoff, whose source still delivers all that it has committed.
    Handoff,
    /// In a way that may have lost deliveries.
    Loss,
}

#[derive(Debug)]
pub(crate) struct Routes {
    map: RangeMap<(NodeId, Generation)>,
    /// The ranges whose route has changed. All unacknowledged mail to them must be sent again.
    changed: Vec<(Range, Change)>,
    redirects: FxHashMap<u64, u64>,
}

impl Default for Routes {
    fn default() -> Self {
        let mut map = RangeMap::default();
        map.insert(Range::ALL, (NodeId::default(), Generation(0)));
        Self { map, changed: Vec::new(), redirects: FxHashMap::default() }
    }
}

impl Routes {
    pub(crate) fn get(&self, actor: ActorId) -> Option<Route> {
        let (range, (owner, generation)) = self.map.get(actor)?;
        (generation > Generation(0)).then_some(Route { range, owner, generation })
    }

    pub(crate) fn owners(&self) -> impl Iterator<Item = (NodeId, Range)> {
        self.map.iter().map(|(range, (owner, _))| (owner, range))
    }

    pub(crate) fn learn(&mut self, route: Route) {
        let known: Vec<_> = self.map.within(route.range).collect();
        let older = known.iter().filter(|(_, (_, generation))| *generation < route.generation);
        let mut older: Vec<Range> = older.map(|(range, _)| *range).collect();
        if older.len() == known.len() {
            older = vec![route.range];
        }
        let is_handoff = known.iter().all(|(_, (_, last))| last.claimed() == route.generation);
        for range in older {
            self.map.insert(range, (route.owner, route.generation));
            self.changed.push((range, if is_handoff { Change::Handoff } else { Change::Loss }));
        }
    }

    pub(crate) fn within(&self, range: Range) -> impl Iterator<Item = Route> {
        let known = self.map.within(range);
        known.map(|(range, (owner, generation))| Route { range, owner, generation })
    }

    /// For a partition's routes, which repeat its node's.
    pub(crate) fn copy(&mut self, route: Route) {
        self.map.insert(route.range, (route.owner, route.generation));
    }

    /// Notes that mail to or from `node` may have been lost.
    pub(crate) fn link_reset(&mut self, node: NodeId) {
        let owned = self.map.iter().filter(|(_, (owner, _))| *owner == node);
        self.changed.extend(owned.map(|(range, _)| (range, Change::Loss)));
    }

    pub(crate) fn poll_changed(&mut self) -> Option<(Range, Change)> {
        self.changed.pop()
    }

    /// Counts a redirect of the mail with this fingerprint, and says how many it has had.
    pub(crate) fn count_redirect(&mut self, fingerprint: u64) -> u64 {
        if self.redirects.len() >= REDIRECTS_REMEMBERED {
            self.redirects.clear();
        }
        let count = self.redirects.entry(fingerprint).or_default();
        *count += 1;
        *count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(range: Range, owner: u64, generation: u64) -> Route {
        Route { range, owner: NodeId(owner), generation: Generation(generation) }
    }

    #[test]
    fn only_the_next_claim_of_a_move_counts_as_a_handoff() {
        let mut routes = Routes::default();
        let changes = [1, 3, 6, 10].map(|generation| {
            routes.learn(route(Range::ALL, generation, generation));
            routes.poll_changed().unwrap().1
        });
        assert_eq!(changes, [Change::Loss, Change::Handoff, Change::Loss, Change::Loss]);
    }

    #[test]
    fn late_news_of_a_shard_spares_the_actor_that_has_moved_on() {
        let mut routes = Routes::default();
        routes.learn(route(Range::only(ActorId(7)), 3, 5));
        routes.learn(route(Range::ALL, 2, 3));
        routes.learn(route(Range::ALL, 1, 1));
        let owner = |actor| routes.get(ActorId(actor)).map(|route| route.owner.0);
        assert_eq!([owner(6), owner(7), owner(8)], [Some(2), Some(3), Some(2)]);
    }
}
