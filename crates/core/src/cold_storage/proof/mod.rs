//! The proof that a node shares one object store with the others.
//!
//! A copy of the store has every marker that the original has, so only a fresh write tells them
//! apart. A node writes a *challenge*. Each *verifier* that finds it writes a *receipt*, and the node
//! reads that. It does so when it joins, when its folder is mounted anew, when it and a neighbour disagree on an
//! upload, and now and then besides.
//!
//! Until the proof is made, the node's other requests wait, as they do in an outage. So an unproven
//! node trims no log, deletes nothing, and calls no object missing.
//!
//! A proven verifier that has lost the store can say neither yes nor no. It *abstains* if the asker's
//! store has the last object that it wrote, and the last challenge and object that it has heard of from others.
//! Each node therefore leaves its last challenge in the store, until it is recovered. Only verifiers look
//! for those, since a listing grows with the cluster.

mod last_index;
mod look;
mod looker;
mod probe;
mod sightings;
mod stand_in;
mod trial;
mod verdict;
mod verifier;

use std::collections::{BTreeMap, BTreeSet};

use self::last_index::LastIndex;
use self::look::Look;
use self::looker::Looker;
use self::probe::Probe;
use self::sightings::Sightings;
use self::stand_in::StandIn;
use self::trial::Trials;
use self::verdict::Verdict;
use self::verifier::Verifier;
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::mail::TICKS_TO_RESEND;
use crate::api::tuning::objects::{PROOF_BYTES, PROVE_AGAIN_AFTER, PROVE_EVERY, STORE_AWAY_AFTER};
use crate::api::warning::Warning;
use crate::context::Context;
use crate::ids::NodeId;
use crate::object_layout::ObjectId;
use crate::peer::Traffic;
use crate::peer::store::{ProofMessage, Sight, Testimony};
use crate::time::Instant;

const PREFIX: &str = "proofs/";

fn challenge_key(asker: NodeId, number: u32) -> String {
    format!("{PREFIX}{asker}-{number}")
}

fn receipt_key(asker: NodeId, number: u32, verifier: NodeId) -> String {
    format!("{}-{verifier}", challenge_key(asker, number))
}

fn put(cx: &mut Context, key: String) -> RequestId {
    cx.request_for_proof(ObjectRequest::Put {
        key,
        parts: vec![bytes::Bytes::from_static(&[0; PROOF_BYTES])],
    })
}

fn get(cx: &mut Context, key: String) -> RequestId {
    cx.request_for_proof(ObjectRequest::Get { key, range: None })
}

enum Step {
    Resting,
    Writing(RequestId),
    Asking,
    /// It has a verdict. Until this time, the receipts of slower verifiers may still be stored.
    Decided(Instant),
    /// It looks for what proofs have left in the store, and then deletes that.
    Listing(RequestId),
    Deleting(RequestId),
}

pub(crate) struct Proof {
    step: Step,
    /// The number of the last challenge, and when the next is due.
    number: u32,
    due: Instant,
    /// When the first began, and the last.
    since: Instant,
    began: Instant,
    /// The nodes that were dead by then, so that their last challenges are older than this node's.
    dead_before: BTreeSet<NodeId>,
    /// The verifiers that were sent this challenge, and when each is asked again.
    asked: BTreeMap<NodeId, Instant>,
    /// The keys that its proofs may have left in the store, each with its challenge's number.
    written: BTreeMap<String, u32>,
    heard: BTreeMap<NodeId, Testimony>,
    receipts: BTreeMap<NodeId, RequestId>,
    /// For each verifier that has named its last writes, the looks that haven't found theirs.
    looks: BTreeMap<NodeId, Vec<Look>>,
    /// The last challenge that it has heard of from a proven node.
    newest: Option<(NodeId, u32)>,
    /// And the last object of each neighbour, the newest last. Those of a recovered node may be deleted.
    last_objects: Vec<ObjectId>,
    /// If the last verdict was against this node, the names of those that don't share its store.
    apart_from: Option<String>,
    /// Whether it was proven until then. Its store may be the true one, so its silence counts against uploads to the other.
    was_outvoted: bool,
    /// Whether it and another node have disagreed on an upload since its last proof began.
    is_disputed: bool,
    verifier: Verifier,
    probe: Probe,
    trials: Trials,
    sightings: Sightings,
    looker: Looker,
    last_index: LastIndex,
    /// The node's newest index, with its key.
    index: Option<(ObjectId, String)>,
    stand_in: StandIn,
}

