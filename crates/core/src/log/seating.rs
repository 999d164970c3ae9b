//! Keeps any node from being given more logs than its disk is sized for.
//!
//! All writers want a replica in a small zone, and they choose at the same moment. So each works out from the view
//! whom all the others would choose. Nearer writers come first, until a node is full.

use crate::api::operator::Standing;
use crate::api::tuning::log::LOGS_PER_NODE;
use crate::cluster::view::{Member, View};
use crate::ids::NodeId;

/// The [`full_nodes`] for one writer. They change only with the set of active nodes.
#[derive(Default)]
pub(super) struct FullNodes {
    active: Vec<NodeId>,
    pub(super) nodes: Vec<NodeId>,
}

impl FullNodes {
    pub(super) fn update(&mut self, view: &View, writer: NodeId, replicas: usize) {
        let active = || view.members().filter(|it| it.standing == Standing::Active).map(Member::id);
        if !active().eq(self.active.iter().copied()) {
            *self = Self { active: active().collect(), nodes: full_nodes(view, writer, replicas) };
        }
    }
}

/// The nodes that have no room left for this writer's log.
pub(super) fn full_nodes(view: &View, writer: NodeId, replicas: usize) -> Vec<NodeId> {
    let ring = Vec::from_iter(view.members().filter(|it| it.standing == Standing::Active));
    let seats = seat(&Vec::from_iter(ring.iter().map(|it| it.zone)), replicas);
    let own =
        ring.iter().position(|it| it.id() == writer).map_or(&[][..], |at| &seats.replica_nodes[at]);
    let full = (0..ring.len()).filter(|at| seats.logs[*at] == LOGS_PER_NODE && !own.contains(at));
    full.map(|at| ring[at].id()).collect()
}

/// Nodes are named by their places on the ring.
struct Seats {
    /// For each writer.
    replica_nodes: Vec<Vec<usize>>,
    /// How many each node keeps.
    logs: Vec<usize>,
}

fn seat<Zone: Copy + Eq>(ring: &[Zone], replicas: usize) -> Seats {
    let nodes = 0..ring.len();
    let (mut replica_nodes, mut logs) =
        (Vec::from_iter(nodes.clone().map(|it| vec![it])), vec![1; ring.len()]);
    for wants_a_new_zone in [true, false] {
        let suits =
            |kept: &[usize], zone| !wants_a_new_zone || kept.iter().all(|it| ring[*it] != zone);
        let mut waiting = Vec::from_iter(nodes.clone());
        for distance in 1..ring.len() {
            // A writer that waits has fewer zones than `replicas`, so one of so many suits it.
            let mut open = Vec::new();
            for node in nodes.clone().filter(|it| logs[*it] < LOGS_PER_NODE) {
                if open.len() < replicas && !open.contains(&ring[node]) {
                    open.push(ring[node]);
                }
            }
            waiting.retain(|it| {
                replica_nodes[*it].len() < replicas
                    && open.iter().any(|zone| suits(&replica_nodes[*it], *zone))
            });
            if waiting.is_empty() {
                break;
            }
            for &writer in &waiting {
                let node = (writer + distance) % ring.len();
                let kept = &mut replica_nodes[writer];
                if logs[node] < LOGS_PER_NODE && !kept.contains(&node) && suits(kept, ring[node]) {
                    kept.push(node);
                    logs[node] += 1;
                }
            }
        }
    }
    Seats { replica_nodes, logs }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_node_has_too_many_logs_and_a_log_lacks_a_zone_only_if_that_is_full() {
        let sizes = [[24, 24, 1], [24, 24, 3], [133, 133, 134], [5, 5, 2], [20, 5, 5], [1, 1, 1]];
        for (seed, sizes) in (0..20).flat_map(|seed| sizes.map(|it| (seed, it))) {
            let mut ring = Vec::from_iter((0..3).flat_map(|zone| vec![zone; sizes[zone]]));
            fastrand::Rng::with_seed(seed).shuffle(&mut ring);
            let Seats { replica_nodes, logs } = seat(&ring, 3);
            assert!(
                logs.iter().all(|it| *it <= LOGS_PER_NODE)
                    && replica_nodes.iter().all(|it| it.len() == 3)
            );
            let zones = |kept: &[usize]| BTreeSet::from_iter(kept.iter().map(|it| ring[*it])).len();
            let in_all_zones = replica_nodes.iter().filter(|it| zones(it) == 3).count();
            assert_eq!(in_all_zones, ring.len().min(sizes[2] * LOGS_PER_NODE), "{sizes:?}");
        }
    }
}
