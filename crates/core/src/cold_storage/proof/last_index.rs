//! A store that lacks this node's last index is down for this node, whatever the others vote.
//!
//! All nodes may be led to one stale copy of the store, and they would then see each other's writes. But nobody
//! deletes the last index of a living node, so a store without that index has lost a confirmed write.
//! The node looks for the index before it begins an upload, with each proof, and before it believes that an upload is
//! stored, that an object is missing, or that a listing is complete.
//!
//! Until it has an index, it looks for a [stand-in](super::stand_in).

use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::api::tuning::objects::{PROVE_AGAIN_AFTER, STORE_RETRY};
use crate::api::warning::Warning;
use crate::context::Context;
use crate::object_layout::ObjectId;
use crate::time::Instant;

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    Resting,
    Reading(RequestId),
    /// The read has found nothing. A listing also shows the index's second copy, and an object that can't be read.
    Listing {
        read: RequestId,
        list: RequestId,
    },
}

#[derive(Default)]
pub(super) struct LastIndex {
    /// The key that the store must have.
    index: Option<String>,
    /// One that an operator has given up.
    given_up: Option<String>,
    step: Step,
    rests_until: Instant,
}

impl LastIndex {
    /// The key of the index, if the store lacks it.
    pub(super) fn lacking(&self, cx: &Context) -> Option<String> {
        self.index.clone().filter(|_| cx.store.is_stale())
    }

    pub(super) fn problem(&self, cx: &Context) -> Option<Warning> {
        Some(Warning::StaleStore { key: self.lacking(cx)? })
    }

    pub(super) fn give_up(&mut self, cx: &mut Context) {
        if cx.store.is_stale() {
            self.given_up = self.index.clone();
            self.follow(cx, None);
        }
    }

    /// Returns whether it has just found the index lacking.
    pub(super) fn advance(&mut self, cx: &mut Context, index: Option<&str>) -> bool {
        let index = index.filter(|it| Some(*it) != self.given_up.as_deref());
        self.follow(cx, index);
        let (Some(index), was_stale) = (index, cx.store.is_stale()) else { return false };
        match self.step {
            Step::Resting => {}
            Step::Reading(read) => match cx.store.reply(read) {
                Some(Some(_)) => self.end(cx, read, true),
                None if !cx.store.is_failing(read) => {}
                reply => {
                    // An upload that waited for this read goes on, so that an outage shows as usual.
                    if reply.is_none() {
                        cx.store.abandon_check(read);
                    }
                    let list = cx.request_for_proof(ObjectRequest::List { prefix: index.into() });
                    self.step = Step::Listing { read, list };
                }
            },
            Step::Listing { read, list } => match cx.store.reply(list) {
                Some(Some(ObjectReply::Listed(all))) => {
                    let is_it = |key: &str| key == index || ObjectId::of_copy(key).is_some();
                    self.end(cx, read, all.iter().any(|(key, _)| is_it(key)))
                }
                None if !cx.store.is_failing(list) => {}
                _ => {
                    cx.store.abandon_check(list);
                    (self.step, self.rests_until) = (Step::Resting, cx.after(STORE_RETRY));
                }
            },
        }
        let is_free = matches!(self.step, Step::Resting) && cx.is_past(self.rests_until);
        if is_free && cx.store.wants_check() {
            let get = ObjectRequest::Get { key: index.into(), range: Some(0..1) };
            self.step = Step::Reading(cx.request_for_proof(get));
        }
        let problem = self.problem(cx).filter(|_| !was_stale);
        problem.map(|problem| cx.warn(problem)).is_some()
    }

    fn end(&mut self, cx: &mut Context, read: RequestId, has_found: bool) {
        self.step = Step::Resting;
        if !has_found {
            self.rests_until = cx.after(PROVE_AGAIN_AFTER);
        }
        cx.store.end_check(read, has_found, cx.now.instant);
    }

    /// The index before may be deleted from now on, so a look for that one says nothing.
    fn follow(&mut self, cx: &mut Context, index: Option<&str>) {
        if self.index.as_deref() == index {
            return;
        }
        self.index = index.map(Into::into);
        if let Step::Reading(request) | Step::Listing { list: request, .. } = self.step {
            cx.store.abandon(request);
        }
        self.step = Step::Resting;
        cx.store.set_has_index(index.is_some(), cx.now.instant);
    }
}