impl Proof {
    pub(crate) fn new() -> Self {
        Self {
            step: Step::Resting,
            number: 0,
            due: Instant::default(),
            since: Instant::NEVER,
            began: Instant::default(),
            dead_before: BTreeSet::new(),
            asked: BTreeMap::new(),
            written: BTreeMap::new(),
            heard: BTreeMap::new(),
            receipts: BTreeMap::new(),
            looks: BTreeMap::new(),
            newest: None,
            last_objects: Vec::new(),
            apart_from: None,
            was_outvoted: false,
            is_disputed: false,
            verifier: Verifier::default(),
            probe: Probe::Resting,
            trials: Trials::default(),
            sightings: Sightings::default(),
            looker: Looker::default(),
            last_index: LastIndex::default(),
            index: None,
            stand_in: StandIn::default(),
        }
    }

    /// Whether this node is known to have another store than the cluster.
    pub(crate) fn has_failed(&self) -> bool {
        self.apart_from.is_some()
    }

    /// Whether the node should wait for the verdict before it opens its log, and so takes actors. A
    /// verdict that is late may be waiting for the end of an outage, or for this very node to help
    /// declare a verifier dead.
    pub(crate) fn is_awaited(&self, cx: &Context) -> bool {
        !cx.store.is_proven && !cx.is_past(self.since + cx.config.failure_timeout)
    }

    /// A stale store that the others don't share calls for another address, and not for accepting it.
    pub(crate) fn problem(&self, cx: &Context) -> Option<Warning> {
        let other_store = self.apart_from.clone().map(|others| Warning::OtherStore { others });
        other_store.or_else(|| self.last_index.problem(cx))
    }

    /// Why this node can't vouch for the uploads of others.
    pub(crate) fn trouble_looking(&self, cx: &Context) -> Option<String> {
        self.looker.problem(cx)
    }

    /// Has the node use a store that lacks its last index.
    pub(crate) fn accept_store(&mut self, cx: &mut Context) {
        self.last_index.give_up(cx);
    }

    /// Takes in a peer's last object, and the one that it named `before`. One that it has only just written
    /// is the newest whatever its date, since clocks may have been ahead, and their objects are deleted too.
    pub(crate) fn hear_of(&mut self, object: Option<ObjectId>, before: Option<ObjectId>) {
        let Some(object) = object.filter(|_| object != before) else { return };
        self.last_objects.retain(|it| it.writer != object.writer);
        let is_older = |it: &ObjectId| before.is_some() || *it < object;
        let place = self.last_objects.iter().rposition(is_older).map_or(0, |at| at + 1);
        self.last_objects.insert(place, object);
    }

    /// This node or a neighbour has trouble with the store. That may be an overload, so a proven node
    /// puts the verifiers to work only for an outage of its own, after which a copy may answer.
    pub(crate) fn doubt(&mut self, cx: &mut Context) {
        if !cx.store.is_proven || cx.store.refuses_for(cx.now.instant) > PROVE_AGAIN_AFTER {
            self.due = self.due.min(self.began + PROVE_AGAIN_AFTER);
        } else if self.probe.is_needed(cx) {
            let key = receipt_key(cx.me.id, self.number, cx.me.id);
            self.written.insert(key.clone(), self.number);
            self.probe = Probe::begin(cx, key);
        }
    }

