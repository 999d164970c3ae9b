//! Which way messages take to each peer: over their own link, or through a third node.
//!
//! This is only what is known. The top-level `detours` finds it out.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::windows::Window;
use crate::api::tuning::detours::{
    DETOUR_LASTS, NO_WAY_FOR, SILENCE_DESPITE_TCP, SILENCE_TO_DOUBT,
};
use crate::ids::NodeId;
use crate::time::Instant;

/// The way that a message takes.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Way {
    pub(crate) hop: Hop,
    /// How often its sender has changed its way to its receiver.
    pub(crate) number: u32,
}

/// What the node at the other end of a link is to a message.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Hop {
    #[default]
    Direct,
    /// It is to pass the message on, over its own link to that node.
    To(NodeId),
    /// It passes on what that node has sent.
    From(NodeId),
}

/// The ways to and from a peer, once there has been a detour.
#[derive(Debug, Default)]
struct Ways {
    out: u32,
    back: u32,
    /// The third node of the way back.
    back_via: Option<NodeId>,
}

/// A link that has yet to show that it carries messages both ways.
#[derive(Debug)]
pub(crate) struct Doubt {
    pub(crate) since: Instant,
    /// When there was last a message for that peer.
    pub(crate) needed_at: Instant,
    /// When the peer first answered through a third node.
    pub(crate) first_answer: Option<Instant>,
    pub(crate) next_knock: Instant,
    /// The node through which messages go instead, and when that way last worked.
    pub(crate) detour: Option<(NodeId, Instant)>,
}

/// What a peer was sent since it last said anything.
#[derive(Debug)]
struct Unanswered {
    first: Instant,
    last: Instant,
    /// When to ask whether TCP has delivered it, unless that is known of all of it.
    check_at: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct Paths {
    unanswered: FxHashMap<NodeId, Unanswered>,
    /// The peers whose links the driver has been asked to check.
    checking: BTreeSet<NodeId>,
    pub(crate) doubts: BTreeMap<NodeId, Doubt>,
    ways: FxHashMap<NodeId, Ways>,
    /// The peers to or from which messages may have been lost, since a way has changed.
    pub(crate) resets: BTreeSet<NodeId>,
    /// One for each peer that has been sent deliveries by a detour.
    pub(crate) windows: BTreeMap<NodeId, Window>,
}

impl Paths {
    /// Notes a message for a peer. Returns the node whose link it must take, and its way.
    pub(crate) fn take(&mut self, to: NodeId, now: Instant) -> (NodeId, Way) {
        let number = self.ways.get(&to).map_or(0, |it| it.out);
        match self.note_need(to, now) {
            Some(via) => (via, Way { hop: Hop::To(to), number }),
            None => (to, Way { hop: Hop::Direct, number }),
        }
    }

    /// Returns the third node of the detour to that peer, if there is one.
    fn note_need(&mut self, to: NodeId, now: Instant) -> Option<NodeId> {
        let Some(doubt) = self.doubts.get_mut(&to) else {
            let new = Unanswered { first: now, last: now, check_at: None };
            let mail = self.unanswered.entry(to).or_insert(new);
            (mail.last, mail.check_at) = (now, mail.check_at.or(Some(now + SILENCE_TO_DOUBT)));
            return None;
        };
        doubt.needed_at = now;
        doubt.detour.map(|(via, _)| via)
    }

    /// Gives the way to a peer a new number, since what was sent before may be lost or late.
    pub(crate) fn renumber(&mut self, to: NodeId) {
        self.ways.entry(to).or_default().out += 1;
        self.resets.insert(to);
    }

    /// Whether a message may be handled that has come by the way with this number. One that a later way has
    /// overtaken counts as lost, so that a peer's messages stay in order.
    pub(crate) fn admits(&mut self, from: NodeId, via: Option<NodeId>, number: u32) -> bool {
        let known = self.ways.get(&from).map_or(0, |it| it.back);
        if number > known {
            let ways = self.ways.entry(from).or_default();
            (ways.back, ways.back_via) = (number, via);
            self.resets.insert(from);
        }
        number >= known
    }

    /// The peers whose messages go through this node, one way or both.
    pub(crate) fn behind(&self, via: NodeId) -> BTreeSet<NodeId> {
        let out = self.doubts.iter().filter(|(_, it)| it.detour.is_some_and(|it| it.0 == via));
        let back = self.ways.iter().filter(|(_, it)| it.back_via == Some(via));
        out.map(|(node, _)| *node).chain(back.map(|(node, _)| *node)).collect()
    }

    /// Whether the peer is reached through a third node, and not directly.
    pub(crate) fn has_detour(&self, to: NodeId, now: Instant) -> bool {
        self.doubts.get(&to).is_some_and(|it| it.working_detour(now).is_some())
    }

    /// The peers whose detours are working off many deliveries. One that no longer answers must hold up nobody.
    pub(crate) fn slow_detours(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let shut = self.windows.iter().filter(|(_, it)| it.is_shut()).map(|(node, _)| *node);
        shut.filter(move |it| self.has_detour(*it, now))
    }

    /// Whether the peer answers no knock by any way. A new doubt says nothing, since one lost packet raises it.
    pub(crate) fn has_lost(&self, to: NodeId, now: Instant) -> bool {
        self.doubts.get(&to).is_some_and(|it| now.since(it.silent_since()) >= DETOUR_LASTS)
    }

    pub(crate) fn lost(&self, now: Instant) -> Vec<NodeId> {
        self.doubts.keys().copied().filter(|it| self.has_lost(*it, now)).collect()
    }

    /// Whether any messages of this node's go through a third node.
    pub(crate) fn has_detours(&self) -> bool {
        self.doubts.values().any(|it| it.detour.is_some())
    }

    pub(crate) fn hear(&mut self, from: NodeId) {
        self.unanswered.remove(&from);
    }

    pub(crate) fn doubt(&mut self, node: NodeId, now: Instant) -> &mut Doubt {
        let new =
            Doubt { since: now, needed_at: now, first_answer: None, next_knock: now, detour: None };
        self.doubts.entry(node).or_insert(new)
    }

    /// The peers whose links are due to be checked, since they have said nothing after a message.
    pub(crate) fn poll_silent(&mut self, now: Instant) -> Vec<NodeId> {
        let mut silent = Vec::new();
        self.unanswered.retain(|node, mail| {
            if mail.check_at.is_some_and(|at| at <= now) {
                silent.push(*node);
                mail.check_at = Some(mail.last + SILENCE_TO_DOUBT).filter(|at| *at > now);
            }
            now < mail.last + NO_WAY_FOR
        });
        silent
    }

    /// Doubts a peer that owes an answer, if it has long said nothing at all. A proxy between the two
    /// nodes acknowledges packets that it can't pass on.
    pub(crate) fn doubt_if_long_silent(&mut self, node: NodeId, now: Instant) {
        if self.unanswered.get(&node).is_some_and(|it| now.since(it.first) >= SILENCE_DESPITE_TCP) {
            self.doubt(node, now);
        }
    }

    /// Returns whether the driver must be asked to check the link.
    pub(crate) fn begin_check(&mut self, node: NodeId) -> bool {
        !self.doubts.contains_key(&node) && self.checking.insert(node)
    }

    /// Doubts a link whose packets are being lost. Returns whether that check was asked for here.
    pub(crate) fn end_check(&mut self, node: NodeId, is_acknowledged: bool, now: Instant) -> bool {
        let was_asked = self.checking.remove(&node);
        if was_asked && !is_acknowledged {
            self.doubt(node, now);
        }
        was_asked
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
