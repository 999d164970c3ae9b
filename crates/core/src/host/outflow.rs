//! The bound on the deliveries that a node's actors have made, and that have yet to leave it.
//!
//! One small input to a large room makes a delivery for each member, far faster than gateways take them.
//! They wait for their commit, and then on the links. While too many do, the actors that make many get no
//! visit, whatever has caused their turns. So their mail waits, and then its senders do.
//!
//! No channel's window bounds the patches of views. So an actor that sends any waits for its slow links too.

use std::collections::BTreeMap;

use crate::api::tuning::credit::{FEW_DELIVERIES, SHORTAGE_LASTS};
use crate::context::Context;
use crate::ids::NodeId;
use crate::log::ChunkNumber;
use crate::mail::{News, Outgoing};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Outflow {
    /// How many wait for each batch of the log, and for all.
    held: BTreeMap<ChunkNumber, usize>,
    pub(super) all_held: usize,
    /// How many may wait at this host.
    room: usize,
    /// The nodes whose links have much mail waiting.
    slow_links: Vec<NodeId>,
    has_eased: bool,
    short_until: Instant,
}

/// The nodes that an actor's last visit made many deliveries for, or views.
#[derive(Default)]
pub(super) struct Audience {
    nodes: Box<[NodeId]>,
    is_large: bool,
}

impl Audience {
    /// Adds that of a later part of the same visit.
    pub(super) fn include(&mut self, later: Self) {
        let others = later.nodes.iter().filter(|node| !self.nodes.contains(node));
        self.nodes = self.nodes.iter().chain(others).copied().collect();
        self.is_large |= later.is_large;
    }
}

impl Outflow {
    /// Counts the outputs of a visit, which leave once this batch is committed.
    pub(super) fn hold(&mut self, batch: ChunkNumber, outputs: &[Outgoing]) -> Audience {
        let dispatches = outputs.iter().filter_map(|output| match output {
            Outgoing::ToGateway(node, dispatch) => Some((*node, dispatch)),
            _ => None,
        });
        let count: usize = dispatches.clone().map(|(_, it)| it.to.len()).sum();
        let is_large = count > FEW_DELIVERIES;
        if is_large {
            *self.held.entry(batch).or_default() += count;
            self.all_held += count;
        } else if !dispatches.clone().any(|(_, it)| matches!(it.news, News::View(_))) {
            return Audience::default();
        }
        let mut nodes = Vec::from_iter(dispatches.map(|(node, _)| node));
        nodes.sort_unstable();
        nodes.dedup();
        Audience { nodes: nodes.into(), is_large }
    }

    pub(super) fn set_slow_links(&mut self, nodes: Vec<NodeId>) {
        (self.slow_links, self.has_eased) = (nodes, true);
    }

    /// Forgets what is committed. Returns whether an actor that had to wait may go on now.
    pub(super) fn release(
        &mut self,
        is_committed: impl Fn(ChunkNumber) -> bool,
        room: usize,
    ) -> bool {
        let was_full = self.is_full();
        self.room = room;
        while let Some(first) = self.held.first_entry().filter(|it| is_committed(*it.key())) {
            self.all_held -= first.remove();
        }
        std::mem::take(&mut self.has_eased) || (was_full && !self.is_full())
    }

    fn is_full(&self) -> bool {
        self.all_held > self.room
    }

    pub(super) fn holds_up(&self, Audience { nodes, is_large }: &Audience) -> bool {
        (self.is_full() && *is_large) || self.slow_links.iter().any(|node| nodes.contains(node))
    }

    pub(super) fn note_shortage(&mut self, cx: &Context) {
        self.short_until = cx.after(SHORTAGE_LASTS);
    }

    /// Whether an actor has lately had to wait.
    pub(super) fn is_short(&self, cx: &Context) -> bool {
        !cx.is_past(self.short_until)
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::{Binding, Code, Failure};

    use super::*;
    use crate::api::tuning::credit::HELD_DELIVERIES;
    use crate::ids::SessionId;
    use crate::mail::Receipt;
    use crate::mail::views::{Version, ViewNews};

    fn deliveries(node: u64, count: usize) -> Vec<Outgoing> {
        let receipt = Receipt::of_refusal(SessionId(1), Binding(0), 0);
        let news = News::Closed(Failure::new(Code::Ended, ""));
        (0..count).map(|_| Outgoing::news(NodeId(node), receipt, news.clone())).collect()
    }

    #[test]
    fn an_actor_with_one_viewer_waits_for_a_slow_link_but_not_for_the_commits_of_others() {
        let (base, version, body) = (Version(1), Version(2), "patch".into());
        let news = News::View(ViewNews::Change { base, version, is_whole: false, body });
        let receipt = Receipt::of_refusal(SessionId(1), Binding(0), 0);
        let mut outflow = Outflow::default();
        let room = outflow.hold(ChunkNumber(1), &[Outgoing::news(NodeId(1), receipt, news)]);
        outflow.hold(ChunkNumber(1), &deliveries(1, HELD_DELIVERIES + 1));
        assert!(!outflow.holds_up(&room));
        outflow.set_slow_links(vec![NodeId(1)]);
        assert!(outflow.holds_up(&room));
    }

    #[test]
    fn only_actors_that_deliver_much_wait_and_only_for_their_own_links() {
        let mut outflow = Outflow { room: HELD_DELIVERIES, ..Outflow::default() };
        let small = outflow.hold(ChunkNumber(1), &deliveries(1, FEW_DELIVERIES));
        let elsewhere = outflow.hold(ChunkNumber(1), &deliveries(2, 100));
        let large = outflow.hold(ChunkNumber(2), &deliveries(1, HELD_DELIVERIES + 1));
        let held_up =
            |outflow: &Outflow| [&small, &elsewhere, &large].map(|it| outflow.holds_up(it));
        assert!(!outflow.release(|it| it.0 <= 1, HELD_DELIVERIES));
        assert_eq!(held_up(&outflow), [false, true, true]);
        assert!(outflow.release(|it| it.0 <= 2, HELD_DELIVERIES));
        outflow.set_slow_links(vec![NodeId(1)]);
        assert_eq!(held_up(&outflow), [false, false, true]);
        outflow.set_slow_links(Vec::new());
        assert!(outflow.release(|it| it.0 <= 2, HELD_DELIVERIES));
        assert_eq!(held_up(&outflow), [false; 3]);
    }
}
