//! Decides which door should go to which node.
//!
//! Every node works out the same plan from the same view, and carries out its own part. So nodes
//! that give doors away at the same moment don't all choose the same target.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::door::DoorId;
use crate::ids::NodeId;

/// Where a door is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// Nobody alive has it.
    Nowhere,
    At(NodeId),
    /// The door is moving to that node, so the plan doesn't change it.
    Heading(NodeId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Assignment {
    pub(super) door: DoorId,
    /// `None` for a door that is to be claimed.
    pub(super) from: Option<NodeId>,
    pub(super) to: NodeId,
}

/// Gives the doors that no eligible node has to those that have fewest. With `even_out`, also moves
/// doors until no node has two more than another; so no door ever moves back and forth. Among nodes
/// with equally few, the one of lowest `rank` gets the door. If their `weight` differs, doors count in proportion to that.
pub(super) fn plan(
    doors: &[(DoorId, Place)],
    eligible: &[NodeId],
    even_out: bool,
    (rank, weight): (impl Fn(NodeId) -> u64, impl Fn(NodeId) -> usize),
) -> Vec<Assignment> {
    let mut holdings: BTreeMap<NodeId, (usize, Vec<DoorId>)> =
        eligible.iter().map(|&node| (node, (0, Vec::new()))).collect();
    let mut unplaced = Vec::new();
    for &(door, place) in doors {
        match place {
            Place::Nowhere => unplaced.push((None, door)),
            Place::At(node) => match holdings.get_mut(&node) {
                Some((count, movable)) => {
                    *count += 1;
                    movable.push(door);
                }
                None => unplaced.push((Some(node), door)),
            },
            Place::Heading(node) => holdings.get_mut(&node).into_iter().for_each(|it| it.0 += 1),
        }
    }
    // One node's doors are placed together, so that they go to different nodes.
    unplaced.sort_unstable();

    // How full a node is halfway to its next door.
    let level = |count: usize, node| ((2 * count as u64 + 1) << 32) / weight(node) as u64;
    let entry = |count: usize, node| (level(count, node), rank(node), node, count);
    let mut by_count: BTreeSet<_> = holdings.iter().map(|(&node, it)| entry(it.0, node)).collect();
    let mut assignments = Vec::new();
    for (from, door) in unplaced {
        let Some((_, _, to, count)) = by_count.pop_first() else { break };
        by_count.insert(entry(count + 1, to));
        assignments.push(Assignment { door, from, to });
    }
    // A small node's next door may weigh most though it can spare none, so givers go by their last door.
    let last_door = |it: &&(u64, u64, NodeId, usize)| {
        (it.3.checked_sub(1).map(|left| level(left, it.2)), it.1, it.2)
    };
    while even_out
        && let Some(giver @ (_, _, from, most)) = by_count.iter().max_by_key(last_door).copied()
        && by_count.remove(&giver)
        && let Some(&(least, _, to, fewest)) = by_count.first()
        && most.checked_sub(1).is_some_and(|left| level(left, from) > least)
    {
        if let Some(door) = holdings.get_mut(&from).and_then(|(_, movable)| movable.pop()) {
            by_count.pop_first();
            by_count.extend([entry(most - 1, from), entry(fewest + 1, to)]);
            assignments.push(Assignment { door, from: Some(from), to });
        }
    }
    assignments
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use super::*;

    fn doors(places: impl IntoIterator<Item = Place>) -> Vec<(DoorId, Place)> {
        (0..).map(|n| DoorId(SocketAddrV4::new([10, 0, 0, 1].into(), n))).zip(places).collect()
    }

    fn plan(doors: &[(DoorId, Place)], eligible: &[NodeId], even_out: bool) -> Vec<Assignment> {
        super::plan(doors, eligible, even_out, (|_| 0, |_| 1))
    }

    fn four_each(nodes: u64) -> Vec<(DoorId, Place)> {
        doors((0..4 * nodes).map(|n| Place::At(NodeId(n % nodes))))
    }

    fn nodes(ids: std::ops::Range<u64>) -> Vec<NodeId> {
        ids.map(NodeId).collect()
    }

    #[test]
    fn two_nodes_that_drain_at_once_give_each_door_to_a_different_node() {
        let assignments = plan(&four_each(10), &nodes(2..10), true);
        assert_eq!(assignments.len(), 8);
        assert_eq!(assignments.iter().map(|it| it.to).collect::<BTreeSet<_>>().len(), 8);
    }

    #[test]
    fn a_node_that_joins_gets_its_share_and_no_more() {
        let assignments = plan(&four_each(10), &nodes(0..11), true);
        assert_eq!(assignments.iter().map(|it| it.to).collect::<Vec<_>>(), [NodeId(10); 3]);
        assert_eq!(plan(&four_each(10), &nodes(0..11), false), []);
    }

    #[test]
    fn doors_are_evened_out_in_proportion_to_the_weights() {
        let weight = |node: NodeId| [2, 2, 8][node.0 as usize];
        let assignments = super::plan(&four_each(3), &nodes(0..3), true, (|_| 0, weight));
        assert_eq!(assignments.iter().map(|it| it.to).collect::<Vec<_>>(), [NodeId(2); 4]);
    }

    #[test]
    fn a_small_node_that_can_spare_no_door_keeps_no_large_ones_uneven() {
        let (counts, weight) = ([5, 43, 43, 36], |node: NodeId| [2, 16, 16, 16][node.0 as usize]);
        let places =
            (0..).zip(counts).flat_map(|(node, count)| vec![Place::At(NodeId(node)); count]);
        let assignments = super::plan(&doors(places), &nodes(0..4), true, (|_| 0, weight));
        assert_eq!(Vec::from_iter(assignments.iter().map(|it| it.to)), [NodeId(3); 4]);
    }

    #[test]
    fn any_plan_carried_out_is_even_and_leaves_nothing_to_plan() {
        for seed in 0..2000 {
            let mut random = fastrand::Rng::with_seed(seed);
            let eligible = nodes(0..random.u64(1..9));
            let mut doors = doors((0..random.usize(..40)).map(|_| match random.u64(..12) {
                11 => Place::Nowhere,
                node => Place::At(NodeId(node)),
            }));
            for assignment in plan(&doors, &eligible, true) {
                doors[usize::from(assignment.door.0.port())].1 = Place::At(assignment.to);
            }
            let count = |node| doors.iter().filter(|it| it.1 == Place::At(node)).count();
            let share = doors.len() / eligible.len();
            assert!(
                eligible.iter().all(|&it| (share..=share + 1).contains(&count(it))),
                "seed {seed}"
            );
            assert_eq!(plan(&doors, &eligible, true), [], "seed {seed}");
        }
    }
}
