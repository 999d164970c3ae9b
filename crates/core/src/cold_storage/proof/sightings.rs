//! An upload counts only once other nodes have seen it.
//!
//! Nothing tells a node that its bucket's name now leads to a copy. Until its next proof it would store checkpoints
//! there, and trim the log that has the same turns. The cluster's store is the one that most verifiers have, so an
//! upload waits until most of them have seen it, however long that takes. In a large cluster that would be too
//! much work for so few. There they are asked only if the node's neighbours don't all see it.

use std::collections::{BTreeMap, BTreeSet};

use super::verdict::verifiers;
use crate::api::objects::{ObjectError, RequestId};
use crate::api::tuning::objects::{LOOK_AGAIN_AFTER, LOOKERS, STORE_AWAY_AFTER, VERIFIERS};
use crate::cluster::view::Member;
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::store::{ProofMessage, Sight};
use crate::requests::UNPROVEN;
use crate::time::Instant;

struct Unseen {
    upload: RequestId,
    key: String,
    /// The neighbours that may stand in for the verifiers. There are enough of them, or none.
    lookers: Vec<NodeId>,
    heard: BTreeMap<NodeId, Sight>,
    /// When the verifiers are next asked.
    ask_at: Instant,
}

/// This node's questions, by their numbers.
#[derive(Default)]
pub(super) struct Sightings {
    unseen: BTreeMap<u64, Unseen>,
    asked: u64,
}

impl Sightings {
    pub(super) fn hear(&mut self, cx: &mut Context, from: NodeId, number: u64, sight: Sight) {
        let Some(unseen) = self.unseen.get_mut(&number) else { return };
        unseen.heard.insert(from, sight);
        unseen.ask_at = unseen.ask_at.min(cx.after(LOOK_AGAIN_AFTER));
        cx.wake_now();
    }

    pub(super) fn advance(&mut self, cx: &mut Context) {
        for (upload, key) in std::mem::take(&mut cx.store.unseen) {
            let (lookers, heard) = (lookers(cx), BTreeMap::from([(cx.me.id, Sight::Found)]));
            // A store that is slow for all neighbours is no reason to burden the verifiers.
            let is_large = cx.view.totals.living > VERIFIERS && !lookers.is_empty();
            let patience = if is_large { STORE_AWAY_AFTER } else { LOOK_AGAIN_AFTER };
            self.asked += 1;
            let unseen = Unseen { upload, key, lookers, heard, ask_at: cx.after(patience) };
            let others = if is_large { Vec::new() } else { verifiers(cx) };
            unseen.ask(cx, self.asked, others);
            self.unseen.insert(self.asked, unseen);
        }
        self.unseen.retain(|number, unseen| unseen.goes_on(cx, *number));
    }
}

impl Unseen {
    fn goes_on(&mut self, cx: &mut Context, number: u64) -> bool {
        if !cx.store.is_unseen(self.upload) {
            return false;
        }
        if !cx.store.is_proven {
            return self.fail(cx, UNPROVEN.into());
        }
        let has_found = |node: &NodeId| self.heard.get(node) == Some(&Sight::Found);
        let is_seen = (!self.lookers.is_empty() && self.lookers.iter().all(has_found))
            || are_most(verifiers(cx).iter().map(|it| self.heard.get(it).copied()));
        if is_seen && !cx.store.is_checked(self.upload) {
            return true;
        }
        if is_seen {
            cx.store.confirm_upload(self.upload);
            cx.wake_now();
            return false;
        }
        if !cx.is_past(self.ask_at) {
            return true;
        }
        if let Some((&node, _)) = self.heard.iter().find(|(_, it)| **it == Sight::Missing) {
            let why = format!("{} doesn't find what this node has stored", cx.view.name(node));
            return self.fail(cx, why);
        }
        self.lookers = lookers(cx);
        self.ask(cx, number, verifiers(cx));
        self.ask_at = cx.after(LOOK_AGAIN_AFTER);
        true
    }

    /// Asks the lookers, and these `others`.
    fn ask(&self, cx: &mut Context, number: u64, others: Vec<NodeId>) {
        let nodes = BTreeSet::from_iter(others.into_iter().chain(self.lookers.clone()));
        for node in nodes.into_iter().filter(|it| self.heard.get(it) != Some(&Sight::Found)) {
            let key = self.key.clone();
            cx.send(node, Traffic::Proof(ProofMessage::Look { number, key }));
        }
    }

    /// Has it stored again, since the name may lead to the cluster's store by then.
    fn fail(&self, cx: &mut Context, why: String) -> bool {
        cx.store.handle(self.upload, Err(ObjectError::Unavailable(why)), cx.now.instant);
        false
    }
}

/// Whether most verifiers have found an object, by what each has said. Half will do if the store fails all the
/// others, or one node without the store would stop a cluster of two.
fn are_most(sights: impl Iterator<Item = Option<Sight>>) -> bool {
    let sights = Vec::from_iter(sights.filter(|it| *it != Some(Sight::Unproven)));
    let count = |sight| sights.iter().filter(|it| **it == Some(sight)).count();
    let found = count(Sight::Found);
    2 * found > sights.len() || (2 * found == sights.len() && count(Sight::NoStore) == found)
}

/// Those of other zones come first, since a zone's machines may all be led to one copy. A node without the directory
/// may not know them, and all the verifiers in its view may be gone. Fewer will do if they and this node are most of the cluster.
fn lookers(cx: &Context) -> Vec<NodeId> {
    let mut neighbours = Vec::from_iter(cx.pinging().filter(|it| !cx.view.is_dead(*it)));
    let rank = |it: &Member| (!it.is_well(), it.identity().zone == cx.me.zone);
    neighbours.sort_by_key(|it| cx.view.member(*it).map_or((false, true), rank));
    neighbours.truncate(LOOKERS);
    if neighbours.len() < LOOKERS.min(cx.view.totals.living / 2) { Vec::new() } else { neighbours }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_verifier_that_has_found_an_upload_speaks_for_it() {
        use Sight::{Found, Missing, NoStore, Unproven};
        let counts = |said: &[Sight], silent| {
            are_most(said.iter().copied().map(Some).chain(std::iter::repeat_n(None, silent)))
        };
        assert!(counts(&[Found], 0) && counts(&[Found, Found], 1) && counts(&[Found; 3], 2));
        assert!(!counts(&[Found], 1) && !counts(&[Found, Found], 2) && !counts(&[Found, Found], 3));
        assert!(!counts(&[Found, Missing], 0) && !counts(&[Found, Found, Missing, NoStore], 0));
        assert!(counts(&[Found, NoStore], 0) && !counts(&[Found, NoStore, NoStore], 0));
        assert!(counts(&[Found, Unproven, Unproven], 0) && !counts(&[Found, Unproven], 1));
    }
}