    /// Returns the size of the uploads that the store refuses only to this node.
    pub(crate) fn try_large_uploads(
        &mut self,
        cx: &mut Context,
        neighbours: impl Iterator<Item = NodeId>,
    ) -> Option<u64> {
        if let Some(bytes) = self.trials.tick(cx, neighbours) {
            self.begin_trial(cx, cx.me.id, bytes);
        }
        self.trials.lacks()
    }

    fn begin_trial(&mut self, cx: &mut Context, asker: NodeId, bytes: u64) {
        let key = format!("{}-trial", challenge_key(cx.me.id, self.number));
        if self.trials.begin(cx, &key, asker, bytes) {
            self.written.insert(key, self.number);
        }
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, from: NodeId, message: ProofMessage) {
        match message {
            ProofMessage::Challenge { number, is_proven } => {
                self.newest = is_proven.then_some((from, number)).or(self.newest);
                self.verifier.examine(cx, from, number);
                self.name_last_writes(cx, from, number);
            }
            ProofMessage::Doubt => self.doubt(cx),
            ProofMessage::TryToStore(bytes) => self.begin_trial(cx, from, bytes),
            ProofMessage::Stored(bytes) => self.trials.hear(from, bytes),
            ProofMessage::Look { .. } if self.was_outvoted || cx.store.is_stale() => {}
            ProofMessage::Look { number, key } => self.looker.look(cx, (from, number), key),
            ProofMessage::Seen(number, sight) => {
                self.is_disputed |= sight == Sight::Missing;
                self.sightings.hear(cx, from, number, sight);
            }
            ProofMessage::Answer(number, _) | ProofMessage::LastWrites(number, _)
                if number != self.number || !matches!(self.step, Step::Asking) => {}
            ProofMessage::LastWrites(..) if cx.store.is_proven => {}
            ProofMessage::LastWrites(_, keys) => {
                let look = |key: &String| Look::new(cx, key);
                self.looks.entry(from).or_insert_with(|| keys.iter().map(look).collect());
            }
            ProofMessage::Answer(number, mut testimony) => {
                if testimony.shares == Some(true) {
                    // That counts only once the receipt is read.
                    testimony.shares = self.heard.get(&from).and_then(|it| it.shares);
                    if testimony.shares.is_none() {
                        let key = receipt_key(cx.me.id, number, from);
                        self.receipts.entry(from).or_insert_with(|| get(cx, key));
                    }
                }
                self.heard.insert(from, testimony);
                self.judge(cx);
            }
        }
    }

    /// Its own last write alone would be in every copy that was made since it lost the store.
    fn name_last_writes(&self, cx: &mut Context, asker: NodeId, number: u32) {
        let keys = if let Some(index) = self.last_index.lacking(cx) {
            // Its later challenges may be only in the stale store.
            vec![index]
        } else if cx.store.is_proven && cx.store.refuses_for(cx.now.instant) > STORE_AWAY_AFTER {
            let newest = self.newest.map(|(node, number)| challenge_key(node, number));
            let object = self.last_objects.last().copied().map(ObjectId::key);
            [cx.store.last_write.clone(), newest, object].into_iter().flatten().collect()
        } else {
            return;
        };
        cx.send(asker, Traffic::Proof(ProofMessage::LastWrites(number, keys)));
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.verifier.forget_the_dead(cx);
        self.last_objects.retain(|it| !is_recovered(cx, it.writer));

        match self.step {
            Step::Asking => self.ask(cx),
            Step::Decided(until) if !cx.is_past(until) => {}
            Step::Decided(_) if verdict::verifiers(cx).contains(&cx.me.id) => {
                let list = ObjectRequest::List { prefix: PREFIX.into() };
                self.step = Step::Listing(cx.request_for_proof(list));
            }
            Step::Decided(_) => self.delete(cx, self.written.keys().cloned().collect()),
            // The next proof must not wait for this, and tidies up after both.
            Step::Listing(request) | Step::Deleting(request) if cx.store.is_failing(request) => {
                cx.store.abandon(request);
                self.step = Step::Resting;
            }
            _ => {}
        }
    }

