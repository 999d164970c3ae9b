//! How far away the other zones are.
//!
//! A node's round trips within its zone show how well its network is. If it has no quick peer there, only those
//! to other zones are left, and what they have always taken is distance.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::tuning::health::STANDS_OUT;
use crate::context::Context;
use crate::ids::NodeId;
use crate::load::Vitals;

/// The shortest round trip to each other zone, in any round of checkups.
#[derive(Debug, Default)]
pub(super) struct Distances(BTreeMap<Option<String>, Duration>);

impl Distances {
    /// Returns the figures of the network, from a round's mean round trip to each peer.
    pub(super) fn end_round(
        &mut self,
        cx: &Context,
        round_trips: impl Iterator<Item = (NodeId, Duration)>,
    ) -> Vitals {
        let (mut near, mut far) = (Vec::new(), Vec::new());
        for (node, took) in round_trips {
            match cx.view.member(node).map(|it| &it.identity().zone).filter(|it| **it != cx.me.zone)
            {
                // Zero stands for a peer that has yet to answer.
                Some(zone) if !took.is_zero() => {
                    let least = self.0.entry(zone.clone()).and_modify(|it| *it = took.min(*it));
                    far.push((took, *least.or_insert(took)));
                }
                _ => near.push(took),
            }
        }
        let (near, far) = (near.into_iter().min(), far.into_iter().min());
        let is_alone = |took: Duration| near.is_none_or(|it| it > took + STANDS_OUT.1);
        Vitals {
            round_trip: near.into_iter().chain(far.map(|it| it.0)).min().unwrap_or_default(),
            lag: far.map_or(Duration::ZERO, |(took, least)| took - least),
            distance: far.filter(|it| is_alone(it.0)).map(|(_, least)| least),
            ..Vitals::default()
        }
    }
}
