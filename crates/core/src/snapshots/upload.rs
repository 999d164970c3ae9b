//! Putting objects into the store, a few at a time.

use std::collections::VecDeque;

use crate::api::objects::{ObjectReply, RequestId};
use crate::context::Context;
use crate::stored::Object;

/// Objects that are being uploaded. Failed uploads are retried until they succeed.
#[derive(Debug)]
pub(crate) struct Upload {
    waiting: VecDeque<Object>,
    putting: Vec<RequestId>,
}

impl Upload {
    pub(crate) fn new(objects: Vec<Object>) -> Self {
        Self { waiting: objects.into(), putting: Vec::new() }
    }

    /// Returns whether the store has them all.
    pub(crate) fn advance(&mut self, cx: &mut Context) -> bool {
        self.putting.retain(|put| !matches!(cx.store.reply(*put), Some(Some(ObjectReply::Stored))));
        while self.putting.len() < cx.config.tuning.objects.puts_at_once
            && let Some(object) = self.waiting.pop_front()
        {
            self.putting.extend(object.into_requests().map(|put| cx.request(put)));
        }
        self.putting.is_empty()
    }

    pub(crate) fn stop(&self, cx: &mut Context) {
        self.putting.iter().for_each(|put| cx.store.abandon(*put));
    }
}
