//! What the store must have while a node has actors and no index yet, as after a recovery.
//!
//! That is the challenge with which the node has proved the store. A store without it is older than this run.

use super::get;
use crate::api::objects::RequestId;
use crate::context::Context;

#[derive(Default)]
pub(super) struct StandIn {
    key: Option<String>,
    /// The next one. The store may have changed between its write and the verdict, so it is read back first.
    candidate: Option<(String, RequestId)>,
    is_needed: bool,
}

impl StandIn {
    /// Takes the `challenge` of a proof that has just ended, if that has passed and the node has no index.
    pub(super) fn offer(&mut self, cx: &mut Context, challenge: Option<String>) {
        self.candidate.take().into_iter().for_each(|(_, read)| cx.store.abandon(read));
        // A copy to which all nodes are led passes the next proof too.
        if !self.is_needed || self.key.is_none() {
            self.key = self.key.take().filter(|_| challenge.is_some());
            self.candidate = challenge.map(|key| (key.clone(), get(cx, key)));
        }
    }

    /// Returns the key, if it `is_needed`.
    pub(super) fn advance(&mut self, cx: &mut Context, is_needed: bool) -> Option<&str> {
        self.is_needed = is_needed;
        if let Some(reply) = self.candidate.as_ref().and_then(|it| cx.store.reply(it.1)) {
            let found = self.candidate.take().filter(|_| reply.is_some()).map(|it| it.0);
            self.key = found.or(self.key.take());
        }
        self.key.as_deref().filter(|_| is_needed)
    }

    /// Whether this challenge must stay in the store.
    pub(super) fn keeps(&self, key: &str) -> bool {
        self.key.as_deref() == Some(key)
    }
}
