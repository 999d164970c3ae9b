//! A node's part in the [sightings](super::sightings) of others.

use std::collections::BTreeMap;

use crate::api::objects::{ObjectRequest, RequestId};
use crate::api::tuning::objects::STORE_AWAY_AFTER;
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::store::{ProofMessage, Sight};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Looker {
    /// Its reads, by each asker and the number of its question.
    reads: BTreeMap<(NodeId, u64), RequestId>,
    /// When one first failed, if the store has answered no read since.
    failing_since: Option<Instant>,
}

impl Looker {
    pub(super) fn look(&mut self, cx: &mut Context, question: (NodeId, u64), key: String) {
        if !cx.store.is_proven {
            return answer(cx, question, Sight::Unproven);
        }
        let get = ObjectRequest::Get { key, range: Some(0..1) };
        self.reads.entry(question).or_insert_with(|| cx.request(get));
        if self.failing_since.is_some_and(|since| cx.is_past(since + STORE_AWAY_AFTER)) {
            answer(cx, question, Sight::NoStore);
        }
    }

    /// Returns whether an object was missing. A read that fails gets no answer, and the asker asks again.
    pub(super) fn advance(&mut self, cx: &mut Context) -> bool {
        let mut has_missed = false;
        self.failing_since.take_if(|since| cx.store.read_at() > *since);
        self.reads.retain(|&question, &mut get| {
            match cx.store.reply(get) {
                Some(Some(_)) => answer(cx, question, Sight::Found),
                Some(None) => {
                    has_missed = true;
                    answer(cx, question, Sight::Missing);
                }
                None if cx.store.is_failing(get) => {
                    self.failing_since.get_or_insert(cx.now.instant);
                    cx.store.abandon(get);
                }
                None => return true,
            }
            false
        });
        has_missed
    }
}

fn answer(cx: &mut Context, (asker, number): (NodeId, u64), sight: Sight) {
    cx.send(asker, Traffic::Proof(ProofMessage::Seen(number, sight)));
}
