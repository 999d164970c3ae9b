//! Who watches whom.
//!
//! A node's watchers are the next few on the ring of ids. Two of them must agree on its death, so two are
//! in other zones than its own, and a zone that is lost takes nobody's witnesses with it.

use crate::api::tuning::liveness::{FOREIGN_WATCHERS, WATCHERS, WATCHERS_REACH};
use crate::cluster::view::{Member, View};
use crate::ids::NodeId;

/// The working nodes among which the watchers of `node` are, nearest first.
pub(super) fn within_reach(view: &View, node: NodeId) -> impl Iterator<Item = &Member> {
    view.ring_after(node).filter(|member| member.is_working()).take(WATCHERS_REACH)
}

/// Those that will follow the draining ones watch already, or they would count a silence anew.
pub(super) fn of(view: &View, node: NodeId) -> impl Iterator<Item = NodeId> {
    let zone = view.member(node).and_then(|it| it.identity().zone.as_ref());
    let (mut now, mut after_drains) = (Places::default(), Places::default());
    within_reach(view, node).filter_map(move |member| {
        let is_foreign = member.identity().zone.as_ref() != zone;
        let will_watch = member.takes_actors() && after_drains.take(is_foreign);
        (now.take(is_foreign) || will_watch).then(|| member.id())
    })
}

/// How many nodes have come before on the ring, and how many of those are in other zones.
#[derive(Default)]
struct Places {
    all: usize,
    foreign: usize,
}

impl Places {
    /// Counts the next node, and returns whether that is a watcher.
    fn take(&mut self, is_foreign: bool) -> bool {
        self.all += 1;
        self.foreign += usize::from(is_foreign);
        self.all <= WATCHERS || (is_foreign && self.foreign <= FOREIGN_WATCHERS)
    }
}

/// The nodes that have `me` among their watchers.
pub(super) fn watched_by(view: &View, me: NodeId) -> Vec<NodeId> {
    if !view.member(me).is_some_and(Member::is_working) {
        return Vec::new();
    }
    let mut nearer = 0;
    let is_in_reach = |member: &&Member| {
        nearer += usize::from(member.is_working());
        nearer - usize::from(member.is_working()) < WATCHERS_REACH
    };
    let before = view.ring_after(me).rev().filter(|it| !view.is_dead(it.id()));
    let before = before.take_while(is_in_reach).map(Member::id);
    before.filter(|node| of(view, *node).any(|watcher| watcher == me)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::Identity;
    use crate::cluster::records::{self, MemberRecord, SegmentRecord};

    fn cluster(nodes: u64, zones: u64) -> View {
        let (mut view, mut random) = (View::default(), fastrand::Rng::with_seed(nodes));
        for number in 0..nodes {
            let (id, name) = (NodeId(random.u64(..)), format!("n{number}"));
            let zone = number.checked_rem(zones).map(|it| format!("z{it}"));
            let identity = Identity { zone, name: name.clone(), ..Identity::for_test(id) };
            let segments = vec![SegmentRecord { number: 0, replicas: Vec::new() }];
            let record = MemberRecord { segments, ..MemberRecord::first(identity) };
            view.apply([records::live(&name, id), record.entry()]);
        }
        view
    }

    #[test]
    fn each_of_a_thousand_nodes_has_two_watchers_that_outlive_its_zone() {
        let view = cluster(1000, 3);
        let zone = |node| &view.member(node).unwrap().identity().zone;
        let mut watches = 0;
        for node in view.living() {
            assert!(of(&view, node).filter(|it| zone(*it) != zone(node)).count() >= 2);
            assert!(of(&view, node).all(|watcher| watched_by(&view, watcher).contains(&node)));
            watches += watched_by(&view, node).len();
        }
        assert!(watches < 3400, "{watches} watches are too many more than without zones");
    }

    #[test]
    fn without_zones_each_node_watches_three() {
        let view = cluster(50, 0);
        assert!(view.living().all(|node| watched_by(&view, node).len() == WATCHERS));
    }
}
