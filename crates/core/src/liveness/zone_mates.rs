//! Round trips within a node's own zone.
//!
//! By chance, all that a node watches may be in distant zones. It would then seem slower than its neighbours.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::tuning::liveness::ZONE_MATES;
use crate::cluster::view::{Member, View};
use crate::ids::NodeId;
use crate::load::Mean;

/// The nodes that it pings only to time them.
#[derive(Debug, Default)]
pub(super) struct ZoneMates(BTreeMap<NodeId, Mean>);

impl ZoneMates {
    pub(super) fn choose(&mut self, view: &View, me: NodeId, watched: &[NodeId]) {
        let zone = view.member(me).filter(|it| it.is_working()).map(|it| it.zone);
        let near = view.ring_after(me).rev().filter(|it| it.is_working() && Some(it.zone) == zone);
        let mates = near.take(ZONE_MATES).map(Member::id).filter(|it| !watched.contains(it));
        self.0 = mates.map(|it| (it, self.0.remove(&it).unwrap_or_default())).collect();
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub(super) fn note(&mut self, node: NodeId, took: Duration) {
        self.0.entry(node).and_modify(|mean| mean.note(took));
    }

    /// The mean round trip to each that has answered in this round of checkups.
    pub(super) fn end_round(&mut self) -> impl Iterator<Item = (NodeId, Duration)> {
        self.0.iter_mut().filter_map(|(node, mean)| Some((*node, mean.take()?)))
    }
}
