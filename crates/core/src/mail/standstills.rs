//! Remembers for the status whose actors have long left this node's mail unacknowledged.
//!
//! The sender sees that whatever the cause is, even if the mail has never reached its actor.

use std::collections::BTreeMap;

use crate::api::tuning::operator::TICKS_A_STANDSTILL_LASTS;
use crate::ids::NodeId;

/// Each owner, with the ticks since one of its actors was last found so.
#[derive(Debug, Default)]
pub(crate) struct Standstills(BTreeMap<NodeId, u32>);

impl Standstills {
    pub(crate) fn note(&mut self, owner: NodeId) {
        self.0.insert(owner, 0);
    }

    pub(crate) fn tick(&mut self) {
        self.0.values_mut().for_each(|ticks| *ticks += 1);
        self.0.retain(|_, ticks| *ticks <= TICKS_A_STANDSTILL_LASTS);
    }

    pub(crate) fn owners(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }
}
