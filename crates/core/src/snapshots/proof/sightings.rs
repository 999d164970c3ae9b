//! An upload counts only once a neighbour has seen it.
//!
//! Nothing tells a node that its bucket's name now leads to a copy. Until its next proof it would store checkpoints
//! there, and trim the log that has the same turns. Neighbours that are silent or lack the store hold no upload up for long,
//! so only a second fault lets one through unseen.

use std::collections::BTreeMap;

use crate::api::objects::{ObjectError, ObjectRequest, RequestId};
use crate::api::tuning::objects::{LOOKERS, SEEN_WITHIN};
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::store::ProofMessage;
use crate::time::Instant;

struct Unseen {
    upload: RequestId,
    awaited: Vec<NodeId>,
    missed_by: Option<NodeId>,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct Sightings {
    /// This node's questions, by their numbers.
    unseen: BTreeMap<u64, Unseen>,
    asked: u64,
    /// Its reads for the questions of others.
    looks: Vec<(RequestId, NodeId, u64)>,
    /// Whether it and a neighbour have disagreed on an object since its last proof began.
    pub(super) is_disputed: bool,
}

impl Sightings {
    pub(super) fn look(&mut self, cx: &mut Context, asker: NodeId, number: u64, key: String) {
        if cx.store.is_proven && cx.store.silent_for(cx.now.instant) < SEEN_WITHIN {
            let get = cx.request(ObjectRequest::Get { key, range: Some(0..1) });
            self.looks.push((get, asker, number));
        } else {
            cx.send(asker, Traffic::Proof(ProofMessage::Seen(number, None)));
        }
    }

    pub(super) fn hear(&mut self, cx: &mut Context, from: NodeId, number: u64, seen: Option<bool>) {
        self.is_disputed |= seen == Some(false);
        let Some(unseen) = self.unseen.get_mut(&number) else { return };
        unseen.awaited.retain(|it| *it != from && seen != Some(true));
        if let Some(is_seen) = seen {
            unseen.missed_by = (!is_seen).then_some(from);
        }
        self.conclude(cx);
    }

    pub(super) fn advance(&mut self, cx: &mut Context) {
        for (upload, key) in std::mem::take(&mut cx.store.unseen) {
            let (awaited, deadline) = (lookers(cx), cx.after(SEEN_WITHIN));
            self.asked += 1;
            for &node in &awaited {
                cx.send(node, Traffic::Proof(ProofMessage::Look(self.asked, key.clone())));
            }
            self.unseen.insert(self.asked, Unseen { upload, awaited, missed_by: None, deadline });
        }
        self.conclude(cx);
        self.looks.retain(|&(get, asker, number)| {
            let seen = cx.store.reply(get).map(|reply| reply.is_some());
            let goes_on = seen.is_none() && !cx.store.is_failing(get);
            if !goes_on {
                cx.store.abandon(get);
                self.is_disputed |= seen == Some(false);
                cx.send(asker, Traffic::Proof(ProofMessage::Seen(number, seen)));
            }
            goes_on
        });
    }

    fn conclude(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        for (_, it) in
            self.unseen.extract_if(.., |_, it| it.awaited.is_empty() || now >= it.deadline)
        {
            match it.missed_by {
                None => cx.store.confirm_upload(it.upload),
                Some(node) => {
                    let why =
                        format!("{} doesn't find what this node has stored", cx.view.name(node));
                    cx.store.handle(it.upload, Err(ObjectError::Unavailable(why)), now);
                }
            }
            cx.wake_now();
        }
    }
}

/// Those of other zones come first, since a zone's machines may all be led to one copy.
fn lookers(cx: &Context) -> Vec<NodeId> {
    let mut neighbours = Vec::from_iter(cx.pinging().filter_map(|it| cx.view.member(it)));
    neighbours.sort_by_key(|it| (!it.is_well(), it.identity().zone == cx.me.zone));
    neighbours
        .into_iter()
        .map(|it| it.id())
        .filter(|it| !cx.view.is_dead(*it))
        .take(LOOKERS)
        .collect()
}
