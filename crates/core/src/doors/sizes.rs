//! Placing doors by their sizes, which are the numbers of their connections.
//!
//! The plan evens out only the numbers of doors, because that is all that the directory shows.
//! Within it, the node that gives doors away chooses which goes where, by its own doors' sizes and
//! by the connections that the others report. A door is offered only to a node that has room for it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::plan::Assignment;
use crate::api::door::DoorId;
use crate::api::tuning::doors::NOTABLE_CHANGE;
use crate::cluster::door_record::DoorRecord;
use crate::context::Context;
use crate::ids::NodeId;
use crate::load::{Cargo, Report};
use crate::time::Instant;

/// The sizes of the doors that this node serves.
#[derive(Debug, Default)]
pub(super) struct Sizes {
    of: BTreeMap<DoorId, u64>,
    /// Those of the doors that are leaving, each with its target.
    leaving: BTreeMap<DoorId, (NodeId, u64)>,
    /// The door that each node last failed to take, and its size then.
    refused: BTreeMap<NodeId, (DoorId, u64)>,
    /// When they are next counted, and how many connections the node had at the last count.
    count_at: Instant,
    counted: u64,
}

impl Sizes {
    /// Whether the driver should count the doors now.
    pub(super) fn begin_count(&mut self, cx: &Context, connections: u64) -> bool {
        let change = connections.abs_diff(self.counted) as f64;
        let is_due = cx.is_past(self.count_at) || change > self.counted as f64 * NOTABLE_CHANGE;
        if is_due {
            (self.count_at, self.counted) =
                (cx.after(cx.config.tuning.doors.count_every), connections);
        }
        is_due
    }

    pub(super) fn note(&mut self, door: DoorId, size: u64) {
        self.of.insert(door, size);
    }

    /// The door has come, is leaving, has left, or is back from a move that failed.
    pub(super) fn follow(&mut self, record: DoorRecord, me: NodeId) {
        let DoorRecord { door, owner, source, .. } = record;
        match (self.of.remove(&door), self.leaving.remove(&door)) {
            (Some(size), _) if source == Some(me) => _ = self.leaving.insert(door, (owner, size)),
            (_, Some((target, size))) if owner == me && source.is_none() => {
                self.of.insert(door, size);
                self.refused.insert(target, (door, size));
            }
            _ => {}
        }
        self.count_at = Instant::default();
    }

    fn size(&self, door: DoorId) -> u64 {
        self.of.get(&door).copied().unwrap_or(0)
    }

    /// Whether the node has room for the door, beside the doors that are leaving for it or are `planned` to.
    /// A node that hasn't reported may have.
    pub(super) fn fits(
        &self,
        cx: &Context,
        (door, node): (DoorId, NodeId),
        planned: &[(DoorId, NodeId)],
    ) -> bool {
        let planned = planned.iter().map(|(door, to)| (*to, self.size(*door)));
        let coming = self.leaving.values().copied().chain(planned).filter(|it| it.0 == node);
        self.size(door) <= room_of(cx, node).saturating_sub(coming.map(|it| it.1).sum())
    }

    /// Whether this node serves doors, and each is too large for all of these nodes.
    pub(super) fn fit_none_of(&self, cx: &Context, nodes: impl Iterator<Item = NodeId>) -> bool {
        let most_room = nodes.map(|node| room_of(cx, node)).max();
        self.of.values().min().zip(most_room).is_some_and(|(size, room)| *size > room)
    }

    /// A node may have failed to take a door for lack of room, so it gets another try once the door has halved.
    pub(super) fn pardon_refusers(&mut self, cx: &mut Context) {
        self.refused.retain(|node, (door, then)| {
            if self.of.get(door).is_some_and(|size| 2 * size < *then) {
                cx.peers.pardon(*node, Cargo::Door);
            }
            cx.peers.has_failed(*node, Cargo::Door, cx.now.instant)
        });
    }

    fn total(&self) -> u64 {
        self.of.values().sum()
    }

    /// Deals the doors of a draining node anew among their planned targets: the largest first, and
    /// each to the target that has fewest connections by then.
    pub(super) fn deal(&self, mine: &mut [Assignment], connections: impl Fn(NodeId) -> u64) {
        let size = |door| self.size(door);
        let mut targets: Vec<_> = mine.iter().map(|it| it.to).collect();
        let mut loads: BTreeMap<_, _> = targets.iter().map(|&it| (it, connections(it))).collect();
        mine.sort_by_key(|it| Reverse(size(it.door)));
        for assignment in mine {
            let emptiest = (0..targets.len()).min_by_key(|&at| loads[&targets[at]]);
            assignment.to = targets.remove(emptiest.expect("there is a target for each door"));
            loads
                .entry(assignment.to)
                .and_modify(|it| *it = it.saturating_add(size(assignment.door)));
        }
    }

    /// The door whose move leaves this node closest to one that has `theirs` connections.
    pub(super) fn evening_door(&self, theirs: u64) -> Option<DoorId> {
        let gap = self.total().saturating_sub(theirs);
        self.of.iter().min_by_key(|(_, size)| gap.abs_diff(2 * **size)).map(|(door, _)| *door)
    }
}

fn room_of(cx: &Context, node: NodeId) -> u64 {
    cx.peers.report(node).map_or(u64::MAX, Report::room_for_clients)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use super::*;

    fn door(number: u16) -> DoorId {
        DoorId(SocketAddrV4::new([10, 0, 0, 1].into(), number))
    }

    fn sizes(sizes: &[u64]) -> Sizes {
        Sizes { of: (0..).map(door).zip(sizes.iter().copied()).collect(), ..Sizes::default() }
    }

    #[test]
    fn a_drain_keeps_large_doors_apart_and_away_from_a_full_node() {
        let plan = |(number, to)| Assignment { door: door(number), from: None, to: NodeId(to) };
        let mut mine = [(0, 1), (1, 2), (2, 1), (3, 3)].map(plan);
        sizes(&[500, 10, 400, 20]).deal(&mut mine, |node| if node.0 == 2 { 900 } else { 0 });
        assert_eq!(mine, [(0, 1), (2, 3), (3, 1), (1, 2)].map(plan));
    }
}
