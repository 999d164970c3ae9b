//! What a watcher hears of a silent node through others.
//!
//! Two watchers may both have lost a node that works, as when two zones lose only each other. Its next run would
//! be no better off. So they also knock through its other watchers and the replicas of its log. One that has actors
//! or doors counts only while its log commits, since those must otherwise be recovered elsewhere.

use std::collections::BTreeSet;

use super::watchers;
use crate::api::tuning::liveness::{
    FOREIGN_WATCHERS, TICKS_BETWEEN_PINGS, TICKS_FOR_INDIRECT_PROBE,
};
use crate::cluster::view::Member;
use crate::context::Context;
use crate::ids::NodeId;

/// One watcher's questions about one node, since its last pong.
#[derive(Debug, Default)]
pub(super) struct IndirectProbe {
    asking_ticks: u32,
    /// Since it last said that it works.
    pub(super) ticks_since_answer: Option<u32>,
    /// Whether it has last said that it doesn't. Its log may be about to find a detour, so it gets more time.
    pub(super) lacks_lease: bool,
}

impl IndirectProbe {
    /// To be called at each tick in which the node is in doubt. It `is_cut` if its packets are lost or its dials refused.
    pub(super) fn tick(&mut self, cx: &mut Context, node: NodeId, is_cut: bool) {
        if self.asking_ticks.is_multiple_of(TICKS_BETWEEN_PINGS) {
            ask(cx, node, is_cut);
        }
        self.asking_ticks += 1;
        self.ticks_since_answer.iter_mut().for_each(|ticks| *ticks += 1);
    }

    pub(super) fn is_sought(&self) -> bool {
        self.asking_ticks > 0
    }

    /// Whether an answer has had time to come, and none has of late.
    pub(super) fn is_lacking(&self) -> bool {
        self.asking_ticks > TICKS_FOR_INDIRECT_PROBE
            && !self.lacks_lease
            && self.ticks_since_answer.is_none_or(|ticks| ticks > 3 * TICKS_BETWEEN_PINGS)
    }
}

fn ask(cx: &mut Context, node: NodeId, is_cut: bool) {
    // The watcher may be the one that is cut off, and live on only by its own replicas.
    let both = [node, cx.me.id].into_iter().filter_map(|it| cx.view.member(it));
    let replica_nodes = both.flat_map(|it| it.replica_nodes());
    // Those may all be in the two zones that have lost each other, but for one that has just died.
    let near = watchers::within_reach(&cx.view, node).map(Member::id);
    let apart = near.filter(|it| is_cut && cx.view.is_in_a_third_zone(*it, [cx.me.id, node]));
    let witnesses = watchers::of(&cx.view, node).chain(apart.take(FOREIGN_WATCHERS));
    for witness in BTreeSet::from_iter(replica_nodes.chain(witnesses)) {
        cx.knock_through(witness, node, false);
    }
}
