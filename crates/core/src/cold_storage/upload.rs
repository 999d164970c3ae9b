//! Putting objects into the store, a few at a time.

use std::collections::VecDeque;

use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::context::Context;
use crate::object_layout::{Object, ObjectId};
use crate::requests::Mark;

/// Objects that are being uploaded. Failed uploads are retried until they succeed.
#[derive(Debug)]
pub(crate) struct Upload {
    waiting: VecDeque<ObjectRequest>,
    putting: Vec<RequestId>,
    /// The second copies of indexes and the marks of succession, which wait for [`put_copies`](Self::put_copies).
    copies: Vec<ObjectRequest>,
    /// When it asked for the check that keeps it from writing into a stale store.
    began: Option<Mark>,
}

impl Upload {
    pub(crate) fn new(objects: Vec<Object>) -> Self {
        let (mut waiting, mut copies) = (VecDeque::new(), Vec::new());
        let (marks, objects): (Vec<_>, _) =
            objects.into_iter().partition(|it| it.id.is_succession());
        for mut puts in objects.into_iter().map(Object::into_requests) {
            waiting.extend(puts.next());
            copies.extend(puts);
        }
        copies.extend(marks.into_iter().flat_map(Object::into_requests));
        Self { waiting, putting: Vec::new(), copies, began: None }
    }

    /// Lets the copies go, which tell a recovery that the log has committed their checkpoint.
    pub(crate) fn put_copies(&mut self) {
        self.waiting.extend(self.copies.drain(..));
    }

    /// Returns whether the store has them all.
    pub(crate) fn advance(&mut self, cx: &mut Context) -> bool {
        if !self.waiting.is_empty() && self.began.is_none() {
            self.began = Some(cx.store.ask_for_check());
            cx.wake_now();
        }
        if self.began.is_some_and(|it| !cx.store.has_tried_check(it)) {
            return false;
        }
        self.putting.retain(|put| !matches!(cx.store.reply(*put), Some(Some(ObjectReply::Stored))));
        // A mark is a single byte, and not worth another round trip.
        while (self.putting.len() < cx.config.tuning.objects.puts_at_once
            || self.waiting.front().is_some_and(is_a_mark))
            && let Some(put) = self.waiting.pop_front()
        {
            self.putting.push(cx.request(put));
        }
        self.putting.is_empty() && self.copies.is_empty()
    }

    pub(crate) fn stop(&self, cx: &mut Context) {
        self.putting.iter().for_each(|put| cx.store.abandon(*put));
    }
}

fn is_a_mark(put: &ObjectRequest) -> bool {
    matches!(put, ObjectRequest::Put { key, .. } if ObjectId::of(key).is_some_and(ObjectId::is_succession))
}
