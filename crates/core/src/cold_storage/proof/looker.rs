//! A node's part in the [sightings](super::sightings) of others.

use std::collections::BTreeMap;

use crate::api::objects::{ObjectRequest, RequestId};
use crate::api::tuning::objects::{OUTAGE_RULED_OUT, STORE_AWAY_AFTER};
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::store::{ProofMessage, Sight};
use crate::time::Instant;

/// The looks that have failed since one last had an answer. Reads of whole objects may work meanwhile.
struct Failures {
    first: Instant,
    last: Instant,
    why: String,
}

#[derive(Default)]
pub(super) struct Looker {
    /// Its reads, by each asker and the number of its question.
    reads: BTreeMap<(NodeId, u64), RequestId>,
    /// When one first failed, if the store has answered no read since.
    failing_since: Option<Instant>,
    failures: Option<Failures>,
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

    pub(super) fn problem(&self, cx: &Context) -> Option<String> {
        let Failures { first, last, why } = self.failures.as_ref()?;
        (last.since(*first) > STORE_AWAY_AFTER)
            .then(|| format!("it can't read what other nodes have just stored: {why}"))
            .filter(|_| !cx.is_past(*last + OUTAGE_RULED_OUT))
    }

    /// Returns whether an object was missing. A read that fails gets no answer, and the asker asks again.
    pub(super) fn advance(&mut self, cx: &mut Context) -> bool {
        let mut has_missed = false;
        self.failing_since.take_if(|since| cx.store.read_at() > *since);
        self.reads.retain(|&question, &mut get| {
            let reply = cx.store.reply(get);
            self.failures.take_if(|it| reply.is_some() || cx.is_past(it.last + OUTAGE_RULED_OUT));
            if let Some(why) = cx.store.failure(get) {
                let last = cx.now.instant;
                let first = self.failures.as_ref().map_or(last, |it| it.first);
                self.failures = Some(Failures { first, last, why: why.into() });
            }
            match reply {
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
