//! Deleting the objects that nothing refers to.
//!
//! A pointer into an object moves from node to node with its actor, so asking each node in turn
//! could miss it. A round therefore has these steps, and is dropped if any node doesn't answer:
//!
//! 1. List the objects. Only these may be deleted.
//! 2. *Pin* every member: from now on it forgets no reference.
//! 3. Write to the directory, and see that write in the view. If the members at that moment are all
//!    alive and pinned, then each reference that existed at that moment is held by a pinned node.
//! 4. Collect their references, and delete what none has. It can't be referred to again.
//!
//! A dead node's references are known only to its log, so nothing is deleted until it is recovered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ObjectId;
use super::place::PREFIX;
use crate::api::directory::Txn;
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::api::operator::Standing;
use crate::cluster::records;
use crate::cluster::writes::Write;
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::time::Instant;

/// The directory's key for the number of the last round.
const ROUND: &str = "garbage-round";
const ANSWERS_WITHIN: Duration = Duration::from_secs(10);
/// An object isn't compacted until it is this many rounds old, because most of what a newer one
/// holds is about to be replaced anyway.
const ROUNDS_TO_SETTLE: u32 = 2;
/// Objects under this size are merged, once there are more than this many for each node.
const SMALL_BYTES: u64 = 1 << 20;
const SMALL_PER_NODE: usize = 64;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum GarbageMessage {
    Pin(u64),
    Pinned(u64),
    Collect(u64),
    /// All that the sender has referred to since the pin, with the bytes that it uses now.
    InUse(u64, Vec<(ObjectId, u64)>),
    /// These objects are mostly garbage. Please upload again what you have in them.
    Compact(Vec<ObjectId>),
}

enum Step {
    Listing(RequestId),
    Pinning,
    Confirming(Write),
    Collecting,
}

struct Round {
    number: u64,
    step: Step,
    deadline: Instant,
    /// Each listed object's size.
    listed: BTreeMap<ObjectId, u64>,
    members: BTreeSet<NodeId>,
    /// The members that have answered in this step.
    answered: BTreeSet<NodeId>,
    in_use: BTreeMap<ObjectId, u64>,
}

#[derive(Default)]
pub(crate) struct Collector {
    round: Option<Round>,
    next_round: Option<Instant>,
    deleting: Option<RequestId>,
}

impl Collector {
    /// The first active node collects. Two at once would only waste work.
    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.deleting.take_if(|delete| cx.store.reply(*delete).is_some());
        let due = *self.next_round.get_or_insert(cx.after(cx.config.garbage_interval));
        // Until a cluster is founded, nobody refers to the objects that it is restored from.
        let is_first =
            cx.view.is_founded() && cx.view.active().next().is_some_and(|it| it.id() == cx.me.id);
        if let Some(round) = &mut self.round {
            if !round.advance(cx, &mut self.deleting) {
                (self.round, self.next_round) = (None, None);
            }
        } else if is_first && cx.is_past(due) && cx.view.reachable && self.deleting.is_none() {
            self.round = Some(Round::new(cx));
        }
    }

    pub(crate) fn handle(&mut self, from: NodeId, message: GarbageMessage) {
        let Some(round) = self.round.as_mut().filter(|it| it.members.contains(&from)) else {
            return;
        };
        match (message, &round.step) {
            (GarbageMessage::Pinned(number), Step::Pinning) if number == round.number => {}
            (GarbageMessage::InUse(number, objects), Step::Collecting)
                if number == round.number =>
            {
                for (object, bytes) in objects {
                    let sum = round.in_use.entry(object).or_default();
                    *sum = sum.saturating_add(bytes);
                }
            }
            _ => return,
        }
        round.answered.insert(from);
    }
}

impl Round {
    fn new(cx: &mut Context) -> Self {
        let step = Step::Listing(cx.request(ObjectRequest::List { prefix: PREFIX.into() }));
        let (listed, members, answered, in_use) = Default::default();
        let (number, deadline) = (cx.random.u64(..), Instant::NEVER);
        Self { number, step, deadline, listed, members, answered, in_use }
    }

