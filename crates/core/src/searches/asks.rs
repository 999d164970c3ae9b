//! The questions that owners have yet to answer. None is repeated while it may still be waiting, and each
//! owner has only so many, so a slow one gets no more work for being slow.

use std::collections::BTreeMap;

use crate::api::tuning::tags::{ASKED_AT_ONCE, FIND_AGAIN, FIND_PATIENCE};
use crate::context::Context;
use crate::ids::{NodeId, Range};
use crate::peer::Traffic;
use crate::peer::search::{Ask, SearchMessage};
use crate::time::Instant;
use crate::version::Gate;

#[derive(Default)]
pub(super) struct Asks {
    /// By the query's number and the owner.
    open: BTreeMap<(u64, NodeId), Open>,
    /// Their weight at each owner.
    weights: BTreeMap<NodeId, usize>,
}

struct Open {
    /// What the query last wanted of that owner.
    ranges: Vec<Range>,
    weight: usize,
    /// Each of the owner's hosts answers once.
    answers_left: usize,
    has_helped: bool,
    lost_at: Instant,
}

fn is_out_of_reach(cx: &Context, owner: NodeId) -> bool {
    cx.view.is_dead(owner) || cx.paths.has_lost(owner, cx.now.instant)
}

impl Asks {
    /// Returns false if the owner has no room for it. A query's `is_first` questions may turn out to be needless,
    /// and so leave room for the others.
    pub(super) fn send(
        &mut self,
        cx: &mut Context,
        (gate, ask): (Gate<20>, &Ask),
        (to, ranges): (NodeId, Vec<Range>),
        is_first: bool,
    ) -> bool {
        if let Some(open) = self.open.get_mut(&(ask.number, to)) {
            open.ranges = ranges;
            return true;
        } else if ranges.is_empty() || is_out_of_reach(cx, to) {
            return true;
        }
        let (total, weight) = (self.weights.entry(to).or_default(), super::weight(ask));
        if *total >= if is_first { ASKED_AT_ONCE } else { 2 * ASKED_AT_ONCE } {
            return false;
        }
        *total += weight;
        // A host of version 20 stays silent if it has nothing to say.
        let owner = cx.view.member(to).map(|it| it.identity());
        let (answers_left, patience) =
            match owner.filter(|it| it.versions.newest.gate::<21>().is_some()) {
                Some(owner) => (owner.hosts.max(1), FIND_PATIENCE),
                None => (1, FIND_AGAIN.1),
            };
        let question = SearchMessage::Ask(Box::new(Ask { ranges: ranges.clone(), ..ask.clone() }));
        cx.send(to, Traffic::Search(gate, question));
        let open =
            Open { ranges, weight, answers_left, has_helped: false, lost_at: cx.after(patience) };
        self.open.insert((ask.number, to), open);
        true
    }

    /// Counts an answer. After the last, it returns the question's ranges if any answer `has_helped`.
    pub(super) fn answered(&mut self, key: (u64, NodeId), has_helped: bool) -> Option<Vec<Range>> {
        let open = self.open.get_mut(&key)?;
        (open.answers_left, open.has_helped) =
            (open.answers_left - 1, open.has_helped || has_helped);
        (open.answers_left == 0)
            .then(|| self.close(key))
            .filter(|it| it.has_helped)
            .map(|it| it.ranges)
    }

    pub(super) fn any_for(&self, number: u64) -> bool {
        self.open.range((number, NodeId(0))..=(number, NodeId(u64::MAX))).next().is_some()
    }

    /// Forgets those that can have no answer any more, and all to the node whose link `was_reset`.
    pub(super) fn forget_lost(&mut self, cx: &Context, was_reset: Option<NodeId>) {
        let is_lost = |to, open: &Open| {
            Some(to) == was_reset || cx.is_past(open.lost_at) || is_out_of_reach(cx, to)
        };
        let lost = self.open.iter().filter(|((_, to), open)| is_lost(*to, open));
        for key in Vec::from_iter(lost.map(|(key, _)| *key)) {
            self.close(key);
        }
    }

    fn close(&mut self, key @ (_, owner): (u64, NodeId)) -> Open {
        let open = self.open.remove(&key).expect("it is open");
        let total = self.weights.get_mut(&owner).expect("it was counted");
        *total -= open.weight;
        if *total == 0 {
            self.weights.remove(&owner);
        }
        open
    }
}