    /// Returns whether it has just found the store to be stale.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        last_index: Option<ObjectId>,
        has_actors: bool,
    ) -> bool {
        if self.index.as_ref().map(|it| it.0) != last_index {
            self.index = last_index.map(|it| (it, it.key()));
        }
        let stand_in = self.stand_in.advance(cx, has_actors && last_index.is_none());
        let key = self.index.as_ref().map(|it| it.1.as_str()).or(stand_in);
        let has_turned_stale = self.last_index.advance(cx, key);
        self.is_disputed |= has_turned_stale;
        self.sightings.advance(cx);
        self.is_disputed |= self.looker.advance(cx);
        if self.is_disputed {
            self.due = self.due.min(self.began + PROVE_AGAIN_AFTER);
        }
        let is_busy = !matches!(self.step, Step::Resting | Step::Asking);
        let is_due = cx.is_past(self.due) || cx.store.was_replaced;
        if !is_busy && is_due && cx.view.member(cx.me.id).is_some() {
            (cx.store.was_replaced, self.is_disputed) = (false, false);
            cx.store.ask_for_check();
            // A proven verifier must not be outvoted for answering last this time.
            let proven = Vec::from_iter(self.heard.extract_if(.., |_, it| it.is_proven));
            self.forget_answers(cx);
            let unsure = |(node, it)| (node, Testimony { shares: None, ..it });
            self.heard.extend(proven.into_iter().map(unsure));
            (self.number, self.since) = (self.number + 1, self.since.min(cx.now.instant));
            (self.began, self.dead_before) = (cx.now.instant, cx.view.dead().clone());
            self.written.insert(challenge_key(cx.me.id, self.number), self.number);
            self.step = Step::Writing(put(cx, challenge_key(cx.me.id, self.number)));
        }
        if cx.store.has_replies() {
            self.verifier.advance(cx);
            self.probe.advance(cx);
            self.take_replies(cx);
        }
        has_turned_stale
    }

    fn take_replies(&mut self, cx: &mut Context) {
        match self.step {
            Step::Writing(put) if cx.store.reply(put).is_some() => {
                // Nodes that have started together must not all come back to the verifiers at once.
                let phase = cx.me.id.0 as f64 / u64::MAX as f64;
                let part = if self.number == 1 { phase.midpoint(1.0) } else { 1.0 };
                (self.step, self.due) = (Step::Asking, cx.after(PROVE_EVERY.mul_f64(part)));
                cx.store.challenge = Some(challenge_key(cx.me.id, self.number));
                cx.store.last_write.clone_from(&cx.store.challenge);
                // Its own is newer. A node that is no longer a verifier would name the other long after its deletion.
                self.newest = None;
                self.ask(cx);
            }
            Step::Asking => {
                self.receipts.retain(|verifier, get| {
                    let Some(receipt) = cx.store.reply(*get) else { return true };
                    self.heard.entry(*verifier).or_default().shares = Some(receipt.is_some());
                    false
                });
                for looks in self.looks.values_mut() {
                    looks.retain(|look| !look.has_found(cx));
                }
                self.judge(cx);
            }
            Step::Listing(list) => {
                let Some(listing) = cx.store.reply(list) else { return };
                self.delete(cx, leftovers(cx, listing, &self.dead_before));
            }
            Step::Deleting(delete) if cx.store.reply(delete).is_some() => {
                // A slow verifier may yet write its receipt.
                self.written
                    .retain(|key, number| *number == self.number || self.stand_in.keeps(key));
                self.step = Step::Resting;
            }
            _ => {}
        }
    }

    /// Spares its last challenge, and the one that may stand in for an index.
    fn delete(&mut self, cx: &mut Context, mut keys: Vec<String>) {
        let kept = challenge_key(cx.me.id, self.number);
        keys.retain(|key| *key != kept && !self.stand_in.keeps(key));
        self.step = Step::Deleting(cx.request_for_proof(ObjectRequest::Delete { keys }));
    }

    fn ask(&mut self, cx: &mut Context) {
        let (me, number, is_proven) = (cx.me.id, self.number, cx.store.is_proven);
        let mut asked = verdict::verifiers(cx);
        if asked.contains(&me) {
            asked.extend(verdict::displaced(cx, &self.heard, &self.abstaining()));
        }
        asked.extend(verdict::stand_ins(cx));
        for verifier in asked.into_iter().filter(|it| *it != me) {
            if self.asked.get(&verifier).is_none_or(|again| cx.is_past(*again)) {
                self.asked.insert(verifier, cx.after(TICK * TICKS_TO_RESEND));
                self.written.insert(receipt_key(me, number, verifier), number);
                cx.send(verifier, Traffic::Proof(ProofMessage::Challenge { number, is_proven }));
            }
        }
        self.judge(cx);
    }

    fn abstaining(&self) -> BTreeSet<NodeId> {
        let is_unsure = |node| self.heard.get(node).is_some_and(|it| it.shares.is_none());
        let all = self.looks.iter().filter(|(node, looks)| looks.is_empty() && is_unsure(node));
        all.map(|it| *it.0).collect()
    }

    fn judge(&mut self, cx: &mut Context) {
        let verdict = verdict::reach(cx, &self.heard, &self.abstaining());
        let Some(verdict) = verdict.filter(|_| !cx.store.was_replaced) else { return };
        let had_failed = self.has_failed();
        self.apart_from = match verdict {
            Verdict::Shares => None,
            Verdict::ApartFrom(others) => {
                self.due = cx.after(PROVE_EVERY / 6);
                Some(others.iter().map(|it| cx.view.name(*it)).collect::<Vec<_>>().join(", "))
            }
        };
        if let Some(problem) = self.problem(cx).filter(|_| self.has_failed() && !had_failed) {
            cx.warn(problem);
        }
        self.was_outvoted = self.has_failed() && (self.was_outvoted || cx.store.is_proven);
        cx.store.is_proven = !self.has_failed();
        let is_of_use = cx.store.is_proven && self.index.is_none();
        self.stand_in.offer(cx, cx.store.challenge.clone().filter(|_| is_of_use));
        cx.repeat_requests();
        self.forget_answers(cx);
        self.step = Step::Decided(cx.after(cx.config.failure_timeout));
    }

    fn forget_answers(&mut self, cx: &mut Context) {
        self.asked.clear();
        self.heard.clear();
        std::mem::take(&mut self.looks).values().flatten().for_each(|look| look.stop(cx));
        std::mem::take(&mut self.receipts).into_values().for_each(|get| cx.store.abandon(get));
    }
}

fn is_recovered(cx: &Context, node: NodeId) -> bool {
    cx.view.is_dead(node) && cx.view.member(node).is_none()
}

/// What is left of this node's proofs, and of those of recovered nodes that
/// were `dead_before` its last. A verifier may name the challenge of one that died later as the newest. A node that
/// the view doesn't know may be new, and in the middle of its proof.
fn leftovers(
    cx: &Context,
    listing: Option<ObjectReply>,

    dead_before: &BTreeSet<NodeId>,
) -> Vec<String> {
    let Some(ObjectReply::Listed(objects)) = listing else { return Vec::new() };
    let asker = |key: &str| key.strip_prefix(PREFIX)?.split('-').next()?.parse().ok();
    let is_over = |key: &String| {
        asker(key)
            .is_some_and(|it| it == cx.me.id || (dead_before.contains(&it) && is_recovered(cx, it)))
    };
    objects.into_iter().map(|(key, _)| key).filter(is_over).collect()
}