    /// Returns whether the round goes on.
    fn advance(&mut self, cx: &mut Context, deleting: &mut Option<RequestId>) -> bool {
        let all_answered = self.answered == self.members;
        match self.step {
            Step::Listing(list) => {
                let Some(reply) = cx.store.reply(list) else { return true };
                let Some(ObjectReply::Listed(objects)) = reply else { return false };
                let ours = objects.iter().filter_map(|(key, len)| Some((ObjectId::of(key)?, *len)));
                self.listed = ours.collect();
                self.members = cx.view.members().map(|member| member.id()).collect();
                (self.step, self.deadline) = (Step::Pinning, cx.after(ANSWERS_WITHIN));
                if self.listed.is_empty() || !self.has_everyone(cx) {
                    return false;
                }
                self.ask_all(cx, &GarbageMessage::Pin(self.number));
            }
            Step::Pinning if all_answered => {
                let last = cx.view.value::<u64>(ROUND).map(|it| it.to_string());
                let (expect, write) =
                    ((ROUND.into(), last), records::entry(ROUND.into(), &self.number));
                self.step =
                    Step::Confirming(cx.submit(Txn { expect: vec![expect], write: vec![write] }));
            }
            Step::Confirming(write) if cx.view.value(ROUND) == Some(self.number) => {
                cx.writes.abandon(write);
                if !self.has_everyone(cx) {
                    return false;
                }
                self.step = Step::Collecting;
                self.ask_all(cx, &GarbageMessage::Collect(self.number));
            }
            Step::Collecting if all_answered => {
                *deleting = self.finish(cx);
                return false;
            }
            Step::Confirming(write) if cx.is_past(self.deadline) => cx.writes.abandon(write),
            _ => {}
        }
        !cx.is_past(self.deadline)
    }

    fn has_everyone(&self, cx: &Context) -> bool {
        cx.view.members().all(|it| it.standing != Standing::Dead && self.members.contains(&it.id()))
    }

    fn ask_all(&mut self, cx: &mut Context, message: &GarbageMessage) {
        self.answered.clear();
        self.members.iter().for_each(|&member| cx.send(member, Traffic::Garbage(message.clone())));
    }

    fn finish(&mut self, cx: &mut Context) -> Option<RequestId> {
        let sparse = self.worth_compacting(cx);
        if !sparse.is_empty() {
            self.ask_all(cx, &GarbageMessage::Compact(sparse));
        }
        let garbage = self.listed.keys().filter(|object| !self.in_use.contains_key(object));
        let keys: Vec<_> = garbage.map(|object| object.key()).collect();
        (!keys.is_empty()).then(|| cx.request(ObjectRequest::Delete { keys }))
    }

    fn worth_compacting(&self, cx: &Context) -> Vec<ObjectId> {
        let age = |object: ObjectId| {
            Duration::from_micros(cx.now.wall.0)
                .saturating_sub(Duration::from_secs(object.written.into()))
        };
        let used = self.listed.iter().filter_map(|(&object, &len)| {
            let bytes = *self.in_use.get(&object).filter(|bytes| **bytes > 0)?;
            (age(object) > cx.config.garbage_interval * ROUNDS_TO_SETTLE)
                .then_some((object, len, bytes))
        });
        let small = used.clone().filter(|(_, len, _)| *len < SMALL_BYTES).count();
        let merges = small > SMALL_PER_NODE * self.members.len();
        let is_worth_it = |&(object, len, bytes): &(ObjectId, u64, u64)| {
            bytes < len / 2
                || (bytes < len && age(object) > cx.config.garbage_life())
                || (merges && len < SMALL_BYTES)
        };
        used.filter(is_worth_it).map(|(object, ..)| object).collect()
    }
}
