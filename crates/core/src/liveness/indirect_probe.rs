//! What a watcher hears of a silent node through others.
//!
//! Two watchers may both have lost a node that works, as when two zones lose only each other. Its next run would
//! be no better off. So they also ask for it through its other watchers and the replicas of its log. One that has actors
//! or doors answers only while its log commits, since those must otherwise be recovered elsewhere.

use std::collections::BTreeSet;

use super::watchers;
use crate::api::tuning::liveness::{TICKS_BETWEEN_PINGS, TICKS_FOR_INDIRECT_PROBE};
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::liveness::LivenessMessage;

/// One watcher's questions about one node, since its last pong.
#[derive(Debug, Default)]
pub(super) struct IndirectProbe {
    asking_ticks: u32,
    pub(super) ticks_since_answer: Option<u32>,
}

impl IndirectProbe {
    /// To be called at each tick in which the node is in doubt.
    pub(super) fn tick(&mut self, cx: &mut Context, node: NodeId) {
        if self.asking_ticks.is_multiple_of(TICKS_BETWEEN_PINGS) {
            ask(cx, node);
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
            && self.ticks_since_answer.is_none_or(|ticks| ticks > 3 * TICKS_BETWEEN_PINGS)
    }
}

fn ask(cx: &mut Context, node: NodeId) {
    let watcher = cx.me.id;
    // The watcher may be the one that is cut off, and live on only by its own replicas.
    let both = [node, watcher].into_iter().filter_map(|it| cx.view.member(it));
    let replica_nodes = both.flat_map(|it| it.replica_nodes()).filter(|it| *it != node);
    let witnesses = BTreeSet::from_iter(replica_nodes.chain(watchers::of(&cx.view, node)));
    for witness in witnesses.into_iter().filter(|it| *it != watcher) {
        cx.send(witness, Traffic::Liveness(LivenessMessage::Inquiry { watcher, node }));
    }
}
