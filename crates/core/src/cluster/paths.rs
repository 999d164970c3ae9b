//! Which way mail takes to each peer: over their own link, or through a third node.
//!
//! This is only what is known. The top-level `detours` finds it out.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::api::tuning::detours::{DETOUR_LASTS, SILENCE_TO_DOUBT};
use crate::ids::NodeId;
use crate::time::Instant;

/// A link that has yet to show that it carries messages both ways.
#[derive(Debug)]
pub(crate) struct Doubt {
    pub(crate) since: Instant,
    /// When there was last mail for that peer.
    pub(crate) needed_at: Instant,
    /// When the peer first answered through a third node.
    pub(crate) first_answer: Option<Instant>,
    /// The node through which mail goes instead, and when that way last worked.
    pub(crate) detour: Option<(NodeId, Instant)>,
}

#[derive(Debug, Default)]
pub(crate) struct Paths {
    /// The peers that were sent mail and have said nothing since, each with the time of the first.
    unanswered: FxHashMap<NodeId, Instant>,
    pub(crate) doubts: BTreeMap<NodeId, Doubt>,
}

impl Paths {
    /// Notes mail for a peer, and returns the node that it must go through, if any.
    pub(crate) fn take(&mut self, to: NodeId, now: Instant) -> Option<NodeId> {
        let Some(doubt) = self.doubts.get_mut(&to) else {
            self.unanswered.entry(to).or_insert(now);
            return None;
        };
        doubt.needed_at = now;
        doubt.detour.map(|(via, _)| via)
    }

    /// Whether the peer is reached through a third node, and not directly.
    pub(crate) fn has_detour(&self, to: NodeId, now: Instant) -> bool {
        self.doubts.get(&to).is_some_and(|it| it.working_detour(now).is_some())
    }

    /// Whether the peer answers no knock by any way. A new doubt says nothing, since each resend raises one.
    pub(crate) fn has_lost(&self, to: NodeId, now: Instant) -> bool {
        self.doubts.get(&to).is_some_and(|it| now.since(it.silent_since()) >= DETOUR_LASTS)
    }

    /// Whether any mail of this node's goes through a third node.
    pub(crate) fn has_detours(&self) -> bool {
        self.doubts.values().any(|it| it.detour.is_some())
    }

    pub(crate) fn hear(&mut self, from: NodeId) {
        self.unanswered.remove(&from);
    }

    pub(crate) fn doubt(&mut self, node: NodeId, now: Instant) -> &mut Doubt {
        let new = Doubt { since: now, needed_at: now, first_answer: None, detour: None };
        self.doubts.entry(node).or_insert(new)
    }

    pub(crate) fn doubt_the_silent(&mut self, now: Instant) {
        let silent = self.unanswered.extract_if(|_, sent| now.since(*sent) >= SILENCE_TO_DOUBT);
        for (node, _) in Vec::from_iter(silent) {
            self.doubt(node, now);
        }
    }
}

impl Doubt {
    /// Since when no way has worked.
    pub(crate) fn silent_since(&self) -> Instant {
        self.detour.map_or(self.since, |(_, worked_at)| worked_at)
    }

    /// The node of the detour, if that has lately worked.
    pub(crate) fn working_detour(&self, now: Instant) -> Option<NodeId> {
        self.detour.filter(|(_, at)| now.since(*at) < DETOUR_LASTS).map(|(via, _)| via)
    }
}
