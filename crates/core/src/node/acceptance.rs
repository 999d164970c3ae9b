//! An operator's order to use a store that lacks this node's last checkpoint.
//!
//! The node's recovery needs the lost objects until its log starts at a checkpoint that was cut after the order.

use super::Node;
use crate::hosts::HostOrder;
use crate::ids::Index;

pub(super) const STORES_ANEW: &str = "it stores its actors anew, and would lose them if it stopped now; \
    that needs the directory, and `decant accept-store` at the other nodes too";

#[derive(Clone, Copy)]
pub(super) enum Acceptance {
    /// The hosts may be taking a cut that they were asked for before the order.
    Ordered,
    /// The log has yet to start at this batch or later.
    Trimming(Index),
}

impl Node {
    pub(super) fn accept_store(&mut self) {
        self.proof.accept_store(&mut self.cx);
        self.hosts.checkpoints.forget_index();
        self.hosts.order(&mut self.cx, HostOrder::StoreAllAnew);
        self.collector.hurry();
        self.acceptance = Some(Acceptance::Ordered);
    }

    /// The order may have come before the node noticed, or before it took a checkpoint for stored that is lost too.
    pub(super) fn renew_acceptance(&mut self) {
        if self.acceptance.is_some() && self.cx.store.is_stale() {
            self.accept_store();
        }
    }

    pub(super) fn advance_acceptance(&mut self) {
        self.acceptance = match self.acceptance {
            _ if self.chain.is_closed() => None,
            // The open batch may begin with an earlier cut.
            Some(Acceptance::Ordered) if !self.hosts.is_cutting => {
                Some(Acceptance::Trimming(self.log.open_batch().next()))
            }
            Some(Acceptance::Trimming(first)) if self.log.start() >= first => None,
            acceptance => acceptance,
        };
    }

    /// The batch up to which the log must be trimmed at once.
    pub(super) fn trim_for_acceptance(&self) -> Option<Index> {
        match self.acceptance? {
            Acceptance::Ordered => None,
            Acceptance::Trimming(first) => Some(first),
        }
    }
}
