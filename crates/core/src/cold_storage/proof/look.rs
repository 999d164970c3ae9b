//! Looks in this node's store for what a verifier knows to be in its own.

use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::context::Context;
use crate::object_layout::ObjectId;

pub(super) struct Look {
    /// Any of them may find it.
    requests: Vec<RequestId>,
    /// The number of the challenge, if it is one.
    challenge: Option<u32>,
}

impl Look {
    /// An index may be stored under only one of its keys, and a challenge may have been replaced by its writer's next.
    pub(super) fn new(cx: &mut Context, key: &str) -> Self {
        let get = |key| ObjectRequest::Get { key, range: Some(0..1) };
        let prefix = key.trim_end_matches(|it| it != '-').into();
        let requests = match ObjectId::of(key) {
            Some(object) => object.keys().map(get).collect(),
            None => vec![ObjectRequest::List { prefix }],
        };
        let requests = requests.into_iter().map(|it| cx.request_for_proof(it)).collect();
        Self { requests, challenge: challenge_number(key) }
    }

    pub(super) fn has_found(&self, cx: &mut Context) -> bool {
        let has_found =
            self.requests.iter().any(|request| match cx.store.reply(*request).flatten() {
                Some(ObjectReply::Listed(all)) => {
                    all.iter().any(|(key, _)| challenge_number(key) >= self.challenge)
                }
                reply => reply.is_some(),
            });
        if has_found {
            self.stop(cx);
        }
        has_found
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        self.requests.iter().for_each(|request| cx.store.abandon(*request));
    }
}

fn challenge_number(key: &str) -> Option<u32> {
    key.split_once('-')?.1.parse().ok()
}
