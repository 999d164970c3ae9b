//! The objects whose reads fail, and the actors that wait for them.
//!
//! Such an object is tried with one request at a time, however many actors it has, and all such
//! objects share a few requests. So they can't keep the actors of sound objects waiting.

use std::collections::{BTreeMap, VecDeque};

use crate::api::errors::DataError;
use crate::api::objects::{ObjectReply, RequestId};
use crate::api::tuning::objects::{OUTAGE_RULED_OUT, STORE_RETRY};
use crate::context::Context;
use crate::ids::ActorId;
use crate::object_layout::{Extent, ObjectId};
use crate::time::Instant;

#[derive(Clone, Copy)]
struct Try {
    get: RequestId,
    tried: (Extent, ActorId),
    /// When the store had last answered before it.
    answered_at: Instant,
}

struct Object {
    why: String,
    since: Instant,
    /// The first is the one that is tried. They take turns, since the damage may be in one place.
    wanted: VecDeque<(Extent, ActorId)>,
    retry_at: Instant,
    trying: Option<Try>,
    failed_again: bool,
    is_at_fault: bool,
}

#[derive(Default)]
pub(super) struct Unreadable(BTreeMap<ObjectId, Object>);

impl Unreadable {
    /// Takes the extents of a request that has failed.
    pub(super) fn note_failure(&mut self, cx: &Context, why: &str, wanted: Vec<(Extent, ActorId)>) {
        let Some((Extent { object, .. }, _)) = wanted.first() else { return };
        let new = || Object {
            why: why.into(),
            since: cx.now.instant,
            wanted: VecDeque::new(),
            retry_at: cx.after(STORE_RETRY),
            trying: None,
            failed_again: false,
            is_at_fault: false,
        };
        self.0.entry(*object).or_insert_with(new).wanted.extend(wanted);
    }

    /// Takes the extent if its object is one of these, and returns whether it did.
    pub(super) fn keeps(&mut self, extent: Extent, actor: ActorId) -> bool {
        self.0.get_mut(&extent.object).map(|it| it.wanted.push_back((extent, actor))).is_some()
    }

    pub(super) fn cancel(&mut self, extent: Extent, actor: ActorId) {
        if let Some(object) = self.0.get_mut(&extent.object) {
            object.wanted.retain(|(_, other)| *other != actor);
        }
    }

    /// Tries the objects again. Returns the extents of those that can be read now, and gives
    /// `deliver` each one that a try has read.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        mut deliver: impl FnMut(&mut Context, (Extent, ActorId), Option<ObjectReply>),
    ) -> Vec<(Extent, ActorId)> {
        let mut readable = Vec::new();
        self.0.retain(|_, object| {
            let read = object.take_reply(cx).map(|(tried, reply)| deliver(cx, tried, reply));
            let is_over = read.is_some() || object.wanted.is_empty();
            if is_over {
                object.stop(cx);
                readable.extend(object.wanted.drain(..));
            }
            !is_over
        });
        let free = cx.config.tuning.objects.tries_at_once
            - self.0.values().filter(|it| it.trying.is_some()).count();
        let is_due = |it: &&mut Object| it.trying.is_none() && cx.is_past(it.retry_at);
        let mut due: Vec<_> = self.0.values_mut().filter(|it| free > 0 && is_due(it)).collect();
        // One failure is most often chance.
        due.sort_by_key(|it| (it.failed_again, it.retry_at));
        due.into_iter().take(free).for_each(|object| object.try_again(cx));
        readable
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn is_at_fault(&self, object: ObjectId) -> bool {
        self.0.get(&object).is_some_and(|it| it.is_at_fault)
    }

    /// Takes out the extents of the objects that are at fault, each with the reason.
    pub(super) fn give_up(&mut self) -> Vec<(Extent, ActorId, DataError)> {
        let at_fault = self.0.iter_mut().filter(|(_, object)| object.is_at_fault);
        let extents = at_fault.flat_map(|(id, object)| {
            let why = DataError::UnreadableObject { key: id.key(), why: object.why.to_string() };
            object.wanted.drain(..).map(move |(extent, actor)| (extent, actor, why.clone()))
        });
        extents.collect()
    }

    pub(super) fn problems(&self) -> impl Iterator<Item = String> {
        self.0.iter().filter(|(_, object)| object.failed_again).map(|(id, object)| {
            let (actors, why) = (object.wanted.len(), &object.why);
            format!("the object {} in the object store can't be read, so {actors} actors wait to wake: {why}", id.key())
        })
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        self.0.values().for_each(|object| object.stop(cx));
    }
}

impl Object {
    /// Returns what was tried and the reply, if the store has answered.
    fn take_reply(&mut self, cx: &mut Context) -> Option<((Extent, ActorId), Option<ObjectReply>)> {
        let Try { get, tried, answered_at } = self.trying?;
        let Some(why) = cx.store.failure(get) else {
            let reply = cx.store.reply(get)?;
            self.wanted.retain(|it| *it != tried);
            return Some((tried, reply));
        };
        (self.why, self.failed_again) = (why.into(), true);
        self.is_at_fault = answered_at > self.since + OUTAGE_RULED_OUT;
        self.wanted.rotate_left(self.wanted.len().min(1));
        self.stop(cx);
        (self.trying, self.retry_at) = (None, cx.after(STORE_RETRY));
        None
    }

    fn try_again(&mut self, cx: &mut Context) {
        let tried @ (extent, _) = self.wanted[0];
        let get = cx.read(extent.object, extent.offset.into()..extent.end());
        self.trying = Some(Try { get, tried, answered_at: cx.store.answered_at() });
    }

    fn stop(&self, cx: &mut Context) {
        self.trying.into_iter().for_each(|it| cx.store.abandon(it.get));
    }
}
