//! The nodes that a node turns to when any other would do: as a proxy, as a detour, or as a new replica.
//!
//! Those needs arise in every tick of a cluster that is late. In a large cluster a random node would cost a new link each
//! time, and the handshakes would make it later still. So there each node keeps to a few *contacts*. They are spread over the
//! whole cluster, and are replaced one by one, in case all of them share the node's trouble.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::view::View;
use crate::api::tuning::fleet::{CONTACTS, CONTACTS_LAST};
use crate::ids::NodeId;
use crate::time::Instant;

/// Up to `all_link_up_to` members, these are all other active nodes.
pub(crate) fn of(view: &View, me: NodeId, all_link_up_to: usize, now: Instant) -> Vec<NodeId> {
    let others = Vec::from_iter(view.active().map(|it| it.id()).filter(|node| *node != me));
    if view.member_count() <= all_link_up_to { others } else { choose(others, me, now) }
}

fn choose(mut others: Vec<NodeId>, me: NodeId, now: Instant) -> Vec<NodeId> {
    let span = CONTACTS_LAST.as_micros() as u64;
    others.sort_by_cached_key(|node| {
        let mut random = fastrand::Rng::with_seed(FxBuildHasher.hash_one((me, node)));
        let round = (now.0 + random.u64(..span)) / span;
        fastrand::Rng::with_seed(random.u64(..) ^ round).u64(..)
    });
    others.truncate(CONTACTS);
    others
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::api::tuning::liveness::TICK;

    #[test]
    fn a_node_keeps_to_few_contacts_and_in_time_tries_others() {
        let met_in = |ticks| {
            let at =
                |tick| choose((2..1000).map(NodeId).collect(), NodeId(1), Instant(0) + TICK * tick);
            BTreeSet::from_iter((0..ticks).step_by(10).flat_map(at)).len()
        };
        let counts = [met_in(1), met_in(300), met_in(6000)];
        assert!(
            counts[0] == CONTACTS && counts[1] < 2 * CONTACTS && counts[2] > 3 * CONTACTS,
            "{counts:?}"
        );
    }
}
